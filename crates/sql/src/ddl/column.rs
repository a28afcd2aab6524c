//! Defines a column: its type, and where its values come from by default.

use baton_catalog::{Collation, Column, ColumnDefault, Declared, Identity, ObjectClass, Relation};
use baton_query::{Expression, Purpose, resolve_type};
use baton_syntax::ast::{BaseType, TypeName};
use baton_syntax::{ColumnDefinition, Generation, SequenceOption};
use baton_transactions::{TableLock, Wait};
use baton_values::{Category, Result, SqlError, Type, sql_error};

use super::{Draft, Env, resolve, sequence};
use crate::environment::Environment;

const MAX_COLUMNS: usize = 1600;
const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"];

/// Fails if no column may be given this name beside `columns`.
pub(super) fn require_free_name(columns: &[Column], name: &str) -> Result<()> {
    if columns.iter().any(|column| !column.dropped && column.name == name) {
        return Err(repeated(name));
    }
    Ok(())
}

pub(super) fn repeated(name: &str) -> SqlError {
    sql_error!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once")
}

pub(super) fn push(columns: &mut Vec<Column>, column: Column) -> Result<()> {
    require_free_name(columns, &column.name)?;
    if columns.len() == MAX_COLUMNS {
        return Err(sql_error!(TOO_MANY_COLUMNS, "tables can have at most {MAX_COLUMNS} columns"));
    }
    columns.push(column);
    Ok(())
}

/// Checks that a table may have this column, and keeps its type from being dropped.
pub(super) async fn admit_type(env: &Env, column: &Column) -> Result<()> {
    let name = &column.name;
    if SYSTEM_COLUMNS.contains(&name.as_str()) {
        let message = format!("column name \"{name}\" conflicts with a system column name");
        return Err(sql_error!(DUPLICATE_COLUMN, "{message}"));
    }
    admit_field_type(env, column).await
}

/// Likewise for a field of a composite type, which may have any name.
pub(super) async fn admit_field_type(env: &Env, column: &Column) -> Result<()> {
    let Column { name, ty, .. } = column;
    let element = ty.element().unwrap_or(*ty);
    if matches!(element.category(), Category::Pseudo | Category::Unknown) {
        return Err(sql_error!(INVALID_TABLE_DEFINITION, "column \"{name}\" has pseudo-type {ty}"));
    }
    match column.declared().object() {
        Some(oid) => env.access.pin(oid).await,
        None => Ok(()),
    }
}

/// The type of this name. A user's type keeps the name until the transaction ends.
pub(super) async fn column_type(env: &Environment, name: &TypeName) -> Result<Declared> {
    pinned_type(env, async || resolve_type(env, name).await).await
}

/// A type that a new definition will refer to, and that must therefore stay as it is until the commit.
pub(super) async fn pinned_type(
    env: &Environment,
    find: impl AsyncFn() -> Result<Declared>,
) -> Result<Declared> {
    let mut pinned = None;
    loop {
        let found = find().await?;
        if found.object().is_none() || found.object() == pinned {
            return Ok(found);
        }
        pinned = found.object();
        resolve::pin(env, pinned).await?;
        env.access.refresh().await?;
    }
}

pub(super) fn require_collatable(ty: Type, collation: Option<Collation>) -> Result<()> {
    if collation.is_some() && ty.element().unwrap_or(ty).category() != Category::String {
        return Err(sql_error!(DATATYPE_MISMATCH, "collations are not supported by type {ty}"));
    }
    Ok(())
}

fn serial_type(ty: &TypeName) -> Option<Type> {
    let BaseType::Named(name, _) = &ty.base else { return None };
    match name.name.as_str() {
        _ if name.schema.is_some() || ty.is_array || !ty.modifiers.is_empty() => None,
        "smallserial" | "serial2" => Some(Type::Int2),
        "serial" | "serial4" => Some(Type::Int4),
        "bigserial" | "serial8" => Some(Type::Int8),
        _ => None,
    }
}

impl Draft<'_> {
    /// Adds a column without its default, and returns its position.
    pub(super) async fn append_column(&mut self, definition: &ColumnDefinition) -> Result<usize> {
        let Declared { ty, typmod, domain } = match serial_type(&definition.ty) {
            Some(ty) => ty.into(),
            None => column_type(self.env, &definition.ty).await?,
        };
        let (not_null, collation) = (definition.not_null, definition.collation);
        require_collatable(ty, collation)?;
        let column =
            Column { typmod, domain, not_null, collation, ..Column::new(&definition.name, ty) };
        admit_type(self.env, &column).await?;
        push(&mut self.table.columns, column)?;
        Ok(self.table.columns.len() - 1)
    }

    pub(super) async fn set_generation(
        &mut self,
        at: usize,
        definition: &ColumnDefinition,
    ) -> Result<()> {
        match (&definition.generation, serial_type(&definition.ty)) {
            (None, None) => Ok(()),
            (None, Some(_)) => self.give_sequence(at, None, &[]).await,
            (Some(_), Some(_)) => Err(sql_error!(
                SYNTAX_ERROR,
                "multiple default values specified for column \"{}\"",
                definition.name
            )),
            (Some(Generation::Default(expr)), None) => self.set_default(at, expr).await,
            (Some(Generation::Identity(identity, options)), None) => {
                self.give_sequence(at, Some(*identity), options).await
            }
            (Some(Generation::Stored(expr)), None) => {
                let target = Some(self.table.columns[at].ty.into());
                let (sql, _) = self.store(expr, Purpose::Generated, target).await?;
                self.table.columns[at].default = Some(ColumnDefault::Generated(sql));
                Ok(())
            }
        }
    }

    /// Binds what fills a column, if that is an expression.
    pub(super) async fn bind_default(&self, at: usize) -> Result<Option<Expression>> {
        let column = &self.table.columns[at];
        let (sql, purpose) = match &column.default {
            Some(ColumnDefault::Expression(sql)) => (sql, Purpose::Default),
            Some(ColumnDefault::Generated(sql)) => (sql, Purpose::Generated),
            Some(ColumnDefault::Sequence { .. }) | None => return Ok(None),
        };
        let target = Some(column.declared());
        self.bind(sql, purpose, target).await.map(Some)
    }

    /// Each generated column, with the columns that it reads.
    pub(super) async fn generated_columns(&self) -> Result<Vec<(usize, Vec<usize>)>> {
        let mut generated = Vec::new();
        for (at, _) in self.table.live_columns().filter(|(_, column)| column.is_generated()) {
            generated.extend(self.bind_default(at).await?.map(|bound| (at, bound.columns())));
        }
        Ok(generated)
    }

    pub(super) async fn check_generated_columns(&self) -> Result<()> {
        let read = self.generated_columns().await?.into_iter().flat_map(|(_, read)| read);
        match read.map(|at| &self.table.columns[at]).find(|column| column.is_generated()) {
            Some(Column { name, .. }) => Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "cannot use generated column \"{name}\" in column generation expression"
            )),
            None => Ok(()),
        }
    }

    pub(super) async fn set_default(&mut self, at: usize, text: &str) -> Result<()> {
        let declared @ Declared { ty, domain, .. } = self.table.columns[at].declared();
        let target = Some(declared.for_default(&self.env.access.directory()));
        // Tools compare these as text with the lower case that PostgreSQL shows.
        let truth = ["true", "false"].into_iter().find(|it| it.eq_ignore_ascii_case(text));
        let (sql, bound) = self.store(truth.unwrap_or(text), Purpose::Default, target).await?;
        let uncast = self.bind(&sql, Purpose::Default, None).await?;
        self.table.columns[at].default = match uncast.drawn_sequence() {
            Some(sequence) if ty.is_integer() => {
                match self.env.access.by_oid(sequence, TableLock::AccessShare, Wait::Block).await? {
                    Some(Relation::Sequence(_)) => {
                        Some(ColumnDefault::Sequence { sequence, identity: None })
                    }
                    _ => Some(ColumnDefault::Expression(sql)),
                }
            }
            // It would override a domain's default.
            _ if bound.is_null() && domain.is_none() => None,
            _ => Some(ColumnDefault::Expression(sql)),
        };
        Ok(())
    }

    /// Makes a column a serial, or an identity.
    pub(super) async fn give_sequence(
        &mut self,
        at: usize,
        identity: Option<Identity>,
        options: &[SequenceOption],
    ) -> Result<()> {
        let (table, column) = (&self.table, &self.table.columns[at]);
        require_identity_type(column.declared())?;
        super::require_right_to_name(self.env, table.schema)?;
        let named = options.iter().find_map(|option| match option {
            SequenceOption::Name(name) => Some(name),
            _ => None,
        });
        let directory = self.env.access.directory();
        let name = match named {
            Some(name)
                if name.qualifier().is_some_and(|it| it != directory.schema_name(table.schema)) =>
            {
                let message = "sequence must be in same schema as table it is linked to";
                return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}"));
            }
            Some(name) => name.name.clone(),
            None => self.unused_name(std::slice::from_ref(&column.name), "seq").await?,
        };
        let header = self
            .env
            .access
            .new_header(table.schema, &name, table.owner, ObjectClass::Sequences)
            .await?;
        let sequence = header.oid;
        super::temporary::forget_past(self.env, sequence);
        sequence::create_owned(self.env, header, (table.oid, at), column.ty, options).await?;
        let column = &mut self.table.columns[at];
        (column.default, column.not_null) =
            (Some(ColumnDefault::Sequence { sequence, identity }), true);
        Ok(())
    }
}

pub(super) fn require_identity_type(ty: Declared) -> Result<()> {
    if !ty.ty.is_integer() || ty.domain.is_some() {
        let message = "identity column type must be smallint, integer, or bigint";
        return Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"));
    }
    Ok(())
}

//! `ALTER TABLE`'s changes of columns. They are made one after another, in PostgreSQL's order.

use baton_catalog::{Column, ColumnDefault, Key, Relation, Table};
use baton_query::{Expression, Purpose, resolve_type};
use baton_syntax::ast::{Expr, TypeName};
use baton_syntax::{
    ColumnChange, ColumnDefinition, Constraint, ConstraintKind, SequenceOption, TableChange,
};
use baton_transactions::{TableLock, Wait};
use baton_values::{
    Cast, CastContext, NO_TYPMOD, Result, SqlError, SqlState, Type, Value, Volatility, sql_error,
};

use super::build::Fill;
use super::column::{admit_type, require_identity_type};
use super::constraint::{Contents, check_key_types};
use super::drop::Dropping;
use super::naming::has_constraint;
use super::{Draft, Env, column_position, sequence, skip_or_fail, view};

/// The weakest lock under which all of the changes are safe.
pub(super) fn lock_for(changes: &[TableChange]) -> TableLock {
    let lock = |change: &TableChange| match change {
        TableChange::ValidateConstraint(_)
        | TableChange::Tune
        | TableChange::Column(_, ColumnChange::Tune) => TableLock::ShareUpdateExclusive,
        TableChange::AddConstraint(Constraint { kind: ConstraintKind::Foreign { .. }, .. }) => {
            TableLock::ShareRowExclusive
        }
        _ => TableLock::AccessExclusive,
    };
    changes.iter().map(lock).max().unwrap_or(TableLock::AccessExclusive)
}

/// When a change is made, among those of its statement.
fn pass(change: &TableChange) -> u8 {
    use ColumnChange::{Default, DropExpression, DropIdentity, NotNull};
    match change {
        TableChange::DropColumn { .. }
        | TableChange::DropConstraint { .. }
        | TableChange::Column(
            _,
            Default(None) | NotNull(false) | DropIdentity { .. } | DropExpression { .. },
        ) => 0,
        TableChange::Column(_, ColumnChange::Type { .. }) => 1,
        TableChange::AddColumn { .. } => 2,
        TableChange::Column(_, NotNull(true)) => 3,
        TableChange::AddConstraint(Constraint { kind: ConstraintKind::Key { .. }, .. }) => 4,
        TableChange::AddConstraint(_) | TableChange::Column(..) => 5,
        _ => 6,
    }
}

pub(super) async fn run(env: &Env, table: &Table, changes: &[TableChange]) -> Result<()> {
    let is_rename = |change: &TableChange| {
        matches!(
            change,
            TableChange::RenameConstraint { .. } | TableChange::Column(_, ColumnChange::Rename(_))
        )
    };
    if !changes.iter().all(is_rename) {
        super::require_no_pending_checks(env, "ALTER TABLE", table)?;
    }
    let mut draft = Draft::of(env, table);
    draft.require_independent_retypes(changes).await?;
    let mut changes: Vec<_> = changes.iter().collect();
    changes.sort_by_key(|change| pass(change));
    for change in changes {
        Box::pin(draft.change(change)).await?;
    }
    draft.save().await
}

impl Draft<'_> {
    async fn change(&mut self, change: &TableChange) -> Result<()> {
        let (env, table) = (self.env, self.table.name.clone());
        match change {
            TableChange::AddColumn { column, constraints, if_not_exists } => {
                if self.table.column(&column.name).is_some() {
                    return skip_or_fail(env, *if_not_exists, self.column_exists(&column.name));
                }
                Box::pin(self.add_column(column)).await?;
                for constraint in constraints {
                    Box::pin(self.add_constraint(constraint, Contents::Existing)).await?;
                }
                Ok(())
            }
            TableChange::DropColumn { name, if_exists, cascade } => {
                match column_position(&self.table, name) {
                    Ok(at) => {
                        let dropping =
                            Dropping::new(format!("column {name} of table {table}"), *cascade);
                        Box::pin(self.drop_column(at, &dropping)).await
                    }
                    Err(error) => skip_or_fail(env, *if_exists, error),
                }
            }
            TableChange::Column(name, change) => {
                Box::pin(self.change_column(column_position(&self.table, name)?, change)).await
            }
            TableChange::AddConstraint(constraint) => {
                Box::pin(self.add_constraint(constraint, Contents::Existing)).await
            }
            TableChange::DropConstraint { name, if_exists, .. }
                if !has_constraint(&self.table, name) =>
            {
                skip_or_fail(env, *if_exists, self.no_constraint(name))
            }
            TableChange::DropConstraint { name, cascade, .. } => {
                let dropping =
                    Dropping::new(format!("constraint {name} on table {table}"), *cascade);
                Box::pin(self.drop_constraint(name, &dropping)).await
            }
            TableChange::ValidateConstraint(name) => Box::pin(self.validate(name)).await,
            TableChange::DeferConstraint(name, deferral) => {
                let error = match has_constraint(&self.table, name) {
                    true => sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a foreign key"),
                    false => self.no_constraint(name),
                };
                let key = self.table.foreign_keys.iter_mut().find(|key| key.name == *name);
                key.map(|key| key.deferral = *deferral).ok_or(error)
            }
            TableChange::RenameConstraint { from, to } => self.rename_constraint(from, to),
            TableChange::Tune => Ok(()),
        }
    }

    /// In PostgreSQL every `USING` of a statement reads the old row. Here each change of type is a
    /// rewrite of its own, which comes to the same unless one reads what an earlier one changed.
    async fn require_independent_retypes(&self, changes: &[TableChange]) -> Result<()> {
        let mut retyped = Vec::new();
        for change in changes {
            let TableChange::Column(name, ColumnChange::Type { using, .. }) = change else {
                continue;
            };
            let at = column_position(&self.table, name)?;
            let mut read = vec![at];
            if let Some(using) = using {
                read.extend(self.transform(using, None).await?.columns());
            }
            if read.iter().any(|column| retyped.contains(column)) {
                return Err(SqlError::unsupported(
                    "a change of type that reads another of the same statement",
                ));
            }
            retyped.push(at);
        }
        Ok(())
    }

    fn column_exists(&self, name: &str) -> SqlError {
        let table = &self.table.name;
        sql_error!(DUPLICATE_COLUMN, "column \"{name}\" of relation \"{table}\" already exists")
    }

    fn rename_constraint(&mut self, from: &str, to: &str) -> Result<()> {
        if has_constraint(&self.table, from) {
            self.require_free_constraint_name(to)?;
        }
        let (missing, table) = (self.no_constraint(from), &mut self.table);
        let keys = table.indexes.iter_mut().filter(|it| it.is_constraint()).map(|it| &mut it.name);
        let checks = table.checks.iter_mut().map(|check| &mut check.name);
        let mut names =
            keys.chain(checks).chain(table.foreign_keys.iter_mut().map(|key| &mut key.name));
        to.clone_into(names.find(|name| *name == from).ok_or(missing)?);
        Ok(())
    }

    /// Rewrites the table only if the rows need different values in the new column.
    async fn add_column(&mut self, definition: &ColumnDefinition) -> Result<()> {
        let at = self.append_column(definition).await?;
        self.set_generation(at, definition).await?;
        self.check_generated_columns().await?;
        let column = self.table.columns[at].clone();
        let fill = match (self.bind_default(at).await?, &column.default) {
            (_, Some(ColumnDefault::Sequence { sequence, identity })) => {
                Some(Fill::Sequence(*sequence, *identity))
            }
            (Some(default), _)
                if column.is_generated() || default.volatility() == Volatility::Volatile =>
            {
                Some(Fill::Expression(default))
            }
            (Some(default), _) => {
                self.table.columns[at].missing = default.eval(&**self.env, &[]).await?;
                None
            }
            (None, _) => None,
        };
        if let Some(fill) = fill {
            self.rewrite(&self.snapshot(), Some((at, fill))).await?;
        } else if column.not_null && self.table.columns[at].missing.is_null() {
            self.verify_rows(&[]).await?;
        }
        self.save().await?;
        view::require_none_broken(self.env, self.table.oid).await
    }

    pub(super) async fn drop_column(&mut self, at: usize, dropping: &Dropping) -> Result<()> {
        let (env, oid) = (self.env, self.table.oid);
        for view in view::views_using(env, oid, at).await? {
            dropping.relation(env, view).await?;
        }
        for (generated, read) in self.generated_columns().await? {
            if read.contains(&at) {
                dropping.allow(env, format!("column {}", self.table.columns[generated].name))?;
                Box::pin(self.drop_column(generated, dropping)).await?;
            }
        }
        self.table.checks.retain(|check| !check.columns_used.contains(&at));
        self.drop_foreign_keys(|key| key.columns.contains(&at)).await?;
        while let Some(index) = self.table.indexes.iter().rfind(|it| it.columns_used.contains(&at))
        {
            Box::pin(self.drop_index(index.oid, dropping)).await?;
        }
        let name = format!("........pg.dropped.{}........", at + 1);
        self.table.columns[at] = Column { dropped: true, ..Column::new(&name, Type::Int4) };
        self.saved_around(dropping.owned_sequences(env, oid, Some(at))).await?;
        for view in view::broken_views(env, oid).await? {
            dropping.relation(env, view.oid).await?;
        }
        Ok(())
    }

    async fn transform(&self, using: &Expr, target: Option<(Type, i32)>) -> Result<Expression> {
        Expression::bind(&**self.env, Some(&self.snapshot()), using, Purpose::Transform, target)
            .await
    }

    async fn change_column(&mut self, at: usize, change: &ColumnChange) -> Result<()> {
        let (env, column) = (self.env, self.table.columns[at].clone());
        let it = format!("column \"{}\" of relation \"{}\"", column.name, self.table.name);
        let not_ready = |fault: &str| sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{it} {fault}");
        let in_primary_key = self
            .table
            .primary_key()
            .and_then(|key| key.key_columns())
            .is_some_and(|key| key.contains(&at));
        match (change, &column.default) {
            (ColumnChange::Tune, _) => {}
            (ColumnChange::Rename(to), _) => self.rename_column(at, to).await?,
            (ColumnChange::Type { ty, using }, _) => {
                Box::pin(self.retype(at, ty, using.as_ref())).await?
            }
            (ColumnChange::Default(_) | ColumnChange::NotNull(false), _)
                if column.identity().is_some() =>
            {
                return Err(sql_error!(SYNTAX_ERROR, "{it} is an identity column"));
            }
            (ColumnChange::Default(_), Some(ColumnDefault::Generated(_))) => {
                return Err(sql_error!(SYNTAX_ERROR, "{it} is a generated column"));
            }
            (ColumnChange::Default(Some(default)), _) => self.set_default(at, default).await?,
            (ColumnChange::Default(None), _)
            | (ColumnChange::DropExpression { .. }, Some(ColumnDefault::Generated(_))) => {
                self.table.columns[at].default = None;
            }
            (ColumnChange::DropExpression { if_exists }, _) => {
                skip_or_fail(env, *if_exists, not_ready("is not a stored generated column"))?;
            }
            (ColumnChange::NotNull(false), _) if in_primary_key => {
                let name = &column.name;
                return Err(sql_error!(
                    INVALID_TABLE_DEFINITION,
                    "column \"{name}\" is in a primary key"
                ));
            }
            (ColumnChange::NotNull(required), _) => {
                self.table.columns[at].not_null = *required;
                if *required && !column.not_null {
                    self.verify_rows(&[]).await?;
                }
            }
            (ColumnChange::AddIdentity(..), Some(_)) => {
                return Err(not_ready("already has a default value"));
            }
            (ColumnChange::AddIdentity(..), None) if !column.not_null => {
                return Err(not_ready("must be declared NOT NULL before identity can be added"));
            }
            (ColumnChange::AddIdentity(identity, options), None) => {
                self.give_sequence(at, Some(*identity), options).await?;
            }
            (
                ColumnChange::SetIdentity(kind, options),
                &Some(ColumnDefault::Sequence { sequence, identity: identity @ Some(_) }),
            ) => {
                let identity = kind.or(identity);
                self.table.columns[at].default =
                    Some(ColumnDefault::Sequence { sequence, identity });
                self.alter_sequence(sequence, options).await?;
            }
            (
                ColumnChange::DropIdentity { .. },
                Some(ColumnDefault::Sequence { identity: Some(_), .. }),
            ) => {
                self.table.columns[at].default = None;
                let (dropping, oid) = (Dropping::new(it, false), self.table.oid);
                self.saved_around(dropping.owned_sequences(env, oid, Some(at))).await?;
            }
            (ColumnChange::SetIdentity(..), _) => {
                return Err(not_ready("is not an identity column"));
            }
            (ColumnChange::DropIdentity { if_exists }, _) => {
                skip_or_fail(env, *if_exists, not_ready("is not an identity column"))?;
            }
        }
        Ok(())
    }

    async fn alter_sequence(&self, oid: u32, options: &[SequenceOption]) -> Result<()> {
        match self.env.access.by_oid(oid, TableLock::ShareRowExclusive, Wait::Block).await? {
            Some(Relation::Sequence(found)) => sequence::alter(self.env, &found, options).await,
            _ => unreachable!("an identity column keeps its sequence from being dropped"),
        }
    }

    async fn rename_column(&mut self, at: usize, to: &str) -> Result<()> {
        if self.table.column(to).is_some() {
            return Err(self.column_exists(to));
        }
        to.clone_into(&mut self.table.columns[at].name);
        admit_type(self.env, &self.table.columns[at]).await?;
        self.save().await?;
        view::require_none_broken(self.env, self.table.oid).await
    }

    async fn retype(&mut self, at: usize, to: &TypeName, using: Option<&Expr>) -> Result<()> {
        let (env, old) = (self.env, self.snapshot());
        let (before, (ty, typmod)) = (&old.columns[at], resolve_type(&**env, to)?);
        let feeds_generated =
            self.generated_columns().await?.iter().any(|(_, read)| read.contains(&at));
        if feeds_generated
            || before.is_generated()
            || !view::views_using(env, old.oid, at).await?.is_empty()
        {
            let message = "cannot alter type of a column used by a view or a generated column";
            return Err(sql_error!(FEATURE_NOT_SUPPORTED, "{message}"));
        }
        let itself = Expr::column(before.name.as_str());
        let transform = self.transform(using.unwrap_or(&itself), Some((ty, typmod))).await;
        let transform = transform.map_err(|error| cannot_cast(error, "column", before, ty))?;
        let column = &mut self.table.columns[at];
        (column.ty, column.typmod, column.missing) = (ty, typmod, Value::Null);
        admit_type(env, column).await?;
        self.bind_default(at)
            .await
            .map_err(|error| cannot_cast(error, "default for column", before, ty))?;
        if let Some(ColumnDefault::Sequence { sequence, identity }) = before.default {
            if identity.is_some() {
                require_identity_type(ty)?;
                self.alter_sequence(sequence, &[SequenceOption::Type(to.clone())]).await?;
            } else if !ty.is_integer() {
                return Err(SqlError::unsupported(format_args!("a serial column of type {ty}")));
            }
        }
        let computed = self.rebind_indexes(at).await?;
        for check in self.table.checks.iter().filter(|it| it.columns_used.contains(&at)) {
            self.bind(&check.expression, Purpose::Check, None).await?;
        }
        let roomy = typmod == NO_TYPMOD
            || (ty, before.ty) == (Type::Varchar, Type::Varchar)
                && (0..=typmod).contains(&before.typmod)
            || (ty, typmod) == (before.ty, before.typmod);
        let same_values = ty == before.ty
            || Cast::find(before.ty, ty, CastContext::Assignment)
                .is_some_and(|cast| cast.is_identity());
        let unchanged = using.is_none() && roomy && same_values && !computed;
        if unchanged {
            self.table.columns[at].missing = before.missing.clone();
        } else {
            self.rewrite(&old, Some((at, Fill::Expression(transform)))).await?;
        }
        let checks =
            self.table.checks.iter().filter(|it| it.validated && it.columns_used.contains(&at));
        let checks: Vec<_> = checks.cloned().collect();
        if !checks.is_empty() {
            self.verify_rows(&checks).await?;
        }
        self.save().await?;
        view::require_none_broken(env, old.oid).await?;
        self.recheck_foreign_keys(at, unchanged).await
    }

    /// Gives the indexes on a retyped column their new types, and says if any computes from it.
    async fn rebind_indexes(&mut self, column: usize) -> Result<bool> {
        let (mut indexes, mut computed) = (self.table.indexes.clone(), false);
        for index in indexes.iter_mut().filter(|index| index.columns_used.contains(&column)) {
            computed |= index.has_expression() || index.predicate.is_some();
            for part in &mut index.parts {
                if let Key::Expression { sql, ty } = &mut part.key {
                    *ty = self.bind(sql, Purpose::IndexKey, None).await?.ty();
                }
            }
            if let Some(sql) = &index.predicate {
                self.bind(sql, Purpose::IndexPredicate, None).await?;
            }
            self.require_ordered(&index.parts)?;
        }
        self.table.indexes = indexes;
        Ok(computed)
    }

    /// Checks the foreign keys from and to a retyped column.
    async fn recheck_foreign_keys(&self, column: usize, values_unchanged: bool) -> Result<()> {
        let (access, me) = (&self.env.access, self.table.oid);
        for &child in self.table.referenced_by.iter().filter(|it| **it != me).chain([&me]) {
            let child =
                Draft::of(self.env, &*access.table(child, TableLock::AccessExclusive).await?);
            for key in &child.table.foreign_keys {
                if child.table.oid == me && key.columns.contains(&column)
                    || key.parent == me && key.parent_columns.contains(&column)
                {
                    let parent = access.table(key.parent, TableLock::AccessExclusive).await?;
                    check_key_types(&child.table, key, &parent)?;
                    if key.validated && !values_unchanged {
                        child.verify_foreign_key(key).await?;
                    }
                }
            }
        }
        Ok(())
    }
}

fn cannot_cast(error: SqlError, what: &str, column: &Column, ty: Type) -> SqlError {
    match error.state {
        SqlState::DATATYPE_MISMATCH => sql_error!(
            DATATYPE_MISMATCH,
            "{what} \"{}\" cannot be cast automatically to type {ty}",
            column.name
        ),
        _ => error,
    }
}

//! `ALTER COLUMN ... TYPE`, which rewrites the table only if some value would change.

use baton_catalog::{
    Collation, Column, ColumnDefault, Declared, ForeignKey, Key, StoredSql, Table,
};
use baton_query::{Expression, Purpose};
use baton_syntax::ast::{Expr, TypeName};
use baton_syntax::{ColumnChange, SequenceOption, TableChange};
use baton_transactions::TableLock;
use baton_values::{
    Cast, CastContext, Category, Oid, Result, SqlError, SqlState, Type, Value, sql_error,
};

use super::column::{admit_type, column_type, require_collatable, require_identity_type};
use super::constraint::{check_key_types, children};
use super::refill::Refill;
use super::{Draft, column_position, stored, view};

/// One column's change of type.
pub(super) struct Retype<'c> {
    at: usize,
    before: Column,
    written: &'c TypeName,
    to: Declared,
    collation: Option<Collation>,
    /// Over the row as it was before the statement.
    transform: Expression,
    keeps_values: bool,
}

impl Draft<'_> {
    /// Binds a statement's changes of type, before it has changed anything.
    pub(super) async fn plan_retypes<'c>(
        &self,
        changes: &'c [TableChange],
    ) -> Result<Vec<Retype<'c>>> {
        let (env, table, mut retypes) = (&**self.env, self.snapshot(), Vec::<Retype>::new());
        for change in changes {
            let TableChange::Column(name, ColumnChange::Type { ty, collation, using }) = change
            else {
                continue;
            };
            let at = column_position(&table, name)?;
            if retypes.iter().any(|earlier| earlier.at == at) {
                return Err(SqlError::unsupported("changing a column's type twice at once"));
            }
            let (before, to) = (table.columns[at].clone(), column_type(self.env, ty).await?);

            require_collatable(to.ty, *collation)?;
            let itself = Expr::column(name.as_str());
            let using = using.as_ref().unwrap_or(&itself);
            let transform =
                Expression::bind(env, Some(&table), using, Purpose::Transform, Some(to))
                    .await
                    .map_err(|error| cannot_cast(error, "column", &before, to.ty))?;
            let keeps_values = transform.keeps_values(env, at, &before);
            let collation = *collation;
            retypes.push(Retype {
                at,
                before,
                written: ty,
                to,
                collation,
                transform,
                keeps_values,
            });
        }
        Ok(retypes)
    }

    /// Changes the definition, and notes what that means for the rows.
    pub(super) async fn retype(
        &mut self,
        retypes: &[Retype<'_>],
        refill: &mut Refill,
    ) -> Result<()> {
        let (old, generated) = (Draft::of(self.env, &self.table), self.generated_columns().await?);
        for retype @ Retype { at, before, .. } in retypes {
            // The statement may have dropped it.
            column_position(&self.table, &before.name)?;
            if generated.iter().any(|(_, read)| read.contains(at))
                || before.is_generated()
                || self.table.triggers.iter().any(|it| super::trigger::needs_column(it, *at))
                || !view::views_using(self.env, self.table.oid, *at).await?.is_empty()
            {
                let message =
                    "cannot alter type of a column used by a view, a trigger or a generated column";
                return Err(sql_error!(FEATURE_NOT_SUPPORTED, "{message}"));
            }
            let oid = self.table.oid;
            let needs_it = |it: &baton_catalog::Relation| super::policy::needs_column(it, oid, *at);
            if self.table.security.policies.iter().any(|it| it.reads(oid, *at))
                || !super::users_where(self.env, oid, needs_it).await?.is_empty()
            {
                let message = "cannot alter type of a column used in a policy definition";
                return Err(sql_error!(FEATURE_NOT_SUPPORTED, "{message}"));
            }
            self.retype_column(retype).await?;
            if !retype.keeps_values {
                refill.conversions.push((*at, retype.transform.clone()));
            }
        }
        self.rebind(&old, retypes, refill).await?;
        self.save().await?;
        view::require_none_broken(self.env, self.table.oid, Some(&self.table.columns)).await
    }

    async fn retype_column(&mut self, retype: &Retype<'_>) -> Result<()> {
        let &Retype { at, to: Declared { ty, typmod, domain }, ref before, .. } = retype;
        // An index that has come to have the column's collation follows the column.
        let implied = Collation::implied(before.collation, before.ty);
        let parts = self.table.indexes.iter_mut().flat_map(|index| &mut index.parts);
        for part in parts.filter(|part| matches!(part.key, Key::Column(it) if it == at)) {
            part.collation.take_if(|it| *it == implied);
        }
        let column = &mut self.table.columns[at];
        (column.ty, column.typmod, column.domain) = (ty, typmod, domain);
        column.collation = retype.collation;
        if !column.is_generated() {
            column.computed_by = baton_catalog::Semantics::VOUCHED;
        }
        if !retype.keeps_values {
            column.missing = Value::Null;
        }
        super::reservable::admit(column)?;
        admit_type(self.env, column).await?;
        self.bind_default(at)
            .await
            .map_err(|error| cannot_cast(error, "default for column", before, ty))?;
        match self.table.columns[at].default {
            Some(ColumnDefault::Sequence { sequence, identity: Some(_) }) => {
                require_identity_type(retype.to)?;
                self.alter_sequence(sequence, &[SequenceOption::Type(retype.written.clone())]).await
            }
            Some(ColumnDefault::Sequence { .. })
                if Cast::find(Type::Int8, ty, CastContext::Assignment).is_none() =>
            {
                let mismatch = sql_error!(DATATYPE_MISMATCH, "a sequence gives bigint");
                Err(cannot_cast(mismatch, "default for column", before, ty))
            }
            _ => Ok(()),
        }
    }

    /// Binds the checks and the indexes over the new types.
    async fn rebind(
        &mut self,
        old: &Draft<'_>,
        retypes: &[Retype<'_>],
        refill: &mut Refill,
    ) -> Result<()> {
        let among =
            |used: &[usize]| retypes.iter().filter(|it| used.contains(&it.at)).collect::<Vec<_>>();
        // An expression may compute something else from the same value of another type, or collation.
        let matters = |Retype { keeps_values, to, collation, before, .. }: &&Retype| {
            !keeps_values
                || (to.ty, to.domain, *collation) != (before.ty, before.domain, before.collation)
        };
        let Table { mut checks, mut indexes, .. } = self.table.clone();
        for check in &mut checks {
            let retypes = among(&check.columns_used);
            if retypes.iter().any(matters) {
                self.keep_meaning(old, &mut check.expression, Purpose::Check, &retypes).await?;
                refill.checks.extend(check.validated.then(|| check.clone()));
            }
        }
        for (at, index) in indexes.iter_mut().enumerate() {
            let retypes = among(&index.columns_used);
            if !retypes.iter().any(matters) {
                continue;
            }
            refill.indexes.extend(index.expressions().next().map(|_| at));
            for part in &mut index.parts {
                if let Key::Expression { sql, ty } = &mut part.key {
                    *ty = self.keep_meaning(old, sql, Purpose::IndexKey, &retypes).await?.ty();
                }
            }
            if let Some(sql) = &mut index.predicate {
                self.keep_meaning(old, sql, Purpose::IndexPredicate, &retypes).await?;
            }
            self.require_indexable(index.kind, &index.parts)?;
        }
        (self.table.checks, self.table.indexes) = (checks, indexes);
        Ok(())
    }

    /// Binds an expression over the new types, with the casts that it needs to compute as before.
    async fn keep_meaning(
        &self,
        old: &Draft<'_>,
        sql: &mut StoredSql,
        purpose: Purpose,
        retypes: &[&Retype<'_>],
    ) -> Result<Expression> {
        if baton_host::planted!("retype-writes-no-casts") {
            return self.bind(sql, purpose, None).await;
        }
        let change = |retype: &&Retype| Cast { from: retype.before.ty, to: retype.to.ty };
        let mut retypes: Vec<_> = retypes.iter().filter(|it| it.to.ty != it.before.ty).collect();
        let changes: Vec<_> = retypes.iter().copied().map(change).collect();
        if let Some(casts) =
            Expression::string_casts(&**self.env, &old.snapshot(), sql, &changes).await?
        {
            stored::cast_operands(sql, casts);
            let is_string = |ty: Type| ty.element().unwrap_or(ty).category() == Category::String;
            retypes.retain(|retype| !is_string(retype.before.ty));
        }
        let (before, now) =
            (old.bind(sql, purpose, None).await?, self.bind(sql, purpose, None).await);
        for retype in retypes {
            if let Some(ty) = before.cast_to_keep(now.as_ref().ok(), retype.at, change(retype)) {
                stored::cast_column(sql, retype.at, ty);
            }
        }
        self.bind(sql, purpose, None).await
    }

    /// Locks the other ends of the foreign keys from and to retyped columns, and returns the tables
    /// that have those keys. It comes before the rewrite, which a deadlock would waste.
    pub(super) async fn lock_foreign_keys(&self, retypes: &[Retype<'_>]) -> Result<Vec<Oid>> {
        let has_one = |columns: &[usize]| retypes.iter().any(|it| columns.contains(&it.at));
        let refers = |key: &ForeignKey| has_one(&key.parent_columns);
        let children = children(self.env, &self.table, refers).await?;
        let mut tables: Vec<_> =
            children.iter().map(|child| child.oid).filter(|it| *it != self.table.oid).collect();
        let own = self.table.foreign_keys.iter().filter(|key| has_one(&key.columns));
        for table in tables.iter().copied().chain(own.map(|key| key.parent)) {
            self.env.access.table(table, TableLock::AccessExclusive).await?;
        }
        tables.push(self.table.oid);
        Ok(tables)
    }

    /// Checks the foreign keys that `tables` have from and to retyped columns.
    pub(super) async fn recheck_foreign_keys(
        &self,
        retypes: &[Retype<'_>],
        tables: &[Oid],
    ) -> Result<()> {
        let (access, me) = (&self.env.access, self.table.oid);
        for &child in tables {
            let child =
                Draft::of(self.env, &*access.table(child, TableLock::AccessExclusive).await?);
            for key in &child.table.foreign_keys {
                let is_in_key = |retype: &&Retype| {
                    child.table.oid == me && key.columns.contains(&retype.at)
                        || key.parent == me && key.parent_columns.contains(&retype.at)
                };
                let retypes: Vec<_> = retypes.iter().filter(is_in_key).collect();
                if !retypes.is_empty() {
                    let parent = access.table(key.parent, TableLock::AccessExclusive).await?;
                    check_key_types(&child.table, key, &parent)?;
                }
                if key.validated && retypes.iter().any(|retype| !retype.keeps_values) {
                    child.verify_foreign_key(key).await?;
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

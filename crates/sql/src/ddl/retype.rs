//! `ALTER COLUMN ... TYPE`, which rewrites the table only if some value would change.

use baton_catalog::{Column, ColumnDefault, Key};
use baton_query::{Expression, Purpose};
use baton_syntax::ast::{Expr, TypeName};
use baton_syntax::{ColumnChange, SequenceOption, TableChange};
use baton_transactions::TableLock;
use baton_values::{Result, SqlError, SqlState, Type, Value, sql_error};

use super::build::Fill;
use super::column::{admit_type, column_type, require_identity_type};
use super::constraint::check_key_types;
use super::{Draft, column_position, view};

impl Draft<'_> {
    /// In PostgreSQL every `USING` of a statement reads the old row. Here each change of type is a
    /// rewrite of its own, which comes to the same unless one reads what an earlier one changed.
    pub(super) async fn require_independent_retypes(&self, changes: &[TableChange]) -> Result<()> {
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

    async fn transform(&self, using: &Expr, target: Option<(Type, i32)>) -> Result<Expression> {
        Expression::bind(&**self.env, Some(&self.snapshot()), using, Purpose::Transform, target)
            .await
    }

    pub(super) async fn retype(
        &mut self,
        at: usize,
        to: &TypeName,
        using: Option<&Expr>,
    ) -> Result<()> {
        let (env, old) = (self.env, self.snapshot());
        let (before, (ty, typmod)) = (&old.columns[at], column_type(env, to).await?);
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
        let unchanged = transform.keeps_values(&**env, at, before);
        if unchanged {
            self.table.columns[at].missing = before.missing.clone();
            // An expression may compute something else from the same value of another type.
            for index in computed.into_iter().filter(|_| ty != before.ty) {
                self.rebuild_index(index).await?;
            }
        } else {
            self.rewrite(&old, Some((at, Fill::Expression(transform)))).await?;
        }
        let checks =
            self.table.checks.iter().filter(|it| it.validated && it.columns_used.contains(&at));
        let checks: Vec<_> = checks.cloned().collect();
        if !(checks.is_empty() || unchanged && ty == before.ty) {
            self.verify_rows(&checks).await?;
        }
        self.save().await?;
        view::require_none_broken(env, old.oid).await?;
        self.recheck_foreign_keys(at, unchanged).await
    }

    /// Gives the indexes on a retyped column their new types, and lists those that compute.
    async fn rebind_indexes(&mut self, column: usize) -> Result<Vec<usize>> {
        let (mut indexes, mut computed) = (self.table.indexes.clone(), Vec::new());
        for (at, index) in
            indexes.iter_mut().enumerate().filter(|(_, it)| it.columns_used.contains(&column))
        {
            computed.extend(index.expressions().next().map(|_| at));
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

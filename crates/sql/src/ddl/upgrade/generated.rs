//! Brings generated columns into line with what their expressions mean now. A dump holds none of their
//! values, so loading it would otherwise give other ones.
//!
//! The upgrade does this beside the clients, whose statements compute the values until it commits. If it fails for a
//! cause that may pass, the oldest member goes on trying. If a constraint refuses a new value,
//! or a row refers to an old one, only the owner can decide, and `baton check` names the rows.
//! Meanwhile a unique index that reads such a column takes no new key.
//!
//! A column that calls a routine is never computed anew. Its owner may have replaced that routine, which leaves no
//! trace. The old rows' values are then right, and could not be had again.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_catalog::{Index, Language, Semantics, Table};
use baton_transactions::{TableLock, Wait};
use baton_values::{Result, SqlError, SqlState, Value, sql_error};

use super::named_rows::NamedRows;
use super::{Pauses, may_pass};
use crate::ddl::Draft;
use crate::environment::Environment;

/// Whether another try could succeed though no row has been changed.
fn is_worth_retrying(error: &SqlError) -> bool {
    may_pass(error) || error.state == SqlState::DISK_FULL
}

impl Draft<'_> {
    /// False if it is to be tried again.
    pub(super) async fn mend_generated(
        &mut self,
        has_room: bool,
        pauses: &mut Pauses,
    ) -> Result<bool> {
        self.env.access.by_oid(self.table.oid, TableLock::RowExclusive, Wait::Block).await?;
        let kept = &self.columns_on_routines().await?;
        let outcome = match self.persist(pauses, async |it| it.compare_keys(kept).await).await? {
            Ok(()) => self.persist(pauses, async |it| it.regenerate(kept, has_room).await).await?,
            Err(error) => Err(error),
        };
        let is_refused = outcome.as_ref().is_err_and(|it| it.state.code().starts_with("23"));
        if is_refused || outcome.is_err() && self.table.stale_keys().next().is_some() {
            // The fault may lie with a column that is no key.
            let note = async |it: &mut Self| it.note_current_columns(is_refused).await;
            let _or_all_stay = self.attempt(note).await?;
        }
        match outcome {
            Err(error) if error.state == SqlState::DISK_FULL && has_room => Err(error),
            Err(error) if is_worth_retrying(&error) => {
                tracing::warn!(
                    table = self.table.name,
                    cause = error.message,
                    "generated values may be out of date, and will be tried again"
                );
                Ok(false)
            }
            outcome => {
                self.report_regenerated(outcome);
                Ok(true)
            }
        }
    }

    /// It leaves out those that statements compute already, whose stored values count for nothing.
    pub(super) async fn columns_on_routines(&self) -> Result<Vec<usize>> {
        let (columns, mut found) = (self.table.live_columns(), Vec::new());
        for (at, column) in columns.filter(|(_, it)| it.is_generated() && !it.may_be_stale()) {
            for oid in column.expression().into_iter().flat_map(|sql| sql.objects()) {
                let routine = self.env.access.find_routine(oid).await?;
                found.extend(routine.filter(|it| it.language != Language::C).map(|_| at));
            }
        }
        Ok(found)
    }

    fn is_in_unique_index(&self, column: usize) -> bool {
        self.table.indexes.iter().any(|it| it.is_unique() && it.columns_used.contains(&column))
    }

    /// Leaves those of the `kept` columns in doubt that are keys, and differ from their expressions.
    pub(super) async fn compare_keys(&mut self, kept: &[usize]) -> Result<()> {
        let keys = Vec::from_iter(kept.iter().copied().filter(|&at| self.is_in_unique_index(at)));
        if keys.is_empty() {
            return Ok(());
        }
        let stale = self.stale_columns().await?;
        for at in keys {
            self.table.columns[at].computed_by = if stale.contains(&at) {
                tracing::warn!(
                    table = self.table.name,
                    column = self.table.columns[at].name,
                    "a generated key differs from what its routine gives now, so its index takes no \
                     new key until REINDEX. Unless you have replaced that routine, first update the \
                     rows that `baton check` names with SET column = DEFAULT"
                );
                Semantics::MIXED
            } else {
                Semantics::CURRENT
            };
        }
        self.save().await
    }

    async fn stale_columns(&self) -> Result<BTreeSet<usize>> {
        let (env, mut stale) = (self.env, BTreeSet::new());
        let note = |column, _: &[Value]| _ = stale.insert(column);
        baton_query::find_stale(&**env, &self.snapshot(), env.statement(), note).await?;
        Ok(stale)
    }

    /// Says how many rows it has updated. Any other writer computes all of a row's generated values anew,
    /// so no row can become stale behind the scan.
    async fn regenerate(&mut self, kept: &[usize], has_room: bool) -> Result<u64> {
        let (env, table) = (self.env, self.snapshot());
        // Nothing looks for the children of a parent whose triggers are disabled.
        let may_update = |column| match has_room {
            true if table.is_key_column(column) && !table.disabled_as_parent.is_empty() => {
                Err(sql_error!(DEPENDENT_OBJECTS_STILL_EXIST, "a foreign key may refer to it"))
            }
            true => Ok(()),
            false => Err(sql_error!(DISK_FULL, "the disk has no room to update it")),
        };
        // Deferred checks would wait in memory, one for each row.
        env.deferred.set(&**env, None, false).await?;
        let rows =
            baton_query::regenerate(&**env, &table, env.statement(), kept, may_update).await?;
        for column in
            self.table.columns.iter_mut().filter(|it| it.is_generated() && !it.is_in_doubt())
        {
            column.computed_by = Semantics::CURRENT;
        }
        self.save().await.map(|()| rows)
    }

    /// Reads the table, and changes no row. If it `doubts_the_rest`, those count as out of date from now on.
    async fn note_current_columns(&mut self, doubts_the_rest: bool) -> Result<()> {
        let (kept, stale) = (self.columns_on_routines().await?, self.stale_columns().await?);
        let columns = self.table.columns.iter_mut().enumerate();
        for (at, column) in columns.filter(|(at, it)| it.is_generated() && !kept.contains(at)) {
            if !stale.contains(&at) {
                column.computed_by = Semantics::CURRENT;
            } else if doubts_the_rest {
                column.computed_by = Semantics::UNRECORDED;
            }
        }
        self.save().await
    }

    /// For an index that is about to be built. Queries use it only once its columns are known to be right,
    /// and if it is unique, it must be given the right values. Whoever builds it vouches for those in doubt.
    pub(in crate::ddl) async fn require_current_values(&mut self, index: &Index) -> Result<()> {
        for &at in index.columns_used.iter().filter(|_| index.is_unique()) {
            if self.table.columns[at].is_in_doubt() {
                self.table.columns[at].computed_by = Semantics::CURRENT;
                self.save().await?;
            }
        }
        if !index.columns_used.iter().any(|&at| self.table.columns[at].may_be_stale())
            || baton_host::planted!("stale-indexes") && self.env.access.needs_upgrade().await?
        {
            return Ok(());
        }
        Box::pin(self.note_current_columns(false)).await?;
        if self.table.is_stale_key(index) { Err(index.stale_key_error()) } else { Ok(()) }
    }

    fn report_regenerated(&self, outcome: Result<u64>) {
        let table = &self.table.name;
        match outcome {
            Ok(0) => {}
            Ok(rows) => {
                tracing::warn!(
                    table,
                    rows,
                    "generated values were out of date, and were computed anew"
                )
            }
            Err(error) => tracing::warn!(
                table,
                cause = error.message,
                "a generated column differs from its expression: `baton check` names the rows. Remove \
                 the cause, and update them with SET column = DEFAULT"
            ),
        }
    }
}

/// For `baton check`: describes each generated column that differs from its expression in some rows.
pub(crate) async fn describe_stale(env: &Environment, table: &Arc<Table>) -> Result<Vec<String>> {
    if !table.columns.iter().any(|column| column.is_generated()) {
        return Ok(Vec::new());
    }
    let mut stale = NamedRows::default();
    let note = |column, row: &[Value]| stale.add(env, table, column, row);
    match baton_query::find_stale(env, table, env.statement(), note).await {
        Err(error) if !is_worth_retrying(&error) => {
            let (table, cause) = (&table.name, &error.message);
            return Ok(vec![format!(
                "the generated columns of table {table} can't be checked: {cause}"
            )]);
        }
        outcome => outcome?,
    }
    Ok(stale.describe(|at| {
        let (column, table) = (&table.columns[at].name, &table.name);
        format!("generated column {column} of table {table} differs from its expression")
    }))
}

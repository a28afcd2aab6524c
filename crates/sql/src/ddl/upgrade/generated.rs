//! Brings generated columns into line with what their expressions mean now. A dump holds none of their
//! values, so loading it would otherwise give other ones.
//!
//! The upgrade does this beside the clients, who see the stored values until it commits. If it fails for a
//! cause that may pass, the oldest member goes on trying. If a constraint refuses a new value,
//! or a row refers to an old one, only the owner can decide, and `baton check` names the rows.
//! Meanwhile a unique index that reads such a column takes no new key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_catalog::{Index, Semantics, Table};
use baton_transactions::{TableLock, Wait};
use baton_values::{Result, SqlError, SqlState, Value, quote_ident, sql_error, to_text};

use super::{Pauses, may_pass};
use crate::ddl::Draft;
use crate::environment::Environment;

/// For each column, the check names this many rows, and shows this many characters of each value.
const ROWS_NAMED: usize = 100;
const CHARACTERS_SHOWN: usize = 64;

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
        let outcome = self.persist(pauses, async |draft| draft.regenerate(has_room).await).await?;
        if outcome.is_err() && self.table.stale_keys().next().is_some() {
            // The fault may lie with a column that is no key.
            let _or_all_stay = self.attempt(async |it| it.note_current_columns().await).await?;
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

    /// Says how many rows it has updated. Any other writer computes all of a row's generated values anew,
    /// so no row can become stale behind the scan.
    async fn regenerate(&mut self, has_room: bool) -> Result<u64> {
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
        let rows = baton_query::regenerate(&**env, &table, env.statement(), may_update).await?;
        self.table.columns.iter_mut().for_each(|column| column.computed_by = Semantics::CURRENT);
        self.save().await.map(|()| rows)
    }

    /// Reads the table, and changes no row.
    async fn note_current_columns(&mut self) -> Result<()> {
        let (env, mut stale) = (self.env, BTreeSet::new());
        let note = |column, _: &[Value]| _ = stale.insert(column);
        baton_query::find_stale(&**env, &self.snapshot(), env.statement(), note).await?;
        let columns = self.table.columns.iter_mut().enumerate();
        for (_, column) in columns.filter(|(at, _)| !stale.contains(at)) {
            column.computed_by = Semantics::CURRENT;
        }
        self.save().await
    }

    /// For an index that is about to be built. If it is unique, it must be given the right values.
    pub(in crate::ddl) async fn require_current_values(&mut self, index: &Index) -> Result<()> {
        if !self.table.is_stale_key(index)
            || baton_host::planted!("stale-indexes") && self.env.access.needs_upgrade().await?
        {
            return Ok(());
        }
        Box::pin(self.note_current_columns()).await?;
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
    let mut stale = BTreeMap::<usize, (u64, Vec<String>)>::new();
    let note = |column, row: &[Value]| {
        let (count, names) = stale.entry(column).or_default();
        *count += 1;
        if names.len() < ROWS_NAMED {
            names.push(name_row(env, table, row));
        }
    };
    match baton_query::find_stale(env, table, env.statement(), note).await {
        Err(error) if !is_worth_retrying(&error) => {
            let (table, cause) = (&table.name, &error.message);
            return Ok(vec![format!(
                "the generated columns of table {table} can't be checked: {cause}"
            )]);
        }
        outcome => outcome?,
    }
    let describe = |(column, (count, names)): (usize, (u64, Vec<String>))| {
        let rows = match count {
            1 => "1 row".to_owned(),
            _ if count == names.len() as u64 => format!("{count} rows"),
            _ => format!("{count} rows, starting with"),
        };
        format!(
            "generated column {} of table {} differs from its expression in {rows}: {}",
            table.columns[column].name,
            table.name,
            names.join(", ")
        )
    };
    Ok(stale.into_iter().map(describe).collect())
}

/// As `(a, b)=(1, 2)`, by the primary key, or else by all columns.
fn name_row(env: &Environment, table: &Table, row: &[Value]) -> String {
    let key = table.primary_key().and_then(Index::key_columns);
    let columns = key.unwrap_or_else(|| table.live_columns().map(|(at, _)| at).collect());
    let spell = |&at: &usize| {
        let column = &table.columns[at];
        let text =
            if row[at].is_null() { "null".into() } else { to_text(env, column.ty, &row[at]) };
        // A line break in a value would split the report's line.
        let shown =
            text.chars().take(CHARACTERS_SHOWN).map(|c| if c.is_control() { ' ' } else { c });
        let rest = if text.chars().nth(CHARACTERS_SHOWN).is_some() { "..." } else { "" };
        (quote_ident(&column.name), shown.chain(rest.chars()).collect::<String>())
    };
    let (names, values): (Vec<_>, Vec<_>) = columns.iter().map(spell).unzip();
    format!("({})=({})", names.join(", "), values.join(", "))
}

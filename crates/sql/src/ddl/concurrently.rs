//! Builds and drops an index while the table's readers and writers go on.
//!
//! Either takes the index through its states one at a time, each in a transaction of its own, and
//! waits in between for whoever may not have seen the last step. So at most two neighbouring states
//! are ever in use together.

use std::sync::Arc;

use baton_catalog::{Candidate, Index, IndexState, OrSqlError, Relation, RowKey, Rows, Table};
use baton_model::Timestamp;
use baton_query::TableExpressions;
use baton_spill::{Sorted, Sorter};
use baton_transactions::{Approach, Isolation, RowLock, Sight, TableLock, Tree, Wait};
use baton_values::{Oid, Result, SqlError, SqlState, Value, sql_error};

use super::{Draft, Env};

/// How many rows one transaction of a concurrent build reads or enters.
const BACKFILL_BATCH: usize = 1000;
/// How many bytes of entries it sorts at a time. Each such round holds a snapshot, and passes over the index.
const ROUND_BYTES: usize = 1 << 30;

/// Leaves its last transaction, which removes the index, for the session to commit.
pub(super) async fn retire(env: &Env, table: Oid, index: Oid) -> Result<()> {
    // Another statement may build, rebuild or drop the index meanwhile. A step is safe only if
    // everyone has seen the index as it is now.
    let stage = |index: &Index| (index.state, index.tree, index.complete_since);
    let mut seen_by_all = None;
    while let Some((found, at)) = locate(env, table, index, TableLock::ShareUpdateExclusive).await?
    {
        // A rebuild between two steps makes the index ready, and so lets a constraint take it up.
        super::drop::require_unneeded(env, &found, at).await?;
        let mut draft = Draft::of(env, &found);
        let index = &mut draft.table.indexes[at];
        index.state = match index.state {
            IndexState::Ready => IndexState::Building,
            state if seen_by_all != Some(stage(index)) => state,
            IndexState::Building | IndexState::Doubted => IndexState::Announced,
            IndexState::Announced => IndexState::Abandoned,
            IndexState::Abandoned => {
                env.transaction().drop_tree(draft.table.indexes.remove(at).tree).await.or_sql()?;
                return draft.save().await;
            }
        };
        seen_by_all = Some(stage(index));
        draft.save().await?;
        super::commit_and_begin(env).await?;
        env.transaction()
            .wait_for_users(env.access.lock_of(table), TableLock::AccessExclusive)
            .await
            .or_sql()?;
    }
    Ok(())
}

/// Locks the table, and finds the index's position in it, unless either has been dropped.
pub(super) async fn locate(
    env: &Env,
    table: Oid,
    index: Oid,
    lock: TableLock,
) -> Result<Option<(Arc<Table>, usize)>> {
    let found = env.access.by_oid(table, lock, Wait::Block).await?;
    let Some(Relation::Table(table)) = found else { return Ok(None) };
    Ok(table.indexes.iter().position(|it| it.oid == index).map(|at| (table, at)))
}

fn dropped_meanwhile() -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "the index was dropped while it was being built")
}

/// Fills an index while writers go on.
///
/// The index is published as `Announced` and then as `Building`, each time waiting for the writers
/// that started before. So nobody adds an entry while there is a writer who would not remove it,
/// and in the end each change of a row keeps that row's entry right. What is left are the rows that
/// nobody has changed since. Their entries are made from a snapshot, and inserted in sorted order. A
/// writer leaves a trace at each key that a row gives up, so an entry whose key has none is still right. Any
/// other row is entered under its own lock, so that it can't change meanwhile.
///
/// Keys mostly rise, so the rounds go down from the highest, and don't chase the new rows.
pub(super) struct Backfill<'e> {
    pub env: &'e Env,
    pub table: Oid,
    pub index: Oid,
    pub tree: Tree,
}

impl Backfill<'_> {
    /// Leaves its last transaction, which makes the index ready, for the session to commit.
    pub async fn run(&self) -> Result<()> {
        let Err(error) = Box::pin(self.build()).await else { return Ok(()) };
        // The client needs the first error. An index that stays in upkeep is sound, and never read.
        let _ = Box::pin(self.give_up()).await;
        Err(error)
    }

    /// Has writers add no more entries, so that half an index refuses none of their rows.
    async fn give_up(&self) -> Result<()> {
        let env = self.env;
        env.transaction().rollback();
        env.access.set_transaction(Some(env.connection.begin(Isolation::ReadCommitted)));
        env.connection.forget_cancel();
        env.start_clock();
        let found = locate(env, self.table, self.index, TableLock::ShareUpdateExclusive).await?;
        let Some((table, at)) = found else { return Ok(()) };
        let mut draft = Draft::of(env, &table);
        let index = &mut draft.table.indexes[at];
        // Another statement may have rebuilt it meanwhile.
        if (index.state, index.tree) == (IndexState::Building, self.tree) {
            index.state = IndexState::Announced;
            draft.save().await?;
        }
        super::commit_and_begin(env).await
    }

    async fn build(&self) -> Result<()> {
        let env = self.env;
        self.outwait_writers().await?;
        let (table, at) = self.next_transaction(TableLock::ShareUpdateExclusive).await?;
        // A rewrite of the table may have made it ready.
        if table.indexes[at].state == IndexState::Announced {
            let mut draft = Draft::of(env, &table);
            draft.table.indexes[at].state = IndexState::Building;
            draft.save().await?;
        }
        self.outwait_writers().await?;
        let rows = self.next_transaction(TableLock::RowShare).await?.0.tree;
        let mut before = None;
        while let Some(next) = Box::pin(self.round(rows, before)).await? {
            before = Some(next);
        }
        let (table, at) = self.next_transaction(TableLock::ShareUpdateExclusive).await?;
        if !matches!(table.indexes[at].state, IndexState::Building | IndexState::Ready) {
            return Err(dropped_meanwhile());
        }
        let mut draft = Draft::of(env, &table);
        draft.table.indexes[at].state = IndexState::Ready;
        draft.table.indexes[at].complete_since = Some(env.statement().snapshot().await.or_sql()?);
        draft.save().await
    }

    /// Enters rows of this tree that lie before a key. Returns where to go on, if any are left.
    async fn round(&self, rows: Tree, mut before: Option<RowKey>) -> Result<Option<RowKey>> {
        let env = &**self.env;
        // A rewrite of the table has filled the index, and changed the keys.
        let next_batch = async || {
            let found = self.next_transaction(TableLock::RowShare).await;
            found.map(|found| Some(found).filter(|(table, _)| table.tree == rows))
        };
        // The statement keeps the writers' traces from being pruned, even once its transaction has ended.
        let holder = env.statement();
        let snapshot = holder.snapshot().await.or_sql()?;
        let (mut sorter, mut bytes) = (Sorter::new(&[]), 0);
        while bytes < ROUND_BYTES {
            let Some((table, at)) = next_batch().await? else { return Ok(None) };
            let statement = env.transaction().statement_as_of(snapshot).await.or_sql()?;
            let (reader, expressions) =
                (Rows::new(&table, &statement), TableExpressions::bind(env, &table).await?);
            let (found, next) = match reader
                .candidates(at, (before.as_ref(), BACKFILL_BATCH), &expressions)
                .await
            {
                // The snapshot has grown too old, so a new round goes on from here.
                Err(error)
                    if error.state == SqlState::SERIALIZATION_FAILURE && before.is_some() =>
                {
                    break;
                }
                read => read?,
            };
            for Candidate { row, key, value } in found {
                bytes += row.len() + key.len() + value.len();
                let fields = [&key[..], &value, &row].map(Value::from);
                sorter.push(env, &fields[..1], fields.iter()).await?;
            }
            before = next;
            if before.is_none() {
                break;
            }
        }
        let mut sorted = sorter.finish(env).await?;
        sorted.next(env).await?;
        while sorted.has_row() {
            let Some((table, at)) = next_batch().await? else { return Ok(None) };
            let doubtful = self.insert_sorted(&table.indexes[at], &mut sorted, snapshot).await?;
            if doubtful.is_empty() {
                continue;
            }
            let Some((table, at)) = next_batch().await? else { return Ok(None) };
            // Waiting for one row while holding others could deadlock with a writer.
            for busy in self.enter(&table, at, doubtful, Wait::SkipLocked).await? {
                let Some((table, at)) = next_batch().await? else { return Ok(None) };
                self.enter(&table, at, vec![busy], Wait::Block).await?;
            }
        }
        Ok(before)
    }

    /// Inserts the next batch of entries. Returns the rows of those that may be out of date.
    async fn insert_sorted(
        &self,
        index: &Index,
        sorted: &mut Sorted,
        snapshot: Timestamp,
    ) -> Result<Vec<RowKey>> {
        let (statement, mut doubtful) = (self.env.statement(), Vec::new());
        // Another statement may have rebuilt it meanwhile.
        let has_traces = (index.state, index.tree) == (IndexState::Building, self.tree);
        for _ in 0..BACKFILL_BATCH {
            let [key, value, row] = &*sorted.row()? else { unreachable!("it has three fields") };
            let (key, value) = (key.as_bytes(), value.as_bytes());
            if !has_traces
                || key.is_empty()
                || !statement.insert_untouched(index.tree, key, value, snapshot).await.or_sql()?
            {
                baton_host::rare!("sql: a backfill locks a row");
                doubtful.push(row.as_bytes().into());
            }
            if !sorted.next(&**self.env).await? {
                break;
            }
        }
        Ok(doubtful)
    }

    /// Commits, and waits for the writers that may not have seen that commit.
    async fn outwait_writers(&self) -> Result<()> {
        self.next_transaction(TableLock::AccessShare).await?;
        if baton_host::planted!("index-built-before-old-writers-end") {
            return Ok(());
        }
        self.env
            .transaction()
            .wait_for_users(self.env.access.lock_of(self.table), TableLock::Share)
            .await
            .or_sql()
    }

    /// Returns the keys that it found no row to lock at.
    async fn enter(
        &self,
        table: &Arc<Table>,
        at: usize,
        keys: Vec<RowKey>,
        wait: Wait,
    ) -> Result<Vec<RowKey>> {
        let (statement, mut missed) = (self.env.statement(), Vec::new());
        let (rows, expressions) =
            (Rows::new(table, &statement), TableExpressions::bind(&**self.env, table).await?);
        for key in keys {
            match rows
                .lock(&key, Approach { sight: Sight::Latest, lock: RowLock::Backfill, wait })
                .await?
            {
                Some(locked) => rows.backfill(at, &locked.key, &locked.row, &expressions).await?,
                None => missed.push(key),
            }
        }
        Ok(missed)
    }

    /// Commits, begins again, and finds the table and the index's position in it.
    async fn next_transaction(&self, lock: TableLock) -> Result<(Arc<Table>, usize)> {
        super::commit_and_begin(self.env).await?;
        locate(self.env, self.table, self.index, lock).await?.ok_or_else(dropped_meanwhile)
    }
}

//! Foreign keys.
//!
//! A child that is written locks its parent `FOR KEY SHARE`, so that no other transaction
//! can take the parent's key before the child commits. A parent that has lost its key looks for
//! children at a snapshot that is taken once it is locked, whatever the isolation level. Whatever
//! can't be settled at once is queued for the end of the statement, or of the transaction, and is
//! then settled in order. A child's queued check names its row, and judges the row as it is by then.
//! A replica's session queues nothing and locks no parent, but settles what was queued before.

use std::sync::Arc;

use baton_catalog::ReferentialAction::{NoAction, Restrict};
use baton_catalog::{ForeignKey, OrSqlError, Relation, Rows, Scan, Table, Timing};
use baton_model::HashSet;
use baton_spill::row_size;
use baton_transactions::{Direction, Sight, TableLock, Wait};
use baton_values::{Result, Value};

use super::Cx;
use super::link::{Link, Side, pick};
use super::pending::Event;
use super::triggers::Transition;
use crate::Environment;
use crate::plan::{Rules, identical};

/// How much memory validation spends on remembering the parents that it has found.
const FOUND_BYTES: usize = 16 << 20;
/// A statement with this many events queued is a load, and locks at once the parents that are free.
const SHORT_QUEUE: usize = 1000;
/// A statement with this many events queued waits for a locked parent at once, to bound its memory.
const LONG_QUEUE: usize = 10_000;

/// Checks the rows that `child` has already, as when a constraint is added. Parents are not
/// locked, since every writer obeys the constraint by now, and each is looked up once.
pub async fn validate_foreign_key(
    env: &dyn Environment,
    child: &Arc<Table>,
    key: &ForeignKey,
) -> Result<()> {
    let link = Link::new(env, child, key).await?;
    let statement = env.access().transaction().fresh_statement().await.or_sql()?;
    let wanted = key.columns.iter().copied().collect();
    let mut rows = Scan::new(child, &statement, None, Direction::Forward, Sight::Snapshot, wanted);
    let (mut row, mut values) = (vec![Value::Null; child.columns.len()], Vec::new());
    let (mut found, mut found_bytes) = (HashSet::<Vec<Value>>::default(), 0);
    loop {
        if rows.next_at_hand(&mut row)?.is_none() && !rows.next_into(&mut row).await? {
            return Ok(());
        }
        values.clear();
        values.extend(key.columns.iter().map(|at| std::mem::take(&mut row[*at])));
        if found.contains(&values) {
            continue;
        }
        if link.needs_parent(&values)? && !link.has_parent(&statement, &values).await? {
            return Err(link.violation(&values, Side::Child));
        }
        found_bytes += row_size(&values);
        if found_bytes > FOUND_BYTES {
            (found, found_bytes) = Default::default();
        }
        found.insert(values.clone());
    }
}

impl Cx<'_> {
    /// A `BEFORE` trigger can put back the key that a cascade has changed. As in PostgreSQL, that
    /// is noticed in a row which its transaction had written before.
    pub(super) async fn recheck_kept_keys(
        self,
        rules: &Rules,
        row_id: &[u8],
        old: &[Value],
        new: &[Value],
    ) -> Result<()> {
        if rules.row_triggers(Timing::Before).next().is_none() || self.run.env.access().is_replica()
        {
            return Ok(());
        }
        let table = &*rules.row.table;
        for foreign in &table.foreign_keys {
            if foreign.columns.iter().all(|&at| old[at] == new[at] && !new[at].is_null())
                && [foreign.on_update, foreign.on_delete]
                    .iter()
                    .any(|it| !matches!(it, NoAction | Restrict))
                && !table.disabled_as_child.contains(&foreign.oid)
            {
                let row = Rows::new(table, self.statement()).key_of(new);
                let event = Event::of_child(table.oid, foreign, row.as_deref().unwrap_or(row_id));
                self.run.pending.push(self.run.env, event).await?;
            }
        }
        Ok(())
    }

    /// Queues the action of each foreign key whose parent this row has ceased to be.
    async fn note_lost_keys(
        self,
        table: &Table,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Result<()> {
        let (env, pending, mut events) = (self.run.env, &self.run.pending, Vec::new());
        for &child in &table.referenced_by {
            // A partition is dropped without waiting for the writers of this table.
            let found = env.access().by_oid(child, TableLock::RowShare, Wait::Block).await?;
            let Some(Relation::Table(referring)) = found else { continue };
            for foreign in referring.foreign_keys.iter().filter(|key| key.parent == table.oid) {
                let (columns, origin) = (&foreign.parent_columns, referring.origin_of(foreign.oid));
                let identity = origin.unwrap_or(foreign.oid);
                let is_kept =
                    |new: &[Value]| columns.iter().all(|&at| identical(&old[at], &new[at]));
                if table.disabled_as_parent.contains(&identity)
                    || new.is_some_and(is_kept)
                    || columns.iter().any(|&at| old[at].is_null())
                {
                    continue;
                }
                let mut keys = pick(old, columns);
                keys.extend(new.iter().flat_map(|new| pick(new, columns)));
                let event = Event::of_parent(child, foreign, &keys);
                // A key acts for its copies in all partitions, so these must stay until it has. Before a
                // deferred check they need not, and each is checked by itself too, which does no harm.
                if referring.partitioning.is_some() {
                    pending.hold(env, child);
                }
                if origin.is_none() || env.deferred_checks().defers(&event.cause) {
                    events.push(((identity, origin), event));
                }
            }
            self.step().await?;
        }
        // As in PostgreSQL, the oldest constraint acts first, which can decide the outcome.
        events.sort_by_key(|(age, _)| *age);
        for (_, event) in events {
            pending.push(env, event).await?;
        }
        Ok(())
    }

    /// Takes note that a row was inserted, updated or deleted. `row_id` is its key in a
    /// table that is not stored by its primary key.
    pub(super) async fn note_write(
        self,
        rules: &Rules,
        row_id: &[u8],
        Transition { old, new }: Transition<'_>,
    ) -> Result<()> {
        let (env, pending, table) = (self.run.env, &self.run.pending, &*rules.row.table);
        if env.access().is_replica() {
            return Ok(());
        }
        let is_kept = |columns: &[usize], same: fn(&Value, &Value) -> bool| {
            old.zip(new)
                .is_some_and(|(old, new)| columns.iter().all(|at| same(&old[*at], &new[*at])))
        };
        let changes_key = old.is_some_and(|old| {
            (0..old.len()).any(|at| table.is_key_column(at) && !is_kept(&[at], identical))
        });
        if let Some(old) = old.filter(|_| changes_key) {
            Box::pin(self.note_lost_keys(table, old, new)).await?;
        }
        let Some(new) = new else { return Ok(()) };
        let (deferred, rows) = (env.deferred_checks(), Rows::new(table, self.statement()));
        for foreign in &table.foreign_keys {
            self.step().await?;
            let event = |row| {
                Event::of_child(table.oid, foreign, rows.key_of(row).as_deref().unwrap_or(row_id))
            };
            // A check that is queued for a row must follow it to a new primary key. No other row
            // may get one, since it could run before the action that its parent's new key causes.
            let mut is_due = !is_kept(&foreign.columns, Value::eq);
            if let Some(old) = old.filter(|_| changes_key && !is_due) {
                is_due = Box::pin(deferred.has(env, &event(old))).await?;
            }
            if !is_due
                || foreign.columns.iter().all(|at| new[*at].is_null())
                || table.disabled_as_child.contains(&foreign.oid)
            {
                continue;
            }
            if deferred.is_deferred(foreign.oid, foreign.deferral) {
                // The statement's queue keeps it in order with the triggers, at twice the memory.
                match rules.triggers.is_empty() {
                    true => deferred.push(env, event(new)).await?,
                    false => pending.push(env, event(new)).await?,
                }
                continue;
            }
            // A lock keeps only other transactions from the parent.
            let may_be_target = foreign.parent == table.oid || table.partition_of.is_some();
            let may_lose_parent =
                self.run.writes_in_with || may_be_target && self.run.changes_old_rows;
            let (link, key) = (Link::new(env, table, foreign).await?, pick(new, &foreign.columns));
            // As in PostgreSQL, the parent is locked at the statement's end, so that it isn't held during
            // the statement's other waits. What counts is the parent that is there then. It may be a later
            // row's, or that of a commit in the meantime.
            let wait = match pending.count() {
                _ if may_lose_parent => None,
                0 if self.run.ends_with_its_write => Some(Wait::Later),
                ..SHORT_QUEUE => None,
                SHORT_QUEUE..LONG_QUEUE => Some(Wait::Later),
                _ => Some(Wait::Block),
            };
            let is_settled = match (link.needs_parent(&key), wait) {
                (Ok(true), Some(wait)) => link.lock_parent(&key, Side::Child, wait).await?,
                (needs_parent, _) => matches!(needs_parent, Ok(false)),
            };
            if !is_settled {
                pending.push(env, event(new)).await?;
            }
        }
        Ok(())
    }
}

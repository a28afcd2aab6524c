//! The operators that lock, update and delete rows.
//!
//! At read committed, a row may have been updated between the snapshot and the lock. As in
//! PostgreSQL, the newest version then takes its place if it still passes the statement's
//! conditions, with the rows that it was joined to left as they are.

use baton_catalog::{Edit, LockedRow, Missed, Modified, OrSqlError, Rows, Wanted};
use baton_transactions::{Approach, Isolation, RowLock, Sight, Wait};
use baton_values::{Result, SqlError, Value};

use super::Cx;
use super::addition::Look;
use super::partitions::split_key;
use super::usage::Reading;
use super::writer::{Intent, Writer};
use crate::plan::{Change, Expr, LockTarget, Node, Slot, TableSlots, identical};

/// `old` with the assigned columns set to `values`.
pub(super) fn updated(old: &[Value], assignments: &[(usize, Expr)], values: &[Value]) -> Edit {
    let mut new = old.to_vec();
    assignments.iter().zip(values).for_each(|((column, _), value)| new[*column] = value.clone());
    Edit::Update(new)
}

fn weakest_lock(change: &Change) -> RowLock {
    if change.assignments.is_some() { RowLock::NoKeyUpdate } else { RowLock::Update }
}

/// All that a suspended input has in the frame, to be put back before it goes on. That is more than the row
/// which it emitted: a re-check runs copies of its parts in the same slots, and an aggregate, for one, has
/// already read the first row of its next group.
struct Displaced(Vec<Slot>, Vec<Value>);

impl<'a> Cx<'a> {
    fn displace(self, input: &Node) -> Displaced {
        let mut displaced = Displaced(Vec::from_iter(input.written_slots()), Vec::new());
        self.save(&displaced.0, &mut displaced.1);
        let row = input.row_slots();
        for &(now, earlier) in self.run.earlier.iter().filter(|(it, _)| row.contains(it)) {
            self.set(earlier, self.get(now));
        }
        displaced
    }

    fn load_locked(self, slots: &TableSlots, locked: LockedRow) {
        self.load(slots.all(), locked.row.into_iter().chain([Value::from(&locked.key[..])]));
    }

    async fn recheck(self, recheck: &'a Node) -> Result<bool> {
        self.open(recheck).next().await
    }

    pub(super) async fn lock(self, targets: &'a [LockTarget], inputs: &'a [Node]) -> Result<()> {
        self.statement().take_place();
        let mut rows = self.open(&inputs[0]);
        while rows.next().await? {
            if let [only] = targets {
                self.require_row_meant(&inputs[0], only.lock, only.wait).await?;
            }
            let (mut displaced, mut is_locked) = (None, true);
            for LockTarget { row, partitions, lock, wait, frozen, precedes_writes } in targets {
                let approach = Approach { sight: Sight::Snapshot, lock: *lock, wait: *wait };
                let key = self.get(row.key());
                let (table, key) = match partitions {
                    Some(tables) => {
                        let (at, key) = split_key(key.as_bytes());
                        (&tables[at], key)
                    }
                    None => (&row.table, key.as_bytes()),
                };
                let locked =
                    match Rows::new(table, self.statement()).try_lock(key, approach).await? {
                        Ok(locked) => locked,
                        Err(Missed::AlreadyWritten) if *precedes_writes => continue,
                        Err(_) => {
                            is_locked = false;
                            break;
                        }
                    };
                if locked.changed {
                    self.learn_labels(&row.table, &locked.row).await?;
                    displaced.get_or_insert_with(|| self.displace(&inputs[0]));
                    let before = Vec::from_iter(frozen.iter().map(|slot| self.get(*slot)));
                    // The key stays that of the snapshot's version, from which a second lock starts too.
                    self.load(row.range().map(Slot), locked.row);
                    let mut pairs = frozen.iter().zip(&before);
                    if !pairs.all(|(slot, old)| identical(old, &self.get(*slot))) {
                        return Err(SqlError::unsupported(
                            "a lateral UNION ALL or FULL JOIN over a concurrently updated value",
                        ));
                    }
                }
            }
            if is_locked && (displaced.is_none() || self.recheck(&inputs[1]).await?) {
                self.emit().await?;
            }
            if let Some(Displaced(slots, values)) = displaced {
                self.load(slots, values);
            }
        }
        Ok(())
    }

    /// Locks the one row of a key in one visit to its leaf, with no snapshot (rule 20).
    pub(super) async fn lock_by_key(self, target: &'a LockTarget, input: &'a Node) -> Result<()> {
        self.statement().take_place();
        let (scan, _) = input.as_lookup().expect("the plan is for one row");
        let Some(key) = self.named_key(scan).await? else { return Ok(()) };
        let LockTarget { row, lock, wait, .. } = target;
        let approach = Approach { sight: Sight::ByKey, lock: *lock, wait: *wait };
        let rows = Rows::new(&row.table, self.statement());
        let Some(locked) = rows.lock(&key, approach).await? else { return Ok(()) };
        self.learn_labels(&row.table, &locked.row).await?;
        self.load_locked(row, locked);
        self.emit().await
    }

    /// Changes the one row of a key in one visit to its leaf, with no snapshot at read committed.
    pub(super) async fn change_by_key(self, change: &'a Change, input: &'a Node) -> Result<()> {
        self.statement().take_place();
        self.statement().leave_tail_if_row_was_lost().or_sql()?;
        let (scan, conditions) = input.as_lookup().expect("the planner found a look-up");
        let Some(key) = self.named_key(scan).await? else { return Ok(()) };
        let writer = Writer::new(self, &change.rules);
        let mut reading = Reading::new(self, scan);
        let passes = |row: &[Value]| -> Result<bool> {
            let read = (0..row.len()).filter(|column| scan.wanted[*column]);
            read.for_each(|column| self.set(scan.row.column(column), row[column].clone()));
            let mut outcomes = conditions.iter().map(|condition| self.eval_now(condition));
            let failed = outcomes.find(|outcome| !matches!(outcome, Ok(Value::Bool(true))));
            Ok(failed.transpose()?.is_none())
        };
        // Nothing can wait while the leaf is pinned. An error counts only if the row is found.
        let mut ahead = Vec::new();
        for (_, value) in change.assignments.iter().flatten().filter(|it| it.1.may_wait()) {
            ahead.push((value, Box::pin(self.eval(value)).await));
        }
        let eval = |value: &Expr| match ahead.iter().find(|it| it.0.kind == value.kind) {
            Some((_, known)) => known.clone(),
            None => self.eval_now(value),
        };
        let connection = self.statement().transaction().connection();
        let seen_before = connection.seen();
        let decide = |old: &[Value]| {
            if !passes(old)? {
                return Ok(Edit::Lock);
            }
            let Some(assignments) = &change.assignments else { return Ok(Edit::Delete) };
            let mut new = old.to_vec();
            for (column, value) in assignments {
                new[*column] = eval(value)?;
            }
            Ok(Edit::Update(new))
        };
        // A row that fails the other conditions is not waited for, and is no cause for `40001`.
        let passes_unlocked = async |look| {
            let has_waited = self.statement().has_waited_for(change.old.table.tree, &key);
            if look == Look::Conditions {
                if conditions.is_empty() || has_waited {
                    return Ok(true);
                }
                Box::pin(self.statement().prefetch(change.old.table.tree, &key, true)).await;
            }
            match Box::pin(self.unlocked_version(&writer, change, &key)).await? {
                Some(row) if look == Look::Conditions => passes(&row),
                Some(mut row) if look == Look::Checks => {
                    writer.complete(&mut row, true).map(|()| true)
                }
                Some(row) if let Edit::Update(mut new) = decide(&row)? => {
                    writer.complete(&mut new, true).map(|()| true)
                }
                Some(_) => Ok(false),
                None => Ok(has_waited),
            }
        };
        let no_row = || self.statement().require_earlier_locks().or_sql();
        match self.add(change, &key, &eval, &passes_unlocked).await? {
            Some(true) => return self.emit().await,
            None if passes_unlocked(Look::Conditions).await? => {}
            _ => return no_row(),
        }
        let modified =
            writer.modify(&key, Sight::ByKey, weakest_lock(change), |old, _| decide(old)).await?;
        if matches!(modified, Modified::Absent) {
            // A second run would go by the same mark, and would only let others at the tail's earlier rows.
            if self.statement().has_waited_for(change.old.table.tree, &key) {
                self.statement().note_lost_row();
                return Ok(());
            }
            return no_row();
        } else if matches!(modified, Modified::Kept) {
            no_row()?;
        }
        if self.run.may_be_bare
            && matches!(modified, Modified::Updated { .. })
            && connection.has_unsettled()
            && writer.would_update_any_base(&key, decide)
        {
            baton_host::rare!("tag-ahead-of-the-commit-under-it");
            connection.postpone_since(seen_before);
            self.run.is_independent.set(true);
        }
        if !matches!(modified, Modified::Absent) {
            reading.count_row();
        }
        writer.emit(modified).await
    }

    /// The row as a snapshot taken now would show it.
    async fn unlocked_version(
        self,
        writer: &Writer<'_>,
        change: &Change,
        key: &[u8],
    ) -> Result<Option<Vec<Value>>> {
        let is_fresh = self.statement().transaction().isolation() == Isolation::ReadCommitted;
        let sight = if is_fresh { Sight::Latest } else { Sight::Snapshot };
        let row = writer.rows.get(key, sight, Wanted::ALL).await?;
        self.learn_labels(&change.old.table, row.as_deref().unwrap_or_default()).await?;
        Ok(row)
    }

    pub(super) async fn change(self, change: &'a Change, inputs: &'a [Node]) -> Result<()> {
        self.statement().take_place();
        let (mut writer, mut rows) = (Writer::new(self, &change.rules), self.open(&inputs[0]));
        if let Some(backlog) = &self.run.backlog {
            writer.rows = writer.rows.with_backlog(backlog);
        }
        while rows.next().await? {
            self.require_row_meant(&inputs[0], weakest_lock(change), Wait::Block).await?;
            match self.change_row(&writer, change, Sight::Snapshot).await? {
                Modified::Kept => Box::pin(self.change_newest(&writer, change, inputs)).await?,
                modified => writer.emit(modified).await?,
            }
        }
        Box::pin(writer.rows.clear_backlog()).await
    }

    /// Hands each of a view's rows to its `INSTEAD OF` triggers. As in PostgreSQL, nothing is locked.
    pub(super) async fn change_view(self, change: &'a Change, input: &'a Node) -> Result<()> {
        let mut rows = self.open(input);
        while rows.next().await? {
            let old = Vec::from_iter(change.old.range().map(|at| self.get(Slot(at))));
            let mut new = old.clone();
            for (column, value) in change.assignments.iter().flatten() {
                new[*column] = self.eval(value).await?;
            }
            let updated = change.assignments.as_ref().map(|_| &mut new);
            if self.fire_for_row(&change.rules, Some(&old), updated).await? {
                self.load(change.rules.row.all(), new);
                self.emit().await?;
            }
        }
        Ok(())
    }

    /// Changes the row in the frame. If it has a newer version, that is only locked.
    async fn change_row(
        self,
        writer: &Writer<'_>,
        change: &'a Change,
        sight: Sight,
    ) -> Result<Modified> {
        let mut values = Vec::new();
        self.eval_all(change.assignments.iter().flatten().map(|(_, value)| value), &mut values)
            .await?;
        let key = self.get(change.old.key());
        let decide = |old: &[Value], changed: bool| {
            let edit = match &change.assignments {
                Some(assignments) => updated(old, assignments, &values),
                None => Edit::Delete,
            };
            Ok(if changed { Intent::LockFor(edit) } else { Intent::Make(edit) })
        };
        writer.modify(key.as_bytes(), sight, weakest_lock(change), decide).await
    }

    async fn change_newest(
        self,
        writer: &Writer<'_>,
        change: &'a Change,
        inputs: &'a [Node],
    ) -> Result<()> {
        let approach =
            Approach { sight: Sight::Snapshot, lock: weakest_lock(change), wait: Wait::Block };
        let Some(locked) = writer.lock(self.get(change.old.key()).as_bytes(), approach).await?
        else {
            return Ok(());
        };
        self.learn_labels(&change.old.table, &locked.row).await?;
        let Displaced(slots, values) = self.displace(&inputs[0]);
        self.load_locked(&change.old, locked);
        if self.recheck(&inputs[1]).await? {
            writer.emit(self.change_row(writer, change, Sight::Occupant).await?).await?;
        }
        self.load(slots, values);
        Ok(())
    }
}

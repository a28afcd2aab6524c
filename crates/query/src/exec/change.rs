//! UPDATE and DELETE. Each row goes through four steps:
//!
//! 1. *Find* it, by a scan or by its key. One that has changed since the snapshot is checked again as for a [lock](super::lock).
//! 2. *Decide* what becomes of it, with a [`Decision`].
//! 3. *Apply* that, as a new version under the row's lock ([`Writer::modify`]), or as an addition ([`Writer::add`]).
//! 4. *Finish* it ([`Writer::finish`]), as every write does, and emit it.

use baton_catalog::{Modified, OrSqlError};
use baton_transactions::{Approach, Sight, Wait};
use baton_values::{Result, Value};

use super::Cx;
use super::addition::Outcome;
use super::decision::{Decision, Look};
use super::lock::Displaced;
use super::usage::Reading;
use super::writer::{Intent, Writer};
use crate::plan::{Change, Node, Slot};

impl<'a> Cx<'a> {
    /// Changes the one row of a key in one visit to its leaf, with no snapshot at read committed.
    pub(super) async fn change_by_key(self, change: &'a Change, input: &'a Node) -> Result<()> {
        self.statement().take_place();
        let look_up @ (scan, _) = input.as_lookup().expect("the planner found a look-up");
        let Some(key) = self.named_key(scan).await? else { return Ok(()) };
        let mut row = self.statement().update_by_key(change.old.table.tree, &key).or_sql()?;
        let (writer, mut reading) = (Writer::new(self, &change.rules), Reading::new(self, scan));

        let decision = Decision::new(self, change.assignments.as_deref(), Some(look_up)).await?;
        let connection = self.statement().transaction().connection();
        let seen_before = connection.seen();

        let row = match writer.add(&mut row, change, &decision).await? {
            Outcome::Added => return self.emit().await,
            Outcome::NoRow => return row.found_nothing().or_sql(),
            Outcome::NeedsVersion => row.with_lock().or_sql()?,
        };
        // A row that fails the other conditions is not waited for, and is no cause for `40001`.
        if !decision.look(&writer, &key, Look::Conditions).await? {
            return row.found_nothing().or_sql();
        }
        let decide = |old: &[Value], _| decision.edit(old);
        let modified = writer.modify(&key, Sight::ByKey, change.weakest_lock(), decide).await?;
        match modified {
            Modified::Absent => return row.found_it_gone().or_sql(),
            Modified::Kept => row.found_nothing().or_sql()?,
            Modified::Updated { .. }
                if self.run.may_be_bare
                    && connection.has_unsettled()
                    && writer.would_update_any_base(&key, &decision) =>
            {
                baton_host::rare!("tag-ahead-of-the-commit-under-it");
                connection.postpone_since(seen_before);
                self.run.is_independent.set(true);
            }
            _ => {}
        }
        reading.count_row();
        writer.emit(modified).await
    }

    pub(super) async fn change(self, change: &'a Change, inputs: &'a [Node]) -> Result<()> {
        self.statement().take_place();
        let (mut writer, mut rows) = (Writer::new(self, &change.rules), self.open(&inputs[0]));
        if let Some(backlog) = &self.run.backlog {
            writer.rows = writer.rows.with_backlog(backlog);
        }
        while rows.next().await? {
            self.require_row_meant(&inputs[0], change.weakest_lock(), Wait::Block).await?;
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
        let decision = Decision::new(self, change.assignments.as_deref(), None).await?;
        let decide = |old: &[Value], changed: bool| {
            decision.edit(old).map(if changed { Intent::LockFor } else { Intent::Make })
        };
        writer
            .modify(self.get(change.old.key()).as_bytes(), sight, change.weakest_lock(), decide)
            .await
    }

    async fn change_newest(
        self,
        writer: &Writer<'_>,
        change: &'a Change,
        inputs: &'a [Node],
    ) -> Result<()> {
        let approach =
            Approach { sight: Sight::Snapshot, lock: change.weakest_lock(), wait: Wait::Block };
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

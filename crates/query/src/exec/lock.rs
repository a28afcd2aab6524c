//! The operator that locks rows.
//!
//! At read committed, a row may have been updated between the snapshot and the lock. As in
//! PostgreSQL, the newest version then takes its place if it still passes the statement's
//! conditions, with the rows that it was joined to left as they are.

use baton_catalog::{LockedRow, Missed, Rows};
use baton_transactions::{Approach, Sight};
use baton_values::{Result, SqlError, Value};

use super::Cx;
use super::partitions::split_key;
use crate::plan::{LockTarget, Node, Slot, TableSlots, identical};

/// All that a suspended input has in the frame, to be put back before it goes on. That is more than the row
/// which it emitted: a re-check runs copies of its parts in the same slots, and an aggregate, for one, has
/// already read the first row of its next group.
pub(super) struct Displaced(pub Vec<Slot>, pub Vec<Value>);

impl<'a> Cx<'a> {
    pub(super) fn displace(self, input: &Node) -> Displaced {
        let mut displaced = Displaced(Vec::from_iter(input.written_slots()), Vec::new());
        self.save(&displaced.0, &mut displaced.1);
        let row = input.row_slots();
        for &(now, earlier) in self.run.earlier.iter().filter(|(it, _)| row.contains(it)) {
            self.set(earlier, self.get(now));
        }
        displaced
    }

    pub(super) fn load_locked(self, slots: &TableSlots, locked: LockedRow) {
        self.load(slots.all(), locked.row.into_iter().chain([Value::from(&locked.key[..])]));
    }

    pub(super) async fn recheck(self, recheck: &'a Node) -> Result<bool> {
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
}

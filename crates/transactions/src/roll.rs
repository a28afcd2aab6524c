//! The *roll*: an entry for each session that can outlast its node, under its process ID. From level 3.
//!
//! Like a sequence, it lies outside transactions. Nothing here returns what is not durable.

use std::ops::Bound::Included;
use std::ops::RangeInclusive;

use crate::database::system::SEQUENCES;
use crate::{Database, Direction, Result};

/// In [`SEQUENCES`]. Those of sequences have eight bytes.
fn roll_key(pid: i32) -> Vec<u8> {
    [&b"session"[..], &pid.to_be_bytes()].concat()
}

/// What becomes of one entry.
pub enum RollChange {
    Keep,
    Put(Vec<u8>),
    Remove,
}

impl Database {
    /// The entries of these process IDs, none of which is negative.
    pub async fn read_roll(&self, pids: RangeInclusive<i32>) -> Result<Vec<Vec<u8>>> {
        let [first, last] = [*pids.start(), *pids.end()].map(roll_key);
        let keys = (Included(&first[..]), Included(&last[..]));
        let mut leaves = self.forest().scan(SEQUENCES, keys, Direction::Forward);
        let mut found = Vec::new();
        while let Some((leaf, entries)) = leaves.next().await? {
            found.extend(entries.map(|index| leaf.entry(index).1.to_vec()));
            self.0.cache.durable(leaf.block().lsn()).await?;
        }
        Ok(found)
    }

    /// `change` is given the present entry, which nobody else can change until it returns.
    pub async fn change_roll(
        &self,
        pid: i32,
        change: impl Fn(Option<&[u8]>) -> RollChange,
    ) -> Result<()> {
        let key = roll_key(pid);
        loop {
            let mut leaf = self.forest().write(SEQUENCES, &key).await?;
            let lacking = match (change(leaf.get(&key)), leaf.search(&key)) {
                (RollChange::Put(entry), _) => leaf.put(&key, &entry).err().map(|_| entry.len()),
                (RollChange::Remove, Ok(index)) => {
                    leaf.remove(index);
                    None
                }
                _ => None,
            };
            let end = leaf.finish();
            match lacking {
                Some(bytes) => self.forest().make_room(SEQUENCES, &key, bytes).await?,
                None => return Ok(self.0.cache.durable(end).await?),
            }
        }
    }
}

//! Replay from a dead log that is too long for its reader's memory.
//!
//! The reader keeps the changes of one *slice* of the buckets, and reads the log again for the next.
//! Masters settle their buckets in order, so each slice is read about once. Each reading also takes
//! in every other block that somebody is waiting for, so no request waits for more than two.

use baton_model::{BlockId, Damage, HashSet, LifeId};
use baton_recovery::LogIndex;
use parking_lot::Mutex;

use super::logs::unless_outdated;
use crate::Cache;

#[derive(Default)]
pub(super) struct Slices {
    /// The blocks of those who queue for `current`.
    wanted: Mutex<Vec<BlockId>>,
    current: tokio::sync::Mutex<Option<(Choice, LogIndex)>>,
}

/// Which blocks an index holds.
struct Choice {
    buckets: usize,
    slices: usize,
    slice: usize,
    others: HashSet<BlockId>,
}

impl Choice {
    /// The slice that most of `wanted` lie in, and the rest of them.
    fn of(mut wanted: Vec<BlockId>, buckets: usize, slices: usize) -> Self {
        let mut choice = Self { buckets, slices, slice: 0, others: HashSet::default() };
        wanted.sort_unstable_by_key(|&block| choice.slice_of(block));
        let groups = wanted.chunk_by(|&a, &b| choice.slice_of(a) == choice.slice_of(b));
        let largest = groups.max_by_key(|group| group.len()).expect("a block is wanted");
        choice.slice = choice.slice_of(largest[0]);
        choice.others.extend(wanted);
        choice
    }

    fn slice_of(&self, block: BlockId) -> usize {
        usize::from(block.bucket(self.buckets).0) * self.slices / self.buckets
    }

    fn has(&self, block: BlockId) -> bool {
        self.slice_of(block) == self.slice || self.others.contains(&block)
    }
}

impl Cache {
    /// Shows `read` an index that has all of a dead log's changes to `block`.
    pub(super) async fn with_changes<T>(
        &self,
        log: LifeId,
        block: BlockId,
        read: impl FnOnce(&LogIndex) -> T,
    ) -> Result<T, Damage> {
        let followed = self.0.recovery.logs.get(log);
        let whole = self.whole_log(log, &followed).await?;
        if !whole.has_shed() {
            return Ok(read(whole));
        }
        let Slices { wanted, current } = &followed.slices;
        wanted.lock().push(block);
        let mut current = current.lock().await;
        let index = match &mut *current {
            Some((choice, index)) if choice.has(block) => index,
            outdated => {
                *outdated = None;
                let blocks = [block].into_iter().chain(wanted.lock().drain(..)).collect();
                &mut outdated.insert(self.read_slice(log, blocks).await?).1
            }
        };
        wanted.lock().retain(|&other| other != block);
        Ok(read(index))
    }

    async fn read_slice(
        &self,
        log: LifeId,
        wanted: Vec<BlockId>,
    ) -> Result<(Choice, LogIndex), Damage> {
        baton_host::rare!("a dead log is read again for a slice");
        let extent = unless_outdated(self.0.life.storage().log_extent(log).await).await?;
        // The logs that fit may have taken all of the allowance, so slices add only half as much.
        let room = self.0.config.replay_bytes / 2 / self.0.recovery.logs.sliced().max(1);
        let slices = (extent.end.0 - extent.start.0) as usize / room.max(1) + 1;
        let choice = Choice::of(wanted, self.0.buckets.ids().len(), slices);
        let mut index = LogIndex::default();
        index.trim(extent.start);
        let add = |index: &mut LogIndex, appends: &[_]| {
            index.add_only(appends, |block| choice.has(block))
        };
        self.read_into(&mut index, log, extent.end, add).await?;
        Ok((choice, index))
    }
}

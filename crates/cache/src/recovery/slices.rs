//! Replay from a dead log that is too long for its reader's memory.
//!
//! The reader rebuilds the hottest blocks in one reading: see `hot.rs`. For any other block that
//! somebody waits for, it reads just the stretches of the log that change it.
//!
//! For the rest, it keeps the changes of one *slice* of the buckets, and reads the whole log again
//! for the next. Masters settle their buckets in order, so each slice is read about once.
//!
//! Each kind of reading goes on by itself, and takes in all the blocks that have queued for it.

use std::collections::BTreeSet;

use baton_log::Change;
use baton_model::{BlockId, Damage, HashSet, LifeId, Version};
use baton_recovery::LogIndex;
use parking_lot::Mutex;

use super::logs::unless_outdated;
use crate::Cache;

#[derive(Default)]
pub(super) struct Slices {
    awaited: Readings<HashSet<BlockId>>,
    background: Readings<Choice>,
}

/// One reading after another, and the index that the last made of the blocks that `C` names.
struct Readings<C> {
    /// The blocks of those who queue for `current`.
    wanted: Mutex<BTreeSet<BlockId>>,
    current: tokio::sync::Mutex<Option<(C, LogIndex)>>,
}

impl<C> Default for Readings<C> {
    fn default() -> Self {
        Self { wanted: Mutex::default(), current: Default::default() }
    }
}

impl<C> Readings<C> {
    /// Shows `look` the last reading if that `has` the block, and otherwise a new one.
    async fn with<T>(
        &self,
        block: BlockId,
        has: impl FnOnce(&C) -> bool,
        read: impl AsyncFnOnce(Vec<BlockId>) -> Result<(C, LogIndex), Damage>,
        look: impl FnOnce(&LogIndex) -> T,
    ) -> Result<T, Damage> {
        self.wanted.lock().insert(block);
        let mut current = self.current.lock().await;
        if !current.as_ref().is_some_and(|(chosen, _)| has(chosen)) {
            *current = None;
            let mut blocks = std::mem::take(&mut *self.wanted.lock());
            blocks.insert(block);
            *current = Some(read(Vec::from_iter(blocks)).await?);
        }
        self.wanted.lock().remove(&block);
        Ok(look(&current.as_ref().expect("it has been read").1))
    }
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
    /// Shows `each` of a dead log's changes to `block` past version `after`, in any order.
    pub(super) async fn find_changes(
        &self,
        log: LifeId,
        (block, after): (BlockId, Version),
        is_awaited: bool,
        mut each: impl FnMut(Change),
    ) -> Result<(), Damage> {
        let followed = self.0.recovery.logs.get(log);
        let whole = self.whole_log(log, &followed).await?;
        if !whole.has_shed() {
            whole.changes(block, after).for_each(each);
            return Ok(());
        }
        // A user does not wait for the hot pages, since a slow disk may take long to read them all.
        let hot = match is_awaited {
            true => followed.hot.get(),
            false => Some(self.hot_pages(log, &followed, whole).await),
        };
        if hot.is_some_and(|hot| hot.changes(block, after, &mut each)) {
            baton_host::rare!("a hot page stands for a dead log's changes");
            return Ok(());
        }
        let look = |index: &LogIndex| index.changes(block, after).for_each(each);
        let Slices { awaited, background } = &followed.slices;
        if is_awaited {
            let read = async |blocks| self.read_stretches(log, whole, blocks).await;
            awaited.with(block, |blocks| blocks.contains(&block), read, look).await
        } else {
            let read = async |blocks| self.read_slice(log, blocks).await;
            background.with(block, |choice| choice.has(block), read, look).await
        }
    }

    async fn read_stretches(
        &self,
        log: LifeId,
        whole: &LogIndex,
        wanted: Vec<BlockId>,
    ) -> Result<(HashSet<BlockId>, LogIndex), Damage> {
        baton_host::rare!("parts of a dead log are read again for a request");
        let (stretches, mut index) = (whole.stretches_with(&wanted), LogIndex::default());
        let wanted = HashSet::from_iter(wanted);
        let add = |index: &mut LogIndex, appends: &[_]| {
            index.add_only(appends, |block| wanted.contains(&block))
        };
        self.read_into(&mut index, log, stretches, add).await?;
        Ok((wanted, index))
    }

    async fn read_slice(
        &self,
        log: LifeId,
        wanted: Vec<BlockId>,
    ) -> Result<(Choice, LogIndex), Damage> {
        baton_host::rare!("a dead log is read again for a slice");
        let extent = unless_outdated(self.0.life.storage().log_extent(log).await).await?;
        // The logs that fit may have taken all of the allowance, and slices then add a quarter to it.
        let (logs, allowance) = (&self.0.recovery.logs, self.0.config.replay_bytes);
        let left = allowance.saturating_sub(logs.dead_bytes());
        let room = left.clamp(allowance / 4, allowance / 2) / logs.sliced().max(1);
        let slices = (extent.end.0 - extent.start.0) as usize / room.max(1) + 1;
        let choice = Choice::of(wanted, self.0.buckets.ids().len(), slices);
        let mut index = LogIndex::default();
        let add = |index: &mut LogIndex, appends: &[_]| {
            index.add_only(appends, |block| choice.has(block))
        };
        self.read_into(&mut index, log, [extent], add).await?;
        Ok((choice, index))
    }
}

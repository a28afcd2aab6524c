//! Scratch blocks: a node's room for commit timestamps and spilled row versions, both of which
//! matter only until the horizon passes them.
//!
//! They lie at computed addresses that belong to a member's slot, so nothing is allocated and a
//! crash leaks nothing: the slot's next life reuses each block once it has expired. A block is
//! never freed, only started again with a new *generation*, which is how a late reader finds out
//! (rule 21). Spare blocks are locked ahead of need (rule 23).

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use baton_cache::{BlockMut, CacheError};
use baton_host::timeout;
use baton_model::{BlockId, LifeId, MAX_MEMBERS, Slot, Timestamp, Version};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::commit::outcomes;
use crate::database::NodeState;
use crate::watched::Watched;
use crate::{Error, Result};

/// A scratch block starts with its purpose, its generation, and the highest timestamp at which a
/// snapshot no longer needs anything in it.
const PURPOSE: usize = 0;
const GENERATION: usize = 8;
const EXPIRY: usize = 16;
pub const HEADER: usize = 24;

const FIRST_SPARES: usize = 2;
/// With no old snapshot, the horizon passes a full block well within this time.
const TIME_TO_EXPIRE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Timestamps = 1,
    Versions = 2,
}

pub fn get_u64(block: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(block[at..at + 8].try_into().expect("eight bytes"))
}

pub fn put_u64(block: &mut BlockMut, at: usize, number: u64) {
    block.put(at, &number.to_le_bytes());
}

impl Purpose {
    pub fn start(self, block: &mut BlockMut, generation: u64) {
        block.zero(0..block.len());
        put_u64(block, PURPOSE, self as u64);
        put_u64(block, GENERATION, generation);
    }

    pub fn is(self, block: &[u8]) -> bool {
        get_u64(block, PURPOSE) == self as u64
    }

    /// Whether the block has not been started again since `generation`.
    pub fn holds(self, block: &[u8], generation: u64) -> bool {
        self.is(block) && get_u64(block, GENERATION) == generation
    }
}

pub fn generation(block: &[u8]) -> u64 {
    get_u64(block, GENERATION)
}

pub fn expiry(block: &[u8]) -> Timestamp {
    Timestamp(get_u64(block, EXPIRY))
}

pub fn keep_until(block: &mut BlockMut, at: Timestamp) {
    put_u64(block, EXPIRY, expiry(block).max(at).0);
}

/// Slots borrow the address ranges of the highest life numbers. Each life starts at number 0.
pub fn address(slot: Slot, number: u64) -> BlockId {
    outcomes::address(LifeId((1 << 24) - 1 - u32::from(slot.0)), number)
}

pub fn is_scratch(id: BlockId) -> bool {
    (address(Slot(MAX_MEMBERS as u8 - 1), 0)..baton_cache::SYSTEM_AREA).contains(&id)
}

pub struct Scratch {
    slot: Slot,
    wanted: usize,
    spare: Watched<VecDeque<BlockId>>,
    /// Full blocks, the first to expire on top.
    retired: Mutex<BinaryHeap<Reverse<(Timestamp, BlockId)>>>,
    low: Notify,
    /// A full disk keeps the spare blocks from being topped up.
    is_starved: AtomicBool,
    /// How many spare blocks are left for commits, by those who can wait.
    kept: AtomicUsize,
}

impl Scratch {
    pub fn new(slot: Slot, wanted: usize) -> Self {
        let (spare, retired, low, is_starved, kept) = Default::default();
        Self { slot, wanted, spare, retired, low, is_starved, kept }
    }

    /// It leaves some for those who can't do without, such as commits.
    pub fn try_take(&self) -> Option<BlockId> {
        self.low.notify_one();
        let mut spare = self.spare.lock();
        if spare.len() > self.wanted / 2 { spare.pop_front() } else { None }
    }

    /// For old versions, which on a full disk must wait for a block to expire, or be refused.
    pub async fn take_unless_starved(&self) -> Result<BlockId> {
        // Restocking may wait for a silent node, and commits must not.
        let take = |spare: &mut VecDeque<_>| {
            (spare.len() > self.kept.load(Relaxed)).then(|| spare.pop_front())?
        };
        while !self.is_starved.load(Relaxed) {
            if let Ok(block) = timeout(TIME_TO_EXPIRE, self.spare.until(take)).await {
                self.low.notify_one();
                return Ok(block);
            }
        }
        baton_host::sleep(TIME_TO_EXPIRE).await;
        self.try_take().ok_or(Error::DiskFull)
    }

    pub async fn take(&self) -> BlockId {
        let block = self.spare.until(VecDeque::pop_front).await;
        self.low.notify_one();
        block
    }

    pub fn retire(&self, block: BlockId, expiry: Timestamp) {
        self.retired.lock().push(Reverse((expiry, block)));
    }

    /// Whether it has this many full blocks, and none of them can be used again yet.
    pub fn has_unexpired(&self, count: usize, horizon: Timestamp) -> bool {
        let retired = self.retired.lock();
        retired.len() >= count && retired.peek().is_some_and(|first| first.0.0 > horizon)
    }

    fn pop_expired(&self, horizon: Timestamp) -> Option<BlockId> {
        let mut retired = self.retired.lock();
        let Reverse((expiry, block)) = *retired.peek()?;
        (expiry <= horizon).then(|| retired.pop()).map(|_| block)
    }
}

/// The numbers of the slot's blocks that this life has not looked at.
#[derive(Default)]
struct Unvisited {
    /// Stretches that earlier lives have used, each with the horizon at which to try it again.
    skipped: Vec<(Timestamp, Range<u64>)>,
    /// Everything from here on.
    next: u64,
    /// Storage has room for those from `next` up to this one.
    reserved: u64,
    /// How many blocks have been taken without that.
    overdrawn: usize,
}

impl Unvisited {
    /// Takes up to `count` numbers, and says which skipped stretch they are from.
    fn take(&mut self, count: u64, horizon: Timestamp) -> (Option<usize>, Range<u64>) {
        self.skipped.retain(|(_, numbers)| !numbers.is_empty());
        let stretch = self.skipped.iter().position(|&(due, _)| due <= horizon);
        let (next, end) = match stretch.map(|at| &mut self.skipped[at].1) {
            Some(Range { start, end }) => (start, *end),
            None => (&mut self.next, outcomes::BLOCKS_PER_LIFE),
        };
        let taken = *next..end.min(*next + count);
        *next = taken.end;
        (stretch, taken)
    }
}

impl NodeState {
    /// Keeps spare scratch blocks locked here, for as long as the life lasts.
    pub async fn stock_scratch(&self) -> Result<()> {
        let (scratch, mut unvisited) = (&self.scratch, Unvisited::default());
        loop {
            // Until the horizon is known, no used block seems free, so a new life takes only a few.
            let horizon = self.horizon.get();
            let wanted = if horizon == Timestamp(0) { FIRST_SPARES } else { scratch.wanted };
            scratch.kept.store(wanted / 2, Relaxed);
            let short = wanted.saturating_sub(scratch.spare.lock().len());
            if short == 0 && horizon == Timestamp(0) {
                let _ = timeout(self.config.gossip_period, scratch.low.notified()).await;
                continue;
            } else if short == 0 {
                scratch.is_starved.store(false, Relaxed);
                scratch.low.notified().await;
                continue;
            }
            let expired = Vec::from_iter((0..short).map_while(|_| scratch.pop_expired(horizon)));
            if expired.is_empty() {
                self.stock_unvisited(&mut unvisited, short as u64).await?;
            } else {
                try_join_all(expired.into_iter().map(|block| self.restock(block))).await?;
            }
        }
    }

    /// Under an old snapshot, earlier lives may have left any number of blocks in use. They are
    /// skipped, and not read one by one, since commits wait for this.
    async fn stock_unvisited(&self, unvisited: &mut Unvisited, count: u64) -> Result<()> {
        let horizon = self.horizon.get();
        let is_fresh =
            unvisited.skipped.iter().all(|(due, left)| *due > horizon || left.is_empty());
        let count = if is_fresh { self.room_for_scratch(unvisited, count).await? } else { count };
        if count == 0 {
            baton_host::sleep(self.config.gossip_period).await;
            return Ok(());
        }
        let (stretch, numbers) = unvisited.take(count, horizon);
        let blocks = numbers.map(|number| self.restock(address(self.scratch.slot, number)));
        let first_free = try_join_all(blocks).await?.into_iter().min().ok_or(Error::DiskFull)?;
        match (first_free, stretch) {
            (None, _) => {}
            (Some(due), Some(at)) => unvisited.skipped[at].0 = due,
            (Some(due), None) => {
                let end = self.unwritten_scratch_from(unvisited.next).await?;
                unvisited.skipped.push((due, unvisited.next..end));
                unvisited.next = end;
            }
        }
        Ok(())
    }

    /// How many of `count` fresh blocks may be taken. A life's first need no reservation, and nor
    /// does one that commits could not do without.
    async fn room_for_scratch(&self, unvisited: &mut Unvisited, count: u64) -> Result<u64> {
        let (scratch, next) = (&self.scratch, unvisited.next);
        if next + count <= unvisited.reserved {
            return Ok(count);
        } else if unvisited.overdrawn < 2 * scratch.wanted {
            unvisited.overdrawn += count as usize;
            return Ok(count);
        }
        let end = outcomes::BLOCKS_PER_LIFE.min(next + 4 * scratch.wanted as u64);
        match self
            .cache
            .reserve(address(scratch.slot, next)..address(scratch.slot, end), false)
            .await
        {
            Ok(()) => unvisited.reserved = end,
            Err(CacheError::DiskFull) => {
                baton_host::rare!("scratch-blocks-find-no-room");
                scratch.is_starved.store(true, Relaxed);
                return Ok(scratch.spare.lock().is_empty().into());
            }
            Err(error) => return Err(error.into()),
        }
        Ok(count)
    }

    /// Finds where a run of written blocks ends, by doubling the step and then halving it.
    async fn unwritten_scratch_from(&self, first: u64) -> Result<u64> {
        let (mut low, mut high, mut step) = (first, outcomes::BLOCKS_PER_LIFE, 1);
        while low < high {
            let probe = low + step.min((high - low) / 2);
            let id = address(self.scratch.slot, probe);
            let block = unless_damaged(patiently(async || self.cache.read(id).await).await)?;
            if block.is_some_and(|block| block.version() == Version(0)) {
                high = probe;
            } else {
                (low, step) = (probe + 1, step.saturating_mul(2));
            }
        }
        Ok(low)
    }

    /// Returns the block's expiry if it is still in use.
    async fn restock(&self, id: BlockId) -> Result<Option<Timestamp>> {
        let Some(block) = unless_damaged(patiently(async || self.cache.write(id).await).await)?
        else {
            return Ok(None);
        };
        if expiry(&block) > self.horizon.get() {
            baton_host::rare!("scratch-block-of-earlier-life-in-use");
            self.scratch.retire(id, expiry(&block));
            return Ok(Some(expiry(&block)));
        }
        self.scratch.spare.update(|spare| spare.push_back(id));
        Ok(None)
    }
}

/// A scratch block that can't be read is left alone, since any other will do.
pub fn unless_damaged<T>(block: Result<T>) -> Result<Option<T>> {
    if let Err(Error::Damaged(cause)) = &block {
        baton_host::rare!("scratch-block-is-damaged");
        tracing::warn!(cause, "passing over a scratch block");
        return Ok(None);
    }
    block.map(Some)
}

/// Waits out a full disk, or a log that an outage has filled, for work that cannot be refused.
pub async fn patiently<T>(attempt: impl AsyncFn() -> Result<T, CacheError>) -> Result<T> {
    loop {
        match attempt().await {
            Err(CacheError::DiskFull | CacheError::Outage) => {}
            result => return Ok(result?),
        }
        baton_host::sleep(Duration::from_millis(100)).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn old_versions_leave_spare_blocks_for_commits() {
        baton_simhost::run(1, async {
            let scratch = Scratch::new(Slot(0), 8);
            scratch.kept.store(4, Relaxed);
            scratch.spare.update(|spare| spare.extend((0..8).map(|at| address(Slot(0), at))));
            while scratch.take_unless_starved().now_or_never().is_some() {}
            assert_eq!(std::iter::from_fn(|| scratch.take().now_or_never()).count(), 4);
        });
    }
}

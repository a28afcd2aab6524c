//! Outcome blocks: one bit for each transaction of a life, kept for good (rule 19).
//!
//! They lie at addresses computed from the ID. A block holds several *groups* of consecutive IDs.
//! A group is the address of its timestamp block, its highest timestamp, and its bits. A timestamp
//! block is a scratch block whose generation is the group's first ID. It holds the highest
//! timestamp that the group had when the block was started, and then one timestamp for each ID.
//!
//! The commit record is the one atomic change that sets the bit and writes the timestamp.

use std::collections::BTreeMap;

use baton_cache::{BlockMut, Mode};
use baton_model::{BlockId, LifeId, Lsn, Timestamp};
use serde::{Deserialize, Serialize};

use crate::commit::past::Ceiling;
use crate::database::NodeState;
use crate::scratch::{self, Purpose, get_u64, patiently, put_u64};
use crate::{Error, Result, Xid};

pub const BLOCKS_PER_LIFE: u64 = 1 << 24;

const TIMESTAMP_BLOCK: usize = 0;
const HIGHEST: usize = 8;
const BITS: usize = 16;

const FORGOTTEN: usize = scratch::HEADER;
const TIMESTAMPS: usize = FORGOTTEN + 8;

/// How many outcome blocks are locked ahead of need (rule 23).
const AHEAD: u64 = 2;
/// This many of the newest groups keep their timestamp blocks even when those have expired.
const OPEN_GROUPS: usize = 4;

pub fn address(life: LifeId, number: u64) -> BlockId {
    BlockId((1 << 56) + u64::from(life.0) * BLOCKS_PER_LIFE + number)
}

/// The serial number at which a new life begins: the first of a random outcome block.
///
/// Copies, restores and rolled-back folders can't hear of each other, and so may give one number to
/// several lives. This keeps their IDs apart. Each still has three quarters of the serial numbers.
pub fn first_serial(body_size: usize) -> u64 {
    if baton_host::planted!("lives-count-from-zero") {
        return 0;
    }
    let (ids, groups) = Place::capacity(body_size);
    baton_host::random_u64() % (BLOCKS_PER_LIFE / 4) * groups * ids as u64
}

/// A transaction's outcome, which never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Committed(Timestamp),
    /// At this timestamp or an earlier one, which has been forgotten.
    CommittedBy(Timestamp),
    Aborted,
}

/// Where one transaction's outcome is kept.
#[derive(Clone, Copy)]
struct Place {
    /// The number of the outcome block within its life.
    block: u64,
    /// The offset of the group in that block.
    group: usize,
    first: Xid,
    index: usize,
}

impl Place {
    /// The IDs in a group, and the groups in a block.
    fn capacity(body_size: usize) -> (usize, u64) {
        let ids = (body_size - TIMESTAMPS) / 64 * 8;
        (ids, (body_size / (BITS + ids / 8)) as u64)
    }

    fn of(xid: Xid, body_size: usize) -> Self {
        let (ids, groups) = Self::capacity(body_size);
        let (number, index) = (xid.serial() / ids as u64, xid.serial() % ids as u64);
        let group = (number % groups) as usize * (BITS + ids / 8);
        Self { block: number / groups, group, first: Xid(xid.0 - index), index: index as usize }
    }

    fn bit(self) -> (usize, u8) {
        (self.group + BITS + self.index / 8, 1 << (self.index % 8))
    }

    fn timestamp(self) -> usize {
        TIMESTAMPS + 8 * self.index
    }
}

impl NodeState {
    /// Reads the outcome of a transaction that can no longer commit: one of this life's that has
    /// ended, or one of a fenced life.
    pub async fn read_outcome(&self, xid: Xid) -> Result<Verdict> {
        let place = Place::of(xid, self.cache.body_size());
        if place.block >= BLOCKS_PER_LIFE {
            return Ok(Verdict::Aborted);
        }
        let bits = self.cache.read(address(xid.life(), place.block)).await?;
        let (byte, mask) = place.bit();
        if bits[byte] & mask == 0 {
            return Ok(Verdict::Aborted);
        }
        let highest = Timestamp(get_u64(&bits, place.group + HIGHEST));
        let times =
            self.read_scratch(BlockId(get_u64(&bits, place.group + TIMESTAMP_BLOCK))).await?;
        if !Purpose::Timestamps.holds(&times, place.first.0) {
            baton_host::rare!("commit-timestamp-forgotten");
            return Ok(Verdict::CommittedBy(highest));
        }
        Ok(match get_u64(&times, place.timestamp()) {
            0 => Verdict::CommittedBy(Timestamp(get_u64(&times, FORGOTTEN))),
            at => Verdict::Committed(Timestamp(at)),
        })
    }

    /// Brings the block that will record one of this life's IDs into the cache.
    pub async fn fetch_outcome_block(&self, xid: Xid) -> Result<()> {
        let block = Place::of(xid, self.cache.body_size()).block;
        Ok(self.cache.write(address(self.id, block)).await.map(drop)?)
    }

    /// Marks as committed a dead life's ID that stood for an errand. It has no rows of its own, and
    /// so needs no timestamp.
    pub async fn record_for_the_dead(&self, xid: Xid) -> Result<()> {
        let place = Place::of(xid, self.cache.body_size());
        let ((byte, mask), id) = (place.bit(), address(xid.life(), place.block));
        if self.cache.read(id).await?[byte] & mask == 0 {
            baton_host::rare!("errand: a receipt is honoured");
            let mut bits = patiently(async || self.cache.write(id).await).await?;
            bits.put(byte, &[bits[byte] | mask]);
        }
        Ok(())
    }
}

/// Writes this life's commit records. There is one, and only the commit pipeline uses it.
pub struct Recorder<'n> {
    node: &'n NodeState,
    /// The timestamp block and highest timestamp of each open group, by its first ID.
    open: BTreeMap<Xid, (BlockId, Timestamp)>,
    /// The outcome blocks below this number have been asked for.
    asked: u64,
    pub ceiling: Ceiling<'n>,
}

impl<'n> Recorder<'n> {
    pub fn new(node: &'n NodeState) -> Self {
        let first = Place::of(node.writers.first, node.cache.body_size()).block;
        let ceiling = Ceiling::new(node);
        let mut recorder = Self { node, open: BTreeMap::new(), asked: first, ceiling };
        recorder.lock_ahead(first);
        recorder
    }

    fn lock_ahead(&mut self, block: u64) {
        assert!(block + AHEAD < BLOCKS_PER_LIFE, "life {} has used up its IDs", self.node.id);
        if baton_host::planted!("rule-23-outcome-blocks-locked-late") {
            return;
        }
        while self.asked <= block + AHEAD {
            self.node.cache.prefetch(address(self.node.id, self.asked), Mode::Exclusive);
            self.asked += 1;
        }
    }

    /// Appends commit records in the order given, and returns the end of the last.
    pub async fn record(&mut self, commits: &[(Xid, Timestamp)]) -> Result<Lsn> {
        let size = self.node.cache.body_size();
        let first = |&(xid, _): &(Xid, Timestamp)| Place::of(xid, size).first;
        self.ceiling.raise().await?;
        let mut end = Lsn(0);
        for run in commits.chunk_by(|a, b| first(a) == first(b)) {
            end = self.record_in_group(run).await?;
        }
        Ok(end)
    }

    async fn record_in_group(&mut self, commits: &[(Xid, Timestamp)]) -> Result<Lsn> {
        let node = self.node;
        let place = |xid| Place::of(xid, node.cache.body_size());
        let Place { block, group, first, .. } = place(commits[0].0);
        self.lock_ahead(block);
        let mut blocks = self.pin(address(node.id, block), first).await?;
        let [bits, times] = &mut blocks[..] else { unreachable!("two blocks were pinned") };

        let (times_id, mut highest) = (times.id(), Timestamp(get_u64(bits, group + HIGHEST)));
        if !self.open.contains_key(&first) || !Purpose::Timestamps.holds(times, first.0) {
            // The group may have had a block before, which has expired, or was lost and made blank.
            Purpose::Timestamps.start(times, first.0);
            put_u64(times, FORGOTTEN, highest.0);
            put_u64(bits, group + TIMESTAMP_BLOCK, times_id.0);
        }
        for &(xid, at) in commits {
            let (byte, mask) = place(xid).bit();
            bits.put(byte, &[bits[byte] | mask]);
            put_u64(times, place(xid).timestamp(), at.0);
            highest = highest.max(at);
        }
        put_u64(bits, group + HIGHEST, highest.0);
        scratch::keep_until(times, highest);
        self.open.insert(first, (times_id, highest));
        Ok(BlockMut::finish_together(blocks))
    }

    /// Pins an outcome block, and a timestamp block for the group that begins with `first`. One that
    /// has left the cache and can't be read is passed over, as if it had expired.
    async fn pin(&mut self, bits: BlockId, first: Xid) -> Result<Vec<BlockMut>> {
        let (cache, scratch) = (&self.node.cache, &self.node.scratch);
        loop {
            let times = match self.open.get(&first) {
                Some(&(block, _)) => block,
                None => {
                    self.release_expired();
                    scratch.take().await
                }
            };
            match patiently(async || cache.write_all(&[bits, times]).await).await {
                Err(Error::Damaged(cause)) if cache.read(bits).await.is_ok() => {
                    tracing::warn!(cause, "passing over a block of commit times");
                    self.open.remove(&first);
                }
                pinned => return pinned,
            }
        }
    }

    /// Gives up the timestamp blocks that no snapshot needs, but for those of the newest groups.
    fn release_expired(&mut self) {
        let Some(&newest) = self.open.keys().nth_back(OPEN_GROUPS - 1) else { return };
        let horizon = self.node.horizon.get();
        let expired = self.open.extract_if(..newest, |_, &mut (_, highest)| highest <= horizon);
        expired.for_each(|(_, (block, highest))| self.node.scratch.retire(block, highest));
    }
}

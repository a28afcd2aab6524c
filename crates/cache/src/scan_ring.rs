//! Keeps a long scan from pushing the blocks that are in steady use out of the cache.
//!
//! To the clock, a block that a scan has read once looks like any other recent one. So a scan *drops
//! behind*: it gives up the blocks that it has brought in itself, once it is well past them. That is
//! PostgreSQL's ring buffer, but with no need to know a table's size beforehand.
//!
//! A scan keeps its first blocks, and all while the cache has room. So a table that fits is soon cached
//! if it is scanned again and again.
//!
//! To bring a block from storage takes longer than to read its rows. So a long scan has the other workers
//! do that in turn, and finds its blocks in the cache.

use std::collections::VecDeque;

use baton_host::rare;
use baton_model::BlockId;

use crate::{Cache, Mode};

/// A scan may keep this fraction of the cache.
const KEPT_ONE_IN: usize = 8;
/// How far behind it drops, as a fraction of the cache and at most. A statement that changes the rows
/// that it has just scanned still finds them.
const RING_ONE_IN: usize = 64;
const LONGEST_RING: usize = 256;
/// A scan that has brought in more than the longest ring may read that far ahead instead.
const READ_AHEAD: usize = 64;

/// The blocks that one scan has brought into the cache.
#[derive(Default)]
pub struct ScanRing {
    brought: usize,
    /// The worker that has fetched for it last.
    helper: usize,
    droppable: VecDeque<BlockId>,
}

impl ScanRing {
    /// How many blocks the scan may have asked for and not read.
    pub fn longest_read_ahead(&self, cache: &Cache) -> usize {
        match self.is_long() {
            true => (cache.capacity() / RING_ONE_IN).clamp(READ_AHEAD, LONGEST_RING),
            false => READ_AHEAD,
        }
    }

    fn is_long(&self) -> bool {
        self.brought >= LONGEST_RING
    }

    /// Call it before a block is read that has not been [fetched](Self::fetch).
    pub fn admit(&mut self, cache: &Cache, id: BlockId) {
        if !cache.has_frame(id) {
            cache.discard_all(&self.trade(cache, &[id], 0));
        }
    }

    /// Starts to fetch blocks. `ahead` is how many have been asked for and not read, these included.
    pub fn fetch(&mut self, cache: &Cache, ids: Vec<BlockId>, ahead: usize) {
        let (present, absent): (Vec<_>, Vec<_>) = ids.iter().partition(|&&id| cache.has_frame(id));
        let passed = self.trade(cache, &absent, ahead);
        let prefetch = |cache: &Cache, ids: Vec<BlockId>| {
            ids.into_iter().for_each(|id| cache.prefetch(id, Mode::Shared));
        };
        prefetch(cache, present);
        let helper = (self.is_long() && absent.len() * 2 > ids.len()).then(|| self.next_helper());
        let bring = move |cache: &Cache| {
            cache.discard_all(&passed);
            prefetch(cache, absent);
        };
        let Some(Some(helper)) = helper else { return bring(cache) };
        rare!("another worker fetches blocks for a scan");
        let shared = cache.clone();
        cache.0.life.spawn_on(helper, async move || bring(&shared));
    }

    fn next_helper(&mut self) -> Option<usize> {
        let others = baton_host::workers_for_clients().filter(|&it| it != baton_host::worker());
        self.helper = others.clone().find(|&it| it > self.helper).or(others.min())?;
        Some(self.helper)
    }

    /// Notes blocks that are being brought in, and gives those that should go for them.
    fn trade(&mut self, cache: &Cache, coming: &[BlockId], ahead: usize) -> Vec<BlockId> {
        let occupancy = &cache.0.occupancy;
        self.brought += coming.len();
        if self.brought > occupancy.capacity() / KEPT_ONE_IN && !occupancy.has_spare_room() {
            self.droppable.extend(coming);
        }
        let behind = (occupancy.capacity() / RING_ONE_IN).clamp(1, LONGEST_RING);
        let passed = self.droppable.len().saturating_sub(ahead + behind);
        self.droppable.drain(..passed).collect()
    }
}

impl Cache {
    fn has_frame(&self, id: BlockId) -> bool {
        self.latch_block(id, |shard| shard.bucket.has_frame(id))
    }

    fn discard_all(&self, ids: &[BlockId]) {
        let bare_locks = self.bare_locks_per_bucket();
        for &id in ids {
            rare!("a scan drops a block that it has read");
            self.latch_block(id, |shard| shard.bucket.discard(id, bare_locks));
        }
    }
}

//! Keeps a long scan from pushing the blocks that are in steady use out of the cache.
//!
//! To the clock, a block that a scan has read once looks like any other recent one. So a scan *drops
//! behind*: it gives up the blocks that it has brought in itself, once it is well past them. That is
//! PostgreSQL's ring buffer, but with no need to know a table's size beforehand.
//!
//! A scan keeps its first blocks, and all while the cache has room. So a table that fits is soon cached
//! if it is scanned again and again.

use std::collections::VecDeque;

use baton_host::rare;
use baton_model::BlockId;

use crate::Cache;

/// A scan may keep this fraction of the cache.
const KEPT_ONE_IN: usize = 8;
/// How far behind it drops, as a fraction of the cache and at most. A statement that changes the rows
/// that it has just scanned still finds them.
const RING_ONE_IN: usize = 64;
const LONGEST_RING: usize = 256;

/// The blocks that one scan has brought into the cache.
#[derive(Default)]
pub struct ScanRing {
    kept: usize,
    droppable: VecDeque<BlockId>,
}

impl ScanRing {
    /// Call it before a block is read or prefetched. `ahead` is how many of the blocks that it has been
    /// called for have yet to be read.
    pub fn admit(&mut self, cache: &Cache, id: BlockId, ahead: usize) {
        if cache.latch_block(id, |shard| shard.bucket.has_frame(id)) {
            return;
        }
        let occupancy = &cache.0.occupancy;
        if self.kept < occupancy.capacity() / KEPT_ONE_IN || occupancy.has_spare_room() {
            self.kept += 1;
            return;
        }
        self.droppable.push_back(id);
        let behind = (occupancy.capacity() / RING_ONE_IN).clamp(1, LONGEST_RING);
        while self.droppable.len() > ahead + behind {
            rare!("a scan drops a block that it has read");
            let passed = self.droppable.pop_front().expect("the ring is not empty");
            let bare_locks = cache.bare_locks_per_bucket();
            cache.latch_block(passed, |shard| shard.bucket.discard(passed, bare_locks));
        }
    }
}

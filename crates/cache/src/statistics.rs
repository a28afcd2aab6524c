//! What a node can tell an operator about its cache and its recoveries.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_locks::Census;
use baton_model::{BlockId, LifeId, Member, NodeId, ViewNumber};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Cache, Heat};

/// This node's figures, for `baton_nodes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// Of the whole process.
    pub resident_bytes: Option<u64>,
    pub buckets_mastered: u64,
    pub locks_mastered: u64,
    pub locks_held: u64,
    /// The memory of the lock tables, as master and as holder. Cached blocks have theirs in the cache.
    pub lock_bytes: u64,
    pub cached_blocks: u64,
    pub dirty_blocks: u64,
    pub past_images: u64,
    pub blocks_sent: u64,
    /// How many of those went to each of the present members.
    pub blocks_sent_to: Vec<(NodeId, u64)>,
    pub blocks_received: u64,
    pub blocks_read: u64,
    pub blocks_written: u64,
    pub log_bytes: u64,
    pub log_flushes: u64,
}

/// This node's part in one recovery. For `baton_recoveries`, group the members' reports by view,
/// add the counts and take the longest times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub view: ViewNumber,
    /// When this node adopted the view, in microseconds since 1970.
    pub started_us: u64,
    pub locks_total: u64,
    pub locks_touched: u64,
    /// The length of the dead logs that this node is the reader of.
    pub log_bytes: u64,
    /// The blocks of this node's buckets that the dead logs change.
    pub blocks_logged: u64,
    pub blocks_replayed: u64,
    pub blocks_from_past_image: u64,
    /// Each phase's end, from the adoption of the view. `None` while it runs.
    pub remaster_ms: Option<f64>,
    pub scan_ms: Option<f64>,
    pub replay_ms: Option<f64>,
}

#[derive(Default)]
pub(crate) struct Counters {
    sent_to: Mutex<BTreeMap<LifeId, u64>>,
    transfers: Heat<BlockId, 1>,
    pub blocks_received: Counter,
    pub blocks_read: Counter,
    pub blocks_written: Counter,
}

impl Counters {
    pub(crate) fn count_sent(&self, block: BlockId, to: LifeId) {
        *self.sent_to.lock().entry(to).or_default() += 1;
        self.transfers.count(block, || block, [1.0]);
    }
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn add(&self, count: u64) {
        if count > 0 {
            self.0.fetch_add(count, Relaxed);
        }
    }
}

/// The few of the [`Statistics`] that are cheap to read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Blocks from other nodes, and from storage.
    pub received: u64,
    pub read: u64,
    /// The cache is well short of evicting any.
    pub has_spare_room: bool,
}

impl Cache {
    pub fn traffic(&self) -> Traffic {
        Traffic {
            received: self.0.counters.blocks_received.0.load(Relaxed),
            read: self.0.counters.blocks_read.0.load(Relaxed),
            has_spare_room: self.0.occupancy.has_spare_room(),
        }
    }

    pub fn cached_blocks(&self) -> u64 {
        self.0.occupancy.frames() as u64
    }

    /// The blocks that this node sends to others most, each with its transfers a second.
    pub fn hot_blocks(&self) -> Vec<(BlockId, [f32; 1])> {
        self.0.counters.transfers.hottest()
    }

    /// Visits every cached block, so it takes about a millisecond for each gigabyte.
    pub fn statistics(&self) -> Statistics {
        let (mut census, counters) = (Census::default(), &self.0.counters);
        for id in self.0.buckets.ids() {
            self.latch(id, |shard| shard.bucket.count(&mut census));
        }
        let resident_bytes = baton_host::resident_bytes();
        let (view, sent_to) = (self.0.life.view(), counters.sent_to.lock());
        let sent_to_member = |member: &Member| Some((member.node, *sent_to.get(&member.life)?));
        Statistics {
            resident_bytes,
            buckets_mastered: self.mastered(&view).len() as u64,
            locks_mastered: census.locks_mastered as u64,
            locks_held: census.locks_held as u64,
            lock_bytes: census.lock_bytes as u64,
            cached_blocks: self.cached_blocks(),
            dirty_blocks: census.dirty_blocks as u64,
            past_images: census.past_images as u64,
            blocks_sent: sent_to.values().sum(),
            blocks_sent_to: view.members.iter().filter_map(sent_to_member).collect(),
            blocks_received: counters.blocks_received.0.load(Relaxed),
            blocks_read: counters.blocks_read.0.load(Relaxed),
            blocks_written: counters.blocks_written.0.load(Relaxed),
            log_bytes: self.0.log.end().0,
            log_flushes: self.0.log.appends(),
        }
    }
}

//! Keeping the cache within its size, by the clock algorithm with a hand that moves bucket by bucket.
//!
//! A dirty victim is *doomed*: it is written, and dropped when storage has it. The hand starts
//! before the cache is full, so that users seldom wait for room.
//!
//! A cache that is smaller than a few transactions' working set would evict each block just before
//! its next use, whatever it chose. So there the hand is slowed down, and the cache overdraws up to
//! a *ceiling* to keep the blocks that are in use. Any larger cache is its own ceiling.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use baton_host::rare;
use baton_model::{BlockId, Evicted};
use tokio::sync::Notify;

use crate::buckets::Counted;
use crate::{Cache, CacheError, Config, Mode};

/// What a frame costs beyond its block.
pub(crate) const FRAME_BYTES: usize = 256;
/// How many times in a row the hand rests, having freed nothing, before it spares no block.
const LONGEST_DEARTH: usize = 20;
/// The least time for one lap of the hand, while there is room below the ceiling.
const SLOW_LAP: Duration = Duration::from_millis(500);
const BUCKETS_PER_TURN: usize = 16;
/// A full disk or an outage may leave every frame dirty. Writers may then take this many more, and
/// readers as many again, so that reads go on whatever has been written.
const OVERDRAFT: usize = 256;

pub(crate) struct Occupancy {
    capacity: usize,
    ceiling: usize,
    frames: AtomicUsize,
    doomed: AtomicUsize,
    crowded: Notify,
    pub room: Notify,
}

impl Occupancy {
    pub(crate) fn new(config: &Config, block_size: usize) -> Self {
        let (frames, doomed, crowded, room) = Default::default();
        let capacity = (config.capacity_bytes / (block_size + FRAME_BYTES)).max(8);
        Self { capacity, ceiling: capacity.max(config.working_set), frames, doomed, crowded, room }
    }

    pub(crate) fn capacity(&self) -> usize {
        self.capacity
    }

    /// Whether the cache is well short of the point at which the hand starts to move.
    pub(crate) fn has_spare_room(&self) -> bool {
        self.frames() < self.capacity / 4 * 3
    }

    pub(crate) fn frames(&self) -> usize {
        self.frames.load(SeqCst)
    }

    pub(crate) fn has_doomed(&self) -> bool {
        self.doomed.load(SeqCst) > 0
    }

    pub(crate) fn doomed(&self) -> usize {
        self.doomed.load(SeqCst)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.frames() >= self.ceiling
    }

    /// Whether the hand should move. Past images can't be stored while their block's holder is
    /// silent, so a full cache looks for more victims even when many are doomed already.
    fn crowds(&self, limit: usize) -> bool {
        let (frames, doomed) = (self.frames(), self.doomed.load(SeqCst));
        let staying = frames.saturating_sub(doomed);
        staying > limit - limit / 8
            || frames >= limit && doomed <= limit / 3
            || frames >= self.ceiling + OVERDRAFT / 2
    }

    async fn until_it_crowds(&self, limit: usize) {
        baton_host::until_true(&self.crowded, || self.crowds(limit)).await;
    }

    pub(crate) fn update(&self, was: Counted, now: Counted) {
        self.doomed.fetch_add(now.doomed.wrapping_sub(was.doomed), SeqCst);
        let before = self.frames.fetch_add(now.frames.wrapping_sub(was.frames), SeqCst);
        if before >= self.ceiling && now.frames < was.frames {
            self.room.notify_one();
        }
        if self.crowds(self.capacity) {
            self.crowded.notify_one();
        }
    }
}

impl Cache {
    /// Waits until the block has a frame, or there is room for one to be used in this mode.
    pub(crate) async fn make_room(&self, id: BlockId, mode: Mode) -> Result<(), CacheError> {
        let occupancy = &self.0.occupancy;
        let is_reader = mode == Mode::Shared && !baton_host::planted!("drops-fill-the-cache");
        let limit = occupancy.ceiling + if is_reader { 2 * OVERDRAFT } else { OVERDRAFT };
        while occupancy.is_full() && !self.latch_block(id, |shard| shard.bucket.has_frame(id)) {
            let room = occupancy.room.notified();
            if self.0.life.is_ended() {
                return Err(Evicted.into());
            }
            if (self.is_disk_full() || self.0.life.storage().has_outage())
                && occupancy.frames() < limit
            {
                rare!("a full disk overdraws the cache");
                occupancy.room.notify_one();
                break;
            }
            if occupancy.is_full() {
                rare!("a user waits for room in the cache");
                if baton_host::timeout(Duration::from_millis(500), room).await.is_err()
                    && occupancy.frames() >= limit
                {
                    self.refuse_if_blocks_are_stuck()?;
                }
            }
        }
        if !occupancy.is_full() {
            // Waiters are let in one at a time, in order, for as long as there is room.
            occupancy.room.notify_one();
        }
        Ok(())
    }

    pub(crate) fn bare_locks_per_bucket(&self) -> usize {
        self.0.config.uncached_locks / self.0.buckets.ids().len()
    }

    pub(crate) async fn evict_continuously(self) {
        let (occupancy, ids) = (&self.0.occupancy, self.0.buckets.ids());
        let (buckets, mut fruitless, mut rests) = (ids.len(), 0, 0);
        let bare_locks = self.bare_locks_per_bucket();
        for (step, id) in ids.cycle().enumerate() {
            occupancy.until_it_crowds(occupancy.capacity).await;
            if !occupancy.crowds(occupancy.ceiling) {
                let pause = SLOW_LAP / buckets as u32;
                let _ =
                    baton_host::timeout(pause, occupancy.until_it_crowds(occupancy.ceiling)).await;
            }
            let freed = self.latch(id, |shard| {
                let staying = |bucket: &baton_locks::Bucket| bucket.frames() - bucket.doomed();
                let before = staying(&shard.bucket);
                shard.bucket.evict(bare_locks);
                staying(&shard.bucket) < before
            });
            (fruitless, rests) = if freed { (0, 0) } else { (fruitless + 1, rests) };
            if fruitless > 2 * buckets {
                // Every frame is in use, so spinning would only slow their users.
                baton_host::sleep(Duration::from_millis(1)).await;
                (fruitless, rests) = (0, rests + 1);
                if rests >= LONGEST_DEARTH && occupancy.is_full() {
                    // Those who have gathered the blocks may all be waiting for room themselves.
                    rare!("gathered blocks are given up to make room");
                    for id in self.0.buckets.ids() {
                        self.latch(id, |shard| shard.bucket.stop_sparing());
                    }
                    rests = 0;
                }
            } else if step % BUCKETS_PER_TURN == 0 {
                baton_host::yield_now().await;
            }
        }
    }
}

//! Continuous checkpoints: storing blocks that have been dirty for long, and trimming the log.
//!
//! A sweep visits every bucket, starts the writes that are due, and notes the oldest log that any
//! dirty block still needs. It waits for no write: the next sweep finds those blocks clean.
//!
//! The log's length sets the pause after this node's death, and its reader's memory. So it is
//! bounded, in multiples of [`crate::Config::log_bytes`]:
//!
//! | Past | What happens |
//! | --- | --- |
//! | 1 | Sweeps also store the blocks that need the older part. |
//! | 2 | The log is *pressing*: blocks are stored in the order of the log that they need. |
//! | 2.5 | Writers slow down: see `pacing.rs`. |
//! | 4 | Every change waits. |
//!
//! A sweep goes in the order of the buckets, so its writes free no log until the last is done, which
//! takes long on a slow disk. In the log's own order, every few writes free some of it.
//!
//! Storage reports a full disk when its journal can't grow. Then all of the log is pressing, which
//! lets the journal be reused.

use std::future::pending;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_host::{planted, rare};
use baton_locks::CheckpointPolicy;
use baton_model::{BlockId, Evicted, Lsn};
use futures::future::{join, select};
use tokio::sync::Notify;

use crate::{Cache, CacheError};

const SWEEPS_PER_HORIZON: u32 = 8;
/// A visit to every bucket is made in this many steps, and a sweep spreads them over its period.
const STEPS: usize = 64;
/// A round over the oldest blocks takes this long for each frame, which is about ten times what it
/// costs, but no less than the second.
const ROUND_PER_FRAME: Duration = Duration::from_nanos(200);
const SHORTEST_ROUND: Duration = Duration::from_millis(10);
/// How many of the oldest blocks may be on their way, unless the cache is so large that rounds are
/// slow. It keeps past images from flooding the queues of the nodes that must store them.
const WINDOW: usize = 4096;
const FRAMES_PER_PLACE_IN_WINDOW: usize = 64;
/// How often a log that is not pressing is looked at.
const WATCH: Duration = Duration::from_millis(100);

/// How far storage has confirmed that the log is trimmed.
#[derive(Default)]
pub(crate) struct LogStart {
    at: AtomicU64,
    pub moved: Notify,
    /// A writer has begun to wait for it to move.
    pub wanted: Notify,
}

impl LogStart {
    pub(crate) fn get(&self) -> Lsn {
        Lsn(self.at.load(Relaxed))
    }
}

impl Cache {
    /// How much of this life's log a recovery would have to read.
    pub fn log_length(&self) -> u64 {
        self.0.log.end().0.saturating_sub(self.0.log_start.get().0)
    }

    /// Has every change that this life has made so far stored, and trims the log.
    pub async fn checkpoint(&self) -> Result<(), CacheError> {
        self.store_and_trim(self.0.log.end()).await?;
        // Storage trims only whole appends, and that end may have lain within one that was still open.
        self.store_and_trim(self.durable_lsn()).await
    }

    async fn store_and_trim(&self, end: Lsn) -> Result<(), CacheError> {
        while !self.0.life.is_ended() {
            let (needed, oldest) = self.find_oldest(end).await;
            if needed >= end {
                self.durable(end).await?;
                return Ok(self.trim(end).await?);
            }
            self.refuse_if_blocks_are_stuck()?;
            self.round(needed, oldest).await?;
        }
        Err(Evicted.into())
    }

    pub(crate) async fn sweep_continuously(self) {
        loop {
            let needed = self.sweep().await;
            // It fails only once the life is over.
            let _ = self.trim(needed).await;
            self.weigh_buckets();
        }
    }

    /// Returns where the log that is still needed starts.
    async fn sweep(&self) -> Lsn {
        let (ids, mut due) = (self.0.buckets.ids(), baton_host::now());
        let (count, mut needed, older_part) = (ids.len(), self.0.log.end(), self.older_part());
        for (done, id) in (1..).zip(ids) {
            // Blocks that become dirty together would otherwise stay in step, and be written in waves.
            let (mut age, mut log_before) =
                (SWEEPS_PER_HORIZON - 1 + u32::from(id.0) % 3, older_part);
            if self.pressing_log().is_some() {
                // The disk is left to the oldest blocks.
                (age, log_before) = (u32::MAX, Lsn(0));
            } else {
                self.room_to_write().await;
            }
            let policy = CheckpointPolicy { log_end: self.0.log.end(), age, log_before };
            needed = needed.min(self.latch(id, |shard| shard.bucket.checkpoint(policy)));
            due += self.0.config.horizon / SWEEPS_PER_HORIZON / count as u32;
            if done % count.div_ceil(STEPS) == 0 || done == count {
                baton_host::sleep_until(due).await;
            }
        }
        needed
    }

    /// Where the part of the log ends that should have been trimmed.
    fn older_part(&self) -> Lsn {
        Lsn(self.0.log.end().0.saturating_sub(self.0.log_limit.unit()))
    }

    /// Where the part of the log ends that must go as fast as the disk allows, if there is one.
    fn pressing_log(&self) -> Option<Lsn> {
        if self.full_since().is_some() {
            return Some(self.0.log.end());
        }
        (self.log_length() > 2 * self.0.log_limit.unit()).then(|| self.older_part())
    }

    pub(crate) async fn relieve_log_continuously(self) {
        let mut last_start = Lsn(0);
        loop {
            let start = self.0.log_start.get();
            self.0.log_limit.adjust(self.log_length(), start.0 - last_start.0);
            last_start = start;
            let Some(before) = self.pressing_log() else {
                let _ = baton_host::timeout(WATCH, self.0.log_start.wanted.notified()).await;
                continue;
            };
            rare!("the oldest blocks are stored first");
            let (needed, oldest) = self.find_oldest(before).await;
            let _ = self.round(needed, oldest).await;
        }
    }

    /// Returns where the log that is still needed starts, and the first blocks that need any of it
    /// from `before` back, oldest first.
    async fn find_oldest(&self, mut before: Lsn) -> (Lsn, Vec<(Lsn, BlockId)>) {
        let window = WINDOW.max(self.0.occupancy.frames() / FRAMES_PER_PLACE_IN_WINDOW);
        let (ids, mut needed, mut oldest) = (self.0.buckets.ids(), self.0.log.end(), Vec::new());
        let step = ids.len().div_ceil(STEPS);
        for (done, id) in (1..).zip(ids) {
            self.latch(id, |shard| {
                let users =
                    shard.bucket.log_users().inspect(|&(from, _)| needed = needed.min(from));
                oldest.extend(users.filter(|&(from, _)| from < before));
            });
            if oldest.len() > 2 * window {
                before = oldest.select_nth_unstable(window).1.0;
                oldest.truncate(window);
            }
            if done % step == 0 {
                baton_host::yield_now().await;
            }
        }
        oldest.sort_unstable();
        oldest.truncate(window);
        (needed, oldest)
    }

    /// Trims the log, and meanwhile starts to store as many of `oldest` as there is room for.
    ///
    /// A pressing log waits for no room, since its window bounds its writes. Other nodes ask this one to
    /// store the blocks that it holds, and can keep its queue full for as long as the disk is the limit.
    async fn round(&self, needed: Lsn, oldest: Vec<(Lsn, BlockId)>) -> Result<(), Evicted> {
        let store = async {
            for (_, block) in oldest {
                if self.pressing_log().is_none() || planted!("pressing-log-waits-for-room") {
                    self.room_to_write().await;
                }
                self.latch_block(block, |shard| shard.bucket.store(block, self.0.log.end()));
            }
            pending::<()>().await
        };
        let rest = SHORTEST_ROUND.max(ROUND_PER_FRAME * self.0.occupancy.frames() as u32);
        let mut trimmed = Ok(());
        let trim = join(async { trimmed = self.trim(needed).await }, baton_host::sleep(rest));
        select(pin!(store), pin!(trim)).await;
        trimmed
    }

    /// Trims only what is durable. The rest may be waiting for the very room that this makes.
    async fn trim(&self, before: Lsn) -> Result<(), Evicted> {
        let (start, before) = (&self.0.log_start, before.min(self.durable_lsn()));
        if before > start.get() {
            self.0.life.storage().trim(before).await.map_err(|_| Evicted)?;
            start.at.fetch_max(before.0, Relaxed);
            start.moved.notify_waiters();
        }
        Ok(())
    }
}

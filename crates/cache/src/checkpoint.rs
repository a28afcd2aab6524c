//! Continuous checkpoints: storing blocks that have been dirty for long, and trimming the log.
//!
//! A sweep visits every bucket, starts the writes that are due, and notes the oldest log that any
//! dirty block still needs. It waits for no write: the next sweep finds those blocks clean.
//!
//! The log's length sets the pause after this node's death, and its reader's memory. So it is
//! bounded, in multiples of [`Config::log_bytes`]:
//!
//! | Past | What happens |
//! | --- | --- |
//! | 1 | Blocks that need the older part are stored. |
//! | 2.5 | Sweeps follow each other quickly. |
//! | 3 | Bulk jobs wait, which leaves the rest to small transactions. |
//! | 4 | Every writer waits. |

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_locks::CheckpointPolicy;
use baton_model::{Evicted, Lsn};
use tokio::sync::Notify;

use crate::{Cache, CacheError, Config};

const SWEEPS_PER_HORIZON: u32 = 8;
/// A sweep is spread over its period in this many steps, so that its writes are too.
const STEPS: usize = 64;
/// How many times faster a sweep goes while the log is long.
const HASTE: u32 = 16;
/// Leaves the worker to the writes that the last step began.
const SHORTEST_REST: Duration = Duration::from_millis(1);
/// How often a writer who waits for a trim looks for a reason to give up.
const PATIENCE: Duration = Duration::from_millis(100);

/// How far storage has confirmed that the log is trimmed.
#[derive(Default)]
pub(crate) struct LogStart {
    at: AtomicU64,
    moved: Notify,
    /// A writer has begun to wait for it to move.
    awaited: Notify,
}

impl Config {
    pub(crate) fn longest_log(&self) -> u64 {
        4 * self.log_bytes
    }
}

impl Cache {
    /// How much of this life's log a recovery would have to read.
    pub fn log_length(&self) -> u64 {
        self.0.log.end().0.saturating_sub(self.0.log_start.at.load(Relaxed))
    }

    #[inline]
    pub fn is_log_too_long(&self, for_bulk: bool) -> bool {
        let config = &self.0.config;
        self.log_length() > config.longest_log() - u64::from(for_bulk) * config.log_bytes
    }

    /// Holds a writer back while the log is too long. Call it with no block pinned.
    pub async fn wait_for_checkpoint(&self, is_bulk: bool) -> Result<(), CacheError> {
        baton_host::rare!("a writer waits for a checkpoint");
        self.0.log_start.awaited.notify_waiters();
        let is_short = || !self.is_log_too_long(is_bulk);
        let trimmed = || baton_host::until_true(&self.0.log_start.moved, is_short);
        while baton_host::timeout(PATIENCE, trimmed()).await.is_err() {
            if self.0.life.is_ended() {
                return Err(Evicted.into());
            }
            self.refuse_on_full_disk()?;
        }
        Ok(())
    }

    pub(crate) async fn checkpoint_continuously(self) {
        let config = &self.0.config;
        let period = config.horizon / SWEEPS_PER_HORIZON;
        loop {
            let log_before = Lsn(self.0.log.end().0.saturating_sub(config.log_bytes));
            let needed = self.sweep(SWEEPS_PER_HORIZON, log_before, period).await;
            if needed.0 > self.0.log_start.at.load(Relaxed) {
                // It fails only once the life is over.
                let _ = self.trim(needed).await;
            }
            self.weigh_buckets();
        }
    }

    /// Has every change that this life has made so far stored, and trims the log.
    pub async fn checkpoint(&self) -> Result<(), CacheError> {
        let end = self.0.log.end();
        while !self.0.life.is_ended() {
            if self.sweep(u32::MAX, end, Duration::ZERO).await >= end {
                return Ok(self.trim(end).await?);
            }
            self.refuse_on_full_disk()?;
            baton_host::sleep(Duration::from_millis(10)).await;
        }
        Err(Evicted.into())
    }

    /// Returns where the log that is still needed starts.
    async fn sweep(&self, age: u32, log_before: Lsn, period: Duration) -> Lsn {
        let (ids, mut due) = (self.0.buckets.ids(), baton_host::now());
        let (count, mut needed) = (ids.len(), self.0.log.end());
        for (done, id) in (1..).zip(ids) {
            // Blocks that become dirty together would otherwise stay in step, and be written in waves.
            let age = (age - 1).saturating_add(u32::from(id.0) % 3);
            let policy = CheckpointPolicy { log_end: self.0.log.end(), age, log_before };
            needed = needed.min(self.latch(id, |shard| shard.bucket.checkpoint(policy)));
            let is_long = self.log_length() > self.0.config.log_bytes / 2 * 5;
            due += period / count as u32 / if is_long { HASTE } else { 1 };
            if done % count.div_ceil(STEPS) == 0 || done == count {
                due = self.rest_until(due).await;
            }
            self.room_to_write().await;
        }
        needed
    }

    /// Returns when the rest has ended, which is early if every writer is waiting for the sweep.
    async fn rest_until(&self, due: baton_host::Instant) -> baton_host::Instant {
        let is_urgent = || self.log_length() > self.0.config.longest_log();
        let urgent = baton_host::until_true(&self.0.log_start.awaited, is_urgent);
        if baton_host::timeout_at(due, urgent).await.is_err() {
            return due;
        }
        let due = due.min(baton_host::now() + SHORTEST_REST);
        baton_host::sleep_until(due).await;
        due
    }

    async fn trim(&self, before: Lsn) -> Result<(), Evicted> {
        self.durable(before).await?;
        self.0.life.storage().trim(before).await.map_err(|_| Evicted)?;
        self.0.log_start.at.fetch_max(before.0, Relaxed);
        self.0.log_start.moved.notify_waiters();
        Ok(())
    }
}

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
//! | 4, or [`Config::affordable_log_bytes`] if that is more | Every writer waits. |
//!
//! The last is as late as memory allows. A home of hot leaves logs 10 MB a second, and two sweeps
//! over all that it has dirtied can take over a minute (journal/placement.md).
//!
//! Storage reports a full disk when its journal can't grow. Then every block is stored at once, which
//! lets the journal be reused, and meanwhile bulk jobs and new writers wait.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_host::Instant;
use baton_locks::CheckpointPolicy;
use baton_model::{BlockId, Damage, Evicted, Lsn};
use baton_storage::Error;
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Cache, CacheError, Config};

const SWEEPS_PER_HORIZON: u32 = 8;
/// A sweep is spread over its period in this many steps, so that its writes are too.
const STEPS: usize = 64;
/// While the log is long, a sweep takes this long for each frame, which is about ten times what it
/// costs, but no less than the second.
const HASTY_PER_FRAME: Duration = Duration::from_nanos(200);
const HASTY_SWEEP: Duration = Duration::from_millis(10);
/// How often a writer who waits for a trim looks for a reason to give up.
const PATIENCE: Duration = Duration::from_millis(100);
const TIME_TO_MAKE_ROOM: Duration = Duration::from_secs(3);

/// How far storage has confirmed that the log is trimmed.
#[derive(Default)]
pub(crate) struct LogStart {
    at: AtomicU64,
    moved: Notify,
    /// A writer has begun to wait for it to move.
    wanted: Notify,
    full_since: Mutex<Option<Instant>>,
}

/// Who asks whether the log has room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    /// A small transaction that has written already, or work that no client waits for.
    Started,
    New,
    Bulk,
}

impl Config {
    pub(crate) fn longest_log(&self) -> u64 {
        (4 * self.log_bytes).max(self.affordable_log_bytes)
    }
}

impl Cache {
    /// How much of this life's log a recovery would have to read.
    pub fn log_length(&self) -> u64 {
        self.0.log.end().0.saturating_sub(self.0.log_start.at.load(Relaxed))
    }

    #[inline]
    pub fn must_wait(&self, writer: Writer) -> bool {
        let config = &self.0.config;
        let limit =
            if writer == Writer::Bulk { 3 * config.log_bytes } else { config.longest_log() };
        self.log_length() > limit
            || writer != Writer::Started && self.0.life.storage().is_disk_full()
    }

    /// Waits while [`Self::must_wait`] holds. Call it with no block pinned.
    pub async fn wait_for_checkpoint(&self, writer: Writer) -> Result<(), CacheError> {
        baton_host::rare!("a writer waits for a checkpoint");
        self.0.log_start.wanted.notify_waiters();
        let trimmed =
            || baton_host::until_true(&self.0.log_start.moved, || !self.must_wait(writer));
        while baton_host::timeout(PATIENCE, trimmed()).await.is_err() {
            if self.0.life.is_ended() {
                return Err(Evicted.into());
            }
            self.refuse_on_full_disk()?;
        }
        Ok(())
    }

    /// Fails once checkpoints have had their time to make room on a full disk.
    pub(crate) fn refuse_on_full_disk(&self) -> Result<(), CacheError> {
        let since = self.note_fullness().filter(|since| since.elapsed() > TIME_TO_MAKE_ROOM);
        since.map_or(Ok(()), |_| Err(CacheError::DiskFull))
    }

    /// Since when the disk has been full, if it is.
    fn note_fullness(&self) -> Option<Instant> {
        let mut since = self.0.log_start.full_since.lock();
        *since =
            self.0.life.storage().is_disk_full().then(|| since.unwrap_or_else(baton_host::now));
        *since
    }

    /// Makes sure of room on storage's disk for blocks that have never been stored. Without that, a
    /// full disk would leave them in the cache. Urgent ones are those that freeing space may take.
    pub async fn reserve(&self, blocks: Range<BlockId>, is_urgent: bool) -> Result<(), CacheError> {
        match self.0.life.storage().reserve(blocks, is_urgent).await {
            Ok(()) => Ok(()),
            Err(Error::Fenced) => Err(Evicted.into()),
            Err(Error::DiskFull) => Err(CacheError::DiskFull),
            Err(error) => Err(CacheError::Damaged(Damage::of(error))),
        }
    }

    pub(crate) async fn checkpoint_continuously(self) {
        let config = &self.0.config;
        let period = config.horizon / SWEEPS_PER_HORIZON;
        loop {
            let log_before = Lsn(self.0.log.end().0.saturating_sub(config.log_bytes));
            let mut needed = self.sweep(SWEEPS_PER_HORIZON, log_before, period).await;
            if self.note_fullness().is_some() {
                // The rest may be waiting for the very room that this trim makes.
                needed = needed.min(self.durable_lsn());
            }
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
            let (log_end, is_full) = (self.0.log.end(), self.note_fullness().is_some());
            let log_before = if is_full { log_end } else { log_before };
            let policy = CheckpointPolicy { log_end, age, log_before };
            needed = needed.min(self.latch(id, |shard| shard.bucket.checkpoint(policy)));
            let is_hasty = is_full || self.log_length() > self.0.config.log_bytes / 2 * 5;
            let hasty = HASTY_SWEEP.max(HASTY_PER_FRAME * self.0.occupancy.frames() as u32);
            due += if is_hasty { hasty.min(period) } else { period } / count as u32;
            if done % count.div_ceil(STEPS) == 0 || done == count {
                let (pause, wanted) = (baton_host::sleep_until(due), &self.0.log_start.wanted);
                if is_hasty {
                    pause.await;
                } else if let Either::Right(_) = select(pause, pin!(wanted.notified())).await {
                    due = baton_host::now();
                }
            }
            self.room_to_write().await;
        }
        needed
    }

    async fn trim(&self, before: Lsn) -> Result<(), Evicted> {
        self.durable(before).await?;
        self.0.life.storage().trim(before).await.map_err(|_| Evicted)?;
        self.0.log_start.at.fetch_max(before.0, Relaxed);
        self.0.log_start.moved.notify_waiters();
        Ok(())
    }
}

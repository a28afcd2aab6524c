//! Continuous checkpoints: storing blocks that have been dirty for long, and trimming the log.
//!
//! A sweep visits every bucket, starts the writes that are due, and notes the oldest log that any
//! dirty block still needs. It waits for no write: the next sweep finds those blocks clean.

use std::time::Duration;

use baton_locks::CheckpointPolicy;
use baton_model::{Evicted, Lsn};

use crate::{Cache, CacheError};

const SWEEPS_PER_HORIZON: u32 = 8;
/// A sweep is spread over its period in this many steps, so that its writes are too.
const STEPS: usize = 64;

impl Cache {
    pub(crate) async fn checkpoint_continuously(self) {
        let (config, mut trimmed) = (&self.0.config, Lsn(0));
        let period = config.horizon / SWEEPS_PER_HORIZON;
        loop {
            let log_before = Lsn(self.0.log.end().0.saturating_sub(config.log_bytes));
            let needed = self.sweep(SWEEPS_PER_HORIZON, log_before, period).await;
            if needed > trimmed && self.trim(needed).await.is_ok() {
                trimmed = needed;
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
        let (ids, start) = (self.0.buckets.ids(), baton_host::now());
        let (count, mut needed) = (ids.len(), self.0.log.end());
        for (done, id) in (1..).zip(ids) {
            // Blocks that become dirty together would otherwise stay in step, and be written in waves.
            let age = (age - 1).saturating_add(u32::from(id.0) % 3);
            let policy = CheckpointPolicy { log_end: self.0.log.end(), age, log_before };
            needed = needed.min(self.latch(id, |shard| shard.bucket.checkpoint(policy)));
            if done % count.div_ceil(STEPS) == 0 || done == count {
                baton_host::sleep_until(start + period * done as u32 / count as u32).await;
            }
            self.room_to_write().await;
        }
        needed
    }

    async fn trim(&self, before: Lsn) -> Result<(), Evicted> {
        self.durable(before).await?;
        self.0.life.storage().trim(before).await.map_err(|_| Evicted)
    }
}

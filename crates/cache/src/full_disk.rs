//! Waiting for room on storage's disk, and giving up.

use std::ops::Range;
use std::time::Duration;

use baton_host::Instant;
use baton_model::{BlockId, Damage, Evicted};
use baton_storage::Error;

use crate::{Cache, CacheError};

const TIME_TO_MAKE_ROOM: Duration = Duration::from_secs(3);

impl Cache {
    /// Whether storage's journal can't grow.
    #[inline]
    pub fn is_disk_full(&self) -> bool {
        self.0.life.storage().is_disk_full()
    }

    /// New writers and bulk jobs wait here while [`Self::is_disk_full`] holds, so that the rest
    /// can finish.
    pub async fn wait_for_disk(&self) -> Result<(), CacheError> {
        self.wait_for_trims(|| !self.is_disk_full()).await
    }

    /// Fails once checkpoints have had their time to make room on a full disk.
    pub fn refuse_on_full_disk(&self) -> Result<(), CacheError> {
        let since = self.full_since().filter(|since| since.elapsed() > TIME_TO_MAKE_ROOM);
        since.map_or(Ok(()), |_| Err(CacheError::DiskFull))
    }

    /// For those who wait until dirty blocks have been stored.
    pub(crate) fn refuse_if_blocks_are_stuck(&self) -> Result<(), CacheError> {
        self.refuse_on_full_disk()?;
        if self.0.life.storage().has_outage() { Err(CacheError::Outage) } else { Ok(()) }
    }

    /// Since when the disk has been full, if it is.
    pub(crate) fn full_since(&self) -> Option<Instant> {
        let mut since = self.0.full_since.lock();
        *since = self.is_disk_full().then(|| since.unwrap_or_else(baton_host::now));
        *since
    }

    /// Makes sure of room on storage's disk for blocks that have never been stored. Without that, a
    /// full disk would leave them in the cache. Urgent ones are those that freeing space may take.
    pub async fn reserve(&self, blocks: Range<BlockId>, is_urgent: bool) -> Result<(), CacheError> {
        match self.0.life.storage().reserve(blocks, is_urgent).await {
            Ok(()) => Ok(()),
            Err(Error::Fenced) => Err(Evicted.into()),
            Err(Error::DiskFull) => Err(CacheError::DiskFull),
            Err(Error::Outage) => Err(CacheError::Outage),
            Err(error) => Err(CacheError::Damaged(Damage::of(error))),
        }
    }
}

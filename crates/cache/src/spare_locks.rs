//! Locks on blocks that nothing uses, so that a small database can be measured with the lock tables
//! of a large one. Each is asked for and granted like any other.

use baton_locks::{Mode, Want};
use baton_model::BlockId;
use futures::{StreamExt, TryStreamExt, stream};

use crate::access::Room;
use crate::{Cache, CacheError};

/// Above the data blocks, and below the outcome blocks.
const FIRST: u64 = 1 << 52;
/// This many blocks are sorted by bucket at a time, which keeps the tables in the processor's cache.
const SORTED: usize = 64 << 10;
/// How many are asked for at once, and how many such lots are under way.
const LOT: usize = 256;
const LOTS: usize = 4;

impl Cache {
    /// Takes exclusive locks on `count` spare blocks, without reading them.
    pub async fn hold_spare_locks(&self, count: u32) -> Result<(), CacheError> {
        let first = FIRST + (u64::from(self.0.life.node().0) << 32);
        let (end, buckets) = (first + u64::from(count), self.0.buckets.ids().len());
        for start in (first..end).step_by(SORTED) {
            let mut sorted = vec![Vec::new(); buckets];
            for id in (start..end).take(SORTED).map(BlockId) {
                sorted[usize::from(id.bucket(buckets).0)].push(id);
            }
            let ids = sorted.concat();
            let lots = stream::iter(ids.chunks(LOT)).map(Ok);
            lots.try_for_each_concurrent(LOTS, |lot| self.lock_all(lot)).await?;
        }
        Ok(())
    }

    async fn lock_all(&self, ids: &[BlockId]) -> Result<(), CacheError> {
        self.make_room(ids[0], crate::Mode::Exclusive).await?;
        for &id in ids {
            self.latch_block(id, |shard| {
                shard.bucket.wait(id, Want::Lock, self.least_seniority(), None)
            });
        }
        // Locks that this node masters take no wait, and the worker has other work too.
        baton_host::yield_now().await;
        for &id in ids {
            if self.latch_block(id, |shard| shard.bucket.mode(id)) != Some(Mode::Exclusive) {
                self.get(id, Want::Lock, Room::Reserved).await?;
            }
        }
        Ok(())
    }
}

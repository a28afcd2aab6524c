//! Getting blocks, to read or to change.

use std::future::poll_fn;
use std::task::Poll;

use baton_locks::{Bucket, Copy, Miss, Mode, Ticket, Want};
use baton_model::{BlockId, Evicted};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Block, BlockMut, Cache, CacheError};

/// Another thread's pin ends sooner than a sleeping task can be woken, so try again this often.
const SPINS: usize = 12;
/// Above the data blocks, and below the outcome blocks.
const SPARE_BLOCKS: u64 = 1 << 52;

impl Cache {
    /// A copy that was current at some moment after the call. A node that is busy changing the
    /// block lends one, and keeps its lock.
    pub async fn read(&self, id: BlockId) -> Result<Block, CacheError> {
        self.read_as(id, Want::Look).await
    }

    /// As [`Self::read`], but always takes the shared lock, so that later reads need no message
    /// until someone writes. For blocks that are read often and seldom change.
    pub async fn read_shared(&self, id: BlockId) -> Result<Block, CacheError> {
        self.read_as(id, Want::Share).await
    }

    /// Any copy that this node has, however old, or else the current one.
    pub async fn read_hint(&self, id: BlockId) -> Result<Block, CacheError> {
        self.read_as(id, Want::Hint).await
    }

    /// The current copy, if that takes no wait.
    pub fn try_read(&self, id: BlockId) -> Option<Block> {
        self.attempt(id, Want::Look).map(Block)
    }

    /// [`Self::read_hint`], if that takes no wait.
    pub fn try_read_hint(&self, id: BlockId) -> Option<Block> {
        self.attempt(id, Want::Hint).map(Block)
    }

    /// Pins the block under the exclusive lock.
    pub async fn write(&self, id: BlockId) -> Result<BlockMut, CacheError> {
        if let Some(lsn) = self.0.log.overdue() {
            self.refuse_on_full_disk()?;
            self.durable(lsn).await?;
        }
        let copy = self.get(id, Want::Write).await?;
        Ok(BlockMut::new(self, copy.expect("a writer waits until it has the block")))
    }

    /// Pins the block if that takes no wait. It may be called while other blocks are pinned, and
    /// still succeeds while a [`crate::Linger`] delays another node's request.
    pub fn try_write(&self, id: BlockId) -> Option<BlockMut> {
        self.attempt(id, Want::Resume).map(|copy| BlockMut::new(self, copy))
    }

    /// Pins several different blocks at once, in the order given. None is pinned during a wait.
    pub async fn write_all(&self, ids: &[BlockId]) -> Result<Vec<BlockMut>, CacheError> {
        let mut lingers = Vec::new();
        let mut missing = match ids.iter().map(|&id| self.try_write(id).ok_or(id)).collect() {
            Ok(all) => return Ok(all),
            Err(id) => id,
        };
        loop {
            // The block that was waited for stays pinned while the others are tried, and lingers
            // during the next wait, so that busy blocks don't slip away in turn.
            let mut fetched = Some(self.write(missing).await?);
            lingers.truncate(ids.len());
            lingers.splice(..0, fetched.as_ref().map(BlockMut::linger));
            let pin =
                |&id| fetched.take_if(|_| id == missing).or_else(|| self.try_write(id)).ok_or(id);
            match ids.iter().map(pin).collect() {
                Ok(all) => return Ok(all),
                Err(id) => missing = id,
            }
        }
    }

    /// Starts to fetch a block and its lock, without waiting for them.
    pub fn prefetch(&self, id: BlockId, mode: Mode) {
        let want = if mode == Mode::Shared { Want::Share } else { Want::Write };
        self.latch_block(id, |shard| {
            let bucket = &mut shard.bucket;
            let here = bucket.mode(id) >= Some(mode) && bucket.has_frame(id);
            if !here && !self.0.occupancy.is_full() {
                bucket.wait(id, want, None);
            }
        });
    }

    /// Takes exclusive locks on `count` blocks that nothing else uses, without reading them. It
    /// lets a small database be measured with the lock tables of a large one.
    pub async fn hold_spare_locks(&self, count: u32) -> Result<(), CacheError> {
        let first = SPARE_BLOCKS + (u64::from(self.0.life.node().0) << 32);
        let blocks = stream::iter(first..first + u64::from(count)).map(BlockId).map(Ok);
        blocks
            .try_for_each_concurrent(1024, async |id| self.get(id, Want::Lock).await.map(drop))
            .await
    }

    async fn read_as(&self, id: BlockId, want: Want) -> Result<Block, CacheError> {
        Ok(Block(self.get(id, want).await?.expect("a reader waits until it has the block")))
    }

    fn attempt(&self, id: BlockId, want: Want) -> Option<Copy> {
        for spin in 0..SPINS {
            match self.latch_block(id, |shard| self.take(&mut shard.bucket, id, want)) {
                Err(Miss::Pinned) => (0..8 << (spin / 2)).for_each(|_| std::hint::spin_loop()),
                result => return result.ok(),
            }
        }
        None
    }

    fn take(&self, bucket: &mut Bucket, id: BlockId, want: Want) -> Result<Copy, Miss> {
        match want {
            Want::Write | Want::Resume => bucket.try_pin(id, want, self.0.log.end()),
            Want::Hint | Want::Look | Want::Share => bucket.try_read(id, want),
            Want::Lock => Err(Miss::Absent),
        }
    }

    pub(crate) async fn get(&self, id: BlockId, want: Want) -> Result<Option<Copy>, CacheError> {
        match self.attempt(id, want) {
            Some(copy) => Ok(Some(copy)),
            // Boxed so that the futures of every caller stay small.
            None => Box::pin(self.wait(id, want)).await,
        }
    }

    async fn wait(&self, id: BlockId, want: Want) -> Result<Option<Copy>, CacheError> {
        if want != Want::Resume {
            self.make_room(id).await?;
        }
        let ticket = self.latch_block(id, |shard| {
            shard.last_ticket.0 += 1;
            shard.bucket.wait(id, want, Some(shard.last_ticket));
            shard.last_ticket
        });
        let mut place = Place { cache: self, id, ticket: Some(ticket) };
        poll_fn(|cx| {
            self.latch_block(id, |shard| {
                if self.0.life.is_ended() {
                    return Poll::Ready(Err(Evicted.into()));
                }
                let claim = shard.bucket.claim(id, ticket, self.0.log.end());
                if claim.is_ready() {
                    place.ticket = None;
                    shard.wakers.remove(&ticket);
                } else {
                    shard.wakers.insert(ticket, cx.waker().clone());
                }
                claim.map_err(CacheError::Damaged)
            })
        })
        .await
    }

    pub(crate) fn refuse_on_full_disk(&self) -> Result<(), CacheError> {
        if self.0.life.storage().is_disk_full() { Err(CacheError::DiskFull) } else { Ok(()) }
    }
}

/// A waiter's place in a block's queue, given up if its future is dropped.
struct Place<'a> {
    cache: &'a Cache,
    id: BlockId,
    ticket: Option<Ticket>,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            self.cache.latch_block(self.id, |shard| {
                shard.wakers.remove(&ticket);
                shard.bucket.abandon(self.id, ticket);
            });
        }
    }
}

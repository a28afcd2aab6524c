//! Getting blocks, to read or to change.

use std::future::poll_fn;
use std::task::Poll;

use baton_host::rare;
use baton_locks::{Copy, Miss, Mode, Seniority, Terms, Ticket, Want};
use baton_model::waits::Cause;
use baton_model::{BlockId, Evicted};
use baton_storage::map::OF_THE_LIVES;

use crate::{Block, BlockMut, Cache, CacheError, Linger};

/// Another thread's pin ends sooner than a sleeping task can be woken, so try again this often.
const SPINS: usize = 12;

/// A gathered block lingers for at most 2^this times the usual stay.
const MOST_PATIENCE: u8 = 5;

/// Whether a full cache delays a fetch. One that keeps other blocks lingering must not wait for room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    Needed,
    Reserved,
}

impl Cache {
    /// A copy that was current at some moment after the call. A node that is busy changing the
    /// block lends one, and keeps its lock.
    pub fn read(&self, id: BlockId) -> impl Future<Output = Result<Block, CacheError>> {
        self.read_as(id, Want::Look)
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
        self.try_read_as(id, Want::Look)
    }

    /// [`Self::read_hint`], if that takes no wait.
    pub fn try_read_hint(&self, id: BlockId) -> Option<Block> {
        self.try_read_as(id, Want::Hint)
    }

    /// Pins the block under the exclusive lock.
    pub async fn write(&self, id: BlockId) -> Result<BlockMut, CacheError> {
        self.pin(id, Room::Needed, None).await
    }

    /// The same, ahead of younger transactions on other nodes, even those that keep the block.
    pub async fn write_as(
        &self,
        id: BlockId,
        seniority: Seniority,
    ) -> Result<BlockMut, CacheError> {
        self.pin(id, Room::Needed, Some(seniority)).await
    }

    async fn pin(
        &self,
        id: BlockId,
        room: Room,
        seniority: Option<Seniority>,
    ) -> Result<BlockMut, CacheError> {
        if let Some(lsn) = self.0.log.overdue() {
            self.refuse_on_full_disk()?;
            self.durable(lsn).await?;
        }
        // Commit records may pass the bound, since snapshots wait behind them. Each of those transactions
        // has had its turn, and no new one gets a turn here.
        if self.is_log_at_its_bound() && !OF_THE_LIVES.contains(&id) {
            Box::pin(self.wait_for_trims(|| !self.is_log_at_its_bound())).await?;
        }
        let copy = self.get_as(id, Want::Write, room, seniority).await?;
        Ok(BlockMut::new(self, copy.expect("a writer waits until it has the block")))
    }

    /// Pins the block if that takes no wait. It may be called while other blocks are pinned, and
    /// still succeeds while a [`crate::Linger`] delays another node's request.
    pub fn try_write(&self, id: BlockId) -> Option<BlockMut> {
        self.attempt(id, Want::Resume).map(|copy| BlockMut::new(self, copy))
    }

    /// [`Self::write`], if that takes no wait.
    pub fn write_at_once(&self, id: BlockId) -> Option<BlockMut> {
        (self.0.log.overdue().is_none() && !self.is_log_at_its_bound()).then_some(())?;
        self.attempt(id, Want::Write).map(|copy| BlockMut::new(self, copy))
    }

    /// As [`Self::try_write`], but it waits for another thread's pin.
    pub async fn resume(&self, id: BlockId) -> Option<BlockMut> {
        let copy = self.get(id, Want::Resume, Room::Reserved).await.ok()??;
        Some(BlockMut::new(self, copy))
    }

    /// Pins several different blocks at once, in the order given. None is pinned during a wait.
    pub async fn write_all(&self, ids: &[BlockId]) -> Result<Vec<BlockMut>, CacheError> {
        let pin_all = |mut pinned: Option<BlockMut>| {
            let pin = |&id| pinned.take_if(|block| block.id() == id).or_else(|| self.try_write(id));
            ids.iter().map(pin).collect::<Option<Vec<_>>>()
        };
        if let Some(all) = pin_all(None) {
            return Ok(all);
        }
        // Blocks are gathered in ascending order, so rivals don't linger in a circle. Each lingers
        // while the later ones are fetched, and for longer after every failure.
        let mut sorted = ids.to_vec();
        sorted.sort_unstable();
        let (&last, earlier) = sorted.split_last().expect("no blocks need no wait");
        for patience in (1..MOST_PATIENCE).chain(std::iter::repeat(MOST_PATIENCE)) {
            self.make_room(last, Mode::Exclusive).await?;
            let (mut lingers, terms) =
                (Vec::new(), Terms { patience, stops_eviction: true, ..Linger::BRIEF });
            for &id in earlier {
                lingers.push(self.pin(id, Room::Reserved, None).await?.linger_on(terms));
            }
            if let Some(all) = pin_all(Some(self.pin(last, Room::Reserved, None).await?)) {
                return Ok(all);
            }
            rare!("a block slips away while others are fetched");
        }
        unreachable!("the attempts never run out")
    }

    /// The lock that this node has on the block just now.
    pub fn mode(&self, id: BlockId) -> Option<Mode> {
        self.latch_block(id, |shard| shard.bucket.mode(id))
    }

    /// Starts to fetch a block and its lock, without waiting for them.
    pub fn prefetch(&self, id: BlockId, mode: Mode) {
        let want = if mode == Mode::Shared { Want::Share } else { Want::Write };
        self.latch_block(id, |shard| {
            self.offer_shadows(shard);
            let bucket = &mut shard.bucket;
            let here = bucket.mode(id) >= Some(mode) && bucket.has_frame(id);
            if !here && (bucket.has_frame(id) || !self.0.occupancy.is_full()) {
                bucket.wait(id, want, self.least_seniority(), None);
            }
        });
    }

    async fn read_as(&self, id: BlockId, want: Want) -> Result<Block, CacheError> {
        if let Some(block) = self.try_read_as(id, want) {
            return Ok(block);
        }
        let copy = self.wait(id, want, Room::Needed, None).await?;
        Ok(Block::new(copy.expect("a reader waits until it has the block")))
    }

    fn try_read_as(&self, id: BlockId, want: Want) -> Option<Block> {
        let read = || self.attempt(id, want).map(Block::new);
        self.0.favourites.get((id, want), self.edition(id), read)
    }

    fn attempt(&self, id: BlockId, want: Want) -> Option<Copy> {
        for spin in 0..SPINS {
            match self.take(id, want) {
                Err(Miss::Pinned) => (0..8 << (spin / 2)).for_each(|_| std::hint::spin_loop()),
                result => return result.ok().inspect(|copy| prefetch_ends(copy.page.body())),
            }
        }
        None
    }

    fn take(&self, id: BlockId, want: Want) -> Result<Copy, Miss> {
        match want {
            Want::Write | Want::Resume => {
                self.latch_block(id, |shard| shard.bucket.try_pin(id, want, self.0.log.end()))
            }
            Want::Hint | Want::Look | Want::Share => self.read_under_latch(id, want),
            Want::Lock => Err(Miss::Absent),
        }
    }

    pub(crate) fn get(
        &self,
        id: BlockId,
        want: Want,
        room: Room,
    ) -> impl Future<Output = Result<Option<Copy>, CacheError>> {
        self.get_as(id, want, room, None)
    }

    async fn get_as(
        &self,
        id: BlockId,
        want: Want,
        room: Room,
        seniority: Option<Seniority>,
    ) -> Result<Option<Copy>, CacheError> {
        match self.attempt(id, want) {
            Some(copy) => Ok(Some(copy)),
            None => self.wait(id, want, room, seniority).await,
        }
    }

    /// Boxed so that the futures of every caller stay small.
    fn wait(
        &self,
        id: BlockId,
        want: Want,
        room: Room,
        seniority: Option<Seniority>,
    ) -> impl Future<Output = Result<Option<Copy>, CacheError>> {
        Cause::Block.during(Box::pin(self.queue(id, want, room, seniority)))
    }

    async fn queue(
        &self,
        id: BlockId,
        want: Want,
        room: Room,
        seniority: Option<Seniority>,
    ) -> Result<Option<Copy>, CacheError> {
        if room == Room::Needed {
            let is_read = matches!(want, Want::Hint | Want::Look | Want::Share);
            self.make_room(id, if is_read { Mode::Shared } else { Mode::Exclusive }).await?;
        }
        let seniority = seniority.unwrap_or_else(|| self.least_seniority());
        let ticket = self.latch_block(id, |shard| {
            self.offer_shadows(shard);
            shard.last_ticket.0 += 1;
            shard.bucket.wait(id, want, seniority, Some(shard.last_ticket));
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
                claim.map_err(CacheError::from)
            })
        })
        .await
    }
}

/// A block's user looks first at its header and its slots, and at the fences, which lie at its end.
fn prefetch_ends(body: &[u8]) {
    baton_host::prefetch(body, 256);
    body.last().inspect(|&last| baton_host::prefetch(last, 1));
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

//! An area's free blocks: one *reserve* per member slot, and one *pool* behind them.
//!
//! A block is taken from or given to a reserve in the record that links or unlinks it, so a crash
//! can leak none. The lists in the blocks are the only truth, and any node may change any of them
//! under its lock. A node merely prefers its own slot's reserve, which it refills in batches and
//! whose blocks it locks ahead of need, so that a split waits for no other node (rule 23).
//!
//! The high-water mark rises only over blocks that storage has reserved room for. So a full disk
//! refuses what needs a new block, and freed blocks are a way out. Freeing them may itself take
//! some, so every claim states its [`Need`]. Growth leaves the last blocks of a reserve alone, and
//! freed blocks make up that number first. The other needs take those, and then storage's ballast.
//!
//! The pool is a high-water mark and a chain of *trunks*. Every move between lists changes the
//! pool block, which is how the checker knows that it has seen the lists at one moment.

mod roomless;

use std::collections::VecDeque;
use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use baton_cache::{BlockMut, Cache, CacheError, Mode};
use baton_host::planted;
use baton_model::{BlockId, HashSet, Slot};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::area::Area;
use crate::forest::pin_all;
use crate::layout::{
    FIRST_ALLOCATED, FORMAT, Kind, get_link, get_u16, get_u64, link_bytes, slots, u16_bytes,
};
use crate::{Lost, Result, TreeError};
pub use roomless::withhold_room;

pub const DISK_FULL: TreeError = TreeError::Cache(CacheError::DiskFull);
pub const OUTAGE: TreeError = TreeError::Cache(CacheError::Outage);
/// How many blocks are taken from the ballast at a time.
const OVERDRAFT: usize = 2;

/// What a new block is for, which decides how much of a full disk's last room it may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// It gets none.
    Growth,
    /// A row gets longer when it is marked as deleted. Any number of rows may be, and a rollback then
    /// frees nothing, so this leaves some room for what is vital.
    Deletion,
    /// Dropping or truncating, or the few records without which a node could not serve.
    Vital,
}

/// The pool block.
pub struct Pool<B>(pub B);

const FIRST_TRUNK: usize = 8;
const HIGH_WATER: usize = 16;
const POOL_FORMAT: usize = 24;

impl<B: Deref<Target = [u8]>> Pool<B> {
    pub fn first_trunk(&self) -> Option<BlockId> {
        get_link(&self.0, FIRST_TRUNK)
    }

    /// The first block that has never been handed out. The system area's pool is blank until one is.
    pub fn high_water(&self, area: Area) -> u64 {
        get_u64(&self.0, HIGH_WATER).max(area.first_allocated())
    }

    pub fn format(&self) -> u64 {
        get_u64(&self.0, POOL_FORMAT)
    }
}

impl Pool<BlockMut> {
    pub fn create(block: &mut BlockMut) {
        Kind::Pool.mark(block);
        block.put(HIGH_WATER, &FIRST_ALLOCATED.to_le_bytes());
        block.put(POOL_FORMAT, &FORMAT.to_le_bytes());
    }
}

impl Pool<&mut [u8]> {
    /// Hands out blocks that have never been used, in a database that is not running.
    pub fn take_unused(&mut self, count: u64) -> Range<u64> {
        let first = get_u64(self.0, HIGH_WATER);
        self.0[HIGH_WATER..][..8].copy_from_slice(&(first + count).to_le_bytes());
        first..first + count
    }
}

/// A reserve or a trunk: a list of free blocks. A blank block is an empty reserve.
pub struct List<B>(pub B);

const LEN: usize = 2;
const NEXT_TRUNK: usize = FIRST_TRUNK;
const IDS: usize = 16;

pub fn list_capacity(body_size: usize) -> usize {
    (body_size - IDS) / 8
}

impl<B: Deref<Target = [u8]>> List<B> {
    pub fn len(&self) -> usize {
        get_u16(&self.0, LEN)
    }

    pub fn next_trunk(&self) -> Option<BlockId> {
        get_link(&self.0, NEXT_TRUNK)
    }

    pub fn ids(&self) -> impl DoubleEndedIterator<Item = BlockId> + ExactSizeIterator {
        (0..self.len()).map(|index| BlockId(get_u64(&self.0, IDS + 8 * index)))
    }

    /// Where the list ends in its block.
    pub fn end(&self) -> usize {
        IDS + 8 * self.len()
    }

    pub fn room(&self) -> usize {
        list_capacity(self.0.len()) - self.len()
    }
}

impl List<BlockMut> {
    /// Zeroes `block`, which marks it dead and keeps its rows out of later backups, and lists it.
    /// Both must be finished in the record that unlinks it.
    pub fn free(&mut self, block: &mut BlockMut) {
        block.zero(0..block.len());
        self.extend([block.id()]);
    }

    fn extend(&mut self, ids: impl IntoIterator<Item = BlockId>) {
        let bytes: Vec<u8> = ids.into_iter().flat_map(|id| id.0.to_le_bytes()).collect();
        self.0.put(self.end(), &bytes);
        self.set_len(self.len() + bytes.len() / 8);
    }

    fn remove(&mut self, id: BlockId) {
        let index = self.ids().rposition(|listed| listed == id).expect("a listed block");
        let last = self.len() - 1;
        self.0.copy_within(IDS + 8 * last..IDS + 8 * self.len(), IDS + 8 * index);
        self.set_len(last);
    }

    /// Moves all but the first `keep` blocks to `other`.
    fn give(&mut self, keep: usize, other: &mut Self) {
        other.extend(self.ids().skip(keep));
        self.set_len(keep);
    }

    fn set_len(&mut self, len: usize) {
        self.0.put(LEN, &u16_bytes(len));
    }
}

/// One life's use of the free lists.
pub struct Space {
    cache: Cache,
    area: Area,
    reserve: BlockId,
    stock: Mutex<Stock>,
    /// Held by whoever refills. Storage has room for the blocks below this one.
    refilling: tokio::sync::Mutex<u64>,
    running_low: Notify,
    lacks_room: AtomicBool,
}

/// Which blocks of the reserve to try next. It keeps this node's threads from choosing the same
/// one, and decides nothing: each choice is checked against the pinned reserve.
struct Stock {
    /// Blocks whose locks have been asked for.
    ready: VecDeque<BlockId>,
    claimed: HashSet<BlockId>,
    /// Free blocks and trunks that could not be read. They stay on their lists, and are passed over.
    unreadable: HashSet<BlockId>,
    /// How many to keep ready. It doubles whenever they run out.
    target: usize,
}

impl Stock {
    /// The reserve's blocks that are neither ready nor claimed, from its end.
    fn idle(&self, reserve: &List<BlockMut>) -> Vec<BlockId> {
        let ready: HashSet<_> = self.ready.iter().copied().collect();
        let idle = reserve.ids().rev().filter(|id| !ready.contains(id));
        idle.filter(|id| !self.claimed.contains(id) && !self.unreadable.contains(id)).collect()
    }
}

/// A block of the stock that one task means to use. Unless it is spent, it goes back.
struct Claim<'s> {
    space: &'s Space,
    id: BlockId,
    /// It is one of those that growth leaves alone.
    is_kept: bool,
    spent: bool,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut stock = self.space.stock.lock();
        stock.claimed.remove(&self.id);
        if !self.spent && !self.is_kept {
            stock.ready.push_front(self.id);
        }
    }
}

/// `N` free blocks, pinned together with the reserve that lists them.
pub struct Fresh<'s, const N: usize> {
    reserve: List<BlockMut>,
    blocks: [BlockMut; N],
    claims: Vec<Claim<'s>>,
}

impl<const N: usize> Fresh<'_, N> {
    pub fn ids(&self) -> [BlockId; N] {
        self.blocks.each_ref().map(BlockMut::id)
    }

    /// Takes the blocks off the list. The caller must fill them, link them and [`Self::finish`].
    pub fn take(&mut self) -> [&mut BlockMut; N] {
        self.claims.iter_mut().for_each(|claim| claim.spent = true);
        self.blocks.each_mut().map(|block| {
            assert!(Kind::Free.is(block), "block {} is on a free list and in use", block.id());
            self.reserve.remove(block.id());
            block
        })
    }

    /// Logs one record over the new blocks, the reserve, and the blocks that now link to them.
    pub fn finish(self, others: impl IntoIterator<Item = BlockMut>) {
        let blocks = others.into_iter().chain(self.blocks).chain([self.reserve.0]);
        BlockMut::finish_together(blocks);
    }
}

impl Space {
    pub fn new(cache: Cache, area: Area, slot: Slot) -> Self {
        let target = list_capacity(cache.body_size()).div_ceil(64).max(2);
        let (ready, claimed, unreadable) = Default::default();
        let stock = Stock { ready, claimed, unreadable, target };
        let (reserve, stock) = (area.reserve_of(slot), Mutex::new(stock));
        let (refilling, running_low, lacks_room) = Default::default();
        Self { cache, area, reserve, stock, refilling, running_low, lacks_room }
    }

    /// Whether the last refill found too few free blocks, and storage had no room for more.
    pub fn lacks_room(&self) -> bool {
        self.lacks_room.load(Relaxed)
    }

    /// How many blocks of the reserve a need must leave for greater ones.
    fn kept_from(&self, need: Need) -> usize {
        let capacity = list_capacity(self.cache.body_size());
        match need {
            _ if planted!("growth-takes-the-last-free-blocks") => 0,
            Need::Growth => capacity / 8,
            Need::Deletion => capacity / 16,
            Need::Vital => 0,
        }
    }

    /// Pins `ids` together with `N` free blocks. `None` means that the caller should start over.
    pub async fn pin_with_fresh<const M: usize, const N: usize>(
        &self,
        ids: [BlockId; M],
        need: Need,
    ) -> Result<Option<([BlockMut; M], Fresh<'_, N>)>> {
        Ok(self.pin_all_with_fresh(&ids, need).await?.map(|(blocks, fresh)| {
            let mut blocks = blocks.into_iter();
            (std::array::from_fn(|_| blocks.next().expect("a block for each ID")), fresh)
        }))
    }

    /// The same for any number of blocks.
    pub async fn pin_all_with_fresh<const N: usize>(
        &self,
        ids: &[BlockId],
        need: Need,
    ) -> Result<Option<(Vec<BlockMut>, Fresh<'_, N>)>> {
        let mut claims = Vec::with_capacity(N);
        for _ in 0..N {
            claims.push(self.claim(need).await?);
        }
        if claims.iter().any(|claim| ids.contains(&claim.id)) {
            // Only a stale choice, on either side, names one block twice.
            claims.iter_mut().for_each(|claim| claim.spent = true);
            return Ok(None);
        }
        let free = claims.iter().map(|claim| claim.id);
        let all: Vec<_> = ids.iter().copied().chain(free).chain([self.reserve]).collect();
        let mut pinned = match self.cache.write_all(&all).await {
            Ok(pinned) => pinned.into_iter(),
            Err(error) => {
                let id = self.pass_over(claims.iter().map(|claim| claim.id), error.into()).await?;
                claims.iter_mut().for_each(|claim| claim.spent = claim.id == id);
                return Ok(None);
            }
        };
        let mut next = |_| pinned.next().expect("a block for each ID");
        let (others, blocks) =
            ((0..ids.len()).map(&mut next).collect(), std::array::from_fn(&mut next));
        let reserve = List(next(0));
        for claim in &mut claims {
            claim.spent = !reserve.ids().rev().any(|listed| listed == claim.id);
        }
        if claims.iter().any(|claim| claim.spent) {
            baton_host::rare!("tree-claimed-block-left-the-reserve");
            return Ok(None);
        }
        Ok(Some((others, Fresh { reserve, blocks, claims })))
    }

    /// Notes and returns one of the `free` blocks that has caused `error`, or else returns the error.
    /// If many have, the fault is more likely the whole disk's, and they are all tried again.
    async fn pass_over(
        &self,
        free: impl IntoIterator<Item = BlockId>,
        error: TreeError,
    ) -> Result<BlockId> {
        let is_damage = matches!(error, TreeError::Cache(CacheError::Damaged(_)))
            && !baton_host::planted!("tree-insists-on-a-damaged-free-block");
        for id in free.into_iter().filter(|_| is_damage) {
            if matches!(self.cache.read(id).await, Err(CacheError::Damaged(_))) {
                let unreadable = &mut self.stock.lock().unreadable;
                if unreadable.len() >= list_capacity(self.cache.body_size()) / 8 {
                    unreadable.clear();
                    break;
                }
                baton_host::rare!("tree-passes-over-a-damaged-free-block");
                unreadable.insert(id);
                return Ok(id);
            }
        }
        Err(error)
    }

    fn is_readable(&self, id: &BlockId) -> bool {
        !self.stock.lock().unreadable.contains(id)
    }

    /// Pins `ids` together with the reserve, which has room for one more block.
    pub async fn pin_to_free<const M: usize>(
        &self,
        ids: [BlockId; M],
    ) -> Result<([BlockMut; M], List<BlockMut>)> {
        let all = [&ids[..], &[self.reserve]].concat();
        loop {
            let mut pinned = self.cache.write_all(&all).await?.into_iter();
            let mut next = |_| pinned.next().expect("a block for each ID");
            let (blocks, reserve) = (std::array::from_fn(&mut next), List(next(0)));
            if reserve.room() > 0 {
                return Ok((blocks, reserve));
            }
            let keep = reserve.len() / 4;
            drop((blocks, reserve));
            self.spill(self.reserve, keep).await?;
        }
    }

    /// Returns the reserve of a slot that has no member to the pool.
    pub async fn take_back(&self, slot: Slot) -> Result<()> {
        self.spill(self.area.reserve_of(slot), 0).await
    }

    /// Takes the `lost` blocks off the lists, and cuts the chain of trunks before a lost one. Says
    /// whether to look again, because something has moved.
    pub async fn unlist(&self, lost: &Lost) -> Result<bool> {
        let before = self.cache.read(self.area.pool()).await?.version();
        for slot in slots() {
            self.unlist_from(self.area.reserve_of(slot), lost).await?;
        }
        let mut next = Some(self.area.pool());
        while let Some(list) = next {
            next = self.unlist_from(list, lost).await?;
        }
        Ok(self.cache.read(self.area.pool()).await?.version() != before)
    }

    /// Returns the next trunk. The pool reads as an empty list that is followed by the first one.
    async fn unlist_from(&self, id: BlockId, lost: &Lost) -> Result<Option<BlockId>> {
        let is_list = |block: &[u8]| id.0 < self.area.first_allocated() || Kind::Trunk.is(block);
        let is_lost = |id: &BlockId| lost.contains_key(id);
        let copy = List(self.cache.read(id).await?);
        if !is_list(&copy.0) || !copy.ids().chain(copy.next_trunk()).any(|id| is_lost(&id)) {
            return Ok(copy.next_trunk().filter(|_| is_list(&copy.0)));
        }
        drop(copy);
        let mut ids = vec![self.area.pool(), id];
        ids.dedup();
        let mut blocks = self.cache.write_all(&ids).await?;
        touch(&mut blocks[0]);
        let mut list = List(blocks.pop().expect("the list"));
        if is_list(&list.0) {
            Vec::from_iter(list.ids().filter(is_lost)).into_iter().for_each(|id| list.remove(id));
            list.0.put(NEXT_TRUNK, &link_bytes(list.next_trunk().filter(|id| !is_lost(id))));
        }
        let next = list.next_trunk().filter(|_| is_list(&list.0));
        BlockMut::finish_together(blocks.into_iter().chain([list.0]));
        Ok(next)
    }

    /// Waits until the stock is down to half.
    pub async fn running_low(&self) {
        self.running_low.notified().await;
    }

    /// Brings the stock up to its target.
    pub async fn refill(&self) -> Result<()> {
        let mut has_room_below = self.refilling.lock().await;
        while !self.restock(&List(self.cache.write(self.reserve).await?)) {
            let drawn = self.draw(&mut has_room_below, Need::Growth).await;
            self.lacks_room.fetch_or(drawn == Err(DISK_FULL), Relaxed);
            drawn?;
        }
        self.lacks_room.store(false, Relaxed);
        Ok(())
    }

    /// Claims a block that growth can't have, and that never joins the stock.
    async fn overdraw(&self, need: Need) -> Result<Claim<'_>> {
        baton_host::rare!("tree-overdraws-a-full-disk");
        let mut has_room_below = self.refilling.lock().await;
        loop {
            {
                let reserve = List(self.cache.write(self.reserve).await?);
                let mut stock = self.stock.lock();
                let idle = stock.idle(&reserve);
                if idle.len() > self.kept_from(need) {
                    stock.claimed.insert(idle[0]);
                    return Ok(Claim { space: self, id: idle[0], is_kept: true, spent: false });
                }
            }
            self.draw(&mut has_room_below, need).await?;
            baton_host::yield_now().await;
        }
    }

    async fn claim(&self, need: Need) -> Result<Claim<'_>> {
        let need = match need {
            Need::Growth if planted!("growth-takes-the-ballast") => Need::Vital,
            Need::Deletion if planted!("deletes-get-no-room") => Need::Growth,
            Need::Deletion if planted!("deletes-take-the-last-room") => Need::Vital,
            Need::Vital if planted!("drops-get-no-room") => Need::Growth,
            need => need,
        };
        loop {
            {
                let mut stock = self.stock.lock();
                if let Some(id) = stock.ready.pop_front() {
                    stock.claimed.insert(id);
                    if stock.ready.len() <= stock.target / 2 {
                        self.running_low.notify_one();
                    }
                    return Ok(Claim { space: self, id, is_kept: false, spent: false });
                }
                stock.target = (stock.target * 2).min(list_capacity(self.cache.body_size()) / 4);
            }
            match self.refill().await {
                Err(DISK_FULL | OUTAGE) if !self.stock.lock().ready.is_empty() => {}
                Err(DISK_FULL) if need > Need::Growth => return self.overdraw(need).await,
                result => result?,
            }
            if self.stock.lock().ready.is_empty() {
                baton_host::rare!("tree-whole-reserve-claimed");
                baton_host::yield_now().await;
            }
        }
    }

    /// Readies more of the reserve's blocks, and says whether that is all there is to do.
    fn restock(&self, reserve: &List<BlockMut>) -> bool {
        let mut stock = self.stock.lock();
        let mut added = stock.idle(reserve);
        let spare = added.len().saturating_sub(self.kept_from(Need::Growth));
        added.truncate(spare.min(stock.target.saturating_sub(stock.ready.len())));
        // In order, so that a load lays its leaves out in order.
        added.sort_unstable();
        stock.ready.extend(&added);
        let done = stock.ready.len() >= stock.target || reserve.room() == 0;
        drop(stock);
        added.into_iter().for_each(|id| self.cache.prefetch(id, Mode::Exclusive));
        done
    }

    /// Moves a batch of blocks from the pool to the reserve, unless it is overtaken.
    async fn draw(&self, has_room_below: &mut u64, need: Need) -> Result<()> {
        let (listed, roomless, high_water) = {
            let pool = Pool(self.cache.write(self.area.pool()).await?);
            (pool.first_trunk(), pool.first_roomless(), pool.high_water(self.area))
        };
        let mut first = listed.filter(|trunk| self.is_readable(trunk));
        // Any other need comes here only on a full disk, which has no room for a whole trunk.
        if let Some(trunk) = first.take_if(|trunk| roomless == Some(*trunk))
            && need == Need::Growth
        {
            return self.give_room(trunk).await;
        }
        if first.is_none() && high_water >= *has_room_below {
            // The margin is room that a deletion asks for and doesn't use, so that any node still
            // finds it for a vital need.
            let capacity = list_capacity(self.cache.body_size());
            let (count, margin) = match need {
                Need::Growth => (capacity, 0),
                Need::Deletion => (OVERDRAFT, capacity / 2),
                Need::Vital => (OVERDRAFT, 0),
            };
            let end = high_water + count as u64;
            let blocks = BlockId(high_water)..BlockId(end + margin as u64);
            self.cache.reserve(blocks, need > Need::Growth).await?;
            *has_room_below = end;
        }
        let ids: Vec<_> = [self.area.pool(), self.reserve].into_iter().chain(first).collect();
        let mut blocks = match self.cache.write_all(&ids).await {
            Ok(blocks) => blocks,
            Err(error) => return self.pass_over(first, error.into()).await.map(drop),
        };
        let mut trunk = first.and_then(|_| blocks.pop()).map(List);
        let mut reserve = List(blocks.pop().expect("the reserve"));
        let mut pool = Pool(blocks.pop().expect("the pool"));
        let count = (2 * self.stock.lock().target).min(reserve.room());
        if pool.first_trunk() != listed || count == 0 {
            return Ok(());
        }
        match &mut trunk {
            Some(trunk) if trunk.len() > 0 => {
                trunk.give(trunk.len().saturating_sub(count), &mut reserve);
            }
            Some(empty) => {
                pool.0.put(FIRST_TRUNK, &link_bytes(empty.next_trunk()));
                reserve.free(&mut empty.0);
            }
            None if pool.high_water(self.area) >= *has_room_below => return Ok(()),
            None => {
                let unused = pool.high_water(self.area)
                    ..(pool.high_water(self.area) + count as u64).min(*has_room_below);
                pool.0.put(HIGH_WATER, &unused.end.to_le_bytes());
                reserve.extend(unused.rev().map(BlockId));
            }
        }
        // Even where only the trunk gave, the pool block must show that something moved.
        touch(&mut pool.0);
        BlockMut::finish_together([pool.0, reserve.0].into_iter().chain(trunk.map(|list| list.0)));
        Ok(())
    }

    /// Moves all but `keep` blocks of a reserve to the pool, with the last of them as their trunk.
    async fn spill(&self, reserve: BlockId, keep: usize) -> Result<()> {
        loop {
            let Some(last) = List(self.cache.read(reserve).await?)
                .ids()
                .skip(keep)
                .rfind(|id| self.is_readable(id))
            else {
                return Ok(());
            };
            let [pool, list, trunk] =
                match pin_all(&self.cache, [self.area.pool(), reserve, last]).await {
                    Ok(blocks) => blocks,
                    Err(error) => {
                        self.pass_over([last], error).await?;
                        continue;
                    }
                };
            let (mut pool, mut list, mut trunk) = (Pool(pool), List(list), List(trunk));
            if list.ids().skip(keep).rfind(|id| self.is_readable(id)) != Some(last) {
                continue;
            }
            assert!(Kind::Free.is(&trunk.0), "block {last} is on a free list and in use");
            list.remove(last);
            Kind::Trunk.mark(&mut trunk.0);
            trunk.set_len(0);
            trunk.0.put(NEXT_TRUNK, &link_bytes(pool.first_trunk()));
            list.give(keep, &mut trunk);
            pool.0.put(FIRST_TRUNK, &link_bytes(Some(last)));
            if reserve == self.reserve {
                let kept: HashSet<_> = list.ids().collect();
                self.stock.lock().ready.retain(|id| kept.contains(id));
                self.running_low.notify_one();
            }
            BlockMut::finish_together([pool.0, list.0, trunk.0]);
            return Ok(());
        }
    }
}

/// Gives the pool block a new version, by counting in a spare byte.
fn touch(pool: &mut BlockMut) {
    let count = pool[1].wrapping_add(1);
    pool.put(1, &[count]);
}

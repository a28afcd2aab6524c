//! Blocks in the hands of their users.

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;

use baton_host::{observe, planted};
use baton_locks::{Copy, Seniority, Stay, Terms};
use baton_log::{Change, Edits};
use baton_model::{BlockId, Lsn, Version};
use smallvec::SmallVec;

use crate::Cache;

/// An unchanging copy of a block. It pins nothing, but a writer must copy the page while it lives.
#[derive(Clone, Debug)]
pub struct Block(Arc<Copy>);

impl Block {
    pub(crate) fn new(copy: Copy) -> Self {
        Self(Arc::new(copy))
    }

    pub fn id(&self) -> BlockId {
        self.0.page.id
    }

    pub fn version(&self) -> Version {
        self.0.page.version
    }

    /// How far this life's log must be durable before anyone is told what the block shows.
    pub fn lsn(&self) -> Lsn {
        self.0.lsn
    }
}

impl Deref for Block {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.0.page.body()
    }
}

/// A pinned block. Never wait for anything while holding one (rule 10). Edits can't be taken
/// back: they become one log record and one new version when it is dropped or finished.
pub struct BlockMut {
    cache: Cache,
    /// Taken only as the block is unpinned.
    copy: Option<Copy>,
    edits: Edits,
}

impl BlockMut {
    pub(crate) fn new(cache: &Cache, copy: Copy) -> Self {
        Self { cache: cache.clone(), copy: Some(copy), edits: Edits::default() }
    }

    #[inline]
    fn copy(&self) -> &Copy {
        self.copy.as_ref().expect("the block is pinned")
    }

    fn edit(&mut self) -> (&mut Edits, &mut baton_model::Page) {
        (&mut self.edits, &mut self.copy.as_mut().expect("the block is pinned").page)
    }

    pub fn id(&self) -> BlockId {
        self.copy().page.id
    }

    /// The version before these edits.
    pub fn version(&self) -> Version {
        self.copy().page.version
    }

    /// As [`Block::lsn`], before these edits.
    pub fn lsn(&self) -> Lsn {
        self.copy().lsn
    }

    /// Overwrites bytes. An unchanged prefix or suffix costs no log.
    pub fn put(&mut self, offset: usize, bytes: &[u8]) {
        let (edits, page) = self.edit();
        edits.put(page, offset, bytes);
    }

    /// Moves bytes, for 7 bytes of log.
    pub fn copy_within(&mut self, from: Range<usize>, to: usize) {
        let (edits, page) = self.edit();
        edits.copy(page, from.start, to, from.len());
    }

    pub fn zero(&mut self, range: Range<usize>) {
        let (edits, page) = self.edit();
        edits.zero(page, range.start, range.len());
    }

    /// Gives the block a new version with the same contents.
    pub fn renew(&mut self) {
        let first = self[0];
        self.put(0, &[!first]);
        self.put(0, &[first]);
    }

    /// Asks that the block stay on this node a little longer, even if another wants it.
    pub fn linger(&self) -> Linger {
        self.linger_on(Linger::BRIEF)
    }

    pub fn linger_on(&self, terms: Terms) -> Linger {
        let id = self.id();
        let stay = (terms.stops_eviction || self.cache.has_rivals())
            .then(|| self.cache.latch_block(id, |shard| shard.bucket.linger(id, terms)));
        Linger { cache: self.cache.clone(), id, stay }
    }

    /// Logs the edits and unpins the block. Returns the block's new [`Block::lsn`].
    pub fn finish(self) -> Lsn {
        Self::finish_together([self])
    }

    /// Logs the edits of several blocks as one atomic record (rule 7), and unpins them. Returns the
    /// highest of their new [`Block::lsn`]s.
    pub fn finish_together(blocks: impl IntoIterator<Item = Self>) -> Lsn {
        Self::unpin(&mut blocks.into_iter().collect::<SmallVec<[_; 4]>>())
    }

    fn change(&self) -> Option<Change<'_>> {
        let edits = Some(self.edits.as_bytes()).filter(|edits| !edits.is_empty())?;
        Some(Change { block: self.id(), version: self.version().next(), edits })
    }

    fn unpin(blocks: &mut [Self]) -> Lsn {
        let changed = blocks.iter().find(|block| block.change().is_some());
        let logged = if planted!("rule-7-log-half-a-record") { 1 } else { blocks.len() };
        let changes = blocks.iter().filter_map(Self::change).take(logged);
        let end = changed.map(|block| block.cache.0.log.add(changes));
        let unpin = |block: &mut Self| {
            let changed = block.change().map(|change| change.version).zip(end);
            let mut copy = block.copy.take().expect("the block is pinned");
            if let Some(change) = changed {
                (copy.page.version, copy.lsn) = change;
                let life = block.cache.0.life.id().0.into();
                observe!("change", life, copy.page.id.0, copy.page.version.0, copy.lsn.0);
            }
            let lsn = copy.lsn;
            block.cache.latch_block(copy.page.id, |shard| shard.bucket.unpin(copy));
            lsn
        };
        blocks.iter_mut().map(unpin).max().unwrap_or_default()
    }
}

impl Deref for BlockMut {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.copy().page.body()
    }
}

impl Drop for BlockMut {
    fn drop(&mut self) {
        // A crash may have left the edits half done. A contained panic comes from a caller's
        // callback, at a point where that could as well have returned an error.
        if self.copy.is_some() && !baton_host::is_crashing() {
            Self::unpin(std::slice::from_mut(self));
        }
    }
}

/// Keeps a block on this node until it is dropped, or an older user on another node asks for it, or a
/// younger one has waited for its [`Linger::limit`]. It may be held across waits.
pub struct Linger {
    cache: Cache,
    id: BlockId,
    /// A lone member has nobody to keep it from.
    stay: Option<Stay>,
}

impl Linger {
    /// About 2 ms, against everyone.
    pub const BRIEF: Terms =
        Terms { seniority: Seniority::FIRST, patience: 0, stops_eviction: false };

    /// How long one of this patience may keep another node waiting.
    pub const fn limit(patience: u8) -> Duration {
        Duration::from_millis(2 << patience)
    }

    pub fn id(&self) -> BlockId {
        self.id
    }

    /// Gives it new terms and a new time limit, unless the block has left.
    pub fn renew(&self, terms: Terms) {
        if let Some(stay) = self.stay {
            self.cache.latch_block(self.id, |shard| shard.bucket.renew_stay(self.id, stay, terms));
        }
    }

    /// Whether another node is waiting for the block.
    pub fn is_wanted(&self) -> bool {
        self.stay.is_some()
            && self.cache.latch_block(self.id, |shard| shard.bucket.is_wanted(self.id))
    }

    /// Pins the block if it is still here, waiting only for another thread's pin.
    pub async fn write(&self) -> Option<BlockMut> {
        self.cache.resume(self.id).await
    }
}

impl Drop for Linger {
    fn drop(&mut self) {
        if let Some(stay) = self.stay {
            self.cache.latch_block(self.id, |shard| shard.bucket.stop_lingering(self.id, stay));
        }
    }
}

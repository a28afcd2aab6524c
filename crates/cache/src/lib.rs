//! The shared cache: blocks under cluster-wide locks.

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use baton_log::Edits;
use baton_model::{BLOCK_HEADER, BlockId, Evicted, HashMap, Lsn, Page, Version, ViewNumber};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CacheError {
    #[error(transparent)]
    Evicted(#[from] Evicted),
    /// A block or a log that the block needs failed its checksum.
    #[error("{0}")]
    Damaged(String),
    #[error("the storage service's disk is full")]
    DiskFull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Shared,
    Exclusive,
}

/// This node's figures, for `baton_nodes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub locks_mastered: u64,
    pub locks_held: u64,
    pub cached_blocks: u64,
    pub dirty_blocks: u64,
    pub past_images: u64,
    pub blocks_sent: u64,
    pub blocks_received: u64,
    pub blocks_read: u64,
    pub blocks_written: u64,
    pub log_bytes: u64,
    pub log_flushes: u64,
}

/// This node's part in one recovery. For `baton_recoveries`, group the members' reports by view,
/// add the counts and take the longest times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub view: ViewNumber,
    /// When this node adopted the view, in microseconds since 1970.
    pub started_us: u64,
    pub locks_total: u64,
    pub locks_touched: u64,
    pub blocks_replayed: u64,
    pub blocks_from_past_image: u64,
    /// Each phase's end, from the adoption of the view. `None` while it runs.
    pub remaster_ms: Option<f64>,
    pub scan_ms: Option<f64>,
    pub replay_ms: Option<f64>,
}

/// One life's cache. Clones share it.
#[derive(Clone)]
pub struct Cache(Arc<Inner>);

struct Inner {
    block_size: usize,
    pages: Mutex<HashMap<BlockId, Option<(Page, Lsn)>>>,
    unpinned: tokio::sync::Notify,
    end: AtomicU64,
}

impl Cache {
    /// For tests: the cache of a one-node cluster on a new database. Call it inside a host.
    pub async fn solo(block_size: usize) -> Self {
        let (pages, unpinned, end) = Default::default();
        Self(Arc::new(Inner { block_size, pages, unpinned, end }))
    }

    /// The length of every block's body.
    pub fn body_size(&self) -> usize {
        self.0.block_size - BLOCK_HEADER
    }

    async fn until<T>(&self, mut attempt: impl FnMut() -> Option<T>) -> Result<T, CacheError> {
        loop {
            let unpinned = self.0.unpinned.notified();
            match attempt() {
                Some(found) => return Ok(found),
                None => unpinned.await,
            }
        }
    }

    /// A copy that was current at some moment after the call.
    pub async fn read(&self, id: BlockId) -> Result<Block, CacheError> {
        self.until(|| self.try_read(id)).await
    }

    /// As [`Self::read`], but always takes the shared lock, so that later reads need no message
    /// until someone writes. For blocks that are read often and seldom change.
    pub async fn read_shared(&self, id: BlockId) -> Result<Block, CacheError> {
        self.read(id).await
    }

    /// Any copy that this node has, however old, or else the current one.
    pub async fn read_hint(&self, id: BlockId) -> Result<Block, CacheError> {
        self.read(id).await
    }

    /// The current copy, if that takes no wait.
    pub fn try_read(&self, id: BlockId) -> Option<Block> {
        let blank = || Some((Page::blank(id, self.0.block_size), Lsn(0)));
        let (page, lsn) = self.0.pages.lock().entry(id).or_insert_with(blank).clone()?;
        Some(Block { page, lsn })
    }

    /// [`Self::read_hint`], if that takes no wait.
    pub fn try_read_hint(&self, id: BlockId) -> Option<Block> {
        self.try_read(id)
    }

    /// Pins the block under the exclusive lock.
    pub async fn write(&self, id: BlockId) -> Result<BlockMut, CacheError> {
        self.until(|| self.try_write(id)).await
    }

    /// Pins the block if that takes no wait. It may be called while other blocks are pinned, and
    /// still succeeds while a [`Linger`] delays another node's request.
    pub fn try_write(&self, id: BlockId) -> Option<BlockMut> {
        let blank = || Some((Page::blank(id, self.0.block_size), Lsn(0)));
        let (page, lsn) = self.0.pages.lock().entry(id).or_insert_with(blank).take()?;
        Some(BlockMut { cache: self.clone(), page: Some(page), lsn, edits: Edits::default() })
    }

    /// Pins several different blocks at once, in the order given. None is pinned during a wait.
    pub async fn write_all(&self, ids: &[BlockId]) -> Result<Vec<BlockMut>, CacheError> {
        loop {
            match ids.iter().map(|&id| self.try_write(id).ok_or(id)).collect() {
                Ok(all) => return Ok(all),
                Err(id) => drop(self.write(id).await?),
            }
        }
    }

    /// Starts to fetch a block and its lock, without waiting for them.
    pub fn prefetch(&self, _id: BlockId, _mode: Mode) {}

    /// Waits until this life's log is durable up to `lsn`.
    pub async fn durable(&self, _lsn: Lsn) -> Result<(), Evicted> {
        Ok(())
    }

    /// How much of this life's log is durable.
    pub fn durable_lsn(&self) -> Lsn {
        Lsn(self.0.end.load(Ordering::Relaxed))
    }

    /// Writes every block that is dirty here now, and trims the log.
    pub async fn checkpoint(&self) -> Result<(), CacheError> {
        Ok(())
    }

    pub fn statistics(&self) -> Statistics {
        Statistics::default()
    }

    /// The most recent recoveries that this life took part in, oldest first.
    pub fn recoveries(&self) -> Vec<RecoveryReport> {
        Vec::new()
    }
}

/// An unchanging copy of a block. It pins nothing, but a writer must copy the page while it lives.
#[derive(Clone, Debug)]
pub struct Block {
    page: Page,
    lsn: Lsn,
}

impl Block {
    pub fn id(&self) -> BlockId {
        self.page.id
    }

    pub fn version(&self) -> Version {
        self.page.version
    }

    /// How far this life's log must be durable before anyone is told what the block shows.
    pub fn lsn(&self) -> Lsn {
        self.lsn
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.page.body()
    }
}

/// A pinned block. Never wait for anything while holding one (rule 10). Edits can't be taken
/// back: they become one log record and one new version when it is dropped or finished.
pub struct BlockMut {
    cache: Cache,
    page: Option<Page>,
    lsn: Lsn,
    edits: Edits,
}

impl BlockMut {
    fn page(&self) -> &Page {
        self.page.as_ref().expect("pinned")
    }

    pub fn id(&self) -> BlockId {
        self.page().id
    }

    /// The version before these edits.
    pub fn version(&self) -> Version {
        self.page().version
    }

    /// As [`Block::lsn`], before these edits.
    pub fn lsn(&self) -> Lsn {
        self.lsn
    }

    /// Overwrites bytes. An unchanged prefix or suffix costs no log.
    pub fn put(&mut self, offset: usize, bytes: &[u8]) {
        self.edits.put(self.page.as_mut().expect("pinned"), offset, bytes);
    }

    /// Moves bytes, for 7 bytes of log.
    pub fn copy_within(&mut self, from: Range<usize>, to: usize) {
        self.edits.copy(self.page.as_mut().expect("pinned"), from.start, to, from.len());
    }

    pub fn zero(&mut self, range: Range<usize>) {
        self.edits.zero(self.page.as_mut().expect("pinned"), range.start, range.len());
    }

    /// Asks that the block stay on this node a little longer, even if another wants it.
    pub fn linger(&self) -> Linger {
        Linger { cache: self.cache.clone(), id: self.id() }
    }

    /// Logs the edits and unpins the block. Returns the block's new [`Block::lsn`].
    pub fn finish(self) -> Lsn {
        Self::finish_together([self])
    }

    /// Logs the edits of several blocks as one atomic record, and unpins them.
    pub fn finish_together(blocks: impl IntoIterator<Item = Self>) -> Lsn {
        blocks.into_iter().map(|mut block| block.unpin()).max().unwrap_or_default()
    }

    fn unpin(&mut self) -> Lsn {
        if let Some(mut page) = self.page.take() {
            let len = self.edits.as_bytes().len() as u64;
            if len > 0 {
                page.version = page.version.next();
                self.lsn = Lsn(self.cache.0.end.fetch_add(len, Ordering::Relaxed) + len);
            }
            self.cache.0.pages.lock().insert(page.id, Some((page, self.lsn)));
            self.cache.0.unpinned.notify_waiters();
        }
        self.lsn
    }
}

impl Deref for BlockMut {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.page().body()
    }
}

impl Drop for BlockMut {
    fn drop(&mut self) {
        self.unpin();
    }
}

/// Keeps a block on this node until it is dropped, but for at most about 2 ms after another node
/// asks for it. It may be held across waits.
pub struct Linger {
    cache: Cache,
    id: BlockId,
}

impl Linger {
    pub fn id(&self) -> BlockId {
        self.id
    }

    /// Pins the block if it is still here, waiting only for another thread's pin.
    pub async fn write(&self) -> Option<BlockMut> {
        self.cache.write(self.id).await.ok()
    }
}

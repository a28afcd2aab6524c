//! The stored blocks: reading, checking, and the queue of writes.
//!
//! The files bypass the page cache, because a log sync would wait behind its dirty pages. The
//! server keeps a cache of its own instead.

mod changes;
mod files;
mod memory;
mod ranges;
mod reader;
mod staging;
mod writer;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use baton_model::{BLOCK_HEADER, BlockId, DamagedBlock, LifeId, Page, Version};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::clients::Replier;
use super::control::Record;
use super::health::Health;
use super::service::Fence;
use super::{ServerConfig, ServerError};
use crate::Error;
use crate::protocol::Scan;
use changes::{ChangeList, Written};
pub use files::BlockFiles;
use memory::Memory;
use reader::Reader;
use staging::Staging;
use writer::Staged;

/// Past this many queued requests, the server stops reading writes.
const MAX_QUEUED_WRITES: usize = 256;
/// How many damaged blocks wait for one repair. Any more are found again later.
const MAX_DAMAGED: usize = 4096;
/// The list of writes has a place for each this many bytes of a journal segment.
const SEGMENT_BYTES_PER_CHANGE: u64 = 512;

pub struct Blocks {
    files: Arc<BlockFiles>,
    staging: Staging,
    staged: Mutex<Staged>,
    /// Kept only if there are other mirrors to read it.
    changes: Option<ChangeList>,
    /// The last batch that is in place and listed.
    placed: AtomicU64,
    damaged: Mutex<BTreeSet<BlockId>>,
    damage_found: Notify,
    fence: Fence,
    health: Arc<Health>,
    memory: Mutex<Memory>,
    reader: Arc<Reader>,
    writes: Mutex<Writes>,
    /// Wake the thread that stages, and the one that places.
    work: Notify,
    staged_more: Notify,
    /// Wakes those who wait for a batch to be staged or placed, or for room in a queue.
    changed: Notify,
}

#[derive(Default)]
struct Writes {
    queue: VecDeque<Write>,
    /// The lives with blocks in the batch that is being staged.
    staging: Vec<LifeId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Author {
    Life(LifeId),
    /// This mirror, with another's page.
    Copy,
    /// This mirror, with a page that is at least as new as the damaged one was.
    Repair,
}

struct Write {
    author: Author,
    pages: Vec<Page>,
    replier: Replier,
}

impl Blocks {
    /// Blocks on the disk.
    pub fn open(
        config: &ServerConfig,
        record: &Record,
        fence: &Fence,
        health: &Arc<Health>,
    ) -> Result<Self, ServerError> {
        let files =
            BlockFiles::open(config.dir.join("blocks"), record.block_size, record.block_files)?;
        let (staging, batches) = Staging::open(config.dir.join("staging"), record)?;
        health.blocks.store(batches.last().map_or(0, |batch| batch.number), SeqCst);
        let mut memory = Memory::new(config.cache_bytes / record.block_size);
        batches.iter().for_each(|batch| memory.staged(&batch.pages));
        let places = record.segment_size / SEGMENT_BYTES_PER_CHANGE;
        let changes =
            config.is_mirrored().then(|| ChangeList::open(config.dir.join("changes"), places));
        let files = Arc::new(files);
        Ok(Self {
            reader: Reader::new(files.clone()),
            files,
            staging,
            staged: Mutex::new(Staged { batches, repliers: Vec::new() }),
            changes: changes.transpose()?,
            placed: AtomicU64::new(0),
            damaged: Mutex::default(),
            damage_found: Notify::new(),
            fence: fence.clone(),
            health: health.clone(),
            memory: Mutex::new(memory),
            writes: Mutex::default(),
            work: Notify::new(),
            staged_more: Notify::new(),
            changed: Notify::new(),
        })
    }

    pub fn block_size(&self) -> usize {
        self.files.block_size
    }

    pub fn file_count(&self) -> usize {
        self.files.count()
    }

    pub fn disk_use(&self) -> u64 {
        self.files.span_below(BlockId(u64::MAX)) * self.block_size() as u64
    }

    pub fn fits(&self, page: &Page) -> bool {
        page.body().len() + BLOCK_HEADER == self.block_size() && page.id.0 < u64::MAX
    }

    /// The block, if it can be had without the disk.
    pub fn remembered(&self, id: BlockId) -> Option<Page> {
        let mut memory = self.memory.lock();
        if let Some(page) = memory.page(id) {
            return Some(page);
        }
        let is_blank = memory.version(id) == Some(Version(0)) || !self.files.may_hold(id);
        drop(memory);
        is_blank.then(|| Page::blank(id, self.block_size()))
    }

    pub async fn room_to_read(&self) {
        self.reader.room().await;
    }

    pub async fn read(&self, id: BlockId) -> Result<Page, Error> {
        match self.remembered(id) {
            Some(page) => Ok(page),
            None => self.read_place(id).await,
        }
    }

    /// Reads a block from disk, unless a write of it gets in the way.
    async fn read_place(&self, id: BlockId) -> Result<Page, Error> {
        self.memory.lock().begin_read(id);
        let read = self.reader.read(id).await;
        let mut memory = self.memory.lock();
        if let Some(newer) = memory.end_read(id) {
            baton_host::rare!("storage-read-overtaken");
            return Ok(newer);
        }
        let checked = read.and_then(|page| match memory.version(id) {
            Some(known) if known != page.version => {
                let cause = format!("the disk holds version {}, not {known}", page.version);
                Err(DamagedBlock { block: id, cause }.into())
            }
            _ => Ok(page),
        });
        checked.inspect(|page| memory.remember(page)).inspect_err(|error| {
            if self.note_damage(id) {
                tracing::error!(block = %id, %error, "a block is damaged");
            }
        })
    }

    /// Lists a block for repair, and says whether that is news.
    pub fn note_damage(&self, id: BlockId) -> bool {
        let mut damaged = self.damaged.lock();
        self.damage_found.notify_waiters();
        damaged.len() < MAX_DAMAGED && damaged.insert(id)
    }

    pub async fn until_damaged(&self) {
        baton_host::until_true(&self.damage_found, || !self.damaged.lock().is_empty()).await;
    }

    pub fn take_damaged(&self) -> Vec<BlockId> {
        std::mem::take(&mut *self.damaged.lock()).into_iter().collect()
    }

    /// The versions, if they can all be had without the disk.
    pub fn remembered_versions(&self, ids: &[BlockId]) -> Option<Vec<Version>> {
        ids.iter().map(|&id| self.remembered_version(id)).collect()
    }

    fn remembered_version(&self, id: BlockId) -> Option<Version> {
        let mut memory = self.memory.lock();
        memory.version(id).or_else(|| (!self.files.may_hold(id)).then_some(Version(0)))
    }

    pub async fn versions(&self, ids: &[BlockId]) -> Vec<Result<Version, Error>> {
        let version = async |&id: &BlockId| match self.remembered_version(id) {
            Some(version) => Ok(version),
            None => self.read(id).await.map(|page| page.version),
        };
        futures::future::join_all(ids.iter().map(version)).await
    }

    /// Queues a write, and has it answered once it is durable.
    pub async fn write(&self, author: Author, pages: Vec<Page>, replier: Replier) {
        let mut writes = baton_host::until(&self.changed, || {
            Some(self.writes.lock()).filter(|writes| writes.queue.len() < MAX_QUEUED_WRITES)
        })
        .await;
        if self.allows(author) {
            writes.queue.push_back(Write { author, pages, replier });
            self.work.notify_one();
        }
    }

    /// Writes pages for this server itself.
    pub async fn store(&self, author: Author, pages: Vec<Page>) -> Result<(), Error> {
        let (done, result) = oneshot::channel();
        self.write(author, pages, Replier::Own(done)).await;
        result.await.expect("only a life's write is dropped").map(drop)
    }

    fn allows(&self, author: Author) -> bool {
        match author {
            Author::Life(life) => self.fence.read().serves(life),
            Author::Copy | Author::Repair => true,
        }
    }

    /// Drops the queued writes of the lives that are sealed or fenced (rule 1).
    pub fn drop_fenced(&self) {
        self.writes.lock().queue.retain(|write| self.allows(write.author));
        self.changed.notify_waiters();
    }

    /// Waits for any of their writes in the batch that is being staged.
    pub async fn fenced_writes_ended(&self) {
        baton_host::until_true(&self.changed, || {
            let waits =
                self.writes.lock().staging.iter().any(|&life| !self.allows(Author::Life(life)));
            if waits {
                baton_host::rare!("storage-fence-waits-for-blocks");
            }
            !waits
        })
        .await;
    }

    /// Waits until every block that has been reported is in place, and returns the last batch.
    pub async fn all_placed(&self) -> u64 {
        let staged = self.health.blocks.load(SeqCst);
        let placed = || Some(self.placed.load(SeqCst)).filter(|&placed| placed >= staged);
        baton_host::until(&self.changed, placed).await
    }

    /// The writes of some batches after `known`, and the last of those, if they are still listed.
    pub async fn written_after(&self, known: u64, newest: u64) -> Option<(u64, Written)> {
        if known == newest {
            return Some((known, Written::new()));
        }
        let changes = self.changes.clone()?;
        baton_host::blocking(move || changes.after(known, newest)).await
    }

    /// Reads and checks up to `limit` places, from `from` on.
    pub async fn scan(&self, from: BlockId, limit: u64) -> Result<Option<Scan>, Error> {
        let files = self.files.clone();
        let run = baton_host::blocking(move || files.next_run(from, limit)).await;
        let run = run.map_err(|error| Error::ReadFailed(error.to_string()))?;
        let Some((first, count)) = run else { return Ok(None) };
        let found = self.read_run(first, count).await?.into_iter();
        let found = found.map(|(id, page)| (id, page.map(|page| page.version))).collect();
        let id = BlockId(first.0 + count);
        let all = self.files.span_below(BlockId(u64::MAX)) + 1;
        let percent = (100 * self.files.span_below(id).min(all - 1) / all) as u8;
        Ok(Some(Scan { found, next: id, percent }))
    }
}

//! The stored blocks: reading, checking, and the queue of writes.
//!
//! The files bypass the page cache, because a log sync would wait behind its dirty pages. The
//! server keeps a cache of its own instead.

mod changes;
mod damage;
mod disk_threads;
mod extents;
mod files;
mod locate;
mod memory;
mod places;
mod ranges;
mod restart;
mod room;
mod settings;
mod staging;
mod table;
mod writer;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_host::{planted, rare};
use baton_model::{BLOCK_HEADER, BlockId, DamagedBlock, LifeId, Page, Version};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::ServerError;
use super::clients::Replier;
use super::file::{list_numbered, numbered, remove_if_present, sync_folder};
use super::health::Health;
use crate::{Error, MAX_WRITE};
use changes::{Change, Written};
use damage::Damage;
use disk_threads::DiskThreads;
pub use files::{BlockFiles, FEW_OPEN_FILES};
use memory::Memory;
pub use settings::{Authority, Basis, Layout, Settings, Versions};
use staging::{Batch, MAX_BATCH, Staging};
use table::UNKNOWN;
pub use table::{FirstTable, Root, Table, Tally};
use writer::Staged;

/// Past this many queued requests, the server stops reading writes.
const MAX_QUEUED_WRITES: usize = 256;

pub struct Blocks {
    files: Arc<BlockFiles>,
    staging: Staging,
    staged: Mutex<Staged>,
    table: Arc<Table>,
    /// What the slots held at start-up, which the list of writes may lack.
    unlisted: Vec<Change>,
    /// The last batch that is in place and listed.
    placed: AtomicU64,
    pub damage: Damage,
    /// That of the last batch that the slots held at start-up.
    pub found_basis: Option<Basis>,
    authority: Arc<dyn Authority>,
    health: Arc<Health>,
    memory: Mutex<Memory>,
    readers: DiskThreads,
    placers: DiskThreads,
    /// Past this many queued pages, the server stops reading writes.
    most_queued: usize,
    batch_spacing: Duration,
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

impl Writes {
    fn has_room(&self, most_pages: usize) -> bool {
        let pages = || self.queue.iter().map(|write| write.pages.len()).sum::<usize>();
        self.queue.len() < MAX_QUEUED_WRITES && pages() < most_pages
    }

    /// Whether a wait would add nothing to the next batch, or hold up a node or a mirror that has a backlog.
    fn are_due(&self) -> bool {
        let trickles =
            |it: &Write| matches!(it.author, Author::Life(_)) && it.pages.len() < MAX_WRITE;
        !(self.has_room(MAX_BATCH) && self.queue.iter().all(trickles))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Author {
    Life(LifeId),
    /// This server, with a page that was stored here or on another mirror.
    Copy,
    /// This mirror, with a page that is at least as new as any that it confirmed, though perhaps
    /// older than the damaged one.
    Repair,
}

struct Write {
    author: Author,
    pages: Vec<Page>,
    /// Blocks that are to be forgotten.
    freed: Vec<Range<BlockId>>,
    replier: Replier,
}

impl Blocks {
    /// Call it once the journal has been read. Blocks on the disk.
    pub fn open(
        settings: &Settings,
        authority: Arc<dyn Authority>,
        health: &Arc<Health>,
    ) -> Result<Self, ServerError> {
        let Settings { dir, layout, .. } = settings;
        let files =
            BlockFiles::open(dir, layout.block_size, layout.extent_size, settings.block_files)?
                .keeping_open(settings.open_files);
        let (staging, found) = Staging::open(dir.join(staging::FILE), layout)?;
        // A block would otherwise show part of a transaction whose log is gone.
        let is_ahead = |batch: &Batch| batch.follows > health.journal.load(SeqCst);
        if found.batches.values().any(is_ahead) && !planted!("blocks-may-be-ahead-of-the-journal") {
            let cause = "it has been rolled back, and is older than the blocks";
            return Err(ServerError::damaged(&dir.join("journal"), cause));
        }
        let table = match settings.versions {
            Versions::Saved(root) => restart::recover(dir, root, &files, &staging.changes, &found)?,
            Versions::ToBeMade(recorded) => restart::migrate(dir, recorded, &files, &found)?,
        };
        let found_basis =
            found.batches.get(&table.root().tally.batch).and_then(|it| it.basis.clone());
        let number = table.root().tally.batch;
        health.blocks.store(number, SeqCst);
        let unlisted = found.batches.values().filter(|batch| batch.number + layout.slots > number);
        let unlisted = unlisted.filter_map(Batch::change).collect();
        // Writing any other page in its place could take that block back.
        let mut pages = Vec::from_iter(found.batches.into_values().flat_map(|batch| batch.pages));
        pages.retain(|page| {
            page.version == table.version(page.id) && !planted!("rule-3-no-torn-block-repair")
        });
        locate::check_places(&table, &files, &pages)?;
        let mut memory = Memory::new(settings.cache_bytes, layout.block_size);
        memory.make_room_for(table.size());
        memory.staged(&pages);
        let batches = vec![Batch { number, pages, ..Batch::default() }];
        Ok(Self {
            readers: DiskThreads::default(),
            placers: DiskThreads::default(),
            most_queued: (settings.queued_bytes / layout.block_size).max(2 * MAX_BATCH),
            batch_spacing: settings.batch_spacing,
            files: Arc::new(files),
            staging,
            staged: Mutex::new(Staged { batches, repliers: Vec::new() }),
            table: Arc::new(table),
            unlisted,
            placed: AtomicU64::new(0),
            damage: Damage::default(),
            found_basis,
            authority,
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

    /// For the control record.
    pub fn root(&self) -> Root {
        self.table.root()
    }

    pub fn disk_use(&self) -> u64 {
        self.files.span() * self.block_size() as u64
    }

    pub fn fits(&self, page: &Page) -> bool {
        page.body().len() + BLOCK_HEADER == self.block_size()
            && page.id.0 < u64::MAX
            && page.version != UNKNOWN
    }

    /// The block, if it can be had without the disk.
    pub fn remembered(&self, id: BlockId) -> Option<Page> {
        let mut memory = self.memory.lock();
        if let Some(page) = memory.page(id).filter(|page| !page.is_lost()) {
            return Some(page);
        }
        let is_blank = self.table.version(id) == Version(0);
        drop(memory);
        is_blank.then(|| Page::blank(id, self.block_size()))
    }

    pub async fn room_to_read(&self) {
        self.readers.room().await;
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
        let read = self.read_one(id).await;
        let unrecorded = {
            // Batches reach the table under this lock, so none can come between the two checks.
            let mut memory = self.memory.lock();
            if let Some(newer) = memory.end_read(id) {
                rare!("storage-read-overtaken");
                return refuse_lost(newer);
            }
            let recorded = self.recorded(id)?;
            if recorded == Version(0) {
                rare!("storage-read-meets-a-freed-block");
                return Ok(Page::blank(id, self.block_size()));
            }
            let page = read.and_then(|page| refuse_older(page, recorded)).and_then(refuse_lost);
            let page = page.inspect_err(|error| self.note_damage(id, error))?;
            if page.version <= recorded {
                self.damage.relied_on(id);
                memory.remember(&page);
                return Ok(page);
            }
            page
        };
        // The disk lost the last batches from the staging file, and kept them in place. Rule 2 must
        // know of this version before anyone else does.
        rare!("storage-block-newer-than-recorded");
        self.store(Author::Copy, vec![unrecorded.clone()]).await.map(|()| unrecorded)
    }

    async fn read_one(&self, id: BlockId) -> Result<Page, Error> {
        let stored = match self.files.read_unaided(id).await {
            Some(stored) => stored,
            None => {
                let files = self.files.clone();
                let read = self.readers.run(move || files.read(id, 1)).await;
                read.map_err(|error| Error::ReadFailed(error.to_string()))?.remove(0)
            }
        };
        Ok(stored?.unwrap_or_else(|| Page::blank(id, self.block_size())))
    }

    fn note_damage(&self, id: BlockId, error: &Error) {
        if self.damage.note(id) {
            tracing::error!(block = %id, %error, "a block is damaged");
        }
    }

    /// What a client is told of a block's version.
    pub fn version(&self, id: BlockId) -> Result<Version, Error> {
        if self.damage.is_repairing(id) {
            return Err(DamagedBlock { block: id, cause: "it awaits repair".to_owned() }.into());
        }
        self.recorded(id)
    }

    /// The version that was last stored, whether or not the disk still has it.
    pub fn recorded(&self, id: BlockId) -> Result<Version, Error> {
        let version = self.table.version(id);
        if version != UNKNOWN {
            return Ok(version);
        }
        let cause = "it could not be read when the folder was upgraded".to_owned();
        Err(DamagedBlock { block: id, cause }.into())
            .inspect_err(|error| self.note_damage(id, error))
    }

    /// Queues a write, and has it answered once it is durable.
    pub async fn write(&self, author: Author, pages: Vec<Page>, replier: Replier) {
        self.queue(Write { author, pages, freed: Vec::new(), replier }).await;
    }

    async fn queue(&self, write: Write) {
        let mut writes = baton_host::until(&self.changed, || {
            Some(self.writes.lock()).filter(|writes| writes.has_room(self.most_queued))
        })
        .await;
        if self.allows(write.author) {
            writes.queue.push_back(write);
            self.work.notify_one();
        }
    }

    /// Writes pages for this server itself.
    pub async fn store(&self, author: Author, pages: Vec<Page>) -> Result<(), Error> {
        self.carry_out(|replier| Write { author, pages, freed: Vec::new(), replier }).await
    }

    async fn carry_out(&self, write: impl FnOnce(Replier) -> Write) -> Result<(), Error> {
        let (done, result) = oneshot::channel();
        self.queue(write(Replier::Own(done))).await;
        match result.await {
            Ok(result) => result.map(drop),
            // The process is ending.
            Err(_) => std::future::pending().await,
        }
    }

    fn allows(&self, author: Author) -> bool {
        match author {
            Author::Life(life) => self.authority.serves(life),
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

    /// The last batch that the table has.
    pub fn last_staged(&self) -> u64 {
        self.table.root().tally.batch
    }

    pub async fn until_staged(&self, batch: u64) {
        baton_host::until_true(&self.changed, || self.health.blocks.load(SeqCst) >= batch).await;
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
        let changes = self.staging.changes.clone();
        baton_host::blocking(move || changes.after(known, newest)).await
    }
}

/// Removes all files that hold or describe blocks, durably. Blocks.
pub fn remove_block_files(dir: &std::path::Path) -> Result<(), ServerError> {
    let folder = dir.join("blocks");
    let paths = list_numbered(&folder)?.into_iter().map(|number| numbered(&folder, number));
    paths
        .chain([places::FILE, table::FILE, staging::FILE].map(|name| dir.join(name)))
        .try_for_each(|path| remove_if_present(&path))?;
    sync_folder(&folder).and_then(|()| sync_folder(dir))
}

fn refuse_older(page: Page, recorded: Version) -> Result<Page, Error> {
    let cause = match page.version {
        found if found >= recorded || planted!("blocks-lost-write-served") => return Ok(page),
        Version(0) => format!("the disk holds zeros in place of version {recorded}"),
        found => format!("the disk holds version {found} in place of {recorded}"),
    };
    Err(DamagedBlock { block: page.id, cause }.into())
}

fn refuse_lost(page: Page) -> Result<Page, Error> {
    let cause = || format!("the contents of its version {} are lost", page.version);
    if page.is_lost() {
        Err(DamagedBlock { block: page.id, cause: cause() }.into())
    } else {
        Ok(page)
    }
}

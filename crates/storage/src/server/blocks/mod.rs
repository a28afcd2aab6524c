//! The stored blocks: reading, checking, and the queue of writes.
//!
//! The files bypass the page cache, because a log sync would wait behind its dirty pages. The
//! server keeps a cache of its own instead.

mod files;
mod memory;
mod writer;

use std::collections::VecDeque;
use std::sync::Arc;

use baton_model::{BLOCK_HEADER, BlockId, DamagedBlock, LifeId, Page, Version, View};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::clients::Replier;
use super::control::Record;
use super::health::Health;
use super::{ServerConfig, ServerError, is_fenced};
use crate::{Error, Verification};
use files::BlockFiles;
use memory::Memory;
use writer::Staging;

/// Past this many queued requests, the server stops reading writes.
const MAX_QUEUED_WRITES: usize = 256;
/// Past this many reads of the disk, waiting or under way, the server stops reading requests.
const MAX_QUEUED_READS: usize = 1024;
const READING_THREADS: usize = 16;
/// How many blocks one step of a verification reads.
const VERIFY_STEP: u64 = 512;

pub struct Blocks {
    files: Arc<BlockFiles>,
    staging: Staging,
    health: Arc<Health>,
    memory: Mutex<Memory>,
    disk_reads: Semaphore,
    writes: Mutex<Writes>,
    /// Wakes the writer.
    work: Notify,
    /// Wakes those who wait for a batch to be staged, or for room in a queue.
    changed: Notify,
}

struct Writes {
    view: Arc<View>,
    queue: VecDeque<Write>,
    /// The lives with blocks in the batch that is being staged.
    staging: Vec<LifeId>,
}

struct Write {
    life: LifeId,
    pages: Vec<Page>,
    replier: Replier,
}

impl Blocks {
    /// Blocks on the disk.
    pub fn open(
        config: &ServerConfig,
        record: &Record,
        run: u32,
        health: &Arc<Health>,
    ) -> Result<Self, ServerError> {
        let files =
            BlockFiles::open(config.dir.join("blocks"), record.block_size, record.block_files)?;
        let staging = Staging::open(config.dir.join("staging"), record, run, health)?;
        let mut memory = Memory::new(config.cache_bytes / record.block_size);
        memory.staged(&staging.found.lock());
        let writes =
            Writes { view: record.view.clone(), queue: VecDeque::new(), staging: Vec::new() };
        Ok(Self {
            files: Arc::new(files),
            staging,
            health: health.clone(),
            memory: Mutex::new(memory),
            disk_reads: Semaphore::new(READING_THREADS),
            writes: Mutex::new(writes),
            work: Notify::new(),
            changed: Notify::new(),
        })
    }

    pub fn block_size(&self) -> usize {
        self.files.block_size
    }

    pub fn file_count(&self) -> usize {
        self.files.count()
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
        if self.memory.lock().reads_under_way() >= MAX_QUEUED_READS {
            drop(self.disk_reads.acquire().await);
        }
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
        let turn = self.disk_reads.acquire().await;
        let files = self.files.clone();
        let read = baton_host::blocking(move || {
            let stored = files.read(id, 1)?.remove(0)?;
            Ok::<_, Error>(stored.unwrap_or_else(|| Page::blank(id, files.block_size)))
        })
        .await;
        drop(turn);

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
        checked
            .inspect(|page| memory.remember(page))
            .inspect_err(|error| tracing::error!("{error}"))
    }

    pub async fn versions(&self, ids: &[BlockId]) -> Vec<Result<Version, Error>> {
        let version = async |&id: &BlockId| {
            let known = {
                let mut memory = self.memory.lock();
                memory.version(id).or_else(|| (!self.files.may_hold(id)).then_some(Version(0)))
            };
            match known {
                Some(version) => Ok(version),
                None => self.read(id).await.map(|page| page.version),
            }
        };
        futures::future::join_all(ids.iter().map(version)).await
    }

    /// Queues a write, and has it answered once it is durable.
    pub async fn write(&self, life: LifeId, pages: Vec<Page>, replier: Replier) {
        let mut writes = baton_host::until(&self.changed, || {
            Some(self.writes.lock()).filter(|writes| writes.queue.len() < MAX_QUEUED_WRITES)
        })
        .await;
        if !is_fenced(&writes.view, life) {
            writes.queue.push_back(Write { life, pages, replier });
            self.work.notify_one();
        }
    }

    /// Ends for good the writes of the lives that `view` leaves out (rule 1). Their queued writes
    /// are dropped, and any in the batch that is being staged are waited for.
    pub async fn fence(&self, view: &Arc<View>) {
        {
            let mut writes = self.writes.lock();
            writes.view = view.clone();
            writes.queue.retain(|write| !is_fenced(view, write.life));
        }
        self.changed.notify_waiters();
        baton_host::until(&self.changed, || {
            let waits = self.writes.lock().staging.iter().any(|&life| is_fenced(view, life));
            if waits {
                baton_host::rare!("storage-fence-waits-for-blocks");
            }
            (!waits).then_some(())
        })
        .await;
    }

    /// Checks the next few stored blocks from `from` on, and says where to go on from.
    pub async fn verify(&self, from: BlockId) -> Result<(Verification, Option<BlockId>), Error> {
        let files = self.files.clone();
        let run = baton_host::blocking(move || {
            let run = files.next_run(from, VERIFY_STEP);
            let run = run.map_err(|error| Error::ReadFailed(error.to_string()))?;
            run.map(|(first, count)| Ok::<_, Error>((first, files.read(first, count)?))).transpose()
        });
        let mut found = Verification::default();
        let Some((mut id, blocks)) = run.await? else { return Ok((found, None)) };
        for stored in blocks {
            found.blocks += u64::from(stored != Ok(None));
            let version = stored.map(|page| page.map_or(Version(0), |page| page.version));
            let known = self.memory.lock().version(id);
            // A write under way can look like damage, so a suspect is read again with care.
            if !version.is_ok_and(|version| known.is_none_or(|known| known == version))
                && let Err(error) = self.read_place(id).await
            {
                found.problems.push(error.to_string());
            }
            id = id.next();
        }
        Ok((found, Some(id)))
    }
}

//! Makes the folder of a new database that starts with given blocks, as a restore does.
//!
//! The folder is marked as unfinished until its control record is saved, and a server refuses it
//! meanwhile. It is that of a server on its own, which two empty mirrors can join.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_host::blocking;
use baton_host::disk::{self, ALIGNMENT};
use baton_model::{BlockId, Level, Levels, LifeId, Page, Timestamp, Version, View};
use futures::future::LocalBoxFuture;
use parking_lot::Mutex;

use super::ServerError;
use super::blocks::{BlockFiles, FirstTable, end_of_file};
use super::control::{ControlFiles, Record};
use super::file::{File, sync_folder};
use super::mirror::Place;
use crate::agreement::Decree;
use crate::seats::MAX_MIRRORS;

const UNFINISHED: &str = "restore-unfinished";
/// A file system of its own has this, and still counts as empty.
pub const LOST_AND_FOUND: &str = "lost+found";

type Written = Result<Vec<(BlockId, Version)>, ServerError>;

/// Its memory does not grow with the database.
pub struct Seed {
    folder: Arc<Folder>,
    /// The batches that are being made or written, in order.
    in_flight: VecDeque<LocalBoxFuture<'static, Written>>,
    max_in_flight: usize,
    blocks: u64,
}

impl Seed {
    /// Takes a folder that is empty or missing, or that holds what an unfinished restore left.
    pub async fn create(
        dir: PathBuf,
        block_size: usize,
        max_in_flight: usize,
    ) -> Result<Self, ServerError> {
        let folder = Arc::new(blocking(move || Folder::create(dir, block_size)).await?);
        Ok(Self { folder, in_flight: VecDeque::new(), max_in_flight, blocks: 0 })
    }

    /// Starts to make a batch of pages and write it, on another thread. The pages must be in order
    /// of ID, also from one batch to the next. An error may be an earlier batch's.
    pub async fn write(
        &mut self,
        make: impl FnOnce() -> Vec<Page> + Send + 'static,
    ) -> Result<(), ServerError> {
        self.wait_for_all_but(self.max_in_flight - 1).await?;
        let folder = self.folder.clone();
        self.in_flight.push_back(Box::pin(blocking(move || folder.write(&make()))));
        Ok(())
    }

    /// Frees the room of what was written, if it can. The folder stays marked as unfinished.
    pub async fn discard(self) {
        futures::future::join_all(self.in_flight).await;
        // The error that led here says more, and the folder is refused either way.
        let _ = blocking(move || remove_blocks(&self.folder.dir)).await;
    }

    /// Makes the database, in which all lives up to `last_life` are fenced and retired, and all
    /// timestamps below `clock` have been issued. Its blocks were written at `level` or below. Returns
    /// their number.
    pub async fn finish(
        mut self,
        last_life: LifeId,
        clock: Timestamp,
        level: Level,
    ) -> Result<u64, ServerError> {
        if let Err(error) = self.wait_for_all_but(0).await {
            self.discard().await;
            return Err(error);
        }
        let folder = self.folder;
        blocking(move || folder.finish(last_life, clock, level)).await.map(|()| self.blocks)
    }

    pub(super) fn refuse_unfinished(dir: &Path) -> Result<(), ServerError> {
        let names = disk::list(dir).map_err(ServerError::io(dir))?;
        let is_unfinished = names.iter().any(|name| name == UNFINISHED);
        if is_unfinished { Err(ServerError::Unfinished(dir.to_owned())) } else { Ok(()) }
    }

    async fn wait_for_all_but(&mut self, count: usize) -> Result<(), ServerError> {
        while self.in_flight.len() > count {
            let written = self.in_flight.pop_front().expect("a batch is in flight").await?;
            self.blocks += written.len() as u64;
            let folder = self.folder.clone();
            blocking(move || folder.table.lock().extend(&written)).await?;
        }
        Ok(())
    }
}

/// Every call blocks.
struct Folder {
    dir: PathBuf,
    files: BlockFiles,
    table: Mutex<FirstTable>,
    _lock: disk::File,
}

impl Folder {
    fn create(dir: PathBuf, block_size: usize) -> Result<Self, ServerError> {
        disk::create_dir_all(&dir).map_err(ServerError::io(&dir))?;
        let check = || {
            let mut names = disk::list(&dir).map_err(ServerError::io(&dir))?;
            names.retain(|name| ![LOST_AND_FOUND, super::file::LOCK].contains(&name.as_str()));
            let is_free = names.is_empty() || names.iter().any(|name| name == UNFINISHED);
            is_free.then_some(()).ok_or_else(|| ServerError::NotEmpty(dir.clone()))
        };
        check()?;
        let lock = super::file::lock_folder(&dir)?;
        check()?;
        File::open(dir.join(UNFINISHED), ALIGNMENT)?;
        sync_folder(&dir)?;
        remove_blocks(&dir)?;
        let files = BlockFiles::open(dir.join("blocks"), block_size, 0)?;
        let table = Mutex::new(FirstTable::create(&dir)?);
        Ok(Self { dir, files, table, _lock: lock })
    }

    /// Durably.
    fn write(&self, pages: &[Page]) -> Written {
        // Each life has a file of its own, so there may be more than can be open at once.
        for pages in pages.chunk_by(|a, b| end_of_file(a.id) == end_of_file(b.id)) {
            let extents = self.files.extents(pages)?;
            extents.iter().try_for_each(|extent| self.files.write(extent))?;
            extents[0].file.sync()?;
        }
        Ok(pages.iter().map(|page| (page.id, page.version)).collect())
    }

    fn finish(&self, last_life: LifeId, clock: Timestamp, level: Level) -> Result<(), ServerError> {
        let mut record = Record::new(self.files.block_size, super::SEGMENT_SIZE);
        let database = Some(baton_host::random_u64());
        record.place = Place { database, seat: Some(0), is_whole: true, ..Place::default() };
        let view = Arc::new(View { last_life, level, ..View::default() });
        record.acceptor.decree = Arc::new(Decree { number: 1, view, ..Decree::default() });
        record.ceiling = clock.0.div_ceil(MAX_MIRRORS as u64);
        record.block_files = self.files.count();
        record.versions = Some(self.table.lock().finish()?);
        ControlFiles::open(&self.dir, Levels::SUPPORTED)?.0.overwrite(&record.seal(0))?;
        let mark = self.dir.join(UNFINISHED);
        disk::remove(&mark).map_err(ServerError::io(&mark))?;
        sync_folder(&self.dir)
    }
}

fn remove_blocks(dir: &Path) -> Result<(), ServerError> {
    let folder = dir.join("blocks");
    for number in super::file::list_numbered(&folder)? {
        let path = super::file::numbered(&folder, number);
        disk::remove(&path).map_err(ServerError::io(&path))?;
    }
    sync_folder(&folder)
}

//! Makes the folder of a new database that starts with given blocks, as a restore does.
//!
//! The folder is marked as unfinished until its control record is saved, and a server refuses it
//! meanwhile. It is that of a server on its own, which two empty mirrors can join, or of a block server.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_host::blocking;
use baton_host::disk::{self, ALIGNMENT};
use baton_model::{BlockId, Level, LifeId, Page, Timestamp, Version, View};
use futures::future::LocalBoxFuture;
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use super::ServerError;
use super::blocks::{BlockFiles, FirstTable, remove_block_files};
use super::control::{ControlFiles, Record};
use super::file::{File, sync_folder};
use super::mirror::Place;
use super::slices::Identity;
use crate::agreement::Decree;
use crate::map::{FIRST_OF_THE_LIVES, Map, OF_THE_LIVES, SYSTEM_AREA, ServerId, SliceSet};
use crate::seats::MAX_MIRRORS;

const UNFINISHED: &str = "restore-unfinished";
/// A file system of its own has this, and still counts as empty.
pub const LOST_AND_FOUND: &str = "lost+found";
const GAPS_A_SYNC: usize = 1 << 16;

type Written = Result<Vec<(BlockId, Version)>, ServerError>;

/// Its memory grows by a bit at most for each block that is left out.
pub struct Seed {
    folder: Arc<Folder>,
    /// The batches that are being made or written, in order.
    in_flight: VecDeque<LocalBoxFuture<'static, Written>>,
    max_in_flight: usize,
    blocks: u64,
    /// The blocks that were passed over, and have yet to get room.
    left_out: RoaringTreemap,
    /// Each of the folder's blocks before this one is written, or left out.
    reached: BlockId,
    /// The same within the system area.
    system_reached: BlockId,
    /// Outside that area, no block from here on gets room unless it is written.
    room_ends: BlockId,
}

impl Seed {
    /// Takes a folder that is empty or missing, or that holds what an unfinished restore left.
    pub async fn create(
        dir: PathBuf,
        block_size: usize,
        max_in_flight: usize,
    ) -> Result<Self, ServerError> {
        Self::begin(dir, block_size, max_in_flight, None).await
    }

    /// The same for one server of a seeded map. It must be given all blocks of its slices, and is ended
    /// by [`Self::finish_block_server`].
    pub async fn of_block_server(
        dir: PathBuf,
        block_size: usize,
        max_in_flight: usize,
        map: &Map,
        server: ServerId,
    ) -> Result<Self, ServerError> {
        let identity = Identity { folder: map.server(server).folder, extent_size: map.extent_size };
        let slices = map.slices_where(|team| team.involves(server));
        Self::begin(dir, block_size, max_in_flight, Some((identity, slices))).await
    }

    async fn begin(
        dir: PathBuf,
        block_size: usize,
        max_in_flight: usize,
        server: Option<(Identity, SliceSet)>,
    ) -> Result<Self, ServerError> {
        let folder = Arc::new(blocking(move || Folder::create(dir, block_size, server)).await?);
        Ok(Self {
            folder,
            in_flight: VecDeque::new(),
            max_in_flight,
            blocks: 0,
            left_out: RoaringTreemap::new(),
            reached: BlockId(0),
            system_reached: SYSTEM_AREA,
            room_ends: FIRST_OF_THE_LIVES,
        })
    }

    /// Leaves the blocks that this map spreads to the block servers.
    pub(super) fn into_root_of(self, map: &Map) -> Self {
        Self { room_ends: map.extent_size.blocks_of(0).end, ..self }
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
        let _ = blocking(move || remove_block_files(&self.folder.dir)).await;
    }

    /// Makes the database, in which all lives up to `last_life` are fenced and retired, and all
    /// timestamps below `clock` have been issued. Its blocks were written at `level` or below. Returns
    /// their number.
    pub async fn finish(
        self,
        last_life: LifeId,
        clock: Timestamp,
        level: Level,
        map: Option<Arc<Map>>,
    ) -> Result<u64, ServerError> {
        self.end(move |folder| folder.finish(last_life, clock, level, map)).await
    }

    /// Returns the number of its blocks.
    pub async fn finish_block_server(self) -> Result<u64, ServerError> {
        self.end(Folder::finish_block_server).await
    }

    async fn end(
        mut self,
        finish: impl FnOnce(&Folder) -> Result<(), ServerError> + Send + 'static,
    ) -> Result<u64, ServerError> {
        if let Err(error) = self.flush(&RoaringTreemap::new()).await {
            self.discard().await;
            return Err(error);
        }
        let folder = self.folder;
        blocking(move || finish(&folder)).await.map(|()| self.blocks)
    }

    /// Marks a folder that [`Self::create`] would take as unfinished, and holds it until the returned
    /// file is closed. It blocks.
    pub fn mark(dir: &Path) -> Result<disk::File, ServerError> {
        disk::create_dir_all(dir).map_err(ServerError::io(dir))?;
        let check = || {
            let mut names = disk::list(dir).map_err(ServerError::io(dir))?;
            names.retain(|name| ![LOST_AND_FOUND, super::file::LOCK].contains(&name.as_str()));
            let is_free = names.is_empty() || names.iter().any(|name| name == UNFINISHED);
            is_free.then_some(()).ok_or_else(|| ServerError::NotEmpty(dir.to_owned()))
        };
        check()?;
        let lock = super::file::lock_folder(dir)?;
        check()?;
        File::open(dir.join(UNFINISHED), ALIGNMENT)?;
        sync_folder(dir).map(|()| lock)
    }

    pub fn refuse_unfinished(dir: &Path) -> Result<(), ServerError> {
        let names = disk::list(dir).map_err(ServerError::io(dir))?;
        let is_unfinished = names.iter().any(|name| name == UNFINISHED);
        if is_unfinished { Err(ServerError::Unfinished(dir.to_owned())) } else { Ok(()) }
    }

    async fn wait_for_all_but(&mut self, count: usize) -> Result<(), ServerError> {
        while self.in_flight.len() > count {
            let written = self.in_flight.pop_front().expect("a batch is in flight").await?;
            self.blocks += written.len() as u64;
            written.iter().for_each(|&(id, _)| self.pass(id));
            let folder = self.folder.clone();
            blocking(move || folder.table.lock().extend(&written)).await?;
        }
        Ok(())
    }

    /// The blocks between the last one written and `end` get room too. No more may be written below it.
    pub async fn reserve_below(&mut self, end: BlockId) -> Result<(), ServerError> {
        self.wait_for_all_but(0).await?;
        self.pass(end);
        Ok(())
    }

    /// Ends the writes, and gives room to the blocks that were left out, but for the `spared`. They are
    /// free, and nodes take it that a free block has its room.
    pub(super) async fn flush(&mut self, spared: &RoaringTreemap) -> Result<(), ServerError> {
        self.wait_for_all_but(0).await?;
        let (folder, left_out) = (self.folder.clone(), std::mem::take(&mut self.left_out) - spared);
        blocking(move || {
            let mut gaps: Vec<Range<BlockId>> = Vec::new();
            for id in left_out.into_iter().map(BlockId) {
                if let Some(last) = gaps.last_mut().filter(|last| last.end == id) {
                    last.end = id.next();
                    continue;
                } else if gaps.len() == GAPS_A_SYNC {
                    folder.reserve(&std::mem::take(&mut gaps))?;
                }
                gaps.push(id..id.next());
            }
            folder.reserve(&gaps)
        })
        .await
    }

    /// Moves past this block, and notes those that were left out before it.
    fn pass(&mut self, id: BlockId) {
        if OF_THE_LIVES.contains(&id) || baton_host::planted!("restored-free-blocks-have-no-room") {
            return;
        }
        let (reached, end) = match id < SYSTEM_AREA {
            true => (&mut self.reached, id.min(self.room_ends)),
            false => (&mut self.system_reached, id),
        };
        let start = std::mem::replace(reached, id.next());
        if start < end {
            self.left_out.insert_range(start.0..end.0);
        }
    }
}

/// Every call blocks.
struct Folder {
    dir: PathBuf,
    /// These two are set for a block server.
    identity: Option<Identity>,
    slices: Option<SliceSet>,
    files: BlockFiles,
    table: Mutex<FirstTable>,
    _lock: disk::File,
}

impl Folder {
    fn create(
        dir: PathBuf,
        block_size: usize,
        server: Option<(Identity, SliceSet)>,
    ) -> Result<Self, ServerError> {
        let (identity, slices) = server.unzip();
        let lock = Seed::mark(&dir)?;
        remove_block_files(&dir)?;
        let files = BlockFiles::open(&dir, block_size, identity.map(|it| it.extent_size), 0)?;
        let table = Mutex::new(FirstTable::create(&dir)?);
        Ok(Self { dir, identity, slices, files, table, _lock: lock })
    }

    /// Durably.
    fn write(&self, pages: &[Page]) -> Written {
        // Each life has a file of its own, so there may be more than can be open at once.
        for pages in pages.chunk_by(|a, b| self.files.end_of_run(a.id) > b.id) {
            let extents = self.files.extents(pages)?;
            extents.iter().try_for_each(|extent| self.files.write(extent))?;
            extents[0].file.sync()?;
        }
        Ok(pages.iter().map(|page| (page.id, page.version)).collect())
    }

    /// Durably, and only for those of the blocks that belong here.
    fn reserve(&self, gaps: &[Range<BlockId>]) -> Result<(), ServerError> {
        let belongs = |id| match (self.identity, &self.slices) {
            (Some(it), Some(slices)) => {
                it.extent_size.slice_of(id).is_some_and(|it| slices.contains(it))
            }
            _ => true,
        };
        self.files.allocate_durably(gaps, belongs)
    }

    fn finish(
        &self,
        last_life: LifeId,
        clock: Timestamp,
        level: Level,
        map: Option<Arc<Map>>,
    ) -> Result<(), ServerError> {
        let mut record = Record::new(self.files.block_size, super::SEGMENT_SIZE);
        let database = Some(baton_host::random_u64());
        record.place = Place { database, seat: Some(0), is_whole: true, ..Place::default() };
        let view = Arc::new(View { last_life, level, ..View::default() });
        record.acceptor.decree = Arc::new(Decree { number: 1, view, map, ..Decree::default() });
        record.ceiling = clock.0.div_ceil(MAX_MIRRORS as u64);
        record.block_files = self.files.count();
        record.versions = Some(self.table.lock().finish()?);
        self.save(&record.seal(0))
    }

    fn finish_block_server(&self) -> Result<(), ServerError> {
        let identity = self.identity.expect("it was begun as a block server's");
        let mut record = identity.first_record(self.files.block_size);
        (record.block_files, record.versions) = (self.files.count(), self.table.lock().finish()?);
        record.is_enrolled = true;
        self.save(&record.seal(0))
    }

    /// Saves the first control record, in place of any that an unfinished restore left.
    fn save(&self, frame: &[u8]) -> Result<(), ServerError> {
        ControlFiles::open_with(&self.dir, |_, _| Ok(()))?.0.overwrite(frame)?;
        let mark = self.dir.join(UNFINISHED);
        disk::remove(&mark).map_err(ServerError::io(&mark))?;
        sync_folder(&self.dir)
    }
}

//! Makes the folder of a new database that starts with given blocks, as a restore does.
//!
//! The folder is marked as unfinished until its control record is saved, and a server refuses it
//! meanwhile. It is that of a server on its own, which two empty mirrors can join.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_host::disk::{self, ALIGNMENT};
use baton_model::{LifeId, Page, Timestamp, View};

use super::ServerError;
use super::blocks::{BlockFiles, Table, end_of_file};
use super::control::{ControlFiles, Record};
use super::file::{File, sync_folder};
use super::mirror::Place;
use crate::agreement::Decree;
use crate::seats::MAX_MIRRORS;

const UNFINISHED: &str = "restore-unfinished";
/// A file system of its own has this, and still counts as empty.
pub const LOST_AND_FOUND: &str = "lost+found";

/// Every call blocks.
pub struct Seed {
    dir: PathBuf,
    files: BlockFiles,
    table: Table,
    _lock: disk::File,
}

impl Seed {
    /// Takes a folder that is empty or missing, or that holds what an unfinished restore left.
    pub fn create(dir: PathBuf, block_size: usize) -> Result<Self, ServerError> {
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
        let table = Table::create(&dir)?;
        Ok(Self { dir, files, table, _lock: lock })
    }

    /// Durably. The pages are in order of ID.
    pub fn write(&self, pages: &[Page]) -> Result<(), ServerError> {
        self.table.apply(0, &Vec::from_iter(pages.iter().map(|page| (page.id, page.version))));
        // Each life has a file of its own, so there may be more than can be open at once.
        for pages in pages.chunk_by(|a, b| end_of_file(a.id) == end_of_file(b.id)) {
            let extents = self.files.extents(pages)?;
            extents.iter().try_for_each(|extent| self.files.write(extent))?;
            extents[0].file.sync()?;
        }
        Ok(())
    }

    /// Frees the room of what was written. The folder stays marked as unfinished.
    pub fn discard(&self) -> Result<(), ServerError> {
        remove_blocks(&self.dir)
    }

    /// Makes the database, in which all lives up to `last_life` are fenced and retired, and all
    /// timestamps below `clock` have been issued.
    pub fn finish(&self, last_life: LifeId, clock: Timestamp) -> Result<(), ServerError> {
        let mut record = Record::new(self.files.block_size, super::SEGMENT_SIZE);
        let database = Some(baton_host::random_u64());
        record.place = Place { database, seat: Some(0), is_whole: true, ..Place::default() };
        let view = Arc::new(View { last_life, ..View::default() });
        record.acceptor.decree = Arc::new(Decree { number: 1, view, ..Decree::default() });
        record.ceiling = clock.0.div_ceil(MAX_MIRRORS as u64);
        record.block_files = self.files.count();
        self.table.write_out()?;
        record.versions = Some(self.table.root());
        ControlFiles::open(&self.dir)?.0.overwrite(&record.seal(0))?;
        let mark = self.dir.join(UNFINISHED);
        disk::remove(&mark).map_err(ServerError::io(&mark))?;
        sync_folder(&self.dir)
    }

    pub(super) fn refuse_unfinished(dir: &Path) -> Result<(), ServerError> {
        let names = disk::list(dir).map_err(ServerError::io(dir))?;
        let is_unfinished = names.iter().any(|name| name == UNFINISHED);
        if is_unfinished { Err(ServerError::Unfinished(dir.to_owned())) } else { Ok(()) }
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

//! A block server's folder: taking it, opening it, and saving its control record.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use baton_host::disk;
use baton_model::Level;
use futures::future::{Either, select};
use parking_lot::Mutex;

use super::BlockServerConfig;
use super::liaison::Liaison;
use super::record::Record;
use crate::check_in::FolderRecord;
use crate::history::{History, Run};
use crate::map::ExtentSize;
use crate::server::ballast::Ballast;
use crate::server::blocks::{
    Basis, Blocks, FEW_OPEN_FILES, Layout, Settings, Versions, remove_block_files,
};
use crate::server::control::ControlFiles;
use crate::server::file::{list_numbered, lock_folder};
use crate::server::health::Health;
use crate::server::{Seed, ServerError};

/// A folder that no other process can use.
pub struct Taken {
    files: tokio::sync::Mutex<ControlFiles>,
    _lock: disk::File,
}

impl Taken {
    /// Returns the control record too, unless the folder is empty. Blocks.
    pub fn new(config: &BlockServerConfig) -> Result<(Self, Option<Record>), ServerError> {
        let dir = &config.dir;
        disk::create_dir_all(dir).map_err(ServerError::io(dir))?;
        let lock = lock_folder(dir)?;
        Seed::refuse_unfinished(dir)?;
        let decode = |path: &Path, payload: &[u8]| {
            Record::decode(path, payload, baton_model::Levels::ours())
        };
        let (files, record) = ControlFiles::open_with(dir, decode)?;
        if record.is_none() && !list_numbered(&dir.join("blocks"))?.is_empty() {
            return Err(ServerError::damaged(dir, "it holds data, but no control record"));
        }
        Ok((Self { files: files.into(), _lock: lock }, record))
    }

    /// Makes it a new folder, whatever it was. The record must be numbered above any other. Blocks.
    pub fn begin_anew(&mut self, record: &Record) -> Result<(), ServerError> {
        self.files.get_mut().overwrite(&record.seal(0))
    }
}

pub struct Folder {
    pub health: Arc<Health>,
    pub history: History,
    pub blocks: Arc<Blocks>,
    /// What the next save writes, once the other parts have been copied into it.
    pub record: Mutex<Record>,
    liaison: Arc<Liaison>,
    taken: Taken,
}

impl Folder {
    /// Repairs what a crash tore. Nothing is written before the first save. Blocks.
    pub fn open(
        config: &BlockServerConfig,
        taken: Taken,
        mut record: Record,
        liaison: Arc<Liaison>,
    ) -> Result<Self, ServerError> {
        if !record.is_enrolled {
            remove_block_files(&config.dir)?;
        }
        if record.history.runs.is_empty() {
            (record.slots, record.listed_batches) = (config.slots, config.listed_batches);
        }
        let Record { block_size, slots, listed_batches, .. } = record;
        let extent_size = Some(ExtentSize(record.extent_blocks));
        let settings = Settings {
            dir: config.dir.clone(),
            layout: Layout { block_size, slots, listed_batches, extent_size },
            block_files: record.block_files,
            versions: Versions::Saved(record.versions),
            open_files: FEW_OPEN_FILES,
            cache_bytes: config.cache_bytes,
            queued_bytes: config.writes_in_flight * block_size,
            batch_spacing: std::time::Duration::ZERO,
        };
        let ballast = Ballast::open(&config.dir, config.ballast_bytes)?;
        let health = Arc::new(Health::new(record.history.folder(), record.saves, ballast));
        let mut blocks = Blocks::open(&settings, liaison.clone(), &health)?;
        if let Some(basis) = blocks.found_basis.take() {
            record.basis = Basis { recorded: basis.recorded.max(record.basis.recorded), ..basis };
        }
        record.history.begin(Run { id: health.run, began_at: health.progress() });
        let (history, blocks) = (record.history.clone(), Arc::new(blocks));
        Ok(Self { health, history, blocks, record: Mutex::new(record), liaison, taken })
    }

    /// Whether it has all that the root has recorded of it (rule 3).
    pub fn reaches(&self, record: &FolderRecord) -> bool {
        record.reached.is_none_or(|it| self.history.contains(&it, self.health.progress()))
    }

    /// Gives up a folder that has not been saved or started.
    pub fn close(self) -> Taken {
        self.taken
    }

    /// It must not be cancelled, unless the server stops.
    pub async fn save(&self) {
        let files = self.taken.files.lock().await;
        let mut record = self.record.lock().clone();
        record.saves = self.health.control.load(SeqCst) + 1;
        (record.block_files, record.versions) = (self.blocks.file_count(), self.blocks.root());
        // These come last, so that they cover the batches.
        let recorded = self.liaison.recorded().max(record.basis.recorded);
        record.basis = Basis { recorded, ..self.liaison.basis() };
        record.level = self.liaison.level().max(record.level);
        record.root_addresses = self.liaison.root_addresses();
        if record.level < Level::SECOND {
            (record.served_at, record.root_addresses) = Default::default();
        }
        record.last_life = self.liaison.last_life().max(record.last_life);
        if record.level < Level::FOURTH {
            record.with_its_root_since = None;
        }
        files.save_frame(record.seal(self.health.run), record.saves, &self.health).await;
        self.health.control.store(record.saves, SeqCst);
    }

    /// Work that waits for the disk never ends if that fails.
    pub async fn unless_it_fails<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> Result<T, ServerError> {
        match select(pin!(work), pin!(self.health.failure())).await {
            Either::Left((done, _)) => Ok(done),
            Either::Right((error, _)) => Err(error),
        }
    }
}

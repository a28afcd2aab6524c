//! What differs between the blocks of a mirror and those of a block server.

use std::path::PathBuf;
use std::time::Duration;

use baton_model::{LifeId, Page};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::Root;
use crate::Frontier;
use crate::agreement::Acceptor;
use crate::history::Witnesses;
use crate::map::ExtentSize;
use crate::server::ServerConfig;
use crate::server::control::Record;

/// A mirror's list of writes has a place for each this many bytes of a journal segment.
const SEGMENT_BYTES_PER_CHANGE: u64 = 512;

pub struct Settings {
    pub dir: PathBuf,
    pub layout: Layout,
    /// How many block files the control record knows of.
    pub block_files: usize,
    pub versions: Versions,
    pub open_files: usize,
    pub cache_bytes: usize,
    pub queued_bytes: usize,
    pub batch_spacing: Duration,
}

/// It is fixed when the folder is made.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub block_size: usize,
    /// How many batches may be staged and not yet in place.
    pub slots: u64,
    /// How many batches the list of writes holds.
    pub listed_batches: u64,
    /// Set if extents are packed. Otherwise a block's ID gives its place.
    pub extent_size: Option<ExtentSize>,
}

/// What the control record knows of the table of versions.
pub enum Versions {
    Saved(Root),
    /// A folder of format 2 has none, and had got to this batch.
    ToBeMade(u64),
}

impl Settings {
    pub fn of_mirror(config: &ServerConfig, record: &Record) -> Self {
        Self {
            dir: config.dir.clone(),
            layout: Layout {
                block_size: record.block_size,
                slots: 4,
                listed_batches: record.segment_size / SEGMENT_BYTES_PER_CHANGE,
                extent_size: None,
            },
            block_files: record.block_files,
            versions: record
                .versions
                .map_or(Versions::ToBeMade(record.progress.blocks), Versions::Saved),
            open_files: config.open_files,
            cache_bytes: config.cache_bytes,
            queued_bytes: config.queued_block_bytes,
            batch_spacing: config.batch_spacing,
        }
    }
}

/// What a block server's blocks may depend on. A root that lacks it has been rolled back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Basis {
    pub witnesses: Witnesses,
    pub frontier: Frontier,
    /// The root had recorded the folder's batches up to this one.
    pub recorded: u64,
}

/// The server's say in what is written.
pub trait Authority: Send + Sync {
    /// Whether this life's writes may be stored now (rule 1).
    fn serves(&self, life: LifeId) -> bool;

    /// Is told of each batch before anyone can see it, and gives what is to be stored with it.
    fn begin_batch(&self, _number: u64, _pages: &[Page]) -> Option<Basis> {
        None
    }
}

impl Authority for RwLock<Acceptor> {
    fn serves(&self, life: LifeId) -> bool {
        self.read().serves(life)
    }
}

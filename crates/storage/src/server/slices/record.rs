//! A block server's control record, and the messages that store it.

use std::collections::BTreeMap;
use std::path::Path;

use baton_format::{Malformed, Stores, message};
use baton_host::disk::AlignedBuffer;
use baton_model::{Level, Levels, LifeId};
use prost::Message;

use crate::Frontier;
use crate::history::{History, Progress, Witness};
use crate::map::{ExtentSize, SLICES, SliceId, SliceSet};
use crate::server::ServerError;
use crate::server::blocks::{Basis, Root};
use crate::server::control::BLOCK_SERVER_FORMAT;
use crate::server::control::messages::{
    StoredHistory, StoredPosition, StoredRoot, StoredSeen, StoredWitness,
};
use crate::server::frame::{self, Stamp};

#[derive(Clone)]
pub struct Record {
    /// The highest that the folder may have been written at.
    pub level: Level,
    /// Numbers this record.
    pub saves: u64,
    /// The root had recorded the saves up to this one.
    pub recorded_saves: u64,
    pub history: History,
    /// Whether a map is known to list the folder. Until then it holds nothing of use.
    pub is_enrolled: bool,
    /// The address at which it last served. It is stored from level 2 on.
    pub served_at: Option<String>,
    /// Where it then reached the root's mirrors. They too are stored from level 2 on.
    pub root_addresses: Vec<String>,
    /// The save since which the root has not been found elsewhere. It is stored from level 4 on.
    pub with_its_root_since: Option<u64>,
    /// The last life that the root had admitted. It needs no level: release 0.9 drops it, and zero excuses
    /// no rollback.
    pub last_life: LifeId,
    pub block_size: usize,
    pub extent_blocks: u64,
    /// These two are set by the folder's first run.
    pub slots: u64,
    pub listed_batches: u64,
    pub block_files: usize,
    pub versions: Root,
    /// It covers the batches that `versions` does. Later ones carry their own.
    pub basis: Basis,
    /// By the other server's ID.
    pub cursors: BTreeMap<usize, Cursor>,
}

/// This folder has all that another server had of some slices, at one point of that one's history.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Cursor {
    pub through: Option<Witness>,
    pub covered: SliceSet,
}

/// What the map says of a folder.
#[derive(Clone, Copy)]
pub struct Identity {
    pub folder: u64,
    pub extent_size: ExtentSize,
}

impl Identity {
    pub fn first_record(self, block_size: usize) -> Record {
        Record {
            level: Level::UNSET,
            saves: 0,
            recorded_saves: 0,
            history: History::new(self.folder),
            is_enrolled: false,
            served_at: None,
            root_addresses: Vec::new(),
            with_its_root_since: None,
            last_life: LifeId(0),
            block_size,
            extent_blocks: self.extent_size.0,
            slots: 0,
            listed_batches: 0,
            block_files: 0,
            versions: Root::default(),
            basis: Basis::default(),
            cursors: BTreeMap::new(),
        }
    }
}

impl Record {
    /// How far the root is known to have recorded the folder.
    pub fn recorded(&self) -> Progress {
        Progress { control: self.recorded_saves, journal: 0, blocks: self.basis.recorded }
    }

    pub fn seal(&self, run: u32) -> AlignedBuffer {
        let mut payload = vec![BLOCK_SERVER_FORMAT];
        baton_format::encode::<StoredFolder, _>(self, &mut payload);
        frame::seal(Stamp { run, place: self.saves }, &payload)
    }

    pub fn decode(path: &Path, payload: &[u8], levels: Levels) -> Result<Self, ServerError> {
        match payload.split_first().expect("no frame is empty") {
            (&BLOCK_SERVER_FORMAT, record) => {
                let stored =
                    StoredFolder::decode(record).map_err(|it| ServerError::damaged(path, it))?;
                levels.require_readable(Level(stored.level), "the folder")?;
                stored.load().map_err(|error| ServerError::damaged(path, error))
            }
            (..BLOCK_SERVER_FORMAT, _) => {
                Err(ServerError::OtherKind { is: "a storage server", command: "baton storage" })
            }
            (&found, _) => Err(ServerError::Format { found, known: BLOCK_SERVER_FORMAT }),
        }
    }
}

impl Stores<SliceSet> for Vec<u32> {
    fn store(slices: &SliceSet) -> Self {
        slices.iter().map(|slice| slice.0.into()).collect()
    }

    fn load(self) -> Result<SliceSet, Malformed> {
        let slice = |number| ((number as usize) < SLICES).then_some(SliceId(number as u16));
        self.into_iter()
            .map(slice)
            .collect::<Option<_>>()
            .ok_or_else(|| Malformed::new("an unknown slice"))
    }
}

message! {
    StoredFolder for Record {
        #[prost(uint32, tag = 1)] level: u32,
        #[prost(uint64, tag = 2)] saves: u64,
        #[prost(message, required, tag = 3)] history: StoredHistory,
        #[prost(bool, tag = 4)] is_enrolled: bool,
        #[prost(uint64, tag = 5)] block_size: u64,
        #[prost(uint64, tag = 6)] extent_blocks: u64,
        #[prost(uint64, tag = 7)] slots: u64,
        #[prost(uint64, tag = 8)] listed_batches: u64,
        #[prost(uint64, tag = 9)] block_files: u64,
        #[prost(message, required, tag = 10)] versions: StoredRoot,
        #[prost(message, required, tag = 11)] basis: StoredBasis,
        #[prost(message, repeated, tag = 12)] cursors: Vec<StoredCursor>,
        #[prost(uint64, tag = 13)] recorded_saves: u64,
        #[prost(string, optional, tag = 14)] served_at: Option<String>,
        #[prost(string, repeated, tag = 15)] root_addresses: Vec<String>,
        #[prost(uint32, tag = 16)] last_life: u32,
        #[prost(uint64, optional, tag = 17)] with_its_root_since: Option<u64>,
    }
    StoredBasis for Basis [Basis { witnesses, frontier: Frontier { view, logs }, recorded }] {
        #[prost(message, repeated, tag = 1)] witnesses: Vec<StoredSeen>,
        #[prost(uint32, tag = 2)] view: u32,
        #[prost(message, repeated, tag = 3)] logs: Vec<StoredPosition>,
        #[prost(uint64, tag = 4)] recorded: u64,
    }
    StoredCursor for (usize, Cursor) [(server, Cursor { through, covered })] {
        #[prost(uint64, tag = 1)] server: u64,
        #[prost(message, optional, tag = 2)] through: Option<StoredWitness>,
        #[prost(uint32, repeated, tag = 3)] covered: Vec<u32>,
    }
}

//! `manifest.json`, which lists a backup's objects. It is written last, so only a whole backup has one.

use std::ops::Range;

use baton_model::{BlockId, Level, Levels, LifeId, Timestamp, checksum};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

pub const NAME: &str = "manifest.json";
/// The format of the whole backup. Earlier ones are laid out the same, and read too. The releases that
/// wrote them would misread today's definitions of tables, so they must refuse this one.
pub const FORMAT: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Random. It names the folder of the objects, so two backups in one place cannot mix.
    pub id: String,
    /// The time of the cut, by the clock of the machine that took the backup.
    pub taken_at: String,
    pub block_size: usize,
    /// The last life that had been admitted at the cut.
    pub last_life: LifeId,
    /// Above every timestamp in the backup.
    pub clock: Timestamp,
    /// The view's level after the cut. Backups of releases up to 0.6 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub level: Option<Level>,
    /// The length of each object of blocks. The blocks are in order of ID throughout.
    pub blocks: Vec<u64>,
    /// No block of each of those objects lies below this. Backups of releases up to 0.6 have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub starts: Vec<BlockId>,
    /// The name of each of those objects, unless all are in this backup's folder.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    /// A checksum of the IDs and versions in each, which tells a later backup what may be unchanged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub digests: Vec<u32>,
    /// The length of each object of changes. Each is in order of block, then version.
    pub changes: Vec<u64>,
    /// A block that another names, and that is neither stored nor in the logs. Only its taker knows.
    #[serde(skip)]
    pub(crate) lost: Option<BlockId>,
}

#[derive(Serialize, Deserialize)]
struct Sealed<T> {
    format: u32,
    /// Of `backup`, as compact JSON.
    checksum: u32,
    backup: T,
}

pub fn blocks_name(id: &str, number: usize) -> String {
    format!("{id}/blocks/{number:07}")
}

pub fn changes_name(id: &str, number: usize) -> String {
    format!("{id}/changes/{number:07}")
}

/// The folder of the pieces of one run of changes.
pub fn pieces_folder(id: &str, run: usize) -> String {
    format!("{id}/pieces/{run:07}")
}

pub fn piece_name(id: &str, run: usize, number: usize) -> String {
    format!("{}/{number:03}", pieces_folder(id, run))
}

/// Each attempt at anything has an ID of its own, so a late upload of an earlier one overwrites nothing.
pub fn new_id() -> String {
    format!("{:016x}", baton_host::random_u64())
}

impl Manifest {
    /// Call this once the backup is finished, which is then worth keeping all the same.
    pub(crate) fn require_no_loss(&self) -> Result<()> {
        self.lost.map_or(Ok(()), |block| Err(Error::LostBlock(block)))
    }

    pub fn level(&self) -> Level {
        self.level.unwrap_or(Level::FIRST)
    }

    /// The room that the backup takes.
    pub fn bytes(&self) -> u64 {
        self.blocks.iter().chain(&self.changes).sum()
    }

    /// Each object's name and length.
    pub(crate) fn block_objects(&self) -> impl Iterator<Item = (String, u64)> {
        (0..).map(|number| self.block_object(number)).zip(self.blocks.iter().copied())
    }

    pub(crate) fn block_object(&self, number: usize) -> String {
        self.names.get(number).cloned().unwrap_or_else(|| blocks_name(&self.id, number))
    }

    /// A range that covers the blocks of one object.
    pub(crate) fn span(&self, number: usize) -> Range<BlockId> {
        let start_of = |number| self.starts.get(number).copied();
        start_of(number).unwrap_or_default()..start_of(number + 1).unwrap_or(BlockId(u64::MAX))
    }

    pub(crate) fn change_objects(&self) -> impl Iterator<Item = (String, u64)> {
        (0..).map(|number| changes_name(&self.id, number)).zip(self.changes.iter().copied())
    }

    fn checksum(&self) -> u32 {
        checksum(&serde_json::to_vec(self).expect("a manifest is JSON"))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let sealed = Sealed { format: FORMAT, checksum: self.checksum(), backup: self };
        serde_json::to_vec(&sealed).expect("a manifest is JSON")
    }

    pub(crate) fn decode(name: &str, bytes: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct AnyFormat {
            format: u32,
        }
        let unreadable = Error::unreadable(name);
        let AnyFormat { format } = serde_json::from_slice(bytes).map_err(unreadable)?;
        if !(1..=FORMAT).contains(&format) {
            return Err(Error::Format { found: format, known: FORMAT });
        }
        // A later level may have fields that this program would leave out of the checksum.
        #[derive(Deserialize)]
        struct AnyLevel {
            level: Option<Level>,
        }
        let sealed: Sealed<AnyLevel> = serde_json::from_slice(bytes).map_err(unreadable)?;
        Levels::ours()
            .require_readable(sealed.backup.level.unwrap_or(Level::FIRST), "the backup")?;
        let sealed: Sealed<Self> = serde_json::from_slice(bytes).map_err(unreadable)?;
        if sealed.checksum != sealed.backup.checksum() {
            return Err(Error::damaged(format!("{name} fails its checksum")));
        }
        Ok(sealed.backup)
    }
}

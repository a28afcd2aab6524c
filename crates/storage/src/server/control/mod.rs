//! The control record: the mirror's place and votes, the clock's ceiling, and where each log starts.
//!
//! It is kept in two files, written one after the other, and counts as saved only when both are
//! synced. So a crash can tear at most one, and damage to one never brings back an older record.
//!
//! Two files that are rolled back together would still agree. So a third file holds the number of the
//! last save, and so does each group of the journal. A record that is older than either is refused.

mod legacy;
pub(super) mod messages;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use baton_format::{Malformed, Stores};
use baton_host::disk::{self, ALIGNMENT, AlignedBuffer};
use baton_host::planted;
use baton_model::{BlockId, Levels, LifeId, Lsn, View};
use futures::future::join;
use prost::Message;

use super::ServerError;
use super::blocks::Root;
use super::file::{File, sync_folder};
use super::frame::{self, Flaw, Stamp};
use super::health::Health;
use super::holds::Holds;
use super::mirror::{Copied, Lineage, Place};
use crate::agreement::Acceptor;
use crate::check_in::FolderRecords;
use crate::history::{History, Progress, Witness, Witnesses};
use crate::hold::Positions;
use crate::origin::Origin;
use crate::restarts::Restarts;
use crate::seats::{Incarnation, MAX_MIRRORS};
pub use messages::StoredFolders;
use messages::StoredRecord;

/// The format of the whole folder. The record begins with it, in one byte.
const FORMAT: u8 = 7;
/// That of a block server's folder. Their formats count from here.
pub const BLOCK_SERVER_FORMAT: u8 = 128;
/// Written ahead of need, so that a full disk cannot stop a change of view.
const RESERVED: u64 = 128 << 10;

#[derive(Clone, Debug)]
pub struct Record {
    pub history: History,
    /// The folder had got at least this far. `control` numbers this record.
    pub progress: Progress,
    pub block_size: usize,
    pub segment_size: u64,
    pub block_files: usize,
    /// None until a folder of format 2 has been given its table of versions.
    pub versions: Option<Root>,
    pub place: Place,
    pub acceptor: Acceptor,
    /// How far this mirror has copied each of the others' blocks.
    pub cursors: [Option<Witness>; MAX_MIRRORS],
    /// No reading of the clock from this one up has been given.
    pub ceiling: u64,
    pub log_starts: LogStarts,
    /// Where the logs start for backups, if that is too far back to read at a start.
    pub backlog: Option<LogStarts>,
    pub holds: Holds,
    pub lineage: Lineage,
    pub copied: Copied,
    /// None if the database has never had mirrors, or has had them since format 3.
    pub origin: Option<Origin>,
    /// How far the folders had got, when this one learned of its decree and its trims.
    pub witnesses: Witnesses,
    /// The last incarnation that began on an empty or older folder, or after an epoch.
    pub rebuilt_in: Incarnation,
    /// How far each log has been trimmed. A hold may keep more of it.
    pub trims: Positions,
    /// Whether `copied` is a guess. A mirror of format 2 dropped logs before it had their blocks.
    pub is_unchecked: bool,
    pub restarts: Restarts,
    /// The new address that the folder has moved to, until it has claimed its seat from there.
    pub arriving_at: Option<String>,
    /// Where its seat was held when it arrived there. A holder elsewhere has been started since.
    pub moved_from: Vec<String>,
    /// The blocks that it has as lost pages, though another mirror may yet read them.
    pub awaited_blocks: BTreeSet<BlockId>,
    /// How far each block server's folder had got.
    pub folders: FolderRecords,
    /// The block servers' folders that it has gone on without, and has not met since.
    pub left_behind: Vec<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct LogStarts {
    /// No append that is still wanted lies before this position in the journal.
    pub journal: u64,
    /// Every segment from there up to this position exists, and no append lies past it.
    pub limit: u64,
    pub lives: BTreeMap<LifeId, Lsn>,
}

impl Record {
    pub fn new(block_size: usize, segment_size: u64) -> Self {
        Self {
            history: History::new(baton_host::random_u64()),
            progress: Progress::default(),
            block_size,
            segment_size,
            block_files: 0,
            versions: Some(Root::default()),
            place: Place::default(),
            acceptor: Acceptor::default(),
            cursors: [None; MAX_MIRRORS],
            ceiling: 1,
            log_starts: LogStarts::default(),
            backlog: None,
            holds: Holds::default(),
            lineage: Lineage::default(),
            copied: Copied::default(),
            origin: None,
            witnesses: Witnesses::default(),
            rebuilt_in: Incarnation::default(),
            trims: Positions::new(),
            is_unchecked: false,
            restarts: Restarts::default(),
            arriving_at: None,
            moved_from: Vec::new(),
            awaited_blocks: BTreeSet::new(),
            folders: FolderRecords::new(),
            left_behind: Vec::new(),
        }
    }

    /// Refuses a record from before the save with this number, which `witness` says was made.
    pub fn require_save(
        &self,
        number: u64,
        witness: &str,
        folder: &Path,
    ) -> Result<(), ServerError> {
        require_save(self.progress.control, number, witness, folder)
    }

    pub fn seal(&self, run: u32) -> AlignedBuffer {
        let mut payload = vec![FORMAT];
        baton_format::encode::<StoredRecord, _>(self, &mut payload);
        frame::seal(Stamp { run, place: self.progress.control }, &payload)
    }
}

fn require_save(found: u64, number: u64, witness: &str, folder: &Path) -> Result<(), ServerError> {
    if found >= number {
        return Ok(());
    }
    let cause = format!(
        "both control files have been rolled back, to save {found}, and {witness} knows of save \
         {number}"
    );
    Err(ServerError::damaged(folder, cause))
}

pub struct ControlFiles {
    /// In the order in which to overwrite them.
    copies: [File; 2],
    /// A frame that is stamped with the number of the last save. Its loss alone costs nothing.
    saves: File,
}

impl ControlFiles {
    /// Returns the newest record, or none if no record was ever saved. Blocks.
    pub fn open(folder: &Path, levels: Levels) -> Result<(Self, Option<Record>), ServerError> {
        Self::open_with(folder, |path, payload| decode(path, payload, levels))
    }

    /// The same, for any kind of record. Its frame is stamped with the number of its save.
    pub fn open_with<R>(
        folder: &Path,
        decode: impl FnOnce(&Path, &[u8]) -> Result<R, ServerError>,
    ) -> Result<(Self, Option<R>), ServerError> {
        let open = |name| {
            let file = File::open(folder.join(name), ALIGNMENT)?;
            file.fill_to(RESERVED)?;
            let copy = frame::unseal(&file.read_all()?);
            if copy == Err(Flaw::Damaged) {
                tracing::warn!(path = %file.path().display(), "a control file is damaged");
            }
            Ok::<_, ServerError>((file, copy))
        };
        let mut copies = [open("control.0")?, open("control.1")?];
        let saves = File::open(folder.join("saves"), ALIGNMENT)?;
        saves.fill_to(ALIGNMENT as u64)?;
        sync_folder(folder)?;
        // The best copy goes last, so that it stays whole until the other has been replaced.
        copies.sort_by_key(|(_, copy)| copy.as_ref().ok().map(|(stamp, _)| stamp.place));
        let [(spare, worst), (file, best)] = copies;
        let record = match (best, worst) {
            (Ok((stamp, payload)), _) => Some((stamp.place, decode(file.path(), &payload)?)),
            (Err(Flaw::Torn), Err(Flaw::Torn)) => None,
            _ => return Err(ServerError::damaged(folder, "neither control file can be read")),
        };
        if let (Some((found, _)), Ok((last, _))) = (&record, frame::unseal(&saves.read_all()?))
            && !planted!("control-ignores-the-count-of-saves")
        {
            require_save(*found, last.place, "`saves`", folder)?;
        }
        Ok((Self { copies: [spare, file], saves }, record.map(|(_, record)| record)))
    }

    /// Like [`Self::save`], for a folder that no server has run on. Blocks.
    pub fn overwrite(&self, frame: &[u8]) -> Result<(), ServerError> {
        self.copies.iter().try_for_each(|file| file.write(frame, 0).and_then(|()| file.sync()))
    }

    pub async fn save(&self, record: &Record, health: &Health) {
        self.save_frame(record.seal(health.run), record.progress.control, health).await;
    }

    /// Replaces one copy and then the other. Each is tried again until it is whole, because a
    /// failed write may have torn it.
    pub async fn save_frame(&self, frame: AlignedBuffer, number: u64, health: &Health) {
        let replace = async |file: &File, frame: &Arc<AlignedBuffer>| {
            let write = || {
                let (file, frame) = (file.clone(), frame.clone());
                baton_host::blocking(move || file.write(&frame, 0).and_then(|()| file.sync()))
            };
            health.persist(write, || ()).await;
        };
        let frame = Arc::new(frame);
        let count = frame::seal(Stamp { run: health.run, place: number }, &[0]);
        replace(&self.copies[0], &frame).await;
        // The count never runs ahead of both copies, and a change of view waits for no further sync.
        join(replace(&self.copies[1], &frame), replace(&self.saves, &Arc::new(count))).await;
    }
}

/// The newest view that the folder has, if it can be read. It writes nothing, and blocks.
pub fn saved_view(folder: &Path) -> Option<Arc<View>> {
    let read = |name| {
        let path = folder.join(name);
        decode(&path, &frame::unseal(&disk::read(&path).ok()?).ok()?.1, Levels::ours()).ok()
    };
    let records = ["control.0", "control.1"].into_iter().filter_map(read);
    Some(records.max_by_key(|it| it.progress.control)?.acceptor.newest().view.clone())
}

fn decode(path: &Path, payload: &[u8], levels: Levels) -> Result<Record, ServerError> {
    let damaged = |error| ServerError::damaged(path, error);
    let record = match payload.split_first().expect("no frame is empty") {
        (&FORMAT, record) => {
            let stored =
                StoredRecord::decode(record).map_err(|error| damaged(Malformed::new(error)))?;
            // This comes first, since a later level may have variants that would pass for damage.
            levels.require_readable(stored.level(), "the folder")?;
            stored.load()
        }
        (&format, record) if legacy::FORMATS.contains(&format) => legacy::read(format, record),
        (BLOCK_SERVER_FORMAT.., _) => {
            let (is, command) = ("a block server", "baton blocks");
            return Err(ServerError::OtherKind { is, command });
        }
        (&found, _) => return Err(ServerError::Format { found, known: FORMAT }),
    };
    record.map_err(damaged)
}

#[cfg(test)]
mod tests;

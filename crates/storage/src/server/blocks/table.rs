//! The table of block versions, which says what each place in the block files must hold.
//!
//! It tells a block that the disk zeroed or rolled back from one that was never written, and it
//! answers rule 2 without a read. All of it is in memory, at 8 bytes a block. Each change is durable in
//! the list of writes first, so the file is brought up to date only now and then.
//!
//! The table could be lost in the same ways as a block. So it has a *digest*, a sum over all of its
//! entries, and the control record and every batch say what that must be.

mod first;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use baton_host::disk::{ALIGNMENT, AlignedBuffer};
use baton_model::{BlockId, Version};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::map::ExtentSize;
use crate::server::ServerError;
use crate::server::file::{File, sync_folder};
use crate::server::frame::{self, Stamp};
pub use first::FirstTable;

pub const FILE: &str = "versions";
/// The entry of a block that was already damaged when the table was first made.
pub const UNKNOWN: Version = Version(u64::MAX);

/// This many entries fill a frame of one disk page.
const RUN: u64 = 488;
/// How many pages of the file are read or written at a time.
const PAGES_AT_ONCE: usize = 64;
/// Rewriting a gap of this many unchanged pages is cheaper than a second write.
const SMALL_GAP: usize = 4;

/// What the table's digest was after one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub batch: u64,
    pub digest: u64,
}

/// What the control record knows of the table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Root {
    pub tally: Tally,
    /// The file holds every change up to this batch.
    pub filed: u64,
}

/// Calls that touch the disk block.
pub struct Table {
    file: File,
    entries: RwLock<Entries>,
}

#[derive(Default)]
struct Entries {
    /// In the order of the file.
    pages: Vec<TablePage>,
    /// Where each run of block IDs is among the pages.
    positions: BTreeMap<u64, usize>,
    /// The positions at which the file is behind.
    dirty: BTreeSet<usize>,
    /// The positions that hold no run.
    vacant: BTreeSet<usize>,
    root: Root,
}

struct TablePage {
    run: u64,
    /// Empty if the file had no readable page here, or all of the run's blocks have been freed.
    versions: Box<[Version]>,
}

impl Table {
    /// Reads the file, which holds every change up to the batch `filed`. Any page that can't be read
    /// is left out, and the digest shows whether that matters.
    pub fn open(path: PathBuf, filed: u64) -> Result<Self, ServerError> {
        let table = Self::unread(path)?;
        let mut entries = table.entries.write();
        entries.root.filed = filed;
        let pages = table.file.size()? as usize / ALIGNMENT;
        for first in (0..pages).step_by(PAGES_AT_ONCE) {
            let mut bytes = AlignedBuffer::zeroed(PAGES_AT_ONCE.min(pages - first) * ALIGNMENT);
            table.file.read_or_noise(&mut bytes, (first * ALIGNMENT) as u64);
            bytes.chunks(ALIGNMENT).for_each(|page| entries.load(TablePage::decode(page)));
        }
        drop(entries);
        // The last server may have been killed between a write and its sync.
        table.file.sync()?;
        Ok(table)
    }

    /// An empty table, in place of whatever the file held.
    pub fn create(folder: &Path) -> Result<Self, ServerError> {
        let table = Self::unread(folder.join(FILE))?;
        table.file.empty()?;
        Ok(table)
    }

    fn unread(path: PathBuf) -> Result<Self, ServerError> {
        let file = File::open(path, ALIGNMENT)?;
        sync_folder(file.path().parent().expect("the file is in the folder"))?;
        Ok(Self { file, entries: RwLock::default() })
    }

    pub fn root(&self) -> Root {
        self.entries.read().root
    }

    /// The bytes that it takes, in memory and on disk alike.
    pub fn size(&self) -> usize {
        self.entries.read().pages.len() * ALIGNMENT
    }

    pub fn version(&self, id: BlockId) -> Version {
        self.entries.read().version(id)
    }

    /// The digest that these writes, each to another block, would lead to.
    pub fn digest_after(&self, written: &[(BlockId, Version)]) -> u64 {
        let entries = self.entries.read();
        let add = |digest: u64, &(id, version): &(BlockId, Version)| {
            digest.wrapping_add(difference(id, entries.version(id), version))
        };
        written.iter().fold(entries.root.tally.digest, add)
    }

    /// Takes in the writes of a batch. They must be durable, in the list of writes or in place.
    pub fn apply(&self, batch: u64, written: &[(BlockId, Version)]) {
        let mut entries = self.entries.write();
        written.iter().for_each(|&(id, version)| entries.set(id, version));
        entries.root.tally.batch = batch;
        let erased = written.iter().filter(|(_, version)| *version == Version(0));
        let mut runs = Vec::from_iter(erased.map(|(id, _)| id.0 / RUN));
        runs.dedup();
        runs.into_iter().for_each(|run| entries.vacate_if_blank(run));
    }

    /// The writes that make these blocks as if they had never been written.
    pub fn erasure(&self, freed: &[Range<BlockId>]) -> Vec<(BlockId, Version)> {
        let entries = self.entries.read();
        let written = freed.iter().flat_map(|range| entries.within(range.clone()));
        written.map(|(id, _)| (id, Version(0))).collect()
    }

    /// The first `limit` blocks in `range` that have been written.
    pub fn list(&self, range: Range<BlockId>, limit: usize) -> Vec<(BlockId, Version)> {
        self.entries.read().within(range).take(limit).collect()
    }

    /// The extents that have written blocks from `from` on, in order.
    pub fn extents(&self, size: ExtentSize, from: BlockId) -> impl Iterator<Item = u64> {
        let first =
            move |from| Some(size.extent_of(self.list(from..BlockId(u64::MAX), 1).pop()?.0));
        std::iter::successors(first(from), move |&last| first(size.blocks_of(last).end))
    }

    /// The last block in `range` that has been written.
    pub fn last(&self, range: Range<BlockId>) -> Option<BlockId> {
        self.entries.read().within(range).next_back().map(|(id, _)| id)
    }

    /// Brings the file up to date. Batches may be applied meanwhile, since they are replayed in order
    /// over whatever the file holds.
    pub fn write_out(&self) -> Result<(), ServerError> {
        let (batch, dirty) = {
            let mut entries = self.entries.write();
            (entries.root.tally.batch, Vec::from_iter(std::mem::take(&mut entries.dirty)))
        };
        let together =
            |a: &usize, b: &usize| b - a <= SMALL_GAP + 1 && a / PAGES_AT_ONCE == b / PAGES_AT_ONCE;
        let write = |near: &[usize]| self.write_pages(near[0]..near[near.len() - 1] + 1);
        let result = dirty.chunk_by(together).try_for_each(write).and_then(|()| self.file.sync());
        let mut entries = self.entries.write();
        match result {
            Ok(()) => entries.root.filed = batch,
            Err(_) => entries.dirty.extend(dirty),
        }
        result
    }

    fn write_pages(&self, positions: Range<usize>) -> Result<(), ServerError> {
        let mut bytes = AlignedBuffer::zeroed(positions.len() * ALIGNMENT);
        for (position, place) in positions.clone().zip(bytes.chunks_mut(ALIGNMENT)) {
            self.entries.read().pages[position].encode(place);
        }
        self.file.write(&bytes, (positions.start * ALIGNMENT) as u64)
    }
}

impl Entries {
    fn version(&self, id: BlockId) -> Version {
        let page = self.positions.get(&(id.0 / RUN)).map(|&position| &self.pages[position]);
        page.map_or(Version(0), |page| page.versions[(id.0 % RUN) as usize])
    }

    fn set(&mut self, id: BlockId, version: Version) {
        let run = id.0 / RUN;
        let position = *self.positions.entry(run).or_insert_with(|| {
            let page = TablePage { run, versions: [Version(0); RUN as usize].into() };
            let position = self.vacant.pop_first().unwrap_or(self.pages.len());
            match self.pages.get_mut(position) {
                Some(vacant) => *vacant = page,
                None => self.pages.push(page),
            }
            position
        });
        let entry = &mut self.pages[position].versions[(id.0 % RUN) as usize];
        let digest = &mut self.root.tally.digest;
        *digest = digest.wrapping_add(difference(id, std::mem::replace(entry, version), version));
        self.dirty.insert(position);
    }

    fn vacate_if_blank(&mut self, run: u64) {
        if let Some(&position) = self.positions.get(&run)
            && self.pages[position].versions.iter().all(|&version| version == Version(0))
        {
            self.positions.remove(&run);
            self.vacate(position);
        }
    }

    /// The file's page is overwritten too, so that it never passes for a later place of its run.
    fn vacate(&mut self, position: usize) {
        self.pages[position].versions = Box::default();
        self.vacant.insert(position);
        self.dirty.insert(position);
    }

    /// Adds the file's next page. A crash can leave a run in two places, and then either will do, since
    /// the list of writes has all that came between them.
    fn load(&mut self, page: TablePage) {
        let (position, digest) = (self.pages.len(), &mut self.root.tally.digest);
        *digest = digest.wrapping_add(page.digest());
        let void = match page.versions.is_empty() {
            true => Some(position),
            false => self.positions.insert(page.run, position),
        };
        self.pages.push(page);
        if let Some(void) = void {
            *digest = digest.wrapping_sub(self.pages[void].digest());
            self.vacate(void);
        }
    }

    fn within(&self, range: Range<BlockId>) -> impl DoubleEndedIterator<Item = (BlockId, Version)> {
        let runs = self.positions.range(range.start.0 / RUN..=range.end.max(range.start).0 / RUN);
        runs.flat_map(|(_, &position)| self.pages[position].entries())
            .filter(move |(id, version)| *version != Version(0) && range.contains(id))
    }
}

impl TablePage {
    fn entries(&self) -> impl DoubleEndedIterator<Item = (BlockId, Version)> {
        let id = |index: usize| BlockId((self.run * RUN).saturating_add(index as u64));
        self.versions.iter().enumerate().map(move |(index, &version)| (id(index), version))
    }

    fn digest(&self) -> u64 {
        let terms = self.entries().map(|(id, version)| difference(id, Version(0), version));
        terms.fold(0, u64::wrapping_add)
    }

    /// Every write of a page has the same stamp, and no entry spans two sectors. So a torn write
    /// leaves a page that can be read, in which each entry is old or new.
    fn encode(&self, place: &mut [u8]) {
        let payload: Vec<_> = self.versions.iter().flat_map(|one| one.0.to_le_bytes()).collect();
        if !payload.is_empty() {
            place.copy_from_slice(&frame::seal(Stamp { run: 0, place: self.run }, &payload));
        }
    }

    fn decode(place: &[u8]) -> Self {
        match frame::unseal(place) {
            Ok((stamp, payload)) if payload.len() as u64 == RUN * 8 => {
                let words = payload.as_chunks().0.iter();
                let versions = words.map(|&word| Version(u64::from_le_bytes(word))).collect();
                Self { run: stamp.place, versions }
            }
            _ => Self { run: 0, versions: Box::default() },
        }
    }
}

/// What a change of one entry adds to the digest. Each block has its own odd weight, so any one wrong
/// entry changes the digest, and several cancel out only by chance.
fn difference(id: BlockId, old: Version, new: Version) -> u64 {
    let stir = |bits: u64| (bits ^ bits >> 31).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    new.0.wrapping_sub(old.0).wrapping_mul(stir(stir(!id.0)) | 1)
}

//! The staging file: a ring that holds the last few batches of block writes whole (rule 3).
//!
//! A batch is synced here before any of it touches its place, and its slot is reused only after it
//! is all in place. So whatever a crash tears in the block files is found here at the next start.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use baton_host::disk::{ALIGNMENT, AlignedBuffer};
use baton_model::{BlockId, Page};

use super::changes::{Change, ChangeList, Written};
use super::settings::{Basis, Layout};
use super::table::Tally;
use crate::protocol::MAX_WRITE;
use crate::server::ServerError;
use crate::server::file::{File, sync_folder};
use crate::server::frame::{self, Flaw, Stamp};

pub const FILE: &str = "staging";
/// The most pages in a batch. A fence may have to wait while one is staged.
pub const MAX_BATCH: usize = 2 * MAX_WRITE;
/// A frame that is no longer than this is written in one part.
const LEAST_PART: usize = 64 << 10;
/// A block server's slots have this much more room, for the freed extents and the basis.
const TRAILER: usize = 4096;

#[derive(Clone, Default)]
pub struct Batch {
    /// From 1.
    pub number: u64,
    /// In order of ID.
    pub pages: Vec<Page>,
    /// That of the table of versions, after this batch. Format 2 had none.
    pub digest: Option<u64>,
    /// The journal was durable up to here before it. Formats 2 and 3 say zero.
    pub follows: u64,
    /// Blocks that it forgets, before it writes its pages. Only a batch with a basis has any.
    pub freed: Vec<Range<BlockId>>,
    /// Set on a block server.
    pub basis: Option<Basis>,
}

impl Batch {
    pub fn written(&self) -> Written {
        self.pages.iter().map(|page| (page.id, page.version)).collect()
    }

    pub fn change(&self) -> Option<Change> {
        let tally = Tally { batch: self.number, digest: self.digest? };
        Some(Change { tally, written: self.written(), freed: self.freed.clone() })
    }
}

/// What the slots hold at start-up.
#[derive(Default)]
pub struct Leftovers {
    /// The batches that are whole, by number. They may not be in place.
    pub batches: BTreeMap<u64, Batch>,
    /// The last batch that may have been reported. Only the one after it can have been torn.
    pub newest: u64,
}

/// Every call blocks.
#[derive(Clone)]
pub struct Staging {
    file: File,
    slot_size: usize,
    pub slots: u64,
    pub changes: ChangeList,
}

impl Staging {
    pub fn open(path: PathBuf, layout: &Layout) -> Result<(Self, Leftovers), ServerError> {
        let file = File::open(path, ALIGNMENT)?;
        // An encoded page is shorter than its block, which leaves room for the count and what follows.
        let trailer = if layout.extent_size.is_some() { TRAILER } else { 0 };
        let slot_size = frame::size(MAX_BATCH * layout.block_size + 16 + trailer);
        let mut bytes = AlignedBuffer::zeroed(layout.slots as usize * slot_size);
        file.fill_to(bytes.len() as u64)?;
        sync_folder(file.path().parent().expect("the file is in the folder"))?;
        file.read(&mut bytes, 0)?;

        let mut found = Leftovers::default();
        for slot in bytes.chunks(slot_size) {
            let begun = frame::highest_place(slot).unwrap_or(0);
            let reported = match frame::unseal(slot) {
                Ok((stamp, payload)) => {
                    let batch = decode(stamp.place, &payload);
                    let batch = batch.map_err(|error| ServerError::damaged(file.path(), error))?;
                    found.batches.insert(stamp.place, batch);
                    // A later and longer batch may have been torn so that it left this one whole.
                    stamp.place.max(begun.saturating_sub(1))
                }
                Err(Flaw::Damaged) => begun,
                Err(Flaw::Torn) => begun.saturating_sub(1),
            };
            found.newest = found.newest.max(reported);
        }
        let changes = ChangeList::new(file.clone(), bytes.len() as u64, layout.listed_batches);
        Ok((Self { file, slot_size, slots: layout.slots, changes }, found))
    }

    pub fn seal(batch: &Batch, run: u32, block_size: usize) -> AlignedBuffer {
        let mut payload = Vec::with_capacity(batch.pages.len() * block_size + TRAILER);
        baton_wire::encode(&(&batch.pages, batch.digest, batch.follows), &mut payload);
        if let Some(basis) = &batch.basis {
            baton_wire::encode(&(&batch.freed, Some(basis)), &mut payload);
        }
        frame::seal(Stamp { run, place: batch.number }, &payload)
    }

    /// The parts of a frame that may be written side by side. More would put more ahead of a log's sync.
    pub fn parts(frame: &[u8]) -> impl Iterator<Item = Range<usize>> + use<> {
        let length = frame.len();
        let half = length.div_ceil(2).max(LEAST_PART).next_multiple_of(ALIGNMENT);
        (0..length).step_by(half).map(move |start| start..length.min(start + half))
    }

    pub fn write(&self, number: u64, frame: &[u8], part: Range<usize>) -> Result<(), ServerError> {
        let offset = number % self.slots * self.slot_size as u64 + part.start as u64;
        self.file.write_in_pieces(&frame[part], offset)
    }

    pub fn sync(&self) -> Result<(), ServerError> {
        self.file.sync()
    }
}

fn decode(number: u64, payload: &[u8]) -> postcard::Result<Batch> {
    let (pages, rest) = postcard::take_from_bytes(payload)?;
    let (digest, rest) =
        if rest.is_empty() { (None, rest) } else { postcard::take_from_bytes(rest)? };
    let (follows, rest) =
        if rest.is_empty() { (0, rest) } else { postcard::take_from_bytes(rest)? };
    let (freed, basis) =
        if rest.is_empty() { Default::default() } else { postcard::from_bytes(rest)? };
    Ok(Batch { number, pages, digest, follows, freed, basis })
}

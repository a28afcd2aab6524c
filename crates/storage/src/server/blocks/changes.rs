//! The list of recent writes. A restart replays it into the table of versions, and another mirror
//! learns from it what it has missed.
//!
//! It is a ring of frames, one for each batch, each stamped with its batch's number. So a place that
//! has been reused, torn or never written is told from the one that is asked for. The ring follows the
//! slots in the staging file, so that one sync makes a batch durable in both.

use std::ops::Range;

use baton_host::disk::{ALIGNMENT, AlignedBuffer};
use baton_model::{BlockId, Version};

use super::table::Tally;
use crate::server::ServerError;
use crate::server::file::File;
use crate::server::frame::{self, Stamp};

/// The most batches that one read returns.
const MAX_READ: u64 = 256;
/// The file grows by this many places at a time, so that most syncs have no metadata to flush.
const GROWTH: u64 = 64;

pub type Written = Vec<(BlockId, Version)>;

/// One batch's place in the list.
#[derive(Clone)]
pub struct Change {
    pub tally: Tally,
    pub written: Written,
    /// Blocks that were forgotten first.
    pub freed: Vec<Range<BlockId>>,
}

/// Every call blocks.
#[derive(Clone)]
pub struct ChangeList {
    file: File,
    /// Where the ring starts in the file.
    start: u64,
    pub places: u64,
}

impl ChangeList {
    pub fn new(file: File, start: u64, places: u64) -> Self {
        Self { file, start, places }
    }

    /// The caller syncs the file.
    pub fn record(&self, run: u32, change: &Change) -> Result<(), ServerError> {
        let Tally { batch, digest } = change.tally;
        let mut payload = Vec::new();
        baton_wire::encode(&(&change.written, digest), &mut payload);
        if !change.freed.is_empty() {
            baton_wire::encode(&change.freed, &mut payload);
        }
        let frame = frame::seal(Stamp { run, place: batch }, &payload);
        assert_eq!(frame.len(), ALIGNMENT, "a batch's list fills one place");
        self.make_room(batch)?;
        self.file.write(&frame, self.offset(batch))
    }

    /// Grows the file to hold this batch's place.
    pub fn make_room(&self, batch: u64) -> Result<(), ServerError> {
        let places = (batch % self.places + 1).next_multiple_of(GROWTH).min(self.places);
        self.file.grow_to(self.start + places * ALIGNMENT as u64)
    }

    /// Some of the batches after `known` and up to `newest`, with `None` for any that is not listed.
    pub fn read(&self, known: u64, newest: u64) -> Result<Vec<Option<Change>>, ServerError> {
        let first = known + 1;
        let count = (newest - known).min(MAX_READ).min(self.places - first % self.places);
        let mut bytes = AlignedBuffer::zeroed(count as usize * ALIGNMENT);
        self.file.read(&mut bytes, self.offset(first))?;
        let decode = |(place, batch): (&[u8], u64)| {
            let (_, payload) =
                frame::unseal(place).ok().filter(|(stamp, _)| stamp.place == batch)?;
            let ((written, digest), rest) = postcard::take_from_bytes(&payload).ok()?;
            let freed =
                if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).ok()? };
            Some(Change { tally: Tally { batch, digest }, written, freed })
        };
        Ok(bytes.chunks(ALIGNMENT).zip(first..).map(decode).collect())
    }

    /// The writes of some of the batches after `known` and up to `newest`, and the last of those.
    pub fn after(&self, known: u64, newest: u64) -> Option<(u64, Written)> {
        let changes = self.read(known, newest.max(known)).ok()?;
        let changes: Vec<Change> = changes.into_iter().collect::<Option<_>>()?;
        let last = changes.last()?.tally.batch;
        Some((last, changes.into_iter().flat_map(|change| change.written).collect()))
    }

    pub fn growth_to_come(&self) -> Result<u64, ServerError> {
        Ok((self.start + self.places * ALIGNMENT as u64).saturating_sub(self.file.size()?))
    }

    fn offset(&self, batch: u64) -> u64 {
        self.start + batch % self.places * ALIGNMENT as u64
    }
}

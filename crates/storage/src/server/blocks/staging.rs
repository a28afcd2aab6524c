//! The staging file: a ring that holds the last few batches of block writes whole (rule 3).
//!
//! A batch is synced here before any of it touches its place, and its slot is reused only after it
//! is all in place. So whatever a crash tears in the block files is found here at the next start.

use std::path::PathBuf;

use baton_host::disk::{ALIGNMENT, AlignedBuffer};
use baton_model::Page;

use crate::protocol::MAX_WRITE;
use crate::server::ServerError;
use crate::server::control::Record;
use crate::server::file::{File, sync_folder};
use crate::server::frame::{self, Flaw, Stamp};

/// The most pages in a batch. A fence may have to wait while one is staged.
pub const MAX_BATCH: usize = 2 * MAX_WRITE;
/// How many batches may be staged and not yet in place.
pub const SLOTS: u64 = 4;

#[derive(Clone)]
pub struct Batch {
    /// From 1.
    pub number: u64,
    /// In order of ID.
    pub pages: Vec<Page>,
}

/// Every call blocks.
#[derive(Clone)]
pub struct Staging {
    file: File,
    slot_size: usize,
}

impl Staging {
    /// Also returns the batches that may not be in place, oldest first. The last has the highest
    /// number so far, and no pages if it was torn.
    pub fn open(path: PathBuf, record: &Record) -> Result<(Self, Vec<Batch>), ServerError> {
        let file = File::open(path, ALIGNMENT)?;
        // An encoded page is never longer than its block, and the list's length is short.
        let slot_size = frame::size(MAX_BATCH * record.block_size + 16);
        file.fill_to(SLOTS * slot_size as u64)?;
        sync_folder(file.path().parent().expect("the file is in the folder"))?;
        let (bytes, staging) = (file.read_all()?, Self { file, slot_size });
        let newest = frame::highest_place(&bytes).unwrap_or(0).max(record.progress.blocks);
        let mut found = Vec::new();
        for number in (1..=newest).rev().take(SLOTS as usize) {
            let slot = frame::unseal(&bytes[staging.offset(number) as usize..][..slot_size]);
            let slot = slot.and_then(|(stamp, pages)| {
                (stamp.place == number).then_some(pages).ok_or(Flaw::Torn)
            });
            let pages = match &slot {
                Ok(_) if baton_host::planted!("rule-3-no-torn-block-repair") => Vec::new(),
                Ok(pages) => postcard::from_bytes(pages)
                    .map_err(|error| ServerError::damaged(staging.file.path(), error))?,
                Err(_) => Vec::new(),
            };
            found.insert(0, Batch { number, pages });
            // Repeating older batches without this one could take its blocks back. Only the newest,
            // if it was torn before anyone heard of it, is known to have changed nothing.
            if slot.is_err_and(|flaw| flaw == Flaw::Damaged || number < newest) {
                break;
            }
        }
        Ok((staging, found))
    }

    pub fn seal(batch: &Batch, run: u32, block_size: usize) -> AlignedBuffer {
        let payload = Vec::with_capacity(batch.pages.len() * block_size + 16);
        let payload = postcard::to_extend(&batch.pages, payload).expect("pages can be encoded");
        frame::seal(Stamp { run, place: batch.number }, &payload)
    }

    pub fn write(&self, number: u64, frame: &[u8]) -> Result<(), ServerError> {
        self.file.write_in_pieces(frame, self.offset(number))
    }

    pub fn sync(&self) -> Result<(), ServerError> {
        self.file.sync()
    }

    fn offset(&self, number: u64) -> u64 {
        number % SLOTS * self.slot_size as u64
    }
}

//! The list of recent writes, from which another mirror learns what it has missed.
//!
//! It is a ring of frames, one for each batch, each stamped with its batch's number. So a place that
//! has been reused, torn or never written is told from the one that is asked for.

use std::path::PathBuf;

use baton_host::disk::{ALIGNMENT, AlignedBuffer};
use baton_model::{BlockId, Version};

use super::staging::Batch;
use crate::server::ServerError;
use crate::server::file::{File, sync_folder};
use crate::server::frame::{self, Stamp};

/// The most batches that one read returns.
const MAX_READ: u64 = 256;

pub type Written = Vec<(BlockId, Version)>;

/// Every call blocks.
#[derive(Clone)]
pub struct ChangeList {
    file: File,
    places: u64,
}

impl ChangeList {
    pub fn open(path: PathBuf, places: u64) -> Result<Self, ServerError> {
        let file = File::open(path, ALIGNMENT)?;
        sync_folder(file.path().parent().expect("the file is in the folder"))?;
        Ok(Self { file, places })
    }

    pub fn record(&self, run: u32, batches: &[Batch]) -> Result<(), ServerError> {
        for &Batch { number, ref pages } in batches {
            // At start-up a batch has no pages if it was torn, or is damaged but long in place.
            if pages.is_empty() && self.after(number - 1, number).is_some() {
                continue;
            }
            let written: Written = pages.iter().map(|page| (page.id, page.version)).collect();
            let payload = postcard::to_stdvec(&written).expect("IDs can be encoded");
            let frame = frame::seal(Stamp { run, place: number }, &payload);
            assert_eq!(frame.len(), ALIGNMENT, "a batch's list fills one place");
            self.file.write(&frame, self.offset(number))?;
        }
        self.file.sync()
    }

    /// The writes of some of the batches after `known` and up to `newest`, and the last of those.
    pub fn after(&self, known: u64, newest: u64) -> Option<(u64, Written)> {
        let first = known + 1;
        let count = newest.checked_sub(known)?.min(MAX_READ).min(self.places - first % self.places);
        let mut bytes = AlignedBuffer::zeroed(count as usize * ALIGNMENT);
        self.file.read(&mut bytes, self.offset(first)).ok()?;
        let mut written = Written::new();
        for (place, batch) in bytes.chunks(ALIGNMENT).zip(first..) {
            let (_, payload) =
                frame::unseal(place).ok().filter(|(stamp, _)| stamp.place == batch)?;
            written.extend(postcard::from_bytes::<Written>(&payload).ok()?);
        }
        Some((known + count, written))
    }

    fn offset(&self, batch: u64) -> u64 {
        batch % self.places * ALIGNMENT as u64
    }
}

//! The blocks that a worker reads again and again, which it gets without touching what other workers write.
//!
//! A read takes its bucket's latch and a reference to the page. Every worker does so for each root and each
//! small table, and those two cache lines then go from core to core (journal/cheaper-path.md). So a worker
//! keeps the copies that it reads most, under counts of references of its own.
//!
//! Invariant: a kept copy is given out only while its bucket has the [`Edition`] that it had before the copy
//! was taken. Nothing but reads has happened there since, so the latch would give the same.

use baton_locks::Want;
use baton_model::BlockId;
use parking_lot::Mutex;

use crate::Block;
use crate::buckets::Edition;

/// A writer must copy a page that is kept. So a block is kept only after so many reads with no change.
const READS_TO_KEEP: u8 = 4;
/// An outdated copy stays until its place is used again. Those take at most this fraction of the cache's size.
const ONE_IN: usize = 32;
const FEWEST: usize = 16;
const MOST: usize = 2048;

/// Each worker's.
pub(crate) struct Favourites(Box<[OfWorker]>);

#[repr(align(128))]
struct OfWorker(Mutex<Box<[Entry]>>);

#[derive(Clone, Default)]
struct Entry {
    /// What was asked for, and when.
    read: Option<(BlockId, Want)>,
    edition: Edition,
    reads: u8,
    /// It has been asked for since another block last wanted its place.
    is_used: bool,
    copy: Option<Block>,
}

impl Favourites {
    pub fn new(capacity: usize) -> Self {
        let workers = baton_host::workers();
        let places = 1 << (capacity / ONE_IN / workers).clamp(FEWEST, MOST).ilog2();
        let of_worker = |_| OfWorker(Mutex::new(vec![Entry::default(); places].into()));
        Self((0..workers).map(of_worker).collect())
    }

    /// Gives what `read` would, and calls that unless it has the copy.
    #[inline]
    pub fn get(
        &self,
        (id, want): (BlockId, Want),
        edition: Edition,
        read: impl FnOnce() -> Option<Block>,
    ) -> Option<Block> {
        let entries = &mut *self.0[baton_host::worker()].0.lock();
        let hash = (id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize;
        let entry = &mut entries[hash & (entries.len() - 1)];
        if entry.read != Some((id, want)) {
            if std::mem::take(&mut entry.is_used) {
                return read();
            }
            *entry = Entry { read: Some((id, want)), edition, ..Entry::default() };
        } else if entry.edition != edition && !baton_host::planted!("a-worker-keeps-an-old-copy") {
            (entry.edition, entry.reads, entry.copy) = (edition, 0, None);
        } else if entry.copy.is_some() {
            entry.is_used = true;
            return entry.copy.clone();
        }
        let block = read()?;
        entry.reads += 1;
        entry.copy = (entry.reads == READS_TO_KEEP).then(|| block.clone());
        Some(block)
    }
}

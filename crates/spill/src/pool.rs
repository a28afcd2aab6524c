//! Shares out the memory in which a node's statements keep rows.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use baton_model::heap;
use baton_values::{Result, Value, sql_error};

use crate::file::SpillDisk;

/// Memory is drawn in steps of this size, and an operator's first step is free. So small
/// statements share no counter, and never spill or fail because of large ones.
const STEP: usize = 64 << 10;
/// However much the others have, an operator may take this part of the pool, so that it doesn't
/// spill in tiny pieces.
const LEAST_SHARE: usize = 128;
/// Rows spill while the heap still has this much room, since a full heap fails long statements.
const HEAP_MARGIN: usize = 4 << 20;
/// What can't spill may take all statements to this much, and one operator to half of it.
const CEILING: usize = 1 << 30;

#[derive(Clone, Debug)]
pub struct Config {
    /// What all statements together keep in memory. With zero, every row but an operator's first spills.
    pub memory_bytes: usize,
    pub directory: PathBuf,
    /// What all statements together may have on disk.
    pub disk_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self { memory_bytes: 512 << 20, directory: "/var/tmp".into(), disk_bytes: 16 << 30 }
    }
}

/// One node's room for sorts, hashes and other kept rows.
pub struct MemoryPool {
    size: usize,
    pub(crate) step: usize,
    used: Arc<AtomicUsize>,
    pub(crate) disk: Arc<SpillDisk>,
}

impl MemoryPool {
    pub fn new(Config { memory_bytes: size, directory, disk_bytes }: Config) -> Self {
        let disk = Arc::new(SpillDisk::new(directory, disk_bytes));
        Self { size, step: STEP.min(size / 2), used: Arc::default(), disk }
    }

    /// How many bytes are on disk now.
    pub fn bytes_on_disk(&self) -> u64 {
        self.disk.used.load(Ordering::Relaxed)
    }

    /// How many bytes have gone to disk so far.
    pub fn bytes_spilled(&self) -> u64 {
        self.disk.written.load(Ordering::Relaxed)
    }
}

/// One operator's share, which is given back when this is dropped.
#[derive(Default)]
pub struct Reservation {
    used: usize,
    drawn: usize,
    total: Option<Arc<AtomicUsize>>,
}

impl Reservation {
    /// Counts memory that has been taken, and says whether the operator may take more before it spills.
    /// It may have as much as it leaves, so the first gets half of the pool and the next a quarter.
    #[inline]
    pub fn fits(&mut self, pool: &MemoryPool, bytes: usize) -> bool {
        self.add(pool, bytes).is_none_or(|total| {
            self.used <= pool.size.saturating_sub(total).max(pool.size / LEAST_SHARE)
                && heap::has_room(HEAP_MARGIN)
        })
    }

    /// Counts memory that can't spill, and fails if there is too much of it.
    #[inline]
    pub fn grow(&mut self, pool: &MemoryPool, bytes: usize) -> Result<()> {
        let Some(total) = self.add(pool, bytes) else { return Ok(()) };
        require_below_ceiling(pool, self.drawn, total)?;
        baton_values::check_room(self.drawn.min(16 * STEP))
    }

    /// Notes that some memory is free for the operator to use again.
    pub fn shrink(&mut self, bytes: usize) {
        self.used -= bytes;
    }

    /// Gives what all operators have, if this one had to draw more.
    #[inline]
    fn add(&mut self, pool: &MemoryPool, bytes: usize) -> Option<usize> {
        self.used += bytes;
        (self.used > self.drawn + pool.step).then(|| {
            let more = self.used - std::mem::replace(&mut self.drawn, self.used);
            let total = self.total.get_or_insert_with(|| pool.used.clone());
            total.fetch_add(more, Ordering::Relaxed) + more
        })
    }
}

impl Drop for Reservation {
    #[inline]
    fn drop(&mut self) {
        if let Some(total) = &self.total {
            total.fetch_sub(self.drawn, Ordering::Relaxed);
        }
    }
}

pub(crate) fn require_below_ceiling(pool: &MemoryPool, own: usize, total: usize) -> Result<()> {
    let ceiling = CEILING.max(pool.size.saturating_mul(2));
    if own <= ceiling / 2 && total <= ceiling {
        return Ok(());
    }
    let message = "the statement needs too much memory for values that cannot spill to disk";
    Err(sql_error!(OUT_OF_MEMORY, "{message}").with_detail(format!(
        "This node's statements share {} MiB for those, and one step may use half.",
        ceiling >> 20
    )))
}

/// What keeping a row takes, with its place in a list or a table.
#[inline]
pub fn row_size(row: &[Value]) -> usize {
    24 + row.iter().map(Value::memory_size).sum::<usize>()
}

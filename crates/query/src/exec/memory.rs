//! Bounds the memory that a node's statements keep rows in. A node has no disk to spill to.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use baton_values::{Result, Value, sql_error};

/// Memory is drawn in steps of this size, and an operator's first step is free. So small
/// statements share no counter, and are never refused because of large ones.
const STEP: usize = 64 << 10;

/// One node's memory for sorts, hashes and other kept rows. One operator may take half of it.
#[derive(Clone)]
pub struct MemoryPool {
    size: usize,
    used: Arc<AtomicUsize>,
}

impl MemoryPool {
    pub fn new(bytes: usize) -> Self {
        Self { size: bytes, used: Arc::default() }
    }
}

/// One operator's share, which is given back when this is dropped.
#[derive(Default)]
pub(crate) struct Reservation {
    used: usize,
    drawn: usize,
    pool: Option<MemoryPool>,
}

impl Reservation {
    #[inline]
    pub fn grow(&mut self, pool: &MemoryPool, bytes: usize) -> Result<()> {
        self.used += bytes;
        if self.used > self.drawn + STEP { self.draw(pool) } else { Ok(()) }
    }

    /// Notes that some memory is free for the operator to use again.
    pub fn shrink(&mut self, bytes: usize) {
        self.used -= bytes;
    }

    fn draw(&mut self, pool: &MemoryPool) -> Result<()> {
        let more = self.used - self.drawn;
        let total =
            self.pool.get_or_insert_with(|| pool.clone()).used.fetch_add(more, Ordering::Relaxed)
                + more;
        self.drawn += more;
        if self.drawn <= pool.size / 2 && total <= pool.size {
            return baton_values::check_room(self.drawn.min(16 * STEP));
        }
        let mebibytes = pool.size >> 20;
        Err(sql_error!(
            OUT_OF_MEMORY,
            "the statement needs too much memory to sort, hash or keep its rows"
        )
        .with_detail(format!(
            "This node's statements share {mebibytes} MiB, and one step may use half."
        ))
        .with_hint(
            "Read fewer rows or columns, or add an index that gives the order or serves the join.",
        ))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            pool.used.fetch_sub(self.drawn, Ordering::Relaxed);
        }
    }
}

/// What keeping a row takes, with its allocation and its place in a list or a table.
pub(super) fn row_size(row: &[Value]) -> usize {
    48 + row.iter().map(Value::memory_size).sum::<usize>()
}

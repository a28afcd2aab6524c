//! How much memory the process has allocated, so that large work is refused before it runs out.
//!
//! The program's allocator keeps the count. Where none does, as in the simulator, there is always room.

use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

/// Work that needs less than this is never refused, so ordinary transactions go on.
const SMALL: usize = 256 << 10;

static USED: AtomicIsize = AtomicIsize::new(0);
static LIMIT: AtomicIsize = AtomicIsize::new(isize::MAX);

pub fn set_limit(bytes: usize) {
    LIMIT.store(bytes.try_into().unwrap_or(isize::MAX), Relaxed);
}

/// Takes note that `bytes` were allocated, or freed if negative.
pub fn count(bytes: isize) {
    USED.fetch_add(bytes, Relaxed);
}

/// Memory that has a budget of its own, and so takes no room from work while this lives.
#[derive(Debug, Default)]
pub struct Budgeted(usize);

impl Budgeted {
    pub fn get(&self) -> usize {
        self.0
    }

    pub fn set(&mut self, bytes: usize) {
        count(std::mem::replace(&mut self.0, bytes).cast_signed() - bytes.cast_signed());
    }
}

impl Drop for Budgeted {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[inline]
pub fn is_full() -> bool {
    USED.load(Relaxed) > LIMIT.load(Relaxed)
}

/// Whether work that needs about `bytes` may go ahead.
#[inline]
pub fn has_room(bytes: usize) -> bool {
    bytes < SMALL || USED.load(Relaxed).saturating_add_unsigned(bytes) <= LIMIT.load(Relaxed)
}

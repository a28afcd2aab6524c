//! The cap on the memory that sessions take for replies, and for what they would hand to another node.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Shares change in steps of this size. The first is free, so ordinary requests never touch the
/// budget, and are kept even when others have used it up.
pub const STEP: usize = 16 << 10;

pub struct Budget {
    limit: usize,
    used: AtomicUsize,
}

/// A part of the budget, given back on drop.
pub struct Share {
    budget: Arc<Budget>,
    taken: usize,
}

impl Budget {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, used: 0.into() })
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn share(self: &Arc<Self>) -> Share {
        Share { budget: self.clone(), taken: 0 }
    }
}

impl Share {
    /// Grows or shrinks to cover `bytes`, or says that the budget has no room for that.
    pub fn cover(&mut self, bytes: usize) -> bool {
        self.cover_within(bytes, self.budget.limit)
    }

    /// Grows to cover `bytes`, but only from the first half of the budget. Clients that read slowly so
    /// leave room for what others need to outlast their nodes.
    pub fn borrow(&mut self, bytes: usize) -> bool {
        self.cover_within(bytes.max(self.taken), self.budget.limit / 2)
    }

    fn cover_within(&mut self, bytes: usize, limit: usize) -> bool {
        let (wanted, used) = (bytes / STEP * STEP, &self.budget.used);
        let change = |used| Some(used - self.taken + wanted).filter(|&used| used <= limit);
        let fits = wanted == self.taken || used.fetch_update(Relaxed, Relaxed, change).is_ok();
        if fits {
            self.taken = wanted;
        }
        fits
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.cover(0);
    }
}

//! Keeps work out of the cache's empty room, where the process could not hold both.
//!
//! The heap has one limit for blocks and work together, so work may borrow what the cache has not filled.
//! But the cache fills regardless of that limit, and the holes that it leaves serve no large value. So on a
//! node with little to spare, the room for blocks counts as used while it is vacant.

use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use baton_model::{BLOCK_HEADER, heap};

/// What is allocated for a block of 8 KiB: its body, and the two counts of an `Arc`.
const BLOCK_BYTES: usize = (8 << 10) - BLOCK_HEADER + 2 * size_of::<usize>();

static RESERVED: AtomicIsize = AtomicIsize::new(0);
static FILLED: AtomicIsize = AtomicIsize::new(0);

/// Call it once, before there are any blocks. `spare` is the memory beside the cache.
pub fn reserve(cache_bytes: usize, spare: usize) {
    // A cache of the default size, which is a third of `spare`, lends all of its room.
    let kept = cache_bytes.saturating_sub(spare.saturating_sub(cache_bytes) / 2);
    // The rest is for the frames' records, or is freed by eviction ahead of need.
    let reserved = (kept / 20 * 17).cast_signed();
    heap::count(reserved);
    RESERVED.store(reserved, Relaxed);
}

/// `sign` is 1 if so many bytes were allocated, and -1 if they were freed.
#[inline]
pub fn note(bytes: usize, sign: isize) {
    if bytes == BLOCK_BYTES && RESERVED.load(Relaxed) > 0 {
        fill(sign * BLOCK_BYTES.cast_signed());
    }
}

#[cold]
fn fill(change: isize) {
    let (reserved, before) = (RESERVED.load(Relaxed), FILLED.fetch_add(change, Relaxed));
    heap::count(before.min(reserved) - (before + change).min(reserved));
}

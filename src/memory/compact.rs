//! A node with little memory to spare takes its heap from glibc, which joins free neighbours.
//!
//! mimalloc keeps each size of block in pages of its own, and each size of page in chunks of its own. Under
//! bulk loads it so took twice what was in use. glibc is slower, since all threads share one lock, and has no
//! huge pages (journal/compact-heap.md).
//!
//! Invariant: a block goes back to the allocator that it came from, which its address tells.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libmimalloc_sys::mi_is_in_heap_region;
use mimalloc::MiMalloc;

/// It is never cleared. Whoever is handed one of glibc's blocks so sees it set.
static IS_ENABLED: AtomicBool = AtomicBool::new(false);

pub fn enable() {
    // Left to itself, glibc would keep ever larger blocks in its heap, where they leave holes.
    // SAFETY: glibc sets its options under its lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
    }
    IS_ENABLED.store(true, Relaxed);
}

#[inline]
fn is_glibcs(block: *mut u8) -> bool {
    // SAFETY: it only looks the address up.
    IS_ENABLED.load(Relaxed) && !unsafe { mi_is_in_heap_region(block.cast()) }
}

/// mimalloc, until [`enable`] is called.
pub struct Heap;

// SAFETY: each call is passed on unchanged, and by the invariant to the right allocator.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match IS_ENABLED.load(Relaxed) {
            true => unsafe { System.alloc(layout) },
            false => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match IS_ENABLED.load(Relaxed) {
            true => unsafe { System.alloc_zeroed(layout) },
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match is_glibcs(block) {
            true => unsafe { System.realloc(block, layout, size) },
            false => unsafe { MiMalloc.realloc(block, layout, size) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_glibcs(block) {
            true => unsafe { System.dealloc(block, layout) },
            false => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }
}

//! On a node with little memory, huge blocks are mapped one by one, and unmapped when they are freed.
//!
//! mimalloc keeps what it has freed, in arenas that can't be joined. If a few blocks of different
//! sizes fill a large part of the memory, the holes that they leave take more than the count of the
//! heap allows for.
//!
//! Invariant: a block's layout alone says whether it is mapped, and that never changes.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;
use std::sync::OnceLock;

use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap_anonymous, mremap, munmap};

use super::thread_cache::ThreadCache;

const LEAST_SIZE: usize = 8 << 20;
const PAGE: usize = 4096;

/// The first huge block settles it, if [`enable`] has not.
static IS_ENABLED: OnceLock<bool> = OnceLock::new();

pub fn enable() {
    IS_ENABLED.get_or_init(|| true);
}

#[inline]
fn is_mapped(size: usize, align: usize) -> bool {
    size >= LEAST_SIZE && align <= PAGE && *IS_ENABLED.get_or_init(|| false)
}

#[cold]
fn map(size: usize) -> *mut u8 {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses the address, so nothing is mapped over.
    let mapped = unsafe { mmap_anonymous(null_mut(), size, access, MapFlags::PRIVATE) };
    mapped.map_or(null_mut(), <*mut _>::cast)
}

pub struct Mapped;

// SAFETY: a new mapping is zeroed and starts a page. By the invariant, each block goes back to where
// it came from.
unsafe impl GlobalAlloc for Mapped {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_mapped(layout.size(), layout.align()) {
            true => map(layout.size()),
            false => unsafe { ThreadCache.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_mapped(layout.size(), layout.align()) {
            true => map(layout.size()),
            false => unsafe { ThreadCache.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match (is_mapped(layout.size(), layout.align()), is_mapped(size, layout.align())) {
            (false, false) => unsafe { ThreadCache.realloc(block, layout, size) },
            (true, true) => unsafe {
                let moved = mremap(block.cast(), layout.size(), size, MremapFlags::MAYMOVE);
                moved.map_or(null_mut(), <*mut _>::cast)
            },
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_mapped(layout.size(), layout.align()) {
            // It fails only if the process has too many mappings, and the block is then merely lost.
            true => _ = unsafe { munmap(block.cast(), layout.size()) },
            false => unsafe { ThreadCache.dealloc(block, layout) },
        }
    }
}

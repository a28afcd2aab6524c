//! A cache of freed blocks in each thread, in front of mimalloc.
//!
//! mimalloc hands out every block of a 64 KiB page before it reuses a freed one, so a statement's
//! short-lived allocations each miss the processor's cache. Here the block that was freed last is
//! the next to be used, and is still warm.
//!
//! Invariant: a block whose layout has a [`Class`] was allocated with that class's layout. So any
//! block of a class can serve any request of it, whichever thread allocated it.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::NonNull;

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
/// Classes are [`ALIGN`] apart up to this size, and [`COARSE_STEP`] apart up to [`LARGEST`].
const LARGEST_FINE: usize = 1 << 10;
const COARSE_STEP: usize = 256;
const LARGEST: usize = 4 << 10;
const FINE_CLASSES: usize = LARGEST_FINE / ALIGN;
const CLASSES: usize = FINE_CLASSES + (LARGEST - LARGEST_FINE) / COARSE_STEP;
/// The most blocks that a thread keeps of each class, which comes to 2 MiB in all.
const DEPTH: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        match layout.size().wrapping_sub(1) {
            _ if layout.align() > ALIGN => None,
            last @ ..LARGEST_FINE => Some(Self(last / ALIGN)),
            last @ ..LARGEST => Some(Self(FINE_CLASSES + (last - LARGEST_FINE) / COARSE_STEP)),
            _ => None,
        }
    }

    fn layout(self) -> Layout {
        let size = match self.0.checked_sub(FINE_CLASSES) {
            None => (self.0 + 1) * ALIGN,
            Some(coarse) => LARGEST_FINE + (coarse + 1) * COARSE_STEP,
        };
        Layout::from_size_align(size, ALIGN).expect("the size is small")
    }
}

/// A stack of free blocks, each of which begins with the address of the one below it.
struct FreeList {
    top: Cell<Link>,
    len: Cell<usize>,
}

type Link = Option<NonNull<u8>>;

impl FreeList {
    #[inline]
    fn pop(&self) -> Link {
        let block = self.top.get()?;
        // SAFETY: `push` wrote the link, and the block has been this list's alone since.
        self.top.set(unsafe { block.cast::<Link>().read() });
        self.len.update(|len| len - 1);
        Some(block)
    }

    /// False if the list is full.
    ///
    /// # Safety
    /// The caller gives up `block`, which is of this list's class.
    #[inline]
    unsafe fn push(&self, block: *mut u8) -> bool {
        let has_room = self.len.get() < DEPTH;
        if has_room {
            // SAFETY: every class is large enough for a link, and aligned for one.
            unsafe { block.cast::<Link>().write(self.top.replace(NonNull::new(block))) };
            self.len.update(|len| len + 1);
        }
        has_room
    }
}

struct FreeLists([FreeList; CLASSES]);

/// Threads for blocking work come and go, and must not take their blocks with them.
impl Drop for FreeLists {
    fn drop(&mut self) {
        for (class, list) in self.0.iter().enumerate() {
            while let Some(block) = list.pop() {
                // SAFETY: by the invariant, the block was allocated with this layout.
                unsafe { MiMalloc.dealloc(block.as_ptr(), Class(class).layout()) };
            }
        }
    }
}

thread_local! {
    static FREE: FreeLists = const {
        FreeLists([const { FreeList { top: Cell::new(None), len: Cell::new(0) } }; CLASSES])
    };
}

pub struct ThreadCache;

// SAFETY: a class's layout is at least as large and as aligned as any layout of that class, and each
// method keeps the invariant. The rest is passed on unchanged.
unsafe impl GlobalAlloc for ThreadCache {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        match FREE.try_with(|free| free.0[class.0].pop()) {
            Ok(Some(block)) => block.as_ptr(),
            _ => unsafe { MiMalloc.alloc(class.layout()) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (from, to) if from == to => block,
            _ => {
                let moved = unsafe { self.alloc(new) };
                if !moved.is_null() {
                    unsafe { moved.copy_from_nonoverlapping(block, size.min(old.size())) };
                    unsafe { self.dealloc(block, old) };
                }
                moved
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if FREE.try_with(|free| unsafe { free.0[class.0].push(block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, class.layout()) };
        }
    }
}

/// The tests' own allocator is this one, so plain vectors exercise it.
#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_holds_all_its_layouts() {
        for size in 1..=2 * LARGEST {
            let class = Class::of(Layout::from_size_align(size, 1).unwrap());
            assert_eq!(class.is_some(), size <= LARGEST);
            if let Some(class) = class {
                assert!(class.0 < CLASSES);
                assert!((size..size + COARSE_STEP).contains(&class.layout().size()));
                assert_eq!(Class::of(class.layout()), Some(class));
            }
        }
        assert_eq!(Class::of(Layout::from_size_align(64, 2 * ALIGN).unwrap()), None);
    }

    #[test]
    fn the_last_block_freed_is_used_next_and_is_cleared_if_asked() {
        let used = std::hint::black_box(vec![7u8; 3000]);
        let address = used.as_ptr().addr();
        drop(used);
        let cleared = std::hint::black_box(vec![0u8; 2900]);
        assert_eq!(cleared.as_ptr().addr(), address);
        assert!(cleared.iter().all(|&byte| byte == 0));
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_shrink_and_pass_between_threads() {
        let mut blocks = vec![Vec::<u8>::new(); 8 * DEPTH];
        for seed in 0..8 {
            let resize = move || {
                let mut random = fastrand::Rng::with_seed(seed);
                for _ in 0..5_000 {
                    let at = random.usize(..blocks.len());
                    let block = &mut blocks[at];
                    assert!(block.iter().all(|&byte| byte == at as u8));
                    block.resize(random.usize(..2 * LARGEST) >> random.usize(..8), at as u8);
                    block.shrink_to_fit();
                }
                blocks
            };
            blocks = std::thread::spawn(resize).join().unwrap();
        }
    }
}

//! How much memory the process has allocated, so that large work is refused before it runs out.
//!
//! The program's allocator keeps the count. Where none does, as in the simulator, there is always room.

mod caches;

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed};

pub use caches::{Cache, Cached, make_room_in_caches, register};

/// Work that needs less than this is never refused, so ordinary transactions go on.
const SMALL: usize = 256 << 10;
/// A session may always keep so much of each kind of thing.
const TINY: usize = 16 << 10;
/// Each thread reports in steps of this size, so that threads seldom touch the shared count.
const COUNT_STEP: usize = 512 << 10;

static USED: AtomicIsize = AtomicIsize::new(0);
static LIMIT: AtomicIsize = AtomicIsize::new(isize::MAX);
static WORK: AtomicUsize = AtomicUsize::new(usize::MAX);

thread_local! {
    /// What this thread has allocated, less what it has freed, and how much of that is in [`USED`].
    static OWN: (Cell<isize>, Cell<isize>) = const { (Cell::new(0), Cell::new(0)) };
}

/// Sets the limit for a process that keeps up to `blocks` bytes of blocks.
pub fn set_budget(blocks: usize, work: usize) {
    set_limit(blocks + work);
    WORK.store(work, Relaxed);
}

/// The part of the limit that is not for blocks.
pub fn for_work() -> usize {
    WORK.load(Relaxed)
}

pub fn set_limit(bytes: usize) {
    LIMIT.store(bytes.try_into().unwrap_or(isize::MAX), Relaxed);
}

/// Takes note that `bytes` were allocated, or freed if negative.
pub fn count(bytes: isize) {
    USED.fetch_add(bytes, Relaxed);
}

/// [`count`] for the allocator.
#[inline]
pub fn count_allocation(bytes: isize) {
    OWN.with(|(own, reported)| {
        own.update(|sum| sum + bytes);
        if own.get().abs_diff(reported.get()) > COUNT_STEP {
            count(own.get() - reported.replace(own.get()));
        }
    });
}

fn own() -> isize {
    OWN.with(|(own, _)| own.get())
}

/// Makes something, and says by how many bytes that has grown the heap.
pub fn weigh<T>(make: impl FnOnce() -> T) -> (T, usize) {
    let before = own();
    (make(), (own() - before).try_into().unwrap_or(0))
}

/// [`weigh`] for work that may wait. Other tasks' allocations don't count.
pub fn weighed<F: Future>(mut make: Pin<&mut F>) -> impl Future<Output = (F::Output, usize)> {
    let mut grown = 0;
    poll_fn(move |cx| {
        let before = own();
        let polled = make.as_mut().poll(cx);
        grown += own() - before;
        polled.map(|made| (made, grown.try_into().unwrap_or(0)))
    })
}

/// Memory outside the heap, such as a stack, which takes room from work while this lives.
#[derive(Debug)]
pub struct Share(usize);

impl Share {
    pub fn regardless(bytes: usize) -> Self {
        count(bytes.cast_signed());
        Self(bytes)
    }

    /// It counts first and asks then, so two threads never get the same room.
    pub fn if_room(bytes: usize) -> Option<Self> {
        Some(Self::regardless(bytes)).filter(|_| fits(0))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        count(-self.0.cast_signed());
    }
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

/// By how much so many more bytes would pass the limit.
#[inline]
fn excess(bytes: usize) -> usize {
    let wanted = USED.load(Relaxed).saturating_add_unsigned(bytes);
    wanted.saturating_sub(LIMIT.load(Relaxed)).try_into().unwrap_or(0)
}

#[inline]
fn fits(bytes: usize) -> bool {
    #[cold]
    fn fits_without_caches(bytes: usize) -> bool {
        caches::give_up(excess(bytes));
        excess(bytes) == 0
    }
    excess(bytes) == 0 || fits_without_caches(bytes)
}

#[inline]
pub fn is_full() -> bool {
    !fits(0)
}

/// Whether small things, of which each was let through, have added up to far more than the limit.
pub fn is_overdrawn() -> bool {
    excess(0) > for_work() / 2
}

/// Whether work that needs about `bytes` may go ahead.
#[inline]
pub fn has_room(bytes: usize) -> bool {
    bytes < SMALL || fits(bytes)
}

/// Whether a session may go on keeping things of one kind, which it has made and which take `bytes`
/// in all. Unlike a statement's passing needs, those of all sessions add up.
#[inline]
pub fn may_keep(bytes: usize) -> bool {
    match bytes {
        ..TINY => true,
        TINY..SMALL => !is_overdrawn(),
        _ => fits(SMALL),
    }
}

//! The tasks of one loop that wait for it to have nothing else to do. See [`crate::lull`].

use std::cell::{Cell, RefCell};
use std::task::{Poll, Waker};

use crate::Instant;

thread_local! {
    /// Each with its deadline.
    static WAITERS: RefCell<Vec<(Instant, Waker)>> = const { RefCell::new(Vec::new()) };
    /// The last lull that any task was waiting for.
    static LAST_LULL: Cell<Instant> = const { Cell::new(Instant::from_nanos(0)) };
}

pub fn poll(since: Instant, deadline: Instant, waker: &Waker) -> Poll<()> {
    if LAST_LULL.get() >= since || crate::now() >= deadline {
        return Poll::Ready(());
    }
    WAITERS.with_borrow_mut(|waiters| waiters.push((deadline, waker.clone())));
    Poll::Pending
}

pub fn are_awaited() -> bool {
    WAITERS.with_borrow(|waiters| !waiters.is_empty())
}

/// Call it after each pass of the loop. Returns whether it woke any task.
pub fn wake_due(is_lull: bool) -> bool {
    are_awaited()
        && WAITERS.with_borrow_mut(|waiters| {
            let (now, before) = (crate::now(), waiters.len());
            if is_lull {
                LAST_LULL.set(now);
            }
            let due = waiters.extract_if(.., |(deadline, _)| is_lull || *deadline <= now);
            due.for_each(|(_, waker)| waker.wake());
            waiters.len() < before
        })
}

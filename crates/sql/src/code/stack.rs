//! Finds stack for calls within calls.
//!
//! A waiting call keeps its state on the heap, but each poll goes down through all the calls around
//! it, and so does dropping them. A thread whose stack overflows takes its node with it.

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll};

use baton_model::heap::Share;
use baton_values::{Result, SqlError, sql_error};

/// More than the deepest statement takes between two calls.
const NEEDED: usize = 3 << 19;
const SEGMENT: usize = 8 << 20;
/// For one session.
const MAX_SEGMENTS: u32 = 4;

thread_local! {
    /// Those in use by the poll that is under way.
    static SEGMENTS: Cell<u32> = const { Cell::new(0) };
}

pub(super) struct Deep<F> {
    call: Option<Pin<Box<F>>>,
    is_waiting: bool,
    /// The room for the segment that each of its polls maps, if it is the first call on one.
    segment: Option<Share>,
}

pub(super) fn deep<F>(call: F) -> Deep<F> {
    Deep { call: Some(Box::pin(call)), is_waiting: false, segment: None }
}

pub(super) fn too_deep() -> SqlError {
    sql_error!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
        .with_hint("Look for a function or a trigger that calls itself without end.")
}

impl<T, F: Future<Output = Result<T>>> Future for Deep<F> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<T>> {
        let Self { call, is_waiting, segment } = &mut *self;
        let call = call.as_mut().expect("it is taken only to be dropped").as_mut();
        let polled = if stacker::remaining_stack().is_some_and(|left| left >= NEEDED) {
            call.poll(cx)
        } else {
            if SEGMENTS.get() == MAX_SEGMENTS {
                return Poll::Ready(Err(too_deep()));
            }
            if segment.is_none() {
                // A call that has begun may be in the midst of a change.
                *segment = Some(match is_waiting {
                    true => Share::regardless(SEGMENT),
                    false => Share::if_room(SEGMENT).ok_or_else(no_room)?,
                });
            }
            let before = SEGMENTS.replace(SEGMENTS.get() + 1);
            scopeguard::defer!(SEGMENTS.set(before));
            stacker::grow(SEGMENT, || call.poll(cx))
        };
        *is_waiting = polled.is_pending();
        polled
    }
}

fn no_room() -> SqlError {
    sql_error!(OUT_OF_MEMORY, "out of memory")
        .with_detail("This node has no room for the stack of so many calls within each other.")
}

impl<F> Drop for Deep<F> {
    /// Only a call that waits has others within it.
    fn drop(&mut self) {
        if self.is_waiting {
            stacker::maybe_grow(NEEDED, SEGMENT, || self.call = None);
        }
    }
}

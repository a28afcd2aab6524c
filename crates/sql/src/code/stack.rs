//! Finds stack for calls within calls.
//!
//! A waiting call keeps its state on the heap, but each poll goes down through all the calls around
//! it, and so does dropping them. A thread whose stack overflows takes its node with it.

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll};

use baton_values::{Result, SqlError, sql_error};

/// More than the deepest statement takes between two calls.
const NEEDED: usize = 3 << 19;
const SEGMENT: usize = 8 << 20;
/// A node sets aside only so much memory for stacks.
const MAX_SEGMENTS: u32 = 4;

thread_local! {
    /// Those in use by the poll that is under way.
    static SEGMENTS: Cell<u32> = const { Cell::new(0) };
}

pub(super) struct Deep<F>(Option<Pin<Box<F>>>);

pub(super) fn deep<F>(call: F) -> Deep<F> {
    Deep(Some(Box::pin(call)))
}

pub(super) fn too_deep() -> SqlError {
    sql_error!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
        .with_hint("Look for a function or a trigger that calls itself without end.")
}

impl<T, F: Future<Output = Result<T>>> Future for Deep<F> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<T>> {
        let call = self.0.as_mut().expect("it is taken only to be dropped").as_mut();
        if stacker::remaining_stack().is_some_and(|left| left >= NEEDED) {
            return call.poll(cx);
        }
        if SEGMENTS.get() == MAX_SEGMENTS {
            return Poll::Ready(Err(too_deep()));
        }
        let before = SEGMENTS.replace(SEGMENTS.get() + 1);
        scopeguard::defer!(SEGMENTS.set(before));
        stacker::grow(SEGMENT, || call.poll(cx))
    }
}

impl<F> Drop for Deep<F> {
    fn drop(&mut self) {
        stacker::maybe_grow(NEEDED, SEGMENT, || self.0 = None);
    }
}

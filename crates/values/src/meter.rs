//! Stops a computation that would hold its worker for too long, or fill the node's memory.
//!
//! A *turn* is one poll of a session. Loops whose length a client decides call [`spend`], which now
//! and then looks at the heap and at the processor time that the turn has used. Past a limit it
//! unwinds to the nearest [`metered`], which returns the error. So even `clone` and `cmp` can be
//! stopped.
//!
//! 1. Only code that changes no shared state runs under [`metered`], so unwinding loses nothing.
//!    Anywhere else, [`spend`] just marks the turn as long.
//! 2. Time is the thread's own, so a node that is frozen or has no core refuses nothing for that.
//! 3. Steps decide only how often the meter looks. One stands for some nanoseconds, or 16 bytes.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use baton_host::Instant;
use baton_model::heap;

use crate::{Result, SqlError, Value, sql_error};

/// Half of what gets a node evicted.
const LONGEST_TURN: Duration = Duration::from_secs(1);
const STEPS_PER_LOOK: usize = 1 << 16;
const BYTES_PER_STEP: usize = 16;
/// Reading the processor time is a system call, so turns share a reading for this long.
const SHARED_FOR: Duration = Duration::from_millis(10);

thread_local! {
    static STARTED: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The thread's processor time shortly before this turn, and when it was read.
    static READING: Cell<Option<(Duration, Instant)>> = const { Cell::new(None) };
    static SPENT: Cell<usize> = const { Cell::new(0) };
    static IS_LONG: Cell<bool> = const { Cell::new(false) };
}

/// Runs one poll of a session, which begins at `start`.
#[inline]
pub fn turn<T>(start: Instant, poll: impl FnOnce() -> T) -> T {
    if READING.get().is_none_or(|(_, read)| start - read > SHARED_FOR) {
        READING.set(Some((baton_host::processor_time(), start)));
    }
    STARTED.set(Some(start));
    SPENT.set(0);
    let polled = poll();
    STARTED.set(None);
    if IS_LONG.take() {
        READING.set(None);
    }
    polled
}

/// How long this turn has lasted by the clock.
#[inline]
pub fn turn_length() -> Duration {
    STARTED.get().map_or(Duration::ZERO, Instant::elapsed)
}

/// Whether this turn has done so much that it should end at its next chance.
#[inline]
pub fn is_turn_long() -> bool {
    IS_LONG.get()
}

/// Runs code that changes no shared state, and that [`spend`] may therefore stop.
#[inline(always)]
pub fn metered<T, E: From<SqlError>>(compute: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    catch_unwind(AssertUnwindSafe(|| baton_host::computing(compute))).unwrap_or_else(|panic| {
        Err((*panic.downcast::<SqlError>().unwrap_or_else(|bug| resume_unwind(bug))).into())
    })
}

/// Counts work that is about to be done, or has just been.
#[inline]
pub fn spend(steps: usize) {
    SPENT.set(SPENT.get().saturating_add(steps));
    if SPENT.get() >= STEPS_PER_LOOK {
        look();
    }
}

/// Counts the reading or writing of bytes.
#[inline]
pub fn spend_bytes(bytes: usize) {
    spend(1 + bytes / BYTES_PER_STEP);
}

/// Counts what a function is given, or has made. Its size is no guide to how long the function takes,
/// so a bulky value also makes the meter look at the clock.
#[inline]
pub fn meet(values: &[Value]) {
    if values.iter().any(Value::is_bulky) {
        meet_bulk(values);
    }
}

#[cold]
fn meet_bulk(values: &[Value]) {
    let length = turn_length();
    if length > Duration::from_micros(500) {
        IS_LONG.set(true);
    }
    // A virtual machine's pause can count as processor time, and small values must not pay for it.
    if length >= LONGEST_TURN && values.iter().map(Value::memory_size).sum::<usize>() >= 4096 {
        look();
    }
}

#[cold]
fn look() {
    let (Some(_), Some((before, _))) = (STARTED.get(), READING.get()) else { return SPENT.set(0) };
    IS_LONG.set(true);
    if !baton_host::is_computing() {
        // The steps stand, so the first code that may be stopped looks at once.
        return;
    }
    SPENT.set(0);
    let error = if heap::is_full() {
        sql_error!(OUT_OF_MEMORY, "out of memory")
            .with_detail("This node has no room for a large statement or value.")
    } else if baton_host::processor_time().saturating_sub(before) > LONGEST_TURN {
        sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "planning the statement, or computing one row, takes more than {LONGEST_TURN:?}"
        )
        .with_hint("Use shorter lists or smaller values.")
    } else {
        return;
    };
    resume_unwind(Box::new(error))
}

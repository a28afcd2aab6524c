//! Stops a computation that would hold its worker for too long, or fill the node's memory.
//!
//! A *turn* is one poll of a session. Loops whose length a client decides call [`spend`], which now
//! and then looks at the heap and at the processor time that the turn has used. Past a limit it
//! unwinds to the nearest [`metered`], which returns the error. So even `clone` and `cmp` can be
//! stopped.
//!
//! 1. Only code that changes no shared state runs under [`metered`], so unwinding loses nothing.
//!    Anywhere else, [`spend`] just marks the turn as long.
//! 2. Time is the thread's own, so a pause of the node counts for nothing. A thread that is short of
//!    a core gives up a large computation early, since its node would otherwise be evicted.
//! 3. Steps decide only how often the meter looks. One stands for some nanoseconds, or 16 bytes.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::time::Duration;

use baton_host::Instant;
use baton_model::heap;

use crate::{Result, SqlError, Value, sql_error};

/// Half of what gets a node evicted.
const LONGEST_TURN: Duration = Duration::from_secs(1);
/// By the clock, for a turn that has computed much on a thread that often has no core.
const LONGEST_STARVED_TURN: Duration = Duration::from_millis(1300);
/// Of the time between two looks, any more than this is taken for a pause of the whole node.
const LONGEST_GAP: Duration = Duration::from_millis(200);
const LONGEST_APART: Duration = Duration::from_secs(30);
const STEPS_PER_LOOK: usize = 1 << 16;
const BYTES_PER_STEP: usize = 16;
/// Reading the processor time is a system call, so turns share a reading for this long.
const SHARED_FOR: Duration = Duration::from_millis(10);

thread_local! {
    static STARTED: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The thread's processor time shortly before this turn, and when it was read.
    static READING: Cell<Option<(Duration, Instant)>> = const { Cell::new(None) };
    /// The turn's length at the last look, and how much of that was no pause.
    static AWAKE: Cell<(Duration, Duration)> = const { Cell::new((Duration::ZERO, Duration::ZERO)) };
    static IS_APART: Cell<bool> = const { Cell::new(false) };
    static SPENT: Cell<usize> = const { Cell::new(0) };
    static IS_LONG: Cell<bool> = const { Cell::new(false) };
    /// That of the session whose turn it is.
    static INTERRUPTION: Cell<Option<Interruption>> = const { Cell::new(None) };
    static IS_INTERRUPTIBLE: Cell<bool> = const { Cell::new(false) };
}

/// Fails once the running statement has been cancelled, or has timed out.
pub type Interruption = Box<dyn Fn() -> Result<()>>;

/// Runs a session's work, whose [`interruptible`] parts then heed this.
pub fn heeding<F: Future>(
    interruption: Interruption,
    mut work: Pin<&mut F>,
) -> impl Future<Output = F::Output> {
    let mut own = Some(interruption);
    std::future::poll_fn(move |cx| {
        let outer = INTERRUPTION.replace(own.take());
        let _lent = scopeguard::guard(outer, |outer| own = INTERRUPTION.replace(outer));
        work.as_mut().poll(cx)
    })
}

/// Runs one poll of a session, which begins at `start`.
#[inline]
pub fn turn<T>(start: Instant, poll: impl FnOnce() -> T) -> T {
    if READING.get().is_none_or(|(_, read)| start - read > SHARED_FOR) {
        READING.set(Some((baton_host::processor_time(), start)));
    }
    STARTED.set(Some(start));
    SPENT.set(0);
    // A contained panic may have left it set.
    IS_INTERRUPTIBLE.set(false);
    let polled = poll();
    STARTED.set(None);
    if IS_LONG.take() {
        READING.set(None);
        AWAKE.take();
    }
    polled
}

/// Like [`metered`], on a thread that nothing else waits for, and so with far more time.
pub fn apart<T>(compute: impl FnOnce() -> Result<T>) -> Result<T> {
    IS_APART.set(true);
    let computed = turn(baton_host::now(), || metered(compute));
    IS_APART.set(false);
    computed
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

/// [`metered`], for code that can't fail by itself.
#[inline(always)]
pub fn run<T>(compute: impl FnOnce() -> T) -> Result<T> {
    metered(|| Ok(compute()))
}

/// Like [`metered`], for a computation that a cancel or a timeout of its statement stops too.
#[inline(always)]
pub fn interruptible<T, E: From<SqlError>>(compute: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    let outer = IS_INTERRUPTIBLE.replace(true);
    let computed = metered(compute);
    IS_INTERRUPTIBLE.set(outer);
    computed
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

/// For a loop whose text may be thousands of times as large as its value. The buffer doubles when it
/// is full, and the heap must have room for that beforehand.
#[inline]
pub(crate) fn expect_growth(out: &Vec<u8>) {
    const MARGIN: usize = 1 << 20;
    if out.len() > 16 * MARGIN
        && out.capacity() - out.len() < MARGIN
        && baton_host::is_computing()
        && let Err(error) = crate::check_room(2 * out.capacity())
    {
        resume_unwind(Box::new(error));
    }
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
        if baton_host::is_computing()
            && let Err(error) = check_interruption()
        {
            resume_unwind(Box::new(error));
        }
    }
    // A virtual machine's pause can count as processor time, and small values must not pay for it.
    if length >= LONGEST_GAP
        && baton_host::is_computing()
        && let Err(error) = check_time()
        && values.iter().map(Value::memory_size).sum::<usize>() >= 4096
    {
        resume_unwind(Box::new(error));
    }
}

#[cold]
fn look() {
    if STARTED.get().is_none() {
        return SPENT.set(0);
    }
    IS_LONG.set(true);
    if !baton_host::is_computing() {
        // The steps stand, so the first code that may be stopped looks at once.
        return;
    }
    SPENT.set(0);
    if let Err(error) = check_interruption().and_then(|()| check_heap()).and_then(|()| check_time())
    {
        resume_unwind(Box::new(error));
    }
}

fn check_interruption() -> Result<()> {
    let interruption = INTERRUPTION.take();
    let checked =
        interruption.iter().filter(|_| IS_INTERRUPTIBLE.get()).try_for_each(|check| check());
    INTERRUPTION.set(interruption);
    checked
}

fn check_heap() -> Result<()> {
    if !heap::is_full() {
        return Ok(());
    }
    Err(sql_error!(OUT_OF_MEMORY, "out of memory")
        .with_detail("This node has no room for a large statement or value."))
}

fn check_time() -> Result<()> {
    let Some((before, _)) = READING.get() else { return Ok(()) };
    let (used, length) = (baton_host::processor_time().saturating_sub(before), turn_length());
    if IS_APART.get() {
        let message = "converting one row or value takes more than";
        return match used > LONGEST_APART {
            true => Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message} {LONGEST_APART:?}")),
            false => Ok(()),
        };
    }
    let (last_look, awake) = AWAKE.get();
    let awake = awake + length.saturating_sub(last_look).min(LONGEST_GAP);
    AWAKE.set((length, awake));
    judge(used, awake)
}

/// `used` is the turn's processor time, and `awake` its length without the node's pauses.
fn judge(used: Duration, awake: Duration) -> Result<()> {
    const WORK: &str = "planning the statement, or computing one row,";
    if used > LONGEST_TURN {
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{WORK} takes more than {LONGEST_TURN:?}")
            .with_hint("Use shorter lists or smaller values."));
    }
    if used > LONGEST_TURN / 3 && awake > LONGEST_STARVED_TURN {
        let message =
            format!("this node is too short of processor time: {WORK} has taken {awake:.1?}");
        return Err(sql_error!(INSUFFICIENT_RESOURCES, "{message}"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SqlState;

    #[test]
    fn only_a_turn_that_has_computed_much_is_refused() {
        let state = |used, awake| {
            let [used, awake] = [used, awake].map(Duration::from_millis);
            judge(used, awake).err().map(|error| error.state)
        };
        assert_eq!(state(50, 60_000), None);
        assert_eq!(state(900, 1000), None);
        assert_eq!(state(500, 1500), Some(SqlState::INSUFFICIENT_RESOURCES));
        assert_eq!(state(1100, 1500), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
    }
}

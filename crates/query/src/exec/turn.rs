//! Keeps a costly statement from holding its worker, which also serves other sessions and the links
//! to other nodes. A node whose link stays mute for seconds is evicted.
//!
//! A *turn* is one poll of a session. Statements end theirs between rows, but one row of bulky values
//! can take long by itself. So such a row ends the turn, a turn that is far too long fails its
//! statement, and after a long turn all of the worker's sessions stand back for its other tasks.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use baton_host::Instant;
use baton_values::{Result, Value, sql_error};

const FAIR: Duration = Duration::from_millis(2);
const LONG: Duration = Duration::from_millis(20);
const TOO_LONG: Duration = Duration::from_secs(1);
/// A rest lasts for this many skipped polls, which is several looks at the sockets. One that went by
/// the clock could pass while the thread has no core.
const REST: u32 = 1000;

thread_local! {
    static STARTED: Cell<Option<Instant>> = const { Cell::new(None) };
    static MET_BULK: Cell<bool> = const { Cell::new(false) };
    static REST_LEFT: Cell<u32> = const { Cell::new(0) };
}

/// Runs a session.
pub async fn taking_turns<T>(mut session: Pin<&mut impl Future<Output = T>>) -> T {
    poll_fn(|cx| {
        if let Some(left) = REST_LEFT.get().checked_sub(1) {
            REST_LEFT.set(left);
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let start = baton_host::now();
        STARTED.set(Some(start));
        let polled = session.as_mut().poll(cx);
        STARTED.set(None);
        MET_BULK.set(false);
        if start.elapsed() > LONG {
            REST_LEFT.set(REST);
        }
        polled
    })
    .await
}

/// Call this between a session's requests and statements, which may be cheap but without end.
pub async fn end_long_turn() {
    if STARTED.get().is_some_and(|start| start.elapsed() > FAIR) {
        baton_host::yield_now().await;
    }
}

/// Whether this turn has met a bulky value, so that the clock is worth a look.
#[inline]
pub(super) fn has_met_bulk() -> bool {
    MET_BULK.get()
}

/// Takes note of what a function is given, or has made.
#[inline]
pub(super) fn meet(values: &[Value]) -> Result<()> {
    if values.iter().any(Value::is_bulky) { meet_bulk(values) } else { Ok(()) }
}

#[cold]
fn meet_bulk(values: &[Value]) -> Result<()> {
    let Some(start) = STARTED.get() else { return Ok(()) };
    MET_BULK.set(true);
    // With small values, it is more likely that the whole process was held up.
    if start.elapsed() < TOO_LONG || values.iter().map(Value::memory_size).sum::<usize>() < 4096 {
        return Ok(());
    }
    Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "one row takes more than {TOO_LONG:?} to compute"))
}

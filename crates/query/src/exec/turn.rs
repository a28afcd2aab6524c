//! Keeps a costly statement from holding its worker, which also serves other sessions and the links
//! to other nodes. A node whose link stays mute for seconds is evicted.
//!
//! A *turn* is one poll of a session. Statements end theirs between rows, but one row of bulky values
//! can take long by itself. So such a row ends the turn, the [`meter`] fails the statement of a
//! turn that is far too long, and after a long turn all of the worker's sessions stand back for its other tasks.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use baton_values::meter;

const FAIR: Duration = Duration::from_millis(2);
const LONG: Duration = Duration::from_millis(20);
/// The most by which a costly way back to a session's work lengthens its turn.
const MOST_EXTRA: Duration = Duration::from_millis(50);
/// A rest lasts for this many skipped polls, which is several looks at the sockets. One that went by
/// the clock could pass while the thread has no core.
const REST: u32 = 1000;

thread_local! {
    static REST_LEFT: Cell<u32> = const { Cell::new(0) };
    /// How long this turn took to get back to where the last one ended.
    static WAY_BACK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Runs a session.
pub async fn taking_turns<T>(mut session: Pin<&mut impl Future<Output = T>>) -> T {
    poll_fn(|cx| {
        if let Some(left) = REST_LEFT.get().checked_sub(1) {
            REST_LEFT.set(left);
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        WAY_BACK.take();
        let start = baton_host::now();
        let polled = meter::turn(start, || session.as_mut().poll(cx));
        if start.elapsed() > LONG {
            REST_LEFT.set(REST);
        }
        polled
    })
    .await
}

/// Call this between a session's requests and statements, which may be cheap but without end.
pub async fn end_long_turn() {
    // Each poll goes down through all calls that are under way. If that counted, a deep recursion
    // would do one step in a turn.
    let way_back = WAY_BACK.get();
    let fair = way_back + FAIR + MOST_EXTRA.min(2 * way_back);
    if meter::is_turn_long() || meter::turn_length() > fair {
        baton_host::yield_now().await;
        WAY_BACK.set(meter::turn_length());
    }
}

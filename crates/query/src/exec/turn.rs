//! Keeps a costly statement from holding its worker, which also serves other sessions and the links
//! to other nodes. A node whose link stays mute for seconds is evicted.
//!
//! A *turn* is one poll of a session. Statements end theirs between rows, but one row of bulky values
//! can take long by itself. So such a row ends the turn, the [`meter`] fails the statement of a
//! turn that is far too long, and after a long turn all of the worker's sessions stand back for its other tasks.
//!
//! A modest statement takes many short turns. So that it need not wait for a round of heavy ones
//! before each, sessions that have lately had a heavy turn stand back for longer than the others.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::Duration;

use baton_host::Instant;
use baton_values::meter;

const FAIR: Duration = Duration::from_millis(2);
const LONG: Duration = Duration::from_millis(20);
/// The most by which a costly way back to a session's work lengthens its turn.
const MOST_EXTRA: Duration = Duration::from_millis(50);
const HEAVY: Duration = Duration::from_millis(100);
/// A heavy turn is held against its session for this many more.
const PROBATION: u32 = 64;
/// Nobody stands back for modest sessions that have been quiet for this long.
const QUIET: Duration = Duration::from_millis(50);
/// A rest lasts for this many skipped polls, which is several looks at the sockets. One that went by
/// the clock could pass while the thread has no core.
const REST: u32 = 1000;

thread_local! {
    static REST_LEFT: Cell<u32> = const { Cell::new(0) };
    /// Until then, modest sessions go first.
    static GRACE_END: Cell<Option<Instant>> = const { Cell::new(None) };
    /// When one of them last wanted a turn.
    static LAST_MODEST: Cell<Option<Instant>> = const { Cell::new(None) };
    /// How long this turn took to get back to where the last one ended.
    static WAY_BACK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Runs a session.
pub async fn taking_turns<T>(mut session: Pin<&mut impl Future<Output = T>>) -> T {
    let (mut probation, mut timer) = (0u32, None);
    poll_fn(|cx| {
        let start = baton_host::now();
        if probation == 0 {
            LAST_MODEST.set(Some(start));
        } else if let Some(end) = GRACE_END.get().min(LAST_MODEST.get().map(|it| it + QUIET))
            && start < end
        {
            ready!(timer.insert(baton_host::sleep_until(end)).as_mut().poll(cx));
        }
        if let Some(left) = REST_LEFT.get().checked_sub(1) {
            REST_LEFT.set(left);
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        WAY_BACK.take();
        let (polled, has_computed) =
            meter::turn(start, || (session.as_mut().poll(cx), meter::is_turn_long()));
        let length = start.elapsed();
        if length > LONG {
            REST_LEFT.set(REST);
        }
        probation = probation.saturating_sub(1);
        if length > HEAVY && has_computed {
            probation = PROBATION;
            GRACE_END.set(Some(start + length + (length / 4).min(3 * HEAVY)));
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

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::rc::Rc;

    use super::*;

    #[test]
    fn a_costly_way_back_does_not_use_up_the_turn() {
        baton_host::run(1, async {
            let mut steps = pin!(async {
                for _ in 0..100 {
                    end_long_turn().await;
                }
            });
            let mut turns = 0;
            let deep = poll_fn(|cx| {
                turns += 1;
                while meter::turn_length() <= FAIR {}
                steps.as_mut().poll(cx)
            });
            taking_turns(pin!(deep)).await;
            assert!(turns < 50, "{turns}");
        });
    }

    #[test]
    fn a_modest_session_does_not_wait_for_a_heavy_turn_before_each_of_its_own() {
        baton_host::run(1, async {
            let heavy_turns = Rc::new(Cell::new(0));
            for turns in [heavy_turns.clone(), heavy_turns.clone()] {
                let heavy = async move {
                    while turns.get() < 30 {
                        while meter::turn_length() <= HEAVY {
                            meter::spend(1 << 20);
                        }
                        turns.update(|it| it + 1);
                        end_long_turn().await;
                    }
                };
                baton_host::spawn(async { taking_turns(pin!(heavy)).await });
            }
            taking_turns(pin!(async {
                for _ in 0..100 {
                    baton_host::yield_now().await;
                }
            }))
            .await;
            assert!((1..30).contains(&heavy_turns.get()), "{heavy_turns:?}");
        });
    }
}

//! A loop that has just had work keeps looking for more for a moment, before it sleeps.
//!
//! A transaction passes through about ten threads, and waking one costs more than the message that
//! wakes it. A loop that is still looking needs no waking. An idle process soon sleeps.
//!
//! Between looks it offers its core to other threads. One that takes the offer may keep the core for
//! milliseconds, whereas a sleeper would be woken ahead of it. So on a crowded machine it sleeps.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::future::LocalBoxFuture;

/// A little more than a round trip to another process.
const VIGIL: Duration = Duration::from_micros(200);
/// After losing its core for longer than this, a loop keeps no vigil for some times as long.
const LONG_LOSS: Duration = Duration::from_millis(1);
const CROWDED_FOR: u32 = 20;
const LONGEST_CROWDED: Duration = Duration::from_secs(1);

thread_local!(static HAS_WORKED: Cell<bool> = const { Cell::new(false) });

/// Makes each turn of a task count as work.
pub async fn noticed(mut task: LocalBoxFuture<'static, ()>) {
    poll_fn(|cx| {
        HAS_WORKED.set(true);
        task.as_mut().poll(cx)
    })
    .await;
}

/// Runs `tasks`, which is the whole of a loop.
pub async fn keep<T>(tasks: impl Future<Output = T>) -> T {
    let (mut tasks, now) = (pin!(tasks), Instant::now());
    let mut vigil = Vigil { ends: now, crowded_until: now };
    poll_fn(|cx| {
        let ended = tasks.as_mut().poll(cx);
        if vigil.goes_on() {
            // This has tokio look at the sockets without waiting, and then come back here.
            let _pending = pin!(tokio::task::yield_now()).poll(cx);
        }
        ended
    })
    .await
}

struct Vigil {
    ends: Instant,
    crowded_until: Instant,
}

impl Vigil {
    fn goes_on(&mut self) -> bool {
        let now = Instant::now();
        if HAS_WORKED.take() && now >= self.crowded_until {
            self.ends = now + VIGIL;
        } else if now < self.ends {
            std::thread::yield_now();
            let lost = now.elapsed();
            if lost > LONG_LOSS {
                self.crowded_until = now + (lost * CROWDED_FOR).min(LONGEST_CROWDED);
            }
        }
        now < self.ends
    }
}

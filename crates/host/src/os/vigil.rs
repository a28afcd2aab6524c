//! A loop that has just had work keeps looking for more for a moment, before it sleeps.
//!
//! A transaction passes through about ten threads, and waking one costs more than the message that
//! wakes it. A loop that is still looking needs no waking. It offers its core to other threads
//! between looks, and an idle process soon sleeps.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::future::LocalBoxFuture;

/// A little more than a round trip to another process.
const VIGIL: Duration = Duration::from_micros(200);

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
    let (mut tasks, mut last_work) = (pin!(tasks), Instant::now());
    poll_fn(|cx| {
        let ended = tasks.as_mut().poll(cx);
        if HAS_WORKED.take() {
            last_work = Instant::now();
        } else if last_work.elapsed() < VIGIL {
            std::thread::yield_now();
        } else {
            return ended;
        }
        // This has tokio look at the sockets without waiting, and then come back here.
        let _pending = pin!(tokio::task::yield_now()).poll(cx);
        ended
    })
    .await
}

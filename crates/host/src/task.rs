//! Tasks. A task stays on the thread that it started on, so its future need not be `Send`.

use std::future::{Future, pending, poll_fn};
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::future::{AbortHandle, abortable};
use tokio::sync::oneshot;

use crate::platform::{Job, with};
use crate::{Instant, now};

/// Runs `future` on this thread, behind the tasks that are ready now, until it ends or the
/// process does. Not for use inside [`blocking`].
pub fn spawn(future: impl Future<Output = ()> + 'static) {
    with(|platform| platform.spawn(Box::pin(future)));
}

/// Like [`spawn`], with a handle that gives the result, and cancels the task when dropped.
pub fn spawn_task<T: 'static>(future: impl Future<Output = T> + 'static) -> Task<T> {
    let (sender, result) = oneshot::channel();
    let (future, abort) = abortable(future);
    spawn(async move {
        if let Ok(output) = future.await {
            let _ = sender.send(output);
        }
    });
    Task { result, abort }
}

#[must_use = "dropping a Task cancels it"]
#[derive(Debug)]
pub struct Task<T> {
    result: oneshot::Receiver<T>,
    abort: AbortHandle,
}

impl<T> Future for Task<T> {
    type Output = T;
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
        Pin::new(&mut self.result).poll(cx).map(|result| result.expect("the task panicked"))
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.abort.abort();
    }
}

/// The number of workers in this process.
pub fn workers() -> usize {
    with(|platform| platform.workers())
}

/// The workers that run clients' statements. The first has a node's commits and ticks to see to,
/// which every client waits for, so it is kept free if there are enough others.
pub fn workers_for_clients() -> std::ops::Range<usize> {
    usize::from(workers() >= 4)..workers()
}

/// Which worker this is, below [`workers`]. Threads that are not workers get 0.
pub fn worker() -> usize {
    with(|platform| platform.worker())
}

/// How many times a worker has begun to run a task. It stands still while the worker has nothing
/// to do, and while one task keeps it.
pub fn worker_turns(worker: usize) -> u64 {
    with(|platform| platform.worker_turns(worker))
}

/// How a worker has spent its time so far. For the rest of it, the worker has slept.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerTimes {
    /// Running tasks, or waiting for a core in the midst of that.
    pub working: std::time::Duration,
    /// Looking for work and finding none. The kernel counts this as processor time too.
    pub polling: std::time::Duration,
}

pub fn worker_times(worker: usize) -> WorkerTimes {
    with(|platform| platform.worker_times(worker))
}

/// Whether a worker has a core or is waiting for one, as opposed to being blocked or asleep.
/// Asking takes a few system calls.
pub fn is_worker_runnable(worker: usize) -> bool {
    with(|platform| platform.is_worker_runnable(worker))
}

fn job<F: Future<Output = ()> + 'static>(make: impl FnOnce() -> F + Send + 'static) -> Job {
    Box::new(move || Box::pin(make()))
}

/// Runs a task on the given worker. Any thread of the process may call this.
pub fn spawn_on<F: Future<Output = ()> + 'static>(
    worker: usize,
    make: impl FnOnce() -> F + Send + 'static,
) {
    with(|platform| platform.spawn_on(worker, job(make)));
}

/// Runs a task on a loop of its own, which busy workers cannot delay. The loop and whatever was
/// spawned on it end when that task does.
pub fn spawn_thread<F: Future<Output = ()> + 'static>(
    name: &str,
    make: impl FnOnce() -> F + Send + 'static,
) {
    with(|platform| platform.spawn_thread(name, job(make)));
}

/// Runs `work` on a thread that may block. It starts now, and runs even if the future is dropped.
pub fn blocking<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
    work: W,
) -> impl Future<Output = T> + Send + use<T, W> {
    let (job, result) = with_result(work);
    with(|platform| platform.blocking(job));
    result
}

/// A job that does `work`, and the wait for what that returns.
pub(crate) fn with_result<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> (Box<dyn FnOnce() + Send>, impl Future<Output = T> + Send) {
    let (sender, result) = oneshot::channel();
    let result = async move {
        match result.await {
            Ok(output) => output,
            // The process is ending, or the work panicked and has said so.
            Err(_) => pending().await,
        }
    };
    (Box::new(move || drop(sender.send(work()))), result)
}

/// Lets the other ready tasks of this thread run first. If it has been a while since the thread
/// looked at its sockets and timers, that includes the tasks which are waiting for those.
pub async fn yield_now() {
    let mut yielded = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        with(|platform| platform.yield_now(cx));
        Poll::Pending
    })
    .await;
}

/// Waits until this thread has nothing else to do, or has ended a pass over its tasks after `deadline`.
/// So work that is cheaper in bulk can gather while the thread is busy, and never while it is idle.
pub async fn lull(deadline: Instant) {
    let since = now();
    poll_fn(|cx| with(|platform| platform.poll_lull(since, deadline, cx))).await;
}

/// The memory that this process takes, for an operator to see. A simulated one has none.
pub fn resident_bytes() -> Option<u64> {
    with(|platform| platform.resident_bytes())
}

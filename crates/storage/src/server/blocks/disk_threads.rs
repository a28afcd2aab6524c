//! Running many blocking disk calls at the same time.
//!
//! They wait in one queue, and each of a few threads takes the next as soon as it has done the last.
//! So under load the disk's queue stays full, and no call waits for a particular thread to get a core.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::server::ServerError;

/// A disk needs about this many calls under way to reach its rate, and a log's sync may have to wait
/// behind all of them (journal/storage-pace.md).
const THREADS: usize = 32;
/// Past this many waiting calls, [`DiskThreads::room`] waits.
const MAX_QUEUED: usize = 1024;

#[derive(Clone, Default)]
pub struct DiskThreads(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    shorter: Notify,
}

#[derive(Default)]
struct Queue {
    calls: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
}

/// The calls of one [`DiskThreads::run_all`].
struct Tally {
    left: usize,
    outcome: Result<(), ServerError>,
    done: Option<oneshot::Sender<Result<(), ServerError>>>,
}

impl Tally {
    fn count(&mut self, result: Result<(), ServerError>) {
        let outcome = std::mem::replace(&mut self.outcome, Ok(())).and(result);
        self.left -= 1;
        match self.done.take_if(|_| self.left == 0) {
            Some(done) => drop(done.send(outcome)),
            None => self.outcome = outcome,
        }
    }
}

impl DiskThreads {
    pub async fn room(&self) {
        let Shared { queue, shorter } = &*self.0;
        baton_host::until_true(shorter, || queue.lock().calls.len() < MAX_QUEUED).await;
    }

    /// Like [`baton_host::blocking`].
    pub async fn run<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = oneshot::channel();
        self.start(Box::new(move || drop(done.send(call()))));
        unless_ending(result).await
    }

    /// Starts the calls now, and resolves when all of them have ended, even if one fails early.
    pub fn run_all<C: FnOnce() -> Result<(), ServerError> + Send + 'static>(
        &self,
        calls: Vec<C>,
    ) -> impl Future<Output = Result<(), ServerError>> + use<C> {
        let (done, outcome) = oneshot::channel();
        // The extra count is this thread's, so that an empty list resolves too.
        let tally = Tally { left: calls.len() + 1, outcome: Ok(()), done: Some(done) };
        let tally = Arc::new(Mutex::new(tally));
        for call in calls {
            let tally = tally.clone();
            self.start(Box::new(move || {
                let result = call();
                tally.lock().count(result);
            }));
        }
        tally.lock().count(Ok(()));
        unless_ending(outcome)
    }

    fn start(&self, call: Box<dyn FnOnce() + Send>) {
        let mut queue = self.0.queue.lock();
        queue.calls.push_back(call);
        if queue.threads < THREADS {
            queue.threads += 1;
            drop(queue);
            let shared = self.0.clone();
            drop(baton_host::blocking(move || shared.drain()));
        }
    }
}

impl Shared {
    fn drain(&self) {
        loop {
            let mut queue = self.queue.lock();
            let Some(call) = queue.calls.pop_front() else { return queue.threads -= 1 };
            if queue.calls.len() == MAX_QUEUED / 2 {
                self.shorter.notify_waiters();
            }
            drop(queue);
            call();
        }
    }
}

async fn unless_ending<T>(result: oneshot::Receiver<T>) -> T {
    match result.await {
        Ok(result) => result,
        // The process is ending.
        Err(_) => std::future::pending().await,
    }
}

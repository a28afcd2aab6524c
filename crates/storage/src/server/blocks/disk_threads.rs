//! Running many blocking disk calls at the same time.

use std::sync::Arc;

use baton_host::Crew;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::server::ServerError;

/// A disk needs about this many calls under way to reach its rate, and a log's sync may have to wait
/// behind all of them (journal/storage-pace.md).
const THREADS: usize = 32;

#[derive(Clone, Default)]
pub struct DiskThreads(Crew<THREADS>);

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
        self.0.room().await;
    }

    /// Like [`baton_host::blocking`].
    pub async fn run<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        self.0.run(call).await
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
            self.0.start(Box::new(move || {
                let result = call();
                tally.lock().count(result);
            }));
        }
        tally.lock().count(Ok(()));
        unless_ending(outcome)
    }
}

async fn unless_ending<T>(result: oneshot::Receiver<T>) -> T {
    match result.await {
        Ok(result) => result,
        // The process is ending.
        Err(_) => std::future::pending().await,
    }
}

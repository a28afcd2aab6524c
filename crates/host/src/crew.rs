//! A bounded number of threads for blocking calls.
//!
//! The calls wait in one queue, and each thread takes the next as soon as it has done the last. So under
//! load no call waits for a particular thread to get a core, and no further thread is started.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::platform::{Pool, with};

/// Past this many waiting calls, [`Crew::room`] waits.
const MAX_QUEUED: usize = 1024;

#[derive(Clone, Default)]
pub struct Crew<const THREADS: usize>(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    shorter: Notify,
    pool: OnceLock<Pool>,
}

#[derive(Default)]
struct Queue {
    calls: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
}

impl<const THREADS: usize> Crew<THREADS> {
    pub async fn room(&self) {
        let Shared { queue, shorter, .. } = &*self.0;
        crate::until_true(shorter, || queue.lock().calls.len() < MAX_QUEUED).await;
    }

    /// Like [`crate::blocking`], once it is the call's turn.
    pub fn run<T: Send + 'static, C: FnOnce() -> T + Send + 'static>(
        &self,
        call: C,
    ) -> impl Future<Output = T> + Send + use<T, C, THREADS> {
        let (job, result) = crate::task::with_result(call);
        self.start(job);
        result
    }

    pub fn start(&self, call: Box<dyn FnOnce() + Send>) {
        let mut queue = self.0.queue.lock();
        queue.calls.push_back(call);
        if queue.threads < THREADS {
            queue.threads += 1;
            drop(queue);
            let shared = self.0.clone();
            let pool = self.0.pool.get_or_init(|| with(|platform| platform.pool(THREADS)));
            pool(Box::new(move || shared.drain()));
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

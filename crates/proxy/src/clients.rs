//! The clients that the proxy has, so that it can wait for them when it stops.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Waker;

use baton_sql::Drain;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Clients {
    tasks: Tasks,
    drain: OnceLock<Drain>,
    left: Notify,
}

/// Counts its task among the clients until it is dropped.
pub struct Visit<'c>(&'c Clients, u64);

/// Tasks that look at a flag in each turn, and are woken when it changes. That costs them nothing
/// until then, whereas waiting for a notification takes a lock that all workers share.
#[derive(Default)]
pub struct Tasks {
    wakers: Mutex<BTreeMap<u64, Waker>>,
    added: AtomicU64,
}

pub async fn this_task() -> Waker {
    poll_fn(|cx| cx.waker().clone().into()).await
}

impl Tasks {
    pub fn add(&self, waker: Waker) -> u64 {
        let number = self.added.fetch_add(1, SeqCst);
        self.wakers.lock().insert(number, waker);
        number
    }

    pub fn remove(&self, number: u64) {
        self.wakers.lock().remove(&number);
    }

    pub fn len(&self) -> usize {
        self.wakers.lock().len()
    }

    pub fn wake(&self) {
        self.wakers.lock().values().for_each(Waker::wake_by_ref);
    }
}

impl Clients {
    pub async fn enter(&self) -> Visit<'_> {
        Visit(self, self.tasks.add(this_task().await))
    }

    /// Once they are dismissed.
    pub fn drain(&self) -> Option<Drain> {
        self.drain.get().copied()
    }

    /// Has each session end when it is next between transactions, and waits for that.
    pub async fn dismiss(&self, drain: Drain) {
        self.drain.get_or_init(|| drain);
        self.tasks.wake();
        baton_host::until_true(&self.left, || self.tasks.len() == 0).await;
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        self.0.tasks.remove(self.1);
        self.0.left.notify_waiters();
    }
}

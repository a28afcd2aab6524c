//! A value that tasks on any thread can wait on.

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

/// Unlike tokio's `watch`, it wakes its waiters in an order that repeats in the simulator.
#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    /// For looking, and for changes that no waiter cares about.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock()
    }

    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    pub async fn until<R>(&self, mut ready: impl FnMut(&mut T) -> Option<R>) -> R {
        baton_host::until(&self.changed, || ready(&mut self.value.lock())).await
    }
}

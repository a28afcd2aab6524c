//! Waiting for a condition that other tasks change.

use tokio::sync::Notify;

/// Waits until `ready` gives a value, asking again after each `notify_waiters` on `changed`.
/// A change on another thread between the asking and the waiting is not missed.
pub async fn until<T>(changed: &Notify, mut ready: impl FnMut() -> Option<T>) -> T {
    loop {
        let notified = changed.notified();
        if let Some(value) = ready() {
            return value;
        }
        notified.await;
    }
}

/// [`until`], for a condition that has no value to give.
pub async fn until_true(changed: &Notify, mut holds: impl FnMut() -> bool) {
    until(changed, || holds().then_some(())).await;
}

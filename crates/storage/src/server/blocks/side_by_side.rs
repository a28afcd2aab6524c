//! Running many blocking disk calls at the same time.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::server::ServerError;

/// The most calls that are under way. A disk needs about this many to reach its rate, and a log's sync
/// may have to wait behind all of them (journal/storage-pace.md).
const THREADS: usize = 32;

/// Starts to call `work` on every item, and resolves when all those calls have ended, even if one fails.
///
/// Each thread takes the next item as soon as it is free. So nothing waits for a thread that is slow to
/// get a core, unless that thread has an item.
pub fn side_by_side<
    T: Send + 'static,
    W: Fn(T) -> Result<(), ServerError> + Send + Sync + 'static,
>(
    items: Vec<T>,
    work: W,
) -> impl Future<Output = Result<(), ServerError>> {
    let (mut left, (report, mut reports)) = (items.len(), mpsc::unbounded_channel());
    let shared = Arc::new((Mutex::new(items.into_iter()), work));
    for _ in 0..THREADS.min(left) {
        let (shared, report) = (shared.clone(), report.clone());
        drop(baton_host::blocking(move || {
            let (items, work) = &*shared;
            let results = Vec::from_iter(std::iter::from_fn(|| items.lock().next()).map(work));
            if !results.is_empty() {
                let _process_is_ending = report.send(results);
            }
        }));
    }
    async move {
        let mut outcome = Ok(());
        while left > 0 {
            let results = reports.recv().await.expect("a sender is kept here");
            left -= results.len();
            outcome = outcome.and(results.into_iter().collect());
        }
        drop(report);
        outcome
    }
}

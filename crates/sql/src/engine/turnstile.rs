//! Lets only a few new transactions start in each turn of a worker's loop.
//!
//! A block's hop between nodes takes several turns. If every ready client began its work at once, a
//! turn on a busy worker would last tens of milliseconds, and every node would wait that long for
//! the blocks that are here. So work that is under way goes first, and overload queues here.
//!
//! Nobody waits for a lone node's blocks, so more start there, and share each turn's system calls.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use baton_model::waits::Cause;
use tokio::sync::Semaphore;

/// How many start on a lone node, and how many of those places one takes in a cluster.
const PER_TURN: usize = 16;
const PLACES_IN_A_CLUSTER: u32 = 4;

pub(crate) struct Turnstile {
    room: Semaphore,
    passed: AtomicUsize,
}

impl Default for Turnstile {
    fn default() -> Self {
        Self { room: Semaphore::new(PER_TURN), passed: AtomicUsize::new(0) }
    }
}

impl Turnstile {
    pub async fn pass(self: &Arc<Self>, is_alone: bool) {
        let places = if is_alone { 1 } else { PLACES_IN_A_CLUSTER };
        Cause::Admission
            .during(self.room.acquire_many(places))
            .await
            .expect("it is never closed")
            .forget();
        if self.passed.fetch_add(places as usize, Ordering::Relaxed) == 0 {
            let this = self.clone();
            // This runs behind all the tasks that are ready now.
            baton_host::spawn(async move {
                this.room.add_permits(this.passed.swap(0, Ordering::Relaxed));
            });
        }
    }
}

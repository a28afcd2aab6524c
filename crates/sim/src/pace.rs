//! Spends a run's transactions where they matter. Clients run flat out around the start and the
//! end of each fault, and only trickle in between.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::random;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Pace {
    /// Clients are to run only short transactions that lock their rows in order.
    pub orderly: Cell<bool>,
    /// One client at a time runs a migration, which waits for a session on another node.
    pub migrating: Cell<bool>,
    tickets: Cell<usize>,
    granted: Notify,
    stopped: Cell<bool>,
    commits: Cell<usize>,
}

impl Pace {
    /// Waits until a client may start a transaction. False when the run is over.
    pub async fn turn(&self) -> bool {
        let pause = random::millis(20..600);
        if self.tickets.get() == 0 && !self.stopped.get() {
            let _ = timeout(pause, self.granted.notified()).await;
        }
        self.tickets.update(|tickets| tickets.saturating_sub(1));
        !self.stopped.get()
    }

    /// Lets clients start this many transactions without a pause.
    pub fn hurry(&self, transactions: usize) {
        self.tickets.update(|tickets| tickets.max(transactions));
        self.granted.notify_waiters();
    }

    /// Returns in the midst of a rush, with about half of it still to come.
    pub async fn rush(&self, transactions: usize) {
        self.hurry(transactions);
        let halfway = async {
            for _ in 0..100 {
                sleep(Duration::from_micros(random::within(100..=2000))).await;
                if self.tickets.get() <= transactions / 2 {
                    break;
                }
            }
        };
        random::forked(halfway).await;
    }

    pub fn count_commit(&self) {
        self.commits.update(|commits| commits + 1);
    }

    pub fn commits(&self) -> usize {
        self.commits.get()
    }

    pub fn start_again(&self) {
        self.stopped.set(false);
        self.orderly.set(false);
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.get()
    }

    pub fn stop(&self) {
        self.stopped.set(true);
        self.granted.notify_waiters();
    }
}

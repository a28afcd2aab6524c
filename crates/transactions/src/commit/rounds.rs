//! Numbers the pipeline's calls to storage, so that one call can vouch for many replies (rule 17).
//!
//! A statement notes the number of the next call as it arrives, which costs nothing. Its reply may
//! go once storage has answered that call. On a busy node, or after a wait for a lock, storage
//! usually has, and the reply needs no call of its own.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// One of this life's calls for ticks, counted from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(u64);

#[derive(Default)]
pub struct Rounds {
    started: AtomicU64,
    answered: AtomicU64,
    waiters: Mutex<Vec<(Round, oneshot::Sender<()>)>>,
}

impl Rounds {
    /// The first round that has not been started, and so will be sent after this moment.
    pub fn next(&self) -> Round {
        Round(self.started.load(SeqCst) + 1)
    }

    /// Call it before the round is sent.
    pub fn start(&self) -> Round {
        Round(self.started.fetch_add(1, SeqCst) + 1)
    }

    pub fn is_answered(&self, round: Round) -> bool {
        self.answered.load(SeqCst) >= round.0
    }

    /// Rounds must be answered in order.
    pub fn answer(&self, round: Round) {
        let mut waiters = self.waiters.lock();
        self.answered.store(round.0, SeqCst);
        for (_, waiter) in waiters.extract_if(.., |(awaited, _)| *awaited <= round) {
            let _gave_up = waiter.send(());
        }
    }

    /// It starts no round, so the caller must know that this one will be started.
    pub async fn until_answered(&self, round: Round) {
        let (waiter, answered) = oneshot::channel();
        {
            let mut waiters = self.waiters.lock();
            if self.is_answered(round) {
                return;
            }
            waiters.push((round, waiter));
        }
        answered.await.expect("a waiter is dropped only with the rounds that it borrows");
    }
}

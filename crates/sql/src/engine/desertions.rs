//! Whether clients are giving up on this server, and after how long.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use baton_host::Instant;
use parking_lot::Mutex;

/// So many within this time are no accident.
const MANY: usize = 8;
const MEMORY: Duration = Duration::from_secs(3);

/// The last few clients that hung up while they waited for an answer.
#[derive(Default)]
pub struct Desertions {
    /// When each left, and for how long it had waited.
    last: Mutex<VecDeque<(Instant, Duration)>>,
    /// Spares the usual case the lock and the clock.
    may_be_many: AtomicBool,
}

impl Desertions {
    pub fn note(&self, waited: Duration) {
        let mut last = self.last.lock();
        if last.len() == MANY {
            last.pop_front();
        }
        last.push_back((baton_host::now(), waited));
        self.may_be_many.store(last.len() == MANY, Relaxed);
    }

    /// How long they typically waited, if many have left lately.
    pub fn patience(&self) -> Option<Duration> {
        let last = self.may_be_many.load(Relaxed).then(|| self.last.lock())?;
        if last[0].0.elapsed() >= MEMORY {
            self.may_be_many.store(false, Relaxed);
            return None;
        }
        let mut waits: [_; MANY] = std::array::from_fn(|at| last[at].1);
        waits.sort_unstable();
        Some(waits[MANY / 2])
    }
}

//! A pace that many connections keep, because their packets stand in one queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The least time between two writes of each [`crate::Sender`] that follows it. Clones share it.
#[derive(Clone, Default)]
pub struct Pace(Arc<AtomicU64>);

impl Pace {
    pub fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }

    pub fn set(&self, pace: Duration) {
        self.0.store(pace.as_micros() as u64, Relaxed);
    }
}

impl From<Duration> for Pace {
    fn from(pace: Duration) -> Self {
        Self(Arc::new((pace.as_micros() as u64).into()))
    }
}

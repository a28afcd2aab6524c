//! What one thread can tell of another that does not answer.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::WorkerTimes;

/// It has cache lines to itself, because its worker writes to it at every turn.
#[derive(Default)]
#[repr(align(128))]
pub struct Progress {
    turns: AtomicU64,
    working_nanos: AtomicU64,
    polling_nanos: AtomicU64,
    /// The file in which the kernel gives the thread's state.
    stat: OnceLock<PathBuf>,
}

thread_local!(static OWN: RefCell<Option<Arc<Progress>>> = const { RefCell::new(None) });

impl Progress {
    /// Makes this the record of the calling thread.
    pub fn adopt(self: Arc<Self>) {
        if let Ok(thread) = std::fs::read_link("/proc/thread-self") {
            self.stat.get_or_init(|| Path::new("/proc").join(thread).join("stat"));
        }
        OWN.set(Some(self));
    }

    pub fn turns(&self) -> u64 {
        self.turns.load(Ordering::Relaxed)
    }

    pub fn times(&self) -> WorkerTimes {
        let read = |nanos: &AtomicU64| Duration::from_nanos(nanos.load(Ordering::Relaxed));
        WorkerTimes { working: read(&self.working_nanos), polling: read(&self.polling_nanos) }
    }

    /// A thread whose state can't be read gets the benefit of the doubt.
    pub fn is_runnable(&self) -> bool {
        let stat = self.stat.get().and_then(|path| std::fs::read_to_string(path).ok());
        // The state follows the thread's name, which is in brackets and may hold anything.
        let after_name = stat.as_ref().and_then(|stat| stat.rsplit_once(") "));
        after_name.is_none_or(|(_, fields)| fields.starts_with('R'))
    }
}

#[inline]
pub fn count_turn() {
    OWN.with_borrow(|own| {
        // Only this thread writes the count, so it needs no locked addition.
        own.iter().for_each(|own| own.turns.store(own.turns() + 1, Ordering::Relaxed));
    });
}

/// Publishes the calling thread's totals.
pub fn set_times(times: WorkerTimes) {
    OWN.with_borrow(|own| {
        let Some(own) = own else { return };
        own.working_nanos.store(times.working.as_nanos() as u64, Ordering::Relaxed);
        own.polling_nanos.store(times.polling.as_nanos() as u64, Ordering::Relaxed);
    });
}

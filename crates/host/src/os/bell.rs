//! Wakes a loop only if it may be asleep.
//!
//! Tokio makes a system call for each wake-up from another thread, and the woken loop makes another. But a busy
//! node's loops are awake anyway, and the first worker wakes all of them after every tick.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::AcqRel, Ordering::Acquire};
use std::task::{Wake, Waker};

/// The loop will look at its tasks again before it sleeps, or else see that it has been rung.
const AWAKE: u8 = 0;
const RUNG: u8 = 1;
const ASLEEP: u8 = 2;

pub struct Bell {
    state: AtomicU8,
    sleeper: Waker,
}

impl Bell {
    pub fn new(sleeper: Waker) -> Self {
        Self { state: AtomicU8::new(AWAKE), sleeper }
    }

    /// Call it before each look at the tasks.
    pub fn get_up(&self) {
        self.state.swap(AWAKE, AcqRel);
    }

    /// False if it has been rung since the loop got up, which must then look again.
    pub fn lie_down(&self) -> bool {
        self.state.compare_exchange(AWAKE, ASLEEP, AcqRel, Acquire).is_ok()
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        if self.state.swap(RUNG, AcqRel) == ASLEEP {
            self.sleeper.wake_by_ref();
        }
    }
}

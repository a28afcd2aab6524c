//! The pace of bulk copying, which leaves most of a server's disk and link to the nodes.

use std::time::Duration;

use baton_host::Instant;
use parking_lot::Mutex;

/// The nodes' load is measured over this long.
const WINDOW: Duration = Duration::from_millis(200);
/// With fewer blocks than this for the nodes in a window, copying goes as fast as it can.
const IDLE: u64 = 20;

pub struct Pace {
    for_each_block: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When the next lot may start.
    free_at: Instant,
    is_busy: bool,
    measured_at: Instant,
    /// How many blocks the nodes had been served by then.
    served: u64,
}

impl Pace {
    pub fn new(bytes_a_second: u64, block_size: usize) -> Self {
        let for_each_block = Duration::from_secs_f64(block_size as f64 / bytes_a_second as f64);
        Self { for_each_block, state: Mutex::default() }
    }

    /// Waits for the turn of this many `blocks`. The nodes have been `served` that many so far.
    pub async fn turn(&self, blocks: usize, served: u64) {
        let start = {
            let (now, state) = (baton_host::now(), &mut *self.state.lock());
            if state.measured_at.elapsed() >= WINDOW {
                state.is_busy = served >= state.served + IDLE;
                (state.measured_at, state.served) = (now, served);
            }
            if !state.is_busy {
                return;
            }
            let start = state.free_at.max(now);
            state.free_at = start + self.for_each_block * blocks as u32;
            start
        };
        baton_host::sleep_until(start).await;
    }
}

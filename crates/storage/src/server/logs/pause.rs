//! A short pause in confirming appends, in which a backup reads where a majority's logs end.
//!
//! The journal is still written meanwhile. The writer ends a pause that runs past its limit, and the
//! backup is then told that it did not last, so no answer depends on the time.

use std::time::Duration;

use baton_host::{Instant, now, timeout_at, until_true};
use parking_lot::MutexGuard;

use super::{Logs, State};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Pause {
    token: u64,
    until: Instant,
}

impl Logs {
    /// Takes the place of any other pause, but does not prolong one that may be holding commits up.
    pub fn pause(&self, token: u64, limit: Duration) {
        baton_host::observe!("logs-paused", token);
        let pause = &mut self.state.lock().pause;
        let running = pause.map(|pause| pause.until).filter(|&until| until > now());
        *pause = Some(Pause { token, until: running.unwrap_or_else(|| now() + limit) });
    }

    /// Says whether nothing has been confirmed since the pause with this token began.
    pub fn resume(&self, token: u64) -> bool {
        let lasted = self.state.lock().pause.take_if(|pause| pause.token == token).is_some();
        self.work.notify_waiters();
        lasted
    }

    /// The state, once there is no pause.
    pub(super) async fn unpaused(&self) -> MutexGuard<'_, State> {
        loop {
            let pause = {
                let mut state = self.state.lock();
                state.pause.take_if(|pause| pause.until <= now());
                match state.pause {
                    Some(pause) => pause,
                    None => return state,
                }
            };
            let is_over = || self.state.lock().pause != Some(pause);
            let _ = timeout_at(pause.until, until_true(&self.work, is_over)).await;
        }
    }
}

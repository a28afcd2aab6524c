//! When to send the next of a life's ticks, or of its appends, while earlier ones are out. It has no I/O.
//!
//! A plain limit on the calls under way lets them leave in a burst, after which everybody waits for most of a
//! round trip. So each call waits for a share of the usual round trip, which grows with the calls that are out.
//! A busy life thus makes a few in each round trip, evenly, and fewer in a second the slower they get.

use std::time::Duration;

use baton_host::Instant;

/// With `n` calls out, the next waits for `n` of this many parts of a round trip. So four are out as a rule.
const PARTS: u32 = 16;
/// Those that are out when storage stalls.
const MOST: usize = 12;
/// No round trip counts as longer, so that a stall is soon forgotten.
const SLOWEST: Duration = Duration::from_millis(100);
/// Timers can do no less.
const TIMER: Duration = Duration::from_millis(1);

#[derive(Clone, Default, Hash)]
pub struct Spacing {
    /// The smoothed time that a call takes.
    usual: Duration,
    last: Instant,
}

impl Spacing {
    /// No call follows another sooner than this, unless that has been answered.
    pub const LEAST: Duration = Duration::from_micros(700);

    /// Whether one may go, beside those that are `out`. If not, when to ask again unless an answer comes first.
    pub fn allows(&self, out: usize, now: Instant) -> Result<(), Option<Instant>> {
        let due = self.last + Self::LEAST.max(self.usual * out as u32 / PARTS);
        match out {
            0 => Ok(()),
            MOST.. => Err(None),
            _ if now >= due => Ok(()),
            _ => Err((self.usual > 2 * TIMER).then_some(due)),
        }
    }

    pub fn sent(&mut self, now: Instant) {
        self.last = now;
    }

    pub fn answered(&mut self, after: Duration) {
        self.usual = (7 * self.usual + after.min(SLOWEST)) / 8;
    }
}

//! When to send the next of a life's ticks, or of its appends, while earlier ones are out. It has no I/O.
//!
//! A plain limit on the calls under way lets them leave in a burst, after which everybody waits for most of a
//! round trip. So each call waits for a share of the usual round trip, which grows with the calls that are out.
//! A busy life thus makes a few in each round trip, evenly, and fewer in a second the slower they get.
//!
//! This takes the place of the connections' pace, which would hold up a call that nobody else could join any more.
//! While the life keeps a pace, its links are short of packets, and it makes fewer calls (journal/second-ticks.md).

use std::time::Duration;

use baton_host::Instant;

/// With `n` calls out, the next waits for `n` of this many parts of a round trip. So four are out as a rule.
const PARTS: u32 = 16;
/// Under a pace, two are.
const PACED_PARTS: u32 = 4;
/// Calls may be this much closer than the pace, since everything waits for them.
const ALLOWANCE: Duration = Duration::from_millis(2);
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
    pace: Duration,
    last: Instant,
}

impl Spacing {
    /// No call follows another sooner than this, unless that has been answered.
    pub const LEAST: Duration = Duration::from_micros(700);

    /// Whether one may go, beside those that are `out`. If not, when to ask again unless an answer comes first.
    pub fn allows(&self, out: usize, now: Instant) -> Result<(), Option<Instant>> {
        let parts = if self.is_paced() { PACED_PARTS } else { PARTS };
        let least = self.pace.saturating_sub(ALLOWANCE);
        let share = Self::LEAST.max(self.usual * out as u32 / parts);
        let due = self.last + if out == 0 { least } else { least.max(share) };
        match out {
            MOST.. => Err(None),
            _ if now >= due => Ok(()),
            _ => Err((out == 0 || self.usual > 2 * TIMER).then_some(due)),
        }
    }

    pub fn is_paced(&self) -> bool {
        !self.pace.is_zero()
    }

    pub fn sent(&mut self, now: Instant) {
        self.last = now;
    }

    pub fn answered(&mut self, after: Duration, pace: Duration) {
        self.pace = pace;
        self.usual = (7 * self.usual + after.min(SLOWEST)) / 8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The calls that a life which always has work makes in ten round trips, and the longest gap between two.
    fn calls(round_trip_ms: u64, pace_ms: u64) -> (usize, Duration) {
        let [round_trip, pace] = [round_trip_ms, pace_ms].map(Duration::from_millis);
        let (mut spacing, mut sent, mut answered) = (Spacing::default(), Vec::new(), 0);
        let start = Instant::default() + 50 * round_trip;
        let mut now = Instant::default();
        while now < start + 10 * round_trip {
            if sent.get(answered).is_some_and(|&at| now >= at + round_trip) {
                spacing.answered(round_trip, pace);
                answered += 1;
            }
            if spacing.allows(sent.len() - answered, now).is_ok() {
                spacing.sent(now);
                sent.push(now);
            }
            now += Duration::from_micros(10);
        }
        sent.retain(|&at| at >= start);
        (sent.len(), sent.windows(2).map(|it| it[1] - it[0]).max().unwrap())
    }

    #[test]
    fn calls_are_even_and_fewer_under_a_pace() {
        for (round_trip, pace, in_ten) in [(20, 0, 40), (20, 2, 20), (8, 10, 10)] {
            let (count, gap) = calls(round_trip, pace);
            assert!(count.abs_diff(in_ten) <= in_ten / 4, "{count} at a pace of {pace}");
            assert!(gap * in_ten as u32 <= Duration::from_millis(11 * round_trip), "{gap:?}");
        }
    }
}

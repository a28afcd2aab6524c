//! How long a link's messages may wait for company.
//!
//! The more members there are, the fewer messages share a packet, and a network that is short of
//! packets a second shows it by long round trips. Then a wait of a part of one costs little, and
//! shortens the queues by more. On a quick link, messages wait only while their worker is busy.

use std::time::Duration;

/// A busy worker leaves this long between its writes to one link. More would slow the transactions
/// that queue for a hot row (journal/processor-time.md).
pub(crate) const BUSY_PACE: Duration = Duration::from_micros(600);
/// Timers can do no less.
const SHORTEST: Duration = Duration::from_millis(1);
const LONGEST: Duration = Duration::from_millis(2);
/// The pace is the round trip divided by this. It lengthens the round trip too, but by less than
/// would keep it going.
const SHARE: u32 = 4;

/// A running average of a link's round trips.
#[derive(Default)]
pub(crate) struct Pace(Duration);

impl Pace {
    /// Takes in one more round trip, and returns the pace to keep.
    pub fn after(&mut self, round_trip: Duration) -> Duration {
        // One stall must not count as congestion.
        self.0 = (self.0 * 3 + round_trip.min(LONGEST * SHARE * 3 / 2)) / 4;
        Some(self.0 / SHARE).filter(|&pace| pace >= SHORTEST).unwrap_or_default().min(LONGEST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_congestion_sets_a_pace() {
        let mut pace = Pace::default();
        let paces = [1, 1, 900, 1, 20, 20, 20, 20, 1, 1, 1, 1]
            .map(|millis| pace.after(Duration::from_millis(millis)).as_millis());
        assert_eq!(paces, [0, 0, 0, 0, 1, 1, 2, 2, 1, 1, 1, 0]);
    }
}

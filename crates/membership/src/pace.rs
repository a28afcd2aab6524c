//! How long a node's messages wait for company, without I/O.
//!
//! A network that is short of packets a second queues them, and all of a node's round trips stand in that
//! one queue. Left alone, messages share packets only once the queue is long. So the node looks for a
//! standing queue, and spaces its writes to peers and to storage until little of that is left
//! (journal/pace-by-congestion.md). On a quick network, messages wait only while their worker is busy.
//!
//! As in LEDBAT (RFC 6817), a queue is what a round trip takes beyond the link's least, so distance is none.
//! As in CoDel (RFC 8289), it stands only if it outlasts a look, so a stall is none.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::LifeId;

/// A busy worker leaves this long between its writes to one link. More would slow the transactions
/// that queue for a hot row (journal/processor-time.md).
pub(crate) const BUSY_PACE: Duration = Duration::from_micros(600);
/// Timers can do no less.
const SHORTEST: Duration = Duration::from_millis(1);
const LONGEST: Duration = Duration::from_millis(10);
/// A link that needs this pace is full.
pub(crate) const CONGESTED: Duration = Duration::from_millis(5);
/// A shorter queue is not worth a wait.
const HARMLESS: Duration = Duration::from_millis(2);
/// A round of probes closes one part in so many of the gap. A pace that works removes its own reason, so it
/// falls slowly.
const RISE: u32 = 2;
const FALL: u32 = 16;
/// A link's least round trip is that of the last one or two spans of this many probes, which take minutes.
const SPAN: u32 = 1000;

#[derive(Default)]
pub struct Congestion {
    links: BTreeMap<LifeId, RoundTrips>,
    pace: Duration,
    has_queue: bool,
}

struct RoundTrips {
    /// The older first, in both.
    last: [Duration; 2],
    least: [Duration; 2],
    count: u32,
}

impl RoundTrips {
    fn new(first: Duration) -> Self {
        Self { last: [first; 2], least: [first; 2], count: 0 }
    }

    fn add(&mut self, round_trip: Duration) {
        self.count = (self.count + 1) % SPAN;
        self.last = [self.last[1], round_trip];
        self.least = match self.least {
            [_, newer] if self.count == 0 => [newer, round_trip],
            [older, newer] => [older, newer.min(round_trip)],
        };
    }

    /// One stall delays only one probe, and so doesn't show.
    fn recent(&self) -> Duration {
        self.last[0].min(self.last[1])
    }

    fn standing_queue(&self) -> Duration {
        self.recent().saturating_sub(self.least[0].min(self.least[1]))
    }
}

impl Congestion {
    /// Takes in the round trip of a probe that waited for no pace.
    pub fn hear(&mut self, peer: LifeId, round_trip: Duration) {
        self.links.entry(peer).or_insert(RoundTrips::new(round_trip)).add(round_trip);
        let mut queues = Vec::from_iter(self.links.values().map(RoundTrips::standing_queue));
        queues.sort_unstable();
        // The node's own queue shows on most of its links, and another's on only one.
        let (queue, links) = (queues[(queues.len() - 1) / 2], queues.len() as u32);
        // No more than the queue, since the pace is pure delay wherever it can't shorten that.
        let wanted = if queue < HARMLESS { Duration::ZERO } else { LONGEST.min(queue) };
        self.has_queue = !wanted.is_zero();
        if wanted > self.pace {
            self.pace += (wanted - self.pace) / (RISE * links);
        } else {
            self.pace -= (self.pace - wanted) / (FALL * links);
        }
    }

    /// Forgets the links that are gone. With the last one goes all news of the queue.
    pub fn retain(&mut self, is_member: impl Fn(LifeId) -> bool) {
        self.links.retain(|&peer, _| is_member(peer));
        if self.links.is_empty() {
            *self = Self::default();
        }
    }

    /// The lesser of the link's last two round trips.
    pub fn round_trip(&self, peer: LifeId) -> Option<Duration> {
        self.links.get(&peer).map(RoundTrips::recent)
    }

    pub fn has_queue(&self) -> bool {
        self.has_queue
    }

    pub fn pace(&self) -> Duration {
        if self.pace < SHORTEST || baton_host::planted!("pace-ignores-congestion") {
            Duration::ZERO
        } else {
            self.pace
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pace in milliseconds after so many rounds of probes with these round trips.
    fn after(congestion: &mut Congestion, rounds: u32, millis: &[u64]) -> u128 {
        for (peer, &millis) in (0..rounds).flat_map(|_| (1..).zip(millis)) {
            congestion.hear(LifeId(peer), Duration::from_millis(millis));
        }
        congestion.pace().as_millis()
    }

    #[test]
    fn a_standing_queue_sets_a_pace_within_a_second_and_that_outlasts_it() {
        for links in [1, 2, 15] {
            let (it, free, full) = (&mut Congestion::default(), vec![2; links], vec![30; links]);
            assert_eq!(after(it, 4, &free), 0);
            assert!(after(it, 4, &full) >= 6);
            assert_eq!(after(it, 40, &full), LONGEST.as_millis() - 1);
            assert!(after(it, 4, &free) >= 6);
            assert_eq!(after(it, 60, &free), 0);
        }
    }

    #[test]
    fn distance_a_stall_and_another_nodes_queue_set_none() {
        let it = &mut Congestion::default();
        assert_eq!(after(it, 8, &[40, 40, 40, 40]), 0);
        assert_eq!(after(it, 1, &[900, 900, 900, 900]), 0);
        assert_eq!(after(it, 8, &[40, 40, 40, 40]), 0);
        assert_eq!(after(it, 8, &[90, 90, 40, 40]), 0);
    }

    #[test]
    fn a_link_is_slow_only_from_its_second_late_echo_until_its_next_prompt_one() {
        let it = &mut Congestion::default();
        let seen = [1, 170, 1, 30, 30, 1].map(|millis| {
            after(it, 1, &[millis]);
            it.round_trip(LifeId(1)).unwrap().as_millis()
        });
        assert_eq!(seen, [1, 1, 1, 1, 30, 1]);
    }

    #[test]
    fn a_longer_route_is_taken_for_distance_in_the_end() {
        let it = &mut Congestion::default();
        after(it, 1, &[1]);
        assert!(after(it, SPAN, &[30]) > 0);
        assert_eq!(after(it, SPAN + 60, &[30]), 0);
    }

    #[test]
    fn a_node_that_is_left_alone_keeps_no_pace() {
        let it = &mut Congestion::default();
        after(it, 1, &[1]);
        assert!(after(it, 8, &[30]) > 0);
        it.retain(|_| false);
        assert_eq!(it.pace(), Duration::ZERO);
    }
}

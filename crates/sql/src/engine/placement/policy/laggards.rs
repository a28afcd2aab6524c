//! Finds the *laggards*: nodes that are slow to answer, though they run no more than their share.
//!
//! Moving a laggard's sessions is not enough. As a home it stands in the path of everybody's transactions, so it is
//! spared that and any other role that a member can be chosen for (journal/laggards.md). The others' round trips to it
//! show it, even while it has no sessions. Its own don't, since it sends its probes only when it gets to run.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_host::{Instant, rare};
use baton_model::{LifeId, Slot};
use serde::{Deserialize, Serialize};

use super::{PERIOD, Report, Reports};

/// A node finds that another lags if round trips to it take so many times its median link's, and so many seconds more.
const LAGS: (f32, f32) = (2.0, 0.003);
/// It has recovered below this.
const IS_LEVEL: (f32, f32) = (1.5, 0.002);
/// One that runs so many times an even share is only busy, and whoever took its work would be too.
const BUSY: f32 = 1.5;
/// Each period that shows a lag adds one to a node's score, and any other takes one away. So one stall moves nothing.
const PROOF: u32 = 10;
/// A laggard makes the reports late too, so each counts for the periods that it took, up to this many.
const MOST_PERIODS: u32 = 3;
/// It is spared until it has been level for this long, since each change moves sessions and homes.
const RECOVERY: Duration = Duration::from_secs(8);
/// At most one member in so many is spared, which bounds the work that the others must take on.
const ONE_IN: usize = 3;

/// What one member thinks of the others, with a bit for each one's slot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Verdicts {
    own: Slot,
    lagging: u64,
    not_level: u64,
}

impl Verdicts {
    pub fn new(own: Slot, mut round_trips: Vec<(Slot, Duration)>) -> Self {
        round_trips.sort_by_key(|it| it.1);
        let median = round_trips.get(round_trips.len().saturating_sub(1) / 2);
        let median = median.map_or(0.0, |it| it.1.as_secs_f32());
        let beyond = |(times, more): (f32, f32)| {
            let slow = round_trips.iter().filter(|it| it.1.as_secs_f32() > times * median + more);
            slow.map(|it| 1 << it.0.0).sum()
        };
        Self { own, lagging: beyond(LAGS), not_level: beyond(IS_LEVEL) }
    }
}

pub(super) struct Laggards {
    states: BTreeMap<LifeId, State>,
    /// Each node's rate over the last few reports. A slowed node's transactions end in bursts.
    runs: BTreeMap<LifeId, f32>,
    last_step: Instant,
}

#[derive(Clone, Copy)]
enum State {
    Serving { score: u32 },
    Spared { until: Instant },
}

impl Laggards {
    /// It goes on from those that another planner has found.
    pub fn new(now: Instant, inherited: &[LifeId]) -> Self {
        let states = inherited.iter().map(|&it| (it, State::Spared { until: now + RECOVERY }));
        Self { states: states.collect(), runs: BTreeMap::new(), last_step: now }
    }

    /// Whether any node is spared, or is on its way to that.
    pub fn has_any(&self) -> bool {
        self.states.values().any(|it| !matches!(it, State::Serving { score: 0 }))
    }

    pub fn step(&mut self, now: Instant, reports: &Reports) -> Vec<LifeId> {
        let took = now - std::mem::replace(&mut self.last_step, now);
        let periods = (took.div_duration_f32(PERIOD).round() as u32).clamp(1, MOST_PERIODS);
        self.states.retain(|life, _| reports.iter().any(|it| it.0 == *life));
        let votes = |slot: Slot, of: fn(&Verdicts) -> u64| {
            reports.iter().filter(|it| of(&it.1.verdicts) >> slot.0 & 1 == 1).count()
        };
        let smooth = |(life, report): &(LifeId, Report)| {
            (*life, self.runs.get(life).map_or(report.runs, |it| (3.0 * it + report.runs) / 4.0))
        };
        self.runs = reports.iter().map(smooth).collect();
        let share = self.runs.values().sum::<f32>() / reports.len() as f32;
        let (most, half) = (reports.len() / ONE_IN, reports.len() / 2);
        for (life, Report { verdicts: Verdicts { own, .. }, .. }) in reports {
            let lags = votes(*own, |it| it.lagging) > half && self.runs[life] <= BUSY * share;
            let is_level = votes(*own, |it| it.not_level) <= half;
            let has_room = self.spared().count() < most;
            let state = self.states.entry(*life).or_insert(State::Serving { score: 0 });
            *state = match *state {
                State::Spared { .. } if !is_level => State::Spared { until: now + RECOVERY },
                State::Spared { until } if now < until => continue,
                State::Spared { .. } => State::Serving { score: 0 },
                State::Serving { score } if !lags => {
                    State::Serving { score: score.saturating_sub(periods) }
                }
                State::Serving { score: PROOF.. } if has_room => {
                    rare!("placement: a laggard is spared");
                    tracing::info!(%life, "a slow node is spared");
                    State::Spared { until: now + RECOVERY }
                }
                State::Serving { score } => State::Serving { score: PROOF.min(score + periods) },
            };
        }
        self.spared().take(most).collect()
    }

    fn spared(&self) -> impl Iterator<Item = LifeId> {
        self.states.iter().filter(|it| matches!(it.1, State::Spared { .. })).map(|it| *it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::super::PERIOD;
    use super::*;

    struct Cluster(Laggards, Instant);

    impl Cluster {
        fn new() -> Self {
            Self(Laggards::new(Instant::default(), &[]), Instant::default())
        }

        /// The laggards after so many periods, in which each node adds these milliseconds to its round trips.
        fn after(&mut self, periods: u32, millis: &[u64], runs_of_first: f32) -> Vec<u32> {
            let report = |own: usize| {
                let others = (0..millis.len()).filter(|&it| it != own);
                let link = |it| (Slot(it as u8), Duration::from_millis(millis[own] + millis[it]));
                let verdicts = Verdicts::new(Slot(own as u8), others.map(link).collect());
                let runs = if own == 0 { runs_of_first } else { 100.0 };
                (LifeId(own as u32), Report { verdicts, runs, ..Report::default() })
            };
            let reports = Vec::from_iter((0..millis.len()).map(report));
            let mut laggards = Vec::new();
            for _ in 0..periods {
                self.1 += PERIOD;
                laggards = self.0.step(self.1, &reports);
            }
            laggards.iter().map(|it| it.0).collect()
        }
    }

    #[test]
    fn a_node_is_spared_after_a_second_and_until_it_has_been_level_for_eight() {
        let mut cluster = Cluster::new();
        assert!(cluster.after(9, &[30, 1, 1], 100.0).is_empty());
        assert!(cluster.after(20, &[1, 1, 1], 100.0).is_empty());
        assert_eq!(cluster.after(12, &[30, 1, 1], 100.0), [0]);
        assert_eq!(cluster.after(200, &[5, 1, 1], 0.0), [0]);
        assert_eq!(cluster.after(70, &[1, 1, 1], 0.0), [0]);
        assert!(cluster.after(20, &[1, 1, 1], 0.0).is_empty());
    }

    #[test]
    fn a_busy_node_a_slow_network_and_one_of_two_nodes_are_no_laggards() {
        assert!(Cluster::new().after(99, &[30, 1, 1], 300.0).is_empty());
        assert!(Cluster::new().after(99, &[30, 30, 30, 30], 100.0).is_empty());
        assert!(Cluster::new().after(99, &[30, 1], 100.0).is_empty());
    }

    #[test]
    fn late_reports_count_for_their_time_but_one_stall_does_not() {
        let after_late = |reports: u32, delay: Duration| {
            let mut cluster = Cluster::new();
            let report = |_| {
                cluster.1 += delay;
                cluster.after(1, &[30, 1, 1], 100.0)
            };
            Vec::from_iter((0..reports).map(report)).concat()
        };
        assert_eq!(after_late(5, 2 * PERIOD), [0]);
        assert!(after_late(3, 50 * PERIOD).is_empty());
    }

    #[test]
    fn no_more_than_a_third_are_spared() {
        assert_eq!(Cluster::new().after(99, &[30, 30, 30, 1, 1, 1, 1, 1], 100.0), [0, 1]);
    }
}

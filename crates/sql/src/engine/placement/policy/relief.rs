//! Weighs the nodes, so that each has as many sessions as it can serve about as fast as the others do.
//!
//! A node that stays slower than the median loses weight, and one that doesn't regains it. If even a few
//! sessions find it slow, it gets none for a while, since each of those would fall ever further behind.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_host::{Instant, rare};
use baton_model::LifeId;

use super::{Flow, PERIOD, Reports};

/// A node is slow if its transactions are delayed so many times as long as the median's, and so many seconds
/// longer. It is level with the others below half of that margin.
const SLOW: (f32, f32) = (0.3, 0.005);
/// Only so many such reports in a row count, so that one long statement or one stall moves nothing.
const SLOW_REPORTS: u32 = 8;
/// The factors by which a weight changes in one period: if the node is slow, if it takes twice the median's
/// time, if it is level after it has been slow, and if it is new or nothing is known of it.
const WHEN_SLOW: f32 = 0.97;
const WHEN_VERY_SLOW: f32 = 0.88;
const WHEN_LEVEL: f32 = 1.01;
const WHEN_UNTRIED: f32 = 1.05;
/// A newcomer's percentage, which is also the least that a slow node keeps.
pub const NEWCOMER: u8 = 10;
const LEAST: f32 = NEWCOMER as f32 / 100.0;
/// How long it then gets no sessions. Each time in a row that doubles.
const SHORTEST_LEAVE: Duration = Duration::from_secs(8);
const LONGEST_LEAVE: Duration = Duration::from_secs(64);

#[derive(Default)]
pub(super) struct Relief(BTreeMap<LifeId, Weight>);

struct Weight {
    share: f32,
    slow_reports: u32,
    is_untried: bool,
    /// When its last leave ends, and how long that was.
    leave: Option<(Instant, Duration)>,
}

impl Weight {
    fn new(share: f32) -> Self {
        Self { share, slow_reports: 0, is_untried: true, leave: None }
    }

    fn is_on_leave(&self, now: Instant) -> bool {
        self.leave.is_some_and(|it| now < it.0)
    }

    /// `delays` are its own and the median, if both are known.
    fn adjust(&mut self, now: Instant, delays: Option<(f32, f32)>) {
        let factor = match delays {
            _ if self.is_on_leave(now) => return,
            // Its last few sessions may be taking longer than a period.
            None if self.slow_reports > 0 && self.share >= 2.0 * LEAST => WHEN_LEVEL,
            None => WHEN_UNTRIED,
            Some((own, median)) => {
                let excess = (own - median) / (SLOW.0 * median).max(SLOW.1);
                self.slow_reports = match excess > 1.0 {
                    true => (self.slow_reports + 1).min(2 * SLOW_REPORTS),
                    false => self.slow_reports / 2,
                };
                match excess {
                    ..0.5 if self.is_untried => WHEN_UNTRIED,
                    ..0.5 => WHEN_LEVEL,
                    _ if excess <= 1.0 || self.slow_reports < SLOW_REPORTS => 1.0,
                    _ if own > 2.0 * median => WHEN_VERY_SLOW,
                    _ => WHEN_SLOW,
                }
            }
        };
        if factor < 1.0 {
            rare!("placement: a slow node loses weight");
            self.is_untried = false;
        }
        self.share *= factor;
        if self.share >= 1.0 {
            (self.share, self.leave) = (1.0, None);
        } else if self.share < LEAST {
            let length = self
                .leave
                .map_or(SHORTEST_LEAVE, |it| (2 * it.1).clamp(SHORTEST_LEAVE, LONGEST_LEAVE));
            *self = Self { leave: Some((now + length, length)), ..Self::new(LEAST) };
        }
    }
}

impl Relief {
    pub fn new(percentages: &[(LifeId, u8)]) -> Self {
        let weight = |percent: u8| Weight::new((f32::from(percent) / 100.0).max(LEAST));
        Self(percentages.iter().map(|&(life, percent)| (life, weight(percent))).collect())
    }

    /// Its cache is cold, so it gets its share over some seconds.
    pub fn admit(&mut self, newcomer: LifeId) {
        self.0.insert(newcomer, Weight::new(LEAST));
    }

    /// Returns the percentages that are below 100. While the load `is_gathered`, any other node is slow, which
    /// says nothing of that node.
    pub fn step(
        &mut self,
        now: Instant,
        reports: &Reports,
        is_gathered: bool,
        laggards: &[LifeId],
    ) -> Vec<(LifeId, u8)> {
        let delay = |it: Flow| (it.transactions > 0.0 && !is_gathered).then(|| it.each(it.delays));
        let mut delays = Vec::from_iter(reports.iter().filter_map(|it| delay(it.1.flow)));
        delays.sort_by(f32::total_cmp);
        let median = (delays.len() > 1).then(|| delays[(delays.len() - 1) / 2]);
        self.0.retain(|life, _| reports.iter().any(|it| it.0 == *life));
        // A newcomer that does not serve yet has shown nothing.
        for (life, report) in reports.iter().filter(|it| it.1.workers > 0) {
            let weight = self.0.entry(*life).or_insert_with(|| Weight::new(1.0));
            weight.adjust(now, delay(report.flow).zip(median));
        }
        let spared = || Weight { leave: Some((now + PERIOD, PERIOD)), ..Weight::new(LEAST) };
        self.0.extend(laggards.iter().map(|&it| (it, spared())));
        let percent = |it: &Weight| if it.is_on_leave(now) { 0 } else { (it.share * 100.0) as u8 };
        self.0.iter().map(|(&life, it)| (life, percent(it))).filter(|it| it.1 < 100).collect()
    }
}

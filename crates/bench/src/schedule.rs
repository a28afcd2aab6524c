//! When one client's transactions fall due, if the load has a fixed rate.

use std::time::Duration;

use crate::options::Workload;

/// Each stretch's end in seconds, and one client's transactions a second until then.
#[derive(Clone, Copy)]
pub struct Schedule([(f64, f64); 3]);

impl Schedule {
    /// `None` if the load is flat out.
    pub fn of(workload: &Workload) -> Option<Self> {
        let share = |rate| f64::from(rate) / f64::from(workload.connections);
        let usual = share(workload.rate?);
        let surge = (workload.surge_at + workload.surge_for, workload.surge.map_or(usual, share));
        Some(Self([(workload.surge_at, usual), surge, (f64::INFINITY, usual)]))
    }

    /// The time by which this many more transactions are expected than at `last`.
    pub fn after(self, last: Duration, mut transactions: f64) -> Duration {
        let mut due = last.as_secs_f64();
        for (end, rate) in self.0 {
            let here = transactions.min((end - due).max(0.0) * rate);
            due += here / rate;
            transactions -= here;
        }
        Duration::from_secs_f64(due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_shorter_by_the_part_of_it_that_lies_in_the_surge() {
        let schedule = Schedule([(10.0, 1.0), (12.0, 4.0), (f64::INFINITY, 1.0)]);
        let due = |(last, count)| schedule.after(Duration::from_secs(last), count).as_secs_f64();
        assert_eq!([(0, 2.0), (9, 3.0), (9, 10.0), (13, 1.0)].map(due), [2.0, 10.5, 13.0, 14.0]);
    }
}

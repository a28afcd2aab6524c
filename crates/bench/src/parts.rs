//! The waits of each host and of each client machine, which tell a slow node from a slow client.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use hdrhistogram::Histogram;

use crate::load::quantile;

/// In microseconds.
#[derive(Default)]
pub struct Parts(BTreeMap<(&'static str, u32), Histogram<u64>>);

impl Parts {
    /// Both are counted from 1.
    pub fn record(&mut self, host: u32, machine: u32, wait_micros: u32) {
        let new = || Histogram::new_with_max(u32::MAX.into(), 2).expect("the bounds are valid");
        for part in [("host", host), ("client machine", machine)] {
            self.0.entry(part).or_insert_with(new).saturating_record(wait_micros.into());
        }
    }
}

/// A line for each, unless it is the only one of its kind.
impl Display for Parts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ((kind, number), waits) in &self.0 {
            if self.0.keys().filter(|it| it.0 == *kind).count() > 1 {
                let [median, high, longest] = [0.5, 0.99, 1.0].map(|share| quantile(waits, share));
                writeln!(
                    f,
                    "  {kind} {number}: {} waits, half under {median:.1} ms, 99% under {high:.1}, all under {longest:.1}",
                    waits.len()
                )?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_kind_with_several_parts_is_shown() {
        let mut parts = Parts::default();
        [(1, 100), (2, 200), (2, 200)]
            .into_iter()
            .for_each(|(host, wait)| parts.record(host, 1, wait));
        assert_eq!(
            parts.to_string(),
            "  host 1: 1 waits, half under 0.1 ms, 99% under 0.1, all under 0.1\n  \
             host 2: 2 waits, half under 0.2 ms, 99% under 0.2, all under 0.2\n"
        );
    }
}

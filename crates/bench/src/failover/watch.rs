//! `baton bench watch`: the waits on a cluster whose faults come from elsewhere.
//!
//! The bystanders show the faults. A node's outage runs from its probe's last commit before a lost
//! connection to its first commit afterwards.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::bystanders::Probes;
use super::waits::Episode;
use super::{CALM, Measurement, SETTLE, SILENT_TIMEOUT_MS};
use crate::options::{Fault, Watch};

pub async fn watch(mut options: Watch) -> Result<()> {
    ensure!(options.workload.rate.is_some(), "a pause is measured at a fixed rate: pass --rate");
    let timeout_ms = *options.workload.timeout_ms.get_or_insert(SILENT_TIMEOUT_MS);
    let measurement = Measurement::start(&options.url, &options.workload).await?;
    measurement.load.run_for(Duration::from_secs_f64(options.duration)).await?;

    let mut episodes = Vec::new();
    for (node, down) in measurement.bystanders.inspect(outages) {
        // The recovery for the node's return begins just before the outage ends.
        let first_half = down.start..(down.start + down.end) / 2;
        episodes.push(Episode {
            fault: Fault::Outage,
            victims: vec![node],
            calm: down.start.saturating_sub(CALM)..down.start,
            rejoin: Some(down.end..down.end + SETTLE),
            recovery: measurement.recovery(first_half).await?,
            down,
            looked_up: None,
            timeout_ms,
        });
    }
    measurement.finish().await?.report(&episodes, &options.workload, &options.chart)
}

/// Each node's outages, in order of time. One that has not ended lasts as long as the record.
fn outages(probes: &Probes) -> Vec<(usize, Range<Duration>)> {
    let end = probes.commits.iter().map(|commit| commit.finished()).max().unwrap_or_default();
    let mut outages = Vec::from_iter(probes.errors.iter().map(|error| {
        let commits = probes.commits.iter().filter(|commit| commit.host == error.host);
        let (before, after): (Vec<_>, Vec<_>) =
            commits.map(|commit| commit.finished()).partition(|&at| at < error.finished());
        let start = before.into_iter().max().unwrap_or_default();
        (usize::from(error.host), start..after.into_iter().min().unwrap_or(end))
    }));
    outages.sort_by_key(|(node, down)| (down.start, *node));
    outages.dedup();
    outages
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Sample;

    #[test]
    fn an_outage_lies_between_a_probes_commits() {
        let ms = Duration::from_millis;
        let sample = |(due, wait, host)| Sample::new(ms(due), ms(wait), host);
        let commits = [(0, 1, 0), (5, 1, 0), (7, 1, 1), (3000, 2, 0), (4000, 1, 0)].map(sample);
        let errors = [(10, 1000, 0), (1200, 5, 0), (3500, 1, 1)].map(sample);
        let probes = Probes { commits: commits.into(), errors: errors.into() };
        assert_eq!(outages(&probes), [(0, ms(6)..ms(3002)), (1, ms(8)..ms(4001))]);
    }
}

//! Works out who waited how long for each fault.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::bystanders::Probes;
use super::counters::{Counts, Phase, Recovery};
use crate::load::Sample;
use crate::millis;
use crate::options::Fault;

/// Latency is back to normal once the 99th percentile of each slice stays under `NORMAL`.
const SLICE: Duration = Duration::from_millis(100);
const NORMAL: Duration = Duration::from_millis(20);

/// One fault and its undoing. Times count from the start of the load.
pub struct Episode {
    pub fault: Fault,
    pub victims: Vec<usize>,
    pub calm: Range<Duration>,
    pub down: Range<Duration>,
    pub rejoin: Option<Range<Duration>>,
    pub recovery: Recovery,
    pub looked_up: Option<u64>,
    /// How long clients would wait for a silent node.
    pub timeout_ms: u64,
}

/// The longest wait of each kind of client, or none if there was no such client.
#[derive(Debug, Serialize)]
pub struct Waits {
    fault: Fault,
    nodes: Vec<usize>,
    bystander_ms: Option<f64>,
    bystander_errors: usize,
    pub survivor_ms: Option<f64>,
    pub orphan_ms: Option<f64>,
    /// When the 99th percentile was last over 20 ms, counted from the fault.
    normal_after_ms: f64,
    /// Of any client, while the victims rejoined.
    rejoin_ms: Option<f64>,
    calm_ms: Option<f64>,
    calm_bystander_ms: Option<f64>,
    outcomes_looked_up: Option<u64>,
    timeout_ms: u64,
    phases: Vec<Phase>,
    counts: Counts,
}

impl Waits {
    pub fn of(episode: &Episode, samples: &[Sample], probes: &Probes) -> Self {
        let Episode { calm, down, .. } = episode;
        let on_victim = |sample: &Sample| episode.victims.contains(&sample.host.into());
        let meets_fault =
            |sample: &Sample| sample.finished() >= down.start && sample.due() < down.end;
        let survives = |sample: &Sample| meets_fault(sample) && !on_victim(sample);
        let is_calm = |sample: &Sample| calm.start <= sample.due() && sample.finished() < calm.end;
        let meets_rejoin =
            |sample: &Sample| episode.rejoin.iter().any(|rejoin| rejoin.contains(&sample.due()));
        let slow_slices = p99_by_slice(samples.iter().filter(|sample| meets_fault(sample)), SLICE)
            .filter(|&(_, p99)| p99 > NORMAL);
        Self {
            fault: episode.fault,
            nodes: episode.victims.iter().map(|node| node + 1).collect(),
            bystander_ms: longest(&probes.commits, survives),
            bystander_errors: probes
                .errors
                .iter()
                .filter(|e| !on_victim(e) && (meets_fault(e) || meets_rejoin(e)))
                .count(),
            survivor_ms: longest(samples, survives),
            orphan_ms: longest(samples, |sample| meets_fault(sample) && on_victim(sample)),
            normal_after_ms: slow_slices
                .last()
                .map_or(0.0, |(start, _)| millis((start + SLICE).saturating_sub(down.start))),
            rejoin_ms: longest(samples, meets_rejoin),
            calm_ms: longest(samples, is_calm),
            calm_bystander_ms: longest(&probes.commits, is_calm),
            outcomes_looked_up: episode.looked_up,
            timeout_ms: episode.timeout_ms,
            phases: episode.recovery.phases.clone(),
            counts: episode.recovery.counts,
        }
    }

    fn phase(&self, name: &str) -> Option<f64> {
        self.phases.iter().find(|phase| phase.name == name).map(|phase| phase.ends_ms)
    }
}

fn longest(samples: &[Sample], counts: impl Fn(&Sample) -> bool) -> Option<f64> {
    samples.iter().filter(|sample| counts(sample)).map(|sample| sample.wait()).max().map(millis)
}

/// The start of each slice of time in which something finished, and the 99th percentile there.
pub fn p99_by_slice<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    slice: Duration,
) -> impl Iterator<Item = (Duration, Duration)> {
    waits_by_slice(samples, slice)
        .into_iter()
        .map(move |(index, mut waits)| (slice * index, p99(&mut waits)))
}

pub fn waits_by_slice<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    slice: Duration,
) -> BTreeMap<u32, Vec<Duration>> {
    let mut slices = BTreeMap::<u32, Vec<Duration>>::new();
    for sample in samples {
        let index = sample.finished().div_duration_f64(slice) as u32;
        slices.entry(index).or_default().push(sample.wait());
    }
    slices
}

pub fn p99(waits: &mut [Duration]) -> Duration {
    *waits.select_nth_unstable(waits.len() * 99 / 100).1
}

/// Prints the median and the worst of each figure, for each kind of fault.
pub fn print(all: &[Waits]) {
    for waits in all.chunk_by(|a, b| a.fault == b.fault) {
        let title = format!("{} x {}", waits[0].fault, waits.len());
        println!("\n{title:<44}{:>10}{:>10}", "median", "worst");
        let row = |name: &str, figure: &dyn Fn(&Waits) -> Option<f64>| {
            let mut figures: Vec<_> = waits.iter().filter_map(figure).collect();
            figures.sort_by(f64::total_cmp);
            if let Some(worst) = figures.last() {
                let digits = if *worst < 10.0 && worst.fract() != 0.0 { 2 } else { 0 };
                let median = figures[figures.len() / 2];
                println!("  {name:<42}{median:>10.digits$}{worst:>10.digits$}");
            }
        };
        let timeout_ms = waits[0].timeout_ms;
        row("bystander wait, ms", &|waits| waits.bystander_ms);
        row("survivor wait, ms", &|waits| waits.survivor_ms);
        row(&format!("orphan wait, ms (timeout {timeout_ms})"), &|waits| waits.orphan_ms);
        row("p99 back under 20 ms after, ms", &|waits| Some(waits.normal_after_ms));
        row("wait during the rejoin, ms", &|waits| waits.rejoin_ms);
        row("wait before the fault, ms", &|waits| waits.calm_ms);
        row("bystander wait before the fault, ms", &|waits| waits.calm_bystander_ms);
        row("bystander errors", &|waits| Some(waits.bystander_errors as f64));
        row("outcomes looked up", &|waits| Some(waits.outcomes_looked_up? as f64));
        for name in Phase::NAMES {
            row(&format!("{name}: done after, ms"), &|waits| waits.phase(name));
        }
        for (at, (name, _)) in waits[0].counts.rows().into_iter().enumerate() {
            row(name, &|waits| waits.counts.rows()[at].1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_wait_is_charged_to_its_client_and_its_period() {
        let ms = Duration::from_millis;
        let sample = |due, wait, host| Sample::new(ms(due), ms(wait), host);
        let episode = Episode {
            fault: Fault::Kill,
            victims: vec![1],
            calm: ms(0)..ms(1000),
            down: ms(1000)..ms(3000),
            rejoin: Some(ms(3000)..ms(4000)),
            recovery: Recovery::default(),
            looked_up: None,
            timeout_ms: 0,
        };
        let samples = [
            sample(500, 7, 1),
            sample(995, 90, 0),
            sample(999, 250, 1),
            sample(2000, 3, 2),
            sample(3500, 30, 2),
            sample(4500, 999, 0),
        ];
        let probes = Probes { commits: vec![sample(1001, 4, 0)], errors: vec![sample(1001, 1, 1)] };
        let waits = Waits::of(&episode, &samples, &probes);
        assert_eq!(
            [
                waits.calm_ms,
                waits.bystander_ms,
                waits.survivor_ms,
                waits.orphan_ms,
                waits.rejoin_ms
            ],
            [7.0, 4.0, 90.0, 250.0, 30.0].map(Some)
        );
        assert_eq!((waits.normal_after_ms, waits.bystander_errors), (300.0, 0));
    }
}

//! The measurement of pauses: a load, bystanders beside it, and the waits that faults cause them.
//!
//! `inject` starts a cluster and causes the faults. `watch` leaves both to someone else.

mod bystanders;
mod chart;
mod counters;
mod inject;
mod waits;
mod watch;

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::load::{Load, Sample, Summary};
use crate::options::{Chart, Workload};
use crate::postgres::Servers;
use bystanders::{Bystanders, Probes};
use counters::Recovery;
pub use inject::run;
use waits::{Episode, Waits};
pub use watch::watch;

/// The quiet time before each fault, against which its waits are compared.
const CALM: Duration = Duration::from_secs(2);
/// The time after a rejoin that is still counted as part of it.
const SETTLE: Duration = Duration::from_secs(1);
/// How long clients wait for a node that may be silent, unless the options say.
pub const SILENT_TIMEOUT_MS: u64 = 1000;
/// The promise: no survivor of a crash waits longer.
const LONGEST_ALLOWED_MS: f64 = 5000.0;

struct Measurement {
    load: Load,
    bystanders: Bystanders,
    /// The start of the load, on the clock that the nodes report by.
    started: SystemTime,
}

struct Record {
    summary: Summary,
    samples: Vec<Sample>,
    probes: Probes,
}

impl Measurement {
    async fn start(url: &str, workload: &Workload) -> Result<Self> {
        let servers = Servers::parse(url)?;
        Bystanders::create_tables(&servers).await?;
        let load = Load::start(servers, workload, true).await?;
        let started = SystemTime::now() - load.start.elapsed();
        Ok(Self { bystanders: Bystanders::start(&load), load, started })
    }

    async fn recovery(&self, period: Range<Duration>) -> Result<Recovery> {
        let period = self.started + period.start..self.started + period.end;
        let read = async |server: &mut _| Recovery::read(server, period.clone()).await;
        Ok(self.load.shared.servers.on_any(self.bystanders.last_served(), read).await?)
    }

    /// Ends the load, and checks the books.
    async fn finish(self) -> Result<Record> {
        let probes = self.bystanders.stop();
        let (summary, samples) = self.load.finish().await?;
        Ok(Record { summary, samples, probes })
    }
}

impl Record {
    fn report(&self, episodes: &[Episode], workload: &Workload, chart: &Chart) -> Result<()> {
        let Self { summary, samples, probes } = self;
        let waits: Vec<_> = episodes.iter().map(|one| Waits::of(one, samples, probes)).collect();
        waits::print(&waits);
        std::fs::write(&chart.path, chart::draw(samples, episodes, &waits))
            .with_context(|| format!("cannot write {}", chart.path.display()))?;
        println!("chart: {}", chart.path.display());
        workload.save_json(&json!({ "load": summary, "faults": waits }))?;

        let longest = waits.iter().filter_map(|waits| waits.survivor_ms).fold(0.0, f64::max);
        ensure!(longest <= LONGEST_ALLOWED_MS, "a survivor waited {longest:.0} ms");
        Ok(())
    }
}

//! Many seeds, side by side on threads.
#![allow(clippy::disallowed_types)]

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use clap::ValueEnum;
use parking_lot::Mutex;

use crate::checks::{Checker, Violation};
use crate::faults::Tally;
use crate::run::{Run, random_run, simulate};
use crate::scenario::{Scenario, Stack, Workload};

/// In real time. Virtual limits cannot stop a loop inside one poll, so its thread is left behind.
const LONGEST_RUN: Duration = Duration::from_secs(600);

#[derive(Clone, Debug)]
pub struct Sweep {
    pub stack: Stack,
    pub workload: Workload,
    pub seeds: Range<u64>,
    /// Skips the seeds that have another number of storage servers.
    pub storage_servers: Option<usize>,
    /// Gives every seed block servers.
    pub is_spread: bool,
    /// See [`Scenario::fills_disks`].
    pub fills_disks: bool,
    pub bug: Option<String>,
    pub threads: usize,
    /// No more seeds are started after this many have failed.
    pub most_failures: usize,
}

#[derive(Debug, Default)]
pub struct Summary {
    pub seeds: u64,
    pub commits: u64,
    pub polls: u64,
    pub elapsed: Duration,
    pub faults: Tally,
    pub marks: BTreeMap<&'static str, u64>,
    pub failures: BTreeMap<u64, Violation>,
}

impl Sweep {
    pub fn new(stack: Stack, seeds: Range<u64>) -> Self {
        Self {
            stack,
            workload: Workload::Usual,
            seeds,
            storage_servers: None,
            is_spread: false,
            fills_disks: false,
            bug: None,
            threads: baton_host::cores().min(8),
            most_failures: 1,
        }
    }

    /// Calls `report` as each seed ends, with its violation if any and the totals so far.
    pub fn run(&self, report: impl Fn(u64, Option<&Violation>, &Summary) + Sync) -> Summary {
        let servers = |seed| Scenario::draw(self.stack, seed).storage_servers;
        let wanted = |&seed: &u64| self.storage_servers.is_none_or(|count| count == servers(seed));
        let (seeds, summary) =
            (Mutex::new(self.seeds.clone().filter(wanted)), Mutex::new(Summary::default()));
        let next =
            || seeds.lock().next().filter(|_| summary.lock().failures.len() < self.most_failures);
        std::thread::scope(|scope| {
            for _ in 0..self.threads {
                scope.spawn(|| {
                    while let Some(seed) = next() {
                        let run = self.run_seed(seed);
                        let mut summary = summary.lock();
                        summary.add(seed, run);
                        report(seed, summary.failures.get(&seed), &summary);
                    }
                });
            }
        });
        summary.into_inner()
    }

    pub fn scenario(&self, seed: u64) -> Scenario {
        let scenario = Scenario::draw(self.stack, seed).with_workload(self.workload);
        let scenario = Scenario { fills_disks: self.fills_disks, ..scenario };
        if self.is_spread { scenario.spread() } else { scenario }.with_bug(self.bug.as_deref())
    }

    /// On a fresh thread, so that no thread-local state carries over, and a panic names its seed.
    fn run_seed(&self, seed: u64) -> Run<Tally> {
        let (scenario, (sender, result)) = (self.scenario(seed), mpsc::channel());
        let thread = std::thread::Builder::new().name(format!("seed {seed}")).stack_size(16 << 20);
        let run = move || drop(sender.send(simulate(scenario, random_run)));
        thread.spawn(run).expect("a thread starts");
        let hung = |_| Run::failed(Checker::Progress.violation("a task never yields"));
        result.recv_timeout(LONGEST_RUN).unwrap_or_else(hung)
    }

    pub fn replay_command(&self, seed: u64) -> String {
        let stack = if self.stack == Stack::Blocks { " --stack blocks" } else { "" };
        let bug = self.bug.as_ref().map_or(String::new(), |bug| format!(" --plant {bug}"));
        let workload =
            self.workload.to_possible_value().filter(|_| self.workload != Workload::Usual);
        let workload =
            workload.map_or(String::new(), |it| format!(" --workload {}", it.get_name()));
        let spread = if self.is_spread { " --block-servers" } else { "" };
        let full = if self.fills_disks { " --full-disks" } else { "" };
        let options = format!("--seed {seed}{stack}{workload}{spread}{full}{bug}");
        format!("cargo run --profile sim -p baton-sim -- {options} --log info")
    }
}

impl Summary {
    fn add(&mut self, seed: u64, run: Run<Tally>) {
        self.seeds += 1;
        self.commits += run.commits as u64;
        self.polls += run.polls;
        self.elapsed += run.elapsed;
        for (mark, times) in run.marks {
            *self.marks.entry(mark).or_default() += times;
        }
        match run.verdict {
            Ok(tally) => {
                tally.into_iter().for_each(|(fault, n)| *self.faults.entry(fault).or_default() += n)
            }
            Err(violation) => drop(self.failures.insert(seed, violation)),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each = |total: f64| total / self.seeds.max(1) as f64;
        write!(
            f,
            "{} seeds, {} failed. Per seed: {:.0} commits, {:.1} faults, {:.1} virtual seconds, {:.0} polls",
            self.seeds,
            self.failures.len(),
            each(self.commits as f64),
            each(self.faults.values().sum::<u64>() as f64),
            each(self.elapsed.as_secs_f64()),
            each(self.polls as f64),
        )
    }
}

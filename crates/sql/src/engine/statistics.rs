//! Counts of transactions, for the node's metrics.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_values::Oid;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub sessions: u64,
    pub commits: u64,
    pub rollbacks: u64,
    /// Commits by how long their transactions took: element `n` counts those from 2^n
    /// microseconds up to twice that, and the last one all that are longer too.
    pub latency: [u64; 32],
    /// The sum of those times.
    pub busy: Duration,
    /// That sum for each element of `latency`.
    #[serde(skip)]
    pub latency_micros: [u64; 32],
    /// A worker's commits and rollbacks in each database. A sum has none.
    #[serde(skip)]
    pub(crate) endings: BTreeMap<Oid, (u64, u64)>,
}

impl super::Engine {
    /// One that only fetched the next one's ID has no time, and counts only in `pg_stat_database`.
    pub(crate) fn count_commit(&self, database: Oid, took: Option<Duration>) {
        let mut statistics = self.worker().statistics.lock();
        took.into_iter().for_each(|took| statistics.count_commit(took));
        statistics.endings.entry(database).or_default().0 += 1;
    }

    pub(crate) fn count_rollback(&self, database: Oid) {
        let mut statistics = self.worker().statistics.lock();
        statistics.rollbacks += 1;
        statistics.endings.entry(database).or_default().1 += 1;
    }
}

impl Statistics {
    fn count_commit(&mut self, took: Duration) {
        self.commits += 1;
        self.busy += took;
        let class = took.as_micros().max(1).ilog2() as usize;
        let class = class.min(self.latency.len() - 1);
        self.latency[class] += 1;
        self.latency_micros[class] += took.as_micros() as u64;
    }

    pub(super) fn plus(self, other: &Self) -> Self {
        let sum = |a: [u64; 32], b: [u64; 32]| std::array::from_fn(|class| a[class] + b[class]);
        Self {
            sessions: self.sessions + other.sessions,
            commits: self.commits + other.commits,
            rollbacks: self.rollbacks + other.rollbacks,
            busy: self.busy + other.busy,
            latency: sum(self.latency, other.latency),
            latency_micros: sum(self.latency_micros, other.latency_micros),
            endings: BTreeMap::new(),
        }
    }
}

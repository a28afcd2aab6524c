//! Counts of transactions, for the node's metrics.

use std::time::Duration;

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
}

impl Statistics {
    pub(crate) fn count_commit(&mut self, took: Duration) {
        self.commits += 1;
        self.busy += took;
        let class = took.as_micros().max(1).ilog2() as usize;
        self.latency[class.min(self.latency.len() - 1)] += 1;
    }

    pub(super) fn plus(self, other: &Self) -> Self {
        Self {
            sessions: self.sessions + other.sessions,
            commits: self.commits + other.commits,
            rollbacks: self.rollbacks + other.rollbacks,
            busy: self.busy + other.busy,
            latency: std::array::from_fn(|class| self.latency[class] + other.latency[class]),
        }
    }
}

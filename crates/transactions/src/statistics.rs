//! Counts of what costs a transaction time: round trips and waits.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

/// One life's counts, since it began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics<Count = u64> {
    /// Round trips to the clock. Each serves a batch of commits and snapshots.
    pub ticks: Count,
    /// Those that were taken because an earlier one had been overtaken. Other nodes are not told.
    #[serde(skip)]
    pub second_ticks: u64,
    /// Questions sent to other nodes, about transactions, waits, table locks and sequences.
    pub questions: Count,
    /// Waits for a row, table or advisory lock. One lock may take several.
    pub lock_waits: Count,
    pub deadlocks: Count,
    /// Leaves that a pipeline had to fetch again while it gathered them.
    pub refetches: Count,
    /// Transactions sent to the home of a hot leaf.
    pub errands: Count,
    /// Inserts and additions sent there, and those of them that were refused.
    pub posts: Count,
    pub refused_posts: Count,
    /// Updates that were made as additions, here or by a post.
    pub additions: Count,
    /// The times that it asked about a row's additions, to fold them.
    pub fold_rounds: Count,
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add_one(&self) {
        self.add(1);
    }

    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Ordering::Relaxed);
    }
}

impl crate::Database {
    pub fn statistics(&self) -> Statistics {
        let (counters, read) = (&self.0.counters, |it: &Counter| it.0.load(Ordering::Relaxed));
        Statistics {
            ticks: read(&counters.ticks),
            second_ticks: self.0.pipeline.second_ticks(),
            questions: read(&counters.questions),
            lock_waits: read(&counters.lock_waits),
            deadlocks: read(&counters.deadlocks),
            refetches: read(&counters.refetches),
            errands: read(&counters.errands),
            posts: read(&counters.posts),
            refused_posts: read(&counters.refused_posts),
            additions: read(&counters.additions),
            fold_rounds: read(&counters.fold_rounds),
        }
    }
}

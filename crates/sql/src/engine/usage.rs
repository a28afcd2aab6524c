//! How much this node has read and written each table and index.

use baton_model::HashMap;
use baton_query::Usage;
use baton_values::Oid;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Worker;

/// Nothing tells it of a drop. So a worker that has counted this many forgets the least used half.
const MAX_RELATIONS: usize = 20_000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DatabaseUsage {
    pub commits: u64,
    pub rollbacks: u64,
    /// Of all its tables and indexes.
    pub rows: Usage,
}

impl DatabaseUsage {
    pub fn add(&mut self, other: Self) {
        self.commits += other.commits;
        self.rollbacks += other.rollbacks;
        self.rows.add(other.rows);
    }
}

/// By database and relation.
#[derive(Default)]
#[repr(align(128))]
struct OfWorker(Mutex<HashMap<(Oid, Oid), Usage>>);

pub(crate) struct UsageTable(Box<[OfWorker]>);

impl Default for UsageTable {
    fn default() -> Self {
        Self((0..baton_host::workers()).map(|_| OfWorker::default()).collect())
    }
}

impl UsageTable {
    pub fn count(&self, database: Oid, relation: Oid, usage: Usage) {
        let counts = &mut *self.0[baton_host::worker()].0.lock();
        counts.entry((database, relation)).or_default().add(usage);
        if counts.len() > MAX_RELATIONS {
            let mut all = Vec::from_iter(counts.drain());
            let (.., busier) = all.select_nth_unstable_by_key(MAX_RELATIONS / 2, |(key, it)| {
                (it.scans + it.inserted + it.updated + it.deleted, *key)
            });
            counts.extend(busier.iter().copied());
        }
    }

    pub fn total(&self, database: Oid) -> Vec<(Oid, Usage)> {
        let mut sums = HashMap::<Oid, Usage>::default();
        for worker in &self.0 {
            let counts = worker.0.lock().clone();
            for ((_, relation), usage) in counts.into_iter().filter(|(key, _)| key.0 == database) {
                sums.entry(relation).or_default().add(usage);
            }
        }
        Vec::from_iter(sums)
    }

    pub fn of_databases(&self, workers: &[Worker]) -> Vec<(Oid, DatabaseUsage)> {
        let mut sums = HashMap::<Oid, DatabaseUsage>::default();
        for (own, worker) in self.0.iter().zip(workers) {
            let (counts, endings) =
                (own.0.lock().clone(), worker.statistics.lock().endings.clone());
            for ((database, _), rows) in counts {
                sums.entry(database).or_default().rows.add(rows);
            }
            for (database, (commits, rollbacks)) in endings {
                let endings = DatabaseUsage { commits, rollbacks, ..DatabaseUsage::default() };
                sums.entry(database).or_default().add(endings);
            }
        }
        Vec::from_iter(sums)
    }

    pub fn forget_relation(&self, database: Oid, relation: Oid) {
        self.0.iter().for_each(|worker| _ = worker.0.lock().remove(&(database, relation)));
    }

    pub fn forget(&self, database: Oid) {
        self.0.iter().for_each(|worker| worker.0.lock().retain(|key, _| key.0 != database));
    }
}

//! How much this node has read and written each table and index.

use baton_model::HashMap;
use baton_query::Usage;
use baton_values::Oid;
use parking_lot::Mutex;

/// Nothing tells it of a drop. So a worker that has counted this many forgets the least used half.
const MAX_RELATIONS: usize = 20_000;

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

    pub fn forget_relation(&self, database: Oid, relation: Oid) {
        self.0.iter().for_each(|worker| _ = worker.0.lock().remove(&(database, relation)));
    }

    pub fn forget(&self, database: Oid) {
        self.0.iter().for_each(|worker| worker.0.lock().retain(|key, _| key.0 != database));
    }
}

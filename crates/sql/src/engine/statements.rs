//! What each kind of statement has cost on this node, for `pg_stat_statements`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_host::Instant;
use baton_model::HashMap;
use baton_values::Oid;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A worker that has counted so many kinds forgets the half that took the least time.
const MAX_KINDS: usize = 2000;
/// It forgets why statements were not forwarded once it has counted so many.
const MAX_UNFORWARDED: usize = 256;
/// A stall makes thousands of statements slow at once, so a worker logs each kind only this often.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

/// Where it picks kinds, a zero stands for any value.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct StatementKind {
    pub role: Oid,
    pub database: Oid,
    pub id: u64,
}

impl StatementKind {
    fn picks(self, kind: Self) -> bool {
        [0, kind.role].contains(&self.role)
            && [0, kind.database].contains(&self.database)
            && [0, kind.id].contains(&self.id)
    }
}

/// Times are in milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Cost {
    pub calls: u64,
    pub rows: u64,
    pub total: f64,
    pub least: f64,
    pub most: f64,
    squares: f64,
}

impl Cost {
    /// A portal's later fetches add to a call that has been counted.
    pub fn new(is_new_call: bool, rows: u64, took: Duration) -> Self {
        let ms = took.as_secs_f64() * 1e3;
        Self { calls: is_new_call.into(), rows, total: ms, least: ms, most: ms, squares: ms * ms }
    }

    fn add(&mut self, other: Self) {
        self.calls += other.calls;
        self.rows += other.rows;
        self.total += other.total;
        self.squares += other.squares;
        (self.least, self.most) = (self.least.min(other.least), self.most.max(other.most));
    }

    pub fn mean(self) -> f64 {
        self.total / self.calls.max(1) as f64
    }

    pub fn deviation(self) -> f64 {
        (self.squares / self.calls.max(1) as f64 - self.mean().powi(2)).max(0.0).sqrt()
    }
}

pub(crate) type Costs = Vec<(StatementKind, (Arc<str>, Cost))>;

/// Adds up several lists, and keeps the kinds that took the most time, in that order.
pub(crate) fn add_costs(lists: impl Iterator<Item = Costs>) -> Costs {
    let mut sums = BTreeMap::<_, (_, Cost)>::new();
    for (kind, (text, cost)) in lists.flatten() {
        sums.entry(kind).and_modify(|sum| sum.1.add(cost)).or_insert((text, cost));
    }
    costliest(Vec::from_iter(sums), MAX_KINDS)
}

fn costliest(mut costs: Costs, count: usize) -> Costs {
    costs.sort_by(|(a, (_, first)), (b, (_, second))| {
        second.total.total_cmp(&first.total).then(a.cmp(b))
    });
    costs.truncate(count);
    costs
}

/// How many transactions have run on their own node for one reason, where another would have served them better.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Unforwarded {
    pub kind: StatementKind,
    pub text: Arc<str>,
    pub reason: String,
    pub transactions: u64,
}

pub(crate) struct StatementTable(Box<[Mutex<OfWorker>]>);

#[derive(Default)]
#[repr(align(128))]
struct OfWorker {
    costs: HashMap<StatementKind, (Arc<str>, Cost)>,
    logged: HashMap<StatementKind, Instant>,
    unforwarded: HashMap<StatementKind, Vec<Unforwarded>>,
}

impl Default for StatementTable {
    fn default() -> Self {
        Self((0..baton_host::workers()).map(|_| Mutex::default()).collect())
    }
}

impl StatementTable {
    pub fn count(&self, kind: StatementKind, text: &Arc<str>, cost: Cost) {
        let costs = &mut self.0[baton_host::worker()].lock().costs;
        costs.entry(kind).and_modify(|sum| sum.1.add(cost)).or_insert_with(|| (text.clone(), cost));
        if costs.len() > MAX_KINDS {
            *costs = HashMap::from_iter(costliest(costs.drain().collect(), MAX_KINDS / 2));
        }
    }

    pub fn count_unforwarded(&self, kind: StatementKind, text: &Arc<str>, reason: &str) {
        let counts = &mut self.0[baton_host::worker()].lock().unforwarded;
        if counts.len() >= MAX_UNFORWARDED && !counts.contains_key(&kind) {
            counts.clear();
        }
        let counts = counts.entry(kind).or_default();
        match counts.iter_mut().find(|it| it.reason == reason) {
            Some(count) => count.transactions += 1,
            None => counts.push(Unforwarded {
                kind,
                text: text.clone(),
                reason: reason.into(),
                transactions: 1,
            }),
        }
    }

    /// Each worker's counts by themselves.
    pub fn unforwarded(&self) -> Vec<Unforwarded> {
        let copy = |it: &Mutex<OfWorker>| {
            Vec::from_iter(it.lock().unforwarded.values().flatten().cloned())
        };
        self.0.iter().flat_map(copy).collect()
    }

    pub fn may_log(&self, kind: StatementKind) -> bool {
        let logged = &mut self.0[baton_host::worker()].lock().logged;
        logged.retain(|_, at| at.elapsed() < LOG_INTERVAL);
        let is_new = !logged.contains_key(&kind);
        logged.entry(kind).or_insert_with(baton_host::now);
        is_new
    }

    pub fn total(&self) -> Costs {
        let copy = |it: &Mutex<OfWorker>| Vec::from_iter(it.lock().costs.clone());
        add_costs(self.0.iter().map(copy))
    }

    pub fn forget(&self, which: StatementKind) {
        for mut worker in self.0.iter().map(Mutex::lock) {
            worker.costs.retain(|kind, _| !which.picks(*kind));
            worker.unforwarded.retain(|kind, _| !which.picks(*kind));
        }
    }
}

//! The plans of a prepared statement that suit the statistics, and the values of its parameters.
//!
//! Every statement has a *general* plan, which follows from the schema alone. One that finds all its
//! rows by their primary keys has no other. Any other statement is planned again as it is run, and keeps
//! each such *variant* for the runs that meet its [assumptions](Assumption).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use baton_values::meter::metered;
use baton_values::{Result, Value};
use parking_lot::Mutex;

use crate::Environment;
use crate::plan::{Operator, Plan, Slot};
use crate::planner::{self, Assumption, Known, Size, Values};

const MOST_VARIANTS: usize = 32;
/// Statistics of fewer rows are passed over, since any plan is quick and the table may change at once.
const FEWEST_ROWS: f64 = 1000.0;
/// For the size of such a table.
const ROWS_PER_LEAF: f64 = 100.0;

#[derive(Debug)]
pub(crate) struct Variants {
    /// As the binder made it.
    bound: Plan,
    /// Whether the general plan could be better for the parameters' values alone.
    asks: bool,
    is_explained: bool,
    /// With the version of the statistics that they were made by. The newest is first.
    made: Mutex<(u64, Arc<VecDeque<Arc<Variant>>>)>,
}

#[derive(Debug)]
pub(crate) struct Variant {
    assumptions: Vec<Assumption>,
    /// `None` if the general plan is to be used.
    pub plan: Option<Plan>,
}

impl Variants {
    pub fn new(bound: Plan, general: &Plan, known: Known) -> Option<Box<Self>> {
        let (asks, made) = (!known.assumptions.borrow().is_empty(), Mutex::default());
        let has_choice = general.has(|it| matches!(it, Operator::Scan(scan) if !scan.is_by_key()));
        has_choice.then(|| Box::new(Self { bound, asks, is_explained: known.is_explained, made }))
    }

    pub fn choose(&self, env: &dyn Environment, parameters: &[Value]) -> Result<Arc<Variant>> {
        let (values, version) =
            (Values { context: env, parameters }, env.access().catalog().statistics_version());
        let (made_by, mut all) = self.made.lock().clone();
        if made_by != version {
            all = Arc::default();
        }
        let suits = |variant: &&Arc<Variant>| {
            variant.assumptions.iter().all(|assumption| assumption.holds(values))
                || baton_host::planted!("plan-outlives-its-assumptions")
        };
        if let Some(found) = metered(|| Result::<_>::Ok(all.iter().find(suits)))? {
            return Ok(found.clone());
        }
        let (variant, list) = (Arc::new(self.make(env, values)?), Arc::make_mut(&mut all));
        list.push_front(variant.clone());
        list.truncate(MOST_VARIANTS);
        *self.made.lock() = (version, all);
        Ok(variant)
    }

    fn make(&self, env: &dyn Environment, values: Values) -> Result<Variant> {
        let tables = self.sizes(env);
        if tables.is_empty() && !self.asks {
            return Ok(Variant { assumptions: Vec::new(), plan: None });
        }
        let transaction = env.access().transaction();
        let cache_blocks = transaction.connection().database().forest().cache().capacity() as f64;
        let mut known = Known { values: Some(values), tables, cache_blocks, ..Known::default() };
        known.is_explained = self.is_explained;
        let plan = metered(|| {
            let mut plan = crate::with_stack(|| self.bound.clone());
            planner::plan(env, &mut known, &mut plan).map(|()| plan)
        })?;
        Ok(Variant { assumptions: known.assumptions.take(), plan: Some(plan) })
    }

    /// Empty unless some table has statistics.
    fn sizes(&self, env: &dyn Environment) -> BTreeMap<Slot, Size> {
        let (catalog, transaction) = (env.access().catalog(), env.access().transaction());
        let (mut sizes, mut others) = (BTreeMap::new(), Vec::new());
        self.bound.has(|operator| {
            if let Operator::Scan(scan) = operator {
                match catalog.statistics(&scan.row.table).filter(|it| it.survey.rows >= FEWEST_ROWS)
                {
                    Some(found) => {
                        drop(sizes.insert(scan.row.first, Size::Sampled(scan.row.clone(), found)))
                    }
                    None => others.push((scan.row.first, scan.row.table.tree)),
                }
            }
            false
        });
        if !sizes.is_empty() {
            let forest = transaction.connection().database().forest();
            let small = |(first, tree)| {
                Some((first, Size::Small(ROWS_PER_LEAF * forest.guess_leaves(tree)?)))
            };
            sizes.extend(others.into_iter().filter_map(small));
        }
        sizes
    }
}

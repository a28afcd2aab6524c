//! Runs a plan.
//!
//! Each operator is one future that lives as long as its rows are read. To emit a row, it leaves
//! the row in its slots, raises a flag and returns `Pending`, and whoever polled it sees the flag
//! and goes on with the row. So a row costs no allocation and no wake-up, an operator reads as a
//! plain loop, and a portal is suspended by not polling it.

mod addition;
mod aggregate;
mod auto_index;
mod call;
pub(crate) mod capture;
mod change;
mod combine;
mod computed;
mod cte;
mod decision;
mod deferred;
mod distinct;
mod domains;
pub(crate) mod early;
mod eval;
mod execution;
mod foreign;
mod frame;
mod group;
pub(crate) mod holds;
mod insert;
mod inverted;
mod join;
mod labels;
mod link;
mod loader;
mod lock;
mod lookahead;
mod materialize;
mod merge_join;
mod moving;
mod named;
mod partitions;
mod pending;
mod prefetch;
mod queue;
mod race;
mod regenerate;
mod relay;
mod scan;
mod search;
mod settle;
mod simple;
mod sort;
mod table;
mod transitions;
mod triggers;
mod turn;
mod usage;
mod wait;
mod window;
mod writer;

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{Backlog, OrSqlError};
use baton_spill::{Bookmark, Reservation, Sorter, Spool, Wait};
use baton_transactions::Statement;
use baton_values::{Oid, Result, Value, meter};
use futures::FutureExt;

pub use deferred::{DeferredChecks, DeferredMark};
pub(crate) use eval::{Inputs, eval_immutable};
pub use execution::{Execution, Watch};
pub use foreign::validate_foreign_key;
pub use link::can_refer;
pub use loader::Loader;
pub(crate) use partitions::joined_key;
use pending::Pending;
pub use prefetch::Keys;
pub use regenerate::{find_stale, regenerate};
pub use triggers::fire_truncate_triggers;
pub use turn::{end_long_turn, taking_turns};
pub use usage::Usage;

use crate::Environment;
use crate::explain::Measurements;
use crate::plan::{Node, Operator, Plan, Slot, Subquery};
use relay::{Relay, Stream};

/// Steps of work between two chances for the worker's other tasks, and for a cancel.
const STEPS_PER_TURN: u32 = 1024;
/// Costly steps end a turn sooner. The clock is read once in this many steps.
const STEPS_PER_LOOK: u32 = 32;
const TIME_PER_TURN: Duration = Duration::from_micros(500);
/// A statement of more steps is large work. Time is no guide, since a small one may wait for a disk.
const MOST_SMALL_STEPS: u32 = 4096;

/// One run of a statement.
pub(crate) struct Run<'a> {
    env: &'a dyn Environment,
    /// `None` for an expression that reads no table.
    statement: Option<Statement>,
    parameters: Vec<Value>,
    root: Option<&'a Node>,
    subqueries: &'a [Subquery],
    earlier: &'a [(Slot, Slot)],
    search_depth: usize,
    frame: RefCell<Vec<Value>>,
    /// Each subquery's last result.
    results: RefCell<Vec<Option<wait::Kept>>>,
    pending: Pending,
    /// It has one if all that it does is to update or delete rows of one table.
    backlog: Option<Backlog>,
    /// Whether a query in its `WITH` changes a table.
    writes_in_with: bool,
    /// Whether it may update or delete.
    changes_old_rows: bool,
    /// It writes one row at most, and nothing that it does afterwards can wait.
    ends_with_its_write: bool,
    /// The value of each `Op::FixedSet`, once it has been computed.
    sets: Vec<OnceCell<Value>>,
    auto_indexes: auto_index::AutoIndexes,
    materialized: materialize::Materialized,
    computed: computed::ComputedTables,
    /// For each partitioned table that it has scanned, the partition that its snapshot no longer shows.
    gone_partitions: RefCell<Vec<(Oid, Option<Oid>)>>,
    /// And the list that its snapshot shows, if that is not the plan's.
    former_partitions: RefCell<Vec<(Oid, Option<Rc<baton_catalog::FormerPartitions>>)>>,
    /// For each partition that it has written to, the default partition that its snapshot shows instead.
    former_defaults: RefCell<Vec<(Oid, Option<Arc<baton_catalog::Table>>)>>,
    relay: Relay,
    steps: Cell<u32>,
    /// When the clock was first read in this turn.
    turn_start: Cell<Option<baton_host::Instant>>,
    /// The steps of the turns that have ended.
    earlier_steps: Cell<u32>,
    /// The bytes that its aggregates have been given, and may have kept, while the heap was full.
    overdraft: Cell<usize>,
    /// How many times a `With` or a round of a recursive query has started.
    starts: Cell<i64>,
    measurements: Option<Measurements>,
    /// It is for one row, and has taken no snapshot ahead of that.
    is_for_one_row: bool,
    /// Its tag may be sent as a bare one, ahead of its transaction's commit.
    may_be_bare: bool,
    /// It has made sure that no postponed commit has had a say in its tag.
    is_independent: Cell<bool>,
    /// A foreign key's action has run a user's code, which its own plan doesn't show.
    has_run_code: Cell<bool>,
}

/// What an operator runs in.
#[derive(Clone, Copy)]
pub(crate) struct Cx<'a> {
    run: &'a Run<'a>,
    ctes: Option<&'a dyn cte::Scope>,
}

impl<'a> Run<'a> {
    pub fn bare(env: &'a dyn Environment) -> Self {
        Self {
            env,
            statement: None,
            parameters: Vec::new(),
            root: None,
            subqueries: &[],
            earlier: &[],
            search_depth: 0,
            frame: RefCell::default(),
            results: RefCell::default(),
            pending: Pending::default(),
            backlog: None,
            writes_in_with: false,
            changes_old_rows: false,
            ends_with_its_write: false,
            sets: Vec::new(),
            auto_indexes: auto_index::AutoIndexes::default(),
            materialized: materialize::Materialized::default(),
            computed: computed::ComputedTables::default(),
            gone_partitions: RefCell::default(),
            former_partitions: RefCell::default(),
            former_defaults: RefCell::default(),
            relay: Relay::default(),
            steps: Cell::new(0),
            turn_start: Cell::new(None),
            earlier_steps: Cell::new(0),
            overdraft: Cell::new(0),
            starts: Cell::new(0),
            measurements: None,
            is_for_one_row: false,
            may_be_bare: false,
            is_independent: Cell::new(false),
            has_run_code: Cell::new(false),
        }
    }

    /// For work that has a point of view, but no plan.
    pub fn within(env: &'a dyn Environment, statement: Statement) -> Self {
        Self { statement: Some(statement), ..Self::bare(env) }
    }

    pub fn new(
        env: &'a dyn Environment,
        plan: &'a Plan,
        parameters: Vec<Value>,
        statement: Statement,
    ) -> Self {
        let is_plain_insert =
            matches!(&plan.root.operator, Operator::Insert(insert) if insert.on_conflict.is_none());
        Self {
            statement: Some(statement),
            parameters,
            root: Some(&plan.root),
            subqueries: &plan.subqueries,
            earlier: &plan.earlier,
            search_depth: plan.search_depth,
            frame: RefCell::new(vec![Value::Null; plan.slots]),
            results: RefCell::new(plan.subqueries.iter().map(|_| None).collect()),
            writes_in_with: matches!(&plan.root.operator, Operator::With { ctes, .. } if ctes.iter().any(|cte| cte.writes)),
            changes_old_rows: !is_plain_insert,
            sets: vec![OnceCell::new(); plan.sets],
            // A plain insert needs only keys, which no postponing update has changed.
            is_independent: Cell::new(is_plain_insert),
            ..Self::bare(env)
        }
    }

    pub fn context(&self) -> Cx<'_> {
        Cx { run: self, ctes: None }
    }
}

impl<'a> Cx<'a> {
    fn open(self, node: &'a Node) -> Stream<'a> {
        self.open_for(node, None)
    }

    /// Starts `node`, of whose rows at most `wanted` will be read.
    fn open_for(self, node: &'a Node, wanted: Option<usize>) -> Stream<'a> {
        let inputs = &node.inputs[..];
        let mut future = match &node.operator {
            Operator::Current(_) => self.emit().boxed_local(),
            Operator::Scan(scan) if scan.is_by_key() => self.look_up(scan).boxed_local(),
            Operator::Scan(scan) => self.scan(scan, wanted, || Ok(true)).boxed_local(),
            Operator::Race(conditions) => self.race(conditions, inputs).boxed_local(),
            Operator::Virtual { relation, slots } => {
                self.virtual_rows(relation, slots, &[]).boxed_local()
            }
            Operator::Values { slots, rows } => self.values(slots, rows).boxed_local(),
            Operator::Filter(_) if let Some(scan) = self.as_sifted_scan(node) => {
                return self.open_sifted(scan, || Ok(true));
            }
            Operator::Filter(conditions) => match &inputs[0].operator {
                Operator::Virtual { relation, slots } if self.run.measurements.is_none() => {
                    self.virtual_rows(relation, slots, conditions).boxed_local()
                }
                _ => self.filter(&inputs[0], conditions).boxed_local(),
            },
            Operator::AutoIndex(conditions) => {
                self.auto_index(&inputs[0], conditions).boxed_local()
            }
            Operator::Extend(values) => self.extend(&inputs[0], values, wanted).boxed_local(),
            Operator::Expand { calls, ordinality } => {
                self.expand(&inputs[0], calls, *ordinality).boxed_local()
            }
            Operator::Join(join) => match &join.hash_keys {
                None => self.nested_loop(join, inputs).boxed_local(),
                Some(keys) if inputs.len() > 2 => {
                    self.adaptive_join(join, keys, inputs).boxed_local()
                }
                Some(keys) => self.hash_join(join, keys, inputs).boxed_local(),
            },
            Operator::Aggregate { keys, calls, sorted } => {
                self.aggregate(&inputs[0], keys, calls, *sorted).boxed_local()
            }
            Operator::Window(window) => self.window(&inputs[0], window).boxed_local(),
            Operator::Sort(keys, 0) => self.sort(&inputs[0], keys, wanted).boxed_local(),
            Operator::Sort(keys, presorted) => {
                self.sort_in_batches(&inputs[0], keys, *presorted).boxed_local()
            }
            Operator::Distinct { keys, sorted: true } => {
                self.distinct_sorted(&inputs[0], keys).boxed_local()
            }
            Operator::Distinct { keys, .. } => self.distinct(&inputs[0], keys).boxed_local(),
            Operator::Limit(limit) => self.limit(&inputs[0], limit).boxed_local(),
            Operator::Combine(combine) => self.combine(combine, inputs).boxed_local(),
            Operator::With { generation, ctes } => {
                self.with(*generation, ctes, inputs, 0).boxed_local()
            }
            Operator::CteScan(scan) => self.cte_scan(scan).boxed_local(),
            Operator::Derived(derived) => match derived.run {
                Some(run) => self.numbered_run(&inputs[0], run, wanted).boxed_local(),
                None if self.run.measurements.is_none() => {
                    return self.open_for(&inputs[0], wanted);
                }
                None => self.extend(&inputs[0], &[], wanted).boxed_local(),
            },
            Operator::Materialize(materialize) => {
                let lazy = self
                    .ctes
                    .filter(|_| materialize.is_lazy)
                    .and_then(|it| it.read_lazily(materialize, &inputs[0]));
                lazy.unwrap_or_else(|| self.materialize(&inputs[0], materialize).boxed_local())
            }
            Operator::Lock(targets) if self.run.is_for_one_row => {
                self.lock_by_key(&targets[0], &inputs[0]).boxed_local()
            }
            Operator::Lock(targets) => self.lock(targets, inputs).boxed_local(),
            Operator::Insert(insert) => self.insert(&inputs[0], insert).boxed_local(),
            Operator::Change(change) if change.by_key => {
                self.change_by_key(change, &inputs[0]).boxed_local()
            }
            Operator::Change(change) if change.rules.is_for_view() => {
                self.change_view(change, &inputs[0]).boxed_local()
            }
            Operator::Change(change) => self.change(change, inputs).boxed_local(),
        };
        if let Some(rules) = node.operator.rules()
            && rules.triggers.iter().any(|bound| !bound.trigger.for_each_row)
        {
            future = self.between_triggers(rules, future).boxed_local();
        }
        let stream = Stream::new(future, &self.run.relay);
        match &self.run.measurements {
            None => stream,
            Some(all) => {
                Stream::new(self.measure(node, stream, all).boxed_local(), &self.run.relay)
            }
        }
    }

    async fn measure(
        self,
        node: &Node,
        mut inner: Stream<'_>,
        measurements: &Measurements,
    ) -> Result<()> {
        measurements.update(node, |measured| measured.loops += 1);
        loop {
            let start = baton_host::now();
            let has_row = inner.next().await?;
            measurements.update(node, |measured| {
                measured.rows += u64::from(has_row);
                measured.time += baton_host::now() - start;
            });
            if !has_row {
                return Ok(());
            }
            self.emit().await?;
        }
    }

    /// Hands the row in this operator's slots to the one above.
    async fn emit(self) -> Result<()> {
        if self.is_turn_over() {
            self.end_turn().await?;
        }
        self.run.relay.hand_over().await;
        Ok(())
    }

    /// Counts a little work. A loop that emits nothing calls this.
    async fn step(self) -> Result<()> {
        if self.is_turn_over() { self.end_turn().await } else { Ok(()) }
    }

    #[inline]
    fn is_turn_over(self) -> bool {
        self.run.steps.update(|steps| steps + 1);
        meter::is_turn_long()
            || self.run.steps.get().is_multiple_of(STEPS_PER_LOOK) && self.is_turn_used_up()
    }

    fn is_turn_used_up(self) -> bool {
        let now = baton_host::now();
        let start = self.run.turn_start.get().unwrap_or(now);
        self.run.turn_start.set(Some(start));
        self.run.steps.get() >= STEPS_PER_TURN || now - start >= TIME_PER_TURN
    }

    async fn end_turn(self) -> Result<()> {
        self.run.earlier_steps.update(|steps| steps.saturating_add(self.run.steps.take()));
        self.run.turn_start.set(None);
        // Not all that a statement keeps is in the pool, so a long one counts as large work.
        if self.run.earlier_steps.get() > MOST_SMALL_STEPS {
            baton_values::check_room(1 << 20)?;
        }
        baton_host::yield_now().await;
        self.statement().transaction().connection().check().or_sql()
    }

    fn statement(self) -> &'a Statement {
        self.run.statement.as_ref().expect("only expressions run outside a statement")
    }

    fn reserve(self, reservation: &mut Reservation, bytes: usize) -> Result<()> {
        reservation.grow(self.run.env.memory(), bytes)
    }

    fn get(self, slot: Slot) -> Value {
        self.run.frame.borrow()[slot.0].clone()
    }

    fn set(self, slot: Slot, value: Value) {
        self.run.frame.borrow_mut()[slot.0] = value;
    }

    /// Appends the slots' values to `row`.
    fn save(self, slots: &[Slot], row: &mut Vec<Value>) {
        let frame = self.run.frame.borrow();
        row.extend(slots.iter().map(|slot| frame[slot.0].clone()));
    }

    fn load(self, slots: impl IntoIterator<Item = Slot>, values: impl IntoIterator<Item = Value>) {
        let mut frame = self.run.frame.borrow_mut();
        slots.into_iter().zip(values).for_each(|(slot, value)| frame[slot.0] = value);
    }

    fn restore(self, slots: &[Slot], values: &[Value]) {
        self.load(slots.iter().copied(), values.iter().cloned());
    }

    /// Moves `values` into the slots, and leaves any others in their place.
    #[inline]
    fn move_in(self, slots: &[Slot], values: &mut [Value]) {
        let mut frame = self.run.frame.borrow_mut();
        slots
            .iter()
            .zip(values)
            .for_each(|(slot, value)| std::mem::swap(&mut frame[slot.0], value));
    }

    /// Gives `sorter` a row of `first` and then the slots' values.
    #[inline]
    fn sort_row<'s>(
        self,
        sorter: &'s mut Sorter,
        key: &[Value],
        (first, slots): (&[Value], &[Slot]),
    ) -> Wait<'s>
    where
        'a: 's,
    {
        let frame = self.run.frame.borrow();
        sorter.push(self.run.env, key, first.iter().chain(slots.iter().map(|slot| &frame[slot.0])))
    }

    /// Restores a row of a spool that others may add to meanwhile.
    async fn recall(
        self,
        slots: &[Slot],
        rows: &RefCell<Spool>,
        mark: &mut Bookmark,
        at: usize,
    ) -> Result<()> {
        let fetching = rows.borrow().fetch(self.run.env, mark, at);
        fetching.await?;
        self.restore(slots, rows.borrow().fetched(mark, at));
        Ok(())
    }

    fn clear(self, slots: &[Slot]) {
        self.load(slots.iter().copied(), std::iter::repeat(Value::Null));
    }
}

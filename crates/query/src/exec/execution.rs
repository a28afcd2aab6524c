//! One run of a prepared statement, as the session sees it.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{OrSqlError, Table};
use baton_spill::{Bookmark, Spool};
use baton_transactions::{Isolation, Statement};
use baton_values::{Oid, Result, Value};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::Cx;
use super::Run;
use super::early::few_rows;
use super::relay::Relay;
use super::search::Searches;
use crate::explain::{self, Measurements};
use crate::plan::{Expr, Operator, Plan};
use crate::variants::Variant;
use crate::{Environment, Prepared};

/// Nothing runs except within [`Execution::next`], so a portal is suspended by keeping this.
pub struct Execution {
    producer: Option<LocalBoxFuture<'static, Result<()>>>,
    outlet: Rc<Outlet>,
    row: Vec<Value>,
}

/// Tells whether an execution has yet to be dropped.
pub struct Watch(Weak<Outlet>);

impl Watch {
    pub fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Whether the execution, which is of `prepared`, is alive and scans this index of `table`.
    pub fn reads_index(&self, prepared: &Prepared, table: &Table, index: Oid) -> bool {
        let Some(outlet) = self.0.upgrade() else { return false };
        // A scan of partitions names their parent's index.
        let names = [Some(index), table.origin_of(index)];
        outlet.plan(prepared).has(|operator| match operator {
            Operator::Scan(scan) if let Some(path) = &scan.path => {
                names.contains(&Some(scan.row.table.indexes[path.index].oid))
            }
            _ => false,
        })
    }
}

#[derive(Default)]
struct Outlet {
    relay: Relay,
    variant: Option<Arc<Variant>>,
    /// The row, on its way out, and then its emptied vector on the way back.
    row: Cell<Vec<Value>>,
    count: Cell<u64>,
    is_in_block: Cell<bool>,
    is_in_routine: Cell<bool>,
    is_bare: Cell<bool>,
}

impl Execution {
    /// `parameters` have the types that `prepared` names.
    pub fn new(
        env: Rc<dyn Environment>,
        prepared: Arc<Prepared>,
        parameters: Vec<Value>,
        statement: Statement,
    ) -> Self {
        assert_eq!(parameters.len(), prepared.parameters.len(), "each parameter needs a value");
        // The plan is chosen now, since DDL may ask a cursor for its indexes before the first fetch.
        let chosen = prepared.variants.as_ref().filter(|_| prepared.failure.is_none());
        let (variant, failure) = match chosen.map(|all| all.choose(&*env, &parameters)).transpose()
        {
            Ok(variant) => (variant, prepared.failure.clone()),
            Err(error) => (None, Some(error)),
        };
        let outlet = Rc::new(Outlet { variant, ..Outlet::default() });
        let shared = outlet.clone();
        let producer = async move {
            if let Some(failure) = failure {
                return Err(failure);
            }
            if !prepared.is_blind() && !baton_host::planted!("rule-25-addition-before-a-read") {
                statement.transaction().leave_tail().or_sql()?;
            }
            if prepared.only_calls {
                statement.forgo_rows();
            }
            if prepared.deletes_rows {
                statement.note_deletion();
            }
            let transaction = statement.transaction();
            let is_for_one_row = prepared.is_for_one_row
                && transaction.isolation() == Isolation::ReadCommitted
                && !statement.is_borrowed()
                && !statement.has_snapshot();
            let connection = transaction.connection();
            let replies_first = shared.is_in_block.get() && !connection.commits_before_replying();
            let may_be_bare = replies_first && prepared.bare_count.is_some();
            // A statement that starts with a snapshot makes its call anyway.
            if replies_first && (!prepared.reads_rows || is_for_one_row) {
                connection.start_confirming();
            }
            let plan = shared.plan(&prepared);
            if let Some(early) = &prepared.early
                && plan.search_depth == 0
                && shared.is_in_routine.get()
                && let work = few_rows(&*env, plan, &parameters, &statement)
                && let Some(rows) = Box::pin(early.attempt(&statement, work)).await
            {
                return shared.send_all(&*env, &rows, 1).await;
            }
            let mut run = Run::new(&*env, plan, parameters, statement);
            (run.is_for_one_row, run.may_be_bare) = (is_for_one_row, may_be_bare);
            run.ends_with_its_write = !prepared.runs_code
                && super::holds::bare_count(plan) == Some(1)
                && !plan.outputs.iter().any(Expr::may_wait);
            let only_changes =
                matches!(prepared.plan.root.operator, crate::plan::Operator::Change(_));
            run.backlog = (only_changes && !prepared.runs_code).then(Default::default);
            match prepared.explain {
                None => {
                    shared
                        .produce(
                            run.context(),
                            (&prepared, plan),
                            plan.search_depth,
                            prepared.columns.is_some(),
                        )
                        .await
                }
                Some(options) => {
                    run.measurements = options.analyze.then(Measurements::default);
                    Box::pin(shared.explain(&run, (&prepared, plan), options)).await
                }
            }
        };
        Self { producer: Some(producer.boxed_local()), outlet, row: Vec::new() }
    }

    pub fn watch(&self) -> Watch {
        Watch(Rc::downgrade(&self.outlet))
    }

    /// Says that the statement is in a transaction block, so that its reply may go before the commit.
    pub fn run_in_block(&self) {
        self.outlet.is_in_block.set(true);
    }

    /// Says that its rows go to a routine, and so wait for no call to storage.
    pub fn run_in_routine(&self) {
        self.outlet.is_in_routine.set(true);
    }

    /// Whether it has ended with a tag that tells only of its block's own write (rule 17).
    pub fn has_bare_tag(&self) -> bool {
        self.outlet.is_bare.get()
    }

    /// The next row of the result. A statement that changes rows runs to its end, with all its
    /// checks, before it gives the first. After an error, the statement must be rolled back.
    pub async fn next(&mut self) -> Result<Option<&[Value]>> {
        self.row.clear();
        self.outlet.row.set(std::mem::take(&mut self.row));
        let has_row = self.outlet.relay.next(&mut self.producer).await?;
        self.row = self.outlet.row.take();
        Ok(has_row.then_some(&self.row))
    }

    /// How many rows have been changed, or else returned, so far.
    pub fn count(&self) -> u64 {
        self.outlet.count.get()
    }
}

impl Outlet {
    fn plan<'p>(&'p self, prepared: &'p Prepared) -> &'p Plan {
        self.variant.as_ref().and_then(|it| it.plan.as_ref()).unwrap_or(&prepared.plan)
    }

    async fn send(&self, row: Vec<Value>) {
        self.row.set(row);
        self.relay.hand_over().await;
    }

    /// It first puts so many `layers` of [`Searches`] in sight.
    async fn produce(
        &self,
        cx: Cx<'_>,
        (prepared, plan): (&Prepared, &Plan),
        layers: usize,
        sends_rows: bool,
    ) -> Result<()> {
        if layers > 0 {
            let searches = Searches::new(cx, None);
            return Box::pin(self.produce(
                searches.context(),
                (prepared, plan),
                layers - 1,
                sends_rows,
            ))
            .await;
        }
        let run = cx.run;
        // What commits while the statement waits before its first read must not show in that read.
        if prepared.reads_rows && !run.is_for_one_row {
            cx.statement().snapshot().await.or_sql()?;
        }
        let (mut rows, mut held) = (cx.open(&plan.root), Spool::default());
        while rows.next().await? {
            self.count.update(|count| count + 1);
            let mut row = self.row.take();
            row.reserve_exact(plan.outputs.len());
            cx.eval_all(&plan.outputs, &mut row).await?;
            if sends_rows && prepared.changes_rows {
                held.push(run.env, &row).await?;
                row.clear();
                self.row.set(row);
            } else if sends_rows {
                self.send(row).await;
            }
        }
        if !run.pending.is_empty() {
            Box::pin(cx.settle_pending()).await?;
        }
        if run.may_be_bare {
            if !run.is_independent.get() {
                cx.statement().transaction().connection().depend_on_postponed();
            }
            let is_whole = prepared.bare_count == Some(self.count.get()) && !run.has_run_code.get();
            self.is_bare.set(is_whole);
        }
        self.send_all(run.env, &held, 0).await
    }

    /// Each row adds `weight` to the count.
    async fn send_all(&self, env: &dyn Environment, held: &Spool, weight: u64) -> Result<()> {
        let mut mark = Bookmark::default();
        for at in 0..held.len() {
            let mut row = self.row.take();
            row.extend_from_slice(held.get(env, &mut mark, at).await?);
            self.count.update(|count| count + weight);
            self.send(row).await;
        }
        Ok(())
    }

    async fn explain(
        &self,
        run: &Run<'_>,
        (prepared, plan): (&Prepared, &Plan),
        options: baton_syntax::Explain,
    ) -> Result<()> {
        let mut totals = None;
        if options.analyze {
            let (start, before) = (baton_host::now(), run.env.counters());
            let (mut running, mut pauses, mut busy) = (
                pin!(self.produce(run.context(), (prepared, plan), plan.search_depth, false)),
                0,
                Duration::ZERO,
            );
            poll_fn(|task| {
                let resumed = baton_host::now();
                let poll = running.as_mut().poll(task);
                (pauses, busy) =
                    (pauses + u64::from(poll.is_pending()), busy + (baton_host::now() - resumed));
                poll
            })
            .await?;
            let after = run.env.counters().into_iter().zip(before);
            let counters =
                after.map(|((name, now), (_, then))| (name, now.saturating_sub(then))).collect();
            let time = baton_host::now() - start;
            totals =
                Some(explain::Totals { time, pauses, paused: time.saturating_sub(busy), counters });
        }
        let measurements = run.measurements.as_ref();
        let describe = || explain::describe(run.env, plan, options, measurements, totals);
        let lines = baton_values::meter::metered(|| Result::<_>::Ok(describe()))?;
        self.count.set(lines.len() as u64);
        for line in lines {
            self.send(vec![Value::text(line)]).await;
        }
        Ok(())
    }
}

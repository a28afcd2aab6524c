//! Inserts the rows of a COPY or a CREATE TABLE AS.

use std::sync::Arc;

use baton_catalog::{Events, OrSqlError, Refused, Table, Timing};
use baton_transactions::Statement;
use baton_values::{Result, Value};

use super::Run;
use super::writer::{Batch, Writer};
use crate::Environment;
use crate::bind::{self, Binder, Lookups};
use crate::plan::{Expr, Rules, Slot};

/// Inserts rows that are given one by one, with their table's defaults and constraints.
pub struct Loader<'a> {
    run: Run<'a>,
    rules: Rules,
    columns: Vec<usize>,
    /// The defaults of the other columns, and the checks of the domains of these.
    computed: Vec<(usize, Expr)>,
    batch: Batch,
    /// The caller's numbers for the rows in the batch.
    numbers: Vec<usize>,
    /// A user's code must find all the earlier rows written.
    may_batch: bool,
    /// How many rows triggers have called off.
    skipped: u64,
}

impl<'a> Loader<'a> {
    /// Rows will have a value for each of `columns`, which are positions in the table. The caller
    /// has locked the table and checked privileges.
    pub async fn new(
        env: &'a dyn Environment,
        table: &Arc<Table>,
        columns: &[usize],
        statement: Statement,
    ) -> Result<Self> {
        let table = &Box::pin(env.access().with_visible_partitions(table.clone())).await?;
        let bind = |binder: &mut Binder| {
            let mut computed = Vec::new();
            for (at, column) in table.live_columns() {
                let is_given = columns.contains(&at);
                if is_given && column.declared().object().is_some() {
                    let checked =
                        binder.constrain(Expr::slot(Slot(at), column.ty), column.declared())?;
                    computed.extend(checked.as_slot().is_none().then_some((at, checked)));
                } else if !is_given && (column.default.is_some() || column.domain.is_some()) {
                    computed.push((at, binder.default_value(table, at)?));
                }
            }
            Ok((computed, binder.rules_with_triggers(table, Events::INSERT)?))
        };
        let (computed, rules): (Vec<(usize, Expr)>, Rules) =
            bind::run(Lookups::new(env), bind).await?;
        if rules.names_relations() || computed.iter().any(|(_, value)| value.names_relations()) {
            env.load_relation_names().await?;
        }
        let may_batch = !rules.run_ahead
            && !rules.exprs().chain(computed.iter().map(|(_, it)| it)).any(Expr::runs_code);
        let run = Run { statement: Some(statement), ..Run::bare(env) };
        if !may_batch || rules.with_partitions().any(|it| !it.triggers.is_empty()) {
            // A stable function sees the database as it was when the statement began.
            run.context().statement().snapshot().await.or_sql()?;
            table.with_partitions().for_each(|oid| run.pending.hold(env, oid));
            run.context().fire_for_statement(&rules, Timing::Before).await?;
        }
        let (batch, numbers, skipped) = Default::default();
        Ok(Self {
            run,
            rules,
            columns: columns.to_vec(),
            computed,
            batch,
            numbers,
            may_batch,
            skipped,
        })
    }

    /// The values have their columns' types, and fit their modifiers. Rows are written in
    /// batches, so an error may be about an earlier one. It names the row by the caller's `number`.
    pub async fn insert(&mut self, number: usize, values: Vec<Value>) -> Result<(), Refused> {
        match self.gather(values).await {
            Ok(()) => self.numbers.extend(self.may_batch.then_some(number)),
            Err(error) => return self.flush().await.and(Err(Refused { row: number, error })),
        }
        if self.batch.is_full() { self.flush().await } else { Ok(()) }
    }

    async fn gather(&mut self, values: Vec<Value>) -> Result<()> {
        let (cx, width) = (self.run.context(), self.rules.row.table.columns.len());
        let mut row = values;
        if !self.columns.iter().copied().eq(0..width) {
            let values = std::mem::replace(&mut row, vec![Value::Null; width]);
            self.columns.iter().zip(values).for_each(|(&at, value)| row[at] = value);
        }
        for (at, value) in &self.computed {
            row[*at] = cx.eval_on(value, &row).await?;
        }
        cx.step().await?;
        let writer = Writer::new(cx, &self.rules);
        if self.may_batch {
            return writer.gather(row, &mut self.batch);
        }
        if !Box::pin(writer.place(&mut row)).await? {
            // As in PostgreSQL, a view's row counts whatever its trigger returns.
            self.skipped += u64::from(!self.rules.is_for_view());
        }
        Ok(())
    }

    /// Writes the rows that are waiting.
    pub async fn flush(&mut self) -> Result<(), Refused> {
        let numbers = std::mem::take(&mut self.numbers);
        let writer = Writer::new(self.run.context(), &self.rules);
        let written = Box::pin(writer.insert_all(&mut self.batch)).await;
        written.map(drop).map_err(|Refused { row, error }| Refused { row: numbers[row], error })
    }

    /// Flushes, fires the `AFTER` triggers, and checks the foreign keys whose parents were not there
    /// yet. Says how many rows were skipped.
    pub async fn finish(mut self) -> Result<u64> {
        self.flush().await.map_err(|refused| refused.error)?;
        let cx = self.run.context();
        cx.queue_for_statement(&self.rules).await?;
        cx.settle_pending().await.map(|()| self.skipped)
    }
}

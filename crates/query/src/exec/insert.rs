//! INSERT, with ON CONFLICT, and the same path for rows that come from COPY.

use std::sync::Arc;

use baton_catalog::{Edit, Modified, Refused, Table, to_sql_error};
use baton_transactions::{Error, RowLock, Sight, Statement};
use baton_values::{Result, Value, sql_error};

use super::write::updated;
use super::writer::{Batch, Writer};
use super::{Cx, Run};
use crate::Environment;
use crate::bind::{self, Binder, Lookups};
use crate::plan::{ConflictUpdate, Expr, Insert, Node, OnConflict, Rules};

/// A statement that has inserted this many rows inserts the rest in batches.
const ONE_BY_ONE: usize = 32;

impl<'a> Cx<'a> {
    pub(super) async fn insert(self, input: &'a Node, insert: &'a Insert) -> Result<()> {
        let writer = Writer::new(self, &insert.rules);
        let (mut rows, mut row) = (self.open(input), Vec::with_capacity(insert.values.len()));
        for _ in 0..if insert.may_batch { ONE_BY_ONE } else { usize::MAX } {
            if !rows.next().await? {
                return Ok(());
            }
            row.clear();
            self.eval_all(&insert.values, &mut row).await?;
            self.load(insert.xmax, [Value::Int(0)]);
            match &insert.on_conflict {
                None => writer.insert(&mut row).await?,
                Some(on_conflict) => {
                    if !Box::pin(self.upsert(&writer, insert, on_conflict, &mut row)).await? {
                        continue;
                    }
                }
            }
            self.load(insert.rules.row.all(), row.drain(..));
            self.emit().await?;
        }
        Box::pin(self.insert_in_batches(&writer, insert, async || rows.next().await)).await
    }

    async fn insert_in_batches(
        self,
        writer: &Writer<'_>,
        insert: &'a Insert,
        mut next: impl AsyncFnMut() -> Result<bool>,
    ) -> Result<()> {
        let mut batch = Batch::default();
        loop {
            let mut gather = async || {
                while !batch.is_full() {
                    if !next().await? {
                        return Ok(false);
                    }
                    let mut row = Vec::with_capacity(insert.values.len());
                    self.eval_all(&insert.values, &mut row).await?;
                    writer.gather(row, &mut batch)?;
                }
                Ok::<_, baton_values::SqlError>(true)
            };
            // An earlier row's error comes before the one that stopped the gathering.
            let more = gather().await;
            for row in writer.insert_all(&mut batch).await.map_err(|refused| refused.error)? {
                self.load(insert.rules.row.all(), row);
                self.load(insert.xmax, [Value::Int(0)]);
                self.emit().await?;
            }
            if !more? {
                return Ok(());
            }
        }
    }

    /// True if a row was written, which is then in `row`.
    async fn upsert(
        self,
        writer: &Writer<'_>,
        insert: &Insert,
        on_conflict: &'a OnConflict,
        row: &mut Vec<Value>,
    ) -> Result<bool> {
        let table = &insert.rules.row.table;
        let twice = || {
            sql_error!(
                CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect row a second time"
            )
        };
        let is_by_key = on_conflict.arbiters.iter().all(|at| table.indexes[*at].tree == table.tree);
        let mut locked = None;
        loop {
            let Some(conflict) = writer.try_insert(row, &on_conflict.arbiters).await? else {
                return Ok(true);
            };
            if conflict.after_snapshot {
                return Err(to_sql_error(Error::ConcurrentUpdate));
            }
            let Some(update) = &on_conflict.update else { return Ok(false) };
            if conflict.already_written {
                return Err(twice());
            }
            // Until it is locked, the row may lose the values that it conflicts in.
            let was_locked =
                locked.replace(conflict.key.clone()).is_some_and(|key| key == conflict.key);
            let is_key = |(column, _): &(usize, Expr)| table.is_key_column(*column);
            let lock = if update.assignments.iter().any(is_key) {
                RowLock::Update
            } else {
                RowLock::NoKeyUpdate
            };
            let take = |existing: &[Value], _| {
                self.load(update.existing.all(), existing.iter().cloned());
                Ok(Edit::Lock)
            };
            match writer.modify(&conflict.key, Sight::Occupant, lock, take).await? {
                Modified::AlreadyWritten => return Err(twice()),
                Modified::Kept if was_locked || is_by_key => {
                    self.load(insert.rules.row.all(), row.drain(..));
                    if let Some(slot) = insert.xmax {
                        // An `xid` has only the ID's low bits, and zero would mean an insert.
                        let xid = self.statement().transaction().xid().map_err(to_sql_error)?;
                        self.set(slot, (xid.0 as u32).max(1).into());
                    }
                    return self.update_existing(writer, update, &conflict.key, row).await;
                }
                Modified::Kept => {}
                _ => locked = None,
            }
            self.step().await?;
        }
    }

    async fn update_existing(
        self,
        writer: &Writer<'_>,
        update: &'a ConflictUpdate,
        key: &[u8],
        row: &mut Vec<Value>,
    ) -> Result<bool> {
        if !self.holds(&update.conditions).await? {
            return Ok(false);
        }
        let mut values = Vec::new();
        self.eval_all(update.assignments.iter().map(|(_, value)| value), &mut values).await?;
        // A subquery among them may have run a CTE that wrote the row, and the first write stands.
        let exprs = update.assignments.iter().map(|(_, value)| value).chain(&update.conditions);
        if exprs.into_iter().any(Expr::may_wait) {
            let look =
                writer.modify(key, Sight::Occupant, RowLock::NoKeyUpdate, |_, _| Ok(Edit::Leave));
            if let Modified::AlreadyWritten = look.await? {
                return Ok(false);
            }
        }
        let decide = |old: &[Value], _| Ok(updated(old, &update.assignments, &values));
        let Modified::Updated { new, .. } =
            writer.modify(key, Sight::Latest, RowLock::NoKeyUpdate, decide).await?
        else {
            return Ok(false);
        };
        *row = new;
        Ok(true)
    }
}

/// Inserts rows that are given one by one, with their table's defaults and constraints.
pub struct Loader<'a> {
    run: Run<'a>,
    rules: Rules,
    columns: Vec<usize>,
    defaults: Vec<(usize, Expr)>,
    batch: Batch,
    /// The caller's numbers for the rows in the batch.
    numbers: Vec<usize>,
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
        let bind = |binder: &mut Binder| {
            let missing = table
                .live_columns()
                .filter(|(at, column)| column.default.is_some() && !columns.contains(at));
            let defaults = missing.map(|(at, _)| Ok((at, binder.default_value(table, at)?)));
            Ok((defaults.collect::<Result<_>>()?, binder.rules(table)?))
        };
        let (defaults, rules): (Vec<(usize, Expr)>, Rules) =
            bind::run(Lookups::new(env), bind).await?;
        if rules.names_relations() || defaults.iter().any(|(_, value)| value.names_relations()) {
            env.load_relation_names().await?;
        }
        let run = Run { statement: Some(statement), ..Run::bare(env) };
        let (batch, numbers) = Default::default();
        Ok(Self { run, rules, columns: columns.to_vec(), defaults, batch, numbers })
    }

    /// The values have their columns' types, and fit their modifiers. Rows are written in
    /// batches, so an error may be about an earlier one. It names the row by the caller's `number`.
    pub async fn insert(&mut self, number: usize, values: Vec<Value>) -> Result<(), Refused> {
        match self.gather(values).await {
            Ok(()) => self.numbers.push(number),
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
        for (at, default) in &self.defaults {
            row[*at] = cx.eval(default).await?;
        }
        cx.step().await?;
        Writer::new(cx, &self.rules).gather(row, &mut self.batch)
    }

    /// Writes the rows that are waiting.
    pub async fn flush(&mut self) -> Result<(), Refused> {
        let numbers = std::mem::take(&mut self.numbers);
        let writer = Writer::new(self.run.context(), &self.rules);
        let written = Box::pin(writer.insert_all(&mut self.batch)).await;
        written.map(drop).map_err(|Refused { row, error }| Refused { row: numbers[row], error })
    }

    /// Flushes, and checks the foreign keys whose parents were not there yet.
    pub async fn finish(mut self) -> Result<()> {
        self.flush().await.map_err(|refused| refused.error)?;
        self.run.context().settle_references().await
    }
}

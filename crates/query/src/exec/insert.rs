//! INSERT, with ON CONFLICT.

use std::borrow::Cow;

use baton_catalog::{Edit, Modified, to_sql_error};
use baton_transactions::{Error, RowLock, Sight};
use baton_values::meter::metered;
use baton_values::{Result, Value, sql_error};

use super::Cx;
use super::decision::Decision;
use super::writer::{Batch, Writer, written_by_code};
use crate::bind::no_arbiter;
use crate::plan::{Arbiters, ConflictUpdate, Expr, Implication, Insert, Kind, Node, OnConflict};
use crate::planner::{fold, implies};

/// A statement that has inserted this many rows inserts the rest in batches.
const ONE_BY_ONE: usize = 32;

fn fill_in(expr: &mut Expr, parameters: &[Value]) {
    match expr.kind {
        Kind::Param(at) => expr.kind = Expr::constant(parameters[at].clone(), expr.ty).kind,
        _ => expr.args_mut().iter_mut().for_each(|arg| fill_in(arg, parameters)),
    }
}

impl<'a> Cx<'a> {
    fn arbiters(self, on_conflict: &'a OnConflict) -> Result<Cow<'a, Arbiters>> {
        let mut arbiters = Cow::Borrowed(&on_conflict.arbiters);
        for (more, Implication { given, needed }) in &on_conflict.undecided {
            let holds = metered(|| {
                let mut given = given.clone();
                for condition in &mut given {
                    fill_in(condition, &self.run.parameters);
                    fold(self.run.env, condition)?;
                }
                Result::<_>::Ok(needed.iter().all(|term| implies(&given, term)))
            })?;
            if holds {
                arbiters.to_mut().add(more);
            }
        }
        if arbiters.own.is_empty() && !on_conflict.undecided.is_empty() {
            return Err(no_arbiter());
        }
        Ok(arbiters)
    }

    pub(super) async fn insert(self, input: &'a Node, insert: &'a Insert) -> Result<()> {
        let arbiters = insert.on_conflict.as_ref().map(|it| self.arbiters(it)).transpose()?;
        let writer = Writer::new(self, &insert.rules);
        let (mut rows, mut row) = (self.open(input), Vec::with_capacity(insert.values.len()));
        for _ in 0..if insert.may_batch { ONE_BY_ONE } else { usize::MAX } {
            if !rows.next().await? {
                return Ok(());
            }
            row.clear();
            self.eval_all(&insert.values, &mut row).await?;
            self.load(insert.xmax, [Value::Int(0)]);
            let routed = writer.route(&row)?;
            let writer = routed.as_ref().map_or(&writer, |(_, to)| to);
            if !writer.admit(&mut row).await? {
                continue;
            }
            let on_conflict =
                insert.on_conflict.as_ref().zip(arbiters.as_ref()).map(|(it, all)| {
                    (it, &routed.as_ref().map_or(&all.own, |(at, _)| &all.in_partitions[*at])[..])
                });
            match on_conflict.filter(|(_, arbiters)| !arbiters.is_empty()) {
                None => writer.insert(&row).await?,
                Some(on_conflict) => {
                    if !Box::pin(self.upsert(writer, insert, on_conflict, &mut row)).await? {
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
        (on_conflict, arbiters): (&'a OnConflict, &[usize]),
        row: &mut Vec<Value>,
    ) -> Result<bool> {
        let table = writer.table;
        let twice = || {
            sql_error!(
                CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect row a second time"
            )
        };
        let is_by_key = arbiters.iter().all(|at| table.indexes[*at].tree == table.tree);
        let mut locked = None;
        loop {
            let Some(conflict) = writer.try_insert(row, arbiters).await? else {
                return Ok(true);
            };
            if conflict.after_snapshot {
                return Err(to_sql_error(Error::ConcurrentUpdate));
            }
            let named = &insert.rules.row.table;
            if named.partitioning.is_some() {
                Box::pin(self.require_in_snapshot(named, table)).await?;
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
                Modified::AlreadyWritten | Modified::WrittenByCode => return Err(twice()),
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
        // PostgreSQL tests the conditions first, and so shows them a hidden row.
        writer.require_right_to_update().await?;
        if !self.holds(&update.conditions).await? {
            return Ok(false);
        }
        let decision = Decision::new(self, Some(&update.assignments), None).await?;
        let decide = |old: &[Value], _| decision.edit(old);
        match writer.modify(key, Sight::Occupant, RowLock::NoKeyUpdate, decide).await? {
            Modified::Updated { new, .. } => *row = new,
            Modified::WrittenByCode => return Err(written_by_code()),
            // A trigger has called it off, or a subquery has run a CTE whose write of the row stands.
            _ => return Ok(false),
        }
        Ok(true)
    }
}

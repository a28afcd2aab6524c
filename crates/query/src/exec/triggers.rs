//! Fires `BEFORE` and `INSTEAD OF` triggers, and queues `AFTER` triggers for `settle`.

use std::borrow::Cow;
use std::sync::Arc;

use baton_catalog::{Events, Relation, Table, Timing};
use baton_transactions::Statement;
use baton_values::{ErrorCause, Result, Value};
use futures::future::LocalBoxFuture;

use super::pending::Event;
use super::{Cx, Run};
use crate::bind::{self, Binder, Lookups};
use crate::plan::{BoundTrigger, Rules};
use crate::{Environment, Firing};

/// What happens to one row. A statement's trigger has neither version.
#[derive(Clone, Copy, Default)]
pub(super) struct Transition<'r> {
    pub old: Option<&'r [Value]>,
    pub new: Option<&'r [Value]>,
}

impl Transition<'_> {
    fn event(self) -> Events {
        match self {
            Self { old: None, .. } => Events::INSERT,
            Self { new: None, .. } => Events::DELETE,
            _ => Events::UPDATE,
        }
    }
}

/// PostgreSQL enforces foreign keys by triggers whose names start so, and all fire in order of name.
const FOREIGN_KEYS: &str = "RI_ConstraintTrigger_";

impl<'a> Cx<'a> {
    /// A stored row as a query would read it. Where that would fail, it keeps the stored value, since
    /// such a row is mended by writing it.
    async fn as_read<'r>(
        self,
        rules: &'a Rules,
        stored: Option<&'r [Value]>,
    ) -> Result<Option<Cow<'r, [Value]>>> {
        let (table, Some(mut row)) = (&rules.row.table, stored.map(Cow::from)) else {
            return Ok(None);
        };
        for (column, value) in &rules.stale {
            if table.referenced_by.is_empty() || !table.is_key_column(*column) {
                match Box::pin(self.eval_on(value, &row)).await {
                    Err(error) if error.cause() == ErrorCause::Statement => {}
                    value => row.to_mut()[*column] = value?,
                }
            }
        }
        Ok(Some(row))
    }

    async fn applies(
        self,
        rules: &Rules,
        bound: &'a BoundTrigger,
        row: Transition<'_>,
    ) -> Result<bool> {
        let Some(condition) = &bound.condition else { return Ok(true) };
        let mut frame = row.old.unwrap_or_default().to_vec();
        frame.resize(rules.row.table.columns.len(), Value::Null);
        frame.extend_from_slice(row.new.unwrap_or_default());
        Ok(self.eval_on(condition, &frame).await?.is_true())
    }

    async fn fire(
        self,
        rules: &Rules,
        BoundTrigger { trigger, event, routine, .. }: &BoundTrigger,
        Transition { old, new }: Transition<'_>,
    ) -> Result<Option<Vec<Value>>> {
        let (relation, statement) =
            (&Relation::Table(rules.row.table.clone()), Some(self.statement()));
        let firing =
            Firing { routine, trigger, relation, event: *event, old, new, tables: None, statement };
        self.nesting(async { self.run.env.call_trigger(firing).await }).await
    }

    /// Lets the triggers that come before a row's write, or in its place, change the new row. False
    /// if one of them has called the write off.
    pub(super) async fn fire_for_row(
        self,
        rules: &'a Rules,
        old: Option<&[Value]>,
        mut new: Option<&mut Vec<Value>>,
    ) -> Result<bool> {
        let old = self.as_read(rules, old).await?;
        let old = old.as_deref();
        for bound in rules.row_triggers(Timing::Before).chain(rules.row_triggers(Timing::InsteadOf))
        {
            self.step().await?;
            if let (Some(_), Some(new)) = (old, &mut new) {
                // They are computed afterwards, whatever an earlier trigger has put there.
                rules.computed(true).for_each(|(column, _)| new[*column] = Value::Null);
            }
            let row = Transition { old, new: new.as_deref().map(Vec::as_slice) };
            if bound.event == row.event() && self.applies(rules, bound, row).await? {
                match (self.fire(rules, bound, row).await?, &mut new) {
                    (None, _) => return Ok(false),
                    (Some(returned), Some(new)) => **new = returned,
                    (Some(_), None) => {}
                }
            }
        }
        Ok(true)
    }

    /// Queues a written row's triggers, with its foreign keys in their place among them.
    pub(super) async fn queue_for_row(
        self,
        rules: &'a Rules,
        key: &[u8],
        stored: Transition<'_>,
    ) -> Result<()> {
        let old = self.as_read(rules, stored.old).await?;
        let row = Transition { old: old.as_deref(), new: stored.new };
        let (table, mut encoded) = (&rules.row.table, None);
        self.run.pending.capture(self.run.env, rules, row.event(), row)?;
        for precede_keys in [true, false] {
            for bound in rules.row_triggers(Timing::After) {
                self.step().await?;
                if (*bound.trigger.name < *FOREIGN_KEYS) == precede_keys
                    && bound.event == row.event()
                    && self.applies(rules, bound, row).await?
                {
                    let rows = encoded.get_or_insert_with(|| Event::encode_rows(row));
                    let event = Event::of_trigger(table.oid, bound, rows.clone());
                    self.run.pending.push(self.run.env, event).await?;
                }
            }
            if precede_keys {
                self.note_write(rules, key, stored).await?;
            }
        }
        Ok(())
    }

    /// Runs a writing operator between the triggers that fire once for it.
    pub(super) async fn between_triggers(
        self,
        rules: &'a Rules,
        operator: LocalBoxFuture<'a, Result<()>>,
    ) -> Result<()> {
        self.fire_for_statement(rules, Timing::Before).await?;
        operator.await?;
        self.queue_for_statement(rules).await
    }

    /// They fire once, however many of the statement's `WITH` queries and cascades write the table.
    pub(super) async fn fire_for_statement(self, rules: &'a Rules, timing: Timing) -> Result<()> {
        let (mut last, mut is_first) = (Events::empty(), false);
        for bound in rules.statement_triggers(timing) {
            self.step().await?;
            if std::mem::replace(&mut last, bound.event) != bound.event {
                is_first = self.run.pending.begins(self.run.env, rules.row.table.oid, bound.event);
            }
            if is_first && self.applies(rules, bound, Transition::default()).await? {
                self.fire(rules, bound, Transition::default()).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn queue_for_statement(self, rules: &'a Rules) -> Result<()> {
        // An upsert's update is nested within its insert.
        let mut triggers = Vec::from_iter(rules.statement_triggers(Timing::After));
        triggers.sort_by_key(|bound| bound.event == Events::INSERT);
        let table = rules.row.table.oid;
        for bound in triggers {
            self.step().await?;
            self.run.pending.withdraw(self.run.env, table, bound);
            if self.applies(rules, bound, Transition::default()).await? {
                self.run.pending.push_for_statement(self.run.env, table, bound).await?;
            }
        }
        Ok(())
    }
}

/// Fires the `TRUNCATE` triggers that have this timing, for each of a statement's tables in turn.
pub async fn fire_truncate_triggers(
    env: &dyn Environment,
    tables: &[Arc<Table>],
    timing: Timing,
    statement: Statement,
) -> Result<()> {
    let run = Run { statement: Some(statement), ..Run::bare(env) };
    tables.iter().for_each(|table| run.pending.hold(env, table.oid));
    for table in tables {
        if table.triggers.iter().any(|trigger| trigger.events.contains(Events::TRUNCATE)) {
            let bind = |binder: &mut Binder| binder.rules_with_triggers(table, Events::TRUNCATE);
            let rules = bind::run(Lookups::new(env), bind).await?;
            run.context().fire_for_statement(&rules, timing).await?;
        }
    }
    Ok(())
}

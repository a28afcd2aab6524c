//! Foreign keys.
//!
//! A child that is written locks its parent `FOR KEY SHARE`, so that no other transaction
//! can take the parent's key before the child commits. A parent that has lost its key looks for
//! children at a snapshot that is taken once it is locked, whatever the isolation level. Whatever
//! can't be settled at once is queued for the end of the statement, or of the transaction, and is
//! then settled in order. A child's queued check names its row, and judges the row as it is by then.

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{ForeignKey, OrSqlError, ReferentialAction, Relation, Rows, Scan, Table};
use baton_model::HashSet;
use baton_transactions::{Direction, Sight, Statement, TableLock, Wait};
use baton_values::{Oid, Result, Value};

use super::link::{Link, Side, pick};
use super::memory::row_size;
use super::pending::{Event, References};
use super::{Cx, Run};
use crate::bind::Lookups;
use crate::plan::identical;
use crate::prepared::prepare_with;
use crate::{Environment, Prepared};

/// How much memory validation spends on remembering the parents that it has found.
const FOUND_BYTES: usize = 16 << 20;
/// A statement with this many events queued waits for a locked parent at once, to bound its memory.
const LONG_QUEUE: usize = 10_000;

/// Checks the rows that `child` has already, as when a constraint is added. Parents are not
/// locked, since every writer obeys the constraint by now, and each is looked up once.
pub async fn validate_foreign_key(
    env: &dyn Environment,
    child: &Arc<Table>,
    key: &ForeignKey,
) -> Result<()> {
    let link = Link::new(env, child, key).await?;
    let statement = env.access().transaction().fresh_statement().await.or_sql()?;
    let wanted = key.columns.iter().copied().collect();
    let mut rows = Scan::new(child, &statement, None, Direction::Forward, Sight::Snapshot, wanted);
    let (mut row, mut values) = (vec![Value::Null; child.columns.len()], Vec::new());
    let (mut found, mut found_bytes) = (HashSet::<Vec<Value>>::default(), 0);
    loop {
        if rows.next_at_hand(&mut row)?.is_none() && !rows.next_into(&mut row).await? {
            return Ok(());
        }
        values.clear();
        values.extend(key.columns.iter().map(|at| std::mem::take(&mut row[*at])));
        if found.contains(&values) {
            continue;
        }
        if link.needs_parent(&values)? && !link.has_parent(&statement, &values).await? {
            return Err(link.violation(&values, Side::Child));
        }
        found_bytes += row_size(&values);
        if found_bytes > FOUND_BYTES {
            (found, found_bytes) = Default::default();
        }
        found.insert(values.clone());
    }
}

impl Cx<'_> {
    /// Takes note that a row of `table` was inserted, updated or deleted. `row_id` is its key in a
    /// table that is not stored by its primary key.
    pub(super) async fn note_write(
        self,
        table: &Table,
        row_id: &[u8],
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        let (env, references) = (self.run.env, &self.run.references);
        let is_kept = |columns: &[usize], same: fn(&Value, &Value) -> bool| {
            old.zip(new)
                .is_some_and(|(old, new)| columns.iter().all(|at| same(&old[*at], &new[*at])))
        };
        let changes_key = old.is_some_and(|old| {
            (0..old.len()).any(|at| table.is_key_column(at) && !is_kept(&[at], identical))
        });
        if let Some(old) = old.filter(|_| changes_key) {
            let mut events = Vec::new();
            for &child in &table.referenced_by {
                let referring = env.access().table(child, TableLock::RowShare).await?;
                let refers = |key: &&ForeignKey| {
                    key.parent == table.oid && !table.disabled_as_parent.contains(&key.oid)
                };
                for foreign in referring.foreign_keys.iter().filter(refers) {
                    let columns = &foreign.parent_columns;
                    let mut keys = pick(old, columns);
                    if !is_kept(columns, identical) && !keys.iter().any(Value::is_null) {
                        keys.extend(new.iter().flat_map(|new| pick(new, columns)));
                        events.push(Event::of_parent(child, foreign, &keys));
                    }
                }
            }
            // As in PostgreSQL, the oldest constraint acts first, which can decide the outcome.
            events.sort_by_key(|event| event.constraint);
            events.into_iter().try_for_each(|event| references.push(env, event))?;
        }
        let Some(new) = new else { return Ok(()) };
        let (deferred, rows) = (env.deferred_checks(), Rows::new(table, self.statement()));
        for foreign in &table.foreign_keys {
            let event = |row| {
                Event::of_child(table.oid, foreign, rows.key_of(row).as_deref().unwrap_or(row_id))
            };
            // A check that is queued for a row must follow it to a new primary key. No other row
            // may get one, since it could run before the action that its parent's new key causes.
            let was_queued = |old| deferred.has(&event(old)) || references.has(&event(old));
            if is_kept(&foreign.columns, Value::eq) && !(changes_key && old.is_some_and(was_queued))
                || foreign.columns.iter().all(|at| new[*at].is_null())
                || table.disabled_as_child.contains(&foreign.oid)
            {
                continue;
            }
            if deferred.defers(foreign) {
                deferred.push(env, event(new))?;
                continue;
            }
            // A lock keeps only other transactions from the parent.
            let may_lose_parent =
                self.run.writes_in_with || foreign.parent == table.oid && self.run.changes_old_rows;
            let (link, key) = (Link::new(env, table, foreign).await?, pick(new, &foreign.columns));
            // As in PostgreSQL, a wait is left for the statement's end, and what counts is the parent
            // that is there then. It may be a later row's, or that of a commit in the meantime.
            let wait = if references.count() < LONG_QUEUE { Wait::Later } else { Wait::Block };
            let is_settled = match link.needs_parent(&key) {
                Ok(true) if may_lose_parent => false,
                Ok(true) => link.lock_parent(&key, Side::Child, wait).await?,
                other => other.is_ok(),
            };
            if !is_settled {
                references.push(env, event(new))?;
            }
        }
        Ok(())
    }

    /// Runs the statement's checks and actions, and those that the actions cause in turn.
    pub(super) async fn settle_references(self) -> Result<()> {
        let references = self.run.references.take();
        self.settle_with(Settler { references, ..Settler::new(self.run.env) }).await
    }

    /// The same as if every foreign key said `RESTRICT`, so that no child is changed.
    pub(super) async fn settle_without_actions(self) -> Result<()> {
        let references = self.run.references.take();
        self.settle_with(Settler { references, restricts: true, ..Settler::new(self.run.env) })
            .await
    }

    async fn settle_with(self, mut settler: Settler<'_>) -> Result<()> {
        while let Some(event) = settler.references.pop() {
            match settler.covered.checked_sub(1) {
                Some(rest) => settler.covered = rest,
                None => settler.search = None,
            }
            settler.settle(event).await?;
            self.step().await?;
        }
        Ok(())
    }
}

pub(super) struct Settler<'a> {
    env: &'a dyn Environment,
    references: References,
    plans: Vec<Planned>,
    /// The last search for children. Its snapshot serves every parent that was locked before it.
    search: Option<Statement>,
    /// How many of the queued events that goes for.
    covered: usize,
    /// Whether a parent that has children may not lose its key, whatever their constraint says.
    restricts: bool,
}

struct Planned {
    /// The constraint, and the start of the statement's text.
    purpose: (Oid, String),
    child: Arc<Table>,
    prepared: Rc<Prepared>,
}

impl<'a> Settler<'a> {
    pub fn new(env: &'a dyn Environment) -> Self {
        Self {
            env,
            references: References::default(),
            plans: Vec::new(),
            search: None,
            covered: 0,
            restricts: false,
        }
    }

    /// The child table and the constraint's position in it, unless either has been dropped.
    async fn constraint(
        &self,
        event: &Event,
        lock: TableLock,
    ) -> Result<Option<(Arc<Table>, usize)>> {
        let child = self.env.access().by_oid(event.child, lock, Wait::Block).await?;
        let Some(Relation::Table(child)) = child else { return Ok(None) };
        let at = child.foreign_keys.iter().position(|key| key.oid == event.constraint);
        Ok(at.map(|at| (child, at)))
    }

    async fn settle(&mut self, event: Event) -> Result<()> {
        use ReferentialAction::*;
        let mut found = self.constraint(&event, TableLock::RowShare).await?;
        let Some((child, at)) = &found else { return Ok(()) };
        let (key, values) = (&child.foreign_keys[*at], event.values()?);
        let width = key.columns.len();
        let is_update = values.len() > width;
        let action = match event.side {
            Side::Child => NoAction,
            Side::Parent if self.restricts => Restrict,
            Side::Parent if is_update => key.on_update,
            Side::Parent => key.on_delete,
        };
        // The weaker lock lets the table get indexes and constraints, which a write must obey.
        if !matches!(action, NoAction | Restrict) {
            found = self.constraint(&event, TableLock::RowExclusive).await?;
        }
        let Some((child, at)) = found else { return Ok(()) };
        let key = &child.foreign_keys[at];
        let link = Link::new(self.env, &child, key).await?;
        let set = |value: &dyn Fn(usize) -> String| {
            let columns = (0..width).filter(|at| action.sets(*at));
            let assignments =
                columns.map(|at| format!("{} = {}", link.child_column(at), value(at)));
            format!("UPDATE child SET {}", assignments.collect::<Vec<_>>().join(", "))
        };
        let change = match action {
            NoAction if self.env.deferred_checks().defers(key) => {
                return self.env.deferred_checks().push(self.env, event);
            }
            NoAction => return self.check(&child, &link, event.side, &values).await,
            Restrict => return self.refuse_children(&child, &link, &values[..width]).await,
            Cascade if is_update => set(&|at| format!("${}", width + at + 1)),
            Cascade => "DELETE FROM child".to_owned(),
            SetNull | SetNullIn(_) => set(&|_| "NULL".to_owned()),
            SetDefault | SetDefaultIn(_) => set(&|_| "DEFAULT".to_owned()),
        };
        let parameters = if action == Cascade { &values[..] } else { &values[..width] };
        self.on_children(&child, &link, parameters, [&change, ""]).await?;
        // The default may be the very key that was lost.
        match action {
            SetDefault | SetDefaultIn(_) => self.check(&child, &link, event.side, &values).await,
            _ => Ok(()),
        }
    }

    pub async fn check_deferred(&mut self, event: &Event) -> Result<()> {
        let Some((child, at)) = self.constraint(event, TableLock::RowShare).await? else {
            return Ok(());
        };
        let link = Link::new(self.env, &child, &child.foreign_keys[at]).await?;
        self.check(&child, &link, event.side, &event.values()?).await
    }

    /// `values` are an event's.
    async fn check(
        &mut self,
        child: &Arc<Table>,
        link: &Link<'_>,
        side: Side,
        values: &[Value],
    ) -> Result<()> {
        if side == Side::Child {
            let statement = self.env.access().transaction().statement();
            return link.check_row(&statement, values[0].as_bytes()).await;
        }
        // Another row may have taken the key over.
        let lost = &values[..link.key.columns.len()];
        if link.lock_parent(lost, side, Wait::Block).await? {
            return Ok(());
        }
        self.refuse_children(child, link, lost).await
    }

    async fn refuse_children(
        &mut self,
        child: &Arc<Table>,
        link: &Link<'_>,
        lost: &[Value],
    ) -> Result<()> {
        let first = ["SELECT 1 FROM child", "LIMIT 1 FOR KEY SHARE"];
        if self.on_children(child, link, lost, first).await? {
            return Err(link.violation(lost, Side::Parent));
        }
        Ok(())
    }

    /// Runs a statement on the children of a parent's key, with the WHERE between the two
    /// parts of its text, and says whether there were any. A new key may follow the old one in
    /// its parameters.
    async fn on_children(
        &mut self,
        child: &Arc<Table>,
        link: &Link<'_>,
        parameters: &[Value],
        [head, tail]: [&str; 2],
    ) -> Result<bool> {
        let purpose = (link.key.oid, head.to_owned());
        let serves = |it: &&Planned| it.purpose == purpose && Arc::ptr_eq(&it.child, child);
        let prepared = match self.plans.iter().find(serves) {
            Some(planned) => planned.prepared.clone(),
            None => {
                let text = format!("{head} WHERE {} {tail}", link.child_conditions());
                let statement = baton_syntax::query(&text)?.into();
                let types = link.columns(Side::Parent).map(|column| Some(column.ty)).cycle();
                let types: Vec<_> = types.take(parameters.len()).collect();
                let lookups = Lookups::as_owner(self.env, "child", Relation::Table(child.clone()));
                let prepared = Rc::new(prepare_with(lookups, &statement, &types).await?);
                self.plans.retain(|planned| planned.purpose != purpose);
                let planned = Planned { purpose, child: child.clone(), prepared: prepared.clone() };
                self.plans.push(planned);
                // The table's trees may be newer than the last search's snapshot.
                self.search = None;
                prepared
            }
        };
        prepared.failure.clone().map_or(Ok(()), Err)?;
        let statement = match self.search.take() {
            Some(last) => last.next_fresh().await,
            None => {
                self.covered = self.references.count();
                self.env.access().transaction().fresh_statement().await
            }
        };
        let statement = self.search.insert(statement.or_sql()?).clone();
        let run = Run::new(self.env, &prepared.plan, parameters.to_vec(), statement);
        let run = Run { references: self.references.take(), ..run };
        let (mut rows, mut is_found) = (run.context().open(&prepared.plan.root), false);
        // The child's checks and defaults are its owner's code, and get no more than that one's rights.
        while self.env.access().acting_as(child.owner, rows.next()).await? {
            is_found = true;
        }
        self.references = run.references.take();
        Ok(is_found)
    }
}

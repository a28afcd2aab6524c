//! Works through queued events: checks foreign keys, runs their actions and fires `AFTER` triggers.
//!
//! As in PostgreSQL, what an action causes joins the end of the same queue, while a statement that a
//! trigger runs has a queue of its own, which is empty again before the trigger goes on.

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Events, OrSqlError, ReferentialAction, Relation, Table};
use baton_spill::Bookmark;
use baton_transactions::{Need, Statement, TableLock, Wait};
use baton_values::{Oid, Result, Value};

use super::link::{Link, Side};
use super::pending::{Duty, Event, Pending, Unfinished, action_for};
use super::{Cx, Run};
use crate::bind::Lookups;
use crate::prepared::prepare_with;
use crate::{Environment, Firing, Prepared};

impl Cx<'_> {
    /// Settles the statement's events, and those that its actions cause in turn.
    pub(super) async fn settle_pending(self) -> Result<()> {
        self.settle_all(false).await
    }

    /// The same as if every foreign key said `RESTRICT`, so that no child is changed.
    pub(super) async fn settle_without_actions(self) -> Result<()> {
        self.settle_all(true).await
    }

    async fn settle_all(self, restricts: bool) -> Result<()> {
        let Run { env, pending, statement, .. } = self.run;
        let mut settler = Settler {
            pending: pending.clone(),
            restricts,
            ..Settler::new(*env, statement.as_ref())
        };
        let Unfinished { queue, taken, withdrawn, .. } = pending.unfinished(*env);
        let (mut sorted_to, mut passed_on) = (if restricts { usize::MAX } else { 0 }, Vec::new());
        let mut mark = Bookmark::default();
        while let place = taken.get()
            && place < queue.end()
        {
            if place >= sorted_to {
                (sorted_to, passed_on) = (queue.end(), self.pass_on_deferred(place).await?);
            }
            let (event, cause) = queue.get(*env, &mut mark, place).await?;
            taken.set(place + 1);
            if passed_on.binary_search(&cause).is_err() && !withdrawn.borrow_mut().remove(&place) {
                settler.place = place;
                settler.search.take_if(|_| place >= settler.covered);
                settler.settle(&event).await?;
            }
            self.step().await?;
        }
        self.run.has_run_code.set(settler.has_run_code);
        pending.finish();
        Ok(())
    }

    /// Hands the transaction the deferred events from `start` on, and gives the numbers of their causes.
    async fn pass_on_deferred(self, start: usize) -> Result<Vec<usize>> {
        let (env, mut mark) = (self.run.env, Bookmark::default());
        let (deferred, queue) = (env.deferred_checks(), &self.run.pending.unfinished(env).queue);
        let is_deferred = |number: &usize| deferred.defers(&queue.causes.borrow()[*number].cause);
        let causes = Vec::from_iter((0..queue.causes.borrow().len()).filter(is_deferred));
        for place in (start..queue.end()).take_while(|_| !causes.is_empty()) {
            let (event, cause) = queue.get(env, &mut mark, place).await?;
            if causes.binary_search(&cause).is_ok() {
                deferred.push(env, event).await?;
            }
            self.step().await?;
        }
        Ok(causes)
    }
}

pub(super) struct Settler<'a> {
    env: &'a dyn Environment,
    /// The statement whose events these are, unless they were deferred.
    statement: Option<&'a Statement>,
    pending: Pending,
    /// That of the event in hand, in that queue.
    place: usize,
    plans: Vec<Planned>,
    /// The last search for children. Its snapshot serves every parent that was locked before it,
    /// until a user's code has run, which may have written over later commits.
    search: Option<Statement>,
    /// The end of the queue when that snapshot was taken.
    covered: usize,
    /// Whether a parent that has children may not lose its key, whatever their constraint says.
    restricts: bool,
    /// Whether an action has had triggers, or users' functions among its table's rules.
    has_run_code: bool,
    /// The partition that a search for the event in hand has passed over, since it is being detached.
    leaving: Option<Oid>,
}

struct Planned {
    /// The constraint, and the start of the statement's text.
    purpose: (Oid, String),
    child: Arc<Table>,
    prepared: Rc<Prepared>,
}

impl<'a> Settler<'a> {
    pub fn new(env: &'a dyn Environment, statement: Option<&'a Statement>) -> Self {
        let (pending, plans, search, covered, restricts, has_run_code) = Default::default();
        Self {
            env,
            statement,
            pending,
            place: 0,
            plans,
            search,
            covered,
            restricts,
            has_run_code,
            leaving: None,
        }
    }

    pub async fn settle(&mut self, event: &Event) -> Result<()> {
        match event.cause.duty {
            Duty::Reference { child, side } => self.settle_reference(event, child, side).await,
            Duty::Trigger(kind) => self.fire(event, kind).await,
        }
    }

    /// A trigger that has been dropped since doesn't fire.
    async fn fire(&mut self, queued: &Event, event: Events) -> Result<()> {
        let access = self.env.access();
        let found = access.by_oid(queued.cause.table, TableLock::RowExclusive, Wait::Block).await?;
        let Some(relation) = &found else { return Ok(()) };
        let found = relation.triggers().iter().find(|it| it.oid == queued.cause.constraint);
        let Some(trigger) = found else { return Ok(()) };
        let routine = &access.routine(trigger.function).await?;
        let values = if trigger.for_each_row { queued.values()? } else { Vec::new() };
        let (old, new) = match event {
            _ if !trigger.for_each_row => (None, None),
            Events::INSERT => (None, Some(&values[..])),
            Events::DELETE => (Some(&values[..]), None),
            _ => Some(values.split_at(values.len() / 2)).unzip(),
        };
        self.search = None;
        let read =
            || self.pending.transition_tables(self.env, (queued.cause.table, event), self.place);
        let tables = (trigger.transition_tables() != [None; 2]).then(read).flatten();
        let firing = Firing {
            routine,
            trigger,
            relation,
            event,
            old,
            new,
            tables,
            statement: self.statement,
        };
        self.env.call_trigger(firing).await.map(drop)
    }

    /// The child table and the constraint's position in it, unless either has been dropped.
    async fn constraint(
        &self,
        (child, constraint): (Oid, Oid),
        lock: TableLock,
    ) -> Result<Option<(Arc<Table>, usize)>> {
        let child = self.env.access().by_oid(child, lock, Wait::Block).await?;
        let Some(Relation::Table(child)) = child else { return Ok(None) };
        let at = child.foreign_keys.iter().position(|key| key.oid == constraint);
        Ok(at.map(|at| (child, at)))
    }

    async fn settle_reference(&mut self, event: &Event, child: Oid, side: Side) -> Result<()> {
        let origin = event.cause.constraint;
        self.enforce(event, (child, origin), side).await?;
        // A partition that is being detached is out of its parent's sight, so its copy of the key acts.
        let Some(leaving) = self.leaving.take() else { return Ok(()) };
        let found = self.env.access().by_oid(leaving, TableLock::RowShare, Wait::Block).await?;
        let Some(Relation::Table(partition)) = found else { return Ok(()) };
        match partition.foreign_keys.iter().find(|key| partition.origin_of(key.oid) == Some(origin))
        {
            Some(copy) => Box::pin(self.enforce(event, (leaving, copy.oid), side)).await,
            None => Ok(()),
        }
    }

    /// Runs the check or the action of one table's constraint.
    async fn enforce(&mut self, event: &Event, sought: (Oid, Oid), side: Side) -> Result<()> {
        use ReferentialAction::*;
        let mut found = self.constraint(sought, TableLock::RowShare).await?;
        let Some((child, at)) = &found else { return Ok(()) };
        let (key, values) = (&child.foreign_keys[*at], event.values()?);
        let width = key.columns.len();
        let is_update = values.len() > width;
        let action = match side {
            Side::Child => NoAction,
            Side::Parent if self.restricts => Restrict,
            Side::Parent => action_for(key, &values),
        };
        // The weaker lock lets the table get indexes and constraints, which a write must obey.
        if !matches!(action, NoAction | Restrict) {
            found = self.constraint(sought, TableLock::RowExclusive).await?;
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
            NoAction => return self.check(&child, &link, side, &values).await,
            Restrict => return self.refuse_children(&child, &link, &values[..width]).await,
            Cascade if is_update => set(&|at| format!("${}", width + at + 1)),
            Cascade => "DELETE FROM child".to_owned(),
            SetNull | SetNullIn(_) => set(&|_| "NULL".to_owned()),
            SetDefault | SetDefaultIn(_) => set(&|_| "DEFAULT".to_owned()),
        };
        let parameters = if action == Cascade { &values[..] } else { &values[..width] };
        let need = if is_update { Need::Growth } else { Need::Deletion };
        let _within = self.env.trigger_depth().deepen();
        self.on_children(&child, &link, parameters, [&change, ""], need).await?;
        // The default may be the very key that was lost.
        match action {
            SetDefault | SetDefaultIn(_) => self.check(&child, &link, side, &values).await,
            _ => Ok(()),
        }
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
        if self.on_children(child, link, lost, first, Need::Growth).await? {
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
        need: Need,
    ) -> Result<bool> {
        self.env.permit_write(child.oid)?;
        let purpose = (link.key.oid, head.to_owned());
        let serves = |it: &&Planned| it.purpose == purpose && Arc::ptr_eq(&it.child, child);
        let prepared = match self.plans.iter().find(serves) {
            Some(planned) => planned.prepared.clone(),
            None => {
                let text = format!("{head} WHERE {} {tail}", link.child_conditions());
                let statement = baton_syntax::query(&text)?.into();
                let types = link.columns(Side::Parent).map(|column| Some(column.ty)).cycle();
                let types: Vec<_> = types.take(parameters.len()).collect();
                // An inherited key acts in the name of the partitioned table, whose triggers fire instead.
                let mut target =
                    Box::pin(self.env.access().with_visible_partitions(child.clone())).await?;
                if child.origin_of(link.key.oid).is_some() {
                    Arc::make_mut(&mut target).triggers.retain(|trigger| trigger.for_each_row);
                }
                let lookups = Lookups::as_owner(self.env, "child", Relation::Table(target));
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
                self.covered = self.pending.unfinished(self.env).queue.end();
                self.env.access().transaction().fresh_statement().await
            }
        };
        let statement = self.search.insert(statement.or_sql()?).clone();
        if prepared.deletes_rows {
            statement.note_deletion();
        }
        let connection = statement.transaction().connection();
        let _need = (!prepared.runs_code).then(|| connection.declare_need(need));
        let run = Run::new(self.env, &prepared.plan, parameters.to_vec(), statement);
        child.with_partitions().for_each(|oid| self.pending.hold(self.env, oid));
        let run = Run { pending: self.pending.clone(), ..run };
        let (mut rows, mut is_found) = (run.context().open(&prepared.plan.root), false);
        // The child's checks and defaults are its owner's code, and get no more than that one's rights.
        while self.env.access().acting_for_key(child.owner, rows.next()).await? {
            is_found = true;
        }
        if child.partitioning.is_some() {
            self.leaving = self.leaving.or(run.context().gone_partition(child.oid).await?);
        }
        if prepared.runs_code {
            (self.search, self.has_run_code) = (None, true);
        }
        Ok(is_found)
    }
}

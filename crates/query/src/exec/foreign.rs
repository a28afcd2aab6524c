//! Foreign keys.
//!
//! A child that is written locks its parent `FOR KEY SHARE` at once, so the parent can't lose its
//! key before the child commits. A parent that has lost its key looks for children among the latest
//! rows, whatever the snapshot. Whatever can't be settled at once is queued for the end of the
//! statement, or of the transaction. A queued check names a key and not a row: it fails if the key
//! has a child and no parent, so it stays right whatever is changed or rolled back meanwhile.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Deferral, ForeignKey, ReferentialAction, Relation, Table};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, Type, Value};

use super::link::{Link, Side, pick};
use super::memory::row_size;
use super::{Cx, Reservation, Run};
use crate::bind::Lookups;
use crate::plan::identical;
use crate::prepared::prepare_with;
use crate::{Environment, Prepared, parse};

/// A key that a child has got, or that a parent has lost.
struct Event {
    child: Oid,
    constraint: Oid,
    side: Side,
    /// In the order of the constraint's columns.
    key: Vec<Value>,
    /// What a parent that was updated has now. Otherwise empty.
    new_key: Vec<Value>,
}

#[derive(Default)]
struct Queue {
    events: VecDeque<Event>,
    memory: Reservation,
}

impl Queue {
    fn push(&mut self, env: &dyn Environment, event: Event) -> Result<()> {
        self.memory.grow(env.memory(), 2 * row_size(&event.key))?;
        self.events.push_back(event);
        Ok(())
    }

    fn pop(&mut self) -> Option<Event> {
        self.events.pop_front().inspect(|event| self.memory.shrink(2 * row_size(&event.key)))
    }
}

/// One statement's unsettled events.
#[derive(Default)]
pub(super) struct References(RefCell<Option<Box<Queue>>>);

impl References {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_none()
    }

    fn push(&self, env: &dyn Environment, event: Event) -> Result<()> {
        self.0.borrow_mut().get_or_insert_default().push(env, event)
    }

    fn pop(&self) -> Option<Event> {
        self.0.borrow_mut().as_mut()?.pop()
    }
}

/// One transaction's checks that wait for its commit, and what `SET CONSTRAINTS` has said.
#[derive(Default)]
pub struct DeferredChecks {
    queue: RefCell<Queue>,
    /// Whether a constraint, or every one, is deferred. The last entry that applies counts.
    modes: RefCell<Vec<(Option<Oid>, bool)>>,
}

/// How [`DeferredChecks`] stood at a savepoint.
pub struct DeferredMark {
    queued: usize,
    modes: Vec<(Option<Oid>, bool)>,
}

impl DeferredChecks {
    pub fn mark(&self) -> DeferredMark {
        DeferredMark {
            queued: self.queue.borrow().events.len(),
            modes: self.modes.borrow().clone(),
        }
    }

    pub fn roll_back_to(&self, mark: &DeferredMark) {
        let Queue { events, memory } = &mut *self.queue.borrow_mut();
        events
            .drain(mark.queued.min(events.len())..)
            .for_each(|event| memory.shrink(2 * row_size(&event.key)));
        self.modes.borrow_mut().clone_from(&mark.modes);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.borrow().events.is_empty()
    }

    /// Call this when the transaction ends.
    pub fn clear(&self) {
        self.queue.take();
        self.modes.take();
    }

    /// Call this before the transaction commits.
    pub async fn run(&self, env: &dyn Environment) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        Box::pin(self.set(env, None, false)).await
    }

    /// `SET CONSTRAINTS`, where `None` stands for all.
    pub async fn set(
        &self,
        env: &dyn Environment,
        constraints: Option<&[Oid]>,
        deferred: bool,
    ) -> Result<()> {
        let is_named =
            |event: &&Event| constraints.is_none_or(|named| named.contains(&event.constraint));
        if !deferred {
            // The checks stay queued, since a rollback to a savepoint may undo what satisfies them.
            let (queue, mut settler) = (self.queue.take(), Settler::new(env));
            let mut outcome = Ok(());
            for event in queue.events.iter().filter(is_named) {
                outcome = settler.check_again(event).await;
                if outcome.is_err() {
                    break;
                }
            }
            self.queue.replace(queue);
            outcome?;
        }
        match constraints {
            None => *self.modes.borrow_mut() = vec![(None, deferred)],
            Some(named) => {
                self.modes.borrow_mut().extend(named.iter().map(|oid| (Some(*oid), deferred)))
            }
        }
        Ok(())
    }

    fn defers(&self, key: &ForeignKey) -> bool {
        let modes = self.modes.borrow();
        let said = modes.iter().rfind(|(named, _)| named.is_none_or(|oid| oid == key.oid));
        key.deferral != Deferral::NotDeferrable
            && said.map_or(key.deferral == Deferral::InitiallyDeferred, |(_, deferred)| *deferred)
    }
}

/// Checks one row of `child` that is there already, as when a constraint is added.
pub async fn check_foreign_key(
    env: &dyn Environment,
    child: &Arc<Table>,
    key: &ForeignKey,
    row: &[Value],
) -> Result<()> {
    let (link, values) = (Link::new(env, child, key).await?, pick(row, &key.columns));
    let statement = env.access().transaction().statement();
    if link.needs_parent(&values)? && !link.lock_parent(&statement, &values, Side::Child).await? {
        return Err(link.violation(&values, Side::Child));
    }
    Ok(())
}

impl Cx<'_> {
    /// Takes note that a row of `table` was inserted, updated or deleted.
    pub(super) async fn note_write(
        self,
        table: &Table,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        let (env, references) = (self.run.env, &self.run.references);
        let is_kept = |columns: &[usize], same: fn(&Value, &Value) -> bool| {
            old.zip(new)
                .is_some_and(|(old, new)| columns.iter().all(|at| same(&old[*at], &new[*at])))
        };
        if let Some(old) = old
            && (0..old.len()).any(|at| table.is_key_column(at) && !is_kept(&[at], identical))
        {
            for &child in &table.referenced_by {
                let referring = env.access().table(child, TableLock::RowShare).await?;
                for foreign in referring.foreign_keys.iter().filter(|key| key.parent == table.oid) {
                    let (columns, constraint) = (&foreign.parent_columns, foreign.oid);
                    let key = pick(old, columns);
                    if !is_kept(columns, identical) && !key.iter().any(Value::is_null) {
                        let new_key = new.map(|new| pick(new, columns)).unwrap_or_default();
                        references.push(
                            env,
                            Event { child, constraint, side: Side::Parent, key, new_key },
                        )?;
                    }
                }
            }
        }
        let Some(new) = new else { return Ok(()) };
        for foreign in table.foreign_keys.iter().filter(|key| !is_kept(&key.columns, Value::eq)) {
            let (child, constraint, key) = (table.oid, foreign.oid, pick(new, &foreign.columns));
            let event = Event { child, constraint, side: Side::Child, key, new_key: Vec::new() };
            if env.deferred_checks().defers(foreign) && !event.key.iter().any(Value::is_null) {
                env.deferred_checks().queue.borrow_mut().push(env, event)?;
            } else if !event.key.iter().all(Value::is_null) {
                let link = Link::new(env, table, foreign).await?;
                if link.needs_parent(&event.key)?
                    && !link.lock_parent(self.statement(), &event.key, Side::Child).await?
                {
                    references.push(env, event)?;
                }
            }
        }
        Ok(())
    }

    /// Runs the statement's checks and actions, and those that the actions cause in turn.
    pub(super) async fn settle_references(self) -> Result<()> {
        let mut settler = Settler::new(self.run.env);
        settler.references.0.swap(&self.run.references.0);
        while let Some(event) = settler.references.pop() {
            settler.settle(event).await?;
            self.step().await?;
        }
        Ok(())
    }
}

/// A constraint, the start of a statement on its child table, and the types of the parameters.
type Purpose = (Oid, String, Vec<Option<Type>>);

struct Settler<'a> {
    env: &'a dyn Environment,
    references: References,
    plans: Vec<(Purpose, Rc<Prepared>)>,
}

impl<'a> Settler<'a> {
    fn new(env: &'a dyn Environment) -> Self {
        Self { env, references: References::default(), plans: Vec::new() }
    }

    /// The child table and the constraint's position in it, unless either has been dropped.
    async fn constraint(&self, event: &Event) -> Result<Option<(Arc<Table>, usize)>> {
        let child = self.env.access().by_oid(event.child, TableLock::RowShare, Wait::Block).await?;
        let Some(Relation::Table(child)) = child else { return Ok(None) };
        Ok(child
            .foreign_keys
            .iter()
            .position(|key| key.oid == event.constraint)
            .map(|at| (child, at)))
    }

    async fn settle(&mut self, event: Event) -> Result<()> {
        use ReferentialAction::*;
        let Some((child, at)) = self.constraint(&event).await? else { return Ok(()) };
        let (key, width) = (&child.foreign_keys[at], event.new_key.len());
        let link = Link::new(self.env, &child, key).await?;
        let action = match (event.side, width) {
            (Side::Child, _) => NoAction,
            (Side::Parent, 0) => key.on_delete,
            (Side::Parent, _) => key.on_update,
        };
        let set = |value: &dyn Fn(usize) -> String| {
            format!("UPDATE child SET {}", link.equations(value).join(", "))
        };
        let change = match action {
            NoAction if self.env.deferred_checks().defers(key) => {
                return self.env.deferred_checks().queue.borrow_mut().push(self.env, event);
            }
            NoAction => return self.check(&child, &link, &event).await,
            Restrict => return self.refuse_children(&child, &link, &event).await,
            Cascade if width == 0 => "DELETE FROM child".to_owned(),
            Cascade => set(&|at| format!("${}", width + at + 1)),
            SetNull => set(&|_| "NULL".to_owned()),
            SetDefault => set(&|_| "DEFAULT".to_owned()),
        };
        self.env.access().table(child.oid, TableLock::RowExclusive).await?;
        self.on_children(&child, &link, &event, [&change, ""]).await?;
        // The default may be the very key that was lost.
        if action == SetDefault { self.check(&child, &link, &event).await } else { Ok(()) }
    }

    async fn check_again(&mut self, event: &Event) -> Result<()> {
        let Some((child, at)) = self.constraint(event).await? else { return Ok(()) };
        self.check(&child, &Link::new(self.env, &child, &child.foreign_keys[at]).await?, event)
            .await
    }

    async fn check(&mut self, child: &Arc<Table>, link: &Link<'_>, event: &Event) -> Result<()> {
        let statement = self.env.access().transaction().statement();
        if link.lock_parent(&statement, &event.key, event.side).await? {
            return Ok(());
        }
        self.refuse_children(child, link, event).await
    }

    async fn refuse_children(
        &mut self,
        child: &Arc<Table>,
        link: &Link<'_>,
        event: &Event,
    ) -> Result<()> {
        if self
            .on_children(child, link, event, ["SELECT 1 FROM child", "LIMIT 1 FOR KEY SHARE"])
            .await?
        {
            return Err(link.violation(&event.key, event.side));
        }
        Ok(())
    }

    /// Runs a statement on the latest children of the event's key, with the WHERE between the two
    /// parts of its text, and says whether there were any. The new key follows the old in its
    /// parameters.
    async fn on_children(
        &mut self,
        child: &Arc<Table>,
        link: &Link<'_>,
        event: &Event,
        [head, tail]: [&str; 2],
    ) -> Result<bool> {
        let parameters = [&event.key[..], &event.new_key].concat();
        let types =
            link.columns(event.side).map(|column| Some(column.ty)).cycle().take(parameters.len());
        let purpose: Purpose = (event.constraint, head.to_owned(), types.collect());
        let prepared = match self.plans.iter().find(|(planned, _)| *planned == purpose) {
            Some((_, prepared)) => prepared.clone(),
            None => {
                let conditions = link.equations(&|at| format!("${}", at + 1)).join(" AND ");
                let statement = parse::statement(parse::tokenize(&format!(
                    "{head} WHERE {conditions} {tail}"
                ))?)?;
                let lookups = Lookups::as_owner(self.env, "child", Relation::Table(child.clone()));
                let prepared = Rc::new(prepare_with(lookups, &statement, &purpose.2).await?);
                self.plans.push((purpose, prepared.clone()));
                prepared
            }
        };
        prepared.failure.clone().map_or(Ok(()), Err)?;
        let run = Run::new(
            self.env,
            &prepared.plan,
            parameters,
            self.env.access().transaction().statement(),
        );
        let run =
            Run { sight: Sight::Latest, references: std::mem::take(&mut self.references), ..run };
        let (mut rows, mut is_found) = (run.context().open(&prepared.plan.root), false);
        while rows.next().await? {
            is_found = true;
        }
        self.references.0.swap(&run.references.0);
        Ok(is_found)
    }
}

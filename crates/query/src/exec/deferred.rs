//! The foreign keys' checks and the constraint triggers that wait for their transaction's commit.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use baton_catalog::Deferral;
use baton_spill::{Bookmark, Wait};
use baton_values::{Oid, Result};

use super::pending::{Cause, Event, Unfinished};
use super::queue::{Queue, QueueMark};
use super::settle::Settler;
use crate::Environment;

/// One transaction's events that wait for its commit, and what `SET CONSTRAINTS` has said.
#[derive(Default)]
pub struct DeferredChecks {
    /// An event stays here once it is seen to, since a rollback to a savepoint may undo that.
    queue: Queue,
    /// Whether a constraint, or every one, is deferred. The last entry that applies counts.
    modes: RefCell<Vec<(Option<Oid>, bool)>>,
    /// The statements that are under way, each of which may have called the next.
    statements: RefCell<Vec<Weak<Unfinished>>>,
}

/// How [`DeferredChecks`] stood at a savepoint.
pub struct DeferredMark {
    queue: QueueMark,
    modes: Vec<(Option<Oid>, bool)>,
}

impl DeferredChecks {
    pub fn mark(&self) -> DeferredMark {
        DeferredMark { queue: self.queue.mark(), modes: self.modes.borrow().clone() }
    }

    /// What was checked since the savepoint is due again, since what satisfied it may be undone now.
    pub fn roll_back_to(&self, mark: &DeferredMark) {
        self.queue.roll_back_to(&mark.queue);
        self.modes.borrow_mut().clone_from(&mark.modes);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.end() == 0
    }

    /// Whether a write to this table is still to be checked, or to have its triggers fired.
    pub fn concern(&self, table: Oid) -> bool {
        self.first_unsettled(|cause| cause.table == table).is_some() || self.is_held(table)
    }

    /// Whether a statement that is under way has events for this table, or writes through it.
    pub fn is_held(&self, table: Oid) -> bool {
        self.statements().iter().any(|it| it.tables.borrow().contains(&table))
    }

    /// Call this when the transaction ends.
    pub fn clear(&self) {
        self.queue.clear();
        self.modes.take();
    }

    /// Call this before the transaction commits.
    pub async fn run(&self, env: &dyn Environment) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        Box::pin(self.drain(env, |_| true)).await
    }

    /// `SET CONSTRAINTS`, for these foreign keys and triggers, or else for all.
    pub async fn set(
        &self,
        env: &dyn Environment,
        constraints: Option<&[Oid]>,
        deferred: bool,
    ) -> Result<()> {
        match constraints {
            None => *self.modes.borrow_mut() = vec![(None, deferred)],
            Some(named) => {
                self.modes.borrow_mut().extend(named.iter().map(|oid| (Some(*oid), deferred)))
            }
        }
        if deferred { Ok(()) } else { self.drain(env, |cause| !self.defers(cause)).await }
    }

    /// A place that comes no later than any event of these causes which is still to be seen to.
    fn first_unsettled(&self, is_meant: impl Fn(&Cause) -> bool) -> Option<usize> {
        let causes = self.queue.causes.borrow();
        let unsettled = causes.iter().filter(|it| it.settled_to < it.end && is_meant(&it.cause));
        unsettled.map(|it| it.settled_to).min()
    }

    /// Sees to the events that are due, and then to those that their triggers have added. What is due is
    /// decided for a whole round, since a trigger may defer constraints for the sake of its own writes.
    async fn drain(&self, env: &dyn Environment, is_due: impl Fn(&Cause) -> bool) -> Result<()> {
        let (queue, mut settler) = (&self.queue, Settler::new(env, None));
        while let Some(first) = self.first_unsettled(&is_due) {
            let due = Vec::from_iter(queue.causes.borrow().iter().map(|it| is_due(&it.cause)));
            let mut mark = Bookmark::default();
            for place in first..queue.end() {
                let (event, cause) = queue.get(env, &mut mark, place).await?;
                if queue.causes.borrow()[cause].settled_to <= place && due[cause] {
                    queue.causes.borrow_mut()[cause].settled_to = place + 1;
                    settler.settle(&event).await?;
                }
                super::end_long_turn().await;
            }
            if baton_host::planted!("trigger-deferred-by-a-trigger-is-dropped") {
                break;
            }
        }
        Ok(())
    }

    pub(super) fn defers(&self, cause: &Cause) -> bool {
        self.is_deferred(cause.constraint, cause.deferral)
    }

    pub(super) fn is_deferred(&self, constraint: Oid, declared: Deferral) -> bool {
        let modes = self.modes.borrow();
        let said = modes.iter().rfind(|(named, _)| named.is_none_or(|oid| oid == constraint));
        declared != Deferral::NotDeferrable
            && said.map_or(declared == Deferral::InitiallyDeferred, |(_, deferred)| *deferred)
    }

    pub(super) fn push<'e>(&self, env: &'e dyn Environment, event: Event) -> Wait<'e> {
        self.queue.push(env, event)
    }

    /// Whether this child's check waits anywhere in the transaction.
    pub(super) async fn has(&self, env: &dyn Environment, event: &Event) -> Result<bool> {
        for statement in self.statements() {
            if statement.queue.has(env, event, statement.taken.get()).await? {
                return Ok(true);
            }
        }
        self.queue.has(env, event, 0).await
    }

    pub(super) fn begin_statement(&self) -> Rc<Unfinished> {
        let (mut statements, begun) = (self.statements.borrow_mut(), Rc::default());
        statements.retain(|it| it.strong_count() > 0);
        statements.push(Rc::downgrade(&begun));
        begun
    }

    fn statements(&self) -> Vec<Rc<Unfinished>> {
        self.statements.borrow().iter().filter_map(Weak::upgrade).collect()
    }
}

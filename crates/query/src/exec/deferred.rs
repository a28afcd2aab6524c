//! The foreign keys' checks and the constraint triggers that wait for their transaction's commit.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use baton_catalog::Deferral;
use baton_values::{Oid, Result};

use super::pending::{Event, Queue, Unfinished};
use super::settle::Settler;
use crate::Environment;

/// One transaction's events that wait for its commit, and what `SET CONSTRAINTS` has said.
#[derive(Default)]
pub struct DeferredChecks {
    /// An event stays here once it is seen to, since a rollback to a savepoint may undo that.
    queue: RefCell<Queue>,
    /// Whether a constraint, or every one, is deferred. The last entry that applies counts.
    modes: RefCell<Vec<(Option<Oid>, bool)>>,
    /// How many times `SET CONSTRAINTS` has run checks.
    rounds: Cell<u32>,
    /// The statements that are under way, each of which may have called the next.
    statements: RefCell<Vec<Weak<RefCell<Unfinished>>>>,
}

/// How [`DeferredChecks`] stood at a savepoint.
pub struct DeferredMark {
    end: u64,
    modes: Vec<(Option<Oid>, bool)>,
    rounds: u32,
}

impl DeferredChecks {
    pub fn mark(&self) -> DeferredMark {
        let (end, modes) = (self.queue.borrow().end, self.modes.borrow().clone());
        DeferredMark { end, modes, rounds: self.rounds.get() }
    }

    pub fn roll_back_to(&self, mark: &DeferredMark) {
        let queue = &mut *self.queue.borrow_mut();
        while let Some(undone) = queue.next_from(mark.end) {
            queue.remove(undone);
        }
        // What satisfied a check since the savepoint may be undone now.
        if self.rounds.replace(mark.rounds) > mark.rounds {
            let since = queue.events.values_mut().filter(|event| event.checked_in > mark.rounds);
            since.for_each(|event| event.checked_in = 0);
        }
        self.modes.borrow_mut().clone_from(&mark.modes);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.borrow().events.is_empty()
    }

    /// Whether a write to this table is still to be checked, or to have its triggers fired.
    pub fn concern(&self, table: Oid) -> bool {
        self.queue.borrow().events.values().any(|it| it.table == table && it.checked_in == 0)
            || self.any_statement(|it| it.tables.contains(&table))
    }

    /// Call this when the transaction ends.
    pub fn clear(&self) {
        self.queue.take();
        self.modes.take();
        self.rounds.take();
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
        if deferred { Ok(()) } else { self.drain(env, |event| !self.defers(event)).await }
    }

    /// Sees to the events that are due, and to those that their triggers add meanwhile.
    async fn drain(&self, env: &dyn Environment, is_due: impl Fn(&Event) -> bool) -> Result<()> {
        self.rounds.update(|rounds| rounds.saturating_add(1));
        let (round, mut settler, mut start) = (self.rounds.get(), Settler::new(env, None), 0);
        let take_next = || {
            let queue = &mut *self.queue.borrow_mut();
            let mut rest = queue.events.range_mut(start..);
            let (place, event) = rest.find(|(_, event)| event.checked_in == 0 && is_due(event))?;
            (start, event.checked_in) = (place + 1, round);
            Some(event.clone())
        };
        let most = match baton_host::planted!("trigger-deferred-by-a-trigger-is-dropped") {
            true => self.queue.borrow().events.len(),
            false => usize::MAX,
        };
        for event in std::iter::from_fn(take_next).take(most) {
            settler.settle(&event).await?;
            super::end_long_turn().await;
        }
        Ok(())
    }

    pub(super) fn defers(&self, event: &Event) -> bool {
        self.is_deferred(event.constraint, event.deferral)
    }

    pub(super) fn is_deferred(&self, constraint: Oid, declared: Deferral) -> bool {
        let modes = self.modes.borrow();
        let said = modes.iter().rfind(|(named, _)| named.is_none_or(|oid| oid == constraint));
        declared != Deferral::NotDeferrable
            && said.map_or(declared == Deferral::InitiallyDeferred, |(_, deferred)| *deferred)
    }

    pub(super) fn push(&self, env: &dyn Environment, event: Event) -> Result<()> {
        self.queue.borrow_mut().push(env, event)
    }

    /// Whether this child's check waits anywhere in the transaction.
    pub(super) fn has(&self, event: &Event) -> bool {
        self.queue.borrow_mut().has(event) || self.any_statement(|it| it.queue.has(event))
    }

    pub(super) fn begin_statement(&self) -> Rc<RefCell<Unfinished>> {
        let (mut statements, begun) = (self.statements.borrow_mut(), Rc::default());
        statements.retain(|it| it.strong_count() > 0);
        statements.push(Rc::downgrade(&begun));
        begun
    }

    fn any_statement(&self, test: impl Fn(&mut Unfinished) -> bool) -> bool {
        self.statements
            .borrow()
            .iter()
            .filter_map(Weak::upgrade)
            .any(|it| test(&mut it.borrow_mut()))
    }
}

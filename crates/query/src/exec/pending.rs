//! Foreign-key checks and actions that wait for the end of their statement or transaction.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, LinkedList};
use std::sync::Arc;

use baton_catalog::{Deferral, ForeignKey};
use baton_values::{Oid, Result, Value, decode_whole_row, encode_row};

use super::Reservation;
use super::foreign::Settler;
use super::link::Side;
use crate::Environment;

/// A child that has got a key, or a parent that has lost one.
pub(super) struct Event {
    /// The table that was written.
    table: Oid,
    pub child: Oid,
    pub constraint: Oid,
    pub side: Side,
    /// The round of `SET CONSTRAINTS` that has checked it, or zero.
    checked_in: u32,
    /// Encoded as a row, since a transaction may have millions of events.
    values: Arc<[u8]>,
}

impl Event {
    /// `row` is where the child is in its table's tree.
    pub fn of_child(child: Oid, key: &ForeignKey, row: &[u8]) -> Self {
        Self::new(child, child, key, Side::Child, &[row.into()])
    }

    /// `keys` has the values that the parent had, and after an update those that it has now.
    pub fn of_parent(child: Oid, key: &ForeignKey, keys: &[Value]) -> Self {
        Self::new(key.parent, child, key, Side::Parent, keys)
    }

    fn new(table: Oid, child: Oid, key: &ForeignKey, side: Side, values: &[Value]) -> Self {
        let mut encoded = Vec::new();
        encode_row(values, &mut encoded);
        Self { table, child, constraint: key.oid, side, checked_in: 0, values: encoded[..].into() }
    }

    /// What it was made with.
    pub fn values(&self) -> Result<Vec<Value>> {
        decode_whole_row(&self.values)
    }

    /// With its links, the allocator's share of its two allocations, and its entry in [`Children`].
    fn size(&self) -> usize {
        size_of::<Self>() + self.values.len() + if self.side == Side::Child { 128 } else { 64 }
    }
}

/// How many queued events name each child's row, by constraint.
#[derive(Default)]
struct Children(BTreeMap<(Oid, Arc<[u8]>), usize>);

impl Children {
    fn add(&mut self, event: &Event) {
        if event.side == Side::Child {
            *self.0.entry((event.constraint, event.values.clone())).or_default() += 1;
        }
    }

    fn remove(&mut self, event: &Event) {
        if event.side == Side::Child {
            let row = (event.constraint, event.values.clone());
            if let Some(count @ 2..) = self.0.remove(&row) {
                self.0.insert(row, count - 1);
            }
        }
    }
}

/// A list grows without ever asking for one large block, which the memory guard would not see.
#[derive(Default)]
struct Queue {
    events: LinkedList<Event>,
    /// Kept only from the first question on, since most children keep their keys.
    children: Option<Children>,
    memory: Reservation,
}

impl Queue {
    fn push(&mut self, env: &dyn Environment, event: Event) -> Result<()> {
        self.memory.grow(env.memory(), event.size())?;
        self.children.iter_mut().for_each(|children| children.add(&event));
        self.events.push_back(event);
        Ok(())
    }

    /// Accounts for an event that has left the list.
    fn forget(&mut self, event: &Event) {
        self.children.iter_mut().for_each(|children| children.remove(event));
        self.memory.shrink(event.size());
    }

    /// `sought` is a child's.
    fn has(&mut self, sought: &Event) -> bool {
        let children = self.children.get_or_insert_with(|| {
            let mut children = Children::default();
            self.events.iter().for_each(|event| children.add(event));
            children
        });
        children.0.contains_key(&(sought.constraint, sought.values.clone()))
    }
}

/// One statement's unsettled events.
#[derive(Default)]
pub(super) struct References(RefCell<Option<Box<Queue>>>);

impl References {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_none()
    }

    pub fn count(&self) -> usize {
        self.0.borrow().as_ref().map_or(0, |queue| queue.events.len())
    }

    pub fn push(&self, env: &dyn Environment, event: Event) -> Result<()> {
        self.0.borrow_mut().get_or_insert_default().push(env, event)
    }

    pub fn pop(&self) -> Option<Event> {
        let mut queue = self.0.borrow_mut();
        let queue = queue.as_mut()?;
        queue.events.pop_front().inspect(|event| queue.forget(event))
    }

    pub fn has(&self, event: &Event) -> bool {
        self.0.borrow_mut().as_mut().is_some_and(|queue| queue.has(event))
    }

    pub fn take(&self) -> Self {
        Self(self.0.take().into())
    }
}

/// One transaction's checks that wait for its commit, and what `SET CONSTRAINTS` has said.
#[derive(Default)]
pub struct DeferredChecks {
    queue: RefCell<Queue>,
    /// Whether a constraint, or every one, is deferred. The last entry that applies counts.
    modes: RefCell<Vec<(Option<Oid>, bool)>>,
    /// How many times `SET CONSTRAINTS` has run checks.
    rounds: Cell<u32>,
}

/// How [`DeferredChecks`] stood at a savepoint.
pub struct DeferredMark {
    queued: usize,
    modes: Vec<(Option<Oid>, bool)>,
    rounds: u32,
}

/// The queue while its checks run. It goes back even if they are cut short.
struct Lent<'a>(Queue, &'a RefCell<Queue>);

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        self.1.replace(std::mem::take(&mut self.0));
    }
}

impl DeferredChecks {
    pub fn mark(&self) -> DeferredMark {
        let (queued, modes) = (self.queue.borrow().events.len(), self.modes.borrow().clone());
        DeferredMark { queued, modes, rounds: self.rounds.get() }
    }

    pub fn roll_back_to(&self, mark: &DeferredMark) {
        let queue = &mut *self.queue.borrow_mut();
        let undone = queue.events.split_off(mark.queued.min(queue.events.len()));
        undone.iter().for_each(|event| queue.forget(event));
        // What satisfied a check since the savepoint may be undone now.
        if self.rounds.replace(mark.rounds) > mark.rounds {
            let since = queue.events.iter_mut().filter(|event| event.checked_in > mark.rounds);
            since.for_each(|event| event.checked_in = 0);
        }
        self.modes.borrow_mut().clone_from(&mark.modes);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.borrow().events.is_empty()
    }

    /// Whether a write to this table is still to be checked.
    pub fn concern(&self, table: Oid) -> bool {
        self.queue.borrow().events.iter().any(|it| it.table == table && it.checked_in == 0)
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
        Box::pin(self.set(env, None, false)).await
    }

    /// `SET CONSTRAINTS`, where `None` stands for all.
    pub async fn set(
        &self,
        env: &dyn Environment,
        constraints: Option<&[Oid]>,
        deferred: bool,
    ) -> Result<()> {
        if !deferred {
            self.rounds.update(|rounds| rounds.saturating_add(1));
            let (mut lent, mut settler) = (Lent(self.queue.take(), &self.queue), Settler::new(env));
            for event in lent.0.events.iter_mut().filter(|event| event.checked_in == 0) {
                if constraints.is_none_or(|named| named.contains(&event.constraint)) {
                    settler.check_deferred(event).await?;
                    event.checked_in = self.rounds.get();
                }
            }
        }
        match constraints {
            None => *self.modes.borrow_mut() = vec![(None, deferred)],
            Some(named) => {
                self.modes.borrow_mut().extend(named.iter().map(|oid| (Some(*oid), deferred)))
            }
        }
        Ok(())
    }

    pub(super) fn defers(&self, key: &ForeignKey) -> bool {
        let modes = self.modes.borrow();
        let said = modes.iter().rfind(|(named, _)| named.is_none_or(|oid| oid == key.oid));
        key.deferral != Deferral::NotDeferrable
            && said.map_or(key.deferral == Deferral::InitiallyDeferred, |(_, deferred)| *deferred)
    }

    pub(super) fn push(&self, env: &dyn Environment, event: Event) -> Result<()> {
        self.queue.borrow_mut().push(env, event)
    }

    pub(super) fn has(&self, event: &Event) -> bool {
        self.queue.borrow_mut().has(event)
    }
}

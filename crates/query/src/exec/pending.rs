//! The foreign keys' checks and actions, and the `AFTER` triggers, that wait for their statement's
//! end. They share one queue, because their order can decide the outcome.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Deferral, Events, ForeignKey, ReferentialAction};
use baton_values::{Oid, Result, Value, decode_whole_row, encode_row};

use super::Reservation;
use super::link::Side;
use super::triggers::Transition;
use crate::Environment;
use crate::plan::{BoundTrigger, Rules};

/// Something that a write has left to be done.
#[derive(Clone)]
pub(super) struct Event {
    /// The table that was written.
    pub table: Oid,
    /// The foreign key or the trigger.
    pub constraint: Oid,
    pub deferral: Deferral,
    pub duty: Duty,
    /// The round of `SET CONSTRAINTS` that has seen to it, or zero.
    pub checked_in: u32,
    /// Encoded as a row, since a transaction may have millions of events.
    values: Arc<[u8]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Duty {
    /// A child has got a key, or a parent has lost one.
    Reference {
        child: Oid,
        side: Side,
    },
    Trigger(Events),
}

fn encode(values: &[Value]) -> Arc<[u8]> {
    let mut encoded = Vec::new();
    encode_row(values, &mut encoded);
    encoded[..].into()
}

impl Event {
    /// `row` is where the child is in its table's tree.
    pub fn of_child(child: Oid, key: &ForeignKey, row: &[u8]) -> Self {
        let (duty, values) = (Duty::Reference { child, side: Side::Child }, encode(&[row.into()]));
        Self {
            table: child,
            constraint: key.oid,
            deferral: key.deferral,
            duty,
            checked_in: 0,
            values,
        }
    }

    /// `keys` has the values that the parent had, and after an update those that it has now.
    pub fn of_parent(child: Oid, key: &ForeignKey, keys: &[Value]) -> Self {
        let deferral = match action_for(key, keys) {
            ReferentialAction::NoAction => key.deferral,
            _ => Deferral::NotDeferrable,
        };
        let (duty, values) = (Duty::Reference { child, side: Side::Parent }, encode(keys));
        Self { table: key.parent, constraint: key.oid, deferral, duty, checked_in: 0, values }
    }

    /// `values` come from [`Event::encode_rows`], and a row's triggers share them.
    pub fn of_trigger(table: Oid, bound: &BoundTrigger, values: Arc<[u8]>) -> Self {
        let (constraint, duty) = (bound.trigger.oid, Duty::Trigger(bound.event));
        let deferral = bound.trigger.deferral.unwrap_or(Deferral::NotDeferrable);
        Self { table, constraint, deferral, duty, checked_in: 0, values }
    }

    /// The old row followed by the new one.
    pub fn encode_rows(Transition { old, new }: Transition<'_>) -> Arc<[u8]> {
        encode(&[old.unwrap_or_default(), new.unwrap_or_default()].concat())
    }

    /// What it was made with.
    pub fn values(&self) -> Result<Vec<Value>> {
        decode_whole_row(&self.values)
    }

    fn is_of_child(&self) -> bool {
        matches!(self.duty, Duty::Reference { side: Side::Child, .. })
    }

    /// With its half-empty node of the queue, the allocator's share, and its entry in [`Children`].
    fn size(&self) -> usize {
        2 * size_of::<Self>() + self.values.len() + if self.is_of_child() { 96 } else { 48 }
    }
}

/// What a foreign key does about a parent's event with these values.
pub(super) fn action_for(key: &ForeignKey, values: &[Value]) -> ReferentialAction {
    if values.len() > key.columns.len() { key.on_update } else { key.on_delete }
}

/// How many queued events name each child's row, by constraint.
#[derive(Default)]
struct Children(BTreeMap<(Oid, Arc<[u8]>), usize>);

impl Children {
    fn add(&mut self, event: &Event) {
        if event.is_of_child() {
            *self.0.entry((event.constraint, event.values.clone())).or_default() += 1;
        }
    }

    fn remove(&mut self, event: &Event) {
        if event.is_of_child() {
            let row = (event.constraint, event.values.clone());
            if let Some(count @ 2..) = self.0.remove(&row) {
                self.0.insert(row, count - 1);
            }
        }
    }
}

/// A tree grows without ever asking for one large block, which the memory guard would not see.
#[derive(Default)]
pub(super) struct Queue {
    /// By their places, which are never used twice.
    pub events: BTreeMap<u64, Event>,
    /// The place of the next one.
    pub end: u64,
    /// Kept only from the first question on, since most children keep their keys.
    children: Option<Children>,
    memory: Reservation,
}

impl Queue {
    pub fn push(&mut self, env: &dyn Environment, event: Event) -> Result<()> {
        self.memory.grow(env.memory(), event.size())?;
        self.children.iter_mut().for_each(|children| children.add(&event));
        self.events.insert(self.end, event);
        self.end += 1;
        Ok(())
    }

    pub fn remove(&mut self, place: u64) -> Option<Event> {
        let event = self.events.remove(&place)?;
        self.children.iter_mut().for_each(|children| children.remove(&event));
        self.memory.shrink(event.size());
        Some(event)
    }

    /// The first place from `start` on that has an event.
    pub fn next_from(&self, start: u64) -> Option<u64> {
        self.events.range(start..).next().map(|(place, _)| *place)
    }

    /// `sought` is a child's.
    pub fn has(&mut self, sought: &Event) -> bool {
        let children = self.children.get_or_insert_with(|| {
            let mut children = Children::default();
            self.events.values().for_each(|event| children.add(event));
            children
        });
        children.0.contains_key(&(sought.constraint, sought.values.clone()))
    }
}

/// What one statement has yet to do. The statements that its triggers run can see it.
#[derive(Default)]
pub(super) struct Unfinished {
    pub queue: Queue,
    /// Those that it has events for or writes through, whose definitions must stay as they are.
    pub tables: BTreeSet<Oid>,
    /// The tables and events whose `BEFORE` triggers for the statement have fired.
    begun: Vec<(Oid, Events)>,
    /// Where each of its `AFTER` triggers for the statement was last queued.
    last_places: Vec<(Oid, Duty, u64)>,
    transitions: super::transitions::Transitions,
}

/// A statement's [`Unfinished`] work, which its foreign keys' actions add to. Most have none.
#[derive(Clone, Default)]
pub(super) struct Pending(OnceCell<Rc<RefCell<Unfinished>>>);

impl Pending {
    fn change<T>(&self, env: &dyn Environment, change: impl FnOnce(&mut Unfinished) -> T) -> T {
        change(&mut self.0.get_or_init(|| env.deferred_checks().begin_statement()).borrow_mut())
    }

    /// Keeps nested statements from redefining a table, for as long as this is kept.
    pub fn hold(&self, env: &dyn Environment, table: Oid) {
        self.change(env, |it| it.tables.insert(table));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.get().is_none()
    }

    pub(super) fn count(&self) -> usize {
        self.0.get().map_or(0, |it| it.borrow().queue.events.len())
    }

    pub(super) fn push(&self, env: &dyn Environment, event: Event) -> Result<()> {
        self.hold(env, event.table);
        self.with_queue(env, |queue| queue.push(env, event))
    }

    /// Takes back the earlier event of a trigger for the statement, unless that has fired.
    pub(super) fn withdraw(&self, env: &dyn Environment, event: &Event) {
        self.change(env, |Unfinished { queue, last_places, .. }| {
            let is_same =
                |it: &mut (Oid, Duty, u64)| (it.0, it.1) == (event.constraint, event.duty);
            last_places.extract_if(.., is_same).for_each(|it| drop(queue.remove(it.2)));
        });
    }

    pub(super) fn push_for_statement(&self, env: &dyn Environment, event: Event) -> Result<()> {
        self.change(env, |it| it.last_places.push((event.constraint, event.duty, it.queue.end)));
        self.push(env, event)
    }

    /// Keeps those versions of a written row that these triggers read in transition tables.
    pub(super) fn capture(
        &self,
        env: &dyn Environment,
        rules: &Rules,
        event: Events,
        row: Transition<'_>,
    ) -> Result<()> {
        let is_read = |version: usize| {
            rules
                .triggers
                .iter()
                .any(|it| it.event == event && it.trigger.transition_tables()[version].is_some())
        };
        if !is_read(0) && !is_read(1) {
            return Ok(());
        }
        let row =
            Transition { old: row.old.filter(|_| is_read(0)), new: row.new.filter(|_| is_read(1)) };
        self.change(env, |it| it.transitions.add(env, &rules.row.table, event, it.queue.end, row))
    }

    pub(super) fn transition_tables(
        &self,
        env: &dyn Environment,
        of: (Oid, Events),
        place: u64,
    ) -> Option<[Value; 2]> {
        self.change(env, |it| it.transitions.read(of, place))
    }

    /// True the first time that it is asked about this table and event.
    pub(super) fn begins(&self, env: &dyn Environment, table: Oid, event: Events) -> bool {
        self.change(env, |Unfinished { begun, .. }| {
            let is_first = !begun.contains(&(table, event));
            begun.extend(is_first.then_some((table, event)));
            is_first
        })
    }

    pub(super) fn with_queue<T>(
        &self,
        env: &dyn Environment,
        visit: impl FnOnce(&mut Queue) -> T,
    ) -> T {
        self.change(env, |it| visit(&mut it.queue))
    }

    /// Call this once all events are settled, since the statement may stay open to send its rows.
    pub(super) fn finish(&self) {
        self.0.get().inspect(|it| drop(it.take()));
    }
}

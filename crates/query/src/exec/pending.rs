//! The foreign keys' checks and actions, and the `AFTER` triggers, that wait for their statement's
//! end. They share one queue, because their order can decide the outcome.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Deferral, Events, ForeignKey, ReferentialAction};
use baton_spill::Wait;
use baton_values::{Oid, Result, Value, decode_whole_row, encode_row};

use super::link::Side;
use super::queue::Queue;
use super::triggers::Transition;
use crate::Environment;
use crate::plan::{BoundTrigger, Rules};

/// Something that a write has left to be done.
#[derive(Clone)]
pub(super) struct Event {
    pub cause: Cause,
    /// Encoded as a row, since a transaction may have millions of events.
    pub values: Arc<[u8]>,
}

/// What many events have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Cause {
    /// The table that was written.
    pub table: Oid,
    /// The foreign key or the trigger.
    pub constraint: Oid,
    pub deferral: Deferral,
    pub duty: Duty,
}

impl Cause {
    pub fn is_of_child(&self) -> bool {
        matches!(self.duty, Duty::Reference { side: Side::Child, .. })
    }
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
            cause: Cause { table: child, constraint: key.oid, deferral: key.deferral, duty },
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
        Self { cause: Cause { table: key.parent, constraint: key.oid, deferral, duty }, values }
    }

    /// `values` come from [`Event::encode_rows`], and a row's triggers share them.
    pub fn of_trigger(table: Oid, bound: &BoundTrigger, values: Arc<[u8]>) -> Self {
        let (constraint, duty) = (bound.trigger.oid, Duty::Trigger(bound.event));
        let deferral = bound.trigger.deferral.unwrap_or(Deferral::NotDeferrable);
        Self { cause: Cause { table, constraint, deferral, duty }, values }
    }

    /// The old row followed by the new one.
    pub fn encode_rows(Transition { old, new }: Transition<'_>) -> Arc<[u8]> {
        encode(&[old.unwrap_or_default(), new.unwrap_or_default()].concat())
    }

    /// What it was made with.
    pub fn values(&self) -> Result<Vec<Value>> {
        decode_whole_row(&self.values)
    }
}

/// What a foreign key does about a parent's event with these values.
pub(super) fn action_for(key: &ForeignKey, values: &[Value]) -> ReferentialAction {
    if values.len() > key.columns.len() { key.on_update } else { key.on_delete }
}

/// What one statement has yet to do. The statements that its triggers run can see it.
#[derive(Default)]
pub(super) struct Unfinished {
    pub queue: Queue,
    /// The events before this place have been taken from the queue.
    pub taken: Cell<usize>,
    /// Those that it has events for or writes through, whose definitions must stay as they are.
    pub tables: RefCell<BTreeSet<Oid>>,
    /// The places of events that are not to be settled after all.
    pub withdrawn: RefCell<BTreeSet<usize>>,
    transitions: RefCell<super::transitions::Transitions>,
}

/// A statement's [`Unfinished`] work, which its foreign keys' actions add to. Most have none.
#[derive(Clone, Default)]
pub(super) struct Pending(OnceCell<Rc<Unfinished>>);

impl Pending {
    pub(super) fn unfinished(&self, env: &dyn Environment) -> &Unfinished {
        self.0.get_or_init(|| env.deferred_checks().begin_statement())
    }

    /// Keeps nested statements from redefining a table, for as long as this is kept.
    pub fn hold(&self, env: &dyn Environment, table: Oid) {
        self.unfinished(env).tables.borrow_mut().insert(table);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.get().is_none()
    }

    pub(super) fn count(&self) -> usize {
        self.0.get().map_or(0, |it| it.queue.end() - it.taken.get())
    }

    pub(super) fn push<'e>(&self, env: &'e dyn Environment, event: Event) -> Wait<'e> {
        self.hold(env, event.cause.table);
        self.unfinished(env).queue.push(env, event)
    }

    /// Takes back a statement trigger's earlier event for the same capture, unless that has fired.
    pub(super) fn withdraw(&self, env: &dyn Environment, table: Oid, bound: &BoundTrigger) {
        let Unfinished { transitions, queue, withdrawn, taken, .. } = self.unfinished(env);
        let mut transitions = transitions.borrow_mut();
        let places = &mut transitions.open((table, bound.event), queue.end()).places;
        let earlier = places.remove(&bound.trigger.oid);
        withdrawn.borrow_mut().extend(earlier.filter(|place| *place >= taken.get()));
    }

    pub(super) fn push_for_statement<'e>(
        &self,
        env: &'e dyn Environment,
        table: Oid,
        bound: &BoundTrigger,
    ) -> Wait<'e> {
        let Unfinished { transitions, queue, .. } = self.unfinished(env);
        let (of, place) = ((table, bound.event), queue.end());
        transitions.borrow_mut().open(of, place).places.insert(bound.trigger.oid, place);
        self.push(env, Event::of_trigger(table, bound, Arc::default()))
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
        let Unfinished { transitions, queue, .. } = self.unfinished(env);
        transitions.borrow_mut().add(env, &rules.row.table, event, queue.end(), row)
    }

    pub(super) fn transition_tables(
        &self,
        env: &dyn Environment,
        of: (Oid, Events),
        place: usize,
    ) -> Option<[Value; 2]> {
        self.unfinished(env).transitions.borrow_mut().read(of, place)
    }

    /// True the first time that it is asked about the present capture of this table and event.
    pub(super) fn begins(&self, env: &dyn Environment, table: Oid, event: Events) -> bool {
        let Unfinished { transitions, queue, .. } = self.unfinished(env);
        let mut transitions = transitions.borrow_mut();
        !std::mem::replace(&mut transitions.open((table, event), queue.end()).has_begun, true)
    }

    /// Call this once all events are settled, since the statement may stay open to send its rows.
    pub(super) fn finish(&self) {
        if let Some(it) = self.0.get() {
            it.queue.clear();
            it.taken.set(0);
            it.transitions.take();
            drop((it.tables.take(), it.withdrawn.take()));
        }
    }
}

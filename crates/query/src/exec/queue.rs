//! A queue of [`Event`]s that may be longer than memory.
//!
//! Events differ in their values, but have only a few [`Cause`]s. Whatever must be known without a
//! wait is kept for each cause, and not for each event.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use baton_spill::{Bookmark, Spool, Wait};
use baton_values::{Oid, Result, Value};

use super::Reservation;
use super::pending::{Cause, Event};
use crate::Environment;

/// What an entry of [`Index`] takes beside its values.
const ENTRY_SIZE: usize = 128;

/// Events have *places*, from zero on.
#[derive(Default)]
pub(super) struct Queue {
    /// The number of each event's cause, and its values.
    rows: RefCell<Spool>,
    pub causes: RefCell<Vec<Tally>>,
    /// The constraint and the number of each cause.
    numbers: RefCell<BTreeSet<(Oid, usize)>>,
    /// Made only for the first search, since most children keep their keys.
    index: RefCell<Index>,
}

/// How far a queue has got with the events of one cause.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    pub cause: Cause,
    /// Those before this place have been seen to.
    pub settled_to: usize,
    /// The place after the last.
    pub end: usize,
}

/// How a queue stood at some time.
pub(super) struct QueueMark {
    end: usize,
    causes: Vec<Tally>,
}

/// An event's cause, its values and its place.
type Entry = (usize, Arc<[u8]>, usize);

/// The children's events before `end`.
#[derive(Default)]
struct Index {
    sorted: BTreeSet<Entry>,
    by_place: Vec<Entry>,
    end: usize,
    memory: Reservation,
}

impl Queue {
    /// The place of the next event.
    pub fn end(&self) -> usize {
        self.rows.borrow().len()
    }

    fn number_of(&self, cause: &Cause) -> Option<usize> {
        let (numbers, causes) = (self.numbers.borrow(), self.causes.borrow());
        let alike = numbers.range((cause.constraint, 0)..(cause.constraint, usize::MAX));
        alike.map(|(_, number)| *number).find(|number| causes[*number].cause == *cause)
    }

    pub fn push<'e>(&self, env: &'e dyn Environment, Event { cause, values }: Event) -> Wait<'e> {
        let (place, number) = (self.end(), self.number_of(&cause));
        let causes = &mut *self.causes.borrow_mut();
        let number = number.unwrap_or_else(|| {
            self.numbers.borrow_mut().insert((cause.constraint, causes.len()));
            causes.push(Tally { cause, settled_to: place, end: place });
            causes.len() - 1
        });
        let wait =
            self.rows.borrow_mut().push(env, &[Value::Int(number as i64), Value::Bytea(values)]);
        causes[number].end = self.end();
        wait
    }

    /// An event, and the number of its cause.
    pub async fn get(
        &self,
        env: &dyn Environment,
        mark: &mut Bookmark,
        place: usize,
    ) -> Result<(Event, usize)> {
        let fetching = self.rows.borrow().fetch(env, mark, place);
        fetching.await?;
        let rows = self.rows.borrow();
        let &[Value::Int(number), Value::Bytea(ref values)] = rows.fetched(mark, place) else {
            unreachable!("that is what was pushed");
        };
        let cause = self.causes.borrow()[number as usize].cause;
        Ok((Event { cause, values: values.clone() }, number as usize))
    }

    pub fn mark(&self) -> QueueMark {
        QueueMark { end: self.end(), causes: self.causes.borrow().clone() }
    }

    pub fn roll_back_to(&self, QueueMark { end, causes }: &QueueMark) {
        self.rows.borrow_mut().truncate(*end);
        self.causes.borrow_mut().clone_from(causes);
        self.numbers.borrow_mut().retain(|(_, number)| *number < causes.len());
        let index = &mut *self.index.borrow_mut();
        index.end = index.end.min(*end);
        while let Some(undone) = index.by_place.pop_if(|entry| entry.2 >= *end) {
            index.sorted.remove(&undone);
            index.memory.shrink(ENTRY_SIZE + undone.1.len());
        }
    }

    pub fn clear(&self) {
        if !self.causes.take().is_empty() {
            drop((self.rows.take(), self.numbers.take(), self.index.take()));
        }
    }

    /// Whether a child's event is at `start` or later.
    pub async fn has(&self, env: &dyn Environment, sought: &Event, start: usize) -> Result<bool> {
        let Some(number) = self.number_of(&sought.cause) else { return Ok(false) };
        let (mut mark, indexed) = (Bookmark::default(), self.index.borrow().end);
        for place in indexed.max(start)..self.end() {
            let (Event { cause, values }, number) = self.get(env, &mut mark, place).await?;
            if cause.is_of_child() {
                let index = &mut *self.index.borrow_mut();
                index.memory.grow(env.memory(), ENTRY_SIZE + values.len())?;
                index.sorted.insert((number, values.clone(), place));
                index.by_place.push((number, values, place));
            }
            self.index.borrow_mut().end = place + 1;
            super::end_long_turn().await;
        }
        let at = |place| (number, sought.values.clone(), place);
        Ok(self.index.borrow().sorted.range(at(start)..at(usize::MAX)).next().is_some())
    }
}

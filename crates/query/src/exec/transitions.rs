//! Keeps the rows that a statement writes, for the triggers that read them as transition tables.
//!
//! All of a statement's writes of one kind to one table make one *capture*, those of its foreign keys'
//! actions included. But once a trigger has read it, later writes start another. The triggers for the
//! statement fire once for each capture, so that every row is shown to them.

use std::collections::BTreeMap;

use baton_catalog::{Events, Table};
use baton_values::{Oid, Result, Value};

use super::Reservation;
use super::triggers::Transition;
use crate::Environment;
use crate::plan::Shape;

#[derive(Default)]
pub(super) struct Transitions {
    captures: Vec<Capture>,
    memory: Reservation,
}

pub(super) struct Capture {
    of: (Oid, Events),
    /// It is for the events from this place in the queue on.
    since: usize,
    /// Whether the `BEFORE` triggers for the statement have fired.
    pub has_begun: bool,
    /// Where each `AFTER` trigger for the statement is in the queue.
    pub places: BTreeMap<Oid, usize>,
    shape: Option<Shape>,
    /// The old rows and the new ones, as arrays of records.
    tables: [Value; 2],
    is_read: bool,
}

fn open(captures: &mut Vec<Capture>, of: (Oid, Events), since: usize) -> &mut Capture {
    let at = captures.iter().rposition(|it| it.of == of && !it.is_read).unwrap_or_else(|| {
        let (has_begun, places, shape, is_read) = Default::default();
        let tables = [Vec::new(), Vec::new()].map(Value::array);
        captures.push(Capture { of, since, has_begun, places, shape, tables, is_read });
        captures.len() - 1
    });
    &mut captures[at]
}

impl Transitions {
    /// The capture that takes further writes. A new one is for the events from this place on.
    pub fn open(&mut self, of: (Oid, Events), since: usize) -> &mut Capture {
        open(&mut self.captures, of, since)
    }

    /// Adds a write, whose first event will get this place in the queue.
    pub fn add(
        &mut self,
        env: &dyn Environment,
        table: &Table,
        event: Events,
        place: usize,
        row: Transition<'_>,
    ) -> Result<()> {
        let Capture { shape, tables, .. } = open(&mut self.captures, (table.oid, event), place);
        let shape = shape.get_or_insert_with(|| {
            table.live_columns().map(|(_, it)| (it.name.as_str().into(), it.ty)).collect()
        });
        for (rows, version) in tables.iter_mut().zip([row.old, row.new]) {
            if let (Value::Array(rows), Some(values)) = (rows, version) {
                let record = Value::record(
                    shape.clone(),
                    table.live_columns().map(|(at, _)| values[at].clone()).collect(),
                );
                // A query that reads the table copies the list.
                self.memory.grow(env.memory(), 2 * size_of::<Value>() + record.memory_size())?;
                std::sync::Arc::make_mut(rows).items.push(record);
            }
        }
        Ok(())
    }

    /// The tables for the event at this place in the queue.
    pub fn read(&mut self, of: (Oid, Events), place: usize) -> Option<[Value; 2]> {
        let capture = self.captures.iter_mut().rfind(|it| it.of == of && it.since <= place)?;
        capture.is_read = true;
        Some(capture.tables.clone())
    }
}

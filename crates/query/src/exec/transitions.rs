//! Keeps the rows that a statement writes, for the triggers that read them as transition tables.
//!
//! All of a statement's writes of one kind to one table go together, those of its foreign keys'
//! actions included. But once a trigger has read them, later writes start new tables.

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

struct Capture {
    of: (Oid, Events),
    /// It is for the events from this place in the queue on.
    since: usize,
    shape: Shape,
    /// The old rows and the new ones, as arrays of records.
    tables: [Value; 2],
    is_read: bool,
}

impl Transitions {
    /// Adds a write, or with neither version only makes sure that there are tables for the event
    /// that will get this place in the queue.
    pub fn add(
        &mut self,
        env: &dyn Environment,
        table: &Table,
        event: Events,
        place: usize,
        row: Transition<'_>,
    ) -> Result<()> {
        let of = (table.oid, event);
        let at =
            self.captures.iter().rposition(|it| it.of == of && !it.is_read).unwrap_or_else(|| {
                let shape =
                    table.live_columns().map(|(_, it)| (it.name.as_str().into(), it.ty)).collect();
                let tables = [Vec::new(), Vec::new()].map(Value::array);
                self.captures.push(Capture { of, since: place, shape, tables, is_read: false });
                self.captures.len() - 1
            });
        let Capture { shape, tables, .. } = &mut self.captures[at];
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

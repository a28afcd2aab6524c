//! Reads virtual tables, whose rows the session computes.
//!
//! A statement's first few look-ups by a key compute only the rows of the relation that they name.
//! Otherwise a table is computed once for a statement. Tools read the catalogs with joins and
//! correlated subqueries, so an equality is then served by a hash table that is made on first use.
//! A table that is too large to keep is computed anew for each scan, a part at a time.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use baton_catalog::Relation;
use baton_model::{HashMap, HashSet};
use baton_spill::row_size;
use baton_values::{Oid, Result, Value};
use futures::TryStreamExt;

use super::{Cx, Reservation};
use crate::plan::{Expr, Lookup, Slot};

/// A statement that looks up more than this probably goes through the whole catalog.
const MAX_LOOKUPS: usize = 200;
const MAX_KEPT_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(super) struct ComputedTables {
    whole: RefCell<HashMap<Oid, Rc<Computed>>>,
    too_large: RefCell<HashSet<Oid>>,
    lookups: Cell<usize>,
}

/// The positions of the rows that have each value in one column.
type Positions = HashMap<Value, Vec<usize>>;

struct Computed {
    rows: Vec<Vec<Value>>,
    by_column: RefCell<HashMap<usize, Positions>>,
    _memory: Reservation,
}

impl Computed {
    fn rows_with(&self, column: usize, value: &Value) -> Vec<usize> {
        let mut by_column = self.by_column.borrow_mut();
        let positions = by_column.entry(column).or_insert_with(|| {
            let mut positions = Positions::default();
            for (at, row) in self.rows.iter().enumerate() {
                positions.entry(row[column].clone()).or_default().push(at);
            }
            positions
        });
        positions.get(value).cloned().unwrap_or_default()
    }
}

impl<'a> Cx<'a> {
    /// Emits the rows for which the conditions hold.
    pub(super) async fn virtual_rows(
        self,
        relation: &Relation,
        slots: &[Slot],
        conditions: &'a [Expr],
    ) -> Result<()> {
        let mut sought = None;
        if let Some(lookup) = Lookup::find(relation, slots, conditions) {
            sought = Some((self.eval(&lookup.value).await?, lookup));
        }
        let key = sought.as_ref().filter(|(_, lookup)| lookup.is_key).map(|(value, _)| value);
        let ComputedTables { whole, too_large, lookups } = &self.run.computed;
        let kept = whole.borrow().get(&relation.oid).cloned();
        let table = match kept {
            Some(table) => table,
            None => {
                let is_too_large = too_large.borrow().contains(&relation.oid);
                let key = key
                    .filter(|_| is_too_large || lookups.replace(lookups.get() + 1) < MAX_LOOKUPS);
                let mut parts = self.run.env.rows(self.statement(), relation, key);
                let (mut rows, mut bytes, mut memory) = (Vec::new(), 0, Reservation::default());
                while let Some(part) = parts.try_next().await? {
                    let size = part.iter().map(|row| row_size(row)).sum();
                    // Rows are kept only to save time, so they must leave room for making the next.
                    if bytes > MAX_KEPT_BYTES || !baton_model::heap::has_room(bytes) {
                        too_large.borrow_mut().insert(relation.oid);
                        self.emit_each(rows.drain(..), slots, conditions).await?;
                        memory = Reservation::default();
                    }
                    self.reserve(&mut memory, size)?;
                    rows.extend(part);
                    bytes += size;
                    self.step().await?;
                }
                let table =
                    Rc::new(Computed { rows, by_column: RefCell::default(), _memory: memory });
                if key.is_none() && !too_large.borrow().contains(&relation.oid) {
                    whole.borrow_mut().insert(relation.oid, table.clone());
                }
                table
            }
        };
        let candidates = match &sought {
            Some((value, lookup)) => table.rows_with(lookup.column, value),
            None => (0..table.rows.len()).collect(),
        };
        self.emit_each(candidates.into_iter().map(|at| &table.rows[at]), slots, conditions).await
    }

    async fn emit_each(
        self,
        rows: impl Iterator<Item = impl AsRef<[Value]>>,
        slots: &[Slot],
        conditions: &'a [Expr],
    ) -> Result<()> {
        for row in rows {
            assert_eq!(row.as_ref().len(), slots.len(), "a virtual row has the wrong width");
            self.restore(slots, row.as_ref());
            if self.holds(conditions).await? { self.emit().await? } else { self.step().await? }
        }
        Ok(())
    }
}

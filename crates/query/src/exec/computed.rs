//! Reads virtual tables, whose rows the session computes.
//!
//! A statement's first few look-ups by a key compute only the rows of the relation that they name.
//! Otherwise a table is computed once for a statement. Tools read the catalogs with joins and
//! correlated subqueries, so an equality is then served by a hash table that is made on first use.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use baton_catalog::Relation;
use baton_model::HashMap;
use baton_values::{Oid, Result, Value};

use super::memory::row_size;
use super::{Cx, Reservation};
use crate::plan::{Expr, Lookup, Slot};

/// A statement that looks up more than this probably goes through the whole catalog.
const MAX_LOOKUPS: usize = 200;

#[derive(Default)]
pub(super) struct ComputedTables {
    whole: RefCell<HashMap<Oid, Rc<Computed>>>,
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
        let table = self.compute(relation, key).await?;
        let candidates = match &sought {
            Some((value, lookup)) => table.rows_with(lookup.column, value),
            None => (0..table.rows.len()).collect(),
        };
        for row in candidates.into_iter().map(|at| &table.rows[at]) {
            assert_eq!(row.len(), slots.len(), "a row of {} has the wrong width", relation.name);
            self.restore(slots, row);
            if self.holds(conditions).await? { self.emit().await? } else { self.step().await? }
        }
        Ok(())
    }

    async fn compute(self, relation: &Relation, key: Option<&Value>) -> Result<Rc<Computed>> {
        let ComputedTables { whole, lookups } = &self.run.computed;
        if let Some(table) = whole.borrow().get(&relation.oid) {
            return Ok(table.clone());
        }
        let key = key.filter(|_| lookups.replace(lookups.get() + 1) < MAX_LOOKUPS);
        let (rows, mut memory) = (self.run.env.rows(relation, key).await?, Reservation::default());
        self.reserve(&mut memory, rows.iter().map(|row| row_size(row)).sum())?;
        let table = Rc::new(Computed { rows, by_column: RefCell::default(), _memory: memory });
        if key.is_none() {
            whole.borrow_mut().insert(relation.oid, table.clone());
        }
        Ok(table)
    }
}

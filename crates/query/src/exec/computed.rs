//! Reads virtual tables, whose rows the session computes.
//!
//! They are computed once for a statement. Tools read the catalogs with correlated subqueries, so
//! an equality with an outer column is served by a hash table that is made on first use.

use std::cell::RefCell;
use std::rc::Rc;

use baton_catalog::Relation;
use baton_model::HashMap;
use baton_values::{Comparison, Oid, Result, Value};

use super::memory::row_size;
use super::{Cx, Reservation};
use crate::plan::{Expr, Kind, Op, Slot};

#[derive(Default)]
pub(super) struct ComputedTables(RefCell<HashMap<Oid, Rc<Computed>>>);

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

/// A column among `slots`, and the slot of an enclosing query that it must equal.
fn correlation(condition: &Expr, slots: &[Slot]) -> Option<(usize, Slot)> {
    let Kind::Apply(Op::Compare(Comparison::Eq), sides) = &condition.kind else { return None };
    let (left, right) = (sides[0].as_slot()?, sides[1].as_slot()?);
    let column = |slot| slots.iter().position(|own| *own == slot);
    match (column(left), column(right)) {
        (Some(column), None) => Some((column, right)),
        (None, Some(column)) => Some((column, left)),
        _ => None,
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
        let table = self.compute(relation).await?;
        let candidates = match conditions.iter().find_map(|condition| correlation(condition, slots))
        {
            Some((column, outer)) => table.rows_with(column, &self.get(outer)),
            None => (0..table.rows.len()).collect(),
        };
        for row in candidates.into_iter().map(|at| &table.rows[at]) {
            assert_eq!(row.len(), slots.len(), "a row of {} has the wrong width", relation.name);
            self.restore(slots, row);
            if self.holds(conditions).await? { self.emit().await? } else { self.step().await? }
        }
        Ok(())
    }

    async fn compute(self, relation: &Relation) -> Result<Rc<Computed>> {
        let tables = &self.run.computed.0;
        if let Some(table) = tables.borrow().get(&relation.oid) {
            return Ok(table.clone());
        }
        let (rows, mut memory) = (self.run.env.rows(relation).await?, Reservation::default());
        self.reserve(&mut memory, rows.iter().map(|row| row_size(row)).sum())?;
        let table = Rc::new(Computed { rows, by_column: RefCell::default(), _memory: memory });
        tables.borrow_mut().insert(relation.oid, table.clone());
        Ok(table)
    }
}

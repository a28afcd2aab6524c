//! Finds rows by a value from outside, in a correlated subquery or the inner side of a loop, where
//! the schema has no index for that.
//!
//! Nobody knows beforehand how often it will run, or how early each run will stop. So it starts as
//! a filter. Whenever the rows that it has read have doubled, it tries to hash its whole input
//! within as many again. That keeps its time within a small factor of the better choice.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use baton_spill::{RowList, row_size};
use baton_values::{Result, Value};

use super::join::MAX_ADAPTIVE_SIZE;
use super::table::Seen;
use super::{Cx, Reservation};
use crate::plan::{Expr, Node, Operator, Slot};

/// The rows that are read before the first try.
const FREE_ROWS: usize = 64;

/// By the address of the input.
#[derive(Default)]
pub(super) struct AutoIndexes(RefCell<BTreeMap<*const Node, Rc<State>>>);

#[derive(Default)]
struct State {
    /// If the input reads a CTE, the value of `Run::starts` for which all this holds.
    starts: Option<i64>,
    /// The same for the `Materialize::run` slots that the input reads.
    runs: Vec<(Slot, Value)>,
    rows_read: Cell<usize>,
    rows_at_last_try: Cell<usize>,
    /// A run has reached the input's end, so hashing costs no more than that run did.
    has_ended: Cell<bool>,
    is_too_large: Cell<bool>,
    index: RefCell<Option<Rc<Index>>>,
}

#[derive(Default)]
struct Index {
    slots: Vec<Slot>,
    rows: RowList,
    keys: Seen,
    /// For each key, the positions of its rows.
    positions: Vec<Vec<u32>>,
    memory: Reservation,
}

impl<'a> Cx<'a> {
    pub(super) async fn auto_index(self, input: &'a Node, conditions: &'a [Expr]) -> Result<()> {
        let state = self.state_of(input);
        let rows_read = state.rows_read.get();
        let is_due =
            state.has_ended.get() || rows_read >= FREE_ROWS.max(2 * state.rows_at_last_try.get());
        if is_due && !state.is_too_large.get() && state.index.borrow().is_none() {
            state.rows_at_last_try.set(rows_read);
            let index = Box::pin(self.build_index(input, conditions, &state)).await?;
            state.index.replace(index.map(Rc::new));
        }
        let index = state.index.borrow().clone();
        if let Some(index) = index {
            return self.read_index(&index, conditions).await;
        }
        let mut rows = self.open(input);
        while rows.next().await? {
            state.rows_read.update(|rows| rows + 1);
            if self.holds(conditions).await? {
                self.emit().await?;
            }
        }
        state.has_ended.set(true);
        Ok(())
    }

    fn state_of(self, input: &Node) -> Rc<State> {
        let (mut states, starts) = (self.run.auto_indexes.0.borrow_mut(), self.run.starts.get());
        let fresh = || {
            let reads_cte = input.any(&mut |node| matches!(node.operator, Operator::CteScan(_)));
            let mut runs = Vec::new();
            input.any(&mut |node| {
                if let Operator::Materialize(materialize) = &node.operator {
                    runs.extend(materialize.run.as_ref().and_then(Expr::as_slot));
                }
                false
            });
            runs.retain(|slot| !input.defines(*slot));
            let runs = runs.into_iter().map(|slot| (slot, self.get(slot))).collect();
            Rc::new(State { starts: reads_cte.then_some(starts), runs, ..State::default() })
        };
        let state = states.entry(input).or_insert_with(fresh);
        if state.starts.is_some_and(|then| then != starts)
            || state.runs.iter().any(|(slot, then)| self.get(*slot) != *then)
        {
            *state = fresh();
        }
        state.clone()
    }

    /// `None` if the input has more rows than are worth reading now, or than there is room for.
    async fn build_index(
        self,
        input: &'a Node,
        conditions: &'a [Expr],
        state: &State,
    ) -> Result<Option<Index>> {
        let mut index = Index { slots: input.row_slots(), ..Index::default() };
        let (mut rows, mut key, mut row, mut size) = (self.open(input), Vec::new(), Vec::new(), 0);
        while rows.next().await? {
            if index.rows.len() > state.rows_read.get() {
                return Ok(None);
            }
            key.clear();
            self.eval_all(conditions.iter().map(|equality| &equality.args()[0]), &mut key).await?;
            self.save(&index.slots, &mut row);
            size += row_size(&key) + row_size(&row);
            let added = self.reserve(&mut index.memory, row_size(&row));
            let added = added.and_then(|()| index.keys.add(self, &key));
            let (Ok((number, _)), ..=MAX_ADAPTIVE_SIZE) = (added, size) else {
                state.is_too_large.set(true);
                return Ok(None);
            };
            index.positions.resize(index.keys.rows.len(), Vec::new());
            index.positions[number].push(index.rows.len() as u32);
            index.rows.push(row.drain(..));
        }
        Ok(Some(index))
    }

    async fn read_index(self, index: &Index, conditions: &'a [Expr]) -> Result<()> {
        if index.rows.is_empty() {
            return Ok(());
        }
        let mut key = Vec::new();
        self.eval_all(conditions.iter().map(|equality| &equality.args()[1]), &mut key).await?;
        let number = index.keys.find(&key)?.filter(|_| !key.iter().any(Value::is_null));
        for at in number.into_iter().flat_map(|number| &index.positions[number]) {
            self.restore(&index.slots, index.rows.get(*at as usize));
            self.emit().await?;
        }
        Ok(())
    }
}

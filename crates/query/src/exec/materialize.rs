//! Numbers the runs of a query, and keeps the rows of what must run only once in each.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use baton_values::{Result, Value};

use super::memory::row_size;
use super::table::RowList;
use super::{Cx, Reservation};
use crate::plan::{Materialize, Node, Slot};

#[derive(Default)]
pub(super) struct Materialized {
    /// How many numbered runs have started.
    runs: Cell<i64>,
    /// By [`Materialize::id`].
    kept: RefCell<BTreeMap<usize, Rc<KeptRows>>>,
}

#[derive(Default)]
struct KeptRows {
    /// The value of [`Materialize::run`] for which they hold.
    run: Value,
    slots: Vec<Slot>,
    rows: RowList,
    memory: Reservation,
}

impl<'a> Cx<'a> {
    pub(super) async fn numbered_run(
        self,
        input: &'a Node,
        run: Slot,
        wanted: Option<usize>,
    ) -> Result<()> {
        self.run.materialized.runs.update(|runs| runs + 1);
        self.set(run, Value::Int(self.run.materialized.runs.get()));
        self.extend(input, &[], wanted).await
    }

    pub(super) async fn materialize(
        self,
        input: &'a Node,
        materialize: &Materialize,
    ) -> Result<()> {
        let (all, id) = (&self.run.materialized.kept, materialize.id);
        let run = materialize.run.as_ref().map_or(Ok(Value::Null), |run| self.eval_now(run))?;
        let earlier = all.borrow_mut().remove(&id).filter(|kept| kept.run == run);
        let kept = match earlier {
            Some(kept) => kept,
            None => Rc::new(Box::pin(self.keep_rows(input, run)).await?),
        };
        all.borrow_mut().insert(id, kept.clone());
        for at in 0..kept.rows.len() {
            self.restore(&kept.slots, kept.rows.get(at));
            self.emit().await?;
        }
        Ok(())
    }

    async fn keep_rows(self, input: &'a Node, run: Value) -> Result<KeptRows> {
        let mut kept = KeptRows { run, slots: input.row_slots(), ..KeptRows::default() };
        let (mut rows, mut row) = (self.open(input), Vec::new());
        while rows.next().await? {
            self.save(&kept.slots, &mut row);
            self.reserve(&mut kept.memory, row_size(&row))?;
            kept.rows.push(row.drain(..));
        }
        Ok(kept)
    }
}

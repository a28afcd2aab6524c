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
    /// How many runs and rows have been numbered.
    numbered: Cell<i64>,
    /// By [`Materialize::id`].
    kept: RefCell<BTreeMap<Slot, KeptRun>>,
}

#[derive(Default)]
struct KeptRun {
    /// The value of [`Materialize::run`] for which the rows hold.
    run: Value,
    /// By the values of [`Materialize::keys`].
    rows: BTreeMap<Vec<Value>, Rc<KeptRows>>,
    memory: Reservation,
}

#[derive(Default)]
struct KeptRows {
    slots: Vec<Slot>,
    rows: RowList,
}

impl<'a> Cx<'a> {
    pub(super) async fn numbered_run(
        self,
        input: &'a Node,
        run: Slot,
        wanted: Option<usize>,
    ) -> Result<()> {
        self.set(run, self.serial());
        self.extend(input, &[], wanted).await
    }

    pub(super) fn serial(self) -> Value {
        self.run.materialized.numbered.update(|count| count + 1);
        Value::Int(self.run.materialized.numbered.get())
    }

    pub(super) async fn materialize(
        self,
        input: &'a Node,
        materialize: &'a Materialize,
    ) -> Result<()> {
        let (id, mut key) = (materialize.id, Vec::new());
        let run = materialize.run.as_ref().map_or(Ok(Value::Null), |run| self.eval_now(run))?;
        self.eval_all(&materialize.keys, &mut key).await?;
        let earlier = self.with_kept(id, |kept| {
            if kept.run != run {
                *kept = KeptRun { run, ..KeptRun::default() };
            }
            kept.rows.get(&key).cloned()
        });
        let kept = match earlier {
            Some(kept) => kept,
            None => Box::pin(self.keep_rows(input, id, key)).await?,
        };
        for at in 0..kept.rows.len() {
            self.restore(&kept.slots, kept.rows.get(at));
            self.emit().await?;
        }
        Ok(())
    }

    fn with_kept<T>(self, id: Slot, visit: impl FnOnce(&mut KeptRun) -> T) -> T {
        visit(self.run.materialized.kept.borrow_mut().entry(id).or_default())
    }

    async fn keep_rows(self, input: &'a Node, id: Slot, key: Vec<Value>) -> Result<Rc<KeptRows>> {
        let reserve = |bytes| self.with_kept(id, |kept| self.reserve(&mut kept.memory, bytes));
        let mut kept = KeptRows { slots: input.row_slots(), ..KeptRows::default() };
        reserve(row_size(&key) + size_of::<KeptRows>() + size_of_val(&kept.slots[..]))?;
        let (mut rows, mut row) = (self.open(input), Vec::new());
        while rows.next().await? {
            self.save(&kept.slots, &mut row);
            reserve(row_size(&row))?;
            kept.rows.push(row.drain(..));
        }
        let kept = Rc::new(kept);
        self.with_kept(id, |run| run.rows.insert(key, kept.clone()));
        Ok(kept)
    }
}

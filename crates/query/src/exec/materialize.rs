//! Numbers the runs of a query, and keeps the rows of what must run only once in each.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use baton_spill::{Bookmark, Spool, row_size};
use baton_values::{Result, Value, meter};

use super::{Cx, Reservation};
use crate::plan::{Materialize, Node, Slot};

#[derive(Default)]
pub(super) struct Materialized {
    /// How many runs and rows have been numbered.
    numbered: Cell<i64>,
    /// By [`Materialize::id`].
    kept: RefCell<BTreeMap<Slot, Rc<KeptRun>>>,
}

#[derive(Default)]
struct KeptRun {
    /// The value of [`Materialize::run`] for which the rows hold.
    run: Value,
    slots: Vec<Slot>,
    rows: RefCell<Spool>,
    /// Which of them belong to each value of [`Materialize::keys`].
    places: RefCell<BTreeMap<Vec<Value>, Range<usize>>>,
    memory: RefCell<Reservation>,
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
        let all = &self.run.materialized.kept;
        let earlier = all.borrow().get(&id).filter(|kept| kept.run == run).cloned();
        let kept = earlier.unwrap_or_else(|| {
            let kept = Rc::new(KeptRun { run, slots: input.row_slots(), ..KeptRun::default() });
            all.borrow_mut().insert(id, kept.clone());
            kept
        });
        let places = meter::run(|| kept.places.borrow().get(&key).cloned())?;
        let places = match places {
            Some(places) => places,
            None => Box::pin(self.keep_rows(input, &kept, key)).await?,
        };
        let mut mark = Bookmark::default();
        for at in places {
            self.recall(&kept.slots, &kept.rows, &mut mark, at).await?;
            self.emit().await?;
        }
        Ok(())
    }

    async fn keep_rows(
        self,
        input: &'a Node,
        kept: &KeptRun,
        key: Vec<Value>,
    ) -> Result<Range<usize>> {
        self.reserve(&mut kept.memory.borrow_mut(), 2 * row_size(&key))?;
        let (mut rows, mut row, first) = (self.open(input), Vec::new(), kept.rows.borrow().len());
        while rows.next().await? {
            row.clear();
            self.save(&kept.slots, &mut row);
            let keeping = kept.rows.borrow_mut().push(self.run.env, &row);
            keeping.await?;
        }
        let places = first..kept.rows.borrow().len();
        meter::run(|| kept.places.borrow_mut().insert(key, places.clone()))?;
        Ok(places)
    }
}

//! One aggregate call's state in one group.

use baton_spill::{Sorter, row_size};
use baton_values::meter::{interruptible, meet};
use baton_values::{Accumulator, Result, SortOrder, Value};

use super::distinct::Firsts;
use super::{Cx, Reservation};
use crate::plan::{AggregateCall, Slot};

/// About what one aggregate's state takes in one group.
pub(super) const STATE_SIZE: usize = 80;

impl AggregateCall {
    /// Whether its result holds all its inputs, in the order in which they came.
    fn collects(&self) -> bool {
        self.function.name.ends_with("_agg")
    }

    /// Whether its state grows with its rows.
    pub(super) fn keeps_rows(&self) -> bool {
        self.distinct || !self.order.is_empty() || self.collects()
    }
}

pub(super) struct State<'o> {
    accumulator: Box<dyn Accumulator>,
    /// For a call that [keeps rows](AggregateCall::keeps_rows).
    held: Option<Box<Held<'o>>>,
}

#[derive(Default)]
struct Held<'o> {
    /// For a call whose rows must come in order. It takes care of DISTINCT too.
    sorter: Option<Sorter<'o>>,
    firsts: Firsts,
    /// For what the accumulator collects.
    memory: Reservation,
}

pub(super) fn finish(accumulator: &dyn Accumulator) -> Result<Value> {
    interruptible(|| accumulator.finish().inspect(|value| meet(std::slice::from_ref(value))))
}

impl<'o> State<'o> {
    /// `orders` are those of the call's ORDER BY.
    pub fn new(call: &AggregateCall, orders: &'o [SortOrder]) -> Self {
        let held = || {
            let sorts = !orders.is_empty() || call.distinct && call.collects();
            let sorter = sorts.then(|| Sorter::new(orders));
            let sorter = sorter.map(|it| if call.distinct { it.unique() } else { it });
            Box::new(Held { sorter, ..Held::default() })
        };
        Self { accumulator: call.function.start(), held: call.keeps_rows().then(held) }
    }

    pub fn prefetch(&self) {
        baton_host::prefetch(&*self.accumulator, STATE_SIZE);
    }

    /// [`Self::update`] for a call that keeps no rows and never waits.
    #[inline]
    pub fn update_now(&mut self, cx: Cx, call: &AggregateCall, row: &mut Vec<Value>) -> Result<()> {
        let accumulator = &mut *self.accumulator;
        match &call.args[..] {
            _ if !cx.holds_now(call.filter.as_slice())? => Ok(()),
            [] => accumulator.update(cx.run.env, &[]),
            [only] if let Some(Slot(at)) = only.as_slot() => {
                cx.accumulate(accumulator, &cx.run.frame.borrow()[at..=at])
            }
            several => {
                cx.eval_all_now(several, row)?;
                cx.accumulate(accumulator, row)
            }
        }
    }

    /// Takes the row that is in the frame. `row` is room to work in.
    pub async fn update<'a>(
        &mut self,
        cx: Cx<'a>,
        call: &'a AggregateCall,
        row: &mut Vec<Value>,
    ) -> Result<()> {
        if call.filter.is_some() && !cx.holds(call.filter.as_slice()).await? {
            return Ok(());
        }
        row.clear();
        row.resize(call.order.len(), Value::Null);
        cx.eval_all(&call.args, row).await?;
        for (place, key) in call.order.iter().enumerate() {
            // A sort key that repeats an argument is that argument, even if it is volatile.
            row[place] = match call.args.iter().position(|arg| arg.same_as(&key.expr)) {
                Some(at) => row[call.order.len() + at].clone(),
                None => cx.eval(&key.expr).await?,
            };
        }
        let (order, args) = row.split_at(call.order.len());
        if let Some(Held { sorter, firsts, memory }) = self.held.as_deref_mut() {
            if let Some(sorter) = sorter {
                if args.last().is_some_and(Value::is_null) && call.function.is_ordered_set() {
                    return Ok(());
                }
                return cx
                    .sort_row(sorter, if call.distinct { row } else { order }, (args, &[]))
                    .await;
            }
            if !call.distinct {
                cx.reserve(memory, row_size(args))?;
            } else if !firsts.admit(cx, args, (args, &[])).await? {
                return Ok(());
            }
        }
        cx.accumulate(&mut *self.accumulator, args)
    }

    pub async fn finish(mut self, cx: Cx<'_>, call: &AggregateCall) -> Result<Value> {
        if let Some(held) = self.held.take() {
            Box::pin(self.take_sorted(cx, call, *held)).await?;
        }
        finish(&*self.accumulator)
    }

    async fn take_sorted(
        &mut self,
        cx: Cx<'_>,
        call: &AggregateCall,
        held: Held<'_>,
    ) -> Result<()> {
        let Held { sorter, firsts, mut memory } = held;
        let Some(sorter) = sorter.or(firsts.undecided.map(|it| *it)) else { return Ok(()) };
        self.accumulator.expect_rows(sorter.count());
        let (mut sorted, collects) = (sorter.finish(cx.run.env).await?, call.collects());
        while sorted.next(cx.run.env).await? {
            let args = sorted.row()?;
            if collects {
                cx.reserve(&mut memory, row_size(args))?;
            }
            cx.accumulate(&mut *self.accumulator, args)?;
            cx.step().await?;
        }
        Ok(())
    }
}

impl Cx<'_> {
    #[inline]
    pub(super) fn accumulate(
        self,
        accumulator: &mut dyn Accumulator,
        args: &[Value],
    ) -> Result<()> {
        // A state such as that of `max` keeps a value, which the pool knows nothing of.
        if baton_model::heap::is_full() {
            self.run
                .overdraft
                .update(|bytes| bytes + args.iter().map(Value::memory_size).sum::<usize>());
            baton_values::check_room(self.run.overdraft.get())?;
        }
        interruptible(|| {
            meet(args);
            accumulator.update(self.run.env, args)
        })
    }
}

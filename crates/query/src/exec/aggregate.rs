//! Groups rows by hashing their keys. Groups come out in the order of their first rows, and one by
//! one if the rows are sorted.

use baton_values::meter::{meet, metered};
use baton_values::{Accumulator, Aggregate, Result, SortOrder, SqlError, Value};

use super::memory::row_size;
use super::sort::Sorter;
use super::table::Seen;
use super::{Cx, Reservation};
use crate::plan::{AggregateCall, Expr, Node, Slot};

/// About what one aggregate's state takes in one group.
pub(super) const STATE_SIZE: usize = 96;

/// Whether its result holds all its inputs, in the order in which they came.
fn collects(function: &Aggregate) -> bool {
    function.name.ends_with("_agg")
}

/// One aggregate's state in one group.
struct State<'o> {
    accumulator: Box<dyn Accumulator>,
    /// For a call with DISTINCT or ORDER BY.
    held: Option<Box<(Seen, Sorter<'o>)>>,
}

/// The order in which a call takes its rows, which hold its ORDER BY and then its arguments.
fn input_order(call: &AggregateCall) -> Vec<SortOrder> {
    let by_arguments = if call.distinct && collects(&call.function) { call.args.len() } else { 0 };
    let written = call.order.iter().map(|key| key.order);
    written.chain(std::iter::repeat_n(SortOrder::ASCENDING, by_arguments)).collect()
}

pub(super) fn finish(accumulator: &dyn Accumulator) -> Result<Value> {
    metered(|| accumulator.finish().inspect(|value| meet(std::slice::from_ref(value))))
}

impl<'a> Cx<'a> {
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
        metered(|| {
            meet(args);
            accumulator.update(self.run.env, args)
        })
    }

    pub(super) async fn aggregate(
        self,
        input: &'a Node,
        keys: &'a [(Slot, Expr)],
        calls: &'a [(Slot, AggregateCall)],
        sorted: bool,
    ) -> Result<()> {
        let orders: Vec<_> = calls.iter().map(|(_, call)| input_order(call)).collect();
        let start = || {
            calls.iter().zip(&orders).map(|((_, call), order)| State {
                accumulator: call.function.start(),
                held: (call.distinct || !order.is_empty())
                    .then(|| Box::new((Seen::default(), Sorter::new(order)))),
            })
        };
        let find_group = |groups: &mut Seen, states: &mut Vec<_>, memory: &mut _, key: &[Value]| {
            let (group, is_new) = groups.add(self, memory, key)?;
            if is_new {
                self.reserve(memory, STATE_SIZE * calls.len())?;
                states.extend(start());
            }
            Ok::<_, SqlError>(group)
        };
        let (mut groups, mut states, mut memory) =
            (Seen::default(), Vec::new(), Reservation::default());
        if keys.is_empty() {
            groups.add(self, &mut memory, &[])?;
            states.extend(start());
        }
        let is_plain = |call: &AggregateCall| {
            !call.distinct && call.order.is_empty() && !collects(&call.function)
        };
        let plain: Vec<_> = calls.iter().map(|(_, call)| is_plain(call)).collect();
        let mut row = Vec::new();
        let mut parts = calls.iter().flat_map(|(_, call)| call.filter.iter().chain(&call.args));
        if let Some(scan) = self.as_sifted_scan(input)
            && (keys.is_empty() || !sorted)
            && !plain.contains(&false)
            && !parts.any(Expr::may_wait)
            && !keys.iter().any(|(_, key)| key.may_wait())
        {
            let take = || {
                let mut group = 0;
                if !keys.is_empty() {
                    self.eval_all_now(keys.iter().map(|(_, key)| key), &mut row)?;
                    group = find_group(&mut groups, &mut states, &mut memory, &row)?;
                }
                self.update_now(calls, &mut states[group * calls.len()..], &mut row).map(|()| false)
            };
            self.open_sifted(scan, take).next().await?;
            return self.emit_groups(keys, calls, &groups, states.into_iter()).await;
        }
        let mut rows = self.open(input);
        while rows.next().await? {
            let mut group = 0;
            if !keys.is_empty() {
                row.clear();
                self.eval_all(keys.iter().map(|(_, key)| key), &mut row).await?;
                if sorted && groups.rows.len() > 0 && groups.rows.get(0) != row {
                    self.emit_groups(keys, calls, &std::mem::take(&mut groups), states.drain(..))
                        .await?;
                    // A key's slot may be the input's own, which expects to find it as it left it.
                    self.load(keys.iter().map(|(slot, _)| *slot), row.iter().cloned());
                    memory = Reservation::default();
                }
                group = find_group(&mut groups, &mut states, &mut memory, &row)?;
            }
            for (at, (_, call)) in calls.iter().enumerate() {
                if call.filter.is_some() && !self.holds(call.filter.as_slice()).await? {
                    continue;
                }
                row.clear();
                self.eval_all(&call.args, &mut row).await?;
                for key in &call.order {
                    // A sort key that repeats an argument is that argument, even if it is volatile.
                    row.push(match call.args.iter().position(|arg| arg.same_as(&key.expr)) {
                        Some(at) => row[at].clone(),
                        None => self.eval(&key.expr).await?,
                    });
                }
                row.rotate_left(call.args.len());
                let state: &mut State = &mut states[group * calls.len() + at];
                match plain[at] {
                    true => self.accumulate(&mut *state.accumulator, &row)?,
                    false => self.hold(call, state, &row, !orders[at].is_empty(), &mut memory)?,
                }
            }
        }
        self.emit_groups(keys, calls, &groups, states.into_iter()).await
    }

    /// Gives the current row to calls that keep no rows and never wait. `args` is room to work in.
    #[inline]
    fn update_now(
        self,
        calls: &[(Slot, AggregateCall)],
        states: &mut [State],
        args: &mut Vec<Value>,
    ) -> Result<()> {
        for ((_, call), State { accumulator, .. }) in calls.iter().zip(states) {
            match &call.args[..] {
                _ if !self.holds_now(call.filter.as_slice())? => {}
                [] => accumulator.update(self.run.env, &[])?,
                [only] if let Some(Slot(at)) = only.as_slot() => {
                    self.accumulate(&mut **accumulator, &self.run.frame.borrow()[at..=at])?;
                }
                several => {
                    self.eval_all_now(several, args)?;
                    self.accumulate(&mut **accumulator, args)?;
                }
            }
        }
        Ok(())
    }

    /// Makes `row` the values of expressions that are known not to wait.
    fn eval_all_now<'e>(
        self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        row: &mut Vec<Value>,
    ) -> Result<()> {
        row.clear();
        exprs.into_iter().try_for_each(|expr| self.eval_now(expr).map(|value| row.push(value)))
    }

    async fn emit_groups(
        self,
        keys: &[(Slot, Expr)],
        calls: &[(Slot, AggregateCall)],
        groups: &Seen,
        mut states: impl Iterator<Item = State<'_>>,
    ) -> Result<()> {
        for key in (0..groups.rows.len()).map(|at| groups.rows.get(at)) {
            self.load(keys.iter().map(|(slot, _)| *slot), key.iter().cloned());
            for ((slot, call), State { mut accumulator, held }) in calls.iter().zip(&mut states) {
                for row in held.map(|held| held.1.finish()).transpose()?.into_iter().flatten() {
                    self.accumulate(&mut *accumulator, &row[call.order.len()..])?;
                    self.step().await?;
                }
                self.set(*slot, finish(&*accumulator)?);
            }
            self.emit().await?;
        }
        Ok(())
    }

    /// Takes a row for a call that keeps its rows in one way or another.
    fn hold(
        self,
        call: &AggregateCall,
        state: &mut State,
        row: &[Value],
        sorts: bool,
        memory: &mut Reservation,
    ) -> Result<()> {
        let args = &row[call.order.len()..];
        if let Some((seen, sorter)) = state.held.as_deref_mut() {
            if call.distinct && !seen.insert(self, memory, args)? {
                return Ok(());
            }
            if sorts {
                sorter.push(row.into())?;
                return self.reserve(memory, 2 * row_size(row));
            }
        }
        if collects(&call.function) {
            self.reserve(memory, row_size(args))?;
        }
        self.accumulate(&mut *state.accumulator, args)
    }
}

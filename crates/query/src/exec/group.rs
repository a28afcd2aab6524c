//! GROUP BY.
//!
//! If each group's rows come together, only one group is open at a time. Otherwise the groups are
//! hashed while there is room, and come out in the order of their first rows. The rows of all further
//! groups are sorted, and those groups come last. With a call whose state grows, all rows are sorted,
//! since no number of open groups would be sure to fit.

use std::cell::Cell;
use std::slice::ChunksExact;

use baton_spill::{LastKey, Sorter};
use baton_values::{Result, SortOrder, Value, meter};

use super::Cx;
use super::aggregate::{STATE_SIZE, State};
use super::lookahead::{Lookahead, MANY_KEYS};
use super::table::{Seen, Sighting};
use crate::plan::{AggregateCall, Expr, Node, Slot};

struct Groups<'a, 'o> {
    cx: Cx<'a>,
    key_slots: Vec<Slot>,
    calls: &'a [(Slot, AggregateCall)],
    /// Those of each call's ORDER BY.
    orders: &'o [Vec<SortOrder>],
    /// No call keeps rows or waits.
    are_plain: bool,
    /// The keys of the groups that are open.
    open: Open,
    /// For each of those, one for each call.
    states: Vec<State<'o>>,
    /// That of the row in the frame.
    key: Vec<Value>,
    scratch: Vec<Value>,
}

enum Open {
    None,
    One(Vec<Value>),
    Hashed(Seen),
}

impl<'a> Cx<'a> {
    pub(super) async fn aggregate(
        self,
        input: &'a Node,
        keys: &'a [(Slot, Expr)],
        calls: &'a [(Slot, AggregateCall)],
        sorted: bool,
    ) -> Result<()> {
        let order_of = |call: &AggregateCall| call.order.iter().map(|key| key.order).collect();
        let orders = Vec::from_iter(calls.iter().map(|(_, call)| order_of(call)));
        let (key_exprs, operands) = (|| keys.iter().map(|(_, key)| key), || operands_of(calls));
        let keeps_rows = calls.iter().any(|(_, call)| call.keeps_rows());
        let mut groups = Box::new(Groups {
            cx: self,
            key_slots: keys.iter().map(|(slot, _)| *slot).collect(),
            calls,
            orders: &orders,
            are_plain: !keeps_rows && !operands().any(Expr::may_wait),
            open: if sorted || keeps_rows { Open::None } else { Open::Hashed(Seen::default()) },
            states: Vec::new(),
            key: Vec::new(),
            scratch: Vec::new(),
        });
        if keys.is_empty() {
            groups.open_one(Vec::new());
        }
        // While the scan runs, its sieve has the groups, and uses up the rows of the open ones.
        let lent = Cell::new(None::<Box<Groups>>);
        let sieve = || {
            let Some(mut groups) = lent.take() else { return Ok(true) };
            self.eval_all_now(key_exprs(), &mut groups.key)?;
            let group = if groups.are_many() { None } else { groups.find()? };
            group.map_or(Ok(()), |group| groups.update_now(group))?;
            lent.set(Some(groups));
            Ok(group.is_none())
        };
        let may_sift = groups.are_plain && !key_exprs().any(Expr::may_wait);
        let scan = self.as_sifted_scan(input).filter(|_| may_sift);
        let mut rows = scan.map_or_else(|| self.open(input), |scan| self.open_sifted(scan, sieve));
        let (mut others, mut batches) = (None, None::<(Lookahead, Vec<Slot>)>);
        loop {
            if let Some((ahead, slots)) = &mut batches {
                if !ahead.take(self, &mut groups.key, slots) {
                    match Box::pin(ahead.fill(self, &mut rows, (key_exprs(), slots))).await? {
                        batch if batch.len() == 0 => break,
                        batch => groups.prefetch(batch),
                    }
                    continue;
                }
            } else {
                lent.set(Some(groups));
                let has_row = rows.next().await?;
                groups = lent.take().expect("the groups are back");
                if !has_row {
                    break;
                }
                if scan.is_none() {
                    groups.key.clear();
                    self.eval_all(key_exprs(), &mut groups.key).await?;
                }
                batches = groups.are_many().then(|| (Lookahead::default(), input.row_slots()));
            }
            let group = match groups.find()? {
                Some(group) => group,
                None if sorted => groups.move_on().await.and(Ok(0))?,
                None => {
                    let (sorter, slots) = &mut **others.get_or_insert_with(|| {
                        Box::new((Sorter::default(), slots_to_sort(input, keys, calls)))
                    });
                    self.sort_row(sorter, &groups.key, (&groups.key, slots)).await?;
                    continue;
                }
            };
            groups.update(group).await?;
        }
        groups.emit().await?;
        let Some(others) = others else { return Ok(()) };
        Box::pin(groups.take_sorted(others.0, &others.1)).await
    }
}

fn operands_of(calls: &[(Slot, AggregateCall)]) -> impl Iterator<Item = &Expr> {
    calls.iter().flat_map(|(_, call)| {
        call.args.iter().chain(call.order.iter().map(|key| &key.expr)).chain(&call.filter)
    })
}

/// What the calls need of a row beside its key.
fn slots_to_sort(
    input: &Node,
    keys: &[(Slot, Expr)],
    calls: &[(Slot, AggregateCall)],
) -> Vec<Slot> {
    let mut read = std::collections::BTreeSet::new();
    operands_of(calls).for_each(|operand| operand.each_slot(|slot| _ = read.insert(slot)));
    keys.iter().for_each(|(slot, _)| _ = read.remove(slot));
    input.row_slots().into_iter().filter(|slot| read.remove(slot)).collect()
}

impl Groups<'_, '_> {
    fn start_states(&mut self) {
        let calls = self.calls.iter().zip(self.orders);
        self.states.extend(calls.map(|((_, call), orders)| State::new(call, orders)));
    }

    #[inline]
    fn are_many(&self) -> bool {
        matches!(&self.open, Open::Hashed(keys) if keys.rows.len() >= MANY_KEYS)
    }

    fn prefetch(&self, batch: ChunksExact<Value>) {
        let (Open::Hashed(keys), count) = (&self.open, self.calls.len()) else { return };
        let groups = keys.prefetch(batch, self.key.len());
        let states = groups.iter().map(|&group| &self.states[group as usize * count..][..count]);
        states.clone().for_each(|states| baton_host::prefetch(states, usize::MAX));
        states.flatten().for_each(State::prefetch);
    }

    /// Opens the group of the row in the frame. `room` is any vector.
    fn open_one(&mut self, mut room: Vec<Value>) {
        room.clone_from(&self.key);
        self.open = Open::One(room);
        self.start_states();
        // A key's slot may be the input's own, which expects to find it as it left it.
        self.cx.restore(&self.key_slots, &self.key);
    }

    /// Emits the open group, and opens that of the row in the frame.
    async fn move_on(&mut self) -> Result<()> {
        let room = self.emit().await?;
        self.open_one(room);
        Ok(())
    }

    /// The group of the row in the frame, if that is open or can be opened beside the others.
    #[inline]
    fn find(&mut self) -> Result<Option<usize>> {
        Ok(match &mut self.open {
            Open::None => None,
            Open::One(key) => meter::run(|| *key == self.key)?.then_some(0),
            Open::Hashed(keys) => {
                match keys.meet(self.cx, &self.key, STATE_SIZE * self.calls.len())? {
                    Sighting::First(group) => {
                        self.start_states();
                        Some(group)
                    }
                    Sighting::Again(group) => Some(group),
                    Sighting::NoRoom => None,
                }
            }
        })
    }

    #[inline]
    fn update_now(&mut self, group: usize) -> Result<()> {
        let mut each = self.calls.iter().zip(&mut self.states[group * self.calls.len()..]);
        each.try_for_each(|((_, call), state)| state.update_now(self.cx, call, &mut self.scratch))
    }

    #[inline]
    async fn update(&mut self, group: usize) -> Result<()> {
        if self.are_plain {
            return self.update_now(group);
        }
        for ((_, call), state) in
            self.calls.iter().zip(&mut self.states[group * self.calls.len()..])
        {
            state.update(self.cx, call, &mut self.scratch).await?;
        }
        Ok(())
    }

    /// Emits and closes the open groups. Gives a vector that can be used again.
    async fn emit(&mut self) -> Result<Vec<Value>> {
        let (cx, mut states) = (self.cx, self.states.drain(..));
        let mut emit_one = async |key: &[Value]| {
            cx.restore(&self.key_slots, key);
            for ((slot, call), state) in self.calls.iter().zip(&mut states) {
                cx.set(*slot, state.finish(cx, call).await?);
            }
            cx.emit().await
        };
        match std::mem::replace(&mut self.open, Open::None) {
            Open::None => {}
            Open::One(key) => return emit_one(&key).await.and(Ok(key)),
            Open::Hashed(keys) => {
                for group in 0..keys.rows.len() {
                    emit_one(keys.rows.get(group)).await?;
                }
            }
        }
        Ok(Vec::new())
    }

    /// Each of the rows has its key, and then the values of `slots`.
    async fn take_sorted(&mut self, sorter: Sorter<'_>, slots: &[Slot]) -> Result<()> {
        let env = self.cx.run.env;
        let (mut sorted, mut last) = (sorter.finish(env).await?, LastKey::default());
        while sorted.next(env).await? {
            let is_new = last.changes_to(sorted.key());
            let (key, rest) = sorted.row()?.split_at_mut(self.key_slots.len());
            if is_new {
                key.clone_into(&mut self.key);
                self.move_on().await?;
            }
            // Equal keys may differ, as 1.0 and 1.00 do, and a call may read the row's own.
            self.cx.move_in(&self.key_slots, key);
            self.cx.move_in(slots, rest);
            self.update(0).await?;
            self.cx.step().await?;
        }
        self.emit().await.map(drop)
    }
}

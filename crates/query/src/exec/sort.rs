//! A stable sort in short runs, which are merged as they are read, so that no single step keeps
//! the worker from its other tasks for long.

use std::cmp::{Ordering, Reverse};
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use baton_values::meter::metered;
use baton_values::{LikeRecords, Result, SortOrder, SqlError, Value};

use super::chunks::Chunks;
use super::memory::row_size;
use super::{Cx, Reservation};
use crate::plan::{Node, SortKey, has_null, make_set, sort_set};

const RUN_ROWS: usize = 4096;
const RUN_KEY_BYTES: usize = 2 << 20;
const SET_RUN_BYTES: usize = 1 << 20;

/// A row's sort keys, followed by whatever goes with them.
pub(super) type Row = Box<[Value]>;

fn compare(orders: &[SortOrder], a: &[Value], b: &[Value]) -> Ordering {
    let mut columns = orders.iter().zip(a.iter().zip(b)).map(|(order, (a, b))| order.compare(a, b));
    columns.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

pub(super) struct Sorter<'o> {
    orders: &'o [SortOrder],
    runs: Chunks<std::vec::IntoIter<Row>>,
    open: Vec<Row>,
    /// The size of the open run's keys.
    key_bytes: usize,
    like: LikeRecords,
}

impl<'o> Sorter<'o> {
    pub fn new(orders: &'o [SortOrder]) -> Self {
        Self {
            orders,
            runs: Chunks::default(),
            open: Vec::new(),
            key_bytes: 0,
            like: LikeRecords::default(),
        }
    }

    pub fn push(&mut self, row: Row) -> Result<()> {
        self.like.add(&row[..self.orders.len()])?;
        self.key_bytes += row[..self.orders.len()].iter().map(Value::memory_size).sum::<usize>();
        self.open.push(row);
        let is_full = self.open.len() == RUN_ROWS || self.key_bytes >= RUN_KEY_BYTES;
        if is_full { self.close_run() } else { Ok(()) }
    }

    fn close_run(&mut self) -> Result<()> {
        metered(|| {
            self.open.sort_by(|a, b| compare(self.orders, a, b));
            self.runs.push(std::mem::take(&mut self.open).into_iter());
            self.key_bytes = 0;
            Ok(())
        })
    }

    pub fn finish(mut self) -> Result<impl Iterator<Item = Row>> {
        self.close_run()?;
        let Self { orders, mut runs, .. } = self;
        let heads = runs.iter_mut().enumerate();
        let heads = heads
            .filter_map(|(rank, run)| Some(Reverse(Ranked { row: run.next()?, rank, orders })));
        let mut heads = metered(|| Ok::<BinaryHeap<_>, SqlError>(heads.collect()))?;
        Ok(std::iter::from_fn(move || {
            let mut first = heads.peek_mut()?;
            Some(match runs[first.0.rank].next() {
                Some(next) => std::mem::replace(&mut first.0.row, next),
                None => PeekMut::pop(first).0.row,
            })
        }))
    }
}

/// A row in a heap. Of equal rows, the one of lower rank comes first.
struct Ranked<'o> {
    row: Row,
    rank: usize,
    orders: &'o [SortOrder],
}

impl Ord for Ranked<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        compare(self.orders, &self.row, &other.row).then(self.rank.cmp(&other.rank))
    }
}

impl PartialOrd for Ranked<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Ranked<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Ranked<'_> {}

impl<'a> Cx<'a> {
    /// If few rows are `wanted`, only the best so far are kept.
    pub(super) async fn sort(
        self,
        input: &'a Node,
        keys: &'a [SortKey],
        wanted: Option<usize>,
    ) -> Result<()> {
        let (slots, orders) =
            (input.row_slots(), keys.iter().map(|key| key.order).collect::<Vec<_>>());
        let (mut sorter, mut memory) = (Sorter::new(&orders), Reservation::default());
        let (mut best, wanted) =
            (BinaryHeap::<Ranked>::new(), wanted.filter(|rows| *rows <= 16 * RUN_ROWS));
        let (mut rows, mut row, mut rank) = (self.open(input), Vec::new(), 0);
        while rows.next().await? {
            row.clear();
            self.eval_all(keys.iter().map(|key| &key.expr), &mut row).await?;
            if wanted.is_some() {
                sorter.like.add(&row)?;
            }
            if wanted == Some(best.len()) {
                if best.peek().is_none_or(|worst| compare(&orders, &row, &worst.row).is_ge()) {
                    continue;
                }
                memory.shrink(best.pop().map_or(0, |worst| row_size(&worst.row)));
            }
            self.save(&slots, &mut row);
            self.reserve(&mut memory, row_size(&row))?;
            let row = row.drain(..).collect();
            rank += 1;
            match wanted {
                Some(_) => best.push(Ranked { row, rank, orders: &orders }),
                None => sorter.push(row)?,
            }
        }
        let mut sorted = Vec::new();
        while let Some(worst) = best.pop() {
            sorted.push(worst.row);
            self.step().await?;
        }
        for row in sorted.into_iter().rev().chain(sorter.finish()?) {
            self.load(slots.iter().copied(), row.into_iter().skip(keys.len()));
            self.emit().await?;
        }
        Ok(())
    }
}

impl Cx<'_> {
    /// Gives what [`make_set`] would, but in short steps.
    pub(super) async fn make_set(self, mut items: Vec<Value>, rows: bool) -> Result<Value> {
        let mut runs = Vec::new();
        while !items.is_empty() {
            let mut bytes = 0;
            let start = items.iter().rposition(|item| {
                bytes += item.memory_size();
                bytes >= SET_RUN_BYTES
            });
            if start.is_none() && runs.is_empty() {
                break;
            }
            let run = items.split_off(start.unwrap_or(0));
            runs.push(metered(|| Result::<_>::Ok(sort_set(run, rows).into_iter()))?);
            self.end_turn().await?;
        }
        if runs.is_empty() {
            return metered(|| Ok(make_set(items, rows)));
        }
        let count = runs.len();
        let mut head_of =
            |run: usize| runs[run].next().map(|item| Reverse((has_null(&item, rows), item, run)));
        let mut heads = BinaryHeap::new();
        for head in (0..count).filter_map(&mut head_of) {
            heads.push(head);
            self.step().await?;
        }
        while let Some(Reverse((_, item, run))) = heads.pop() {
            heads.extend(head_of(run));
            if items.last() != Some(&item) {
                items.push(item);
            }
            self.step().await?;
        }
        Ok(Value::array(items))
    }
}

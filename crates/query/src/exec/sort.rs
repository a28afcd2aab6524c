//! A stable sort in short runs, which are merged as they are read, so that no single step keeps
//! the worker from its other tasks for long.

use std::cmp::{Ordering, Reverse};
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use baton_values::{Result, SortOrder, Value};

use super::chunks::Chunks;
use super::memory::row_size;
use super::{Cx, Reservation};
use crate::plan::{Node, SortKey};

const RUN_ROWS: usize = 4096;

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
}

impl<'o> Sorter<'o> {
    pub fn new(orders: &'o [SortOrder]) -> Self {
        Self { orders, runs: Chunks::default(), open: Vec::new() }
    }

    pub fn push(&mut self, row: Row) {
        self.open.push(row);
        if self.open.len() == RUN_ROWS {
            self.close_run();
        }
    }

    fn close_run(&mut self) {
        self.open.sort_by(|a, b| compare(self.orders, a, b));
        self.runs.push(std::mem::take(&mut self.open).into_iter());
    }

    pub fn finish(mut self) -> impl Iterator<Item = Row> {
        self.close_run();
        let Self { orders, mut runs, .. } = self;
        let heads = runs.iter_mut().enumerate();
        let mut heads: BinaryHeap<_> = heads
            .filter_map(|(rank, run)| Some(Reverse(Ranked { row: run.next()?, rank, orders })))
            .collect();
        std::iter::from_fn(move || {
            let mut first = heads.peek_mut()?;
            Some(match runs[first.0.rank].next() {
                Some(next) => std::mem::replace(&mut first.0.row, next),
                None => PeekMut::pop(first).0.row,
            })
        })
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
                None => sorter.push(row),
            }
        }
        for row in best.into_sorted_vec().into_iter().map(|best| best.row).chain(sorter.finish()) {
            self.load(slots.iter().copied(), row.into_iter().skip(keys.len()));
            self.emit().await?;
        }
        Ok(())
    }
}

//! ORDER BY, and the sorted sets of `IN`.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

use baton_spill::{Sorter, row_size};
use baton_values::meter::metered;
use baton_values::{LikeRecords, Result, SortOrder, Value, meter};

use super::relay::Stream;
use super::{Cx, Reservation};
use crate::plan::{Node, Slot, SortKey, has_null, make_set, sort_set};

/// With a `LIMIT` of up to this many rows, only the best so far are kept.
const FEW_ROWS: usize = 1 << 16;
/// A batch has at least this many rows, however often the presorted keys change.
const LEAST_BATCH: usize = 32;
const SET_RUN_BYTES: usize = 1 << 20;

/// A row's sort keys, followed by whatever goes with them.
type Row = Box<[Value]>;

fn compare(orders: &[SortOrder], a: &[Value], b: &[Value]) -> Ordering {
    let mut columns = orders.iter().zip(a.iter().zip(b)).map(|(order, (a, b))| order.compare(a, b));
    columns.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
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
    pub(super) async fn sort(
        self,
        input: &'a Node,
        keys: &'a [SortKey],
        wanted: Option<usize>,
    ) -> Result<()> {
        let (slots, orders) = (input.row_slots(), Vec::from_iter(keys.iter().map(|key| key.order)));
        let (mut rows, mut sorter, mut key) = (self.open(input), Sorter::new(&orders), Vec::new());
        if let Some(wanted) = wanted.filter(|rows| *rows <= FEW_ROWS) {
            let (best, are_all) = self.best_rows(&mut rows, keys, &orders, &slots, wanted).await?;
            for mut row in best.into_iter().rev() {
                let (key, rest) = row.split_at_mut(keys.len());
                if are_all {
                    self.move_in(&slots, rest);
                    self.emit().await?;
                } else {
                    self.sort_row(&mut sorter, key, (rest, &[])).await?;
                    self.step().await?;
                }
            }
            if are_all {
                return Ok(());
            }
        }
        while rows.next().await? {
            key.clear();
            self.eval_all(keys.iter().map(|key| &key.expr), &mut key).await?;
            self.sort_row(&mut sorter, &key, (&[], &slots)).await?;
        }
        self.emit_sorted(sorter, &slots).await
    }

    /// For an input that comes in the order of the first keys. A batch ends only where those change.
    pub(super) async fn sort_in_batches(
        self,
        input: &'a Node,
        keys: &'a [SortKey],
        presorted: usize,
    ) -> Result<()> {
        let (slots, orders) = (input.row_slots(), Vec::from_iter(keys.iter().map(|key| key.order)));
        let (mut rows, mut sorter, mut count) = (self.open(input), Sorter::new(&orders), 0);
        let (mut key, mut last, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
        while rows.next().await? {
            key.clear();
            self.eval_all(keys.iter().map(|key| &key.expr), &mut key).await?;
            let has_changed = || compare(&orders[..presorted], &last, &key).is_ne();
            if count >= LEAST_BATCH && meter::run(has_changed)? {
                // The input goes on from this row, and may read its slots again.
                waiting.clear();
                self.save(&slots, &mut waiting);
                self.emit_sorted(std::mem::replace(&mut sorter, Sorter::new(&orders)), &slots)
                    .await?;
                self.move_in(&slots, &mut waiting);
                count = 0;
            }
            self.sort_row(&mut sorter, &key, (&[], &slots)).await?;
            count += 1;
            std::mem::swap(&mut key, &mut last);
        }
        self.emit_sorted(sorter, &slots).await
    }

    /// Reads rows while the `wanted` best of them fit in memory. Gives those, the best last, and says
    /// whether it has read all.
    async fn best_rows(
        self,
        rows: &mut Stream<'_>,
        keys: &'a [SortKey],
        orders: &[SortOrder],
        slots: &[Slot],
        wanted: usize,
    ) -> Result<(Vec<Row>, bool)> {
        let (mut best, mut like) = (BinaryHeap::<Ranked>::new(), LikeRecords::default());
        let (mut memory, mut fits, mut row, mut rank) = (Reservation::default(), true, vec![], 0);
        while fits && rows.next().await? {
            row.clear();
            self.eval_all(keys.iter().map(|key| &key.expr), &mut row).await?;
            like.add(&row)?;
            if best.len() == wanted {
                let is_beaten = |worst: &Ranked| compare(orders, &row, &worst.row).is_lt();
                let worst = meter::run(|| best.peek().is_some_and(is_beaten).then(|| best.pop()))?;
                let Some(worst) = worst.flatten() else { continue };
                memory.shrink(row_size(&worst.row));
            }
            self.save(slots, &mut row);
            fits = memory.fits(self.run.env.memory(), row_size(&row));
            rank += 1;
            meter::run(|| best.push(Ranked { row: row.drain(..).collect(), rank, orders }))?;
        }
        let mut sorted = Vec::new();
        while let Some(worst) = meter::run(|| best.pop())? {
            sorted.push(worst.row);
            self.step().await?;
        }
        Ok((sorted, fits))
    }

    pub(super) async fn emit_sorted(self, sorter: Sorter<'_>, slots: &[Slot]) -> Result<()> {
        let mut sorted = sorter.finish(self.run.env).await?;
        while sorted.next(self.run.env).await? {
            self.move_in(slots, sorted.row()?);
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

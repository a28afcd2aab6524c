//! Reads a table, whole or by the ranges of an index.
//!
//! Handing a row to another operator costs more than reading it. So a filter or an aggregate that
//! never waits gives the scan a [`Sieve`], and the rows that it uses up go no further.

use std::ops::Bound;

use baton_catalog::{self as catalog, KeyRange, RowKey, Rows, Wanted};
use baton_transactions::{Direction, Sight};
use baton_values::{Result, Value, check_key, meter};
use futures::FutureExt;
use smallvec::SmallVec;

use super::Cx;
use super::partitions::Chosen;
use super::relay::Stream;
use super::usage::Reading;
use crate::plan::{Expr, IndexPath, KeyLimit, KeyMatch, Node, Operator, Scan};

/// Is called with each row in the scan's slots, and says whether to emit it.
pub(super) trait Sieve: FnMut() -> Result<bool> {}
impl<F: FnMut() -> Result<bool>> Sieve for F {}

pub(super) fn wanted_columns(scan: &Scan) -> impl Iterator<Item = usize> {
    (0..scan.row.table.columns.len()).filter(|column| scan.wanted[*column])
}

pub(super) fn direction(scan: &Scan) -> Direction {
    let is_backward = scan.path.as_ref().is_some_and(|path| path.backward);
    if is_backward { Direction::Backward } else { Direction::Forward }
}

impl<'a> Cx<'a> {
    /// The key that a scan by key names. No row has one with a NULL in it.
    pub(super) async fn named_key(self, scan: &'a Scan) -> Result<Option<RowKey>> {
        let mut values = SmallVec::<[Value; 2]>::new();
        for part in scan.path.iter().flat_map(|path| &path.equal) {
            let KeyMatch::Equal(value) = part else { unreachable!("the scan is by key") };
            values.push(self.eval(value).await?);
        }
        check_key(&values)?;
        let rows = Rows::new(&scan.row.table, self.statement());
        Ok((!values.iter().any(Value::is_null)).then(|| rows.key(&values)))
    }

    pub(super) async fn look_up(self, scan: &'a Scan) -> Result<()> {
        let Some(key) = self.named_key(scan).await? else { return Ok(()) };
        let rows = Rows::new(&scan.row.table, self.statement());
        let is_held = || self.statement().transaction().holds_row(scan.row.table.tree, &key);
        let is_latest = self.run.is_for_one_row && is_held()
            || baton_host::planted!("rule-20-any-row-read-without-snapshot");
        let sight = if is_latest { Sight::Latest } else { Sight::Snapshot };
        let mut reading = Reading::new(self, scan);
        let Some(mut row) = rows.get(&key, sight, wanted_columns(scan).collect()).await? else {
            return Ok(());
        };
        reading.count_row();
        self.learn_labels(&scan.row.table, &row).await?;
        self.take_row(scan, wanted_columns(scan), &mut row, &key);
        self.emit().await
    }

    pub(super) fn take_row(
        self,
        scan: &Scan,
        columns: impl Iterator<Item = usize>,
        row: &mut [Value],
        key: &[u8],
    ) {
        let mut frame = self.run.frame.borrow_mut();
        let slots = &mut frame[scan.row.first.0..];
        columns.for_each(|column| std::mem::swap(&mut slots[column], &mut row[column]));
        if scan.wanted[row.len()] {
            slots[row.len()] = key.into();
        }
    }

    /// The scan and the conditions on its rows, if `node` is no more than that and none of them waits.
    pub(super) fn as_sifted_scan(self, node: &'a Node) -> Option<(&'a Scan, &'a [Expr])> {
        let (input, conditions) = match &node.operator {
            Operator::Filter(conditions) => (&node.inputs[0], &conditions[..]),
            _ => (node, &[][..]),
        };
        let Operator::Scan(scan) = &input.operator else { return None };
        let is_apart = scan.is_by_key() || self.run.measurements.is_some();
        (!is_apart && !conditions.iter().any(Expr::may_wait)).then_some((scan, conditions))
    }

    /// Starts what [`Self::as_sifted_scan`] found, with `sieve` for the rows that meet the conditions.
    pub(super) fn open_sifted<'s>(
        self,
        (scan, conditions): (&'a Scan, &'a [Expr]),
        mut sieve: impl Sieve + 's,
    ) -> Stream<'s>
    where
        'a: 's,
    {
        let sieve = move || Ok(self.holds_now(conditions)? && sieve()?);
        Stream::new(self.scan(scan, None, sieve).boxed_local(), &self.run.relay)
    }

    pub(super) async fn scan(
        self,
        scan: &'a Scan,
        expected: Option<usize>,
        mut sieve: impl Sieve,
    ) -> Result<()> {
        if wanted_columns(scan)
            .any(|at| super::labels::may_have_labels(scan.row.table.columns[at].ty))
        {
            Box::pin(self.learn_snapshots_labels()).await?;
        }
        let chosen = match &scan.partitions {
            Some(partitions) => Box::pin(self.prune(scan, partitions)).await?,
            None => Chosen::default(),
        };
        let Some(path) = &scan.path else {
            return self.read(scan, &chosen, None, expected, &mut sieve).await;
        };
        if !path.probes.is_empty() {
            return Box::pin(self.search(scan, path, expected, &mut sieve)).await;
        }
        let (Some(choices), Some(low), Some(high)) = (
            self.choices(scan, path).await?,
            self.tightest(&path.lower, true).await?,
            self.tightest(&path.upper, false).await?,
        ) else {
            return Ok(());
        };
        for limit in [&low, &high] {
            if let Bound::Included(value) | Bound::Excluded(value) = limit {
                check_key([value])?;
            }
        }
        // Counts through the combinations, with the last part moving fastest.
        let mut picked = vec![0; choices.len()];
        loop {
            let prefix: Vec<_> =
                choices.iter().zip(&picked).map(|(values, at)| values[*at].clone()).collect();
            check_key(&prefix)?;
            let range = KeyRange {
                index: path.index,
                prefix: &prefix,
                low: low.as_ref(),
                high: high.as_ref(),
            };
            self.read(scan, &chosen, Some(range), expected, &mut sieve).await?;
            let Some(part) =
                (0..picked.len()).rfind(|part| picked[*part] + 1 < choices[*part].len())
            else {
                return Ok(());
            };
            picked[part] += 1;
            picked[part + 1..].fill(0);
            self.step().await?;
        }
    }

    /// The values of each leading part, in the order of the scan. `None` if a part has none.
    async fn choices(self, scan: &Scan, path: &'a IndexPath) -> Result<Option<Vec<Vec<Value>>>> {
        let mut choices = Vec::with_capacity(path.equal.len());
        for (wanted, part) in path.equal.iter().zip(&scan.row.table.indexes[path.index].parts) {
            let mut values = self.matching(wanted).await?;
            if values.is_empty() {
                return Ok(None);
            }
            if part.order.descending != path.backward {
                values.reverse();
            }
            choices.push(values);
        }
        Ok(Some(choices))
    }

    /// The values that match, in rising order.
    pub(super) async fn matching(self, wanted: &'a KeyMatch) -> Result<Vec<Value>> {
        let mut values = match wanted {
            KeyMatch::Null => return Ok(vec![Value::Null]),
            KeyMatch::Equal(value) => vec![self.eval(value).await?],
            KeyMatch::AnyOf(array) => match self.eval(array).await? {
                Value::Array(array) => array.items.clone(),
                _ => Vec::new(),
            },
        };
        values.retain(|value| !value.is_null());
        meter::run(|| {
            values.sort_unstable();
            values.dedup();
            values
        })
    }

    /// `None` if a limit is NULL, which no value is within.
    pub(super) async fn tightest(
        self,
        limits: &'a [KeyLimit],
        is_lower: bool,
    ) -> Result<Option<Bound<Value>>> {
        let mut tightest = Bound::Unbounded;
        for limit in limits {
            let value = self.eval(&limit.value).await?;
            let is_tighter = match &tightest {
                _ if value.is_null() => return Ok(None),
                Bound::Unbounded => true,
                Bound::Included(old) | Bound::Excluded(old) if value == *old => !limit.inclusive,
                Bound::Included(old) | Bound::Excluded(old) => (value > *old) == is_lower,
            };
            if is_tighter {
                tightest =
                    if limit.inclusive { Bound::Included(value) } else { Bound::Excluded(value) };
            }
        }
        Ok(Some(tightest))
    }

    async fn read(
        self,
        scan: &Scan,
        chosen: &Chosen,
        range: Option<KeyRange<'_>>,
        expected: Option<usize>,
        sieve: &mut impl Sieve,
    ) -> Result<()> {
        if let Some(all) = &scan.partitions {
            return Box::pin(self.read_partitions((scan, all), chosen, range, expected, sieve))
                .await;
        }
        let direction = direction(scan);
        let (table, columns) =
            (&scan.row.table, wanted_columns(scan).collect::<SmallVec<[_; 8]>>());
        let wanted: Wanted = columns.iter().copied().collect();
        let mut rows =
            catalog::Scan::new(table, self.statement(), range, direction, Sight::Snapshot, wanted);
        if let Some(expected) = expected {
            rows.expect_rows(expected);
        }
        let mut reading = Reading::new(self, scan);
        let mut row = vec![Value::Null; table.columns.len()];
        loop {
            if !self.take_row_at_hand(scan, &mut rows)? {
                if !rows.next_into(&mut row).await? {
                    return Ok(());
                }
                self.take_row(scan, columns.iter().copied(), &mut row, rows.key());
            }
            reading.count_row();
            if sieve()? {
                self.emit().await?;
            } else if self.is_turn_over() {
                self.end_turn().await?;
            }
        }
    }

    #[inline]
    fn take_row_at_hand(self, scan: &Scan, rows: &mut catalog::Scan) -> Result<bool> {
        let (mut frame, width) = (self.run.frame.borrow_mut(), scan.row.table.columns.len());
        let slots = &mut frame[scan.row.first.0..];
        let Some(key) = rows.next_at_hand(&mut slots[..width])? else { return Ok(false) };
        if scan.wanted[width] {
            slots[width] = key.into();
        }
        Ok(true)
    }
}

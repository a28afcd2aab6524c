//! Window functions: sorts the rows, and computes each call over one partition at a time.

use std::ops::Range;

use baton_values::{Numeric, Result, SortOrder, SqlError, Value, sql_error};

use super::memory::row_size;
use super::moving::Moving;
use super::sort::{Row, Sorter};
use super::{Cx, Reservation};
use crate::plan::{FrameEdge, FrameOffset, Node, Slot, Window, WindowCall, WindowFunction};

struct Partition<'w> {
    /// The partition's keys, the order's, and then the values of `slots`.
    rows: Vec<Row>,
    slots: &'w [Slot],
    order: Option<SortOrder>,
    /// Where each group of rows that are equal in the order starts, and last where they all end.
    starts: Vec<usize>,
}

impl Partition<'_> {
    fn group_of(&self, row: usize) -> usize {
        self.starts.partition_point(|start| *start <= row) - 1
    }
}

/// A [`FrameEdge`] with its values computed.
enum Edge {
    Unbounded,
    Rows(i64),
    Groups(i64),
    Range { edges: Vec<Value>, keys: Vec<Value> },
}

impl Edge {
    /// The position of the frame's first row or, for its end, of the first row beyond.
    fn position(&self, partition: &Partition, row: usize, is_end: bool) -> usize {
        let moved = |from: usize, by: i64, most: usize| {
            (from as i64 + i64::from(is_end)).saturating_add(by).clamp(0, most as i64) as usize
        };
        let (rows, starts) = (partition.rows.len(), &partition.starts);
        match self {
            Edge::Unbounded => usize::from(is_end) * rows,
            Edge::Rows(offset) => moved(row, *offset, rows),
            Edge::Groups(offset) => {
                starts[moved(partition.group_of(row), *offset, starts.len() - 1)]
            }
            Edge::Range { edges, keys } => {
                let order = partition.order.expect("RANGE with an offset has a sort key");
                keys.partition_point(|key| {
                    let ordering = order.compare(key, &edges[row]);
                    ordering.is_lt() || is_end && ordering.is_eq()
                })
            }
        }
    }
}

impl<'a> Cx<'a> {
    pub(super) async fn window(self, input: &'a Node, window: &'a Window) -> Result<()> {
        let split = window.partition.len();
        let orders = std::iter::repeat_n(SortOrder::ASCENDING, split);
        let orders: Vec<_> = orders.chain(window.order.iter().map(|key| key.order)).collect();
        let (slots, mut sorter, mut memory) =
            (input.row_slots(), Sorter::new(&orders), Reservation::default());
        let (mut rows, mut row) = (self.open(input), Vec::new());
        while rows.next().await? {
            self.eval_all(
                window.partition.iter().chain(window.order.iter().map(|key| &key.expr)),
                &mut row,
            )
            .await?;
            self.save(&slots, &mut row);
            self.reserve(&mut memory, row_size(&row))?;
            sorter.push(row.drain(..).collect())?;
        }
        let mut sorted = sorter.finish()?.peekable();
        while let Some(first) = sorted.next() {
            let order = window.order.first().map(|key| key.order);
            let mut partition =
                Partition { rows: vec![first], slots: &slots, order, starts: vec![0] };
            while let Some(row) = sorted.next_if(|row| row[..split] == partition.rows[0][..split]) {
                let at = partition.rows.len();
                if row[split..orders.len()] != partition.rows[at - 1][split..orders.len()] {
                    partition.starts.push(at);
                }
                partition.rows.push(row);
                self.step().await?;
            }
            partition.starts.push(partition.rows.len());
            let (mut results, mut scratch) = (Vec::new(), Reservation::default());
            for (_, call) in &window.calls {
                results.push(self.window_call(call, &partition, &mut scratch).await?.into_iter());
            }
            for row in 0..partition.rows.len() {
                self.visit(&partition, row);
                let values = results.iter_mut().filter_map(Iterator::next);
                self.load(window.calls.iter().map(|(slot, _)| *slot), values);
                self.emit().await?;
            }
        }
        Ok(())
    }

    fn visit(self, partition: &Partition, row: usize) {
        let row = &partition.rows[row];
        self.restore(partition.slots, &row[row.len() - partition.slots.len()..]);
    }

    async fn offset(self, offset: Option<&'a FrameOffset>) -> Result<i64> {
        let Some(FrameOffset { count, following }) = offset else { return Ok(0) };
        match self.eval(count).await? {
            Value::Int(count @ 0..) => Ok(if *following { count } else { -count }),
            invalid => Err(invalid_offset(&invalid)),
        }
    }

    async fn edge(
        self,
        (edge, is_end): (&'a FrameEdge, bool),
        partition: &Partition<'_>,
        memory: &mut Reservation,
    ) -> Result<Edge> {
        Ok(match edge {
            FrameEdge::Unbounded => Edge::Unbounded,
            FrameEdge::Rows(offset) => Edge::Rows(self.offset(offset.as_ref()).await?),
            FrameEdge::Groups(offset) => Edge::Groups(self.offset(offset.as_ref()).await?),
            FrameEdge::Range { is_valid, edge, key } => {
                let is_valid = self.eval(is_valid).await?;
                if !is_valid.is_true() {
                    return Err(invalid_offset(&is_valid));
                }
                let (mut edges, mut keys) = (Vec::new(), Vec::new());
                for row in 0..partition.rows.len() {
                    self.visit(partition, row);
                    keys.push(self.eval(key).await?);
                    let is_upper = is_end != partition.order.is_some_and(|order| order.descending);
                    edges.push(settle_infinities(self.eval(edge).await?, &keys[row], is_upper));
                    self.reserve(memory, row_size(&keys[row..]))?;
                    self.step().await?;
                }
                Edge::Range { edges, keys }
            }
        })
    }

    /// The call's value for each row of the partition.
    async fn window_call(
        self,
        call: &'a WindowCall,
        partition: &Partition<'_>,
        memory: &mut Reservation,
    ) -> Result<Vec<Value>> {
        let (rows, width) = (partition.rows.len(), call.args.len());
        let (mut args, mut passes) = (Vec::new(), Vec::new());
        for row in 0..rows {
            self.visit(partition, row);
            passes.push(self.holds(call.filter.as_slice()).await?);
            if passes[row] {
                self.eval_all(&call.args, &mut args).await?;
            }
            args.resize((row + 1) * width, Value::Null);
            self.reserve(memory, args[row * width..].iter().map(Value::memory_size).sum())?;
            self.step().await?;
        }
        let start = self.edge((&call.start, false), partition, memory).await?;
        let end = self.edge((&call.end, true), partition, memory).await?;
        let mut results = Vec::<Value>::with_capacity(rows);
        let mut moving = None;
        for row in 0..rows {
            let first = start.position(partition, row, false);
            let frame = first..end.position(partition, row, true).max(first);
            let value = match &call.function {
                WindowFunction::Aggregate(function) => {
                    let input = |at: usize| passes[at].then(|| &args[at * width..][..width]);
                    let moving = moving.get_or_insert_with(|| Moving::new(function));
                    moving.over(self, frame, input).await?
                }
                function => positional(function, partition, row, frame, |row| {
                    &args[row * width..][..width]
                })?,
            };
            self.reserve(memory, value.memory_size())?;
            results.push(value);
            self.step().await?;
        }
        Ok(results)
    }
}

/// An infinite key, moved back by an infinite offset, is no number. Such an edge excludes no number.
fn settle_infinities(edge: Value, key: &Value, is_upper: bool) -> Value {
    match (&edge, key) {
        (Value::Float(edge), Value::Float(key)) if edge.is_nan() && !key.is_nan() => {
            Value::Float(if is_upper { f64::INFINITY } else { f64::NEG_INFINITY })
        }
        (Value::Numeric(edge), Value::Numeric(key)) if edge.is_nan() && !key.is_nan() => {
            if is_upper { Numeric::INFINITY } else { Numeric::NEGATIVE_INFINITY }.into()
        }
        _ => edge,
    }
}

fn invalid_offset(offset: &Value) -> SqlError {
    match offset {
        Value::Null => sql_error!(NULL_VALUE_NOT_ALLOWED, "frame offset must not be null"),
        _ => sql_error!(INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative"),
    }
}

/// A function that looks only at positions, and at the arguments that `args` gives for a row.
fn positional<'v>(
    function: &WindowFunction,
    partition: &Partition,
    row: usize,
    mut frame: Range<usize>,
    args: impl Fn(usize) -> &'v [Value],
) -> Result<Value> {
    use WindowFunction::*;
    let (rows, group) = (partition.rows.len(), partition.group_of(row));
    let number = |position: usize| Value::Int(position as i64 + 1);
    let value_at = |row: Option<usize>| row.map_or(Value::Null, |row| args(row)[0].clone());
    let count = match if *function == Ntile { args(0).first() } else { args(row).get(1) } {
        Some(Value::Null) => return Ok(Value::Null),
        count => count.map_or(1, Value::as_int),
    };
    Ok(match function {
        RowNumber => number(row),
        Rank => number(partition.starts[group]),
        DenseRank => number(group),
        PercentRank => Value::Float(partition.starts[group] as f64 / (rows - 1).max(1) as f64),
        CumeDist => Value::Float(partition.starts[group + 1] as f64 / rows as f64),
        Ntile if count < 1 => {
            return Err(sql_error!(
                INVALID_ARGUMENT_FOR_NTILE,
                "argument of ntile must be greater than zero"
            ));
        }
        Ntile => {
            let (size, larger) = (rows / count as usize, rows % count as usize);
            number(if row < larger * (size + 1) { row / (size + 1) } else { (row - larger) / size })
        }
        Lag | Lead => {
            let other = usize::try_from(row as i64 + if *function == Lag { -count } else { count });
            match other.ok().filter(|other| *other < rows) {
                None => args(row).get(2).cloned().unwrap_or_default(),
                other => value_at(other),
            }
        }
        NthValue if count < 1 => {
            return Err(sql_error!(
                INVALID_ARGUMENT_FOR_NTH_VALUE,
                "argument of nth_value must be greater than zero"
            ));
        }
        FirstValue | NthValue => value_at(frame.nth(count as usize - 1)),
        LastValue => value_at(frame.next_back()),
        Aggregate(_) => unreachable!("an aggregate is not positional"),
    })
}

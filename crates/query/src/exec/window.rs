//! Window functions: sorts the rows, and goes through one partition at a time.

use std::ops::Range;

use baton_spill::{Bookmark, LastKey, Sorter};
use baton_values::{Result, SortOrder, Value, encode_key, meter, sql_error};

use super::Cx;
use super::frame::{Edge, Partition, Position};
use super::moving::{Arguments, Moving};
use crate::plan::{Node, Slot, Window, WindowCall, WindowFunction};

/// One call, on its way through the partitions.
struct Running<'a> {
    slot: Slot,
    call: &'a WindowCall,
    arguments: Arguments,
    start: Edge<'a>,
    end: Edge<'a>,
    moving: Option<Moving<'a>>,
    /// For the other row whose value it gives.
    mark: Bookmark,
    /// The argument of `ntile` in the partition's first row.
    tiles: Value,
}

/// What a function that is no aggregate gives.
enum Answer {
    Value(Value),
    /// Its first argument in this row.
    ArgumentOf(usize),
}

impl<'a> Cx<'a> {
    pub(super) async fn window(self, input: &'a Node, window: &'a Window) -> Result<()> {
        let (env, split, slots) = (self.run.env, window.partition.len(), input.row_slots());
        let orders = std::iter::repeat_n(SortOrder::ASCENDING, split);
        let orders: Vec<_> = orders.chain(window.order.iter().map(|key| key.order)).collect();
        let (mut rows, mut sorter) = (self.open(input), Sorter::new(&orders));
        let (mut row, mut encoded) = (Vec::new(), Vec::new());
        while rows.next().await? {
            row.clear();
            let order = window.order.iter().map(|key| &key.expr);
            self.eval_all(window.partition.iter().chain(order), &mut row).await?;
            baton_values::check_row(&row)?;
            let length_of = |value| {
                encoded.clear();
                encode_key(value, SortOrder::ASCENDING, &mut encoded);
                meter::spend_bytes(encoded.len());
                encoded.len() as i64
            };
            // Each row says how much of its key is that of its partition.
            let length = meter::run(|| row[..split].iter().map(length_of).sum())?;
            self.sort_row(&mut sorter, &row, (&[Value::Int(length)], &slots)).await?;
        }
        if sorter.count() == 0 {
            return Ok(());
        }
        let (mut calls, order) = (Vec::new(), orders.get(split).copied().unwrap_or_default());
        for (slot, call) in &window.calls {
            let start = Edge::new(self, &call.start, order, false).await?;
            let end = Edge::new(self, &call.end, order, true).await?;
            let (arguments, moving, mark, tiles) = Default::default();
            calls.push(Running { slot: *slot, call, arguments, start, end, moving, mark, tiles });
        }
        let (mut sorted, mut partition) = (sorter.finish(env).await?, Partition::default());
        let (mut partition_key, mut whole_key) = (LastKey::default(), LastKey::default());
        while sorted.next(env).await? {
            let (length, values) = sorted.row()?.split_first_mut().expect("it has its length");
            let length = length.as_int() as usize;
            row.clear();
            row.extend(values.iter_mut().map(std::mem::take));
            if partition_key.changes_to(&sorted.key()[..length]) {
                self.emit_partition(&mut partition, &slots, &mut calls).await?;
            }
            if whole_key.changes_to(sorted.key()) {
                partition.starts.push(env, &[Value::Int(partition.rows.len() as i64)]).await?;
            }
            self.restore(&slots, &row);
            for running in &mut calls {
                running.compute(self, &mut row).await?;
            }
            partition.rows.push(env, &row).await?;
            self.step().await?;
        }
        self.emit_partition(&mut partition, &slots, &mut calls).await
    }

    /// Leaves the partition empty.
    async fn emit_partition(
        self,
        partition: &mut Partition,
        slots: &[Slot],
        calls: &mut [Running<'a>],
    ) -> Result<()> {
        let (mut position, [mut row_mark, mut group_mark]): (Position, _) = Default::default();
        for row in 0..partition.rows.len() {
            position.row = row;
            if row == position.peers.end {
                position.group += usize::from(row > 0);
                position.peers =
                    row..partition.start_of(self, &mut group_mark, position.group + 1).await?;
            }
            let values = partition.rows.get(self.run.env, &mut row_mark, row).await?;
            for running in &mut *calls {
                self.set(running.slot, running.value(self, partition, (&position, values)).await?);
            }
            self.restore(slots, values);
            self.emit().await?;
        }
        calls.iter_mut().for_each(|running| running.moving = None);
        partition.rows.truncate(0);
        partition.starts.truncate(0);
        Ok(())
    }
}

impl<'a> Running<'a> {
    /// Adds to `row` what it will need of the input's row, so that all of that is computed just once.
    #[inline]
    async fn compute(&mut self, cx: Cx<'a>, row: &mut Vec<Value>) -> Result<()> {
        let WindowCall { filter, args, .. } = self.call;
        let passes = cx.holds(filter.as_slice()).await?;
        let columns = row.len()..row.len() + args.len();
        if passes {
            cx.eval_all(args, row).await?;
        }
        row.resize(columns.end, Value::Null);
        row.extend(filter.as_ref().map(|_| Value::Bool(passes)));
        self.arguments = Arguments { columns, are_filtered: filter.is_some() };
        self.start.compute(cx, row).await?;
        self.end.compute(cx, row).await
    }

    #[inline]
    async fn value(
        &mut self,
        cx: Cx<'_>,
        partition: &Partition,
        row @ (position, values): (&Position, &[Value]),
    ) -> Result<Value> {
        let first = self.start.find(cx, partition, row).await?;
        let frame = first..self.end.find(cx, partition, row).await?.max(first);
        let (rows, columns) = (&partition.rows, self.arguments.columns.clone());
        let mut args = &values[columns.clone()];
        match &self.call.function {
            WindowFunction::Aggregate(function) => {
                let moving = self.moving.get_or_insert_with(|| Moving::new(function));
                return moving.over(cx, frame, rows, &self.arguments).await;
            }
            WindowFunction::Ntile if position.row == 0 => self.tiles = args[0].clone(),
            WindowFunction::Ntile => args = std::slice::from_ref(&self.tiles),
            _ => {}
        }
        Ok(match positional(&self.call.function, position, rows.len(), frame, args)? {
            Answer::Value(value) => value,
            Answer::ArgumentOf(at) => {
                rows.get(cx.run.env, &mut self.mark, at).await?[columns.start].clone()
            }
        })
    }
}

/// A function that looks only at positions, among so many `rows`, and at its own row's arguments.
fn positional(
    function: &WindowFunction,
    &Position { row, group, ref peers }: &Position,
    rows: usize,
    mut frame: Range<usize>,
    args: &[Value],
) -> Result<Answer> {
    use WindowFunction::*;
    let number = |position: usize| Answer::Value(Value::Int(position as i64 + 1));
    let share = |part: usize, whole: usize| Answer::Value(Value::Float(part as f64 / whole as f64));
    let value_at = |row: Option<usize>| row.map_or(Answer::Value(Value::Null), Answer::ArgumentOf);
    let count = match args.get(usize::from(!matches!(function, Ntile))) {
        Some(Value::Null) => return Ok(value_at(None)),
        count => count.map_or(1, Value::as_int),
    };
    Ok(match function {
        RowNumber => number(row),
        Rank => number(peers.start),
        DenseRank => number(group),
        PercentRank => share(peers.start, (rows - 1).max(1)),
        CumeDist => share(peers.end, rows),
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
                None => Answer::Value(args.get(2).cloned().unwrap_or_default()),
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

//! Finds the ends of a window's frame within a partition that may be on disk.

use std::ops::Range;

use baton_spill::{Bookmark, Spool};
use baton_values::{Numeric, Result, SortOrder, SqlError, Value, sql_error};

use super::Cx;
use crate::plan::{Expr, FrameEdge, FrameOffset};

#[derive(Default)]
pub(super) struct Partition {
    /// The values of the input's slots, and then whatever the calls have computed from those.
    pub rows: Spool,
    /// Where each group of rows that are equal in the order starts.
    pub starts: Spool,
}

/// Where a row stands in its partition.
#[derive(Default)]
pub(super) struct Position {
    pub row: usize,
    /// The number of its group of equal rows, and those rows.
    pub group: usize,
    pub peers: Range<usize>,
}

impl Partition {
    /// A group past the last starts where the partition ends.
    #[inline]
    pub async fn start_of(&self, cx: Cx<'_>, mark: &mut Bookmark, group: usize) -> Result<usize> {
        if group >= self.starts.len() {
            return Ok(self.rows.len());
        }
        Ok(self.starts.get(cx.run.env, mark, group).await?[0].as_int() as usize)
    }
}

/// A [`FrameEdge`] with its offset computed. It is the frame's first row, or the first beyond it.
pub(super) enum Edge<'a> {
    First,
    PastLast,
    FirstPeer,
    PastPeers,
    Rows(i64),
    Groups(i64, Bookmark),
    Range(RangeEdge<'a>),
}

pub(super) struct RangeEdge<'a> {
    key: &'a Expr,
    edge: &'a Expr,
    order: SortOrder,
    is_end: bool,
    /// Where a row of the partition has its key, which its edge follows.
    column: usize,
    /// The edge of the last row. That of the next is near.
    last: usize,
    /// For the rows before that, and for the others.
    marks: [Bookmark; 2],
}

impl<'a> Edge<'a> {
    /// `order` is that of the window's first sort key.
    pub async fn new(
        cx: Cx<'a>,
        edge: &'a FrameEdge,
        order: SortOrder,
        is_end: bool,
    ) -> Result<Self> {
        let counted = async |offset: &'a Option<FrameOffset>| {
            let Some(FrameOffset { count, following }) = offset else { return Ok(is_end.into()) };
            match cx.eval(count).await? {
                Value::Int(count @ 0..) if *following => Ok(count.saturating_add(is_end.into())),
                Value::Int(count @ 0..) => Ok(i64::from(is_end) - count),
                invalid => Err(invalid_offset(&invalid)),
            }
        };
        Ok(match edge {
            FrameEdge::Unbounded if is_end => Edge::PastLast,
            FrameEdge::Unbounded => Edge::First,
            FrameEdge::Groups(None) if is_end => Edge::PastPeers,
            FrameEdge::Groups(None) => Edge::FirstPeer,
            FrameEdge::Groups(offset) => Edge::Groups(counted(offset).await?, Bookmark::default()),
            FrameEdge::Rows(offset) => Edge::Rows(counted(offset).await?),
            FrameEdge::Range { is_valid, edge, key } => {
                let is_valid = cx.eval(is_valid).await?;
                if !is_valid.is_true() {
                    return Err(invalid_offset(&is_valid));
                }
                let (column, last, marks) = Default::default();
                Edge::Range(RangeEdge { key, edge, order, is_end, column, last, marks })
            }
        })
    }

    /// Adds to `row` what it will need of the input's row.
    #[inline]
    pub async fn compute(&mut self, cx: Cx<'a>, row: &mut Vec<Value>) -> Result<()> {
        if let Edge::Range(range) = self {
            let (key, is_upper) =
                (cx.eval(range.key).await?, range.is_end != range.order.descending);
            let edge = settle_infinities(cx.eval(range.edge).await?, &key, is_upper);
            range.column = row.len();
            row.extend([key, edge]);
        }
        Ok(())
    }

    /// `values` are those of the row at `position`.
    #[inline]
    pub async fn find(
        &mut self,
        cx: Cx<'_>,
        partition: &Partition,
        (position, values): (&Position, &[Value]),
    ) -> Result<usize> {
        let moved = |from: usize, by: i64| (from as i64).saturating_add(by).max(0) as usize;
        Ok(match self {
            Edge::First => 0,
            Edge::PastLast => partition.rows.len(),
            Edge::FirstPeer => position.peers.start,
            Edge::PastPeers => position.peers.end,
            Edge::Rows(offset) => moved(position.row, *offset).min(partition.rows.len()),
            Edge::Groups(offset, mark) => {
                partition.start_of(cx, mark, moved(position.group, *offset)).await?
            }
            Edge::Range(range) => {
                if position.row == 0 {
                    range.last = 0;
                }
                range.move_to(cx, &partition.rows, &values[range.column + 1]).await?
            }
        })
    }
}

impl RangeEdge<'_> {
    /// An edge may move back, as when a month is added to the last days of January.
    async fn move_to(&mut self, cx: Cx<'_>, rows: &Spool, edge: &Value) -> Result<usize> {
        let is_before = |row: &[Value]| {
            let ordering = self.order.compare(&row[self.column], edge);
            ordering.is_lt() || self.is_end && ordering.is_eq()
        };
        let (env, [behind, ahead]) = (cx.run.env, &mut self.marks);
        while self.last > 0 && !is_before(rows.get(env, behind, self.last - 1).await?) {
            self.last -= 1;
            cx.step().await?;
        }
        while self.last < rows.len() && is_before(rows.get(env, ahead, self.last).await?) {
            self.last += 1;
            cx.step().await?;
        }
        Ok(self.last)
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

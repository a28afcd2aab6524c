//! An aggregate over a window frame that moves, in constant time for each row on average.
//!
//! This is the queue of two stacks. The frame is split in two: the newer rows are in one running
//! state, and each of the older rows has the state of itself and the older rows after it. A result
//! merges the two. When the older rows have all left the frame, the newer ones take their place.
//! An aggregate that can't merge starts again whenever a row leaves, as it does in PostgreSQL.
//!
//! A frame may be larger than memory. So only the oldest rows have their states, and beyond those one
//! row in [`STRIDE`]. The states in between are computed again when the frame's start gets there.

use std::ops::Range;

use baton_spill::{Bookmark, Spool};
use baton_values::{Accumulator, Aggregate, Result, Value};

use super::Cx;
use super::aggregate::finish;

/// A frame of up to this many rows is quicker to add up again.
const SMALL_FRAME: usize = 8;
const STRIDE: usize = 1024;

/// Where a partition's rows have a call's arguments.
#[derive(Default)]
pub(super) struct Arguments {
    pub columns: Range<usize>,
    /// The column after them says whether the row has passed the call's filter.
    pub are_filtered: bool,
}

impl Arguments {
    #[inline]
    fn give(&self, cx: Cx, row: &[Value], state: &mut dyn Accumulator) -> Result<()> {
        let passes = !self.are_filtered || row[self.columns.end].is_true();
        if passes { cx.accumulate(state, &row[self.columns.clone()]) } else { Ok(()) }
    }
}

pub(super) struct Moving<'f> {
    function: &'f Aggregate,
    /// The last frame and its result.
    last: Option<(Range<usize>, Value)>,
    /// Rows before `newer_rows` with their states, the oldest last.
    older: Vec<(usize, Box<dyn Accumulator>)>,
    newer: Box<dyn Accumulator>,
    newer_rows: Range<usize>,
    older_mark: Bookmark,
    newer_mark: Bookmark,
}

impl<'f> Moving<'f> {
    pub fn new(function: &'f Aggregate) -> Self {
        let (last, older, older_mark, newer_mark) = Default::default();
        let (newer, newer_rows) = (function.start(), 0..0);
        Self { function, last, older, newer, newer_rows, older_mark, newer_mark }
    }

    #[inline]
    pub async fn over(
        &mut self,
        cx: Cx<'_>,
        frame: Range<usize>,
        rows: &Spool,
        arguments: &Arguments,
    ) -> Result<Value> {
        if let Some((_, result)) = self.last.as_ref().filter(|last| last.0 == frame) {
            return Ok(result.clone());
        }
        let oldest = self.older.last().map_or(self.newer_rows.start, |(row, _)| *row);
        if !(oldest..=self.newer_rows.start).contains(&frame.start)
            || frame.end < self.newer_rows.end
        {
            let is_split = self.newer.can_merge() && frame.len() > SMALL_FRAME;
            let split = if is_split { frame.end } else { frame.start };
            self.older.clear();
            (self.newer, self.newer_rows) = (self.function.start(), split..split);
        }
        while self.older.pop_if(|(row, _)| *row < frame.start).is_some() {}
        let known = self.older.last().map_or(self.newer_rows.start, |(row, _)| *row);
        for at in (frame.start..known).rev() {
            let mut state = self.function.start();
            arguments.give(
                cx,
                rows.get(cx.run.env, &mut self.older_mark, at).await?,
                &mut *state,
            )?;
            self.older.last().map_or(Ok(()), |(_, later)| state.merge(&**later))?;
            self.older.pop_if(|(row, _)| *row > frame.start + STRIDE && *row % STRIDE != 0);
            self.older.push((at, state));
            cx.step().await?;
        }
        for at in self.newer_rows.end..frame.end {
            let row = rows.get(cx.run.env, &mut self.newer_mark, at).await?;
            arguments.give(cx, row, &mut *self.newer)?;
            cx.step().await?;
        }
        self.newer_rows.end = frame.end;
        let result = match self.older.last() {
            None => finish(&*self.newer)?,
            Some((_, older)) => {
                let mut whole = self.function.start();
                whole.merge(&**older).and_then(|()| whole.merge(&*self.newer))?;
                finish(&*whole)?
            }
        };
        Ok(self.last.insert((frame, result)).1.clone())
    }
}

//! An aggregate over a window frame that moves, in constant time for each row on average.
//!
//! This is the queue of two stacks. The frame is split in two: the newer rows are in one running
//! state, and each of the older rows has the state of itself and the older rows after it. A result
//! merges the two. When the older rows have all left the frame, the newer ones take their place.
//! An aggregate that can't merge starts again whenever a row leaves, as it does in PostgreSQL.

use std::ops::Range;

use baton_values::{Accumulator, Aggregate, Result, Value};

use super::aggregate::{STATE_SIZE, finish};
use super::{Cx, Reservation};

/// A frame of up to this many rows is quicker to add up again.
const SMALL_FRAME: usize = 8;

pub(super) struct Moving<'f> {
    function: &'f Aggregate,
    /// The last frame and its result.
    last: Option<(Range<usize>, Value)>,
    /// For the rows just before `newer_rows`, the oldest last.
    older: Vec<Box<dyn Accumulator>>,
    newer: Box<dyn Accumulator>,
    newer_rows: Range<usize>,
    memory: Reservation,
}

impl<'f> Moving<'f> {
    pub fn new(function: &'f Aggregate) -> Self {
        let (last, older, memory) = Default::default();
        Self { function, last, older, newer: function.start(), newer_rows: 0..0, memory }
    }

    /// `input` gives a row's arguments, unless the call's filter leaves it out.
    pub async fn over<'v>(
        &mut self,
        cx: Cx<'_>,
        frame: Range<usize>,
        input: impl Fn(usize) -> Option<&'v [Value]>,
    ) -> Result<Value> {
        if let Some((_, result)) = self.last.as_ref().filter(|last| last.0 == frame) {
            return Ok(result.clone());
        }
        let oldest = self.newer_rows.start - self.older.len();
        if !(oldest..=self.newer_rows.start).contains(&frame.start)
            || frame.end < self.newer_rows.end
        {
            let is_split = self.newer.can_merge() && frame.len() > SMALL_FRAME;
            let split = if is_split { frame.end } else { frame.start };
            (self.older, self.memory) = Default::default();
            (self.newer, self.newer_rows) = (self.function.start(), split..split);
            for at in (frame.start..split).rev() {
                let mut state = self.function.start();
                input(at).map_or(Ok(()), |args| cx.accumulate(&mut *state, args))?;
                self.older.last().map_or(Ok(()), |later| state.merge(&**later))?;
                self.older.push(state);
                cx.reserve(&mut self.memory, STATE_SIZE)?;
                cx.step().await?;
            }
        }
        self.older.truncate(self.newer_rows.start - frame.start);
        for args in (self.newer_rows.end..frame.end).filter_map(&input) {
            cx.accumulate(&mut *self.newer, args)?;
            cx.step().await?;
        }
        self.newer_rows.end = frame.end;
        let result = match self.older.last() {
            None => finish(&*self.newer)?,
            Some(older) => {
                let mut whole = self.function.start();
                whole.merge(&**older).and_then(|()| whole.merge(&*self.newer))?;
                finish(&*whole)?
            }
        };
        Ok(self.last.insert((frame, result)).1.clone())
    }
}

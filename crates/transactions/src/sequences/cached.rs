//! Sequences with a `CACHE` above 1. Each node draws ranges from the stored state, and hands their
//! values out alone. It draws the next in the background while the current one lasts (rule 23).

use std::collections::VecDeque;
use std::sync::Arc;

use super::portions::{Portions, Range};
use super::{ById, RangeLength, Sequence, SequenceState};
use crate::database::NodeState;
use crate::peers::Question;
use crate::watched::Watched;
use crate::{Connection, Error, Result};
use baton_model::waits::Cause;

#[derive(Default)]
pub struct Stocks(ById<Watched<Stock>>);

/// The values that this node has in hand.
struct Stock {
    ranges: VecDeque<Range>,
    portions: Portions,
    length: RangeLength,
    drawing: bool,
    failure: Option<Error>,
    /// It has been replaced, and its values are void.
    forgotten: bool,
}

impl Stocks {
    pub fn forget(&self, id: u64) {
        if let Some(stock) = self.0.0.write().remove(&id) {
            stock.update(|stock| stock.forgotten = true);
        }
    }
}

impl Stock {
    fn new(portions: Portions) -> Self {
        let (ranges, length, drawing, failure, forgotten) = Default::default();
        Self { ranges, portions, length, drawing, failure, forgotten }
    }

    fn take(&mut self, increment: i64) -> Option<i64> {
        let value = self.portions.take(self.ranges.front_mut(), increment);
        self.ranges.pop_front_if(|range| range.count == 0);
        value
    }

    /// How many values to draw now, if any.
    fn start_draw(&mut self, max: u64) -> Option<u64> {
        let in_hand: u64 = self.ranges.iter().map(|range| range.count).sum();
        let has_enough = in_hand > self.length.last() / 2 || self.ranges.len() > 1;
        if has_enough || self.drawing || self.failure.is_some() {
            return None;
        }
        self.drawing = true;
        Some(self.length.next(max))
    }
}

impl NodeState {
    async fn draw_ahead(
        self: Arc<Self>,
        sequence: Sequence,
        stock: Arc<Watched<Stock>>,
        wanted: u64,
    ) {
        let advance = |state| match stock.lock().forgotten {
            true => Ok((None, state)),
            false => sequence.advance(state, wanted).map(|(range, after)| (Some(range), after)),
        };
        let drawn = self.update_sequence(&sequence, advance).await;
        stock.update(|stock| {
            stock.drawing = false;
            match drawn {
                Ok(range) => stock.ranges.extend(range),
                Err(error) => stock.failure = Some(error),
            }
        });
    }

    pub(super) async fn set_cached(&self, sequence: &Sequence, state: SequenceState) -> Result<()> {
        self.sequences.forget(sequence.id);
        self.update_sequence(sequence, |_| Ok(((), state))).await?;
        self.ask_all(Question::ForgetSequence(sequence.id)).await
    }
}

impl Connection {
    pub(super) async fn next_cached_value(&self, sequence: &Sequence) -> Result<i64> {
        let node = self.node();
        let new = || Watched::new(Stock::new(Portions::new(node.config.keys_before_portions)));
        loop {
            let shared = node.sequences.cached.0.get_or(sequence.id, new);
            let taking = shared.until(|stock| {
                if stock.forgotten {
                    return Some(None);
                }
                let value = stock.take(sequence.increment);
                let result = value.map(Ok).or_else(|| stock.failure.take().map(Err));
                if !matches!(result, Some(Err(_)))
                    && let Some(wanted) = stock.start_draw(node.config.max_sequence_range)
                {
                    node.life.spawn(node.clone().draw_ahead(*sequence, shared.clone(), wanted));
                }
                result.map(Some)
            });
            if let Some(result) = self.interruptible(Cause::Sequence.during(taking)).await? {
                return result;
            }
        }
    }
}

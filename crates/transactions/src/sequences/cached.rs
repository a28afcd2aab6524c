//! Sequences with a `CACHE` above 1. Each node draws ranges from the stored state, and hands their
//! values out alone. It draws the next in the background while the current one lasts (rule 23).
//!
//! The first key of a new range belongs in the leaf that the previous range's node is filling, and
//! would have to catch that leaf as it splits. So an index on these values is cut at the range's ends
//! beforehand, also in the background.

use std::collections::VecDeque;
use std::sync::Arc;

use super::portions::{Portions, Range};
use super::{ById, RangeLength, Sequence, SequenceState};
use crate::database::NodeState;
use crate::peers::Question;
use crate::watched::Watched;
use crate::{Connection, Error, Result, Tree};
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
    /// The value that follows the last range.
    end: Option<i64>,
    /// A range that no insert has yet cut its table's indexes for.
    uncut: Option<Range>,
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
        Self { ranges, portions, length, drawing, failure, end: None, uncut: None, forgotten }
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
                Ok(None) => {}
                Ok(Some(range)) => {
                    // If it follows this node's last, no other node is drawing.
                    let follows =
                        stock.end.replace(range.end(sequence.increment)) == Some(range.next);
                    let is_long = range.count >= self.config.range_for_own_leaves;
                    stock.uncut = (is_long && !follows).then_some(range);
                    stock.ranges.push_back(range);
                }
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

/// A range that this node will soon hand out, as told to whoever drew the value `drawn`.
#[derive(Clone, Copy)]
pub struct ComingRange {
    pub drawn: i64,
    /// Its first value, and the first beyond it.
    pub ends: [i64; 2],
    count: u64,
}

impl Connection {
    /// Call this at each insert, and [`Self::cut_for`] each index whose key begins with the drawn value.
    #[inline]
    pub fn take_coming_range(&self) -> Option<ComingRange> {
        self.0.coming_range.take()
    }

    /// Gives the range leaves of its own, and a parent too if it will fill many. `keys` are its ends.
    pub fn cut_for(&self, range: ComingRange, tree: Tree, keys: [Vec<u8>; 2]) {
        let (node, config) = (self.node().clone(), &self.node().config);
        let fills_many =
            range.count >= (32 * config.range_for_own_leaves).min(config.max_sequence_range);
        self.node().life.spawn(async move {
            let forest = node.forest();
            // The far end comes first, so that the node with the next range finds it done.
            for key in keys.iter().rev() {
                if forest.cut_at(tree, key, 1 + u8::from(fills_many)).await.is_err() {
                    return;
                }
            }
            drop(forest.write(tree, &keys[0]).await);
        });
    }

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
                if let Some(drawn) = value
                    && let Some(range) = stock.uncut.take()
                {
                    let ends = [range.next, range.end(sequence.increment)];
                    self.0.coming_range.set(Some(ComingRange { drawn, ends, count: range.count }));
                }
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

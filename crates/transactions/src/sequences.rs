//! Sequences. Each node draws a range from the stored state, and hands its values out alone.
//!
//! A range is durable before any of it is used (rule 22). The next is drawn in the background
//! while the current one lasts (rule 23), and ranges grow with the rate of use.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_host::Instant;
use baton_model::HashMap;
use futures::future::try_join_all;
use parking_lot::RwLock;

use crate::database::system::SEQUENCES;
use crate::database::{Config, NodeState};
use crate::peers::Question;
use crate::portions::{Portions, Range};
use crate::watched::Watched;
use crate::{Connection, Error, Result};

const FIRST_RANGE: u64 = 32;
/// A range that is drawn sooner than this after the last is twice as long or more, so that the stock in
/// hand outlasts a recovery.
const BRISK: Duration = Duration::from_secs(2);
/// A node takes no more than this fraction of what is left, so that a short sequence is shared.
const SHARE: i128 = 64;

/// A sequence's definition. Its state is kept under `id`, outside transactions, so a restart that
/// can be rolled back takes a new ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    pub id: u64,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cycle: bool,
    /// `CACHE 1`: values are in time order across nodes, at the price of a sync for each.
    pub ordered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceState {
    pub last_value: i64,
    pub is_called: bool,
}

impl Sequence {
    fn decode(&self, stored: Option<&[u8]>) -> Result<SequenceState> {
        match stored.map(<[u8]>::split_first_chunk) {
            None => Ok(SequenceState { last_value: self.start, is_called: false }),
            Some(Some((&value, &[called]))) => {
                Ok(SequenceState { last_value: i64::from_le_bytes(value), is_called: called != 0 })
            }
            Some(_) => Err(Error::malformed("sequence")),
        }
    }

    /// Up to `wanted` values that follow `state`, and the state after them.
    fn advance(&self, state: SequenceState, wanted: u64) -> Result<(Range, SequenceState)> {
        let (step, min, max) =
            (i128::from(self.increment), i128::from(self.min), i128::from(self.max));
        let (first, last) = if step > 0 { (min, max) } else { (max, min) };
        let mut next = i128::from(state.last_value) + if state.is_called { step } else { 0 };
        if (last - next).signum() == -step.signum() {
            next = self.cycle.then_some(first).ok_or(Error::SequenceExhausted)?;
        }
        let count = ((last - next) / step / SHARE).clamp(1, wanted.into());
        let after =
            SequenceState { last_value: (next + (count - 1) * step) as i64, is_called: true };
        Ok((Range { next: next as i64, count: count as u64 }, after))
    }
}

#[derive(Default)]
pub struct Sequences(RwLock<HashMap<u64, Arc<Watched<Stock>>>>);

/// The values that this node has in hand.
struct Stock {
    sequence: Sequence,
    ranges: VecDeque<Range>,
    portions: Portions,
    /// The length wanted of the last range, and when that was.
    last_draw: Option<(u64, Instant)>,
    drawing: bool,
    failure: Option<Error>,
    /// It has been replaced, and its values are void.
    forgotten: bool,
}

impl Sequences {
    pub fn forget(&self, id: u64) {
        if let Some(stock) = self.0.write().remove(&id) {
            stock.update(|stock| stock.forgotten = true);
        }
    }

    fn stock(&self, sequence: &Sequence, config: &Config) -> Arc<Watched<Stock>> {
        if let Some(stock) = self.0.read().get(&sequence.id) {
            return stock.clone();
        }
        let (ranges, last_draw, drawing, failure, forgotten) = Default::default();
        let (sequence, portions) = (*sequence, Portions::new(config.keys_before_portions));
        let stock = Stock { sequence, ranges, portions, last_draw, drawing, failure, forgotten };
        self.0.write().entry(sequence.id).or_insert(Arc::new(Watched::new(stock))).clone()
    }
}

impl Stock {
    fn take(&mut self) -> Option<i64> {
        let value = self.portions.take(self.ranges.front_mut(), self.sequence.increment);
        self.ranges.pop_front_if(|range| range.count == 0);
        value
    }

    /// How many values to draw now, if any.
    fn start_draw(&mut self, max: u64) -> Option<u64> {
        let in_hand: u64 = self.ranges.iter().map(|range| range.count).sum();
        let wanted = match self.last_draw {
            _ if self.drawing || self.failure.is_some() => return None,
            Some((last, _)) if in_hand > last / 2 || self.ranges.len() > 1 => return None,
            Some((last, at)) if at.elapsed() < BRISK / 4 => 16 * last,
            Some((last, at)) if at.elapsed() < BRISK => 2 * last,
            Some((last, _)) => (last / 2).max(FIRST_RANGE),
            None => FIRST_RANGE,
        };
        self.drawing = true;
        Some(self.last_draw.insert((wanted.min(max), baton_host::now())).0)
    }
}

impl NodeState {
    /// Changes a sequence's stored state, and returns once the change is durable.
    async fn update_sequence<T>(
        &self,
        sequence: &Sequence,
        update: impl Fn(SequenceState) -> Result<(T, SequenceState)>,
    ) -> Result<T> {
        let key = sequence.id.to_be_bytes();
        loop {
            let mut leaf = self.forest().write(SEQUENCES, &key).await?;
            let (result, state) = update(sequence.decode(leaf.get(&key))?)?;
            let stored = [&state.last_value.to_le_bytes()[..], &[state.is_called.into()]].concat();
            let is_stored = leaf.put(&key, &stored).is_ok();
            let end = leaf.finish();
            if !is_stored {
                self.forest().make_room(SEQUENCES, &key, stored.len()).await?;
                continue;
            }
            if !baton_host::planted!("rule-22-sequence-range-not-durable") {
                self.cache.durable(end).await?;
            }
            return Ok(result);
        }
    }

    async fn draw(self: Arc<Self>, stock: Arc<Watched<Stock>>, wanted: u64) {
        let sequence = stock.lock().sequence;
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
}

impl Connection {
    pub async fn next_value(&self, sequence: &Sequence) -> Result<i64> {
        let node = self.node();
        self.note_data();
        if sequence.ordered {
            let drawing = node.update_sequence(sequence, |state| sequence.advance(state, 1));
            return Ok(self.interruptible(Box::pin(drawing)).await??.next);
        }
        loop {
            let shared = node.sequences.stock(sequence, &node.config);
            let taking = shared.until(|stock| {
                if stock.forgotten || stock.sequence != *sequence {
                    return Some(None);
                }
                let result = stock.take().map(Ok).or_else(|| stock.failure.take().map(Err));
                if !matches!(result, Some(Err(_)))
                    && let Some(wanted) = stock.start_draw(node.config.max_sequence_range)
                {
                    node.life.spawn(node.clone().draw(shared.clone(), wanted));
                }
                result.map(Some)
            });
            match self.interruptible(taking).await? {
                Some(result) => return result,
                None if shared.lock().forgotten => {}
                None => node.sequences.forget(sequence.id),
            }
        }
    }

    /// `setval()`. Every node forgets its range before this returns.
    pub async fn set_value(&self, sequence: &Sequence, state: SequenceState) -> Result<()> {
        let node = self.node();
        self.note_data();
        node.sequences.forget(sequence.id);
        let setting = async {
            node.update_sequence(sequence, |_| Ok(((), state))).await?;
            let view = node.life.view();
            let forget = |life| node.ask(life, Question::ForgetSequence(sequence.id));
            try_join_all(view.lives().map(forget)).await.map(drop)
        };
        node.life.until_ended(Box::pin(setting)).await?
    }

    /// The last value that any node has drawn.
    pub async fn sequence_state(&self, sequence: &Sequence) -> Result<SequenceState> {
        let (node, key) = (self.node(), sequence.id.to_be_bytes());
        self.note_data();
        let leaf = self.interruptible(node.forest().read(SEQUENCES, &key)).await??;
        self.interruptible(node.cache.durable(leaf.block().lsn())).await??;
        sequence.decode(leaf.get(&key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn values(sequence: Sequence) -> Vec<i64> {
        let mut state = sequence.decode(None).unwrap();
        let mut next = || {
            let (range, after) = sequence.advance(state, 1).ok()?;
            state = after;
            Some(range.next)
        };
        std::iter::from_fn(&mut next).take(5).collect()
    }

    #[test]
    fn a_sequence_stops_or_wraps_at_its_limit() {
        let (min, max) = (i64::MIN, i64::MAX);
        let up =
            Sequence { id: 0, start: max - 4, increment: 2, min, max, cycle: false, ordered: true };
        assert_eq!(values(up), [max - 4, max - 2, max]);
        assert_eq!(values(Sequence { cycle: true, ..up }), [max - 4, max - 2, max, min, min + 2]);
        let down = Sequence { start: 3, increment: -2, min: 0, max: 4, cycle: true, ..up };
        assert_eq!(values(down), [3, 1, 4, 2, 0]);
    }
}

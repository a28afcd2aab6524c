//! Sequences. Values are handed out from memory, from a range that was made durable first (rule 22).
//!
//! - `ordered`: one node at a time has a range, and the others ask it. This is the default.
//! - `cached`: each node has ranges of its own.
//! - `portions`: how a node's workers share a range.

pub mod cached;
pub mod ordered;
pub mod portions;

use std::sync::Arc;
use std::time::Duration;

use baton_host::Instant;
use baton_model::HashMap;
use baton_model::waits::Cause;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use self::portions::Range;
use tokio::sync::oneshot;

use crate::database::NodeState;
use crate::database::system::SEQUENCES;
use crate::{Connection, Error, Result};

const FIRST_RANGE: u64 = 32;
/// A range that is drawn sooner than this after the last is twice as long or more, so that the
/// values in hand outlast a recovery.
const BRISK: Duration = Duration::from_secs(2);
/// A node takes no more than this fraction of what is left, so that a short sequence is shared.
const SHARE: i128 = 64;

/// A sequence's definition. Its state is kept under `id`, outside transactions, so any change that
/// can be rolled back takes a new ID, and one ID always has one definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    pub id: u64,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cycle: bool,
    /// A value that is drawn after another has been returned comes after it, on any node.
    pub ordered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// Makes ranges grow with the rate of use, so that a crash leaves a small gap in a quiet sequence.
#[derive(Default)]
struct RangeLength(Option<(u64, Instant)>);

impl RangeLength {
    fn last(&self) -> u64 {
        self.0.map_or(0, |(length, _)| length)
    }

    /// The length of a range that is drawn now.
    fn next(&mut self, max: u64) -> u64 {
        let wanted = match self.0 {
            Some((last, at)) if at.elapsed() < BRISK / 4 => 16 * last,
            Some((last, at)) if at.elapsed() < BRISK => 2 * last,
            _ => (self.last() / 2).max(FIRST_RANGE),
        };
        self.0.insert((wanted.min(max), baton_host::now())).0
    }
}

/// What this node keeps for each sequence that it has used.
struct ById<T>(RwLock<HashMap<u64, Arc<T>>>);

impl<T> Default for ById<T> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

impl<T> ById<T> {
    fn get_or(&self, id: u64, new: impl FnOnce() -> T) -> Arc<T> {
        let known = self.0.read().get(&id).cloned();
        known.unwrap_or_else(|| self.0.write().entry(id).or_insert_with(|| new().into()).clone())
    }
}

#[derive(Default)]
pub struct Sequences {
    cached: cached::Stocks,
    pub ordered: ordered::Counters,
}

impl Sequences {
    /// Voids the values in hand of a sequence that has been dropped, or of a cached one that is set.
    pub fn forget(&self, id: u64) {
        self.cached.forget(id);
        self.ordered.forget(id);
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
                self.forest()
                    .for_need(crate::Need::Vital)
                    .make_room(SEQUENCES, &key, stored.len())
                    .await?;
                continue;
            }
            if !baton_host::planted!("rule-22-sequence-range-not-durable") {
                self.cache.durable(end).await?;
            }
            return Ok(result);
        }
    }

    /// The end of the last range that any node has drawn.
    async fn stored_state(&self, sequence: &Sequence) -> Result<SequenceState> {
        let key = sequence.id.to_be_bytes();
        let leaf = self.forest().read(SEQUENCES, &key).await?;
        self.cache.durable(leaf.block().lsn()).await?;
        sequence.decode(leaf.get(&key))
    }
}

impl Connection {
    pub async fn next_value(&self, sequence: &Sequence) -> Result<i64> {
        self.note_data();
        self.finish_setting().await?;
        match sequence.ordered {
            true => self.next_ordered_value(sequence).await,
            false => self.next_cached_value(sequence).await,
        }
    }

    /// `setval()`. No node has values from before it once this returns.
    pub async fn set_value(&self, sequence: &Sequence, state: SequenceState) -> Result<()> {
        self.note_data();
        self.finish_setting().await?;
        let (node, sequence) = (self.node().clone(), *sequence);
        self.0.setting.replace(Some(self.to_its_end(async move {
            match sequence.ordered {
                true => node.set_ordered(&sequence, state).await,
                false => node.set_cached(&sequence, state).await,
            }
        })));
        self.finish_setting().await
    }

    /// Runs `work` in a task that no timeout or cancel stops. Dropped halfway, it could leave old
    /// ranges on other nodes, or the coordinator waiting for a loan that has been given back.
    fn to_its_end<T: 'static>(
        &self,
        work: impl Future<Output = Result<T>> + 'static,
    ) -> oneshot::Receiver<Result<T>> {
        let (sender, done) = oneshot::channel();
        self.node().life.spawn(async move {
            let _abandoned = sender.send(work.await);
        });
        done
    }

    /// Waits for this connection's last `setval`, which must not overtake its later calls.
    async fn finish_setting(&self) -> Result<()> {
        let Some(mut setting) = self.0.setting.take() else { return Ok(()) };
        match Box::pin(self.interruptible(&mut setting)).await {
            Ok(done) => done.or(Err(Error::Evicted))?,
            Err(stopped) => {
                self.0.setting.replace(Some(setting));
                Err(stopped)
            }
        }
    }

    /// The last value that was handed out, or for a cached sequence the end of the last range.
    pub async fn sequence_state(&self, sequence: &Sequence) -> Result<SequenceState> {
        self.note_data();
        self.finish_setting().await?;
        let (node, sequence) = (self.node().clone(), *sequence);
        let state = self.to_its_end(async move {
            match sequence.ordered {
                true => node.ordered_state(&sequence).await,
                false => node.stored_state(&sequence).await,
            }
        });
        self.interruptible(Cause::Sequence.during(state)).await?.or(Err(Error::Evicted))?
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

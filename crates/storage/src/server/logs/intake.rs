//! Taking appends in, from their life or from another mirror, and queueing them in order.
//!
//! A mirror that has missed some appends keeps the later ones aside until it has copied the gap. So
//! its copy of a log has no holes, and an answer speaks for all of the log before it.

use std::collections::BTreeMap;

use baton_host::{planted, rare, until};
use baton_model::{LifeId, Lsn};
use bytes::Bytes;
use parking_lot::MutexGuard;

use super::journal::Append;
use super::{Logs, State};
use crate::Error;
use crate::protocol::{Answer, MAX_APPEND};
use crate::server::clients::Replier;

/// How many appends of one life, and how many bytes of all lives, may wait behind gaps. A server whose
/// queue may be longer allows that many bytes.
const MAX_EARLY: usize = 256;
const MAX_EARLY_BYTES: usize = MAX_APPEND;

/// The end of a log that is not durable yet.
#[derive(Default)]
pub(super) struct Intake {
    /// Where the last queued append ends.
    pub accepted: Lsn,
    /// The appends that lie beyond a gap.
    early: BTreeMap<Lsn, Bytes>,
    /// Each is answered when the log is durable up to its position.
    pub waiters: Vec<(Lsn, Replier)>,
    pub trim_to: Lsn,
}

impl Intake {
    pub fn starting_at(accepted: Lsn) -> Self {
        Self { accepted, ..Self::default() }
    }

    fn early_bytes(&self) -> usize {
        self.early.values().map(Bytes::len).sum()
    }

    fn keep_aside(&mut self, at: Lsn, bytes: Bytes, room: usize) {
        self.early.insert(at, bytes);
        while self.early.len() > MAX_EARLY || self.early_bytes() > room {
            let (at, bytes) = self.early.pop_first().expect("there are too many");
            let end = Lsn(at.0 + bytes.len() as u64);
            let waiters = self.waiters.extract_if(.., |(awaited, _)| *awaited == end);
            waiters.for_each(|(_, replier)| replier.reply(Err(Error::Behind)));
        }
    }
}

impl Logs {
    /// Queues an append, and has it answered once it is durable. A repeated one is only answered.
    /// True if it has opened a gap, which is allowed only if `has_mirrors`.
    pub async fn append(
        &self,
        life: LifeId,
        at: Lsn,
        bytes: Bytes,
        replier: Replier,
        has_mirrors: bool,
    ) -> bool {
        let mut state = self.room().await;
        let State { index, intakes, .. } = &mut *state;
        let intake = intakes.get_mut(&life).filter(|_| self.fence.read().serves(life));
        let (Some(intake), Some(durable)) = (intake, index.log(life)) else {
            rare!("storage-append-meets-fence");
            return false;
        };
        let end = Lsn(at.0.saturating_add(bytes.len() as u64));
        let is_early = at > intake.accepted;
        if at != intake.accepted && end > intake.accepted && !(is_early && has_mirrors) {
            let cause = format!("it appends at {at} to a log that ends at {}", intake.accepted);
            replier.reply(Err(Error::Invalid(cause)));
            return false;
        }
        if end <= durable.extent().end || planted!("rule-3-acknowledge-before-sync") {
            replier.reply(Ok(Answer::Done));
        } else {
            intake.waiters.push((end, replier));
        }
        if is_early {
            let opens_gap = intake.early.is_empty();
            let others = intakes.iter().filter(|(other, _)| **other != life);
            let taken = others.map(|(_, intake)| intake.early_bytes()).sum();
            let room = MAX_EARLY_BYTES.max(self.max_queued).saturating_sub(taken).min(MAX_APPEND);
            intakes.get_mut(&life).expect("it was just found").keep_aside(at, bytes, room);
            return opens_gap;
        } else if at < intake.accepted {
            rare!("storage-append-repeated");
        }
        state.enqueue(life, at, [bytes]);
        drop(state);
        self.work.notify_one();
        false
    }

    /// Queues another mirror's appends, which begin at `at`. Whatever this one lacks before that has
    /// been trimmed.
    pub async fn copy_in(&self, life: LifeId, at: Lsn, appends: Vec<Bytes>) {
        let mut state = self.room().await;
        if let Some(intake) = state.intakes.get_mut(&life).filter(|intake| intake.accepted < at) {
            rare!("storage-log-skips-a-trimmed-gap");
            intake.accepted = at;
            state.queue.push_back(Append::restart(life, at));
        }
        state.enqueue(life, at, appends);
        drop(state);
        self.work.notify_one();
    }

    /// Where the queued part of a log ends, if the log exists.
    pub fn accepted(&self, life: LifeId) -> Option<Lsn> {
        self.state.lock().intakes.get(&life).map(|intake| intake.accepted)
    }

    pub fn has_gap(&self) -> bool {
        self.state.lock().intakes.values().any(|intake| !intake.early.is_empty())
    }

    /// Confirms nothing more to the lives that are sealed or fenced (rule 1). What they have queued
    /// may still be written, but lies past the end that a decree gives their logs.
    pub fn drop_fenced(&self) {
        let mut state = self.state.lock();
        let fence = self.fence.read();
        for (_, intake) in state.intakes.iter_mut().filter(|(life, _)| !fence.serves(**life)) {
            intake.waiters.clear();
            intake.early.clear();
        }
    }

    async fn room(&self) -> MutexGuard<'_, State> {
        let has_room = |state: &MutexGuard<State>| state.queued_bytes < self.max_queued;
        until(&self.committed, || Some(self.state.lock()).filter(has_room)).await
    }
}

impl State {
    /// Queues those of a run of appends that are new, and then any early ones that follow them.
    fn enqueue(&mut self, life: LifeId, mut at: Lsn, appends: impl IntoIterator<Item = Bytes>) {
        let Some(Intake { accepted, early, .. }) = self.intakes.get_mut(&life) else { return };
        let mut offer = |accepted: &mut Lsn, at: Lsn, bytes: Bytes| {
            let append = Append { life, at, bytes };
            let end = append.end();
            if at == *accepted {
                *accepted = end;
                self.queued_bytes += append.bytes.len();
                self.queue.push_back(append);
            }
            end
        };
        appends.into_iter().for_each(|bytes| at = offer(accepted, at, bytes));
        while let Some(first) = early.first_entry().filter(|first| first.key() <= accepted) {
            let (at, bytes) = first.remove_entry();
            offer(accepted, at, bytes);
        }
    }
}

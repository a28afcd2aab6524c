//! The order of one life's commits, snapshots and calls to storage, as a state machine without I/O.
//!
//! Whatever is waiting is taken as a *batch*, which goes through each [`Phase`], and then flushes.
//! So the queue fixes both log order and timestamp order, and a transaction's row locks can pass to
//! local waiters as soon as it is queued (rule 18). A hot row thus changes many times per flush.

use std::collections::VecDeque;
use std::time::Duration;

use baton_host::{Instant, planted, rare};
use baton_model::{LifeId, Timestamp};
use baton_storage::Ticks;

use crate::commit::quorum::Quorum;

/// A batch does not wait for the tick before its own, if that has been out for this long. On one
/// machine that is seldom, and over a network it saves most of half a round trip.
pub const TICK_SPACING: Duration = Duration::from_micros(700);
const BATCHES_UNDER_WAY: usize = 4;

/// A place in this life's order of commits, counted from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// One of this life's calls for ticks, counted from 1. One call vouches for many replies (rule 17).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Round(pub u64);

/// What a reply would show that may not be durable yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Dependency {
    /// The highest commit timestamp seen.
    pub at: Timestamp,
    /// The last commit seen before it had been logged.
    pub ticket: Ticket,
}

impl Dependency {
    #[inline]
    pub fn and(self, other: Self) -> Self {
        Self { at: self.at.max(other.at), ticket: self.ticket.max(other.ticket) }
    }
}

/// What a waiter wants of the next batch.
pub enum Want {
    /// A record, and a timestamp unless it has been certified at one.
    Commit { is_timed: bool },
    /// One that nobody else gets.
    Timestamp,
    /// A round, with one more timestamp that all of the batch's readers share.
    Tick,
}

/// What the queue's driver is to do next.
pub enum Step<W> {
    /// Ask for so many timestamps, and give them to [`Queue::ticked`].
    Tick(Round, u32),
    /// Ask this member, and give its answer to [`Quorum::hear`].
    Ask(LifeId, Ticket),
    /// Call [`Queue::record`] if it has commits, append those, and only then hand out the other timestamps.
    Serve(W, Ticks),
    /// Until something happens, or this time.
    Wait(Option<Instant>),
}

#[derive(Clone, Default)]
pub enum Phase {
    /// It waits for storage, beside other batches. Its questions are out too.
    #[default]
    Ticking,
    /// It waits for its [`Quorum`], and for the batches before it.
    Canvassing(Ticks),
    /// Its first timestamps were not above the last batch's. No batch is taken meanwhile.
    TickingAgain,
    /// Its records are being appended, and its timestamps handed out.
    Recording,
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, Hash))]
struct Batch<W> {
    phase: Phase,
    waiters: W,
    timestamps: u32,
    has_readers: bool,
    /// Each is zero if it has no commit, or no tick.
    last: Ticket,
    round: Round,
    /// When it was taken, and the highest timestamp that had been heard of by then.
    taken: Instant,
    floor: Timestamp,
}

/// `W` holds a batch's waiters, and means nothing here.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, Hash))]
pub struct Queue<W> {
    gathering: Batch<W>,
    under_way: VecDeque<Batch<W>>,
    /// The lowest commit timestamp and the last commit of each batch that is flushing.
    flushing: VecDeque<(Timestamp, Ticket)>,
    pub quorum: Quorum,
    pub issued: Ticket,
    pub durable: Ticket,
    pub started: Round,
    pub answered: Round,
    /// The highest timestamp known to have been issued, to any life.
    pub latest: Timestamp,
    /// The highest that a batch has been served with.
    highest: Option<Timestamp>,
    /// Set once a commit has been given up, after which nothing more is recorded.
    is_closed: bool,
}

impl<W: Default> Queue<W> {
    /// Returns where the waiter goes. Its tick and its questions are sent after this call (rules 4 and 20).
    pub fn join(&mut self, want: Want) -> &mut W {
        let batch = &mut self.gathering;
        batch.timestamps += u32::from(match want {
            Want::Commit { is_timed } => {
                self.issued.0 += 1;
                batch.last = self.issued;
                !is_timed
            }
            Want::Timestamp => true,
            Want::Tick => !std::mem::replace(&mut batch.has_readers, true),
        });
        &mut batch.waiters
    }

    /// Call it after each event until it says to wait, but not while the last step is being served.
    pub fn step(&mut self, now: Instant) -> Step<W> {
        self.under_way.pop_front_if(|batch| matches!(batch.phase, Phase::Recording));
        let tick = self.take(now);
        let batches = self.under_way.iter().map(|batch| (batch.last, batch.taken));
        match tick.map_or_else(|| self.quorum.ask(batches, now), Ok) {
            Ok(step) => step,
            Err(deadline) => self.serve().unwrap_or(Step::Wait(deadline)),
        }
    }

    fn take(&mut self, now: Instant) -> Option<Step<W>> {
        let has_room = self.under_way.back().is_none_or(|newest| {
            !matches!(self.under_way[0].phase, Phase::TickingAgain)
                && self.under_way.len() < BATCHES_UNDER_WAY
                && now >= newest.taken + TICK_SPACING
        });
        let (ticks, last) = (self.gathering.timestamps, self.gathering.last);
        (has_room && (ticks > 0 || last > Ticket(0))).then_some(())?;
        self.started.0 += u64::from(ticks > 0);
        let (phase, round) = match ticks {
            0 => (Phase::Canvassing(Ticks::default()), Round(0)),
            _ => (Phase::Ticking, self.started),
        };
        let batch = std::mem::take(&mut self.gathering);
        self.under_way.push_back(Batch { phase, round, taken: now, floor: self.latest, ..batch });
        (ticks > 0).then_some(Step::Tick(round, ticks))
    }

    pub fn ticked(&mut self, round: Round, ticks: Ticks) {
        self.latest = self.latest.max(ticks.highest().expect("some were asked for"));
        let batch = self.under_way.iter_mut().find(|batch| batch.round == round);
        batch.expect("it waits for its tick").phase = Phase::Canvassing(ticks);
    }

    fn serve(&mut self) -> Option<Step<W>> {
        let batch = self.under_way.front_mut().filter(|it| self.quorum.has_heard(it.last))?;
        let Phase::Canvassing(ticks) = batch.phase.clone() else { return None };
        self.answered = self.answered.max(batch.round);
        // Mirrors order only ticks that don't overlap, and timestamps must rise in queue order.
        if ticks.clone().next().is_some_and(|lowest| Some(lowest) <= self.highest)
            && !planted!("mirrors-ticks-out-of-order")
        {
            rare!("tick-overtaken-by-an-earlier-one");
            batch.phase = Phase::TickingAgain;
            return Some(Step::Tick(batch.round, batch.timestamps));
        }
        debug_assert!(
            ticks.clone().all(|at| Some(at) > self.highest),
            "a tick is below an earlier batch's"
        );
        (self.highest, batch.phase) = (self.highest.max(ticks.highest()), Phase::Recording);
        Some(Step::Serve(std::mem::take(&mut batch.waiters), ticks))
    }

    /// Says whether the commits that are being served may be appended. `lowest` is their lowest timestamp.
    pub fn record(&mut self, lowest: Timestamp) -> bool {
        let may = !self.is_closed || planted!("rule-5-commit-is-recorded-after-its-abort");
        self.flushing.extend(may.then_some((lowest, self.under_way[0].last)));
        may
    }

    /// The oldest batch that was recorded is durable.
    pub fn flushed(&mut self) {
        self.durable = self.flushing.pop_front().expect("it was recorded").1;
    }

    /// For a commit whose life has ended. Says whether it is sure to be aborted (rule 5).
    pub fn give_up(&mut self, ticket: Ticket) -> bool {
        self.is_closed = true;
        let recorded = self.flushing.back().map_or(self.durable, |&(_, last)| last);
        ticket > recorded || planted!("rule-5-unknown-commit-called-aborted")
    }

    /// The last commit that may have to become durable for all of the dependency to be (rule 18).
    pub fn last_ticket(&self, dependency: Dependency) -> Ticket {
        let stamped = self.flushing.iter().rfind(|(lowest, _)| *lowest <= dependency.at);
        let stamped = stamped.filter(|_| !planted!("rule-18-stamp-counts-as-durable"));
        dependency.ticket.max(stamped.map_or(Ticket(0), |&(_, last)| last))
    }

    /// It is below the snapshots to come. It also stays below every commit that isn't durable, or a reader
    /// could miss a deleted row without learning that it depends on the delete.
    pub fn floor(&self) -> Timestamp {
        let flushing = self.flushing.iter().map(|(lowest, _)| Timestamp(lowest.0 - 1));
        let flushing = flushing.filter(|_| !planted!("rule-18-horizon-passes-a-flush"));
        flushing.fold(self.under_way.front().map_or(self.latest, |first| first.floor), Ord::min)
    }
}

//! The order of one life's commits, snapshots and calls to storage, as a state machine without I/O.
//!
//! Whatever is waiting is taken as a *batch*, which goes through each [`Phase`], is recorded, and flushes.
//! So the queue fixes both log order and timestamp order, and a transaction's row locks can pass to
//! local waiters as soon as it is queued (rule 18). A hot row thus changes many times per flush.

use std::collections::VecDeque;

use baton_host::{Instant, planted, rare};
use baton_model::{LifeId, NodeId, Timestamp};
use baton_storage::{Spacing, Ticks};

use crate::commit::quorum::Quorum;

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
    /// Ask this outsider, and tell [`Quorum::probed`].
    Probe(NodeId, Ticket),
    /// Give the commits their timestamps and keep them, and only then hand out the other timestamps.
    Serve(W, Ticks),
    /// Call [`Queue::record`], and append the commits that have been kept, up to this one.
    Record(Ticket),
    /// Until something happens, or this time.
    Wait(Option<Instant>),
}

#[derive(Clone, Default)]
pub enum Phase {
    /// It waits for storage, beside other batches. Its questions are out too.
    #[default]
    Ticking,
    /// It waits for the ticks of the batches before it.
    Ticked(Ticks),
    /// It has been served, and only its commits are left. They wait for their [`Quorum`].
    Canvassing,
}

/// A batch's waiters, which mean nothing here.
pub trait Company: Default {
    /// Takes in those of the next batch.
    fn absorb(&mut self, later: Self);
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, Hash))]
struct Batch<W> {
    phase: Phase,
    waiters: W,
    /// The timestamps that it needs, apart from the readers'.
    timestamps: u32,
    has_readers: bool,
    /// Each is zero if it has no commit, or no tick.
    last: Ticket,
    round: Round,
    /// When it was taken, and the highest timestamp that had been heard of by then.
    taken: Instant,
    floor: Timestamp,
}

impl<W: Company> Batch<W> {
    fn ticks(&self) -> u32 {
        self.timestamps + u32::from(self.has_readers)
    }

    fn absorb(&mut self, later: Self) {
        self.waiters.absorb(later.waiters);
        self.timestamps += later.timestamps;
        self.has_readers |= later.has_readers;
        self.last = self.last.max(later.last);
    }
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, Hash))]
pub struct Queue<W> {
    gathering: Batch<W>,
    under_way: VecDeque<Batch<W>>,
    /// How many of those have been served.
    served: usize,
    pub spacing: Spacing,
    /// The lowest commit timestamp and the last commit of each batch that is flushing.
    flushing: VecDeque<(Timestamp, Ticket)>,
    pub quorum: Quorum,
    pub issued: Ticket,
    pub durable: Ticket,
    pub started: Round,
    pub answered: Round,
    /// The ticks that were taken because an earlier one was too low.
    pub second_ticks: u64,
    /// The highest timestamp known to have been issued, to any life.
    pub latest: Timestamp,
    /// The highest that a batch has been served with.
    highest: Option<Timestamp>,
    /// Set once a commit has been given up, after which nothing more is recorded.
    is_closed: bool,
}

impl<W: Company> Queue<W> {
    /// Returns where the waiter goes. Its tick and its questions are sent after this call (rules 4 and 20).
    pub fn join(&mut self, want: Want) -> &mut W {
        let batch = &mut self.gathering;
        match want {
            Want::Commit { is_timed } => {
                self.issued.0 += 1;
                batch.last = self.issued;
                batch.timestamps += u32::from(!is_timed);
            }
            Want::Timestamp => batch.timestamps += 1,
            Want::Tick => batch.has_readers = true,
        }
        &mut batch.waiters
    }

    /// Call it after each event until it says to wait, but not while the last step is being carried out.
    pub fn step(&mut self, now: Instant) -> Step<W> {
        // Only now is its snapshot held, and its floor of no more use.
        if self.served > 0 && self.under_way[self.served - 1].last == Ticket(0) {
            self.served -= 1;
            self.under_way.remove(self.served);
        }
        // A second tick goes ahead of a new batch's first, which it would otherwise overtake.
        if let Some(step) = self.serve(now) {
            return step;
        }
        let next_batch = match self.take(now) {
            Ok(step) => return step,
            Err(due) => due,
        };
        let batches = self.under_way.iter().map(|batch| (batch.last, batch.taken));
        let next_question = match self.quorum.ask(batches, now) {
            Ok(step) => return step,
            Err(due) => due,
        };
        let served = self.under_way.range(..self.served).map(|batch| batch.last);
        match served.take_while(|&last| self.quorum.has_heard(last)).last() {
            Some(last) => Step::Record(last),
            None => Step::Wait(next_batch.into_iter().chain(next_question).min()),
        }
    }

    /// The first step for a new batch, or else when there may be one.
    fn take(&mut self, now: Instant) -> Result<Step<W>, Option<Instant>> {
        (self.gathering.ticks() > 0 || self.gathering.last > Ticket(0))
            .then_some(())
            .ok_or(None)?;
        self.spacing.allows(self.under_way.len() - self.served, now)?;
        let batch = Batch { taken: now, floor: self.latest, ..std::mem::take(&mut self.gathering) };
        if batch.ticks() > 0 {
            return Ok(self.tick(batch, now));
        }
        self.under_way.push_back(Batch { phase: Phase::Ticked(Ticks::default()), ..batch });
        self.serve(now).ok_or(None)
    }

    fn tick(&mut self, batch: Batch<W>, now: Instant) -> Step<W> {
        self.started.0 += 1;
        self.spacing.sent(now);
        let step = Step::Tick(self.started, batch.ticks());
        self.under_way.push_back(Batch { phase: Phase::Ticking, round: self.started, ..batch });
        step
    }

    pub fn ticked(&mut self, round: Round, ticks: Ticks) {
        self.latest = self.latest.max(ticks.highest().expect("some were asked for"));
        self.answered = self.answered.max(round);
        // Its batch may have gone on to a second tick.
        if let Some(batch) = self.under_way.iter_mut().find(|batch| batch.round == round) {
            batch.phase = Phase::Ticked(ticks);
        }
    }

    fn serve(&mut self, now: Instant) -> Option<Step<W>> {
        let batch = self.under_way.get_mut(self.served)?;
        let Phase::Ticked(ticks) = batch.phase.clone() else { return None };
        if planted!("readers-wait-for-the-quorum") && !self.quorum.has_heard(batch.last) {
            return None;
        }
        // Mirrors order only ticks that don't overlap, and timestamps must rise in queue order.
        if ticks.clone().next().is_some_and(|lowest| Some(lowest) <= self.highest)
            && !planted!("mirrors-ticks-out-of-order")
        {
            rare!("tick-overtaken-by-an-earlier-one");
            return Some(self.tick_again(now));
        }
        debug_assert!(
            ticks.clone().all(|at| Some(at) > self.highest),
            "a tick is below an earlier batch's"
        );
        (self.highest, batch.phase) = (self.highest.max(ticks.highest()), Phase::Canvassing);
        self.served += 1;
        Some(Step::Serve(std::mem::take(&mut batch.waiters), ticks))
    }

    /// The second tick is likely to overtake each that is out. So all of their batches share it.
    fn tick_again(&mut self, now: Instant) -> Step<W> {
        self.second_ticks += 1;
        let mut unserved = self.under_way.split_off(self.served);
        let mut batch = unserved.pop_front().expect("one was overtaken");
        if planted!("second-tick-is-for-one-batch") {
            let step = self.tick(batch, now);
            self.under_way.extend(unserved);
            return step;
        }
        unserved.into_iter().for_each(|later| batch.absorb(later));
        self.tick(batch, now)
    }

    /// Says whether the commits up to `last` may be appended. `lowest` is their lowest timestamp.
    pub fn record(&mut self, last: Ticket, lowest: Timestamp) -> bool {
        let may = !self.is_closed || planted!("rule-5-commit-is-recorded-after-its-abort");
        self.flushing.extend(may.then_some((lowest, last)));
        let batches = self.under_way.range(..self.served).take_while(|it| it.last <= last).count();
        self.under_way.drain(..batches);
        self.served -= batches;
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

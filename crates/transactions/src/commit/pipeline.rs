//! The commit pipeline, which also hands out snapshots.
//!
//! One task takes everything that is waiting, asks storage for that many timestamps in one round
//! trip, and appends the commit records in queue order, once a [`Quorum`] has answered too. Several ticks may be in flight, and their
//! batches are served in order. A second task ends the transactions as the
//! log becomes durable.
//!
//! The first task also stamps the leaves that other nodes are waiting for, so that those stamps ride
//! the same flush. The rest are left to each transaction's own worker, once it is durable, or the
//! stamps would keep this one thread too busy to serve many workers.
//!
//! Since the queue fixes both log order and timestamp order, a transaction's row locks pass to
//! local waiters as soon as it is queued (rule 18). A hot row thus changes many times per flush.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_cache::Linger;
use baton_host::Instant;
use baton_model::waits::Cause;
use baton_model::{Lsn, Timestamp};
use baton_storage::Ticks;
use futures::future::{Either, OptionFuture, select, try_join};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::commit::knowledge::LATEST;
use crate::commit::outcomes::{Recorder, Verdict};
use crate::commit::quorum::Quorum;
use crate::commit::rounds::{Round, Rounds};
use crate::commit::writers::{Phase, Writer};
use crate::database::NodeState;
use crate::spans::Writes;
use crate::watched::Watched;
use crate::{CommitError, Error, Result};

/// A batch of no more commits than this is stamped at once, since no later flush may be near.
const FEW_COMMITS: usize = 2;

/// A batch does not wait for the tick before its own, if that has been out for this long. On one
/// machine that is seldom, and over a network it saves most of half a round trip.
const TICK_SPACING: Duration = Duration::from_micros(700);
const TICKS_IN_FLIGHT: usize = 4;

/// A place in this life's order of commits, counted from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// Holds the horizon back for as long as it lives.
#[derive(Debug)]
pub struct Snapshot(pub Timestamp);

/// What a reply would show that may not be durable yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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

struct Commit {
    writer: Arc<Writer>,
    /// Known from the start if the transaction was certified.
    at: Option<Timestamp>,
    writes: Writes,
    /// Gets the timestamp, and whatever is left to stamp.
    done: oneshot::Sender<(Timestamp, Writes)>,
}

/// What waits for the next tick.
#[derive(Default)]
struct Batch {
    commits: Vec<Commit>,
    /// Each gets a timestamp of its own, as does the transaction if it is being certified.
    certifications: Vec<(Arc<Writer>, oneshot::Sender<Timestamp>)>,
    snapshots: Vec<oneshot::Sender<Arc<Snapshot>>>,
    /// A reply waits for its round, even if nobody needs a timestamp.
    is_requested: bool,
    /// Set as it is taken, if it needs a tick.
    round: Option<Round>,
}

impl Batch {
    fn timestamps_needed(&self) -> usize {
        let untimed = self.commits.iter().filter(|commit| commit.at.is_none()).count();
        let needed = untimed + self.certifications.len() + usize::from(!self.snapshots.is_empty());
        needed.max(usize::from(self.is_requested))
    }
}

/// A batch whose commit records are being appended or flushed.
struct Unflushed {
    lowest: Timestamp,
    last: Ticket,
}

#[derive(Default)]
struct Queue {
    batch: Batch,
    issued: Ticket,
    /// Commit records up to this one may have been sent.
    recorded: Ticket,
    /// Set once a commit has been called aborted, after which nothing more is recorded.
    closed: bool,
    unflushed: VecDeque<Unflushed>,
    /// With the times at which they were taken.
    snapshots: Vec<(Instant, Weak<Snapshot>)>,
    /// The highest timestamp known to have been issued.
    latest: Timestamp,
    /// What `latest` was when each of the batches under way was taken.
    floors: VecDeque<Timestamp>,
}

struct Flush {
    end: Lsn,
    commits: Vec<Commit>,
}

#[derive(Default)]
pub struct Pipeline {
    queue: Mutex<Queue>,
    work: Notify,
    flushes: Watched<VecDeque<Flush>>,
    durable: Watched<Ticket>,
    pub rounds: Rounds,
}

impl Pipeline {
    fn enqueue<T>(&self, add: impl FnOnce(&mut Batch, oneshot::Sender<T>)) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        add(&mut self.queue.lock().batch, sender);
        self.work.notify_one();
        receiver
    }

    /// A snapshot whose tick is requested after this call (rule 20).
    pub async fn snapshot(&self) -> Result<Arc<Snapshot>> {
        if baton_host::planted!("rule-20-spare-snapshot")
            && let Some(spare) =
                self.queue.lock().snapshots.iter().rev().find_map(|(_, old)| old.upgrade())
        {
            return Ok(spare);
        }
        let snapshot = self.enqueue(|batch, sender| batch.snapshots.push(sender));
        Cause::Tick.during(snapshot).await.map_err(|_| Error::Evicted)
    }

    /// Makes sure that the round will be started, if it has not been.
    pub fn request_round(&self, round: Round) {
        if round < self.rounds.next() {
            return;
        }
        let mut queue = self.queue.lock();
        if round == self.rounds.next() && !std::mem::replace(&mut queue.batch.is_requested, true) {
            self.work.notify_one();
        }
    }

    /// Waits until storage has answered the round (rule 17).
    pub async fn await_round(&self, round: Round) {
        self.request_round(round);
        Cause::Tick.during(self.rounds.until_answered(round)).await;
    }

    /// The highest timestamp that this node has heard of, which the horizon won't pass while the
    /// result lives. It costs no tick, and so is too stale to read at.
    pub fn hold_horizon(&self) -> Arc<Snapshot> {
        let mut queue = self.queue.lock();
        let held = Arc::new(Snapshot(queue.latest));
        queue.snapshots.push((baton_host::now(), Arc::downgrade(&held)));
        held
    }

    /// Keeps the horizon from passing an older timestamp, unless it has already.
    pub fn hold_horizon_at(&self, at: Timestamp) -> Arc<Snapshot> {
        let held = Arc::new(Snapshot(at));
        self.queue.lock().snapshots.push((baton_host::now(), Arc::downgrade(&held)));
        held
    }

    /// Marks a serializable transaction as committing, and then gets its timestamp.
    pub async fn timestamp(&self, writer: &Arc<Writer>) -> Result<Timestamp> {
        if !writer.enter_if(|phase| phase == Phase::Running, Phase::Certifying(None)) {
            return Err(Error::AbortedByQuestion);
        }
        self.unique_timestamp(writer).await
    }

    /// A timestamp that nobody else gets, whose tick is requested after this call.
    pub async fn unique_timestamp(&self, writer: &Arc<Writer>) -> Result<Timestamp> {
        let at = self.enqueue(|batch, sender| batch.certifications.push((writer.clone(), sender)));
        Cause::Tick.during(at).await.map_err(|_| Error::Evicted)
    }

    /// The last commit that may have to become durable for all of the dependency to be.
    fn last_ticket(&self, dependency: Dependency) -> Ticket {
        let shown = |batch: &&Unflushed| batch.lowest <= dependency.at;
        let stamped = self.queue.lock().unflushed.iter().rfind(shown).map(|batch| batch.last);
        dependency.ticket.max(stamped.unwrap_or_default())
    }

    /// Stands for every commit that this life has queued.
    pub fn all_queued(&self) -> Dependency {
        Dependency { ticket: self.queue.lock().issued, ..Dependency::default() }
    }

    pub fn is_settled(&self, dependency: Dependency) -> bool {
        let ticket = self.last_ticket(dependency);
        ticket == Ticket(0) || *self.durable.lock() >= ticket
    }

    /// Waits until all that a reply depends on is durable (rule 18).
    pub async fn settle(&self, dependency: Dependency) {
        let ticket = self.last_ticket(dependency);
        if ticket > Ticket(0) {
            let flushed = self.durable.until(|durable| (*durable >= ticket).then_some(()));
            Cause::Commit.during(flushed).await;
        }
    }

    /// The lowest timestamp that this node may still read at, and the highest that it has heard
    /// of. The first stays below every commit that isn't durable, or a reader could miss a
    /// deleted row without learning that it depends on the delete.
    pub fn bounds(&self, max_age: Duration) -> (Timestamp, Timestamp) {
        let mut queue = self.queue.lock();
        let cutoff = baton_host::now() - max_age;
        queue.snapshots.retain(|(taken, snapshot)| *taken >= cutoff && snapshot.strong_count() > 0);
        let held = queue.snapshots.iter().filter_map(|(_, snapshot)| Some(snapshot.upgrade()?.0));
        let unflushed = queue.unflushed.iter().map(|batch| Timestamp(batch.lowest.0 - 1));
        (
            unflushed.chain(held).chain(queue.floors.front().copied()).fold(queue.latest, Ord::min),
            queue.latest,
        )
    }

    /// Takes the next batch, or `None` if nothing waits.
    fn take_batch(&self) -> Option<(Batch, Ticket)> {
        let mut queue = self.queue.lock();
        let needs_tick = queue.batch.timestamps_needed() > 0;
        if !needs_tick && queue.batch.commits.is_empty() {
            return None;
        }
        queue.batch.round = needs_tick.then(|| self.rounds.start());
        let floor = queue.latest;
        queue.floors.push_back(floor);
        Some((std::mem::take(&mut queue.batch), queue.issued))
    }
}

impl NodeState {
    pub fn hear_of(&self, issued: Timestamp) {
        self.cache.hear_of(issued);
        let mut queue = self.pipeline.queue.lock();
        queue.latest = queue.latest.max(issued);
    }

    /// Commits a transaction, and returns once that is durable. Nothing can interrupt it.
    pub async fn commit(&self, writer: Arc<Writer>, writes: Writes) -> Result<(), CommitError> {
        let (xid, pipeline) = (writer.xid, &self.pipeline);
        let (done, durable) = oneshot::channel();
        // Its locks are about to pass on, perhaps within the same microsecond.
        let time = self.life.storage().time();
        time.hear(time.to_tell());
        let ticket = {
            let mut queue = pipeline.queue.lock();
            let ticket = Ticket(queue.issued.0 + 1);
            let at = writer.progress.update(|progress| {
                let at = match progress.phase {
                    Phase::Running | Phase::Away => None,
                    Phase::Certifying(at) => at,
                    _ => return Err(Error::AbortedByQuestion),
                };
                progress.phase = Phase::Queued(ticket, at);
                Ok(at)
            })?;
            queue.issued = ticket;
            queue.batch.commits.push(Commit { writer, at, writes, done });
            ticket
        };
        pipeline.work.notify_one();
        if let Ok(Ok((at, writes))) = self.life.until_ended(Cause::Commit.during(durable)).await {
            // It has committed, whatever becomes of its stamps.
            let _ = self.life.until_ended(self.stamp(writes, at)).await;
            return Ok(());
        }
        let mut queue = pipeline.queue.lock();
        queue.closed = true;
        if ticket > queue.recorded || baton_host::planted!("rule-5-unknown-commit-called-aborted") {
            return Err(Error::Evicted.into());
        }
        baton_host::rare!("commit-outcome-unknown");
        Err(CommitError::Unknown(xid))
    }

    /// Serves the queue until the life ends.
    pub async fn run_pipeline(&self) -> Result<()> {
        let (mut recorder, quorum) = (Recorder::new(self), Quorum::new(self));
        let (mut ticking, mut last_sent, mut highest) =
            (FuturesOrdered::new(), Instant::default(), None);
        loop {
            let has_room = ticking.len() < TICKS_IN_FLIGHT;
            if (ticking.is_empty() || has_room && last_sent.elapsed() >= TICK_SPACING)
                && let Some((batch, last)) = self.pipeline.take_batch()
            {
                let half = (!batch.commits.is_empty()).then(|| quorum.hear_from_half());
                let half = OptionFuture::from(half).map(Option::transpose);
                let both = try_join(self.tick(batch.timestamps_needed()), half);
                ticking.push_back(both.map(move |it| (batch, last, it)));
                last_sent = baton_host::now();
            }
            let arrival = pin!(self.pipeline.work.notified());
            if ticking.is_empty() {
                arrival.await;
                continue;
            }
            let Either::Left((Some((batch, last, fresh)), _)) =
                select(ticking.next(), arrival).await
            else {
                continue;
            };
            let (mut fresh, _) = fresh?;
            batch.round.inspect(|&round| self.pipeline.rounds.answer(round));
            // Mirrors order only ticks that don't overlap, and timestamps must rise in queue order.
            if fresh.clone().next().is_some_and(|lowest| Some(lowest) <= highest)
                && !baton_host::planted!("mirrors-ticks-out-of-order")
            {
                baton_host::rare!("tick-overtaken-by-an-earlier-one");
                fresh = self.tick(batch.timestamps_needed()).await?;
            }
            debug_assert!(
                fresh.clone().all(|at| Some(at) > highest),
                "a batch's timestamps are below an earlier batch's"
            );
            highest = highest.max(fresh.highest());
            self.serve_batch(batch, last, fresh, &mut recorder).await?;
            self.pipeline.queue.lock().floors.pop_front();
        }
    }

    async fn serve_batch(
        &self,
        batch: Batch,
        last: Ticket,
        mut fresh: Ticks,
        recorder: &mut Recorder<'_>,
    ) -> Result<()> {
        let Batch { mut commits, certifications, snapshots, .. } = batch;
        let mut next = || fresh.next().expect("a timestamp for each");

        let mut timed =
            |commit: &mut Commit| (commit.writer.xid, *commit.at.get_or_insert_with(&mut next));
        let records: Vec<_> = commits.iter_mut().map(&mut timed).collect();
        let mut end = None;
        if let Some(lowest) = records.iter().map(|&(_, at)| at).min() {
            {
                let mut queue = self.pipeline.queue.lock();
                if queue.closed {
                    return Err(Error::Evicted);
                }
                queue.recorded = last;
                queue.unflushed.push_back(Unflushed { lowest, last });
            }
            end = Some(recorder.record(&records).await?);
            for (commit, &(_, at)) in commits.iter().zip(&records) {
                commit.writer.enter(Phase::Logged(at));
            }
        }

        let timed = certifications.into_iter().map(|(writer, sender)| {
            let at = next();
            writer.enter_if(|phase| phase == Phase::Certifying(None), Phase::Certifying(Some(at)));
            (sender, at)
        });
        for (sender, at) in timed.collect::<Vec<_>>() {
            let _gave_up = sender.send(at);
        }
        if !snapshots.is_empty() {
            let snapshot = Arc::new(Snapshot(next()));
            let held = (baton_host::now(), Arc::downgrade(&snapshot));
            self.pipeline.queue.lock().snapshots.push(held);
            snapshots.into_iter().for_each(|sender| drop(sender.send(snapshot.clone())));
        }

        if let Some(end) = end {
            let are_few = commits.len() <= FEW_COMMITS;
            for (commit, &(_, at)) in commits.iter_mut().zip(&records) {
                if are_few || commit.writes.lingers.iter().any(Linger::is_wanted) {
                    self.stamp(std::mem::take(&mut commit.writes), at).await?;
                }
            }
            // This starts the flush, even while the second task waits for an earlier one.
            let _ = self.cache.durable(end).now_or_never();
            self.pipeline.flushes.update(|flushes| flushes.push_back(Flush { end, commits }));
        }
        Ok(())
    }

    async fn tick(&self, count: usize) -> Result<Ticks> {
        if count == 0 {
            return Ok(Ticks::default());
        }
        let count = u32::try_from(count).expect("a connection waits for one tick at a time");
        self.counters.ticks.add_one();
        let ticks = self.life.storage().tick(count).await.map_err(|_| Error::Evicted)?;
        self.hear_of(ticks.highest().expect("some were asked for"));
        Ok(ticks)
    }

    /// Stamps a logged transaction's leaves that are still here, and leaves the rest to the sweeper.
    async fn stamp(&self, writes: Writes, at: Timestamp) -> Result<()> {
        if !writes.is_small() {
            self.sweeper.after_commit(writes, at);
            return Ok(());
        }
        let (forest, horizon) = (self.forest(), self.horizon.get());
        let (spans, lingers) = writes.into_parts();
        for span in spans {
            let block = match lingers.iter().find(|linger| linger.id() == span.leaf) {
                Some(linger) => linger.write().await,
                None => self.cache.try_write(span.leaf),
            };
            let mut finished = false;
            if let Some(mut leaf) =
                block.and_then(|block| forest.as_leaf(span.tree, block, &span.start))
            {
                self.revise(&mut leaf, &span, |cell| {
                    cell.tidy(|xid| self.standing(xid, LATEST), horizon)
                })?;
                finished = span.ends_within(&leaf);
            }
            if span.deletes {
                self.sweeper.sweep_after(at, [span]);
            } else if !finished {
                self.sweeper.sweep_soon([span]);
            }
        }
        Ok(())
    }

    /// Ends logged transactions as the log becomes durable, until the life ends.
    pub async fn finish_commits(&self) -> Result<()> {
        let pipeline = &self.pipeline;
        loop {
            let Flush { end, commits } = pipeline.flushes.until(VecDeque::pop_front).await;
            if !baton_host::planted!("rule-19-acknowledge-before-durable") {
                self.cache.durable(end).await?;
            }
            for commit in &commits {
                let verdict = Verdict::Committed(commit.at.expect("it was logged"));
                commit.writer.enter(Phase::Ended(verdict));
                self.writers.remember(commit.writer.xid, verdict);
            }
            let batch = pipeline.queue.lock().unflushed.pop_front().expect("it was listed");
            pipeline.durable.update(|durable| *durable = batch.last);
            for commit in commits {
                let _gave_up = commit.done.send((commit.at.expect("it was logged"), commit.writes));
            }
        }
    }
}

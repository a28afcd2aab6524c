//! The commit pipeline, which also hands out snapshots: the [`Queue`], with its waiters and its I/O.
//!
//! One task does what the queue says. It also stamps the leaves that other nodes are waiting for, so that those
//! stamps ride the same flush. The rest are left to each transaction's own worker, or the stamps would keep this
//! one thread too busy to serve many workers. A second task ends the transactions as the log becomes durable.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_cache::{Cache, Linger};
use baton_host::{Instant, planted};
use baton_membership::Life;
use baton_model::waits::Cause;
use baton_model::{Lsn, Timestamp};
use baton_storage::{Ticks, Time};
use futures::future::{Fuse, FutureExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::commit::outcomes::{Recorder, Verdict};
use crate::commit::queue::{Company, Queue, Round, Step, Want};
pub use crate::commit::queue::{Dependency, Ticket};
use crate::commit::writers::{Phase, Writer, Writers};
use crate::database::NodeState;
use crate::peers::{Message, Question};
use crate::spans::Writes;
use crate::watched::Watched;
use crate::{CommitError, Error, Result};

/// In a cluster, a batch of no more commits than this is stamped at once, since no later flush may be near.
/// Every tick waits for that, and nobody waits for a lone node's leaves.
const FEW_COMMITS: usize = 2;

/// Holds the horizon back for as long as it lives.
#[derive(Debug)]
pub struct Snapshot(pub Timestamp);

struct Commit {
    writer: Arc<Writer>,
    ticket: Ticket,
    /// Known from the start if the transaction was certified.
    at: Option<Timestamp>,
    writes: Writes,
    /// Gets the timestamp, and whatever is left to stamp.
    done: oneshot::Sender<(Timestamp, Writes)>,
}

#[derive(Default)]
pub struct Waiters {
    commits: Vec<Commit>,
    /// Each gets a timestamp of its own, as does the transaction if it is being certified.
    certifications: Vec<(Arc<Writer>, oneshot::Sender<Timestamp>)>,
    snapshots: Vec<oneshot::Sender<Arc<Snapshot>>>,
}

impl Company for Waiters {
    fn absorb(&mut self, later: Self) {
        self.commits.extend(later.commits);
        self.certifications.extend(later.certifications);
        self.snapshots.extend(later.snapshots);
    }
}

#[derive(Default)]
struct State {
    queue: Queue<Waiters>,
    /// With the times at which they were taken.
    snapshots: Vec<(Instant, Weak<Snapshot>)>,
    /// See [`Pipeline::pin_horizon`].
    pinned: Option<Timestamp>,
    /// Each waits for a round to be answered, and a commit to be durable.
    replies: Vec<(Round, Ticket, oneshot::Sender<()>)>,
}

impl State {
    fn hold(&mut self, at: Timestamp) -> Arc<Snapshot> {
        let held = Arc::new(Snapshot(at));
        self.snapshots.push((baton_host::now(), Arc::downgrade(&held)));
        held
    }
}

pub struct Pipeline {
    life: Arc<Life>,
    cache: Cache,
    state: Mutex<State>,
    /// Copies of the queue's rounds, which every statement reads.
    started: AtomicU64,
    answered: AtomicU64,
    work: Notify,
    flushes: Watched<VecDeque<(Lsn, Time, Vec<Commit>)>>,
}

impl Pipeline {
    pub fn new(life: Arc<Life>, cache: Cache) -> Self {
        let (state, started, answered, work, flushes) = Default::default();
        Self { life, cache, state, started, answered, work, flushes }
    }

    /// For a change that may give the queue's driver something to do.
    pub fn tell<T>(&self, change: impl FnOnce(&mut Queue<Waiters>) -> T) -> T {
        let result = change(&mut self.state.lock().queue);
        self.work.notify_one();
        result
    }

    /// Call it when the view has changed, or who asks to join.
    pub fn count_nodes(&self) {
        self.tell(|queue| {
            let view = self.life.view();
            let others = view.lives().filter(|&life| life != self.life.id()).collect();
            queue.quorum.adopt(others, self.life.outsiders(&view));
        });
    }

    /// For a change that may start a round, or let replies go.
    fn advance<T>(&self, change: impl FnOnce(&mut Queue<Waiters>) -> T) -> T {
        let State { queue, replies, .. } = &mut *self.state.lock();
        let (before, result) = ((queue.answered, queue.durable), change(queue));
        self.started.store(queue.started.0, SeqCst);
        if (queue.answered, queue.durable) != before {
            self.answered.store(queue.answered.0, SeqCst);
            let paid = replies.extract_if(.., |it| it.0 <= queue.answered && it.1 <= queue.durable);
            paid.for_each(|(_, _, reply)| _ = reply.send(()));
        }
        result
    }

    /// A snapshot whose tick is requested after this call (rule 20).
    pub async fn snapshot(&self) -> Result<Arc<Snapshot>> {
        if planted!("rule-20-spare-snapshot")
            && let Some(spare) =
                self.state.lock().snapshots.iter().rev().find_map(|it| it.1.upgrade())
        {
            return Ok(spare);
        }
        let (sender, snapshot) = oneshot::channel();
        self.tell(|queue| queue.join(Want::Tick).snapshots.push(sender));
        Cause::Tick.during(snapshot).await.map_err(|_| Error::Evicted)
    }

    /// The highest timestamp that this node has heard of.
    pub fn latest(&self) -> Timestamp {
        self.state.lock().queue.latest
    }

    /// The same, which the horizon won't pass while the
    /// result lives. It costs no tick, and so is too stale to read at.
    pub fn hold_horizon(&self) -> Arc<Snapshot> {
        let state = &mut *self.state.lock();
        state.hold(state.queue.latest)
    }

    /// Keeps the horizon from passing an older timestamp, unless it has already.
    pub fn hold_horizon_at(&self, at: Timestamp) -> Arc<Snapshot> {
        self.state.lock().hold(at)
    }

    /// Holds the horizon at a timestamp for however long, in place of the last that was given.
    pub fn pin_horizon(&self, at: Option<Timestamp>) {
        self.state.lock().pinned = at;
    }

    /// The lowest timestamp that this node may still read at, and the highest that it has heard of.
    pub fn bounds(&self, max_age: Duration) -> (Timestamp, Timestamp) {
        let State { queue, snapshots, pinned, .. } = &mut *self.state.lock();
        let cutoff = baton_host::now() - max_age;
        snapshots.retain(|(taken, snapshot)| *taken >= cutoff && snapshot.strong_count() > 0);
        let held = snapshots.iter().filter_map(|(_, snapshot)| Some(snapshot.upgrade()?.0));
        (held.chain(*pinned).fold(queue.floor().min(queue.latest), Ord::min), queue.latest)
    }

    pub fn hear_of(&self, issued: Timestamp) {
        self.cache.hear_of(issued);
        let queue = &mut self.state.lock().queue;
        queue.latest = queue.latest.max(issued);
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
        let (sender, at) = oneshot::channel();
        self.tell(|queue| {
            queue.join(Want::Timestamp).certifications.push((writer.clone(), sender))
        });
        Cause::Tick.during(at).await.map_err(|_| Error::Evicted)
    }

    pub fn second_ticks(&self) -> u64 {
        self.state.lock().queue.second_ticks
    }

    /// Any later round will be sent after this moment.
    pub fn started(&self) -> Round {
        Round(self.started.load(SeqCst))
    }

    /// Makes sure that the round will be started, if it has not been.
    pub fn request_round(&self, round: Round) {
        if round > self.started() {
            self.tell(|queue| (round > queue.started).then(|| _ = queue.join(Want::Tick)));
        }
    }

    /// Waits until every commit that this life has queued is durable.
    pub async fn settle_all(&self) -> Result<()> {
        let ticket = self.state.lock().queue.issued;
        self.settle((Round(0), Dependency { ticket, ..Dependency::default() })).await
    }

    pub fn is_settled(&self, dependency: Dependency) -> bool {
        let queue = &self.state.lock().queue;
        queue.last_ticket(dependency) <= queue.durable
    }

    /// Whether [`Self::settle`] has nothing to wait for.
    pub fn is_paid(&self, (round, dependency): (Round, Dependency)) -> bool {
        round.0 <= self.answered.load(SeqCst)
            && (dependency == Dependency::default() || self.is_settled(dependency))
    }

    /// Waits until storage has answered the round (rule 17), and the dependency is durable (rule 18).
    pub async fn settle(&self, (round, dependency): (Round, Dependency)) -> Result<()> {
        self.request_round(round);
        let tick =
            (round.0 > self.answered.load(SeqCst)).then(|| (Cause::Tick, Dependency::default()));
        let flush = (dependency != Dependency::default()).then_some((Cause::Commit, dependency));
        for (cause, dependency) in tick.into_iter().chain(flush) {
            let paid = {
                let State { queue, replies, .. } = &mut *self.state.lock();
                let ticket = queue.last_ticket(dependency);
                if round <= queue.answered && ticket <= queue.durable {
                    continue;
                }
                let (reply, paid) = oneshot::channel();
                replies.push((round, ticket, reply));
                paid
            };
            let _is_kept_until_sent = self.life.until_ended(cause.during(paid)).await?;
        }
        Ok(())
    }

    /// Commits a transaction, and returns what is left to stamp once that is durable. Nothing can interrupt it.
    pub async fn commit(
        &self,
        writer: Arc<Writer>,
        writes: Writes,
    ) -> Result<(Timestamp, Writes), CommitError> {
        let (xid, (done, durable)) = (writer.xid, oneshot::channel());
        // Its locks are about to pass on, perhaps within the same microsecond.
        let time = self.life.storage().time();
        time.hear(time.to_tell());
        let ticket = self.tell(|queue| {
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
            let waiters = queue.join(Want::Commit { is_timed: at.is_some() });
            waiters.commits.push(Commit { writer, ticket, at, writes, done });
            Ok::<_, Error>(ticket)
        })?;
        if let Ok(Ok(unstamped)) = self.life.until_ended(Cause::Commit.during(durable)).await {
            return Ok(unstamped);
        } else if self.tell(|queue| queue.give_up(ticket)) {
            return Err(Error::Evicted.into());
        }
        baton_host::rare!("commit-outcome-unknown");
        Err(CommitError::Unknown(xid))
    }

    /// Does what the queue says, until the life ends.
    pub async fn run(&self, node: &Arc<NodeState>) -> Result<()> {
        let (mut recorder, mut ticker) = (Recorder::new(node), self.life.storage().ticker());
        let mut rounds = VecDeque::new();
        // The commits that have been served, and not yet recorded.
        let mut served = Vec::new();
        loop {
            let now = baton_host::now();
            match self.advance(|queue| queue.step(now)) {
                Step::Tick(round, count) => {
                    node.counters.ticks.add_one();
                    ticker.ask(count);
                    rounds.push_back((round, now));
                }
                Step::Ask(to, ticket) => {
                    node.tell(to, &Message::Question(ticket.0, Question::HasView))
                }
                Step::Probe(to, ticket) => self.life.spawn({
                    let node = node.clone();
                    async move {
                        let answers = node.life.outsider_answers(to).await;
                        node.pipeline.tell(|queue| queue.quorum.probed(to, ticket, answers));
                    }
                }),
                Step::Serve(waiters, ticks) => served.extend(self.serve(waiters, ticks)),
                Step::Record(last) => {
                    let later = served.split_off(served.partition_point(|it| it.ticket <= last));
                    self.record(node, std::mem::replace(&mut served, later), &mut recorder).await?
                }
                Step::Wait(until) => futures::select_biased! {
                    ticks = ticker.answer().fuse() => {
                        let (round, sent) = rounds.pop_front().expect("it was asked for");
                        let ticks = ticks.map_err(|_| Error::Evicted)?;
                        ticks.highest().inspect(|&highest| self.cache.hear_of(highest));
                        let pace = self.life.storage().pace().get();
                        self.advance(|queue| {
                            queue.spacing.answered(sent.elapsed(), pace);
                            queue.ticked(round, ticks);
                        });
                    }
                    () = self.work.notified().fuse() => {}
                    () = until.map_or(Fuse::terminated(), |at| baton_host::sleep_until(at).fuse()) => {}
                },
            }
        }
    }

    /// Hands out a batch's timestamps, and returns its commits.
    fn serve(&self, waiters: Waiters, mut ticks: Ticks) -> Vec<Commit> {
        let Waiters { mut commits, certifications, snapshots } = waiters;
        let mut next = || ticks.next().expect("a timestamp for each");
        for commit in commits.iter_mut().filter(|commit| commit.at.is_none()) {
            commit.at = Some(next());
            if !planted!("rule-20-snapshot-before-a-commits-timestamp") {
                commit.writer.enter(Phase::Queued(commit.ticket, commit.at));
            }
        }
        let timed = certifications.into_iter().map(|(writer, sender)| {
            let at = next();
            writer.enter_if(|phase| phase == Phase::Certifying(None), Phase::Certifying(Some(at)));
            (sender, at)
        });
        Vec::from_iter(timed).into_iter().for_each(|(sender, at)| _ = sender.send(at));
        if !snapshots.is_empty() {
            let snapshot = self.hold_horizon_at(next());
            snapshots.into_iter().for_each(|sender| drop(sender.send(snapshot.clone())));
        }
        commits
    }

    async fn record(
        &self,
        node: &NodeState,
        mut commits: Vec<Commit>,
        recorder: &mut Recorder<'_>,
    ) -> Result<()> {
        let timed = |it: &Commit| (it.writer.xid, it.at.expect("it was served"));
        let records = Vec::from_iter(commits.iter().map(timed));
        let lowest = records.iter().map(|&(_, at)| at).min().expect("there are some");
        if !self.state.lock().queue.record(commits[commits.len() - 1].ticket, lowest) {
            return Err(Error::Evicted);
        }
        let end = recorder.record(&records).await?;
        for (commit, &(_, at)) in commits.iter().zip(&records) {
            commit.writer.enter(Phase::Logged(at));
        }
        let may_be_wanted_soon = records.len() <= FEW_COMMITS && !self.life.is_alone();
        for (commit, &(_, at)) in commits.iter_mut().zip(&records) {
            if may_be_wanted_soon || commit.writes.lingers.iter().any(Linger::is_wanted) {
                std::mem::take(&mut commit.writes).stamp(node, at).await?;
            }
        }
        // This starts the flush, even while the second task waits for an earlier one.
        let _ = self.cache.durable(end).now_or_never();
        self.flushes.update(|flushes| flushes.push_back((end, recorder.ceiling.stored, commits)));
        Ok(())
    }

    /// Ends logged transactions as the log becomes durable, until the life ends.
    pub async fn finish_commits(&self, writers: &Writers) -> Result<()> {
        loop {
            let (end, time, commits) = self.flushes.until(VecDeque::pop_front).await;
            if !planted!("rule-19-acknowledge-before-durable") {
                self.cache.durable(end).await?;
            }
            self.life.storage().time().note_stored(time);
            for commit in &commits {
                let verdict = Verdict::Committed(commit.at.expect("it was logged"));
                commit.writer.enter(Phase::Ended(verdict));
                writers.remember(commit.writer.xid, verdict);
            }
            self.advance(Queue::flushed);
            for commit in commits {
                let _gave_up = commit.done.send((commit.at.expect("it was logged"), commit.writes));
            }
        }
    }
}

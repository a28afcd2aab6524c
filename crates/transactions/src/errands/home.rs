//! Receiving an errand, and answering it.
//!
//! No errand begins its commit once its origin is known to be dead. So when those that had begun
//! have ended, the receipts here tell all that this life will ever commit for that origin. The others
//! are aborted before anybody is told so, or a second run would meet the locks of the first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{Ordering, fence};
use std::time::Duration;

use baton_host::Instant;
use baton_model::{HashMap, LifeId};
use bytes::Bytes;

use super::cipher::Envelope;
use super::{Delivery, Dispatch, Stub};
use crate::commit::writers::Writer;
use crate::database::NodeState;
use crate::peers::{Answer, Message};
use crate::watched::Watched;
use crate::{Connection, Database, Error, Result, Transaction, Xid};

/// An operator can't see what an errand waits for, so its origin takes over such a wait this soon.
const BEHIND_A_CLIENT: Duration = Duration::from_millis(1500);
/// In a crowd, or behind other pipelines, it waits this long. Back on their own nodes, errands would take the
/// row round all of those once it is free, and more would queue up meanwhile (journal/convoys.md).
const IN_A_CROWD: Duration = Duration::from_secs(10);
const CROWD: usize = 8;

pub struct Home {
    /// One for each worker, from when the worker first asks for an errand. An origin has one
    /// errand at most for each of its connections, which bounds them.
    inboxes: Box<[Inbox]>,
    /// How many errands of each origin are committing.
    committing: Watched<HashMap<LifeId, usize>>,
}

impl Default for Home {
    fn default() -> Self {
        let inboxes = (0..baton_host::workers()).map(|_| Watched::default()).collect();
        Self { inboxes, committing: Watched::default() }
    }
}

type Inbox = Watched<Option<Unbegun>>;
type Arrival = (LifeId, u64, Dispatch, Option<Envelope>, Instant);

/// An errand is here until a connection shows its number, so a cancel always finds it.
#[derive(Default)]
struct Unbegun {
    waiting: VecDeque<Arrival>,
    /// The numbers of those that are on their way to a connection, and whether each has been cancelled.
    taken: Vec<(u64, bool)>,
}

impl Unbegun {
    fn take(&mut self) -> Option<Arrival> {
        self.waiting.pop_front().inspect(|&(_, number, ..)| self.taken.push((number, false)))
    }

    /// Says whether it has been cancelled.
    fn forget(&mut self, number: u64) -> bool {
        let at = self.taken.iter().position(|&(other, _)| other == number);
        at.is_some_and(|at| self.taken.swap_remove(at).1)
    }
}

/// An errand at its home. One that is dropped unanswered must be followed by the end of the life.
pub struct Errand {
    node: Arc<NodeState>,
    pub origin: LifeId,
    number: u64,
    stub: Option<Stub>,
    envelope: Option<Envelope>,
    has_begun: bool,
    is_committing: bool,
    pub request: Bytes,
    pub arrived: Instant,
}

impl NodeState {
    fn inbox_for(&self, number: u64) -> &Inbox {
        let workers = baton_host::workers_for_clients();
        &self.errands.home.inboxes[workers.start + number as usize % workers.len()]
    }

    pub(crate) fn receive_errand(
        &self,
        origin: LifeId,
        number: u64,
        dispatch: Dispatch,
        envelope: Option<Envelope>,
    ) {
        let arrival = (origin, number, dispatch, envelope, baton_host::now());
        let add = |inbox: &mut Unbegun| inbox.waiting.push_back(arrival);
        if self.inbox_for(number).update(|inbox| inbox.as_mut().map(add)).is_none() {
            self.deliver_back(origin, number, Delivery::Declined(Bytes::new()));
        }
    }

    /// Declines an errand that has yet to begin, or stops one that has.
    pub(crate) fn cancel_errand(&self, number: u64) {
        let waiting = self.inbox_for(number).lock().as_mut().and_then(|inbox| {
            inbox.taken.iter_mut().for_each(|(other, cancelled)| *cancelled |= *other == number);
            inbox.waiting.remove(inbox.waiting.iter().position(|&(_, other, ..)| other == number)?)
        });
        match waiting {
            Some((origin, ..)) => {
                self.deliver_back(origin, number, Delivery::Declined(Bytes::new()))
            }
            None => self.sessions.cancel_errand(number),
        }
    }

    fn deliver_back(&self, origin: LifeId, number: u64, delivery: Delivery) {
        self.tell(origin, &Message::Answer(number, Ok(Answer::Errand(delivery))));
    }

    /// Waits until no errand of a dead origin can still commit here, or has a lock.
    pub(crate) async fn finish_errands_from(&self, origin: LifeId) {
        let is_idle = |counts: &mut HashMap<_, _>| (!counts.contains_key(&origin)).then_some(());
        self.errands.home.committing.until(is_idle).await;
        // One that has yet to take an ID will then find its origin dead.
        fence(Ordering::SeqCst);
        for session in self.sessions.all() {
            // In this order, so that the ID is not that of a later errand.
            let xid = Xid(session.xid.load(Ordering::Acquire));
            if xid.0 != 0
                && session.origin.load(Ordering::Relaxed) == origin.0
                && let Some(writer) = self.writers.get(xid)
            {
                self.abort_orphan(&writer);
            }
        }
    }

    fn abort_orphan(&self, writer: &Writer) {
        if !baton_host::planted!("errand-of-the-dead-keeps-its-locks")
            && !baton_host::planted!("errand-commits-for-a-dead-origin")
        {
            baton_host::rare!("errand: it is aborted for its dead origin");
            self.writers.abort(writer);
        }
    }
}

impl Database {
    /// The next errand for this worker.
    pub async fn next_errand(&self) -> Errand {
        let inbox = &self.0.errands.home.inboxes[baton_host::worker()];
        let (origin, number, Dispatch { stub, request }, envelope, arrived) =
            inbox.until(|inbox| inbox.get_or_insert_default().take()).await;
        Errand {
            node: self.0.clone(),
            origin,
            number,
            stub,
            envelope,
            has_begun: false,
            is_committing: false,
            request,
            arrived,
        }
    }
}

impl Connection {
    /// Whether it runs another node's transactions.
    pub fn is_errand(&self) -> bool {
        self.0.session.errand.load(Ordering::Relaxed) != 0
    }

    /// For an errand that has just shown its ID.
    pub(crate) fn abort_if_orphaned(&self, writer: &Writer) {
        fence(Ordering::SeqCst);
        if self.node().life.view().fences(LifeId(self.0.session.origin.load(Ordering::Relaxed))) {
            self.node().abort_orphan(writer);
        }
    }

    /// Takes a keeper's word on the line that it waits in.
    pub(crate) fn note_line(&self, still_for: Duration, length: usize) {
        let mut leaves = self.0.leaves.borrow_mut();
        (leaves.queue_moved, leaves.queue_length) = (baton_host::now() - still_for, length);
    }

    /// When a wait for a lock that has been wanted `since` times out. An errand also gives up on a
    /// queue that stands still, but never on one that moves.
    pub(crate) fn lock_deadline(&self, since: Instant) -> Option<Instant> {
        let leaves = self.0.leaves.borrow();
        let is_patient = leaves.queue_length >= CROWD
            || leaves.gathering.as_ref().is_some_and(|it| it.is_among_pipelines);
        let patience = if is_patient { IN_A_CROWD } else { BEHIND_A_CLIENT };
        let stalled = self.is_errand().then(|| since.max(leaves.queue_moved) + patience);
        self.lock_timeout(since).map(|limit| since + limit).into_iter().chain(stalled).min()
    }
}

impl Errand {
    /// Whether its origin has made ready for a commit that stores something.
    pub fn may_write(&self) -> bool {
        self.stub.is_some()
    }

    /// Lets the origin cancel the connection's statements, until it runs another errand.
    pub fn run_on(&mut self, connection: &Connection) {
        connection.0.session.origin.store(self.origin.0, Ordering::Relaxed);
        connection.0.session.errand.store(self.number, Ordering::Relaxed);
        self.has_begun = true;
        if self.leave_inbox() {
            connection.handle().cancel();
        }
    }

    /// Says whether it has been cancelled there.
    fn leave_inbox(&self) -> bool {
        self.node.inbox_for(self.number).lock().as_mut().is_some_and(|it| it.forget(self.number))
    }

    /// Call this once, just before the commit, with what [`Self::answer`] will be given after it.
    pub async fn sign(&mut self, transaction: &Transaction, reply: &Bytes) -> Result<()> {
        if transaction.xid_if_assigned().is_none() {
            return Ok(());
        }
        // The origin looks for the receipt as soon as this life is fenced, so no later one may commit.
        let is_this_life = Arc::ptr_eq(transaction.node(), &self.node);
        let stub = self.stub.take().filter(|_| is_this_life).ok_or(Error::Evicted)?;
        let stored = match self.envelope.take() {
            Some(envelope) => envelope.enclose(reply),
            None if self.node.allows_clear_replies() => reply.to_vec(),
            // It was sent before the level rose, and its origin will run it.
            None => return Err(Error::Evicted),
        };
        self.node.write_receipt(transaction, self.origin, stub, self.number, &stored).await?;
        let mut committing = self.node.errands.home.committing.lock();
        if self.node.life.view().fences(self.origin)
            && !baton_host::planted!("errand-commits-for-a-dead-origin")
        {
            baton_host::rare!("errand: its origin dies before the commit");
            return Err(Error::Evicted);
        }
        *committing.entry(self.origin).or_default() += 1;
        self.is_committing = true;
        Ok(())
    }

    /// The transaction has committed, or has been confirmed if it only read.
    pub fn answer(self, reply: Bytes) {
        if self.is_committing {
            baton_host::rare!("errand: it commits");
        }
        let delivery = if self.is_committing { Delivery::Committed } else { Delivery::Read };
        self.end(delivery(reply));
    }

    /// The transaction has been rolled back.
    pub fn decline(self, reason: Bytes) {
        self.end(Delivery::Declined(reason));
    }

    fn end(self, delivery: Delivery) {
        if !self.has_begun {
            self.leave_inbox();
        }
        if self.is_committing {
            self.node.errands.home.committing.update(|counts| {
                let count = counts.get_mut(&self.origin).expect("it was counted");
                *count -= 1;
                if *count == 0 {
                    counts.remove(&self.origin);
                }
            });
        }
        self.node.deliver_back(self.origin, self.number, delivery);
    }
}

//! Waiting for a lock, and finding out that the wait can never end.
//!
//! A session waits for one party at a time, so the waits form chains. Once a wait has lasted the
//! deadlock timeout, its session follows the chain from node to node. If that leads back to itself
//! twice through the very same waits, all of them held at one instant between the two rounds, and
//! the session gives up with `40P01`. As in PostgreSQL, the victim is whoever looks first after the
//! cycle has closed. But if a change of a table is awaited only for a lock that it has yet to get,
//! that change is the victim, since any number of others may be lined up to close the same cycle.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use baton_host::Instant;
use baton_model::LifeId;
use baton_model::waits::Cause;
use futures::future::{Either, select};
use serde::{Deserialize, Serialize};

use crate::commit::status::{Inquiry, Report};
use crate::commit::writers::{Phase, Progress};
use crate::database::NodeState;
use crate::locks::line::order::PlaceId;
use crate::locks::mode::Mode;
use crate::locks::tables::{LOOK_FOR_HOLDER, User};
use crate::peers::{Answer, Question};
use crate::session::{Session, SessionId};
use crate::{Connection, Error, Result, Rivals, Xid};

/// When two sessions find one cycle at once, one of them gives the other this long to break it.
const DEFERENCE: Duration = Duration::from_millis(20);
/// A look can miss a cycle, as when a line is changing its head.
const LATER_LOOKS: Duration = Duration::from_millis(500);
/// Thousands may stand in one line, so their looks grow rarer, until they are this far apart.
const RAREST_LOOKS: Duration = Duration::from_secs(4);

/// What a session can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Party {
    /// A transaction, for as long as its count of releases stays the same.
    Transaction(Xid, u64),
    /// A transaction, until it ends.
    End(Xid),
    /// Whoever holds back this place in this line. The keeper names a [`Party::Waiter`].
    Line(Xid, PlaceId),
    /// A waiter, for as long as it has this place and holds back this mode.
    Waiter(PlaceId, Mode),
    TableUser(User),
}

impl Party {
    pub fn life(self) -> LifeId {
        match self {
            Party::Transaction(xid, _) | Party::End(xid) | Party::Line(xid, _) => xid.life(),
            Party::Waiter(place, _) => place.life(),
            Party::TableUser(User { life, .. }) => life,
        }
    }
}

/// One wait of one session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Edge {
    session: SessionId,
    serial: u64,
    pub on: Party,
    /// If it is for a table's lock.
    table: Option<u64>,
    /// Its session's deadlock timeout.
    patience: Duration,
    /// It has found a cycle, and offers to be its victim.
    bids: bool,
    has_looked: bool,
    /// See [`Connection::spare_in_deadlocks`].
    is_spared: bool,
}

/// The transaction that a waiter last waited for, and its count of releases then. A release after
/// the waiter's look at the row thus ends the next wait at once. A first wait takes the count to
/// be 0, and at worst looks at the row once too often.
#[derive(Default)]
pub struct Awaited(Option<(Xid, u64)>);

/// `chain` has the other waits of the cycle that `start` is in.
fn may_be_victim(start: &Edge, chain: &[Edge]) -> bool {
    if start.is_spared && !chain.iter().all(|edge| edge.is_spared) {
        return false;
    }
    let before = || std::iter::once(start).chain(chain);
    let links = || before().zip(chain.iter().chain([start]));
    // A change can be spared, as in PostgreSQL, by giving it a longer timeout than the others have.
    let is_change = |&(waiter, change): &(&Edge, &Edge)| {
        matches!((waiter.on, change.on), (Party::Transaction(..), Party::TableUser(_)))
            && waiter.table == change.table
            && !change.is_spared
            && before().all(|other| other.patience >= change.patience)
    };
    if links().any(|link| is_change(&link)) {
        return links().filter(is_change).any(|(_, change)| change.session == start.session);
    }
    // A line's head is no use as a victim, since the next would take over its wait.
    let is_in_line = |edge: &Edge| matches!(edge.on, Party::Line(..));
    let mut others = before().zip(chain).filter(|(waiter, _)| !is_in_line(waiter));
    // Even a first look leaves the cycle to one that has just closed it, and will look sooner after that.
    let is_next =
        |edge: &Edge| !edge.has_looked && (start.has_looked || edge.patience < start.patience);
    !chain.last().is_some_and(is_in_line) && !others.any(|(_, edge)| is_next(edge))
}

struct Waiting<'s>(&'s Session);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        *self.0.waiting.lock() = None;
    }
}

impl NodeState {
    /// Waits until a transaction has let go, or its count of releases is not `seen`.
    pub async fn released(&self, xid: Xid, seen: u64) -> Result<Report> {
        self.released_by(xid, Inquiry::Release, seen).await
    }

    async fn released_by(
        &self,
        xid: Xid,
        inquiry: fn(u64) -> Inquiry,
        seen: u64,
    ) -> Result<Report> {
        let Some(writer) = self.writers.get(xid).filter(|_| self.group(xid).is_none()) else {
            return self.inquire(xid, inquiry(seen)).await;
        };
        let done = |now: &mut Progress| {
            let holds = matches!(now.phase, Phase::Running | Phase::Certifying(_));
            (now.releases != seen || !holds).then_some(now.as_open())
        };
        Ok(writer.progress.until(done).await)
    }

    /// The wait of the session behind one of this node's parties.
    pub fn edge_from(&self, party: Party) -> Option<Edge> {
        *self.sessions.get(self.session_behind(party)?)?.waiting.lock()
    }

    pub fn session_behind(&self, party: Party) -> Option<SessionId> {
        Some(match party {
            Party::Transaction(xid, seen) => {
                let writer = self.writers.get(xid)?;
                let Progress { phase, releases, .. } = *writer.progress.lock();
                (phase == Phase::Running && releases == seen).then_some(writer.session)?
            }
            Party::End(xid) => {
                let writer = self.writers.get(xid)?;
                (writer.phase() == Phase::Running).then_some(writer.session)?
            }
            Party::Line(..) => return None,
            Party::Waiter(place, mode) => self.session_at(place, mode)?,
            Party::TableUser(user) => self.is_using(user).then_some(user.session)?,
        })
    }

    /// Asks a question about a party of the life that has its session. `None` if there is no such session.
    pub async fn ask_about(
        &self,
        mut party: Party,
        question: fn(Party) -> Question,
    ) -> Result<Option<Answer>> {
        if let Party::Line(line, place) = party {
            match self.ask(line.life(), Question::Ahead(line, place)).await? {
                Some(Answer::Ahead(Some(waiter))) => party = waiter,
                _ => return Ok(None),
            }
        }
        self.ask(party.life(), question(party)).await
    }

    /// The waits that lead from `start` back to it, if any do.
    async fn follow_chain(&self, start: Edge) -> Result<Option<Vec<Edge>>> {
        let (mut chain, mut on) = (Vec::<Edge>::new(), start.on);
        loop {
            match self.ask_about(on, Question::WaitsFor).await? {
                Some(Answer::WaitsFor(Some(edge))) if edge.session == start.session => {
                    return Ok(Some(chain).filter(|chain| !chain.is_empty()));
                }
                Some(Answer::WaitsFor(Some(edge)))
                    if chain.iter().all(|earlier| earlier.session != edge.session) =>
                {
                    on = edge.on;
                    chain.push(edge);
                }
                _ => return Ok(None),
            }
        }
    }

    /// The other waits of the cycle that `start` is in, if it may be that cycle's victim.
    async fn look_for_cycle(&self, start: Edge) -> Result<Option<Vec<Edge>>> {
        let Some(chain) = self.follow_chain(start).await? else { return Ok(None) };
        if !may_be_victim(&start, &chain) {
            return Ok(None);
        }
        let edges = || chain.iter().chain([&start]);
        // A table's user that is queueing for a stronger lock passes that queue once it finds out
        // that it is being waited for, so such a cycle counts only if it outlasts that.
        let is_for_user = |edge: &Edge| matches!(edge.on, Party::TableUser(_));
        if edges().any(is_for_user) && !edges().all(is_for_user) {
            baton_host::sleep(3 * LOOK_FOR_HOLDER).await;
        }
        Ok(Some(chain))
    }
}

impl Connection {
    /// From now on, another is the victim of any deadlock that it is in, unless all of them are spared.
    pub fn spare_in_deadlocks(&self) {
        self.0.is_spared.set(true);
    }

    /// Runs a wait for a lock that has been wanted since `since`, under the lock timeout and the
    /// search for deadlocks.
    pub(crate) async fn wait_for<T>(
        &self,
        on: Party,
        since: Instant,
        wait: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.node().counters.lock_waits.add_one();
        self.note_rivals(Rivals::Somewhere);
        self.within_lock_timeout(since, self.unless_deadlocked(on, wait)).await?
    }

    /// The same without the search, for a wait that is for nobody in particular.
    pub(crate) async fn within_lock_timeout<T>(
        &self,
        since: Instant,
        wait: impl Future<Output = T>,
    ) -> Result<T> {
        let wait = Cause::Lock.during(wait);
        let ended = match self.lock_deadline(since) {
            None => self.interruptible(wait).await?,
            Some(deadline) => {
                let limited = baton_host::timeout_at(deadline, wait);
                self.interruptible(limited).await?.map_err(|_| Error::LockTimeout)?
            }
        };
        self.note_end_of_wait();
        Ok(ended)
    }

    /// Runs a wait as a part of the search for deadlocks.
    pub(crate) async fn unless_deadlocked<T>(
        &self,
        on: Party,
        wait: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let session = &*self.0.session;
        let serial = self.next_serial();
        let table = session.wanted.lock().table().filter(|_| !matches!(on, Party::End(_)));
        let (patience, bids, has_looked) = (self.0.timeouts.get().deadlock, false, false);
        let is_spared = self.0.is_spared.get();
        let edge =
            Edge { session: session.id, serial, on, table, patience, bids, has_looked, is_spared };
        *session.waiting.lock() = Some(edge);
        let _waiting = Waiting(session);
        match select(pin!(wait), pin!(self.watch_for_deadlock(edge))).await {
            Either::Left((result, _)) => result,
            Either::Right((Err(error), _)) => Err(error),
        }
    }

    async fn watch_for_deadlock(&self, mut edge: Edge) -> Result<Infallible> {
        // Two that both want to upgrade a table lock need not wait to be told.
        if matches!(edge.on, Party::TableUser(_))
            && let Ok(Some(chain)) = self.node().follow_chain(edge).await
            && matches!(chain[..], [Edge { on: Party::TableUser(_), .. }])
        {
            baton_host::rare!("deadlock-of-two-upgrades");
        } else {
            baton_host::sleep(edge.patience).await;
        }
        let mut pause = LATER_LOOKS;
        loop {
            if let Some(cycle) = self.node().look_for_cycle(edge).await?
                && self.is_victim(edge, &cycle).await?
            {
                self.node().counters.deadlocks.add_one();
                return Err(Error::Deadlock);
            }
            edge.has_looked = true;
            *self.0.session.waiting.lock() = Some(edge);
            baton_host::sleep(pause).await;
            if matches!(edge.on, Party::Line(..)) {
                pause = RAREST_LOOKS.min(2 * pause);
            }
        }
    }

    /// The victim is one that has bid, and then seen the same cycle with no other bid. Lower sessions
    /// take theirs back, so the highest soon does. Says `false` once the cycle is gone.
    async fn is_victim(&self, edge: Edge, cycle: &[Edge]) -> Result<bool> {
        let identity = |edge: &Edge| (edge.session, edge.serial);
        let is_same = |again: &Vec<Edge>| again.iter().map(identity).eq(cycle.iter().map(identity));
        let publish = |bids| *self.0.session.waiting.lock() = Some(Edge { bids, ..edge });
        let mut bids = true;
        publish(bids);
        while let Some(again) = self.node().follow_chain(edge).await?.filter(is_same) {
            let highest = again.iter().filter(|it| it.bids).map(|it| it.session).max();
            if bids && highest.is_none() {
                return Ok(true);
            }
            bids = highest < Some(edge.session);
            publish(bids);
            baton_host::sleep(DEFERENCE).await;
        }
        Ok(false)
    }

    /// Waits until a transaction has let go of some or all of its locks. A local one that is
    /// queued to commit has let go, and is still reported as open.
    pub(crate) async fn await_release(
        &self,
        xid: Xid,
        awaited: &mut Awaited,
        since: Instant,
    ) -> Result<Report> {
        self.await_release_by(xid, Inquiry::Release, awaited, since).await
    }

    /// The same, with an `inquiry` that says when one on another node counts as having let go.
    pub(crate) async fn await_release_by(
        &self,
        xid: Xid,
        inquiry: fn(u64) -> Inquiry,
        awaited: &mut Awaited,
        since: Instant,
    ) -> Result<Report> {
        let node = self.node();
        let seen = awaited.0.filter(|&(last, _)| last == xid).map_or(0, |(_, seen)| seen);
        if xid.life() != node.id {
            self.0.leaves.borrow_mut().loosen();
        }
        let released = node.released_by(xid, inquiry, seen);
        let report = self.wait_for(Party::Transaction(xid, seen), since, released).await?;
        match report {
            Report::Open { releases, .. } => awaited.0 = Some((xid, releases)),
            Report::Group { member, releases } => {
                baton_host::rare!("waiter-outwaits-a-groups-member");
                let released = node.released(member, releases);
                self.wait_for(Party::Transaction(member, releases), since, released).await?;
            }
            Report::Ended(_) => {}
        }
        Ok(report)
    }
}

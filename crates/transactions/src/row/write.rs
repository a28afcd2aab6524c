//! Locking or changing one row: visits to its leaf, and the waits between them.
//!
//! A visit runs under the leaf's pin and so can wait for nothing (rule 10). It either finishes the
//! job, or says what it lacks. This module gets that, and visits again. Usually one visit does.

use std::borrow::Cow;
use std::pin::pin;
use std::sync::Arc;

use baton_host::Instant;
use baton_model::{BlockId, Timestamp};
use baton_tree::{LeafMut, OverflowId, Tree};
use futures::FutureExt;

use crate::commit::knowledge::{Knowledge, LATEST};
use crate::commit::writers::Phase;
use crate::database::NodeState;
use crate::locks::deadlock::{Awaited, Party};
use crate::locks::gate::Place;
use crate::locks::mode::{Mode, Modes};
use crate::row::cell::{Body, Cell, Kind, Spill, Step, Version};
use crate::row::delay::{Delay, OVERDUE_AFTER};
use crate::row::fit::HUGE_VALUE;
use crate::row::identity::Hold;
use crate::row::read::Picked;
use crate::row::tidy::Litter;
use crate::spans::Span;
use crate::{Error, Found, Isolation, Result, Transaction, Wait, Xid};

const MAX_SPINS: u8 = 8;
/// A write is paced before its size is known, as if this many filled a block.
const ROWS_PER_BLOCK: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expects {
    /// With no live row, the answer is [`Found::Absent`], and an open insert is not waited for.
    Row,
    /// A live row is shown without waiting for its lockers.
    NoRow,
    Anything,
}

#[derive(Clone, Copy, Debug)]
pub struct Request<'k> {
    pub tree: Tree,
    pub key: &'k [u8],
    pub expects: Expects,
    pub mode: Mode,
    pub wait: Wait,
    /// If given, the row must be the one that this snapshot shows, or an update of it. With
    /// [`Expects::NoRow`], a key that has been freed since gives [`Found::Absent`], or above read
    /// committed an error if the snapshot shows a row there.
    pub snapshot: Option<Timestamp>,
    /// Without a snapshot, it won't mistake a row that gets the key during a wait for the one that it
    /// found.
    pub holds_to_row: Option<Hold<'k>>,
    /// If given, a row that the transaction wrote at this step or later is left alone.
    pub fresh_from: Option<Step>,
    /// Others' locks in these modes don't count, because they are waiting for this transaction.
    pub overrides: Modes,
    /// Those of them in which it passes a waiter too, having been there before that one.
    pub passes: Modes,
}

impl<'k> Request<'k> {
    pub fn new(tree: Tree, key: &'k [u8], expects: Expects, mode: impl Into<Mode>) -> Self {
        let (wait, snapshot, holds_to_row, fresh_from, overrides, passes) = Default::default();
        Self {
            tree,
            key,
            expects,
            mode: mode.into(),
            wait,
            snapshot,
            holds_to_row,
            fresh_from,
            overrides,
            passes,
        }
    }
}

/// The live version that a write would go on top of.
#[derive(Clone, Copy, Debug)]
pub struct Base<'a> {
    pub value: &'a [u8],
    pub origin: Origin,
    /// It differs from what the request's snapshot shows, in a way that the lock mode cares about.
    pub changed: bool,
    /// As [`crate::Current::is_repeat`].
    pub is_repeat: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Own(Step),
    /// [`LATEST`] if the timestamp is still to come.
    Committed(Timestamp),
}

impl Origin {
    /// Whether it is a commit that the snapshot, if there is one, doesn't show.
    pub fn is_after(self, snapshot: Option<Timestamp>) -> bool {
        matches!((self, snapshot), (Self::Committed(at), Some(taken)) if at > taken)
    }
}

pub enum Edit<'v> {
    /// As [`crate::Change::Later`].
    Later,
    Leave,
    Lock,
    Write(Kind, Cow<'v, [u8]>),
    /// Put this version from the shelf in place of the transaction's own.
    Restore(Version<'static>),
}

/// How a visit ended.
pub enum Next {
    Done(Found<()>),
    /// The row of the snapshot is gone, and these stamped versions tell how.
    Trace(Vec<u8>),
    /// Wait for a turn at the row's gate.
    Queue,
    /// Find out about the transactions that were unknown.
    Learn,
    /// This local transaction may let go within microseconds.
    Spin(Xid),
    /// Wait for this transaction to let go.
    Await(Xid),
    /// The same, with no claim, and so only for a while.
    StandBack(Xid),
    /// Wait for this holder of a full cell, but look again now and then, since any other will do.
    AwaitRoom(Xid),
    /// Wait until this local transaction has its timestamp, and can be stamped.
    AwaitRecord(Xid),
    Fetch(Body<'static>),
    /// Put this value in overflow. With `true`, it may share parts with the one that was fetched.
    Store(Arc<Vec<u8>>, bool),
    Split(usize),
    /// Only end the turn.
    Later,
    ReadyHistory,
    /// Some leaf or row of the pipeline is not at hand.
    Gather,
}

pub struct Attempt<'a> {
    pub transaction: &'a Transaction,
    pub node: &'a Arc<NodeState>,
    pub request: Request<'a>,
    pub knowledge: Knowledge,
    pub place: Option<Place<'a>>,
    /// No mark will do for its row, so it takes a snapshot before any wait.
    pub needs_snapshot: bool,
    /// History with a change of key that may be newer than the snapshot. It is read once the row is
    /// locked, since a hot row could get more history than a reader can keep up with.
    pub unread_rekeys: Option<Spill>,
    /// It has a claim in the cell.
    pub claimed: bool,
    /// It has already had to ask about this row once.
    pub has_asked: bool,
    /// How many more rivals it may spin for before it sleeps.
    pub spins: u8,
    /// It was let through the row's gate along with the first.
    pub let_through: bool,
    /// Where the row was at the last visit.
    leaf: Option<BlockId>,
    pub fetched: Option<(Body<'static>, Vec<u8>)>,
    /// The caller has been shown that one.
    pub has_shown: bool,
    /// What the caller made of it, if that is too large to make again.
    pub decided: Option<Decided>,
    /// This visit is adding a version on top of that one.
    pub builds_on_fetched: bool,
    missing: Option<Body<'static>>,
    /// Values that it has put in overflow, and that no cell refers to yet.
    pub stored: Vec<Stored>,
    awaited: Awaited,
    pub delay: Delay,
    pub is_urgent: bool,
    /// It leads another row's queue, and so passes this one's.
    pub is_express: bool,
}

pub struct Decided {
    /// [`Base::origin`] and [`Base::changed`], as the caller saw them.
    pub seen: (Origin, bool),
    pub kind: Kind,
    pub value: Arc<Vec<u8>>,
}

pub struct Stored {
    pub value: Arc<Vec<u8>>,
    /// `None` if it could not be stored, or shares parts with a version that has been replaced.
    pub body: Option<Body<'static>>,
    pub shares: bool,
    /// The values in overflow that were made for it.
    pub own: Vec<OverflowId>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        for stored in &self.stored {
            self.node.sweeper.free_later(self.request.tree, &stored.own);
        }
    }
}

impl Transaction {
    /// Waits until the row can be locked, and does what `decide` says. `decide` gets the live row
    /// if there is one. It may be called again, and its last answer counts.
    pub(crate) async fn write<'v, E: From<Error>>(
        &self,
        request: Request<'_>,
        mut decide: impl FnMut(Option<Base<'_>>) -> Result<Edit<'v>, E>,
    ) -> Result<Found<()>, E> {
        let (node, connection) = (self.node(), self.connection());
        self.sample_lock(request.tree, request.key);
        let mut attempt = Attempt {
            transaction: self,
            node,
            request,
            knowledge: Knowledge::new(LATEST),
            place: None,
            needs_snapshot: false,
            unread_rekeys: None,
            claimed: false,
            has_asked: false,
            spins: MAX_SPINS,
            let_through: false,
            leaf: None,
            fetched: None,
            has_shown: false,
            decided: None,
            builds_on_fetched: false,
            missing: None,
            stored: Vec::new(),
            awaited: Awaited::default(),
            delay: Delay::new(&node.cache),
            is_urgent: false,
            is_express: false,
        };
        loop {
            self.pace_writes(node.cache.body_size() / ROWS_PER_BLOCK).await?;
            connection.note_data();
            let next = {
                let mut leaf = attempt.pin().await?;
                self.check_running()?;
                let next = attempt.visit(&mut leaf, &mut decide)?;
                if matches!(
                    next,
                    Next::Queue
                        | Next::Spin(_)
                        | Next::Await(_)
                        | Next::StandBack(_)
                        | Next::AwaitRoom(_)
                        | Next::Gather
                ) {
                    attempt.mark_row(&leaf)?;
                }
                next
            };
            match next {
                Next::Done(found) if !attempt.claimed && attempt.unread_rekeys.is_none() => {
                    return Ok(found);
                }
                next => {
                    if let Some(found) = Box::pin(attempt.follow(next)).await? {
                        return Ok(found);
                    }
                }
            }
        }
    }
}

impl<'a> Attempt<'a> {
    async fn pin(&mut self) -> Result<LeafMut<'a>> {
        let (connection, Request { tree, key, .. }) = (self.transaction.connection(), self.request);
        let known = self.leaf.or_else(|| self.leaves().likely_leaf(tree, key));
        // One that is only in line for a client's turn must not take the leaf from the row's holder.
        let is_next = self.claimed && (self.is_urgent || self.is_dashing() || !self.is_for_row());
        let blocks_others = is_next || self.transaction.0.has_locked.get();
        let pinning = connection.pin_leaf(tree, key, known, blocks_others, self.delay.seniority);
        let leaf = connection.interruptible(self.hold_during(pin!(pinning))).await??;
        self.leaf = Some(leaf.block().id());
        Ok(leaf)
    }

    /// Gets what a visit lacked. Returns the answer if no more visits are needed.
    async fn follow(&mut self, next: Next) -> Result<Option<Found<()>>> {
        let (node, connection) = (self.node, self.transaction.connection());
        let (forest, Request { tree, key, .. }) = (node.forest(), self.request);
        let since = self.since();
        // One of a crowd that was let through goes back to its place, and has not had its turn yet.
        if !matches!(next, Next::Queue | Next::Spin(_) | Next::Learn | Next::Later)
            && !std::mem::take(&mut self.let_through)
        {
            self.delay.setbacks += 1;
        }
        if self.needs_snapshot {
            self.hold_to_row().await?;
        }
        match next {
            Next::Done(found) => {
                self.withdraw().await?;
                connection.interruptible(self.refuse_later_rekey()).await??;
                return Ok(Some(found));
            }
            Next::Trace(versions) => {
                self.withdraw().await?;
                return connection.interruptible(self.trace(&versions)).await?.map(Some);
            }
            Next::Queue => self.wait(None, since).await?,
            Next::Await(xid) => self.wait(Some(xid), since).await?,
            Next::StandBack(xid) => {
                let waiting = baton_host::timeout(OVERDUE_AFTER, self.wait(Some(xid), since));
                waiting.await.unwrap_or(Ok(()))?;
            }
            Next::AwaitRoom(xid) => {
                // The later waits are long enough for a search for a deadlock.
                let longest = connection.0.timeouts.get().deadlock + 2 * OVERDUE_AFTER;
                let patience = since.elapsed().clamp(OVERDUE_AFTER / 4, longest);
                let waiting = baton_host::timeout(patience, self.wait(Some(xid), since));
                waiting.await.unwrap_or(Ok(()))?;
            }
            Next::Spin(xid) => {
                let is_over = node.writers.get(xid).is_none_or(|rival| rival.outspin());
                self.spins = if is_over { self.spins - 1 } else { 0 };
            }
            Next::Learn => {
                self.has_asked = true;
                connection.interruptible(self.knowledge.learn(node)).await??;
            }
            Next::AwaitRecord(xid) => {
                baton_host::rare!("cell-full-of-queued-commits");
                if let Some(writer) = node.writers.get(xid) {
                    let logged = |phase| !matches!(phase, Phase::Queued(..));
                    let logged = writer.progress.until(|now| logged(now.phase).then_some(()));
                    connection.interruptible(logged).await?;
                }
            }
            Next::Later => {}
            Next::Fetch(body) => {
                (self.has_shown, self.decided) = (false, None);
                self.stored.iter_mut().filter(|it| it.shares).for_each(|it| it.body = None);
                // If it has been freed, the row has changed, and the next visit will see that.
                let value = connection.interruptible(node.read_big_value(tree, &body)).await??;
                if value.is_none() && self.missing.replace(body.clone()).as_ref() == Some(&body) {
                    return Err(Error::Damaged("a row's value is missing from overflow".into()));
                }
                self.fetched = value.map(|value| (body, value));
            }
            Next::Store(value, shares) => {
                let new = self.stored.push_mut(Stored { value, body: None, shares, own: vec![] });
                let (row, base) = ((tree, key), self.fetched.as_ref().filter(|_| shares));
                let body = self.transaction.store_big_value(row, &new.value, base, &mut new.own);
                new.body = Some(body.await?);
            }
            Next::Split(len) => {
                connection.interruptible(forest.make_room(tree, key, len)).await??
            }
            Next::Gather => {
                // It is only a guess, and may be for an index that has been dropped.
                if connection.clear_obstacles(async || self.hold_to_row().await).await.is_err() {
                    self.leaves().gathering = None;
                }
            }
            Next::ReadyHistory => connection.interruptible(node.ready_history()).await??,
        }
        let values = self.stored.iter().map(|it| &*it.value);
        let is_huge = |value: &Vec<u8>| value.len() >= HUGE_VALUE;
        if values.chain(self.fetched.iter().map(|(_, value)| value)).any(is_huge) {
            baton_host::yield_now().await;
        }
        self.knowledge.refresh(node);
        self.review_urgency();
        Ok(None)
    }

    /// Waits for a rival, or else for a turn at the gate.
    async fn wait(&mut self, rival: Option<Xid>, since: Instant) -> Result<()> {
        let (connection, Request { tree, key, mode, .. }) =
            (self.transaction.connection(), self.request);
        self.leaves().loosen();
        connection.announce_wait(tree, key, mode, since);
        self.hold_to_row().await?;
        if let Some(xid) = rival {
            let report = connection.await_release(xid, &mut self.awaited, since).await?;
            self.knowledge.note(xid, report.into());
            self.leaves().queue_moved = baton_host::now();
            self.place.iter().for_each(Place::note_move);
            return Ok(());
        }
        let place = self.place.as_ref().expect("it has joined the gate");
        let party = Party::Gate(self.node.id, place.gate());
        loop {
            let moves = place.moves();
            let waited = connection.wait_for(party, since, place.turn().map(Ok)).await;
            let has_moved = place.moves() != moves;
            if has_moved {
                self.leaves().queue_moved = baton_host::now();
            }
            // That puts off an errand's deadline.
            if !(has_moved && matches!(waited, Err(Error::LockTimeout))) {
                break waited?;
            }
        }
        self.let_through = !place.is_first();
        Ok(())
    }

    /// Gives up a claim that has led to no lock. After an error, the rollback does this.
    async fn withdraw(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.claimed) {
            return Ok(());
        }
        baton_host::rare!("claim-withdrawn");
        let (writer, Request { tree, key, .. }) = (self.transaction.writer()?, self.request);
        let mut leaf = self.pin().await?;
        self.node.revise(&mut leaf, &Span::point(tree, key), |cell| {
            cell.lockers.retain(|locker| !(locker.waiting && locker.xid == writer.xid));
            Litter::default()
        })?;
        drop(leaf);
        writer.release_some();
        Ok(())
    }

    async fn refuse_later_rekey(&self) -> Result<()> {
        let mut is_rekeyed = false;
        let is_last = |cell: &Cell<'_>, index: usize| {
            let version = &cell.versions[index];
            let is_seen = version.stamp() <= self.request.snapshot;
            is_rekeyed = !is_seen && version.kind == Kind::Rekey;
            is_seen || is_rekeyed
        };
        self.node.walk_history(self.unread_rekeys, is_last).await?;
        if is_rekeyed { Err(Error::ConcurrentUpdate) } else { Ok(()) }
    }

    /// Finds what first happened to the snapshot's row, given that a later version is a break.
    async fn trace(&self, versions: &[u8]) -> Result<Found<()>> {
        let snapshot = self.request.snapshot.expect("only a snapshot's row is traced");
        let cell = Cell::parse(versions)?;
        let (mut existed, mut first_break) = (false, None);
        let mut is_last = |cell: &Cell<'_>, index: usize| {
            let version = &cell.versions[index];
            let is_seen = version.stamp().is_some_and(|at| at <= snapshot);
            if is_seen {
                existed = version.kind.is_live();
            } else if version.kind.is_break() {
                first_break = Some(Picked::copy_of(cell, index));
            }
            is_seen
        };
        if !(0..cell.versions.len()).any(|index| is_last(&cell, index)) {
            self.node.walk_history(cell.spill, is_last).await?;
        }
        let Some(first_break) = first_break.filter(|_| existed) else { return Ok(Found::Absent) };
        let Request { tree, key, expects, .. } = self.request;
        let at = first_break.at.expect("traced versions are stamped");
        if self.transaction.isolation() != Isolation::ReadCommitted {
            return Err(Error::ConcurrentUpdate);
        } else if expects == Expects::NoRow
            || matches!(first_break.kind, Kind::Delete | Kind::Insert)
        {
            return Ok(Found::Absent);
        }
        let last = match Box::pin(self.transaction.forwarded(tree, key, snapshot, at)).await? {
            Some(last) if last.is_empty() => return Ok(Found::Absent),
            Some(last) => last,
            None if first_break.kind == Kind::Move => {
                first_break.value(self.node, tree).await?.into_owned()
            }
            None => return Err(Error::ConcurrentUpdate),
        };
        Ok(Found::Moved(last, crate::Sight::MovedAt(at)))
    }
}

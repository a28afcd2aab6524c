//! The lock waiter: whether it is a write's turn at its row, and the wait if it is not.
//!
//! It orders those who want a row, and no answer depends on the order that it chooses. Its one duty
//! to correctness is that [`Waiter::contend`] lets no write past a conflicting holder. The rest of
//! a write knows only this module's public items, so the way of queueing can change by itself.

mod delay;
mod queue;

use baton_cache::Seniority;
use baton_host::Instant;
use baton_tree::LeafMut;
use futures::FutureExt;

use crate::database::{NodeState, system};
use crate::locks::deadlock::{Awaited, Party};
use crate::locks::gate::Place;
use crate::locks::mode::Mode;
use crate::row::cell::Cell;
use crate::row::request::{Expects, Request};
use crate::row::requester::Requester;
use crate::row::tidy::Litter;
use crate::row::waiter::delay::{Delay, OVERDUE_AFTER};
use crate::row::write::Next;
use crate::spans::Span;
use crate::{Error, Result, Xid};

const MAX_SPINS: u8 = 8;

/// What a waiter must wait for before it visits the leaf again.
#[derive(Clone, Copy)]
pub enum Obstacle {
    /// A turn at the row's gate.
    Queue,
    /// This local transaction, which may let go within microseconds.
    Spin(Xid),
    /// This transaction, until it lets go.
    Rival(Xid),
    /// The same, with no claim, and so only for a while.
    StandBack(Xid),
    /// This holder of a full cell. The waiter looks again now and then, since any other will do.
    Room(Xid),
    /// Some leaf or row of the pipeline is not at hand.
    Gather,
}

pub struct Waiter<'a> {
    place: Option<Place<'a>>,
    /// It has a claim in the cell.
    claimed: bool,
    /// It has already had to ask about this row once.
    has_asked: bool,
    /// How many more rivals it may spin for before it sleeps.
    spins: u8,
    /// It was let through the row's gate along with the first.
    let_through: bool,
    awaited: Awaited,
    delay: Delay,
    is_urgent: bool,
    /// It leads another row's queue, and so passes this one's.
    is_express: bool,
}

impl Waiter<'_> {
    pub fn new(node: &NodeState) -> Self {
        Self {
            place: None,
            claimed: false,
            has_asked: false,
            spins: MAX_SPINS,
            let_through: false,
            awaited: Awaited::default(),
            delay: Delay::new(&node.cache),
            is_urgent: false,
            is_express: false,
        }
    }

    /// Of its requests for the leaf.
    pub fn seniority(&self) -> Seniority {
        self.delay.seniority
    }

    /// Whether others wait for it to get the leaf. One that is only in line for a client's turn must
    /// not take the leaf from the row's holder.
    pub fn is_next(&self, who: &Requester<'_>) -> bool {
        self.claimed && (self.is_urgent || self.is_dashing(who) || !who.request.is_for_row())
    }

    /// Call it as a visit begins. If the pipeline should gather first, this gives up its place.
    pub fn leaves_to_gather(&mut self, who: &Requester<'_>, leaf: &LeafMut<'_>) -> bool {
        let gathers = who.request.expects != Expects::NoRow
            && who.request.tree != system::TABLE_LOCKS
            && who.request.mode != Mode::ADDITION
            && !self.keeps_its_place()
            && who.connection().must_gather(leaf);
        self.place.take_if(|_| gathers);
        gathers
    }

    /// Call it with each visit's tidied cell.
    pub fn observe(&mut self, who: &Requester<'_>, cell: &Cell<'_>) {
        self.delay.note_visit(cell);
        self.review_express(who, cell);
    }

    /// Call it after each visit that does not end the write at once.
    pub fn note_unfinished(&mut self, next: &Next) {
        self.delay.since();
        match next {
            Next::Learn => self.has_asked = true,
            Next::Later | Next::Wait(Obstacle::Queue | Obstacle::Spin(_)) => {}
            // One of a crowd that was let through goes back to its place, and has not had its turn yet.
            _ if self.let_through => self.let_through = false,
            _ => self.delay.setbacks += 1,
        }
    }

    /// Call it once the cell has been stored with the write's lock.
    pub fn finish(&mut self, who: &Requester<'_>, leaf: &LeafMut<'_>, cell: &Cell<'_>) {
        if who.request.expects != Expects::NoRow {
            self.take_over(who, leaf, cell);
        }
        self.claimed = false;
        if let Some(place) = self.place.take() {
            place.leave_with_turn();
        }
    }

    pub async fn wait(&mut self, who: &mut Requester<'_>, obstacle: Obstacle) -> Result<()> {
        let (connection, since) = (who.connection(), self.delay.since());
        match obstacle {
            Obstacle::Queue => self.wait_for(who, None, since).await,
            Obstacle::Rival(xid) => self.wait_for(who, Some(xid), since).await,
            Obstacle::StandBack(xid) => {
                let waiting = self.wait_for(who, Some(xid), since);
                baton_host::timeout(OVERDUE_AFTER, waiting).await.unwrap_or(Ok(()))
            }
            Obstacle::Room(xid) => {
                // The later waits are long enough for a search for a deadlock.
                let longest = connection.0.timeouts.get().deadlock + 2 * OVERDUE_AFTER;
                let patience = since.elapsed().clamp(OVERDUE_AFTER / 4, longest);
                let waiting = self.wait_for(who, Some(xid), since);
                baton_host::timeout(patience, waiting).await.unwrap_or(Ok(()))
            }
            Obstacle::Spin(xid) => {
                let is_over = who.node.writers.get(xid).is_none_or(|rival| rival.outspin());
                self.spins = if is_over { self.spins - 1 } else { 0 };
                Ok(())
            }
            Obstacle::Gather => {
                // It is only a guess, and may be for an index that has been dropped.
                if connection.clear_obstacles(async || who.hold_to_row().await).await.is_err() {
                    who.leaves().gathering = None;
                }
                Ok(())
            }
        }
    }

    /// Waits for a rival, or else for a turn at the gate.
    async fn wait_for(
        &mut self,
        who: &mut Requester<'_>,
        rival: Option<Xid>,
        since: Instant,
    ) -> Result<()> {
        let (connection, Request { tree, key, mode, .. }) = (who.connection(), who.request);
        who.leaves().loosen();
        connection.announce_wait(tree, key, mode, since);
        who.hold_to_row().await?;
        if let Some(xid) = rival {
            let report = connection.await_release(xid, &mut self.awaited, since).await?;
            who.knowledge.note(xid, report.into());
            who.leaves().queue_moved = baton_host::now();
            self.place.iter().for_each(Place::note_move);
            return Ok(());
        }
        let place = self.place.as_ref().expect("it has joined the gate");
        let party = Party::Gate(who.node.id, place.gate());
        loop {
            let moves = place.moves();
            let waited = connection.wait_for(party, since, place.turn().map(Ok)).await;
            let has_moved = place.moves() != moves;
            if has_moved {
                who.leaves().queue_moved = baton_host::now();
            }
            // That puts off an errand's deadline.
            if !(has_moved && matches!(waited, Err(Error::LockTimeout))) {
                break waited?;
            }
        }
        self.let_through = !place.is_first();
        Ok(())
    }

    pub fn has_claim(&self) -> bool {
        self.claimed
    }

    /// Says whether it had a claim, which the caller must then remove.
    pub fn give_up_claim(&mut self) -> bool {
        std::mem::take(&mut self.claimed)
    }

    pub fn remove_claim(who: &Requester<'_>, mut leaf: LeafMut<'_>) -> Result<()> {
        baton_host::rare!("claim-withdrawn");
        let (writer, Request { tree, key, .. }) = (who.transaction.writer()?, who.request);
        who.node.revise(&mut leaf, &Span::point(tree, key), |cell| {
            cell.lockers.retain(|locker| !(locker.waiting && locker.xid == writer.xid));
            Litter::default()
        })?;
        drop(leaf);
        writer.release_some();
        Ok(())
    }
}

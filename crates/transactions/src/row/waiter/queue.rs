//! Whose turn it is to lock a row.
//!
//! Waiters on one node queue at the row's gate. The one at the head, if it waits for another node,
//! leaves a *claim* in the cell, and a free row goes to the oldest claim. So nodes take turns, and
//! within its turn a node serves those who were already waiting, which lets them share a flush.
//!
//! As in PostgreSQL, a newcomer may join a row's sharers at once, but passes no waiter for an
//! advisory or table lock that conflicts with it. Their first waiter thus always leaves a claim. So
//! does a holder that waits for a stronger mode, and since it is at no gate, its own node heeds it too.
//!
//! A dashing pipeline takes a free row ahead of all this, except when a waiter has become urgent.
//!
//! So does the leader of a slow queue at its later rows, since that whole queue waits with it. It
//! stays out of the gate and leaves an *express* claim, which every node heeds even within its turn.
//! As it takes the row it makes the next claim express, so those that it passes have every other turn.
//!
//! Additions don't wait for each other, so a stream of them would never leave the row free. One who waits
//! for them always leaves a claim, and no new addition passes that.
//!
//! Nobody waits for a claim that comes after the place of its own, so claims alone form no cycle.

use baton_tree::LeafMut;

use crate::commit::knowledge::Standing;
use crate::locks::mode::{Mode, Modes};
use crate::row::cell::{Cell, Locker};
use crate::row::request::Request;
use crate::row::requester::Requester;
use crate::row::tidy::Litter;
use crate::row::waiter::{Obstacle, Waiter};
use crate::row::write::Next;
use crate::{Error, Found, Result, Wait, Xid};

/// Each release wakes all who are at no gate, so further leaders queue like anyone else.
const MAX_EXPRESS: usize = 4;

/// Whether a claim of this node's is for an advisory or table lock that its session holds.
fn is_upgrade(who: &Requester<'_>, cell: &Cell<'_>, claim: Xid) -> bool {
    !who.request.is_for_row()
        && who.node.writers.get(claim).is_some_and(|it| who.is_held_by(cell, it.session))
}

fn takes_turns(who: &Requester<'_>) -> bool {
    matches!(who.request.wait, Wait::Block | Wait::Later)
}

/// What a request that doesn't block does about a rival.
fn decline_to_wait(who: &mut Requester<'_>, rival: Xid) -> Result<Next> {
    if who.look(rival) == Standing::Unknown { Ok(Next::Learn) } else { decline(who) }
}

/// What to do about an addition that is in the way, of which a hot row has dozens.
fn outwait_adder(who: &mut Requester<'_>, cell: &Cell<'_>, adder: Xid) -> Result<Next> {
    baton_host::rare!("addition: it is in the way of a lock");
    match who.look(adder) {
        Standing::Unknown => Ok(Next::Learn),
        Standing::Queued(..) => Ok(Next::AwaitRecord(adder)),
        _ if who.request.wait != Wait::Block => decline(who),
        _ => {
            // Most of the others will end meanwhile, and one round of questions then finds that out.
            cell.adders().for_each(|xid| who.knowledge.forget(xid));
            Ok(Next::Wait(Obstacle::Rival(adder)))
        }
    }
}

fn decline(who: &Requester<'_>) -> Result<Next> {
    match who.request.wait {
        Wait::SkipLocked | Wait::Later => Ok(Next::Done(Found::Skipped)),
        _ => Err(Error::LockNotAvailable),
    }
}

impl<'a> Waiter<'a> {
    /// The row's writers must be asked about. On a hot row every waiter would ask, and find new
    /// strangers on its return, so those who expect to wait take their places first.
    pub fn meet_strangers(
        &mut self,
        who: &mut Requester<'a>,
        leaf: &mut LeafMut<'_>,
        mut cell: Cell<'_>,
        litter: &Litter,
    ) -> Result<Next> {
        let newest = &cell.versions[0];
        let may_conflict = who.request.mode.conflicts_with(newest.kind.lock());
        let was_there = cell.versions.iter().any(|old| old.intent() != newest.intent());
        if who.request.wait == Wait::Block && may_conflict && was_there && !who.has_a_lock(&cell) {
            if !self.is_express && !self.reach_gate(who) {
                return Ok(Next::Wait(Obstacle::Queue));
            } else if self.has_asked {
                self.claim(who, leaf, &mut cell, litter)?;
            }
        }
        who.leaves().keep(who.request.tree, leaf);
        who.ignore_sharers(&cell);
        Ok(Next::Learn)
    }

    /// One that has a place at the gate or in the cell keeps to that.
    pub(super) fn review_express(&mut self, who: &Requester<'_>, cell: &Cell<'_>) {
        self.is_express |= who.leaves().leads_queue
            && who.request.wait == Wait::Block
            && who.request.is_for_row()
            && (self.place.is_none() && !self.claimed && !who.has_a_lock(cell))
            && cell.lockers.iter().filter(|it| it.express).count() < MAX_EXPRESS;
    }

    /// Takes its claim out of a cell that it is about to lock. If it has passed a queue, the first of
    /// that comes next.
    pub fn leave_cell(&self, cell: &mut Cell<'_>, own: Xid) {
        cell.lockers.retain(|old| !(old.waiting && old.xid == own));
        if self.is_express
            && let Some(passed) = cell.lockers.iter_mut().find(|it| it.waiting && !it.express)
        {
            baton_host::rare!("leader-passes-a-queue");
            (passed.urgent, passed.express) = (true, true);
        }
    }

    /// Joins the row's gate, and says whether it is at the head.
    fn reach_gate(&mut self, who: &Requester<'a>) -> bool {
        let session = who.session();
        let (since, is_dashing) = (self.arrival(who), self.is_dashing(who));
        let join = || who.node.gates.join(&who.request, session, since, is_dashing);
        let place = self.place.get_or_insert_with(join);
        if self.is_urgent {
            baton_host::rare!("row-waiter-becomes-urgent");
            place.make_urgent();
        }
        place.is_first()
    }

    /// Whether it goes ahead of all claims that are not express.
    fn has_pass(&self) -> bool {
        self.is_express || self.place.as_ref().is_some_and(|place| place.has_pass())
    }

    fn is_held_back(&mut self, who: &Requester<'_>, is_dashing: bool) -> bool {
        who.node.gates.holds_back(&who.request, who.session(), || self.arrival(who), is_dashing)
    }

    pub(super) fn is_dashing(&self, who: &Requester<'_>) -> bool {
        !self.is_urgent && who.leaves().is_dashing()
    }

    /// What to wait for before the lock can be had, if anything.
    pub fn contend(
        &mut self,
        who: &mut Requester<'a>,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Result<Option<Next>> {
        let (mode, mut overrides) = (who.request.mode, who.request.overrides);
        // In a table, only a request for a lock alone declines to wait.
        if who.request.wait != Wait::Block {
            overrides = overrides.union(Modes::BACKFILL);
        }
        let holders = who.others_locks(cell);
        let holder =
            holders.iter().find(|&&(_, held)| mode.conflicts_with(held) && !overrides.has(held));
        let (blocks, is_for_row) = (who.request.wait == Wait::Block, who.request.is_for_row());
        // The whole queue may be waiting for one that is using the table, behind a lock it overrides.
        let is_awaited = holders.iter().any(|&(_, held)| who.request.overrides.has(held));
        // Those who hold a lock on the row don't queue, since the queue may be waiting for them.
        let is_newcomer = !who.has_a_lock(cell) && !is_awaited;
        let (queues, is_dashing) =
            (blocks && is_newcomer && !self.is_express, self.is_dashing(who));
        if queues && self.is_urgent {
            if !self.reach_gate(who) {
                return Ok(Some(Next::Wait(Obstacle::Queue)));
            }
            self.claim(who, leaf, cell, litter)?;
        } else if self.is_urgent && blocks {
            self.claim(who, leaf, cell, litter)?;
        }

        let skips_queue = !is_newcomer || is_for_row && !(takes_turns(who) && holders.is_empty());
        let adder = who.adder_in_the_way(cell);
        let rival = match adder.or(holder.map(|&(xid, _)| xid)) {
            Some(xid) => xid,
            None if skips_queue => match self.urgent_claim_ahead(who, cell) {
                Some(xid) => xid,
                None => return Ok(None),
            },
            None => {
                let overtakes = is_dashing && is_for_row && mode != Mode::ADDITION;
                if !self.is_express && self.is_held_back(who, overtakes) {
                    if !blocks {
                        return decline(who).map(Some);
                    } else if !self.reach_gate(who) {
                        return Ok(Some(Next::Wait(Obstacle::Queue)));
                    }
                }
                match self.claim_ahead(who, cell, overtakes) {
                    Some(xid) => xid,
                    None => return Ok(None),
                }
            }
        };
        if adder.is_some() {
            if queues && !self.reach_gate(who) {
                return Ok(Some(Next::Wait(Obstacle::Queue)));
            } else if blocks {
                self.claim(who, leaf, cell, litter)?;
            }
            return outwait_adder(who, cell, rival).map(Some);
        }
        // Those who were let through the gate together wait only moments for each other.
        let queues = queues && !(self.let_through && is_dashing && rival.life() == who.node.id);
        let wait = who.request.wait;
        let next = match wait {
            Wait::Block if is_dashing && self.spins > 0 && rival.life() == who.node.id => {
                Next::Wait(Obstacle::Spin(rival))
            }
            Wait::Block if queues && !self.reach_gate(who) => Next::Wait(Obstacle::Queue),
            Wait::Block => {
                let is_upgrade = !is_newcomer && !is_for_row;
                let is_free_row = is_for_row && holders.is_empty();
                let stands_back = is_free_row
                    && !(is_dashing || self.claimed || self.is_express)
                    && self.delay.stands_back();
                if is_upgrade
                    || self.is_express
                    || queues && !stands_back && (rival.life() != who.node.id || !is_for_row)
                {
                    self.claim(who, leaf, cell, litter)?;
                }
                if let Some(place) = self.place.as_ref().filter(|_| queues) {
                    let barred = holders.iter().map(|(_, held)| held.rivals());
                    place.begin_wait(barred.fold(Modes::default(), Modes::union));
                }
                Next::Wait(if stands_back {
                    Obstacle::StandBack(rival)
                } else {
                    Obstacle::Rival(rival)
                })
            }
            _ => {
                who.ignore_sharers(cell);
                decline_to_wait(who, rival)?
            }
        };
        Ok(Some(next))
    }

    /// What to do about a cell that has no room for the lock, and that `holder` has one in.
    pub fn meet_full_cell(
        &mut self,
        who: &mut Requester<'_>,
        cell: &Cell<'_>,
        holder: Xid,
    ) -> Result<Next> {
        // Any that has ended makes room, and a dead node does not clear its own away.
        let unknown = cell.parties().filter(|&it| who.look(it) == Standing::Unknown);
        let are_all_known = unknown.count() == 0;
        match who.request.wait {
            _ if !are_all_known => Ok(Next::Learn),
            Wait::Block => Ok(Next::Wait(Obstacle::Room(holder))),
            _ => decline_to_wait(who, holder),
        }
    }

    /// The claims that come before this transaction's, or before the place where that would go.
    fn claims_ahead<'c>(
        &self,
        who: &Requester<'_>,
        cell: &'c Cell<'_>,
    ) -> impl Iterator<Item = &'c Locker> + use<'c> {
        let (own, has_pass) = (who.transaction.xid_if_assigned(), self.has_pass());
        let claims = cell.lockers.iter().filter(|locker| locker.waiting);
        claims.take_while(move |claim| Some(claim.xid) != own && (claim.express || !has_pass))
    }

    /// The last claim that comes before this transaction's turn, of those that no gate here stands for.
    fn claim_ahead(&self, who: &Requester<'_>, cell: &Cell<'_>, is_dashing: bool) -> Option<Xid> {
        self.claims_ahead(who, cell)
            .take_while(|claim| !who.request.passes.has(claim.mode))
            .filter(|claim| claim.mode.conflicts_with(who.request.mode))
            .filter(|claim| match claim.xid.life() == who.node.id {
                true => claim.express || is_upgrade(who, cell, claim.xid),
                false => claim.urgent || !is_dashing,
            })
            .last()
            .map(|claim| claim.xid)
    }

    /// An express claim, or another node's urgent one, that even one who skips the queue must let go
    /// first. It has no lock to wait for, and nor has any claim ahead of it, so it can't be waiting
    /// for this one. An addition heeds any claim that waits for additions alone.
    fn urgent_claim_ahead(&mut self, who: &mut Requester<'_>, cell: &Cell<'_>) -> Option<Xid> {
        let Request { mode, overrides, .. } = who.request;
        let (adds, node) = (mode == Mode::ADDITION, who.node.id);
        let counts =
            |it: &Locker| it.express || it.urgent && it.xid.life() != node || adds && it.waiting;
        if !takes_turns(who) || !cell.lockers.iter().any(counts) {
            return None;
        }
        let is_held = |&(xid, mode): &(Xid, Mode)| match who.look(xid) {
            Standing::Own => true,
            standing => !(standing.has_let_go() || adds && mode == Mode::ADDITION),
        };
        let held: Vec<_> = cell.locks().filter(is_held).collect();
        let is_next = |claim: &&Locker| {
            !overrides.has(claim.mode)
                && held.iter().all(|&(xid, it)| xid == claim.xid || !it.conflicts_with(claim.mode))
        };
        self.claims_ahead(who, cell)
            .take_while(is_next)
            .filter(|it| counts(it))
            .find(|it| it.mode.conflicts_with(mode))
            .map(|claim| claim.xid)
    }

    /// Leaves a claim in the cell, if there is room for one. If another node has broken into this
    /// node's turn at a row, the claim goes first, or the rest of the turn would wait a whole round.
    fn claim(
        &mut self,
        who: &Requester<'_>,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Result<()> {
        let locker = who.locker()?;
        let old = cell.lockers.iter().position(|old| old.waiting && old.xid == locker.xid);
        let express = self.is_express || old.is_some_and(|at| cell.lockers[at].express);
        let claim = Locker { waiting: true, urgent: self.is_urgent || express, express, ..locker };
        if !cell.lockers.contains(&claim) {
            let passed = cell.lockers.iter().position(|it| it.waiting && !it.express);
            match (old, passed.filter(|_| who.request.is_for_row() && self.has_pass())) {
                (Some(old), _) => cell.lockers[old] = claim,
                (None, Some(passed)) => cell.lockers.insert(passed, claim),
                (None, None) => cell.lockers.push(claim),
            }
            let mut encoded = Vec::new();
            cell.encode(&mut encoded);
            self.claimed |=
                who.node.store(who.request.tree, leaf, who.request.key, &encoded, litter);
            who.transaction.note_write(who.request.tree, who.request.key, leaf, false);
        }
        Ok(())
    }
}

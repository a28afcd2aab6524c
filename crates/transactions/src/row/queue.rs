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
//! Nobody waits for a claim that comes after the place of its own, so claims alone form no cycle.

use std::cell::RefMut;

use baton_tree::LeafMut;
use smallvec::SmallVec;

use crate::commit::knowledge::Standing;
use crate::database::system;
use crate::leaves::Leaves;
use crate::locks::mode::Modes;
use crate::row::cell::{Cell, Locker};
use crate::row::tidy::Litter;
use crate::row::write::{Attempt, Next, Request};
use crate::{Error, Found, Result, Wait, Xid};

/// Each release wakes all who are at no gate, so further leaders queue like anyone else.
const MAX_EXPRESS: usize = 4;

fn holders_of(cell: &Cell<'_>) -> impl Iterator<Item = Xid> {
    let lockers = cell.lockers.iter().filter(|locker| !locker.waiting).map(|locker| locker.xid);
    cell.writers().take(1).chain(lockers)
}

impl Attempt<'_> {
    /// The row's writers must be asked about. On a hot row every waiter would ask, and find new
    /// strangers on its return, so those who expect to wait take their places first.
    pub fn meet_strangers(
        &mut self,
        leaf: &mut LeafMut<'_>,
        mut cell: Cell<'_>,
        litter: &Litter,
    ) -> Result<Next> {
        let newest = &cell.versions[0];
        let may_conflict = self.request.mode.conflicts_with(newest.kind.lock());
        let was_there = cell.versions.iter().any(|old| old.intent() != newest.intent());
        if self.request.wait == Wait::Block && may_conflict && was_there && !self.has_a_lock(&cell)
        {
            if !self.is_express && !self.reach_gate() {
                return Ok(Next::Queue);
            } else if self.has_asked {
                self.claim(leaf, &mut cell, litter)?;
            }
        }
        self.leaves().keep(self.request.tree, leaf);
        Ok(Next::Learn)
    }

    /// One that has a place at the gate or in the cell keeps to that.
    pub fn review_express(&mut self, cell: &Cell<'_>) {
        self.is_express |= self.leaves().leads_queue
            && self.request.wait == Wait::Block
            && self.is_for_row()
            && (self.place.is_none() && !self.claimed && !self.has_a_lock(cell))
            && cell.lockers.iter().filter(|it| it.express).count() < MAX_EXPRESS;
    }

    /// Call it as the row is locked. If it has passed a queue, the first of that comes next.
    pub fn repay_queue(&self, cell: &mut Cell<'_>) {
        if self.is_express
            && let Some(passed) = cell.lockers.iter_mut().find(|it| it.waiting && !it.express)
        {
            baton_host::rare!("leader-passes-a-queue");
            (passed.urgent, passed.express) = (true, true);
        }
    }

    pub fn leaves(&self) -> RefMut<'_, Leaves> {
        self.transaction.connection().0.leaves.borrow_mut()
    }

    /// Leaves the gate, having found the row free.
    pub fn begin_turn(&mut self) {
        if let Some(place) = self.place.take() {
            place.leave_with_turn();
        }
    }

    pub fn is_for_row(&self) -> bool {
        ![system::ADVISORY_LOCKS, system::TABLE_LOCKS].contains(&self.request.tree)
    }

    /// Whether a locker is this transaction, or holds an advisory or table lock for its connection.
    fn is_friend(&self, xid: Xid) -> bool {
        let session = self.transaction.connection().0.session.id;
        Some(xid) == self.transaction.xid_if_assigned()
            || !self.is_for_row()
                && self.node.writers.get(xid).is_some_and(|writer| writer.session == session)
    }

    /// Those who hold a lock on the row don't queue, since the queue may be waiting for them.
    pub fn has_a_lock(&self, cell: &Cell<'_>) -> bool {
        holders_of(cell).any(|xid| self.is_friend(xid))
    }

    /// Whether a claim of this node's is for an advisory or table lock that its session holds.
    fn is_upgrade(&self, cell: &Cell<'_>, claim: Xid) -> bool {
        let session_of = |xid| self.node.writers.get(xid).map(|writer| writer.session);
        !self.is_for_row()
            && session_of(claim)
                .is_some_and(|it| holders_of(cell).any(|xid| session_of(xid) == Some(it)))
    }

    /// Joins the row's gate, and says whether it is at the head.
    fn reach_gate(&mut self) -> bool {
        let session = self.transaction.connection().0.session.id;
        let (since, is_dashing) = (self.arrival(), self.is_dashing());
        let join = || self.node.gates.join(&self.request, session, since, is_dashing);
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

    fn is_held_back(&mut self, is_dashing: bool) -> bool {
        let (node, request) = (self.node, self.request);
        let session = self.transaction.connection().0.session.id;
        node.gates.holds_back(&request, session, || self.arrival(), is_dashing)
    }

    fn takes_turns(&self) -> bool {
        matches!(self.request.wait, Wait::Block | Wait::Later)
    }

    pub fn is_dashing(&self) -> bool {
        !self.is_urgent && self.leaves().is_dashing()
    }

    /// What to wait for before the lock can be had, if anything.
    pub fn contend(
        &mut self,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Result<Option<Next>> {
        let (mode, mut overrides) = (self.request.mode, self.request.overrides);
        // In a table, only a request for a lock alone declines to wait.
        if self.request.wait != Wait::Block {
            overrides = overrides.union(Modes::BACKFILL);
        }
        let writer = cell.versions.first().and_then(|new| Some((new.intent()?, new.kind.lock())));
        let writer = writer.filter(|&(xid, _)| self.look(xid) == Standing::Open);
        let holds = |locker: &&Locker| {
            !locker.waiting && !self.is_friend(locker.xid) && !self.look(locker.xid).has_let_go()
        };
        let lockers = cell.lockers.iter().filter(holds).map(|locker| (locker.xid, locker.mode));
        let holders: SmallVec<[_; 3]> = writer.into_iter().chain(lockers).collect();
        let holder =
            holders.iter().find(|&&(_, held)| mode.conflicts_with(held) && !overrides.has(held));
        let (blocks, is_for_row) = (self.request.wait == Wait::Block, self.is_for_row());
        // The whole queue may be waiting for one that is using the table, behind a lock it overrides.
        let is_awaited = holders.iter().any(|&(_, held)| self.request.overrides.has(held));
        let is_newcomer = !self.has_a_lock(cell) && !is_awaited;
        let (queues, is_dashing) = (blocks && is_newcomer && !self.is_express, self.is_dashing());
        if queues && self.is_urgent {
            if !self.reach_gate() {
                return Ok(Some(Next::Queue));
            }
            self.claim(leaf, cell, litter)?;
        } else if self.is_urgent && blocks {
            self.claim(leaf, cell, litter)?;
        }

        let skips_queue = !is_newcomer || is_for_row && !(self.takes_turns() && holders.is_empty());
        let rival = match holder {
            Some(&(xid, _)) => xid,
            None if skips_queue => match self.urgent_claim_ahead(cell) {
                Some(xid) => xid,
                None => return Ok(None),
            },
            None => {
                let overtakes = is_dashing && is_for_row;
                if !self.is_express && self.is_held_back(overtakes) {
                    if !blocks {
                        return self.decline().map(Some);
                    } else if !self.reach_gate() {
                        return Ok(Some(Next::Queue));
                    }
                }
                match self.claim_ahead(cell, overtakes) {
                    Some(xid) => xid,
                    None => return Ok(None),
                }
            }
        };
        // Those who were let through the gate together wait only moments for each other.
        let queues = queues && !(self.let_through && is_dashing && rival.life() == self.node.id);
        let wait = self.request.wait;
        let next = match wait {
            Wait::Block if is_dashing && self.spins > 0 && rival.life() == self.node.id => {
                Next::Spin(rival)
            }
            Wait::Block if queues && !self.reach_gate() => Next::Queue,
            Wait::Block => {
                let is_upgrade = !is_newcomer && !is_for_row;
                let is_free_row = is_for_row && holders.is_empty();
                let stands_back = is_free_row
                    && !(is_dashing || self.claimed || self.is_express)
                    && self.delay.stands_back();
                if is_upgrade
                    || self.is_express
                    || queues && !stands_back && (rival.life() != self.node.id || !is_for_row)
                {
                    self.claim(leaf, cell, litter)?;
                }
                if let Some(place) = self.place.as_ref().filter(|_| queues) {
                    let barred = holders.iter().map(|(_, held)| held.rivals());
                    place.begin_wait(barred.fold(Modes::default(), Modes::union));
                }
                if stands_back { Next::StandBack(rival) } else { Next::Await(rival) }
            }
            _ => self.decline_to_wait(rival)?,
        };
        Ok(Some(next))
    }

    /// What a request that doesn't block does about a rival.
    pub fn decline_to_wait(&mut self, rival: Xid) -> Result<Next> {
        if self.look(rival) == Standing::Unknown { Ok(Next::Learn) } else { self.decline() }
    }

    fn decline(&self) -> Result<Next> {
        match self.request.wait {
            Wait::SkipLocked | Wait::Later => Ok(Next::Done(Found::Skipped)),
            _ => Err(Error::LockNotAvailable),
        }
    }

    /// The claims that come before this transaction's, or before the place where that would go.
    fn claims_ahead<'c>(&self, cell: &'c Cell<'_>) -> impl Iterator<Item = &'c Locker> + use<'c> {
        let (own, has_pass) = (self.transaction.xid_if_assigned(), self.has_pass());
        let claims = cell.lockers.iter().filter(|locker| locker.waiting);
        claims.take_while(move |claim| Some(claim.xid) != own && (claim.express || !has_pass))
    }

    /// The last claim that comes before this transaction's turn, of those that no gate here stands for.
    fn claim_ahead(&self, cell: &Cell<'_>, is_dashing: bool) -> Option<Xid> {
        self.claims_ahead(cell)
            .take_while(|claim| !self.request.passes.has(claim.mode))
            .filter(|claim| claim.mode.conflicts_with(self.request.mode))
            .filter(|claim| match claim.xid.life() == self.node.id {
                true => claim.express || self.is_upgrade(cell, claim.xid),
                false => claim.urgent || !is_dashing,
            })
            .last()
            .map(|claim| claim.xid)
    }

    /// An express claim, or another node's urgent one, that even one who skips the queue must let go
    /// first. It has no lock to wait for, and nor has any claim ahead of it, so it can't be waiting
    /// for this one.
    fn urgent_claim_ahead(&mut self, cell: &Cell<'_>) -> Option<Xid> {
        let Request { mode, overrides, .. } = self.request;
        if !self.takes_turns() || !cell.lockers.iter().any(|locker| locker.urgent) {
            return None;
        }
        let written = cell.versions.first().and_then(|new| Some((new.intent()?, new.kind.lock())));
        let locked = cell.lockers.iter().filter(|it| !it.waiting).map(|it| (it.xid, it.mode));
        let held = written.into_iter().chain(locked);
        let held: Vec<_> = held.filter(|&(xid, _)| !self.look(xid).has_let_go()).collect();
        let is_next = |claim: &&Locker| {
            !overrides.has(claim.mode)
                && held.iter().all(|&(xid, it)| xid == claim.xid || !it.conflicts_with(claim.mode))
        };
        self.claims_ahead(cell)
            .take_while(is_next)
            .filter(|it| it.express || it.urgent && it.xid.life() != self.node.id)
            .find(|it| it.mode.conflicts_with(mode))
            .map(|claim| claim.xid)
    }

    /// Leaves a claim in the cell, if there is room for one. If another node has broken into this
    /// node's turn at a row, the claim goes first, or the rest of the turn would wait a whole round.
    fn claim(
        &mut self,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Result<()> {
        let locker = self.locker()?;
        let old = cell.lockers.iter().position(|old| old.waiting && old.xid == locker.xid);
        let express = self.is_express || old.is_some_and(|at| cell.lockers[at].express);
        let claim = Locker { waiting: true, urgent: self.is_urgent || express, express, ..locker };
        if !cell.lockers.contains(&claim) {
            let passed = cell.lockers.iter().position(|it| it.waiting && !it.express);
            match (old, passed.filter(|_| self.is_for_row() && self.has_pass())) {
                (Some(old), _) => cell.lockers[old] = claim,
                (None, Some(passed)) => cell.lockers.insert(passed, claim),
                (None, None) => cell.lockers.push(claim),
            }
            let mut encoded = Vec::new();
            cell.encode(&mut encoded);
            self.claimed |=
                self.node.store(self.request.tree, leaf, self.request.key, &encoded, litter);
            self.transaction.note_write(self.request.tree, self.request.key, leaf, false);
        }
        Ok(())
    }
}

//! One visit to a pinned leaf: who has the row, whose turn it is, and what the row has become.
//!
//! Waiters on one node queue at the row's gate. The one at the head, if it waits for another node,
//! leaves a *claim* in the cell, and a free row goes to the oldest claim. So nodes take turns, and
//! within its turn a node serves those who were already waiting, which lets them share a flush.

use std::borrow::Cow;
use std::cell::RefMut;

use baton_tree::LeafMut;

use crate::commit::knowledge::{LATEST, Standing};
use crate::database::system;
use crate::leaves::Leaves;
use crate::row::cell::{Author, Body, Cell, Kind, Locker, Version};
use crate::row::tidy::Litter;
use crate::row::write::{Attempt, Base, Edit, Expects, Next, Origin};
use crate::{Error, Found, Isolation, Result, RowLock, Wait, Xid};

/// How the newest committed version relates to the row that a snapshot shows.
enum Since {
    Same,
    Updated,
    /// It has been deleted or moved, or was inserted later.
    Broken,
}

impl Attempt<'_> {
    pub fn look(&mut self, xid: Xid) -> Standing {
        self.knowledge.look(self.node, self.transaction.xid_if_assigned(), xid)
    }

    fn standing(&mut self, version: &Version<'_>) -> Standing {
        match version.author {
            Author::Stamp(at) => Standing::Committed(at),
            Author::Intent(xid) => self.look(xid),
        }
    }

    pub fn visit<'v, E: From<Error>>(
        &mut self,
        leaf: &mut LeafMut<'_>,
        decide: &mut impl FnMut(Option<Base<'_>>) -> Result<Edit<'v>, E>,
    ) -> Result<Next, E> {
        let stored = smallvec::SmallVec::<[u8; 256]>::from_slice(
            leaf.get(self.request.key).unwrap_or_default(),
        );
        let mut cell = Cell::parse(&stored)?;
        // Whoever has been written over is no longer open, whatever an earlier answer said.
        let newest = cell.writers().next();
        for xid in cell.writers().filter(|&xid| Some(xid) != newest) {
            if self.look(xid) == Standing::Open {
                self.knowledge.forget(xid);
            }
        }
        let horizon = self.node.horizon.get();
        let litter = cell.tidy(|xid| self.look(xid), horizon);
        if cell.writers().fold(false, |any, xid| any | (self.look(xid) == Standing::Unknown)) {
            return Ok(self.meet_strangers(leaf, cell, &litter)?);
        }
        if let Some(snapshot) = self.request.snapshot {
            let pruned = leaf.pruned().max(litter.pruned);
            self.transaction.check_mark(self.request.tree, pruned, snapshot)?;
        }

        let index =
            cell.versions.iter().position(|version| self.standing(version) != Standing::Open);
        let origin = index.map(|index| self.origin(&cell.versions[index]));
        let changed = match (index, origin) {
            (_, Some(Origin::Own(step)))
                if self.request.fresh_from.is_some_and(|from| step >= from) =>
            {
                return Ok(Next::Done(Found::AlreadyWritten));
            }
            (Some(index), Some(Origin::Committed(_))) => match self.since_snapshot(&cell, index) {
                Since::Same => false,
                Since::Updated if self.transaction.isolation() == Isolation::ReadCommitted => true,
                Since::Updated => return Err(Error::ConcurrentUpdate.into()),
                Since::Broken => return Ok(self.committed_versions(cell, index)),
            },
            _ => false,
        };
        let live = index.zip(origin).filter(|&(index, _)| cell.versions[index].kind.is_live());
        if live.is_none() && self.request.expects == Expects::Row {
            return Ok(Next::Done(Found::Absent));
        }

        let is_duplicate = self.request.expects == Expects::NoRow && matches!(live, Some((0, _)));
        loop {
            if !is_duplicate && let Some(next) = self.contend(leaf, &mut cell, &litter)? {
                return Ok(next);
            }
            if self.has_waited
                && self.leaves().should_gather(
                    self.node,
                    self.transaction.connection().0.session.id,
                    leaf.block().id(),
                )
            {
                self.begin_turn();
                return Ok(Next::Gather);
            }
            let body = live.map(|(index, _)| cell.full_body(index));
            let value = match (&body, &self.fetched) {
                (Some(Body::Whole(value)), _) => &value[..],
                (Some(Body::Overflow(id)), Some((fetched, value))) if id == fetched => value,
                (Some(Body::Overflow(id)), _) => return Ok(Next::Fetch(*id)),
                _ => &[],
            };
            match decide(live.map(|(_, origin)| Base { value, origin, changed }))? {
                Edit::Leave => return Ok(Next::Done(Found::Row(()))),
                Edit::Write(kind, _) if !self.request.mode.covers(kind.lock()) => {
                    self.request.mode = kind.lock();
                }
                edit => return Ok(self.apply(leaf, cell, litter, edit)?),
            }
        }
    }

    fn origin(&mut self, version: &Version<'_>) -> Origin {
        let standing = self.standing(version);
        self.transaction.connection().depend_on(standing.dependency());
        match standing {
            Standing::Own => Origin::Own(version.step),
            Standing::Committed(at) | Standing::CommittedBy(at) | Standing::Queued(_, Some(at)) => {
                Origin::Committed(at)
            }
            Standing::Queued(_, None) => Origin::Committed(LATEST),
            _ => unreachable!("a writer that is {standing:?} lies below another"),
        }
    }

    fn since_snapshot(&mut self, cell: &Cell<'_>, newest: usize) -> Since {
        let Some(snapshot) = self.request.snapshot else { return Since::Same };
        // A key-share lock cares only about key columns, as in PostgreSQL.
        let any_update = self.request.mode != RowLock::KeyShare.into();
        let since = |changed| if changed { Since::Updated } else { Since::Same };
        let mut changed = false;
        for version in &cell.versions[newest..] {
            if matches!(self.origin(version), Origin::Committed(at) if at <= snapshot) {
                return since(changed);
            } else if version.kind.is_break() {
                return Since::Broken;
            }
            changed |= any_update || version.kind == Kind::Rekey;
        }
        match cell.spill {
            Some(spill) if spill.last_break <= snapshot => since(changed || spill.rekeyed),
            _ => Since::Broken,
        }
    }

    /// A copy of the versions from `newest` down, all stamped.
    fn committed_versions(&mut self, mut cell: Cell<'_>, newest: usize) -> Next {
        (0..newest).for_each(|_| drop(cell.remove(0)));
        for version in &mut cell.versions {
            let Origin::Committed(at) = self.origin(version) else { unreachable!("not its own") };
            version.author = Author::Stamp(at);
        }
        let mut encoded = Vec::new();
        cell.encode(&mut encoded);
        Next::Trace(encoded)
    }

    /// The row's writers must be asked about. On a hot row every waiter would ask, and find new
    /// strangers on its return, so those who expect to wait take their places first.
    fn meet_strangers(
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
            if !self.reach_gate() {
                return Ok(Next::Queue);
            } else if self.has_asked {
                self.claim(leaf, &mut cell, litter)?;
            }
        }
        self.leaves().keep(self.request.tree, leaf);
        Ok(Next::Learn)
    }

    pub fn leaves(&self) -> RefMut<'_, Leaves> {
        self.transaction.connection().0.leaves.borrow_mut()
    }

    /// Leaves the gate, having found the row free.
    fn begin_turn(&mut self) {
        if let Some(place) = self.place.take() {
            place.leave_with_turn();
        }
    }

    /// Whether a locker is this transaction, or holds an advisory lock for its connection.
    fn is_friend(&self, xid: Xid) -> bool {
        let session = self.transaction.connection().0.session.id;
        Some(xid) == self.transaction.xid_if_assigned()
            || self.request.tree == system::ADVISORY_LOCKS
                && self.node.writers.get(xid).is_some_and(|writer| writer.session == session)
    }

    /// Those who hold a lock on the row don't queue, since the queue may be waiting for them.
    fn has_a_lock(&self, cell: &Cell<'_>) -> bool {
        let holders = cell.lockers.iter().filter(|locker| !locker.waiting).map(|locker| locker.xid);
        cell.writers().take(1).chain(holders).any(|xid| self.is_friend(xid))
    }

    /// Joins the row's gate, and says whether it is at the head.
    fn reach_gate(&mut self) -> bool {
        let session = self.transaction.connection().0.session.id;
        let is_dashing = self.leaves().is_dashing();
        let join =
            || self.node.gates.join(self.request.tree, self.request.key, session, is_dashing);
        self.place.get_or_insert_with(join).is_first()
    }

    /// What to wait for before the lock can be had, if anything.
    fn contend(
        &mut self,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Result<Option<Next>> {
        let (mode, overrides) = (self.request.mode, self.request.overrides);
        let writer = cell.versions.first().and_then(|new| Some((new.intent()?, new.kind.lock())));
        let writer = writer.filter(|&(xid, _)| self.look(xid) == Standing::Open);
        let lockers =
            cell.lockers.iter().filter(|locker| !locker.waiting && !self.is_friend(locker.xid));
        let mut holders =
            writer.into_iter().chain(lockers.map(|locker| (locker.xid, locker.mode))).peekable();
        let is_free = holders.peek().is_none();
        let holder = holders.find(|&(_, held)| mode.conflicts_with(held) && !overrides.has(held));
        let queues = self.request.wait == Wait::Block && !self.has_a_lock(cell);
        let is_dashing = self.leaves().is_dashing();

        let rival = match holder {
            Some((xid, _)) => xid,
            None if !is_free || !queues || is_dashing => return Ok(None),
            None => {
                let has_gate = self.place.is_some()
                    || self.node.gates.exists(self.request.tree, self.request.key);
                if has_gate && !self.reach_gate() {
                    return Ok(Some(Next::Queue));
                }
                match self.claim_ahead(cell) {
                    Some(xid) => xid,
                    None => return Ok(None),
                }
            }
        };
        // Those who were let through the gate together wait only moments for each other.
        let queues = queues && !(self.let_through && rival.life() == self.node.id);
        let wait = self.request.wait;
        let next = match wait {
            Wait::Block if is_dashing && self.spins > 0 && rival.life() == self.node.id => {
                Next::Spin(rival)
            }
            Wait::Block if queues && !self.reach_gate() => Next::Queue,
            Wait::Block => {
                if queues && rival.life() != self.node.id {
                    self.claim(leaf, cell, litter)?;
                }
                Next::Await(rival)
            }
            _ if self.look(rival) == Standing::Unknown => Next::Learn,
            Wait::NoWait => return Err(Error::LockNotAvailable),
            Wait::SkipLocked => Next::Done(Found::Skipped),
        };
        Ok(Some(next))
    }

    /// The last claim of another node that comes before this transaction's turn.
    fn claim_ahead(&self, cell: &Cell<'_>) -> Option<Xid> {
        if self.place.as_ref().is_some_and(|place| place.has_pass()) {
            return None;
        }
        let claims = cell.lockers.iter().filter(|locker| locker.waiting);
        let ahead =
            claims.take_while(|claim| Some(claim.xid) != self.transaction.xid_if_assigned());
        let foreign = ahead.filter(|claim| claim.xid.life() != self.node.id);
        foreign
            .filter(|claim| claim.mode.conflicts_with(self.request.mode))
            .last()
            .map(|claim| claim.xid)
    }

    /// Leaves a claim in the cell, if there is room for one.
    fn claim(
        &mut self,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Result<()> {
        if !self.claimed {
            let claim = Locker { waiting: true, ..self.locker()? };
            cell.lockers.push(claim);
            let mut encoded = Vec::new();
            cell.encode(&mut encoded);
            self.claimed =
                self.node.store(self.request.tree, leaf, self.request.key, &encoded, litter);
            self.transaction.note_write(self.request.tree, self.request.key, leaf, false);
        }
        Ok(())
    }

    fn locker(&self) -> Result<Locker> {
        let (xid, step) =
            (self.transaction.xid()?, self.transaction.0.boundaries.borrow().current());
        Ok(Locker { xid, step, mode: self.request.mode, waiting: false })
    }

    fn apply<'c, 'v: 'c>(
        &mut self,
        leaf: &mut LeafMut<'_>,
        mut cell: Cell<'c>,
        mut litter: Litter,
        edit: Edit<'v>,
    ) -> Result<Next> {
        let (tree, key, locker) = (self.request.tree, self.request.key, self.locker()?);
        cell.lockers.retain(|old| !(old.waiting && old.xid == locker.xid));
        let own = cell.writers().take_while(|&xid| xid == locker.xid).count();
        let mut shelved = None;
        match edit {
            Edit::Leave => unreachable!("nothing is applied"),
            Edit::Lock if baton_host::planted!("rule-22-lock-not-in-block") => {}
            Edit::Lock => {
                let held =
                    cell.lockers.iter().filter(|old| old.xid == locker.xid).map(|old| old.mode);
                let written = cell.versions[..own].iter().map(|version| version.kind.lock());
                if !held.chain(written).any(|held| held.covers(locker.mode)) {
                    cell.lockers.push(locker);
                }
            }
            Edit::Write(kind, value) => {
                shelved = self.add_version(&mut cell, &mut litter, locker, kind, value)?;
            }
            Edit::Restore(version) => {
                (0..own).for_each(|_| cell.discard(0, &mut litter));
                cell.push(version);
            }
        }
        if let Some(next) = self.fit_and_store(leaf, &mut cell, &litter)? {
            return Ok(next);
        }
        if let Some(version) = shelved {
            self.transaction.0.shelf.borrow_mut().put(tree, key, version);
        }
        let ends_row = cell.versions.first().is_some_and(|new| !new.kind.is_live());
        let has_overflow = cell.versions.iter().skip(1).any(|old| old.overflow().is_some());
        self.transaction.note_write(tree, key, leaf, ends_row || has_overflow);
        self.leaves().keep(tree, leaf);
        if self.request.expects != Expects::NoRow {
            self.leaves().note_row_lock();
        }
        self.claimed = false;
        self.begin_turn();
        Ok(Next::Done(Found::Row(())))
    }

    /// Returns an earlier version of this transaction's that now belongs on its shelf.
    fn add_version<'c>(
        &self,
        cell: &mut Cell<'c>,
        litter: &mut Litter,
        Locker { xid, step, .. }: Locker,
        kind: Kind,
        value: Cow<'c, [u8]>,
    ) -> Result<Option<Version<'static>>> {
        let own = |cell: &Cell<'_>| cell.writers().take_while(|&writer| writer == xid).count();
        let kind = if own(cell) > 0 { cell.versions[0].kind.then(kind) } else { kind };
        let boundaries = self.transaction.0.boundaries.borrow();
        if own(cell) == 2 && !boundaries.separate(cell.versions[1].step, cell.versions[0].step) {
            cell.discard(1, litter);
        }
        if own(cell) > 0 && !boundaries.separate(cell.versions[0].step, step) {
            cell.discard(0, litter);
        }
        let shelved = (own(cell) == 2).then(|| cell.remove(1).into_owned());
        if shelved.is_some() {
            self.transaction.0.shelf.borrow().check_room()?;
        }
        cell.push(Version { kind, author: Author::Intent(xid), step, body: Body::Whole(value) });
        Ok(shelved)
    }
}

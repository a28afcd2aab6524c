//! One visit to a pinned leaf: what the row has become, and the change to it.

use std::borrow::Cow;

use baton_tree::LeafMut;

use crate::commit::knowledge::{LATEST, Standing};
use crate::database::system;
use crate::row::cell::{Author, Body, Cell, Kind, Locker, Version};
use crate::row::fit::HUGE_VALUE;
use crate::row::own::Shelved;
use crate::row::tidy::Litter;
use crate::row::write::{Attempt, Base, Decided, Edit, Expects, Next, Origin};
use crate::{Error, Found, Isolation, Result, RowLock, Xid};

/// How the newest committed version relates to the row that a snapshot shows.
#[derive(PartialEq, Eq)]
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
        if self.request.expects != Expects::NoRow
            && self.request.tree != system::TABLE_LOCKS
            && !self.keeps_its_place()
            && self.transaction.connection().must_gather(leaf)
        {
            self.place = None;
            return Ok(Next::Gather);
        }
        (self.builds_on_fetched, self.unread_rekeys) = (false, None);
        let stored = smallvec::SmallVec::<[u8; 256]>::from_slice(
            leaf.get(self.request.key).unwrap_or_default(),
        );
        let value_decided;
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
        self.delay.note_visit(&cell);
        self.review_express(&cell);
        if cell.writers().fold(false, |any, xid| any | (self.look(xid) == Standing::Unknown)) {
            return Ok(self.meet_strangers(leaf, cell, &litter)?);
        }
        if let Some(snapshot) = self.request.snapshot
            && self.request.expects != Expects::NoRow
        {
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
                // What it wrote may be another row, which came here after the snapshot's had left.
                let own = self.transaction.xid_if_assigned();
                let below = cell.writers().take_while(|&xid| Some(xid) == own).count();
                if below < cell.versions.len()
                    && self.since_snapshot(&cell, below) == Since::Broken
                    && !baton_host::planted!("shifted-row-taken-for-written")
                {
                    return Ok(self.committed_versions(cell, below));
                }
                return Ok(Next::Done(Found::AlreadyWritten));
            }
            (Some(index), Some(origin)) if self.request.expects == Expects::NoRow => {
                if !cell.versions[index].kind.is_live() && origin.is_after(self.request.snapshot) {
                    return Ok(self.committed_versions(cell, index));
                }
                false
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
            let body = live.map(|(index, _)| cell.full_body(index));
            let (value, is_fetched) = match (&body, &self.fetched) {
                (Some(Body::Whole(value)), _) => (&value[..], false),
                (Some(big), Some((fetched, value))) if big == fetched => (&value[..], true),
                (Some(big), _) => return Ok(Next::Fetch(big.clone().into_owned())),
                (None, _) => (&[][..], false),
            };
            let seen = live.filter(|_| is_fetched).map(|(_, origin)| (origin, changed));
            let decided = self.decided.take().filter(|it| Some(it.seen) == seen);
            if let Some(decided) = decided {
                let kind = decided.kind;
                value_decided = decided.value.clone();
                (self.builds_on_fetched, self.decided) = (true, Some(decided));
                return Ok(self.apply(
                    leaf,
                    cell,
                    litter,
                    Edit::Write(kind, value_decided[..].into()),
                )?);
            }
            let is_repeat = std::mem::replace(&mut self.has_shown, is_fetched) && is_fetched;
            match decide(live.map(|(_, origin)| Base { value, origin, changed, is_repeat }))? {
                Edit::Later => return Ok(Next::Later),
                Edit::Leave => return Ok(Next::Done(Found::Row(()))),
                Edit::Write(kind, _) if !self.request.mode.covers(kind.lock()) => {
                    self.request.mode = kind.lock();
                }
                edit => {
                    let kind = if let Edit::Write(kind, _) = edit { Some(kind) } else { None };
                    self.builds_on_fetched = is_fetched && kind.is_some();
                    let next = self.apply(leaf, cell, litter, edit)?;
                    // No other version of a cell can have a huge value still to be stored.
                    if let (Next::Store(value, _), Some(seen), Some(kind)) = (&next, seen, kind)
                        && value.len() >= HUGE_VALUE
                    {
                        self.decided = Some(Decided { seen, kind, value: value.clone() });
                    }
                    return Ok(next);
                }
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
            Some(spill) if spill.last_break > snapshot => Since::Broken,
            // At read committed, a needless `Updated` costs only a re-check.
            Some(spill) if self.transaction.isolation() == Isolation::ReadCommitted => {
                since(changed || spill.rekeyed)
            }
            Some(spill) => {
                self.unread_rekeys = Some(spill).filter(|_| spill.rekeyed && !changed);
                since(changed)
            }
            None => Since::Broken,
        }
    }

    /// A copy of the versions from `newest` down, all stamped. A row is followed by the timestamp
    /// of the commit that first broke it, so if that has none yet, it is waited for.
    fn committed_versions(&mut self, mut cell: Cell<'_>, newest: usize) -> Next {
        (0..newest).for_each(|_| drop(cell.remove(0)));
        let mut untimed_break = None;
        for version in &mut cell.versions {
            let origin = self.origin(version);
            let Origin::Committed(at) = origin else { unreachable!("not its own") };
            if version.kind.is_break() && origin.is_after(self.request.snapshot) {
                untimed_break = version.intent().filter(|_| at == LATEST);
            }
            version.author = Author::Stamp(at);
        }
        if let Some(xid) = untimed_break
            && !baton_host::planted!("row-followed-before-its-timestamp")
        {
            return Next::AwaitRecord(xid);
        }
        let mut encoded = Vec::new();
        cell.encode(&mut encoded);
        Next::Trace(encoded)
    }

    pub fn locker(&self) -> Result<Locker> {
        let (xid, step) =
            (self.transaction.xid()?, self.transaction.0.boundaries.borrow().current());
        Ok(Locker::holder(xid, step, self.request.mode))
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
        self.repay_queue(&mut cell);
        let own = cell.writers().take_while(|&xid| xid == locker.xid).count();
        let joins = matches!(edit, Edit::Lock) && !self.has_a_lock(&cell);
        let mut shelved = None::<Shelved>;
        match edit {
            Edit::Later | Edit::Leave => unreachable!("nothing is applied"),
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
                // As in PostgreSQL, an update under the strongest lock counts as one of the key.
                let is_strongest =
                    |held: &Locker| held.xid == locker.xid && held.mode == RowLock::Update.into();
                let rekeys = kind == Kind::Update && cell.lockers.iter().any(is_strongest);
                let kind = if rekeys { Kind::Rekey } else { kind };
                self.transaction.0.has_changed_rows.set(true);
                shelved = self.add_version(&mut cell, &mut litter, locker, kind, value)?;
            }
            Edit::Restore(version) => {
                (0..own).for_each(|_| cell.discard(0, &mut litter));
                cell.push(version);
            }
        }
        if !litter.overflows.is_empty() {
            let shelf = self.transaction.0.shelf.borrow();
            let is_shelved =
                |id| shelved.iter().flat_map(|it| it.version.overflows()).any(|it| it == id);
            litter.overflows.retain(|&id| !is_shelved(id) && !shelf.has_held(tree, id));
        }
        if let Some(next) = self.fit_and_store(leaf, &mut cell, &litter, joins)? {
            return Ok(next);
        }
        if let Some(shelved) = shelved {
            self.transaction.0.shelf.borrow_mut().put(tree, key, shelved);
        }
        let ends_row = cell.versions.first().is_some_and(|new| !new.kind.is_live());
        let has_overflow = cell.versions.iter().skip(1).any(Version::is_big);
        self.transaction.note_write(tree, key, leaf, ends_row || has_overflow);
        let is_insert = self.request.expects == Expects::NoRow;
        self.transaction.0.has_locked.update(|has| has || !is_insert);
        if !is_insert {
            self.take_over(leaf, &cell);
        }
        self.leaves().note_write(tree, key, leaf, is_insert);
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
    ) -> Result<Option<Shelved>> {
        let own = |cell: &Cell<'_>| cell.writers().take_while(|&writer| writer == xid).count();
        let kind = if own(cell) > 0 { cell.versions[0].kind.then(kind) } else { kind };
        let boundaries = self.transaction.0.boundaries.borrow();
        if own(cell) == 2 && !boundaries.separate(cell.versions[1].step, cell.versions[0].step) {
            cell.discard(1, litter);
        }
        if own(cell) > 0 && !boundaries.separate(cell.versions[0].step, step) {
            cell.discard(0, litter);
        }
        let shelved = (own(cell) == 2).then(|| Shelved {
            until: cell.versions[0].step,
            version: cell.remove(1).into_owned(),
        });
        if shelved.is_some() {
            self.transaction.0.shelf.borrow_mut().make_room(&boundaries)?;
        }
        cell.push(Version { kind, author: Author::Intent(xid), step, body: Body::Whole(value) });
        Ok(shelved)
    }
}

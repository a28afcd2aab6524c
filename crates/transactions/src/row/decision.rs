//! The rules of a write, as functions of its row's cell.
//!
//! Nothing here waits, or touches a leaf, a node or a transaction. All that it knows of other
//! transactions comes from a function that gives their standings. So any node that has the cell can
//! decide for any transaction, and the rules are tested without a cluster.
//!
//! A write goes through them in this order:
//!
//! 1. [`Cell::tidy`] drops what has ended. The caller must then know the standing of every writer.
//! 2. [`Decision::find`] says which version the write would go on top of, or why there is none.
//! 3. [`Cell::holders`] lists the locks that may be in its way.
//! 4. [`Cell::add_lock`], [`Cell::add_version`] or [`Cell::restore`] makes the change.

use smallvec::SmallVec;

use crate::commit::knowledge::{LATEST, Standing};
use crate::commit::pipeline::Dependency;
use crate::locks::mode::Mode;
use crate::row::cell::{Author, Body, Cell, Kind, Locker, Spill, Step, Version};
use crate::row::own::{Boundaries, Shelved};
use crate::row::request::{Expects, Origin, Request};
use crate::row::tidy::Litter;
use crate::{Error, Isolation, Result, RowLock, Xid};

/// What a cell has for a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The request may go on, once it has the lock, on top of this live version or of none.
    Proceed(Option<Live>),
    Absent,
    AlreadyWritten(Step),
    /// The row of the snapshot is gone, and this encoded cell of stamped versions tells how.
    Gone(Vec<u8>),
    /// The same, but a row is followed by the timestamp of the commit that first broke it, and
    /// this local transaction has none yet.
    Untimed(Xid),
}

/// The newest version that is committed or the transaction's own, if that is not a delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Live {
    pub index: usize,
    pub origin: Origin,
    /// As [`crate::row::request::Base::changed`].
    pub changed: bool,
}

/// How the newest committed version relates to the row that a snapshot shows.
#[derive(PartialEq, Eq)]
enum Since {
    Same,
    Updated,
    /// It has been deleted or moved, or was inserted later.
    Broken,
}

pub struct Decision<'r, S> {
    request: &'r Request<'r>,
    isolation: Isolation,
    standing: S,
    /// What must be durable before the finding is shown, even if that is an error (rule 18).
    pub dependency: Dependency,
    /// History with a change of key that may be newer than the snapshot. It is read once the row is
    /// locked, since a hot row could get more history than a reader can keep up with.
    pub unread_rekeys: Option<Spill>,
}

impl<'r, S: FnMut(Xid) -> Standing> Decision<'r, S> {
    /// `standing` must call the requesting transaction [`Standing::Own`].
    pub fn new(request: &'r Request<'r>, isolation: Isolation, standing: S) -> Self {
        let dependency = Dependency::default();
        Self { request, isolation, standing, dependency, unread_rekeys: None }
    }

    /// The cell must be tidy, and none of its writers unknown.
    pub fn find(&mut self, cell: &Cell<'_>) -> Result<Finding> {
        let Request { expects, snapshot, fresh_from, .. } = *self.request;
        let no_row = if expects == Expects::Row { Finding::Absent } else { Finding::Proceed(None) };
        let is_settled = |version| self.standing_of(version) != Standing::Open;
        let Some(index) = cell.versions.iter().position(is_settled) else { return Ok(no_row) };
        let (origin, is_live) =
            (self.origin(&cell.versions[index]), cell.versions[index].kind.is_live());
        let changed = match origin {
            Origin::Own(step) if fresh_from.is_some_and(|from| step >= from) => {
                return Ok(self.find_under_own_write(cell, step));
            }
            _ if expects == Expects::NoRow && !is_live && origin.is_after(snapshot) => {
                return Ok(self.committed_versions(cell, index));
            }
            Origin::Committed(_) if expects != Expects::NoRow => {
                match self.since_snapshot(cell, index) {
                    Since::Same => false,
                    Since::Updated if self.isolation == Isolation::ReadCommitted => true,
                    Since::Updated => return Err(Error::ConcurrentUpdate),
                    Since::Broken => return Ok(self.committed_versions(cell, index)),
                }
            }
            Origin::Own(_) => self.is_own_on_newer(cell),
            _ => false,
        };
        // Any stronger lock turns its own additions into versions, and then comes here again.
        if let Some(from) = fresh_from.filter(|_| !self.request.mode.bars_additions())
            && let Some(own) =
                cell.additions.iter().find(|it| (self.standing)(it.xid) == Standing::Own)
            && own.step >= from
        {
            return Ok(Finding::AlreadyWritten(own.step));
        }
        Ok(if is_live { Finding::Proceed(Some(Live { index, origin, changed })) } else { no_row })
    }

    /// Whether the transaction's own version lies on a commit that the snapshot doesn't show. It does if
    /// it was an addition at first, and others were folded ahead of it.
    fn is_own_on_newer(&self, cell: &Cell<'_>) -> bool {
        let Request { mode, snapshot, .. } = *self.request;
        let newest = || cell.versions.iter().find_map(Version::stamp);
        snapshot.is_some()
            && self.isolation == Isolation::ReadCommitted
            && mode != RowLock::KeyShare.into()
            && newest() > snapshot
            && !baton_host::planted!("rule-26-own-addition-hides-the-others")
    }

    /// What the statement wrote may be another row, which came here after the snapshot's had left.
    fn find_under_own_write(&mut self, cell: &Cell<'_>, step: Step) -> Finding {
        if baton_host::planted!("shifted-row-taken-for-written") {
            return Finding::AlreadyWritten(step);
        }
        let below = cell.writers().take_while(|&xid| (self.standing)(xid) == Standing::Own).count();
        if below < cell.versions.len() && self.since_snapshot(cell, below) == Since::Broken {
            return self.committed_versions(cell, below);
        }
        Finding::AlreadyWritten(step)
    }

    fn standing_of(&mut self, version: &Version<'_>) -> Standing {
        match version.author {
            Author::Stamp(at) => Standing::Committed(at),
            Author::Intent(xid) => (self.standing)(xid),
        }
    }

    fn origin(&mut self, version: &Version<'_>) -> Origin {
        let standing = self.standing_of(version);
        let Dependency { at, ticket } = standing.dependency();
        self.dependency.at = self.dependency.at.max(at);
        self.dependency.ticket = self.dependency.ticket.max(ticket);
        match standing {
            Standing::Own => Origin::Own(version.step),
            _ if let Some(at) = standing.timestamp() => Origin::Committed(at),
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
            Some(spill) if self.isolation == Isolation::ReadCommitted => {
                since(changed || spill.rekeyed)
            }
            Some(spill) => {
                self.unread_rekeys = Some(spill).filter(|_| spill.rekeyed && !changed);
                since(changed)
            }
            None => Since::Broken,
        }
    }

    /// A copy of the versions from `newest` down, all stamped.
    fn committed_versions(&mut self, cell: &Cell<'_>, newest: usize) -> Finding {
        let mut cell = cell.clone();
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
        if baton_host::planted!("row-followed-before-its-timestamp") {
            untimed_break = None;
        }
        if let Some(xid) = untimed_break {
            return Finding::Untimed(xid);
        }
        let mut encoded = Vec::new();
        cell.encode(&mut encoded);
        Finding::Gone(encoded)
    }
}

impl<'c> Cell<'c> {
    /// The locks that the cell records, whether or not they are void: its newest writer's first.
    pub fn locks(&self) -> impl Iterator<Item = (Xid, Mode)> {
        let written = self.versions.first().and_then(|new| Some((new.intent()?, new.kind.lock())));
        let locked = self.lockers.iter().filter(|it| !it.waiting).map(|it| (it.xid, it.mode));
        written.into_iter().chain(locked).chain(self.adders().map(|xid| (xid, Mode::ADDITION)))
    }

    /// Those of them that other transactions hold, or may hold for all that is known.
    pub fn holders(&self, mut standing: impl FnMut(Xid) -> Standing) -> SmallVec<[(Xid, Mode); 3]> {
        let holds = |&(xid, _): &_| matches!(standing(xid), Standing::Open | Standing::Unknown);
        self.locks().filter(holds).collect()
    }

    fn versions_by(&self, xid: Xid) -> usize {
        self.writers().take_while(|&writer| writer == xid).count()
    }

    /// Adds a lock, unless its transaction has one that is as strong.
    pub fn add_lock(&mut self, locker: Locker) {
        if baton_host::planted!("rule-22-lock-not-in-block") {
            return;
        }
        let held = self.lockers.iter().filter(|old| old.xid == locker.xid).map(|old| old.mode);
        let written = self.versions[..self.versions_by(locker.xid)].iter().map(|it| it.kind.lock());
        if !held.chain(written).any(|held| held.covers(locker.mode)) {
            self.lockers.push(locker);
        }
    }

    /// Adds an intent. Returns an earlier version of its transaction's that now belongs on the shelf.
    pub fn add_version(
        &mut self,
        Locker { xid, step, .. }: Locker,
        kind: Kind,
        body: Body<'c>,
        boundaries: &Boundaries,
        litter: &mut Litter,
    ) -> Option<Shelved> {
        // As in PostgreSQL, an update under the strongest lock counts as one of the key.
        let is_strongest = |held: &Locker| held.xid == xid && held.mode == RowLock::Update.into();
        let rekeys = kind == Kind::Update && self.lockers.iter().any(is_strongest);
        let kind = if rekeys { Kind::Rekey } else { kind };
        let own = |cell: &Self| cell.versions_by(xid);
        let kind = if own(self) > 0 { self.versions[0].kind.then(kind) } else { kind };
        if own(self) == 2 && !boundaries.separate(self.versions[1].step, self.versions[0].step) {
            self.discard(1, litter);
        }
        if own(self) > 0 && !boundaries.separate(self.versions[0].step, step) {
            self.discard(0, litter);
        }
        let shelved = (own(self) == 2).then(|| Shelved {
            until: self.versions[0].step,
            version: self.remove(1).into_owned(),
        });
        self.push(Version { kind, author: Author::Intent(xid), step, body });
        shelved
    }

    /// Puts a version from a transaction's shelf in place of those that it has here.
    pub fn restore(&mut self, xid: Xid, version: Version<'c>, litter: &mut Litter) {
        (0..self.versions_by(xid)).for_each(|_| self.discard(0, litter));
        self.push(version);
    }
}

#[cfg(test)]
mod tests;

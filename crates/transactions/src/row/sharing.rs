//! How a write takes a shared lock through a [`Group`] or a blanket, and sees through those of others.

use std::sync::Arc;

use baton_host::planted;
use baton_model::Timestamp;
use baton_tree::Tree;
use smallvec::SmallVec;

use crate::commit::knowledge::{LATEST, Standing};
use crate::commit::writers::Writer;
use crate::locks::blankets::{Cover, Share};
use crate::locks::groups::Group;
use crate::locks::mode::Mode;
use crate::row::cell::{Body, Cell, Locker, Step};
use crate::row::decision::{Decision, Finding, Live};
use crate::row::request::{Base, Edit, Expects, Request};
use crate::row::requester::Requester;
use crate::session::SessionId;
use crate::{Error, Isolation, Result, RowLock, Transaction, Wait, Xid};

pub(crate) fn can_be_grouped(mode: Mode) -> bool {
    mode == RowLock::KeyShare.into() || mode == RowLock::Share.into()
}

/// What stands in for a sharer that only reads its row's leaf.
pub enum StandIn {
    Group,
    Blanket(Cover),
}

/// A transaction's locks that no cell names it for, in the order of their steps.
#[derive(Default)]
pub struct Sharing {
    groups: Vec<(Step, Arc<Group>)>,
    pub shares: Vec<(Step, Arc<Share>)>,
}

impl Sharing {
    pub fn has_lock_on(&self, tree: Tree, key: &[u8]) -> bool {
        self.groups.iter().any(|(_, group)| group.row.has(tree, key)) || self.has_share(tree, key)
    }

    #[inline]
    pub fn has_share(&self, tree: Tree, key: &[u8]) -> bool {
        self.shares.iter().any(|(_, share)| share.is_of(tree, key))
    }

    pub fn give_up_since(&mut self, step: Step, sharer: &Writer) {
        while let Some((_, group)) = self.groups.pop_if(|it| it.0 >= step) {
            group.leave(sharer);
        }
        while let Some((_, share)) = self.shares.pop_if(|it| it.0 >= step) {
            share.give_up();
        }
    }
}

impl Transaction {
    fn note_joined(&self, group: Arc<Group>) {
        self.0.sharing.borrow_mut().groups.push((self.0.boundaries.borrow().current(), group));
    }

    /// Has a `KEY SHARE` lock on a row without any look at its leaf, if it can, and says whether it has.
    /// A row has kept its key for as long as an addition, an open group or a lock has been in its cell.
    pub fn share_key_unseen(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        if self.isolation() == Isolation::ReadCommitted
            && self.0.writes.borrow().has_live_row(tree, key)
        {
            baton_host::rare!("key-shared-by-its-holder");
            self.connection().note_data();
            return self.check_running().map(|()| true);
        }
        if self.0.posts.borrow().has_added_to(tree, key) {
            // It may have gone on to delete the row itself.
            return Ok(!self.0.writes.borrow().spans.0.iter().any(|span| span.has(tree, key)));
        }
        let (connection, mode) = (self.connection(), RowLock::KeyShare.into());
        let Some(group) = self.node().groups.open_for(tree, key, mode) else { return Ok(false) };
        let (Some(&commit), Isolation::ReadCommitted) = (group.seen_on.get(), self.isolation())
        else {
            return Ok(false);
        };
        let writer = self.writer()?;
        if !group.has(writer.session, |xid| xid == writer.xid) {
            if !planted!("key-shared-without-joining") && !group.join(writer) {
                return Ok(false);
            }
            self.note_joined(group);
        }
        connection.note_data();
        connection.depend_on(commit);
        Ok(true)
    }
}

impl Requester<'_> {
    /// The group behind a lock, if it is one of this node's.
    fn group_behind(&self, (xid, mode): (Xid, Mode)) -> Option<Arc<Group>> {
        can_be_grouped(mode).then(|| self.node.group(xid))?
    }

    /// Whether a lock is this transaction's, or an advisory or table lock of its connection's.
    fn is_friend(&self, holder: &Writer) -> bool {
        Some(holder.xid) == self.transaction.xid_if_assigned()
            || !self.request.is_for_row() && holder.session == self.session()
    }

    /// Whether any transaction of a session's on this node holds a lock in the cell.
    pub fn is_held_by(&self, cell: &Cell<'_>, session: SessionId) -> bool {
        cell.locks().any(|lock| match self.group_behind(lock) {
            Some(group) => group.has(session, |_| true),
            None => self.node.writers.get(lock.0).is_some_and(|it| it.session == session),
        })
    }

    pub fn has_a_lock(&self, cell: &Cell<'_>) -> bool {
        if self.request.is_for_row() {
            self.own_modes(cell).next().is_some()
        } else {
            self.is_held_by(cell, self.session())
        }
    }

    /// The modes in which its transaction holds the row.
    pub fn own_modes(&self, cell: &Cell<'_>) -> impl Iterator<Item = Mode> {
        let has_share = self.transaction.has_share(self.request.tree, self.request.key)
            && !planted!("rule-28-sharer-loses-its-turn");
        let in_cell = cell.locks().filter(|&lock| self.is_own(lock)).map(|(_, mode)| mode);
        in_cell.chain(has_share.then(|| RowLock::KeyShare.into()))
    }

    fn is_own(&self, lock: (Xid, Mode)) -> bool {
        self.transaction.xid_if_assigned().is_some_and(|own| {
            let is_member = |group: Arc<Group>| group.has(self.session(), |xid| xid == own);
            lock.0 == own || self.group_behind(lock).is_some_and(is_member)
        })
    }

    /// The locks that others hold or may hold, with each of this node's groups shown as one member.
    pub fn others_locks(&mut self, cell: &Cell<'_>) -> SmallVec<[(Xid, Mode); 3]> {
        let mut holders = cell.holders(|xid| self.look(xid));
        let Request { mode, wait, .. } = self.request;
        holders.retain_mut(|(xid, held)| {
            let Some(group) = self.group_behind((*xid, *held)) else {
                // Another worker may have ended its group since the look above.
                let is_void = || {
                    self.node.standing(*xid, LATEST) == Standing::Aborted
                        && !planted!("group-that-has-just-ended-holds-its-lock")
                };
                let is_friend =
                    || self.node.writers.get(*xid).is_some_and(|it| self.is_friend(&it));
                return !(can_be_grouped(*held) && is_void())
                    && (self.request.is_for_row() || !is_friend());
            };
            let (conflicts, waits) = (mode.conflicts_with(*held), wait == Wait::Block);
            let member = group.holder_against(|it| self.is_friend(it), conflicts, waits);
            if member.is_none() && self.node.end_group_if_spent(&group) {
                self.knowledge.note(*xid, Standing::Aborted);
            }
            member.inspect(|&member| *xid = member).is_some()
        });
        holders
    }

    /// A holder whose end could make room in a full cell. A group of its own will not do, since it
    /// might then wait for itself, which no search for deadlocks would notice.
    pub fn holder_to_outwait(&mut self, cell: &Cell<'_>) -> Option<Xid> {
        let mut holders = cell.lockers.iter().filter(|it| !it.waiting);
        let is_own = |it: &Locker| match planted!("writer-outwaits-its-own-group") {
            true => Some(it.xid) == self.transaction.xid_if_assigned(),
            false => self.is_own((it.xid, it.mode)),
        };
        let stranger = holders.find(|it| !is_own(it)).map(|it| it.xid);
        stranger.or_else(|| self.others_locks(cell).first().map(|&(fellow, _)| fellow))
    }

    /// Joins one of the cell's groups for the request's mode, unless it has that lock already.
    fn join_group(&self, cell: &Cell<'_>) -> Result<bool> {
        let (mode, writer) = (self.request.mode, self.transaction.writer()?);
        let locks = || cell.locks().filter(|&(_, held)| held == mode);
        if locks().any(|lock| self.is_own(lock)) {
            return Ok(true);
        }
        let group = locks().filter_map(|lock| self.group_behind(lock)).find(|it| it.join(writer));
        Ok(group.map(|group| self.transaction.note_joined(group)).is_some())
    }

    /// Takes the lock through a group if the row has other sharers or its leaf has a home, and says whether
    /// it has. A new group is added to the cell.
    pub fn lock_in_group(&self, cell: &mut Cell<'_>) -> Result<bool> {
        let (Request { tree, key, mode, .. }, locker) = (self.request, self.locker()?);
        let is_covered = |(xid, held): (Xid, Mode)| xid == locker.xid && held.covers(mode);
        if !self.may_share() || cell.locks().any(is_covered) {
            return Ok(false);
        } else if mode == RowLock::KeyShare.into() {
            self.node.want_blanket(tree);
        }
        if cell.locks().all(|(_, held)| held != mode) && self.node.placement_of(tree, key).is_none()
        {
            return Ok(false);
        } else if self.join_group(cell)? {
            return Ok(true);
        }
        let founded = self.node.found_group((tree, key), mode, self.transaction.writer()?);
        let Some(group) = founded else { return Ok(false) };
        cell.add_lock(Locker { xid: group.xid(), ..locker });
        self.transaction.note_joined(group);
        Ok(true)
    }

    /// Whether something else may stand in for its lock. A group's own holder has no session.
    fn may_share(&self) -> bool {
        can_be_grouped(self.request.mode)
            && self.transaction.writer_if_assigned().is_none_or(|it| it.session != SessionId::NONE)
    }

    /// Whether the lock conflicts with one that may be under a blanket. The row's leaf must be pinned (rule 28).
    #[inline]
    pub fn may_meet_blanket(&self) -> Result<bool> {
        let Request { tree, mode, is_entry, .. } = self.request;
        if is_entry || tree.is_fixed() || !mode.conflicts_with(RowLock::KeyShare.into()) {
            return Ok(false);
        }
        let is_bare = self.node.blankets_over(tree)?.is_some_and(|blankets| blankets.is_empty());
        Ok(!is_bare && !planted!("rule-28-blanket-overlooked"))
    }

    /// `None` unless [`Self::lock_from_copy`] is worth a try. An advisory lock's newcomers must see its
    /// waiters, who may not have closed the group yet.
    pub fn stand_in(&self) -> Option<StandIn> {
        let Request { tree, key, mode, expects, .. } = self.request;
        if !self.may_share() {
            self.transaction.has_share(tree, key).then(|| self.node.note_shared_row_changed(tree));
            None
        } else if expects != Expects::Row {
            None
        } else if self.node.groups.open_for(tree, key, mode).is_some() {
            Some(StandIn::Group)
        } else if mode == RowLock::KeyShare.into() {
            self.transaction.cover_for(tree, key).map(StandIn::Blanket)
        } else {
            None
        }
    }

    /// Takes a shared lock with no more than a read of the leaf, which every node can then keep.
    /// False if the row is being changed, or for any other reason needs an ordinary visit.
    ///
    /// The copy may be out of date by the time of the join. But the group or the blanket is older than the copy
    /// and is still open, so nothing that conflicts with the lock has happened to the row since.
    pub async fn lock_from_copy<'v, E: From<Error>>(
        &mut self,
        stand_in: StandIn,
        decide: &mut impl FnMut(Option<Base<'_>>) -> Result<Edit<'v>, E>,
    ) -> Result<bool, E> {
        let (transaction, connection) = (self.transaction, self.connection());
        let request @ Request { tree, key, snapshot, .. } = self.request;
        connection.note_data();
        let reading = self.node.forest().read(tree, key);
        let leaf = connection.interruptible(reading).await?.map_err(Error::from)?;
        transaction.check_running()?;
        let (mut cell, mut pruned) =
            (Cell::parse_head(leaf.get(key).unwrap_or_default())?, leaf.pruned());
        // A large load's rows stay unstamped. Their writer may have changed them since a stale copy was made.
        if cell.writers().next().is_some() {
            pruned =
                pruned.max(cell.tidy(|xid| self.node.standing(xid, LATEST), Timestamp(0)).pruned);
            let now = self.node.cache.try_read(leaf.block().id());
            if now.is_none_or(|now| now.version() != leaf.block().version()) {
                return Ok(false);
            }
        }
        let is_barred = |(_, held)| request.mode.conflicts_with(held);
        if cell.writers().next().is_some()
            || matches!(stand_in, StandIn::Blanket(_))
                && cell.locks().any(is_barred)
                && !planted!("rule-28-share-passes-a-lock")
            || snapshot.is_some_and(|at| transaction.lacks_past(tree, pruned, at))
        {
            return Ok(false);
        }
        let mut decision = Decision::new(&request, transaction.isolation(), |_| Standing::Unknown);
        let (Ok(Finding::Proceed(Some(Live { index, origin, changed }))), None) =
            (decision.find(&cell), decision.unread_rekeys)
        else {
            return Ok(false);
        };
        let Body::Whole(value) = &cell.versions[index].body else { return Ok(false) };
        connection.depend_on(decision.dependency);
        for group in cell.locks().filter_map(|lock| self.group_behind(lock)) {
            group.seen_on.get_or_init(|| decision.dependency);
        }
        let lacks_additions = cell.has_additions();
        let edit = decide(Some(Base {
            value,
            huge: None,
            origin,
            changed,
            is_repeat: false,
            lacks_additions,
        }))?;
        Ok(match stand_in {
            _ if !matches!(edit, Edit::Lock) => false,
            StandIn::Group => self.join_group(&cell)?,
            StandIn::Blanket(cover) => transaction.share_under(cover, tree, key)?,
        })
    }
}

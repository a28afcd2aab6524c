//! Lock groups: one locker in a cell that stands for any number of one node's sharers.
//!
//! A row that many refer to has a sharer for each open transaction. If each took a place in the
//! cell, every lock would cost in step with the crowd, and a full cell would stop them all. So a
//! sharer that finds another founds a group, much like a PostgreSQL multixact, and this node's later
//! sharers join that in memory. The group has an ID of its own that never commits, and so is void
//! once its node is fenced, as are its members.
//!
//! 1. A group ends only when every member has ended, or has left by a rollback to a savepoint.
//! 2. Nobody passes or waits for a group without closing it, and a closed group takes no member. So
//!    whoever joins an open group knows that no conflicting lock has been granted since its founding.
//! 3. Nobody waits for a group itself, but for one member after another. The search for deadlocks
//!    and the views of waits thus see ordinary transactions.
//!
//! An open group outlasts its members, so that a quiet moment costs no write to the leaf. It ends
//! once it is asked about while it is empty, or has gained no member for a while. A closed one ends
//! as soon as a write finds it empty, or those that follow each other would fill the cell.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

use baton_model::HashMap;
use baton_tree::Tree;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::commit::outcomes::Verdict;
use crate::commit::pipeline::Dependency;
use crate::commit::status::{Inquiry, Report};
use crate::commit::writers::{Phase, Writer};
use crate::database::NodeState;
use crate::locks::mode::Mode;
use crate::session::SessionId;
use crate::spans::Span;
use crate::{Result, Xid};

/// A group that has gained no member in this many periods of gossip is closed.
const IDLE_PERIODS: u32 = 20;

pub struct Group {
    writer: Arc<Writer>,
    pub row: Span,
    name: u64,
    /// Once it has been seen in its row's cell: the commit that the row had then.
    pub seen_on: OnceLock<Dependency>,
    members: Mutex<Members>,
}

#[derive(Default)]
struct Members {
    /// A transaction doesn't leave as it ends, so some of these may have.
    listed: BTreeMap<(SessionId, Xid), Arc<Writer>>,
    /// Those are taken off the list once it is this long.
    prune_at: usize,
    is_closed: bool,
    /// A member has joined since the last look for idle groups.
    is_used: bool,
}

fn has_ended(member: &Writer) -> bool {
    let phase = member.phase();
    if baton_host::planted!("group-ends-before-its-members-commits") {
        return phase != Phase::Running;
    }
    matches!(phase, Phase::Ended(_))
}

impl Members {
    /// The first member that has not ended and that `counts`.
    fn first(&mut self, counts: impl Fn(&Writer) -> bool) -> Option<&Arc<Writer>> {
        while let Some(first) = self.listed.first_entry().filter(|it| has_ended(it.get())) {
            first.remove();
        }
        self.listed.values().find(|member| !has_ended(member) && counts(member))
    }
}

impl Group {
    pub fn xid(&self) -> Xid {
        self.writer.xid
    }

    /// False if the group is closed.
    pub fn join(&self, member: &Arc<Writer>) -> bool {
        let mut members = self.members.lock();
        if members.is_closed {
            return false;
        }
        if members.listed.len() >= members.prune_at {
            members.listed.retain(|_, old| !has_ended(old));
            members.prune_at = 2 * members.listed.len() + 8;
        }
        members.listed.insert((member.session, member.xid), member.clone());
        members.is_used = true;
        true
    }

    /// The caller must then count a release of the member's, which wakes those who wait for it.
    pub fn leave(&self, member: &Writer) {
        self.members.lock().listed.remove(&(member.session, member.xid));
    }

    /// Whether any of a session's transactions that `counts` is a member.
    pub fn has(&self, session: SessionId, counts: impl Fn(Xid) -> bool) -> bool {
        let members = self.members.lock();
        let mut listed = members.listed.range((session, Xid(0))..=(session, Xid(u64::MAX)));
        listed.any(|(_, member)| counts(member.xid) && !has_ended(member))
    }

    /// A member that holds the lock against a request on this node. One that is queued to commit
    /// does not (rule 18). A request that `conflicts` closes the group, unless it will decline to wait.
    pub fn holder_against(
        &self,
        is_friend: impl Fn(&Writer) -> bool,
        conflicts: bool,
        waits: bool,
    ) -> Option<Xid> {
        let holds = |member: &Writer| {
            matches!(member.phase(), Phase::Running | Phase::Certifying(_)) && !is_friend(member)
        };
        let mut members = self.members.lock();
        let holder = members.first(holds).map(|member| member.xid);
        if baton_host::planted!("group-stays-open-once-passed") {
            return holder;
        }
        members.is_closed |= conflicts && (waits || holder.is_none());
        holder
    }

    pub fn sessions(&self) -> Vec<SessionId> {
        let members = self.members.lock();
        members.listed.values().filter(|it| !has_ended(it)).map(|it| it.session).collect()
    }
}

#[derive(Default)]
pub struct Groups {
    registry: RwLock<Registry>,
    founded: Notify,
}

#[derive(Default)]
struct Registry {
    by_id: HashMap<Xid, Arc<Group>>,
    /// The newest for each hash of a row and a mode. It is only a hint.
    by_name: HashMap<u64, Arc<Group>>,
}

fn name(tree: Tree, key: &[u8], mode: Mode) -> u64 {
    HashMap::<(), ()>::default().hasher().hash_one((tree.id, key, mode.code()))
}

impl Groups {
    pub fn all(&self) -> Vec<Arc<Group>> {
        self.registry.read().by_id.values().cloned().collect()
    }

    /// The row's newest group here, if that is open. It may not have got into the cell.
    pub fn open_for(&self, tree: Tree, key: &[u8], mode: Mode) -> Option<Arc<Group>> {
        let registry = self.registry.read();
        let group = registry.by_name.get(&name(tree, key, mode));
        group.filter(|it| it.row.has(tree, key) && !it.members.lock().is_closed).cloned()
    }
}

impl NodeState {
    /// The group with this ID, if it is one of this node's that has not ended.
    pub fn group(&self, xid: Xid) -> Option<Arc<Group>> {
        (xid.life() == self.id).then(|| self.groups.registry.read().by_id.get(&xid).cloned())?
    }

    /// A new group with one member, unless the node has as many as it may. The caller puts it in
    /// the cell. If that fails, nobody else can join, and it ends like any that is idle.
    pub fn found_group(
        &self,
        (tree, key): (Tree, &[u8]),
        mode: Mode,
        founder: &Arc<Writer>,
    ) -> Option<Arc<Group>> {
        let mut registry = self.groups.registry.write();
        if registry.by_id.len() >= self.config.max_lock_groups {
            return None;
        }
        baton_host::rare!("lock-group-founded");
        let group = self.new_group(Span::point(tree, key), mode);
        group.join(founder);
        registry.by_id.insert(group.xid(), group.clone());
        registry.by_name.insert(group.name, group.clone());
        self.groups.founded.notify_waiters();
        Some(group)
    }

    /// A group that has only the members that `fill` gives it. Returns the holder for the caller to put in the cell.
    pub fn found_closed_group(
        &self,
        row: &Span,
        mode: Mode,
        fill: impl FnOnce(&Arc<Group>),
    ) -> Arc<Writer> {
        let group = self.new_group(row.clone(), mode);
        fill(&group);
        group.members.lock().is_closed = true;
        self.groups.registry.write().by_id.insert(group.xid(), group.clone());
        self.groups.founded.notify_waiters();
        group.writer.clone()
    }

    fn new_group(&self, row: Span, mode: Mode) -> Arc<Group> {
        Arc::new(Group {
            writer: self.writers.begin_holder(SessionId::NONE),
            name: name(row.tree, &row.start, mode),
            row,
            seen_on: OnceLock::new(),
            members: Mutex::default(),
        })
    }

    /// Ends a group if it is closed and empty, and says whether it was.
    pub fn end_group_if_spent(&self, group: &Group) -> bool {
        let mut members = group.members.lock();
        let is_spent = members.is_closed && members.first(|_| true).is_none();
        drop(members);
        if is_spent {
            self.end_group(group);
        }
        is_spent
    }

    /// The group must be closed and empty.
    fn end_group(&self, group: &Group) {
        self.writers.abort(&group.writer);
        let mut registry = self.groups.registry.write();
        registry.by_id.remove(&group.xid());
        if registry.by_name.get(&group.name).is_some_and(|it| it.xid() == group.xid()) {
            registry.by_name.remove(&group.name);
        }
    }

    /// What a question about a group is told, which is always at once.
    pub fn report_on_group(&self, group: &Group, inquiry: Inquiry) -> Report {
        let mut members = group.members.lock();
        if baton_host::planted!("group-forgets-its-members") {
            members.listed.clear();
        }
        let waits = matches!(inquiry, Inquiry::Release(_));
        members.is_closed |= waits;
        // The count is read while the member is listed, so its leaving will end the asker's wait.
        let first = members.first(|_| true).map(|it| (it.xid, it.progress.lock().releases));
        match first {
            Some((member, releases)) if waits => Report::Group { member, releases },
            Some(_) => group.writer.progress.lock().as_open(),
            None => {
                members.is_closed = true;
                drop(members);
                self.end_group(group);
                Report::Ended(Verdict::Aborted)
            }
        }
    }

    /// Ends the groups that are no longer used, until the life ends.
    pub async fn end_idle_groups(&self) -> Result<()> {
        loop {
            let has_any = || (!self.groups.registry.read().by_id.is_empty()).then_some(());
            baton_host::until(&self.groups.founded, has_any).await;
            baton_host::sleep(IDLE_PERIODS * self.config.gossip_period).await;
            for group in self.groups.all() {
                let mut members = group.members.lock();
                members.is_closed |= !std::mem::take(&mut members.is_used);
                drop(members);
                if self.end_group_if_spent(&group) {
                    self.sweeper.sweep_soon([group.row.clone()]);
                }
            }
        }
    }
}

//! What an operator can see of locks: who holds them, who waits, and which rows are hot.
//!
//! Nothing here decides anything, and no picture is of one instant. A lock that is granted at once
//! pays for none of it, except that one in [`SAMPLE`] is counted.

use std::hash::BuildHasher;
use std::time::Duration;

use baton_cache::Heat;
use baton_host::Instant;
use baton_model::HashMap;
use baton_tree::{Direction, Tree, TreeId};
use serde::{Deserialize, Serialize};

use crate::database::system::{ADVISORY_LOCKS, TABLE_LOCKS};
use crate::locks::blankets::is_blankets_key;
use crate::locks::deadlock::Party;
use crate::locks::mode::{Mode, Modes};
use crate::peers::{Answer, Question};
use crate::row::cell::Cell;
use crate::session::SessionId;
use crate::{AdvisoryKey, Connection, ConnectionHandle, Database, Result, Transaction, Xid};

const SAMPLE: u64 = 16;

/// Each row's locks, which include its writes, and the waits for them.
pub type RowHeat = Heat<(TreeId, Vec<u8>), 2>;

/// What a lock is on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lockable {
    Table(u64),
    /// With its [realm](crate::Connection::realm).
    Advisory(u32, AdvisoryKey),
    Row(TreeId, Vec<u8>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub on: Lockable,
    mode: Mode,
}

/// The lock that a session last had to wait for.
#[derive(Default)]
pub struct Wanted {
    key: Vec<u8>,
    lock: Option<(TreeId, Mode, Instant)>,
}

impl Wanted {
    pub fn table(&self) -> Option<u64> {
        self.lock.filter(|&(tree, ..)| tree == TABLE_LOCKS.id)?;
        self.key[..].try_into().ok().map(u64::from_be_bytes)
    }
}

/// What a connection was waiting for when an operator looked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockWait {
    pub lock: Lock,
    pub waited: Duration,
    party: Party,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotRow {
    pub tree: TreeId,
    pub key: Vec<u8>,
    pub locks_per_second: f32,
    pub waits_per_second: f32,
}

impl Lock {
    fn of(tree: TreeId, key: &[u8], mode: Mode) -> Self {
        let on = match (key.try_into(), AdvisoryKey::decode(key)) {
            (Ok(table), _) if tree == TABLE_LOCKS.id => Lockable::Table(u64::from_be_bytes(table)),
            (_, Some((realm, key))) if tree == ADVISORY_LOCKS.id => Lockable::Advisory(realm, key),
            _ => Lockable::Row(tree, key.into()),
        };
        Self { on, mode }
    }

    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.on == other.on && self.mode.conflicts_with(other.mode)
    }

    /// As `pg_locks` spells it, where row modes and advisory ones borrow the names of table modes.
    pub fn mode(&self) -> &'static str {
        const ROW: [&str; 4] =
            ["AccessShareLock", "RowShareLock", "ExclusiveLock", "AccessExclusiveLock"];
        const TABLE: [&str; 8] = [
            "AccessShareLock",
            "RowShareLock",
            "RowExclusiveLock",
            "ShareUpdateExclusiveLock",
            "ShareLock",
            "ShareRowExclusiveLock",
            "ExclusiveLock",
            "AccessExclusiveLock",
        ];
        let code = usize::from(self.mode.code());
        match self.on {
            Lockable::Advisory(..) if self.mode.conflicts_with(self.mode) => "ExclusiveLock",
            Lockable::Advisory(..) => "ShareLock",
            _ if Modes::BACKFILL.has(self.mode) => "RowShareLock",
            _ if self.mode == Mode::ADDITION => "ExclusiveLock",
            _ if code < ROW.len() => ROW[code],
            _ => TABLE[code - ROW.len()],
        }
    }
}

impl LockWait {
    /// The transaction that has the row, if the waiter is next in line for one.
    pub fn row_holder(&self) -> Option<Xid> {
        match (&self.lock.on, self.party) {
            (Lockable::Row(..), Party::Transaction(xid, _)) => Some(xid),
            _ => None,
        }
    }
}

impl ConnectionHandle {
    /// Names the connection within the cluster.
    pub fn connection(&self) -> u64 {
        self.0.id.0
    }

    pub fn lock_wait(&self) -> Option<LockWait> {
        let party = (*self.0.waiting.lock())?.on;
        let wanted = self.0.wanted.lock();
        let (tree, mode, since) = wanted.lock?;
        Some(LockWait { lock: Lock::of(tree, &wanted.key, mode), waited: since.elapsed(), party })
    }

    /// Its table locks in the three weakest modes, which no block records.
    pub fn weak_locks(&self) -> Vec<Lock> {
        let uses = self.0.tables.lock();
        uses.iter().map(|used| Lock { on: Lockable::Table(used.table), mode: used.mode }).collect()
    }
}

impl crate::database::NodeState {
    /// The parties of one life that this node's sessions are waiting for, or have been turned away by since
    /// it last asked. A line's head stands for the rest.
    pub fn awaited_at(&self, life: baton_model::LifeId) -> Vec<Party> {
        let waits = self.sessions.all().into_iter().filter_map(|it| Some((*it.waiting.lock())?.on));
        let waits = waits.filter(|party| party.life() == life && !matches!(party, Party::Line(..)));
        waits.chain(self.refusals.take(life)).collect()
    }
}

impl crate::Database {
    /// Each [`ConnectionHandle::connection`] of this node that one on any node is waiting for, or has been
    /// turned away by since the last call.
    pub async fn blockers(&self) -> Result<Vec<u64>> {
        let (node, view) = (&self.0, self.0.life.view());
        let asking = view.lives().map(|life| node.ask(life, Question::Awaited(node.id)));
        let answers = futures::future::try_join_all(asking).await?.into_iter();
        let parties = answers.flat_map(|answer| match answer {
            Some(Answer::Awaited(parties)) => parties,
            _ => Vec::new(),
        });
        let sessions = parties.flat_map(|party| match party {
            Party::End(xid) if let Some(group) = node.group(xid) => group.sessions(),
            _ => Vec::from_iter(node.session_behind(party)),
        });
        Ok(sessions.map(|session| session.0).collect())
    }

    /// How many of this node's transactions have now waited this long for a lock.
    pub fn waiting_for(&self, time: Duration) -> usize {
        let waits =
            self.0.sessions.all().into_iter().filter_map(|it| ConnectionHandle(it).lock_wait());
        waits.filter(|wait| wait.waited >= time).count()
    }
}

impl Transaction {
    pub(crate) fn sample_lock(&self, tree: Tree, key: &[u8]) {
        let lot = (self.connection().0.session.id, self.0.serial, key);
        if HashMap::<(), ()>::default().hasher().hash_one(lot).is_multiple_of(SAMPLE) {
            self.connection().heat_row(tree, key, [SAMPLE as f32, 0.0]);
        }
    }
}

impl Connection {
    /// Call this before each wait for a lock.
    pub(crate) fn announce_wait(&self, tree: Tree, key: &[u8], mode: Mode, since: Instant) {
        self.stay();
        self.heat_row(tree, key, [0.0, 1.0]);
        let mut wanted = self.0.session.wanted.lock();
        key.clone_into(&mut wanted.key);
        wanted.lock = Some((tree.id, mode, since));
    }

    fn heat_row(&self, tree: Tree, key: &[u8], events: [f32; 2]) {
        self.node().row_heat.count((tree.id, key), || (tree.id, key.into()), events);
    }

    /// The [`ConnectionHandle::connection`] that a wait is for, unless that has let go by now.
    pub async fn blocker(&self, wait: &LockWait) -> Result<Option<u64>> {
        let answer = self.node().ask_about(wait.party, Question::Behind);
        Ok(match self.interruptible(answer).await?? {
            Some(Answer::Behind(session)) => session.map(|session| session.0),
            _ => None,
        })
    }

    /// The strong table locks and the advisory locks of the whole cluster. Those of a transaction
    /// that has ended are void, and may still be listed.
    pub async fn stored_locks(&self) -> Result<Vec<(Xid, Lock)>> {
        let mut locks = Vec::new();
        for tree in [TABLE_LOCKS, ADVISORY_LOCKS] {
            let mut leaves = self.node().forest().scan(tree, .., Direction::Forward);
            while let Some((leaf, entries)) = self.interruptible(leaves.next()).await?? {
                let cells = entries.map(|index| leaf.entry(index));
                for (key, cell) in cells.filter(|it| tree != TABLE_LOCKS || !is_blankets_key(it.0))
                {
                    let held = Cell::parse(cell)?.lockers.into_iter().filter(|it| !it.waiting);
                    locks.extend(held.map(|it| (it.xid, Lock::of(tree.id, key, it.mode))));
                }
                drop(leaf);
                if !baton_model::heap::has_room(size_of_val(&locks[..])) {
                    return Err(crate::Error::NoRoomForLocks);
                }
                self.pace().await?;
            }
        }
        Ok(locks)
    }
}

impl Database {
    /// This life's transactions that have an ID and have not ended, each with its connection. A group
    /// that holds an advisory lock is listed with each of its members' connections.
    pub fn open_transactions(&self) -> Vec<(Xid, u64)> {
        let writers = self.0.writers.all().into_iter().filter(|it| it.session != SessionId::NONE);
        let spare_of = |id| {
            Some(self.0.sessions.get(id)?.spare_xid.load(std::sync::atomic::Ordering::Relaxed))
        };
        let writers = writers.filter(|it| spare_of(it.session) != Some(it.xid.0));
        let mut open = Vec::from_iter(writers.map(|writer| (writer.xid, writer.session.0)));
        for group in self.0.groups.all().iter().filter(|group| group.row.tree == ADVISORY_LOCKS) {
            open.extend(group.sessions().into_iter().map(|session| (group.xid(), session.0)));
        }
        open
    }

    /// No snapshot on any node is older.
    pub fn horizon(&self) -> baton_model::Timestamp {
        self.0.horizon.get()
    }

    /// The rows and index entries that this life's transactions lock most, hottest first.
    pub fn hot_rows(&self) -> Vec<HotRow> {
        let row = |((tree, key), [locks_per_second, waits_per_second]): (_, [f32; 2])| HotRow {
            tree,
            key,
            locks_per_second,
            waits_per_second,
        };
        self.0.row_heat.hottest().into_iter().map(row).collect()
    }
}

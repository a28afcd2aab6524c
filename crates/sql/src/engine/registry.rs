//! The process's sessions as others see them: to list, to cancel and to end.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::time::Duration;

use baton_continuity::LONGEST_DELAY;
use baton_host::Instant;
use baton_model::NodeId;
use baton_transactions::{ConnectionHandle, Lock, LockWait};
use baton_values::Oid;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, SetOnce};

use crate::CancelKey;
use crate::environment::Exported;

/// A session's process ID is its node's ID times this, plus a serial number.
const PIDS_PER_NODE: i32 = 1_000_000;

const MAX_BURIED: usize = 1 << 15;

/// For so long after a session has left a node, or has asked for one, it may be on its way to another.
/// That outlasts a log-in's patience, and ends before that of `DROP DATABASE`.
pub(crate) const MOVING_TIME: Duration = LONGEST_DELAY.saturating_add(Duration::from_millis(1500));

/// How much of a statement's text others see, as in PostgreSQL.
pub(crate) const SHOWN_QUERY_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Which {
    All,
    Pid(i32),
    /// By the number under which it holds locks.
    Connection(u64),
    /// By [`Activity::origin`].
    Origin(u64),
    Database(Oid),
}

impl Which {
    /// As far as a session's row tells, which has no connection.
    pub fn includes(self, session: &Activity) -> bool {
        match self {
            Self::All => true,
            Self::Pid(pid) => pid == session.pid,
            Self::Connection(_) => false,
            Self::Origin(origin) => origin == session.origin,
            Self::Database(oid) => oid == session.database,
        }
    }
}

pub(crate) struct Registry {
    node: NodeId,
    sessions: Mutex<Sessions>,
    emptied: Notify,
}

#[derive(Default)]
struct Sessions {
    by_pid: BTreeMap<i32, Arc<Handle>>,
    last_serial: Option<i32>,
    /// The connections of the last sessions that must not be resumed, oldest first.
    buried: VecDeque<u64>,
    /// The sessions that may be between two nodes, by their last connections, with their databases.
    moving: BTreeMap<u64, (Instant, Oid)>,
    /// When each of those was noted, oldest first.
    noted: VecDeque<(Instant, u64)>,
    /// For each origin that is watched, how many watch it, and how often its session has come back.
    returns: BTreeMap<u64, (usize, u64)>,
}

/// Tells whether a session with temporary objects has been resumed, on any node.
pub(crate) struct Returns<'r> {
    registry: &'r Registry,
    origin: u64,
    seen: u64,
}

impl Returns<'_> {
    /// Whether it has been since the last call.
    pub fn take(&mut self) -> bool {
        let (_, count) = self.registry.sessions.lock().returns[&self.origin];
        std::mem::replace(&mut self.seen, count) != count
    }
}

impl Drop for Returns<'_> {
    fn drop(&mut self) {
        let returns = &mut self.registry.sessions.lock().returns;
        if let Some((watchers @ 2.., count)) = returns.remove(&self.origin) {
            returns.insert(self.origin, (watchers - 1, count));
        }
    }
}

/// A demand that a session end. The stronger one stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Signal {
    /// Once it is outside a transaction.
    Drain = 1,
    /// At once, but a proxy may resume it on another node.
    Release = 2,
    Terminate = 3,
    /// Its transaction has outlasted `transaction_timeout`.
    Expire = 4,
    /// It has been resumed without something that could not follow it.
    Strand = 5,
}

pub(crate) struct Handle {
    pub key: CancelKey,
    /// Woken by a signal, and by the end of a life.
    pub waker: AtomicWaker,
    pub canceller: Mutex<Option<ConnectionHandle>>,
    pub activity: Mutex<Activity>,
    signal: AtomicU8,
    has_ticket: AtomicBool,
    ended: SetOnce<()>,
}

/// A row of `pg_stat_activity`. Times are those of `Value::Timestamp`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Activity {
    pub pid: i32,
    pub node: NodeId,
    pub role: Oid,
    /// Zero until it has been let in.
    pub database: Oid,
    /// Names the session for as long as it lasts, on whichever nodes.
    pub origin: u64,
    pub client: Option<SocketAddr>,
    pub application: String,
    pub phase: Phase,
    pub query: Option<Arc<str>>,
    pub connected: i64,
    pub transaction_started: Option<i64>,
    pub query_started: Option<i64>,
    pub phase_started: i64,
    pub exported: Vec<Exported>,
    /// Known only in what [`Handle::report`] returns.
    pub locks: Option<Locks>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Locks {
    /// The number under which the session holds them.
    pub connection: u64,
    pub weak: Vec<Lock>,
    pub wait: Option<LockWait>,
}

impl Activity {
    /// Whether it only stands for a session between two nodes. Only [`Which::Database`] finds those.
    pub fn is_moving(&self) -> bool {
        self.pid == 0
    }

    pub fn lock_wait(&self) -> Option<&LockWait> {
        self.locks.as_ref()?.wait.as_ref()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    #[default]
    Idle,
    Active,
    IdleInTransaction,
    IdleInFailedTransaction,
}

fn pid_base(node: NodeId) -> i32 {
    i32::from(node.0) % (i32::MAX / PIDS_PER_NODE) * PIDS_PER_NODE
}

pub(super) fn may_have_pid(node: NodeId, pid: i32) -> bool {
    pid_base(node) == pid - pid % PIDS_PER_NODE
}

impl Registry {
    pub fn new(node: NodeId) -> Self {
        Self { node, sessions: Mutex::default(), emptied: Notify::new() }
    }

    pub fn add(&self, role: Oid, now: i64) -> Arc<Handle> {
        let secret = baton_host::random_u64() as i32;
        let base = pid_base(self.node);
        let mut sessions = self.sessions.lock();
        // Each process starts somewhere else, since an operator may still have its forerunner's IDs.
        let mut serial =
            sessions.last_serial.unwrap_or(now.rem_euclid(PIDS_PER_NODE.into()) as i32);
        let pid = loop {
            serial = serial % (PIDS_PER_NODE - 1) + 1;
            if !sessions.by_pid.contains_key(&(base + serial)) {
                break base + serial;
            }
        };
        sessions.last_serial = Some(serial);
        let (node, connected, phase_started) = (self.node, now, now);
        let activity =
            Activity { pid, node, role, connected, phase_started, ..Activity::default() };
        let handle = Handle::new(CancelKey { pid, secret }, activity);
        sessions.by_pid.insert(pid, handle.clone());
        handle
    }

    pub fn remove(&self, handle: &Handle) {
        let mut sessions = self.sessions.lock();
        sessions.by_pid.remove(&handle.key.pid);
        handle.ended.set(()).expect("a session ends once");
        if sessions.by_pid.is_empty() {
            self.emptied.notify_waiters();
        }
    }

    /// Remembers that a session is over, in case its proxy never hears so.
    pub fn bury(&self, connection: u64) {
        let buried = &mut self.sessions.lock().buried;
        if buried.len() == MAX_BURIED {
            buried.pop_front();
        }
        buried.push_back(connection);
    }

    /// A session behind a proxy has left this node, or is waiting to get in.
    pub fn note_moving(&self, connection: u64, database: Oid) {
        let Sessions { moving, noted, .. } = &mut *self.sessions.lock();
        while let Some((since, old)) = noted.pop_front_if(|it| it.0.elapsed() >= MOVING_TIME) {
            if moving.get(&old).is_some_and(|it| it.0 == since) {
                moving.remove(&old);
            }
        }
        let now = baton_host::now();
        moving.insert(connection, (now, database));
        noted.push_back((now, connection));
    }

    /// It is listed on some node again.
    pub fn forget_moving(&self, connection: u64) {
        self.sessions.lock().moving.remove(&connection);
    }

    pub fn watch_returns(&self, origin: u64) -> Returns<'_> {
        let mut sessions = self.sessions.lock();
        let (watchers, count) = sessions.returns.entry(origin).or_default();
        *watchers += 1;
        Returns { registry: self, origin, seen: *count }
    }

    pub fn note_return(&self, origin: u64) {
        self.sessions.lock().returns.entry(origin).and_modify(|(_, count)| *count += 1);
    }

    pub fn report(&self, wanted: Which) -> Vec<Activity> {
        let mut found = Vec::from_iter(self.all().iter().filter_map(|it| it.report(wanted)));
        if let Which::Database(database) = wanted {
            let sessions = self.sessions.lock();
            let moving = sessions.moving.values();
            let moving = moving.filter(|it| it.1 == database && it.0.elapsed() < MOVING_TIME);
            found.extend(moving.map(|_| Activity { database, ..Activity::default() }));
        }
        found
    }

    /// Ends a session, if it is still here. Says whether it may be resumed.
    pub async fn release(&self, pid: i32, connection: u64) -> bool {
        let is_it = |it: &Arc<Handle>| it.report(Which::Connection(connection)).is_some();
        if let Some(session) = self.find(pid).filter(is_it) {
            session.send(Signal::Release);
            session.ended.wait().await;
        }
        self.forget_moving(connection);
        !self.sessions.lock().buried.contains(&connection)
    }

    pub fn len(&self) -> usize {
        self.sessions.lock().by_pid.len()
    }

    pub async fn emptied(&self) {
        let emptied = self.emptied.notified();
        if self.len() > 0 {
            emptied.await;
        }
    }

    pub fn find(&self, pid: i32) -> Option<Arc<Handle>> {
        self.sessions.lock().by_pid.get(&pid).cloned()
    }

    pub fn all(&self) -> Vec<Arc<Handle>> {
        self.sessions.lock().by_pid.values().cloned().collect()
    }

    pub fn wake_all(&self) {
        self.all().iter().for_each(|session| session.waker.wake());
    }

    pub fn signal_all(&self, signal: Signal) {
        self.all().iter().for_each(|session| session.send(signal));
    }
}

impl Handle {
    fn new(key: CancelKey, activity: Activity) -> Arc<Self> {
        let (waker, canceller, signal, has_ticket, ended) = Default::default();
        Arc::new(Self {
            key,
            waker,
            canceller,
            activity: Mutex::new(activity),
            signal,
            has_ticket,
            ended,
        })
    }

    /// A guest's. No listed session has its process ID.
    pub fn unlisted() -> Arc<Self> {
        Self::new(CancelKey { pid: 0, secret: 0 }, Activity::default())
    }

    pub fn is_listed(&self) -> bool {
        self.key.pid != 0
    }

    pub fn note_ticket(&self) {
        self.has_ticket.store(true, Ordering::SeqCst);
    }

    /// Whether it is behind a proxy.
    pub fn is_resumable(&self) -> bool {
        self.has_ticket.load(Ordering::SeqCst)
    }

    /// What the session is doing, if it is among those wanted.
    pub fn report(&self, wanted: Which) -> Option<Activity> {
        let canceller = self.canceller.lock().clone();
        let is_wanted = match wanted {
            Which::Connection(id) => canceller.as_ref().is_some_and(|it| it.connection() == id),
            _ => wanted.includes(&self.activity.lock()),
        };
        let mut activity = is_wanted.then(|| self.activity.lock().clone())?;
        activity.query =
            activity.query.map(|it| it[..it.floor_char_boundary(SHOWN_QUERY_BYTES)].into());
        activity.locks = canceller.map(|it| Locks {
            connection: it.connection(),
            weak: it.weak_locks(),
            wait: it.lock_wait(),
        });
        Some(activity)
    }

    pub fn send(&self, signal: Signal) {
        self.signal.fetch_max(signal as u8, Ordering::SeqCst);
        if signal >= Signal::Release {
            self.cancel();
        }
        self.waker.wake();
    }

    pub fn has(&self, signal: Signal) -> bool {
        self.signal.load(Ordering::SeqCst) >= signal as u8
    }

    pub fn cancel(&self) {
        if let Some(canceller) = &*self.canceller.lock() {
            canceller.cancel();
        }
    }

    pub fn cancel_with(&self, key: CancelKey) {
        if key == self.key {
            self.cancel();
        }
    }
}

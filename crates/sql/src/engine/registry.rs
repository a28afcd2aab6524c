//! The process's sessions as others see them: to list, to cancel and to end.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use baton_continuity::LONGEST_DELAY;
use baton_host::Instant;
use baton_model::{NodeId, Timestamp};
use baton_transactions::{ConnectionHandle, Lock, LockWait, Xid};
use baton_values::Oid;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, SetOnce};

use super::pids::{Lane, Pids};
use super::roll::Enrolment;
use crate::CancelKey;
use crate::environment::Exported;

const UNLISTED: CancelKey = CancelKey { pid: 0, secret: 0 };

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
    /// From level 3 on.
    Role(Oid),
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
            Self::Role(oid) => oid == session.role,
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
    /// And then by their numbers, since a session may be resumed here before it has ended here.
    by_pid: BTreeMap<(i32, u64), Arc<Handle>>,
    guests: BTreeMap<u64, Arc<Handle>>,
    added: u64,
    pids: Pids,
    /// The connections of the last sessions that must not be resumed, oldest first.
    buried: VecDeque<u64>,
    /// The sessions that may be between two nodes, by their last connections, with their databases.
    moving: BTreeMap<u64, (Instant, Oid)>,
    /// When each of those was noted, oldest first.
    noted: VecDeque<(Instant, u64)>,
    /// For each origin that is watched, how many watch it, and how often its session has come back.
    returns: BTreeMap<u64, (usize, u64)>,
}

impl Sessions {
    fn with_pid(&self, pid: i32) -> impl Iterator<Item = &Arc<Handle>> {
        self.by_pid.range((pid, 0)..=(pid, u64::MAX)).map(|(_, handle)| handle)
    }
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
    /// The secret is new on each node.
    pub key: CancelKey,
    /// Counts the registry's handles.
    number: u64,
    /// The one that its client was given.
    pub first_secret: AtomicI32,
    /// Woken by a signal, and by the end of a life.
    pub waker: AtomicWaker,
    pub canceller: Mutex<Option<ConnectionHandle>>,
    pub activity: Mutex<Activity>,
    signal: AtomicU8,
    has_ticket: AtomicBool,
    pub enrolment: Enrolment,
    /// Behind a proxy: how far its last note has answered, and the last one between two exchanges.
    pub noted: [AtomicU64; 2],
    /// Its proxy's machine has fallen silent, so the end of its connection says nothing of that proxy.
    pub is_cut_off: AtomicBool,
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
    /// It is sent beside the rest, from level 3.
    #[serde(skip)]
    pub detail: Detail,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Detail {
    pub presence: Presence,
    /// Like the next, it is known only in what [`Registry::report`] returns.
    pub xid: Option<Xid>,
    pub snapshot: Option<Timestamp>,
    /// Where its guest is, once their rows are merged.
    #[serde(skip)]
    pub home: Option<NodeId>,
}

/// How a node has a session. Of two rows for one session, the lesser says more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Presence {
    Seated,
    /// The node runs a transaction that the session has forwarded.
    Guest,
    /// No node has it.
    #[default]
    Absent,
    /// It is being resumed, and its proxy has yet to say that it goes on there.
    Arriving,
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

    /// The ID of the node that runs its transaction.
    pub fn node_of_locks(&self) -> i32 {
        self.detail.home.unwrap_or(self.node).0.into()
    }

    pub fn connection(&self) -> Option<u64> {
        Some(self.locks.as_ref()?.connection)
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

impl Registry {
    pub fn new(node: NodeId) -> Self {
        Self { node, sessions: Mutex::default(), emptied: Notify::new() }
    }

    /// One that no session on this node has.
    pub(super) fn next_pid(&self, lane: Lane) -> i32 {
        let mut sessions = self.sessions.lock();
        loop {
            let pid = sessions.pids.next(lane);
            if sessions.with_pid(pid).next().is_none() {
                return pid;
            }
        }
    }

    /// `origin` is that of a session which has come from another node.
    pub fn add(&self, pid: i32, origin: Option<u64>, role: Oid, now: i64) -> Arc<Handle> {
        let key = CancelKey { pid, secret: baton_host::random_u64() as i32 };
        let (node, connected, phase_started) = (self.node, now, now);
        let mut activity =
            Activity { pid, node, role, connected, phase_started, ..Activity::default() };
        (activity.origin, activity.detail.presence) =
            origin.map_or((0, Presence::Seated), |origin| (origin, Presence::Arriving));
        self.insert(key, activity)
    }

    /// One that stands for the sessions whose forwarded transactions it runs.
    pub fn add_guest(&self) -> Arc<Handle> {
        let detail = Detail { presence: Presence::Guest, ..Detail::default() };
        self.insert(UNLISTED, Activity { node: self.node, detail, ..Activity::default() })
    }

    fn insert(&self, key: CancelKey, activity: Activity) -> Arc<Handle> {
        let mut sessions = self.sessions.lock();
        sessions.added += 1;
        let handle = Handle::new(key, sessions.added, activity);
        match handle.is_listed() {
            true => sessions.by_pid.insert((key.pid, handle.number), handle.clone()),
            false => sessions.guests.insert(handle.number, handle.clone()),
        };
        handle
    }

    pub fn remove(&self, handle: &Handle) {
        let mut sessions = self.sessions.lock();
        sessions.by_pid.remove(&(handle.key.pid, handle.number));
        sessions.guests.remove(&handle.number);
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

    /// A statement that runs without a snapshot is shown with the `horizon`.
    pub fn report(&self, wanted: Which, horizon: Timestamp) -> Vec<Activity> {
        let mut handles = if let Which::Pid(pid) = wanted { self.find(pid) } else { self.all() };
        if let Which::All = wanted {
            handles.extend(self.sessions.lock().guests.values().cloned());
        }
        let found = handles.iter().filter_map(|it| it.report(wanted));
        let mut found = Vec::from_iter(found.filter(|it| it.pid != 0));
        for session in found.iter_mut().filter(|it| it.phase == Phase::Active) {
            session.detail.snapshot.get_or_insert(horizon);
        }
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
        if let Some(session) = self.find(pid).into_iter().find(is_it) {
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

    pub fn find(&self, pid: i32) -> Vec<Arc<Handle>> {
        self.sessions.lock().with_pid(pid).cloned().collect()
    }

    /// Cancels the statement of the session that has this key, or had it first. Says whether that is here.
    pub fn cancel(&self, CancelKey { pid, secret }: CancelKey) -> bool {
        let mut found = self.find(pid);
        found.retain(|it| {
            secret == it.key.secret || secret == it.first_secret.load(Ordering::Relaxed)
        });
        found.iter().for_each(|it| it.cancel());
        !found.is_empty()
    }

    /// The same, for the key of its seat alone.
    pub fn cancel_seat(&self, key: CancelKey) {
        self.find(key.pid)
            .iter()
            .filter(|it| it.key.secret == key.secret)
            .for_each(|it| it.cancel());
    }

    /// Says of the sessions with these connections whether their proxy is silent.
    pub fn note_cut_off(&self, is_among: impl Fn(u64) -> bool, is_cut_off: bool) {
        for session in self.all() {
            if session.canceller.lock().as_ref().is_some_and(|it| is_among(it.connection())) {
                session.is_cut_off.store(is_cut_off, Ordering::Relaxed);
            }
        }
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
    fn new(key: CancelKey, number: u64, activity: Activity) -> Arc<Self> {
        let (waker, canceller, signal, ended, enrolment, is_cut_off, noted) = Default::default();
        Arc::new(Self {
            key,
            number,
            first_secret: key.secret.into(),
            waker,
            canceller,
            has_ticket: (activity.detail.presence == Presence::Arriving).into(),
            activity: Mutex::new(activity),
            signal,
            enrolment,
            noted,
            is_cut_off,
            ended,
        })
    }

    /// For the node's own work. No listed session has its process ID.
    pub fn unlisted() -> Arc<Self> {
        Self::new(UNLISTED, 0, Activity::default())
    }

    pub fn is_listed(&self) -> bool {
        self.key.pid != 0
    }

    pub fn is_arriving(&self) -> bool {
        self.activity.lock().detail.presence == Presence::Arriving
    }

    pub fn dismiss_if_arriving(&self, origin: u64) {
        // It can't take its seat under this lock.
        let activity = self.activity.lock();
        if (activity.origin, activity.detail.presence) == (origin, Presence::Arriving) {
            self.send(Signal::Release);
        }
    }

    pub fn has_ended(&self) -> bool {
        self.ended.initialized()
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
        activity.detail.xid = canceller.as_ref().and_then(ConnectionHandle::xid);
        activity.detail.snapshot = canceller.as_ref().and_then(ConnectionHandle::snapshot);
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
}

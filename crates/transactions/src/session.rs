//! What other threads and nodes can see of a connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};

use baton_model::{HashMap, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::locks::deadlock::Edge;
use crate::locks::tables::TableUse;
use crate::observe::Wanted;
use crate::watched::Watched;
use crate::{Connection, Xid};

/// Unique in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

impl SessionId {
    /// For a holder that belongs to no session.
    pub const NONE: Self = Self(0);
}

pub struct Session {
    pub id: SessionId,
    pub user: AtomicU32,
    /// The number of the last errand that it has run, or zero.
    pub errand: AtomicU64,
    /// The life that sent it.
    pub origin: AtomicU32,
    /// An ID that its proxy has been promised, and that no transaction has taken. Or zero.
    pub spare_xid: AtomicU64,
    /// The ID of its open transaction, until that has ended. Or zero.
    pub xid: AtomicU64,
    /// The oldest snapshot that it may be holding, or zero.
    pub snapshot: AtomicU64,
    pub canceled: AtomicBool,
    /// Notified on a cancel, and when the life ends.
    pub interrupted: Notify,
    /// Its weak table locks. Each session has its own list, so that taking one touches nothing
    /// that other workers use.
    pub tables: Watched<SmallVec<[TableUse; 4]>>,
    pub waiting: Mutex<Option<Edge>>,
    pub wanted: Mutex<Wanted>,
}

#[derive(Default)]
pub struct Sessions(Mutex<HashMap<SessionId, Arc<Session>>>);

impl Sessions {
    pub fn open(&self, id: SessionId) -> Arc<Session> {
        let (user, errand, spare_xid, canceled, interrupted, tables, waiting, wanted) =
            Default::default();
        let session = Arc::new(Session {
            id,
            user,
            errand,
            origin: AtomicU32::new(0),
            spare_xid,
            xid: AtomicU64::new(0),
            snapshot: AtomicU64::new(0),
            canceled,
            interrupted,
            tables,
            waiting,
            wanted,
        });
        self.0.lock().insert(id, session.clone());
        session
    }

    pub fn close(&self, id: SessionId) {
        self.0.lock().remove(&id);
    }

    pub fn get(&self, id: SessionId) -> Option<Arc<Session>> {
        self.0.lock().get(&id).cloned()
    }

    pub fn cancel_errand(&self, number: u64) {
        let runs_it = |session: &Arc<Session>| session.errand.load(Ordering::Relaxed) == number;
        self.all()
            .into_iter()
            .filter(runs_it)
            .for_each(|session| ConnectionHandle(session).cancel());
    }

    pub fn all(&self) -> Vec<Arc<Session>> {
        self.0.lock().values().cloned().collect()
    }
}

impl Connection {
    pub(crate) fn show_snapshot(&self, at: Timestamp) {
        let shown = &self.0.session.snapshot;
        if !(1..at.0).contains(&shown.load(Ordering::Relaxed)) {
            shown.store(at.0, Ordering::Relaxed);
        }
    }

    /// Says that it no longer reads at any snapshot that it has taken.
    pub fn forget_snapshots(&self) {
        self.0.session.snapshot.store(0, Ordering::Relaxed);
    }
}

/// Shows or cancels what a connection is doing, from any thread.
#[derive(Clone)]
pub struct ConnectionHandle(pub(crate) Arc<Session>);

impl ConnectionHandle {
    /// The ID of its open transaction, if that has taken one.
    pub fn xid(&self) -> Option<Xid> {
        Some(Xid(self.0.xid.load(Ordering::Acquire))).filter(|it| it.0 != 0)
    }

    /// The oldest snapshot that its transaction has taken since [`Connection::forget_snapshots`].
    pub fn snapshot(&self) -> Option<Timestamp> {
        Some(Timestamp(self.0.snapshot.load(Ordering::Relaxed))).filter(|it| it.0 != 0)
    }

    pub fn cancel(&self) {
        self.0.canceled.store(true, Ordering::Release);
        self.0.interrupted.notify_waiters();
    }
}

//! A session's state outside its transactions, in two parts: what means the same on any node, and
//! what belongs to this one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use baton_values::{Oid, SqlError};
use serde::{Deserialize, Serialize};

use crate::engine::{Engine, Handle, Stopwatch};
use crate::runner::PreparedStatements;
use crate::settings::{Modes, Settings};

/// What a client has built up, and would need on another node to go on as if nothing had happened.
///
/// Nothing here may refer to this node, its life or its connection. Between transactions, only three
/// things tie a session to its node, and none is here: session-level advisory locks and the ID from
/// `baton_next_xact_id()` are its connection's, and held cursors are its runner's.
pub(crate) struct SessionState {
    pub settings: RefCell<Settings>,
    pub statements: PreparedStatements,
    pub drawn: RefCell<Drawn>,
}

/// What `currval` and `lastval` answer.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Drawn {
    by_sequence: BTreeMap<Oid, i64>,
    last_sequence: Option<Oid>,
    /// It has not changed since its proxy was told of it.
    #[serde(skip)]
    pub is_noted: bool,
}

/// The session's place on this node, and what it notes there while it runs a request.
pub(crate) struct Local {
    pub engine: Arc<Engine>,
    pub handle: Arc<Handle>,
    /// Each with its severity, waiting to be sent.
    pub notices: RefCell<Vec<(&'static str, SqlError)>>,
    /// Their size, unless there are none.
    pub notice_bytes: Cell<usize>,
    /// How often it has taken or released a session-level advisory lock, which nothing can undo.
    pub lock_changes: Cell<u64>,
    pub transaction_time: Cell<i64>,
    pub statement_time: Cell<i64>,
    /// The start that its handle shows.
    pub(super) shown_start: Cell<Option<i64>>,
    pub stopwatch: Stopwatch,
    /// If this exchange was first sent to a node that was then lost, how long ago that was.
    pub rerun: Cell<Option<Duration>>,
    /// Several statements may have shared that time, so none has it taken off its own timeout.
    pub is_rerun_shared: Cell<bool>,
    pub auditing: crate::audit::Auditing,
}

impl SessionState {
    pub fn new(settings: Settings) -> Self {
        let (statements, drawn) = Default::default();
        Self { settings: RefCell::new(settings), statements, drawn }
    }

    pub fn modes(&self) -> Modes {
        self.settings.borrow().modes
    }
}

impl Drawn {
    pub(super) fn current(&self, sequence: Oid) -> Option<i64> {
        self.by_sequence.get(&sequence).copied()
    }

    pub(super) fn last_sequence(&self) -> Option<Oid> {
        self.last_sequence
    }

    pub(super) fn set(&mut self, sequence: Oid, value: i64) {
        self.by_sequence.insert(sequence, value);
        self.is_noted = false;
    }

    pub(super) fn draw(&mut self, sequence: Oid, value: i64) {
        self.set(sequence, value);
        self.last_sequence = Some(sequence);
    }

    /// Whether it is time to look for sequences that have been dropped, if `kept` were left last time.
    pub fn is_crowded(&self, kept: usize) -> bool {
        self.by_sequence.len() > 2 * kept + 256
    }

    pub fn sequences(&self) -> Vec<Oid> {
        self.by_sequence.keys().copied().collect()
    }

    /// Returns how many are left.
    pub fn forget(&mut self, sequences: &[Oid]) -> usize {
        for sequence in sequences {
            self.by_sequence.remove(sequence);
        }
        self.by_sequence.len()
    }

    /// Notes that a new sequence has this OID, which a dropped one may have had.
    pub fn renew(&mut self, sequence: Oid) {
        self.is_noted &= self.by_sequence.remove(&sequence).is_none();
        self.last_sequence.take_if(|last| *last == sequence);
    }

    pub fn absorb(&mut self, later: Self) {
        self.is_noted &= later.by_sequence.is_empty();
        self.by_sequence.extend(later.by_sequence);
        self.last_sequence = later.last_sequence.or(self.last_sequence);
    }
}

impl Local {
    pub fn new(engine: &Arc<Engine>, handle: Arc<Handle>) -> Self {
        let (notices, lock_changes, transaction_time, statement_time, stopwatch, rerun) =
            Default::default();
        let engine = engine.clone();
        Self {
            engine,
            handle,
            notices,
            notice_bytes: Cell::new(0),
            lock_changes,
            transaction_time,
            statement_time,
            shown_start: Cell::new(None),
            stopwatch,
            rerun,
            auditing: Default::default(),
            is_rerun_shared: Cell::default(),
        }
    }

    /// Polls the work of a client, or of a forwarded transaction.
    pub async fn run<T>(&self, work: Pin<&mut impl Future<Output = T>>) -> T {
        self.stopwatch.time(pin!(baton_query::taking_turns(work))).await
    }

    pub fn note_lock_change(&self, has_changed: bool) {
        self.lock_changes.update(|count| count + u64::from(has_changed));
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        self.engine.sessions.remove(&self.handle);
    }
}

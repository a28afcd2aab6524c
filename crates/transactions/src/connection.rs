//! One client's state across its transactions, and what interrupts it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use baton_host::Instant;
use tokio::sync::oneshot;

use crate::commit::debts::Debts;
use crate::commit::pipeline::Snapshot;
use crate::commit::writers::Writer;
use crate::database::NodeState;
use crate::errands::itinerary::Itinerary;
use crate::leaves::Leaves;
use crate::locks::advisory::Held;
use crate::locks::table_cells::TableCells;
use crate::rivals::Rivals;
use crate::sequences::cached::ComingRange;
use crate::session::{ConnectionHandle, Session, SessionId};
use crate::{
    AdvisoryKey, AdvisoryMode, Database, Error, Isolation, Need, Result, Transaction, Xid,
};

/// How many operations a connection runs before it lets its worker's other tasks have a turn.
const OPERATIONS_PER_TURN: u32 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    pub lock: Option<Duration>,
    /// How long a wait lasts before it looks for a deadlock.
    pub deadlock: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { lock: None, deadlock: Duration::from_secs(1) }
    }
}

/// One client's state. Clones share it, and dropping the last releases its advisory locks.
#[derive(Clone)]
pub struct Connection(pub(crate) Rc<State>);

pub struct State {
    pub database: Database,
    pub session: Arc<Session>,
    pub timeouts: Cell<Timeouts>,
    /// When a rerun will have lasted as long as the run that was lost.
    end_of_lost_run: Cell<Option<Instant>>,
    realm: Cell<u32>,
    pub advisory: RefCell<BTreeMap<(AdvisoryKey, AdvisoryMode), Held>>,
    /// The ID that the next writing transaction will get, if that has been promised.
    pub reserved: RefCell<Option<Arc<Writer>>>,
    /// The last ID that `next_xid` has returned.
    shown: Cell<Option<Xid>>,
    /// The last such ID that a failed attempt has left unused.
    void: Cell<Option<Xid>>,
    pub rivals: Cell<Rivals>,
    pub leaves: RefCell<Leaves>,
    pub itinerary: RefCell<Option<Itinerary>>,
    pub table_cells: RefCell<TableCells>,
    /// For encoding cells.
    pub buffer: RefCell<Vec<u8>>,
    /// Numbers its requests, its waits and its uses of tables.
    pub serial: Cell<u64>,
    /// How many values the present request has drawn from ordered sequences.
    pub draws: Cell<u32>,
    pub coming_range: Cell<Option<ComingRange>>,
    /// A `setval` that is still under way, though its statement has been stopped.
    pub setting: RefCell<Option<oneshot::Receiver<Result<()>>>>,
    deadline: Cell<Option<Instant>>,
    /// The work that is being polled is stopped by nothing but an eviction.
    is_shielded: Cell<bool>,
    pub is_spared: Cell<bool>,
    /// See [`Connection::declare_need`].
    pub need: Cell<Need>,
    /// The serial number at which its need was last vital.
    pub last_vital: Cell<u64>,
    pub debts: RefCell<Debts>,
    /// How many operations it has run since its worker's other tasks had a turn.
    pub operations: Cell<u32>,
}

impl State {
    fn abort_reserved(&self) {
        if let Some(writer) = self.reserved.take() {
            self.database.0.writers.abort(&writer);
        }
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.abort_reserved();
        let node = &self.database.0;
        self.advisory.take().into_iter().for_each(|((key, _), held)| held.release(node, key));
        node.sessions.close(self.session.id);
    }
}

impl Connection {
    pub(crate) fn new(database: Database) -> Self {
        Self(Rc::new(State {
            session: database.0.sessions.open(SessionId(database.0.unique_number())),
            debts: Debts::new(database.0.pipeline.started()).into(),
            database,
            timeouts: Cell::default(),
            end_of_lost_run: Cell::default(),
            realm: Cell::new(0),
            advisory: RefCell::default(),
            reserved: RefCell::default(),
            shown: Cell::new(None),
            void: Cell::new(None),
            rivals: Cell::new(Rivals::None),
            leaves: RefCell::default(),
            itinerary: RefCell::default(),
            table_cells: RefCell::default(),
            buffer: RefCell::default(),
            serial: Cell::new(0),
            draws: Cell::new(0),
            coming_range: Cell::new(None),
            setting: RefCell::default(),
            deadline: Cell::new(None),
            is_shielded: Cell::new(false),
            is_spared: Cell::new(false),
            need: Cell::new(Need::Growth),
            last_vital: Cell::new(0),
            operations: Cell::new(0),
        }))
    }

    pub fn database(&self) -> &Database {
        &self.0.database
    }

    pub(crate) fn node(&self) -> &Arc<NodeState> {
        &self.0.database.0
    }

    pub(crate) fn next_serial(&self) -> u64 {
        self.0.serial.update(|serial| serial + 1);
        self.0.serial.get()
    }

    /// A connection has one transaction at a time. Beginning one costs no I/O.
    pub fn begin(&self, isolation: Isolation) -> Transaction {
        self.require_new_proof();
        self.0.rivals.set(Rivals::None);
        Transaction::new(self.clone(), isolation)
    }

    /// Call this as each client statement starts.
    pub fn start_request(&self, statement_timeout: Option<Duration>) {
        self.next_serial();
        self.0.draws.set(0);
        self.0.deadline.set(statement_timeout.map(|limit| baton_host::now() + limit));
        self.require_new_proof();
    }

    /// A cancel stands until this is called, so that one between two statements stops the second.
    pub fn forget_cancel(&self) {
        self.0.session.canceled.store(false, Ordering::Release);
    }

    /// Runs work that neither a cancel nor the statement's timeout may stop. They still stand for
    /// whatever else the connection does, meanwhile or afterwards.
    pub(crate) async fn shielded<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|cx| {
            let (before, deadline) = (self.0.is_shielded.replace(true), self.0.deadline.take());
            let polled = work.as_mut().poll(cx);
            self.0.is_shielded.set(before);
            self.0.deadline.set(deadline);
            polled
        })
        .await
    }

    /// The keys of advisory locks and the names of channels mean the same only
    /// to connections with the same realm. It starts as zero.
    pub fn realm(&self) -> u32 {
        self.0.realm.get()
    }

    /// Call it before anything is locked.
    pub fn set_realm(&self, realm: u32) {
        self.0.realm.set(realm);
    }

    pub fn timeouts(&self) -> Timeouts {
        self.0.timeouts.get()
    }

    pub fn set_timeouts(&self, timeouts: Timeouts) {
        self.0.timeouts.set(timeouts);
    }

    /// Says for how long the work that starts now has run before, on a node that was lost.
    pub fn set_lost_run(&self, lasted: Option<Duration>) {
        const LONGEST_TIMEOUT: Duration = Duration::from_millis(i32::MAX as u64);
        self.0.end_of_lost_run.set(lasted.map(|it| baton_host::now() + it.min(LONGEST_TIMEOUT)));
    }

    /// The `lock_timeout` of a wait that began at `since`. A lost run took about as long as its rerun to
    /// come this far, and waited for the rest of its time.
    pub(crate) fn lock_timeout(&self, since: Instant) -> Option<Duration> {
        /// The lost run may not have met this lock, so a short wait is never failed for its sake.
        const LEAST: Duration = Duration::from_secs(1);
        let limit = self.0.timeouts.get().lock?;
        let spent =
            self.0.end_of_lost_run.get().map_or(Duration::ZERO, |end| end.max(since) - since);
        Some(limit.saturating_sub(spent).max(limit.min(LEAST)))
    }

    pub fn handle(&self) -> ConnectionHandle {
        ConnectionHandle(self.0.session.clone())
    }

    pub(crate) async fn take_snapshot(&self) -> Result<Arc<Snapshot>> {
        let snapshot = self.interruptible(self.node().pipeline.snapshot()).await??;
        self.show_snapshot(snapshot.0);
        Ok(snapshot)
    }

    /// Fails after a cancel, the statement timeout or an eviction. Cheap enough for inner loops.
    #[inline]
    pub fn check(&self) -> Result<()> {
        if self.node().life.is_ended() {
            Err(Error::Evicted)
        } else if self.0.is_shielded.get() {
            Ok(())
        } else if self.0.session.canceled.load(Ordering::Acquire) {
            Err(Error::Canceled)
        } else if self.0.deadline.get().is_some_and(|deadline| baton_host::now() >= deadline) {
            Err(Error::StatementTimeout)
        } else {
            Ok(())
        }
    }

    /// [`Self::check`], and now and then a turn for the worker's other tasks.
    pub async fn pace(&self) -> Result<()> {
        self.0.operations.update(|operations| (operations + 1) % OPERATIONS_PER_TURN);
        if self.0.operations.get() == 0 {
            baton_host::yield_now().await;
        }
        self.check()
    }

    /// Runs `wait` until it ends or [`Self::check`] would fail.
    pub fn interruptible<W: Future>(&self, wait: W) -> impl Future<Output = Result<W::Output>> {
        baton_host::unless(wait, || self.interruption())
    }

    async fn interruption(&self) -> Error {
        let mut interrupted = pin!(self.0.session.interrupted.notified());
        let mut timer = None;
        poll_fn(|cx| {
            while interrupted.as_mut().poll(cx).is_ready() {
                interrupted.set(self.0.session.interrupted.notified());
            }
            if let Some(deadline) = self.0.deadline.get() {
                let timer = timer.get_or_insert_with(|| baton_host::sleep_until(deadline));
                if timer.as_mut().poll(cx).is_ready() {
                    return Poll::Ready(Error::StatementTimeout);
                }
            }
            self.check().map_or_else(Poll::Ready, |()| Poll::Pending)
        })
        .await
    }

    /// `baton_next_xact_id()`.
    pub fn next_xid(&self) -> Xid {
        self.0.reserved.borrow_mut().take_if(|it| Some(it.xid) == self.0.void.get());
        let xid = self.reserve().xid;
        self.0.shown.set(Some(xid));
        xid
    }

    pub(crate) fn reserve(&self) -> Arc<Writer> {
        let mut reserved = self.0.reserved.borrow_mut();
        reserved.get_or_insert_with(|| self.node().writers.begin(self.0.session.id)).clone()
    }

    /// Whether the client has an ID from [`Self::next_xid`] that no transaction has taken yet.
    pub fn has_shown_next_xid(&self) -> bool {
        self.0.reserved.borrow().as_ref().is_some_and(|it| self.has_shown(it.xid))
    }

    pub(crate) fn has_shown(&self, xid: Xid) -> bool {
        self.0.shown.get() == Some(xid)
    }

    /// For a client that was shown an ID on another node. It would look that one up, read "aborted"
    /// and pay twice, so its next writing transaction must fail.
    pub fn fail_next_write(&self) {
        self.next_xid();
        self.node().writers.abort(&self.reserve());
    }

    /// Call this when a transaction has failed or been given up. Its client may take an ID that is still
    /// unused for that transaction's, or for the next one's. One answer is true of both only if the next
    /// one fails too, so it does, unless the client first asks for a new ID.
    pub fn void_shown_xid(&self) {
        if self.has_shown_next_xid() {
            self.node().writers.abort(&self.reserve());
            self.0.void.set(self.0.shown.get());
        }
    }

    /// Keeps the ID that [`Self::next_xid`] has promised from naming any later transaction.
    pub fn abort_next_xid(&self) {
        self.0.abort_reserved();
    }

    pub fn holds_advisory_locks(&self) -> bool {
        !self.0.advisory.borrow().is_empty()
    }

    /// The ID for a transaction that is about to write. One that was promised may have been
    /// aborted, and the transaction that it names must then stay so.
    pub(crate) fn take_writer(&self) -> Arc<Writer> {
        self.0.session.spare_xid.store(0, Ordering::Relaxed);
        let reserved = self.0.reserved.take();
        let writer = reserved.unwrap_or_else(|| self.node().writers.begin(self.0.session.id));
        self.0.session.xid.store(writer.xid.0, Ordering::Release);
        if self.is_errand() {
            self.abort_if_orphaned(&writer);
        }
        writer
    }
}

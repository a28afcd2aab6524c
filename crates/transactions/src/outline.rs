//! The public API, ahead of its bodies.
#![allow(unused_variables, clippy::unused_async)]

use std::ops::Bound;
use std::time::Duration;

use baton_model::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{CommitError, Error, Result, Xid};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// Which versions an operation starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sight {
    /// The statement's snapshot (taken now, if not yet), and the writes of earlier statements.
    Snapshot,
    /// For a statement that locks or writes just one row, named by its key. Like `Snapshot`, but
    /// at read committed it starts from the newest version and takes no tick.
    ByKey,
    /// The newest committed version and all of this transaction's writes, at any isolation level:
    /// for the catalog, index upkeep and constraint checks.
    Latest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowLock {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TableLock {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}

/// What to do about a lock that someone else holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wait {
    #[default]
    Block,
    /// Fail with [`Error::LockNotAvailable`].
    NoWait,
    /// Return [`Found::Skipped`]. For a table it is the same as `NoWait`.
    SkipLocked,
}

/// How to reach a row that is to be locked or changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Approach {
    pub sight: Sight,
    pub lock: RowLock,
    pub wait: Wait,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub value: Vec<u8>,
    /// No earlier than the version's commit, and equal to it unless that is older than every
    /// snapshot. `None` for this transaction's own write, or a commit whose tick is under way.
    pub committed: Option<Timestamp>,
}

/// The newest version of a row, which nobody else has locked in a conflicting mode.
#[derive(Clone, Copy, Debug)]
pub struct Current<'a> {
    pub value: &'a [u8],
    /// It is not the version that the snapshot shows, so check the statement's condition again.
    /// Above read committed this is never set: the operation fails instead.
    pub changed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Neither change nor lock the row.
    Leave,
    Lock,
    /// Made under [`RowLock::Update`], it counts as a change of key columns.
    Put(Vec<u8>),
    Delete,
    /// Delete the row, and tell those who wait for it its new key. The caller inserts that.
    Move(Vec<u8>),
}

/// What became of an attempt to lock or change a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found<T> {
    Row(T),
    /// There is no such row, or it was deleted since the snapshot.
    Absent,
    /// The row's key was updated since the snapshot. Go on with [`Sight::Latest`] at this key,
    /// and check the condition again.
    Moved(Vec<u8>),
    /// This statement, or a later one, has already written the row. Never with [`Sight::Latest`].
    AlreadyWritten,
    /// It is locked, and the caller asked for [`Wait::SkipLocked`].
    Skipped,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Locked {
    pub value: Vec<u8>,
    /// As [`Current::changed`].
    pub changed: bool,
}

#[must_use]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Inserted {
    Done,
    /// The key has a live row, committed or this transaction's own. It is not locked.
    Duplicate(Duplicate),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Duplicate {
    pub value: Vec<u8>,
    /// This very statement wrote it.
    pub already_written: bool,
    /// Above read committed, it is newer than the snapshot: `ON CONFLICT` must fail with
    /// [`Error::ConcurrentUpdate`].
    pub after_snapshot: bool,
}

/// Differs after each [`Transaction::change_schema`] of a table. Compare it for equality only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SchemaVersion(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    InProgress,
    Committed,
    Aborted,
}

/// A sequence's definition. Its state is kept under `id`, outside transactions, so a restart that
/// can be rolled back takes a new ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    pub id: u64,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cycle: bool,
    /// `CACHE 1`: values are in time order across nodes, at the price of a sync for each.
    pub ordered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceState {
    pub last_value: i64,
    pub is_called: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AdvisoryKey {
    One(i64),
    Two(i32, i32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AdvisoryMode {
    Shared,
    Exclusive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    pub lock: Option<Duration>,
    /// How long a wait lasts before it looks for a deadlock. The default is one second.
    pub deadlock: Duration,
}

/// One life's transactions. Clone + Send + Sync.
#[derive(Clone)]
pub struct Database;

impl Database {
    /// The one tree that always exists, for the catalog.
    pub fn root_tree(&self) -> TreeId {
        unimplemented!()
    }
    pub fn connect(&self) -> Connection {
        unimplemented!()
    }
    /// A key for a row of a table with no primary key. None is ever issued twice.
    pub fn next_row_id(&self) -> u64 {
        unimplemented!()
    }
    pub fn max_key_len(&self) -> usize {
        unimplemented!()
    }
}

/// Cancels what a connection is doing. Clone + Send + Sync.
#[derive(Clone)]
pub struct Canceller;

impl Canceller {
    pub fn cancel(&self) {
        unimplemented!()
    }
}

/// One client's state. Clones share it, and dropping the last releases its advisory locks.
#[derive(Clone)]
pub struct Connection;

impl Connection {
    pub fn database(&self) -> &Database {
        unimplemented!()
    }
    /// A connection has one transaction at a time. Beginning one costs nothing.
    pub fn begin(&self, isolation: Isolation) -> Transaction {
        unimplemented!()
    }
    /// Call this before any reply that shows data or an error about data, even after a rollback
    /// (rules 17 and 18). It returns at once if a snapshot or a commit has done the job.
    pub async fn confirm(&self) -> Result<()> {
        unimplemented!()
    }
    pub fn canceller(&self) -> Canceller {
        unimplemented!()
    }
    /// Call this as each client statement starts. It forgets an earlier cancel.
    pub fn start_request(&self, statement_timeout: Option<Duration>) {
        unimplemented!()
    }
    pub fn set_timeouts(&self, timeouts: Timeouts) {
        unimplemented!()
    }
    /// Fails after a cancel, the statement timeout or an eviction. Cheap enough for inner loops.
    pub fn check(&self) -> Result<()> {
        unimplemented!()
    }
    /// Runs `wait` until it ends or [`Connection::check`] would fail.
    pub async fn interruptible<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        unimplemented!()
    }
    /// `baton_next_xact_id()`.
    pub fn next_xid(&self) -> Xid {
        unimplemented!()
    }
    /// Whether it holds an advisory lock or an unused `next_xid`, and so can't outlive this life.
    pub fn is_tied_to_life(&self) -> bool {
        unimplemented!()
    }
    /// `pg_xact_status()`.
    pub async fn status(&self, xid: Xid) -> Result<Status> {
        unimplemented!()
    }
    /// `baton_outcome()`. It never answers [`Status::InProgress`].
    pub async fn outcome(&self, xid: Xid) -> Result<Status> {
        unimplemented!()
    }
    /// Takes a session-level advisory lock. False if it is held and `wait` is not `Block`.
    pub async fn advisory_lock(
        &self,
        key: AdvisoryKey,
        mode: AdvisoryMode,
        wait: Wait,
    ) -> Result<bool> {
        unimplemented!()
    }
    /// False if the connection doesn't hold that lock.
    pub fn advisory_unlock(&self, key: AdvisoryKey, mode: AdvisoryMode) -> bool {
        unimplemented!()
    }
    pub fn advisory_unlock_all(&self) {
        unimplemented!()
    }
    pub async fn next_value(&self, sequence: &Sequence) -> Result<i64> {
        unimplemented!()
    }
    /// `setval()`. Every node forgets its range before this returns.
    pub async fn set_value(&self, sequence: &Sequence, state: SequenceState) -> Result<()> {
        unimplemented!()
    }
    /// The last value that any node has reserved.
    pub async fn sequence_state(&self, sequence: &Sequence) -> Result<SequenceState> {
        unimplemented!()
    }
}

/// Clones share the transaction, and dropping the last one (statements included) rolls it back.
#[derive(Clone)]
pub struct Transaction;

/// Later savepoints are gone once an earlier one is dropped or rolled back to.
pub struct Savepoint;

impl Transaction {
    pub fn connection(&self) -> &Connection {
        unimplemented!()
    }
    pub fn isolation(&self) -> Isolation {
        unimplemented!()
    }
    /// False, with no change, if the transaction has taken a snapshot or written.
    pub fn set_isolation(&self, isolation: Isolation) -> bool {
        unimplemented!()
    }
    /// Starts a statement, which sees the writes made so far and no later ones. Free of I/O.
    pub fn statement(&self) -> Statement {
        unimplemented!()
    }
    /// `pg_current_xact_id()`.
    pub fn xid(&self) -> Result<Xid> {
        unimplemented!()
    }
    pub fn xid_if_assigned(&self) -> Option<Xid> {
        unimplemented!()
    }
    /// Dropping the savepoint releases it.
    pub fn savepoint(&self) -> Savepoint {
        unimplemented!()
    }
    /// The savepoint stays usable. If this fails, the whole transaction is aborted.
    pub async fn rollback_to(&self, savepoint: &Savepoint) -> Result<()> {
        unimplemented!()
    }
    /// On success it has done [`Connection::confirm`]'s job too.
    pub async fn commit(&self) -> Result<(), CommitError> {
        unimplemented!()
    }
    pub fn rollback(&self) {
        unimplemented!()
    }
    /// Locks `table`, which is any number that the caller chooses, to the end of the transaction.
    /// The three weakest modes send no messages. Lock tables before the statement's first read.
    pub async fn lock_table(
        &self,
        table: u64,
        mode: TableLock,
        wait: Wait,
    ) -> Result<SchemaVersion> {
        unimplemented!()
    }
    /// Gives `table` a new version, which others see once this transaction commits.
    pub async fn change_schema(&self, table: u64) -> Result<SchemaVersion> {
        unimplemented!()
    }
    /// Takes a transaction-level advisory lock. False if it is held and `wait` is not `Block`.
    pub async fn advisory_lock(
        &self,
        key: AdvisoryKey,
        mode: AdvisoryMode,
        wait: Wait,
    ) -> Result<bool> {
        unimplemented!()
    }
    /// The tree is destroyed unless this transaction commits.
    pub async fn create_tree(&self) -> Result<TreeId> {
        unimplemented!()
    }
    /// The tree is destroyed if this transaction commits.
    pub async fn drop_tree(&self, tree: TreeId) -> Result<()> {
        unimplemented!()
    }
    /// The sequence's state is removed if this transaction commits.
    pub async fn drop_sequence(&self, id: u64) -> Result<()> {
        unimplemented!()
    }
    /// Fills a tree that this transaction has just created, fastest in key order. The rows need
    /// no stamps and are not rolled back, and others' older snapshots get `SnapshotTooOld` there.
    pub async fn load(&self, tree: TreeId) -> Result<Loader> {
        unimplemented!()
    }
}

pub struct Loader;

impl Loader {
    /// False, with no change, if the key is there already.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<bool> {
        unimplemented!()
    }
}

/// A point of view within a transaction. Clones share it, and it may outlive later statements, as
/// a cursor does.
#[derive(Clone)]
pub struct Statement;

impl Statement {
    pub fn transaction(&self) -> &Transaction {
        unimplemented!()
    }
    /// Takes the snapshot now, unless it has been taken. Reads do this by themselves.
    pub async fn snapshot(&self) -> Result<Timestamp> {
        unimplemented!()
    }
    pub async fn get(&self, tree: TreeId, key: &[u8], sight: Sight) -> Result<Option<Row>> {
        unimplemented!()
    }
    pub fn scan(
        &self,
        tree: TreeId,
        from: Bound<Vec<u8>>,
        to: Bound<Vec<u8>>,
        direction: Direction,
        sight: Sight,
    ) -> Scan {
        unimplemented!()
    }
    /// Brings the key's leaf to this node. Join several, before the first row lock is taken.
    pub async fn prefetch(&self, tree: TreeId, key: &[u8], for_write: bool) {
        unimplemented!()
    }
    /// Waits for a rival that has inserted or deleted the key.
    pub async fn insert(&self, tree: TreeId, key: &[u8], value: &[u8]) -> Result<Inserted> {
        unimplemented!()
    }
    /// Waits for the row's lock, and does what `decide` says, in one visit to the leaf. `decide`
    /// may be called more than once, and its last answer counts. A delete or a move waits for
    /// [`RowLock::Update`] whatever the approach says.
    pub async fn change<E: From<Error>>(
        &self,
        tree: TreeId,
        key: &[u8],
        approach: Approach,
        decide: impl FnMut(Current<'_>) -> Result<Change, E>,
    ) -> Result<Found<()>, E> {
        unimplemented!()
    }
    pub async fn lock(
        &self,
        tree: TreeId,
        key: &[u8],
        approach: Approach,
    ) -> Result<Found<Locked>> {
        unimplemented!()
    }
    /// Inserts or overwrites the latest version.
    pub async fn put(&self, tree: TreeId, key: &[u8], value: &[u8]) -> Result<()> {
        unimplemented!()
    }
    /// Deletes the latest version, and says whether there was one.
    pub async fn delete(&self, tree: TreeId, key: &[u8]) -> Result<bool> {
        unimplemented!()
    }
}

/// Reads a leaf at a time, holds no latch, and may be kept across writes. `from` is the lower
/// bound in either direction.
pub struct Scan;

#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    /// As [`Row::committed`].
    pub committed: Option<Timestamp>,
}

impl Scan {
    pub async fn next(&mut self) -> Result<Option<Entry<'_>>> {
        unimplemented!()
    }
}

//! Why an operation failed, sorted by what the client should do about it.

use baton_cache::CacheError;
use baton_model::{Evicted, Outage, heap};
use baton_tree::TreeError;
use serde::{Deserialize, Serialize};

use crate::Xid;

pub type Result<T, E = Error> = std::result::Result<T, E>;

const MALFORMED: &str = "is malformed";

/// After any of these, roll back the transaction or a savepoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    #[error("could not serialize access due to concurrent update")]
    ConcurrentUpdate,
    #[error("could not serialize access due to read/write dependencies among transactions")]
    ReadsChanged,
    #[error("could not serialize access: row versions that this snapshot needs are gone")]
    SnapshotTooOld,
    #[error(
        "the transaction was aborted by a call of baton_outcome, or its ID was lost with its node or with an attempt that failed"
    )]
    AbortedByQuestion,
    #[error("the transaction was aborted because this node left the cluster")]
    Evicted,
    #[error("the transaction has already ended")]
    Ended,
    #[error("deadlock detected")]
    Deadlock,
    #[error("could not obtain lock")]
    LockNotAvailable,
    #[error("canceling statement due to lock timeout")]
    LockTimeout,
    #[error("canceling statement due to statement timeout")]
    StatementTimeout,
    #[error("canceling statement due to user request")]
    Canceled,
    #[error("key of {len} bytes exceeds the maximum of {max}")]
    KeyTooLong { len: usize, max: usize },
    #[error("row of {len} bytes exceeds the maximum of {max}")]
    ValueTooLong { len: usize, max: usize },
    #[error("savepoints and cursors keep more than {max} bytes of this transaction's old rows")]
    TooManyOwnVersions { max: usize },
    #[error("the sequence has reached its limit")]
    SequenceExhausted,
    #[error("transaction ID {0} is in the future")]
    FutureXid(Xid),
    #[error("the storage service's disk is full")]
    DiskFull,
    #[error("out of memory for reading a large row")]
    OutOfMemory,
    #[error("the table or index was dropped")]
    TreeDropped,
    #[error("{0}")]
    Damaged(String),
    /// Another release wrote the database.
    #[error("{0}")]
    Format(String),
    #[error("a session may hold at most {max} advisory locks")]
    TooManyAdvisoryLocks { max: usize },
    #[error("out of memory for so many locks")]
    NoRoomForLocks,
    #[error("{Outage}")]
    Outage,
    /// No node sends it to another.
    #[error("the node that keeps the sequence was lost, and may have set it first")]
    SettingUnconfirmed,
}

impl Error {
    pub(crate) fn malformed(what: &str) -> Self {
        Self::Damaged(format!("a stored {what} {MALFORMED}"))
    }

    /// Whether sound blocks hold something that makes no sense, so that no second reading can help.
    pub(crate) fn is_malformed(&self) -> bool {
        matches!(self, Self::Damaged(cause) if cause.ends_with(MALFORMED))
    }

    /// A row that is read from overflow is copied about twice on its way.
    pub(crate) fn unless_room_for(len: usize) -> Result<()> {
        heap::has_room(3 * len).then_some(()).ok_or(Self::OutOfMemory)
    }
}

impl From<Evicted> for Error {
    fn from(_: Evicted) -> Self {
        Self::Evicted
    }
}

impl From<CacheError> for Error {
    fn from(error: CacheError) -> Self {
        match error {
            CacheError::Evicted(_) => Self::Evicted,
            CacheError::Damaged(cause) => Self::Damaged(cause.to_string()),
            CacheError::DiskFull => Self::DiskFull,
            CacheError::Outage => Self::Outage,
        }
    }
}

impl From<TreeError> for Error {
    fn from(error: TreeError) -> Self {
        match error {
            TreeError::Cache(error) => error.into(),
            TreeError::Dropped(_) => Self::TreeDropped,
            TreeError::KeyTooLong { len, max } => Self::KeyTooLong { len, max },
            TreeError::CellTooLong { len, max } => Self::ValueTooLong { len, max },
            TreeError::Format { .. } => Self::Format(error.to_string()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// The transaction did not commit and never will.
    #[error(transparent)]
    Aborted(#[from] Error),
    /// The commit record was sent but not acknowledged. Close the client's connection.
    #[error("the outcome of transaction {0} is unknown")]
    Unknown(Xid),
}

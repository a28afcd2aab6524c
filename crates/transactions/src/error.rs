//! Why an operation failed, sorted by what the client should do about it.

use baton_model::{DamagedBlock, Evicted};

use crate::Xid;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// After any of these, roll back the transaction or a savepoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("could not serialize access due to concurrent update")]
    ConcurrentUpdate,
    #[error("could not serialize access due to read/write dependencies among transactions")]
    ReadsChanged,
    #[error("could not serialize access: row versions that this snapshot needs are gone")]
    SnapshotTooOld,
    #[error("the transaction was aborted by a call of baton_outcome")]
    AbortedByQuestion,
    #[error("the transaction was aborted because this node left the cluster")]
    Evicted,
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
    #[error("the table or index was dropped")]
    TreeDropped,
    #[error(transparent)]
    Damaged(#[from] DamagedBlock),
    #[error("a stored {0} is malformed")]
    Malformed(&'static str),
}

impl Error {
    /// The code that PostgreSQL gives to the same failure.
    pub fn sqlstate(&self) -> &'static str {
        match self {
            Self::ConcurrentUpdate
            | Self::ReadsChanged
            | Self::SnapshotTooOld
            | Self::AbortedByQuestion
            | Self::TreeDropped
            | Self::Evicted => "40001",
            Self::Deadlock => "40P01",
            Self::LockNotAvailable | Self::LockTimeout => "55P03",
            Self::StatementTimeout | Self::Canceled => "57014",
            Self::KeyTooLong { .. }
            | Self::ValueTooLong { .. }
            | Self::TooManyOwnVersions { .. } => "54000",
            Self::SequenceExhausted => "2200H",
            Self::FutureXid(_) => "22023",
            Self::DiskFull => "53100",
            Self::Damaged(_) | Self::Malformed(_) => "XX001",
        }
    }
}

impl From<Evicted> for Error {
    fn from(_: Evicted) -> Self {
        Self::Evicted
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

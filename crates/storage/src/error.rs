//! Why storage refuses an operation. The root's outage is not among the reasons: the client waits it out.

use baton_model::{DamagedBlock, Level, LifeId, Lsn, Outage};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The view has left this life out, or its session was closed. A write or an append that was
    /// under way may or may not have been applied.
    #[error("storage has fenced this life")]
    Fenced,
    #[error(transparent)]
    DamagedBlock(#[from] DamagedBlock),
    #[error("the log of life {life} is damaged at position {at}")]
    DamagedLog { life: LifeId, at: Lsn },
    /// Some of the blocks may have been written. The same write succeeds once there is room.
    #[error("the storage server's disk is full")]
    DiskFull,
    #[error("the log of life {0} has been retired")]
    LogRetired(LifeId),
    #[error(
        "storage dropped part of life {0}'s log before it was copied, because the backup stalled \
         or storage ran short of room; take the backup again"
    )]
    NotHeld(LifeId),
    /// What a backup had copied by then may be of a history that was given up, so it starts over.
    #[error("storage has gone on without a mirror since the backup began")]
    NewEpoch,
    #[error("{0} backups are running already; wait for one to end")]
    TooManyBackups(usize),
    #[error("the storage server could not read its disk: {0}")]
    ReadFailed(String),
    /// One mirror cannot answer yet. The client asks it again, and no caller sees this.
    #[error("the mirror is catching up")]
    Behind,
    /// The request breaks the protocol's rules, which is a bug in its sender.
    #[error("storage refused the request: {0}")]
    Invalid(String),
    /// A block server has the map of this number, in which a slice of the request has a newer
    /// generation. The client starts the operation again by that map, and no caller sees this.
    #[error("the request was made by a map older than number {0}")]
    OldMap(u64),
    /// The client has given up on a team of block servers. A write may or may not have been applied.
    #[error("{Outage}")]
    Outage,
    /// A follower of the logs lacks this level, or has not been heard since storage restarted.
    #[error(
        "a backup or an archive does not support level {0}; let the backup end, or restart the \
         archive with the new release"
    )]
    OldFollower(Level),
}

//! The terms in which callers ask for rows, and get them.

use baton_model::Timestamp;

#[cfg(doc)]
use crate::Error;
use crate::RowLock;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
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
    /// For `ON CONFLICT`: whichever row has the key now. Like `Snapshot` above read committed.
    Occupant,
    /// The newest committed version and all of this transaction's writes, at any isolation level:
    /// for the catalog, index upkeep and constraint checks. Beside writers a scan may miss a row
    /// that moves, so it needs the snapshot of a fresh statement instead.
    Latest,
    /// For going on after [`Found::Moved`]: the row that came to the key at this commit.
    MovedAt(Timestamp),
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
    /// The same, and also where `Block` would wait for its turn at a row that is free. It is for a
    /// caller that will come back and block, and must not starve the row's waiters meanwhile.
    Later,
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
    /// Its owner, if it has [`crate::HUGE_VALUE`] bytes or more, which is too much to copy in a turn.
    pub huge: Option<&'a std::sync::Arc<Vec<u8>>>,
    /// It is not the version that the snapshot shows, so check the statement's condition again.
    /// Above read committed this is never set: the operation fails instead.
    pub changed: bool,
    /// The value is a big one that the last call was shown too.
    pub is_repeat: bool,
    /// This transaction wrote it.
    pub is_own: bool,
    /// The row has pending additions, so it may never have had these numbers (rule 26). Only a key-share
    /// lock can find that.
    pub lacks_additions: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// End this poll, and ask again. Only for an old or new value of [`crate::HUGE_VALUE`] bytes or more.
    Later,
    /// Neither change nor lock the row.
    Leave,
    Lock,
    /// Made under [`RowLock::Update`], it counts as a change of key columns.
    Put(Vec<u8>),
    Delete,
    /// Delete the row, and tell those who wait for it its new key. The caller inserts that.
    /// In a tree whose rows move, no key may be empty or start with 0xFF.
    Move(Vec<u8>),
}

/// What became of an attempt to lock or change a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found<T> {
    Row(T),
    /// There is no such row, or it was deleted since the snapshot.
    Absent,
    /// The row's key was updated since the snapshot. Go on at this key with this sight, and check
    /// the condition again. Only with [`Sight::Snapshot`] and [`Sight::MovedAt`].
    Moved(Vec<u8>, Sight),
    /// This statement, or a later one, has already written the row. Never with [`Sight::Latest`].
    AlreadyWritten(crate::row::cell::Step),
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

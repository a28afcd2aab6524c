//! The two passes over dead lives' logs, without I/O.
//!
//! There is one procedure, for a crash, a second crash, a join, a leave and a cold start. Every
//! member runs it for each view that has unretired logs, and a new view simply runs it again.
//!
//! 1. **Scan.** Each log has one [`reader`], which keeps a [`LogIndex`] of it. The reader follows
//!    the log while its writer lives, so after a death it lacks only the tail. It then tells each
//!    master which of its blocks the log changes, and the master keeps a [`History`] of each.
//! 2. **Replay.** A master rebuilds a block ([`Replaying`]) when someone asks for it and no survivor
//!    holds it, with changes that it gets from the readers. In the background it has every change
//!    stored, and then the logs are retired.
//!
//! Remastering runs beside the scan, and belongs to the lock manager.

mod hot;
mod index;
mod outline;
mod readers;
mod replay;

use std::ops::Range;

use baton_model::{BlockId, BucketId, Damage, LifeId, Page, Version};
use bytes::Bytes;
pub use hot::{Cursor, HotPages};
pub use index::LogIndex;
pub use readers::{next_reader, reader};
pub use replay::{History, ReplayError, Replayed, Replaying};
use serde::{Deserialize, Serialize};

/// What members tell each other about the recovery of one view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Blocks of the receiver's buckets that this log changes, each with its last version there.
    Found(LifeId, Vec<(BlockId, Version)>),
    /// The sender has sent all that it found in one log, or could not read it.
    Scanned(Result<(), Damage>),
    /// To a log's reader: send this block's changes after this version.
    Wanted { ticket: u64, log: LifeId, block: BlockId, after: Version, is_awaited: bool },
    /// Some of the changes that were wanted, encoded, in no order.
    Changes { ticket: u64, changes: Result<Bytes, Damage>, is_last: bool },
    /// To the oldest member: storage holds every dead change in the sender's buckets.
    Settled,
    /// The longest log that the sender has the memory to read.
    LongestLog(u64),
    /// In place of the changes that were wanted: the block as the log's last change left it.
    Rebuilt { ticket: u64, page: Page },
    /// From level 3, to a host from its successor: name at most so many of your blocks in each of these buckets.
    WhatIsCached { buckets: Range<u16>, most: usize },
    /// The answer for each of those buckets.
    Cached(Vec<(BucketId, Vec<BlockId>)>),
}

//! The messages between a client and the server.
//!
//! Every request may be repeated, because a client resends whatever was unanswered when its
//! connection dropped.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{BlockId, LifeId, Lsn, Page, Timestamp, Version, View};
use baton_wire::Protocol;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::history::{Progress, Witness, WrongFolder};
use crate::{Contact, Error, Joiner, Roster};

pub const PROTOCOL: Protocol = Protocol { name: "storage", version: 1 };

/// The most bytes that one append may hold.
pub const MAX_APPEND: usize = 16 << 20;
/// The most timestamps that one tick may take.
pub const MAX_TICKS: u32 = 1 << 20;
/// The most blocks that one request may write.
pub const MAX_WRITE: usize = 64;
/// The most blocks whose versions one request may ask for.
pub const MAX_VERSIONS: usize = 1024;
/// The longest range of a log that one request may read.
pub const MAX_LOG_READ: u64 = 64 << 10;

/// How often the server sends [`ToClient::Beat`] on each connection.
pub const BEAT: Duration = Duration::from_millis(500);
/// A connection is given up after this many beats of silence.
pub const SILENT_BEATS: u32 = 4;

/// What a connection carries. Each purpose has its own, so that nothing small waits behind
/// something big.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The view and heartbeats, which no fence stops.
    Membership,
    /// Ticks or appends, which a commit waits for.
    Commits(LifeId),
    /// Blocks, or reads of logs.
    Bulk(LifeId),
}

impl Purpose {
    pub fn life(self) -> Option<LifeId> {
        match self {
            Self::Membership => None,
            Self::Commits(life) | Self::Bulk(life) => Some(life),
        }
    }
}

/// A client's first message.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    pub purpose: Purpose,
    pub witness: Option<Witness>,
}

/// The server's first message.
pub type Greeting = Result<Welcome, WrongFolder>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Welcome {
    pub witness: Witness,
    pub block_size: usize,
    /// Present for [`Purpose::Membership`].
    pub roster: Option<Roster>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToServer<R = Request> {
    Call(u64, R),
    /// Says that the sender, and the life that it runs, are alive.
    Heartbeat(Option<LifeId>),
    /// Replaces this connection's request to join.
    Join(Option<Joiner>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Tick(u32),
    Append(Lsn, Bytes),
    Trim(Lsn),
    LogExtent(LifeId),
    ReadLog(LifeId, Range<Lsn>),
    ReadBlock(BlockId),
    WriteBlocks(Vec<Page>),
    StoredVersions(Vec<BlockId>),
    Contacts,
    SwapView(View, Vec<Joiner>),
    /// Checks some of the stored blocks, from this one on.
    VerifyBlocks(BlockId),
    VerifyLogs,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Tick(Timestamp),
    Extent(Range<Lsn>),
    Appends(Vec<Bytes>),
    Block(Page),
    Versions(Vec<Version>),
    Contacts(Vec<Contact>),
    /// Whether the view was installed. The roster that shows why has been pushed already.
    Swapped(bool),
    /// What was found, and the block to go on from.
    Verified(Verification, Option<BlockId>),
}

/// Every message after the greeting is a pair of the folder's progress and one of these.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToClient {
    Answer(u64, Result<Answer, Error>),
    Beat {
        disk_full: bool,
    },
    /// The view is left out unless it has changed.
    Roster(Option<Arc<View>>, Vec<Joiner>),
    /// The answer to every request that this connection has made or will make.
    Fenced,
}

pub type Envelope = (Progress, ToClient);

/// What a check of the server's disk found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// How many stored blocks were read.
    pub blocks: u64,
    /// A line for each piece of damage.
    pub problems: Vec<String>,
}

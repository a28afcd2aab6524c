//! The messages between a client and a mirror. The mirrors are also each other's clients.
//!
//! Every request may be repeated, because a client resends whatever was unanswered when its
//! connection dropped.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{BlockId, Levels, LifeId, Lsn, Page, Version, View, ViewNumber};
use baton_wire::Protocol;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::agreement::{Acceptor, Ballot, Decree, Extents, Objection, Promise};
use crate::check_in::{CheckIn, CheckedIn, Dispute, FolderRecords};
use crate::epoch::Epoch;
use crate::history::{History, Progress, Witness, Witnesses, WrongFolder};
use crate::hold::{Account, Wanted};
use crate::holdings::Holdings;
use crate::map::{Amendment, Map, ServerId, SliceSet, Stamp};
use crate::origin::Origin;
use crate::restarts::Restarts;
use crate::seats::{Incarnation, MAX_MIRRORS, Seats};
use crate::status::LastCheckIn;
use crate::ticks::Floors;
use crate::{Contact, DiskUse, Error, Fingerprint, Frontier, Joiner, MirrorState, Time};

pub fn protocol(levels: Levels) -> Protocol {
    Protocol { name: "storage", version: 7, levels }
}

/// The one between nodes. Its version covers heartbeats, and every message of every channel.
pub const fn peer_protocol(levels: Levels) -> Protocol {
    Protocol { name: "peer", version: 8, levels }
}

/// The most bytes that one append may hold.
pub const MAX_APPEND: usize = 16 << 20;
/// The most timestamps that one tick may take.
pub const MAX_TICKS: u32 = 1 << 20;
/// The most blocks that one request may write or fetch.
pub const MAX_WRITE: usize = 64;
/// The most blocks that one request may reserve room for.
pub const MAX_RESERVED: u64 = 1 << 16;
/// The most blocks whose versions one request may ask for.
pub const MAX_VERSIONS: usize = 1024;
/// The longest range of a log that one request may read.
pub const MAX_LOG_READ: u64 = 1 << 20;
/// The most blocks that one request of a backup may read.
pub const MAX_RANGE: u64 = 128;
/// The longest that a backup may hold commits up.
pub const MAX_PAUSE: Duration = Duration::from_millis(400);
/// A backup's hold lapses when it has not been renewed for this long.
pub const LEASE: Duration = Duration::from_secs(30);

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
    /// A mirror's proposals, and its claim to a seat.
    Agreement,
    /// A mirror's copying of what it lacks.
    Copying,
    /// A backup's reading, which no fence stops.
    Backup,
    /// A block server's check-ins with the root, and its amendments of the map.
    CheckIn,
}

impl Purpose {
    pub fn life(self) -> Option<LifeId> {
        match self {
            Self::Membership | Self::Agreement | Self::Copying | Self::Backup | Self::CheckIn => {
                None
            }
            Self::Commits(life) | Self::Bulk(life) => Some(life),
        }
    }

    pub fn is_between_mirrors(self) -> bool {
        matches!(self, Self::Agreement | Self::Copying)
    }
}

/// A client's first message.
#[derive(Debug, Serialize, Deserialize)]
pub enum Hello {
    /// Answered by a [`Report`], and nothing more.
    Survey,
    /// Answered by a [`Report`], once the server has saved this epoch of this database.
    Enter(u64, Box<Epoch>),
    /// Answered by a [`Greeting`].
    Open(Opening),
    /// A seat of this database is held at this address. Answered by a [`Report`].
    Introduce(u64, usize, String),
    /// For a block server, and answered by a [`Greeting`]. A copy of the database has the same map, with
    /// the same addresses, so the sender shows that it has met the same running root.
    OpenSlices(ServerId, Incarnation, Purpose, Fingerprint),
    /// Answered by an `Option<SystemTime>`: when the folder was made or copied. It is sent only to a server
    /// that supports level 2.
    MadeAt,
    /// Answered by an `Option<Room>`. It is sent only to a server that supports level 3.
    Room,
    /// Answered by a [`Report`], once it has been judged. It is sent only to a server that supports level 4.
    Dispute(Box<Dispute>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Opening {
    pub purpose: Purpose,
    pub database: u64,
    /// The ID that the set had before it grew, if the client dials the address that the set has for
    /// the seat. Any other address may be that of a copy.
    pub first_database: Option<u64>,
    /// If the client of a set dials any other address, the checksum of the seat's.
    pub expected_at: Option<u32>,
    /// The digest of another mirror's epochs.
    pub epochs: u64,
    pub seat: usize,
    pub witness: Option<Witness>,
    /// A block server's folder, if the witness covers all that its blocks depend on.
    pub folder: Option<u64>,
}

/// What a server says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// None while the folder is empty.
    pub database: Option<u64>,
    pub origin: Option<Origin>,
    /// Whether it runs without `--mirrors`.
    pub is_alone: bool,
    /// Whether it has a lone server's folder and `--mirrors`, and has yet to find out if it is to grow,
    /// or had grown already.
    pub is_undecided: bool,
    /// Whether the operator has asked it for a new database.
    pub may_create: bool,
    /// The map that the operator has asked for, in a new database.
    pub first_map: Option<Arc<Map>>,
    /// Whether it has new addresses, and has yet to find out if it was moved or copied.
    pub is_displaced: bool,
    /// The folders that became this database when they were found at new addresses.
    pub moved_together: Vec<Witness>,
    pub epochs: Vec<Epoch>,
    pub restarts: Restarts,
    pub block_size: usize,
    pub seat: Option<usize>,
    pub seats: Seats,
    pub decree: Arc<Decree>,
    /// The number of the newest decree that it has accepted.
    pub accepted: u64,
    pub holdings: Holdings,
    /// It has the blocks that were written by this many former members.
    pub departed: u32,
    /// It holds all that the other two had confirmed together before these incarnations of them.
    pub covered: Seats,
    /// What it says in `covered` holds for the third mirror too, which has come to vote since.
    pub is_cover_shared: bool,
    pub witness: Witness,
    pub history: History,
    /// What it has seen of each of the others.
    pub witnesses: Witnesses,
    /// Its history need not contain what anyone saw of an incarnation before this one.
    pub rebuilt_in: Incarnation,
    /// Whether it is forked, or has yet to find that it is not.
    pub may_be_forked: bool,
    /// Whether its disk has stopped saving, so that it can help no other mirror to a seat.
    pub is_stuck: bool,
    /// Whether, for all it knows, it holds everything that its seat has confirmed.
    pub is_whole: bool,
    /// Whether every block server has greeted this run, and so found that its blocks are not ahead of it.
    pub has_met_block_servers: bool,
    pub votes: bool,
    pub state: MirrorState,
    pub disk_use: DiskUse,
    pub uptime: Duration,
    /// What its program supports.
    pub levels: Levels,
}

/// The server's first message on a connection that stays open.
pub type Greeting = Result<Witness, Refusal>;

#[derive(Clone, Copy, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    #[error(transparent)]
    WrongFolder(#[from] WrongFolder),
    #[error("the server has not taken that seat of the mirror set")]
    NotSeated,
    /// With the ID that the database took then.
    #[error("the server has grown to a mirror set")]
    Grown(u64),
    /// For a block server that supports level 3.
    #[error("the server has gone on without this folder, and lacks writes that it has seen")]
    LeftBehind,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToServer<R = Request> {
    Call(u64, R),
    /// Says that the sender, and the life that it runs, are alive.
    Heartbeat(Option<LifeId>),
    /// Replaces this connection's request to join.
    Join(Option<Joiner>),
    Vouch(Voucher),
    /// A call to a block server.
    Stamped(u64, Stamp, R),
}

/// Says that the witness in this connection's greeting covers all that these lives were told.
#[derive(Debug, Serialize, Deserialize)]
pub struct Voucher {
    pub lives: Vec<LifeId>,
    /// The newest that the sender has seen.
    pub decree: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Tick(u32),
    /// Makes every later reading of the clock at least this.
    RaiseClock(u64),
    Append(Lsn, Bytes),
    Trim(Lsn),
    LogExtent(LifeId),
    /// The mirror must hold the log up to the end of the range.
    ReadLog(LifeId, Range<Lsn>),
    ReadBlock(BlockId),
    WriteBlocks(Vec<Page>, Frontier),
    /// Makes sure of room for these blocks. An urgent request may have some of the ballast.
    Reserve {
        blocks: Range<BlockId>,
        is_urgent: bool,
    },
    StoredVersions(Vec<BlockId>),

    Contacts,
    /// Answered after any view that may be decided already has been pushed.
    SettleView,
    SwapView(Arc<View>, Vec<Joiner>),
    /// Reads some of the stored blocks from disk, from this one on.
    ScanBlocks(BlockId),
    /// Like a scan, but from the table of versions, with no read of the blocks.
    ListBlocks(BlockId),
    VerifyLogs,

    /// The last decree, and the view that the proposer wishes for.
    Prepare(Ballot, Arc<Decree>, Arc<View>),
    Accept(Ballot, Arc<Decree>),
    Learn(Arc<Decree>),
    /// Announces the sender's new incarnation, which is among these.
    Claim(Seats),
    /// The sender has the decree of this number.
    Summarize(u64),
    /// Which blocks have been written since this point.
    Changes(Option<Witness>),
    FetchBlocks(Vec<BlockId>),

    Backup(ForBackup),
    /// A request that relies on writes which the receiver may lack, with how far the folders had got
    /// by then. The receiver saves the two together, and so can later show up older folders.
    Witnessed(Box<(Witnesses, Self)>),
    /// Appends from a mirror that is being filled. They are ignored if they would leave a gap.
    HandOver(LifeId, Lsn, Vec<Bytes>),

    CheckIn(Box<CheckIn>),
    /// Answered with the map that is decided once the amendment has been applied.
    AmendMap(Box<Amendment>),
    /// Like [`Self::Changes`], between block servers, and only for these slices.
    SliceChanges(Box<(Option<Witness>, SliceSet)>),
    /// Likewise for [`Self::ListBlocks`].
    ListSlices(BlockId, Box<SliceSet>),
    /// What the root has heard of each block server.
    LastCheckIns,
    /// Like [`Self::FetchBlocks`], but past the cache, and at a pace that spares the nodes.
    FetchInBulk(Vec<BlockId>),
    Relay(Box<Relay>),

    /// Tells the sender's time, and asks for the mirror's. From level 3.
    Time(Time),
    /// A [`Self::Tick`] that tells the sender's time. From level 3.
    TimedTick(u32, Time),
    /// One that also raises the floors, which a tick of another kind then stays above. From level 4.
    TickWithFloors(u32, Time, Floors),
}

/// A life's write, which a block server stores and also sends on, so that it crosses the node's link once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    pub life: LifeId,
    pub pages: Vec<Page>,
    pub frontier: Frontier,
    pub onward: Vec<ServerId>,
    /// Those that are worth waiting for once a majority has confirmed it.
    pub awaited: Vec<ServerId>,
}

/// A backup names its hold by a random number, and each of its pauses by another.
#[derive(Debug, Serialize, Deserialize)]
pub enum ForBackup {
    /// Holds all logs as they are.
    Begin(u64),
    Hold(u64, Wanted),
    Release(u64),
    /// Only asks for an account.
    Look,
    /// Confirms no append until it is resumed, or for this long.
    Pause(u64, Duration),
    Resume(u64),
    /// Like [`Request::ReadLog`], but fails if part of the range has been trimmed.
    ReadHeld(LifeId, Range<Lsn>),
    Occupied,
    ReadRange(Range<BlockId>),
    RangeVersions(Range<BlockId>),
    ReadBlock(BlockId),
    /// Whether it has this hold.
    IsHeld(u64),
}

impl ForBackup {
    pub fn is_within_limits(&self) -> bool {
        match self {
            Self::Pause(_, limit) => *limit <= MAX_PAUSE,
            Self::ReadHeld(_, range) => range.end.0.saturating_sub(range.start.0) <= MAX_LOG_READ,
            Self::ReadRange(range) | Self::RangeVersions(range) => {
                range.end.0.saturating_sub(range.start.0) <= MAX_RANGE
            }
            _ => true,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Reading(u64),
    Extent(Range<Lsn>),
    /// Where the first begins. Any before it in the range have been trimmed.
    Appends(Lsn, Vec<Bytes>),
    Block(Page),
    Versions(Vec<Version>),

    Contacts(Vec<Contact>),
    /// Whether the view was installed. The roster that shows why has been pushed already.
    Swapped(bool),
    /// None past the last block.
    Scanned(Option<Scan>),
    LogDamage(Option<String>),

    Promised(Promise),
    Objected(Objection),
    Claimed(Box<Inheritance>),
    Summary(Box<Summary>),
    Changes(Box<Changes>),
    /// With all that they may depend on.
    Fetched(Vec<Result<Page, Error>>, Frontier),

    Account(Box<Account>),
    /// Whether the pause had lasted.
    Resumed(bool),
    Ranges(Vec<Range<BlockId>>),
    /// The mirror's seat, and the blocks that have been written. A damaged one is `None`.
    Range(usize, Vec<(BlockId, Option<Page>)>),
    RangeVersions(Vec<(BlockId, Option<Version>)>),

    /// Stands for the zeros of a block that was never written.
    Blank,

    CheckedIn(Box<CheckedIn>),
    Map(Arc<Map>),
    LastCheckIns(Vec<LastCheckIn>),
    Held(bool),
    /// The servers that have confirmed the write.
    Relayed(Vec<ServerId>),

    Time {
        /// By the mirror's own machine.
        clock: Time,
        /// The latest that this run has been told.
        latest: Time,
    },
    /// With the latest time that this run has been told.
    TimedReading(u64, Time),
    /// With the floors too.
    ReadingWithFloors(u64, Time, Floors),
}

impl Answer {
    #[track_caller]
    pub fn mismatched(&self) -> ! {
        panic!("storage gave the answer to another kind of request: {self:?}")
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Scan {
    /// The blocks that have been written.
    pub found: Vec<(BlockId, Result<Version, Error>)>,
    pub next: BlockId,
    /// How far through the files the scan has got.
    pub percent: u8,
}

/// What a new incarnation takes over from each of the others, besides logs and blocks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Inheritance {
    pub seats: Seats,
    pub acceptor: Acceptor,
    pub clock: u64,
    pub folders: FolderRecords,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    pub seats: Seats,
    /// Left out unless it is newer than the asker's.
    pub decree: Option<Arc<Decree>>,
    pub logs: Extents,
    /// How far it has copied each of the others' blocks.
    pub cursors: [Option<Witness>; MAX_MIRRORS],
    /// It has had every append from before this view was decided.
    pub copied: ViewNumber,
    /// Whether its folder is known not to be an older one.
    pub is_proven: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Changes {
    /// None if the mirror no longer knows, so that all blocks must be compared.
    pub written: Option<Vec<(BlockId, Version)>>,
    /// The point that they lead up to.
    pub through: Witness,
    /// Whether that point is short of the present.
    pub has_more: bool,
    /// Whether its folder was known not to be an older one.
    pub is_proven: bool,
}

/// Every message after the greeting is a pair of the folder's progress and one of these.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToClient {
    Answer(u64, Result<Answer, Error>),
    Beat {
        disk_full: bool,
        /// Whether the server has been listening since the last beat, and not a byte has come.
        hears_nothing: bool,
    },
    /// Sent first, and ahead of any answer that follows a change.
    Seats(Seats),
    /// The decree is left out unless it has changed.
    Roster(Option<Arc<Decree>>, Vec<Joiner>),
    /// The answer to every request that this connection has made or will make.
    Fenced,
}

pub type Envelope = (Progress, ToClient);

/// What a check of the mirrors' disks found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verification {
    /// How many stored blocks were read, on the mirror that has most.
    pub blocks: u64,
    /// A line for each piece of damage.
    pub problems: Vec<String>,
    /// The blocks among those.
    pub damaged: std::collections::BTreeSet<BlockId>,
    /// The addresses of the mirrors that could not be checked.
    pub unreachable: Vec<String>,
}

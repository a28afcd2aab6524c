//! The messages. Positions among the requests count the bytes that the client has sent since it
//! logged in, on whichever nodes, and none of the proxy's own.

use std::time::Duration;

use baton_host::Keepalive;
use baton_model::{LifeId, NodeId, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::Challenge;

/// Bytes that mean nothing to the proxy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromNode<'a> {
    Note(#[serde(borrow)] Note<'a>),
    /// For the proxy to echo at once. It may stand between any two replies, and releases none.
    Promise(u64),
    /// The node has read the requests up to this position, which moves the proxy's window on.
    Taken(u64),
    /// The session is over. The proxy passes on the replies that it holds, and closes the client's
    /// connection, or resets it because a commit may be stored and unanswered.
    End {
        reset: bool,
    },
    /// The session should be resumed on another node, since it was recalled or this one is leaving.
    Leaving {
        /// It has begun on a request that no note has answered.
        has_tried: bool,
    },
    /// When to give the client up for gone, from now on.
    Keepalive(#[serde(with = "KeepaliveFields")] Keepalive),
    /// It only tests the connection.
    Probe,
    Challenge(Challenge),
    View(View),
    /// It opens a log-in, and is the ticket for taking that to another node.
    Voucher(#[serde(borrow)] Blob<'a>),
    /// For a watcher of level 3, whenever they change.
    Shares(Shares),
    /// For a watcher of level 3, before any view: the node takes trunks, and has so many workers for sessions.
    Trunks(u16),
}

/// What a trunk carries. A *channel* stands for a connection, and has a number that the trunk never uses again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame<'a> {
    /// Only the proxy opens channels. Each end may then send [`CREDIT_BYTES`](crate::CREDIT_BYTES).
    Open(u64),
    Data(u64, #[serde(borrow)] Blob<'a>),
    /// The other end may send so many bytes more, for those that have been `read`, and as a `loan`.
    Credit {
        channel: u64,
        read: u32,
        loan: u32,
    },
    /// The sender has run out of credit, and would take a loan.
    Starved(u64),
    /// The sender gives up so much of its credit, against its loans.
    Repay(u64, u32),
    /// No more data will come.
    Finish(u64),
    /// Nor will any be read. Frames that cross this one are ignored.
    Close(u64),
    /// From the proxy, to be answered at once. The node is to leave this long between its writes from now on.
    Ping(Duration),
    Pong,
    /// [`FromNode::Keepalive`] for a proxy of level 4. It passes the replies that the client is not reading.
    Keepalive(u64, #[serde(with = "KeepaliveFields")] Keepalive),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromProxy<'a> {
    /// Repeats a promise that differs from the last echo, between two requests. It may wait for the
    /// next request only if the note is not busy and has answered all that were sent. The node reads
    /// ahead for it.
    Echo(u64),
    /// An echo that also asks for the session back, at the next note from which it can move.
    Recall(u64),
    Claim(#[serde(borrow)] Claim<'a>),
    Resume(#[serde(borrow)] Resume<'a>),
    Gap(Gap),
    /// The next node may get gaps for the requests before this position. It comes before them.
    Unkept(u64),
}

/// Where the session stands, once its client has the replies before this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note<'a> {
    /// The requests up to this position will never be needed again.
    pub answered: u64,
    /// The client is still owed replies to those, or is in the midst of an exchange.
    pub is_busy: bool,
    /// It stands for this note, and for the ID that the mark gives to the next commit.
    pub promise: u64,
    pub mobility: Mobility,
    /// The session has something that no other node can give it, and so must end with this one.
    pub is_tied: bool,
    /// It replaces the last one.
    #[serde(borrow)]
    pub mark: Blob<'a>,
    /// To be made in order, to a map that the proxy keeps. An empty value removes its key.
    #[serde(borrow)]
    pub changes: Vec<Entry<'a>>,
    /// A connection's first note has it, and comes before any request is run. Its last may have it
    /// again, with a new ticket.
    #[serde(borrow)]
    pub seat: Option<Seat<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry<'a> {
    #[serde(borrow)]
    pub key: Blob<'a>,
    #[serde(borrow)]
    pub value: Blob<'a>,
}

/// Whether the session could move without its client's noticing, if it has no unanswered request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mobility {
    /// No: it has a transaction, a lock, a cursor or an ID on this node.
    Pinned,
    Free,
    /// Yes, and it belongs on this life, which may be its own, since it keeps meeting hot rows there.
    Near(LifeId),
}

/// The session's place on its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat<'a> {
    pub life: LifeId,
    /// With the next, it is the key for a cancel request.
    pub pid: i32,
    pub secret: i32,
    /// It replaces the last one, and stands in for the password.
    #[serde(borrow)]
    pub ticket: Blob<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim<'a> {
    #[serde(borrow)]
    pub ticket: Blob<'a>,
    /// From [`ProxyKey::prove`](crate::ProxyKey::prove).
    #[serde(borrow)]
    pub proof: Blob<'a>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume<'a> {
    /// From the last note. The requests that follow begin here.
    pub answered: u64,
    /// From the last note.
    #[serde(borrow)]
    pub mark: Blob<'a>,
    #[serde(borrow)]
    pub state: Vec<Entry<'a>>,
    /// The proxy had no room for the state, so the session can only be settled and ended.
    pub lacks_state: bool,
    /// The last echo that any node may have seen.
    pub echoed: Option<u64>,
    /// Whether any node may have seen a request past `answered`.
    pub has_sent: bool,
    /// The requests before this position may have run on some node.
    pub tried: u64,
    /// The client has sent a cancel request, and has been waiting for replies ever since.
    pub is_cancelled: bool,
    /// How long ago the last note came, or the first unanswered request, if that was later.
    pub waited: Duration,
}

/// Stands for whole requests that the proxy could not keep, or must not send again. Unless they have
/// committed, the client gets `40001` in their place. It must not take in a `Sync`, and a `Query`
/// needs a gap to itself. All are of one type. A gap of type `S` is the exception: it may hold anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The type byte of the first.
    pub kind: u8,
    pub bytes: u64,
    /// The client may have sent on as if they could not fail, so the error must end the session.
    pub is_vital: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Tells a database from its copies, whose views and lives have the same numbers.
    pub database: u64,
    pub number: ViewNumber,
    /// A life up to this one is fenced, unless it is among the nodes.
    pub last_life: LifeId,
    pub nodes: Vec<Node>,
    /// The sender's life, while it takes sessions.
    pub serving: Option<LifeId>,
    /// How long the cluster waits for a silent node.
    pub silence: Duration,
}

/// How the sessions that may be anywhere should be divided. By default each node has as many.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// The first of these that takes sessions is to have all, also those that belong near another.
    pub hosts: Vec<LifeId>,
    /// Otherwise each of these is to have this percentage of what any other has.
    pub reduced: Vec<(LifeId, u8)>,
}

/// A member. It may not be serving yet, or any more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub life: LifeId,
    pub id: NodeId,
    pub sql: String,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Keepalive")]
struct KeepaliveFields {
    idle: Duration,
    interval: Duration,
    count: u32,
    user_timeout: Option<Duration>,
}

//! What a session and its client say to each other, apart from how it is framed.
//!
//! The session owns the conversation: it skips to `Sync` after an error, runs `COPY`, and decides
//! when replies may leave the node (rules 17 and 18). A [`Client`] only decodes and encodes.

use std::task::{Context, Poll};

use baton_continuity::FromNode;
use baton_values::SqlError;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Requests;

/// The most that the body of a message can hold, since its length has 31 bits and counts itself.
pub(crate) const MAX_REPLY_BYTES: usize = i32::MAX as usize - 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Text,
    Binary,
}

/// As in a Bind message: none means all text, and one applies to all.
pub type Formats = SmallVec<[Format; 8]>;

/// A message from the client. Names and SQL text come without their terminator, and the session
/// checks that they are UTF-8.
#[derive(Clone, Debug)]
pub enum Request {
    Query(Bytes),
    /// A parameter type of 0 is to be inferred.
    Parse {
        statement: Bytes,
        sql: Bytes,
        param_types: Vec<u32>,
    },
    Bind(Bind),
    DescribeStatement(Bytes),
    DescribePortal(Bytes),
    /// A `max_rows` of 0 means all.
    Execute {
        portal: Bytes,
        max_rows: u32,
    },
    CloseStatement(Bytes),
    ClosePortal(Bytes),
    Sync,
    Flush,
    CopyData(Bytes),
    CopyDone,
    CopyFail(Bytes),
    /// Stands for some of those three, which a proxy had passed to a lost node and had not kept.
    CopyLost,
    /// A well-framed message that can't be served. The session reports the error in its turn.
    Invalid(SqlError),
    /// The same, for a message that is answered with `ReadyForQuery` unless it is skipped.
    InvalidQuery(SqlError),
    /// Stands for requests that a proxy could not keep, and that may have begun a block. Unless they have
    /// committed or are skipped, the session ends here, so that nothing behind them commits by itself.
    Forgotten {
        may_hide_sync: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Bind {
    pub portal: Bytes,
    pub statement: Bytes,
    pub param_formats: Formats,
    pub params: Vec<Option<Bytes>>,
    pub result_formats: Formats,
}

/// One column of a `RowDescription`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field<'a> {
    pub name: &'a str,
    pub table_oid: u32,
    pub column_number: i16,
    pub type_oid: u32,
    pub type_size: i16,
    pub type_modifier: i32,
    pub format: Format,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TransactionStatus {
    Idle,
    InTransaction,
    Failed,
}

/// A message to the client. Each is one message of the PostgreSQL protocol.
#[derive(Clone, Copy, Debug)]
pub enum Reply<'a> {
    ParseComplete,
    BindComplete,
    CloseComplete,
    ParameterDescription(&'a [u32]),
    RowDescription(&'a [Field<'a>]),
    NoData,
    /// The message's body, already encoded: a 16-bit count, then each value after its length.
    DataRow(&'a [u8]),
    CommandComplete(&'a str),
    EmptyQuery,
    PortalSuspended,
    CopyIn {
        format: Format,
        columns: usize,
    },
    CopyOut {
        format: Format,
        columns: usize,
    },
    CopyData(&'a [u8]),
    /// A stream begins, whose consumer sends data too.
    CopyBoth,
    CopyDone,
    ParameterStatus {
        name: &'a str,
        value: &'a str,
    },
    BackendKey(CancelKey),
    /// `sender` is the process ID of the session that has notified.
    Notification {
        sender: i32,
        channel: &'a str,
        payload: &'a str,
    },
    /// `severity` is `DEBUG`, `NOTICE` or `WARNING`.
    Notice {
        severity: &'a str,
        notice: &'a SqlError,
    },
    Error(&'a SqlError),
    /// An error of severity `FATAL`. The session ends soon after flushing it.
    Fatal(&'a SqlError),
    ReadyForQuery(TransactionStatus),
}

/// What a client quotes to cancel a session's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CancelKey {
    pub pid: i32,
    pub secret: i32,
}

/// The client has said goodbye, or its connection is lost or has broken the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Disconnected;

/// One authenticated connection.
pub trait Client {
    /// Appends every complete request that has arrived, and is ready once that is at least one.
    /// The session fetches the blocks of all of them before it runs the first.
    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        into: &mut Requests,
    ) -> Poll<Result<(), Disconnected>>;

    /// Buffers a reply. Nothing may be sent before [`Client::poll_flush`].
    fn reply(&mut self, reply: Reply<'_>);

    /// Buffers a `DataRow` or a `CopyData` whose body lies within `owner`. A connection keeps a share
    /// of that, since copying a huge body into fresh memory would hold its worker for seconds.
    fn reply_from(&mut self, _owner: &Bytes, reply: Reply<'_>) {
        self.reply(reply);
    }

    /// The size of the buffered replies in bytes.
    fn buffered(&self) -> usize;

    /// Takes back the replies buffered since [`Client::buffered`] returned `size`.
    fn retract(&mut self, size: usize);

    /// Says when to give the client up for gone. One that has no socket can't vanish.
    fn set_keepalive(&mut self, _: baton_host::Keepalive) {}

    /// Says that a commit may be stored and unanswered, so the connection must not close in good
    /// order. Some drivers take that to mean that nothing was run, and send it again.
    fn break_off(&mut self) {}

    /// Takes the buffered replies as flushed, if it says so. They leave with the next flush, or as soon
    /// as the session waits, so exchanges that have arrived together can share one packet.
    fn flush_soon(&mut self) -> bool {
        false
    }

    /// While this is set, the session only waits to flush, so replies that it has [held](Self::flush_soon) stay too.
    fn expect_flush(&mut self, _: bool) {}

    /// Whether a client that has waited so long for its turn is known to be gone, without a goodbye. Finding out
    /// may take a round trip, so ask whenever the task is woken.
    fn has_left(&mut self, _: &mut Context<'_>, _waited: std::time::Duration) -> bool {
        false
    }

    /// Sends all buffered replies.
    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>>;

    /// The same connection, if a proxy is at its other end.
    fn proxy(&mut self) -> Option<&mut dyn Proxy> {
        None
    }
}

/// What a connection to a proxy can do besides. `baton-continuity` has the rules.
pub trait Proxy {
    /// Buffers a message behind the replies.
    fn append(&mut self, message: &FromNode<'_>);

    /// Sends a message ahead of the buffered replies.
    fn interject(&mut self, message: &FromNode<'_>);

    /// Ready once the last echo is this one. It reads ahead of the requests for it.
    fn poll_echo(&mut self, cx: &mut Context<'_>, promise: u64) -> Poll<Result<(), Disconnected>>;

    /// The same for a resumed session that has no seat yet. Its first requests may be added to `requests`.
    fn poll_word(
        &mut self,
        cx: &mut Context<'_>,
        promise: u64,
        requests: &mut Requests,
    ) -> Poll<Result<Word, Disconnected>>;

    /// Appends the buffered replies to `out`, as they would be sent.
    fn copy_replies(&self, out: &mut Vec<u8>);

    /// Buffers what [`Proxy::copy_replies`] gave on another connection.
    fn replay(&mut self, replies: &[u8]);

    /// The next node may get gaps for the requests before this position.
    fn unkept(&self) -> u64;

    /// Whether the proxy has asked for the session back.
    fn is_recalled(&self) -> bool;

    /// Whether the client has ended the session. A connection that is merely lost may be resumed.
    fn has_said_goodbye(&self) -> bool;

    /// Says that the session is not over, though it ends on this node.
    fn hand_over(&mut self);
}

/// What shows that no other connection has a resumed session, or ever will without ending this one.
pub enum Word {
    Echo,
    /// The client has gone, and has left no request to run.
    Goodbye,
}

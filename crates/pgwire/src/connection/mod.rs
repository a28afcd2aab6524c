//! One client's stream, with its buffers.
//!
//! Replies leave only when the session flushes, because only it knows when they may (rules 17 and
//! 18). What it leaves unflushed is never sent.

mod proxied;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use baton_continuity::FromNode;
use baton_host::TcpStream;
use baton_sql::{Client, Disconnected, Reply, Request, Requests};
use baton_values::SqlError;
use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub(crate) use self::proxied::Proxied;
use crate::decode::Body;
use crate::{decode, encode};

/// A read starts small, and grows while the client keeps the socket full.
const SMALLEST_READ: usize = 4 << 10;
const LARGEST_READ: usize = 64 << 10;
/// The most reply buffer that a connection keeps while it waits for its client.
const IDLE_OUTPUT: usize = 16 << 10;
/// The most that is written in one turn, to a client that reads as fast as it is sent to.
const WRITTEN_PER_TURN: usize = 4 << 20;
const READ_PER_TURN: usize = 4 << 20;
/// The most replies that are copied to share a write.
const HELD_BYTES: usize = 2 << 10;
/// The most messages that the session gets at once.
const MAX_BATCH: usize = 1024;
/// How long a client has to take its last message.
const PARTING_TIME: Duration = Duration::from_secs(2);
/// How long a reset waits for the path to its client. The connection keeps its seat meanwhile.
const RESET_PATIENCE: Duration = Duration::from_secs(300);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// What reading ahead has come to.
pub enum Ahead {
    /// The client has gone without a goodbye. One that says it may mean its last statement to run.
    HangUp,
    /// The buffer is full, after this many [`Connection::batches`].
    Backlog(u64),
}

pub struct Connection {
    stream: Box<dyn Stream>,
    input: BytesMut,
    /// How many bytes the stream has given. `input` has the last of them.
    received: u64,
    read_size: usize,
    /// Whether `input` may lie in a large allocation.
    input_grew: bool,
    /// What goes before `output`: huge bodies, and the replies that lead up to each.
    earlier: Vec<Bytes>,
    pub output: Vec<u8>,
    /// How much of `earlier` and `output` has been written.
    sent: usize,
    /// Whether no more requests will be decoded.
    ended: bool,
    /// Whether the session is itself waiting for the client.
    receiving: bool,
    /// How many times the session has been given requests.
    pub batches: u64,
    /// What is left to write of a [`Connection::probe`] or the like. It goes before all replies.
    interjection: Vec<u8>,
    /// That includes replies that count as flushed. See [`Client::flush_soon`].
    holds_replies: bool,
    pub(crate) proxied: Option<Box<Proxied>>,
    /// Whether this exchange has begun a `COPY FROM`.
    copies_in: bool,
    /// Why the connection must close, if the client is to be told.
    complaint: Option<SqlError>,
    said_fatal: bool,
    pub has_said_goodbye: bool,
    /// It is to be reset. See [`Client::break_off`].
    pub is_broken_off: bool,
}

impl Connection {
    pub fn new(stream: impl Stream + 'static) -> Self {
        Self {
            stream: Box::new(stream),
            input: BytesMut::new(),
            received: 0,
            read_size: SMALLEST_READ,
            input_grew: false,
            earlier: Vec::new(),
            output: Vec::new(),
            sent: 0,
            ended: false,
            receiving: false,
            batches: 0,
            interjection: Vec::new(),
            holds_replies: false,
            proxied: None,
            copies_in: false,
            complaint: None,
            said_fatal: false,
            has_said_goodbye: false,
            is_broken_off: false,
        }
    }

    /// The stream, and what has been read from it and not decoded.
    pub fn into_stream(self) -> (Box<dyn Stream>, BytesMut) {
        (self.stream, self.input)
    }

    pub fn has_unread_input(&self) -> bool {
        !self.input.is_empty()
    }

    /// Reads until `take` finds a whole message.
    pub async fn receive<T>(
        &mut self,
        take: impl Fn(&mut BytesMut) -> Result<Option<T>, SqlError>,
    ) -> Result<Result<T, SqlError>, Disconnected> {
        loop {
            match take(&mut self.input).transpose() {
                Some(taken) => return Ok(taken),
                None => poll_fn(|cx| self.poll_fill(cx)).await?,
            }
        }
    }

    pub async fn flush(&mut self) -> Result<(), Disconnected> {
        poll_fn(|cx| self.poll_flush(cx)).await
    }

    /// Closes with a `FATAL` error.
    pub async fn refuse(mut self, error: SqlError) {
        self.complaint = Some(error);
        self.close().await;
    }

    /// Closes, and lets the client take what it was last sent.
    pub async fn linger(mut self) {
        self.said_fatal = true;
        self.close().await;
    }

    pub async fn close(mut self) {
        let parting = async {
            // After part of a flush, the stream is in the middle of some message.
            if let Some(error) = self.complaint.take().filter(|_| self.sent == 0) {
                self.retract(0);
                self.reply(Reply::Fatal(&error));
                self.flush().await.ok()?;
            }
            self.stream.shutdown().await.ok()?;
            // Closing with input unread would reset the connection, and lose the error.
            while self.said_fatal && poll_fn(|cx| self.poll_fill(cx)).await.is_ok() {
                self.input.clear();
                baton_host::yield_now().await;
            }
            Some(())
        };
        let _gone_either_way = baton_host::timeout(PARTING_TIME, parting).await;
    }

    /// A reset is sent only once, and a client that misses it may wait for ever. So this waits until
    /// the client's machine has acknowledged something, which TCP sends again until it arrives.
    pub async fn await_path(mut self, socket: &TcpStream) {
        let _gone_either_way = poll_fn(|cx| Poll::Ready(self.probe(cx))).await;
        let began = baton_host::now();
        while socket.has_unacknowledged() && began.elapsed() < RESET_PATIENCE {
            let pause = (began.elapsed() / 8).clamp(Duration::from_millis(1), PARTING_TIME);
            baton_host::sleep(pause).await;
        }
    }

    /// Reads ahead while the session is busy.
    pub fn poll_ahead(&mut self, cx: &mut Context<'_>) -> Poll<Ahead> {
        while !self.receiving && !self.ended {
            if self.input.len() >= LARGEST_READ {
                return Poll::Ready(Ahead::Backlog(self.batches));
            }
            if ready!(self.poll_read(cx)).is_err() {
                let said_goodbye = self.input.ends_with(&[decode::TERMINATE, 0, 0, 0, 4]);
                return if said_goodbye { Poll::Pending } else { Poll::Ready(Ahead::HangUp) };
            }
        }
        Poll::Pending
    }

    /// Runs `work` for a client that is logging in, unless that hangs up while it is owed an answer.
    pub async fn unless_deserted<T>(
        &mut self,
        work: impl Future<Output = T>,
    ) -> Result<T, Disconnected> {
        let mut work = pin!(work);
        poll_fn(|cx| {
            if self.input.is_empty() && self.poll_read(cx)?.is_ready() {
                baton_host::rare!("pgwire: a client speaks out of turn during its log-in");
            }
            work.as_mut().poll(cx).map(Ok)
        })
        .await
    }

    /// The end of the stream can wait behind any amount of pipeline, even in the client's own kernel.
    /// But a closed socket answers data with a reset, which fails the next write. So this sends a
    /// message that is allowed at any time and tells the client nothing new.
    pub fn probe(&mut self, cx: &mut Context<'_>) -> Result<(), Disconnected> {
        // A flush that is under way finds out for itself.
        if self.sent > 0 {
            return Ok(());
        }
        if self.interjection.is_empty() && self.proxied.is_some() {
            self.interject(&FromNode::Probe);
        } else if self.interjection.is_empty() {
            encode::probe(&mut self.interjection, self.copies_in);
        }
        self.push_interjection(cx)
    }

    /// Writes the replies that have waited for company in vain.
    pub fn poll_held_replies(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        if self.holds_replies {
            ready!(self.poll_interjection(cx))?;
            ready!(Pin::new(&mut self.stream).poll_flush(cx)).map_err(|_| Disconnected)?;
            self.holds_replies = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Writes as much of it as there is room for.
    fn push_interjection(&mut self, cx: &mut Context<'_>) -> Result<(), Disconnected> {
        match (self.poll_interjection(cx), Pin::new(&mut self.stream).poll_flush(cx)) {
            (Poll::Ready(Err(_)), _) | (_, Poll::Ready(Err(_))) => Err(Disconnected),
            _ => Ok(()),
        }
    }

    fn poll_interjection(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        while !self.interjection.is_empty() {
            let count = ready!(poll_write(&mut self.stream, cx, &self.interjection))?;
            self.interjection.drain(..count);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        let read = self.poll_read(cx);
        if read.is_pending() {
            self.shrink();
        }
        read
    }

    /// Reads at least one byte.
    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        if self.input.capacity() - self.input.len() < self.read_size / 2 {
            self.input.reserve(self.read_size);
        }
        let room = self.input.capacity() - self.input.len();
        self.input_grew |= self.input.capacity() > 4 * SMALLEST_READ;
        let read = ready!(pin!(self.stream.read_buf(&mut self.input)).poll(cx));
        let count = read.ok().filter(|&count| count > 0).ok_or(Disconnected)?;
        self.received += count as u64;
        if count == room {
            self.read_size = (2 * self.read_size).min(LARGEST_READ);
        }
        Poll::Ready(Ok(()))
    }

    fn earlier_len(&self) -> usize {
        self.earlier.iter().map(Bytes::len).sum()
    }

    /// Gives back large buffers, since the client may now be silent for hours.
    fn shrink(&mut self) {
        if self.input_grew && self.input.is_empty() {
            (self.input, self.input_grew) = (BytesMut::new(), false);
            self.read_size = SMALLEST_READ;
        }
        if self.output.is_empty() && self.output.capacity() > IDLE_OUTPUT {
            self.output = Vec::new();
        }
    }

    fn decode_into(&mut self, into: &mut Requests) {
        let most = into.len() + MAX_BATCH;
        while into.len() < most {
            let unread = self.input.len();
            if let Some(data) = decode::copy_data(&mut self.input) {
                into.push_back(Request::CopyData(data));
                let bytes = (unread - self.input.len()) as u64;
                self.proxied.iter_mut().for_each(|it| it.count(bytes, into));
            }
            let limit = |kind| match self.proxied {
                Some(_) => Proxied::limit(kind),
                None => decode::session_limit(kind),
            };
            let frame = decode::frame(&mut self.input, limit).and_then(|frame| {
                if frame.is_none() {
                    make_room(&mut self.input, limit)?;
                }
                Ok(frame)
            });
            let taken = match frame {
                Ok(None) => return,
                Ok(Some((decode::TERMINATE, _))) => {
                    return (self.ended, self.has_said_goodbye) = (true, true);
                }
                Ok(Some((kind, body))) => self.take(kind, body, into),
                Err(error) => Err(error),
            };
            if let Err(error) = taken {
                return (self.ended, self.complaint) = (true, Some(error));
            }
        }
    }

    fn take(&mut self, kind: u8, body: Body, into: &mut Requests) -> Result<(), SqlError> {
        let bytes = (decode::HEADER + body.0.len()) as u64;
        match &mut self.proxied {
            Some(proxied) if kind == baton_continuity::KIND => {
                return proxied.receive(&body.0, self.received - self.input.len() as u64, into);
            }
            _ => decode::request(kind, body, into),
        }
        self.proxied.iter_mut().for_each(|it| it.count(bytes, into));
        Ok(())
    }
}

/// The buffer of an unfinished message doubles as it fills, until that would copy too much for one
/// turn. Then it gets all the room that the message needs.
fn make_room(
    input: &mut BytesMut,
    limit: impl FnOnce(u8) -> Result<usize, SqlError>,
) -> Result<(), SqlError> {
    if input.len() < READ_PER_TURN {
        return baton_values::check_room(input.len());
    }
    let whole = decode::header(input, limit)?.map_or(0, |(_, len)| len + LARGEST_READ);
    if input.capacity() < whole {
        baton_values::check_room(whole)?;
        input.reserve(whole - input.len());
    }
    Ok(())
}

/// Writes at least one byte.
fn poll_write(
    stream: &mut Box<dyn Stream>,
    cx: &mut Context<'_>,
    bytes: &[u8],
) -> Poll<Result<usize, Disconnected>> {
    let written = ready!(Pin::new(stream).poll_write(cx, bytes));
    Poll::Ready(written.ok().filter(|&count| count > 0).ok_or(Disconnected))
}

impl Client for Connection {
    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        into: &mut Requests,
    ) -> Poll<Result<(), Disconnected>> {
        let (before, received) = (into.len(), self.received);
        while !self.ended {
            self.decode_into(into);
            if self.proxied.is_some() {
                self.report_progress(cx)?;
            }
            self.receiving = into.len() == before;
            if !self.receiving {
                self.batches += 1;
                return Poll::Ready(Ok(()));
            }
            if self.received - received >= READ_PER_TURN as u64 {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            self.ended = self.ended || ready!(self.poll_fill(cx)).is_err();
        }
        Poll::Ready(Err(Disconnected))
    }

    fn reply(&mut self, reply: Reply<'_>) {
        match reply {
            Reply::Fatal(_) => self.said_fatal = true,
            Reply::CopyIn { .. } => self.copies_in = true,
            Reply::ReadyForQuery(_) => self.copies_in = false,
            _ => {}
        }
        encode::reply(&mut self.output, reply);
    }

    fn reply_from(&mut self, owner: &Bytes, reply: Reply<'_>) {
        let body = owner.slice_ref(encode::head(&mut self.output, reply));
        self.earlier.extend([std::mem::take(&mut self.output).into(), body]);
    }

    fn buffered(&self) -> usize {
        self.earlier_len() + self.output.len()
    }

    fn retract(&mut self, size: usize) {
        assert!(size >= self.sent, "a reply was taken back after it was sent");
        while self.earlier_len() > size {
            let part = self.earlier.pop().expect("they have a length");
            self.output = part[..size.saturating_sub(self.earlier_len())].to_vec();
        }
        self.output.truncate(size - self.earlier_len());
    }

    /// A client that has closed only its sending half takes the probes. Any other answers the first with a reset.
    fn has_left(&mut self, cx: &mut Context<'_>, _: Duration) -> bool {
        matches!(self.poll_ahead(cx), Poll::Ready(Ahead::HangUp))
            && if self.proxied.is_some() { self.is_abandoned() } else { self.probe(cx).is_err() }
    }

    fn flush_soon(&mut self) -> bool {
        let may_hold = self.proxied.is_none()
            && self.sent == 0
            && self.earlier.is_empty()
            && self.interjection.len() + self.output.len() <= HELD_BYTES;
        if may_hold {
            self.interjection.append(&mut self.output);
            self.holds_replies = true;
        }
        may_hold
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        if self.holds_replies {
            self.flush_soon();
            ready!(self.poll_held_replies(cx))?;
        }
        ready!(self.poll_interjection(cx))?;
        let (mut start, last) = (0, self.sent + WRITTEN_PER_TURN);
        for part in self.earlier.iter().map(|part| &part[..]).chain([&self.output[..]]) {
            let end = start + part.len();
            while self.sent < end {
                if self.sent == last {
                    let _pending = pin!(baton_host::yield_now()).poll(cx);
                    return Poll::Pending;
                }
                let rest = &part[self.sent - start..end.min(last) - start];
                self.sent += ready!(poll_write(&mut self.stream, cx, rest))?;
            }
            start = end;
        }
        ready!(Pin::new(&mut self.stream).poll_flush(cx)).map_err(|_| Disconnected)?;
        self.earlier.clear();
        self.output.clear();
        self.sent = 0;
        self.proxied.iter_mut().for_each(|it| it.has_appended = false);
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{DuplexStream, duplex};

    use super::*;

    /// With a client that has room for all that it is sent.
    fn connection() -> (Connection, DuplexStream) {
        let (near, far) = duplex(usize::MAX);
        (Connection::new(near), far)
    }

    async fn sent(mut connection: Connection, mut client: DuplexStream) -> Vec<u8> {
        connection.flush().await.unwrap();
        assert_eq!(connection.buffered(), 0);
        drop(connection);
        let mut bytes = Vec::new();
        client.read_to_end(&mut bytes).await.unwrap();
        bytes
    }

    #[test]
    fn a_client_that_reads_at_once_does_not_keep_the_worker_for_a_whole_huge_row() {
        baton_simhost::run(1, async {
            let (mut connection, client) = connection();
            let body = Bytes::from_iter((0..=250).cycle().take(3 * WRITTEN_PER_TURN));
            connection.reply_from(&body, Reply::DataRow(&body));
            for turn in 1..=3 {
                assert!(connection.flush().now_or_never().is_none());
                assert_eq!(connection.sent, turn * WRITTEN_PER_TURN);
            }
            assert!(sent(connection, client).await[5..] == body);
        });
    }

    #[test]
    fn replies_that_wait_for_the_next_flush_go_first_and_cannot_be_taken_back() {
        baton_simhost::run(1, async {
            let ((mut connection, client), mut expected) = (connection(), Vec::new());
            connection.reply(Reply::BindComplete);
            assert!(connection.flush_soon());
            connection.reply(Reply::NoData);
            connection.retract(0);
            connection.reply(Reply::EmptyQuery);
            encode::reply(&mut expected, Reply::BindComplete);
            encode::reply(&mut expected, Reply::EmptyQuery);
            assert_eq!(sent(connection, client).await, expected);
        });
    }

    #[test]
    fn shared_bodies_are_sent_and_taken_back_like_copied_ones() {
        let owner = Bytes::from_static(b"first second");
        for kept in 0..=6 {
            let owner = owner.clone();
            baton_simhost::run(1, async move {
                let (mut connection, client) = connection();
                let (mut expected, mut ends) = (Vec::new(), vec![0]);
                for reply in [
                    Reply::BindComplete,
                    Reply::NoData,
                    Reply::DataRow(&owner[..5]),
                    Reply::CopyData(&owner[6..]),
                    Reply::CopyDone,
                    Reply::CommandComplete("COPY 1"),
                ] {
                    match reply {
                        Reply::DataRow(_) | Reply::CopyData(_) => {
                            connection.reply_from(&owner, reply);
                        }
                        _ => connection.reply(reply),
                    }
                    encode::reply(&mut expected, reply);
                    assert_eq!(connection.buffered(), expected.len());
                    ends.push(expected.len());
                }
                connection.retract(ends[kept]);
                expected.truncate(ends[kept]);
                connection.reply(Reply::EmptyQuery);
                encode::reply(&mut expected, Reply::EmptyQuery);
                assert_eq!(sent(connection, client).await, expected);
            });
        }
    }
}

//! A client of PostgreSQL's protocol, with pipelines, `COPY` and replication.
//!
//! A connection writes whenever it waits for a reply, so neither end can block the other. After a failure
//! that is passing, or a future that was dropped half way, it is of no more use.

mod address;
mod login;

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

pub use self::address::Address;
pub use self::login::{Purpose, Server, Side, Tls, WRITER};
use crate::failure::stop;
use crate::{Failure, Result};

/// After a silence of this long, a second connection finds out whether the server is busy or frozen.
const SILENCE: Duration = Duration::from_secs(10);
const BUFFER_BYTES: usize = 128 << 10;

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

pub struct Connection {
    stream: Box<dyn Stream>,
    incoming: BytesMut,
    outgoing: BytesMut,
    pub side: Side,
    /// The server and which of its hosts this is, once it has logged in.
    peer: Option<(Rc<Server>, usize)>,
    pub is_baton: bool,
    pub is_in_transaction: bool,
}

pub enum Parameter {
    Null,
    Text(Vec<u8>),
    Binary(Vec<u8>),
}

/// What came before the server was ready again.
#[derive(Default)]
pub struct Replies {
    rows: Vec<Vec<String>>,
    /// The rows of each statement that has succeeded.
    pub counts: Vec<u64>,
    pub refusal: Option<Failure>,
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

/// From the body of an error or a notice.
pub fn refusal(body: &[u8]) -> Failure {
    let field = |kind: u8| body.split(|byte| *byte == 0).find_map(|it| it.strip_prefix(&[kind]));
    let (code, mut message) =
        (text(field(b'C').unwrap_or_default()), text(field(b'M').unwrap_or_default()));
    if let Some(detail) = field(b'D') {
        message += &format!(" ({})", crate::sql::abridged(&text(detail)));
    }
    Failure::from_server(code, message)
}

/// A null is read as an empty string.
fn row(mut body: Bytes) -> Option<Vec<String>> {
    let values = (0..body.try_get_u16().ok()?).map(|_| {
        let length = usize::try_from(body.try_get_i32().ok()?).unwrap_or(0);
        (length <= body.len()).then(|| text(&body.split_to(length)))
    });
    values.collect()
}

impl Connection {
    fn over(stream: Box<dyn Stream>, side: Side) -> Self {
        let (incoming, outgoing) = Default::default();
        Self {
            stream,
            incoming,
            outgoing,
            side,
            peer: None,
            is_baton: false,
            is_in_transaction: false,
        }
    }

    /// Queues a message.
    pub fn put(&mut self, tag: u8, write: impl FnOnce(&mut BytesMut)) {
        self.outgoing.put_u8(tag);
        let start = self.outgoing.len();
        self.outgoing.put_u32(0);
        write(&mut self.outgoing);
        let length = u32::try_from(self.outgoing.len() - start).unwrap_or(u32::MAX);
        self.outgoing[start..][..4].copy_from_slice(&length.to_be_bytes());
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.outgoing.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.outgoing))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.outgoing.advance(count),
            }
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.incoming.capacity() - self.incoming.len() < BUFFER_BYTES / 8 {
            self.incoming.reserve(BUFFER_BYTES);
        }
        // A server that has hung up may have said why, so reading comes first.
        match pin!(self.stream.read_buf(&mut self.incoming)).poll(cx)? {
            Poll::Ready(0) => Poll::Ready(Err(io::Error::other("it was closed"))),
            Poll::Ready(_) => {
                let _ = self.poll_send(cx);
                Poll::Ready(Ok(()))
            }
            Poll::Pending => ready!(self.poll_send(cx))
                .map_or_else(|it| Poll::Ready(Err(it)), |()| Poll::Pending),
        }
    }

    async fn wait(
        &mut self,
        poll: fn(&mut Self, &mut Context<'_>) -> Poll<io::Result<()>>,
    ) -> Result<()> {
        let (side, peer) = (self.side, self.peer.clone());
        let frozen = async {
            let Some((server, host)) = peer else { return std::future::pending().await };
            loop {
                tokio::time::sleep(SILENCE).await;
                if !Box::pin(server.answers(host)).await {
                    return io::Error::other("it does not answer");
                }
            }
        };
        let error = tokio::select! {
            biased;
            ending = poll_fn(|cx| poll(self, cx)) => match ending {
                Ok(()) => return Ok(()),
                Err(error) => error,
            },
            error = frozen => error,
        };
        Err(Failure::passing(format!("the connection to {side} is lost: {error}")))
    }

    pub async fn send(&mut self) -> Result<()> {
        self.wait(Self::poll_send).await
    }

    /// A message that has arrived already.
    pub fn at_hand(&mut self) -> Option<(u8, Bytes)> {
        let (&tag, rest) = self.incoming.split_first()?;
        let size = 1 + u32::from_be_bytes(*rest.first_chunk()?).max(4) as usize;
        (size <= self.incoming.len()).then(|| {
            self.incoming.advance(5);
            (tag, self.incoming.split_to(size - 5).freeze())
        })
    }

    /// Nothing is lost if this is dropped.
    pub async fn receive(&mut self) -> Result<(u8, Bytes)> {
        loop {
            match self.at_hand() {
                Some((b'S', setting)) if setting.starts_with(b"server_version\0") => {
                    self.is_baton = text(&setting).contains("Baton");
                }
                Some(message) => return Ok(message),
                None => self.wait(Self::poll_fill).await?,
            }
        }
    }

    /// From the body of an error.
    pub fn refusal(&self, body: &[u8]) -> Failure {
        refusal(body).during(format_args!("{} says", self.side))
    }

    pub async fn replies(&mut self) -> Result<Replies> {
        let mut replies = Replies::default();
        loop {
            match self.receive().await {
                Ok((b'Z', status)) => {
                    self.is_in_transaction = status != b"I"[..];
                    return Ok(replies);
                }
                // The server would wait for rows for ever.
                Ok((b'G', _)) => self.put(b'f', |out| out.put_slice(b"no rows are given\0")),
                Ok((b'E', body)) => replies.refusal = Some(self.refusal(&body)),
                Ok((b'D', body)) => replies.rows.push(row(body).unwrap_or_default()),
                Ok((b'C', tag)) => {
                    let tag = text(&tag);
                    let count = tag.trim_end_matches('\0').rsplit(' ').next();
                    replies.counts.push(count.and_then(|it| it.parse().ok()).unwrap_or(0));
                }
                Ok(_) => {}
                Err(lost) => return Err(replies.refusal.map_or(lost, Failure::passing)),
            }
        }
    }

    async fn successes(&mut self) -> Result<Replies> {
        let mut replies = self.replies().await?;
        replies.refusal.take().map_or(Ok(replies), Err)
    }

    fn put_query(&mut self, sql: &str) {
        self.put(b'Q', |out| out.extend([sql.as_bytes(), &[0]].concat()));
    }

    /// Runs statements, and returns the last one's count of rows.
    pub async fn run(&mut self, sql: &str) -> Result<u64> {
        self.put_query(sql);
        Ok(self.successes().await?.counts.pop().unwrap_or(0))
    }

    /// The rows of all the statements, in which a null is an empty string.
    pub async fn rows<const N: usize>(&mut self, sql: &str) -> Result<Vec<[String; N]>> {
        self.put_query(sql);
        self.received_rows().await
    }

    /// The same for the queued statements.
    pub async fn synced_rows<const N: usize>(&mut self) -> Result<Vec<[String; N]>> {
        self.put(b'S', |_| ());
        self.received_rows().await
    }

    async fn received_rows<const N: usize>(&mut self) -> Result<Vec<[String; N]>> {
        let rows = self.successes().await?.rows.into_iter().map(<[String; N]>::try_from);
        rows.collect::<std::result::Result<_, _>>()
            .or_else(|_| stop!("{} has answered with other columns than were asked for", self.side))
    }

    pub async fn one<const N: usize>(&mut self, sql: &str) -> Result<[String; N]> {
        match self.rows(sql).await?.pop() {
            Some(row) => Ok(row),
            None => stop!("{} has no row for {}", self.side, crate::sql::abridged(sql)),
        }
    }

    /// Queues a statement, whose parameters have the types that it casts them to.
    pub fn queue(&mut self, sql: &str, parameters: &[Parameter]) {
        self.put(b'P', |out| out.extend([&[0], sql.as_bytes(), &[0; 3]].concat()));
        self.put(b'B', |out| {
            let count = parameters.len().try_into().expect("no table is so wide");
            out.put_bytes(0, 2);
            out.put_u16(count);
            parameters.iter().for_each(|it| out.put_u16(matches!(it, Parameter::Binary(_)).into()));
            out.put_u16(count);
            for parameter in parameters {
                match parameter {
                    Parameter::Null => out.put_i32(-1),
                    Parameter::Text(bytes) | Parameter::Binary(bytes) => {
                        out.put_i32(bytes.len() as i32);
                        out.put_slice(bytes);
                    }
                }
            }
            out.put_u16(0);
        });
        self.put(b'E', |out| out.put_bytes(0, 5));
    }

    /// Runs the queued statements.
    pub async fn sync(&mut self) -> Result<Replies> {
        self.put(b'S', |_| ());
        self.replies().await
    }

    /// Runs a `COPY` or a `START_REPLICATION`, up to its data.
    pub async fn start_copy(&mut self, sql: &str) -> Result<()> {
        self.put_query(sql);
        loop {
            match self.receive().await? {
                (b'G' | b'H' | b'W', _) => return Ok(()),
                (b'E', body) => return Err(self.refused(&body).await),
                (b'Z', _) => stop!("{} has not started to copy", self.side),
                _ => {}
            }
        }
    }

    /// Waits until the server is ready again after this error.
    async fn refused(&mut self, body: &[u8]) -> Failure {
        let refusal = self.refusal(body);
        match self.replies().await {
            Ok(_) => refusal,
            Err(_) => Failure::passing(refusal),
        }
    }

    /// The next line of a `COPY TO`.
    pub async fn line(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.receive().await? {
                (b'd', line) => return Ok(Some(line)),
                (b'c', _) => return self.successes().await.map(|_| None),
                (b'E', body) => return Err(self.refused(&body).await),
                _ => {}
            }
        }
    }

    /// Ends a `COPY FROM`, and returns its count of rows.
    pub async fn end_copy(&mut self) -> Result<u64> {
        self.put(b'c', |_| ());
        Ok(self.successes().await?.counts.pop().unwrap_or(0))
    }
}

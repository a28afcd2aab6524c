//! A session that speaks the simple protocol as psql does, for statements that may be anything.
//!
//! The stock driver must know beforehand that a statement is a COPY, loses its connection if that
//! fails at once, and doesn't say whether a transaction is open.

use anyhow::{Context, bail, ensure};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::{ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::config::Host;
use tokio_postgres::{Config, NoTls};

use crate::client::{Answer, Success, place_in_file};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transaction {
    None,
    Open,
    Failed,
}

pub struct Terminal {
    socket: TcpStream,
    received: BytesMut,
    /// The payloads of notifications.
    heard: Vec<String>,
    pub transaction: Transaction,
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}

fn error(body: &ErrorResponseBody) -> Answer {
    let field = |kind| {
        let found = body.fields().find(|field| Ok(field.type_() == kind)).ok().flatten();
        found.map_or(String::new(), |field| text(field.value_bytes()))
    };
    let place = place_in_file(&field(b'W')).unwrap_or_default().into();
    Answer::Error { state: field(b'C'), place, message: field(b'M') }
}

impl Terminal {
    /// Connects to the first host of `server`, with the command-line `options` of a backend.
    pub async fn connect(server: &Config, options: &str) -> anyhow::Result<Terminal> {
        let ([Host::Tcp(host), ..], [port, ..]) = (server.get_hosts(), server.get_ports()) else {
            bail!("the URL must name a host and a port");
        };
        let socket = TcpStream::connect((&**host, *port)).await?.into_std()?;
        socket.set_nodelay(true)?;
        // The stock driver logs in, on its own handle to the socket.
        let handle = TcpStream::from_std(socket.try_clone()?)?;
        drop(server.clone().options(options).connect_raw(handle, NoTls).await?);
        let socket = TcpStream::from_std(socket)?;
        Ok(Terminal {
            socket,
            received: BytesMut::new(),
            heard: Vec::new(),
            transaction: Transaction::None,
        })
    }

    /// Runs SQL that has no reason to fail.
    pub async fn must(&mut self, sql: &str) -> anyhow::Result<()> {
        let answer = self.ask(sql, "").await?;
        ensure!(answer.is_success(), "{answer} from: {sql}");
        Ok(())
    }

    /// Ends the transaction, and takes all that has been sent to a channel on which it listens, as rows.
    pub async fn all_heard(&mut self, channel: &str) -> anyhow::Result<Answer> {
        const LAST: &str = "that is all";
        self.must(&format!("ROLLBACK; NOTIFY {channel}, '{LAST}'")).await?;
        let start = std::time::Instant::now();
        while self.heard.last().is_none_or(|payload| payload != LAST) {
            ensure!(start.elapsed().as_secs() < 60, "a notification never came");
            self.must("SELECT").await?;
        }
        let rows = Vec::from_iter(self.heard.drain(..).map(|payload| vec![Some(payload)]));
        Ok(Answer::Success(Success { count: rows.len() as u64, rows, ..Success::default() }))
    }

    /// `input` is the file for a `COPY ... FROM STDIN`. Fails only if the server gives no answer.
    pub async fn ask(&mut self, sql: &str, input: &str) -> anyhow::Result<Answer> {
        self.exchange(sql, input).await.with_context(|| format!("no answer to: {sql}"))
    }

    async fn exchange(&mut self, sql: &str, input: &str) -> anyhow::Result<Answer> {
        let (mut success, mut failure, mut out) = (Success::default(), None, BytesMut::new());
        frontend::query(sql, &mut out)?;
        loop {
            self.socket.write_all_buf(&mut out).await?;
            match Message::parse(&mut self.received)? {
                None => {
                    let is_open = self.socket.read_buf(&mut self.received).await? > 0;
                    ensure!(is_open, "the server closed the connection");
                }
                Some(Message::RowDescription(body)) => {
                    success.description = body.fields().map(|it| Ok(it.name().into())).collect()?;
                }
                Some(Message::DataRow(row)) => {
                    let fields = row.ranges().map(|at| Ok(at.map(|at| text(&row.buffer()[at]))));
                    success.rows.push(fields.collect()?);
                }
                Some(Message::CopyData(data)) => success.rows.push(vec![Some(text(data.data()))]),
                Some(Message::CopyInResponse(_)) => {
                    frontend::CopyData::new(input.as_bytes())?.write(&mut out);
                    frontend::copy_done(&mut out);
                }
                Some(Message::CommandComplete(done)) => {
                    let last_word = done.tag()?.rsplit(' ').next().unwrap_or_default();
                    success.count = last_word.parse().unwrap_or(0);
                }
                Some(Message::NotificationResponse(body)) => {
                    self.heard.push(body.message()?.into())
                }
                Some(Message::ErrorResponse(body)) => failure = Some(error(&body)),
                Some(Message::ReadyForQuery(ready)) => {
                    self.transaction = match ready.status() {
                        b'I' => Transaction::None,
                        b'T' => Transaction::Open,
                        _ => Transaction::Failed,
                    };
                    return Ok(failure.unwrap_or(Answer::Success(success)));
                }
                Some(_) => {}
            }
        }
    }
}

//! Just enough of a PostgreSQL client. The stock Rust driver ends every statement with a Sync, so
//! it cannot send a transaction as one pipeline, as pgbench does.

mod login;
mod tls;

use std::io;
use std::time::Duration;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub use login::Servers;

const INT8: u32 = 20;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{message} (SQLSTATE {code})")]
    Refused { code: String, message: String },
    #[error("the connection failed: {0}")]
    Lost(#[from] io::Error),
    #[error("{0}")]
    Unexpected(String),
}

impl Failure {
    pub fn has_code(&self, codes: &[&str]) -> bool {
        matches!(self, Self::Refused { code, .. } if codes.contains(&code.as_str()))
    }

    /// The transaction is aborted, and may be tried again on this connection.
    pub fn is_retryable(&self) -> bool {
        self.has_code(&["40001", "40P01"])
    }

    /// This server cannot serve now, but it or another may do so later.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Lost(_)) || self.has_code(&["57P01", "57P02", "57P03"])
    }

    pub fn is_passing(&self) -> bool {
        self.is_retryable() || self.is_outage()
    }

    fn from_response(response: &ErrorResponseBody) -> Self {
        let field = |kind: u8| {
            let found = response.fields().find(|field| Ok(field.type_() == kind)).ok().flatten();
            found.map_or(String::new(), |field| String::from_utf8_lossy(field.value_bytes()).into())
        };
        Self::Refused { code: field(b'C'), message: field(b'M') }
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// Messages are queued, and leave together when a reply is awaited.
pub struct Connection {
    stream: Box<dyn Stream>,
    outgoing: BytesMut,
    incoming: BytesMut,
    /// Whether the server waits for the end of a transaction block.
    pub in_block: bool,
}

/// A row in text form.
pub struct Row(DataRowBody);

impl Row {
    pub fn text(&self, column: usize) -> Option<&str> {
        let range = self.0.ranges().nth(column).ok()???;
        str::from_utf8(&self.0.buffer()[range]).ok()
    }

    /// A null counts as zero, which is what the sum of no rows should be.
    pub fn number(&self, column: usize) -> Result<i128, Failure> {
        let text = self.text(column).unwrap_or("0");
        text.parse().map_err(|_| Failure::Unexpected(format!("{text:?} is not a whole number")))
    }

    /// The first columns.
    pub fn numbers<const N: usize>(&self) -> Result<[i128; N], Failure> {
        let mut numbers = [0; N];
        for (column, number) in numbers.iter_mut().enumerate() {
            *number = self.number(column)?;
        }
        Ok(numbers)
    }
}

impl Connection {
    fn over(stream: Box<dyn Stream>) -> Self {
        Self { stream, outgoing: BytesMut::new(), incoming: BytesMut::new(), in_block: false }
    }

    /// Queues the preparation of a statement whose parameters are all bigints.
    pub fn prepare(&mut self, name: &str, sql: &str) {
        let numbers = (1..).take_while(|number| sql.contains(&format!("${number}")));
        let types = numbers.map(|_| INT8);
        frontend::parse(name, sql, types, &mut self.outgoing).expect("a plain statement");
    }

    pub fn execute(&mut self, name: &str, parameters: &[i64]) {
        let binary = |parameter: &i64, out: &mut BytesMut| {
            out.extend_from_slice(&parameter.to_be_bytes());
            Ok(IsNull::No)
        };
        let bound = frontend::bind("", name, [1], parameters, binary, [], &mut self.outgoing);
        assert!(bound.is_ok() && frontend::execute("", 0, &mut self.outgoing).is_ok());
    }

    pub fn sync(&mut self) {
        frontend::sync(&mut self.outgoing);
    }

    /// Reads the replies up to the next Sync, and returns how many rows they inserted or updated.
    pub async fn finish(
        &mut self,
        mut each_row: impl FnMut(Row) -> Result<(), Failure>,
    ) -> Result<u64, Failure> {
        let mut result: Result<u64, Failure> = Ok(0);
        loop {
            let message = match (self.receive().await, &result) {
                (Ok(message), _) => message,
                // The server said why it was about to close.
                (Err(_), Err(failure)) if !failure.is_retryable() => return result,
                (Err(lost), _) => return Err(lost.into()),
            };
            match message {
                Message::DataRow(row) => {
                    result = result.and_then(|n| each_row(Row(row)).map(|()| n))
                }
                Message::CommandComplete(done) => {
                    let count = done
                        .tag()?
                        .strip_prefix("UPDATE ")
                        .or(done.tag()?.strip_prefix("INSERT 0 "));
                    result = result.map(|n| n + count.and_then(|n| n.parse().ok()).unwrap_or(0));
                }
                Message::ErrorResponse(response) => result = Err(Failure::from_response(&response)),
                Message::ReadyForQuery(ready) => {
                    self.in_block = ready.status() != b'I';
                    return result;
                }
                _ => {}
            }
        }
    }

    /// Runs SQL with the simple protocol.
    pub async fn query(
        &mut self,
        sql: &str,
        each_row: impl FnMut(Row) -> Result<(), Failure>,
    ) -> Result<u64, Failure> {
        frontend::query(sql, &mut self.outgoing)?;
        self.finish(each_row).await
    }

    pub async fn run(&mut self, sql: &str) -> Result<u64, Failure> {
        self.query(sql, |_| Ok(())).await
    }

    pub async fn rows(&mut self, sql: &str) -> Result<Vec<Row>, Failure> {
        let mut rows = Vec::new();
        let keep = |row| {
            rows.push(row);
            Ok(())
        };
        self.query(sql, keep).await?;
        Ok(rows)
    }

    /// The last row of the result, which must have one.
    pub async fn row(&mut self, sql: &str) -> Result<Row, Failure> {
        let last = self.rows(sql).await?.pop();
        last.ok_or_else(|| Failure::Unexpected(format!("no row came from {sql}")))
    }

    /// Asks Baton for the final outcome of a transaction.
    pub async fn has_committed(&mut self, id: i128) -> Result<bool, Failure> {
        match self.row(&format!("SELECT baton_outcome('{id}'::xid8)")).await?.text(0) {
            Some("committed") => Ok(true),
            Some("aborted") => Ok(false),
            other => Err(Failure::Unexpected(format!("the outcome of {id} is {other:?}"))),
        }
    }

    /// Waits, and fails at once if the server ends the connection meanwhile.
    pub async fn idle(&mut self, duration: Duration) -> Result<(), Failure> {
        if duration.is_zero() {
            return Ok(());
        }
        tokio::time::timeout(duration, self.finish(|_| Ok(())))
            .await
            .map_or(Ok(()), |r| r.map(drop))
    }

    async fn receive(&mut self) -> io::Result<Message> {
        if !self.outgoing.is_empty() {
            self.stream.write_all_buf(&mut self.outgoing).await?;
            self.stream.flush().await?;
        }
        loop {
            if let Some(message) = Message::parse(&mut self.incoming)? {
                return Ok(message);
            }
            self.incoming.reserve(4096);
            if self.stream.read_buf(&mut self.incoming).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

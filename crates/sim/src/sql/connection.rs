//! A small PostgreSQL client over a simulated socket, with all values as text.

use std::collections::VecDeque;
use std::io::{self, ErrorKind::UnexpectedEof};
use std::net::SocketAddr;

use baton_host::TcpStream;
use baton_model::HashMap;
use baton_pgwire::scram_client::{Binding, Exchange, PLAIN, Password};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub const PASSWORD: &str = "simulated";

thread_local! {
    /// All of a run's connections share it, so that it is stretched only once.
    static KEPT_PASSWORD: Password = Password::new(PASSWORD.into());
}

/// A null is the empty string.
pub type Rows = Vec<Vec<String>>;

/// SQL, in which `$1` to `$9` stand for the parameters.
#[derive(Clone)]
pub struct Query {
    pub sql: String,
    pub parameters: Vec<String>,
}

impl Query {
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), parameters: Vec::new() }
    }

    pub fn bind(mut self, parameter: impl ToString) -> Self {
        self.parameters.push(parameter.to_string());
        self
    }

    fn inlined(&self) -> String {
        let parameters = (1..).zip(&self.parameters);
        parameters.fold(self.sql.clone(), |sql, (n, value)| {
            sql.replace(&format!("${n}"), &format!("'{value}'"))
        })
    }
}

impl std::fmt::Debug for Query {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.inlined())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    Refused {
        code: String,
        message: String,
    },
    /// The connection broke, or the client gave up on it.
    Lost,
}

impl Failure {
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Refused { code, .. } => Some(code),
            Self::Lost => None,
        }
    }

    /// Whether a session behind a proxy has lost its transaction with its node.
    pub fn is_loss_of_node(&self) -> bool {
        let Self::Refused { message, .. } = self else { return false };
        ["its node was lost", "lost with its node"].iter().any(|end| message.ends_with(end))
    }

    fn refused(body: &ErrorResponseBody) -> Self {
        let field = |kind| {
            let field = body.fields().find(|field| Ok(field.type_() == kind)).ok().flatten();
            field.map_or(String::new(), |field| String::from_utf8_lossy(field.value_bytes()).into())
        };
        Self::Refused { code: field(b'C'), message: field(b'M') }
    }
}

impl From<io::Error> for Failure {
    fn from(_: io::Error) -> Self {
        Self::Lost
    }
}

/// The replies to one batch, so far.
#[derive(Debug, Default)]
pub struct Replies {
    /// The rows and the tag of each query that completed.
    pub completed: Vec<(Rows, String)>,
    pub error: Option<Failure>,
    /// Whether any tag was `COMMIT`, even one behind the error.
    pub has_commit_tag: bool,
    /// The server has said that it is ready for more.
    pub finished: bool,
    /// The server has closed the connection in good order, and not by a reset.
    pub closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Simple,
    Prepared,
}

pub struct Connection {
    stream: TcpStream,
    pub protocol: Protocol,
    /// The process ID and the secret that a cancel must give.
    pub key: (i32, i32),
    input: BytesMut,
    /// The name of each statement that the server has parsed.
    prepared: HashMap<String, String>,
    /// The statements sent for parsing in this batch, last first.
    parsing: Vec<(String, String)>,
    names_made: u64,
    in_transaction: bool,
    /// How many `ReadyForQuery`s the last batch has yet to get.
    unanswered: u32,
    /// The payloads of those that have arrived.
    notifications: VecDeque<String>,
}

/// Sends a cancel, and waits for the server to close the connection.
pub async fn cancel(address: SocketAddr, (process, secret): (i32, i32)) -> io::Result<()> {
    let (mut stream, mut request) = (baton_host::connect(address).await?, BytesMut::new());
    frontend::cancel_request(process, secret, &mut request);
    stream.write_all(&request).await?;
    stream.read_buf(&mut request).await.map(drop)
}

impl Connection {
    pub async fn open(
        address: SocketAddr,
        protocol: Protocol,
        setting: Option<(&str, &str)>,
    ) -> Result<Self, Failure> {
        let mut connection = Self {
            stream: baton_host::connect(address).await?,
            protocol,
            key: (0, 0),
            input: BytesMut::new(),
            prepared: HashMap::default(),
            parsing: Vec::new(),
            names_made: 0,
            in_transaction: false,
            unanswered: 0,
            notifications: VecDeque::new(),
        };
        let mut output = BytesMut::new();
        let settings = [("user", "baton"), ("database", "baton"), ("deadlock_timeout", "20")];
        frontend::startup_message(settings.into_iter().chain(setting), &mut output)?;
        let mut scram = Exchange::new(Binding::None, format!("{:016x}", baton_host::random_u64()));
        loop {
            connection.stream.write_all_buf(&mut output).await?;
            match connection.next_message().await? {
                Message::AuthenticationSasl(_) => {
                    frontend::sasl_initial_response(
                        PLAIN,
                        scram.first_message().as_bytes(),
                        &mut output,
                    )?;
                }
                Message::AuthenticationSaslContinue(challenge) => {
                    let challenge = String::from_utf8_lossy(challenge.data());
                    let proof = KEPT_PASSWORD.with(|password| scram.prove(password, &challenge));
                    let proof = proof.expect("the challenge is complete");
                    frontend::sasl_response(proof.as_bytes(), &mut output)?;
                }
                Message::BackendKeyData(key) => {
                    connection.key = (key.process_id(), key.secret_key())
                }
                Message::ErrorResponse(body) => return Err(Failure::refused(&body)),
                Message::ReadyForQuery(_) => return Ok(connection),
                _ => {}
            }
        }
    }

    pub fn port(&self) -> u16 {
        self.stream.local_addr().port()
    }

    pub fn in_transaction(&self) -> bool {
        self.in_transaction
    }

    async fn next_message(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.input).expect("replies are well formed")
            {
                if let Message::NotificationResponse(body) = &message {
                    self.notifications.push_back(body.message()?.to_owned());
                }
                return Ok(message);
            }
            self.input.reserve(1024);
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(UnexpectedEof.into());
            }
        }
    }

    pub async fn next_notification(&mut self) -> io::Result<String> {
        loop {
            if let Some(payload) = self.notifications.pop_front() {
                return Ok(payload);
            }
            self.next_message().await?;
        }
    }

    /// The next `CopyData` of a stream.
    pub async fn next_data(&mut self) -> Result<bytes::Bytes, Failure> {
        loop {
            // The library doesn't know `CopyBothResponse`, which has eight bytes.
            while self.input.len() < 8 && self.input.first().is_none_or(|kind| *kind == b'W') {
                if self.stream.read_buf(&mut self.input).await? == 0 {
                    return Err(Failure::Lost);
                }
            }
            if self.input[0] == b'W' {
                bytes::Buf::advance(&mut self.input, 8);
                continue;
            }
            match self.next_message().await? {
                Message::CopyData(data) => return Ok(data.into_bytes()),
                Message::ErrorResponse(body) => return Err(Failure::refused(&body)),
                _ => {}
            }
        }
    }

    pub async fn send_data(&mut self, data: &[u8]) -> io::Result<()> {
        let mut output = BytesMut::new();
        frontend::CopyData::new(data)?.write(&mut output);
        self.stream.write_all(&output).await
    }

    /// Sends the queries in one write, as one pipeline or one string. A pipeline gets another `Sync`
    /// before the query at `split`.
    pub async fn send(&mut self, queries: &[&Query], split: Option<usize>) -> io::Result<()> {
        let mut output = BytesMut::new();
        self.parsing.clear();
        self.unanswered = 1;
        if self.protocol == Protocol::Simple {
            let texts: Vec<_> = queries.iter().map(|query| query.inlined()).collect();
            frontend::query(&texts.join("; "), &mut output)?;
        } else {
            for (at, query) in queries.iter().enumerate() {
                if split == Some(at) {
                    frontend::sync(&mut output);
                    self.unanswered += 1;
                }
                self.encode(query, &mut output)?;
            }
            frontend::sync(&mut output);
        }
        self.stream.write_all(&output).await
    }

    fn encode(&mut self, query: &Query, output: &mut BytesMut) -> io::Result<()> {
        let name = match self.prepared.get(&query.sql) {
            Some(name) => name.clone(),
            None => {
                self.names_made += 1;
                let name = format!("s{}", self.names_made);
                frontend::parse(&name, &query.sql, [], output)?;
                self.parsing.insert(0, (query.sql.clone(), name.clone()));
                name
            }
        };
        let as_text = |value: &String, output: &mut BytesMut| {
            output.extend_from_slice(value.as_bytes());
            Ok(IsNull::No)
        };
        let bound = frontend::bind("", &name, [], &query.parameters, as_text, [], output);
        assert!(bound.is_ok(), "parameters are small");
        frontend::execute("", 0, output)
    }

    /// Reads until the server is ready again. What has arrived stays in `replies` if this fails.
    pub async fn receive(&mut self, replies: &mut Replies) -> io::Result<()> {
        let mut rows = Rows::new();
        while !replies.finished {
            let note_end = |error: &io::Error| replies.closed = error.kind() == UnexpectedEof;
            match self.next_message().await.inspect_err(note_end)? {
                Message::ParseComplete => self.prepared.extend(self.parsing.pop()),
                Message::DataRow(row) => {
                    let text = |range| String::from_utf8_lossy(&row.buffer()[range]).into_owned();
                    rows.push(row.ranges().map(|at| Ok(text(at.unwrap_or(0..0)))).collect()?);
                }
                Message::CommandComplete(done) => {
                    replies.has_commit_tag |= done.tag()? == "COMMIT";
                    if replies.error.is_none() {
                        replies.completed.push((std::mem::take(&mut rows), done.tag()?.to_owned()));
                    }
                }
                Message::ErrorResponse(body) => {
                    self.parsing.clear();
                    replies.error.get_or_insert(Failure::refused(&body));
                }
                Message::ReadyForQuery(ready) => {
                    self.in_transaction = ready.status() != b'I';
                    self.unanswered -= 1;
                    replies.finished = self.unanswered == 0;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Runs one query, and returns its rows.
    pub async fn query(&mut self, query: &Query) -> Result<Rows, Failure> {
        let mut replies = Replies::default();
        self.send(&[query], None).await?;
        let received = self.receive(&mut replies).await;
        replies.error.map_or(received.map_err(Failure::from), Err)?;
        Ok(replies.completed.pop().map(|(rows, _)| rows).unwrap_or_default())
    }
}

//! A connection that reduces whatever a server says to a value that can be compared.

use std::error::Error;
use std::fmt;

use anyhow::Context;
use bytes::{Bytes, BytesMut};
use futures::{SinkExt, TryStreamExt};
use tokio_postgres::config::Host;
use tokio_postgres::types::{Format, FromSql, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};

use crate::generate::Statement;

type Failure = Box<dyn Error + Sync + Send>;

#[derive(clap::Args)]
pub struct Servers {
    /// The URL of a Baton cluster. Tests with several sessions use all of its hosts.
    #[arg(long)]
    pub baton: Config,
    /// The URL of a PostgreSQL 15 database with the C locale and UTF-8.
    #[arg(long)]
    pub postgres: Config,
}

/// The options of every comparison that is drawn at random.
#[derive(clap::Args)]
pub struct Trial {
    #[command(flatten)]
    pub servers: Servers,
    /// The seed, or the first of them.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl Trial {
    pub fn seeds(&self, count: u64) -> std::ops::Range<u64> {
        self.seed..self.seed + count
    }
}

/// One configuration for each host of `cluster`.
pub fn nodes(cluster: &Config) -> Vec<Config> {
    let node = |(host, port): (&Host, &u16)| {
        let mut node = Config::new();
        match host {
            Host::Tcp(name) => node.host(name),
            Host::Unix(path) => node.host_path(path),
        };
        node.port(*port).user(cluster.get_user().unwrap_or_default());
        node.password(cluster.get_password().unwrap_or_default());
        node.dbname(cluster.get_dbname().unwrap_or_default());
        node
    };
    match cluster.get_hosts() {
        [_] => vec![cluster.clone()],
        hosts => hosts.iter().zip(cluster.get_ports().iter().cycle()).map(node).collect(),
    }
}

/// A parameter in text form, for whatever type the server infers.
#[derive(Debug)]
pub struct Untyped<'a>(pub &'a str);

impl ToSql for Untyped<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Failure> {
        out.extend(self.0.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// A field of any type in binary form, made printable.
struct Binary(String);

impl FromSql<'_> for Binary {
    fn from_sql(ty: &Type, raw: &[u8]) -> Result<Self, Failure> {
        // An array's header has a flag for NULLs, which PostgreSQL may set when there are none,
        // and its element's OID, which for an enum is each server's own.
        let skipped = match ty.name() {
            "_mood" => 12,
            name if name.starts_with('_') => 8,
            _ => 0,
        };
        Ok(Binary(raw[skipped..].escape_ascii().to_string()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Success {
    /// The parameters' types, then the columns' names and types.
    pub description: Vec<String>,
    pub rows: Vec<Vec<Option<String>>>,
    /// How many rows were returned or changed.
    pub count: u64,
}

#[derive(Clone)]
pub enum Answer {
    Success(Success),
    Error { state: String, place: String, message: String },
}

/// The line and the column that an error's context names, without their text.
pub fn place_in_file(context: &str) -> Option<&str> {
    context.lines().find(|line| line.starts_with("COPY"))?.split(':').next()
}

impl PartialEq for Answer {
    /// Messages may differ.
    fn eq(&self, other: &Answer) -> bool {
        match (self, other) {
            (Answer::Success(a), Answer::Success(b)) => a == b,
            (
                Answer::Error { state: a, place: x, .. },
                Answer::Error { state: b, place: y, .. },
            ) => (a, x) == (b, y),
            _ => false,
        }
    }
}

impl Answer {
    pub fn state(&self) -> &str {
        match self {
            Answer::Success(_) => "success",
            Answer::Error { state, .. } => state,
        }
    }

    pub fn is_success(&self) -> bool {
        matches!(self, Answer::Success(_))
    }

    pub fn sorted(&self) -> Answer {
        let mut answer = self.clone();
        if let Answer::Success(success) = &mut answer {
            success.rows.sort();
        }
        answer
    }

    /// Shows the part of this answer that sets it apart from `other`.
    pub fn contrast(&self, other: &Answer) -> String {
        let (Answer::Success(own), Answer::Success(other)) = (self, other) else {
            return self.to_string();
        };
        if own.description != other.description {
            return own.description.join(", ");
        }
        let place = own.rows.iter().zip(&other.rows).take_while(|(a, b)| a == b).count();
        let fields = own.rows.get(place).into_iter().flatten();
        let fields: Vec<_> = fields.map(|field| field.as_deref().unwrap_or("NULL")).collect();
        format!("{self}; row {}: {}", place + 1, fields.join(" | "))
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Answer::Success(success) => write!(f, "{} rows", success.count),
            Answer::Error { state, place, message } => write!(f, "ERROR {state} {message} {place}"),
        }
    }
}

pub struct Connection(pub Client);

impl Connection {
    /// Connects, and looks for unqualified names in `schema`.
    pub async fn join(server: &Config, schema: &str) -> anyhow::Result<Connection> {
        let (client, connection) = server.connect(NoTls).await.context("connecting")?;
        tokio::spawn(connection);
        client.batch_execute(&format!("SET search_path = {schema}")).await?;
        Ok(Connection(client))
    }

    /// Like [`Connection::join`], and makes the schema anew.
    pub async fn open(server: &Config, schema: &str) -> anyhow::Result<Connection> {
        let connection = Connection::join(server, schema).await?;
        connection.empty(schema).await?;
        Ok(connection)
    }

    pub async fn empty(&self, schema: &str) -> anyhow::Result<()> {
        self.must(&format!("DROP SCHEMA IF EXISTS {schema} CASCADE")).await?;
        self.must(&format!("CREATE SCHEMA {schema}")).await.map(drop)
    }

    /// Runs SQL that has no reason to fail, and gives its rows.
    pub async fn must(&self, sql: &str) -> anyhow::Result<Vec<Vec<String>>> {
        let rows = self.simple(sql).await.with_context(|| sql.to_owned())?.rows.into_iter();
        Ok(rows.map(|row| row.into_iter().map(Option::unwrap_or_default).collect()).collect())
    }

    pub async fn close(self, schema: &str) -> anyhow::Result<()> {
        self.0.batch_execute("ROLLBACK").await?;
        Ok(self.0.batch_execute(&format!("DROP SCHEMA IF EXISTS {schema} CASCADE")).await?)
    }

    /// Uses the simple protocol, and so the text format.
    async fn simple(&self, sql: &str) -> Result<Success, tokio_postgres::Error> {
        let mut success = Success::default();
        for message in self.0.simple_query(sql).await? {
            match message {
                SimpleQueryMessage::Row(row) => {
                    success
                        .rows
                        .push((0..row.len()).map(|at| row.get(at).map(Into::into)).collect());
                }
                SimpleQueryMessage::CommandComplete(count) => success.count = count,
                _ => {}
            }
        }
        Ok(success)
    }

    /// Uses the extended protocol, with results in the binary format.
    async fn extended(
        &self,
        sql: &str,
        values: &[String],
    ) -> Result<Success, tokio_postgres::Error> {
        let prepared = self.0.prepare(sql).await?;
        let parameters = prepared.params().iter().map(|ty| ty.name().to_owned());
        let columns =
            prepared.columns().iter().map(|c| format!("{} {}", c.name(), c.type_().name()));
        let mut success =
            Success { description: parameters.chain(columns).collect(), ..Success::default() };
        let values = values.iter().map(|value| Untyped(value));
        let mut rows = std::pin::pin!(self.0.query_raw(&prepared, values).await?);
        while let Some(row) = rows.try_next().await? {
            let fields =
                (0..row.len()).map(|at| row.get::<_, Option<Binary>>(at).map(|field| field.0));
            success.rows.push(fields.collect());
        }
        success.count = rows.rows_affected().unwrap_or(0);
        Ok(success)
    }

    async fn copy_in(&self, sql: &str, input: &str) -> Result<Success, tokio_postgres::Error> {
        let mut sink = std::pin::pin!(self.0.copy_in(sql).await?);
        sink.send(Bytes::from(input.to_owned())).await?;
        Ok(Success { count: sink.finish().await?, ..Success::default() })
    }

    /// Gives one row, with the whole file.
    async fn copy_out(&self, sql: &str) -> Result<Success, tokio_postgres::Error> {
        let pieces: Vec<_> = self.0.copy_out(sql).await?.try_collect().await?;
        let file = pieces.concat().escape_ascii().to_string();
        Ok(Success { count: 1, rows: vec![vec![Some(file)]], ..Success::default() })
    }

    /// Fails only if the server gives no answer.
    pub async fn ask(&self, statement: &Statement) -> anyhow::Result<Answer> {
        let sql = &statement.sql;
        let outcome = match (&statement.parameters, &statement.input) {
            (Some(values), _) => self.extended(sql, values).await,
            (_, Some(input)) => self.copy_in(sql, input).await,
            _ if sql.starts_with("COPY (") => self.copy_out(sql).await,
            // Plans are each server's own.
            _ if sql.starts_with("EXPLAIN") => self.simple(sql).await.map(|_| Success::default()),
            _ => self.simple(sql).await,
        };
        match outcome {
            Ok(success) if statement.is_ordered => Ok(Answer::Success(success)),
            Ok(success) => Ok(Answer::Success(success).sorted()),
            Err(error) => match error.as_db_error() {
                Some(said) => Ok(Answer::Error {
                    state: said.code().code().into(),
                    place: said.where_().and_then(place_in_file).unwrap_or_default().into(),
                    message: said.message().into(),
                }),
                None => Err(error).with_context(|| format!("no answer to: {statement}")),
            },
        }
    }
}

//! Simulated nodes with SQL engines, and a client that shows each reply as a line of text.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use baton_cache::Cache;
use baton_host::Keepalive;
use baton_membership::{Life, Membership};
use baton_model::NodeId;
use baton_simhost::Machine;
use baton_sql::{
    Bind, CancelKey, Client, Config, Disconnected, Engine, Formats, Reply, Request, SpillConfig,
    SqlError, TransactionStatus,
};
use baton_storage::map::{ExtentSize, Map};
use baton_storage::{ServerConfig, Storage};
use baton_transactions::Database;
use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

pub struct Cluster(baton_testbed::Cluster);

type Lived = (Arc<Life>, Database);

#[derive(Clone)]
pub struct Node {
    pub machine: Machine,
    pub engine: Arc<Engine>,
    life: Arc<Mutex<Option<Lived>>>,
    storage: String,
    cache: baton_cache::Config,
}

impl Cluster {
    pub fn new() -> Self {
        Self(baton_testbed::Cluster::new(8192, baton_cache::Config::default()))
    }

    /// Its journal is in proportion to the nodes' appends, as a shipped one is.
    pub fn with_large_journal() -> Self {
        Self::with_large_journal_and(baton_cache::Config::default())
    }

    pub fn with_large_journal_and(cache: baton_cache::Config) -> Self {
        let adjust = |tiny| ServerConfig { segment_size: 4 << 20, ..tiny };
        Self(baton_testbed::Cluster::with_storage(8192, cache, adjust))
    }

    /// With its only block server. Its nodes cache 4 MiB.
    pub fn with_block_server() -> (Self, Machine) {
        Self::with_block_server_from(4)
    }

    /// The same, where the root keeps the blocks below this one.
    pub fn with_block_server_from(first: u64) -> (Self, Machine) {
        let first_map = Some(Arc::new(Map::new(1, 1, ExtentSize(first))));
        let cache = baton_cache::Config::tiny(8192, 512);
        let adjust = |tiny| ServerConfig { first_map, ..tiny };
        let cluster = baton_testbed::Cluster::with_storage(8192, cache, adjust);
        let server = Machine::new("blocks");
        baton_testbed::start_block_server(server, cluster.storage);
        (Self(cluster), server)
    }

    pub fn storage(&self) -> Machine {
        self.0.storage
    }

    /// Raises the level once the earlier release's nodes have left.
    pub async fn finalize(&self) {
        baton_host::sleep(std::time::Duration::from_secs(10)).await;
        let storage = Storage::connect(&self.0.storage_address(), &baton_testbed::secret()).await;
        baton_membership::finalize(&storage.unwrap()).await.unwrap();
    }

    /// A node that joins again whenever its life ends.
    pub async fn start_node(&self, id: u16) -> Node {
        self.start_node_with(id, baton_transactions::Config::default()).await
    }

    pub async fn start_node_with(&self, id: u16, config: baton_transactions::Config) -> Node {
        self.start(id, config, SpillConfig::default()).await
    }

    pub async fn start_node_spilling(&self, id: u16, spill: SpillConfig) -> Node {
        self.start(id, baton_transactions::Config::default(), spill).await
    }

    async fn start(&self, id: u16, config: baton_transactions::Config, spill: SpillConfig) -> Node {
        let (machine, storage) = (Machine::new(&format!("node {id}")), self.0.storage_address());
        machine.start(2, pending());
        let cache = self.0.config.clone();
        let node = machine.call(async move {
            let engine = Engine::new(Config { node: NodeId(id), first_password: None, spill });
            let node =
                Node { machine, engine, life: Arc::default(), storage: storage.clone(), cache };
            let peer = machine.address(7000).to_string();
            let membership = baton_testbed::membership(id, &storage, &peer).await;
            let mut life = node.live(&membership, &config).await;
            let again = node.clone();
            baton_host::spawn(async move {
                loop {
                    life.ended().await;
                    life = again.live(&membership, &config).await;
                }
            });
            node
        });
        node.await.expect("the node starts")
    }
}

impl Node {
    async fn live(
        &self,
        membership: &Membership,
        config: &baton_transactions::Config,
    ) -> Arc<Life> {
        let life = membership.join().await;
        let cache = Cache::start(&life, self.cache.clone());
        let database = Database::start(&life, &cache, config.clone());
        let attached = self.engine.attach(&life, &cache, &database);
        life.start();
        *self.life.lock() = Some((life.clone(), database.clone()));
        if database.open().await.is_ok()
            && let Err(error) = attached.serve().await
        {
            assert!(life.is_ended(), "the catalog did not open: {error:?}");
        }
        life
    }

    pub fn life(&self) -> Arc<Life> {
        self.life.lock().clone().expect("the node has a life").0
    }

    pub async fn end_life(&self) {
        let life = self.life();
        self.machine.call(async move { life.end("a test ended it") }).await;
    }

    /// Those of its present life.
    pub fn statistics(&self) -> baton_transactions::Statistics {
        self.life.lock().as_ref().expect("the node has a life").1.statistics()
    }

    /// How many errands its present life has sent.
    pub fn errands(&self) -> u64 {
        self.statistics().errands
    }

    /// How many timestamps its present life has asked for.
    pub fn ticks(&self) -> u64 {
        self.statistics().ticks
    }

    /// How many leaves all trees have.
    pub async fn leaves(&self) -> u64 {
        let (_, database) = self.life.lock().clone().expect("the node has a life");
        let check = async move { database.forest().check().await.unwrap().leaves };
        self.machine.call(check).await.unwrap()
    }

    /// Whether the text is in any of the stored blocks and logs, which are what a backup copies.
    pub async fn storage_holds(&self, text: &'static str) -> bool {
        let address = self.storage.clone();
        let search = async move { baton_testbed::storage_holds(&address, text).await };
        self.machine.call(search).await.unwrap()
    }

    pub async fn await_upgrade(&self) {
        while self.engine.tables_to_upgrade() > 0 {
            baton_host::sleep(std::time::Duration::from_millis(10)).await;
        }
    }

    pub async fn decoy_key(&self, first: &'static str) -> String {
        let engine = self.engine.clone();
        self.machine.call(async move { engine.decoy_key(first).await.unwrap() }).await.unwrap()
    }

    pub async fn check_indexes(&self) -> Vec<String> {
        let engine = self.engine.clone();
        self.machine
            .call(async move { baton_sql::check_indexes(&engine).await.unwrap() })
            .await
            .unwrap()
    }

    pub async fn connect(&self) -> Connection {
        self.connect_with(&[("user", "baton")]).await.expect("the superuser connects")
    }

    pub async fn connect_to(&self, database: &str) -> Connection {
        self.connect_with(&[("user", "baton"), ("database", database)]).await.expect(database)
    }

    pub async fn connect_with(&self, parameters: &[(&str, &str)]) -> Result<Connection, SqlError> {
        let mut parameters: Vec<_> =
            parameters.iter().map(|(name, value)| (name.to_string(), value.to_string())).collect();
        let (_, user) = parameters.extract_if(.., |(name, _)| name == "user").last().unwrap();
        let ((requests, incoming), (outgoing, mut replies)) =
            (unbounded_channel(), unbounded_channel());
        let engine = self.engine.clone();
        let keepalive = Arc::<Mutex<_>>::default();
        let constraint = Arc::<Mutex<_>>::default();
        let window = Arc::<Window>::default();
        let given = (keepalive.clone(), constraint.clone(), window.clone());
        let connected = self.machine.call(async move {
            let session = engine.connect(&user, None, None, &parameters).await?;
            let ((keepalive, constraint, window), buffer) = (given, Vec::new());
            let mut client = Pipe {
                incoming,
                outgoing,
                buffer,
                is_streaming: false,
                keepalive,
                constraint,
                window,
            };
            baton_host::spawn(async move { session.serve(&mut client).await });
            Ok::<_, baton_values::SqlError>(())
        });
        connected.await.expect("the node is running")?;
        let key = replies.recv().await.expect("a session starts with its key");
        let (pid, secret) = key.split_once(' ').unwrap();
        let key = CancelKey { pid: pid.parse().unwrap(), secret: secret.parse().unwrap() };
        let mut connection = Connection { key, keepalive, constraint, window, requests, replies };
        connection.until_ready().await;
        Ok(connection)
    }
}

/// Whether the client has stopped reading, and the session that waits for it to go on.
#[derive(Default)]
struct Window {
    is_shut: AtomicBool,
    writer: AtomicWaker,
}

/// The session's end of a connection.
struct Pipe {
    incoming: UnboundedReceiver<Vec<Request>>,
    outgoing: UnboundedSender<String>,
    buffer: Vec<String>,
    is_streaming: bool,
    keepalive: Arc<Mutex<Option<Keepalive>>>,
    constraint: Arc<Mutex<Option<String>>>,
    window: Arc<Window>,
}

impl Client for Pipe {
    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        into: &mut baton_sql::Requests,
    ) -> Poll<Result<(), Disconnected>> {
        self.incoming
            .poll_recv(cx)
            .map(|batch| batch.map(|batch| into.extend(batch)).ok_or(Disconnected))
    }

    fn reply(&mut self, reply: Reply<'_>) {
        if let Reply::Error(error) = &reply {
            self.constraint.lock().clone_from(&error.constraint);
        }
        self.is_streaming |= matches!(reply, Reply::CopyBoth);
        self.buffer.push(match reply {
            Reply::CopyData(frame) if self.is_streaming => {
                frame.iter().map(|&it| it as char).collect()
            }
            _ => spell(reply),
        });
    }

    /// Each reply counts as 64 bytes.
    fn buffered(&self) -> usize {
        self.buffer.len() * 64
    }

    fn retract(&mut self, size: usize) {
        self.buffer.truncate(size / 64);
    }

    fn set_keepalive(&mut self, keepalive: Keepalive) {
        *self.keepalive.lock() = Some(keepalive);
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        if self.window.is_shut.load(Ordering::Relaxed) {
            self.window.writer.register(cx.waker());
            return Poll::Pending;
        }
        Poll::Ready(
            self.buffer
                .drain(..)
                .try_for_each(|line| self.outgoing.send(line))
                .or(Err(Disconnected)),
        )
    }
}

/// Rows, tags and errors read as psql prints them. The rest are in angle brackets.
fn spell(reply: Reply<'_>) -> String {
    match reply {
        Reply::DataRow(mut body) => {
            body = &body[2..];
            let mut values = Vec::new();
            while let Some(length) = body.split_off(..4) {
                let length = usize::try_from(i32::from_be_bytes(length.try_into().unwrap()));
                let value = length.map_or(&b"NULL"[..], |length| body.split_off(..length).unwrap());
                values.push(String::from_utf8_lossy(value));
            }
            values.join("|")
        }
        Reply::CommandComplete(tag) => tag.to_owned(),
        Reply::CopyData(data) => {
            data.strip_suffix(b"\n").unwrap_or(data).iter().map(|&byte| byte as char).collect()
        }
        Reply::Error(error) => {
            let context = error.context.as_ref().filter(|it| it.starts_with("COPY"));
            format!(
                "ERROR:  {}{}",
                error.state,
                context.map_or(String::new(), |it| format!(" <{it}>"))
            )
        }
        Reply::Fatal(error) => format!("FATAL:  {}", error.state),
        Reply::Notice { severity, notice } => format!("{severity}:  {}", notice.state),
        Reply::RowDescription(fields) => {
            let fields: Vec<_> =
                fields.iter().map(|it| format!("{}:{}", it.name, it.type_oid)).collect();
            format!("<columns {}>", fields.join(" "))
        }
        Reply::Notification { sender, channel, payload } => {
            format!("{channel}({payload}) from {sender}")
        }
        Reply::BackendKey(key) => format!("{} {}", key.pid, key.secret),
        Reply::ParameterDescription(oids) => format!("<parameters {oids:?}>"),
        Reply::ParameterStatus { name, value } => format!("<{name}={value}>"),
        Reply::ReadyForQuery(TransactionStatus::Idle) => "<ready>".into(),
        Reply::ReadyForQuery(TransactionStatus::InTransaction) => "<ready in block>".into(),
        Reply::ReadyForQuery(TransactionStatus::Failed) => "<ready failed>".into(),
        other => format!("<{other:?}>"),
    }
}

pub struct Connection {
    pub key: CancelKey,
    /// What the session last asked of its socket.
    pub keepalive: Arc<Mutex<Option<Keepalive>>>,
    /// The one that the last error named.
    pub constraint: Arc<Mutex<Option<String>>>,
    window: Arc<Window>,
    requests: UnboundedSender<Vec<Request>>,
    replies: UnboundedReceiver<String>,
}

impl Connection {
    /// The requests arrive together.
    pub fn send(&self, requests: impl IntoIterator<Item = Request>) {
        let _ = self.requests.send(requests.into_iter().collect());
    }

    pub fn set_reading(&self, reads: bool) {
        self.window.is_shut.store(!reads, Ordering::Relaxed);
        self.window.writer.wake();
    }

    /// Every reply up to `ReadyForQuery`, or `<closed>`.
    pub async fn until_ready(&mut self) -> Vec<String> {
        let mut lines = Vec::<String>::new();
        while lines.last().is_none_or(|line| !line.starts_with("<ready") && line != "<closed>") {
            lines.push(self.next_reply().await);
        }
        lines
    }

    pub async fn next_reply(&mut self) -> String {
        self.replies.recv().await.unwrap_or("<closed>".into())
    }

    pub async fn exchange(&mut self, requests: impl IntoIterator<Item = Request>) -> Vec<String> {
        self.send(requests);
        self.until_ready().await
    }

    /// The rows, tags and errors of an exchange, joined by commas.
    pub async fn answer(&mut self) -> String {
        let lines = self.until_ready().await.into_iter();
        lines
            .filter(|line| !line.starts_with('<') || line == "<closed>")
            .collect::<Vec<_>>()
            .join(", ")
    }

    pub async fn ask(&mut self, sql: &str) -> String {
        self.send([query(sql)]);
        self.answer().await
    }

    /// Runs statements that must succeed.
    pub async fn run(&mut self, sql: &str) {
        let answer = self.ask(sql).await;
        assert!(
            !["ERROR", "FATAL", "<closed>"].iter().any(|it| answer.contains(it)),
            "{sql}: {answer}"
        );
    }

    /// Sends a query, and checks that it gets no answer for a while.
    pub async fn start_waiting(&mut self, sql: &str) {
        self.send([query(sql)]);
        baton_host::sleep(std::time::Duration::from_millis(300)).await;
        assert!(self.replies.is_empty(), "{sql} did not wait: {}", self.answer().await);
    }
}

pub fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

pub fn query(sql: &str) -> Request {
    Request::Query(bytes(sql))
}

pub fn parse(name: &str, sql: &str) -> Request {
    Request::Parse { statement: bytes(name), sql: bytes(sql), param_types: Vec::new() }
}

pub fn bind(portal: &str, statement: &str, params: &[&str]) -> Request {
    Request::Bind(Bind {
        portal: bytes(portal),
        statement: bytes(statement),
        param_formats: Formats::new(),
        params: params.iter().map(|param| Some(bytes(param))).collect(),
        result_formats: Formats::new(),
    })
}

pub fn execute(portal: &str, max_rows: u32) -> Request {
    Request::Execute { portal: bytes(portal), max_rows }
}

/// Parse, Bind and Execute of each statement, then one Sync.
pub fn pipeline(statements: &[&str]) -> Vec<Request> {
    let each =
        statements.iter().flat_map(|sql| [parse("", sql), bind("", "", &[]), execute("", 0)]);
    each.chain([Request::Sync]).collect()
}

/// Unlike `Node::errands`, this leaves out those that their origin had to run itself after all.
pub fn errands_committed() -> u64 {
    baton_simhost::times_reached("errand: it commits")
}

/// Has the sessions take turns at `requests` until the leaves that those write have a home.
pub async fn make_hot(sessions: &mut [Connection], requests: impl Fn() -> Vec<Request>) {
    for turn in 0..200 {
        sessions[turn % sessions.len()].exchange(requests()).await;
    }
    baton_host::sleep(3 * baton_transactions::Config::default().placement_period).await;
}

/// Runs a test with one session of a one-node cluster.
pub fn with_session(test: impl AsyncFnOnce(&mut Connection) + 'static) {
    with_memory(SpillConfig::default().memory_bytes, test);
}

/// The same, where statements have only so much memory before they spill.
pub fn with_memory<T: 'static>(
    memory_bytes: usize,
    test: impl AsyncFnOnce(&mut Connection) -> T + 'static,
) -> T {
    baton_simhost::run(1, async move {
        let spill = SpillConfig { memory_bytes, ..SpillConfig::default() };
        test(&mut Cluster::new().start_node_spilling(1, spill).await.connect().await).await
    })
}

/// Runs a simulation, with a planted bug if one is named.
pub fn with_bug<T: 'static>(bug: Option<&str>, test: impl Future<Output = T> + 'static) -> T {
    let planted = bug.map(str::to_owned);
    baton_simhost::run_with(
        baton_simhost::Config { planted, ..baton_simhost::Config::new(1) },
        test,
    )
    .output
}

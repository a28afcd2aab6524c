//! Three whole nodes and a proxy, each on a simulated machine.

use std::panic::catch_unwind;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_continuity::{CREDIT_BYTES, Frame};
use baton_host::{listen, sleep, timeout};
use baton_model::NodeId;
use baton_node::{AuditEntry, AuditLog};
use baton_proxy::{Config, Proxy, Trust};
use baton_simhost::Machine;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::sync::Notify;

use crate::PASSWORD;
use crate::raw::{Raw, query};

const SEEDS: u64 = 3;
const SQL: u16 = 5432;
const HTTP: u16 = 8432;
pub const HOLD_MS: u64 = 30_000;
pub const MEMORY: usize = 2 << 20;

pub struct Stage {
    pub cluster: baton_testbed::Cluster,
    pub nodes: [Process; 3],
    pub proxy: Process,
    /// The entries of all nodes' audit logs, as `Debug` spells them.
    pub audit: Arc<Mutex<Vec<String>>>,
    /// All nodes have these.
    pub login_rules: baton_pgwire::LoginRules,
}

pub struct Process {
    pub machine: Machine,
    stop: Rc<Notify>,
}

pub fn tell(story: impl AsyncFn(&Stage) + Copy + 'static) {
    (0..SEEDS).for_each(|seed| tell_once(seed, None, story));
}

/// Tells the story, and requires that its first seed fails with each of these planted bugs.
pub fn tell_against(
    bugs: &[&str],
    story: impl AsyncFn(&Stage) + Copy + std::panic::UnwindSafe + 'static,
) {
    tell_against_on(0, bugs, story);
}

/// The same, where it is `seed` that must fail.
pub fn tell_against_on(
    seed: u64,
    bugs: &[&str],
    story: impl AsyncFn(&Stage) + Copy + std::panic::UnwindSafe + 'static,
) {
    tell(story);
    for &bug in bugs {
        let told = catch_unwind(move || tell_once(seed, Some(bug), story));
        assert!(told.is_err(), "{bug} went unnoticed");
    }
}

pub fn tell_once(seed: u64, bug: Option<&str>, story: impl AsyncFn(&Stage) + 'static) {
    tell_in_release(0, seed, bug, story);
}

/// As in a rolling upgrade, before `baton finalize`.
pub fn tell_at_the_level_before(story: impl AsyncFn(&Stage) + 'static) {
    tell_in_release(-1, 0, None, story);
}

pub fn tell_at_the_second_level(story: impl AsyncFn(&Stage) + 'static) {
    tell_in_release(-2, 0, None, story);
}

pub fn tell_at_the_first_level(story: impl AsyncFn(&Stage) + 'static) {
    tell_in_release(-3, 0, None, story);
}

pub fn tell_in_release(
    ahead: i32,
    seed: u64,
    bug: Option<&str>,
    story: impl AsyncFn(&Stage) + 'static,
) {
    let host = baton_simhost::Config::new(seed);
    baton_simhost::run_with(
        baton_simhost::Config { planted: bug.map(Into::into), ..host },
        async move {
            Machine::current().set_releases_ahead(ahead);
            let stage = Stage {
                cluster: baton_testbed::Cluster::new(8192, Default::default()),
                nodes: ["node1", "node2", "node3"].map(Process::new),
                proxy: Process::new("proxy"),
                audit: Arc::default(),
                login_rules: Default::default(),
            };
            (0..3).for_each(|node| stage.start_node(node));
            stage.start_proxy();
            millis(3000).await;
            let table = "CREATE TABLE paid (invoice int, memo text)";
            assert_eq!(stage.direct().await.say(table).await, "C Z(I)");
            timeout(Duration::from_secs(900), story(&stage)).await.expect("the story is stuck");
        },
    );
}

pub async fn millis(count: u64) {
    sleep(Duration::from_millis(count)).await;
}

pub async fn within<T>(millis: u64, work: impl Future<Output = T>) -> T {
    timeout(Duration::from_millis(millis), work).await.expect("it is in time")
}

/// Whether a write has nothing but frames of credit and answers to pings. The first may be the rest of one,
/// if an earlier write was cut short, but then it is shorter than any frame of data.
fn is_free_of_data(bytes: &[u8]) -> bool {
    const LONGEST_REST: usize = 12;
    let is_whole = |mut rest: &[u8]| {
        while let [b'!', 0, 0, 0, length @ 4..=u8::MAX, after @ ..] = rest
            && let Some((body, next)) = after.split_at_checked(usize::from(*length) - 4)
            && let Some(Frame::Credit { .. } | Frame::Pong) = baton_continuity::decode(body)
        {
            rest = next;
        }
        rest.is_empty()
    };
    (0..=LONGEST_REST.min(bytes.len())).any(|start| is_whole(&bytes[start..]))
}

impl Process {
    fn new(name: &str) -> Self {
        Self { machine: Machine::new(name), stop: Rc::default() }
    }

    /// Sends it `SIGTERM`, and gives a future for its exit.
    pub fn stop(&self) -> impl Future<Output = ()> {
        self.stop.notify_waiters();
        async {
            while self.machine.is_running() {
                millis(5).await;
            }
        }
    }
}

impl Stage {
    pub fn start_node(&self, node: usize) {
        let (machine, stop) = (self.nodes[node].machine, self.nodes[node].stop.clone());
        let (id, peer) = (NodeId(node as u16 + 1), machine.address(7432).to_string());
        let (storage, secret) = (self.cluster.storage_address(), baton_testbed::secret());
        let mut config = baton_node::Config::new(baton_membership::Config {
            sql: machine.address(SQL).to_string(),
            buckets: baton_testbed::BUCKETS,
            ..baton_membership::Config::new(id, &storage, &peer, secret)
        });
        config.first_password = Some(PASSWORD.into());
        config.clients.rules = self.login_rules.clone();
        let audit = self.audit.clone();
        let write = move |entry: &AuditEntry<'_>| audit.lock().push(format!("{entry:?}"));
        config.audit_log = Some(AuditLog(Arc::new(write)));
        machine.start(2, async move {
            let node = baton_node::Node::start(config).await.unwrap();
            stop.notified().await;
            node.leave().await;
        });
    }

    pub fn start_proxy(&self) {
        self.start_proxy_with(MEMORY);
    }

    pub fn start_proxy_with(&self, memory_bytes: usize) {
        self.start_proxy_as(|config| Config { memory_bytes, ..config });
    }

    /// Replaces the proxy with one that never gathers all sessions.
    pub async fn spread_sessions(&self) {
        self.proxy.stop().await;
        self.start_proxy_as(|config| Config { spreads_sessions: true, ..config });
        millis(1000).await;
    }

    /// It is told of only the first node.
    pub fn start_proxy_as(&self, adjust: impl FnOnce(Config) -> Config) {
        let (machine, stop) = (self.proxy.machine, self.proxy.stop.clone());
        let config = adjust(Config {
            nodes: vec![format!("node1:{SQL}")],
            trust: Trust::in_the_network(),
            clients: Default::default(),
            hold_time: Duration::from_millis(HOLD_MS),
            memory_bytes: MEMORY,
            files: 65_536,
            spreads_sessions: false,
        });
        machine.start(2, async move {
            let [clients, http] = [SQL, HTTP].map(|port| listen(machine.address(port)).unwrap());
            let proxy = Proxy::start(clients, Some(http), config);
            stop.notified().await;
            proxy.stop(Duration::from_secs(2)).await;
        });
    }

    /// A connection to the proxy that has sent nothing.
    pub async fn call(&self) -> Raw {
        Raw::connect(self.proxy.machine.address(SQL)).await
    }

    pub async fn call_node(&self, node: usize) -> Raw {
        Raw::connect(self.nodes[node].machine.address(SQL)).await
    }

    pub async fn client(&self) -> Raw {
        Raw::session(self.proxy.machine.address(SQL)).await
    }

    /// A session that bypasses the proxy.
    pub async fn direct(&self) -> Raw {
        let mut machines = self.nodes.iter().map(|node| node.machine);
        let machine = machines.find(|it| it.is_running() && !it.is_paused()).unwrap();
        Raw::session(machine.address(SQL)).await
    }

    pub async fn direct_to(&self, node: usize) -> Raw {
        Raw::session(self.nodes[node].machine.address(SQL)).await
    }

    pub async fn node_of(&self, client: &mut Raw) -> Machine {
        self.nodes[client.node().await].machine
    }

    /// Lets the client's node work on `requests`, and kills it before any reply has reached the proxy.
    pub async fn lose_replies(&self, client: &mut Raw, requests: &[u8]) {
        let node = self.node_of(client).await;
        self.lose(node, node.link_to(self.proxy.machine), client, requests).await;
    }

    /// Kills the client's node while `requests` are on their way to it.
    pub async fn lose_requests(&self, client: &mut Raw, requests: &[u8]) {
        let node = self.node_of(client).await;
        self.lose(node, self.proxy.machine.link_to(node), client, requests).await;
    }

    pub async fn lose(
        &self,
        node: Machine,
        link: baton_simhost::Link,
        client: &mut Raw,
        bytes: &[u8],
    ) {
        // Long requests arrive only as a trunk's credit comes back, so that alone gets through.
        match link.from == node && bytes.len() > CREDIT_BYTES / 2 {
            true => link.hold_writes_that(|bytes| !is_free_of_data(bytes)),
            false => link.hold(),
        }
        let kill = async {
            millis(100).await;
            link.reset_connections();
            node.kill();
            link.heal();
        };
        futures::join!(client.send(bytes), kill);
    }

    pub async fn invoices(&self) -> String {
        let all = "SELECT coalesce(string_agg(invoice::text, ',' ORDER BY invoice), '') FROM paid";
        self.direct().await.value(all).await
    }

    pub async fn get(&self, path: &str) -> String {
        let (mut caller, mut page) =
            (Raw::connect(self.proxy.machine.address(HTTP)).await, String::new());
        caller.send(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await;
        caller.0.read_to_string(&mut page).await.unwrap();
        page
    }

    pub async fn metric(&self, name: &str) -> usize {
        let (page, name) = (self.get("/metrics").await, format!("baton_proxy_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
    }
}

impl Raw {
    pub async fn say(&mut self, sql: &str) -> String {
        self.ask(&query(sql)).await
    }

    pub async fn value(&mut self, sql: &str) -> String {
        let replies = self.say(sql).await;
        let value = replies.strip_prefix("T D(").and_then(|rest| rest.rsplit_once(") C Z("));
        value.unwrap_or_else(|| panic!("{sql}: {replies}")).0.into()
    }

    pub async fn node(&mut self) -> usize {
        self.value("SELECT baton_node_id()").await.parse::<usize>().unwrap() - 1
    }

    /// Reads to the end of the connection, and says whether that is a reset.
    pub async fn is_reset(&mut self) -> bool {
        self.0.read_to_end(&mut Vec::new()).await.is_err()
    }
}

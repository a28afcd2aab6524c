//! A cluster with a bank on it, and the checks that every scenario ends with.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_bench::{LocalCluster, Process};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::bank::{Bank, Client, Habits};
use crate::checks;
use crate::history::{History, Outcome, Write};

/// The promise: after a crash, no client of a survivor waits longer.
pub const LONGEST_STALL: Duration = Duration::from_secs(5);
/// Whatever has not happened by then is stuck.
const STUCK: Duration = Duration::from_secs(60);

/// Works without a rest, and waits for its own node however long that takes.
const LOYAL: Habits = Habits { rest: Duration::ZERO, patience: STUCK, roams: false };
/// Sends requests to a node that has been frozen or cut off for a while.
const SLEEPY: Habits = Habits { rest: Duration::from_secs(1), ..LOYAL };
/// Gives up on a silent node, and asks another about its commit while the first may yet wake.
const HASTY: Habits =
    Habits { rest: Duration::from_millis(2), patience: Duration::from_millis(700), roams: true };

/// Clusters that shared the cores would stall each other.
pub static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

pub struct Stage {
    pub cluster: LocalCluster,
    pub bank: Arc<Bank>,
    clients: JoinSet<()>,
}

/// Runs `scenario` on a new cluster under load, and then checks the history.
pub fn play(nodes: usize, groups: i64, scenario: impl AsyncFnOnce(&mut Stage)) {
    play_on(1, nodes, groups, scenario);
}

/// Like [`play`], with this many storage servers.
pub fn play_on(servers: usize, nodes: usize, groups: i64, scenario: impl AsyncFnOnce(&mut Stage)) {
    let _turn = ONE_AT_A_TIME.lock();
    baton_bench::allow_many_connections();
    let folder = tempfile::Builder::new().prefix("baton-faults-").tempdir().unwrap().keep();
    println!("the logs are in {}", folder.display());

    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(nodes.div_ceil(3)).enable_all().build().unwrap().block_on(async {
        let arguments = ["--threads", "2", "--cache", "16MiB"].map(str::to_owned).to_vec();
        let program = Path::new(env!("CARGO_BIN_EXE_baton"));
        let cluster =
            LocalCluster::start(program, &folder, servers, nodes, arguments).await.unwrap();
        let bank = Arc::new(Bank::open(&cluster.url(0..nodes), groups).await);
        let mut stage = Stage { cluster, bank, clients: JoinSet::new() };
        for habits in [LOYAL, LOYAL, SLEEPY, SLEEPY, HASTY, HASTY, HASTY] {
            stage.add_clients(0..nodes, habits).await;
        }
        stage.commits_on(0..nodes).await;
        scenario(&mut stage).await;
        stage.finish().await;
    });
    std::fs::remove_dir_all(folder).unwrap();
}

impl Stage {
    pub fn now(&self) -> Duration {
        self.bank.now()
    }

    pub fn history(&self) -> History {
        self.bank.history.lock().clone()
    }

    /// Adds a client on each of `nodes`, and returns their IDs.
    pub async fn add_clients(
        &mut self,
        nodes: impl IntoIterator<Item = usize>,
        habits: Habits,
    ) -> Range<usize> {
        let first = self.clients.len();
        let connect = |node| {
            let bank = self.bank.clone();
            async move { (node, bank.servers.connect(node).await.unwrap()) }
        };
        let clients: Vec<_> = stream::iter(nodes).map(connect).buffer_unordered(64).collect().await;
        for (node, server) in clients {
            let (id, bank) = (self.clients.len(), self.bank.clone());
            self.clients.spawn(Client { id, bank, habits, node, server }.run());
        }
        first..self.clients.len()
    }

    pub async fn until(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + STUCK;
        while !is_done(self) {
            self.cluster.check_running().unwrap();
            let forbidden = self.bank.history.lock().forbidden.first().cloned();
            assert_eq!(forbidden, None, "an error that no fault may cause");
            assert!(Instant::now() < deadline, "stuck before {what}");
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// The transactions that `node` itself acknowledged, of those that began after `since`.
    pub fn acknowledged(&self, node: usize, since: Duration) -> Vec<Write> {
        let history = self.bank.history.lock();
        let counts = |write: &&Write| {
            (write.node, write.outcome, write.was_looked_up) == (node, Outcome::Committed, false)
                && write.began > since
        };
        history.writes.iter().filter(counts).cloned().collect()
    }

    /// Waits until each of `nodes` has acknowledged many new transactions.
    pub async fn commits_on(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let since = self.now();
        for node in nodes {
            let has_committed = |stage: &mut Self| stage.acknowledged(node, since).len() >= 50;
            self.until(&format!("{} committed", Process::Node(node)), has_committed).await;
        }
    }

    /// For each client that has lost a connection since `struck` and then committed, how long
    /// after `struck` it did.
    pub fn recovered(&self, struck: Duration) -> BTreeMap<usize, Duration> {
        let history = self.bank.history.lock();
        let losses = history.losses.iter().rev().filter(|loss| loss.at > struck);
        let lost_at = BTreeMap::from_iter(losses.map(|loss| (loss.client, loss.at)));
        let recoveries = history.writes.iter().rev().filter(|write| {
            write.outcome == Outcome::Committed
                && lost_at.get(&write.client).is_some_and(|&lost| write.began > lost)
        });
        recoveries.map(|write| (write.client, write.known - struck)).collect()
    }

    /// Holds clients just before their commits, and lets them all go a moment before it returns.
    /// A fault that strikes then finds commits at every step of their way.
    pub async fn bunch_commits(&self) {
        let gate = self.bank.commit_gate.write().await;
        sleep(Duration::from_millis(30)).await;
        drop(gate);
        std::thread::sleep(Duration::from_micros(fastrand::u64(..1000)));
    }

    pub async fn kill(&mut self, processes: impl IntoIterator<Item = Process> + Clone) {
        self.bunch_commits().await;
        processes.clone().into_iter().for_each(|process| self.cluster.kill(process));
        for process in processes {
            self.cluster.reap(process).await.unwrap();
        }
    }

    /// Checks, while `victims` are out, that the others have carried on since `struck`: every
    /// account can be written, nobody waited too long, and no connection was dropped.
    pub async fn others_carry_on(&mut self, victims: &[usize], struck: Duration) {
        let survivors =
            Vec::from_iter((0..self.cluster.nodes()).filter(|node| !victims.contains(node)));
        let touch_all = "UPDATE accounts SET padding = padding";
        let mut server = self.bank.servers.connect(survivors[0]).await.unwrap();
        let written = async {
            while let Err(failure) = server.run(touch_all).await {
                assert!(failure.is_retryable(), "{failure}");
            }
        };
        timeout(LONGEST_STALL, written).await.expect("some account cannot be written");
        self.commits_on(survivors.clone()).await;

        let History { writes, reads, losses, .. } = self.history();
        let spans = writes.iter().map(|write| (write.node, write.began, write.ended));
        let spans = spans.chain(reads.iter().map(|read| (read.node, read.began, read.ended)));
        let waits = spans.filter(|(node, _, ended)| survivors.contains(node) && *ended > struck);
        let longest = waits.map(|(_, began, ended)| ended - began).max().unwrap();
        println!("the longest wait on a survivor was {longest:?}");
        assert!(longest <= LONGEST_STALL);
        for loss in losses.iter().filter(|loss| survivors.contains(&loss.node) && loss.at > struck)
        {
            assert!(loss.cause.ends_with("timed out"), "a survivor dropped a client: {loss:?}");
        }
    }

    pub async fn in_sync(&mut self) {
        let deadline = Instant::now() + STUCK;
        while !self.cluster.is_in_sync().await.unwrap() {
            self.cluster.check_running().unwrap();
            assert!(Instant::now() < deadline, "a mirror never came into sync");
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Starts what is down, and waits until every node commits.
    pub async fn heal(&mut self) {
        self.cluster.revive().await.unwrap();
        self.commits_on(0..self.cluster.nodes()).await;
    }

    async fn finish(&mut self) {
        self.heal().await;
        self.bank.is_closing.store(true, Relaxed);
        let stopped = timeout(STUCK, std::mem::take(&mut self.clients).join_all()).await;
        stopped.expect("a client never learned its outcome");
        let ending = timeout(STUCK, self.bank.ending()).await.unwrap().unwrap();
        let history = self.history();
        let violations = checks::violations(&history, &ending);
        assert!(violations.is_empty(), "{:#?}", &violations[..violations.len().min(10)]);
        println!(
            "checked {} writes, {} of them looked up, and {} reads",
            history.writes.len(),
            history.writes.iter().filter(|write| write.was_looked_up).count(),
            history.reads.len(),
        );

        let storage = self.cluster.storage_address();
        let check = self.cluster.command().args(["check", "--storage", &storage]).output().unwrap();
        assert!(check.status.success(), "{check:?}");
        self.cluster.check_running().unwrap();
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let (history, mut text) = (self.history(), String::new());
            history.writes.iter().for_each(|write| writeln!(text, "{write:?}").unwrap());
            history.reads.iter().for_each(|read| writeln!(text, "{read:?}").unwrap());
            history.losses.iter().for_each(|loss| writeln!(text, "{loss:?}").unwrap());
            let path = self.cluster.log_path(Process::Storage(0)).with_file_name("history.txt");
            let _ = std::fs::write(path, text);
        }
    }
}

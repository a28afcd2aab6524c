//! A cluster with one table of numbers, and clients whose steps a test can interleave.

use std::cell::RefCell;
use std::ops::Bound::Unbounded;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::Machine;
use baton_transactions::*;
use futures::FutureExt;
use futures::future::LocalBoxFuture;

pub const BLOCK_SIZE: usize = 512;

pub type Node = baton_testbed::Node<Database>;

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn key(number: u32) -> [u8; 4] {
    number.to_be_bytes()
}

/// A row is a number and some padding, so that updates leave deltas.
pub fn row(number: i64) -> Vec<u8> {
    [&number.to_le_bytes()[..], b"padding padding"].concat()
}

pub fn number(row: &[u8]) -> i64 {
    i64::from_le_bytes(row[..8].try_into().unwrap())
}

pub fn by_key(lock: RowLock) -> Approach {
    Approach { sight: Sight::ByKey, lock, wait: Wait::Block }
}

pub async fn add(
    statement: &Statement,
    tree: Tree,
    at: u32,
    sight: Sight,
    amount: i64,
) -> Result<Found<()>> {
    let approach = Approach { sight, ..by_key(RowLock::NoKeyUpdate) };
    statement
        .change(tree, &key(at), approach, |old| Ok(Change::Put(row(number(old.value) + amount))))
        .await
}

pub async fn entries(
    statement: &Statement,
    tree: Tree,
    sight: Sight,
) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    drain(statement.scan(tree, Unbounded, Unbounded, Direction::Forward, sight)).await
}

pub async fn drain(mut scan: Scan) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut rows = Vec::new();
    while let Some(entry) = scan.next().await? {
        rows.push((entry.key.to_vec(), entry.value.to_vec()));
    }
    Ok(rows)
}

pub struct Cluster {
    pub bed: baton_testbed::Cluster,
    pub config: Config,
    pub nodes: Vec<Node>,
    pub tree: Tree,
}

impl Cluster {
    /// Its table has the rows 1 → 10 and 2 → 20.
    pub async fn start(nodes: u16) -> Self {
        Self::start_with(nodes, baton_cache::Config::default(), Self::usual_config()).await
    }

    fn usual_config() -> Config {
        // The vacuum is not to cover for a sweeper that loses track, and a census is not to count history.
        Config { max_values_to_free: usize::MAX, ring_blocks: usize::MAX, ..Config::tiny() }
    }

    pub async fn start_with(count: u16, cache: baton_cache::Config, config: Config) -> Self {
        Self::start_on(baton_testbed::Cluster::new(BLOCK_SIZE, cache), count, config).await
    }

    pub async fn start_on(bed: baton_testbed::Cluster, count: u16, config: Config) -> Self {
        let mut cluster = Self { bed, config, nodes: Vec::new(), tree: Tree::system(0) };
        for id in 1..=count {
            let node = cluster.start_node(id).await.expect("it opens");
            cluster.nodes.push(node);
        }
        sleep(millis(200)).await;
        cluster.tree = cluster.create_tree().await;
        let client = cluster.client(0).await;
        for at in [1, 2] {
            assert_eq!(client.insert(at, 10 * i64::from(at)).await, Ok(Inserted::Done));
        }
        client.commit().await.unwrap();
        cluster
    }

    pub async fn create_tree(&self) -> Tree {
        let client = self.client(0).await;
        let tree =
            client.run(async |statement, _| statement.transaction().create_tree().await).await;
        client.commit().await.unwrap();
        tree.unwrap()
    }

    /// `None` if it is evicted as it opens.
    pub async fn start_node(&self, id: u16) -> Option<Node> {
        let config = self.config.clone();
        let node =
            self.bed.start_node(id, |life, cache| Database::start(life, cache, config)).await;
        let database = node.above.clone();
        let opened = node.machine.call(async move { database.open().await }).await;
        if opened != Some(Ok(())) {
            node.machine.kill();
        }
        opened?.ok().map(|()| node)
    }

    /// Kills every node, and starts as many new ones.
    pub async fn cold_start(&mut self) {
        self.nodes.iter().for_each(|node| node.machine.kill());
        let starts = (1..=self.nodes.len()).map(|id| self.start_node(id as u16));
        self.nodes = futures::future::join_all(starts).await.into_iter().flatten().collect();
    }

    /// A client of the node with this index, or of the only node.
    pub async fn client(&self, node: usize) -> Client {
        let Node { machine, above, .. } = self.nodes[node % self.nodes.len()].clone();
        let connection = machine.call(async move { above.connect() }).await.expect("it is alive");
        Client { machine, tree: self.tree, connection, transaction: Rc::default() }
    }

    /// Clients of successive nodes, each in a transaction.
    pub async fn clients<const N: usize>(&self, isolation: Isolation) -> [Client; N] {
        let mut clients = Vec::new();
        for node in 0..N {
            clients.push(self.client(node).await);
            clients[node].begin(isolation);
        }
        clients.try_into().ok().expect("as many as asked for")
    }

    /// The table, as a new client of a node sees it.
    pub async fn table(&self, node: usize) -> Vec<(u32, i64)> {
        self.client(node).await.scan().await.unwrap()
    }
}

/// A step that is already running on its node.
#[must_use]
pub struct Step<T>(LocalBoxFuture<'static, Option<T>>);

impl<T> Future for Step<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
        self.0.poll_unpin(cx).map(|result| result.expect("the node is alive"))
    }
}

impl<T: std::fmt::Debug> Step<T> {
    /// Checks that the step is still waiting a while later.
    pub async fn blocks(mut self) -> Self {
        let result = timeout(millis(100), &mut self).await;
        assert!(result.is_err(), "it did not wait, and gave {result:?}");
        self
    }

    /// `None` if the node dies first.
    pub async fn or_death(self) -> Option<T> {
        self.0.await
    }
}

pub struct Client {
    pub machine: Machine,
    pub tree: Tree,
    pub connection: Connection,
    transaction: Rc<RefCell<Option<Transaction>>>,
}

impl Client {
    pub fn begin(&self, isolation: Isolation) {
        self.transaction.replace(Some(self.connection.begin(isolation)));
    }

    /// The open transaction, or else a new one at read committed.
    pub fn transaction(&self) -> Transaction {
        let begin = || self.connection.begin(Isolation::ReadCommitted);
        self.transaction.borrow_mut().get_or_insert_with(begin).clone()
    }

    pub fn call<T: 'static>(&self, work: impl AsyncFnOnce(Connection) -> T + 'static) -> Step<T> {
        let connection = self.connection.clone();
        Step(self.machine.call(async move { work(connection).await }).boxed_local())
    }

    /// Runs a statement, and confirms it as a session does before it replies.
    pub fn run<T: 'static>(
        &self,
        work: impl AsyncFnOnce(&Statement, Tree) -> Result<T> + 'static,
    ) -> Step<Result<T>> {
        let (transaction, tree) = (self.transaction(), self.tree);
        self.call(async move |connection| {
            connection.forget_cancel();
            connection.start_request(None);
            let result = work(&transaction.statement(), tree).await;
            connection.confirm().await.and(result)
        })
    }

    pub fn get(&self, at: u32) -> Step<Result<Option<i64>>> {
        self.run(async move |statement, tree| {
            Ok(statement
                .get(tree, &key(at), Sight::Snapshot)
                .await?
                .map(|found| number(&found.value)))
        })
    }

    pub fn scan(&self) -> Step<Result<Vec<(u32, i64)>>> {
        self.run(async |statement, tree| {
            let rows = entries(statement, tree, Sight::Snapshot).await?.into_iter();
            Ok(rows
                .map(|(at, row)| (u32::from_be_bytes(at.try_into().unwrap()), number(&row)))
                .collect())
        })
    }

    pub fn insert(&self, at: u32, value: i64) -> Step<Result<Inserted>> {
        self.run(async move |statement, tree| statement.insert(tree, &key(at), &row(value)).await)
    }

    pub fn change(&self, at: u32, approach: Approach, change: Change) -> Step<Result<Found<()>>> {
        self.run(async move |statement, tree| {
            statement.change(tree, &key(at), approach, |_| Ok(change.clone())).await
        })
    }

    pub fn set(&self, at: u32, value: i64) -> Step<Result<Found<()>>> {
        self.change(at, by_key(RowLock::NoKeyUpdate), Change::Put(row(value)))
    }

    pub fn add(&self, at: u32, amount: i64) -> Step<Result<Found<()>>> {
        self.run(async move |statement, tree| add(statement, tree, at, Sight::ByKey, amount).await)
    }

    pub fn delete(&self, at: u32) -> Step<Result<Found<()>>> {
        self.change(at, by_key(RowLock::Update), Change::Delete)
    }

    /// Locks the row that a snapshot shows, and gives its number and whether it has changed.
    pub fn lock(&self, at: u32, lock: RowLock, wait: Wait) -> Step<Result<Found<Locked>>> {
        let approach = Approach { sight: Sight::Snapshot, lock, wait };
        self.run(async move |statement, tree| statement.lock(tree, &key(at), approach).await)
    }

    pub fn lock_table(
        &self,
        table: u64,
        lock: TableLock,
        wait: Wait,
    ) -> Step<Result<SchemaVersion>> {
        self.run(async move |statement, _| {
            statement.transaction().lock_table(table, lock, wait).await
        })
    }

    pub fn rollback_to(&self, savepoint: Savepoint) -> Step<Result<()>> {
        let transaction = self.transaction();
        self.call(async move |_| transaction.rollback_to(&savepoint).await)
    }

    pub fn commit(&self) -> Step<Result<(), CommitError>> {
        let transaction = self.transaction();
        self.transaction.take();
        self.call(async move |_| transaction.commit().await)
    }

    pub fn rollback(&self) {
        self.transaction.take().inspect(|transaction| transaction.rollback());
    }

    pub fn outcome(&self, xid: Xid) -> Step<Result<Status>> {
        self.call(async move |connection| connection.outcome(xid).await)
    }

    pub fn status(&self, xid: Xid) -> Step<Result<Status>> {
        self.call(async move |connection| connection.status(xid).await)
    }
}

/// A client of each node. The first node takes the posts of the other two.
pub struct Parties {
    pub holder: Client,
    pub sender: Client,
    pub third: Client,
}

impl Client {
    pub fn statistics(&self) -> Statistics {
        self.connection.database().statistics()
    }

    /// Holds up all that this client's node sends to a machine.
    pub fn hold_link_to(&self, other: Machine) {
        self.machine.link_to(other).hold();
    }
}

/// Runs a statement of the sender's while the holder's answers are held up, and kills the holder.
pub async fn with_no_answer<T>(
    Parties { holder, sender, .. }: &Parties,
    step: impl FnOnce() -> Step<T>,
) -> T {
    holder.hold_link_to(sender.machine);
    let running = step();
    sleep(millis(20)).await;
    holder.machine.kill();
    holder.machine.link_to(sender.machine).reset_connections();
    running.await
}

pub const WRITTEN: Result<Found<()>> = Ok(Found::Row(()));

/// Tells a story with all its clients on one node, and with each on its own. Nothing else happens, so it
/// may count blocks and messages.
pub fn near_and_far_alone(story: impl AsyncFn(Cluster) + Copy + 'static) {
    for (seed, nodes) in [(1, 1), (2, 3), (3, 3)] {
        baton_simhost::run(seed, async move { story(Cluster::start(nodes).await).await });
    }
}

/// The same, and then beside an old snapshot, for which every node puts its history in the annex.
pub fn near_and_far(story: impl AsyncFn(Cluster) + Copy + 'static) {
    near_and_far_alone(story);
    baton_simhost::run(4, async move {
        let config = Config { ring_blocks: 1, ..Cluster::usual_config() };
        let cluster = Cluster::start_with(3, baton_cache::Config::default(), config).await;
        let ([reader], tree) =
            (cluster.clients(Isolation::RepeatableRead).await, cluster.create_tree().await);
        reader.get(1).await.unwrap();
        let annexes = || baton_simhost::times_reached("history: an annex is opened");
        for node in 0..3 {
            let (writer, before) = (cluster.client(node).await, annexes());
            for turn in 0..20 {
                let put = writer.run(async move |it, _| it.put(tree, &key(1), &[turn; 60]).await);
                put.await.unwrap();
                writer.commit().await.unwrap();
            }
            assert!(annexes() > before);
        }
        story(cluster).await;
    });
}

/// Like [`near_and_far_alone`], on nodes that have no room for lock groups, so that each sharer takes a place in its cell.
pub fn near_and_far_ungrouped(story: impl AsyncFn(Cluster) + Copy + 'static) {
    for (seed, nodes) in [(1, 1), (2, 3), (3, 3)] {
        let config =
            Config { max_values_to_free: usize::MAX, max_lock_groups: 0, ..Config::tiny() };
        let start = Cluster::start_with(nodes, baton_cache::Config::default(), config);
        baton_simhost::run(seed, async move { story(start.await).await });
    }
}

/// Tells a story on three nodes, and then checks that it fails with each of these bugs planted.
pub fn catches(bugs: &[&str], story: impl AsyncFn(Cluster) + Copy + 'static) {
    catches_with(Cluster::usual_config, bugs, story);
}

pub fn catches_with(
    settings: fn() -> Config,
    bugs: &[&str],
    story: impl AsyncFn(Cluster) + Copy + 'static,
) {
    catches_in(BLOCK_SIZE, settings, bugs, story);
}

pub fn catches_in(
    block_size: usize,
    settings: fn() -> Config,
    bugs: &[&str],
    story: impl AsyncFn(Cluster) + Copy + 'static,
) {
    let tell = |seed, bug: Option<&str>| {
        let (planted, time_limit) = (bug.map(String::from), Duration::from_secs(120));
        let config =
            baton_simhost::Config { planted, time_limit, ..baton_simhost::Config::new(seed) };
        baton_simhost::run_with(config, async move {
            let bed = baton_testbed::Cluster::new(block_size, baton_cache::Config::default());
            story(Cluster::start_on(bed, 3, settings()).await).await;
        });
    };
    (1..=3).for_each(|seed| tell(seed, None));
    for bug in bugs {
        assert!(
            catch_unwind(AssertUnwindSafe(|| tell(1, Some(bug)))).is_err(),
            "{bug} went unnoticed"
        );
    }
}

/// The first few seeds, or those that `SEEDS=from..to` names. It prints each, for a failure.
pub fn seeds(count: u64) -> impl Iterator<Item = u64> {
    let named = std::env::var("SEEDS").ok().map(|range| {
        let (from, to) = range.split_once("..").expect("SEEDS=from..to");
        from.parse().unwrap()..to.parse().unwrap()
    });
    named.unwrap_or(0..count).inspect(|seed| println!("SEEDS={seed}..{}", seed + 1))
}

//! Storage, three nodes under load, and a store in memory.

use std::cell::RefCell;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use baton_backup::{Backup, Error, Manifest, Sizes, Store};
use baton_cache::Config;
use baton_host::{Instant, sleep};
use baton_model::LifeId;
use baton_simhost::Machine;
use baton_simhost::random::{below, millis};
use baton_storage::map::Map;
use baton_storage::{Seeding, Server, ServerConfig, Storage};
use baton_testbed::{Cluster, secret, start_block_server};
use futures::future::join_all;

use crate::books::{self, Books};
use crate::bucket::Bucket;

const BLOCK_SIZE: usize = 512;
pub const SIZES: Sizes =
    Sizes { part_blocks: 4, run_bytes: 8 << 10, run_pieces: 3, frame_bytes: 1 << 10 };
pub const FOLDER: &str = "/data";
pub const HOLD_BYTES: u64 = 24 << 20;
/// The load writes this much log well within a lease.
pub const SMALL_HOLD: u64 = 4 << 20;

type Node = baton_testbed::Node<()>;

pub fn machines(name: &str, count: usize) -> Vec<Machine> {
    (0..count).map(|number| Machine::new(&format!("{name} {number}"))).collect()
}

/// The nodes call `mirror` first.
fn cluster(mirror: Machine, config: Config) -> Cluster {
    Cluster { storage: mirror, config }
}

pub fn server_config(mirror: Machine, set: &[Machine]) -> ServerConfig {
    let address = |&mirror: &Machine| cluster(mirror, Config::default()).storage_address();
    ServerConfig {
        mirrors: set.iter().map(address).collect(),
        hold_bytes: HOLD_BYTES,
        dependencies: baton_log::Append::dependencies,
        ..ServerConfig::tiny(FOLDER, address(&mirror), secret(), BLOCK_SIZE)
    }
}

pub fn start_mirror(mirror: Machine, set: &[Machine]) {
    start_server(mirror, server_config(mirror, set));
}

fn start_server(mirror: Machine, config: ServerConfig) {
    mirror.start(2, async { panic!("{}", Server::start(config).await.unwrap().run().await) });
}

pub struct Stage {
    pub mirrors: Vec<Machine>,
    pub block_servers: Vec<Machine>,
    pub nodes: RefCell<Vec<Node>>,
    /// Takes the backup.
    pub operator: Machine,
    pub books: Books,
    config: Config,
    pub bucket: Arc<Bucket>,
    pub store: Store,
}

impl Stage {
    pub async fn start(mirrors: usize) -> Self {
        Self::with_map(mirrors, None).await
    }

    pub async fn with_map(mirrors: usize, map: Option<Arc<Map>>) -> Self {
        Self::holding(HOLD_BYTES, mirrors, map).await
    }

    pub async fn holding(hold_bytes: u64, mirrors: usize, map: Option<Arc<Map>>) -> Self {
        let bucket = Arc::new(Bucket::default());
        let stage = Self {
            block_servers: machines("blocks", map.as_ref().map_or(0, |map| map.wanted)),
            mirrors: machines("mirror", mirrors),
            nodes: RefCell::default(),
            operator: Machine::new("operator"),
            books: Books::default(),
            config: Config::tiny(BLOCK_SIZE, 24 + below(100)),
            store: Store::new("memory".into(), bucket.clone()),
            bucket,
        };
        for &mirror in &stage.mirrors {
            let config = server_config(mirror, &stage.mirrors);
            start_server(mirror, ServerConfig { first_map: map.clone(), hold_bytes, ..config });
        }
        stage.block_servers.iter().for_each(|&it| start_block_server(it, stage.mirrors[0]));
        stage.operator.start(1, pending());
        for id in 0..3 {
            let node = stage.start_node(id).await;
            stage.nodes.borrow_mut().push(node);
        }
        while stage.books.len() < 200 {
            sleep(millis(10..100)).await;
        }
        stage
    }

    async fn start_node(&self, id: usize) -> Node {
        let cluster = cluster(self.mirrors[0], self.config.clone());
        let node = cluster.start_node(id as u16, |_, _| ()).await;
        for _ in 0..2 {
            drop(node.machine.call(self.books.clone().keep(node.cache.clone())));
        }
        node
    }

    /// Kills a node, and any that was evicted, and starts them again.
    pub async fn crash_a_node(&self) {
        let (victim, nodes) = (below(3), self.nodes.borrow().clone());
        nodes[victim].machine.kill();
        sleep(millis(0..150)).await;
        let down = (0..3).filter(|&id| id == victim || nodes[id].life.is_ended());
        join_all(down.map(async |id| {
            nodes[id].machine.kill();
            let node = self.start_node(id).await;
            self.nodes.borrow_mut()[id] = node;
        }))
        .await;
    }

    /// One more raise, after the books are closed.
    pub async fn raise_once(&self) {
        let (books, node) = (self.books.clone(), self.nodes.borrow()[0].clone());
        let machine = node.machine;
        machine.call(async move { books.raise(&node.cache).await }).await.unwrap().unwrap();
    }

    pub async fn connect(&self) -> Storage {
        let address = server_config(self.mirrors[0], &[]).listen;
        let connect = async move { Storage::connect(&address, &secret()).await.unwrap() };
        self.operator.call(connect).await.unwrap()
    }

    /// Starts a backup. `progress` is first told once it holds the logs.
    pub fn back_up(
        &self,
        storage: &Storage,
        progress: impl Fn(u64, u64) + 'static,
    ) -> impl Future<Output = Option<Result<Manifest, Error>>> {
        let (storage, store) = (storage.clone(), self.store.clone());
        self.operator
            .call(async move { baton_backup::take(&storage, &store, SIZES, &progress).await })
    }

    /// `None` if the machine loses its power meanwhile.
    pub async fn restore(&self, machine: Machine) -> Option<Result<u64, Error>> {
        self.restore_to(machine, Seeding::whole(FOLDER)).await
    }

    pub async fn restore_to(
        &self,
        machine: Machine,
        seeding: Seeding,
    ) -> Option<Result<u64, Error>> {
        let store = self.store.clone();
        machine.start(1, pending());
        let restore =
            async move { Backup::open(store).await?.restore_to(&seeding, &|_, _| ()).await };
        let result = machine.call(restore).await;
        machine.cut_power();
        result
    }

    /// Ends the original, and checks a set whose first machine has a restored folder.
    pub async fn judge(&self, set: &[Machine], earliest: Instant) {
        sleep(Duration::from_millis(50)).await;
        let originals = self.nodes.take();
        originals.iter().for_each(|node| node.machine.kill());
        self.mirrors.iter().for_each(|mirror| mirror.kill());
        set.iter().for_each(|&mirror| start_mirror(mirror, set));
        let (life, counters) = read_counters(set[0]).await;
        assert!(originals.iter().all(|old| old.life.id() < life), "a life is used again");
        self.books.judge(&counters, earliest);
    }
}

/// Starts a node on the database that `mirror` holds. Returns its life, and what it reads.
pub async fn read_counters(mirror: Machine) -> (LifeId, Vec<u64>) {
    let node = cluster(mirror, Config::default()).start_node(0, |_, _| ()).await;
    (node.life.id(), node.machine.call(books::counters(node.cache.clone())).await.unwrap())
}

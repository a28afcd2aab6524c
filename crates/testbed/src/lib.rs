//! Small clusters of storage and caches, for the tests of the crates that build on them.

use std::future::pending;
use std::path::Path;
use std::sync::Arc;

use baton_cache::{Cache, Config};
use baton_membership::{Life, Membership};
use baton_model::{Lsn, NodeId};
use baton_simhost::Machine;
use baton_storage::{BlockServer, BlockServerConfig, MAX_LOG_READ, Server, ServerConfig, Storage};
use baton_wire::Secret;

pub const BUCKETS: usize = 24;
const PORT: u16 = 7000;

pub fn secret() -> Secret {
    Secret::new("the testbed's secret")
}

/// Starts a storage server in this process, and returns its address.
pub async fn storage(dir: &Path, listen: &str, block_size: usize) -> String {
    serve(ServerConfig::tiny(dir, listen, secret(), block_size)).await
}

async fn serve(config: ServerConfig) -> String {
    let server = Server::start(config).await.expect("storage starts");
    let address = server.local_addr().to_string();
    baton_host::spawn(async move {
        let _server = server;
        pending().await
    });
    address
}

/// Starts a block server on a simulated machine's `/data`.
pub fn start_block_server(machine: Machine, root: Machine) {
    let config =
        BlockServerConfig::tiny("/data", machine.address(PORT), root.address(PORT), secret());
    machine.start(1, async {
        let server = BlockServer::start(config).await.expect("the block server starts");
        panic!("{}", server.run().await)
    });
}

/// A process's membership, from which it gets one life after another.
pub async fn membership(node: u16, storage: &str, peer: &str) -> Membership {
    let config = baton_membership::Config::new(NodeId(node), storage, peer, secret());
    let config = baton_membership::Config { buckets: BUCKETS, ..config };
    Membership::start(config).await.expect("membership starts")
}

/// Joins a cluster from this process. The caller adds its own handlers, and starts the life.
pub async fn join(node: u16, storage: &str, peer: &str, config: Config) -> (Arc<Life>, Cache) {
    let life = membership(node, storage, peer).await.join().await;
    let cache = Cache::start(&life, config);
    (life, cache)
}

/// A new database with one node, all in this process, on any host. The caller starts the life.
pub async fn solo(dir: impl AsRef<Path>, block_size: usize) -> (Arc<Life>, Cache) {
    let storage = storage(dir.as_ref(), "127.0.0.1:0", block_size).await;
    join(1, &storage, "127.0.0.1:0", Config::default()).await
}

/// Whether the text is in the blocks or the logs that a backup would copy now.
pub async fn storage_holds(storage: &str, text: &str) -> bool {
    let storage = Storage::connect(storage, &secret()).await.unwrap();
    let (follower, mut bytes) = (storage.follow(), Vec::new());
    let wanted = follower.begin().await.unwrap();
    for range in follower.occupied().await.unwrap() {
        let pages = follower.read_blocks(range).await.unwrap();
        pages.iter().for_each(|page| bytes.extend_from_slice(page.body()));
    }
    for (life, end) in follower.cut(&wanted).await.unwrap().ends {
        for at in (wanted.from[&life].0..end.0).step_by(MAX_LOG_READ as usize) {
            let part = Lsn(at)..end.min(Lsn(at + MAX_LOG_READ));
            bytes.extend(follower.read_log(life, part).await.unwrap().concat());
        }
    }
    follower.release().await.unwrap();
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

/// A simulated storage machine, to which nodes can be added.
pub struct Cluster {
    pub storage: Machine,
    pub config: Config,
}

/// One life of a simulated node, with what a test has built on it.
#[derive(Clone)]
pub struct Node<T> {
    pub machine: Machine,
    pub life: Arc<Life>,
    pub cache: Cache,
    pub above: T,
}

impl Cluster {
    pub fn new(block_size: usize, config: Config) -> Self {
        Self::with_storage(block_size, config, |tiny| tiny)
    }

    pub fn with_storage(
        block_size: usize,
        config: Config,
        adjust: impl FnOnce(ServerConfig) -> ServerConfig + 'static,
    ) -> Self {
        Self::on(Machine::new("storage"), block_size, config, adjust)
    }

    /// Starts storage on whatever the machine's disk holds.
    pub fn on(
        machine: Machine,
        block_size: usize,
        config: Config,
        adjust: impl FnOnce(ServerConfig) -> ServerConfig + 'static,
    ) -> Self {
        machine.start(2, async move {
            let listen = machine.address(PORT).to_string();
            serve(adjust(ServerConfig::tiny("/data", listen, secret(), block_size))).await;
            pending().await
        });
        Self { storage: machine, config }
    }

    pub fn storage_address(&self) -> String {
        self.storage.address(PORT).to_string()
    }

    /// Starts a node on a new machine. `build` runs there before the life starts.
    pub async fn start_node<T: 'static>(
        &self,
        id: u16,
        build: impl FnOnce(&Arc<Life>, &Cache) -> T + 'static,
    ) -> Node<T> {
        let machine = Machine::new(&format!("node {id}"));
        let (storage, config) = (self.storage_address(), self.config.clone());
        machine.start(2, pending());
        let node = machine.call(async move {
            let (life, cache) =
                join(id, &storage, &machine.address(PORT).to_string(), config).await;
            let above = build(&life, &cache);
            life.start();
            Node { machine, life, cache, above }
        });
        node.await.expect("the node is not killed as it starts")
    }
}

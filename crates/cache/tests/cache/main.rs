//! Caches on simulated machines, with a counter at the start of each block.

mod glimpses;
mod long_logs;
mod recovery;
mod threads;
mod torture;
mod transfers;

use std::time::Duration;

use baton_cache::{BlockMut, Cache, Config};
use baton_model::{BlockId, Version};
use baton_testbed::Cluster;

type Node = baton_testbed::Node<()>;

const BLOCK_SIZE: usize = 512;

/// Nodes that store nothing unless they are told to.
async fn lazy_cluster(nodes: u16) -> (Cluster, Vec<Node>) {
    let config = Config { horizon: Duration::from_secs(3600), ..Config::default() };
    start(config, nodes).await
}

async fn start(config: Config, count: u16) -> (Cluster, Vec<Node>) {
    let (cluster, mut nodes) = (Cluster::new(BLOCK_SIZE, config), Vec::new());
    for id in 1..=count {
        nodes.push(cluster.start_node(id, |_, _| ()).await);
    }
    baton_host::sleep(Duration::from_millis(200)).await;
    (cluster, nodes)
}

fn counter(block: &[u8]) -> u64 {
    u64::from_le_bytes(block[..8].try_into().unwrap())
}

fn increment(block: &mut BlockMut) -> u64 {
    let next = counter(block) + 1;
    block.put(0, &next.to_le_bytes());
    next
}

async fn on<T: 'static>(node: &Node, work: impl AsyncFnOnce(Cache) -> T + 'static) -> T {
    let cache = node.cache.clone();
    node.machine.call(async move { work(cache).await }).await.expect("the node is alive")
}

/// Increments a block's counter durably, and returns it.
async fn add(node: &Node, id: BlockId) -> u64 {
    on(node, async move |cache| {
        let (value, lsn) = {
            let mut block = cache.write(id).await.unwrap();
            (increment(&mut block), block.finish())
        };
        cache.durable(lsn).await.unwrap();
        value
    })
    .await
}

async fn read(node: &Node, id: BlockId) -> u64 {
    on(node, async move |cache| counter(&cache.read(id).await.unwrap())).await
}

async fn stored_version(node: &Node, id: BlockId) -> Version {
    let life = node.life.clone();
    on(node, async move |_| life.storage().read_block(id).await.unwrap().version).await
}

/// Waits until `dead` has been evicted and its log retired.
async fn recovered(survivor: &Node, dead: &Node) {
    let (life, dead) = (survivor.life.clone(), dead.life.id());
    let wait = async move |_| life.wait_for_view(|v| !v.has(dead) && v.unretired.is_empty()).await;
    on(survivor, wait).await.unwrap();
}

//! The workload of the lower stack: each register is a block, changed straight in a node's cache.
//!
//! A block holds its last few versions, newest first, so a change that is replayed on the wrong
//! base leaves a gap. Each client also has a register of its own, its *receipt*, which all its
//! transactions write. That tells it the outcome of one that was cut short.

use std::ops::Range;
use std::rc::Rc;

use baton_cache::{BlockMut, Cache, CacheError};
use baton_host::{now, sleep};
use baton_model::{BlockId, Evicted};
use baton_simhost::random::{below, millis, one_in};

use crate::checks::Checker;
use crate::cluster::Cluster;
use crate::history::{Answer, AttemptId, Ending, FinalState, Outcome, Reading, Register, Write};

const ENTRY: usize = 16;
const ENTRIES: usize = 8;
/// The most blocks in one transaction.
const WIDEST: usize = 4;

/// Spaced so that registers fall in different buckets.
pub fn block_of(key: u64) -> BlockId {
    BlockId(key * 3)
}

fn decode(cluster: &Cluster, key: u64, body: &[u8]) -> Register {
    let number = |at: usize| u64::from_le_bytes(body[at..at + 8].try_into().expect("eight bytes"));
    let version = number(0);
    if (1..ENTRIES).any(|age| number(age * ENTRY) != version.saturating_sub(age as u64)) {
        let detail = format!("register {key} has a gap below version {version}");
        cluster.report(Checker::Structure.violation(detail));
    }
    Register { key, version, writer: AttemptId(number(8)) }
}

/// Runs `work` in the node's process. `None` if the node is down, dies or is evicted.
pub async fn on_node<T: 'static>(
    cluster: &Rc<Cluster>,
    node: usize,
    work: impl AsyncFnOnce(&Cluster, &Cache, &baton_storage::Session) -> Result<T, CacheError> + 'static,
) -> Option<T> {
    let (life, cache) = cluster.current(node)?;
    let inside = cluster.clone();
    let call = async move { life.until_ended(work(&inside, &cache, life.storage())).await };
    match cluster.machine(node).call(call).await?.ok()? {
        Ok(output) => Some(output),
        Err(CacheError::Evicted(_)) => None,
        Err(CacheError::DiskFull) if cluster.disk_has_been_full.get() => None,
        Err(CacheError::Outage) if cluster.scenario.spreading.is_some() => None,
        Err(error) => {
            cluster.report(Checker::Interface.violation(format!("node {}: {error}", node + 1)));
            None
        }
    }
}

/// One try at raising the registers together. True if it was acknowledged. Otherwise the outcome
/// may be unknown, and [`settle`] must follow.
pub async fn try_write(cluster: &Rc<Cluster>, node: usize, id: AttemptId, keys: Vec<u64>) -> bool {
    let began = now();
    let write = async move |cluster: &Cluster, cache: &Cache, _: &_| {
        let ids: Vec<_> = keys.iter().copied().map(block_of).collect();
        let (lsn, replaced) = {
            let mut blocks = cache.write_all(&ids).await?;
            let raise = |(&key, block): (&u64, &mut BlockMut)| {
                let old = decode(cluster, key, block);
                block.copy_within(0..(ENTRIES - 1) * ENTRY, ENTRY);
                block.put(0, [old.version + 1, id.0].map(u64::to_le_bytes).as_flattened());
                old
            };
            let replaced: Vec<_> = keys.iter().zip(&mut blocks).map(raise).collect();
            let mut history = cluster.history();
            let attempt = history.attempt(id);
            (attempt.commit_sent, attempt.ending) = (Some(now()), Ending::Unknown);
            let written =
                replaced.iter().map(|old| Write { key: old.key, version: Some(old.version + 1) });
            attempt.writes.extend(written);
            (BlockMut::finish_together(blocks), replaced)
        };
        cache.durable(lsn).await?;
        Ok(replaced)
    };
    let Some(registers) = on_node(cluster, node, write).await else { return false };
    let mut history = cluster.history();
    let attempt = history.attempt(id);
    attempt.readings.push(Reading { during: began..now(), registers, locked: true });
    attempt.ending = Ending::Acknowledged(now());
    cluster.pace.count_commit();
    true
}

pub async fn try_read(cluster: &Rc<Cluster>, node: usize, key: u64) -> Option<Register> {
    read_once(cluster, node, key, false).await
}

/// Like [`try_read`], and takes the shared lock even from a node that would rather lend a copy.
pub async fn try_share(cluster: &Rc<Cluster>, node: usize, key: u64) -> Option<Register> {
    read_once(cluster, node, key, true).await
}

async fn read_once(cluster: &Rc<Cluster>, node: usize, key: u64, share: bool) -> Option<Register> {
    let began = now();
    let read = async move |cluster: &Cluster, cache: &Cache, storage: &baton_storage::Session| {
        storage.tick(1).await.map_err(|_| Evicted)?;
        let block = match share {
            true => cache.read_shared(block_of(key)).await?,
            false => cache.read(block_of(key)).await?,
        };
        cache.durable(block.lsn()).await?;
        Ok(decode(cluster, key, &block))
    };
    let register = on_node(cluster, node, read).await?;
    let mut history = cluster.history();
    let id = history.begin(node, began);
    let reading = Reading { during: began..now(), registers: vec![register], locked: false };
    history.attempt(id).readings.push(reading);
    Some(register)
}

/// Reads through any node, however long that takes.
pub async fn read(cluster: &Rc<Cluster>, key: u64) -> Register {
    loop {
        let node = below(cluster.scenario.nodes);
        if !cluster.machine(node).is_paused()
            && let Some(register) = try_read(cluster, node, key).await
        {
            return register;
        }
        sleep(millis(0..20)).await;
    }
}

/// Finds the outcome of an attempt from a register that nobody has written since.
pub async fn settle(cluster: &Rc<Cluster>, id: AttemptId, receipt: u64) {
    if cluster.history().attempt(id).ending == Ending::Unknown {
        let asked = now();
        let committed = read(cluster, receipt).await.writer == id;
        let outcome = if committed { Outcome::Committed } else { Outcome::Aborted };
        cluster.history().attempt(id).answers.push(Answer { during: asked..now(), outcome });
    }
}

/// One try, with its outcome settled.
pub async fn write(cluster: &Rc<Cluster>, node: usize, keys: &[u64], client: usize) -> bool {
    let receipt = cluster.scenario.registers + client as u64;
    let id = cluster.history().begin(node, now());
    let mut keys = [keys, &[receipt]].concat();
    keys.sort_unstable();
    keys.dedup();
    let acknowledged = try_write(cluster, node, id, keys).await;
    settle(cluster, id, receipt).await;
    acknowledged
}

pub(crate) async fn client(cluster: Rc<Cluster>, client: usize) {
    let scenario = &cluster.scenario;
    let mut node = client % scenario.nodes;
    while cluster.pace.turn().await {
        let served = if one_in(3) {
            read_once(&cluster, node, scenario.pick_register(), one_in(4)).await.is_some()
        } else {
            let keys: Vec<_> = (0..=below(WIDEST - 1)).map(|_| scenario.pick_register()).collect();
            write(&cluster, node, &keys, client).await
        };
        if !served {
            sleep(millis(0..10)).await;
        }
        if !served || one_in(100) {
            node = below(scenario.nodes);
        }
    }
}

pub(crate) async fn write_through(cluster: &Rc<Cluster>, node: usize, keys: Range<u64>) {
    for keys in Vec::from_iter(keys).chunks(WIDEST - 1) {
        while !write(cluster, node, keys, cluster.scenario.clients + node).await {
            sleep(millis(1..20)).await;
        }
    }
}

pub(crate) async fn read_everything(cluster: &Rc<Cluster>) -> FinalState {
    let scenario = &cluster.scenario;
    let keys = 0..scenario.registers + (scenario.clients + scenario.nodes) as u64;
    let registers = futures::future::join_all(keys.map(|key| read(cluster, key))).await;
    FinalState { registers, ..FinalState::default() }
}

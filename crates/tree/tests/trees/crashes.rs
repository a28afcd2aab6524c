//! Several nodes split, merge and drop in tiny caches, while some of them are killed and replaced.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_cache::{CacheError, Config};
use baton_host::{random_u64, sleep, timeout};
use baton_testbed::{Cluster, Node};
use baton_tree::{Direction, Forest, Tree, TreeError};
use futures::future::join_all;

use crate::{scan, sound};

const TREE: Tree = Tree::system(0);
const KEYS: u64 = 120;

/// What one node ID's keys may hold: the last durable value, and any written since.
type Allowed = RefCell<BTreeMap<Vec<u8>, Vec<Option<Vec<u8>>>>>;

#[derive(Default)]
struct Record {
    allowed: [Allowed; 4],
    changes: Cell<u64>,
    stop: Cell<bool>,
}

fn below(limit: u64) -> u64 {
    random_u64() % limit
}

async fn change(forest: &Forest, me: u8, record: &Record) -> Result<(), TreeError> {
    let (allowed, first) = (&record.allowed[usize::from(me)], below(KEYS));
    let removing = below(20) < if record.changes.get() / 300 % 2 == 1 { 19 } else { 1 };
    let mut written = Vec::new();
    for number in first..first + 1 + below(12) {
        let key = [&vec![number as u8; 1 + number as usize % 4 * 20][..], &[me]].concat();
        let value = (!removing).then(|| vec![below(256) as u8; below(100) as usize]);
        let found = forest.read(TREE, &key).await?.get(&key).map(<[u8]>::to_vec);
        {
            let mut allowed = allowed.borrow_mut();
            let allowed = allowed.entry(key.clone()).or_insert(vec![None]);
            assert!(allowed.contains(&found), "key {number} of node {me} has a wrong value");
            allowed.push(value.clone());
        }
        match &value {
            Some(value) => forest.put(TREE, &key, value).await?,
            None => drop(forest.remove(TREE, &key).await?),
        }
        written.push((key, value));
    }
    for (key, value) in written {
        let lsn = forest.read(TREE, &key).await?.block().lsn();
        forest.cache().durable(lsn).await.map_err(CacheError::from)?;
        allowed.borrow_mut().insert(key, vec![value]);
        record.changes.set(record.changes.get() + 1);
    }
    if below(10) == 0 {
        let brief = forest.create_tree(b"").await?;
        forest.put_overflow(brief, b"note", &vec![me; below(4000) as usize]).await?;
        forest.drop_tree(brief).await?;
    }
    Ok(())
}

async fn start(cluster: &Cluster, me: usize, record: &Rc<Record>) -> (Node<()>, Forest) {
    let node = cluster.start_node(me as u16 + 1, |_, _| ()).await;
    let (life, cache, record) = (node.life.clone(), node.cache.clone(), record.clone());
    let opened = node.machine.call(async move {
        let forest = Forest::open(cache, life.id(), life.member().slot).await.unwrap();
        life.spawn(forest.clone().maintain());
        let writer = forest.clone();
        life.spawn(async move {
            while !record.stop.get() {
                match change(&writer, me as u8, &record).await {
                    Err(TreeError::Cache(CacheError::Evicted(_))) => return,
                    outcome => outcome.unwrap(),
                }
            }
        });
        forest
    });
    let forest = opened.await.unwrap();
    (node, forest)
}

/// Runs `work` on a node.
async fn on((node, forest): &(Node<()>, Forest), work: impl AsyncFnOnce(Forest) + 'static) {
    let (life, forest) = (node.life.clone(), forest.clone());
    let done = node.machine.call(async move {
        forest.view_changed(&life.view());
        work(forest).await;
    });
    done.await.unwrap();
}

async fn story() {
    let record = Rc::new(Record::default());
    let cluster = Cluster::new(512, Config::tiny(512, 48 + below(200) as usize));
    let mut nodes = join_all((0..4).map(|me| start(&cluster, me, &record))).await;
    for _ in 0..4 {
        sleep(Duration::from_micros(below(400_000))).await;
        let first = below(4) as usize;
        let victims = (first..first + 1 + below(2) as usize).map(|victim| victim % 4);
        for victim in victims.clone() {
            nodes[victim].0.machine.kill();
            sleep(Duration::from_micros(below(10_000))).await;
        }
        let survivor = &nodes[(first + 3) % 4];
        on(survivor, async |forest| assert_eq!(forest.check().await.unwrap().problems, [])).await;
        for victim in victims {
            nodes[victim] = start(&cluster, victim, &record).await;
        }
    }
    record.stop.set(true);
    sleep(Duration::from_secs(1)).await;
    assert!(record.changes.get() > 200, "the run did too little to prove anything");
    for node in &nodes {
        let record = record.clone();
        on(node, async move |forest| {
            sound(&forest).await;
            let found = scan(&forest, TREE, .., Direction::Forward).await;
            let mut found: BTreeMap<_, _> = found.into_iter().collect();
            for (key, allowed) in record.allowed.iter().flat_map(|keys| keys.borrow().clone()) {
                assert!(allowed.contains(&found.remove(&key)), "{key:?} has a wrong value");
            }
            assert_eq!(found, BTreeMap::new());
        })
        .await;
    }
}

#[test]
fn no_durable_change_and_no_block_is_lost() {
    let seeds = std::env::var("BATON_SEEDS").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let limited = async { timeout(Duration::from_secs(120), story()).await };
        baton_simhost::run(seed, limited).expect("progress");
    }
}

#[test]
fn a_check_reads_a_long_chain_of_trunks_while_another_node_keeps_changing_the_pool() {
    baton_simhost::run(1, async {
        let record = Rc::new(Record { stop: Cell::new(true), ..Record::default() });
        let cluster = Cluster::new(512, Config::tiny(512, 96));
        let nodes = join_all((0..2).map(|me| start(&cluster, me, &record))).await;
        on(&nodes[0], async |forest| {
            let tree = forest.create_tree(b"").await.unwrap();
            forest.put_overflow(tree, b"", &vec![7; 4 << 20]).await.unwrap();
            forest.drop_tree(tree).await.unwrap();
            forest.finish_drops().await.unwrap();
        })
        .await;
        // The pool's spare byte counts its changes, so this is what any draw or spill does to it.
        let (life, cache) = (nodes[0].0.life.clone(), nodes[0].0.cache.clone());
        let touch = async move {
            for count in (0..=u8::MAX).cycle() {
                cache.write(baton_model::BlockId(0)).await.unwrap().put(1, &[count]);
                sleep(Duration::from_millis(10)).await;
            }
        };
        nodes[0].0.machine.call(async move { life.spawn(touch) }).await.unwrap();
        on(&nodes[1], async |forest| {
            let report = timeout(Duration::from_secs(60), forest.check()).await;
            let report = report.expect("the check ends").unwrap();
            assert!(report.problems.is_empty() && report.free_blocks > 9000, "{report:?}");
        })
        .await;
    });
}

//! Writers, scanners, drops and the checker all at once, interleaved at random.
//!
//! The writers' keys alternate, so they share every leaf, but each knows what its own keys must
//! hold. Waves of inserts and removals keep the tree splitting and merging.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use baton_model::{LifeId, Slot};
use baton_tree::{Direction, Forest, Tree};
use tokio::sync::oneshot;

use crate::{Dice, Entries, open, scan, sound};

const WRITERS: usize = 6;

/// Changes the keys that end in `me`, verifying them as it goes.
async fn write(forest: Forest, tree: Tree, me: u8, mut dice: Dice, steps: usize) {
    let mut mine = BTreeMap::new();
    for step in 0..steps {
        let number = dice.below(150);
        let key = [&vec![number as u8; 1 + number % 5 * 15][..], &[me]].concat();
        let shrinking = step / 400 % 2 == 1;
        if dice.below(20) < if shrinking { 19 } else { 1 } {
            assert_eq!(forest.remove(tree, &key).await.unwrap(), mine.remove(&key).is_some());
        } else {
            let value = vec![step as u8; dice.below(100)];
            forest.put(tree, &key, &value).await.unwrap();
            mine.insert(key.clone(), value);
        }
        let leaf = forest.read(tree, &key).await.unwrap();
        assert_eq!(leaf.get(&key), mine.get(&key).map(Vec::as_slice));
        match dice.below(200) {
            0 => verify(&forest, tree, me, &mine, Direction::Forward).await,
            1 => verify(&forest, tree, me, &mine, Direction::Backward).await,
            2 => {
                let brief = forest.create_tree(&[me; 60]).await.unwrap();
                forest.put_overflow(brief, b"note", &vec![me; dice.below(5000)]).await.unwrap();
                forest.drop_tree(brief).await.unwrap();
            }
            3..60 => baton_host::yield_now().await,
            _ => {}
        }
    }
}

async fn verify(
    forest: &Forest,
    tree: Tree,
    me: u8,
    mine: &BTreeMap<Vec<u8>, Vec<u8>>,
    direction: Direction,
) {
    let mut found = scan(forest, tree, .., direction).await;
    if direction == Direction::Backward {
        found.reverse();
    }
    assert!(found.is_sorted_by(|a, b| a.0 < b.0));
    found.retain(|(key, _)| key.last() == Some(&me));
    assert_eq!(found, mine.clone().into_iter().collect::<Entries>());
}

/// Two forests over one cache share its blocks as two nodes would, with a reserve each.
async fn churn(dir: std::path::PathBuf, seed: u64, steps: usize) {
    let cache = crate::solo(&dir, 512).await;
    let forests = [open(&cache, 0).await, open(&cache, 1).await];
    let tree = forests[0].create_tree(b"").await.unwrap();
    let writers: Vec<_> = (0..WRITERS)
        .map(|me| {
            let (forest, (done, finished)) = (forests[me % 2].clone(), oneshot::channel());
            let dice = Dice(seed << 8 | me as u64);
            baton_host::spawn_on(me % baton_host::workers(), move || async move {
                write(forest, tree, me as u8, dice, steps).await;
                done.send(()).unwrap();
            });
            finished
        })
        .collect();

    let stop = Arc::new(AtomicBool::new(false));
    let checker = baton_host::spawn_task({
        let (forest, stop) = (forests[1].clone(), stop.clone());
        async move {
            while !stop.load(Ordering::Relaxed) {
                assert_eq!(forest.check().await.unwrap().problems, []);
            }
        }
    });
    for writer in writers {
        writer.await.expect("a writer failed");
    }
    stop.store(true, Ordering::Relaxed);
    checker.await;
    sound(&forests[0]).await;
    sound(&forests[1]).await;
}

#[test]
fn on_real_threads() {
    let seed = baton_host::random_u64();
    println!("seed {seed}");
    let dir = tempfile::tempdir().unwrap();
    baton_host::run(4, churn(dir.path().into(), seed, 20_000));
}

#[test]
fn on_simulated_threads() {
    for seed in 0..10 {
        baton_simhost::run(seed, churn("/data".into(), seed, 2000));
    }
}

/// A node's hint of an inner block names a right sibling that has since been merged into that block.
#[test]
fn a_stale_hint_is_not_taken_for_damage() {
    const TREE: Tree = Tree::system(0);
    const OTHER: Tree = Tree::system(1);
    const ROWS: u32 = 2000;
    async fn fill(forest: &Forest, tree: Tree, keys: impl Iterator<Item = u32>) {
        for key in keys {
            forest.put(tree, &key.to_be_bytes(), &[7; 80]).await.unwrap();
        }
    }
    baton_simhost::run(1, async {
        let cluster = baton_testbed::Cluster::new(512, baton_cache::Config::default());
        let (a, b) =
            (cluster.start_node(1, |_, _| ()).await, cluster.start_node(2, |_, _| ()).await);
        let merger = a.machine.call(async move { open(&a.cache, 0).await }).await.unwrap();
        let opening = async move { Forest::open(b.cache, LifeId(2), Slot(1)).await.unwrap() };
        let splitter = b.machine.call(opening).await.unwrap();

        let forest = merger.clone();
        a.machine
            .call(async move {
                fill(&forest, TREE, (0..ROWS).map(|nth| 2 * nth)).await;
                sound(&forest).await;
            })
            .await;
        // Its chores are not running yet, so the links of these splits wait.
        let forest = splitter.clone();
        b.machine.call(async move { fill(&forest, TREE, (1..2 * ROWS).step_by(50)).await }).await;
        a.machine
            .call(async move {
                for key in ROWS / 4..2 * ROWS - ROWS / 4 {
                    merger.remove(TREE, &key.to_be_bytes()).await.unwrap();
                }
                // Links that others owe are posted after a while, and only then can their leaves merge.
                for _ in 0..3 {
                    scan(&merger, TREE, .., Direction::Forward).await;
                    sound(&merger).await;
                }
                fill(&merger, OTHER, 0..2 * ROWS).await;
            })
            .await;
        b.machine
            .call(async move {
                // It sees the freed blocks in their new use.
                scan(&splitter, OTHER, .., Direction::Forward).await;
                baton_host::spawn(splitter.clone().maintain());
                sound(&splitter).await;
            })
            .await;
        assert_eq!(baton_simhost::times_reached("tree-chore-fails"), 0);
    });
}

#[test]
fn a_writer_at_the_edge_does_not_wait_for_another_nodes_load_to_end() {
    const TREE: Tree = Tree::system(0);
    const ROWS: u32 = 40_000;
    baton_simhost::run(1, async {
        let cluster = baton_testbed::Cluster::new(512, baton_cache::Config::default());
        let loader = cluster.start_node(1, |_, _| ()).await;
        let writer = cluster.start_node(2, |_, _| ()).await;
        let (loaded, cache) = (Arc::new(AtomicU32::new(0)), loader.cache.clone());
        let progress = loaded.clone();
        let load = loader.machine.call(async move {
            let forest = open(&cache, 0).await;
            for key in 0..ROWS {
                forest.put(TREE, &key.to_be_bytes(), &[7; 150]).await.unwrap();
                if progress.fetch_add(1, Ordering::Relaxed) % 64 == 0 {
                    baton_host::sleep(Duration::from_micros(500)).await;
                }
            }
        });
        let write = writer.machine.call(async move {
            let forest = open(&writer.cache, 1).await;
            while loaded.load(Ordering::Relaxed) < ROWS / 10 {
                baton_host::sleep(Duration::from_millis(1)).await;
            }
            forest.put(TREE, &u32::MAX.to_be_bytes(), b"last").await.unwrap();
            loaded.load(Ordering::Relaxed)
        });
        let loaded_by_then = futures::join!(load, write).1.unwrap();
        assert!(loaded_by_then < ROWS / 2, "it waited for {loaded_by_then} rows");
    });
}

//! Trees through their public interface, grouped by behaviour.

mod against_a_map;
mod caching;
mod checker;
mod concurrent;
mod crashes;
mod height;
mod space;

use std::ops::RangeBounds;
use std::path::Path;
use std::time::Duration;

use baton_cache::Cache;
use baton_model::{LifeId, Slot};
use baton_tree::{Direction, Forest, Report, Tree};

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

async fn solo(dir: &Path, block_size: usize) -> Cache {
    let (life, cache) = baton_testbed::solo(dir, block_size).await;
    life.start();
    cache
}

/// A forest with its background work running.
async fn open(cache: &Cache, member: u8) -> Forest {
    let life = LifeId(u32::from(member) + 1);
    let forest = Forest::open(cache.clone(), life, Slot(member)).await.unwrap();
    baton_host::spawn(forest.clone().maintain());
    forest
}

/// Runs a test on a new one-node database with one empty tree.
fn with_tree(block_size: usize, test: impl AsyncFnOnce(Forest, Tree) + 'static) {
    baton_simhost::run(1, async move {
        let forest = open(&solo("/data".as_ref(), block_size).await, 0).await;
        let tree = forest.create_tree(b"").await.unwrap();
        test(forest, tree).await;
    });
}

async fn scan<'k>(
    forest: &Forest,
    tree: Tree,
    range: impl RangeBounds<&'k [u8]>,
    direction: Direction,
) -> Entries {
    let mut found = Entries::new();
    let mut scan = forest.scan(tree, range, direction);
    while let Some((leaf, range)) = scan.next().await.unwrap() {
        let entries = range.map(|index| (leaf.key(index).to_vec(), leaf.value(index).to_vec()));
        match direction {
            Direction::Forward => found.extend(entries),
            Direction::Backward => found.extend(entries.rev()),
        }
        baton_host::yield_now().await;
    }
    found
}

/// Checks the database once the background work is done.
async fn sound(forest: &Forest) -> Report {
    while forest.unfinished_chores() > 0 {
        baton_host::sleep(Duration::from_millis(1)).await;
    }
    let report = forest.check().await.unwrap();
    assert_eq!(report.problems, []);
    report
}

fn in_use(report: &Report) -> u64 {
    report.leaves + report.inner_blocks
}

/// A small seeded generator.
struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963);
        (self.0 >> 33) as usize % limit
    }
}

//! What stays in a cache that is smaller than the trees.

use std::time::Duration;

use baton_cache::Config;
use baton_simhost::{Delay, Machine};
use baton_tree::{Direction, Forest, Tree};

use crate::{Dice, in_use, open, scan, sound};

const BLOCK_SIZE: usize = 1024;
const CACHED: usize = 3200;
/// Each leaf holds four entries.
const VALUE: [u8; 170] = [7; 170];
/// Two and a half times the cache, and a fifth of it.
const BIG: u32 = 32_000;
const SMALL: u32 = 2400;

fn with_small_cache(test: impl AsyncFnOnce(Forest) + 'static) {
    baton_simhost::run(1, async move {
        let storage = baton_testbed::storage("/data".as_ref(), "127.0.0.1:0", BLOCK_SIZE).await;
        let capacity_bytes = Config::tiny(BLOCK_SIZE, CACHED).capacity_bytes;
        let config = Config { capacity_bytes, ..Config::default() };
        let (life, cache) = baton_testbed::join(1, &storage, "127.0.0.1:0", config).await;
        life.start();
        test(open(&cache, 0).await).await;
    });
}

async fn filled(forest: &Forest, entries: u32) -> Tree {
    let tree = forest.create_tree(b"").await.unwrap();
    for key in 0..entries {
        forest.put(tree, &key.to_be_bytes(), &VALUE).await.unwrap();
    }
    forest.cache().checkpoint().await.unwrap();
    tree
}

/// Scans a whole tree, and returns how many blocks that read from storage.
async fn reads_of_scan(forest: &Forest, tree: Tree, entries: u32, direction: Direction) -> u64 {
    let before = forest.cache().statistics().blocks_read;
    assert_eq!(scan(forest, tree, .., direction).await.len(), entries as usize);
    forest.cache().statistics().blocks_read - before
}

#[test]
fn a_long_scan_reads_each_block_once_and_leaves_a_table_that_is_in_use() {
    for direction in [Direction::Forward, Direction::Backward] {
        with_small_cache(async move |forest| {
            let (small, big) = (filled(&forest, SMALL).await, filled(&forest, BIG).await);
            let cold = reads_of_scan(&forest, small, SMALL, direction).await;
            assert!(cold > CACHED as u64 / 8, "one scan may keep all its {cold} blocks");
            for _ in 0..3 {
                reads_of_scan(&forest, small, SMALL, direction).await;
            }
            assert_eq!(reads_of_scan(&forest, small, SMALL, direction).await, 0);

            let reads = reads_of_scan(&forest, big, BIG, direction).await;
            let blocks = forest.size(big).await.unwrap();
            assert!(reads <= blocks, "{reads} reads of {blocks} blocks");
            let again = reads_of_scan(&forest, small, SMALL, direction).await;
            assert!(again < cold / 4, "{again} of {cold} blocks were evicted");
        });
    }
}

#[test]
fn inner_blocks_outlast_the_leaves_that_pass_through() {
    with_small_cache(async |forest| {
        let (rare, busy) = (filled(&forest, SMALL).await, filled(&forest, BIG).await);
        let (key, dice) = (0u32.to_be_bytes(), &mut Dice(1));
        let leaf = forest.read(rare, &key).await.unwrap().block().id();
        for _ in 0..2 * CACHED {
            forest.read(busy, &(dice.below(BIG as usize) as u32).to_be_bytes()).await.unwrap();
        }
        assert!(forest.cache().try_read(leaf).is_none(), "the leaf is still cached");
        assert_eq!(forest.guess_leaf(rare, &key), Some(leaf));
    });
}

#[test]
fn a_check_reads_each_block_about_once_wherever_the_leaves_lie() {
    with_small_cache(async |forest| {
        let tree = forest.create_tree(b"").await.unwrap();
        for key in (0..BIG).map(|number| number.wrapping_mul(2_654_435_761)) {
            forest.put(tree, &key.to_be_bytes(), &VALUE).await.unwrap();
        }
        sound(&forest).await;
        let before = forest.cache().statistics().blocks_read;
        let blocks = in_use(&sound(&forest).await);
        let reads = forest.cache().statistics().blocks_read - before;
        assert!(reads < blocks * 5 / 4, "{reads} reads of {blocks} blocks");
    });
}

#[test]
fn a_drop_does_not_wait_for_its_leaves_a_few_at_a_time() {
    with_small_cache(async |forest| {
        let tree = filled(&forest, BIG).await;
        let blocks = in_use(&sound(&forest).await);
        Machine::current().disk().set_delay(Some(Delay::exactly_micros(2000)));
        let began = baton_host::now();
        forest.drop_tree(tree).await.unwrap();
        while forest.unfinished_chores() > 0 {
            baton_host::sleep(Duration::from_millis(1)).await;
        }
        let waits = began.elapsed().as_micros() as u64 / 2000;
        assert!(waits < blocks / 16, "{blocks} blocks took as long as {waits} reads");
    });
}

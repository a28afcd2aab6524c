//! A tree stays low, whatever the length of its keys and the order in which they come.

use baton_tree::{Direction, Forest, Tree};

use crate::{scan, sound, with_tree};

const ROWS: u16 = 600;

/// Keys that differ only at their ends, so that no fence is shorter than a key.
fn key(len: usize, number: u16) -> Vec<u8> {
    [&vec![7; len - 2][..], &number.to_be_bytes()].concat()
}

async fn height(forest: &Forest, tree: Tree) -> u8 {
    forest.cache().read(tree.root).await.unwrap()[1]
}

/// With two children or more for each inner node, there are no more of those than leaves.
fn stays_low(order: fn(u16) -> u16) {
    for len in (60..=92).step_by(2) {
        with_tree(512, async move |forest, tree| {
            let before = sound(&forest).await;
            for number in (0..ROWS).map(order) {
                forest.put(tree, &key(len, number), &[1; 60]).await.unwrap();
                let height = height(&forest, tree).await;
                assert!(height <= 10, "{height} levels, with keys of {len} bytes");
            }
            let after = sound(&forest).await;
            let inner = after.inner_blocks - before.inner_blocks;
            assert!(inner <= after.leaves, "{inner} inner blocks, with keys of {len} bytes");
            assert_eq!(scan(&forest, tree, .., Direction::Forward).await.len(), ROWS.into());
        });
    }
}

#[test]
fn long_keys_in_descending_order() {
    stays_low(|at| ROWS - at);
}

#[test]
fn long_keys_in_ascending_order() {
    stays_low(|at| at);
}

#[test]
fn long_keys_that_descend_in_the_middle_of_a_tree() {
    stays_low(|at| if at < 40 { at * 1000 } else { 21_000 - at });
}

#[test]
fn long_keys_that_converge() {
    stays_low(|at| if at % 2 == 0 { at } else { 2 * ROWS - at });
}

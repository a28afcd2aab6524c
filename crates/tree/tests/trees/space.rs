//! Leaves get filled, and blocks get reused.

use std::sync::Arc;

use baton_model::{LifeId, Member, NodeId, Slot, View, ViewNumber};
use baton_tree::{Forest, Report, Tree, TreeError};

use crate::{Dice, in_use, open, sound, with_tree};

async fn load(forest: &Forest, tree: Tree, keys: impl IntoIterator<Item = u64>) {
    for key in keys {
        forest.put(tree, &key.to_be_bytes(), &[7; 50]).await.unwrap();
    }
}

fn percent_full(keys: Vec<u64>) -> u64 {
    let (sender, result) = std::sync::mpsc::channel();
    with_tree(8192, async move |forest, tree| {
        let before = sound(&forest).await;
        load(&forest, tree, keys).await;
        let after = sound(&forest).await;
        sender.send(100 * after.leaf_bytes / (8192 * (after.leaves - before.leaves + 1))).unwrap();
    });
    result.recv().unwrap()
}

#[test]
fn an_ascending_load_fills_its_leaves() {
    assert!(percent_full((0..40_000).collect()) >= 92);
}

#[test]
fn sixteen_nodes_ascending_in_their_own_ranges_fill_their_leaves() {
    let keys = (0..160_000).map(|n| ((n % 16) << 32) + n / 16);
    assert!(percent_full(keys.collect()) >= 90);
}

#[test]
fn a_nearly_ascending_load_fills_its_leaves() {
    let mut dice = Dice(1);
    assert!(percent_full((0..40_000).map(|n| 8 * n + dice.below(30) as u64).collect()) >= 85);
}

#[test]
fn a_random_load_fills_over_half() {
    let mut dice = Dice(1);
    assert!(percent_full((0..40_000).map(|_| dice.below(1 << 30) as u64).collect()) >= 60);
}

fn total(report: &Report) -> u64 {
    in_use(report) + report.free_blocks
}

#[test]
fn a_queue_stays_the_same_size() {
    with_tree(512, async |forest, tree| {
        let mut sizes = Vec::new();
        for round in 0..12 {
            let keys = 1000 * round..1000 * (round + 1);
            load(&forest, tree, keys.clone()).await;
            for key in keys {
                assert!(forest.remove(tree, &key.to_be_bytes()).await.unwrap());
            }
            sizes.push(sound(&forest).await);
        }
        let (first, last) = (&sizes[0], &sizes[11]);
        assert_eq!(last.leaves, 1 + 8, "one leaf is left, beside those of the fixed trees");
        assert!(total(last) <= total(first) + 40, "{first:?} grew to {last:?}");
    });
}

#[test]
fn a_dropped_tree_gives_back_every_block() {
    with_tree(512, async |forest, _| {
        let before = sound(&forest).await;
        let mut totals = Vec::new();
        for _ in 0..3 {
            let tree = forest.create_tree(b"born").await.unwrap();
            load(&forest, tree, 0..5000).await;
            forest.put_overflow(tree, b"note", &[1; 20_000]).await.unwrap();
            assert!(forest.trees().await.unwrap().contains(&(tree, b"born".to_vec())));

            forest.drop_tree(tree).await.unwrap();
            assert_eq!(forest.trees().await.unwrap().len(), 1);
            let after = sound(&forest).await;
            assert_eq!(in_use(&after), in_use(&before));
            assert_eq!(forest.read(tree, b"").await.err(), Some(TreeError::Dropped(tree.id)));
            assert!(forest.put_overflow(tree, b"note", b"late").await.is_err());
            totals.push(total(&after));
        }
        assert!(totals[2] <= totals[0] + 40, "{totals:?}");
    });
}

#[test]
fn a_survivor_finishes_a_dead_nodes_drop_and_uses_its_reserve() {
    with_tree(512, async |survivor, kept| {
        let before = sound(&survivor).await;
        // With no background work, this one gets no further than a node that dies at once.
        let doomed = Forest::open(survivor.cache().clone(), LifeId(9), Slot(5)).await.unwrap();
        let tree = doomed.create_tree(b"").await.unwrap();
        load(&doomed, tree, 0..2000).await;
        doomed.drop_tree(tree).await.unwrap();
        let abandoned = sound(&survivor).await;

        let member = Member {
            life: LifeId(1),
            node: NodeId(1),
            slot: Slot(0),
            admitted: ViewNumber(1),
            token: 0,
            sql: String::new(),
            peer: String::new(),
            levels: baton_model::Levels::SUPPORTED,
        };
        survivor.view_changed(&Arc::new(View { members: vec![member], ..View::default() }));
        baton_host::sleep(std::time::Duration::from_secs(1)).await;
        assert_eq!(in_use(&sound(&survivor).await), in_use(&before));
        let reserve = survivor.cache().read(baton_model::BlockId(1 + 5)).await.unwrap();
        assert_eq!(reserve[2..4], [0, 0], "the dead node's reserve is empty");

        load(&open(survivor.cache(), 1).await, kept, 0..1500).await;
        assert_eq!(total(&sound(&survivor).await), total(&abandoned));
    });
}

/// More leaves are emptied than may wait to be merged, and no scan ever comes by them again.
#[test]
fn freeing_many_values_at_once_gives_back_their_leaves() {
    with_tree(512, async |forest, tree| {
        let mut values = Vec::new();
        for _ in 0..24_000 {
            values.push(forest.put_overflow(tree, b"note", &[1; 1500]).await.unwrap());
        }
        let before = sound(&forest).await.leaves;
        for id in values.into_iter().step_by(2) {
            forest.free_overflow(tree, id).await.unwrap();
        }
        let after = sound(&forest).await.leaves;
        assert!(after < before * 2 / 3, "{after} of {before} leaves are left");
    });
}

#[test]
fn a_long_value_that_is_cached_is_not_read_in_one_turn() {
    with_tree(512, async |forest, tree| {
        let id = forest.put_overflow(tree, b"note", &[1; 200_000]).await.unwrap();
        let (mut reading, mut turns) = (std::pin::pin!(forest.read_overflow(tree, id)), 0);
        let read = std::future::poll_fn(|cx| {
            turns += 1;
            reading.as_mut().poll(cx)
        });
        assert_eq!(read.await.unwrap(), Some(vec![1; 200_000]));
        assert!(turns > 3, "{turns} turns");
    });
}

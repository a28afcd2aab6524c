//! The checker notices each kind of damage.
//! The offsets here are those of `docs/internals/trees.md`.

use baton_cache::BlockMut;
use baton_model::BlockId;

use crate::{sound, with_tree};

/// Damages one block of a tree of three levels, and expects a problem that says `cause`.
fn notices(cause: &'static str, victim: Victim, damage: fn(&mut BlockMut, BlockId)) {
    with_tree(512, async move |forest, tree| {
        for key in 0..1000u32 {
            forest.put(tree, &key.to_be_bytes(), &[7; 30]).await.unwrap();
        }
        sound(&forest).await;
        let leaf = forest.read(tree, &500u32.to_be_bytes()).await.unwrap().block().id();
        let victim = match victim {
            Victim::Leaf => leaf,
            Victim::Root => tree.root,
            Victim::Reserve => BlockId(1),
        };
        damage(&mut forest.cache().write(victim).await.unwrap(), leaf);
        let problems = forest.check().await.unwrap().problems;
        assert!(problems.iter().any(|problem| problem.cause.contains(cause)), "{problems:?}");
    });
}

#[derive(Clone, Copy)]
enum Victim {
    Leaf,
    Root,
    Reserve,
}

#[test]
fn keys_out_of_order() {
    notices("out of order", Victim::Leaf, |leaf, _| {
        let slots = [leaf[38], leaf[39], leaf[36], leaf[37]];
        leaf.put(36, &slots);
    });
}

#[test]
fn a_slot_that_points_outside_the_block() {
    notices("malformed", Victim::Leaf, |leaf, _| leaf.put(36, &[255, 255]));
}

#[test]
fn a_wrong_sibling() {
    notices("not the node", Victim::Leaf, |leaf, id| leaf.put(16, &id.0.to_le_bytes()));
}

#[test]
fn a_wrong_child() {
    notices("not the node", Victim::Root, |root, leaf| {
        let cell = usize::from(u16::from_le_bytes([root[36], root[37]]));
        root.put(cell + 4, &leaf.0.to_le_bytes());
    });
}

#[test]
fn a_leaf_of_no_tree() {
    notices("not in the directory", Victim::Leaf, |leaf, _| leaf.put(8, &[0xee; 8]));
}

#[test]
fn a_lost_root() {
    notices("has no root", Victim::Root, |root, _| root.put(0, &[0]));
}

#[test]
fn a_leaked_block() {
    notices("on no free list", Victim::Reserve, |reserve, _| reserve.put(2, &[0, 0]));
}

#[test]
fn a_block_both_used_and_free() {
    notices("and on a free list", Victim::Reserve, |list, leaf| {
        list.put(16, &leaf.0.to_le_bytes())
    });
}

#[test]
fn a_block_listed_twice() {
    notices("more than once", Victim::Reserve, |reserve, _| reserve.copy_within(16..24, 24));
}

#[test]
fn a_listed_tree_whose_root_was_never_written_is_damaged_and_not_dropped() {
    with_tree(512, async |forest, tree| {
        let blank = baton_tree::Tree { root: BlockId(1 << 20), ..tree };
        let error = async || forest.read(blank, b"").await.map(drop).unwrap_err().to_string();
        assert!(error().await.contains("has been lost"));
        forest.drop_tree(tree).await.unwrap();
        assert!(error().await.contains("has been dropped"));
    });
}

//! Names for the places at which transactions meet, under which the plan gives them homes.
//!
//! A row stays in its leaf for long, so the leaf's address names it. But a run of inserts fills a new
//! leaf faster than the plan changes. Each of those leaves inherits one fence from the last: the one
//! that the run is heading for. So that fence names the run, whether it is the entries of one account in
//! an index or the last keys of a whole tree. It takes no knowledge of columns, and a node whose copy
//! of the parent is a few splits old still finds the same name.

use std::hash::BuildHasher;

use baton_model::{BlockId, HashSet};
use baton_tree::{Bounds, Tree};

/// No block has an address with this bit.
const FENCE: u64 = 1 << 63;

/// A tree's last leaf, or *edge*, has no high fence, and goes by the address of the tree's root.
pub fn edge(tree: Tree) -> BlockId {
    tree.root
}

/// The name of the run that an insert of `key` belongs to.
pub fn of(tree: Tree, key: &[u8], Bounds { low, high, .. }: Bounds<'_>) -> BlockId {
    let Some(high) = high else { return edge(tree) };
    // The fence that a run has left behind is one of its own keys, and so is more like the next.
    let likeness = |fence: &[u8]| baton_model::common_prefix(fence, key);
    by_fence(tree, if likeness(low) < likeness(high) { low } else { high })
}

/// The name of a rising run in this leaf.
pub fn by_high_fence(tree: Tree, bounds: Bounds<'_>) -> BlockId {
    bounds.high.map_or(edge(tree), |high| by_fence(tree, high))
}

fn by_fence(tree: Tree, fence: &[u8]) -> BlockId {
    BlockId(HashSet::<()>::default().hasher().hash_one((tree.id, fence)) | FENCE)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(leaf: u64, [low, key, high]: [&str; 3]) -> BlockId {
        let (leaf, low, high) = (BlockId(leaf), low.as_bytes(), Some(high.as_bytes()));
        of(Tree::system(0), key.as_bytes(), Bounds { leaf, low, high })
    }

    #[test]
    fn a_run_of_inserts_keeps_its_name_through_splits_in_either_direction() {
        let rising = name(1, ["ann/100", "ann/150", "bob"]);
        assert_eq!(name(2, ["ann/180", "ann/230", "bob"]), rising);
        let falling = name(3, ["cat", "dan/850", "dan/900"]);
        assert_eq!(name(3, ["cat", "dan/770", "dan/820"]), falling);
        assert_ne!(rising, falling);
    }
}

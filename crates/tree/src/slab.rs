//! Slabs: blocks that are borrowed from the free space, and used by their addresses.
//!
//! A slab is a leaf with one value, which fills it. So it is allocated, checked and freed like any other block
//! of a tree, and a crash leaks none. It stays at its address until its whole tree is dropped.

use std::ops::Range;

use baton_model::{BlockId, LifeId};

use crate::directory::Entry;
use crate::node::{CELL_OVERHEAD, FENCES, Node};
use crate::{Direction, Forest, Result, Tree, TreeId};

/// What the directory notes for a tree of slabs.
const NOTE: &[u8] = b"slabs";
const KEY: usize = 4;

impl Entry {
    pub(crate) fn has_slabs(&self) -> bool {
        self.note == NOTE
    }
}

/// Where a block's room lies, if it is a slab of this tree.
pub fn slab_room(block: &[u8], tree: TreeId) -> Option<Range<usize>> {
    let leaf = Some(Node(block)).filter(|it| it.is_in(tree) && it.level() == 0 && it.len() == 1)?;
    let end = leaf.cell(FENCES).end;
    Some(end - leaf.value(0).len()..end)
}

impl Forest {
    pub async fn create_slab_tree(&self) -> Result<Tree> {
        self.create_tree(NOTE).await
    }

    /// Those that have not been dropped, each with the life that created it.
    pub async fn slab_trees(&self) -> Result<Vec<(Tree, LifeId)>> {
        let listed = self.entries().await?.into_iter().filter(|it| it.has_slabs() && !it.dropped);
        Ok(listed.map(|entry| (entry.tree, entry.tree.id.creator())).collect())
    }

    /// It leaves room for a key, two fences, and the change of one of those.
    pub fn slab_len(&self) -> usize {
        self.limits().room - 3 * KEY - 2 * CELL_OVERHEAD
    }

    /// Adds a slab of zeros. One task adds all of a tree's, and numbers them from 0.
    pub async fn add_slab(&self, tree: Tree, number: u32) -> Result<BlockId> {
        let key: [u8; KEY] = number.to_be_bytes();
        loop {
            let mut leaf = self.pin(tree, 0, &key).await?;
            if leaf.is_empty() {
                // A free block is zero already, so the value costs no log.
                leaf.add_all(0, [(&key[..], &vec![0; self.slab_len()][..])]);
                return Ok(leaf.0.id());
            }
            drop(leaf);
            self.cut_at(tree, &key, 1).await?;
        }
    }

    pub async fn slabs(&self, tree: Tree) -> Result<Vec<BlockId>> {
        let (mut scan, mut slabs) = (self.scan(tree, .., Direction::Forward), Vec::new());
        while let Some((leaf, _)) = scan.next().await? {
            slabs.push(leaf.0.id());
        }
        Ok(slabs)
    }
}

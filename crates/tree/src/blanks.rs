//! Notices blocks that are in use, and yet read as never written. A move between block servers under release
//! 0.7 turned lost blocks into such ones.

use baton_cache::CacheError;
use baton_model::{BlockId, Damage, Version};

use crate::directory::Entry;
use crate::layout::{Kind, get_u16};
use crate::node::{COUNTS, FENCES, Node};
use crate::{Forest, Tree, TreeError};

impl Forest {
    /// Why a tree's root, which has this version, is none of its nodes.
    pub(crate) async fn without_root(&self, tree: Tree, version: Version) -> TreeError {
        if version == Version(0) && tree != Tree::DIRECTORY {
            match self.entry(tree.id).await {
                Ok(Some(Entry { dropped: false, .. })) => {
                    let cause = format!("block {} is in use, and has been lost", tree.root);
                    return CacheError::Damaged(Damage::of(cause)).into();
                }
                Ok(_) | Err(TreeError::Dropped(_)) => {}
                Err(error) => return error,
            }
        }
        TreeError::Dropped(tree.id)
    }
}

/// The children or roots that a block of the trees' space names. Each must have been written.
pub fn blocks_named_by(block: &[u8]) -> Vec<BlockId> {
    if !Kind::Node.is(block) || get_u16(block, COUNTS) < FENCES {
        return Vec::new();
    }
    let node = Node(block);
    if node.level() > 0 {
        (0..node.len()).map(|index| node.child(index)).collect()
    } else if node.is_in(Tree::DIRECTORY.id) {
        let entries =
            (0..node.len()).map(|index| Entry::decode(node.key(index), node.value(index)));
        entries.filter(|entry| !entry.dropped).map(|entry| entry.tree.root).collect()
    } else {
        Vec::new()
    }
}

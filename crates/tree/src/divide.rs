//! Dividing a tree's keys into ranges of about equal size, so that several readers can share it.

use serde::{Deserialize, Serialize};

use crate::node::{Node, Target};
use crate::{Forest, Result, Tree};

/// How many pieces a job is divided into, as long as they are neither tiny nor huge.
pub const PIECES: usize = 64;
/// The most parents of leaves in one range, which makes about 25 MB of 8 KiB blocks.
const MAX_PARENTS: usize = 8;

/// The keys from `start` up to but not including `end`. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySpan {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
}

impl Forest {
    /// How many levels of inner blocks the tree has lately had. A dropped one has none.
    pub async fn height(&self, tree: Tree) -> Result<u8> {
        let root = Node(self.cache().read_hint(tree.root).await?);
        Ok(if root.is_in(tree.id) { root.level() } else { 0 })
    }

    /// Where the leaves end that have the same parent as the leaf of `key`. None if they are the last.
    pub async fn end_of_parent(&self, tree: Tree, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let parent =
            self.find(tree, 1, Target::At(key), async |id| self.cache().read(id).await).await?;
        Ok(parent.high().map(<[u8]>::to_vec))
    }

    /// Ranges that hold every key once, whatever changes meanwhile. It reads only the grandparents of
    /// the leaves, and gives one range for a tree that has none.
    pub async fn divide(&self, tree: Tree) -> Result<Vec<KeySpan>> {
        let read = async |id| self.cache().read(id).await;
        let root = Node(read(tree.root).await?);
        if !root.is_in(tree.id) {
            let version = root.0.version();
            drop(root);
            return Err(Box::pin(self.without_root(tree, version)).await);
        }
        let (mut fences, mut next) = (vec![Vec::new()], (root.level() >= 2).then(Vec::new));
        drop(root);
        while let Some(key) = next {
            let node = self.find(tree, 2, Target::At(&key), read).await?;
            for fence in (0..node.len()).map(|index| node.full_key(index)) {
                if fences.last().is_some_and(|last| **last < *fence) {
                    fences.push(fence.to_vec());
                }
            }
            next = node.high().map(<[u8]>::to_vec);
        }
        let step = (fences.len() / PIECES).clamp(1, MAX_PARENTS);
        let span =
            |at: usize| KeySpan { start: fences[at].clone(), end: fences.get(at + step).cloned() };
        Ok((0..fences.len()).step_by(step).map(span).collect())
    }
}

//! Finding the node of a level that covers a key.
//!
//! The quick way reads whatever copies of inner blocks the cache has, with no lock and no wait,
//! and checks only the block that it arrives at. It steps right once, or for as long as the blocks
//! are at hand, and leaves the stale parent to a background chore.
//! If that is not enough, the careful way reads the current path from the
//! root, which refreshes the copies, and tells parents of any children that they lack.

use std::ops::Deref;

use baton_cache::{BlockMut, CacheError};
use baton_model::BlockId;

use crate::node::{Node, Place, Target};
use crate::split::Link;
use crate::{Forest, Result, Tree, TreeError};

/// How far the quick way goes to the right. A node that fills leaves faster than their parent comes
/// round to it must not make every insert wait for that parent.
const MOST_STEPS: usize = 64;

/// What the cached copies say about where a node is.
pub enum Guess {
    Try(BlockId),
    /// There is no copy of this inner block.
    Missing(BlockId),
    Stale,
}

impl Forest {
    /// Gets the node at `level` that covers `target`, by calling `get` on candidates.
    pub(crate) async fn find<B: Deref<Target = [u8]>>(
        &self,
        tree: Tree,
        level: u8,
        target: Target<'_>,
        get: impl AsyncFn(BlockId) -> Result<B, CacheError>,
    ) -> Result<Node<B>> {
        if let Guess::Try(mut id) = self.guess(tree, level, target) {
            for step in 0..MOST_STEPS {
                if step >= 2 && self.cache().try_read(id).is_none() {
                    break;
                }
                let node = Node(get(id).await?);
                match node.place(tree.id, level, target) {
                    Place::Here => return Ok(node),
                    Place::Right(right) => {
                        self.repair_later(Link::after(tree, &node));
                        id = right;
                    }
                    Place::Elsewhere => break,
                }
            }
        }
        Box::pin(self.find_carefully(tree, level, target, get)).await
    }

    pub(crate) async fn pin(&self, tree: Tree, level: u8, key: &[u8]) -> Result<Node<BlockMut>> {
        self.find(tree, level, Target::At(key), async |id| self.cache().write(id).await).await
    }

    pub(crate) fn guess(&self, tree: Tree, level: u8, target: Target<'_>) -> Guess {
        let mut id = tree.root;
        let mut expected = None;
        let mut steps = 0;
        while expected != Some(level) {
            let Some(node) = self.cache().try_read_hint(id).map(Node) else {
                return Guess::Missing(id);
            };
            let at = expected.unwrap_or(node.level());
            match node.place(tree.id, at, target) {
                Place::Here if at == level => break,
                Place::Here if at > level => {
                    (id, expected) = (node.child(node.entry_for(target)), Some(at - 1));
                }
                Place::Right(right) if steps < MOST_STEPS => {
                    self.repair_later(Link::after(tree, &node));
                    (id, steps) = (right, steps + 1);
                }
                _ => return Guess::Stale,
            }
        }
        Guess::Try(id)
    }

    async fn find_carefully<B: Deref<Target = [u8]>>(
        &self,
        tree: Tree,
        level: u8,
        target: Target<'_>,
        get: impl AsyncFn(BlockId) -> Result<B, CacheError>,
    ) -> Result<Node<B>> {
        let mut last_failure = None;
        loop {
            let root = Node(self.cache().read_shared(tree.root).await?);
            if !root.is_in(tree.id) {
                return Err(TreeError::Dropped(tree.id));
            }
            let (mut id, mut at) = (tree.root, root.level());
            // The pointer just followed, as the block that held it and that block's version.
            let mut source = (tree.root, root.0.version());
            drop(root);
            loop {
                let sibling = if at > level {
                    let node = Node(self.cache().read_shared(id).await?);
                    match node.place(tree.id, at, target) {
                        Place::Here => {
                            source = (id, node.0.version());
                            (id, at) = (node.child(node.entry_for(target)), at - 1);
                            continue;
                        }
                        Place::Right(_) => Link::after(tree, &node),
                        Place::Elsewhere => break,
                    }
                } else {
                    let node = Node(get(id).await?);
                    match node.place(tree.id, at, target) {
                        Place::Here => return Ok(node),
                        Place::Right(_) => Link::after(tree, &node),
                        Place::Elsewhere => break,
                    }
                };
                baton_host::rare!("tree-parent-lacks-a-child");
                match Box::pin(self.repair(&sibling)).await {
                    // The way to the right is open all the same.
                    Ok(()) | Err(TreeError::Cache(CacheError::DiskFull)) => id = sibling.child,
                    Err(error) => return Err(error),
                }
            }
            baton_host::rare!("tree-descent-overtaken");
            // A merge that overtakes a descent changes the parent. To fail in the same way again
            // and again is to follow a pointer that is really wrong.
            let repeats = match last_failure {
                Some((failure, repeats)) if failure == (source, id) => repeats + 1,
                _ => 0,
            };
            if repeats == 8 {
                let cause = format!("block {id} is not the node that block {} names", source.0);
                return Err(CacheError::Damaged(cause).into());
            }
            last_failure = Some(((source, id), repeats));
        }
    }
}

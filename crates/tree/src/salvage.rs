//! Felling a dropped tree past a block that is lost.
//!
//! That block had the only link to the rest of the tree, so the rest is found by reading every block.
//! No split or merge changes which node is the leftmost of a level, so the search can't miss it.

use std::collections::BTreeMap;

use baton_cache::{BlockMut, Cache, CacheError};
use baton_model::BlockId;

use crate::directory::{position, set_position};
use crate::forest::pin_all;
use crate::layout::{Kind, retire};
use crate::node::{Node, TREE};
use crate::{Forest, Result, Tree};

impl Forest {
    /// Overwrites `id`, which is the tree's root or was next to be freed, if it is lost. It fails
    /// while the block may yet be read.
    pub(crate) async fn fell_past(&self, tree: Tree, id: BlockId) -> Result<()> {
        let cache = self.cache();
        let version = match cache.read(id).await {
            Ok(block) if Cache::is_filler(&block) => Ok(block.version()),
            Ok(_) => return Ok(()),
            Err(error @ CacheError::Damaged(_)) => cache.lost_version(id).await.ok_or(error),
            Err(error) => return Err(error.into()),
        };
        // The block never comes back to the tree. So if it has not left yet, that version is the tree's.
        let is_ours = match id == tree.root {
            true => self.entry(tree.id).await?.is_some(),
            false => position(tree, &cache.read(tree.root).await?) == Some(Some(id)),
        };
        if !is_ours {
            return Ok(());
        }
        let (version, [next, below]) = (version?, self.leftmost_remains(tree).await?);
        cache.write_off(id, version);
        if id == tree.root {
            let mut stump = cache.write(id).await?;
            if stump.version() == version && Cache::is_filler(&stump) {
                stump.zero(0..stump.len());
                Kind::Stump.mark(&mut stump);
                stump.put(TREE, &tree.id.0.to_le_bytes());
                set_position(&mut stump, next, below);
            }
        } else {
            let [mut stump, mut lost] = pin_all(cache, [tree.root, id]).await?;
            if position(tree, &stump) == Some(Some(id)) && Cache::is_filler(&lost) {
                set_position(&mut stump, next, below);
                retire(&mut lost);
                BlockMut::finish_together([stump, lost]);
            }
        }
        tracing::warn!(block = %id, "a damaged block of a dropped table or index is overwritten");
        // Until it is stored, a backup fails on it.
        Ok(cache.checkpoint().await?)
    }

    /// Moves the felling to what a search finds, unless another has moved it on from `next`.
    pub(crate) async fn find_position(&self, tree: Tree, next: BlockId) -> Result<()> {
        let [found, below] = self.leftmost_remains(tree).await?;
        let mut stump = self.cache().write(tree.root).await?;
        if position(tree, &stump) == Some(Some(next)) {
            set_position(&mut stump, found, below);
        }
        Ok(())
    }

    /// The leftmost readable nodes of the two highest levels that the tree still has.
    async fn leftmost_remains(&self, tree: Tree) -> Result<[Option<BlockId>; 2]> {
        let cache = self.cache();
        let mut levels = BTreeMap::<u8, (Vec<u8>, BlockId)>::new();
        for id in self.reading_ahead(self.all_allocated().await?) {
            match cache.read(id).await.map(Node) {
                Ok(node) if node.is_in(tree.id) => {
                    if levels.get(&node.level()).is_none_or(|(low, _)| node.low() < &low[..]) {
                        levels.insert(node.level(), (node.low().to_vec(), id));
                    }
                }
                Ok(_) => {}
                Err(CacheError::Damaged(_)) if cache.lost_version(id).await.is_some() => {}
                Err(error) => return Err(error.into()),
            }
            baton_host::yield_now().await;
        }
        Ok([(); 2].map(|()| levels.pop_last().map(|(_, (_, id))| id)))
    }
}

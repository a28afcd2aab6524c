//! Overwriting lost blocks that no tree uses, since a backup fails on them.
//!
//! No split or merge can touch a block that can't be read. So if a tree has one, it keeps its range
//! of keys, and a walk over all keys of its level meets it. A lost block that no walk meets is free, or
//! was a dropped tree's. It is taken off the free lists, and then retired. A crash leaves it to be found
//! again.

use std::cell::Cell;
use std::collections::BTreeMap;

use baton_cache::{Block, BlockMut, Cache, CacheError, Mode};
use baton_host::planted;
use baton_model::{BlockId, Version};

use crate::check::READ_AHEAD;
use crate::descent::Guess;
use crate::layout::{Kind, retire};
use crate::node::{Node, Place, Target};
use crate::{Forest, Result, Tree, TreeError};

/// Blocks that no cache and no server has, with their stored versions.
pub type Lost = BTreeMap<BlockId, Version>;

impl Forest {
    /// Overwrites those of the `lost` blocks that no tree uses, and returns them. While any tree that
    /// is in use has damage, it fails.
    pub async fn reclaim(&self, mut lost: Lost) -> Result<Vec<BlockId>> {
        let all = lost.clone();
        // A drop retires the lost blocks that it meets, and no longer needs those that it has missed.
        self.finish_drops().await?;
        let listed = self.entries().await?.into_iter().map(|entry| entry.tree);
        for tree in Tree::all_fixed().chain(listed) {
            let read = async |id| self.cache().read(id).await;
            let strike = async |tree| self.strike_blocks_of(tree, &mut lost, read).await;
            match self.following(tree, strike).await {
                Ok(()) | Err(TreeError::Dropped(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.finish_drops().await?;
        for space in &self.0.spaces {
            while space.unlist(&lost).await? && self.may_list_any(&lost).await? {}
        }
        for (id, version) in self.unlisted_blocks(&lost).await? {
            self.free_unlisted(id, version, lost.get(&id) == Some(&version)).await?;
        }
        self.cache().checkpoint().await?;
        let mut overwritten = Vec::new();
        for (id, version) in all {
            if self.cache().read(id).await.is_ok_and(|block| block.version() > version) {
                overwritten.push(id);
            }
        }
        Ok(overwritten)
    }

    /// Under load, something has always moved during a pass over the lists. This tells whether that mattered.
    async fn may_list_any(&self, lost: &Lost) -> Result<bool> {
        match self.sound_free_lists().await {
            Ok(lists) => Ok(lost.keys().any(|&id| lists.has(id))),
            Err(TreeError::Cache(CacheError::Damaged(_))) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Whether a walk over a tree and its side tree ends at one of the `lost` blocks. It fails on any other
    /// damage.
    pub async fn has_any(&self, tree: Tree, lost: &Lost) -> Result<bool> {
        let side = self.entry(tree.id.side()).await?.map(|entry| entry.tree);
        for tree in [tree].into_iter().chain(side) {
            if self.ends_at_any(tree, lost).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn ends_at_any(&self, tree: Tree, lost: &Lost) -> Result<bool> {
        let last = Cell::new(tree.root);
        let read = async |id| {
            last.set(id);
            self.cache().read(id).await
        };
        match self.strike_blocks_of(tree, &mut Lost::new(), read).await {
            Err(TreeError::Cache(CacheError::Damaged(_))) if lost.contains_key(&last.get()) => {
                Ok(true)
            }
            Ok(()) | Err(TreeError::Dropped(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Reads every block of a tree. A disk may give back one that was lost, so none counts as unused.
    /// It goes from right to left, since a load may add leaves at the right faster than it could follow.
    async fn strike_blocks_of(
        &self,
        tree: Tree,
        lost: &mut Lost,
        read: impl AsyncFn(BlockId) -> Result<Block, CacheError> + Copy,
    ) -> Result<()> {
        let root = Node(read(tree.root).await?);
        if !root.is_in(tree.id) {
            return Err(TreeError::Dropped(tree.id));
        }
        let levels = 0..=root.level();
        drop(root);
        lost.remove(&tree.root);
        for level in levels {
            let mut end: Option<Vec<u8>> = None;
            while end.as_ref().is_none_or(|end| !end.is_empty()) {
                let target = end.as_deref().map_or(Target::End, Target::Before);
                self.prefetch_before(tree, level, target);
                let node = match self.find(tree, level, target, read).await {
                    Err(error @ TreeError::Cache(CacheError::Damaged(_))) => {
                        return retrace(tree, level, target, read).await.and(Err(error));
                    }
                    found => found?,
                };
                lost.remove(&node.0.id());
                end = Some(node.low().to_vec());
                drop(node);
                baton_host::yield_now().await;
            }
        }
        Ok(())
    }

    /// Starts to fetch the nodes before the target's, as the parent at hand has them.
    fn prefetch_before(&self, tree: Tree, level: u8, target: Target<'_>) {
        if let Guess::Try(id) = self.guess(tree, level + 1, target)
            && let Some(parent) = self.cache().try_read_hint(id).map(Node)
            && parent.place(tree.id, level + 1, target) == Place::Here
        {
            let count = READ_AHEAD.min(self.cache().capacity() / 8);
            for index in (0..parent.entry_for(target)).rev().take(count) {
                self.cache().prefetch(parent.child(index), Mode::Shared);
            }
        }
    }

    /// The blocks that were free or lost at some version, and on no list after that. A lost trunk
    /// leaves many. The lost ones come last, so that whoever finds them again finds the rest too.
    async fn unlisted_blocks(&self, lost: &Lost) -> Result<Vec<(BlockId, Version)>> {
        let (lists, mut found) = (self.sound_free_lists().await?, Vec::new());
        let allocated = lists.allocated().into_iter().flatten();
        for id in self.reading_ahead(allocated.map(BlockId).filter(|&id| !lists.has(id))) {
            match self.cache().read(id).await {
                Ok(block) if Kind::Free.is(&block) || Kind::Trunk.is(&block) => {
                    found.push((id, block.version()));
                }
                Ok(_) | Err(CacheError::Damaged(_)) => {}
                Err(error) => return Err(error.into()),
            }
            baton_host::yield_now().await;
        }
        found.extend(lost.iter().filter(|&(&id, _)| lists.is_allocated(id)).map(|(&a, &b)| (a, b)));
        let lists = self.sound_free_lists().await?;
        found.retain(|&(id, _)| !lists.has(id));
        Ok(found)
    }

    /// Whatever lists a block or takes it into a tree gives it a new version, and so does this.
    async fn free_unlisted(&self, id: BlockId, version: Version, is_lost: bool) -> Result<()> {
        if is_lost {
            self.cache().write_off(id, version);
        }
        let ([mut block], mut reserve) = self.space_of(id).pin_to_free([id]).await?;
        let is_unused = Cache::is_filler(&block) || Kind::Free.is(&block) || Kind::Trunk.is(&block);
        if is_unused && block.version() == version {
            baton_host::rare!("tree-frees-an-unlisted-block");
            if is_lost {
                retire(&mut block);
            } else {
                block.renew();
                reserve.free(&mut block);
            }
            BlockMut::finish_together([block, reserve.0]);
        }
        Ok(())
    }
}

/// Goes the way of a descent that has failed, with no reads but by `read`, which so meets the same block.
async fn retrace(
    tree: Tree,
    level: u8,
    target: Target<'_>,
    read: impl AsyncFn(BlockId) -> Result<Block, CacheError>,
) -> Result<()> {
    let mut id = tree.root;
    while !planted!("lost-inner-block-goes-unnamed") {
        let node = Node(read(id).await?);
        id = match node.place(tree.id, node.level(), target) {
            Place::Here if node.level() > level => node.child(node.entry_for(target)),
            Place::Right(right) => right,
            Place::Here | Place::Elsewhere => break,
        };
    }
    Ok(())
}

//! Zeroing the bytes that no entry uses, so that they reach no later backup.
//!
//! A block is zeroed as it is freed. Within a live node, the room that an entry has left keeps its
//! bytes until it is used again, because zeroing it would add to the log of every update.

use std::ops::{Deref, Range};

use baton_model::BlockId;

use crate::layout::Kind;
use crate::node::{Node, slot_at};
use crate::space::List;
use crate::{Direction, Forest, Lost, Result, Tree, TreeId};

impl Forest {
    /// Whether the tree exists and has not been dropped.
    pub async fn is_live(&self, id: TreeId) -> Result<bool> {
        let is_fixed = Tree::all_fixed().any(|tree| tree.id == id);
        Ok(is_fixed || self.entry(id).await?.is_some_and(|entry| !entry.dropped))
    }

    /// Returns once every block of the trees that have been dropped so far is free.
    pub async fn finish_drops(&self) -> Result<()> {
        for entry in self.entries().await?.into_iter().filter(|entry| entry.dropped) {
            self.fell(entry.tree).await?;
        }
        Ok(())
    }

    /// Zeroes the unused bytes in the leaves of a tree and of its overflow.
    pub async fn scrub_leaves(&self, tree: Tree) -> Result<()> {
        let side = self.entry(tree.id.side()).await?.map(|entry| entry.tree);
        for tree in [tree].into_iter().chain(side) {
            let scrub = async |tree| {
                let mut scan = self.scan(tree, .., Direction::Forward);
                while let Some((leaf, _)) = scan.next().await? {
                    self.scrub(leaf.block().id()).await?;
                }
                Ok(())
            };
            self.following(tree, scrub).await?;
        }
        Ok(())
    }

    /// Zeroes the unused bytes of every block, free ones included.
    pub async fn scrub_all(&self) -> Result<()> {
        let allocated = self.all_allocated().await?;
        let fixed = Tree::fixed_blocks();
        let mut lost = Lost::new();
        for id in self.reading_ahead((fixed.start.0..fixed.end.0).map(BlockId).chain(allocated)) {
            if let Err(error) = self.scrub(id).await {
                lost.insert(id, self.cache().lost_version(id).await.ok_or(error)?);
            }
        }
        if !lost.is_empty() {
            self.reclaim(lost.clone()).await?;
        }
        for id in lost.into_keys() {
            self.scrub(id).await?;
        }
        Ok(())
    }

    async fn scrub(&self, id: BlockId) -> Result<()> {
        let copy = self.cache().read(id).await?;
        if unused(&copy).into_iter().any(|range| copy[range].iter().any(|&byte| byte != 0)) {
            drop(copy);
            let mut block = self.cache().write(id).await?;
            unused(&block).into_iter().for_each(|range| block.zero(range));
        }
        baton_host::yield_now().await;
        Ok(())
    }
}

fn unused(block: &impl Deref<Target = [u8]>) -> Vec<Range<usize>> {
    let block = &**block;
    let mut used = Vec::new();
    if Kind::Node.is(block) {
        let node = Node(block);
        used.push(0..slot_at(node.slots()));
        used.extend((0..node.slots()).map(|slot| node.cell(slot)));
        used.sort_unstable_by_key(|range| range.start);
    } else if Kind::Trunk.is(block) {
        used.push(0..List(block).end());
    } else if !Kind::Free.is(block) {
        return Vec::new();
    }
    let starts = [0].into_iter().chain(used.iter().map(|range| range.end));
    let ends = used.iter().map(|range| range.start).chain([block.len()]);
    starts.zip(ends).map(|(start, end)| start..end).collect()
}

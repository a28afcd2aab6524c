//! Making a fixed tree whole again without the entries that its lost leaves held.
//!
//! Each lost node is built anew at its own address. No split or merge can touch it meanwhile, so its
//! low fence, its right sibling and its first child stay what they were. Its parent may never have
//! heard of that sibling, so they are found by reading every block. An inner node gets only its first
//! child, and learns of the rest as it does after a split.
//!
//! If the life ends before the new node is stored, the block is lost again, with what was put in it.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_cache::{Cache, CacheError};
use baton_model::{BlockId, Damage};

use crate::area::Area;
use crate::edit::Frame;
use crate::node::Node;
use crate::{Forest, Lost, Result, Tree};

/// The nodes below a root, by their levels and low fences.
type Outline = BTreeMap<(u8, Vec<u8>), BlockId>;

impl Forest {
    /// Builds anew those nodes of a fixed tree that are `lost`, and stores them. `warning` is an entry
    /// of the first leaf, which tells readers that others may be missing. It is there before any are.
    pub async fn rebuild(
        &self,
        tree: Tree,
        outline: Outline,
        lost: &Lost,
        warning: (&[u8], &[u8]),
    ) -> Result<()> {
        let top = outline.last_key_value().map_or(0, |((level, _), _)| *level);
        let root = (top + 1, Vec::new());
        let mut nodes = Vec::from_iter(outline.iter().chain([(&root, &tree.root)]));
        nodes.retain(|(_, id)| lost.contains_key(id));
        // The way to the first leaf must be open, before the warning can be put there.
        nodes.sort_by_key(|((level, _), _)| *level == 0);
        for (&(level, ref low), &id) in nodes {
            let first_child = match level.checked_sub(1) {
                Some(below) => Some(*outline.get(&(below, low.clone())).ok_or_else(|| {
                    CacheError::Damaged(Damage::of(format!("block {id} and its child are lost")))
                })?),
                None => None,
            };
            if level == 0 && !low.is_empty() {
                self.put(tree, warning.0, warning.1).await?;
            }
            let next = outline.range((level, low.clone())..(level + 1, Vec::new())).nth(1);
            let right = next.map(|((_, high), &right)| (right, &high[..]));
            let frame = Frame { low, right, ..Frame::only(tree.id, level) };
            self.cache().write_off(id, lost[&id]);
            let mut block = self.cache().write(id).await?;
            if Cache::is_filler(&block) {
                block.zero(0..block.len());
                match first_child {
                    Some(child) => frame.build_over(&mut block, child),
                    None => frame.build(&mut block, low.is_empty().then_some(warning)),
                }
                tracing::warn!(block = %id, "a damaged block of passing state is overwritten");
            }
        }
        Ok(self.cache().checkpoint().await?)
    }

    /// The nodes that can be read, and those that they name.
    pub async fn outline(&self, tree: Tree, lost: &Lost) -> Result<Outline> {
        assert!(tree.is_fixed(), "only a fixed tree's first leaf is known");
        let mut outline = Outline::from([((0, Vec::new()), tree.root.next())]);
        self.trace(tree, tree.root.0..tree.root.0 + 2, lost, &mut outline).await?;
        // In this order, it misses no node that moves meanwhile.
        for area in Area::ALL {
            self.trace(tree, self.allocated(area).await?, lost, &mut outline).await?;
        }
        Ok(outline)
    }

    async fn trace(
        &self,
        tree: Tree,
        blocks: Range<u64>,
        lost: &Lost,
        outline: &mut Outline,
    ) -> Result<()> {
        for id in self.reading_ahead(blocks.map(BlockId).filter(|id| !lost.contains_key(id))) {
            baton_host::yield_now().await;
            let node = Node(self.cache().read(id).await?);
            if !node.is_in(tree.id) {
                continue;
            }
            let level = node.level();
            outline.extend((id != tree.root).then(|| ((level, node.low().to_vec()), id)));
            outline.extend(node.high().map(|high| (level, high.to_vec())).zip(node.right()));
            for index in (0..node.len()).filter(|_| level > 0) {
                outline.insert((level - 1, node.full_key(index).to_vec()), node.child(index));
            }
        }
        Ok(())
    }
}

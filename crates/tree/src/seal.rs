//! Seals, which let a scan pass over all the leaves of a parent once it has seen one of them.
//!
//! A large load leaves many leaves that no other reader can see anything in. The loader *seals* each parent
//! that it has filled, and a seal is a bit in the parent and in each of its leaves.
//!
//! Invariant: while a parent is sealed, every leaf in its range is sealed, has the same pruned mark, and holds
//! only entries that passed its sealer's test. So the parent's seal is broken before any of those leaves is
//! changed. A split hands the bit on, and a merge breaks the parent's seal as it notes the reshaping.

use std::ops::Deref;

use baton_cache::BlockMut;
use baton_host::{planted, rare};
use baton_model::BlockId;

use crate::descent::Guess;
use crate::layout::get_u64;
use crate::node::{Node, PRUNED, Place, Target};
use crate::{Forest, Result, Tree};

const SEALED: u64 = 1 << 63;
/// In a parent, while its leaves are being sealed. A writer of one of them breaks this too.
const SEALING: u64 = 1 << 62;
/// They share a word with a leaf's pruned mark, or with the version at which a parent was reshaped.
pub const SEAL_BITS: u64 = SEALED | SEALING;

impl<B: Deref<Target = [u8]>> Node<B> {
    #[inline]
    pub fn is_sealed(&self) -> bool {
        self.seal() == SEALED
    }

    #[inline]
    fn seal(&self) -> u64 {
        get_u64(&self.0, PRUNED) & SEAL_BITS
    }
}

impl Node<BlockMut> {
    fn set_seal(&mut self, seal: u64) {
        set_seal(&mut self.0, seal);
    }

    /// For a new right sibling.
    pub(crate) fn share_seal_with(&self, sibling: &mut BlockMut) {
        if self.level() == 0 && self.is_sealed() && !planted!("seal-is-lost-in-a-split") {
            set_seal(sibling, SEALED);
        }
    }
}

fn set_seal(node: &mut BlockMut, seal: u64) {
    node.put(PRUNED, &(get_u64(node, PRUNED) & !SEAL_BITS | seal).to_le_bytes());
}

impl Forest {
    /// The parent of the leaf that covers `key`, if the inner blocks that are at hand are to be believed.
    pub fn guess_parent(&self, tree: Tree, key: &[u8]) -> Option<BlockId> {
        match self.guess(tree, 1, Target::At(key)) {
            Guess::Try(parent) => Some(parent),
            Guess::Missing(_) | Guess::Stale => None,
        }
    }

    /// Seals a parent if all the values in its leaves pass `test`, and nobody interferes.
    pub async fn seal(&self, tree: Tree, id: BlockId, test: impl Fn(&[u8]) -> bool) -> Result<()> {
        let mut parent = Node(self.cache().write(id).await?);
        if !parent.is_in(tree.id) || parent.level() != 1 || parent.seal() != 0 {
            return Ok(());
        }
        let Some(end) = parent.high().map(<[u8]>::to_vec) else { return Ok(()) };
        let (mut next, begun, mut mark) = (parent.low().to_vec(), parent.0.version().next(), None);
        parent.set_seal(SEALING);
        drop(parent);
        while next < end {
            let mut leaf = self.pin(tree, 0, &next).await?;
            // One that is sealed already may have a writer, who has found the parent unsealed.
            let is_fit = !leaf.is_sealed()
                && *mark.get_or_insert(leaf.pruned()) == leaf.pruned()
                && (0..leaf.len()).all(|index| test(leaf.value(index)));
            let Some(high) = leaf.high().filter(|_| is_fit) else { return Ok(()) };
            high.clone_into(&mut next);
            leaf.set_seal(SEALED);
            drop(leaf);
            baton_host::yield_now().await;
        }
        let mut parent = Node(self.cache().write(id).await?);
        if parent.0.version() == begun || planted!("seal-overlooks-a-writer") {
            rare!("tree-parent-is-sealed");
            parent.set_seal(SEALED);
        }
        Ok(())
    }

    /// Unseals a pinned leaf if that takes no wait.
    #[cold]
    pub(crate) fn try_unseal(&self, tree: Tree, leaf: &mut Node<BlockMut>) -> bool {
        let parent = self.guess_parent(tree, leaf.low()).and_then(|id| self.cache().try_read(id));
        let is_broken = parent.map(Node).is_some_and(|parent| {
            parent.place(tree.id, 1, Target::At(leaf.low())) == Place::Here && parent.seal() == 0
        }) || planted!("seal-outlasts-a-write");
        if is_broken {
            leaf.set_seal(0);
        }
        is_broken
    }

    /// Takes the pinned leaf of `key`, and gives that key's leaf back once it has no seal.
    pub(crate) async fn unseal(
        &self,
        tree: Tree,
        key: &[u8],
        mut leaf: Node<BlockMut>,
    ) -> Result<Node<BlockMut>> {
        while leaf.is_sealed() && !self.try_unseal(tree, &mut leaf) {
            let seen = (leaf.0.id(), leaf.0.version());
            drop(leaf);
            let read = async |id| self.cache().read_shared(id).await;
            if self.find(tree, 1, Target::At(key), read).await?.seal() != 0 {
                rare!("tree-seal-is-broken");
                self.pin(tree, 1, key).await?.set_seal(0);
            }
            leaf = self.pin(tree, 0, key).await?;
            if (leaf.0.id(), leaf.0.version()) == seen {
                leaf.set_seal(0);
            }
        }
        Ok(leaf)
    }
}

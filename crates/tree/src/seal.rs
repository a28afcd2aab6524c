//! Seals, which let a scan pass over all the leaves of a parent once it has seen one of them.
//!
//! A large load leaves many leaves that no other reader can see anything in. The loader gives each long stretch
//! of them a parent of its own, and *seals* that. A seal is a bit in the parent and in each of its leaves.
//!
//! Invariant: while a parent is sealed, every leaf in its range is sealed, has the same pruned mark, and holds
//! only its sealer's entries. So the parent's seal is broken before any of those leaves is changed, except by
//! the sealer's new entries. A split hands the bit on, and a merge breaks the parent's seal as it notes the
//! reshaping.

use std::ops::{Bound, Deref};

use baton_cache::{Block, BlockMut};
use baton_host::{planted, rare};
use baton_model::BlockId;

use crate::descent::Guess;
use crate::layout::get_u64;
use crate::node::{Node, PRUNED, Place, Target};
use crate::{Direction, Forest, KeySpan, Result, Tree};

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

    /// Whether it has values, and all of them pass `test`.
    pub fn holds_only(&self, test: impl Fn(&[u8]) -> bool) -> bool {
        !self.is_empty() && (0..self.len()).all(|index| test(self.value(index)))
    }

    #[inline]
    fn seal(&self) -> u64 {
        get_u64(&self.0, PRUNED) & SEAL_BITS
    }
}

impl Node<BlockMut> {
    /// The block always gets a new version.
    fn set_seal(&mut self, seal: u64) {
        if self.seal() == seal { self.0.renew() } else { set_seal(&mut self.0, seal) }
    }

    /// For a new right sibling.
    pub(crate) fn share_seal_with(&self, sibling: &mut BlockMut) {
        if self.is_sealed() && !planted!("seal-is-lost-in-a-split") {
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

    /// Seals those of a parent's leaves whose values all pass `test`, if nobody interferes. Unless that is all
    /// of them, it takes only stretches of `least` leaves or more, and cuts the parent at their ends.
    pub async fn seal(
        &self,
        tree: Tree,
        id: BlockId,
        least: usize,
        test: impl Fn(&[u8]) -> bool,
    ) -> Result<()> {
        for stretch in self.find_stretches(tree, id, least, &test).await? {
            for fence in stretch.end.iter().chain([&stretch.start]) {
                self.cut_at(tree, fence, 2).await?;
            }
            self.seal_parent(tree, stretch, &test).await?;
        }
        Ok(())
    }

    async fn find_stretches(
        &self,
        tree: Tree,
        id: BlockId,
        least: usize,
        test: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<KeySpan>> {
        let parent = Node(self.cache().read(id).await?);
        if !parent.is_in(tree.id) || parent.level() != 1 || parent.is_sealed() {
            return Ok(Vec::new());
        }
        let end = parent.high().map_or(Bound::Unbounded, Bound::Excluded);
        let mut leaves = self.scan(tree, (Bound::Included(parent.low()), end), Direction::Forward);
        // Each child's pruned mark, if it is fit. So must be the leaves after it that the parent lacks.
        let mut marks = Vec::with_capacity(parent.len());
        while let Some((leaf, _)) = leaves.next().await? {
            let mark = leaf.holds_only(&test).then(|| leaf.pruned());
            let child = parent.entry_for(Target::At(leaf.low().max(parent.low())));
            marks.resize(marks.len().max(child + 1), mark);
            marks[child] = marks[child].filter(|&first| Some(first) == mark);
            drop(leaf);
            baton_host::yield_now().await;
        }
        let fence = |at| if at < parent.len() { Some(parent.full_key(at)) } else { parent.high() };
        let (mut stretches, mut first) = (Vec::new(), 0);
        for alike in marks.chunk_by(PartialEq::eq) {
            if alike[0].is_some() && alike.len() >= least.min(parent.len()) {
                let end = fence(first + alike.len()).map(Vec::from);
                stretches.push(KeySpan { start: parent.full_key(first).into(), end });
            }
            first += alike.len();
        }
        Ok(stretches)
    }

    async fn seal_parent(
        &self,
        tree: Tree,
        KeySpan { start, end }: KeySpan,
        test: impl Fn(&[u8]) -> bool,
    ) -> Result<()> {
        let mut parent = self.pin(tree, 1, &start).await?;
        if parent.is_sealed() || (parent.low(), parent.high()) != (&start[..], end.as_deref()) {
            return Ok(());
        }
        let (id, begun) = (parent.0.id(), parent.0.version().next());
        parent.set_seal(SEALING);
        drop(parent);
        let (mut next, mut mark) = (Some(start), None);
        while let Some(key) = next.filter(|key| end.as_ref().is_none_or(|end| key < end)) {
            let mut leaf = self.pin(tree, 0, &key).await?;
            if *mark.get_or_insert(leaf.pruned()) != leaf.pruned() || !leaf.holds_only(&test) {
                return Ok(());
            }
            next = leaf.high().map(Vec::from);
            // One that is sealed already may have a writer, who has found the parent unsealed. The new
            // version has that writer look again.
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

    /// The parent of the key's leaf, if this node has a lock on it.
    fn current_parent(&self, tree: Tree, key: &[u8]) -> Option<Node<Block>> {
        let parent = Node(self.cache().try_read(self.guess_parent(tree, key)?)?);
        (parent.place(tree.id, 1, Target::At(key)) == Place::Here).then_some(parent)
    }

    fn is_broken_above(&self, tree: Tree, leaf: &Node<BlockMut>) -> bool {
        self.current_parent(tree, leaf.low()).is_some_and(|it| it.seal() == 0)
    }

    /// Unseals a pinned leaf if that takes no wait.
    #[cold]
    pub(crate) fn try_unseal(&self, tree: Tree, leaf: &mut Node<BlockMut>) -> bool {
        let is_broken = self.is_broken_above(tree, leaf) || planted!("seal-outlasts-a-write");
        if is_broken {
            leaf.set_seal(0);
        }
        is_broken
    }

    /// Whether one value of a sealed leaf passes `test`. A split may have left it none, and then a
    /// sibling under the same seal speaks for it.
    fn is_sealed_for(
        &self,
        tree: Tree,
        leaf: &Node<BlockMut>,
        test: impl Fn(&[u8]) -> bool,
    ) -> bool {
        if !leaf.is_empty() {
            return test(leaf.value(0));
        }
        let sibling =
            self.current_parent(tree, leaf.low()).filter(Node::is_sealed).and_then(|parent| {
                let before = parent.position(leaf.low()).checked_sub(1)?;
                let id = Some(parent.child(before)).filter(|&id| id != leaf.0.id())?;
                self.cache()
                    .try_read(id)
                    .map(Node)
                    .filter(|it| it.begins(tree.id, 0, parent.full_key(before)))
            });
        sibling.is_some_and(|it| !it.is_empty() && test(it.value(0)))
    }

    /// Takes the pinned leaf of `key`, and gives that key's leaf back once it has no seal, or may keep
    /// it by the terms of [`Self::write_among`].
    pub(crate) async fn unseal(
        &self,
        tree: Tree,
        key: &[u8],
        mut leaf: Node<BlockMut>,
        is_own: impl Fn(&[u8]) -> bool,
    ) -> Result<Node<BlockMut>> {
        while leaf.is_sealed() {
            if leaf.get(key).is_none()
                && self.is_sealed_for(tree, &leaf, &is_own)
                && !self.is_broken_above(tree, &leaf)
            {
                rare!("tree-sealer-adds-to-a-sealed-leaf");
                break;
            } else if self.try_unseal(tree, &mut leaf) {
                break;
            }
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

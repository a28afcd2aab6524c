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
use std::time::Duration;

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
/// A sweep rests this long for each leaf of a parent, before it breaks its seal. That is about as long
/// as it takes to sweep one.
const REST_PER_LEAF: Duration = Duration::from_micros(250);
/// Before that, it waits for the merges to catch up. Other work may keep asking for more of them.
const FEW_MERGES: usize = 32;
const LONGEST_WAIT_FOR_MERGES: Duration = Duration::from_secs(1);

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

    /// A sweep calls this before it changes a sealed leaf, with no block pinned. If it broke one seal
    /// after another, a scan could never get ahead of it, and would read every leaf that it empties.
    pub async fn let_scans_pass(&self, tree: Tree, key: &[u8]) -> Result<()> {
        let read = async |id| self.cache().read_shared(id).await;
        let parent = self.find(tree, 1, Target::At(key), read).await?;
        if parent.is_sealed() && !planted!("sweep-outruns-scans") {
            let merged = self.until_merges_are_down_to(FEW_MERGES);
            let _ = baton_host::timeout(LONGEST_WAIT_FOR_MERGES, merged).await;
            baton_host::sleep(REST_PER_LEAF * parent.len() as u32).await;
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

    /// Gives the leaves before that of `key` a parent of their own, if there are `least` of them, and
    /// likewise those after it.
    async fn cut_around(&self, tree: Tree, parent: &Node<Block>, key: &[u8], least: usize) {
        let at = parent.entry_for(Target::At(key));
        for (fence, spared) in [(at + 1, parent.len() - at - 1), (at, at)] {
            if spared >= least.max(1) && !planted!("write-breaks-a-whole-seal") {
                rare!("tree-seal-is-cut-around-a-write");
                // The write may well succeed without it, as on a full disk.
                let _ = self.cut_at(tree, parent.full_key(fence), 2).await;
            }
        }
    }

    /// Takes the pinned leaf of `key`, and gives that key's leaf back once it has no seal, or may keep
    /// it by the terms of [`Self::write_among`].
    pub(crate) async fn unseal(
        &self,
        tree: Tree,
        key: &[u8],
        mut leaf: Node<BlockMut>,
        is_own: impl Fn(&[u8]) -> bool,
        spare: impl AsyncFn(&[u8]) -> Option<usize>,
    ) -> Result<Node<BlockMut>> {
        let mut has_fetched_parent = false;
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
            let sample = (!leaf.is_empty()).then(|| leaf.value(0).to_vec());
            drop(leaf);
            let read = async |id| self.cache().read_shared(id).await;
            let parent = self.find(tree, 1, Target::At(key), read).await?;
            // Only with the parent at hand can the sealer tell that an empty leaf is its own.
            if !std::mem::replace(&mut has_fetched_parent, true) && sample.is_none() {
                leaf = self.pin(tree, 0, key).await?;
                continue;
            }
            if let Some(sample) = sample.filter(|it| parent.is_sealed() && !is_own(it))
                && let Some(least) = spare(&sample).await
            {
                self.cut_around(tree, &parent, key, least).await;
            }
            if parent.seal() != 0 {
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

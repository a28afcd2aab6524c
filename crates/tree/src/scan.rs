//! Walking a range of keys leaf by leaf, in either direction.
//!
//! A scan holds no block between leaves, only the part of the range that is left. So it sees each
//! point of the key space exactly once, whatever splits and merges happen meanwhile.

use std::ops::{Bound, Range, RangeBounds};

use baton_cache::{Block, Mode, ScanRing};
use baton_model::BlockId;

use crate::descent::Guess;
use crate::node::{Node, Place, Target};
use crate::{Forest, Leaf, Result, Tree};

/// How many coming leaves are asked for together.
const LEAVES_AT_ONCE: usize = 32;
const PARENTS_AHEAD: usize = 32;
const CACHE_LINE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

impl Direction {
    /// Takes the entry that comes first in this direction.
    #[inline]
    pub fn take(self, entries: &mut Range<usize>) -> Option<usize> {
        match self {
            Self::Forward => entries.next(),
            Self::Backward => entries.next_back(),
        }
    }
}

pub struct Scan {
    forest: Forest,
    tree: Tree,
    unread: Remainder,
    /// The right sibling of the last leaf of a forward scan.
    sibling: Option<BlockId>,
    leaves_read: usize,
    /// How many of the coming leaves have been asked for, and what lies beyond those.
    ahead: Option<(usize, Remainder)>,
    ring: ScanRing,
    /// See [`Self::begin_among`].
    first_leaf: Option<Leaf>,
    /// See [`Self::fix_end`].
    last_leaf: Option<Leaf>,
}

/// What is left of a range: from `start` up to but not including `end`.
#[derive(Clone)]
struct Remainder {
    direction: Direction,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
    is_empty: bool,
}

impl Remainder {
    fn target(&self) -> Target<'_> {
        self.first_going(self.direction)
    }

    fn first_going(&self, direction: Direction) -> Target<'_> {
        match direction {
            Direction::Forward => Target::At(&self.start),
            Direction::Backward => self.end.as_deref().map_or(Target::End, Target::Before),
        }
    }

    /// Whether all of it lies within a leaf that has no entry in it. The leaf must reach its far end.
    fn is_gap_in(&self, last: &Leaf) -> bool {
        last.place(last.tree(), 0, self.target()) == Place::Here
            && last.position(&self.start) == self.end_in(last)
    }

    /// How many of a node's entries lie before the end.
    fn end_in(&self, node: &Node<Block>) -> usize {
        self.end.as_deref().map_or(node.len(), |end| node.position(end))
    }

    /// Goes on beyond these fences.
    fn pass(&mut self, low: &[u8], high: Option<&[u8]>) {
        match (self.direction, high) {
            (Direction::Forward, Some(high)) if self.end.as_deref().is_none_or(|it| high < it) => {
                high.clone_into(&mut self.start);
            }
            (Direction::Backward, _) if *self.start < *low => {
                low.clone_into(self.end.get_or_insert_default());
            }
            _ => self.is_empty = true,
        }
    }
}

impl Forest {
    pub fn scan<'k>(
        &self,
        tree: Tree,
        range: impl RangeBounds<&'k [u8]>,
        direction: Direction,
    ) -> Scan {
        let successor = |key: &[u8]| [key, &[0]].concat();
        let start = match range.start_bound() {
            Bound::Included(key) => key.to_vec(),
            Bound::Excluded(key) => successor(key),
            Bound::Unbounded => Vec::new(),
        };
        let end = match range.end_bound() {
            Bound::Included(key) => Some(successor(key)),
            Bound::Excluded(key) => Some(key.to_vec()),
            Bound::Unbounded => None,
        };
        let is_empty = end.as_ref().is_some_and(|end| *end <= start);
        Scan {
            forest: self.clone(),
            tree,
            unread: Remainder { direction, start, end, is_empty },
            sibling: None,
            leaves_read: 0,
            ahead: None,
            ring: ScanRing::default(),
            first_leaf: None,
            last_leaf: None,
        }
    }
}

impl Scan {
    /// The next leaf, and which of its entries belong to the scan. A leaf with none is returned
    /// too, since its [`Node::pruned`] mark still counts. A backward scan reverses the range.
    pub async fn next(&mut self) -> Result<Option<(Leaf, Range<usize>)>> {
        if self.unread.is_empty {
            return Ok(None);
        }
        if let Some(last) = self.last_leaf.take_if(|last| self.unread.is_gap_in(last)) {
            baton_host::rare!("tree-scan-ends-before-later-keys");
            self.unread.is_empty = true;
            return Ok(Some((last, 0..0)));
        }
        self.read_ahead();
        if let Some(sibling) = self.sibling.filter(|_| self.ahead.is_none()) {
            self.ring.admit(self.forest.cache(), sibling);
        }
        let leaf = match self.first_leaf.take() {
            Some(leaf) => leaf,
            None => self.read().await?,
        };
        if self.leaves_read > 0 {
            // Touching every cache line at once is far quicker than missing each in its turn.
            let lines = leaf.block().iter().step_by(CACHE_LINE);
            std::hint::black_box(lines.fold(0, |all, byte| all | byte));
        }
        self.leaves_read += 1;
        let entries = leaf.position(&self.unread.start)..self.unread.end_in(&leaf);
        self.unread.pass(leaf.low(), leaf.high());
        self.sibling = leaf.right().filter(|_| self.unread.direction == Direction::Forward);
        if leaf.is_empty() {
            self.forest.merge_later(self.tree, leaf.block().id(), &leaf);
        }
        Ok(Some((leaf, entries)))
    }

    /// Has the scan go on from one of these copies, if that is where it stands. They must be new enough
    /// for the caller.
    pub fn begin_among(&mut self, copies: &[Leaf]) {
        let is_next = |it: &&Leaf| it.place(self.tree.id, 0, self.unread.target()) == Place::Here;
        self.first_leaf = copies.iter().find(is_next).cloned();
    }

    pub fn is_finished(&self) -> bool {
        self.unread.is_empty
    }

    /// Has the scan end at the last key that its range holds now. Beyond that key it gives only today's copy
    /// of the last leaf, with no entries.
    pub async fn fix_end(&mut self) {
        let end = self.unread.first_going(match self.unread.direction {
            Direction::Forward => Direction::Backward,
            Direction::Backward => Direction::Forward,
        });
        let read = async |id| self.forest.cache().read(id).await;
        // Whatever goes wrong will go wrong again if the scan gets that far.
        self.last_leaf = self.forest.find(self.tree, 0, end, read).await.ok();
    }

    /// Call it with the leaf that was given last. If its parent is [sealed](Forest::seal), the scan goes on
    /// beyond that parent, which it returns.
    pub async fn pass_sealed(&mut self, leaf: &Leaf) -> Result<Option<Node<Block>>> {
        if self.unread.is_empty || !leaf.is_sealed() {
            return Ok(None);
        }
        let read = async |id| self.forest.cache().read_shared(id).await;
        let parent = self.forest.find(self.tree, 1, Target::At(leaf.low()), read).await?;
        if !parent.is_sealed() || self.forest.has_changed(leaf.block()).await? {
            return Ok(None);
        }
        baton_host::rare!("tree-scan-passes-a-sealed-parent");
        self.unread.pass(parent.low(), parent.high());
        (self.sibling, self.leaves_read, self.ahead) = (None, 0, None);
        self.read_ahead_of_seals();
        Ok(Some(parent))
    }

    async fn read(&self) -> Result<Leaf> {
        let (cache, target) = (self.forest.cache(), self.unread.target());
        if let Some(sibling) = self.sibling {
            let leaf = Node(cache.read(sibling).await?);
            if leaf.place(self.tree.id, 0, target) == Place::Here {
                return Ok(leaf);
            }
            baton_host::rare!("tree-scan-sibling-merged");
        }
        self.forest.find(self.tree, 0, target, async |id| cache.read(id).await).await
    }

    /// Asks for as many coming leaves as have been read, so a short scan wastes little.
    fn read_ahead(&mut self) {
        self.ahead.take_if(|(count, _)| {
            *count -= 1;
            *count == 0
        });
        let cache = self.forest.cache();
        let window = self.leaves_read.min(self.ring.longest_read_ahead(cache));
        let asked = self.ahead.as_ref().map_or(0, |(count, _)| *count);
        if window < 2 || asked + window.div_ceil(2).min(LEAVES_AT_ONCE) > window {
            return;
        }
        let mut beyond = self.ahead.take().map_or_else(|| self.unread.clone(), |(_, it)| it);
        if window > LEAVES_AT_ONCE {
            let parents = self.take_nodes(&mut beyond.clone(), 1, 2).into_iter();
            let missing = parents.filter(|&id| cache.try_read_hint(id).is_none());
            missing.for_each(|id| cache.prefetch(id, Mode::Shared));
        }
        let leaves = self.take_nodes(&mut beyond, 0, (window - asked).min(LEAVES_AT_ONCE));
        let asked = asked + leaves.len();
        self.ring.fetch(cache, leaves, asked);
        self.ahead = (asked > 0).then_some((asked, beyond));
    }

    /// Asks for the coming parents, and for the one leaf that will be read of each that is sealed. Those
    /// between have a few leaves each, too few for the usual read-ahead to get going.
    fn read_ahead_of_seals(&self) {
        let (cache, mut room) = (self.forest.cache(), 2 * LEAVES_AT_ONCE);
        for id in self.take_nodes(&mut self.unread.clone(), 1, PARENTS_AHEAD) {
            cache.prefetch(id, Mode::Shared);
            let is_parent = |it: &Leaf| it.is_in(self.tree.id) && it.level() == 1;
            let Some(parent) = cache.try_read_hint(id).map(Node).filter(is_parent) else {
                continue;
            };
            let more = if parent.is_sealed() { 0 } else { room.min(parent.len() - 1) };
            room -= more;
            let mut children = 0..parent.len();
            for at in
                std::iter::from_fn(|| self.unread.direction.take(&mut children)).take(1 + more)
            {
                cache.prefetch(parent.child(at), Mode::Shared);
            }
        }
    }

    /// Takes up to `count` nodes of a level off `left`, as far as one parent at hand names them. If that is
    /// not at hand, it is asked for.
    fn take_nodes(&self, left: &mut Remainder, level: u8, count: usize) -> Vec<BlockId> {
        let parent = (!left.is_empty).then(|| self.parent_at_hand(level + 1, left.target()));
        let Some(Some(parent)) = parent else { return Vec::new() };
        let mut entries = parent.entry_for(Target::At(&left.start))..left.end_in(&parent);
        let taken = std::iter::from_fn(|| left.direction.take(&mut entries));
        let taken = Vec::from_iter(taken.take(count));
        if let Some(&last) = taken.last() {
            let next = (last + 1 < parent.len()).then(|| parent.key(last + 1));
            left.pass(parent.full_key(last), next.or(parent.high()));
        }
        taken.into_iter().map(|index| parent.child(index)).collect()
    }

    fn parent_at_hand(&self, level: u8, target: Target<'_>) -> Option<Node<Block>> {
        let cache = self.forest.cache();
        let (Guess::Try(id) | Guess::Missing(id)) = self.forest.guess(self.tree, level, target)
        else {
            return None;
        };
        let parent = cache.try_read_hint(id).map(Node);
        match parent.map(|it| (it.place(self.tree.id, level, target), it)) {
            Some((Place::Here, parent)) => return Some(parent),
            Some((Place::Right(right), _)) => cache.prefetch(right, Mode::Shared),
            Some((Place::Elsewhere, _)) | None => cache.prefetch(id, Mode::Shared),
        }
        None
    }
}

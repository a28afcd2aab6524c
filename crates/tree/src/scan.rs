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

const MAX_READ_AHEAD: usize = 64;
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
    direction: Direction,
    /// What is left runs from `start` up to but not including `end`.
    start: Vec<u8>,
    end: Option<Vec<u8>>,
    finished: bool,
    /// The right sibling of the last leaf of a forward scan.
    sibling: Option<BlockId>,
    leaves_read: usize,
    /// How many of the coming leaves have been asked for.
    ahead: usize,
    ring: ScanRing,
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
        Scan {
            forest: self.clone(),
            tree,
            direction,
            finished: end.as_ref().is_some_and(|end| *end <= start),
            start,
            end,
            sibling: None,
            leaves_read: 0,
            ahead: 0,
            ring: ScanRing::default(),
        }
    }
}

impl Scan {
    /// The next leaf, and which of its entries belong to the scan. A leaf with none is returned
    /// too, since its [`Node::pruned`] mark still counts. A backward scan reverses the range.
    pub async fn next(&mut self) -> Result<Option<(Leaf, Range<usize>)>> {
        if self.finished {
            return Ok(None);
        }
        self.read_ahead();
        if let Some(sibling) = self.sibling.filter(|_| self.ahead == 0) {
            self.ring.admit(self.forest.cache(), sibling, 0);
        }
        let leaf = self.read().await?;
        if self.leaves_read > 0 {
            // Touching every cache line at once is far quicker than missing each in its turn.
            let lines = leaf.block().iter().step_by(CACHE_LINE);
            std::hint::black_box(lines.fold(0, |all, byte| all | byte));
        }
        self.leaves_read += 1;
        let end = self.end.as_deref();
        let entries = leaf.position(&self.start)..end.map_or(leaf.len(), |end| leaf.position(end));
        self.pass(&leaf);
        if leaf.is_empty() {
            self.forest.merge_later(self.tree, leaf.block().id(), &leaf);
        }
        Ok(Some((leaf, entries)))
    }

    /// Call it with the leaf that was given last. If its parent is [sealed](crate::seal), the scan goes on
    /// beyond that parent, which it returns.
    pub async fn pass_sealed(&mut self, leaf: &Leaf) -> Result<Option<Node<Block>>> {
        if self.finished || !leaf.is_sealed() {
            return Ok(None);
        }
        let read = async |id| self.forest.cache().read_shared(id).await;
        let parent = self.forest.find(self.tree, 1, Target::At(leaf.low()), read).await?;
        if !parent.is_sealed() || self.forest.has_changed(leaf.block()).await? {
            return Ok(None);
        }
        baton_host::rare!("tree-scan-passes-a-sealed-parent");
        self.pass(&parent);
        (self.leaves_read, self.ahead) = (0, 0);
        if !self.finished {
            self.read_ahead_of_seals();
        }
        Ok(Some(parent))
    }

    /// Takes a node's keys off what is left.
    fn pass(&mut self, node: &Node<Block>) {
        match (self.direction, node.high()) {
            (Direction::Forward, Some(high)) if self.end.as_deref().is_none_or(|it| high < it) => {
                high.clone_into(&mut self.start);
                self.sibling = node.right().filter(|_| node.level() == 0);
            }
            (Direction::Backward, _) if *self.start < *node.low() => {
                node.low().clone_into(self.end.get_or_insert_default());
            }
            _ => self.finished = true,
        }
    }

    fn target(&self) -> Target<'_> {
        match self.direction {
            Direction::Forward => Target::At(&self.start),
            Direction::Backward => self.end.as_deref().map_or(Target::End, Target::Before),
        }
    }

    async fn read(&self) -> Result<Leaf> {
        let cache = self.forest.cache();
        if let Some(sibling) = self.sibling {
            let leaf = Node(cache.read(sibling).await?);
            if leaf.place(self.tree.id, 0, self.target()) == Place::Here {
                return Ok(leaf);
            }
            baton_host::rare!("tree-scan-sibling-merged");
        }
        self.forest.find(self.tree, 0, self.target(), async |id| cache.read(id).await).await
    }

    /// Asks for as many coming leaves as have been read, so a short scan wastes little.
    fn read_ahead(&mut self) {
        self.ahead = self.ahead.saturating_sub(1);
        let window = self.leaves_read.min(MAX_READ_AHEAD);
        if window < 2 || self.ahead > window / 2 {
            return;
        }
        let (cache, wanted) = (self.forest.cache(), self.coming(0, window));
        for &leaf in wanted.iter().skip(self.ahead) {
            self.ring.admit(cache, leaf, wanted.len());
            cache.prefetch(leaf, Mode::Shared);
        }
        self.ahead = self.ahead.max(wanted.len());
    }

    /// Asks for the coming parents, and for the one leaf that will be read of each that is sealed.
    fn read_ahead_of_seals(&self) {
        let cache = self.forest.cache();
        for id in self.coming(1, PARENTS_AHEAD) {
            cache.prefetch(id, Mode::Shared);
            let is_sealed = |it: &Leaf| it.is_in(self.tree.id) && it.level() == 1 && it.is_sealed();
            if let Some(parent) = cache.try_read_hint(id).map(Node).filter(is_sealed)
                && let Some(first) = self.direction.take(&mut (0..parent.len()))
            {
                cache.prefetch(parent.child(first), Mode::Shared);
            }
        }
    }

    /// Up to `count` of the next nodes on a level, as far as one parent at hand names them. If that is
    /// not at hand, it is asked for.
    fn coming(&self, level: u8, count: usize) -> Vec<BlockId> {
        let (cache, target, above) = (self.forest.cache(), self.target(), level + 1);
        let (Guess::Try(id) | Guess::Missing(id)) = self.forest.guess(self.tree, above, target)
        else {
            return Vec::new();
        };
        let parent = cache.try_read_hint(id).map(Node);
        let parent = match parent.map(|it| (it.place(self.tree.id, above, target), it)) {
            Some((Place::Here, parent)) => parent,
            astray => {
                let id = if let Some((Place::Right(right), _)) = astray { right } else { id };
                cache.prefetch(id, Mode::Shared);
                return Vec::new();
            }
        };
        let first = parent.entry_for(Target::At(&self.start));
        let end = self.end.as_deref().map_or(parent.len(), |end| parent.position(end));
        let mut left = first..end;
        let entries = std::iter::from_fn(|| self.direction.take(&mut left));
        entries.take(count).map(|index| parent.child(index)).collect()
    }
}

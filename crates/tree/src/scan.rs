//! Walking a range of keys leaf by leaf, in either direction.
//!
//! A scan holds no block between leaves, only the part of the range that is left. So it sees each
//! point of the key space exactly once, whatever splits and merges happen meanwhile.

use std::ops::{Bound, Range, RangeBounds};

use baton_cache::{Mode, ScanRing};
use baton_model::BlockId;

use crate::descent::Guess;
use crate::node::{Node, Place, Target};
use crate::{Forest, Leaf, Result, Tree};

const MAX_READ_AHEAD: usize = 64;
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
        match (self.direction, leaf.high()) {
            (Direction::Forward, Some(high)) if end.is_none_or(|end| high < end) => {
                high.clone_into(&mut self.start);
                self.sibling = leaf.right();
            }
            (Direction::Backward, _) if *self.start < *leaf.low() => {
                leaf.low().clone_into(self.end.get_or_insert_default());
            }
            _ => self.finished = true,
        }
        if leaf.is_empty() {
            self.forest.merge_later(self.tree, leaf.block().id(), &leaf);
        }
        Ok(Some((leaf, entries)))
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
        let cache = self.forest.cache();
        let target = self.target();
        let (Guess::Try(id) | Guess::Missing(id)) = self.forest.guess(self.tree, 1, target) else {
            return;
        };
        let Some(parent) = cache.try_read_hint(id).map(Node) else {
            return cache.prefetch(id, Mode::Shared);
        };
        match parent.place(self.tree.id, 1, target) {
            Place::Here => {}
            Place::Right(right) => return cache.prefetch(right, Mode::Shared),
            Place::Elsewhere => return cache.prefetch(id, Mode::Shared),
        }
        let next = parent.entry_for(target);
        let wanted = match self.direction {
            Direction::Forward => {
                let end = self.end.as_deref().map_or(parent.len(), |end| parent.position(end));
                next..end.min(next + window)
            }
            Direction::Backward => {
                let first = parent.entry_for(Target::At(&self.start));
                first.max((next + 1).saturating_sub(window))..next + 1
            }
        };
        let new = match self.direction {
            Direction::Forward => wanted.start + self.ahead..wanted.end,
            Direction::Backward => wanted.start..wanted.end.saturating_sub(self.ahead),
        };
        for leaf in new.map(|index| parent.child(index)) {
            self.ring.admit(cache, leaf, wanted.len());
            cache.prefetch(leaf, Mode::Shared);
        }
        self.ahead = wanted.len();
    }
}

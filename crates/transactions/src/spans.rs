//! Key ranges that a transaction has written or read, in bounded memory.
//!
//! Past a limit, or if the node is short of memory, neighbouring ranges are merged. A range may thus
//! cover keys that were never touched, which costs a longer walk or a needless `40001`, never a wrong answer.

use std::ops::{Bound, Deref, Range};

use baton_cache::Linger;
use baton_host::planted;
use baton_model::{BlockId, Timestamp, heap};
use baton_tree::{Node, Tree};
use smallvec::SmallVec;

use crate::Result;
use crate::database::NodeState;
use crate::row::cell::Step;
use crate::row::sealing::Loading;

pub type Key = SmallVec<[u8; 24]>;

/// How far back a new range looks for one to join: a row and its index entries come in turns.
const RECENT: usize = 8;
/// A transaction of up to this many writes is stamped as part of its commit.
const SMALL: u64 = 128;
/// What the long keys of one list may take.
const MOST_KEY_BYTES: usize = 16 << 20;
/// A smaller list stays as it is on a full node, since joining its ranges would lengthen walks for little gain.
const LEAST_WORTH_HALVING: usize = 1 << 20;
/// A list is weighed whenever its length has doubled, or long keys of this size have come.
const WEIGHING_STEP: usize = 256 << 10;

/// The keys from `start` up to but not including `end`.
#[derive(Clone, Debug)]
pub struct Span {
    pub tree: Tree,
    pub start: Key,
    pub end: Option<Key>,
    /// Where the keys were when they were touched.
    pub leaf: BlockId,
    /// The first and last steps that wrote here.
    pub steps: (Step, Step),
    /// Whether the writes leave something that only the sweeper would remove.
    pub deletes: bool,
}

pub fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}

impl Span {
    pub fn new(tree: Tree, start: &[u8], end: Option<Key>) -> Self {
        let (leaf, steps) = Default::default();
        Self { tree, start: Key::from_slice(start), end, leaf, steps, deletes: false }
    }

    pub fn point(tree: Tree, key: &[u8]) -> Self {
        Self::new(tree, key, Some(successor(key)))
    }

    pub fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (
            Bound::Included(&self.start),
            self.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded),
        )
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    pub fn has(&self, tree: Tree, key: &[u8]) -> bool {
        self.tree == tree && *self.start <= *key && self.ends_after(key)
    }

    fn is_point(&self) -> bool {
        matches!(self.end.as_deref(), Some([key @ .., 0]) if *key == *self.start)
    }

    /// Which of a leaf's entries it covers.
    pub fn entries<B: Deref<Target = [u8]>>(&self, leaf: &Node<B>) -> Range<usize> {
        let found = leaf.search(&self.start);
        let (Ok(first) | Err(first)) = found;
        match self.end.as_deref() {
            // No key lies between one key and its successor.
            Some(_) if self.is_point() => first..first + usize::from(found.is_ok()),
            Some(end) => first..leaf.search(end).unwrap_or_else(|index| index),
            None => first..leaf.len(),
        }
    }

    pub fn ends_within<B: Deref<Target = [u8]>>(&self, leaf: &Node<B>) -> bool {
        leaf.high().is_none_or(|high| !self.ends_after(high))
    }

    /// The part that a leaf covers.
    pub fn within<B: Deref<Target = [u8]>>(&self, leaf: &Node<B>) -> Self {
        let end = if self.ends_within(leaf) {
            self.end.clone()
        } else {
            leaf.high().map(Key::from_slice)
        };
        Self::new(self.tree, leaf.low().max(&self.start), end)
    }

    fn touches(&self, other: &Self) -> bool {
        let reaches = |a: &Self, b: &Self| a.end.as_ref().is_none_or(|end| b.start <= *end);
        reaches(self, other) && reaches(other, self)
    }

    fn absorb(&mut self, other: &Self) {
        if other.start < self.start {
            self.start.clone_from(&other.start);
        }
        if self.end.as_deref().is_some_and(|end| other.ends_after(end)) {
            self.end.clone_from(&other.end);
        }
        self.steps = (self.steps.0.min(other.steps.0), self.steps.1.max(other.steps.1));
        self.deletes |= other.deletes;
    }

    /// What its keys take outside of it.
    fn key_bytes(&self) -> usize {
        self.end.iter().chain([&self.start]).filter(|key| key.spilled()).map(Key::capacity).sum()
    }

    /// Whether one visit would serve both.
    fn goes_with(&self, other: &Self) -> bool {
        let same_leaf = self.leaf == other.leaf && self.leaf != BlockId::default();
        self.tree == other.tree && (same_leaf || self.leaf == other.leaf && self.touches(other))
    }
}

/// The spans, and the size of the long keys that have come since they were last weighed.
#[derive(Default)]
pub struct Spans(pub Vec<Span>, usize);

impl Spans {
    pub fn add(&mut self, span: Span, limit: usize) {
        self.1 += span.key_bytes();
        if let Some(recent) = self.0.iter_mut().rev().take(RECENT).find(|old| old.goes_with(&span))
        {
            return recent.absorb(&span);
        }
        // A transaction with very many trees can't get below the limit, and must not keep trying.
        if self.0.len().is_power_of_two() || self.1 >= WEIGHING_STEP {
            self.make_room(limit);
        }
        self.0.push(span);
    }

    /// Halves the list if it is too long, or too large for the memory that is left.
    fn make_room(&mut self, limit: usize) {
        let (count, keys) = (self.0.len(), self.0.iter().map(Span::key_bytes).sum::<usize>());
        self.1 = 0;
        let bytes = size_of_val(&self.0[..]) + keys;
        let fits = bytes < LEAST_WORTH_HALVING || heap::has_room(4 * bytes);
        if count < limit && keys < MOST_KEY_BYTES && fits {
            return;
        }
        self.merge_neighbours();
        if self.0.len() > limit.min(count) / 2 {
            baton_host::rare!("spans-merged");
            let mut odd = false;
            self.merge_if(|a, b| {
                odd = !odd && a.tree == b.tree;
                odd
            });
        }
    }

    /// Sorts the spans, and joins those that one visit would serve.
    pub fn merge_neighbours(&mut self) {
        self.0.sort_unstable_by(|a, b| (a.tree, &a.start).cmp(&(b.tree, &b.start)));
        self.merge_if(Span::goes_with);
    }

    fn merge_if(&mut self, mut joins: impl FnMut(&Span, &Span) -> bool) {
        self.0.dedup_by(|next, kept| joins(kept, next).then(|| kept.absorb(next)).is_some());
    }
}

/// What one visit has stored in a leaf.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Written {
    Lock,
    Version,
    NewRows(usize),
}

/// Where a transaction has left intents.
#[derive(Default)]
pub struct Writes {
    pub spans: Spans,
    pub count: u64,
    pub lingers: Vec<Linger>,
    pub loading: Loading,
}

impl Writes {
    /// Counts writes. Now and then, if the transaction is large, it returns the trees of the latest.
    pub fn count_more(&mut self, count: u64) -> Option<impl Iterator<Item = Tree>> {
        let before = self.count;
        self.count += count;
        let latest = self.spans.0.iter().rev().take(SMALL as usize).map(|span| span.tree);
        (before / SMALL < self.count / SMALL).then_some(latest)
    }

    /// Stamps a logged transaction's leaves that are still here, and leaves the rest to the sweeper.
    pub async fn stamp(self, node: &NodeState, at: Timestamp) -> Result<()> {
        if !self.is_small() {
            node.sweeper.after_commit(self, at);
            return Ok(());
        }
        let forest = node.forest();
        let (spans, lingers) = self.into_parts();
        for span in spans {
            let block = match lingers.iter().find(|linger| linger.id() == span.leaf) {
                Some(linger) => linger.write().await,
                None => node.cache.try_write(span.leaf),
            };
            let mut finished = false;
            if let Some(mut leaf) =
                block.and_then(|block| forest.as_leaf(span.tree, block, &span.start))
            {
                node.tidy_here(&mut leaf, &span)?;
                finished = span.ends_within(&leaf);
            }
            if span.deletes {
                node.sweeper.sweep_after(at, [span]);
            } else if !finished {
                node.sweeper.sweep_soon([span]);
            }
        }
        Ok(())
    }

    /// Whether the transaction has surely written or locked this very row, and has not deleted it.
    pub fn has_live_row(&self, tree: Tree, key: &[u8]) -> bool {
        let spans = || self.spans.0.iter().filter(|span| span.has(tree, key));
        self.is_small()
            && spans().any(|span| span.is_point() || planted!("neighbour-taken-for-held"))
            && spans().all(|span| !span.deletes || planted!("deleted-row-taken-for-held"))
    }

    pub fn is_small(&self) -> bool {
        self.count <= SMALL
    }

    pub fn into_parts(self) -> (Vec<Span>, Vec<Linger>) {
        (self.spans.0, self.lingers)
    }
}

//! Reading one node: a header, an array of slots in key order, a gap, and a heap of cells.
//!
//! The first two slots are the fences. A node holds the keys from its low fence up to but not
//! including its high fence, which is unbounded if there is no right sibling. In an inner node
//! each value is a child's address, and the first key is stored empty, since it is the low fence.

use std::cmp::Ordering;
use std::ops::{Deref, Range};

use baton_model::{BlockId, Timestamp, Version};

use crate::layout::{Kind, Limits, get_link, get_u16, get_u64};
use crate::seal::SEAL_BITS;
use crate::{Tree, TreeId};

pub const LEVEL: usize = 1;
/// The number of slots, the start of the heap and the garbage in it are adjacent, because most
/// changes write all three.
pub const COUNTS: usize = 2;
pub const TREE: usize = 8;
pub const RIGHT: usize = 16;
pub const PRUNED: usize = 24;
/// Inner nodes have this in place of the pruned mark.
pub const RESHAPED: usize = PRUNED;
pub const SLOTS: usize = 32;

pub const LOW_SLOT: usize = 0;
pub const HIGH_SLOT: usize = 1;
pub const FENCES: usize = 2;

/// A cell starts with the lengths of its key and value.
pub const CELL_HEADER: usize = 4;
pub const CELL_OVERHEAD: usize = CELL_HEADER + 2;
pub const EMPTY_NODE: usize = SLOTS + FENCES * CELL_OVERHEAD;

/// How many steps of a binary search have their keys prefetched together.
const PREFETCHED_STEPS: u32 = 3;
const FEWEST_PREFETCHED: usize = 4;

/// The point in the key space that a descent looks for.
#[derive(Clone, Copy, Debug)]
pub enum Target<'k> {
    At(&'k [u8]),
    /// Just below this key, which is not empty.
    Before(&'k [u8]),
    End,
}

impl Target<'_> {
    fn reaches(self, fence: &[u8]) -> bool {
        match self {
            Self::At(key) => compare(key, fence).is_ge(),
            Self::Before(key) => compare(key, fence).is_gt(),
            Self::End => true,
        }
    }
}

/// Where a block says that a target is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Here,
    Right(BlockId),
    /// The block is dead or reused, so whatever pointed at it was stale.
    Elsewhere,
}

/// A block read as a node of a tree. Its entries are numbered from 0 in key order.
#[derive(Clone, Debug)]
pub struct Node<B>(pub(crate) B);

impl<B: Deref<Target = [u8]>> Node<B> {
    /// The block underneath, for its address, log position or a `Linger`.
    pub fn block(&self) -> &B {
        &self.0
    }

    pub fn is_leaf_of(&self, tree: Tree, key: &[u8]) -> bool {
        self.place(tree.id, 0, Target::At(key)) == Place::Here
    }

    pub fn len(&self) -> usize {
        self.slots() - FENCES
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn key(&self, index: usize) -> &[u8] {
        self.entry(index).0
    }

    #[inline]
    pub fn value(&self, index: usize) -> &[u8] {
        self.entry(index).1
    }

    #[inline(always)]
    pub fn entry(&self, index: usize) -> (&[u8], &[u8]) {
        assert!(index < self.len(), "entry {index} of {}", self.len());
        let cell = &self.0[self.cell(FENCES + index)];
        cell[CELL_HEADER..].split_at(get_u16(cell, 0))
    }

    /// The index of `key`, or else the index at which it would be inserted.
    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        search(&self.0, key)
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.search(key).ok().map(|index| self.value(index))
    }

    /// The lowest key that belongs here.
    pub fn low(&self) -> &[u8] {
        key_in(&self.0, LOW_SLOT)
    }

    /// The lowest key that belongs further right.
    pub fn high(&self) -> Option<&[u8]> {
        self.right().map(|_| key_in(&self.0, HIGH_SLOT))
    }

    pub fn covers(&self, key: &[u8]) -> bool {
        let key = Target::At(key);
        key.reaches(self.low()) && self.high().is_none_or(|high| !key.reaches(high))
    }

    /// An inner node's version when it was made, or last took part in a merge. Since then it has
    /// lost no child, other than to a new sibling.
    pub(crate) fn reshaped(&self) -> Version {
        Version(get_u64(&self.0, RESHAPED) & !SEAL_BITS)
    }

    /// The highest timestamp pruned from any key between the fences (rule 21).
    pub fn pruned(&self) -> Timestamp {
        Timestamp(get_u64(&self.0, PRUNED) & !SEAL_BITS)
    }

    pub(crate) fn level(&self) -> u8 {
        self.0[LEVEL]
    }

    pub(crate) fn tree(&self) -> TreeId {
        TreeId(get_u64(&self.0, TREE))
    }

    pub(crate) fn right(&self) -> Option<BlockId> {
        get_link(&self.0, RIGHT)
    }

    /// Whether the block is a live node of `tree`. Nothing else may be read from it otherwise.
    pub(crate) fn is_in(&self, tree: TreeId) -> bool {
        Kind::Node.is(&self.0) && self.tree() == tree
    }

    /// Whether the block is the live node of this tree and level whose range begins at `low`.
    pub(crate) fn begins(&self, tree: TreeId, level: u8, low: &[u8]) -> bool {
        self.is_in(tree) && self.level() == level && self.low() == low
    }

    pub(crate) fn place(&self, tree: TreeId, level: u8, target: Target<'_>) -> Place {
        if !self.is_in(tree) || self.level() != level || !target.reaches(self.low()) {
            return Place::Elsewhere;
        }
        match self.right() {
            Some(right) if target.reaches(key_in(&self.0, HIGH_SLOT)) => Place::Right(right),
            _ => Place::Here,
        }
    }

    /// The entry of an inner node that leads towards `target`.
    pub(crate) fn entry_for(&self, target: Target<'_>) -> usize {
        match target {
            Target::At(key) => self.search(key).unwrap_or_else(|after| after - 1),
            Target::Before(key) => self.position(key) - 1,
            Target::End => self.len() - 1,
        }
    }

    /// How many entries are below `key`.
    pub(crate) fn position(&self, key: &[u8]) -> usize {
        self.search(key).unwrap_or_else(|index| index)
    }

    pub(crate) fn child(&self, index: usize) -> BlockId {
        BlockId(get_u64(self.value(index), 0))
    }

    /// An entry's key, also where it is stored empty.
    pub(crate) fn full_key(&self, index: usize) -> &[u8] {
        if index == 0 && self.level() > 0 { self.low() } else { self.key(index) }
    }

    pub(crate) fn slots(&self) -> usize {
        get_u16(&self.0, COUNTS)
    }

    pub(crate) fn heap(&self) -> usize {
        get_u16(&self.0, COUNTS + 2)
    }

    pub(crate) fn garbage(&self) -> usize {
        get_u16(&self.0, COUNTS + 4)
    }

    /// The free bytes between the slots and the heap.
    pub(crate) fn gap(&self) -> usize {
        self.heap() - slot_at(self.slots())
    }

    pub(crate) fn free(&self) -> usize {
        self.gap() + self.garbage()
    }

    /// The bytes that these entries take, slots included.
    pub(crate) fn size_of(&self, entries: Range<usize>) -> usize {
        entries.map(|index| self.cell(FENCES + index).len() + 2).sum()
    }

    pub(crate) fn limits(&self) -> Limits {
        Limits::of(self.0.len())
    }

    /// Whether a new entry with `len` bytes of key and value would be accepted.
    pub(crate) fn takes_new(&self, len: usize) -> bool {
        let slack = if self.level() == 0 { self.limits().slack } else { 0 };
        len + CELL_OVERHEAD + slack <= self.free()
    }

    /// Whether `key` could be given a value of this length without a split.
    pub fn has_room(&self, key: &[u8], value_len: usize) -> bool {
        match self.search(key) {
            Ok(index) => value_len <= self.value(index).len() + self.free(),
            Err(_) => self.takes_new(key.len() + value_len),
        }
    }

    /// Where a slot's cell lies.
    #[inline]
    pub(crate) fn cell(&self, slot: usize) -> Range<usize> {
        let body = &*self.0;
        let at = get_u16(body, slot_at(slot));
        at..at + CELL_HEADER + get_u16(body, at) + get_u16(body, at + 2)
    }
}

#[inline]
pub const fn slot_at(slot: usize) -> usize {
    SLOTS + 2 * slot
}

fn search(body: &[u8], key: &[u8]) -> Result<usize, usize> {
    let (slots, _) = body[slot_at(FENCES)..slot_at(get_u16(body, COUNTS))].as_chunks();
    let (mut low, mut high, sought) = (0, slots.len(), head(key));
    baton_host::prefetch(slots, usize::MAX);
    let mut prefetch_at = usize::MAX;
    while low < high {
        if high - low <= prefetch_at && high - low >= FEWEST_PREFETCHED {
            prefetch_at = (high - low) >> PREFETCHED_STEPS;
            prefetch_keys(body, &slots[low..high]);
        }
        let middle = (low + high) / 2;
        let cell = &body[usize::from(u16::from_le_bytes(slots[middle]))..];
        let (len, rest) = (get_u16(cell, 0), &cell[CELL_HEADER..]);
        // The bytes behind a short key are read with it, and masked.
        let found = match rest.first_chunk() {
            Some(&bytes) if len < 8 => u64::from_be_bytes(bytes) & !(u64::MAX >> (8 * len)),
            _ => head(&rest[..len]),
        };
        match found.cmp(&sought).then_with(|| compare(&rest[..len], key)) {
            Ordering::Less => low = middle + 1,
            Ordering::Equal => return Ok(middle),
            Ordering::Greater => high = middle,
        }
    }
    Err(low)
}

/// A key's first eight bytes, with zeros for any that it lacks. Keys whose heads differ are in their order.
#[inline]
fn head(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(&bytes) => u64::from_be_bytes(bytes),
        None => key.iter().rfold(0, |head, &byte| head >> 8 | u64::from(byte) << 56),
    }
}

/// Each step of a search misses the processor's cache, and depends on the step before. So this asks
/// at once for the keys near to which the next steps can land, and their misses overlap.
#[inline]
fn prefetch_keys(body: &[u8], slots: &[[u8; 2]]) {
    let parts = 1 << PREFETCHED_STEPS;
    for part in 1..parts {
        let at = u16::from_le_bytes(slots[slots.len() * part / parts]);
        baton_host::prefetch(&body[usize::from(at)], 1);
    }
}

#[inline]
fn key_in(body: &[u8], slot: usize) -> &[u8] {
    let at = get_u16(body, slot_at(slot));
    &body[at + CELL_HEADER..][..get_u16(body, at)]
}

/// Byte order. Most keys are a few bytes long, for which a call to `memcmp` is the main cost.
#[inline]
fn compare(mut left: &[u8], mut right: &[u8]) -> Ordering {
    while let (Some((a, a_rest)), Some((b, b_rest))) =
        (left.split_first_chunk::<4>(), right.split_first_chunk::<4>())
    {
        if a != b {
            return u32::from_be_bytes(*a).cmp(&u32::from_be_bytes(*b));
        }
        (left, right) = (a_rest, b_rest);
    }
    left.iter().cmp(right)
}

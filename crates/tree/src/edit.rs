//! Changing one pinned node. Every byte written goes to the log, while a move costs a few bytes
//! whatever its length, so data that the block already has is moved and never written again.

use std::ops::Range;

use baton_cache::BlockMut;
use baton_model::{BlockId, Page, Timestamp, Version, common_prefix, common_suffix};
use smallvec::{SmallVec, smallvec};

use crate::TreeId;
use crate::layout::{Kind, link_bytes, u16_bytes};
use crate::node::{
    CELL_HEADER, COUNTS, FENCES, HIGH_SLOT, LEVEL, Node, PRUNED, RESHAPED, RIGHT, SLOTS, TREE,
    slot_at,
};

/// A shorter run of bytes is cheaper to write again than to move.
const WORTH_A_MOVE: usize = 16;

/// The leaf has no room for the change, and is as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the leaf is full")]
pub struct Full;

/// Keys and their values, which can be gone through more than once.
pub trait Entries<'e>: IntoIterator<Item = (&'e [u8], &'e [u8]), IntoIter: Clone> {}
impl<'e, T: IntoIterator<Item = (&'e [u8], &'e [u8]), IntoIter: Clone>> Entries<'e> for T {}

/// Where a node can be built: a pinned block, or a page of a database that is not running.
pub trait Buffer {
    fn size(&self) -> usize;
    /// Before the change that is being made.
    fn version(&self) -> Version;
    fn put(&mut self, at: usize, bytes: &[u8]);
}

impl Buffer for BlockMut {
    fn size(&self) -> usize {
        self.len()
    }

    fn version(&self) -> Version {
        Self::version(self)
    }

    fn put(&mut self, at: usize, bytes: &[u8]) {
        Self::put(self, at, bytes);
    }
}

impl Buffer for Page {
    fn size(&self) -> usize {
        self.body().len()
    }

    fn version(&self) -> Version {
        self.version
    }

    fn put(&mut self, at: usize, bytes: &[u8]) {
        self.body_mut()[at..][..bytes.len()].copy_from_slice(bytes);
    }
}

/// Everything about a new node but its entries.
pub struct Frame<'k> {
    pub tree: TreeId,
    pub level: u8,
    pub low: &'k [u8],
    /// The right sibling and its low fence.
    pub right: Option<(BlockId, &'k [u8])>,
    pub pruned: Timestamp,
}

impl Frame<'_> {
    /// The frame of a node that is alone on its level.
    pub fn only(tree: TreeId, level: u8) -> Self {
        Self { tree, level, low: &[], right: None, pruned: Timestamp(0) }
    }

    /// Makes `block` a node with these entries, which must fit.
    pub fn build<'e>(&self, block: &mut impl Buffer, entries: impl Entries<'e>) {
        let stored = |(index, (key, value))| {
            (if index == 0 && self.level > 0 { &[][..] } else { key }, value)
        };
        let fences = [self.low, self.right.map_or(&[], |(_, high)| high)].map(|key| (key, &[][..]));
        let cells = fences.into_iter().chain(entries.into_iter().enumerate().map(stored));
        let (slots, len) = measure(cells.clone());
        assert!(slot_at(slots) + len <= block.size(), "a new node overflows");
        let (mut header, heap) = ([0; SLOTS], block.size() - len);
        header[0] = Kind::Node as u8;
        header[LEVEL] = self.level;
        header[COUNTS..TREE].copy_from_slice(&counts(slots, heap, 0));
        header[TREE..RIGHT].copy_from_slice(&self.tree.0.to_le_bytes());
        header[RIGHT..PRUNED].copy_from_slice(&link_bytes(self.right.map(|(right, _)| right)));
        let mark = if self.level == 0 { self.pruned.0 } else { block.version().next().0 };
        header[PRUNED..].copy_from_slice(&mark.to_le_bytes());
        block.put(0, &header);
        put_cells(block, 0, heap, cells);
    }

    /// Makes `block` an inner node with one child.
    pub fn build_over(&self, block: &mut BlockMut, child: BlockId) {
        self.build(block, [(&[][..], &child.0.to_le_bytes()[..])]);
    }
}

impl Node<BlockMut> {
    /// Adds adjacent entries, which must fit.
    pub(crate) fn add_all<'e>(&mut self, index: usize, entries: impl Entries<'e>) {
        assert!(index <= self.len());
        self.add_slots(FENCES + index, entries);
    }

    pub(crate) fn cut(&mut self, entries: Range<usize>) {
        assert!(entries.end <= self.len());
        self.cut_slots(FENCES + entries.start..FENCES + entries.end);
    }

    /// Gives an entry a new value, which must fit.
    pub(crate) fn set(&mut self, index: usize, value: &[u8]) {
        let slot = FENCES + index;
        let (key, old) = self.entry(index);
        let (key_len, old_len) = (key.len(), old.len());
        // A row's new value tends to be its old one with a version added at one end.
        let head = common_prefix(old, value);
        let tail = common_suffix(&old[head..], &value[head..]);
        let tail = if tail >= WORTH_A_MOVE { tail } else { 0 };
        let len = CELL_HEADER + key_len + value.len();
        let kept = CELL_HEADER + key_len + head;
        let growth = value.len().saturating_sub(old_len);

        let mut from = self.cell(slot);
        let at_top = from.start == self.heap() && growth <= self.gap();
        let (to, heap) = if growth == 0 {
            (from.start, self.heap())
        } else if !at_top && len <= self.gap() {
            (self.heap() - len, self.heap() - len)
        } else if at_top {
            (from.start - growth, from.start - growth)
        } else {
            self.compact(Some((slot, growth)));
            from = self.cell(slot);
            (from.start - growth, self.heap())
        };
        let garbage = self.garbage() + (self.heap() - heap) + old_len - value.len();
        self.relocate(from.start..from.start + kept, to);
        self.relocate(from.end - tail..from.end, to + len - tail);
        self.0.put(to, &cell_header(key_len, value.len()));
        self.0.put(to + kept, &value[head..value.len() - tail]);
        self.0.put(slot_at(slot), &u16_bytes(to));
        self.0.put(COUNTS, &counts(self.slots(), heap, garbage));
    }

    /// Changes the right sibling and the high fence, which must fit.
    pub(crate) fn set_right(&mut self, right: Option<(BlockId, &[u8])>) {
        self.cut_slots(HIGH_SLOT..HIGH_SLOT + 1);
        self.add_slots(HIGH_SLOT, [(right.map_or(&[][..], |(_, high)| high), &[][..])]);
        self.0.put(RIGHT, &link_bytes(right.map(|(right, _)| right)));
    }

    pub(crate) fn note_reshaped(&mut self) {
        self.0.put(RESHAPED, &self.0.version().next().0.to_le_bytes());
    }

    pub(crate) fn raise_mark(&mut self, pruned: Timestamp) {
        if pruned > self.pruned() {
            self.0.put(PRUNED, &pruned.0.to_le_bytes());
        }
    }

    fn add_slots<'e>(&mut self, first: usize, entries: impl Entries<'e>) {
        let entries = entries.into_iter();
        let (count, len) = measure(entries.clone());
        if len + 2 * count > self.gap() {
            self.compact(None);
            assert!(len + 2 * count <= self.gap(), "node {} overflows", self.0.id());
        }
        let (slots, heap) = (self.slots(), self.heap() - len);
        self.relocate(slot_at(first)..slot_at(slots), slot_at(first + count));
        self.0.put(COUNTS, &counts(slots + count, heap, self.garbage()));
        put_cells(&mut self.0, first, heap, entries);
    }

    fn cut_slots(&mut self, cut: Range<usize>) {
        let freed: usize = cut.clone().map(|slot| self.cell(slot).len()).sum();
        let slots = self.slots();
        self.relocate(slot_at(cut.end)..slot_at(slots), slot_at(cut.start));
        self.0.put(COUNTS, &counts(slots - cut.len(), self.heap(), self.garbage() + freed));
    }

    /// Squeezes out the garbage, keeping the cells in their order of arrival. `hole` leaves that
    /// many bytes, counted as garbage, just below one slot's cell.
    fn compact(&mut self, hole: Option<(usize, usize)>) {
        let slots = self.slots();
        let mut array = self.0[SLOTS..slot_at(slots)].to_vec();
        let mut heap = self.0.len();
        let mut moves: Vec<(Range<usize>, usize)> = Vec::with_capacity(16);
        for slot in highest_first(&self.0[SLOTS..slot_at(slots)], heap) {
            let cell = self.cell(slot);
            heap -= cell.len();
            array[2 * slot..][..2].copy_from_slice(&u16_bytes(heap));
            match moves.last_mut() {
                Some((run, to)) if run.start == cell.end && *to == heap + cell.len() => {
                    (run.start, *to) = (cell.start, heap);
                }
                _ => moves.push((cell, heap)),
            }
            heap -= hole.filter(|&(below, _)| below == slot).map_or(0, |(_, len)| len);
        }
        assert!(slot_at(slots) <= heap, "node {} overflows", self.0.id());
        // No run may land on one that has yet to move: those going down go lowest first, and then
        // those going up go highest first.
        let down = moves.iter().rev().filter(|(run, to)| *to < run.start);
        for (run, to) in down.chain(moves.iter().filter(|(run, to)| *to > run.start)) {
            self.0.copy_within(run.clone(), *to);
        }
        self.0.put(SLOTS, &array);
        self.0.put(COUNTS, &counts(slots, heap, hole.map_or(0, |(_, len)| len)));
    }

    fn relocate(&mut self, from: Range<usize>, to: usize) {
        if !from.is_empty() && from.start != to {
            self.0.copy_within(from, to);
        }
    }
}

/// The slots in the order of their cells. No two cells begin within a header's length, so it takes no comparisons.
fn highest_first(array: &[u8], size: usize) -> impl Iterator<Item = usize> + use<> {
    let places = size / CELL_HEADER + 1;
    let (mut slot_of, mut taken) = (vec![0_u16; places], vec![0_u64; places.div_ceil(64)]);
    for (slot, &offset) in (0..).zip(array.as_chunks().0) {
        let place = usize::from(u16::from_le_bytes(offset)) / CELL_HEADER;
        slot_of[place] = slot;
        taken[place / 64] |= 1 << (place % 64);
    }
    std::iter::from_fn(move || {
        while taken.pop_if(|word| *word == 0).is_some() {}
        let (first, word) = (64 * taken.len().checked_sub(1)?, taken.last_mut()?);
        let bit = word.ilog2();
        *word ^= 1 << bit;
        Some(usize::from(slot_of[first + bit as usize]))
    })
}

/// How many cells the entries make, and their total length.
fn measure<'e>(entries: impl Entries<'e>) -> (usize, usize) {
    let add = |(count, len), (key, value): (&[u8], &[u8])| {
        (count + 1, len + CELL_HEADER + key.len() + value.len())
    };
    entries.into_iter().fold((0, 0), add)
}

/// Writes cells that end up starting at `heap`, the last of them lowest, and their slots.
fn put_cells<'e>(
    block: &mut impl Buffer,
    first_slot: usize,
    heap: usize,
    entries: impl Entries<'e>,
) {
    let entries = entries.into_iter();
    let (count, len) = measure(entries.clone());
    let mut image: SmallVec<[u8; 256]> = smallvec![0; 2 * count + len];
    let (slots, cells) = image.split_at_mut(2 * count);
    let mut at = len;
    for (slot, (key, value)) in slots.as_chunks_mut().0.iter_mut().zip(entries) {
        at -= CELL_HEADER + key.len() + value.len();
        *slot = u16_bytes(heap + at);
        cells[at..][..CELL_HEADER].copy_from_slice(&cell_header(key.len(), value.len()));
        cells[at + CELL_HEADER..][..key.len()].copy_from_slice(key);
        cells[at + CELL_HEADER + key.len()..][..value.len()].copy_from_slice(value);
    }
    block.put(slot_at(first_slot), slots);
    block.put(heap, cells);
}

fn cell_header(key_len: usize, value_len: usize) -> [u8; CELL_HEADER] {
    let ([a, b], [c, d]) = (u16_bytes(key_len), u16_bytes(value_len));
    [a, b, c, d]
}

fn counts(slots: usize, heap: usize, garbage: usize) -> [u8; 6] {
    let ([a, b], [c, d], [e, f]) = (u16_bytes(slots), u16_bytes(heap), u16_bytes(garbage));
    [a, b, c, d, e, f]
}

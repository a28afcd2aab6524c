//! What all block formats share: fixed addresses, the kind byte, and the size limits.

use baton_cache::BlockMut;
use baton_model::{BlockId, MAX_MEMBERS, Slot};

use crate::node::{CELL_OVERHEAD, EMPTY_NODE};
use crate::{Result, Tree, TreeError, TreeId};

/// The version of every format in this crate. The pool block records it.
pub const FORMAT: u64 = 1;

/// The general area's pool. Nothing points at it, so zero also serves as the null pointer.
pub const POOL: BlockId = BlockId(0);
/// How many trees [`Tree::system`] offers.
pub const SYSTEM_TREES: u8 = 7;
pub const FIRST_ALLOCATED: u64 = 256;

pub fn slots() -> impl Iterator<Item = Slot> {
    (0..MAX_MEMBERS as u8).map(Slot)
}

impl Tree {
    /// The tree that lists all trees but the fixed ones.
    pub(crate) const DIRECTORY: Self = Self::fixed(0);

    /// One of the [`SYSTEM_TREES`] trees that every database has from the start.
    pub const fn system(number: u8) -> Self {
        assert!(number < SYSTEM_TREES);
        Self::fixed(number + 1)
    }

    /// The block after a fixed root is that tree's first leaf.
    const fn fixed(number: u8) -> Self {
        Self { id: TreeId(2 * number as u64), root: BlockId(96 + 2 * number as u64) }
    }

    pub fn is_fixed(self) -> bool {
        self.root.0 < FIRST_ALLOCATED
    }

    /// The roots and first leaves of all fixed trees.
    pub(crate) fn fixed_blocks() -> std::ops::Range<BlockId> {
        Self::DIRECTORY.root..Self::fixed(SYSTEM_TREES + 1).root
    }

    pub(crate) fn all_fixed() -> impl Iterator<Item = Self> {
        (0..=SYSTEM_TREES).map(Self::fixed)
    }
}

/// The first byte of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Never used, or unlinked: the dead mark.
    Free = 0,
    Node = 1,
    /// The root of a dropped tree, which records how far the freeing has come.
    Stump = 2,
    /// A free block that lists other free blocks.
    Trunk = 3,
    Pool = 4,
    /// Once lost, and so in no tree and on no list for good. Until it is stored again, a replay would
    /// have no base for rows that were put in it.
    Retired = 5,
}

impl Kind {
    pub fn is(self, block: &[u8]) -> bool {
        block[0] == self as u8
    }

    pub fn mark(self, block: &mut BlockMut) {
        block.put(0, &[self as u8]);
    }
}

pub fn retire(block: &mut BlockMut) {
    block.zero(0..block.len());
    Kind::Retired.mark(block);
}

#[inline]
pub fn get_u16(block: &[u8], at: usize) -> usize {
    usize::from(u16::from_le_bytes(block[at..at + 2].try_into().expect("two bytes")))
}

#[inline]
pub fn get_u64(block: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(block[at..at + 8].try_into().expect("eight bytes"))
}

pub fn get_link(block: &[u8], at: usize) -> Option<BlockId> {
    Some(BlockId(get_u64(block, at))).filter(|&id| id != POOL)
}

pub fn u16_bytes(number: usize) -> [u8; 2] {
    u16::try_from(number).expect("an offset within a block").to_le_bytes()
}

pub fn link_bytes(link: Option<BlockId>) -> [u8; 8] {
    link.unwrap_or(POOL).0.to_le_bytes()
}

/// The largest entries that a tree takes, which follow from the block size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// An inner node must hold two fences and two more keys, so that splitting it makes progress.
    /// A leaf must hold two fences beside the largest cell and the slack.
    pub key: usize,
    /// A key and its value together. One such cell fits in a leaf beside the longest fences.
    pub cell: usize,
    /// What an insert leaves free in a leaf, so that a loaded table's first updates don't split it.
    pub(crate) slack: usize,
    /// The bytes that a node has for cells and the keys of its fences.
    pub(crate) room: usize,
}

impl Limits {
    pub(crate) fn of(body_size: usize) -> Self {
        let room = body_size - EMPTY_NODE;
        Self { key: room * 5 / 24, cell: room / 2 - CELL_OVERHEAD, slack: room / 16, room }
    }

    pub fn check(&self, key: &[u8], value_len: usize) -> Result<()> {
        if key.len() > self.key {
            Err(TreeError::KeyTooLong { len: key.len(), max: self.key })
        } else if key.len() + value_len > self.cell {
            Err(TreeError::CellTooLong { len: key.len() + value_len, max: self.cell })
        } else {
            Ok(())
        }
    }
}

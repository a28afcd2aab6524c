//! How block addresses divide into extents and slices.

use std::ops::{BitAnd, BitOr, Range, Sub};

use baton_model::BlockId;
use serde::{Deserialize, Serialize};

pub const SLICES: usize = 4096;
/// Outcome and scratch blocks lie from here up. They stay on the root with the first extent, so that
/// a transaction needs no slice but those of its rows (rule 23).
pub const FIRST_OF_THE_LIVES: BlockId = BlockId(1 << 56);
/// The system trees of a spread database lie from here up, and so on the root too.
pub const SYSTEM_AREA: BlockId = BlockId(1 << 57);
/// All other blocks are the trees'.
pub const OF_THE_LIVES: Range<BlockId> = FIRST_OF_THE_LIVES..SYSTEM_AREA;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SliceId(pub u16);

impl SliceId {
    pub fn of_extent(extent: u64) -> Self {
        Self((extent % SLICES as u64) as u16)
    }
}

/// How many blocks an extent has. It is fixed when the database is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExtentSize(pub u64);

impl ExtentSize {
    /// 8 MiB. Only tests use another, so that a tiny database has many slices.
    pub const STANDARD: Self = Self(1024);

    pub fn extent_of(self, block: BlockId) -> u64 {
        block.0 / self.0
    }

    pub fn blocks_of(self, extent: u64) -> Range<BlockId> {
        BlockId(extent * self.0)..BlockId((extent * self.0).saturating_add(self.0))
    }

    /// None for a block that stays on the root.
    pub fn slice_of(self, block: BlockId) -> Option<SliceId> {
        let is_spread = (BlockId(self.0)..FIRST_OF_THE_LIVES).contains(&block);
        is_spread.then(|| SliceId::of_extent(self.extent_of(block)))
    }
}

/// A bit for each slice. Serde encodes no longer arrays than these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceSet([u128; SLICES / 128]);

impl SliceSet {
    pub fn contains(&self, slice: SliceId) -> bool {
        self.0[usize::from(slice.0 / 128)] >> (slice.0 % 128) & 1 == 1
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn iter(&self) -> impl Iterator<Item = SliceId> + '_ {
        (0..SLICES as u16).map(SliceId).filter(|&slice| self.contains(slice))
    }

    fn combine(self, other: Self, words: fn(u128, u128) -> u128) -> Self {
        Self(std::array::from_fn(|index| words(self.0[index], other.0[index])))
    }
}

impl FromIterator<SliceId> for SliceSet {
    fn from_iter<I: IntoIterator<Item = SliceId>>(slices: I) -> Self {
        let mut set = Self::default();
        for SliceId(slice) in slices {
            set.0[usize::from(slice / 128)] |= 1 << (slice % 128);
        }
        set
    }
}

impl BitAnd for SliceSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours & theirs)
    }
}

impl BitOr for SliceSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours | theirs)
    }
}

impl Sub for SliceSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours & !theirs)
    }
}

//! One type for each kind of number, because confusing two of them loses data.

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $int);

        impl $name {
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// The operator's name for a node, given with `--id`.
    NodeId(u16)
}
number! {
    /// One stay of one node in the cluster, from its admission to its eviction. Lives are numbered
    /// from 1 in order of admission, and stay below 2^24 so that a transaction ID can name one.
    LifeId(u32)
}
number! {
    /// A member's place in bit sets of members. A later life may take a dead one's slot.
    Slot(u8)
}
number! {
    /// Counts changes of the view. Storage refuses a life for good once a view leaves it out.
    ViewNumber(u32)
}
number! {
    /// Says which formats and messages the cluster writes. See [`crate::Levels`].
    Level(u32)
}
number! {
    /// A group of blocks whose locks have one master.
    BucketId(u16)
}
number! {
    /// A block's address. The space is sparse: a block that was never written reads as zeros at
    /// version 0, and takes no room.
    BlockId(u64)
}
number! {
    /// Counts the changes to one block. It never goes back, even when the block is reused.
    Version(u64)
}
number! {
    /// A byte position in one life's log.
    Lsn(u64)
}
number! {
    /// A reading of the storage service's clock, which orders commits and snapshots.
    Timestamp(u64)
}

impl LifeId {
    const SKIPPED: u32 = 1 << 16;
    /// A skip is longer by less than this. Two that each go on for 30 lives meet once in 1,000 times.
    const SPREAD: u32 = 59_392;
    /// Two skips, as long as any release has made them.
    const OVERRIDES: u32 = 4 * Self::SKIPPED;
    /// The highest lives lend their addresses to the members' scratch blocks.
    const LAST: u32 = (1 << 24) - 1 - crate::MAX_MEMBERS as u32;

    /// The last life to count as used, when a database goes on from a point at which this one was the
    /// last. Clients may hold transaction IDs of lives that were admitted since, which must never be
    /// issued again. The `random` share keeps it clear of others that go on from the same point.
    /// `None` if that would leave too few.
    pub fn skip_ahead(self, random: u64) -> Option<Self> {
        let last = self.0.saturating_add(Self::SKIPPED + random as u32 % Self::SPREAD);
        (last <= Self::LAST - Self::SKIPPED).then_some(Self(last))
    }

    /// The same for a restore, whose original may itself have skipped ahead after the backup. A
    /// database that has used up many lives can't spare that room, if 127 restores are to fit.
    pub fn skip_for_restore(self, random: u64) -> Option<Self> {
        let spared = if self.0 < 3 * Self::OVERRIDES { Self::OVERRIDES } else { 0 };
        Self(self.0 + spared).skip_ahead(random)
    }

    /// Whether a database with this last life has been restored or overridden since it had that one.
    pub fn has_skipped_since(self, earlier: Self) -> bool {
        self.0.saturating_sub(earlier.0) >= Self::SKIPPED
    }

    /// False if a database with this last life has never been restored or overridden.
    pub fn may_follow_a_skip(self) -> bool {
        self.0 >= Self::SKIPPED
    }
}

impl BlockId {
    /// This many consecutive blocks share a bucket.
    const RUN: u64 = 4;

    /// The bucket of this block, among `buckets`. Every node must compute the same one, so the
    /// hash is part of the peer protocol.
    pub fn bucket(self, buckets: usize) -> BucketId {
        let hash = (self.0 / Self::RUN).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        BucketId(((hash * buckets as u64) >> 32) as u16)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST: u64 = LifeId::SPREAD as u64 - 1;

    #[test]
    fn the_shortest_skip_of_a_restore_clears_two_overrides_and_65_536_lives() {
        let overridden = LifeId(9).skip_ahead(LONGEST).unwrap().skip_ahead(LONGEST).unwrap();
        assert!(LifeId(9).skip_for_restore(0).unwrap().0 >= overridden.0 + 65_536);
    }

    #[test]
    fn there_are_lives_for_127_restores_in_a_row() {
        let mut lives = std::iter::successors(Some(LifeId(0)), |it| it.skip_for_restore(LONGEST));
        assert!(lives.nth(127).is_some());
    }
}

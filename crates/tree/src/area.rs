//! The two ranges of addresses in which trees lie. Each has its own pool and reserves.
//!
//! Block servers share the general area, and may be away. The root keeps the system area, so that a start,
//! a log-in and a commit need no slice but those of the statement's own rows.

use std::ops::Range;

use baton_cache::SYSTEM_AREA;
use baton_host::planted;
use baton_model::{BlockId, Level, LifeId, MAX_MEMBERS, Slot};

use crate::forest::SERIAL_BITS;
use crate::layout::FIRST_ALLOCATED;
use crate::space::{Pool, Space};
use crate::{Forest, Result, TreeId};

/// Marks the ID of a tree that [`Forest::create_system_tree`] has made. No serial number reaches it.
pub const SYSTEM_BIT: u64 = 1 << (SERIAL_BITS - 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Area {
    General,
    System,
}

impl Area {
    pub const ALL: [Self; 2] = [Self::General, Self::System];

    pub fn of(id: BlockId) -> Self {
        if id < SYSTEM_AREA { Self::General } else { Self::System }
    }

    /// Its first block.
    pub fn pool(self) -> BlockId {
        match self {
            Self::General => crate::layout::POOL,
            Self::System => SYSTEM_AREA,
        }
    }

    pub fn reserve_of(self, slot: Slot) -> BlockId {
        assert!(usize::from(slot.0) < MAX_MEMBERS, "slot {slot}");
        BlockId(self.pool().0 + 1 + u64::from(slot.0))
    }

    pub fn first_allocated(self) -> u64 {
        self.pool().0 + FIRST_ALLOCATED
    }
}

impl TreeId {
    /// Whether it is a fixed tree, or the side tree of one.
    pub(crate) fn is_permanent(self) -> bool {
        self.creator() == LifeId(0)
    }

    pub(crate) fn is_of_the_system(self) -> bool {
        self.is_permanent() || self.0 & SYSTEM_BIT != 0
    }
}

impl Forest {
    /// Without block servers, all trees share one area, and so each other's freed blocks.
    pub(crate) fn has_system_area_at(&self, level: Level) -> bool {
        self.cache().is_spread()
            && level >= Level::SECOND
            && !planted!("system-trees-lie-in-slices")
    }

    /// Where a tree's new blocks come from.
    pub(crate) fn space_for(&self, tree: TreeId) -> &Space {
        let is_apart = tree.is_of_the_system() && self.has_system_area_at(self.cache().level());
        self.space(if is_apart { Area::System } else { Area::General })
    }

    /// Where a block goes when it is freed.
    pub(crate) fn space_of(&self, id: BlockId) -> &Space {
        self.space(Area::of(id))
    }

    pub(crate) fn space(&self, area: Area) -> &Space {
        &self.0.spaces[area as usize]
    }

    /// The blocks that have been handed out, in order.
    pub(crate) async fn allocated(&self, area: Area) -> Result<Range<u64>> {
        Ok(area.first_allocated()..Pool(self.cache().read(area.pool()).await?).high_water(area))
    }

    /// The same for both areas.
    pub(crate) async fn all_allocated(
        &self,
    ) -> Result<impl Iterator<Item = BlockId> + Clone + use<>> {
        let general = self.allocated(Area::General).await?;
        Ok(general.chain(self.allocated(Area::System).await?).map(BlockId))
    }
}

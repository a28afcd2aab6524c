//! Reads the free lists as they were at one moment, while other nodes go on changing them.
//!
//! Every move between lists changes the pool block, so the reserves and the first trunk belong to
//! one moment if the pool has kept its version while they were read. The trunks form a stack, in
//! which one changes only once those above it have gone. So each further trunk is as it was at that
//! moment if the trunk before it has kept its version too. Only the first few reads can therefore be
//! overtaken, however long the chain is.

use std::ops::Range;

use baton_cache::Block;
use baton_model::{BlockId, HashSet};
use futures::future::try_join_all;

use crate::Forest;
use crate::area::Area;
use crate::check::{Stop, Usage, require};
use crate::layout::{Kind, slots};
use crate::space::{List, Pool, list_capacity};

pub struct FreeLists([AreaLists; 2]);

struct AreaLists {
    allocated: Range<u64>,
    /// A bit for each allocated block up to the last that is listed, trunks included.
    listed: Vec<u64>,
    listed_twice: HashSet<BlockId>,
    trunks: HashSet<BlockId>,
}

impl Forest {
    pub(crate) async fn free_lists(&self) -> Result<FreeLists, Stop> {
        Ok(FreeLists([self.lists_of(Area::General).await?, self.lists_of(Area::System).await?]))
    }

    async fn lists_of(&self, area: Area) -> Result<AreaLists, Stop> {
        loop {
            if let Some(lists) = self.try_free_lists(area).await? {
                return Ok(lists);
            }
        }
    }

    /// `None` if it was overtaken.
    async fn try_free_lists(&self, area: Area) -> Result<Option<AreaLists>, Stop> {
        let pool = Pool(self.cache().read(area.pool()).await?);
        let (allocated, mut next) =
            (area.first_allocated()..pool.high_water(area), pool.first_trunk());
        let (listed, listed_twice, trunks) = Default::default();
        let mut lists = AreaLists { allocated, listed, listed_twice, trunks };
        if lists.allocated.is_empty() {
            return Ok(Some(lists));
        }
        let reserves = slots().map(|slot| self.cache().read(area.reserve_of(slot)));
        let mut unproved = Vec::from_iter(try_join_all(reserves).await?.into_iter().map(List));
        let mut guard = pool.0;
        loop {
            let trunk = match next {
                Some(id) => Some(self.cache().read(id).await),
                None => None,
            };
            if self.has_changed(&guard).await? {
                return Ok(None);
            }
            unproved.drain(..).try_for_each(|reserve| lists.add(&reserve))?;
            let Some(trunk) = trunk.transpose()?.map(List) else { return Ok(Some(lists)) };
            let id = trunk.0.id();
            let is_trunk = lists.is_allocated(id) && !lists.has(id) && Kind::Trunk.is(&trunk.0);
            require(is_trunk, || format!("block {id} is no trunk"))?;
            lists.list(id);
            lists.trunks.insert(id);
            lists.add(&trunk)?;
            (next, guard) = (trunk.next_trunk(), trunk.0);
            if next.is_none() {
                return Ok(Some(lists));
            }
        }
    }
}

impl FreeLists {
    pub fn has(&self, id: BlockId) -> bool {
        self.around(id).has(id)
    }

    pub fn allocated(&self) -> [Range<u64>; 2] {
        self.0.each_ref().map(|lists| lists.allocated.clone())
    }

    pub fn is_allocated(&self, id: BlockId) -> bool {
        self.around(id).is_allocated(id)
    }

    fn around(&self, id: BlockId) -> &AreaLists {
        &self.0[Area::of(id) as usize]
    }

    /// Fails if a block that is used in this way is wrongly listed, or wrongly not.
    pub fn judge(&self, id: BlockId, usage: Usage) -> Result<(), Stop> {
        let is_free = usage != Usage::Taken;
        let cause = match self.has(id) {
            false if is_free => "it is in no tree and on no free list",
            true if !is_free => "it is in a tree and on a free list",
            true if self.around(id).listed_twice.contains(&id) => {
                "it is on the free lists more than once"
            }
            true if (usage == Usage::Trunk) != self.around(id).trunks.contains(&id) => {
                "it is a lost trunk"
            }
            _ => return Ok(()),
        };
        Err(Stop::Unsound(cause.into()))
    }
}

impl AreaLists {
    fn has(&self, id: BlockId) -> bool {
        let Some(at) = id.0.checked_sub(self.allocated.start) else { return false };
        self.listed.get((at / 64) as usize).is_some_and(|word| word >> (at % 64) & 1 == 1)
    }

    fn is_allocated(&self, id: BlockId) -> bool {
        self.allocated.contains(&id.0)
    }

    fn add(&mut self, list: &List<Block>) -> Result<(), Stop> {
        let fits = list.len() <= list_capacity(list.0.len());
        let sound = fits && list.ids().all(|id| self.is_allocated(id));
        require(sound, || format!("the free list in block {} is malformed", list.0.id()))?;
        list.ids().for_each(|id| self.list(id));
        Ok(())
    }

    fn list(&mut self, id: BlockId) {
        if self.has(id) {
            self.listed_twice.insert(id);
        }
        let at = id.0 - self.allocated.start;
        let word = (at / 64) as usize;
        self.listed.resize(self.listed.len().max(word + 1), 0);
        self.listed[word] |= 1 << (at % 64);
    }
}

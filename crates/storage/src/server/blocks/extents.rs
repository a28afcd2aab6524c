//! What only a block server does with its blocks: listing and freeing them by the extent.

use std::collections::BTreeSet;

use baton_model::BlockId;

use super::places::Places;
use super::{Author, Blocks, Write};
use crate::Error;
use crate::map::{SliceId, SliceSet};
use crate::protocol::Scan;

/// Readers wait while a batch changes the table, so one frees no more extents than this.
const FREED_AT_ONCE: usize = 8;

impl Blocks {
    pub fn places(&self) -> &Places {
        self.files.places.as_ref().expect("a block server packs its extents")
    }

    /// Like [`Self::list`], for some slices. It ends with the extent in which it reaches `limit`.
    pub fn list_slices(&self, from: BlockId, slices: &SliceSet, limit: usize) -> Option<Scan> {
        let (places, is_wanted) = (self.places(), |it| slices.contains(SliceId::of_extent(it)));
        let (mut found, mut next) = (Vec::new(), from);
        // The table says what exists. An extent that has lost its place must move too, as damaged.
        let mut extents = self.table.extents(places.size, from).filter(|&it| is_wanted(it));
        while found.len() < limit
            && let Some(extent) = extents.next()
        {
            let blocks = places.size.blocks_of(extent);
            next = blocks.end;
            let written = self.table.list(blocks, usize::MAX).into_iter();
            found.extend(written.map(|(id, version)| (id, Ok(version))));
        }
        (next > from).then(|| Scan { found, next, percent: places.percent_below(next) })
    }

    /// The extents of all other slices, in lots that [`Self::free`] can take.
    pub fn extents_outside(&self, kept: &SliceSet) -> Vec<Vec<u64>> {
        let written = self.table.extents(self.places().size, BlockId(0));
        let mut extents = BTreeSet::from_iter(written.chain(self.places().all().into_keys()));
        extents.retain(|&extent| !kept.contains(SliceId::of_extent(extent)));
        Vec::from_iter(extents).chunks(FREED_AT_ONCE).map(Vec::from).collect()
    }

    /// Forgets the blocks of these extents, and lets others have their room. Nothing may write to them
    /// meanwhile. It is a batch like any other, so a restart replays it, and the digest stays right.
    pub async fn free(&self, extents: &[u64]) -> Result<(), Error> {
        baton_host::rare!("slices-free-extents");
        let freed = extents.iter().map(|&extent| self.places().size.blocks_of(extent)).collect();
        self.carry_out(|replier| Write { author: Author::Copy, pages: Vec::new(), freed, replier })
            .await?;
        let is_blank = |&it: &u64| self.table.last(self.places().size.blocks_of(it)).is_none();
        debug_assert!(extents.iter().all(is_blank), "a block has outlived its extent's freeing");
        let release = || {
            let (files, extents) = (self.files.clone(), extents.to_vec());
            baton_host::blocking(move || files.vacate(&extents))
        };
        self.health.persist(release, || ()).await;
        Ok(())
    }
}

//! Makes the folders of a new database, or some of them, and gives each the blocks that it holds.
//!
//! A seeded map fixes where every block goes. So machines that share one can each write their own folder.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use baton_model::{BlockId, Level, LifeId, Page, Timestamp};
use futures::future::join_all;
use roaring::RoaringTreemap;

use super::{Seed, ServerError};
use crate::map::{Map, SLICES, ServerId};

/// One of a database's folders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    BlockServer(ServerId),
    /// It sorts last, so that it is finished last.
    Root,
}

/// Which folders to make, and where.
#[derive(Clone, Debug)]
pub struct Seeding {
    pub map: Option<Arc<Map>>,
    pub folders: BTreeMap<Part, PathBuf>,
}

impl Seeding {
    /// A database without block servers.
    pub fn whole(dir: impl Into<PathBuf>) -> Self {
        Self { map: None, folders: [(Part::Root, dir.into())].into() }
    }

    /// Whether any of these blocks may go to one of the folders.
    pub fn wants(&self, blocks: Range<BlockId>) -> bool {
        let Some(size) = self.map.as_ref().map(|map| map.extent_size) else { return true };
        let extents = size.extent_of(blocks.start)..blocks.end.0.div_ceil(size.0);
        extents.end.saturating_sub(extents.start) > SLICES as u64
            || extents.into_iter().any(|it| self.takers(size.blocks_of(it).start).next().is_some())
    }

    fn takers(&self, block: BlockId) -> impl Iterator<Item = Part> {
        let team = self.map.as_ref().and_then(|map| map.team(map.slice_of(block)?));
        let servers = team.into_iter().flat_map(|team| &team.seats).copied().map(Part::BlockServer);
        servers
            .chain(team.is_none().then_some(Part::Root))
            .filter(|it| self.folders.contains_key(it))
    }
}

pub struct Seeds {
    pub seeding: Seeding,
    seeds: BTreeMap<Part, Seed>,
    spared: RoaringTreemap,
}

impl Seeds {
    /// The folders share `max_in_flight`, though each gets two.
    pub async fn create(
        seeding: Seeding,
        block_size: usize,
        max_in_flight: usize,
    ) -> Result<Self, ServerError> {
        let (share, mut seeds) = ((max_in_flight / seeding.folders.len()).max(2), BTreeMap::new());
        // The root's folder must be empty, and the others may lie within it.
        for (part, dir) in seeding.folders.clone().into_iter().rev() {
            let seed = match (part, &seeding.map) {
                (Part::BlockServer(server), Some(map)) => {
                    Seed::of_block_server(dir, block_size, share, map, server).await?
                }
                (Part::Root, Some(map)) => {
                    Seed::create(dir, block_size, share).await?.into_root_of(map)
                }
                (_, None) => Seed::create(dir, block_size, share).await?,
            };
            seeds.insert(part, seed);
        }
        Ok(Self { seeding, seeds, spared: RoaringTreemap::new() })
    }

    /// Like [`Seed::write`], for pages in the same extent as `block`. They are made at most once.
    pub async fn write_extent(
        &mut self,
        block: BlockId,
        make: impl FnOnce() -> Vec<Page> + Send + 'static,
    ) -> Result<(), ServerError> {
        let pages = Arc::new(LazyLock::new(make));
        for part in self.seeding.takers(block) {
            let (seed, pages) = (self.seeds.get_mut(&part).expect("each has one"), pages.clone());
            seed.write(move || Vec::clone(&pages)).await?;
        }
        Ok(())
    }

    /// The pages must be in order of ID, also from one call to the next.
    pub async fn write(&mut self, pages: Vec<Page>) -> Result<(), ServerError> {
        let size = self.seeding.map.as_ref().map(|map| map.extent_size);
        let extent = |page: &Page| size.map(|size| size.extent_of(page.id));
        for pages in pages.chunk_by(|a, b| extent(a) == extent(b)).map(<[Page]>::to_vec) {
            self.write_extent(pages[0].id, move || pages).await?;
        }
        Ok(())
    }

    /// Call it after the last write, with the end of the blocks that the database has handed out.
    pub async fn reserve_below(&mut self, end: BlockId) -> Result<(), ServerError> {
        let all = self.seeds.values_mut().map(|seed| seed.reserve_below(end));
        join_all(all).await.into_iter().collect()
    }

    /// These blocks get no room if they are left out, since a node will ask for it before it uses them.
    pub fn spare(&mut self, blocks: impl IntoIterator<Item = BlockId>) {
        self.spared.extend(blocks.into_iter().map(|id| id.0));
    }

    pub async fn discard(self) {
        join_all(self.seeds.into_values().map(Seed::discard)).await;
    }

    /// See [`Seed::finish`]. Returns the number of blocks in all the folders.
    pub async fn finish(
        self,
        last_life: LifeId,
        clock: Timestamp,
        level: Level,
    ) -> Result<u64, ServerError> {
        let (Self { seeding, mut seeds, spared }, mut blocks) = (self, 0);
        // A finished folder would be refused by a second attempt, so none is finished while any may fail.
        let flushed = join_all(seeds.values_mut().map(|seed| seed.flush(&spared))).await;
        if let Some(error) = flushed.into_iter().find_map(Result::err) {
            Self { seeding, seeds, spared }.discard().await;
            return Err(error);
        }
        for (part, seed) in seeds {
            blocks += match part {
                Part::BlockServer(_) => seed.finish_block_server().await?,
                Part::Root => seed.finish(last_life, clock, level, seeding.map.clone()).await?,
            };
        }
        Ok(blocks)
    }
}

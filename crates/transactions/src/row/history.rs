//! Version blocks: where a row's older versions go when its cell has no room for them.
//!
//! A version block is a scratch block or a slab of the [annex](super::annex), whose generation is its tree's ID.
//! It is filled from the front with *chunks*. A chunk is its tree,
//! perhaps a [`Shortcut`], and then a cell of stamped versions and slips that may point at an older chunk. It is logged before the
//! leaf that points at it, in the same log, so the two need no atomic record. A *wiped* chunk keeps
//! only its length.

use std::ops::Range;

use baton_cache::{Block, BlockMut};
use baton_model::{BlockId, HashMap, MAX_MEMBERS, Slot, Timestamp, Version};
use baton_tree::{Tree, TreeError, TreeId, slab_room};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::commit::knowledge::LATEST;
use crate::database::NodeState;
use crate::row::annex::Annex;
use crate::row::cell::{Cell, Kind, Spill};
use crate::row::fields::{Input, put_bytes};
use crate::row::shortcuts::{ChunkAddress, Shortcut, Trails};
use crate::scratch::{self, Purpose, is_scratch};
use crate::{Error, Result};

/// The tree of a wiped chunk. No tree of cells has this ID.
const WIPED: TreeId = TreeId(0);
const TREE_LEN: usize = 16;

#[derive(Default)]
pub struct History {
    /// The version block that this node is filling.
    current: Mutex<Option<Filling>>,
    trails: Mutex<Trails>,
    pub(super) annex: Annex,
}

impl History {
    pub(super) fn stop_filling(&self, generation: u64) {
        self.current
            .lock()
            .take_if(|filling| filling.generation == generation && filling.is_slab());
    }
}

#[derive(Clone, Copy)]
struct Filling {
    block: BlockId,
    generation: u64,
    /// Zero until the block has been started.
    used: usize,
    expiry: Timestamp,
}

impl Filling {
    fn is_slab(&self) -> bool {
        !is_scratch(self.block)
    }
}

/// What the offsets of a version block's chunks count from, and where the last must end. The first has the
/// offset [`scratch::HEADER`]. `None` if the block has been put to another use.
fn area(id: BlockId, block: &[u8], generation: u64) -> Option<Range<usize>> {
    match is_scratch(id) {
        true => Purpose::Versions.holds(block, generation).then_some(0..block.len()),
        false => slab_room(block, TreeId(generation)).map(|it| it.start - scratch::HEADER..it.end),
    }
}

impl NodeState {
    /// Moves the versions below `last_kept`, which is stamped, to a version block. It never waits.
    /// If it returns false, call [`Self::ready_history`] and try again.
    pub fn spill(
        &self,
        row @ (tree, _): (Tree, &[u8]),
        cell: &mut Cell<'_>,
        last_kept: usize,
    ) -> bool {
        let superseded = cell.versions[last_kept].stamp().expect("history lies below a stamp");
        cell.detach_below(last_kept);
        let versions = cell.versions[last_kept + 1..].iter().cloned().collect();
        let slips = cell.slips.iter().filter(|slip| slip.until <= superseded).copied().collect();
        let older = Cell { versions, slips, spill: cell.spill, ..Cell::default() };
        let mut encoded = Vec::new();
        older.encode(&mut encoded);
        let (horizon, mut trails) = (self.horizon.get(), self.history.trails.lock());
        let mut trail = older.spill.map(|_| trails.of(row, horizon));
        let shortcut =
            trail.as_mut().and_then(|it| it.next(cell, |xid| self.standing(xid, LATEST)));
        if let Some(shortcut) = shortcut.filter(|it| it.earliest > horizon) {
            let len = encoded.len();
            shortcut.encode(&mut encoded);
            encoded.rotate_left(len);
        }
        let mut chunk = [tree.id.0.to_le_bytes(), tree.root.0.to_le_bytes()].concat();
        put_bytes(&mut chunk, &encoded);
        let Some(place) = self.append_chunk(&chunk, superseded) else { return false };
        if let Some(trail) = trail {
            let to = ChunkAddress {
                block: place.block,
                generation: place.generation,
                offset: place.used,
            };
            trail.advance(to, cell, last_kept);
        }
        drop(trails);

        let breaks = older.versions.iter().filter(|version| version.kind.is_break());
        let inherited = older.spill.map(|spill| spill.last_break);
        cell.versions.truncate(last_kept + 1);
        cell.slips.retain(|slip| slip.until > superseded);
        self.sweeper.free_after(superseded, tree, &cell.left_by(&older.versions));
        cell.spill = Some(Spill {
            block: place.block,
            generation: place.generation,
            offset: place.used,
            last_break: breaks
                .filter_map(|old| old.stamp())
                .max()
                .or(inherited)
                .unwrap_or_default(),
            has_slips: older.spill.is_some_and(|spill| spill.has_slips) || !older.slips.is_empty(),
            rekeyed: older.spill.is_some_and(|spill| spill.rekeyed)
                || older.versions.iter().any(|version| version.kind == Kind::Rekey),
        });
        true
    }

    /// Returns the block as it was filled just before this chunk.
    fn append_chunk(&self, chunk: &[u8], superseded: Timestamp) -> Option<Filling> {
        let size = self.cache.body_size();
        assert!(scratch::HEADER + chunk.len() <= size, "a chunk of {} bytes", chunk.len());
        let mut current = self.history.current.lock();
        let slab_end = scratch::HEADER + self.forest().slab_len();
        let end = |filling: &Filling| if filling.is_slab() { slab_end } else { size };
        let full = current.take_if(|filling| filling.used + chunk.len() > end(filling));
        if let Some(full) = full.filter(|full| !full.is_slab()) {
            self.scratch.retire(full.block, full.expiry);
        }
        if current.is_none() && scratch::HEADER + chunk.len() <= slab_end && self.uses_annex() {
            let (block, TreeId(generation)) = self.history.annex.try_take()?;
            let (used, expiry) = (scratch::HEADER, Timestamp(0));
            *current = Some(Filling { block, generation, used, expiry });
        } else if current.is_none() {
            *current = Some(self.filling(self.scratch.try_take()?));
        }
        let filling = current.as_mut()?;
        let mut block = self.cache.try_write(filling.block)?;
        if filling.is_slab() {
            let place = current.take()?;
            block.put(area(place.block, &block, place.generation)?.start + place.used, chunk);
            *current = Some(Filling { used: place.used + chunk.len(), ..place });
            return Some(place);
        }
        if filling.used > 0 && !Purpose::Versions.holds(&block, filling.generation) {
            // It was lost and made blank. Neither a reader nor a wipe would find a further chunk.
            *filling = self.filling(filling.block);
        }
        if filling.used == 0 {
            Purpose::Versions.start(&mut block, filling.generation);
            filling.used = scratch::HEADER;
        }
        let place = *filling;
        block.put(filling.used, chunk);
        scratch::keep_until(&mut block, superseded);
        filling.used += chunk.len();
        filling.expiry = scratch::expiry(&block);
        Some(place)
    }

    fn filling(&self, block: BlockId) -> Filling {
        Filling { block, generation: self.unique_number(), used: 0, expiry: Timestamp(0) }
    }

    /// Waits until a version block is here to be written.
    pub async fn ready_history(&self) -> Result<()> {
        baton_host::rare!("version-block-not-at-hand");
        let current = *self.history.current.lock();
        if let Some(filling) = current {
            // It may have left the cache, and been lost since.
            match self.read_scratch(filling.block).await.map(drop) {
                Err(Error::Damaged(_)) if filling.is_slab() => {
                    self.history.stop_filling(filling.generation);
                }
                Err(error) => return Err(error),
                Ok(()) => drop::<BlockMut>(self.cache.write(filling.block).await?),
            }
            return Ok(());
        } else if self.uses_annex() {
            self.history.annex.until_ready().await;
            // A chunk that is too long for a slab is waiting for the scratch blocks to be topped up.
            baton_host::yield_now().await;
            return Ok(());
        }
        let block = self.scratch.take_unless_starved().await?;
        match &mut *self.history.current.lock() {
            Some(_) => self.scratch.retire(block, Timestamp(0)),
            none => *none = Some(self.filling(block)),
        }
        Ok(())
    }

    /// Shows `is_last` each spilled version, the newest first, until it returns true. It may leave out any
    /// that is later than `latest`.
    pub async fn walk_history(
        &self,
        first: Option<Spill>,
        latest: Timestamp,
        mut is_last: impl FnMut(&Cell<'_>, usize) -> bool,
    ) -> Result<()> {
        /// The blocks may all be in the cache, and a hot row has thousands.
        const CHUNKS_PER_TURN: usize = 32;
        let mut next = first.map(ChunkAddress::from);
        for count in 1_usize.. {
            let Some(at) = next else { break };
            if count.is_multiple_of(CHUNKS_PER_TURN) {
                baton_host::yield_now().await;
            }
            let block = self.read_scratch(at.block).await?;
            let Some(area) = area(at.block, &block, at.generation) else {
                baton_host::rare!("version-block-reused");
                return Err(Error::SnapshotTooOld);
            };
            let mut stored = chunk_at(&block[area], at.offset)?;
            let is_open = |it: &Shortcut| {
                it.earliest > latest || baton_host::planted!("shortcut-passes-its-snapshot")
            };
            if let Some(shortcut) = Shortcut::take(&mut stored).filter(is_open) {
                baton_host::rare!("history: a shortcut is taken");
                next = Some(shortcut.to);
                continue;
            }
            baton_host::rare!("history: a chunk is searched");
            let chunk = Cell::parse(stored)?;
            if (0..chunk.versions.len()).any(|index| is_last(&chunk, index)) {
                break;
            }
            next = chunk.spill.map(ChunkAddress::from);
        }
        Ok(())
    }

    /// Wipes the chunks of these trees, and of all that have been dropped.
    pub async fn wipe_versions(&self, trees: &[Tree]) -> Result<()> {
        let mut is_doomed: HashMap<_, _> = trees.iter().map(|tree| (tree.id, true)).collect();
        // A life writes its scratch blocks in order, give or take those that it keeps spare.
        let batch = 2 * self.config.spare_blocks as u64;
        let slots = self.life.view().last_life.0.min(MAX_MEMBERS as u32);
        for slot in (0..slots as u8).map(Slot) {
            for first in (0..).map(|number| number * batch) {
                let ids = (first..first + batch).map(|number| scratch::address(slot, number));
                let blocks = try_join_all(ids.map(|id| self.read_scratch(id))).await?;
                if blocks.iter().all(|block| block.version() == Version(0)) {
                    break;
                }
                for block in blocks {
                    self.wipe_block(scratch::generation(&block), block, &mut is_doomed).await?;
                }
            }
        }
        for (tree, _) in self.forest().slab_trees().await? {
            let slabs = match self.forest().slabs(tree).await {
                Err(TreeError::Dropped(_)) => continue,
                slabs => slabs?,
            };
            for id in slabs {
                self.wipe_block(tree.id.0, self.cache.read(id).await?, &mut is_doomed).await?;
            }
        }
        // Slabs that have been dropped meanwhile were not listed.
        self.forest().finish_drops().await?;
        Ok(())
    }

    async fn wipe_block(
        &self,
        generation: u64,
        copy: Block,
        is_doomed: &mut HashMap<TreeId, bool>,
    ) -> Result<()> {
        let mut has_any = false;
        let chunks = |block: &[u8]| chunks(block, area(copy.id(), block, generation));
        for Chunk { tree, .. } in chunks(&copy) {
            if !is_doomed.contains_key(&tree.id) {
                is_doomed.insert(tree.id, !self.forest().is_live(tree.id).await?);
            }
            has_any |= is_doomed[&tree.id];
        }
        if has_any {
            let mut block = self.cache.write(copy.id()).await?;
            let is_doomed = |chunk: &Chunk| is_doomed.get(&chunk.tree.id) == Some(&true);
            for chunk in chunks(&block).into_iter().filter(is_doomed) {
                block.zero(chunk.offset..chunk.offset + TREE_LEN);
                block.zero(chunk.cell);
            }
        }
        Ok(())
    }
}

struct Chunk {
    offset: usize,
    tree: Tree,
    cell: Range<usize>,
}

impl Chunk {
    fn at(block: &[u8], offset: usize) -> Option<Self> {
        let mut input = Input(block.get(offset..)?);
        let tree = Tree { id: TreeId(input.fixed()?), root: BlockId(input.fixed()?) };
        let len = input.bytes().filter(|cell| !cell.is_empty())?.len();
        let end = block.len() - input.0.len();
        Some(Self { offset, tree, cell: end - len..end })
    }
}

/// The chunks in a block's [`area`] that have not been wiped.
fn chunks(block: &[u8], area: Option<Range<usize>>) -> Vec<Chunk> {
    let Some(Range { start, end }) = area else { return Vec::new() };
    let block = &block[..end];
    let first = Chunk::at(block, start + scratch::HEADER);
    let all = std::iter::successors(first, |chunk| Chunk::at(block, chunk.cell.end));
    all.filter(|chunk| chunk.tree.id != WIPED).collect()
}

fn chunk_at(block: &[u8], offset: usize) -> Result<&[u8]> {
    let chunk = Chunk::at(block, offset).ok_or_else(|| Error::malformed("version block"))?;
    if chunk.tree.id == WIPED { Err(Error::SnapshotTooOld) } else { Ok(&block[chunk.cell]) }
}

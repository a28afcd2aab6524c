//! Version blocks: where a row's older versions go when its cell has no room for them.
//!
//! A version block is a scratch block filled from the front with *chunks*. A chunk is its tree,
//! and then a cell of stamped versions that may point at an older chunk. It is logged before the
//! leaf that points at it, in the same log, so the two need no atomic record.

use baton_cache::{Block, BlockMut};
use baton_model::{BlockId, Timestamp};
use baton_tree::{Tree, TreeId};
use parking_lot::Mutex;

use crate::database::NodeState;
use crate::row::cell::{Cell, Kind, Spill};
use crate::row::fields::{Input, put_bytes};
use crate::scratch::{self, Purpose};
use crate::{Error, Result};

/// The version block that this node is filling.
#[derive(Default)]
pub struct History(Mutex<Option<Filling>>);

#[derive(Clone, Copy)]
struct Filling {
    block: BlockId,
    generation: u64,
    /// Zero until the block has been started.
    used: usize,
    expiry: Timestamp,
}

impl NodeState {
    /// Moves the versions below `last_kept`, which is stamped, to a version block. It never waits.
    /// If it returns false, call [`Self::ready_history`] and try again.
    pub fn spill(&self, tree: Tree, cell: &mut Cell<'_>, last_kept: usize) -> bool {
        let superseded = cell.versions[last_kept].stamp().expect("history lies below a stamp");
        cell.detach_below(last_kept);
        let versions = cell.versions[last_kept + 1..].iter().cloned().collect();
        let older = Cell { versions, spill: cell.spill, ..Cell::default() };
        let mut encoded = Vec::new();
        older.encode(&mut encoded);
        let mut chunk = [tree.id.0.to_le_bytes(), tree.root.0.to_le_bytes()].concat();
        put_bytes(&mut chunk, &encoded);
        let Some(place) = self.append_chunk(&chunk, superseded) else { return false };

        self.sweeper.free_after(superseded, tree, &older.overflows());
        let breaks = older.versions.iter().filter(|version| version.kind.is_break());
        let inherited = older.spill.map(|spill| spill.last_break);
        cell.versions.truncate(last_kept + 1);
        cell.spill = Some(Spill {
            block: place.block,
            generation: place.generation,
            offset: place.used,
            last_break: breaks
                .filter_map(|old| old.stamp())
                .max()
                .or(inherited)
                .unwrap_or_default(),
            rekeyed: older.spill.is_some_and(|spill| spill.rekeyed)
                || older.versions.iter().any(|version| version.kind == Kind::Rekey),
        });
        true
    }

    /// Returns the block as it was filled just before this chunk.
    fn append_chunk(&self, chunk: &[u8], superseded: Timestamp) -> Option<Filling> {
        let size = self.cache.body_size();
        assert!(scratch::HEADER + chunk.len() <= size, "a chunk of {} bytes", chunk.len());
        let mut current = self.history.0.lock();
        if let Some(full) = current.take_if(|filling| filling.used + chunk.len() > size) {
            self.scratch.retire(full.block, full.expiry);
        }
        if current.is_none() {
            *current = Some(self.filling(self.scratch.try_take()?));
        }
        let filling = current.as_mut()?;
        let mut block = self.cache.try_write(filling.block)?;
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
        let current = *self.history.0.lock();
        if let Some(filling) = current {
            return Ok(self.cache.write(filling.block).await.map(drop::<BlockMut>)?);
        }
        let block = self.scratch.take().await;
        match &mut *self.history.0.lock() {
            Some(_) => self.scratch.retire(block, Timestamp(0)),
            none => *none = Some(self.filling(block)),
        }
        Ok(())
    }

    /// The block that holds a spill, for [`chunk_at`].
    pub async fn read_spill(&self, spill: Spill) -> Result<Block> {
        let block = self.cache.read(spill.block).await?;
        if Purpose::Versions.holds(&block, spill.generation) {
            return Ok(block);
        }
        baton_host::rare!("version-block-reused");
        Err(Error::SnapshotTooOld)
    }
}

pub fn chunk_at(block: &[u8], offset: usize) -> Result<&[u8]> {
    let chunk = block.get(offset..).and_then(|rest| next_chunk(&mut Input(rest)));
    Ok(chunk.ok_or_else(|| Error::malformed("version block"))?.1)
}

fn next_chunk<'a>(input: &mut Input<'a>) -> Option<(Tree, &'a [u8])> {
    let tree = Tree { id: TreeId(input.fixed()?), root: BlockId(input.fixed()?) };
    Some((tree, input.bytes().filter(|cell| !cell.is_empty())?))
}

/// Frees the values in overflow that an expired scratch block refers to. The life that spilled them
/// has done so, unless it died first.
pub fn free_overflows(node: &NodeState, block: &[u8]) -> Result<()> {
    if Purpose::Versions.is(block) {
        let mut input = Input(&block[scratch::HEADER..]);
        while let Some((tree, stored)) = next_chunk(&mut input) {
            node.sweeper.free_later(tree, &Cell::parse(stored)?.overflows());
        }
    }
    Ok(())
}

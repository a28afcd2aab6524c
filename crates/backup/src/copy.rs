//! Copies stored blocks into objects.
//!
//! An object's blocks lie between two multiples of its size. So it lies within one extent, which only
//! that extent's servers need in a restore, and it covers the same blocks in every backup.

use std::cell::Cell;
use std::ops::Range;

use baton_host::planted;
use baton_model::{BlockId, Page, checksum};
use baton_storage::Follower;
use baton_storage::map::OF_THE_LIVES;
use baton_tree::blocks_named_by;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::manifest::blocks_name;
use crate::{Manifest, Progress, Result, Sizes, Store, frame, restore};

/// How many objects of blocks are being read, compressed or written at a time.
const PARTS_IN_FLIGHT: usize = 8;

/// The blocks that go into one object.
pub type Part = Vec<Range<BlockId>>;

/// What a manifest says of one object of blocks.
#[derive(Serialize, Deserialize)]
pub struct Object {
    pub name: String,
    pub length: u64,
    pub start: BlockId,
    pub digest: u32,
    /// The blocks that its own name, and that were not stored when the backup began.
    #[serde(skip)]
    pub unstored: Vec<BlockId>,
}

#[derive(Clone, Copy)]
pub struct Copy<'a> {
    pub follower: &'a Follower,
    pub store: &'a Store,
    pub id: &'a str,
    pub sizes: Sizes,
    pub block_size: usize,
    pub earlier: Option<&'a Manifest>,
    /// Covers all that was stored when the backup began, in order.
    pub occupied: &'a [Range<BlockId>],
}

impl Copy<'_> {
    pub fn bytes<'a>(&self, ranges: impl IntoIterator<Item = &'a Range<BlockId>>) -> u64 {
        ranges.into_iter().map(|range| (range.end.0 - range.start.0) * self.block_size as u64).sum()
    }

    pub async fn all(&self, parts: Vec<Part>, progress: Progress<'_>) -> Result<Vec<Object>> {
        let (done, total) = (Cell::new(0), self.bytes(parts.iter().flatten()));
        let copy = async |(number, part): (usize, Part)| {
            let object = self.part(blocks_name(self.id, number), &part).await?;
            done.set(done.get() + self.bytes(&part));
            progress(done.get(), total);
            Ok(object)
        };
        progress(0, total);
        let parts = stream::iter(parts).enumerate();
        parts.map(&copy).buffered(PARTS_IN_FLIGHT).try_collect().await
    }

    async fn part(&self, name: String, part: &Part) -> Result<Object> {
        let mut pages = Vec::new();
        for range in part {
            pages.extend(self.follower.read_blocks(range.clone()).await?);
        }
        let versions = pages.iter().flat_map(|page| [page.id.0, page.version.0]);
        let digest = checksum(&Vec::from_iter(versions.flat_map(u64::to_le_bytes)));
        let (start, unstored) = (part[0].start, self.unstored_blocks_named_by(&pages));
        if let Some((name, length)) = self.unchanged(start, digest, &pages).await {
            return Ok(Object { name, length, start, digest, unstored });
        }
        let (label, block_size, frame_bytes) =
            (name.clone(), self.block_size, self.sizes.frame_bytes);
        let object = baton_host::blocking(move || encode(&label, pages, block_size, frame_bytes));
        let length = self.store.put(&name, object.await).await?;
        Ok(Object { name, length, start, digest, unstored })
    }

    fn unstored_blocks_named_by(&self, pages: &[Page]) -> Vec<BlockId> {
        let is_stored = |id: &BlockId| {
            let range = self.occupied.get(self.occupied.partition_point(|it| it.end <= *id));
            range.is_some_and(|range| range.contains(id))
        };
        let of_trees = pages.iter().filter(|page| !OF_THE_LIVES.contains(&page.id));
        of_trees.flat_map(|page| blocks_named_by(page.body())).filter(|id| !is_stored(id)).collect()
    }

    /// The earlier backup's object, if it holds just these pages. It is read back, since it may have
    /// rotted, and since a database that was rolled back gives the same versions other contents.
    async fn unchanged(
        &self,
        start: BlockId,
        digest: u32,
        pages: &[Page],
    ) -> Option<(String, u64)> {
        let earlier = self.earlier?;
        let number = earlier.starts.binary_search(&start).ok();
        let number = number.filter(|&number| earlier.digests.get(number) == Some(&digest))?;
        let (name, length) = (earlier.block_object(number), earlier.blocks[number]);
        let held = restore::part(self.store.clone(), name.clone(), length, self.block_size).await;
        let is_same =
            held.is_ok_and(|held| held.iter().map(contents).eq(pages.iter().map(contents)));
        (is_same || planted!("backup-trusts-digests")).then_some((name, length))
    }
}

fn contents(page: &Page) -> impl PartialEq {
    (page.id, page.version, page.body())
}

fn encode(name: &str, pages: Vec<Page>, block_size: usize, frame_bytes: usize) -> Vec<u8> {
    let (mut writer, mut block) = (frame::Writer::new(name, frame_bytes), vec![0; block_size]);
    for page in pages {
        page.encode(&mut block);
        writer.add(&block);
    }
    writer.finish()
}

/// Cuts `ranges`, which are in order, at each multiple of `size`.
pub fn divide(ranges: &[Range<BlockId>], size: u64) -> Vec<Part> {
    let mut pieces = Vec::new();
    for &Range { mut start, end } in ranges {
        while start < end {
            let stop = BlockId(start.0 + (size - start.0 % size).min(end.0 - start.0));
            pieces.push(std::mem::replace(&mut start, stop)..stop);
        }
    }
    pieces.chunk_by(|a, b| a.start.0 / size == b.start.0 / size).map(Vec::from).collect()
}

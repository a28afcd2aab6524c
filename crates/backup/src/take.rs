//! Takes a backup: copies the blocks, while [`Tail`] follows the logs.

use std::cell::Cell;
use std::ops::Range;

use baton_host::rare;
use baton_model::{BlockId, Page};
use baton_storage::{Follower, Storage};
use futures::{StreamExt, TryStreamExt, stream};

use crate::manifest::{self, blocks_name};
use crate::tail::Tail;
use crate::{Error, Manifest, Progress, Result, Store, frame};

/// How many objects of blocks are being read, compressed or written at a time.
const PARTS_IN_FLIGHT: usize = 8;

/// How a backup is divided.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The most blocks in one object.
    pub part_blocks: u64,
    /// How much log is sorted into one object.
    pub run_bytes: usize,
    /// How much is compressed as one frame. A restore keeps one frame of each run in memory.
    pub frame_bytes: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self { part_blocks: 2048, run_bytes: 128 << 20, frame_bytes: 128 << 10 }
    }
}

/// Backs the database up into `store`, which must be empty. The backup holds every commit that was
/// acknowledged before this call, and goes up to a moment shortly before it returns.
pub async fn take(
    storage: &Storage,
    store: &Store,
    sizes: Sizes,
    progress: Progress<'_>,
) -> Result<Manifest> {
    if !store.is_empty().await? {
        return Err(Error::NotEmpty(store.place()));
    }
    loop {
        let follower = storage.follow();
        let copied = copy_all(&follower, storage.block_size(), store, sizes, progress).await;
        // A new epoch may show as any failure of storage, such as a log that has gone.
        if let Err(Error::Storage(_)) = copied
            && follower.release().await == Err(baton_storage::Error::NewEpoch)
        {
            rare!("backup-starts-over");
            continue;
        }
        let manifest = copied?;
        // The level never falls, so nothing in the backup was written above this one.
        let level = storage.view().await.level;
        storage.levels().require(level, "the cluster")?;
        let manifest = Manifest { level: Some(level), ..manifest };
        store.put(manifest::NAME, manifest.encode()).await?;
        return Ok(manifest);
    }
}

/// Writes every object but the manifest. Each attempt has an ID of its own, so a late upload of an
/// earlier one overwrites nothing.
async fn copy_all(
    follower: &Follower,
    block_size: usize,
    store: &Store,
    sizes: Sizes,
    progress: Progress<'_>,
) -> Result<Manifest> {
    let (id, is_copied) = (format!("{:016x}", baton_host::random_u64()), Cell::new(false));
    let mut tail = Tail::start(follower, store, &id, sizes).await?;
    let copy = Copy { follower, store, id: &id, sizes, block_size };
    let copy = async { copy.all(progress).await.inspect(|_| is_copied.set(true)) };
    let ((starts, blocks), ()) = futures::try_join!(copy, tail.follow(&is_copied))?;

    let taken_at = humantime::format_rfc3339_seconds(baton_host::wall_clock()).to_string();
    let (cut, changes) = tail.finish().await?;
    let (last_life, clock) = (cut.last_life, cut.clock);
    Ok(Manifest {
        id,
        taken_at,
        block_size,
        last_life,
        clock,
        level: None,
        blocks,
        starts,
        changes,
    })
}

/// The copy of the blocks.
struct Copy<'a> {
    follower: &'a Follower,
    store: &'a Store,
    id: &'a str,
    sizes: Sizes,
    block_size: usize,
}

impl Copy<'_> {
    /// Returns the start and the length of each object. A block that is first stored later is left to the logs.
    async fn all(&self, progress: Progress<'_>) -> Result<(Vec<BlockId>, Vec<u64>)> {
        let occupied = self.follower.occupied().await?;
        let bytes = |ranges: &[Range<BlockId>]| {
            ranges.iter().map(|range| (range.end.0 - range.start.0) * self.block_size as u64).sum()
        };
        let (done, total) = (Cell::new(0), bytes(&occupied));
        let copy = async |(number, ranges): (usize, Vec<Range<BlockId>>)| {
            let length = self.part(blocks_name(self.id, number), &ranges).await?;
            done.set(done.get() + bytes(&ranges));
            progress(done.get(), total);
            Ok((ranges[0].start, length))
        };
        progress(0, total);
        let parts = stream::iter(divide(occupied, self.sizes.part_blocks)).enumerate();
        parts.map(|part| copy(part)).buffered(PARTS_IN_FLIGHT).try_collect().await
    }

    async fn part(&self, name: String, ranges: &[Range<BlockId>]) -> Result<u64> {
        let mut pages = Vec::new();
        for range in ranges {
            pages.extend(self.follower.read_blocks(range.clone()).await?);
        }
        let (label, block_size, frame_bytes) =
            (name.clone(), self.block_size, self.sizes.frame_bytes);
        let object = baton_host::blocking(move || encode(&label, pages, block_size, frame_bytes));
        self.store.put(&name, object.await).await
    }
}

fn encode(name: &str, pages: Vec<Page>, block_size: usize, frame_bytes: usize) -> Vec<u8> {
    let (mut writer, mut block) = (frame::Writer::new(name, frame_bytes), vec![0; block_size]);
    for page in pages {
        page.encode(&mut block);
        writer.add(&block);
    }
    writer.finish()
}

/// Deals `ranges` out in order, to parts of `size` blocks.
fn divide(ranges: Vec<Range<BlockId>>, size: u64) -> Vec<Vec<Range<BlockId>>> {
    let (mut parts, mut room) = (Vec::<Vec<_>>::new(), 0);
    for Range { mut start, end } in ranges {
        while start < end {
            if room == 0 {
                parts.push(Vec::new());
                room = size;
            }
            let stop = BlockId(start.0 + room.min(end.0 - start.0));
            parts.last_mut().expect("a part has room").push(start..stop);
            room -= stop.0 - start.0;
            start = stop;
        }
    }
    parts
}

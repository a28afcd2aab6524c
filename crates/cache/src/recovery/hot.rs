//! Rebuilding the hot blocks of a dead log that does not fit: see [`HotPages`].
//!
//! One reading of that log rebuilds the blocks that nobody else has changed since they were stored.
//! The others are rebuilt afterwards, with the logs of all lives read side by side. A survivor's log
//! has its changes too, until the block is stored (rule 9). Those that come before a dead life's
//! change are durable, or the block would not have moved on (rule 8).
//!
//! The caches have far more room than these pages do. So if hot blocks are left over, the reader has the
//! masters replay those that it has rebuilt, and uses the room for the next lot.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use baton_host::rare;
use baton_model::{BlockId, Damage, HashSet, LifeId, Lsn, Page, Version};
use baton_recovery::{Cursor, HotPages, LogIndex};
use bytes::Bytes;
use futures::future::{join, join_all};
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::logs::{Followed, unless_outdated};
use crate::Cache;

const BLOCK_READS_IN_FLIGHT: usize = 16;
const REPLAYS_IN_FLIGHT: usize = 64;
/// A log gets this many pages though other logs have taken all the room, since the changes to its
/// very hottest blocks would take far more.
const LEAST_PAGES: usize = 16;

#[derive(Default)]
pub(super) struct Hot {
    own: OnceCell<()>,
    shared: OnceCell<()>,
    /// Those of each reading.
    pages: Mutex<Vec<HotPages>>,
    /// The blocks that no further reading is to rebuild.
    done: Mutex<HashSet<BlockId>>,
    /// How many blocks have been brought into the caches to make room for others.
    pub handed_over: AtomicUsize,
}

impl Hot {
    /// The block at its last version in the log, if it has been rebuilt.
    pub(super) fn page(&self, block: BlockId) -> Option<Page> {
        self.pages.lock().iter().find_map(|pages| pages.page(block).cloned())
    }

    fn left_in(&self, whole: &LogIndex) -> impl Iterator<Item = (BlockId, Version)> {
        whole.most_scattered().filter(|(block, _)| !self.done.lock().contains(block))
    }
}

impl Cache {
    pub(super) async fn own_pages(&self, log: LifeId, followed: &Followed, whole: &LogIndex) {
        followed.hot.own.get_or_init(|| self.rebuild(log, followed, whole, Vec::new())).await;
    }

    pub(super) async fn shared_pages(&self, log: LifeId, followed: &Followed, whole: &LogIndex) {
        self.own_pages(log, followed, whole).await;
        followed.hot.shared.get_or_init(|| self.rebuild_from_all(log, followed, whole)).await;
    }

    /// Rebuilds the hot blocks that the first readings had no room for.
    pub(super) async fn further_pages(&self, log: LifeId, followed: &Followed, whole: &LogIndex) {
        let hot = &followed.hot;
        // If its master dies, such a block's changes could not be read again within the ration.
        let stays = |block| self.has_huge_changes(whole, block);
        while hot.left_in(whole).next().is_some() {
            let mut leaving = Vec::from_iter(hot.pages.lock().iter().flat_map(HotPages::blocks));
            leaving.retain(|&block| !stays(block));
            leaving.sort_unstable();
            // They are dirty until a disk that may be slow has taken them, and users need frames too.
            if self.0.recovery.logs.handed_over() + leaving.len() > self.0.occupancy.capacity() / 2
            {
                return;
            }
            let replays = stream::iter(&leaving).map(|&block| self.read(block));
            if replays.buffer_unordered(REPLAYS_IN_FLIGHT).any(async |it| it.is_err()).await {
                return;
            }
            rare!("hot pages make room for others");
            hot.handed_over.fetch_add(leaving.len(), Relaxed);
            hot.pages.lock().retain_mut(|pages| {
                pages.retain(stays);
                !pages.is_empty()
            });
            self.rebuild_from_all(log, followed, whole).await;
        }
    }

    async fn rebuild_from_all(&self, log: LifeId, followed: &Followed, whole: &LogIndex) {
        // A part of every log is in memory meanwhile.
        let _turn = self.0.recovery.merging.lock().await;
        let view = self.0.life.view();
        let others = view.lives().chain(view.unretired.clone()).filter(|&other| other != log);
        self.rebuild(log, followed, whole, others.collect()).await
    }

    /// The pages take the place of the copy that `whole` has shed, as far as other dead logs leave room.
    async fn rebuild(
        &self,
        log: LifeId,
        followed: &Followed,
        whole: &LogIndex,
        others: Vec<LifeId>,
    ) {
        let (logs, allowance, hot) =
            (&self.0.recovery.logs, self.0.config.replay_bytes, &followed.hot);
        let (block_size, is_last_try) = (self.0.life.storage().block_size(), !others.is_empty());
        let kept = hot.pages.lock().iter().map(HotPages::bytes).sum();
        // A third is left for one more dead log at its bound.
        let room = (allowance / 3 * 2).saturating_sub(logs.count(followed, kept));
        let blocks = Vec::from_iter(hot.left_in(whole).take(LEAST_PAGES.max(room / block_size)));
        logs.count(followed, kept + blocks.len() * block_size);
        let mut pages = self.read_bases(blocks.clone()).await;
        // An error is left for the blocks' replay to meet.
        let _ = self.apply_logs(&mut pages, log, others).await;
        pages.finish();
        logs.count(followed, kept + pages.bytes());
        let tried = blocks.into_iter().map(|(block, _)| block);
        hot.done.lock().extend(tried.filter(|&block| is_last_try || pages.page(block).is_some()));
        hot.pages.lock().push(pages);
    }

    async fn read_bases(&self, blocks: Vec<(BlockId, Version)>) -> HotPages {
        let mut pages = HotPages::default();
        let read = async |(block, last)| (self.read_stored(block).await, last);
        let mut reads = stream::iter(blocks).map(read).buffered(BLOCK_READS_IN_FLIGHT);
        while let Some((stored, last)) = reads.next().await {
            if let Some(Ok(stored)) = stored {
                pages.begin(stored.page, last);
            }
        }
        pages
    }

    /// Applies `log`, and reads on in the `others` whenever it lacks a version.
    async fn apply_logs(
        &self,
        pages: &mut HotPages,
        log: LifeId,
        others: Vec<LifeId>,
    ) -> Result<(), Damage> {
        if pages.is_empty() {
            return Ok(());
        }
        rare!("a dead log is read again for its hot blocks");
        let extent =
            async |log| (log, self.0.life.storage().log_extent(log).await.unwrap_or_default());
        let ((_, own), others) = join(extent(log), join_all(others.into_iter().map(extent))).await;
        let in_flight = self.0.recovery.logs.reads_in_flight();
        let (mut cursor, mut parts) = (Cursor::default(), pin!(self.read_all(log, own, in_flight)));
        // The others share twice as many reads in flight, by their lengths.
        let length = |extent: &Range<Lsn>| extent.end.0 - extent.start.0;
        let total = others.iter().map(|(_, extent)| length(extent)).sum::<u64>().max(1);
        let mut others = Vec::from_iter(others.into_iter().map(|(other, extent)| {
            let share = (2 * in_flight as u64 * length(&extent) / total) as usize;
            let parts = self.read_all(other, extent, share.clamp(1, in_flight));
            (Cursor::default(), Box::pin(parts.fuse()))
        }));
        while let Some(appends) = parts.next().await {
            cursor.extend(appends?).map_err(Damage::of)?;
            while let Some(block) = pages.advance(&mut cursor).map_err(Damage::of)? {
                let (mut stuck, applied, mut has_read) = (vec![block], pages.applied(), false);
                for (cursor, parts) in &mut others {
                    if let Some(block) = pages.advance(cursor).map_err(Damage::of)? {
                        stuck.push(block);
                    } else if let Some(appends) = parts.next().await {
                        rare!("another log is read for a dead log's hot blocks");
                        cursor.extend(appends.unwrap_or_default()).map_err(Damage::of)?;
                        has_read = true;
                    }
                }
                // Versions rise in the order of time, and so does each log. So all wait only if a
                // version is in none of them.
                if !has_read && pages.applied() == applied {
                    stuck.into_iter().for_each(|block| pages.give_up(block));
                }
                if pages.is_empty() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// A log's appends, a part at a time. A living one may lose some meanwhile.
    fn read_all(
        &self,
        log: LifeId,
        extent: Range<Lsn>,
        in_flight: usize,
    ) -> impl Stream<Item = Result<Vec<Bytes>, Damage>> {
        let parts = self.read_parts(log, [extent], in_flight);
        parts.then(async |(_, read)| Ok(unless_outdated(read).await?.1))
    }
}

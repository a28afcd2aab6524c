//! Rebuilding the hot blocks of a dead log that does not fit: see [`HotPages`].
//!
//! One reading of that log rebuilds the blocks that nobody else has changed since they were stored.
//! The others are rebuilt afterwards, with the logs of all lives read side by side. A survivor's log
//! has its changes too, until the block is stored (rule 9). Those that come before a dead life's
//! change are durable, or the block would not have moved on (rule 8).

use std::ops::Range;
use std::pin::pin;

use baton_host::rare;
use baton_model::{BlockId, Damage, LifeId, Lsn, Page, Version};
use baton_recovery::{Cursor, HotPages, LogIndex};
use bytes::Bytes;
use futures::future::{join, join_all};
use futures::{Stream, StreamExt, stream};
use tokio::sync::OnceCell;

use super::logs::{Followed, unless_outdated};
use crate::Cache;

const BLOCK_READS_IN_FLIGHT: usize = 16;
/// A log gets this many pages though other logs have taken all the room, since the changes to its
/// very hottest blocks would take far more.
const LEAST_PAGES: usize = 16;

#[derive(Default)]
pub(super) struct Hot {
    own: OnceCell<HotPages>,
    shared: OnceCell<HotPages>,
}

impl Hot {
    /// The block at its last version in the log, if it has been rebuilt.
    pub(super) fn page(&self, block: BlockId) -> Option<&Page> {
        [&self.own, &self.shared].into_iter().find_map(|pages| pages.get()?.page(block))
    }
}

impl Cache {
    pub(super) async fn own_pages<'a>(
        &self,
        log: LifeId,
        followed: &'a Followed,
        whole: &LogIndex,
    ) -> &'a HotPages {
        followed.hot.own.get_or_init(|| self.rebuild(log, followed, whole, Vec::new())).await
    }

    pub(super) async fn shared_pages(&self, log: LifeId, followed: &Followed, whole: &LogIndex) {
        self.own_pages(log, followed, whole).await;
        let rebuild = async || {
            // A part of every log is in memory meanwhile.
            let _turn = self.0.recovery.merging.lock().await;
            let view = self.0.life.view();
            let others = view.lives().chain(view.unretired.clone()).filter(|&other| other != log);
            self.rebuild(log, followed, whole, others.collect()).await
        };
        followed.hot.shared.get_or_init(rebuild).await;
    }

    /// The pages take the place of the copy that `whole` has shed, as far as other dead logs leave room.
    async fn rebuild(
        &self,
        log: LifeId,
        followed: &Followed,
        whole: &LogIndex,
        others: Vec<LifeId>,
    ) -> HotPages {
        let (logs, allowance) = (&self.0.recovery.logs, self.0.config.replay_bytes);
        let (block_size, kept) =
            (self.0.life.storage().block_size(), followed.hot.own.get().map_or(0, HotPages::bytes));
        // A third is left for one more dead log at its bound.
        let room = (allowance / 3 * 2).saturating_sub(logs.count(followed, kept));
        let blocks =
            whole.most_scattered().filter(|&(block, _)| followed.hot.page(block).is_none());
        let blocks = Vec::from_iter(blocks.take(LEAST_PAGES.max(room / block_size)));
        logs.count(followed, kept + blocks.len() * block_size);
        let mut pages = self.read_bases(blocks).await;
        // An error is left for the blocks' replay to meet.
        let _ = self.apply_logs(&mut pages, log, others).await;
        pages.finish();
        logs.count(followed, kept + pages.bytes());
        pages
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

//! Rebuilding the hot blocks of a dead log that does not fit: see [`HotPages`].

use std::cell::RefCell;

use baton_host::rare;
use baton_model::{BlockId, Damage, LifeId, Version};
use baton_recovery::{HotPages, LogIndex};
use futures::{StreamExt, stream};

use super::logs::{Followed, unless_outdated};
use crate::Cache;

const BLOCK_READS_IN_FLIGHT: usize = 16;

impl Cache {
    /// They take the place of the copy that `whole` has shed, as far as other dead logs leave room.
    pub(super) async fn hot_pages<'a>(
        &self,
        log: LifeId,
        followed: &'a Followed,
        whole: &LogIndex,
    ) -> &'a HotPages {
        let rebuild = async || {
            let (logs, allowance) = (&self.0.recovery.logs, self.0.config.replay_bytes);
            let block_size = self.0.life.storage().block_size();
            // A third is left for one more dead log at its bound.
            let room = (allowance / 3 * 2).saturating_sub(logs.count(followed, 0));
            let blocks = whole.most_scattered(room / block_size);
            logs.count(followed, blocks.len() * block_size);
            // An error is left for the blocks' replay to meet.
            let pages = self.rebuild(log, blocks).await.unwrap_or_default();
            logs.count(followed, pages.bytes());
            pages
        };
        followed.hot.get_or_init(rebuild).await
    }

    async fn rebuild(
        &self,
        log: LifeId,
        blocks: Vec<(BlockId, Version)>,
    ) -> Result<HotPages, Damage> {
        let mut pages = HotPages::default();
        let read = async |(block, last)| (self.read_stored(block).await, last);
        let mut reads = stream::iter(blocks).map(read).buffered(BLOCK_READS_IN_FLIGHT);
        while let Some((stored, last)) = reads.next().await {
            if let Some(Ok(stored)) = stored {
                pages.begin(stored.page, last);
            }
        }
        if pages.is_empty() {
            return Ok(pages);
        }
        rare!("a dead log is read again for its hot blocks");
        let extent = unless_outdated(self.0.life.storage().log_extent(log).await).await?;
        let pages = RefCell::new(pages);
        let add = |index: &mut LogIndex, appends: &[_]| {
            index.add_only(appends, |_| false)?;
            pages.borrow_mut().add(appends)
        };
        self.read_into(&mut LogIndex::default(), log, [extent], add).await?;
        let mut pages = pages.into_inner();
        pages.finish();
        Ok(pages)
    }
}

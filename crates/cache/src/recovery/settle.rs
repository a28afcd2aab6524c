//! Pass two in the background: getting the dead logs' changes into storage.
//!
//! Nobody waits for this, so it keeps storage's queues short. The blocks that users ask for, and
//! their commits, then never queue long behind it.

use std::sync::Arc;

use baton_host::until_true;
use baton_model::{BlockId, BucketId, Version, View};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::Cache;

/// About how many blocks all masters together work on at a time. Each block takes several round trips,
/// so it needs this many to keep a disk busy. Their pages and changes take memory, so a node whose cache
/// is under 1 GiB goes by a smaller window.
const WINDOW: usize = 1024;
const LEAST_WINDOW: usize = 192;
/// Writes take longer the more block servers there are, so each widens the window by this much.
const WINDOW_PER_SERVER: usize = 32;

impl Cache {
    /// The window slides, so a bucket with a slow block holds up no other.
    pub(super) async fn settle(&self, view: &Arc<View>) {
        let widest = WINDOW + WINDOW_PER_SERVER * self.0.life.storage().block_servers();
        let window = (self.0.occupancy.capacity() / 128).clamp(LEAST_WINDOW, widest);
        let share = window.div_ceil(view.members.len());
        let (mut under_way, mut blocks_under_way) = (FuturesUnordered::new(), 0);
        for id in self.mastered(view) {
            while blocks_under_way >= share {
                blocks_under_way -= under_way.next().await.expect("those blocks have a bucket");
            }
            let blocks = self
                .latch(id, |shard| Vec::from_iter(shard.bucket.unsettled().into_iter().flatten()));
            blocks_under_way += blocks.len();
            under_way.push(self.settle_bucket(view, id, blocks));
        }
        under_way.count().await;
    }

    /// Returns how many `blocks` there were.
    async fn settle_bucket(
        &self,
        view: &Arc<View>,
        id: BucketId,
        blocks: Vec<(BlockId, Version)>,
    ) -> usize {
        let count = blocks.len();
        self.start_settling(blocks).await;
        until_true(&self.0.recovery.progress, || self.is_settled(id)).await;
        self.0.recovery.settled.lock().insert(id, view.clone());
        count
    }

    /// Asks storage first, since it may hold much of the log already.
    async fn start_settling(&self, blocks: Vec<(BlockId, Version)>) {
        let ids = blocks.iter().map(|&(id, _)| id).collect();
        // If a block can't be read, its holder's write may still repair it.
        let stored = self.0.life.storage().stored_versions(ids).await.unwrap_or_default();
        for (at, (id, last)) in blocks.into_iter().enumerate() {
            self.latch_block(id, |shard| match stored.get(at) {
                Some(&stored) if stored >= last => shard.bucket.stored(id, stored),
                _ => shard.bucket.settle(id),
            });
        }
    }

    fn is_settled(&self, id: BucketId) -> bool {
        self.latch(id, |shard| {
            shard.bucket.unsettled().is_some_and(|mut left| left.next().is_none())
        })
    }
}

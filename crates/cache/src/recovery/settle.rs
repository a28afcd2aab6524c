//! Pass two in the background: getting the dead logs' changes into storage, a few at a time, so
//! that the blocks that users ask for never queue behind many others.

use baton_model::{BlockId, BucketId, Version, View};

use crate::Cache;

const WINDOW: usize = 256;

impl Cache {
    pub(super) async fn settle(&self, view: &View) {
        let mut buckets = self.mastered(view).into_iter().peekable();
        while buckets.peek().is_some() {
            let (mut window, mut blocks) = (Vec::new(), Vec::new());
            while let Some(id) = buckets.next_if(|_| blocks.len() < WINDOW) {
                self.latch(id, |shard| {
                    blocks.extend(shard.bucket.unsettled().into_iter().flatten())
                });
                window.push(id);
            }
            self.start_settling(blocks).await;
            for id in window {
                self.0.recovery.until(|| self.is_settled(id)).await;
            }
        }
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

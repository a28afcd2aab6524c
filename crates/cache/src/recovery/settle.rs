//! Pass two in the background: getting the dead logs' changes into storage.
//!
//! Nobody waits for this, so it keeps storage's queues short. The blocks that users ask for, and
//! their commits, then never queue behind it.

use std::sync::Arc;

use baton_host::until_true;
use baton_model::{BlockId, BucketId, Version, View};

use crate::Cache;

/// About how many blocks all masters together work on at a time.
const WINDOW: usize = 192;

impl Cache {
    pub(super) async fn settle(&self, view: &Arc<View>) {
        let mut buckets = self.mastered(view).into_iter().peekable();
        let share = WINDOW.div_ceil(view.members.len());
        while buckets.peek().is_some() {
            let (mut window, mut blocks) = (Vec::new(), Vec::new());
            while let Some(id) = buckets.next_if(|_| blocks.len() < share) {
                self.latch(id, |shard| {
                    blocks.extend(shard.bucket.unsettled().into_iter().flatten())
                });
                window.push(id);
            }
            self.start_settling(blocks).await;
            for id in window {
                until_true(&self.0.recovery.progress, || self.is_settled(id)).await;
                self.0.recovery.settled.lock().insert(id, view.clone());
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

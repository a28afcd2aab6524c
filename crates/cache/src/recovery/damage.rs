//! A block whose replay fails.
//!
//! Its dead logs can't be retired meanwhile, and they pin all that storage's journal has taken since.
//! So the replay is tried again until it works, or the block has proved to be lost.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{now, planted, rare, sleep};
use baton_model::{BlockId, Damage, Page, Version};
use baton_storage::Found;

use super::Run;
use crate::Cache;

pub(super) const RETRY: Duration = Duration::from_secs(1);
/// For how long a block's replay must have been failing, before the block may be given up.
const PATIENCE: Duration = Duration::from_secs(10);

impl Cache {
    /// A replay from a past `image` needs only the stored block's version, if that is lower.
    pub(super) async fn or_stand_in(
        &self,
        stored: Result<Found, Damage>,
        image: Option<&Page>,
    ) -> Result<Found, Damage> {
        let image = image.filter(|_| !baton_host::planted!("past-image-needs-the-stored-block"));
        let (Err(_), Some(image)) = (&stored, image) else { return stored };
        let storage = self.0.life.storage();
        match storage.stored_versions(vec![image.id]).await.as_deref() {
            Ok(&[version]) if version < image.version => Ok(Found {
                page: Page::lost(image.id, version, storage.block_size()),
                durable: version,
            }),
            _ => stored,
        }
    }

    /// Call it before the master hears of the failure. If the replay has no base, `at_stake` is the
    /// block's last change in the dead logs.
    pub(super) async fn replay_failed(
        &self,
        run: &Arc<Run>,
        block: BlockId,
        at_stake: Option<Version>,
        cause: &Damage,
    ) {
        let first = run.failing.lock().get(&block).copied();
        match (first, at_stake) {
            (Some(first), Some(last)) if first.elapsed() >= PATIENCE => {
                self.give_up_if_lost(block, last).await
            }
            (Some(_), _) => {}
            (None, _) => {
                if !cause.is_outage() {
                    tracing::error!(%block, %cause, "a block cannot be recovered");
                }
                run.failing.lock().insert(block, now());
                if !planted!("recovery-never-reads-again") {
                    self.spawn_in(run, async move |cache: Self| cache.keep_settling(block).await);
                }
            }
        }
    }

    async fn keep_settling(&self, block: BlockId) {
        loop {
            sleep(RETRY).await;
            // It does nothing once storage has the block's dead changes.
            self.latch_block(block, |shard| shard.bucket.settle(block));
        }
    }

    /// Only the checks of all servers prove a loss. A disk that fails to read may yet do so, and so may a
    /// mirror that is away. The lost page has the last version, so the block is never served without
    /// those changes.
    async fn give_up_if_lost(&self, block: BlockId, last: Version) {
        let storage = self.0.life.storage();
        let is_lost = storage.lost_version(block).await.is_some_and(|stored| stored < last)
            && !planted!("recovery-waits-for-a-lost-block");
        if is_lost
            && storage
                .write_blocks(vec![Page::lost(block, last, storage.block_size())])
                .await
                .is_ok()
        {
            rare!("recovery: a lost block is given up");
            tracing::error!(%block, "a block stays damaged, so a dead node's changes to it are lost too");
            self.latch_block(block, |shard| shard.bucket.stored(block, last));
        }
    }
}

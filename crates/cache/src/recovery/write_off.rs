//! Giving up a lost block whose contents nobody needs, so that it can be written again.
//!
//! The cache loads *filler* in place of the lost version, and the caller overwrites all of it by a
//! logged change. Filler is never stored, so no replay starts from it, and that change has the same
//! result on a backup's sound copy. No byte of filler is zero, since zeroing those is not logged.

use baton_model::{BlockId, Damage, Page, Version};

use crate::{Block, Cache, CacheError};

const FILLER: u8 = 0xFF;

impl Cache {
    /// The stored version of a block, if every server has said that it has no sound copy.
    pub async fn lost_version(&self, block: BlockId) -> Option<Version> {
        let storage = self.0.life.storage();
        storage.lost_version(block).await?;
        storage.stored_versions(vec![block]).await.ok()?.pop()
    }

    /// Has storage replace its damaged copy of a block by the next checkpoint. A copy of the stored
    /// version is sent as it is, so that other caches keep theirs until it is safe.
    pub async fn store_again(&self, copy: Block) -> Result<(), CacheError> {
        let page = Page::new(copy.id(), copy.version(), &copy);
        drop(copy);
        let (id, storage) = (page.id, self.0.life.storage());
        let is_stored =
            storage.stored_versions(vec![id]).await.is_ok_and(|it| it == [page.version]);
        if !is_stored || storage.write_blocks(vec![page]).await.is_err() {
            self.write(id).await?.renew();
        }
        Ok(())
    }

    /// From now on, this life reads that version as filler while it is the newest, and lost.
    pub fn write_off(&self, block: BlockId, version: Version) {
        self.0.recovery.written_off.lock().insert(block, version);
    }

    pub fn is_filler(body: &[u8]) -> bool {
        body.iter().all(|&byte| byte == FILLER)
    }

    /// For a load, which comes only while storage has the block's newest version.
    pub(crate) async fn or_filler(
        &self,
        block: BlockId,
        stored: Result<Page, Damage>,
    ) -> Result<Page, Damage> {
        let written_off = || self.0.recovery.written_off.lock().get(&block).copied();
        if stored.is_err()
            && let Some(version) = written_off()
            && self.lost_version(block).await == Some(version)
        {
            return Ok(Page::new(block, version, &vec![FILLER; self.body_size()]));
        }
        stored
    }
}

//! Writing again a block that is damaged on every server, where that loses nothing.

use std::collections::BTreeSet;

use baton_cache::{Block, Cache, CacheError};
use baton_model::{BlockId, DamagedBlock};
use baton_tree::Lost;

use crate::commit::past::is_time_block;
use crate::database::NodeState;
use crate::scratch::is_scratch;
use crate::{Database, Error, Result};

impl Database {
    /// Stores again those of the `damaged` blocks that can still be read, as from a cache, and overwrites those
    /// that nothing needs. Returns both.
    pub async fn mend(&self, damaged: BTreeSet<BlockId>) -> Result<Vec<BlockId>> {
        let (cache, mut mended, mut lost) = (&self.0.cache, Vec::new(), Lost::new());
        for id in damaged {
            match self.0.read_scratch(id).await {
                Ok(block) if !Cache::is_filler(&block) => {
                    cache.store_again(block).await?;
                    mended.push(id);
                }
                Ok(_) | Err(Error::Damaged(_)) => {
                    lost.extend(cache.lost_version(id).await.map(|version| (id, version)));
                }
                Err(error) => return Err(error),
            }
        }
        cache.checkpoint().await?;
        if !lost.is_empty() {
            self.0.audit_trees().await?;
            match self.overwrite(lost).await {
                Ok(freed) => mended.extend(freed),
                // A tree that is in use has damage, which a check reports.
                Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(mended)
    }

    /// Receipts, notifications and the feed's stream are passing state, and can be given up. No other tree's entries can.
    async fn overwrite(&self, lost: Lost) -> Result<Vec<BlockId>> {
        self.0.drop_lost_notifications(&lost).await?;
        self.0.drop_lost_receipts(&lost).await?;
        self.0.drop_lost_stream(&lost).await?;
        self.0.audit_trees().await?;
        Ok(self.forest().reclaim(lost).await?)
    }
}

impl NodeState {
    /// Whether an error is of a block that no server has. A read that has only failed gives the same kind.
    pub async fn is_of_a_lost_block(&self, error: &Error) -> bool {
        let Error::Damaged(cause) = error else { return false };
        let Some(block) = DamagedBlock::named_by(cause) else { return false };
        self.cache.lost_version(block).await.is_some()
    }

    /// Reads a block. If it is a scratch or time block and lost, it is first made blank. To a snapshot that
    /// needed it, it has then been reused too early, which can give an error but no wrong answer (rule 21).
    pub async fn read_scratch(&self, id: BlockId) -> Result<Block> {
        let read = self.cache.read(id).await;
        let is_dispensable = is_scratch(id) || is_time_block(id);
        if !is_dispensable || read.as_ref().is_ok_and(|block| !Cache::is_filler(block)) {
            return Ok(read?);
        }
        Box::pin(self.blank_if_lost(id, read.err())).await?;
        Ok(self.cache.read(id).await?)
    }

    async fn blank_if_lost(&self, id: BlockId, error: Option<CacheError>) -> Result<()> {
        match error {
            Some(error @ CacheError::Damaged(_)) => {
                self.cache.write_off(id, self.cache.lost_version(id).await.ok_or(error)?);
            }
            Some(error) => return Err(error.into()),
            None => {}
        }
        let mut block = self.cache.write(id).await?;
        if Cache::is_filler(&block) {
            block.zero(0..block.len());
        }
        Ok(())
    }
}

//! Reserving room for blocks, before a node first uses them.
//!
//! A block that is in use can then always be stored. So on a full disk checkpoints go on, logs are
//! trimmed and the journal's segments are reused, and only a database that must grow is refused.

use std::ops::Range;
use std::sync::Arc;

use baton_host::{blocking, rare};
use baton_model::BlockId;

use super::Blocks;
use crate::Error;
use crate::server::ServerError;

impl Blocks {
    /// An urgent request, which may be what frees space, can have the first half of the ballast.
    pub async fn reserve(
        self: &Arc<Self>,
        blocks: Range<BlockId>,
        is_urgent: bool,
        make_room: impl AsyncFnOnce(),
    ) -> Result<(), Error> {
        let attempt = || {
            let (this, blocks) = (self.clone(), blocks.clone());
            blocking(move || this.allocate(blocks, is_urgent))
        };
        let mut result = attempt().await;
        if result.as_ref().is_err_and(ServerError::is_disk_full) {
            rare!("storage-has-no-room-to-reserve");
            if !self.health.set_tight(true) {
                tracing::error!("the disk is full: refusing whatever needs new blocks");
            }
            make_room().await;
            result = attempt().await;
        } else if !is_urgent && self.health.set_tight(false) {
            tracing::info!("the disk has room for new blocks again");
        }
        match result {
            Ok(()) => Ok(()),
            Err(error) if error.is_disk_full() => Err(Error::DiskFull),
            Err(error) => {
                self.health.fail(error);
                std::future::pending().await
            }
        }
    }

    fn allocate(&self, blocks: Range<BlockId>, is_urgent: bool) -> Result<(), ServerError> {
        let ballast = &self.health.ballast;
        // A tiny database is spared most of this, since dropping its tables would free little.
        ballast.keep_also(self.staging.changes.growth_to_come()?.min(4 * self.disk_use()));
        if !is_urgent {
            ballast.restore()?;
        }
        loop {
            match self.files.allocate(blocks.clone()) {
                Err(error) if is_urgent && error.is_disk_full() && ballast.has_some_to_spare() => {
                    ballast.give()?;
                }
                result => return result,
            }
        }
    }
}

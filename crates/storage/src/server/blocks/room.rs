//! Reserving room for blocks, before a node first uses them.
//!
//! A block that is in use can then always be stored. So on a full disk checkpoints go on, logs are
//! trimmed and the journal's segments are reused, and only a database that must grow is refused.

use std::ops::Range;
use std::sync::Arc;

use baton_host::{blocking, planted, rare};
use baton_model::BlockId;

use super::Blocks;
use crate::Error;
use crate::server::ServerError;
use crate::server::ballast::Share;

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
            self.health.note_lack(self.files.bytes_to_reserve(&blocks));
            make_room().await;
            result = attempt().await;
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
        let mut share = if is_urgent { Share::Half } else { Share::Nothing };
        if self.files.has_vacancies_for(&blocks) && !planted!("freed-places-need-room") {
            // They cost nothing, but a full XFS refuses even the room that a file has already.
            share = Share::Half;
        } else if !is_urgent
            || !self.files.has_room_for(&blocks)? && !planted!("urgent-blocks-take-any-room")
        {
            // Room on the disk may be what the ballast has given up for another write.
            ballast.restore_all_but(share)?;
        }
        loop {
            match self.files.allocate(blocks.clone()) {
                Err(error) if error.is_disk_full() && ballast.can_spare(share) => {
                    ballast.give()?;
                }
                result => return result,
            }
        }
    }
}

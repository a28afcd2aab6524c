//! Finding damaged blocks before a reader does, and rewriting them from the other mirrors.
//!
//! A damaged block is a small lost disk: this mirror has forgotten which version it confirmed. So it
//! is repaired in the same way, by a new incarnation that copies from all of the others.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{rare, until_true};
use baton_model::{BlockId, Page};
use futures::future::try_join_all;

use super::blocks::fetch;
use super::seating::Obstacle;
use crate::client::Fan;
use crate::protocol::MAX_WRITE;
use crate::server::blocks::Author;
use crate::server::service::Service;

/// The least time between two repairs, each of which interrupts this mirror's connections.
const REPAIR_PAUSE: Duration = Duration::from_secs(1);
/// How many blocks the scrub reads at a time.
const SCRUB_STEP: u64 = 64;
/// How many steps' worth of pauses lie between one scrub and the next.
const SCRUB_REST: u32 = 600;

impl Service {
    pub(super) async fn scrub(&self, pause: Duration) {
        loop {
            baton_host::sleep(pause * SCRUB_REST).await;
            let mut from = BlockId(0);
            while let Ok(Some(scan)) = self.blocks.scan(from, SCRUB_STEP).await {
                from = scan.next;
                baton_host::sleep(pause).await;
            }
        }
    }

    pub(super) async fn repair_blocks(self: Arc<Self>, fan: Fan) {
        loop {
            self.blocks.until_damaged().await;
            until_true(&self.changed, || {
                self.clients.lock().is_seated() && self.link.mirrors() > 1
            })
            .await;
            let damaged = self.blocks.take_damaged();
            if let Err(obstacle) = self.repair(&fan, &damaged).await {
                tracing::debug!(%obstacle, "the repair must wait");
                for id in damaged {
                    self.blocks.note_damage(id);
                }
            }
            baton_host::sleep(REPAIR_PAUSE).await;
        }
    }

    async fn repair(self: &Arc<Self>, fan: &Fan, damaged: &[BlockId]) -> Result<(), Obstacle> {
        let seat = self.record.lock().place.seat.expect("it is seated");
        let others = self.others();
        // A claim that must fail would only cost the clients their connections.
        try_join_all(others.iter().map(|&other| self.summary(fan, other))).await?;
        self.claim(seat, &others).await?;
        for ids in damaged.chunks(MAX_WRITE) {
            let copies = try_join_all(others.iter().map(|&other| fetch(fan, other, ids))).await?;
            let newest = |(index, &id): (usize, &BlockId)| {
                let theirs = copies.iter().map(|pages| pages[index].clone().ok());
                let theirs: Vec<Page> = theirs.collect::<Option<_>>()?;
                theirs.into_iter().chain(self.blocks.remembered(id)).max_by_key(|page| page.version)
            };
            let pages: Vec<_> = ids.iter().enumerate().filter_map(newest).collect();
            self.blocks.store(Author::Repair, pages.clone()).await?;
            for page in pages {
                rare!("storage-repairs-a-block");
                tracing::info!(block = %page.id, "repaired a block from the other mirrors");
            }
        }
        Ok(())
    }
}

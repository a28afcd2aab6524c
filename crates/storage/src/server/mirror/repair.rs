//! Rewriting damaged blocks from the other mirrors.
//!
//! The table of versions says what was lost, so one other mirror that has as much is enough. If none
//! has, the block is a small lost disk. It is then repaired in the same way, by a new incarnation that
//! copies from all of the others.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{observe, rare, until_true};
use baton_model::{BlockId, Page};
use futures::future::{join_all, try_join_all};

use super::seating::Obstacle;
use crate::Error;
use crate::client::Fan;
use crate::protocol::MAX_WRITE;
use crate::server::blocks::Author;
use crate::server::service::Service;

/// The least time between two repairs, each of which may interrupt this mirror's connections.
const REPAIR_PAUSE: Duration = Duration::from_secs(1);

impl Service {
    pub(super) async fn repair_blocks(self: Arc<Self>, fan: Fan) {
        loop {
            self.blocks.damage.until_any().await;
            until_true(&self.changed, || {
                self.clients.lock().is_seated() && self.link.mirrors() > 1
            })
            .await;
            let damaged = self.blocks.damage.listed();
            if let Err(obstacle) = self.repair(&fan, &damaged).await {
                tracing::debug!(%obstacle, "the repair must wait");
            }
            self.blocks.damage.make_room(&damaged);
            baton_host::sleep(REPAIR_PAUSE).await;
        }
    }

    async fn repair(self: &Arc<Self>, fan: &Fan, damaged: &[BlockId]) -> Result<(), Obstacle> {
        let seat = self.record.lock().place.seat.expect("it is seated");
        let others = self.others();
        for ids in damaged.chunks(MAX_WRITE) {
            let cached = ids.iter().filter_map(|&id| self.blocks.remembered(id));
            self.replace(Author::Copy, cached.collect()).await?;
            join_all(others.iter().map(|&other| self.restore_from(fan, other, ids))).await;
        }
        // A claim that must fail, or can repair nothing, would only cost the clients their connections.
        let mut mendable = Vec::new();
        let left = Vec::from_iter(damaged.iter().copied().filter(|&id| self.blocks.damage.has(id)));
        for ids in left.chunks(MAX_WRITE) {
            let copies = try_join_all(others.iter().map(|&other| self.fetch(fan, other, ids)));
            let copies = baton_host::timeout(REPAIR_PAUSE, copies)
                .await
                .map_err(|_| Obstacle::Silence)??;
            let is_readable = |&index: &usize| copies.iter().all(|pages| pages[index].is_ok());
            mendable.extend((0..ids.len()).filter(is_readable).map(|index| ids[index]));
        }
        if mendable.is_empty() {
            return Ok(());
        }
        let damaged = self.blocks.damage.begin_repair(&mendable);
        damaged.iter().for_each(|id| observe!("block-lost", id.0, self.health.folder));
        self.claim(seat, &others).await?;
        for ids in damaged.chunks(MAX_WRITE) {
            let copies =
                try_join_all(others.iter().map(|&other| self.fetch(fan, other, ids))).await?;
            let newest = |(index, &id): (usize, &BlockId)| {
                let theirs = copies.iter().map(|pages| pages[index].clone().ok());
                let theirs: Vec<Page> = theirs.collect::<Option<_>>()?;
                theirs.into_iter().chain(self.blocks.remembered(id)).max_by_key(|page| page.version)
            };
            let pages: Vec<_> = ids.iter().enumerate().filter_map(newest).collect();
            self.replace(Author::Repair, pages).await?;
        }
        Ok(())
    }

    /// Takes those of one mirror's pages that are as new as the lost ones.
    async fn restore_from(&self, fan: &Fan, seat: usize, ids: &[BlockId]) -> Option<()> {
        let theirs =
            baton_host::timeout(REPAIR_PAUSE, self.fetch(fan, seat, ids)).await.ok()?.ok()?;
        let will_do = |page: &Page| {
            self.blocks.damage.has(page.id)
                && self.blocks.recorded(page.id).is_ok_and(|lost| page.version >= lost)
        };
        self.replace(Author::Copy, theirs.into_iter().flatten().filter(will_do).collect())
            .await
            .ok()
    }

    async fn replace(&self, author: Author, pages: Vec<Page>) -> Result<(), Error> {
        self.blocks.store(author, pages.clone()).await?;
        for page in pages.iter().filter(|page| !self.blocks.damage.has(page.id)) {
            rare!("storage-repairs-a-block");
            tracing::info!(block = %page.id, "repaired a block from the other mirrors");
        }
        Ok(())
    }
}

//! Copying from another mirror the blocks that it has in a later version.
//!
//! A *cursor* says how far this mirror has followed the other's list of writes. If the list no longer
//! reaches back to it, their tables of versions are compared. One step is under way at a time, which leaves the
//! other's disk to its commits.

use std::sync::Arc;

use baton_host::rare;
use baton_model::{BlockId, Page, Version};
use futures::{StreamExt, TryStreamExt, stream};

use super::PERIOD;
use crate::Error;
use crate::client::Fan;
use crate::history::Witness;
use crate::protocol::{Answer, Changes, MAX_VERSIONS, MAX_WRITE, Request};
use crate::server::blocks::Author;
use crate::server::service::Service;

/// How many fetches are under way at a time.
const WINDOW: usize = 4;

impl Service {
    pub(super) async fn follow_blocks(self: Arc<Self>, fan: Fan, seat: usize) {
        loop {
            self.until_another_holds(seat).await;
            // One other mirror has all that this one missed, but only if neither folder is older.
            let was_proven = self.is_proven();
            let (pass, due) = (self.mirroring.blocks.begin(), self.due_to_be_copied());
            match self.copy_changes(&fan, seat).await {
                Ok(Changes { has_more: true, .. }) => {}
                Ok(Changes { is_proven, .. }) => {
                    if was_proven && is_proven {
                        self.blocks_copied(due).await;
                    }
                    self.mirroring.blocks.end(seat, pass);
                }
                Err(_) => baton_host::sleep(PERIOD / 5).await,
            }
        }
    }

    /// Answers another mirror that has followed this one up to `cursor`.
    pub async fn changes(&self, cursor: Option<Witness>) -> Changes {
        let is_proven = self.is_proven();
        // A disk that is full or hung places nothing, and what it has staged is in memory.
        let placed = baton_host::timeout(PERIOD, self.blocks.all_placed()).await;
        let newest = placed.unwrap_or_else(|_| self.blocks.last_staged());
        let mut through = self.witness();
        let cursor = cursor.filter(|cursor| self.history.contains(cursor, through.progress));
        let listed = match cursor {
            Some(cursor) => self.blocks.written_after(cursor.progress.blocks, newest).await,
            None => None,
        };
        through.progress.blocks = listed.as_ref().map_or(newest, |(last, _)| *last);
        let has_more = through.progress.blocks < newest;
        Changes { written: listed.map(|(_, written)| written), through, has_more, is_proven }
    }

    async fn copy_changes(self: &Arc<Self>, fan: &Fan, seat: usize) -> Result<Changes, Error> {
        let cursor = self.record.lock().cursors[seat];
        self.mirroring.asked_at.lock()[seat] = Some(baton_host::now());
        let answer = fan.ask(seat, Request::Changes(cursor)).await;
        self.mirroring.asked_at.lock()[seat] = None;
        let changes = match answer? {
            Answer::Changes(changes) => *changes,
            other => other.mismatched(),
        };
        let mut unreadable = match &changes.written {
            Some(written) => {
                if !changes.has_more {
                    self.mirroring.blocks.dawdle(seat, PERIOD).await;
                }
                self.copy_newer(fan, seat, written).await?
            }
            None => self.compare_all(fan, seat).await?,
        };
        if let Some(block) = unreadable.first() {
            let count = unreadable.len();
            tracing::warn!(%block, count, "waiting for blocks that another mirror cannot read");
        }
        let since = baton_host::now();
        while !unreadable.is_empty() {
            rare!("storage-copy-meets-damage");
            baton_host::sleep(PERIOD).await;
            let source = self.stand_in(fan, seat, &changes.through).await.unwrap_or(seat);
            unreadable = self.copy_blocks(fan, source, &unreadable).await?;
            unreadable = self.copy_as_lost(fan, seat, unreadable, since).await?;
        }
        self.record.lock().cursors[seat] = Some(changes.through);
        if changes.written.is_none() {
            self.save_apart().await;
        }
        Ok(changes)
    }

    /// A third mirror that holds all that `seat` held at `point`.
    async fn stand_in(&self, fan: &Fan, seat: usize, point: &Witness) -> Option<usize> {
        let third = self.others().into_iter().find(|&other| other != seat)?;
        let summary = baton_host::timeout(PERIOD, self.summary(fan, third)).await.ok()?.ok()?;
        let cursor = summary.cursors[seat]?;
        (cursor.run == point.run && cursor.progress.blocks >= point.progress.blocks)
            .then_some(third)
    }

    /// Returns the blocks that the other mirror could not read.
    pub(super) async fn compare_all(&self, fan: &Fan, seat: usize) -> Result<Vec<BlockId>, Error> {
        let (mut from, mut unreadable) = (BlockId(0), Vec::new());
        loop {
            let scan = match fan.ask(seat, Request::ListBlocks(from)).await? {
                Answer::Scanned(Some(scan)) => scan,
                Answer::Scanned(None) => return Ok(unreadable),
                other => other.mismatched(),
            };
            let mut versions = Vec::new();
            for (id, version) in scan.found {
                match version {
                    Ok(version) => versions.push((id, version)),
                    Err(_) => unreadable.push(id),
                }
            }
            unreadable.extend(self.copy_newer(fan, seat, &versions).await?);
            self.mirroring.blocks.from.lock()[seat].percent = Some(scan.percent);
            from = scan.next;
        }
    }

    /// Copies those of `theirs` that are newer. Returns the ones that the other could not read.
    async fn copy_newer(
        &self,
        fan: &Fan,
        seat: usize,
        theirs: &[(BlockId, Version)],
    ) -> Result<Vec<BlockId>, Error> {
        let mut unreadable = Vec::new();
        for part in theirs.chunks(MAX_VERSIONS) {
            let is_newer = |&(id, theirs): &(BlockId, Version)| {
                (!self.blocks.recorded(id).is_ok_and(|ours| ours >= theirs)).then_some(id)
            };
            let mut wanted: Vec<_> = part.iter().filter_map(is_newer).collect();
            wanted.sort_unstable();
            wanted.dedup();
            unreadable.extend(self.copy_blocks(fan, seat, &wanted).await?);
            baton_host::yield_now().await;
        }
        Ok(unreadable)
    }

    /// Returns the blocks that the other mirror could not read.
    async fn copy_blocks(
        &self,
        fan: &Fan,
        seat: usize,
        ids: &[BlockId],
    ) -> Result<Vec<BlockId>, Error> {
        let copy = async |ids: &[BlockId]| {
            rare!("storage-copies-blocks");
            let (mut pages, mut unreadable) = (Vec::new(), Vec::new());
            for (&id, page) in ids.iter().zip(self.fetch(fan, seat, ids).await?) {
                match page {
                    Ok(page) => pages.push(page),
                    Err(_) => unreadable.push(id),
                }
            }
            // A block whose version this mirror does not know is rewritten by the repair.
            while let Err(error) = self.blocks.store(Author::Copy, pages.clone()).await {
                tracing::debug!(%error, "blocks could not be copied");
                baton_host::sleep(PERIOD).await;
            }
            Ok::<_, Error>(unreadable)
        };
        stream::iter(ids.chunks(MAX_WRITE)).map(copy).buffered(WINDOW).try_concat().await
    }

    /// Returns another mirror's pages, once this one's logs hold all that they may depend on.
    pub(super) async fn fetch(
        &self,
        fan: &Fan,
        seat: usize,
        ids: &[BlockId],
    ) -> Result<Vec<Result<Page, Error>>, Error> {
        loop {
            match fan.ask(seat, Request::FetchBlocks(ids.to_vec())).await? {
                Answer::Fetched(pages, frontier) => {
                    if self.reach(&frontier, PERIOD * 4).await.is_ok() {
                        return Ok(pages);
                    }
                }
                other => other.mismatched(),
            }
        }
    }
}

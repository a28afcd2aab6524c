//! Reading the stored blocks in bulk, past the cache, for a scan or a backup.
//!
//! The table of versions says where to look, so a file that was cut short shows as damage.

use std::ops::Range;
use std::time::Duration;

use baton_model::{BlockId, Page, Version};

use super::Blocks;
use crate::Error;
use crate::protocol::{Answer, Scan};

/// How many blocks the scrub reads at a time.
const SCRUB_STEP: u64 = 64;
/// How many steps' worth of pauses lie between one scrub and the next.
const SCRUB_REST: u32 = 600;

/// The blocks that have been written, in order.
pub type Found = Vec<(BlockId, Result<Page, Error>)>;

impl Blocks {
    /// Ranges that cover every block that has been stored so far. Each lies in one file.
    pub fn occupied(&self) -> Vec<Range<BlockId>> {
        let next = |last: &Range<BlockId>| self.next_run(last.end, u64::MAX);
        std::iter::successors(self.next_run(BlockId(0), u64::MAX), next).collect()
    }

    /// Reads and checks up to `limit` places, from `from` on.
    pub async fn scan(&self, from: BlockId, limit: u64) -> Result<Option<Scan>, Error> {
        let Some(run) = self.next_run(from, limit) else { return Ok(None) };
        let found = self.read_range(run.clone()).await?.into_iter();
        let found = found.map(|(id, page)| (id, page.map(|page| page.version))).collect();
        Ok(Some(Scan { found, next: run.end, percent: self.files.percent_below(run.end) }))
    }

    /// Reads every block back for ever, to find damage before a reader does.
    pub async fn scrub(self: std::sync::Arc<Self>, pause: Duration) {
        loop {
            baton_host::sleep(pause * SCRUB_REST).await;
            let mut from = BlockId(0);
            while let Ok(Some(scan)) = self.scan(from, SCRUB_STEP).await {
                from = scan.next;
                baton_host::sleep(pause).await;
            }
        }
    }

    /// A range's pages for a backup, from the server that it knows by this number.
    pub async fn range_pages(&self, server: usize, range: Range<BlockId>) -> Result<Answer, Error> {
        let found = self.read_range(range).await?.into_iter();
        Ok(Answer::Range(server, found.map(|(id, page)| (id, page.ok())).collect()))
    }

    pub async fn range_versions(&self, range: Range<BlockId>) -> Result<Answer, Error> {
        let found = self.read_range(range).await?.into_iter();
        let versions = found.map(|(id, page)| (id, page.ok().map(|page| page.version)));
        Ok(Answer::RangeVersions(versions.collect()))
    }

    /// The recorded versions of up to `limit` blocks, from `from` on.
    pub fn list(&self, from: BlockId, limit: usize) -> Option<Scan> {
        let written = self.table.list(from..BlockId(u64::MAX), limit);
        let next = written.last()?.0.next();
        let found = written.into_iter().map(|(id, _)| (id, self.recorded(id))).collect();
        Some(Scan { found, next, percent: self.files.percent_below(next) })
    }

    /// Up to `limit` places of one file, from the first block that has been written from `from` on.
    fn next_run(&self, from: BlockId, limit: u64) -> Option<Range<BlockId>> {
        let (first, _) = self.table.list(from..BlockId(u64::MAX), 1).pop()?;
        let end = self.files.end_of_run(first).min(BlockId(first.0.saturating_add(limit)));
        Some(first..self.table.last(first..end).unwrap_or(first).next())
    }

    /// Reads and checks a range, with all that has been stored so far.
    pub async fn read_range(&self, range: Range<BlockId>) -> Result<Found, Error> {
        let written = self.table.list(range, usize::MAX);
        let (Some(&(first, _)), Some(&(last, _))) = (written.first(), written.last()) else {
            return Ok(Found::new());
        };
        let files = self.files.clone();
        let blocks = baton_host::blocking(move || files.read(first, last.0 - first.0 + 1)).await;
        // One bad sector fails the whole read, so each block is then read by itself.
        let blocks = blocks.unwrap_or_default();
        let mut found = Found::new();
        for (id, version) in written {
            let page = match blocks.get((id.0 - first.0) as usize) {
                Some(Ok(Some(page))) if page.version == version && !page.is_lost() => {
                    Ok(page.clone())
                }
                // A write under way can look like damage, so a suspect is read again with care.
                _ => self.read_place(id).await,
            };
            if !page.as_ref().is_ok_and(|page| page.version == Version(0)) {
                found.push((id, page));
            }
        }
        Ok(found)
    }
}

//! Reading the stored blocks in bulk, past the cache, for a scan or a backup.

use std::ops::Range;

use baton_model::{BlockId, Page, Version};

use super::Blocks;
use crate::Error;

/// The blocks that have been written, in order.
pub type Found = Vec<(BlockId, Result<Page, Error>)>;

impl Blocks {
    /// Ranges that cover every block that has been stored so far. Each lies in one file.
    pub async fn occupied(&self) -> Result<Vec<Range<BlockId>>, Error> {
        self.all_placed().await;
        let files = self.files.clone();
        baton_host::blocking(move || {
            let (mut from, mut ranges) = (BlockId(0), Vec::new());
            let failed = |error: crate::ServerError| Error::ReadFailed(error.to_string());
            while let Some((first, count)) = files.next_run(from, u64::MAX).map_err(failed)? {
                from = BlockId(first.0 + count);
                ranges.push(first..from);
            }
            Ok(ranges)
        })
        .await
    }

    /// Reads a range that lies in one file, with all that has been stored so far.
    pub async fn read_range(&self, range: Range<BlockId>) -> Result<Found, Error> {
        self.all_placed().await;
        if !(range.start.0..range.end.0).any(|id| self.files.may_hold(BlockId(id))) {
            return Ok(Found::new());
        }
        self.read_run(range.start, range.end.0 - range.start.0).await
    }

    /// Reads and checks `count` places of a file that exists.
    pub(super) async fn read_run(&self, first: BlockId, count: u64) -> Result<Found, Error> {
        let (files, mut found) = (self.files.clone(), Found::new());
        let blocks = baton_host::blocking(move || files.read(first, count)).await?;
        for (id, stored) in (first.0..).map(BlockId).zip(blocks) {
            let known = self.memory.lock().version(id);
            let is_as_known = |page: &Option<Page>| {
                known.is_none_or(|known| known == page.as_ref().map_or(Version(0), |p| p.version))
            };
            let page = match stored {
                Ok(page) if is_as_known(&page) => page.map(Ok),
                // A write under way can look like damage, so a suspect is read again with care.
                _ => Some(self.read_place(id).await),
            };
            let is_blank = |page: &Result<Page, _>| page.as_ref().is_ok_and(|p| p.version.0 == 0);
            found.extend(page.filter(|page| !is_blank(page)).map(|page| (id, page)));
        }
        Ok(found)
    }
}

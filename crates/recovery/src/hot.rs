//! The blocks whose changes lie all over a log that is too long for its reader.
//!
//! Finding the changes of one such block takes a reading of much of the log, and they take more
//! memory than the block does. So the reader applies them to the stored blocks, all in one reading,
//! and keeps the pages.
//!
//! This is only a shortcut. A page is kept if the logs that are read have every version from the
//! stored one to this log's last, and any other request is answered from the log.

use std::collections::VecDeque;

use baton_host::planted;
use baton_log::{Append, BadRecord, Change};
use baton_model::heap::Budgeted;
use baton_model::{BlockId, BlockMap, Page, Version};
use bytes::{Buf, Bytes};

#[derive(Default)]
pub struct HotPages {
    /// Each with its last version in the log.
    pages: BlockMap<(Page, Version)>,
    applied: u64,
    bytes: Budgeted,
}

/// The changes of one log that have been read, and not yet applied.
#[derive(Default)]
pub struct Cursor(VecDeque<Bytes>);

impl Cursor {
    pub fn extend(&mut self, appends: Vec<Bytes>) -> Result<(), BadRecord> {
        for append in appends {
            self.0.push_back(append.slice_ref(Append::decode(&append)?.changes));
        }
        Ok(())
    }
}

impl HotPages {
    /// Begins to rebuild a block that the log changes up to version `last`.
    pub fn begin(&mut self, stored: Page, last: Version) {
        if stored.version < last {
            self.bytes.set(self.bytes.get() + stored.body().len());
            self.pages.insert(stored.id, (stored, last));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The memory that its pages take.
    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// How many changes have been applied.
    pub fn applied(&self) -> u64 {
        self.applied
    }

    /// Applies a log's next changes. It stops at one whose page lacks the version before, and returns
    /// that block.
    pub fn advance(&mut self, Cursor(appends): &mut Cursor) -> Result<Option<BlockId>, BadRecord> {
        while let Some(changes) = appends.front_mut() {
            let mut rest = &changes[..];
            while !rest.is_empty() {
                let (done, change) = (changes.len() - rest.len(), Change::decode(&mut rest)?);
                let Some((page, last)) = self.pages.get_mut(&change.block) else { continue };
                if change.version <= page.version || change.version > *last {
                    continue;
                }
                if planted!("hot-page-passes-over-a-gap") {
                    page.version = Version(change.version.0 - 1);
                }
                if change.version != page.version.next() {
                    changes.advance(done);
                    return Ok(Some(page.id));
                }
                change.apply(page)?;
                self.applied += 1;
            }
            appends.pop_front();
        }
        Ok(None)
    }

    pub fn give_up(&mut self, block: BlockId) {
        self.pages.remove(&block);
    }

    /// Drops the pages that have stayed behind. Call it at the end of the log.
    pub fn finish(&mut self) {
        self.pages.retain(|_, (page, last)| page.version == *last);
        self.count_bytes();
    }

    pub fn retain(&mut self, stays: impl Fn(BlockId) -> bool) {
        self.pages.retain(|&block, _| stays(block));
        self.pages.shrink_to_fit();
        self.count_bytes();
    }

    fn count_bytes(&mut self) {
        self.bytes.set(self.pages.values().map(|(page, _)| page.body().len()).sum());
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockId> {
        self.pages.keys().copied()
    }

    /// The block as the log's last change left it.
    pub fn page(&self, block: BlockId) -> Option<&Page> {
        self.pages.get(&block).filter(|(page, last)| page.version == *last).map(|(page, _)| page)
    }
}

#[cfg(test)]
mod tests {
    use baton_model::Lsn;

    use super::*;
    use crate::replay::tests::{BLOCK, encode, page};

    fn log(versions: &[u8]) -> Cursor {
        let (mut append, mut cursor) = (Vec::new(), Cursor::default());
        Append::begin(Lsn(0), &mut append);
        versions.iter().for_each(|&version| encode(version, &mut append));
        Append::finish(&Default::default(), &mut append);
        cursor.extend(vec![append.into()]).unwrap();
        cursor
    }

    fn begun(stored: u8, last: u64) -> HotPages {
        let mut hot = HotPages::default();
        hot.begin(page(stored), Version(last));
        hot
    }

    #[test]
    fn changes_that_storage_holds_are_passed_over() {
        let mut hot = begun(3, 6);
        assert_eq!(hot.advance(&mut log(&[2, 3, 4, 5, 6])), Ok(None));
        assert_eq!((hot.page(BLOCK), hot.applied()), (Some(&page(6)), 3));
    }

    #[test]
    fn a_block_that_another_node_changed_meanwhile_waits_for_that_nodes_log() {
        let (mut hot, mut own, mut other) = (begun(1, 6), log(&[2, 3, 5, 6]), log(&[4, 7]));
        assert_eq!(hot.advance(&mut other), Ok(Some(BLOCK)));
        assert_eq!((hot.advance(&mut own), hot.page(BLOCK)), (Ok(Some(BLOCK)), None));
        assert_eq!([hot.advance(&mut other), hot.advance(&mut own)], [Ok(None), Ok(None)]);
        assert_eq!(hot.page(BLOCK), Some(&page(6)));
    }
}

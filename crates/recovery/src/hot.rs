//! The blocks whose changes lie all over a log that is too long for its reader.
//!
//! Finding the changes of one such block takes a reading of much of the log, and they take more
//! memory than the block does. So the reader applies them to the stored blocks, all in one reading,
//! and keeps the pages.
//!
//! This is only a shortcut. A page is kept if this log has every version from the stored one to its
//! own last, and any other request is answered from the log.

use baton_host::planted;
use baton_log::{Append, BadRecord, Change, Edits};
use baton_model::heap::Budgeted;
use baton_model::{BlockId, BlockMap, Page, Version};

#[derive(Default)]
pub struct HotPages {
    pages: BlockMap<Rebuilt>,
    bytes: Budgeted,
}

struct Rebuilt {
    /// The log has all the versions after this one, up to the page's.
    stored: Version,
    page: Page,
    /// The block's last version in the log.
    last: Version,
}

impl HotPages {
    /// Begins to rebuild a block that the log changes up to version `last`.
    pub fn begin(&mut self, stored: Page, last: Version) {
        if stored.version < last {
            self.bytes.set(self.bytes.get() + stored.body().len());
            self.pages.insert(stored.id, Rebuilt { stored: stored.version, page: stored, last });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The memory that its pages take.
    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// Applies the log's next appends. A page stays behind for good at a version that the log lacks.
    pub fn add(&mut self, appends: &[impl AsRef<[u8]>]) -> Result<(), BadRecord> {
        for append in appends {
            let mut rest = Append::decode(append.as_ref())?.changes;
            while !rest.is_empty() {
                let change = Change::decode(&mut rest)?;
                let Some(Rebuilt { page, .. }) = self.pages.get_mut(&change.block) else {
                    continue;
                };
                if change.version > page.version && planted!("hot-page-passes-over-a-gap") {
                    page.version = Version(change.version.0 - 1);
                }
                if change.version == page.version.next() {
                    change.apply(page)?;
                }
            }
        }
        Ok(())
    }

    /// Drops the pages that have stayed behind. Call it at the end of the log.
    pub fn finish(&mut self) {
        self.pages.retain(|_, it| it.page.version == it.last);
        self.bytes.set(self.pages.values().map(|it| it.page.body().len()).sum());
    }

    /// Shows `each` changes that have the same result as the log's changes to `block` past version
    /// `after`: the last writes the whole page, and the others nothing. Returns false if it can't.
    pub fn changes(&self, block: BlockId, after: Version, mut each: impl FnMut(Change)) -> bool {
        let rebuilt = self.pages.get(&block);
        let rebuilt = rebuilt.filter(|it| it.page.version == it.last && it.stored <= after);
        let Some(Rebuilt { page, .. }) = rebuilt else { return false };
        let whole = Edits::whole(page);
        for version in (after.next().0..=page.version.0).map(Version) {
            let edits = if version == page.version { whole.as_bytes() } else { &[] };
            each(Change { block, version, edits });
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{LifeId, Lsn};

    use super::*;
    use crate::{History, Replaying};

    const BLOCK: BlockId = BlockId(9);

    /// Version n of a block whose nth change set byte n to n.
    fn page(version: u8) -> Page {
        let body: Vec<_> = (0..8).map(|at| if at <= version { at } else { 0 }).collect();
        Page::new(BLOCK, Version(version.into()), &body)
    }

    /// What a master that has version `base` makes of the answer, if there is one.
    fn replay(stored: u8, logged: &[u8], base: u8) -> Option<Page> {
        let (mut append, last) = (Vec::new(), Version(logged[logged.len() - 1].into()));
        Append::begin(Lsn(0), &mut append);
        for &version in logged {
            let mut edits = Edits::default();
            edits.put(&mut page(version - 1), version.into(), &[version]);
            let version = Version(version.into());
            Change { block: BLOCK, version, edits: edits.as_bytes() }.encode(&mut append);
        }
        Append::finish(&Default::default(), &mut append);
        let mut hot = HotPages::default();
        hot.begin(page(stored), last);
        hot.add(&[append]).unwrap();
        hot.finish();

        let (mut history, mut encoded) = (History::default(), Vec::new());
        history.note(LifeId(1), last);
        let replaying = Replaying::new(page(base), None, history);
        hot.changes(BLOCK, replaying.wants().1, |change| change.encode(&mut encoded))
            .then(|| replaying.finish(&encoded).unwrap().page)
    }

    #[test]
    fn a_master_gets_the_last_version_from_any_base_that_is_no_older() {
        for base in 3..=6 {
            assert_eq!(replay(3, &[2, 3, 4, 5, 6], base), Some(page(6)));
        }
        assert_eq!(replay(3, &[2, 3, 4, 5, 6], 2), None);
    }

    #[test]
    fn a_block_that_another_node_changed_meanwhile_is_left_to_the_log() {
        assert_eq!([replay(1, &[2, 3, 5, 6], 4), replay(1, &[3, 4], 2)], [None, None]);
    }
}

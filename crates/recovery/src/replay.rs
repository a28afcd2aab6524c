//! Pass two: rebuilding one block from the dead logs' changes to it (rule 15).

use baton_host::{planted, rare};
use baton_log::{BadRecord, Change};
use baton_model::{BlockId, LifeId, Page, Version};
use smallvec::SmallVec;

/// What a master knows of the unretired logs' changes to one block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    logs: SmallVec<[LifeId; 4]>,
    last_version: Version,
}

impl History {
    /// Notes that `log` changes the block, up to version `last`.
    pub fn note(&mut self, log: LifeId, last: Version) {
        self.logs.push(log);
        self.last_version = self.last_version.max(last);
    }

    pub fn last_version(&self) -> Version {
        self.last_version
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replayed {
    /// The block's current version.
    pub page: Page,
    /// The version that storage had.
    pub stored: Version,
    pub from_past_image: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    #[error("block {block} cannot be recovered: no log has its version {missing}")]
    Gap { block: BlockId, missing: Version },
    #[error(transparent)]
    BadRecord(#[from] BadRecord),
}

/// A block that waits for its changes.
pub struct Replaying {
    base: Replayed,
    history: History,
}

impl Replaying {
    /// Starts from the newer of a block's stored copy and its newest past image. `stored` must have
    /// been read after the other two were obtained.
    pub fn new(stored: Page, image: Option<Page>, history: History) -> Self {
        let image = image.filter(|image| image.version > stored.version);
        let (version, from_past_image) = (stored.version, image.is_some());
        let base = Replayed { page: image.unwrap_or(stored), stored: version, from_past_image };
        Self { base, history }
    }

    /// The logs to ask, and the version after which their changes are needed.
    pub fn wants(&self) -> (&[LifeId], Version) {
        let after = self.base.page.version;
        (if self.history.last_version > after { &self.history.logs } else { &[] }, after)
    }

    /// Goes on from a version that a reader has rebuilt, if that is newer.
    pub fn skip_to(&mut self, page: Page) {
        assert_eq!(page.id, self.base.page.id);
        if page.version > self.base.page.version {
            (self.base.page, self.base.from_past_image) = (page, false);
        }
    }

    /// Whether it needs no change.
    pub fn is_done(&self) -> bool {
        self.wants().0.is_empty()
    }

    /// Applies the encoded changes that were wanted, which may come in any order.
    pub fn finish(self, mut encoded: &[u8]) -> Result<Replayed, ReplayError> {
        let (mut replayed, mut changes) = (self.base, Vec::new());
        while !encoded.is_empty() {
            changes.push(Change::decode(&mut encoded)?);
        }
        changes.retain(|change| change.version > replayed.page.version);
        changes.sort_unstable_by_key(|change| change.version);
        if replayed.from_past_image && !changes.is_empty() {
            rare!("replay builds on a past image");
        }
        let mut last = self.history.last_version;
        if planted!("rule-15-skip-the-last-change") && changes.pop().is_some() {
            last.0 -= 1;
        }
        let (page, mut changes) = (&mut replayed.page, changes.into_iter());
        while page.version < last {
            let (block, missing) = (page.id, page.version.next());
            let change = changes.next().filter(|change| change.version == missing);
            change.ok_or(ReplayError::Gap { block, missing })?.apply(page)?;
        }
        Ok(replayed)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use baton_log::Edits;

    use super::*;

    pub const BLOCK: BlockId = BlockId(9);

    /// Version n of a block whose nth change set byte n to n.
    pub fn page(version: u8) -> Page {
        let body: Vec<_> = (0..8).map(|at| if at <= version { at } else { 0 }).collect();
        Page::new(BLOCK, Version(version.into()), &body)
    }

    pub fn encode(version: u8, out: &mut Vec<u8>) {
        let mut edits = Edits::default();
        edits.put(&mut page(version - 1), version.into(), &[version]);
        Change { block: BLOCK, version: Version(version.into()), edits: edits.as_bytes() }
            .encode(out);
    }

    /// The log's last change made version `last`, and its reader sends those of `logged`.
    fn replay(
        stored: u8,
        image: Option<u8>,
        logged: &[u8],
        last: u64,
    ) -> Result<Replayed, ReplayError> {
        let (mut history, mut encoded) = (History::default(), Vec::new());
        history.note(LifeId(1), Version(last));
        let replaying = Replaying::new(page(stored), image.map(page), history);
        for &version in logged.iter().filter(|&&v| u64::from(v) > replaying.wants().1.0) {
            encode(version, &mut encoded);
        }
        replaying.finish(&encoded)
    }

    #[test]
    fn a_past_image_bridges_a_survivors_changes() {
        let expected = Replayed { page: page(6), stored: Version(1), from_past_image: true };
        assert_eq!(replay(1, Some(4), &[6, 2, 5], 6), Ok(expected));
    }

    #[test]
    fn a_newer_stored_block_beats_the_past_image() {
        let expected = Replayed { page: page(5), stored: Version(5), from_past_image: false };
        assert_eq!(replay(5, Some(2), &[3, 4], 4), Ok(expected));
    }

    #[test]
    fn a_rebuilt_page_stands_for_the_changes_of_all_logs_up_to_it() {
        let (mut history, mut encoded) = (History::default(), Vec::new());
        history.note(LifeId(1), Version(4));
        history.note(LifeId(2), Version(5));
        let mut replaying = Replaying::new(page(1), None, history);
        [4, 2].into_iter().for_each(|version| replaying.skip_to(page(version)));
        assert!(!replaying.is_done());
        [5, 3].into_iter().for_each(|version| encode(version, &mut encoded));
        let expected = Replayed { page: page(5), stored: Version(1), from_past_image: false };
        assert_eq!(replaying.finish(&encoded), Ok(expected));
    }

    #[test]
    fn a_gap_or_a_missing_end_is_reported() {
        let gap = Err(ReplayError::Gap { block: BLOCK, missing: Version(3) });
        assert_eq!([replay(1, None, &[2, 4], 4), replay(1, None, &[2], 4)], [gap.clone(), gap]);
    }
}

//! Pass two: one block's changes in the dead logs, and their replay (rule 15).

use baton_host::{planted, rare};
use baton_log::{BadRecord, Change};
use baton_model::{BlockId, BlockMap, Page, Version};
use bytes::Bytes;

/// The changes that all unretired logs made to one block, encoded, in no order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    /// Those of its whole bucket. Picking them out is left to the replay, so that pass one, which
    /// requests wait for, neither copies nor allocates for each block.
    changes: Bytes,
    last_version: Version,
}

impl History {
    pub fn last_version(&self) -> Version {
        self.last_version
    }
}

/// The history of each block that one bucket's encoded changes name.
pub fn index(changes: Bytes) -> Result<BlockMap<History>, BadRecord> {
    let (mut histories, mut rest) = (BlockMap::default(), &changes[..]);
    while !rest.is_empty() {
        let Change { block, version, .. } = Change::decode(&mut rest)?;
        let new = || History { changes: changes.clone(), last_version: version };
        let history = histories.entry(block).or_insert_with(new);
        history.last_version = history.last_version.max(version);
    }
    Ok(histories)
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

/// Rebuilds a block from the newer of its stored copy and its newest past image. `stored` must
/// have been read after the other two were obtained.
pub fn replay(
    stored: Page,
    image: Option<Page>,
    history: &History,
) -> Result<Replayed, ReplayError> {
    let stored_version = stored.version;
    let image = image.filter(|image| image.version > stored.version);
    let from_past_image = image.is_some();
    let mut page = image.unwrap_or(stored);

    let (mut rest, mut changes) = (&history.changes[..], Vec::new());
    while !rest.is_empty() {
        let change = Change::decode(&mut rest)?;
        if change.block == page.id && change.version > page.version {
            changes.push(change);
        }
    }
    changes.sort_unstable_by_key(|change| change.version);
    if from_past_image && !changes.is_empty() {
        rare!("replay builds on a past image");
    }
    if planted!("rule-15-skip-the-last-change") {
        changes.pop();
    }
    for change in changes {
        if change.version != page.version.next() {
            return Err(ReplayError::Gap { block: page.id, missing: page.version.next() });
        }
        change.apply(&mut page)?;
    }
    Ok(Replayed { page, stored: stored_version, from_past_image })
}

#[cfg(test)]
mod tests {
    use baton_log::Edits;

    use super::*;

    const BLOCK: BlockId = BlockId(9);

    /// Version n of a block whose nth change set byte n to n.
    fn page(version: u8) -> Page {
        let body: Vec<_> = (0..8).map(|at| if at <= version { at } else { 0 }).collect();
        Page::new(BLOCK, Version(version.into()), &body)
    }

    fn history(versions: &[u8]) -> History {
        let mut encoded = Vec::new();
        for &version in versions {
            let mut edits = Edits::default();
            edits.put(&mut page(version - 1), version.into(), &[version]);
            let version = Version(version.into());
            Change { block: BLOCK, version, edits: edits.as_bytes() }.encode(&mut encoded);
            Change { block: BLOCK.next(), version: version.next(), edits: &[] }
                .encode(&mut encoded);
        }
        index(encoded.into()).unwrap().remove(&BLOCK).unwrap_or_default()
    }

    #[test]
    fn a_past_image_bridges_a_survivors_changes() {
        let replayed = replay(page(1), Some(page(4)), &history(&[6, 2, 5])).unwrap();
        assert_eq!(replayed, Replayed { page: page(6), stored: Version(1), from_past_image: true });
    }

    #[test]
    fn a_newer_stored_block_beats_the_past_image() {
        let replayed = replay(page(5), Some(page(2)), &history(&[3, 4])).unwrap();
        assert_eq!(
            replayed,
            Replayed { page: page(5), stored: Version(5), from_past_image: false }
        );
    }

    #[test]
    fn a_gap_is_reported() {
        let gap = ReplayError::Gap { block: BLOCK, missing: Version(3) };
        assert_eq!(replay(page(1), None, &history(&[2, 4])), Err(gap));
    }
}

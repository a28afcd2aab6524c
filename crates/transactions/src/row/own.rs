//! A transaction's own earlier versions of the rows that it writes again.
//!
//! Such a version is needed only while a statement or savepoint that began after it, and before
//! the next, is alive. A cell keeps two versions of one transaction at most, which is all that a
//! plain run of statements needs. Any others go on the transaction's *shelf*, in memory, since
//! nobody else can ever see them.

use std::collections::{BTreeMap, BTreeSet};

use baton_tree::{OverflowId, Tree};
use smallvec::SmallVec;

use crate::row::cell::{Step, Version};
use crate::{Error, Result};

pub const MAX_SHELF_BYTES: usize = 64 << 20;
const ENTRY_OVERHEAD: usize = 160;

/// The steps at which the live statements and savepoints began, in order.
#[derive(Default)]
pub struct Boundaries {
    current: Step,
    live: SmallVec<[Step; 4]>,
}

impl Boundaries {
    /// The step of whatever is written now.
    pub fn current(&self) -> Step {
        self.current
    }

    /// Sets the writes that follow apart from those made so far.
    pub fn advance(&mut self) {
        self.current.0 += 1;
    }

    pub fn open(&mut self) -> Step {
        self.advance();
        self.live.push(self.current);
        self.current
    }

    pub fn close(&mut self, boundary: Step) {
        let index = self.live.binary_search(&boundary).expect("it is open");
        self.live.remove(index);
    }

    /// The last boundary apart from this one.
    pub fn last_but(&self, boundary: Step) -> Step {
        self.live.iter().copied().rfind(|&other| other != boundary).unwrap_or_default()
    }

    /// Whether anyone can still tell a write at `earlier` from one at `later`.
    pub fn separate(&self, earlier: Step, later: Step) -> bool {
        let next = self.live.partition_point(|&boundary| boundary <= earlier);
        self.live.get(next).is_some_and(|&boundary| boundary <= later)
    }
}

#[derive(Default)]
pub struct Shelf {
    /// Each row's versions, the oldest first. None is newer than any in its cell.
    rows: BTreeMap<(Tree, Vec<u8>), Vec<Shelved>>,
    bytes: usize,
    /// Once it holds more than this, it looks for versions that are no longer needed.
    tidy_at: usize,
    /// The values in overflow of every version that has been here. Versions in the cell may share
    /// them, so whether they are needed is settled once the transaction has ended.
    held: BTreeSet<(Tree, OverflowId)>,
}

pub struct Shelved {
    pub version: Version<'static>,
    /// The step of the version that replaced it.
    pub until: Step,
}

fn weight(key: &[u8], version: &Version<'_>) -> usize {
    ENTRY_OVERHEAD + key.len() + version.inline_len()
}

impl Shelf {
    /// Drops the versions that no live boundary can see. A boundary that opens later sees the cell's.
    pub fn make_room(&mut self, boundaries: &Boundaries) -> Result<()> {
        if self.bytes <= self.tidy_at {
            return Ok(());
        }
        self.rows.retain(|(_, key), versions| {
            let is_needless = |it: &mut Shelved| !boundaries.separate(it.version.step, it.until);
            let needless = versions.extract_if(.., is_needless);
            self.bytes -= needless.map(|it| weight(key, &it.version)).sum::<usize>();
            !versions.is_empty()
        });
        if self.bytes > MAX_SHELF_BYTES {
            return Err(Error::TooManyOwnVersions { max: MAX_SHELF_BYTES });
        }
        // Each look reads the whole shelf, so it must grow by a share before the next.
        self.tidy_at = self.bytes + self.bytes.min(MAX_SHELF_BYTES / 32);
        Ok(())
    }

    pub fn put(&mut self, tree: Tree, key: &[u8], shelved: Shelved) {
        let version = &shelved.version;
        baton_host::rare!("own-version-shelved");
        // It is here already if a rollback has brought it back to the cell since.
        self.remove_from(tree, key, version.step);
        self.bytes += weight(key, version);
        self.held.extend(version.overflows().map(|id| (tree, id)));
        self.rows.entry((tree, key.to_vec())).or_default().push(shelved);
    }

    /// The newest version from before `step`.
    pub fn get(&self, tree: Tree, key: &[u8], step: Step) -> Option<Version<'static>> {
        if self.rows.is_empty() {
            return None;
        }
        let mut versions = self.rows.get(&(tree, key.to_vec()))?.iter().map(|it| &it.version);
        versions.rfind(|version| version.step < step).cloned()
    }

    pub fn keys(&self) -> Vec<(Tree, Vec<u8>)> {
        self.rows.keys().cloned().collect()
    }

    pub fn has_held(&self, tree: Tree, id: OverflowId) -> bool {
        self.held.contains(&(tree, id))
    }

    pub fn into_held(self) -> BTreeSet<(Tree, OverflowId)> {
        self.held
    }

    /// Removes a row's versions from `step` on.
    pub fn remove_from(&mut self, tree: Tree, key: &[u8], step: Step) {
        let row = (tree, key.to_vec());
        let Some(versions) = self.rows.get_mut(&row) else { return };
        let taken = versions.split_off(versions.partition_point(|it| it.version.step < step));
        if versions.is_empty() {
            self.rows.remove(&row);
        }
        self.bytes -= taken.iter().map(|it| weight(key, &it.version)).sum::<usize>();
    }
}

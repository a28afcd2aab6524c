//! Keeps queries from an index with an expression until the upgrade has looked at its definition.
//!
//! The upgrade marks the indexes whose results a release has changed. But amid a roll, an earlier node may
//! just have built one, and damage may keep a database's definitions from being listed at all.

use baton_model::{HashSet, Levels};
use baton_values::Oid;

use crate::{Access, Catalog, Index, Table};

#[derive(Default)]
pub(crate) struct Vetting {
    /// The indexes whose results both releases of a roll agree on.
    cleared: HashSet<Oid>,
    is_unlisted: bool,
    /// Rises whenever an index may have come into use.
    pub edition: u64,
}

impl Catalog {
    pub fn clear_index(&self, index: Oid) {
        let mut vetting = self.vetting.write();
        vetting.edition += u64::from(vetting.cleared.insert(index));
    }

    /// Says whether the upgrade has failed to list the definitions, some of which may be out of date.
    pub fn set_unlisted(&self, is_unlisted: bool) {
        let mut vetting = self.vetting.write();
        vetting.is_unlisted = is_unlisted;
        vetting.edition += 1;
    }

    pub fn is_unlisted(&self) -> bool {
        self.vetting.read().is_unlisted
    }
}

impl Access {
    /// A plan that is told so holds only until more is known.
    pub(crate) fn awaits_vetting(&self, table: &Table, index: &Index) -> bool {
        // A partitioned table's index is in use if all of its partitions' are.
        if index.expressions().next().is_none()
            || table.is_temporary()
            || table.partitioning.is_some()
        {
            return false;
        }
        let level = self.transaction().connection().database().level();
        let is_rolling = level < Levels::ours().newest.min(Levels::SUPPORTED.newest);
        let vetting = self.catalog().vetting.read();
        let awaits = vetting.is_unlisted || is_rolling && !vetting.cleared.contains(&index.oid);
        if let Some(recording) = self.recording.borrow_mut().as_mut().filter(|_| awaits) {
            recording.vetting.get_or_insert(vetting.edition);
        }
        awaits
    }
}

//! Publications, and what a table's writers need to know of them.

use std::collections::BTreeMap;

use baton_values::Oid;

use super::{Index, IndexState, Table};

bitflags::bitflags! {
    /// The kinds of change that a publication carries.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Actions: u8 {
        const INSERT = 1;
        const UPDATE = 2;
        const DELETE = 4;
        const TRUNCATE = 8;
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Publication {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    pub has_all_tables: bool,
    /// Each table's OID, with that of its row in `pg_publication_rel`. Some may have been dropped.
    pub tables: BTreeMap<Oid, Oid>,
    pub actions: Actions,
    pub comment: Option<String>,
    /// How often it has been altered.
    pub revision: u64,
}

/// A publication that gets a table's changes.
#[derive(Clone, Debug, PartialEq)]
pub struct Audience {
    pub publication: String,
    pub actions: Actions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReplicaIdentity {
    #[default]
    Default,
    Nothing,
    Full,
    /// [`Publishing::index`].
    Index,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Publishing {
    pub identity: ReplicaIdentity,
    /// It may have been dropped.
    pub index: Option<Oid>,
    /// Its writers record their changes for these. There are none while its database has no slot.
    /// Only [`Access::update_audiences`](crate::Access::update_audiences) changes those of an older table.
    pub audiences: Vec<Audience>,
    /// How often those have changed.
    pub era: u64,
}

impl Publication {
    pub fn lists(&self, table: Oid) -> bool {
        self.tables.contains_key(&table)
    }

    /// Whether it carries the rows of this table. A partitioned one has none of its own.
    pub fn covers(&self, table: &Table) -> bool {
        let is_listed =
            || self.lists(table.oid) || table.partition_of.iter().any(|of| self.lists(of.parent));
        table.partitioning.is_none()
            && !table.is_temporary()
            && (self.has_all_tables || is_listed())
    }
}

impl Table {
    /// The position of the index by which consumers of its changes find a row. Release 0.9 let a column of
    /// that index lose its `NOT NULL`, and it is then no key.
    pub fn identity_index(&self) -> Option<usize> {
        let wanted = match self.publishing.identity {
            ReplicaIdentity::Default => self.primary_key()?.oid,
            ReplicaIdentity::Index => self.publishing.index?,
            ReplicaIdentity::Nothing | ReplicaIdentity::Full => return None,
        };
        let is_key = |index: &Index| {
            index.state != IndexState::Abandoned
                && index
                    .key_columns()
                    .is_some_and(|key| key.iter().all(|&at| self.columns[at].not_null))
        };
        self.indexes.iter().position(|it| it.oid == wanted && is_key(it))
    }
}

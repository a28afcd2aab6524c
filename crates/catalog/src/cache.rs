//! One life's cache of committed definitions.
//!
//! Nothing here is ever invalidated from outside. Each entry remembers the schema version of its
//! table lock, and whoever takes that lock compares. So DDL sends no broadcast, and a statement
//! depends on no node and no block but those of the tables that it names (rule 23).
//! The entries of dropped objects go when [all caches](heap::Cache) are emptied.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use baton_model::{HashMap, Timestamp, heap};
use baton_transactions::SchemaVersion;
use baton_values::{Oid, Result};
use parking_lot::RwLock;

use crate::store::Entries;
use crate::{Directory, Listed, Relation, Routine, VirtualTable};

/// That of one database.
pub struct Catalog {
    pub(crate) database: Oid,
    pub(crate) committed: RwLock<Definitions>,
    /// Every relation and routine as last read, with the stamps that stood then.
    pub(crate) listed: RwLock<Option<Listed>>,
    pub(crate) listed_relations: Entries<Relation>,
    pub(crate) listed_routines: Entries<Arc<Routine>>,
    virtual_tables: Vec<Arc<VirtualTable>>,
    generations: AtomicU64,
    pub(crate) statistics: crate::statistics::KnownStatistics,
    /// Whether the upgrade had passed over some definitions when this life began.
    pub(crate) has_unchecked: AtomicBool,
    pub(crate) met_unchecked: AtomicBool,
    pub(crate) tables_due: AtomicUsize,
    pub(crate) vetting: RwLock<crate::vetting::Vetting>,
}

/// Differs whenever a transaction would list other relations or routines than before.
#[derive(PartialEq, Eq)]
pub struct Edition {
    pub(crate) stamps: Vec<u64>,
    pub(crate) generation: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Cached {
    pub version: SchemaVersion,
    pub relation: Relation,
    /// No earlier than the definition's commit. Older snapshots may show rows that break its rules.
    pub since: Timestamp,
}

#[derive(Default)]
pub(crate) struct Definitions {
    pub directory: Option<(SchemaVersion, Arc<Directory>, crate::store::Digest)>,
    /// No earlier than the commit of that version of the database's own directory.
    pub schemas_since: Option<(SchemaVersion, Timestamp)>,
    pub relations: HashMap<Oid, Cached>,
    /// Only hints: the relation itself says what its name is now.
    pub names: HashMap<Vec<u8>, Oid>,
    pub routines: HashMap<Oid, (SchemaVersion, Arc<Routine>)>,
    /// By the key of their name.
    pub overloads: HashMap<Vec<u8>, (SchemaVersion, Vec<Arc<Routine>>)>,
}

/// Reads a definition that will be cached.
pub(crate) async fn for_cache<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    let (definition, bytes) = heap::weighed(Box::pin(read).as_mut()).await;
    heap::make_room_in_caches(bytes);
    crate::store::check_definitions(bytes).and(definition)
}

impl heap::Cache for Catalog {
    /// The tables whose statistics are kept fresh stay, since prepared statements would not load them again.
    /// So does a list with outlines, which takes far more to make again than it holds.
    fn empty(&self) {
        let watched = self.statistics.watched.lock().clone();
        let _listed = self.listed.write().take_if(|listed| !listed.has_outlines());
        let mut committed = self.committed.write();
        let mut old = std::mem::take(&mut *committed);
        committed.directory = old.directory.take();
        committed.relations.extend(watched.iter().filter_map(|it| old.relations.remove_entry(it)));
        drop(committed);
    }
}

impl Catalog {
    pub fn new(database: Oid, virtual_tables: Vec<Arc<VirtualTable>>) -> Arc<Self> {
        let (committed, listed, generations, has_unchecked, met_unchecked) = Default::default();
        heap::register(Self {
            database,
            committed,
            listed,
            listed_relations: Default::default(),
            listed_routines: Default::default(),
            virtual_tables,
            generations,
            statistics: Default::default(),
            has_unchecked,
            met_unchecked,
            tables_due: 0.into(),
            vetting: Default::default(),
        })
    }

    pub fn virtual_tables(&self) -> &[Arc<VirtualTable>] {
        &self.virtual_tables
    }

    /// A number that names one state of one transaction's uncommitted definitions.
    pub(crate) fn next_generation(&self) -> u64 {
        self.generations.fetch_add(1, Ordering::Relaxed)
    }
}

//! What one life keeps for each database that is in use.

use std::sync::Arc;

use baton_catalog::{Access, Catalog, Directory, FIRST_DATABASE, FIRST_DATABASE_NAME};
use baton_model::heap::Cached;
use baton_transactions::Isolation;
use baton_values::{Oid, SqlError, sql_error};
use parking_lot::Mutex;

use super::Service;
use crate::runner::{PlanCache, SourcesInUse};
use crate::system::{self, Listing};

/// What the sessions of one database share. It is renamed only while it has none, and then gets another.
pub(crate) struct OpenDatabase {
    pub oid: Oid,
    pub name: String,
    pub catalog: Arc<Catalog>,
    /// The last one that a session made of committed definitions.
    pub listing: Cached<Option<Arc<Listing>>>,
    plans: Box<[(Cached<PlanCache>, Mutex<SourcesInUse>)]>,
}

impl OpenDatabase {
    /// This worker's.
    pub fn plans(&self) -> &Cached<PlanCache> {
        &self.plans[baton_host::worker()].0
    }

    /// This worker's.
    pub fn sources_in_use(&self) -> &Mutex<SourcesInUse> {
        &self.plans[baton_host::worker()].1
    }

    pub fn is(&self, oid: Oid, name: &str) -> bool {
        self.oid == oid && self.name == name
    }
}

pub(crate) fn no_database(name: &str) -> SqlError {
    sql_error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist")
}

impl Service {
    pub fn open(&self, oid: Oid, name: &str) -> Arc<OpenDatabase> {
        let mut open = self.open_databases.lock();
        if let Some(known) = open.iter().find(|it| it.is(oid, name)) {
            return known.clone();
        }
        let catalog = match oid {
            FIRST_DATABASE => self.catalog.clone(),
            _ => Catalog::new(oid, system::definitions()),
        };
        let plans = (0..baton_host::workers()).map(|_| Default::default()).collect();
        let new = Arc::new(OpenDatabase {
            oid,
            name: name.to_owned(),
            catalog,
            listing: Cached::default(),
            plans,
        });
        open.push(new.clone());
        new
    }

    /// For the node's own work, which may go on there after it has been renamed or dropped.
    pub fn open_first(&self) -> Arc<OpenDatabase> {
        self.open(FIRST_DATABASE, FIRST_DATABASE_NAME)
    }

    pub fn catalogs(&self) -> Vec<Arc<Catalog>> {
        self.open_databases.lock().iter().map(|open| open.catalog.clone()).collect()
    }

    /// Lets go of those that have been dropped or renamed.
    pub(super) fn keep_only(&self, directory: &Directory) {
        let exists =
            |open: &OpenDatabase| directory.databases.iter().any(|it| open.is(it.oid, &it.name));
        self.open_databases.lock().retain(|open| exists(open));
    }

    /// A transaction outside any session.
    pub fn begin_in(&self, catalog: &Arc<Catalog>) -> Access {
        let (access, connection) = (Access::new(catalog.clone()), self.database.connect());
        connection.start_request(None);
        access.set_transaction(Some(connection.begin(Isolation::ReadCommitted)));
        access
    }
}

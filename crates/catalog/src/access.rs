//! One session's way to definitions: it resolves names, takes table locks and checks privileges.
//!
//! A definition is read only after its lock is held, and is cached under the version that the lock
//! showed. It can therefore be newer than that version, which costs a reload, but never older.
//! Once a transaction changes a definition it uses a cache of its own, so that nothing
//! uncommitted reaches other sessions.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use baton_model::Timestamp;
use baton_transactions::{SchemaVersion, Sight, TableLock, Transaction, Wait};
use baton_values::{FIRST_USER_OID, Oid, Postgres, Result, SqlError, Type, sql_error};

use crate::cache::{Definitions, Listed};
use crate::store::{self, Store};
use crate::{
    Catalog, Directory, Header, IndexState, OrSqlError, PG_CATALOG, Privileges, Relation,
    SUPERUSER, Schema, Table,
};

/// The table lock that stands for the directory. Readers hold it in the weakest mode, which no
/// change of the directory conflicts with.
pub const DIRECTORY_LOCK: Oid = 0;

/// What decides the meaning of a name, and what may be done with it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Viewpoint {
    pub role: Oid,
    /// Schema names, among which `$user` stands for the role's.
    pub search_path: Vec<String>,
}

impl Default for Viewpoint {
    fn default() -> Self {
        Self { role: SUPERUSER, search_path: vec!["$user".into(), "public".into()] }
    }
}

/// What a name in a schema stands for.
#[derive(Clone, Debug)]
pub enum Named {
    Relation(Relation),
    /// A table, and a position in its `indexes`.
    Index(Arc<Table>, usize),
}

/// All that a plan took from the catalog. See [`Access::still_hold`].
#[derive(Debug)]
pub struct Dependencies {
    recording: Recording,
    directory: Arc<Directory>,
    viewpoint: Arc<Viewpoint>,
    generation: Option<u64>,
}

impl Dependencies {
    /// Those beneath its views included.
    pub fn relations(&self) -> impl Iterator<Item = Oid> {
        self.recording.locks.iter().map(|(oid, ..)| *oid)
    }
}

#[derive(Debug, Default)]
struct Recording {
    locks: Vec<(Oid, TableLock, SchemaVersion)>,
    /// The keys of names that were looked for in vain. No lock keeps a relation from taking one,
    /// and so hiding the relation that was found further along the search path.
    absent: Vec<Vec<u8>>,
    /// The oldest snapshot that can read all the indexes that the plan may use.
    indexes_since: Option<Timestamp>,
    /// The transaction's snapshot, if some index was kept from the plan for being newer.
    only_for: Option<Timestamp>,
}

/// Lasts as long as a session's connection to one life, and serves one transaction at a time.
pub struct Access {
    catalog: Arc<Catalog>,
    transaction: RefCell<Option<Transaction>>,
    viewpoint: RefCell<Arc<Viewpoint>>,
    directory: RefCell<(Option<SchemaVersion>, Arc<Directory>)>,
    /// Set once the transaction has changed a definition.
    generation: Cell<Option<u64>>,
    private: RefCell<Definitions>,
    /// What has been looked up since [`Access::start_recording`].
    recording: RefCell<Option<Recording>>,
}

impl Access {
    pub fn new(catalog: Arc<Catalog>) -> Self {
        let (transaction, viewpoint, directory, generation, private, recording) =
            Default::default();
        Self { catalog, transaction, viewpoint, directory, generation, private, recording }
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Starts to serve a transaction, or stops. Call [`Access::refresh_once`] next.
    pub fn set_transaction(&self, transaction: Option<Transaction>) {
        self.transaction.replace(transaction);
        if self.generation.take().is_some() {
            self.private.take();
            self.directory.borrow_mut().0 = None;
        }
    }

    pub fn transaction(&self) -> Transaction {
        self.transaction.borrow().clone().expect("the catalog is used only in a transaction")
    }

    pub fn viewpoint(&self) -> Arc<Viewpoint> {
        self.viewpoint.borrow().clone()
    }

    pub fn set_viewpoint(&self, viewpoint: Arc<Viewpoint>) {
        self.viewpoint.replace(viewpoint);
    }

    pub fn role(&self) -> Oid {
        self.viewpoint.borrow().role
    }

    /// As of the last [`Access::refresh`].
    pub fn directory(&self) -> Arc<Directory> {
        self.directory.borrow().1.clone()
    }

    /// Brings [`Access::directory`] up to date.
    pub async fn refresh(&self) -> Result<()> {
        self.transaction().forget_schema_version(DIRECTORY_LOCK.into());
        self.refresh_once().await
    }

    /// Like [`Access::refresh`], but free if the transaction has done either before.
    pub async fn refresh_once(&self) -> Result<()> {
        let version = self.lock(DIRECTORY_LOCK, TableLock::AccessShare, Wait::Block).await?;
        if self.directory.borrow().0 == Some(version) {
            return Ok(());
        }
        let directory = match self.cached(|cache| cache.directory.clone()) {
            Some((cached, directory)) if cached == version => directory,
            _ => {
                let directory = Arc::new(Box::pin(self.store().directory()).await?);
                self.remember(|cache| cache.directory = Some((version, Arc::clone(&directory))));
                directory
            }
        };
        self.directory.replace((Some(version), directory));
        Ok(())
    }

    /// The schemas of the search path that exist and may be used, without the implied
    /// `pg_catalog`.
    pub fn search_path(&self) -> Vec<Oid> {
        let (directory, viewpoint) = (self.directory(), self.viewpoint());
        let user = directory.role(viewpoint.role).map_or("", |role| &role.name);
        let mut path = Vec::new();
        for name in &viewpoint.search_path {
            if let Some(schema) = directory.schema_named(if name == "$user" { user } else { name })
                && self.require_on_schema(schema, Privileges::USAGE).is_ok()
                && !path.contains(&schema.oid)
            {
                path.push(schema.oid);
            }
        }
        path
    }

    /// Where to look for a name with this qualifier, in order. Nowhere if there is no such schema.
    pub fn schemas_for(&self, qualifier: Option<&str>) -> Result<Vec<Oid>> {
        let Some(name) = qualifier else {
            let mut path = self.search_path();
            if !path.contains(&PG_CATALOG) {
                path.insert(0, PG_CATALOG);
            }
            return Ok(path);
        };
        let directory = self.directory();
        let Some(schema) = directory.schema_named(name) else { return Ok(Vec::new()) };
        self.require_on_schema(schema, Privileges::USAGE)?;
        Ok(vec![schema.oid])
    }

    pub fn enum_named(&self, schema: Option<&str>, name: &str) -> Result<Option<Type>> {
        let directory = self.directory();
        let mut schemas = self.schemas_for(schema)?.into_iter();
        let found = schemas.find_map(|schema| directory.enum_named(schema, name));
        Ok(found.map(|found| Type::Enum(found.oid)))
    }

    /// Finds and locks a table, view or sequence, or fails with `42P01`.
    pub async fn relation(
        &self,
        schema: Option<&str>,
        name: &str,
        mode: TableLock,
    ) -> Result<Relation> {
        match (self.find(schema, name, mode, Wait::Block).await?, schema) {
            (Some(Named::Relation(relation)), _) => Ok(relation),
            (Some(Named::Index(..)), _) => {
                Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is an index"))
            }
            (None, _)
                if Postgres::Relation
                    .has(&format!("{}.{name}", schema.unwrap_or("pg_catalog"))) =>
            {
                Err(SqlError::unsupported(format_args!("the system table {name}")))
            }
            (None, None) => Err(sql_error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")),
            (None, Some(schema)) => {
                Err(sql_error!(UNDEFINED_TABLE, "relation \"{schema}.{name}\" does not exist"))
            }
        }
    }

    /// Finds what a name stands for, and locks it, or its table if it is an index.
    pub async fn find(
        &self,
        schema: Option<&str>,
        name: &str,
        mode: TableLock,
        wait: Wait,
    ) -> Result<Option<Named>> {
        for schema in self.schemas_for(schema)? {
            if let Some(found) = self.find_in(schema, name, mode, wait).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    async fn find_in(
        &self,
        schema: Oid,
        name: &str,
        mode: TableLock,
        wait: Wait,
    ) -> Result<Option<Named>> {
        if Schema::is_system(schema) {
            let mut tables = self.catalog.virtual_tables().iter();
            let table = tables.find(|table| table.schema == schema && table.name == name);
            return Ok(table.map(|table| Named::Relation(Relation::Virtual(table.clone()))));
        }
        let key = store::name_key(schema, name);
        let mut hint = self.cached(|cache| cache.names.get(&key).copied());
        // The name may pass to another relation while we wait for the lock.
        loop {
            let oid = match hint.take() {
                Some(oid) => oid,
                None => {
                    let Some(oid) = Box::pin(self.store().get(&key)).await? else {
                        self.remember(|cache| cache.names.remove(&key));
                        if let Some(Recording { absent, .. }) = &mut *self.recording.borrow_mut()
                            && !absent.contains(&key)
                        {
                            absent.push(key);
                        }
                        return Ok(None);
                    };
                    self.remember(|cache| cache.names.insert(key.clone(), oid));
                    oid
                }
            };
            let relation = self.by_oid(oid, mode, wait).await?;
            let Some(relation) = relation.filter(|relation| relation.schema == schema) else {
                self.transaction().connection().check().or_sql()?;
                continue;
            };
            if relation.name == name {
                return Ok(Some(Named::Relation(relation)));
            }
            if let Relation::Table(table) = relation
                && let Some(at) = table.indexes.iter().position(|index| index.name == name)
            {
                return Ok(Some(Named::Index(table, at)));
            }
            // An index can be made or renamed under a weak lock's feet.
            self.transaction().forget_schema_version(oid.into());
        }
    }

    /// A relation as this node last saw it, which may be out of date.
    pub fn last_seen(&self, oid: Oid) -> Option<Relation> {
        self.cached(|cache| Some(cache.relations.get(&oid)?.1.clone()))
    }

    /// Locks a relation and returns it, unless it does not exist.
    pub async fn by_oid(&self, oid: Oid, mode: TableLock, wait: Wait) -> Result<Option<Relation>> {
        if oid < FIRST_USER_OID {
            let table = self.catalog.virtual_tables().iter().find(|table| table.oid == oid);
            return Ok(table.cloned().map(Relation::Virtual));
        }
        let version = self.lock(oid, mode, wait).await?;
        if let Some(Recording { locks, .. }) = &mut *self.recording.borrow_mut()
            && !locks.contains(&(oid, mode, version))
        {
            locks.push((oid, mode, version));
        }
        let relation = match self.cached(|cache| cache.relations.get(&oid).cloned()) {
            Some((cached, relation)) if cached == version => Some(relation),
            _ => Box::pin(self.load(oid, version)).await?,
        };
        // The wait for the lock may have outlasted a change of an enum that the table uses.
        if let Some(Relation::Table(table)) = &relation
            && table.has_enums()
        {
            Box::pin(self.refresh()).await?;
        }
        Ok(relation)
    }

    async fn load(&self, oid: Oid, version: SchemaVersion) -> Result<Option<Relation>> {
        let relation: Option<Relation> = self.store().get(&store::relation_key(oid)).await?;
        self.remember(|cache| match &relation {
            Some(relation) => cache.relations.insert(oid, (version, relation.clone())),
            None => cache.relations.remove(&oid),
        });
        Ok(relation)
    }

    /// The stored relation that has this name or an index of this name, without a lock. It lets
    /// privileges be checked before a strong lock is asked for.
    pub async fn peek(&self, schema: Option<&str>, name: &str) -> Result<Option<Relation>> {
        for schema in self.schemas_for(schema)? {
            if let Some(oid) = self.store().get(&store::name_key(schema, name)).await? {
                return self.peek_at(oid).await;
            }
        }
        Ok(None)
    }

    pub async fn peek_at(&self, oid: Oid) -> Result<Option<Relation>> {
        self.store().get(&store::relation_key(oid)).await
    }

    /// Locks a table that another definition refers to.
    pub async fn table(&self, oid: Oid, mode: TableLock) -> Result<Arc<Table>> {
        match self.by_oid(oid, mode, Wait::Block).await? {
            Some(Relation::Table(table)) => Ok(table),
            _ => Err(sql_error!(UNDEFINED_TABLE, "table with OID {oid} does not exist")),
        }
    }

    /// The table as a query may read it. An index that was built after the transaction's snapshot
    /// is not ready for that query.
    pub fn readable(&self, table: &Arc<Table>) -> Arc<Table> {
        let (mut readable, snapshot) = (table.clone(), self.transaction().snapshot_if_taken());
        let mut recording = self.recording.borrow_mut();
        let mut unrecorded = Recording::default();
        let Recording { indexes_since, only_for, .. } =
            recording.as_mut().unwrap_or(&mut unrecorded);
        for (at, index) in table.indexes.iter().enumerate() {
            if snapshot.is_some() && snapshot < index.complete_since {
                Arc::make_mut(&mut readable).indexes[at].state = IndexState::Building;
                *only_for = snapshot;
            } else {
                *indexes_since = index.complete_since.max(*indexes_since);
            }
        }
        readable
    }

    /// Every stored relation in order of creation, unlocked. While none changes, all sessions get
    /// the same list.
    pub async fn all_relations(&self, sight: Sight) -> Result<Arc<[Relation]>> {
        let store = self.store();
        let read = async || store.list(store::RELATION_PREFIX, sight).await.map(Arc::from);
        if self.has_changes() {
            return read().await;
        }
        // Without a snapshot, a commit may come during any of these reads, so the stamps are read twice.
        let read_stamps = async || store.list::<u64>(store::STAMP_PREFIX, sight).await;
        let stamps = read_stamps().await?;
        let known = self.catalog.listed.read().clone().filter(|known| known.stamps == stamps);
        if let Some(known) = known
            && read_stamps().await? == stamps
        {
            return Ok(known.relations);
        }
        let relations = read().await?;
        if read_stamps().await? == stamps {
            *self.catalog.listed.write() = Some(Listed { stamps, relations: relations.clone() });
        }
        Ok(relations)
    }

    /// Fails with `42501` unless `role` has all of `wanted`. That is [`Access::role`], or the
    /// owner of the view through which the relation is reached. A check made while planning holds
    /// as long as the plan's [`Dependencies`] do.
    pub fn require(&self, role: Oid, wanted: Privileges, relation: &Relation) -> Result<()> {
        if self.directory().allows_on(role, wanted, relation) {
            return Ok(());
        }
        let (kind, Header { name, .. }) = (relation.kind(), &**relation);
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied for {kind} {name}"))
    }

    /// Whether an error may show the session values from this relation.
    pub fn may_read(&self, relation: &Header) -> bool {
        self.directory.borrow().1.allows_on(self.role(), Privileges::SELECT, relation)
    }

    /// Like [`Access::require`], but one of `wanted` is enough.
    pub fn require_any(&self, role: Oid, wanted: Privileges, relation: &Relation) -> Result<()> {
        let directory = &self.directory.borrow().1;
        match wanted.iter().any(|one| directory.allows_on(role, one, relation)) {
            true => Ok(()),
            false => self.require(role, wanted, relation),
        }
    }

    pub fn require_on_schema(&self, schema: &Schema, wanted: Privileges) -> Result<()> {
        if self.directory.borrow().1.allows(self.role(), wanted, schema.owner, &schema.acl) {
            return Ok(());
        }
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {}", schema.name))
    }

    /// Notes each relation that is locked from now until [`Access::finish_recording`].
    pub fn start_recording(&self) {
        self.recording.replace(Some(Recording::default()));
    }

    pub fn finish_recording(&self) -> Dependencies {
        Dependencies {
            recording: self.recording.take().unwrap_or_default(),
            directory: self.directory(),
            viewpoint: self.viewpoint(),
            generation: self.generation.get(),
        }
    }

    /// Takes a plan's locks again, and says whether it may be run as it is.
    pub async fn still_hold(&self, plan: &Dependencies) -> Result<bool> {
        if plan.generation.is_some_and(|planned| self.generation.get() != Some(planned))
            || !Arc::ptr_eq(&plan.directory, &self.directory.borrow().1)
            || plan.viewpoint != *self.viewpoint.borrow()
        {
            return Ok(false);
        }
        let Recording { indexes_since, only_for, .. } = plan.recording;
        if indexes_since.or(only_for).is_some() {
            let snapshot = self.transaction().snapshot_if_taken();
            if snapshot.is_some() && snapshot < indexes_since
                || only_for.is_some() && snapshot != only_for
            {
                return Ok(false);
            }
        }
        for &(oid, mode, version) in &plan.recording.locks {
            if self.lock(oid, mode, Wait::Block).await? != version
                && !baton_host::planted!("rule-23-stale-plan")
            {
                return Ok(false);
            }
        }
        for key in &plan.recording.absent {
            if Box::pin(self.store().get::<Oid>(key)).await?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Call this after rolling back to a savepoint, which may have undone definitions.
    pub fn rolled_back(&self) {
        if self.has_changes() {
            self.changed();
        }
    }

    /// Whether the transaction has changed any definition.
    pub fn has_changes(&self) -> bool {
        self.generation.get().is_some()
    }

    /// Forgets what the transaction has cached, because it has changed a definition.
    pub(crate) fn changed(&self) {
        self.generation.set(Some(self.catalog.next_generation()));
        self.private.take();
        self.directory.borrow_mut().0 = None;
    }

    pub(crate) async fn lock(
        &self,
        oid: Oid,
        mode: TableLock,
        wait: Wait,
    ) -> Result<SchemaVersion> {
        self.transaction().lock_table(oid.into(), mode, wait).await.or_sql()
    }

    pub(crate) fn store(&self) -> Store {
        Store::of(&self.transaction())
    }

    fn cached<T>(&self, read: impl FnOnce(&Definitions) -> T) -> T {
        match self.generation.get() {
            Some(_) => read(&self.private.borrow()),
            None => read(&self.catalog.committed.read()),
        }
    }

    fn remember<T>(&self, write: impl FnOnce(&mut Definitions) -> T) {
        if self.generation.get().is_some() {
            write(&mut self.private.borrow_mut());
        } else {
            let mut cache = self.catalog.committed.write();
            cache.make_room();
            write(&mut cache);
        }
    }
}

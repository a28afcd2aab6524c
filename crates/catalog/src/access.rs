//! One session's way to definitions: it resolves names, takes table locks and checks privileges.
//!
//! A definition is read only after its lock is held, and is cached under the version that the lock
//! showed. It can therefore be newer than that version, which costs a reload, but never older.
//! That goes for a [guess](Transaction::guess) too, whose locks wait for nobody.
//! Once a transaction changes a definition it uses a cache of its own, so that nothing
//! uncommitted reaches other sessions.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use baton_model::{HashMap, Timestamp, heap};
use baton_transactions::{SchemaVersion, Sight, TableLock, Transaction, Wait};
use baton_values::{FIRST_USER_OID, Oid, Postgres, Result, RowType, SqlError, sql_error};

use crate::cache::{Definitions, Edition};
use crate::plans::Recording;
use crate::store::{self, Store};
use crate::temporary::{anothers_temporary, is_temporary};
use crate::{
    Actor, Catalog, Database, Directory, Extent, Header, OrSqlError, PG_CATALOG, Privileges,
    Relation, SUPERUSER, Schema, Table,
};

/// The table lock that stands for all directories. Readers hold it in the weakest mode, which no
/// change of the directory conflicts with.
pub const DIRECTORY_LOCK: Oid = 0;

/// Later than every snapshot.
pub(crate) const NEVER: Timestamp = Timestamp(u64::MAX);

/// What decides the meaning of a name, what may be done with it, and what follows from a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Viewpoint {
    pub role: Oid,
    /// Schema names, among which `$user` stands for the role's.
    pub search_path: Vec<String>,
    /// If not, a statement that policies would bind fails.
    pub row_security: bool,
    /// The session repeats writes whose triggers and foreign keys have acted elsewhere.
    pub is_replica: bool,
}

impl Default for Viewpoint {
    fn default() -> Self {
        Self {
            role: SUPERUSER,
            search_path: vec!["$user".into(), "public".into()],
            row_security: true,
            is_replica: false,
        }
    }
}

/// What a name in a schema stands for.
#[derive(Clone, Debug)]
pub enum Named {
    Relation(Relation),
    /// A table, and a position in its `indexes`.
    Index(Arc<Table>, usize),
}

pub fn denied(relation: &Relation) -> SqlError {
    let (kind, Header { name, .. }) = (relation.kind(), &**relation);
    sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied for {kind} {name}")
}

/// Lasts as long as a session's connection to one life, and serves one transaction at a time.
pub struct Access {
    catalog: Arc<Catalog>,
    transaction: RefCell<Option<Transaction>>,
    pub(crate) viewpoint: RefCell<Arc<Viewpoint>>,
    pub(crate) actor: Cell<Actor>,
    pub(crate) directory: RefCell<(Option<SchemaVersion>, Arc<Directory>)>,
    /// That of the same directory, without the session's temporary schema.
    pub(crate) directory_digest: Cell<store::Digest>,
    /// Set once the transaction has changed a definition.
    pub(crate) generation: Cell<Option<u64>>,
    pub(crate) private: heap::Cached<Definitions>,
    /// Its last list since then, with which its next one shares the committed definitions.
    pub(crate) own_list: RefCell<Option<crate::Listed>>,
    /// What it has added towards the [quota](crate::outline::quota).
    pub(crate) growth: RefCell<crate::outline::quota::Tally>,
    /// What has been looked up since [`Access::start_recording`].
    pub(crate) recording: RefCell<Option<Recording>>,
    /// What has been changed within [`Access::watching`].
    pub(crate) watched: RefCell<Option<crate::Changes>>,
    /// Each as the session's statements last found it under its relation's lock.
    pub(crate) row_types: RefCell<HashMap<Oid, Arc<RowType>>>,
    pub(crate) is_upgrading: Cell<bool>,
    pub(crate) temporary_of: Cell<Option<u64>>,
    /// The last OID that it has given to a temporary object.
    pub(crate) last_temporary: Cell<Oid>,
    /// See [`Access::count_change`].
    pub(crate) changes: Cell<u64>,
}

impl Access {
    pub fn new(catalog: Arc<Catalog>) -> Self {
        Self {
            catalog,
            transaction: RefCell::default(),
            viewpoint: RefCell::default(),
            actor: Cell::default(),
            directory: RefCell::default(),
            directory_digest: Cell::default(),
            generation: Cell::default(),
            changes: Cell::default(),
            private: heap::Cached::default(),
            own_list: RefCell::default(),
            growth: RefCell::default(),
            recording: RefCell::default(),
            watched: RefCell::default(),
            row_types: RefCell::default(),
            is_upgrading: Cell::default(),
            temporary_of: Cell::default(),
            last_temporary: Cell::default(),
        }
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Starts to serve a transaction, or stops. Call [`Access::start_statement`] next.
    pub fn set_transaction(&self, transaction: Option<Transaction>) {
        self.transaction.replace(transaction);
        if self.generation.take().is_some() {
            self.private.empty();
            self.own_list.take();
            self.growth.take();
            self.directory.borrow_mut().0 = None;
        }
    }

    pub fn transaction(&self) -> Transaction {
        self.transaction.borrow().clone().expect("the catalog is used only in a transaction")
    }

    pub fn viewpoint(&self) -> Arc<Viewpoint> {
        self.viewpoint.borrow().clone()
    }

    /// Whether `session_replication_role` is `replica`.
    pub fn is_replica(&self) -> bool {
        self.viewpoint.borrow().is_replica
    }

    pub fn set_viewpoint(&self, viewpoint: Arc<Viewpoint>) {
        self.viewpoint.replace(viewpoint);
    }

    /// As of the last [`Access::refresh`].
    pub fn directory(&self) -> Arc<Directory> {
        self.directory.borrow().1.clone()
    }

    /// Makes the statement that starts now see all the DDL that has been committed.
    pub async fn start_statement(&self) -> Result<()> {
        self.transaction().forget_schema_versions();
        self.refresh_once().await
    }

    /// Brings [`Access::directory`] up to date.
    pub async fn refresh(&self) -> Result<()> {
        self.transaction().forget_schema_version(DIRECTORY_LOCK.into());
        self.refresh_once().await
    }

    /// Like [`Access::refresh`], but free if the statement has done either since its last new lock.
    pub(crate) async fn refresh_once(&self) -> Result<()> {
        let version = self.lock(DIRECTORY_LOCK, TableLock::AccessShare, Wait::Block).await?;
        if self.directory.borrow().0 != Some(version) {
            Box::pin(self.load_directory(version)).await?;
        }
        Ok(())
    }

    async fn load_directory(&self, version: SchemaVersion) -> Result<()> {
        let (mut directory, digest) = match self.cached(|cache| cache.directory.clone()) {
            Some((cached, directory, digest)) if cached == version => (directory, digest),
            older => {
                let read = self.store().directory().await?;
                // A change in another database leaves this one's plans as they are.
                let same = older.filter(|it| *it.1 == read).map(|it| (it.1, it.2));
                let (directory, digest) = same.unwrap_or_else(|| {
                    let digest = store::Digest::of(&read);
                    (Arc::new(read), digest)
                });
                self.remember(|cache| cache.directory = Some((version, directory.clone(), digest)));
                (directory, digest)
            }
        };
        if let Some(session) = self.temporary_of.get()
            && let Some(own) =
                Box::pin(self.store().get::<crate::Temporary>(&store::temporary_key(session)))
                    .await?
        {
            let directory = Arc::make_mut(&mut directory);
            directory.schemas.push(Schema::temporary(own.schema));
            directory.temporary = Some(own);
        }
        self.directory.replace((Some(version), directory));
        self.directory_digest.set(digest);
        Ok(())
    }

    /// The schemas of the search path that exist and may be used, without the implied
    /// `pg_catalog`.
    pub fn search_path(&self) -> Vec<Oid> {
        let (directory, viewpoint) = (self.directory(), self.viewpoint());

        let mut path = Vec::new();
        for name in &viewpoint.search_path {
            path.extend(self.schema_in_path(&directory, name).filter(|it| !path.contains(it)));
        }
        path
    }

    /// The schema that an entry of the search path stands for, if it may be used.
    pub(crate) fn schema_in_path(&self, directory: &Directory, name: &str) -> Option<Oid> {
        baton_values::meter::spend(64);
        let name = if name == "$user" { &directory.role(self.role())?.name } else { name };
        let schema = directory.schema_named(name)?;
        self.require_on_schema(schema, Privileges::USAGE).ok().map(|()| schema.oid)
    }

    /// Where to look for a name with this qualifier, in order. Nowhere if there is no such schema.
    pub fn schemas_for(&self, qualifier: Option<&str>) -> Result<Vec<Oid>> {
        let Some(name) = qualifier else {
            let mut path = self.search_path();
            let temporary = self.directory.borrow().1.temporary.as_ref().map(|own| own.schema);
            for implied in [PG_CATALOG].into_iter().chain(temporary) {
                if !path.contains(&implied) {
                    path.insert(0, implied);
                }
            }
            return Ok(path);
        };
        let directory = self.directory();
        let Some(schema) = directory.schema_named(name) else { return Ok(Vec::new()) };
        self.require_on_schema(schema, Privileges::USAGE)?;
        Ok(vec![schema.oid])
    }

    /// Finds and locks a table, view or sequence, or fails with `42P01`.
    pub async fn relation(
        &self,
        schema: Option<&str>,
        name: &str,
        mode: TableLock,
    ) -> Result<Relation> {
        match (self.find(schema, name, mode, Wait::Block).await?, schema) {
            (Some(Named::Relation(Relation::Composite(_))), _) => {
                Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is a composite type"))
            }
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
        // While we wait for the lock, the schemas may change their names, and one that we have
        // passed over may get a relation of this name.
        loop {
            let (schemas, mut passed, mut found) = (self.schemas_for(schema)?, Vec::new(), None);
            for &schema in &schemas {
                found = self.find_in(schema, name, mode, wait).await?;
                if found.is_some() {
                    break;
                }
                passed.extend((!Schema::is_system(schema)).then(|| store::name_key(schema, name)));
            }
            // A new lock has the directory read again, but a name that was not found took none.
            match found {
                Some(_) => self.refresh_once().await?,
                None => self.refresh().await?,
            }
            if self.schemas_for(schema)? == schemas && self.are_absent(&passed).await? {
                return Ok(found);
            }
        }
    }

    /// Whether no relation has any of the names with these keys.
    pub(crate) async fn are_absent(&self, keys: &[Vec<u8>]) -> Result<bool> {
        for key in keys {
            if Box::pin(self.store().get::<Oid>(key)).await?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) async fn find_in(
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
        // A lock on a table that once had the name stays too, which only a weak one may.
        let mut hint = self.cached(|cache| cache.names.get(&key).copied());
        hint.take_if(|_| mode > TableLock::RowExclusive);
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
            self.transaction().forget_schema_version(self.lock_of(oid));
        }
    }

    /// A relation as this node last saw it, which may be out of date.
    pub fn last_seen(&self, oid: Oid) -> Option<Relation> {
        self.cached(|cache| Some(cache.relations.get(&oid)?.relation.clone()))
    }

    /// Locks a relation and returns it, unless it does not exist.
    pub async fn by_oid(&self, oid: Oid, mode: TableLock, wait: Wait) -> Result<Option<Relation>> {
        if oid < FIRST_USER_OID {
            let table = self.catalog.virtual_tables().iter().find(|table| table.oid == oid);
            return Ok(table.cloned().map(Relation::Virtual));
        }
        let relation = self.only(oid, mode, wait).await?;
        let columns = relation.as_ref().and_then(Relation::row_columns).unwrap_or_default();
        if columns.iter().any(|column| column.declared().object().is_some()) {
            Box::pin(self.look_up_types(columns)).await?;
        }
        Ok(relation)
    }

    /// [`Access::by_oid`] for a stored relation, without the types of its columns.
    pub(crate) async fn only(
        &self,
        oid: Oid,
        mode: TableLock,
        wait: Wait,
    ) -> Result<Option<Relation>> {
        if self.may_await_upgrade(mode) {
            Box::pin(self.await_unique_indexes(oid, mode, wait)).await?;
        }
        let version = self.lock_for_plan(oid.into(), mode, wait).await?;
        match self.cached(|cache| cache.relations.get(&oid).cloned()) {
            Some(cached) if cached.version == version => Ok(Some(cached.relation)),
            _ => Box::pin(self.load(oid, version)).await,
        }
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

    pub async fn edition(&self) -> Result<Edition> {
        let stamps = self.store().stamps(Sight::Latest).await?;
        Ok(Edition { stamps, generation: self.generation() })
    }

    /// Fails with `42501` unless `role` has all of `wanted`. That is [`Access::role`], or the
    /// owner of the view through which the relation is reached. A check made while planning holds
    /// as long as the plan's [`Dependencies`] do.
    pub fn require(&self, role: Oid, wanted: Privileges, relation: &Relation) -> Result<()> {
        self.require_within(role, wanted, relation, Extent::Whole)
    }

    /// Like [`Access::require`], but grants on these columns will do. If there are none, one on any will.
    pub fn require_on_columns(
        &self,
        role: Oid,
        wanted: Privileges,
        relation: &Relation,
        columns: &[usize],
    ) -> Result<()> {
        if columns.is_empty() || self.directory().allows_on(role, wanted, relation) {
            return self.require_within(role, wanted, relation, Extent::AnyColumn);
        }
        let require = |at: &usize| self.require_within(role, wanted, relation, Extent::Column(*at));
        columns.iter().try_for_each(require)
    }

    fn require_within(
        &self,
        role: Oid,
        wanted: Privileges,
        relation: &Relation,
        extent: Extent,
    ) -> Result<()> {
        if !self.directory().allows_within(role, wanted, relation, extent) {
            Err(denied(relation))
        } else if self.is_anothers_temporary(relation) {
            Err(anothers_temporary())
        } else {
            Ok(())
        }
    }

    /// Puts a table and its schema in an error's fields.
    pub fn naming(&self, table: &Table, error: SqlError) -> SqlError {
        error.with_schema(self.directory().schema_name(table.schema)).with_table(&table.name)
    }

    /// Like [`Access::require`], but one of `wanted` is enough.
    pub fn require_any(&self, role: Oid, wanted: Privileges, relation: &Relation) -> Result<()> {
        let directory = &self.directory.borrow().1;
        match wanted.iter().find(|&one| directory.allows_on(role, one, relation)) {
            Some(_) if !relation.is_temporary() => Ok(()),
            held => self.require(role, held.unwrap_or(wanted), relation),
        }
    }

    pub fn require_on_schema(&self, schema: &Schema, wanted: Privileges) -> Result<()> {
        if Schema::is_temporary(schema.oid)
            || self.directory.borrow().1.allows_in(self.role(), wanted, schema)
        {
            return Ok(());
        }
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {}", schema.name))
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

    /// Differs after each change of a definition that the transaction makes or undoes.
    pub fn generation(&self) -> Option<u64> {
        self.generation.get()
    }

    /// Forgets what the transaction has cached, because it has changed a definition.
    pub(crate) fn changed(&self) {
        self.generation.set(Some(self.catalog.next_generation()));
        self.private.empty();
        self.directory.borrow_mut().0 = None;
    }

    /// The number under which one of the database's objects is locked.
    pub fn lock_of(&self, object: impl Into<u64>) -> u64 {
        match object.into() {
            shared if shared == DIRECTORY_LOCK.into() => shared,
            own => own ^ u64::from(Database::realm(self.database())) << 32,
        }
    }

    /// Locks one of the database's objects, or a role, which has the same lock in all databases.
    pub async fn lock_object(&self, object: Oid, mode: TableLock) -> Result<()> {
        let is_role = self.directory.borrow().1.role(object).is_some();
        match is_role {
            true => self.transaction().lock_table(object.into(), mode, Wait::Block).await.or_sql(),
            false => self.lock(object, mode, Wait::Block).await,
        }
        .map(drop)
    }

    pub(crate) async fn lock(
        &self,
        object: impl Into<u64>,
        mode: TableLock,
        wait: Wait,
    ) -> Result<SchemaVersion> {
        let object = object.into();
        let mode = if is_temporary(object) { self.lock_for_temporary(object as Oid) } else { mode };
        self.transaction().lock_table(self.lock_of(object), mode, wait).await.or_sql()
    }

    pub(crate) fn store(&self) -> Store {
        Store::new(self.transaction().statement(), self.database())
    }

    fn has_own_cache(&self) -> bool {
        self.has_changes() || self.may_see_temporary()
    }

    pub(crate) fn cached<T>(&self, read: impl FnOnce(&Definitions) -> T) -> T {
        match self.has_own_cache() {
            true => read(&self.private.lock()),
            false => read(&self.catalog.committed.read()),
        }
    }

    pub(crate) fn remember<T>(&self, write: impl FnOnce(&mut Definitions) -> T) {
        let (_replaced, bytes) = heap::weigh(|| match self.has_own_cache() {
            true => write(&mut self.private.lock()),
            false => write(&mut self.catalog.committed.write()),
        });
        heap::make_room_in_caches(bytes);
    }
}

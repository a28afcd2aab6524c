//! Changes definitions within the session's transaction.
//!
//! The caller holds a lock on the relation that keeps out other DDL (`ShareUpdateExclusive` or a
//! stronger one that conflicts with itself), and starts from the definition that it got under it.

use std::fmt::Display;

use baton_transactions::{Sequence, TableLock, Wait};
use baton_values::{FIRST_USER_OID, Oid, Result, sql_error};

use crate::access::DIRECTORY_LOCK;
use crate::store::{self, Record, Store};
use crate::temporary::FIRST_TEMPORARY_OID;
use crate::{
    Access, DefaultPrivileges, Definition, Directory, Header, ObjectClass, OrSqlError, Relation,
};

const MAX_RECORD_BYTES: usize = 8 << 20;

/// Each OID comes with the next, for an enum's array or an index's constraint. They are in order
/// of creation across the cluster, since tools list objects that way.
const OIDS: Sequence = Sequence {
    id: 0,
    start: FIRST_USER_OID as i64,
    increment: 2,
    min: FIRST_USER_OID as i64,
    max: FIRST_TEMPORARY_OID as i64 - 2,
    cycle: false,
    ordered: true,
};

impl Access {
    /// An even number that no object has had.
    pub async fn new_oid(&self) -> Result<Oid> {
        Ok(self.transaction().connection().next_value(&OIDS).await.or_sql()? as Oid)
    }

    /// Whether a relation or an index has this name. Takes no lock.
    pub async fn name_is_taken(&self, schema: Oid, name: &str) -> Result<bool> {
        Ok(self.store().get::<Oid>(&store::name_key(schema, name)).await?.is_some())
    }

    /// Makes whoever gives a relation this name wait until the transaction ends. False if a relation
    /// has it, for which this waits in turn.
    pub async fn hold_name(&self, schema: Oid, name: &str) -> Result<bool> {
        let (store, key) = (self.store(), store::name_key(schema, name));
        if !store.insert(&key, &DIRECTORY_LOCK).await? {
            return Ok(false);
        }
        store.delete(&key).await.map(|()| true)
    }

    pub async fn default_privileges(&self) -> Result<Vec<DefaultPrivileges>> {
        let store = self.store();
        let mut defaults = store.get(store::DEFAULT_PRIVILEGES_KEY).await?.unwrap_or_default();
        store.postponed().await?.apply_to_privileges(&mut defaults);
        Ok(defaults)
    }

    /// The header of a relation or a routine that `owner` is about to create.
    pub async fn new_header(
        &self,
        schema: Oid,
        name: &str,
        owner: Oid,
        class: ObjectClass,
    ) -> Result<Header> {
        let mut header = Header::new(self.new_oid_in(schema).await?, schema, name, owner);
        let mut defaults = self.default_privileges().await?;
        defaults.retain(|it| {
            (it.creator, it.class) == (owner, class) && it.schema.is_none_or(|only| only == schema)
        });
        if defaults.iter().all(|default| default.schema.is_some()) {
            header.acl = class.initial_acl();
        }
        for item in defaults.iter().flat_map(|default| default.acl.on(None)) {
            self.pin(item.grantee).await?;
            header.acl.add(*item);
        }
        Ok(header)
    }

    /// Stores a new relation, locked, or fails with `42P07`.
    pub async fn create(&self, relation: impl Into<Relation>) -> Result<()> {
        let relation = relation.into();
        self.lock(relation.oid, TableLock::AccessExclusive, Wait::Block).await?;
        self.save(relation).await
    }

    /// Stores a relation's changed definition, and gives it and its indexes their names.
    pub async fn save(&self, relation: impl Into<Relation>) -> Result<()> {
        self.store_relation(relation.into(), true).await
    }

    pub(crate) async fn store_relation(
        &self,
        mut relation: Relation,
        keeps_audiences: bool,
    ) -> Result<()> {
        self.require_released_types(relation.row_columns().into_iter().flatten().map(|it| it.ty))?;
        let store = self.begin_change(relation.oid).await?;
        store.stamp_relation(relation.oid).await?;
        let key = store::relation_key(relation.oid);
        let old = store.get::<Relation>(&key).await?;
        if keeps_audiences {
            Box::pin(self.keep_audiences(&mut relation, old.as_ref())).await?;
            if old.is_some() {
                Box::pin(self.revise(relation.oid, false)).await?;
            }
        }
        let what = format_args!("{} \"{}\"", relation.kind(), relation.name);
        self.require_room(what, old.as_ref(), &relation)?;
        self.note_growth(old.as_ref(), &relation);
        self.note_change(relation.oid, || {
            [old.clone(), Some(relation.clone())].map(|it| it.map(Definition::Relation))
        });
        let mut old_names = old.iter().flat_map(names).collect::<Vec<_>>();
        let mut new_names = Vec::new();
        for name in names(&relation) {
            match old_names.iter().position(|old| *old == name) {
                Some(kept) => drop(old_names.remove(kept)),
                None => new_names.push(name),
            }
        }
        for (schema, name) in old_names {
            store.delete(&store::name_key(schema, name)).await?;
        }
        for (schema, name) in new_names {
            if !store.insert(&store::name_key(schema, name), &relation.oid).await? {
                return Err(sql_error!(DUPLICATE_TABLE, "relation \"{name}\" already exists"));
            }
        }
        assert!(!baton_host::planted!("ddl-panics"), "a planted bug");
        if baton_host::planted!("ddl-panics-in-a-library") {
            drop(Vec::<u64>::with_capacity(std::hint::black_box(usize::MAX)));
        }
        if let Relation::Table(table) = &relation {
            Box::pin(self.deny_past_if_replacing(table, old.as_ref())).await?;
        }
        store.put(&key, &relation).await
    }

    /// Removes a relation with its rows, indexes or counter. Others' references to it are the
    /// caller's business.
    pub async fn remove(&self, relation: &Relation) -> Result<()> {
        let store = self.begin_change(relation.oid).await?;
        Box::pin(self.remember_security(relation.oid)).await?;
        store.stamp_relation(relation.oid).await?;
        for (schema, name) in names(relation) {
            store.delete(&store::name_key(schema, name)).await?;
        }
        store.delete(&store::relation_key(relation.oid)).await?;
        self.note_change(relation.oid, || [Some(Definition::Relation(relation.clone())), None]);
        store.delete(&store::survey_key(relation.oid)).await?;
        Box::pin(self.revise(relation.oid, true)).await?;
        self.free(relation).await
    }

    /// Has a relation's rows, indexes or counter go with the commit.
    pub(crate) async fn free(&self, relation: &Relation) -> Result<()> {
        let transaction = self.transaction();
        match relation {
            Relation::Table(table) => {
                for tree in table.trees() {
                    transaction.drop_tree(tree).await.or_sql()?;
                }
            }
            Relation::Sequence(sequence) => {
                transaction.drop_sequence(sequence.counter).await.or_sql()?;
            }
            Relation::View(_) | Relation::Virtual(_) | Relation::Composite(_) => {}
        }
        Ok(())
    }

    /// Waits for other changes of the directory to end, then makes this one. Readers don't wait.
    pub async fn change_directory<T>(
        &self,
        change: impl FnOnce(&mut Directory) -> Result<T>,
    ) -> Result<T> {
        self.lock_directory().await?;
        let mut directory = Directory::clone(&self.directory());
        let outcome = change(&mut directory)?;
        Box::pin(self.revise_directory(&directory)).await?;
        self.store_directory(&self.directory(), &directory).await.map(|()| outcome)
    }

    pub(crate) async fn store_directory(
        &self,
        old: &Directory,
        directory: &Directory,
    ) -> Result<()> {
        self.require_room("roles, schemas and enums", Some(old), directory)?;
        // A new database has no indexes of an earlier release.
        if old.roles.is_empty() && !baton_host::planted!("stale-indexes") {
            self.note_checked(None).await?;
        }
        let records = self.begin_change(DIRECTORY_LOCK).await?;
        records.put_directory(old, directory).await?;
        self.refresh().await
    }

    /// Keeps others from changing the directory until the transaction ends.
    pub async fn lock_directory(&self) -> Result<()> {
        self.lock(DIRECTORY_LOCK, TableLock::ShareUpdateExclusive, Wait::Block).await?;
        self.refresh().await?;
        Box::pin(self.store_postponed()).await
    }

    /// Keeps a schema, a role, a type or a routine from being dropped before this transaction's new
    /// reference to it is committed. Whoever drops it takes [`Access::seize`] first, or
    /// [`Access::seize_routine`].
    pub async fn pin(&self, object: Oid) -> Result<()> {
        if matches!(object, crate::SUPERUSER | crate::PUBLIC_ROLE) {
            return Ok(());
        }
        self.lock_object(object, TableLock::RowShare).await?;
        self.refresh().await?;
        if self.directory().has(object)
            || self.find_routine(object).await?.is_some()
            || self.peek_at(object).await?.is_some()
        {
            return Ok(());
        }
        Err(sql_error!(UNDEFINED_OBJECT, "object {object} was dropped concurrently"))
    }

    /// Waits for every transaction that has pinned `object`, and keeps new ones out.
    pub async fn seize(&self, object: Oid) -> Result<()> {
        self.lock_object(object, TableLock::AccessExclusive).await?;
        self.refresh().await
    }

    /// Every node must be able to hold and rewrite a record, above all when a superuser has to lock
    /// out the role that filled it. One that is too large already may still shrink.
    pub(crate) fn require_room<T: Record>(
        &self,
        what: impl Display,
        old: Option<&T>,
        new: &T,
    ) -> Result<()> {
        let size = store::size(new);
        if size <= MAX_RECORD_BYTES
            || old.is_some_and(|old| size <= store::size(old))
            || self.directory().is_superuser(self.role())
        {
            return Ok(());
        }
        let most = MAX_RECORD_BYTES >> 20;
        Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "the definition of {what} may take at most {most} MiB, with comments and labels"
        ))
    }

    async fn begin_change(&self, oid: Oid) -> Result<Store> {
        self.renew_version(oid.into()).await?;
        Ok(self.store())
    }
}

fn names(relation: &Relation) -> impl Iterator<Item = (Oid, &str)> {
    let indexes = relation.indexes().iter().map(|index| index.name.as_str());
    std::iter::once(relation.name.as_str()).chain(indexes).map(|name| (relation.schema, name))
}

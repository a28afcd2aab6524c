//! Finds and changes functions and procedures.
//!
//! Two locks carry a routine's versions: its own, for what knows it by OID, and its name's, which
//! stands for all the overloads in one schema, or for there being none. Every change renews both, so
//! a call by name costs its plan one lock for each schema that was searched, and a new routine
//! disturbs only the plans that have looked for its name. A change holds the name in a mode that keeps
//! out other changes and no caller, so that replacing a function never stalls the payments that use it.

use std::hash::Hasher;
use std::sync::Arc;

use baton_transactions::{TableLock, Wait};
use baton_values::{Oid, Postgres, Result, sql_error};
use siphasher::sip::SipHasher13;

use crate::cache::for_cache;
use crate::store::{overloads_key, routine_key};
use crate::{Access, Definition, Privileges, Routine, Schema};

const NAME_LOCK: u64 = 1 << 62;

/// The lock of the name with this key. It is above every OID. Two names may share one, and then only
/// wait for each other's changes.
pub(crate) fn name_lock(key: &[u8]) -> u64 {
    let mut hasher = SipHasher13::new();
    hasher.write(key);
    hasher.finish() >> 2 | NAME_LOCK
}

fn overloads_lock(schema: Oid, name: &str) -> u64 {
    if Schema::is_temporary(schema) {
        schema.into()
    } else {
        name_lock(&overloads_key(schema, name))
    }
}

impl Access {
    /// The routines that a call of this name could mean, in the order of the search path. One is left
    /// out if an earlier one takes the same types. Built-in functions are the caller's to add.
    pub async fn routines(&self, qualifier: Option<&str>, name: &str) -> Result<Vec<Arc<Routine>>> {
        let mut visible: Vec<Arc<Routine>> = Vec::new();
        if self.is_only_built_in(name) {
            return Ok(visible);
        }
        // A temporary routine must be called with its schema, so that it can't stand in for another.
        let is_searched = |schema: &Oid| qualifier.is_some() || !Schema::is_temporary(*schema);
        for schema in self.schemas_for(qualifier)?.into_iter().filter(is_searched) {
            let mut found = self.overloads(schema, name).await?;
            found.retain(|it| !visible.iter().any(|seen| seen.input_types().eq(it.input_types())));
            visible.extend(found);
        }
        Ok(visible)
    }

    /// Whether a lock is that of a name of routines, or of a routine that this node has met.
    pub fn is_lock_of_routines(&self, lock: u64) -> bool {
        lock & NAME_LOCK != 0 || self.cached(|it| it.routines.contains_key(&(lock as Oid)))
    }

    fn is_only_built_in(&self, name: &str) -> bool {
        Postgres::Function.has(name) && !self.directory.borrow().1.overloaded.contains(name)
    }

    /// The routines of this name in one schema.
    pub async fn overloads(&self, schema: Oid, name: &str) -> Result<Vec<Arc<Routine>>> {
        if Schema::is_system(schema) {
            return Ok(Vec::new());
        }
        let key = overloads_key(schema, name);
        let lock = overloads_lock(schema, name);
        let version = self.lock_for_plan(lock, TableLock::AccessShare, Wait::Block).await?;
        match self.cached(|cache| cache.overloads.get(&key).cloned()) {
            Some((cached, routines)) if cached == version => return Ok(routines),
            _ => {}
        }
        let mut routines = Vec::new();
        for oid in Box::pin(self.store().get::<Vec<Oid>>(&key)).await?.unwrap_or_default() {
            let routine =
                Box::pin(for_cache(self.store().get::<Routine>(&routine_key(oid)))).await?;
            routines.extend(routine.map(Arc::new));
        }
        // A commit between those reads may have dropped a routine and made another in its place.
        if self.latest_version(lock).await? != version {
            return Box::pin(self.overloads(schema, name)).await;
        }
        self.remember(|cache| cache.overloads.insert(key, (version, routines.clone())));
        Ok(routines)
    }

    async fn latest_version(&self, object: u64) -> Result<baton_transactions::SchemaVersion> {
        self.transaction().forget_schema_version(self.lock_of(object));
        self.lock(object, TableLock::AccessShare, Wait::Block).await
    }

    /// A routine that a definition refers to. Only the lock of that definition keeps it from being
    /// dropped.
    pub async fn routine(&self, oid: Oid) -> Result<Arc<Routine>> {
        let found = self.find_routine(oid).await?;
        found
            .ok_or_else(|| sql_error!(UNDEFINED_FUNCTION, "function with OID {oid} does not exist"))
    }

    pub async fn find_routine(&self, oid: Oid) -> Result<Option<Arc<Routine>>> {
        let version = self.lock_for_plan(oid.into(), TableLock::AccessShare, Wait::Block).await?;
        match self.cached(|cache| cache.routines.get(&oid).cloned()) {
            Some((cached, routine)) if cached == version => return Ok(Some(routine)),
            _ => {}
        }
        let routine = Box::pin(for_cache(self.store().get(&routine_key(oid)))).await?.map(Arc::new);
        self.remember(|cache| match routine.clone() {
            Some(routine) => cache.routines.insert(oid, (version, routine)),
            None => cache.routines.remove(&oid),
        });
        Ok(routine)
    }

    pub fn require_execute(&self, role: Oid, routine: &Routine) -> Result<()> {
        if self.directory.borrow().1.allows_on(role, Privileges::EXECUTE, routine) {
            return Ok(());
        }
        let (kind, name) = (routine.kind(), &routine.name);
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied for {kind} {name}"))
    }

    /// Keeps others from creating, changing or dropping a routine of this name.
    pub async fn hold_overloads(&self, schema: Oid, name: &str) -> Result<()> {
        let lock = overloads_lock(schema, name);
        self.lock(lock, TableLock::ShareUpdateExclusive, Wait::Block).await?;
        self.refresh().await
    }

    /// Like [`Access::seize`], but callers neither wait nor are waited for. They lock a table before
    /// its trigger's function, and a drop goes the other way round.
    pub async fn seize_routine(&self, oid: Oid) -> Result<()> {
        self.lock(oid, TableLock::Exclusive, Wait::Block).await?;
        self.refresh().await
    }

    /// Stores a new or changed routine. The transaction holds its name, and also the `old` one's.
    pub async fn save_routine(&self, old: Option<&Routine>, mut routine: Routine) -> Result<()> {
        let types = routine.parameters.iter().map(|it| it.ty).chain([routine.result]);
        self.require_released_types(types.map(|it| it.ty))?;
        if self.is_only_built_in(&routine.name) {
            self.note_overloaded(&routine.name).await?;
        }
        let what = format_args!("{} \"{}\"", routine.kind(), routine.name);
        self.require_room(what, old, &routine)?;
        self.note_growth(old.cloned().map(Arc::new).as_ref(), &Arc::new(routine.clone()));
        if let Some(old) = old {
            self.list_overload(old, false).await?;
        }
        routine.revision = self.list_overload(&routine, true).await?;
        self.note_change(routine.oid, || {
            [old, Some(&routine)].map(|it| it.cloned().map(Definition::Routine))
        });
        self.store().put(&routine_key(routine.oid), &routine).await
    }

    /// The transaction holds its name, and has seized it. What refers to it is the caller's business.
    pub async fn remove_routine(&self, routine: &Routine) -> Result<()> {
        self.list_overload(routine, false).await?;
        self.note_change(routine.oid, || [Some(Definition::Routine(routine.clone())), None]);
        self.store().delete(&routine_key(routine.oid)).await
    }

    /// Puts a routine on its name's list or takes it off, and returns its own new version.
    async fn list_overload(&self, routine: &Routine, is_listed: bool) -> Result<u64> {
        let key = overloads_key(routine.schema, &routine.name);
        self.renew_version(overloads_lock(routine.schema, &routine.name)).await?;
        let version = self.renew_version(routine.oid.into()).await?;
        let store = self.store();
        store.stamp().await?;
        let mut listed: Vec<Oid> = store.get(&key).await?.unwrap_or_default();
        listed.retain(|oid| *oid != routine.oid);
        listed.extend(is_listed.then_some(routine.oid));
        listed.sort_unstable();
        match listed.is_empty() {
            true => store.delete(&key).await?,
            false => store.put(&key, &listed).await?,
        }
        Ok(version.0)
    }
}

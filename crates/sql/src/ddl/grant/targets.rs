//! Finds the objects of a `GRANT` or a `REVOKE`, locks those that the role could change, and stores their lists.

use baton_catalog::{Database, Named, Relation, Routine, Schema};
use baton_syntax::code::Signature;
use baton_syntax::{Kind, Name};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::meter::metered;
use baton_values::{Result, sql_error};

use super::change::{Change, Guarded, Target};
use crate::ddl::{
    Env, database, directory, find_allowed, no_relation, resolve, routine, wrong_kind,
};

/// It keeps out other DDL, and nobody else. Others' next statements see the change.
pub(super) const LOCK: TableLock = TableLock::ShareUpdateExclusive;

fn unlocked<T>(object: T) -> Target<T> {
    Target { object, is_locked: false }
}

fn locked<T>(object: T) -> Target<T> {
    Target { object, is_locked: true }
}

pub(super) async fn relation(env: &Env, name: &Name) -> Result<Target<Relation>> {
    let peeked = env.access.peek(name.qualifier(), &name.name).await?;
    let target = match peeked.filter(|it| !it.may_be_changed(env)) {
        Some(relation) => Some(unlocked(relation)).filter(|it| it.object.name == name.name),
        None => match find_allowed(env, name, LOCK, |_| Ok(())).await? {
            Some(Named::Relation(relation)) => Some(locked(relation)),
            Some(Named::Index(..)) => None,
            None => return Err(no_relation(name)),
        },
    };
    match target {
        Some(Target { object: Relation::Composite(_), .. }) => Err(wrong_kind(name, Kind::Table)),
        Some(target) => Ok(target),
        None => Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is an index")),
    }
}

/// Those that pass a test, before the wait and after it.
pub(in crate::ddl) async fn relations(
    env: &Env,
    test: impl Fn(&Relation) -> bool,
) -> Result<Vec<Target<Relation>>> {
    let mut found = Vec::new();
    for listed in env.access.all_relations(Sight::Latest).await?.iter().filter(|it| test(it)) {
        env.pace().await?;
        found.extend(match listed.may_be_changed(env) {
            true => env.access.by_oid(listed.oid, LOCK, Wait::Block).await?.map(locked),
            false => env.access.peek_at(listed.oid).await?.map(unlocked),
        });
    }
    found.retain(|it| test(&it.object));
    Ok(found)
}

pub(super) async fn routine(env: &Env, signature: &Signature) -> Result<Target<Routine>> {
    let found = Box::pin(routine::look_up(env, signature)).await??;
    match found.may_be_changed(env) {
        true => Box::pin(routine::allowed(env, signature, |_| Ok(()))).await?.map(locked),
        false => Ok(unlocked(found)),
    }
}

pub(in crate::ddl) async fn routines(
    env: &Env,
    test: impl Fn(&Routine) -> bool,
) -> Result<Vec<Target<Routine>>> {
    let mut found = Vec::new();
    for listed in env.access.list(Sight::Latest).await?.routines.iter().filter(|it| test(it)) {
        env.pace().await?;
        found.extend(match listed.may_be_changed(env) {
            true => routine::held(env, listed.oid).await?.filter(&test).map(locked),
            false => Some(unlocked(Routine::clone(listed))),
        });
    }
    Ok(found)
}

pub(in crate::ddl) async fn schema(env: &Env, name: &str) -> Result<Target<Schema>> {
    let find = || directory::lasting_schema(env, name);
    if !find()?.may_be_changed(env) {
        return find().map(unlocked);
    }
    resolve::to_change(env, || find().map(|it| it.oid)).await?;
    find().map(locked)
}

pub(in crate::ddl) async fn database(env: &Env, name: &str) -> Result<Target<Database>> {
    let find = || database::find(env, name);
    match find()?.may_be_changed(env) {
        true => database::locked(env, LOCK, find).await.map(locked),
        false => find().map(unlocked),
    }
}

impl Change<'_> {
    pub async fn relation(&self, mut target: Target<Relation>) -> Result<()> {
        self.env.pace().await?;
        let Some(acl) = metered(|| self.apply(&target))? else { return Ok(()) };
        target.object.header_mut().acl = acl;
        self.env.access.save(target.object).await
    }

    pub async fn routine(&self, target: Target<Routine>) -> Result<()> {
        self.env.pace().await?;
        let Some(acl) = metered(|| self.apply(&target))? else { return Ok(()) };
        let mut new = target.object.clone();
        new.header.acl = acl;
        self.env.access.save_routine(Some(&target.object), new).await
    }

    pub async fn schema(&self, target: Target<Schema>) -> Result<()> {
        self.env.pace().await?;
        let Some(acl) = metered(|| self.apply(&target))? else { return Ok(()) };
        self.env.access.set_schema(target.object.oid, Some(Schema { acl, ..target.object })).await
    }

    pub async fn database(&self, target: Target<Database>) -> Result<()> {
        self.env.pace().await?;
        let Some(acl) = metered(|| self.apply(&target))? else { return Ok(()) };
        database::save(self.env, Database { acl, ..target.object }).await
    }
}

//! Finds schemas, enums and roles by name. While a statement waits for a lock, a name may pass to
//! another object and rights may change, so what counts is what the name means after the wait.

use baton_transactions::TableLock;
use baton_values::{Oid, Result};

use super::Env;
use crate::environment::Environment;

/// Calls `find` and `lock` in turn, until `find` gives what has been locked already. `find` checks
/// the session's rights too, which are so checked both before a wait and after it.
pub(super) async fn locked<T: PartialEq>(
    env: &Env,
    find: impl Fn() -> Result<T>,
    lock: impl AsyncFn(&T) -> Result<()>,
) -> Result<T> {
    let mut found = find()?;
    loop {
        lock(&found).await?;
        env.access.refresh().await?;
        let again = find()?;
        if again == found || baton_host::planted!("names-resolved-before-a-wait") {
            return Ok(found);
        }
        found = again;
    }
}

/// Like `Access::pin`, but it is no error if an object has been dropped, since another may have
/// taken its name.
pub(super) async fn pin(env: &Environment, objects: impl IntoIterator<Item = Oid>) -> Result<()> {
    lock_each(env, objects, TableLock::AccessShare).await
}

async fn lock_each(
    env: &Environment,
    objects: impl IntoIterator<Item = Oid>,
    mode: TableLock,
) -> Result<()> {
    for object in objects {
        env.access.lock_object(object, mode).await?;
    }
    Ok(())
}

/// Finds an object and seizes it, unless there is none of that name.
pub(super) async fn seized(
    env: &Env,
    find: impl Fn() -> Result<Option<Oid>>,
) -> Result<Option<Oid>> {
    let seize = async |found: &Option<Oid>| match *found {
        Some(oid) => env.access.seize(oid).await,
        None => Ok(()),
    };
    locked(env, find, seize).await
}

/// Finds a schema or an enum, and keeps others from changing it, but not from using it.
pub(super) async fn to_change(env: &Env, find: impl Fn() -> Result<Oid>) -> Result<Oid> {
    locked(env, find, async |found: &Oid| hold(env, [*found]).await).await
}

/// Keeps others from changing or dropping these schemas or enums.
pub(super) async fn hold(env: &Env, objects: impl IntoIterator<Item = Oid>) -> Result<()> {
    lock_each(env, objects, TableLock::ShareUpdateExclusive).await
}

/// Finds what a change of the directory is about, and keeps others from changing the directory.
pub(super) async fn in_locked_directory<T>(env: &Env, find: impl Fn() -> Result<T>) -> Result<T> {
    find()?;
    env.access.lock_directory().await?;
    find()
}

/// Before a change that names a role, and that an ordinary role may make too. Only a superuser waits
/// for the directory now, and so for a rename of that role: see [`baton_catalog::RoleChange`].
pub(super) async fn lock_directory_if_superuser(env: &Env) -> Result<()> {
    if env.access.directory().is_superuser(env.access.role()) {
        env.access.lock_directory().await?;
    }
    Ok(())
}

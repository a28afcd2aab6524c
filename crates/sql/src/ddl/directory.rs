//! Creates and alters schemas.

use baton_catalog::{Acl, Directory, Privileges, Schema};
use baton_syntax::Alteration;
use baton_values::{Oid, Result, SqlError, sql_error};

use super::rename::new_owner;
use super::{Env, no_schema, require_owner, resolve, skip_or_fail};

pub(super) async fn create_schema(
    env: &Env,
    name: &str,
    if_not_exists: bool,
    owner: Option<&str>,
) -> Result<()> {
    let find = || {
        env.access.require_on_database(Privileges::CREATE)?;
        let me = env.access.role();
        let owner = owner.map_or(Ok(me), |name| new_owner(env, name, me, None))?;
        Ok((owner, env.access.directory().schema_named(name).is_some()))
    };
    let lock = async |&(owner, exists): &(Oid, bool)| {
        resolve::pin(env, [owner]).await?;
        // Applications say IF NOT EXISTS at every start, and that should wait for nobody.
        if exists { Ok(()) } else { hold_schema_name(env, name).await }
    };
    let (owner, _) = resolve::locked(env, find, lock).await?;
    if let Err(error) = require_free_schema_name(&env.access.directory(), name) {
        return skip_or_fail(env, if_not_exists && !name.starts_with("pg_"), error);
    }
    let (oid, name) = (env.access.new_oid().await?, name.to_owned());
    let schema = Schema { oid, name, owner, acl: Acl::default(), comment: None };
    env.access.set_schema(oid, Some(schema)).await
}

/// Makes whoever gives a schema this name wait until the transaction ends.
async fn hold_schema_name(env: &Env, name: &str) -> Result<()> {
    resolve::lock_directory_if_superuser(env).await?;
    // No schema has the OID zero, so this is no relation's name.
    env.access.hold_name(0, name).await.map(drop)
}

fn require_free_schema_name(directory: &Directory, name: &str) -> Result<()> {
    if name.starts_with("pg_") {
        return Err(sql_error!(RESERVED_NAME, "unacceptable schema name \"{name}\""));
    }
    match directory.schema_named(name) {
        Some(_) => Err(sql_error!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists")),
        None => Ok(()),
    }
}

/// Changes a schema that the session's role owns.
pub(super) async fn change_schema(
    env: &Env,
    name: &str,
    change: impl FnOnce(&mut Schema),
) -> Result<()> {
    let oid = resolve::to_change(env, || Ok(owned_schema(env, name)?.oid)).await?;
    let mut schema = owned_schema(env, name)?;
    change(&mut schema);
    env.access.set_schema(oid, Some(schema)).await
}

/// One that can be changed.
pub(super) fn lasting_schema(env: &Env, name: &str) -> Result<Schema> {
    let schema =
        env.access.directory().schema_named(name).cloned().ok_or_else(|| no_schema(name))?;
    if Schema::is_temporary(schema.oid) {
        return Err(SqlError::unsupported("changing a temporary schema"));
    }
    Ok(schema)
}

fn owned_schema(env: &Env, name: &str) -> Result<Schema> {
    let schema = lasting_schema(env, name)?;
    require_owner(env, schema.owner, "schema", name).map(|()| schema)
}

pub(super) async fn alter_schema(env: &Env, name: &str, how: &Alteration) -> Result<()> {
    let find = || match owned_schema(env, name)? {
        schema if Schema::is_system(schema.oid) => {
            Err(SqlError::unsupported("altering a system schema"))
        }
        schema => Ok(schema),
    };
    match how {
        Alteration::SetOwner(role) => {
            let lock = async |&(schema, owner): &(Oid, Oid)| {
                resolve::pin(env, [owner]).await?;
                resolve::hold(env, [schema]).await?;
                resolve::lock_directory_if_superuser(env).await
            };
            let find_owner = || {
                let Schema { oid, owner: old, .. } = find()?;
                let new = new_owner(env, role, old, None)?;
                if new != old {
                    env.access.require_on_database(Privileges::CREATE)?;
                }
                Ok((oid, new))
            };
            let (_, owner) = resolve::locked(env, find_owner, lock).await?;
            change_schema(env, name, |schema| schema.acl.change_owner(&mut schema.owner, owner))
                .await
        }
        Alteration::Rename(to) => {
            let lock = async |schema: &Oid| {
                env.access.seize(*schema).await?;
                hold_schema_name(env, to).await
            };
            // A schema that takes a role's name gets that role's statements, by `$user` in its path.
            let find = || {
                find().and_then(|it| {
                    env.access.require_on_database(Privileges::CREATE).and(Ok(it.oid))
                })
            };
            resolve::locked(env, find, lock).await?;
            require_free_schema_name(&env.access.directory(), to)?;
            change_schema(env, name, |schema| schema.name.clone_from(to)).await
        }
        _ => Err(sql_error!(SYNTAX_ERROR, "a schema can be renamed, or given another owner")),
    }
}

//! Creates and alters schemas and enums.

use std::sync::Arc;

use baton_catalog::{Acl, Directory, Enum, Schema};
use baton_syntax::{Alteration, Name};
use baton_values::meter::metered;
use baton_values::{EnumType, Oid, Result, SqlError, Type, sql_error};

use super::rename::new_owner;
use super::{
    Env, creation_schema, find_creation_schema, no_schema, require_owner, resolve, role,
    skip_or_fail,
};

pub(super) async fn create_schema(
    env: &Env,
    name: &str,
    if_not_exists: bool,
    owner: Option<&str>,
) -> Result<()> {
    let find = || {
        env.require_superuser("create a schema")?;
        let owner = owner.map_or(Ok(env.access.role()), |name| role::resolve(env, name))?;
        Ok((owner, env.access.directory().schema_named(name).is_some()))
    };
    let lock = async |&(owner, exists): &(Oid, bool)| {
        resolve::pin(env, [owner]).await?;
        // Applications say IF NOT EXISTS at every start, and that should wait for nobody.
        if exists { Ok(()) } else { env.access.lock_directory().await }
    };
    let (owner, _) = resolve::locked(env, find, lock).await?;
    if let Err(error) = require_free_schema_name(&env.access.directory(), name) {
        return skip_or_fail(env, if_not_exists && !name.starts_with("pg_"), error);
    }
    let (oid, name) = (env.access.new_oid().await?, name.to_owned());
    let schema = Schema { oid, name, owner, acl: Acl::default(), comment: None };
    env.access.set_schema(oid, Some(schema)).await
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

pub(super) fn owned_schema(env: &Env, name: &str) -> Result<Schema> {
    let schema =
        env.access.directory().schema_named(name).cloned().ok_or_else(|| no_schema(name))?;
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
                    env.require_superuser("give a schema to another role")?;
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
                env.access.lock_directory().await
            };
            // A schema that takes a role's name gets that role's statements, by `$user` in its path.
            let find =
                || find().and_then(|it| env.require_superuser("rename a schema").and(Ok(it.oid)));
            resolve::locked(env, find, lock).await?;
            require_free_schema_name(&env.access.directory(), to)?;
            change_schema(env, name, |schema| schema.name.clone_from(to)).await
        }
        _ => Err(sql_error!(SYNTAX_ERROR, "a schema can be renamed, or given another owner")),
    }
}

pub(super) async fn create_enum(env: &Env, name: &Name, labels: &[String]) -> Result<()> {
    let schema = creation_schema(env, name.qualifier()).await?;
    let definition = metered(|| EnumType::new(name.name.clone(), labels))?;
    require_free_type_name(env, schema, &name.name).await?;
    let (oid, owner) = (env.access.new_oid().await?, env.access.role());
    let created = Enum { oid, schema, owner, definition: Arc::new(definition), comment: None };
    env.access.set_enum(oid, Some(created)).await
}

/// Waits for whoever is taking the name or giving it up.
async fn require_free_type_name(env: &Env, schema: Oid, name: &str) -> Result<()> {
    let is_free = env.access.hold_name(schema, name).await?;
    env.access.refresh().await?;
    if !is_free || env.access.directory().enum_named(schema, name).is_some() {
        return Err(sql_error!(DUPLICATE_OBJECT, "type \"{name}\" already exists"));
    }
    Ok(())
}

/// Replaces or drops an enum that the transaction has locked. Whoever wants a name that this may
/// free waits for the outcome.
pub(super) async fn replace_enum(env: &Env, old: &Enum, new: Option<Enum>) -> Result<()> {
    let name = &old.definition.name;
    if new.as_ref().is_none_or(|new| (new.schema, &new.definition.name) != (old.schema, name)) {
        env.access.hold_name(old.schema, name).await?;
    }
    env.access.set_enum(old.oid, new).await
}

pub(super) fn find_enum(env: &Env, name: &Name) -> Result<Option<Enum>> {
    match env.access.enum_named(name.qualifier(), &name.name)? {
        Some(Type::Enum(oid)) => Ok(Some(copy_of_enum(env, oid))),
        _ => Ok(None),
    }
}

fn owned_enum(env: &Env, name: &Name) -> Result<Oid> {
    let found = find_enum(env, name)?.ok_or_else(|| no_type(name))?;
    require_owner(env, found.owner, "type", &name.name).map(|()| found.oid)
}

pub(super) fn no_type(name: &Name) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")
}

fn copy_of_enum(env: &Env, oid: Oid) -> Enum {
    env.access.directory().enum_type(oid).expect("it was just found").clone()
}

pub(super) async fn comment_on_enum(env: &Env, name: &Name, text: Option<String>) -> Result<()> {
    let oid = resolve::to_change(env, || owned_enum(env, name)).await?;
    env.access.set_enum(oid, Some(Enum { comment: text, ..copy_of_enum(env, oid) })).await
}

pub(super) async fn alter_enum(env: &Env, name: &Name, how: &Alteration) -> Result<()> {
    // It gives the enum, and the schema or the owner that this is to get.
    let find = || {
        let Enum { oid, schema, owner, .. } = copy_of_enum(env, owned_enum(env, name)?);
        let other = match how {
            Alteration::SetSchema(schema) => Some(find_creation_schema(env, Some(schema))?),
            Alteration::SetOwner(role) => Some(new_owner(env, role, owner, Some(schema))?),
            _ => None,
        };
        Ok((oid, other))
    };
    let lock = async |&(oid, other): &(Oid, Option<Oid>)| {
        env.access.seize(oid).await?;
        resolve::pin(env, other).await?;
        if let Alteration::SetOwner(_) = how {
            resolve::lock_directory_if_superuser(env).await?;
        }
        Ok(())
    };
    let (oid, other) = resolve::locked(env, find, lock).await?;
    let old = copy_of_enum(env, oid);
    let mut new = old.clone();
    let definition = Arc::make_mut(&mut new.definition);
    let place = |definition: &EnumType, label: &str| {
        let missing =
            || sql_error!(INVALID_PARAMETER_VALUE, "\"{label}\" is not an existing enum label");
        definition.labels.iter().position(|(_, it)| it == label).ok_or_else(missing)
    };
    match how {
        Alteration::AddLabel { label, if_not_exists, beside } => {
            let exists = definition.position(label).is_some();
            let at = match beside {
                Some((other, after)) if !exists => place(definition, other)? + usize::from(*after),
                _ => definition.labels.len(),
            };
            let skip = *if_not_exists && exists;
            if let Err(error) = definition.insert(at, label) {
                return skip_or_fail(env, skip, error);
            }
            env.new_labels.borrow_mut().push((oid, definition.labels[at].0));
        }
        Alteration::RenameLabel { from, to } => {
            let at = place(definition, from)?;
            definition.clone().insert(0, to)?;
            definition.labels[at].1 = to.as_str().into();
        }
        Alteration::Rename(to) => {
            require_free_type_name(env, new.schema, to).await?;
            definition.name.clone_from(to);
        }
        Alteration::SetSchema(_) if other == Some(old.schema) => return Ok(()),
        Alteration::SetSchema(_) => {
            new.schema = other.expect("it was found with the enum");
            require_free_type_name(env, new.schema, &name.name).await?;
        }
        Alteration::SetOwner(_) => new.owner = other.expect("it was found with the enum"),
        _ => unreachable!("the other alterations are not read for a type"),
    }
    replace_enum(env, &old, Some(new)).await
}

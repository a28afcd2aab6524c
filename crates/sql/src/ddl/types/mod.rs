//! Users' types. An enum or a domain is a part of the directory, and a composite type is a relation.

pub(super) mod composite;
pub(super) mod domain;
pub(super) mod enums;
pub(super) mod reshape;

use baton_catalog::{Header, Relation};
use baton_syntax::{Alteration, Name};
use baton_values::{Oid, Result, SqlError, sql_error};

use super::rename::new_owner;
use super::{Env, find_creation_schema, require_owner, resolve};

pub(super) fn no_type(name: &Name) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")
}

pub(super) fn wrong_kind(name: &Name, wanted: &str) -> SqlError {
    sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is not {wanted}")
}

/// Whether the name is that of a composite type. It fails for the row type of a table or a view.
pub(super) async fn is_composite(env: &Env, name: &Name) -> Result<bool> {
    let directory = env.access.directory();
    let schemas = env.access.schemas_for(name.qualifier())?.into_iter();
    for schema in schemas.take_while(|it| directory.type_named(*it, &name.name).is_none()) {
        let found = env.access.peek(Some(directory.schema_name(schema)), &name.name).await?;
        match found.filter(|relation| relation.name == name.name) {
            Some(Relation::Composite(_)) => return Ok(true),
            Some(other @ (Relation::Table(_) | Relation::View(_))) => {
                let kind = other.kind();
                let error = sql_error!(WRONG_OBJECT_TYPE, "{name} is a {kind}'s row type");
                return Err(error.with_hint(format!("Name the {kind} instead.")));
            }
            _ => {}
        }
    }
    Ok(false)
}

/// The header of the enum or the domain of this name.
pub(super) fn find(env: &Env, name: &Name) -> Result<Option<Header>> {
    let directory = env.access.directory();
    Ok(env.access.schemas_for(name.qualifier())?.into_iter().find_map(|schema| {
        match directory.enum_named(schema, &name.name) {
            Some(found) => Some(Header::new(found.oid, schema, &name.name, found.owner)),
            None => Some(directory.domain_named(schema, &name.name)?.header.clone()),
        }
    }))
}

fn owned(env: &Env, name: &Name) -> Result<Header> {
    let found = find(env, name)?.ok_or_else(|| no_type(name))?;
    require_owner(env, found.owner, "type", &name.name).map(|()| found)
}

/// Waits for whoever is taking the name or giving it up.
async fn require_free_name(env: &Env, schema: Oid, name: &str) -> Result<()> {
    let is_free = env.access.hold_name(schema, name).await?;
    env.access.refresh().await?;
    if !is_free || env.access.directory().type_named(schema, name).is_some() {
        return Err(sql_error!(DUPLICATE_OBJECT, "type \"{name}\" already exists"));
    }
    Ok(())
}

pub(super) async fn comment(env: &Env, name: &Name, text: &Option<String>) -> Result<()> {
    let oid = resolve::to_change(env, || Ok(owned(env, name)?.oid)).await?;
    change_header(env, oid, |header| header.comment.clone_from(text)).await
}

/// Changes an enum or a domain that the transaction has locked.
pub(super) async fn change_header(
    env: &Env,
    oid: Oid,
    change: impl FnOnce(&mut Header),
) -> Result<()> {
    let directory = env.access.directory();
    if let Some(mut domain) = directory.domain(oid).cloned() {
        change(&mut domain.header);
        return env.access.set_domain(oid, Some(domain)).await;
    }
    let mut it = directory.enum_type(oid).expect("it is locked").clone();
    let mut header = Header {
        comment: it.comment,
        ..Header::new(oid, it.schema, &it.definition.name, it.owner)
    };
    change(&mut header);
    std::sync::Arc::make_mut(&mut it.definition).name = header.name;
    (it.schema, it.owner, it.comment) = (header.schema, header.owner, header.comment);
    env.access.set_enum(oid, Some(it)).await
}

/// Removes an enum or a domain that nothing needs. Whoever wants its name waits for the outcome.
pub(super) async fn remove(env: &Env, oid: Oid) -> Result<()> {
    let directory = env.access.directory();
    if let Some(domain) = directory.domain(oid) {
        env.access.hold_name(domain.schema, &domain.name).await?;
        return env.access.set_domain(oid, None).await;
    }
    let old = directory.enum_type(oid).expect("it has been seized");
    env.access.hold_name(old.schema, &old.definition.name).await?;
    env.access.set_enum(oid, None).await
}

/// `ALTER TYPE`, or an `ALTER DOMAIN` that could have been one.
pub(super) async fn alter(env: &Env, name: &Name, how: &Alteration) -> Result<()> {
    if is_composite(env, name).await? {
        return Box::pin(composite::alter(env, name, how)).await;
    }
    let old_and_new = || {
        let old = owned(env, name)?;
        let mut new = old.clone();
        match how {
            Alteration::Rename(to) => new.name.clone_from(to),
            Alteration::SetSchema(schema) => {
                new.schema = find_creation_schema(env, Some(schema))?;
                super::temporary::require_permanent_move(old.schema, new.schema)?;
            }
            Alteration::SetOwner(role) => {
                new.owner = new_owner(env, role, old.owner, Some(old.schema))?
            }
            Alteration::Fields(_) => return Err(super::no_relation(name)),
            _ => {}
        }
        Ok((old, new))
    };
    let lock = async |(old, new): &(Header, Header)| {
        env.access.seize(old.oid).await?;
        match how {
            Alteration::SetSchema(_) => resolve::pin(env, [new.schema]).await,
            Alteration::SetOwner(_) => {
                resolve::pin(env, [new.owner]).await?;
                resolve::lock_directory_if_superuser(env).await
            }
            _ => Ok(()),
        }
    };
    let (old, new) = resolve::locked(env, old_and_new, lock).await?;
    if let Alteration::AddLabel { .. } | Alteration::RenameLabel { .. } = how {
        let found = env.access.directory().enum_type(old.oid).cloned();
        return enums::change_labels(env, found.ok_or_else(|| wrong_kind(name, "an enum"))?, how)
            .await;
    }
    if matches!(how, Alteration::Rename(_)) || new.schema != old.schema {
        require_free_name(env, new.schema, &new.name).await?;
        env.access.hold_name(old.schema, &old.name).await?;
    }
    change_header(env, old.oid, |it| {
        (it.schema, it.name, it.owner) = (new.schema, new.name, new.owner)
    })
    .await
}

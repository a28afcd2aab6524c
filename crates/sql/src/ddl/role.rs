//! Creates, alters and drops roles. Only a superuser may, except that a role sets its own password.

use baton_catalog::{
    Access, Acl, DATABASE_OWNER, Directory, Role, RoleChange, SUPERUSER, ScramVerifier,
};
use baton_syntax::{Alteration, RoleOption};
use baton_transactions::Sight;
use baton_values::{Oid, Result, SqlError, sql_error};

use super::Env;
use super::drop::Found;
use super::resolve::{in_locked_directory, lock_directory_if_superuser, locked};
use crate::password;

/// Every caller that begins a log-in is sent the salt, and a password may be a verifier with any salt.
const MAX_PASSWORD_BYTES: usize = 4096;

pub(super) fn resolve(env: &Env, name: &str) -> Result<Oid> {
    match name {
        "current_user" | "current_role" => Ok(env.access.role()),
        "session_user" => Ok(env.session.settings.borrow().current.session_role),
        _ => env
            .access
            .directory()
            .role_named(name)
            .map(|role| role.oid)
            .ok_or_else(|| no_role(name)),
    }
}

fn no_role(name: &str) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
}

fn require_free_name(directory: &Directory, name: &str) -> Result<()> {
    let words = ["public", "none", "current_user", "current_role", "session_user"];
    if name.starts_with("pg_") || words.contains(&name) {
        return Err(sql_error!(RESERVED_NAME, "role name \"{name}\" is reserved"));
    }
    match directory.role_named(name) {
        Some(_) => Err(sql_error!(DUPLICATE_OBJECT, "role \"{name}\" already exists")),
        None => Ok(()),
    }
}

pub(super) async fn create(env: &Env, name: &str, options: &[RoleOption]) -> Result<()> {
    in_locked_directory(env, || env.require_superuser("create role")).await?;
    let oid = env.access.new_oid().await?;
    let role = Role::new(oid, name);
    let add = |directory: &mut Directory| {
        require_free_name(directory, name).map(|()| directory.roles.push(role))
    };
    env.access.change_directory(add).await?;
    set_options(env, oid, name, options).await
}

pub(super) async fn alter(env: &Env, name: &str, how: &Alteration) -> Result<()> {
    match how {
        Alteration::Role(options) => {
            let find = || {
                let own_password = matches!(options[..], [RoleOption::Password(_)])
                    && resolve(env, name)? == env.access.role();
                if !own_password {
                    env.require_superuser("alter role")?;
                }
                resolve(env, name)
            };
            let oid = locked(env, find, async |_| lock_directory_if_superuser(env).await).await?;
            set_options(env, oid, name, options).await
        }
        Alteration::Rename(to) => {
            in_locked_directory(env, || env.require_superuser("rename role")).await?;
            require_free_name(&env.access.directory(), to)?;
            let oid = resolve(env, name)?;
            require_not_in_use(env, oid, "renamed")?;
            env.access
                .change_directory(|directory| {
                    role_mut(directory, oid).map(|role| role.name.clone_from(to))
                })
                .await
        }
        _ => Err(sql_error!(SYNTAX_ERROR, "a role has no schema and no owner")),
    }
}

fn role_mut(directory: &mut Directory, oid: Oid) -> Result<&mut Role> {
    directory.roles.iter_mut().find(|role| role.oid == oid).ok_or_else(|| no_role(&oid.to_string()))
}

/// Unless only a password is set, the directory is locked, so the role keeps its name.
async fn set_options(env: &Env, oid: Oid, name: &str, options: &[RoleOption]) -> Result<()> {
    require_stored(oid)?;
    for option in options {
        env.pace().await?;
        match option {
            RoleOption::Password(password) => {
                let verifier = verifier(password.as_deref().unwrap_or_default()).await?;
                env.access.change_role(RoleChange::Password(oid, verifier)).await?;
                continue;
            }
            RoleOption::InRoles(groups) => {
                set_memberships(env, groups, &[name.to_owned()], true).await?;
                continue;
            }
            _ => {}
        }
        let set = |directory: &mut Directory| {
            let role = role_mut(directory, oid)?;
            match *option {
                RoleOption::Superuser(false) if oid == SUPERUSER => {
                    return Err(sql_error!(
                        INSUFFICIENT_PRIVILEGE,
                        "the first superuser must stay one"
                    ));
                }
                RoleOption::Superuser(on) => role.superuser = on,
                RoleOption::Login(on) => role.login = on,
                RoleOption::Inherit(on) => role.inherit = on,
                RoleOption::BypassPolicies(on) => role.bypasses_policies = on,
                RoleOption::CreateDatabases(on) => role.creates_databases = on,
                RoleOption::Password(_) | RoleOption::InRoles(_) => {}
            }
            Ok(())
        };
        env.access.change_directory(set).await?;
    }
    Ok(())
}

async fn verifier(password: &str) -> Result<Option<ScramVerifier>> {
    if password.len() > MAX_PASSWORD_BYTES {
        let message = format!("a password may have at most {MAX_PASSWORD_BYTES} bytes");
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
    }
    if password.len() == 35 && password.starts_with("md5") {
        return Err(SqlError::unsupported("an MD5 password"));
    }
    Ok(if password.is_empty() { None } else { Some(password::verifier(password).await) })
}

pub(super) async fn set_memberships(
    env: &Env,
    groups: &[String],
    members: &[String],
    grant: bool,
) -> Result<()> {
    in_locked_directory(env, || env.require_superuser("grant or revoke a role")).await?;
    for (group_name, member) in
        groups.iter().flat_map(|group| members.iter().map(move |it| (group, it)))
    {
        env.pace().await?;
        let (group, member) = (resolve(env, group_name)?, resolve(env, member)?);
        require_stored(group).and(require_stored(member))?;
        let change = |directory: &mut Directory| {
            if grant && directory.is_member(group, member) {
                let message = format!("role \"{group_name}\" would be a member of itself");
                return Err(SqlError::new(
                    baton_values::SqlState::INVALID_GRANT_OPERATION,
                    message,
                ));
            }
            let groups = &mut role_mut(directory, member)?.member_of;
            groups.retain(|other| *other != group);
            groups.extend(grant.then_some(group));
            Ok(())
        };
        env.access.change_directory(change).await?;
    }
    Ok(())
}

fn require_not_in_use(env: &Env, role: Oid, what: &str) -> Result<()> {
    if role == env.access.role() || role == env.session.settings.borrow().current.session_role {
        return Err(sql_error!(OBJECT_IN_USE, "current user cannot be {what}"));
    }
    Ok(())
}

pub(super) async fn drop(env: &Env, name: &str) -> Found {
    let find = || {
        env.require_superuser("drop role")?;
        let found = resolve(env, name).ok();
        found.map(|oid| require_not_in_use(env, oid, "dropped").map(|()| oid)).transpose()
    };
    // A role is renamed under the directory's lock alone.
    let lock = async |found: &Option<Oid>| {
        let Some(oid) = *found else { return Ok(()) };
        env.access.seize(oid).await?;
        env.access.lock_directory().await
    };
    let Some(oid) = locked(env, find, lock).await? else { return Ok(Err(no_role(name))) };
    for database in &env.access.directory().databases {
        let is_needed = match database.oid == env.access.database() {
            true => is_needed_in(&env.access, oid).await?,
            false => is_needed_in(&env.access.visit(database.oid).await?, oid).await?,
        };
        if is_needed || [SUPERUSER, DATABASE_OWNER.oid].contains(&oid) {
            let message =
                format!("role \"{name}\" cannot be dropped because some objects depend on it");
            let error = sql_error!(DEPENDENT_OBJECTS_STILL_EXIST, "{message}");
            return Err(error.with_detail(format!("Some are in database {}.", database.name)));
        }
    }
    let remove = |directory: &mut Directory| {
        directory.roles.retain(|role| role.oid != oid);
        directory.settings.retain(|scope, _| scope.role != Some(oid));
        directory.roles.iter_mut().for_each(|role| role.member_of.retain(|group| *group != oid));
        Ok(Ok(()))
    };
    env.access.change_directory(remove).await
}

/// Whether a database or something in it belongs to a role, grants it a privilege or names it.
async fn is_needed_in(access: &Access, role: Oid) -> Result<bool> {
    let (directory, listed) = (access.directory(), access.list(Sight::Latest).await?);
    let has = |owner: Oid, acl: &Acl| owner == role || !acl.of(role).is_empty();
    Ok(directory.own_database().is_some_and(|it| has(it.owner, &it.acl))
        || directory.schemas.iter().any(|schema| has(schema.owner, &schema.acl))
        || access.default_privileges().await?.iter().any(|it| has(it.creator, &it.acl))
        || directory.enums.iter().any(|found| found.owner == role)
        || directory.extensions.iter().any(|extension| extension.owner == role)
        || directory.event_triggers.iter().any(|trigger| trigger.owner == role)
        || directory.domains.iter().any(|domain| domain.owner == role || domain.refers_to(role))
        || listed.relations.iter().flat_map(|it| it.policies()).any(|it| it.roles.contains(&role))
        || listed.relations.iter().any(|it| has(it.owner, &it.acl))
        || listed.routines.iter().any(|it| has(it.owner, &it.acl))
        || !access
            .relations_using(&listed, &[role], |it| super::stored::refers_to(it, role))
            .await?
            .is_empty()
        || !access
            .routines_using(&listed, &[role], |it| it.objects().any(|it| it == role))
            .await?
            .is_empty())
}

pub(super) fn require_stored(role: Oid) -> Result<()> {
    if role == DATABASE_OWNER.oid {
        return Err(SqlError::unsupported(format_args!(
            "this use of the role \"{}\"",
            DATABASE_OWNER.name
        )));
    }
    Ok(())
}

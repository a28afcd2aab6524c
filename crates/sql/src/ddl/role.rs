//! Creates, alters and drops roles. That takes `CREATEROLE`, except that a role sets its own password.
//! Only a superuser touches a superuser, or gives the rights that lead past privileges and policies.

use baton_catalog::{
    Access, Acl, Directory, Predefined, Role, RoleChange, SUPERUSER, ScramVerifier,
};
use baton_syntax::{Alteration, RoleOption};
use baton_transactions::Sight;
use baton_values::{Oid, Result, SqlError, Type, parse_text, sql_error};

use super::Env;
use super::drop::Found;
use super::membership::{self, Action};
use super::resolve::{in_locked_directory, locked};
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

fn require_manager(env: &Env, action: &str) -> Result<()> {
    match env.access.directory().manages_roles(env.access.role()) {
        true => Ok(()),
        false => env.require_superuser(action),
    }
}

/// Fails unless the session's role may rename or drop this one, or set its defaults.
pub(super) fn require_manager_of(env: &Env, role: Oid, action: &str) -> Result<()> {
    match env.access.directory().is_superuser(role) {
        true => env.require_superuser(action),
        false => require_manager(env, action),
    }
}

pub(super) fn require_unreserved(name: &str) -> Result<()> {
    match name.starts_with("pg_") {
        true => Err(reserved(name)),
        false => Ok(()),
    }
}

fn reserved(name: &str) -> SqlError {
    sql_error!(RESERVED_NAME, "role name \"{name}\" is reserved")
}

/// What an option makes of one of the attributes that only a superuser may set.
fn power(option: &RoleOption) -> Option<bool> {
    match *option {
        RoleOption::Superuser(on)
        | RoleOption::Replication(on)
        | RoleOption::BypassPolicies(on) => Some(on),
        _ => None,
    }
}

fn no_role(name: &str) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
}

fn require_free_name(directory: &Directory, name: &str) -> Result<()> {
    let words = ["public", "none", "current_user", "current_role", "session_user"];
    if name.starts_with("pg_") || words.contains(&name) {
        return Err(reserved(name));
    }
    match directory.role_named(name) {
        Some(_) => Err(sql_error!(DUPLICATE_OBJECT, "role \"{name}\" already exists")),
        None => Ok(()),
    }
}

pub(super) async fn create(env: &Env, name: &str, options: &[RoleOption]) -> Result<()> {
    let require_right = || match options.iter().any(|it| power(it) == Some(true)) {
        true => env.require_superuser("create a role with SUPERUSER, REPLICATION or BYPASSRLS"),
        false => require_manager(env, "create role"),
    };
    in_locked_directory(env, require_right).await?;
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
            require_unreserved(name)?;
            let find = || {
                let (oid, directory) = (resolve(env, name)?, env.access.directory());
                if directory.role(oid).is_some_and(|it| it.superuser || it.replicates)
                    || options.iter().any(|it| power(it).is_some())
                {
                    env.require_superuser("alter a role's SUPERUSER, REPLICATION or BYPASSRLS")?;
                } else if !matches!(options[..], [RoleOption::Password(_)])
                    || oid != env.access.role()
                {
                    require_manager(env, "alter role")?;
                }
                Ok((oid, directory.manages_roles(env.access.role())))
            };
            let lock = async |&(_, is_manager): &(Oid, bool)| match is_manager {
                true => env.access.lock_directory().await,
                false => Ok(()),
            };
            let (oid, _) = locked(env, find, lock).await?;
            set_options(env, oid, name, options).await
        }
        Alteration::Rename(to) => {
            let find = || {
                let oid = resolve(env, name)?;
                require_manager_of(env, oid, "rename role").map(|()| oid)
            };
            let oid = in_locked_directory(env, find).await?;
            require_unreserved(name)?;
            require_free_name(&env.access.directory(), to)?;
            require_not_in_use(env, oid, "renamed")?;
            change(env, oid, |role| role.name.clone_from(to)).await
        }
        _ => Err(sql_error!(SYNTAX_ERROR, "a role has no schema and no owner")),
    }
}

pub(super) async fn change(env: &Env, oid: Oid, change: impl FnOnce(&mut Role)) -> Result<()> {
    let change = |directory: &mut Directory| {
        let found = directory.roles.iter_mut().find(|role| role.oid == oid);
        found.map(change).ok_or_else(|| no_role(&oid.to_string()))
    };
    env.access.change_directory(change).await
}

/// Unless only a password is set, the directory is locked, so the role keeps its name.
async fn set_options(env: &Env, oid: Oid, name: &str, options: &[RoleOption]) -> Result<()> {
    require_stored(oid)?;
    let old = env.access.directory().role(oid).cloned().ok_or_else(|| no_role(name))?;
    let mut new = old.clone();
    for option in options {
        env.pace().await?;
        set_attribute(env, &mut new, option)?;
    }
    if oid == SUPERUSER && !new.superuser {
        return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "the first superuser must stay one"));
    }
    if new != old {
        change(env, oid, |role| *role = new).await?;
    }
    let (own, granting) =
        ([name.to_owned()], |with_admin_option| Action::Grant { with_admin_option, grantor: None });
    for option in options {
        env.pace().await?;
        match option {
            RoleOption::Password(password) => {
                let verifier = verifier(password.as_deref().unwrap_or_default()).await?;
                env.access.change_role(RoleChange::Password(oid, verifier)).await?;
            }
            RoleOption::InRoles(groups) => {
                membership::change(env, groups, &own, granting(false)).await?;
            }
            RoleOption::Members { names, are_admins } => {
                membership::change(env, &own, names, granting(*are_admins)).await?;
            }
            _ => {}
        }
    }
    Ok(())
}

fn set_attribute(env: &Env, role: &mut Role, option: &RoleOption) -> Result<()> {
    match *option {
        RoleOption::Superuser(on) => role.superuser = on,
        RoleOption::Login(on) => role.login = on,
        RoleOption::Inherit(on) => role.inherit = on,
        RoleOption::BypassPolicies(on) => role.bypasses_policies = on,
        RoleOption::CreateDatabases(on) => role.creates_databases = on,
        RoleOption::CreateRoles(on) => role.creates_roles = on,
        RoleOption::Replication(on) => role.replicates = on,
        RoleOption::ValidUntil(ref text) => {
            role.valid_until = Some(parse_text(&**env, Type::Timestamptz, text)?.as_micros());
        }
        RoleOption::ConnectionLimit(limit) => match i32::try_from(limit) {
            Ok(-1..) => role.connection_limit = limit.try_into().ok(),
            _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "invalid connection limit: {limit}"))?,
        },
        RoleOption::Password(_) | RoleOption::InRoles(_) | RoleOption::Members { .. } => {}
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

fn require_not_in_use(env: &Env, role: Oid, what: &str) -> Result<()> {
    if role == env.access.role() || role == env.session.settings.borrow().current.session_role {
        return Err(sql_error!(OBJECT_IN_USE, "current user cannot be {what}"));
    }
    Ok(())
}

pub(super) async fn drop(env: &Env, name: &str) -> Found {
    let find = || {
        require_manager(env, "drop role")?;
        let Ok(oid) = resolve(env, name) else { return Ok(None) };
        require_not_in_use(env, oid, "dropped")?;
        require_manager_of(env, oid, "drop a superuser").map(|()| Some(oid))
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
        if is_needed || is_of_system(oid) {
            let message =
                format!("role \"{name}\" cannot be dropped because some objects depend on it");
            let error = sql_error!(DEPENDENT_OBJECTS_STILL_EXIST, "{message}");
            return Err(error.with_detail(format!("Some are in database {}.", database.name)));
        }
    }
    let remove = |directory: &mut Directory| {
        directory.roles.retain(|role| role.oid != oid);
        directory.settings.retain(|scope, _| scope.role != Some(oid));
        directory.roles.iter_mut().for_each(|role| role.set_membership(oid, None));
        Ok(Ok(()))
    };
    env.access.change_directory(remove).await
}

/// Whether a database or something in it belongs to a role, grants it a privilege or names it.
async fn is_needed_in(access: &Access, role: Oid) -> Result<bool> {
    let (directory, listed) = (access.directory(), access.list(Sight::Latest).await?);
    let has = |owner: Oid, acl: &Acl| owner == role || acl.names(role);
    Ok(directory.own_database().is_some_and(|it| has(it.owner, &it.acl))
        || directory.schemas.iter().any(|schema| has(schema.owner, &schema.acl))
        || access.default_privileges().await?.iter().any(|it| has(it.creator, &it.acl))
        || directory.enums.iter().any(|found| found.owner == role)
        || directory.extensions.iter().any(|extension| extension.owner == role)
        || directory.event_triggers.iter().any(|trigger| trigger.owner == role)
        || access.publications().await?.iter().any(|publication| publication.owner == role)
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

pub(super) fn is_of_system(role: Oid) -> bool {
    role == SUPERUSER || Predefined::of(role).is_some()
}

pub(super) fn require_stored(role: Oid) -> Result<()> {
    match Predefined::of(role) {
        Some(_) => Err(SqlError::unsupported("this use of a predefined role")),
        None => Ok(()),
    }
}

//! The settings with which new sessions start: those of a role, of a database, and of the whole cluster.

use baton_catalog::{DefaultScope, RoleChange};
use baton_syntax::{DefaultSetting, SettingScope};
use baton_transactions::TableLock;
use baton_values::{Result, SqlError};

use super::{Env, database, resolve, role};

use crate::settings::{Known, Settings, join_values};

pub(super) async fn change(env: &Env, change: &DefaultSetting) -> Result<()> {
    let mut database = None;
    if let Some(name) = &change.database {
        let find = if change.role.is_some() { database::find } else { database::owned };
        database =
            Some(database::locked(env, TableLock::AccessShare, || find(env, name)).await?.oid);
    }
    let find = || {
        let role = change.role.as_ref().map(|name| role::resolve(env, name)).transpose()?;
        change.role.iter().try_for_each(|name| role::require_unreserved(name))?;
        match role {
            Some(role) if role != env.access.role() => {
                role::require_manager_of(env, role, "set the defaults of this role")?;
            }
            None if database.is_none() => env.require_superuser("set the defaults of all roles")?,
            _ => {}
        }
        Ok(role)
    };
    let role =
        resolve::locked(env, find, async |_| resolve::lock_directory_if_superuser(env).await)
            .await?;
    if let (Some(_), Some(name)) = (role, &change.name) {
        crate::replication::refuse_narrow_bound(name)?;
    }
    let scope = DefaultScope { role, database };
    let setting = change.name.as_ref().map(|name| check(env, name, &change.values)).transpose()?;
    let directory = env.access.directory();
    let changed = match setting {
        Some(setting) => require_right_to_default(env, &setting.0).map(|()| vec![setting])?,
        None => {
            let names = directory.settings.get(&scope).into_iter().flatten().map(|(name, _)| name);
            let names = names.filter(|name| require_right_to_default(env, name).is_ok());
            names.map(|name| (name.clone(), None)).collect()
        }
    };
    env.access.change_role(RoleChange::Settings(scope, changed)).await
}

/// Nothing is known of what a custom setting guards, so its default takes a superuser.
fn require_right_to_default(env: &Env, name: &str) -> Result<()> {
    if Known::find(name).is_none() {
        env.require_superuser(&format!("set parameter \"{name}\""))?;
    }
    Settings::require_right(env.access.role(), name, &env.access.directory())
}

/// Tries a setting on a copy of the session's, and returns its proper name and its value.
pub(super) fn check(env: &Env, name: &str, values: &[String]) -> Result<(String, Option<String>)> {
    let (mut trial, value) = (env.session.settings.borrow().clone(), join_values(name, values)?);
    Settings::require_right(env.access.role(), name, &env.access.directory())?;
    trial.set(name, value.as_deref(), SettingScope::Session, &env.access.directory())?;
    let (name, _) = trial.get(name)?;
    if name == "session_authorization" {
        return Err(SqlError::unsupported("a default for session_authorization"));
    }
    Ok((name, value))
}

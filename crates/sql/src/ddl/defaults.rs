//! The settings with which new sessions start: those of a role, and those of the whole cluster.

use baton_catalog::{DefaultScope, Directory};
use baton_syntax::{DefaultSetting, SettingScope};
use baton_values::{Result, SqlError, sql_error};

use super::{Env, resolve, role};
use crate::DATABASE;
use crate::settings::join_values;

/// Any role may set its own, and every node keeps them all in memory.
const MAX_BYTES_PER_SCOPE: usize = 16 << 10;

pub(super) async fn change(env: &Env, change: &DefaultSetting) -> Result<()> {
    if let Some(other) = change.database.as_ref().filter(|name| *name != DATABASE) {
        return Err(sql_error!(INVALID_CATALOG_NAME, "database \"{other}\" does not exist"));
    }
    let find = || {
        let role = change.role.as_ref().map(|name| role::resolve(env, name)).transpose()?;
        if role != Some(env.access.role()) {
            env.require_superuser("set the defaults of other roles")?;
        }
        Ok(role)
    };
    let role = resolve::in_locked_directory(env, find).await?;
    let scope = DefaultScope { role, in_database: change.database.is_some() };
    let setting = change.name.as_ref().map(|name| check(env, name, &change.values)).transpose()?;
    let edit = |directory: &mut Directory| {
        let mut settings = directory.settings.remove(&scope).unwrap_or_default();
        match setting {
            Some((name, value)) => {
                settings.retain(|(other, _)| *other != name);
                settings.extend(value.map(|value| (name, value)));
            }
            None => {
                let own = env.session.settings.borrow();
                settings.retain(|(name, _)| own.require_right(name, directory).is_err());
            }
        }
        let bytes = settings.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>();
        if bytes > MAX_BYTES_PER_SCOPE {
            let message = format!("default settings may have at most {MAX_BYTES_PER_SCOPE} bytes");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        directory.settings.extend((!settings.is_empty()).then_some((scope, settings)));
        Ok(())
    };
    env.access.change_directory(edit).await
}

/// Tries a setting on a copy of the session's, and returns its proper name and its value.
fn check(env: &Env, name: &str, values: &[String]) -> Result<(String, Option<String>)> {
    let (mut trial, value) = (env.session.settings.borrow().clone(), join_values(name, values)?);
    trial.require_right(name, &env.access.directory())?;
    trial.set(name, value.as_deref(), SettingScope::Session, &env.access.directory())?;
    let (name, _) = trial.get(name)?;
    if name == "session_authorization" {
        return Err(SqlError::unsupported("a default for session_authorization"));
    }
    Ok((name, value))
}

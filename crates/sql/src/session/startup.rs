//! Makes a session from the parameters of a startup packet.

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Directory, Role, SUPERUSER};
use baton_values::{Result, sql_error};

use super::Session;
use crate::engine::{Handle, Service};
use crate::environment::{Environment, Local, SessionState, wall_clock};
use crate::settings::Settings;
use crate::{DATABASE, Engine};

impl Session {
    pub(crate) fn new(
        engine: &Arc<Engine>,
        service: Arc<Service>,
        directory: &Directory,
        user: &str,
        client: Option<SocketAddr>,
        parameters: &[(String, String)],
    ) -> Result<Self> {
        let given = |name: &str| {
            let found = parameters.iter().rfind(|(key, value)| key == name && !value.is_empty());
            found.map(|(_, value)| value.as_str())
        };
        let Some(role) = directory.role_named(user).filter(|role| role.login) else {
            let message = format!("role \"{user}\" is not permitted to log in");
            return Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "{message}"));
        };
        let database = given("database").unwrap_or(user);
        if database != DATABASE {
            let error = sql_error!(INVALID_CATALOG_NAME, "database \"{database}\" does not exist");
            return Err(error.with_hint(format!("A cluster has one database, \"{DATABASE}\".")));
        }
        let is_off = |value: &str| ["false", "off", "no", "0"].contains(&&*value.to_lowercase());
        if !given("replication").is_none_or(is_off) {
            return Err(baton_values::SqlError::unsupported("a replication connection"));
        }
        let mut settings = options(given("options").unwrap_or_default())?;
        let is_setting = |name: &str| {
            !matches!(name, "database" | "options" | "replication") && !name.starts_with("_pq_.")
        };
        settings.extend(parameters.iter().filter(|(name, _)| is_setting(name)).cloned());
        let defaults: Vec<_> = directory.settings_of(role.oid).collect();
        let env = Self::for_role(engine, service, directory, role, &defaults, &settings)?;
        env.local.handle.activity.lock().client = client;
        Ok(Self::direct(env))
    }

    pub(super) fn direct(env: Rc<Environment>) -> Self {
        Self { env, notes: None, forerunner: None }
    }

    /// The superuser's connection to the current life, for the node's own work.
    pub(crate) async fn internal(engine: &Arc<Engine>) -> Result<Rc<Environment>> {
        let (service, directory) = engine.admit().await?;
        let superuser = directory.role(SUPERUSER).expect("the first superuser can't be dropped");
        Self::for_role(engine, service, &directory, superuser, &[], &[])
    }

    /// The same, but not listed among the node's sessions, so that it can't be seen in what it reports.
    pub(crate) async fn observer(engine: &Arc<Engine>) -> Result<Rc<Environment>> {
        let (service, directory) = engine.admit().await?;
        let superuser = directory.role(SUPERUSER).expect("the first superuser can't be dropped");
        let settings = Settings::new(superuser, &directory, &[], &[], &mut Vec::new())?;
        let local = Local::new(engine, Handle::unlisted());
        Ok(Environment::new(SessionState::new(settings), local, service))
    }

    /// The same with no role yet, for a guest or for a life that admits no sessions yet.
    pub(crate) fn unlisted(engine: &Arc<Engine>, service: Arc<Service>) -> Rc<Environment> {
        let local = Local::new(engine, Handle::unlisted());
        local.statement_time.set(wall_clock());
        Environment::new(SessionState::new(Settings::default()), local, service)
    }

    pub(super) fn for_role(
        engine: &Arc<Engine>,
        service: Arc<Service>,
        directory: &Directory,
        role: &Role,
        defaults: &[&(String, String)],
        given: &[(String, String)],
    ) -> Result<Rc<Environment>> {
        let mut warnings = Vec::new();
        let settings = Settings::new(role, directory, defaults, given, &mut warnings)?;
        let application = settings.get("application_name")?.1.to_owned();
        let handle = engine.sessions.add(role.oid, wall_clock());
        handle.activity.lock().application = application;
        let env =
            Environment::new(SessionState::new(settings), Local::new(engine, handle), service);
        warnings.into_iter().for_each(|warning| env.notice(warning));
        Ok(env)
    }
}

/// Reads `-c name=value` and `--name=value`, in which a backslash keeps a space.
fn options(text: &str) -> Result<Vec<(String, String)>> {
    let text = text.replace("\\\\", "\0\0").replace("\\ ", "\0");
    let words = text.split_whitespace().filter(|word| *word != "-c");
    let setting = |word: &str| {
        let word = word.replace("\0\0", "\\").replace('\0', " ");
        let assignment = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(&word);
        match assignment.split_once('=') {
            Some((name, value)) => Ok((name.replace('-', "_"), value.to_owned())),
            None => Err(sql_error!(SYNTAX_ERROR, "invalid startup option \"{word}\"")),
        }
    };
    words.map(setting).collect()
}

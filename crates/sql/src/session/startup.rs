//! Makes a session from the parameters of a startup packet.

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Database, Directory, FIRST_DATABASE, Privileges, Role, SUPERUSER};
use baton_host::planted;
use baton_transactions::TableLock;
use baton_values::{Oid, Result, sql_error};
use futures::FutureExt;

use super::Session;
use crate::Engine;
use crate::engine::{Handle, OpenDatabase, Service, Which, no_database};
use crate::environment::{Environment, Local, SessionState};
use crate::settings::Settings;

impl Session {
    pub(crate) async fn new(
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
        let database = directory.database_named(database).ok_or_else(|| no_database(database))?;
        let mut settings = options(given("options").unwrap_or_default())?;
        let is_setting = |name: &str| {
            !matches!(name, "database" | "options" | "replication") && !name.starts_with("_pq_.")
        };
        settings.extend(parameters.iter().filter(|(name, _)| is_setting(name)).cloned());
        let env = Self::enter(engine, service, role, database, None).await?;
        require_room(&env, role).await?;
        let (directory, mut warnings) = (env.access.directory(), Vec::new());
        let defaults: Vec<_> = directory.settings_of(role.oid).collect();
        let settings = Settings::new(role, &directory, &defaults, &settings, &mut warnings)?;
        {
            let mut activity = env.local.handle.activity.lock();
            (activity.client, activity.application) =
                (client, settings.get("application_name")?.1.to_owned());
        }
        env.session.settings.replace(settings);
        warnings.into_iter().for_each(|warning| env.notice(warning));
        let session = Self::direct(env);
        if super::is_for_replication(parameters) {
            session.take_commands(parameters)?;
        }
        Ok(session)
    }

    /// For one that has just logged in, or that has been resumed and so needed no method.
    pub fn audit_entry(&self, attempt: &crate::Attempt) {
        self.env.audit_entry(attempt);
    }

    pub(super) fn direct(env: Rc<Environment>) -> Self {
        Self { env, notes: None, forerunner: None }
    }

    /// The superuser's connection to the current life, for the node's own work.
    pub(crate) async fn internal(engine: &Arc<Engine>, database: Oid) -> Result<Rc<Environment>> {
        let add = async |service: &Service| {
            engine.sessions.add(service.peers.new_pid().await, None, SUPERUSER, service.time())
        };
        Self::of_superuser(engine, database, add).await
    }

    /// The same, but not listed among the node's sessions, so that it can't be seen in what it reports.
    pub(crate) async fn observer(engine: &Arc<Engine>) -> Result<Rc<Environment>> {
        Self::of_superuser(engine, FIRST_DATABASE, async |_| Handle::unlisted()).await
    }

    async fn of_superuser(
        engine: &Arc<Engine>,
        database: Oid,
        handle: impl AsyncFnOnce(&Service) -> Arc<Handle>,
    ) -> Result<Rc<Environment>> {
        let (service, directory) = engine.admit().await?;
        let superuser = directory.role(SUPERUSER).expect("the first superuser can't be dropped");
        let settings = Settings::new(superuser, &directory, &[], &[], &mut Vec::new())?;
        let database =
            service.open(database, directory.find_database(database).map_or("", |it| &it.name));
        Ok(Environment::new(
            SessionState::new(settings),
            Local::new(engine, handle(&service).await),
            service,
            database,
        ))
    }

    /// The same with no role yet, as for a life that admits no sessions yet.
    pub(crate) fn unlisted(
        engine: &Arc<Engine>,
        service: Arc<Service>,
        database: Arc<OpenDatabase>,
    ) -> Rc<Environment> {
        Self::without_role(Local::new(engine, Handle::unlisted()), service, database)
    }

    /// One that runs other sessions' transactions.
    pub(super) fn guest(
        engine: &Arc<Engine>,
        service: Arc<Service>,
        database: Arc<OpenDatabase>,
    ) -> Rc<Environment> {
        Self::without_role(Local::new(engine, engine.sessions.add_guest()), service, database)
    }

    fn without_role(
        local: Local,
        service: Arc<Service>,
        database: Arc<OpenDatabase>,
    ) -> Rc<Environment> {
        local.statement_time.set(service.time());
        Environment::new(SessionState::new(Settings::default()), local, service, database)
    }

    /// Lets a role into a database, with no settings yet. Its [`Access::directory`](baton_catalog::Access::directory) is that database's.
    /// A session that is resumed has a `former` process ID and origin.
    pub(super) async fn enter(
        engine: &Arc<Engine>,
        service: Arc<Service>,
        role: &Role,
        database: &Database,
        former: Option<(i32, u64)>,
    ) -> Result<Rc<Environment>> {
        let pid = match former {
            // Below level 3, other nodes take an ID to name its session's node.
            Some((pid, _))
                if service.peers.has_roll() && !planted!("moved-session-gets-a-new-pid") =>
            {
                pid
            }
            _ => engine.for_login(service.peers.new_pid().map(Ok)).await?,
        };
        let handle = engine.sessions.add(pid, former.map(|it| it.1), role.oid, service.time());
        let local = Local::new(engine, handle);
        let open = service.open(database.oid, &database.name);
        let env = Environment::new(SessionState::new(Settings::default()), local, service, open);
        env.begin();
        let locked =
            engine.for_login(env.access.lock_database(database.oid, TableLock::RowExclusive)).await;
        // Whoever drops, renames or copies the database waits for that lock, and then finds the session.
        env.local.handle.activity.lock().database = database.oid;
        env.end();
        locked.map_err(|error| {
            error.with_hint("Or else the database is being copied, renamed or dropped.")
        })?;
        match env.access.directory().database_named(&database.name) {
            Some(now) if now.oid == database.oid => require_right_to_connect(&env, role)?,
            _ => return Err(no_database(&database.name)),
        }
        env.begin_audit(role.oid);
        Ok(env)
    }
}

/// A session that is resumed needs it too, since nobody could end that while it was on no node.
fn require_right_to_connect(env: &Environment, role: &Role) -> Result<()> {
    let directory = env.access.directory();
    let Database { name, owner, acl, allows_connections, .. } =
        directory.own_database().expect("the session is in it");
    if !allows_connections {
        let message = format!("database \"{name}\" is not currently accepting connections");
        return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}"));
    } else if !directory.allows(role.oid, Privileges::CONNECT, *owner, acl) {
        return Err(sql_error!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied for database \"{name}\""
        )
        .with_detail("User does not have CONNECT privilege."));
    }
    Ok(())
}

/// As in PostgreSQL, the limit is for new sessions only.
async fn require_room(env: &Environment, role: &Role) -> Result<()> {
    if baton_model::heap::is_overdrawn() && !role.superuser {
        return Err(sql_error!(OUT_OF_MEMORY, "this node has no memory for another session"));
    }
    let directory = env.access.directory();
    let Database { oid, name, connection_limit, .. } =
        directory.own_database().expect("the session is in it");
    let limits = [
        (role.connection_limit, Which::Role(role.oid), "role", &role.name),
        (*connection_limit, Which::Database(*oid), "database", name),
    ];
    for (limit, which, kind, name) in limits {
        if let Some(limit) = limit.filter(|_| !role.superuser)
            && env.local.engine.for_login(env.exceeds_limit(which, limit as usize)).await?
        {
            let message = format!("too many connections for {kind} \"{name}\"");
            return Err(sql_error!(TOO_MANY_CONNECTIONS, "{message}"));
        }
    }
    Ok(())
}

/// Reads `-c name=value` and `--name=value`, in which a backslash escapes any character.
fn options(text: &str) -> Result<Vec<(String, String)>> {
    let (mut words, mut word, mut chars) = (Vec::new(), String::new(), text.chars());
    while let Some(char) = chars.next() {
        match char {
            '\\' => word.extend(chars.next()),
            ' ' | '\t'..='\r' if word.is_empty() => {}
            ' ' | '\t'..='\r' => words.push(std::mem::take(&mut word)),
            _ => word.push(char),
        }
    }
    let words = words.iter().chain([&word]).filter(|word| !word.is_empty() && *word != "-c");
    let setting = |word: &String| {
        let assignment = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
        match assignment.split_once('=') {
            Some((name, value)) => Ok((name.replace('-', "_"), value.to_owned())),
            None => Err(sql_error!(SYNTAX_ERROR, "invalid startup option \"{word}\"")),
        }
    };
    words.map(setting).collect()
}

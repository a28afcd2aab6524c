//! Creates, alters and drops databases (journal/databases.md). Each is one transaction, so a crash leaves
//! no half of a database behind.

use std::time::Duration;

use baton_catalog::{DEFAULT_TEMPLATE, Database, Directory, OrSqlError, Temporary};
use baton_syntax::{DatabaseAction, DatabaseOptions};
use baton_transactions::TableLock;
use baton_values::{Ctype, Oid, Result, SqlError, SqlState, sql_error};

use super::{Env, require_owner, resolve, role, skip_or_fail};
use crate::engine::{Activity, Which, no_database};

/// How long sessions that are just ending are waited for, as in PostgreSQL.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL_PERIOD: Duration = Duration::from_millis(20);

pub(super) async fn run(env: &Env, name: &str, action: &DatabaseAction) -> Result<()> {
    match action {
        DatabaseAction::Create(options) => create(env, name, options).await,
        DatabaseAction::Drop { if_exists, force } => drop(env, name, *if_exists, *force).await,
        DatabaseAction::Rename(to) => rename(env, name, to).await,
        DatabaseAction::Comment(text) => {
            save(env, Database { comment: text.clone(), ..to_change(env, name).await? }).await
        }
        DatabaseAction::Alter(options) => {
            let mut database = to_change(env, name).await?;
            apply(env, &mut database, options).await?;
            save(env, database).await
        }
    }
}

pub(super) async fn save(env: &Env, database: Database) -> Result<()> {
    env.access.set_database(database.oid, Some(database)).await
}

pub(super) fn find(env: &Env, name: &str) -> Result<Database> {
    env.access.directory().database_named(name).cloned().ok_or_else(|| no_database(name))
}

pub(super) fn owned(env: &Env, name: &str) -> Result<Database> {
    let database = find(env, name)?;
    require_owner(env, database.owner, "database", name).map(|()| database)
}

pub(super) async fn locked(
    env: &Env,
    mode: TableLock,
    find: impl Fn() -> Result<Database>,
) -> Result<Database> {
    resolve::locked(env, find, async |found| env.access.lock_database(found.oid, mode).await).await
}

/// Finds a database that the session's role owns, and keeps others from changing it.
pub(super) async fn to_change(env: &Env, name: &str) -> Result<Database> {
    locked(env, TableLock::ShareUpdateExclusive, || owned(env, name)).await
}

pub(super) fn require_creator(env: &Env, action: &str) -> Result<()> {
    match env.access.directory().role(env.access.role()) {
        Some(role) if role.creates_databases => Ok(()),
        _ => env.require_superuser(action),
    }
}

fn require_free_name(env: &Env, name: &str) -> Result<()> {
    match env.access.directory().database_named(name) {
        Some(_) => Err(sql_error!(DUPLICATE_DATABASE, "database \"{name}\" already exists")),
        None => Ok(()),
    }
}

async fn take_name(env: &Env, name: &str) -> Result<()> {
    require_free_name(env, name)?;
    env.access.hold_database_name(name).await?;
    require_free_name(env, name)
}

async fn apply(env: &Env, database: &mut Database, options: &DatabaseOptions) -> Result<()> {
    if let Some(name) = &options.owner {
        let find = || super::rename::new_owner(env, name, database.owner, None);
        let owner =
            resolve::locked(env, find, async |owner: &Oid| resolve::pin(env, [*owner]).await)
                .await?;
        if owner != database.owner {
            require_creator(env, "change owner of database")?;
            role::require_stored(owner)?;
            database.acl.change_owner(&mut database.owner, owner);
        }
    }
    if let Some(name) = options.tablespace.as_ref().filter(|name| *name != "pg_default") {
        return Err(sql_error!(UNDEFINED_OBJECT, "tablespace \"{name}\" does not exist"));
    }
    match options.connection_limit {
        Some(limit @ ..-1) => {
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "invalid connection limit: {limit}"));
        }
        Some(limit) => database.connection_limit = limit.try_into().ok(),
        None => {}
    }
    if options.allows_connections == Some(false) && database.oid == env.access.database() {
        return Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "cannot disallow connections for current database"
        ));
    }
    database.allows_connections = options.allows_connections.unwrap_or(database.allows_connections);
    database.is_template = options.is_template.unwrap_or(database.is_template);
    Ok(())
}

/// The name of an encoding or a locale, without what may be spelled in several ways.
fn plainly(name: &str) -> String {
    name.chars().filter(char::is_ascii_alphanumeric).collect::<String>().to_ascii_lowercase()
}

fn require_known_text(options: &DatabaseOptions) -> Result<()> {
    const IN_ORDER_OF_BYTES: &[&str] = &["c", "posix", "cutf8"];
    let choices = [
        ("encoding", &options.encoding, &["utf8", "unicode", "6"][..]),
        ("collation", &options.collate, IN_ORDER_OF_BYTES),
        ("locale", &options.ctype, IN_ORDER_OF_BYTES),
    ];
    for (what, name, known) in choices {
        if let Some(name) = name.as_ref().filter(|name| !known.contains(&&*plainly(name))) {
            return Err(SqlError::unsupported(format_args!(
                "a database with the {what} \"{name}\""
            )));
        }
    }
    Ok(())
}

/// A template's indexes may depend on how it folds case, unless it is the one that stays empty.
fn ctype_of_copy(template: &Database, wanted: Option<&str>) -> Result<Ctype> {
    let Some(name) = wanted else { return Ok(template.ctype) };
    let ctype = if plainly(name) == "cutf8" { Ctype::Utf8 } else { Ctype::C };
    if ctype != template.ctype && template.name != "template0" {
        return Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "new LC_CTYPE ({name}) is incompatible with the LC_CTYPE of the template database ({})",
            template.ctype.name()
        )
        .with_hint(
            "Use the same LC_CTYPE as in the template database, or use template0 as template.",
        ));
    }
    Ok(ctype)
}

async fn create(env: &Env, name: &str, options: &DatabaseOptions) -> Result<()> {
    let access = &env.access;
    require_creator(env, "create database")?;
    require_known_text(options)?;
    access.pin(access.role()).await?;
    let mut new = Database::new(access.new_oid().await?, name, access.role());
    apply(env, &mut new, options).await?;
    let template = options.template.as_deref().unwrap_or(DEFAULT_TEMPLATE);
    let find_template = || match find(env, template) {
        Ok(found)
            if found.is_template || access.directory().acts_as(access.role(), found.owner) =>
        {
            Ok(found)
        }
        Ok(_) => Err(sql_error!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied to copy database \"{template}\""
        )),
        Err(missing) => Err(sql_error!(INVALID_CATALOG_NAME, "template {}", missing.message)),
    };
    let template = locked(env, TableLock::Share, find_template).await?;
    if template.oid == baton_catalog::FIRST_DATABASE {
        // Nothing would check the copy of what an earlier release has stored.
        env.connection.interruptible(env.local.engine.await_upgrade()).await.or_sql()?;
    }
    new.ctype = ctype_of_copy(&template, options.ctype.as_deref())?;
    take_name(env, name).await?;
    require_unused(env, "source database", &template, Users::BetweenNodes).await?;
    let own = env.local.handle.activity.lock().origin;
    for left in access.all_temporary().await?.into_iter().filter(|it| it.database == template.oid) {
        if left.session == own {
            return Err(SqlError::unsupported(
                "copying a database in which the session has temporary objects",
            ));
        }
        let (engine, left) = (env.local.engine.clone(), Temporary { is_resumable: false, ..left });
        let dropping = env.service.clone().drop_if_orphaned(engine, left, None);
        env.connection.interruptible(dropping).await.or_sql()?;
    }
    let directory = access.visit(template.oid).await?.directory();
    let checked = env.service.checked_level();
    access.copy_database(template.oid, new.oid, &directory).await?;
    // The checks list the databases as soon as the level has been raised.
    if env.service.has_suspects(&env.local.engine, &template, checked).await? {
        let name = &template.name;
        return Err(sql_error!(OBJECT_IN_USE, "the upgrade had yet to check template \"{name}\"")
            .with_hint("Try again in a moment."));
    }
    save(env, new).await
}

async fn other_sessions(env: &Env, database: &Database) -> Result<Vec<Activity>> {
    let mut sessions = env.sessions(Which::Database(database.oid)).await?;
    sessions.retain(|it| it.pid != env.local.handle.key.pid);
    Ok(sessions)
}

/// Which sessions keep a database in use. Each kind takes in those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Users {
    /// The others will find their database gone.
    OnANode,
    BetweenNodes,
    /// However long they have been on no node, until they are overdue.
    Resumable,
}

/// The caller's lock keeps new sessions out.
async fn require_unused(env: &Env, what: &str, database: &Database, users: Users) -> Result<()> {
    let since = baton_host::now();
    let users = if database.allows_connections { users } else { Users::OnANode };
    let counts_moving = users >= Users::BetweenNodes;
    let may_miss_some = || counts_moving && env.service.peers.has_recent_death();
    let mut unused_since = None;
    loop {
        let sessions = other_sessions(env, database).await?;
        let mut count = sessions.iter().filter(|it| counts_moving || !it.is_moving()).count();
        if count == 0
            && users == Users::Resumable
            && !baton_host::planted!("drop-forgets-an-absent-session")
        {
            count = env.users_of(database.oid).await?;
        }
        unused_since = (count == 0).then(|| unused_since.unwrap_or_else(baton_host::now));
        match count {
            0 if !may_miss_some() => return Ok(()),
            // The lives that have ended since then had none of its sessions.
            0 if unused_since.is_some_and(|it| it.elapsed() > PATIENCE) => return Ok(()),
            1.. if since.elapsed() > PATIENCE => {
                let name = &database.name;
                return Err(sql_error!(
                    OBJECT_IN_USE,
                    "{what} \"{name}\" is being accessed by other users"
                )
                .with_detail(match count {
                    1 => "There is 1 other session using the database.".to_owned(),
                    _ => format!("There are {count} other sessions using the database."),
                }));
            }
            _ => env.connection.interruptible(baton_host::sleep(POLL_PERIOD)).await.or_sql()?,
        }
    }
}

async fn rename(env: &Env, name: &str, to: &str) -> Result<()> {
    let find = || {
        let found = owned(env, name)?;
        require_creator(env, "rename database")?;
        require_free_name(env, to)?;
        if found.oid == env.access.database() {
            return Err(SqlError::raised(
                SqlState::FEATURE_NOT_SUPPORTED,
                "current database cannot be renamed",
            ));
        }
        Ok(found)
    };
    let database = locked(env, TableLock::AccessExclusive, find).await?;
    take_name(env, to).await?;
    require_unused(env, "database", &database, Users::BetweenNodes).await?;
    save(env, Database { name: to.to_owned(), ..database }).await
}

async fn drop(env: &Env, name: &str, if_exists: bool, force: bool) -> Result<()> {
    let find = || match owned(env, name)? {
        found if found.is_template => {
            Err(sql_error!(WRONG_OBJECT_TYPE, "cannot drop a template database"))
        }
        found if found.oid == env.access.database() => {
            Err(sql_error!(OBJECT_IN_USE, "cannot drop the currently open database"))
        }
        found => Ok(found),
    };
    let database = match locked(env, TableLock::AccessExclusive, find).await {
        Err(error) if error.state == SqlState::INVALID_CATALOG_NAME => {
            return skip_or_fail(env, if_exists, error);
        }
        found => found?,
    };
    if force {
        for session in other_sessions(env, &database).await?.iter().filter(|it| !it.is_moving()) {
            env.interrupt(session.pid, true).await?;
        }
    }
    let users = if force { Users::OnANode } else { Users::Resumable };
    require_unused(env, "database", &database, users).await?;
    env.access.lock_directory().await?;
    env.access.empty_database(database.oid).await?;
    let remove = |directory: &mut Directory| {
        directory.databases.retain(|other| other.oid != database.oid);
        directory.settings.retain(|scope, _| scope.database != Some(database.oid));
        Ok(())
    };
    env.access.change_directory(remove).await
}

//! Installs, alters and drops extensions. Each is an entry in the directory, and a routine for each
//! of its functions. Whoever changes one has seized that entry.

use baton_catalog::{
    Database, Extension, Header, Hints, Language, ObjectClass, Parallel, Parameter, ParameterMode,
    Privileges, Routine, SUPERUSER,
};
use baton_syntax::code::{ExtensionChange, ExtensionCommand};
use baton_transactions::Sight;
use baton_values::{self as values, Oid, Result, SqlError, sql_error};

use super::drop::Dropping;
use super::{Env, creation_schema, require_owner, resolve, routine, skip_or_fail};

pub(super) async fn run(env: &Env, command: &ExtensionCommand) -> Result<()> {
    match command {
        ExtensionCommand::Create { name, if_not_exists, schema, version } => {
            create(env, name, *if_not_exists, schema.as_deref(), version.as_deref()).await
        }
        ExtensionCommand::Alter(name, change) => alter(env, name, change).await,
        ExtensionCommand::Drop { names, if_exists, cascade } => {
            for name in names {
                env.pace().await?;
                match resolve::seized(env, || Ok(owned(env, name)?.map(|it| it.oid))).await? {
                    Some(oid) => {
                        remove(env, oid, &Dropping::new(format!("extension {name}"), *cascade))
                            .await?
                    }
                    None => skip_or_fail(env, *if_exists, missing(name))?,
                }
            }
            Ok(())
        }
    }
}

fn missing(name: &str) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist")
}

fn available(name: &str, version: Option<&str>) -> Result<&'static values::Extension> {
    let Some(found) = values::Extension::named(name) else {
        let names = Vec::from_iter(values::EXTENSIONS.iter().map(|it| it.name)).join(", ");
        // PostgreSQL may lack it too, so a migration that can do without it catches this.
        let message = format!("the extension \"{name}\" is not supported");
        let error = SqlError::raised(values::SqlState::FEATURE_NOT_SUPPORTED, message);
        return Err(error.with_hint(format!("These are available: {names}.")));
    };
    match version.filter(|it| *it != found.version) {
        Some(other) => Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "extension \"{name}\" has no version \"{other}\""
        )
        .with_hint(format!("Its only version is {}.", found.version))),
        None => Ok(found),
    }
}

fn owned(env: &Env, name: &str) -> Result<Option<Extension>> {
    if name == values::Extension::PLPGSQL {
        return Err(SqlError::unsupported("changing or dropping the extension \"plpgsql\""));
    }
    let found = env.access.directory().extensions.iter().find(|it| it.name == name).cloned();
    found.map(|it| require_owner(env, it.owner, "extension", name).map(|()| it)).transpose()
}

async fn create(
    env: &Env,
    name: &str,
    if_not_exists: bool,
    schema: Option<&str>,
    version: Option<&str>,
) -> Result<()> {
    let access = &env.access;
    let exists = || access.directory().all_extensions().any(|it| it.name == name);
    let taken = || {
        skip_or_fail(
            env,
            if_not_exists,
            sql_error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists"),
        )
    };
    // Applications say IF NOT EXISTS at every start, and that should wait for nobody.
    if exists() {
        return taken();
    }
    let source = available(name, version)?;
    if !crate::system::is_trusted(source) {
        env.require_superuser(&format!("create extension \"{name}\""))?;
    }
    // It has no script to run, and its functions belong to the first superuser.
    let directory = access.directory();
    let may_create =
        |it: &Database| directory.allows(access.role(), Privileges::CREATE, it.owner, &it.acl);
    if !directory.own_database().is_some_and(may_create) {
        let error =
            sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied to create extension \"{name}\"");
        return Err(error.with_hint("It takes the CREATE privilege on the current database."));
    }
    let schema = creation_schema(env, schema).await?;
    access.lock_directory().await?;
    if exists() {
        return taken();
    }
    if baton_catalog::Schema::is_temporary(schema) {
        return Err(baton_values::SqlError::unsupported("an extension in a temporary schema"));
    }
    let header = Header::new(access.new_oid().await?, schema, name, access.role());
    for (function, names) in source.functions() {
        let parameter = |(at, &ty): (usize, &values::Type)| Parameter {
            name: names.get(at).map(|name| (*name).to_owned()),
            mode: ParameterMode::In,
            ty: ty.into(),
            default: None,
        };
        let member = Routine {
            header: access
                .new_header(schema, function.name, SUPERUSER, ObjectClass::Routines)
                .await?,
            revision: 0,
            is_procedure: false,
            parameters: function.params.iter().enumerate().map(parameter).collect(),
            result: function.result.into(),
            returns_set: false,
            language: Language::C,
            standard_body: None,
            body: function.name.to_owned(),
            volatility: function.volatility,
            strict: function.strict,
            security_definer: false,
            settings: Vec::new(),
            hints: Hints { leakproof: false, parallel: Parallel::Safe, cost: 1.0, rows: 0.0 },
            extension: Some(header.oid),
        };
        routine::require_free_signature(env, &member).await?;
        access.save_routine(None, member).await?;
    }
    let extension =
        Extension { header: Header { comment: Some(source.comment.to_owned()), ..header } };
    store(env, extension.oid, Some(extension)).await
}

pub(super) async fn store(env: &Env, oid: Oid, new: Option<Extension>) -> Result<()> {
    env.access
        .change_directory(|directory| {
            directory.extensions.retain(|it| it.oid != oid);
            directory.extensions.extend(new);
            env.access.note_change_in(directory, oid);
            Ok(())
        })
        .await
}

async fn members(env: &Env, extension: Oid) -> Result<Vec<Oid>> {
    let routines = env.access.list(Sight::Latest).await?.routines;
    Ok(routines.iter().filter(|it| it.extension == Some(extension)).map(|it| it.oid).collect())
}

async fn alter(env: &Env, name: &str, change: &ExtensionChange) -> Result<()> {
    let old = env.access.directory().all_extensions().find(|it| it.name == name);
    let old = old.ok_or_else(|| missing(name))?;
    require_owner(env, old.owner, "extension", name)?;
    let seize = async || {
        resolve::seized(env, || Ok(owned(env, name)?.map(|it| it.oid))).await?;
        owned(env, name)?.ok_or_else(|| missing(name))
    };
    let header = match change {
        ExtensionChange::Update(version) => {
            let version = available(name, version.as_deref())?.version;
            let message =
                format!("version \"{version}\" of extension \"{name}\" is already installed");
            env.notice(sql_error!(SUCCESSFUL_COMPLETION, "{message}"));
            return Ok(());
        }
        // Dumps repeat the comment that an extension comes with.
        ExtensionChange::Comment(text) if *text == old.comment => return Ok(()),
        ExtensionChange::Comment(text) => Header { comment: text.clone(), ..seize().await?.header },
        ExtensionChange::SetSchema(schema) => {
            let (old, schema) = (seize().await?, creation_schema(env, Some(schema)).await?);
            for member in members(env, old.oid).await? {
                if let Some(member) =
                    routine::held(env, member).await?.filter(|it| it.schema != schema)
                {
                    let moved = Routine {
                        header: Header { schema, ..member.header.clone() },
                        ..member.clone()
                    };
                    routine::require_free_signature(env, &moved).await?;
                    env.access.save_routine(Some(&member), moved).await?;
                }
            }
            Header { schema, ..old.header }
        }
    };
    store(env, header.oid, Some(Extension { header })).await
}

/// Drops one that the caller has seized, with all that depends on its functions.
pub(super) async fn remove(env: &Env, oid: Oid, dropping: &Dropping) -> Result<()> {
    for member in members(env, oid).await? {
        Box::pin(dropping.routine(env, member)).await?;
    }
    store(env, oid, None).await
}

/// Fails if the routine may be dropped only together with its extension.
pub(super) fn require_no_member(env: &Env, routine: &Routine) -> Result<()> {
    let directory = env.access.directory();
    let Some(extension) = routine.extension.and_then(|oid| directory.extension(oid)) else {
        return Ok(());
    };
    let (routine, name) = (routine::described(env, routine), &extension.name);
    Err(sql_error!(
        DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot drop {routine} because extension {name} requires it"
    )
    .with_hint(format!("You can drop extension {name} instead.")))
}

//! Creates, alters and drops event triggers, which are part of the directory.

use baton_catalog::{DdlEvent, Directory, Enabled, EventTrigger};
use baton_syntax::code::{EventTriggerChange, EventTriggerCommand};
use baton_values::{Oid, Result, SqlError, Type, sql_error};

use super::fires_triggers;
use crate::ddl::drop::Dropping;
use crate::ddl::{Env, require_owner, role, skip_or_fail, trigger};

/// What PostgreSQL can create, alter and drop. A trigger may name commands that Baton lacks.
const NOUNS: &str = "ACCESS METHOD,AGGREGATE,CAST,COLLATION,CONVERSION,DOMAIN,EXTENSION,\
    FOREIGN DATA WRAPPER,FOREIGN TABLE,FUNCTION,INDEX,LANGUAGE,MATERIALIZED VIEW,OPERATOR,\
    OPERATOR CLASS,OPERATOR FAMILY,POLICY,PROCEDURE,PUBLICATION,ROUTINE,RULE,SCHEMA,SEQUENCE,SERVER,\
    STATISTICS,SUBSCRIPTION,TABLE,TEXT SEARCH CONFIGURATION,TEXT SEARCH DICTIONARY,\
    TEXT SEARCH PARSER,TEXT SEARCH TEMPLATE,TRANSFORM,TRIGGER,TYPE,USER MAPPING,VIEW";
const OTHER_TAGS: &str = "ALTER DEFAULT PRIVILEGES,ALTER LARGE OBJECT,COMMENT,CREATE TABLE AS,\
    DROP OWNED,GRANT,IMPORT FOREIGN SCHEMA,REFRESH MATERIALIZED VIEW,REVOKE,SECURITY LABEL,SELECT INTO";

pub async fn run(env: &Env, command: &EventTriggerCommand) -> Result<()> {
    match command {
        EventTriggerCommand::Create { name, event, tags, function } => {
            env.require_superuser(&format!("create event trigger \"{name}\""))?;
            tags.iter().try_for_each(|tag| check_tag(*event, tag))?;
            let new = EventTrigger {
                oid: env.access.new_oid().await?,
                name: name.clone(),
                owner: env.access.role(),
                event: *event,
                tags: tags.clone(),
                function: trigger::function(env, function, Type::EventTrigger).await?,
                enabled: Enabled::OnOrigin,
                comment: None,
            };
            env.access.pin(new.owner).await?;
            env.access.change_directory(|directory| add(directory, new)).await
        }
        EventTriggerCommand::Alter(name, change) => alter(env, name, change).await,
        EventTriggerCommand::Drop { names, if_exists } => {
            for name in names {
                let remove = |it: &mut Directory| {
                    Ok(owned(env, it, name)?.map(|at| it.event_triggers.remove(at)))
                };
                // Only an owner may take the directory's lock.
                if owned(env, &env.access.directory(), name)?.is_none()
                    || env.access.change_directory(remove).await?.is_none()
                {
                    skip_or_fail(env, *if_exists, missing(name))?;
                }
            }
            Ok(())
        }
    }
}

fn check_tag(event: DdlEvent, tag: &str) -> Result<()> {
    let is_among = |list: &str, word: &str| list.split(',').any(|it| it == word);
    let is_known = is_among(OTHER_TAGS, tag)
        || matches!(tag.split_once(' '), Some(("CREATE" | "ALTER" | "DROP", noun)) if is_among(NOUNS, noun));
    let may_rewrite = matches!(tag, "ALTER TABLE" | "ALTER TYPE" | "ALTER MATERIALIZED VIEW");
    if !fires_triggers(tag) || event == DdlEvent::Rewrite && !may_rewrite {
        return Err(SqlError::unsupported(format_args!("an event trigger for {tag}")));
    }
    is_known.then_some(()).ok_or_else(|| {
        sql_error!(
            SYNTAX_ERROR,
            "filter value \"{tag}\" not recognized for filter variable \"tag\""
        )
    })
}

fn missing(name: &str) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "event trigger \"{name}\" does not exist")
}

/// The position of a trigger, which the session's role must own.
fn owned(env: &Env, directory: &Directory, name: &str) -> Result<Option<usize>> {
    let found = directory.event_triggers.iter().enumerate().find(|(_, it)| it.name == name);
    found
        .map(|(at, it)| require_owner(env, it.owner, "event trigger", name).map(|()| at))
        .transpose()
}

fn add(Directory { event_triggers, .. }: &mut Directory, new: EventTrigger) -> Result<()> {
    let Err(at) = event_triggers.binary_search_by(|other| other.name.cmp(&new.name)) else {
        return Err(sql_error!(DUPLICATE_OBJECT, "event trigger \"{}\" already exists", new.name));
    };
    event_triggers.insert(at, new);
    Ok(())
}

async fn alter(env: &Env, name: &str, change: &EventTriggerChange) -> Result<()> {
    let find = |directory: &Directory| owned(env, directory, name)?.ok_or_else(|| missing(name));
    find(&env.access.directory())?;
    let apply = |directory: &mut Directory| {
        let at = find(directory)?;
        let mut trigger = directory.event_triggers.remove(at);
        match change {
            EventTriggerChange::Switch(enabled) => trigger.enabled = *enabled,
            EventTriggerChange::Rename(name) => trigger.name.clone_from(name),
            EventTriggerChange::Comment(text) => trigger.comment.clone_from(text),
            EventTriggerChange::SetOwner(owner) => {
                trigger.owner = role::resolve(env, owner)?;
                if !directory.is_superuser(trigger.owner) {
                    let message = "the owner of an event trigger must be a superuser";
                    return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"));
                }
            }
        }
        add(directory, trigger)
    };
    env.access.change_directory(apply).await
}

/// Drops the triggers that run a function which the caller has seized.
pub(in crate::ddl) async fn drop_users(
    env: &Env,
    function: Oid,
    dropping: &Dropping,
) -> Result<()> {
    let remove = |directory: &mut Directory| {
        Ok(directory.event_triggers.extract_if(.., |it| it.function == function).count())
    };
    for user in env.access.directory().event_triggers.iter().filter(|it| it.function == function) {
        dropping.allow(env, format!("event trigger {}", user.name))?;
        env.access.change_directory(remove).await?;
    }
    Ok(())
}

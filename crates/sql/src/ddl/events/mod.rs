//! Fires event triggers.
//!
//! All but those for a rewrite run before their statement starts or once it is done, so they may run
//! any DDL themselves. What they are told comes from comparing the definitions that it has changed.

pub(super) mod define;
mod objects;
mod report;

use baton_catalog::DdlEvent;
use baton_syntax::Ddl;
use baton_syntax::code::Code;
use baton_values::{Oid, Result, Value};

use super::{Env, tag};

/// Those about roles and databases belong to no one database, and a superuser must always be able to
/// drop a trigger that fails.
fn fires_triggers(tag: &str) -> bool {
    let exempt =
        ["ROLE", "DATABASE", "TABLESPACE", "EVENT TRIGGER", "TRUNCATE", "REINDEX", "REASSIGN"];
    !exempt.iter().any(|word| tag.contains(word))
}

/// Runs a statement between its triggers.
pub(crate) async fn around(
    env: &Env,
    ddl: &Ddl,
    statement: impl Future<Output = Result<String>>,
) -> Result<String> {
    let tag = tag(ddl);
    env.require_writable(&tag)?;
    env.access.refresh().await?;
    let before = env.access.directory();
    if before.event_triggers.is_empty()
        || !fires_triggers(&tag)
        || matches!(ddl, Ddl::Code(Code::EventTrigger(_)))
    {
        return statement.await;
    }
    fire(env, DdlEvent::Start, &tag, Vec::new()).await?;
    let before = env.access.directory();
    let (completion, changes) = env.access.watching(statement).await;
    let completion = completion?;
    let (old, new) = Box::pin(objects::of(env, &changes, &before)).await?;
    let (dropped, mut commands) =
        (report::dropped(ddl, &old, &new), report::commands(env, ddl, &old, &new));
    if !dropped.is_empty() {
        fire(env, DdlEvent::Drop, &tag, dropped).await?;
    }
    // PostgreSQL makes an extension's functions by statements of their own.
    if tag == "CREATE EXTENSION" {
        for member in commands.drain(..commands.len().saturating_sub(1)) {
            fire(env, DdlEvent::Start, "CREATE FUNCTION", Vec::new()).await?;
            fire(env, DdlEvent::End, "CREATE FUNCTION", vec![member]).await?;
        }
    }
    fire(env, DdlEvent::End, &tag, commands).await.map(|()| completion)
}

/// For an `ALTER TABLE` that is about to give every row new values.
pub(super) async fn before_rewrite(
    env: &Env,
    table: Oid,
    fills: bool,
    converts: bool,
) -> Result<()> {
    let reason = 2 * i32::from(fills) + 4 * i32::from(converts);
    fire(env, DdlEvent::Rewrite, "ALTER TABLE", vec![vec![table.into(), reason.into()]]).await
}

async fn fire(env: &Env, event: DdlEvent, tag: &str, report: Vec<Vec<Value>>) -> Result<()> {
    let outer = env.frames.event.replace(Some((event, report)));
    let _restore = scopeguard::guard(outer, |outer| drop(env.frames.event.replace(outer)));
    let (directory, is_replica) = (env.access.directory(), env.access.is_replica());
    for trigger in directory.event_triggers.iter().filter(|it| it.fires_on(event, tag, is_replica))
    {
        // It may have been dropped since, together with its function.
        let Some(routine) = env.access.find_routine(trigger.function).await? else { continue };
        env.forget_listings();
        Box::pin(env.run_event_trigger(&routine, event, tag)).await?;
    }
    Ok(())
}

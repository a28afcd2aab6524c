//! A session's temporary schema: making it, what a commit does to it, and emptying it.

use std::ops::Bound::Unbounded;

use baton_catalog::{OrSqlError, Privileges, Relation, Schema, Table, Temporary};
use baton_syntax::OnCommit;
use baton_transactions::{Direction, Sight, TableLock, Wait};
use baton_values::{Oid, Result, SqlError, SqlState, sql_error};

use super::Env;
use super::drop::Dropping;

fn own(env: &Env) -> Option<Temporary> {
    env.access.directory().temporary.clone()
}

/// Call this before an object is created in it.
pub(super) async fn open(env: &Env) -> Result<()> {
    if !env.local.handle.is_listed() {
        return Err(SqlError::unsupported("a temporary object in an errand"));
    } else if env.access.is_maintaining() {
        let message = "cannot create temporary table within security-restricted operation";
        return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"));
    }
    env.access.require_on_database(Privileges::TEMPORARY)?;
    let session = env.local.handle.activity.lock().origin;
    env.access.see_temporary_of(Some(session));
    env.access.refresh().await?;
    if own(env).is_some() {
        return Ok(());
    }
    env.access.create_temporary(env.temporaries.is_resumable.get()).await
}

pub(super) fn require_permanent_move(from: Oid, to: Oid) -> Result<()> {
    if Schema::is_temporary(from) || Schema::is_temporary(to) {
        let message = "cannot move objects into or out of temporary schemas";
        return Err(SqlError::raised(SqlState::FEATURE_NOT_SUPPORTED, message));
    }
    Ok(())
}

pub(super) fn require_like_parent(child: &Table, parent: &Table) -> Result<()> {
    if child.is_temporary() != parent.is_temporary() {
        let kind = if child.is_temporary() { "temporary" } else { "permanent" };
        let message = format!("constraints on {kind} tables may reference only {kind} tables");
        return Err(sql_error!(INVALID_TABLE_DEFINITION, "{message}"));
    }
    Ok(())
}

pub(super) async fn set_on_commit(env: &Env, table: &Table, action: OnCommit) -> Result<()> {
    let Some(mut own) = own(env).filter(|_| table.is_temporary()) else {
        return Err(sql_error!(
            INVALID_TABLE_DEFINITION,
            "ON COMMIT can only be used on temporary tables"
        ));
    };
    match action {
        OnCommit::PreserveRows => return Ok(()),
        OnCommit::DeleteRows => own.emptied_at_commit.push(table.oid),
        OnCommit::Drop => own.dropped_at_commit.push(table.oid),
    }
    env.access.set_temporary(Some(&own)).await
}

/// Drops all that is in it, and whatever depends on that.
pub(crate) async fn discard(env: &Env) -> Result<()> {
    let _need = env.connection.declare_need(baton_transactions::Need::Vital);
    match own(env) {
        Some(own) => Box::pin(Dropping::silently().contents(env, own.schema)).await,
        None => Ok(()),
    }
}

/// Carries out `ON COMMIT`. A schema with nothing left in it goes too, so that its session can share
/// plans and send errands again.
pub(crate) async fn prepare_commit(env: &Env) -> Result<()> {
    env.access.refresh().await?;
    let mut kept = None;
    if let Some(own) = own(env) {
        let mut emptied_at_commit = Vec::new();
        for &oid in &own.dropped_at_commit {
            let _need = env.connection.declare_need(baton_transactions::Need::Vital);
            Dropping::silently().remove(env, oid).await?;
        }
        for &oid in &own.emptied_at_commit {
            let found = env.access.by_oid(oid, TableLock::RowExclusive, Wait::Block).await?;
            if let Some(Relation::Table(table)) = found {
                empty(env, &table, &own.emptied_at_commit).await?;
                emptied_at_commit.push(oid);
            }
        }
        let is_used = !env.access.has_changes() || env.access.has_objects_in(own.schema).await?;
        kept = is_used.then(|| Temporary {
            dropped_at_commit: Vec::new(),
            emptied_at_commit,
            ..own.clone()
        });
        if kept.as_ref() != Some(&own) {
            env.access.set_temporary(kept.as_ref()).await?;
        }
    }
    env.temporaries.prepare(kept.is_some());
    Ok(())
}

/// No trigger fires. The table keeps its trees, and so its plans.
async fn empty(env: &Env, table: &Table, emptied: &[Oid]) -> Result<()> {
    if !table.referenced_by.iter().all(|child| emptied.contains(child)) {
        let message = "unsupported ON COMMIT and foreign key combination";
        return Err(SqlError::raised(SqlState::FEATURE_NOT_SUPPORTED, message));
    }
    let statement = env.statement();
    statement.transaction().note_private(table.trees());
    for tree in table.trees() {
        let mut rows =
            statement.scan(tree, Unbounded, Unbounded, Direction::Forward, Sight::Latest);
        while let Some(row) = rows.next().await.or_sql()? {
            statement.delete(tree, row.key).await.or_sql()?;
        }
    }
    Ok(())
}

/// Call it for a new relation or index. Temporary OIDs come round, so a dropped one may have had this.
pub(super) fn forget_past(env: &Env, oid: baton_values::Oid) {
    env.session.drawn.borrow_mut().renew(oid);
    env.local.engine.usage.forget_relation(env.access.database(), oid);
}

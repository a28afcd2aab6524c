//! `VACUUM FULL`: rewrites tables, so that no later backup holds what was erased from them.

use baton_catalog::{OrSqlError, Relation, Table, to_sql_error};
use baton_syntax::Name;
use baton_transactions::{Purge, TableLock, Wait};
use baton_values::{Result, sql_error};

use super::{Draft, Env, no_relation, relations_where};

/// With no names, it takes every table. As in PostgreSQL, each has a transaction of its own.
pub(crate) async fn vacuum_full(env: &Env, names: &[Name]) -> Result<()> {
    env.access.refresh().await?;
    let mut oids = Vec::new();
    for name in names {
        env.pace().await?;
        // A system table stores nothing.
        let schemas = env.access.schemas_for(name.qualifier())?;
        let mut system = env.access.catalog().virtual_tables().iter();
        let relation = env.access.peek(name.qualifier(), &name.name).await?;
        if relation.is_some()
            || !system.any(|it| it.name == name.name && schemas.contains(&it.schema))
        {
            if let Some(Relation::Table(table)) = &relation {
                oids.extend(table.partitions());
            }
            oids.push(relation.ok_or_else(|| no_relation(name))?.oid);
        }
    }
    if names.is_empty() {
        oids = relations_where(env, |relation| matches!(relation, Relation::Table(_))).await?;
    }
    let mut has_rewritten = false;
    for oid in oids {
        env.pace().await?;
        super::commit_and_begin(env).await?;
        // Even waiting for the lock holds up the table's users, so the right to it comes first.
        if own_table(env, env.access.peek_at(oid).await?).is_some()
            && let Some(table) = own_table(
                env,
                env.access.by_oid(oid, TableLock::AccessExclusive, Wait::Block).await?,
            )
        {
            Draft::of(env, &table).rewrite(&table, None).await?;
            has_rewritten = true;
        }
    }
    super::commit_and_begin(env).await?;
    if names.is_empty() && env.access.directory().is_superuser(env.access.role()) {
        env.connection.purge(Purge::Everything).await.or_sql()?;
    } else if has_rewritten {
        env.connection.purge(Purge::DroppedTrees).await.or_sql()?;
    } else {
        return Ok(());
    }
    // A backup copies the logs too. A member that dies before its checkpoint leaves one behind.
    env.checkpoint().await?;
    let life = &env.service.life;
    let dead = life.view().unretired.clone();
    let retired = life.wait_for_view(|view| dead.iter().all(|&life| view.has_retired(life)));
    let retired = env.connection.interruptible(retired).await.or_sql()?;
    retired.map(drop).map_err(|evicted| to_sql_error(evicted.into()))
}

/// Warns of a relation that is to be passed over.
fn own_table(env: &Env, relation: Option<Relation>) -> Option<std::sync::Arc<Table>> {
    let relation = relation?;
    let reason = match &relation {
        _ if !env.access.directory().acts_as(env.access.role(), relation.owner) => {
            "only table or database owner can vacuum it"
        }
        Relation::Table(table) => return Some(table.clone()),
        _ => "cannot vacuum non-tables or special system tables",
    };
    env.notice(sql_error!(WARNING, "skipping \"{}\" --- {reason}", relation.name));
    None
}

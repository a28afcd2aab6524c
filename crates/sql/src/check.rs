//! The part of `baton check` that compares indexes with their tables.

use std::sync::Arc;

use baton_catalog::{Index, IndexState, Relation, Rows};
use baton_query::TableExpressions;
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, SqlState};

use crate::ddl::upgrade::generated;
use crate::environment::Environment;
use crate::{Engine, Session};

/// The database's tables, views and sequences, as last committed.
pub async fn relations(engine: &Arc<Engine>) -> Result<Arc<[Relation]>> {
    let env = Session::internal(engine).await?;
    env.begin();
    env.start_statement().await?;
    let relations = env.access.all_relations(Sight::Latest).await;
    env.end();
    relations
}

/// Describes each table whose keys or indexes disagree with its rows. Writers go on meanwhile.
pub async fn check_indexes(engine: &Arc<Engine>) -> Result<Vec<String>> {
    let env = Session::internal(engine).await?;
    let mut problems = Vec::new();
    for relation in relations(engine).await?.iter() {
        let mut attempts = 0;
        problems.extend(loop {
            env.begin();
            let checked = check_table(&env, relation.oid).await;
            env.end();
            attempts += 1;
            match checked {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE && attempts < 3 => {}
                Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                    break vec![format!("table {}: {}", relation.name, error.message)];
                }
                other => break other?,
            }
        });
    }
    Ok(problems)
}

async fn check_table(env: &Environment, oid: Oid) -> Result<Vec<String>> {
    env.start_statement().await?;
    match env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await? {
        Some(Relation::Table(table)) => {
            let expressions = TableExpressions::bind(env, &table).await?;
            let mut problems = Rows::new(&table, &env.statement()).verify(&expressions).await?;
            let set_aside = table.indexes.iter().filter(|index| index.state == IndexState::Doubted);
            problems.extend(set_aside.map(|Index { name, .. }| {
                format!("unique index {name} was set aside by an upgrade, and needs REINDEX")
            }));
            problems.extend(generated::describe_stale(env, &table).await?);
            Ok(problems)
        }
        _ => Ok(Vec::new()),
    }
}

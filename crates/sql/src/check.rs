//! The part of `baton check` that compares indexes with their tables.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{FIRST_DATABASE, Index, IndexState, OrSqlError, Relation, Rows, Table, Tally};
use baton_model::Timestamp;
use baton_query::TableExpressions;
use baton_transactions::{KeySpan, Sight, TableLock, Timeouts, Wait};
use baton_values::ErrorCause::{Refusal, Statement, Unsupported};
use baton_values::{Oid, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::ddl::upgrade::{functions, generated, leftovers, modifiers};
use crate::environment::Environment;
use crate::{Engine, Session};

/// How long a piece waits for a lock that its expressions need. It may be queued behind a change
/// that waits for the leader's lock, in a cycle that the search for deadlocks can't see.
const PIECE_LOCK_WAIT: Duration = Duration::from_secs(2);
const ATTEMPTS: usize = 3;

/// A range of one of a table's trees, which any node can read while the check's leader holds the
/// table's lock and the snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub struct TablePiece {
    /// The leader's definition, since a concurrent build or drop of an index may change it meanwhile.
    table: Arc<[u8]>,
    database: Oid,
    index: Option<usize>,
    keys: KeySpan,
    snapshot: Timestamp,
}

impl TablePiece {
    pub async fn tally(self, engine: &Arc<Engine>) -> Result<Tally> {
        let Relation::Table(table) = Relation::from_bytes(&self.table)? else {
            unreachable!("a piece is of a table")
        };
        let env = Session::internal(engine, self.database).await?;
        env.begin();
        let tally = async {
            env.start_statement().await?;
            env.adopt_defaults_of(table.owner)?;
            let timeouts = Timeouts { lock: Some(PIECE_LOCK_WAIT), ..Timeouts::default() };
            env.connection.set_timeouts(timeouts);
            let expressions = TableExpressions::bind(&*env, &table).await?;
            let statement = env.transaction().statement_as_of(self.snapshot).await.or_sql()?;
            Rows::new(&table, &statement).tally(self.index, self.keys, &expressions).await
        };
        let tally = tally.await;
        env.end();
        tally
    }
}

/// The first database's tables, views and sequences, as last committed.
pub async fn relations(engine: &Arc<Engine>) -> Result<Vec<Relation>> {
    let env = Session::internal(engine, FIRST_DATABASE).await?;
    env.begin();
    env.start_statement().await?;
    let relations = env.access.readable_relations().await;
    env.end();
    Ok(relations?.0)
}

async fn relations_in(env: &Environment) -> Result<Arc<baton_catalog::Relations>> {
    env.begin();
    env.start_statement().await?;
    let relations = env.access.all_relations(Sight::Latest).await;
    env.end();
    relations
}

/// Describes each table whose keys or indexes disagree with its rows. Writers go on meanwhile.
pub async fn check_indexes(engine: &Arc<Engine>) -> Result<Vec<String>> {
    let tally = async |_: &str, pieces: Vec<TablePiece>| {
        let mut sum = Tally::default();
        for piece in pieces {
            sum.add(&piece.tally(engine).await?);
        }
        Ok(sum)
    };
    check_indexes_by(engine, tally).await
}

/// The same, where `tally` is given the name and the pieces of each large table, and adds them up.
pub async fn check_indexes_by(
    engine: &Arc<Engine>,
    tally: impl AsyncFn(&str, Vec<TablePiece>) -> Result<Tally>,
) -> Result<Vec<String>> {
    engine.await_upgrade().await;
    engine.await_code_checks().await;
    let mut problems = Vec::new();
    for database in &engine.admit().await?.1.databases {
        let place = if database.oid == FIRST_DATABASE {
            String::new()
        } else {
            format!("database {}: ", database.name)
        };
        let found =
            check_database(&*Session::internal(engine, database.oid).await?, &tally).await?;
        problems.extend(found.iter().map(|problem| format!("{place}{problem}")));
    }
    Ok(problems)
}

async fn check_database(
    env: &Environment,
    tally: &impl AsyncFn(&str, Vec<TablePiece>) -> Result<Tally>,
) -> Result<Vec<String>> {
    const PASSING: [SqlState; 2] = [SqlState::SERIALIZATION_FAILURE, SqlState::LOCK_NOT_AVAILABLE];
    let mut problems = Vec::new();
    let (relations, owners) = (relations_in(env).await?, sessions_by_schema(env).await?);
    for relation in relations.iter() {
        let mut attempts = 0;
        problems.extend(loop {
            env.begin();
            let checked = match owners.get(&relation.schema) {
                Some(&session) => check_temporary(env, relation.oid, session, tally).await,
                None if relation.is_temporary() => Ok(Vec::new()),
                None => check_table(env, relation.oid, tally).await,
            };
            env.end();
            attempts += 1;
            match checked {
                Err(error) if PASSING.contains(&error.state) && attempts < ATTEMPTS => {}
                Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                    break vec![format!("table {}: {}", relation.name, error.message)];
                }
                // One role's failing function must not keep the other tables from being checked.
                Err(error) if matches!(error.cause(), Statement | Unsupported | Refusal) => {
                    let (table, cause) = (&relation.name, &error.message);
                    break vec![format!("table {table} can't be checked: {cause}")];
                }
                other => break other?,
            }
        });
    }
    Ok(problems)
}

async fn sessions_by_schema(env: &Environment) -> Result<BTreeMap<Oid, u64>> {
    env.begin();
    let schemas = env.access.all_temporary().await;
    env.end();
    Ok(schemas?.iter().map(|it| (it.schema, it.session)).collect())
}

/// It sees and locks as the table's own session does, which so never waits. That session may therefore
/// redefine or drop the table meanwhile, and what was found in its old trees then means nothing.
async fn check_temporary(
    env: &Environment,
    oid: Oid,
    session: u64,
    tally: &impl AsyncFn(&str, Vec<TablePiece>) -> Result<Tally>,
) -> Result<Vec<String>> {
    let definition = async || env.access.peek_at(oid).await.map(|it| it.map(|it| it.to_bytes()));
    for _ in 0..ATTEMPTS {
        let before = definition().await?;
        env.access.see_temporary_of(Some(session));
        let found = check_table(env, oid, tally).await;
        env.access.see_temporary_of(None);
        env.end();
        env.begin();
        if definition().await? == before {
            return found;
        }
    }
    // It keeps being made anew, and counts as a table that is younger than the check.
    Ok(Vec::new())
}

async fn compare_trees(
    env: &Environment,
    table: &Arc<Table>,
    tally: &impl AsyncFn(&str, Vec<TablePiece>) -> Result<Tally>,
) -> Result<Vec<String>> {
    let statement = env.statement();
    let (snapshot, mut pieces) = (statement.snapshot().await.or_sql()?, Vec::new());
    let stored: Arc<[u8]> = Relation::Table(table.clone()).to_bytes().into();
    for (index, tree) in Tally::trees(table) {
        let piece = |keys| TablePiece {
            table: stored.clone(),
            database: env.access.database(),
            index,
            keys,
            snapshot,
        };
        pieces.extend(env.transaction().divide(tree).await.or_sql()?.into_iter().map(piece));
    }
    // No other session could see the temporary types and functions that an index may need.
    if pieces.len() == Tally::trees(table).count() || table.is_temporary() {
        return Rows::new(table, &statement)
            .verify(&TableExpressions::bind(env, table).await?)
            .await;
    }
    // Invariant: `statement` keeps the snapshot's versions from being pruned until all pieces are in.
    let problems = tally(&table.name, pieces).await?.problems(table);
    env.connection.check().or_sql().map(|()| problems)
}

async fn check_table(
    env: &Environment,
    oid: Oid,
    tally: &impl AsyncFn(&str, Vec<TablePiece>) -> Result<Tally>,
) -> Result<Vec<String>> {
    env.start_statement().await?;
    env.access.lock_database(env.access.database(), TableLock::AccessShare).await?;
    if env.access.directory().own_database().is_none() {
        return Ok(Vec::new());
    }
    match env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await? {
        Some(Relation::Table(table)) => {
            env.adopt_defaults_of(table.owner)?;
            let mut problems = compare_trees(env, &table, tally).await?;
            let set_aside = table.indexes.iter().filter(|index| index.state == IndexState::Doubted);
            problems.extend(set_aside.map(|Index { name, .. }| {
                format!("unique index {name} was set aside by an upgrade, and needs REINDEX")
            }));
            problems.extend(functions::describe_untranslated(env, &table).await?);
            problems.extend(generated::describe_stale(env, &table).await?);
            problems.extend(modifiers::describe_unfitted(env, &table).await?);
            problems.extend(leftovers::describe(env, &table).await?);
            Ok(problems)
        }
        _ => Ok(Vec::new()),
    }
}

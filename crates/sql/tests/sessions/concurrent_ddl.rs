//! Random DDL and DML from several nodes at once, while lives end. Whatever succeeds or fails,
//! the catalog must stay whole, and its constraints must hold. `SEEDS=n` runs more seeds.

mod code;
mod renames;

use std::time::Duration;

use baton_host::{random_u64, sleep};
use futures::future::{join, join_all};

use crate::harness::*;

/// In a statement, `$t` is any table, `$c` any column, `$v` a view, `$i` an index, `$f` a function,
/// `$n` a number.
const STATEMENTS: &[&str] = &[
    "CREATE TABLE $t (a int PRIMARY KEY, b int, c int)",
    "CREATE TABLE $t (a serial UNIQUE, b int REFERENCES $t (a) ON DELETE CASCADE, c int)",
    "CREATE TABLE $t (a int, b int, c int, m mood DEFAULT 'calm')",
    "INSERT INTO $t (a, b, c) VALUES ($n, $n, $n)",
    "INSERT INTO $t (a, c) VALUES ($n, $n), ($n, $n) ON CONFLICT DO NOTHING",
    "INSERT INTO $t (a) SELECT $c FROM $t ON CONFLICT DO NOTHING",
    "INSERT INTO $t (a, b) VALUES ($n, $n)",
    "UPDATE $t SET $c = $n WHERE $c = $n",
    "UPDATE $t SET $c = $n WHERE $c > $n",
    "DELETE FROM $t WHERE $c = $n",
    "SELECT * FROM $t WHERE $c > $n",
    "SELECT * FROM $v",
    "SELECT pg_get_constraintdef(oid), conrelid::regclass FROM pg_constraint",
    "CREATE INDEX $i ON $t ($c) WHERE $c > $n",
    "CREATE UNIQUE INDEX $i ON $t ($c)",
    "CREATE INDEX CONCURRENTLY $i ON $t (($c + 1))",
    "CREATE UNIQUE INDEX CONCURRENTLY $i ON $t ($c) INCLUDE ($c)",
    "DROP INDEX $i CASCADE",
    "DROP INDEX CONCURRENTLY $i",
    "ALTER INDEX $i RENAME TO $i",
    "REINDEX TABLE $t",
    "REINDEX TABLE CONCURRENTLY $t",
    "ALTER TABLE $t ADD PRIMARY KEY ($c)",
    "ALTER TABLE $t ADD CONSTRAINT k$n FOREIGN KEY ($c) REFERENCES $t",
    "ALTER TABLE $t ADD CONSTRAINT k$n FOREIGN KEY ($c) REFERENCES $t ($c) NOT VALID",
    "ALTER TABLE $t ADD CONSTRAINT k$n CHECK ($c <> $n) NOT VALID",
    "ALTER TABLE $t VALIDATE CONSTRAINT k$n",
    "ALTER TABLE $t DROP CONSTRAINT k$n",
    "ALTER TABLE $t DROP $c CASCADE",
    "ALTER TABLE $t ADD $c int DEFAULT $n",
    "ALTER TABLE $t ALTER $c TYPE bigint USING $c + 1",
    "ALTER TABLE $t ALTER $c TYPE bigint",
    "ALTER TABLE $t RENAME $c TO $c",
    "ALTER TABLE $t RENAME TO $t",
    "CREATE OR REPLACE VIEW $v AS SELECT $c FROM $t",
    "CREATE OR REPLACE VIEW $v AS SELECT * FROM $v",
    "DROP VIEW $v",
    "GRANT SELECT ON $t TO public",
    "CREATE TYPE mood AS ENUM ('calm')",
    "ALTER TYPE mood ADD VALUE 'm$n'",
    "DROP TYPE mood CASCADE",
    "TRUNCATE $t CASCADE",
    "DROP TABLE $t CASCADE",
    "BEGIN",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "SAVEPOINT s",
    "COMMIT",
    "COMMIT",
];

fn any<'a>(choices: &[&'a str]) -> &'a str {
    choices[random_u64() as usize % choices.len()]
}

fn random_statement(statements: &[&str]) -> String {
    let mut pieces = any(statements).split('$');
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |text, piece| {
        let choices: &[&str] = match &piece[..1] {
            "t" => &["t1", "t2", "t3"],
            "c" => &["a", "a", "b", "c"],
            "v" => &["v1", "v2"],
            "f" => &["f1", "f2", "abs"],
            "i" => &["i1", "i2", "i3"],
            _ => &["1", "2", "3", "4", "5"],
        };
        text + any(choices) + &piece[1..]
    })
}

/// Returns how many statements succeeded.
async fn client(node: &Node, statements: &[&str]) -> usize {
    let (mut succeeded, mut session) = (0, None);
    for _ in 0..200 {
        if session.is_none() {
            session =
                node.connect_with(&[("user", "baton"), ("deadlock_timeout", "20")]).await.ok();
        }
        let Some(connection) = &mut session else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let sql = random_statement(statements);
        let lines = connection.exchange(pipeline(&[&sql])).await;
        assert!(!lines.iter().any(|line| line.contains("  XX")), "{sql}: {lines:?}");
        succeeded += usize::from(!lines.iter().any(|line| line.starts_with("ERROR")));
        match lines.last().map(String::as_str) {
            Some("<ready failed>") => {
                drop(connection.ask(any(&["ROLLBACK", "ROLLBACK TO s"])).await)
            }
            Some("<closed>") => session = None,
            _ => {}
        }
    }
    succeeded
}

/// The first column of each row.
async fn list(session: &mut Connection, sql: &str) -> Vec<String> {
    let mut lines = session.exchange([query(sql)]).await;
    lines.retain(|line| !line.starts_with('<'));
    assert!(lines.pop().is_some_and(|tag| tag.starts_with("SELECT ")), "{sql}");
    lines
}

async fn check(node: &Node) {
    assert_eq!(node.check_indexes().await, [""; 0]);
    let mut session = node.connect().await;
    let views = "SELECT 'TABLE ' || viewname FROM pg_views WHERE schemaname = 'public'";
    let constraints = "SELECT format('BEGIN; ALTER TABLE %s ADD %s; ROLLBACK', conrelid::regclass, \
        pg_get_constraintdef(oid)) FROM pg_constraint WHERE convalidated AND contype IN ('c', 'f', 'u') AND conrelid <> 0";
    for sql in [list(&mut session, views).await, list(&mut session, constraints).await].concat() {
        session.run(&sql).await;
    }
    code::check(&mut session).await;
    session.run("DROP SCHEMA public CASCADE").await;
    assert_eq!(
        list(&mut session, &format!("SELECT oid FROM ({}) o WHERE oid >= 16384", code::OBJECTS))
            .await,
        [""; 0]
    );
}

#[test]
fn the_catalog_stays_whole() {
    stays_whole(STATEMENTS);
}

fn stays_whole(statements: &'static [&'static str]) {
    for seed in 0..std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        baton_simhost::run(seed, async move {
            let cluster = Cluster::new();
            let nodes = [
                cluster.start_node(1).await,
                cluster.start_node(2).await,
                cluster.start_node(3).await,
            ];
            let evict = async {
                for node in &nodes {
                    sleep(Duration::from_millis(random_u64() % 1000)).await;
                    node.end_life().await;
                }
            };
            let (succeeded, ()) = join(
                join_all(nodes.iter().chain(&nodes).map(|node| client(node, statements))),
                evict,
            )
            .await;
            assert!(succeeded.iter().sum::<usize>() > 100, "{succeeded:?}");
            sleep(Duration::from_secs(5)).await;
            check(&nodes[0]).await;
        });
    }
}

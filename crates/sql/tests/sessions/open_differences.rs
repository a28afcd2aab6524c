//! Differences from PostgreSQL 15 that are still open. Each test is expected to fail.

use baton_sql::Request;

use crate::harness::{Cluster, bytes, parse, with_session};

const OPEN: &str = "it still differs";

/// After `setup`, PostgreSQL gives `answer` to `sql`.
fn check(setup: &'static str, sql: &'static str, answer: &'static str) {
    with_session(async move |session| {
        session.run(setup).await;
        assert_eq!(session.ask(sql).await, answer, "{OPEN}");
    });
}

#[test]
#[should_panic(expected = "it still differs")]
fn the_parameter_of_nextval_is_a_regclass() {
    with_session(async |session| {
        let describe = Request::DescribeStatement(bytes(""));
        let replies =
            session.exchange([parse("", "SELECT nextval($1)"), describe, Request::Sync]).await;
        assert!(replies.concat().contains("2205"), "{OPEN}");
    });
}

#[test]
#[should_panic(expected = "it still differs")]
fn a_generated_column_may_have_a_cast_that_depends_on_the_zone() {
    let sql = "CREATE TABLE t (day date, midnight timestamptz GENERATED ALWAYS AS (day) STORED)";
    check("SELECT", sql, "CREATE TABLE");
}

#[test]
#[should_panic(expected = "it still differs")]
fn a_rollback_to_a_savepoint_takes_no_time_however_much_it_undoes() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut session, mut other) = (nodes[0].connect().await, nodes[1].connect().await);
        session.run("CREATE TABLE t (k int PRIMARY KEY, n int, v text)").await;
        session
            .run("INSERT INTO t SELECT k, 0, repeat('x', 1000) FROM generate_series(1, 30000) k")
            .await;
        session.run("BEGIN; SAVEPOINT s").await;
        session.run("UPDATE t SET n = 1 WHERE k % 2 = 0").await;
        // The undo has to fetch each leaf back.
        other.run("UPDATE t SET n = 2 WHERE k % 2 = 1").await;
        session.run("SET statement_timeout = 1").await;
        assert_eq!(session.ask("ROLLBACK TO s").await, "ROLLBACK", "{OPEN}");
    });
}

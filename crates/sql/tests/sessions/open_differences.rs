//! Differences from PostgreSQL 15 that are still open. Each test is expected to fail.

use baton_sql::Request;

use crate::harness::{bytes, parse, with_session};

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
fn a_guard_spares_a_computed_column_that_has_a_subquery() {
    let setup = "CREATE TABLE t (n int); INSERT INTO t VALUES (0), (2)";
    let sql =
        "SELECT sum(share) FILTER (WHERE n <> 0) FROM (SELECT n, (SELECT 6) / n AS share FROM t) s";
    check(setup, sql, "3, SELECT 1");
}

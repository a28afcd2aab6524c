//! Differences from PostgreSQL 15 that are still open. Each test is expected to fail.

use baton_sql::Request;

use crate::harness::{bind, bytes, execute, parse, with_session};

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
fn a_char_above_127_sorts_after_the_letters() {
    check("SELECT", r#"SELECT '\200'::"char" > 'a'::"char""#, "t, SELECT 1");
}

#[test]
#[should_panic(expected = "it still differs")]
fn a_schema_cannot_be_dropped_under_a_regnamespace_constant() {
    let setup = "CREATE SCHEMA s; CREATE VIEW v AS SELECT 's'::regnamespace";
    check(setup, "DROP SCHEMA s", "ERROR:  2BP01");
}

/// PostgreSQL has the overload, so there the insert succeeds. Refusing the check would do too.
#[test]
#[should_panic(expected = "it still differs")]
fn a_check_with_a_missing_overload_is_refused_at_once() {
    let check_it = "ALTER TABLE t ADD CHECK (timestamptz(day, at) > '2000-01-01')";
    check("CREATE TABLE t (day date, at time)", check_it, "ERROR:  0A000");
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
fn a_subquery_of_a_star_is_named_after_its_column() {
    let sql = "SELECT a FROM (SELECT (SELECT * FROM t)) s";
    check("CREATE TABLE t AS SELECT 1 AS a", sql, "1, SELECT 1");
}

#[test]
#[should_panic(expected = "it still differs")]
fn a_generated_column_may_have_a_stable_assignment_cast() {
    let sql = "CREATE TABLE t (day date, shown text GENERATED ALWAYS AS (day) STORED)";
    check("SELECT", sql, "CREATE TABLE");
}

#[test]
#[should_panic(expected = "it still differs")]
fn the_isolation_level_can_be_set_after_lock_table() {
    let setup = "CREATE TABLE t (); COMMIT; BEGIN; LOCK TABLE t";
    check(setup, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SET");
}

/// PostgreSQL can't run such a query, so refusing the view would do too.
#[test]
#[should_panic(expected = "it still differs")]
fn a_literal_in_the_row_of_a_case_is_shown_with_its_zone() {
    let setup = "CREATE TABLE t (day date, moment timestamptz); CREATE VIEW v AS SELECT \
                 CASE (1, '2030-01-01') WHEN (1, day) THEN 1 WHEN (1, moment) THEN 2 END FROM t";
    check(setup, "SELECT pg_get_viewdef('v') LIKE '%+00%'", "t, SELECT 1");
}

#[test]
#[should_panic(expected = "it still differs")]
fn create_table_as_takes_a_parameter() {
    with_session(async |session| {
        let sql = "CREATE TABLE t AS SELECT $1::int";
        session.send([parse("", sql), bind("", "", &["1"]), execute("", 0), Request::Sync]);
        assert_eq!(session.answer().await, "SELECT 1", "{OPEN}");
    });
}

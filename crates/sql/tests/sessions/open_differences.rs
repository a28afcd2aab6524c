//! Differences from PostgreSQL 15 that are still open. Each test is expected to fail.

use crate::harness::with_session;

const OPEN: &str = "it still differs";

/// After `setup`, PostgreSQL gives `answer` to `sql`.
fn check(setup: &'static str, sql: &'static str, answer: &'static str) {
    with_session(async move |session| {
        session.run(setup).await;
        assert_eq!(session.ask(sql).await, answer, "{OPEN}");
    });
}

#[baton_bugs::open_bug("guarded-column-of-a-view-fails", "it still differs")]
#[test]
fn a_guard_spares_a_computed_column_that_a_subquery_of_two_columns_reads() {
    let setup = "CREATE TABLE t (n int); INSERT INTO t VALUES (0), (2)";
    let sql = "SELECT bool_and((2, 3) = (SELECT n, share)) FILTER (WHERE n <> 0)
        FROM (SELECT n, 6 / n AS share FROM t) s";
    check(setup, sql, "t, SELECT 1");
}

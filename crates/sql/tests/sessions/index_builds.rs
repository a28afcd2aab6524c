//! What a build of an index leaves behind when it fails, and what it leaves alone while it runs.

use crate::harness::*;

#[test]
fn a_unique_index_whose_concurrent_build_failed_refuses_nothing() {
    with_session(async |session| {
        session.run("CREATE TABLE t (id int PRIMARY KEY, email text)").await;
        session.run("INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'b')").await;
        let build = "CREATE UNIQUE INDEX CONCURRENTLY one ON t (email)";
        assert_eq!(session.ask(build).await, "ERROR:  23505");
        session.run("INSERT INTO t VALUES (4, 'c'), (5, 'c')").await;
        let again = "INSERT INTO t VALUES (6, 'c') ON CONFLICT DO NOTHING";
        assert_eq!(session.ask(again).await, "INSERT 0 1");
        session.run("DELETE FROM t WHERE id > 2; REINDEX INDEX one").await;
        assert_eq!(session.ask("INSERT INTO t VALUES (3, 'b')").await, "ERROR:  23505");
    });
}

#[test]
fn the_row_that_failed_a_concurrent_build_can_be_mended_or_deleted() {
    with_session(async |session| {
        session.run("CREATE TABLE t (id int PRIMARY KEY, amount text)").await;
        session.run("INSERT INTO t VALUES (1, '10'), (2, 'n/a'), (3, '?')").await;
        let build = "CREATE INDEX CONCURRENTLY ON t ((amount::int))";
        assert_eq!(session.ask(build).await, "ERROR:  22P02");
        session.run("UPDATE t SET amount = '0' WHERE id = 2; DELETE FROM t WHERE id = 3").await;
        assert_eq!(session.ask("TABLE t").await, "1|10, 2|0, SELECT 2");
    });
}

#[test]
fn an_index_is_not_rebuilt_under_the_sessions_own_cursor() {
    with_session(async |session| {
        session.run("CREATE TABLE t (v int); CREATE INDEX by_v ON t (v)").await;
        session.run("BEGIN; DECLARE c CURSOR FOR SELECT FROM t WHERE v = 1").await;
        assert_eq!(session.ask("REINDEX INDEX by_v").await, "ERROR:  55006");
    });
}

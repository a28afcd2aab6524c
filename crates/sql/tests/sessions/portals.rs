//! When a portal takes its snapshot, and how portals and cursors stand in for each other.

use baton_sql::Request::Sync;

use crate::harness::*;

#[test]
fn a_select_takes_its_snapshot_at_bind_and_a_write_at_execute() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut session, mut other) = (node.connect().await, node.connect().await);
        other.run("CREATE TABLE t (k int); INSERT INTO t VALUES (1)").await;
        for (isolation, deleted) in [("READ COMMITTED", 3), ("REPEATABLE READ", 2)] {
            other.run("DELETE FROM t WHERE k > 1").await;
            session.run(&format!("BEGIN ISOLATION LEVEL {isolation}")).await;
            let write = [parse("", "DELETE FROM t"), bind("write", "", &[])];
            let read = [parse("", "SELECT sum(k) FROM t"), bind("read", "", &[]), Sync];
            session.exchange(write.into_iter().chain(read)).await;
            other.run("INSERT INTO t VALUES (2)").await;
            session.run("INSERT INTO t VALUES (3)").await;
            session.send([execute("write", 0), execute("read", 0), Sync]);
            assert_eq!(session.answer().await, format!("DELETE {deleted}, 1, SELECT 1"));
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_table_cannot_change_under_a_portal_of_the_same_session() {
    with_session(async |session| {
        session.run("CREATE TABLE t AS SELECT generate_series(1, 3) AS k").await;
        session.run("BEGIN").await;
        let query = parse("", "SELECT k FROM t FOR UPDATE");
        session.exchange([query, bind("p", "", &[]), execute("p", 1), Sync]).await;
        assert_eq!(session.ask("TRUNCATE t").await, "ERROR:  55006");
        session.run("ROLLBACK").await;
        session.run("VACUUM FULL t").await;
    });
}

#[test]
fn a_cursor_or_a_portal_shows_no_values_of_a_dropped_enum() {
    with_session(async |session| {
        session.run("CREATE TYPE mood AS ENUM ('calm')").await;
        session.run("DECLARE c CURSOR WITH HOLD FOR SELECT 'calm'::mood").await;
        session.run("BEGIN").await;
        session.exchange([parse("", "SELECT 'calm'::mood"), bind("p", "", &[]), Sync]).await;
        session.run("DROP TYPE mood").await;
        session.send([execute("p", 0), Sync]);
        assert_eq!(session.answer().await, "ERROR:  42704");
        session.run("ROLLBACK; DROP TYPE mood").await;
        assert_eq!(session.ask("FETCH c").await, "ERROR:  42704");
    });
}

#[test]
fn nothing_is_made_up_for_the_labels_of_a_dropped_enum() {
    for rest in ["ROW(1, m) FROM", "m::text FROM", "enum_range(m)::text FROM", "count(*) FROM"] {
        with_session(async move |session| {
            session.run("CREATE TYPE mood AS ENUM ('calm')").await;
            let test = if rest.starts_with("count") { "WHERE m::text = 'calm'" } else { "" };
            let query = format!("SELECT {rest} unnest('{{calm}}'::mood[]) m {test}");
            session.run(&format!("BEGIN; DECLARE c CURSOR FOR {query}; DROP TYPE mood")).await;
            assert_eq!(session.ask("FETCH c").await, "ERROR:  42704", "{query}");
            session.run("ROLLBACK").await;
            session.run(&format!("BEGIN; DECLARE c CURSOR WITH HOLD FOR {query}")).await;
            let held = session.ask("DROP TYPE mood; COMMIT; FETCH c").await;
            assert!(held.ends_with("ERROR:  42704"), "{query}: {held}");
        });
    }
}

#[test]
fn a_portal_can_be_fetched_from_and_a_cursor_executed() {
    with_session(async |session| {
        session.run("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 4)").await;
        assert_eq!(
            session.exchange([execute("c", 2), Sync]).await,
            ["1", "2", "<PortalSuspended>", "<ready in block>"]
        );
        assert_eq!(session.ask("FETCH c").await, "3, FETCH 1");
        session.send([execute("c", 0), Sync]);
        assert_eq!(session.answer().await, "4, SELECT 1");

        let select = parse("", "SELECT generate_series(1, 6)");
        session.exchange([select, bind("p", "", &[]), execute("p", 1), Sync]).await;
        session.send(pipeline(&["FETCH p", "FETCH ABSOLUTE 4 FROM p", "MOVE p"]));
        assert_eq!(session.answer().await, "2, FETCH 1, 4, FETCH 1, MOVE 1");
        session.send([execute("p", 0), Sync]);
        assert_eq!(session.answer().await, "6, SELECT 1");
        assert_eq!(session.ask("DECLARE p CURSOR FOR SELECT 1").await, "ERROR:  42P03");
    });
}

#[test]
fn cursors_pass_huge_rows_and_return_to_them() {
    with_session(async |session| {
        let rows = "SELECT x, x FROM generate_series(1, 2) n, repeat(n::text, 40000000) x";
        session.run(&format!("BEGIN; DECLARE c CURSOR FOR {rows}")).await;
        assert_eq!(session.ask("MOVE ALL IN c").await, "MOVE 2");
        session.run(&format!("DECLARE s SCROLL CURSOR FOR {rows}")).await;
        assert_eq!(session.ask("MOVE ALL IN s; MOVE BACKWARD ALL IN s").await, "MOVE 2, MOVE 2");
    });
}

#[test]
fn a_row_limit_does_not_stop_the_query_of_an_execute_statement() {
    with_session(async |session| {
        let prepare =
            "CREATE SEQUENCE s; PREPARE draw AS SELECT nextval('s') FROM generate_series(1, 5)";
        session.run(prepare).await;
        let (next, sync) = (|| execute("", 1), baton_sql::Request::Sync);
        session.send([parse("", "EXECUTE draw"), bind("", "", &[]), next(), next(), sync]);
        assert_eq!(session.answer().await, "1, 2");
        assert_eq!(session.ask("SELECT lastval()").await, "5, SELECT 1");
    });
}

#[test]
fn an_execute_that_only_reads_may_be_longer_than_a_portal_keeps() {
    with_session(async |session| {
        session.run("PREPARE wide AS SELECT repeat('x', n) FROM generate_series(1, 12000) n").await;
        let (next, sync) = (|| execute("", 1), baton_sql::Request::Sync);
        session.send([parse("", "EXECUTE wide"), bind("", "", &[]), next(), next(), sync]);
        assert_eq!(session.answer().await, "x, xx");
    });
}

#[test]
fn the_portal_of_a_call_outlasts_the_transactions_that_its_procedure_ends() {
    for (ending, stored) in [("COMMIT", "1, 2, SELECT 2"), ("ROLLBACK", "2, SELECT 1")] {
        with_session(async move |session| {
            let setup = format!(
                "CREATE TABLE entry (id int); CREATE PROCEDURE pay(INOUT n int) LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO entry VALUES (1); {ending}; INSERT INTO entry VALUES (2); END'"
            );
            session.run(&setup).await;
            let call = [parse("", "CALL pay(7)"), bind("p", "", &[])];
            let read = [execute("p", 1), execute("p", 1), Sync];
            let replies = session.exchange(call.into_iter().chain(read)).await.join(", ");
            assert!(replies.contains("CALL") && !replies.contains("ERROR"), "{replies}");
            let replies = session.exchange([execute("p", 1), Sync]).await.join(", ");
            assert!(replies.contains("34000"), "{replies}");
            assert_eq!(session.ask("TABLE entry").await, stored);
        });
    }
}

//! The timeouts that keep a client from holding others up, or from being held up itself.

use std::time::Duration;

use baton_host::{Keepalive, sleep, timeout};
use baton_sql::Request;

use crate::across_nodes::with_two;
use crate::harness::*;

#[test]
fn transaction_timeout_ends_a_session_whatever_it_is_doing() {
    with_two(1, async |nodes, other, _| {
        other.run("CREATE TABLE t (k int PRIMARY KEY)").await;
        for (key, rest) in (1..).zip(["", "SELECT pg_sleep(0.6); SELECT pg_sleep(0.6); COMMIT"]) {
            let mut session = nodes[1].connect().await;
            session.run("SET transaction_timeout = '1s'").await;
            session.run("SELECT pg_sleep(0.6)").await;
            sleep(Duration::from_secs(2)).await;
            session.run(&format!("BEGIN; INSERT INTO t VALUES ({key})")).await;
            if !rest.is_empty() {
                session.send([query(rest)]);
            }
            let answer = session.answer().await;
            assert!(answer.ends_with("FATAL:  25P04, <closed>"), "{answer}");
            other.run(&format!("INSERT INTO t VALUES ({key})")).await;
        }
    });
}

#[test]
fn a_timeout_is_answered_while_storage_is_silent() {
    for (before, statement) in [
        ("SELECT", "SELECT * FROM t"),
        ("SELECT", "UPDATE t SET v = 1 WHERE k = 1 AND v < 0"),
        ("BEGIN", "UPDATE t SET v = 1 WHERE k = 1"),
    ] {
        baton_simhost::run(1, async move {
            let cluster = Cluster::new();
            let node = cluster.start_node(1).await;
            let mut session = node.connect().await;
            session
                .run("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
                .await;
            session.run("UPDATE t SET v = 0; SET statement_timeout = 200").await;
            session.run(before).await;
            cluster.storage().pause();
            let answer = timeout(Duration::from_secs(1), session.ask(statement)).await;
            assert_eq!(answer.as_deref(), Ok("ERROR:  57014"), "{statement}");
            cluster.storage().resume();
            session.run("COMMIT; RESET statement_timeout").await;
            assert_eq!(session.ask("SELECT v FROM t").await, "0, SELECT 1");
        });
    }
}

#[test]
fn a_reply_has_a_deadline_only_while_others_may_wait_for_its_reader() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int)").await;
        let long = "SELECT generate_series(1, 1000)";
        for (sql, expected) in [
            ("BEGIN; INSERT INTO t VALUES (1)", Some("15s 5s 3 Some(30s)")),
            (long, None),
            ("COMMIT", None),
            (long, Some("15s 5s 3 None")),
            (
                "SET tcp_keepalives_idle = '1min'; SET tcp_keepalives_count = 0",
                Some("60s 5s 3 None"),
            ),
            (
                "SET tcp_keepalives_interval = 2; SET tcp_user_timeout = 500",
                Some("60s 2s 3 Some(500ms)"),
            ),
        ] {
            session.keepalive.lock().take();
            session.run(sql).await;
            let set = session.keepalive.lock().map(
                |Keepalive { idle, interval, count, user_timeout }| {
                    format!("{idle:?} {interval:?} {count} {user_timeout:?}")
                },
            );
            assert_eq!(set.as_deref(), expected, "{sql}");
        }
        assert_eq!(session.ask("SET tcp_keepalives_count = 128").await, "ERROR:  22023");
    });
}

#[test]
fn a_client_that_is_within_an_exchange_is_idle_only_if_others_may_wait_for_it() {
    with_two(1, async |nodes, other, _| {
        other.run("CREATE TABLE t (k int)").await;
        for (before, sql, expected) in [
            ("SELECT", "SELECT 1", "1, SELECT 1"),
            ("BEGIN", "SELECT 1", "1, SELECT 1"),
            ("BEGIN", "INSERT INTO t VALUES (1)", "INSERT 0 1, FATAL:  25P03, <closed>"),
        ] {
            let mut session = nodes[1].connect().await;
            let limits =
                "SET idle_session_timeout = 500; SET idle_in_transaction_session_timeout = 500";
            session.run(&format!("{limits}; {before}")).await;
            session.send([parse("", sql), bind("", "", &[]), execute("", 0), Request::Flush]);
            sleep(Duration::from_secs(2)).await;
            session.send([Request::Sync]);
            assert_eq!(session.answer().await, expected);
            assert!(session.answer().await.ends_with("<closed>"), "it is idle after the exchange");
        }
    });
}

#[test]
fn a_timeout_behind_a_commit_leaves_the_commit_its_answer() {
    baton_simhost::run(1, async move {
        let cluster = Cluster::new();
        let mut session = cluster.start_node(1).await.connect().await;
        session.run("CREATE TABLE t (k int); SET statement_timeout = 500").await;
        session.run("BEGIN; INSERT INTO t VALUES (1)").await;
        session.send([query("COMMIT; SELECT pg_sleep(0.2); TABLE t")]);
        sleep(Duration::from_millis(100)).await;
        cluster.storage().pause();
        assert_eq!(session.answer().await, "COMMIT, ERROR:  57014");
        cluster.storage().resume();
        assert_eq!(session.ask("TABLE t").await, "1, SELECT 1");
    });
}

#[test]
fn a_rollback_to_a_savepoint_meets_no_timeout_however_much_it_undoes() {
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
        assert_eq!(session.ask("ROLLBACK TO s").await, "ROLLBACK");
        session.run("SET statement_timeout = 0; COMMIT").await;
        assert_eq!(session.ask("SELECT sum(n) FROM t").await, "30000, SELECT 1");
    });
}

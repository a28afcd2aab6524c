//! A cancel or a timeout stops whatever is not a commit being stored, even while storage is silent.

use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_sql::Request::Sync;

use crate::harness::*;

const PROMPT: Duration = Duration::from_secs(1);

/// Runs a test on one node, with a table whose rows are `(1, '')` and `(2, '')`.
fn with_table(test: impl AsyncFnOnce(&Cluster, &Node, &mut Connection) + 'static) {
    baton_simhost::run(1, async move {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let mut session = node.connect().await;
        let schema = "CREATE TABLE t (k int PRIMARY KEY, v text); CREATE SEQUENCE n CACHE 10";
        session.run(&format!("{schema}; INSERT INTO t VALUES (1, ''), (2, '')")).await;
        test(&cluster, &node, &mut session).await;
    });
}

async fn cancel(node: &Node, session: &Connection) {
    let (engine, key) = (node.engine.clone(), session.key);
    node.machine.call(async move { engine.cancel(key).await }).await;
}

#[test]
fn every_wait_for_silent_storage_ends_at_a_timeout_or_a_cancel() {
    let big =
        "INSERT INTO t SELECT 3, string_agg(md5(n::text), '') FROM generate_series(1, 30000) n";
    let waits = [
        ("BEGIN; INSERT INTO t VALUES (3, ''); SAVEPOINT s", "SELECT count(*) FROM t"),
        ("BEGIN; SELECT FROM t", big),
        ("BEGIN; SELECT currval('n') WHERE false", "SELECT setval('n', 5)"),
        ("BEGIN; DECLARE c CURSOR WITH HOLD FOR TABLE t", "COMMIT"),
    ];
    for ((before, statement), cancels) in waits.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        with_table(async move |cluster, node, session| {
            session
                .run(&format!("SET statement_timeout = {}", if cancels { 0 } else { 200 }))
                .await;
            session.run(before).await;
            cluster.storage().pause();
            session.send([query(statement)]);
            if cancels {
                sleep(Duration::from_millis(200)).await;
                cancel(node, session).await;
            }
            let answer = timeout(PROMPT, session.answer()).await;
            assert_eq!(answer.as_deref(), Ok("ERROR:  57014"), "{statement}");
            cluster.storage().resume();
            session.run("ROLLBACK; RESET statement_timeout").await;
            assert_eq!(session.ask("SELECT count(*) FROM t").await, "2, SELECT 1");
        });
    }
}

#[test]
fn a_stopped_setval_does_not_overtake_the_sessions_next_draw() {
    with_table(async |cluster, _, session| {
        session.run("SELECT nextval('n'); SET statement_timeout = 200").await;
        cluster.storage().pause();
        assert_eq!(session.ask("SELECT setval('n', 500)").await, "ERROR:  57014");
        session.send([query("SELECT nextval('n')")]);
        sleep(Duration::from_millis(50)).await;
        cluster.storage().resume();
        assert_eq!(session.answer().await, "501, SELECT 1");
    });
}

#[test]
fn a_rollback_to_a_savepoint_goes_on_after_its_timeout() {
    for (next, answer, left) in
        [("ROLLBACK TO s; COMMIT", "ROLLBACK, COMMIT", "a"), ("COMMIT", "ERROR:  57014", "")]
    {
        with_table(async move |cluster, _, session| {
            let other = cluster.start_node(2).await;
            let mut neighbour = other.connect().await;
            session.run("SET statement_timeout = 200").await;
            session.run("BEGIN; UPDATE t SET v = 'a' WHERE k = 1; SAVEPOINT s").await;
            session.run("INSERT INTO t VALUES (3, 'b')").await;
            // The undo needs the leaf, which its holder may pass on only once its log is stored.
            neighbour.run("BEGIN; UPDATE t SET v = '' WHERE k = 2").await;
            cluster.storage().pause();
            neighbour.send([query("UPDATE t SET v = 'c' WHERE k = 2; COMMIT")]);
            sleep(Duration::from_millis(50)).await;
            let stopped = timeout(PROMPT, session.ask("ROLLBACK TO s")).await;
            assert_eq!(stopped.as_deref(), Ok("ERROR:  57014"));
            cluster.storage().resume();
            neighbour.answer().await;
            assert_eq!(session.ask(next).await, answer);
            let rows = session.ask("SELECT v FROM t WHERE k <> 2").await;
            assert_eq!(rows, format!("{left}, SELECT 1"));
        });
    }
}

/// psycopg swallows the failure, and then takes back the blocks around that one in its place.
#[test]
fn no_wider_rollback_succeeds_after_a_clean_up_has_timed_out() {
    with_table(async move |cluster, _, session| {
        let other = cluster.start_node(2).await;
        let mut neighbour = other.connect().await;
        session.run("SET statement_timeout = 200; BEGIN; UPDATE t SET v = 'a' WHERE k = 1").await;
        session.run("SAVEPOINT credit; SAVEPOINT fee; INSERT INTO t VALUES (3, 'b')").await;
        neighbour.run("BEGIN; UPDATE t SET v = '' WHERE k = 2").await;
        cluster.storage().pause();
        neighbour.send([query("UPDATE t SET v = 'c' WHERE k = 2; COMMIT")]);
        sleep(Duration::from_millis(50)).await;
        assert_eq!(session.ask("ROLLBACK TO fee").await, "ERROR:  57014");
        cluster.storage().resume();
        neighbour.answer().await;
        assert_eq!(session.ask("ROLLBACK TO credit").await, "ERROR:  57014");
        assert_eq!(session.ask("ROLLBACK").await, "FATAL:  57P01, <closed>");
        assert_eq!(neighbour.ask("SELECT v FROM t WHERE k <> 2").await, ", SELECT 1");
    });
}

#[test]
fn a_block_whose_clean_up_met_its_abort_does_not_commit_silently() {
    with_table(async |_, node, session| {
        session.run("BEGIN; DECLARE c CURSOR FOR TABLE t; UPDATE t SET v = 'a'").await;
        let id = session.ask("SELECT pg_current_xact_id()").await;
        let question = format!("SELECT baton_outcome('{}')", id.trim_end_matches(", SELECT 1"));
        assert_eq!(node.connect().await.ask(&question).await, "aborted, SELECT 1");
        assert_eq!(session.ask("CLOSE c").await, "ERROR:  40001");
        assert_eq!(session.ask("COMMIT").await, "ERROR:  40001");
    });
}

#[test]
fn a_chain_does_not_take_a_level_that_was_refused() {
    with_table(async |_, _, session| {
        session.run("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1").await;
        let lower = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";
        assert_eq!(session.ask(lower).await, "ERROR:  25001");
        let shown = session.ask("ROLLBACK AND CHAIN; SHOW transaction_isolation").await;
        assert_eq!(shown, "ROLLBACK, serializable, SHOW");
    });
}

#[test]
fn a_cancel_that_comes_between_two_statements_stops_the_second() {
    with_table(async |cluster, node, session| {
        // A commit that is being stored takes no notice of it.
        session.run("BEGIN; UPDATE t SET v = 'a'").await;
        cluster.storage().pause();
        session.start_waiting("COMMIT; UPDATE t SET v = 'b'").await;
        cancel(node, session).await;
        cluster.storage().resume();
        assert_eq!(session.answer().await, "COMMIT, ERROR:  57014");
        assert_eq!(session.ask("SELECT DISTINCT v FROM t").await, "a, SELECT 1");
    });
}

#[test]
fn a_cancel_hides_no_rows_that_a_held_cursor_has_passed() {
    with_table(async |cluster, node, session| {
        session.run("DECLARE c CURSOR WITH HOLD FOR SELECT k FROM t ORDER BY k").await;
        cluster.storage().pause();
        session.start_waiting("FETCH c").await;
        cancel(node, session).await;
        cluster.storage().resume();
        assert_eq!(session.answer().await, "1, FETCH 1");
        assert_eq!(session.ask("FETCH c").await, "2, FETCH 1");
    });
}

#[test]
fn a_cancel_that_comes_while_a_pipeline_fetches_its_blocks_stops_it() {
    with_table(async |cluster, node, session| {
        let mut neighbour = cluster.start_node(2).await.connect().await;
        let change = |key| [bind("", "change", &[key]), execute("", 0)];
        session.exchange([parse("change", "UPDATE t SET v = 'a' WHERE k = $1"), Sync]).await;
        neighbour.run("BEGIN; INSERT INTO t VALUES (3, '')").await;
        cluster.storage().pause();
        neighbour.send([query("INSERT INTO t VALUES (4, ''); COMMIT")]);
        sleep(Duration::from_millis(50)).await;
        session.send(change("1").into_iter().chain(change("2")).chain([Sync]));
        sleep(Duration::from_millis(100)).await;
        cancel(node, session).await;
        assert_eq!(timeout(PROMPT, session.answer()).await.as_deref(), Ok("ERROR:  57014"));
    });
}

#[test]
fn a_timeout_under_a_savepoint_spares_the_cursors_that_it_did_not_move() {
    with_table(async |cluster, _, session| {
        session.run("SET statement_timeout = 200; BEGIN").await;
        session.run("DECLARE c CURSOR FOR SELECT k FROM t ORDER BY k; SAVEPOINT s").await;
        cluster.storage().pause();
        session.send(pipeline(&["SELECT 1", "SELECT count(*) FROM t"]));
        assert!(session.answer().await.ends_with("ERROR:  57014"));
        cluster.storage().resume();
        assert_eq!(session.ask("ROLLBACK TO s; FETCH c").await, "ROLLBACK, 1, FETCH 1");
    });
}

#[test]
fn a_pipeline_does_not_wait_for_a_row_that_it_would_skip() {
    with_table(async |_, node, session| {
        let mut holder = node.connect().await;
        let lock = |key| [bind("", "lock", &[key]), execute("", 0)];
        let sql = "SELECT k FROM t WHERE k = $1 FOR UPDATE SKIP LOCKED";
        let change = "UPDATE t SET v = 'a' WHERE k = 1";
        session.exchange([parse("lock", sql), parse("change", change), Sync]).await;
        // A pipeline is expected to end soon, so others wait longest for its rows.
        let hold = ["UPDATE t SET v = 'b' WHERE k = 2", "SELECT pg_sleep(1)"];
        holder.exchange(pipeline(&hold)).await;
        holder.send(pipeline(&hold));
        sleep(Duration::from_millis(100)).await;
        let change = [bind("", "change", &[]), execute("", 0)];
        session.send(change.into_iter().chain(lock("2")).chain([Sync]));
        let answer = timeout(Duration::from_millis(30), session.answer()).await;
        assert_eq!(answer.as_deref(), Ok("UPDATE 1, SELECT 0"));
    });
}

#[test]
fn a_transactions_advisory_lock_gives_its_replies_a_deadline() {
    with_session(async |session| {
        session.run("BEGIN; SELECT pg_advisory_xact_lock(1)").await;
        assert_eq!(session.keepalive.lock().unwrap().user_timeout, Some(Duration::from_secs(30)));
    });
}

#[test]
fn clean_ups_need_no_storage_and_so_meet_no_timeout() {
    with_table(async |cluster, _, session| {
        session.run("SET statement_timeout = 200; BEGIN; INSERT INTO t VALUES (3, '')").await;
        session.run("DECLARE c CURSOR FOR TABLE t; PREPARE p AS SELECT; SAVEPOINT s").await;
        cluster.storage().pause();
        assert_eq!(session.ask("SELECT setval('n', 5)").await, "ERROR:  57014");
        for clean_up in ["ROLLBACK TO s", "CLOSE c", "DEALLOCATE p", "CLOSE ALL; RELEASE s"] {
            session.run(clean_up).await;
        }
        cluster.storage().resume();
        assert_eq!(session.ask("COMMIT; SELECT count(*) FROM t").await, "COMMIT, 3, SELECT 1");
    });
}

#[test]
fn a_statement_that_is_stopped_while_a_clean_up_follows_it_fails_alone() {
    for clean_up in ["RELEASE s", "CLOSE ALL", "DEALLOCATE ALL"] {
        with_table(async move |cluster, node, session| {
            session.run("BEGIN; INSERT INTO t VALUES (3, ''); SAVEPOINT s").await;
            cluster.storage().pause();
            session.start_waiting(&format!("INSERT INTO t VALUES (4, ''); {clean_up}")).await;
            cancel(node, session).await;
            assert_eq!(session.answer().await, "ERROR:  57014");
            cluster.storage().resume();
            session.run("ROLLBACK TO s; COMMIT").await;
            assert_eq!(session.ask("SELECT max(k) FROM t").await, "3, SELECT 1");
        });
    }
}

#[test]
fn a_clean_up_does_not_wait_for_a_neighbours_stalled_commit() {
    with_table(async |cluster, _, session| {
        let other = cluster.start_node(2).await;
        let mut neighbour = other.connect().await;
        session.run("SET statement_timeout = 200; BEGIN; UPDATE t SET v = 'a' WHERE k = 1").await;
        session.run("SAVEPOINT credit; SAVEPOINT fee; INSERT INTO t VALUES (3, 'b')").await;
        neighbour.run("BEGIN; UPDATE t SET v = '' WHERE k = 2").await;
        cluster.storage().pause();
        neighbour.send([query("UPDATE t SET v = 'c' WHERE k = 2; COMMIT")]);
        sleep(Duration::from_millis(50)).await;
        session.run("DEALLOCATE ALL").await;
        cluster.storage().resume();
        neighbour.answer().await;
        session.run("ROLLBACK TO credit; COMMIT").await;
        assert_eq!(neighbour.ask("SELECT v FROM t WHERE k <> 2").await, "a, SELECT 1");
    });
}

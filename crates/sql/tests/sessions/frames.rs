//! Users' code runs within its statement's limits, and no handler gets round them.

use std::time::Duration;

use baton_host::sleep;

use crate::harness::*;

pub fn simulate(bug: Option<&str>, test: impl Future<Output = ()> + 'static) {
    let config =
        baton_simhost::Config { planted: bug.map(Into::into), ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, test);
}

fn with_bug(bug: Option<&str>, test: impl AsyncFnOnce(&mut Connection) + 'static) {
    simulate(bug, async { test(&mut Cluster::new().start_node(1).await.connect().await).await });
}

const ENDLESS: [&str; 5] = [
    "LOOP ROLLBACK; COMMIT; END LOOP;",
    "LOOP END LOOP;",
    "LOOP PERFORM 1; END LOOP;",
    "LOOP BEGIN PERFORM pg_sleep(0.01); EXCEPTION WHEN OTHERS OR query_canceled THEN NULL; END; END LOOP;",
    "LOOP BEGIN INSERT INTO t VALUES (1), (1); EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP;",
];

#[test]
fn an_endless_loop_lets_others_run_and_meets_a_timeout_or_a_cancel() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut session, mut other) = (node.connect().await, node.connect().await);
        session.run("CREATE TABLE t (k int PRIMARY KEY)").await;
        for steps in ENDLESS {
            let block = format!("DO $$ BEGIN INSERT INTO t VALUES (0); {steps} END $$");
            session.run("SET statement_timeout = 1").await;
            assert_eq!(session.ask(&block).await, "ERROR:  57014", "{steps}");
            session.run("RESET statement_timeout").await;
            session.send([query(&block)]);
            sleep(Duration::from_micros(300)).await;
            let (engine, key) = (node.engine.clone(), session.key);
            node.machine.call(async move { engine.cancel(key).await }).await;
            assert_eq!(session.answer().await, "ERROR:  57014", "{steps}");
            assert_eq!(other.ask("SELECT count(*) FROM t").await, "0, SELECT 1");
        }
    });
}

fn short_statements_for_a_second(bug: Option<&str>) {
    with_bug(bug, async |session| {
        session.run("SET statement_timeout = 100").await;
        let block = "DO $$ BEGIN FOR i IN 1..100 LOOP
            SET application_name = 'busy'; PERFORM pg_sleep(0.01); END LOOP; END $$";
        assert_eq!(session.ask(block).await, "ERROR:  57014", "it outlasted its timeout");
    });
}

#[test]
fn nested_statements_share_one_timeout() {
    short_statements_for_a_second(None);
}

#[test]
#[should_panic(expected = "it outlasted its timeout")]
fn a_timeout_that_starts_anew_is_noticed() {
    short_statements_for_a_second(Some("nested-statement-restarts-timeout"));
}

fn truncate_under_a_loop(bug: Option<&str>) {
    with_bug(bug, async |session| {
        session.run("CREATE TABLE t AS SELECT 1 AS k").await;
        let block =
            "DO $$ DECLARE r record; BEGIN FOR r IN TABLE t LOOP TRUNCATE t; END LOOP; END $$";
        assert_eq!(session.ask(block).await, "ERROR:  55006", "a table in use was changed");
    });
}

#[test]
fn ddl_respects_the_statements_around_it() {
    truncate_under_a_loop(None);
}

#[test]
#[should_panic(expected = "a table in use was changed")]
fn ddl_that_ignores_the_statements_around_it_is_noticed() {
    truncate_under_a_loop(Some("ddl-ignores-enclosing-statements"));
}

#[test]
fn others_does_not_hide_what_baton_lacks() {
    with_session(async |session| {
        let catching = |condition: &str| {
            format!("DO $$ BEGIN LOAD 'x'; EXCEPTION WHEN {condition} THEN NULL; END $$")
        };
        assert_eq!(session.ask(&catching("OTHERS")).await, "ERROR:  0A000");
        assert_eq!(session.ask(&catching("feature_not_supported")).await, "DO");
    });
}

#[test]
fn endless_recursion_fails_and_the_session_goes_on() {
    with_session(async |session| {
        let block = "DO 'BEGIN EXECUTE current_setting(''my.block''); END'";
        session.run(&format!("SET my.block = $${block}$$")).await;
        assert_eq!(session.ask(block).await, "ERROR:  54001");
        assert_eq!(session.ask("SELECT 1").await, "1, SELECT 1");
    });
}

#[test]
fn recursion_through_deep_statements_overflows_no_stack() {
    with_session(async |session| {
        let (open, close) = ("(SELECT ".repeat(90), ")".repeat(90));
        let sql = format!(
            "CREATE FUNCTION down(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                IF n = 0 THEN PERFORM pg_sleep(0.01); RETURN 0; END IF;
                RETURN 1 + {open}down(n - 1){close};
            END $$"
        );
        session.run(&sql).await;
        assert_eq!(session.ask("SELECT down(50)").await, "50, SELECT 1");
        assert_eq!(session.ask("SELECT down(-1)").await, "ERROR:  54001");
        assert_eq!(session.ask("SELECT down(3)").await, "3, SELECT 1");
    });
}

#[test]
fn a_loop_cannot_nest_a_value_without_bound() {
    with_session(async |session| {
        for step in ["r := ROW(r)", "SELECT r INTO r", "r.f1 := r"] {
            let block = format!(
                "DO $$ DECLARE r record := ROW(ROW(1)); BEGIN LOOP {step}; END LOOP; END $$"
            );
            assert_eq!(session.ask(&block).await, "ERROR:  54000", "{step}");
        }
    });
}

#[test]
fn a_flood_of_notices_ends_with_a_warning() {
    with_session(async |session| {
        let flood = "DO $$ BEGIN FOR i IN 1..40 LOOP RAISE NOTICE '%', repeat('x', 1000000); END LOOP; END $$";
        let expected = format!("{}WARNING:  01000, DO", "NOTICE:  00000, ".repeat(16));
        assert_eq!(session.ask(flood).await, expected);
        assert_eq!(session.ask(flood).await, expected);
    });
}

#[test]
fn no_handler_outlives_an_eviction_or_an_abort_by_a_question() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut session, mut other) = (nodes[0].connect().await, nodes[1].connect().await);
        other.run("CREATE TABLE t (k int PRIMARY KEY); CREATE SEQUENCE caught").await;
        let block = "DO $$ BEGIN INSERT INTO t VALUES (1);
            BEGIN PERFORM pg_sleep(1); INSERT INTO t VALUES (2);
            EXCEPTION WHEN OTHERS THEN PERFORM nextval('caught'); END; END $$";
        let id = session.ask("SELECT baton_next_xact_id()").await.replace(", SELECT 1", "");
        session.start_waiting(block).await;
        assert_eq!(other.ask(&format!("SELECT baton_outcome('{id}')")).await, "aborted, SELECT 1");
        assert_eq!(session.answer().await, "ERROR:  40001");
        session.start_waiting(block).await;
        nodes[0].end_life().await;
        assert!(session.answer().await.ends_with("<closed>"));
        let traces = "SELECT is_called, (SELECT count(*) FROM t) FROM caught";
        assert_eq!(other.ask(traces).await, "f|0, SELECT 1");
    });
}

/// Each function reads a row before and after a wait, during which another node changes it.
fn read_around_a_commit(bug: Option<&str>) {
    simulate(bug, async {
        let cluster = Cluster::new();
        let mut reader = cluster.start_node(1).await.connect().await;
        let mut writer = cluster.start_node(2).await.connect().await;
        writer.run("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").await;
        for (volatility, level, growth) in [
            ("VOLATILE", "READ COMMITTED", 1),
            ("VOLATILE", "REPEATABLE READ", 0),
            ("STABLE", "READ COMMITTED", 0),
        ] {
            let sql = format!(
                "CREATE OR REPLACE FUNCTION growth() RETURNS int {volatility} LANGUAGE plpgsql AS $$
                DECLARE before int := n FROM t WHERE k = 1;
                BEGIN PERFORM pg_sleep(1); RETURN n - before FROM t WHERE k = 1; END $$"
            );
            writer.run(&sql).await;
            reader.run(&format!("SET default_transaction_isolation = '{level}'")).await;
            reader.start_waiting("SELECT growth()").await;
            writer.run("UPDATE t SET n = n + 1").await;
            assert_eq!(
                reader.answer().await,
                format!("{growth}, SELECT 1"),
                "{volatility} at {level}"
            );
        }
    });
}

#[test]
fn only_a_volatile_function_sees_later_commits() {
    read_around_a_commit(None);
}

#[test]
#[should_panic(expected = "STABLE at READ COMMITTED")]
fn a_stable_function_with_snapshots_of_its_own_is_noticed() {
    read_around_a_commit(Some("stable-function-takes-its-own-snapshot"));
}

#[test]
fn a_handler_frees_the_locks_of_its_block_and_takes_them_again_when_it_needs_them() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let mut session = cluster.start_node(1).await.connect().await;
        let mut other = cluster.start_node(2).await.connect().await;
        other.run("CREATE TABLE t (k int PRIMARY KEY); SET lock_timeout = 200").await;
        let block = "DO $$ BEGIN FOR i IN 1..2 LOOP
            BEGIN INSERT INTO t VALUES (i); ASSERT i = 2;
            EXCEPTION WHEN assert_failure THEN PERFORM pg_sleep(1); END; END LOOP; END $$";
        session.start_waiting(block).await;
        other.run("INSERT INTO t VALUES (1); ALTER TABLE t ADD CHECK (k < 2)").await;
        assert_eq!(session.answer().await, "ERROR:  23514");
    });
}

/// A body reads a row, then waits in some way for a transaction that changes it, and reads it again.
#[test]
fn each_read_of_a_volatile_body_sees_what_was_committed_before_it() {
    simulate(None, async {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let (mut reader, mut writer) =
            (node.connect().await, cluster.start_node(2).await.connect().await);
        let schema = "CREATE TABLE t (k int PRIMARY KEY, n int); CREATE TABLE gate (k int); CREATE SEQUENCE done;
            INSERT INTO t SELECT generate_series(1, 11), 0";
        writer.run(schema).await;
        let mut sum = 0;
        for (hold, wait) in [
            ("", "PERFORM FROM t WHERE k = 11 FOR SHARE"),
            ("", "FOR r IN SELECT FROM t ORDER BY k FOR SHARE LOOP PERFORM FROM t; END LOOP"),
            ("", "WHILE NOT (SELECT is_called FROM done) LOOP PERFORM FROM t; END LOOP"),
            ("LOCK gate", "PERFORM FROM gate"),
            ("SELECT pg_advisory_xact_lock(1)", "PERFORM pg_advisory_xact_lock(1)"),
        ] {
            let sql = format!(
                "CREATE OR REPLACE FUNCTION growth() RETURNS text LANGUAGE plpgsql AS $$
                DECLARE r record; before int := sum(n) FROM t;
                BEGIN {wait}; RETURN before || ' ' || sum(n) FROM t; END $$"
            );
            writer.run(&sql).await;
            // A round shows nothing if the commit overtakes the first read too.
            for round in 0.. {
                assert!(round < 5, "the first read always comes late");
                reader
                    .run("SELECT nextval('done'); SELECT growth(); SELECT setval('done', 1, false)")
                    .await;
                writer.run(&format!("BEGIN; UPDATE t SET n = n + 1 WHERE k = 11; {hold}")).await;
                reader.send([query("SELECT growth()")]);
                sleep(Duration::from_millis(3)).await;
                writer.run("COMMIT").await;
                writer.run("SELECT nextval('done')").await;
                sum += 1;
                let answer = reader.answer().await;
                if answer != format!("{sum} {sum}, SELECT 1") {
                    let grown = format!("{} {sum}, SELECT 1", sum - 1);
                    assert_eq!(answer, grown, "a stale read after {wait}");
                    break;
                }
            }
        }
    });
}

#[test]
fn a_row_in_a_variable_follows_the_changes_of_its_table() {
    with_session(async |session| {
        session.run("CREATE TABLE t (a date, b int)").await;
        let block = "DO $$ DECLARE one t := ROW('2030-01-01', 1); BEGIN
            ALTER TABLE t ADD c text; one.c := 'x'; ALTER TABLE t RENAME b TO n; ALTER TABLE t DROP a;
            ASSERT one::text = '(1,x)' AND one.n = 1; END $$";
        assert_eq!(session.ask(block).await, "DO");
    });
}

#[test]
fn a_row_that_cannot_follow_its_type_is_refused_when_it_is_read() {
    with_session(async |session| {
        session.run("CREATE TABLE t (a numeric, b int)").await;
        let retype = "ALTER TABLE t ALTER a TYPE int";
        for (steps, answer) in [
            (format!("EXECUTE '{retype}; SELECT ($1).a' USING one"), "ERROR:  0A000"),
            (format!("{retype}; PERFORM one.a"), "ERROR:  0A000"),
            (format!("{retype}; CREATE TABLE copy AS SELECT one.a"), "ERROR:  0A000"),
            (format!("{retype}; one := ROW(1, 2); ASSERT one.a = 1"), "DO"),
            (format!("FOREACH one IN ARRAY ARRAY[one, one] LOOP {retype}; END LOOP"), "ERROR:  0A000"),
            ("BEGIN ALTER TABLE t DROP a; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN PERFORM one.a; END".into(), "ERROR:  0A000"),
            ("CREATE SCHEMA baton; CREATE TABLE t (); ALTER TABLE public.t ADD c int".into(), "ERROR:  0A000"),
        ] {
            session.run("BEGIN").await;
            let block = format!("DO $$ DECLARE one t := ROW(1.5, 1); BEGIN {steps}; END $$");
            assert_eq!(session.ask(&block).await, answer, "{steps}");
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_row_follows_what_another_session_does_to_its_type_after_a_commit() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let mut session = cluster.start_node(1).await.connect().await;
        let mut other = cluster.start_node(2).await.connect().await;
        let schema = "CREATE TABLE t (a int, b int, c int);
            CREATE PROCEDURE pause() LANGUAGE plpgsql AS 'BEGIN COMMIT; PERFORM pg_sleep(1); END'";
        other.run(schema).await;
        let block = "DO $$ DECLARE one t := ROW(1, 2, 3); BEGIN
            CALL pause(); ASSERT one.b = 2 AND one.d IS NULL; END $$";
        session.start_waiting(block).await;
        other.run("ALTER TABLE t DROP a, ADD d int").await;
        assert_eq!(session.answer().await, "DO");
    });
}

#[test]
fn a_held_cursor_gives_a_body_no_row_of_a_type_that_has_changed() {
    with_session(async |session| {
        let schema = "CREATE TYPE pair AS (a int, b text); CREATE TABLE t (p pair);
            DECLARE held CURSOR WITH HOLD FOR SELECT (n, 'x')::pair AS p FROM generate_series(1, 2) n";
        session.run(schema).await;
        let store = "DO $$ DECLARE c refcursor := 'held'; r record; BEGIN
            FETCH c INTO r; INSERT INTO t VALUES (r.p); END $$";
        session.run(store).await;
        session.run("ALTER TYPE pair DROP ATTRIBUTE a").await;
        for store in [store, &store.replace("FETCH c", "EXECUTE 'FETCH held'")] {
            assert_eq!(session.ask(store).await, "ERROR:  0A000");
        }
    });
}

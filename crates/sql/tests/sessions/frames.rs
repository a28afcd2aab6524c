//! Users' code runs within its statement's limits, and no handler gets round them.

use std::time::Duration;

use baton_host::sleep;

use crate::harness::*;

fn simulate(bug: Option<&str>, test: impl Future<Output = ()> + 'static) {
    let config =
        baton_simhost::Config { planted: bug.map(Into::into), ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, test);
}

fn with_bug(bug: Option<&str>, test: impl AsyncFnOnce(&mut Connection) + 'static) {
    simulate(bug, async { test(&mut Cluster::new().start_node(1).await.connect().await).await });
}

const ENDLESS: [&str; 4] = [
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

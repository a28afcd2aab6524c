//! Only a statement's own failure reaches a handler, and no interruption is dropped or replaced.

use std::time::Duration;

use baton_host::sleep;
use baton_simhost::Machine;

use crate::errands::Stage;
use crate::frames::simulate;
use crate::harness::*;

fn function(name: &str, steps: &str) -> String {
    format!("CREATE FUNCTION {name}() RETURNS text LANGUAGE plpgsql AS $$ BEGIN {steps} END $$")
}

#[test]
fn no_handler_sees_that_a_home_has_given_up_its_wait() {
    for (lock_timeout, expected) in [(0, "done"), (14_000, "55P03")] {
        simulate(None, async move {
            let mut stage = Stage::new().await;
            let steps = "UPDATE entry SET at = now(); RETURN 'done';
            EXCEPTION WHEN OTHERS OR lock_not_available THEN RETURN SQLSTATE;";
            stage.home.run(&function("stamp", steps)).await;
            stage.home.run("INSERT INTO entry DEFAULT VALUES").await;
            let mut holder = stage.home_node.connect().await;
            stage.origin.run(&format!("SET lock_timeout = {lock_timeout}")).await;
            holder.run("BEGIN; SELECT FROM entry FOR UPDATE").await;
            let holding = async {
                sleep(Duration::from_secs(20)).await;
                holder.run("COMMIT").await;
            };
            let (answer, ()) = futures::join!(stage.beside_a_payment(&["SELECT stamp()"]), holding);
            assert_eq!(answer, format!("{expected}, SELECT 1"));
        });
    }
}

#[test]
fn an_interruption_takes_the_place_of_an_error_that_a_handler_would_catch() {
    simulate(None, async {
        let node = Cluster::new().start_node(1).await;
        let (mut session, mut other) = (node.connect().await, node.connect().await);
        let steps = "PERFORM 1 / length(pg_sleep(1)::text);
            EXCEPTION WHEN division_by_zero THEN RETURN 'caught';";
        session.run(&function("divide", steps)).await;
        session.run("BEGIN").await;
        let id = session.ask("SELECT pg_current_xact_id()").await.replace(", SELECT 1", "");
        session.start_waiting("SELECT divide()").await;
        assert_eq!(other.ask(&format!("SELECT baton_outcome('{id}')")).await, "aborted, SELECT 1");
        assert_eq!(session.answer().await, "ERROR:  40001");
    });
}

#[test]
fn only_a_handler_that_names_it_catches_a_limit() {
    with_session(async |session| {
        for (name, expected) in
            [("others", "ERROR:  54000"), ("program_limit_exceeded", "caught, SELECT 1")]
        {
            let steps = format!(
                "PERFORM set_config('search_path', repeat('a,', 40000) || 'a', true);
                EXCEPTION WHEN {name} THEN RETURN 'caught';"
            );
            session.run(&function(&format!("on_{name}"), &steps)).await;
            assert_eq!(session.ask(&format!("SELECT on_{name}()")).await, expected);
        }
    });
}

#[test]
fn others_catches_a_limit_that_postgresql_has_too() {
    with_session(async |session| {
        session.run("CREATE TABLE keyed (name text PRIMARY KEY)").await;
        let long_key =
            "INSERT INTO keyed SELECT string_agg(md5(n::text), '') FROM generate_series(1, 999) n";
        for (step, expected) in [
            (long_key, "DO"),
            ("PERFORM chr(0)", "DO"),
            ("PERFORM '[2147483647:2147483647]={1}'::int[]", "DO"),
            ("PERFORM repeat('x', 2000000000)", "DO"),
            // PostgreSQL makes this one.
            ("PERFORM repeat('x', 100000000)", "ERROR:  54000"),
        ] {
            let unguarded = session.ask(&format!("DO $$ BEGIN {step}; END $$")).await;
            assert_eq!(unguarded, "ERROR:  54000", "{step}");
            let block = format!("DO $$ BEGIN {step}; EXCEPTION WHEN others THEN NULL; END $$");
            assert_eq!(session.ask(&block).await, expected, "{step}");
        }
    });
}

/// A session whose node has cached all that a payment needs, but not `history`, and the only block server.
async fn before_an_outage(routines: &[&str]) -> (Cluster, Connection, Machine) {
    let (cluster, server) = Cluster::with_block_server();
    let mut session = cluster.start_node(1).await.connect().await;
    let tables = "CREATE TABLE payment (way text);
        CREATE TABLE history (id int PRIMARY KEY, memo text, is_posted bool);
        INSERT INTO history SELECT g, repeat('x', 900), false FROM generate_series(1, 8000) g";
    for sql in [tables].iter().chain(routines) {
        session.run(sql).await;
    }
    session.run("INSERT INTO payment VALUES ('first')").await;
    (cluster, session, server)
}

#[test]
fn no_handler_catches_an_outage() {
    simulate(None, async {
        let steps = "RETURN (SELECT id FROM history WHERE id = current_setting('app.id')::int);
            EXCEPTION WHEN OTHERS OR serialization_failure THEN RETURN 'caught';";
        let (_, mut session, server) = before_an_outage(&[&function("find", steps)]).await;
        session.run("SET app.id = 8000; SELECT find()").await;
        server.kill();
        assert_eq!(session.ask("SELECT find()").await, "8000, SELECT 1");
        assert_eq!(session.ask("SET app.id = 1000; SELECT find()").await, "SET, ERROR:  40001");
    });
}

#[test]
fn an_outage_asks_for_no_retry_of_a_call_that_has_committed() {
    const READ: &str = "SELECT count(memo) FROM history WHERE (SELECT pg_sleep(1)::text) = ''";
    const PAY: &str = "INSERT INTO payment VALUES ('once'); COMMIT";
    for call in [format!("BEGIN; {PAY}; {READ}"), "CALL pay()".to_owned()] {
        simulate(None, async move {
            let pay = format!(
                "CREATE PROCEDURE pay() LANGUAGE plpgsql AS $$ BEGIN {PAY}; PERFORM ({READ}); END $$"
            );
            let (_, mut session, server) = before_an_outage(&[&pay]).await;
            session.start_waiting(&call).await;
            server.kill();
            let answer = session.answer().await;
            assert!(answer.ends_with("<closed>") && !answer.contains("40001"), "{call}: {answer}");
        });
    }
}

#[test]
fn a_handlers_failed_undo_fails_its_transaction_and_no_later_one() {
    for call in ["SELECT post()", "SELECT close_day()"] {
        simulate(None, async move {
            let post = "UPDATE history SET is_posted = true; PERFORM pg_sleep(60); RAISE 'no';
                EXCEPTION WHEN raise_exception THEN RETURN 'undone';";
            let close = "RETURN post(); EXCEPTION WHEN OTHERS THEN RETURN 'caught';";
            let routines = [function("post", post), function("close_day", close)];
            let (cluster, mut session, server) =
                before_an_outage(&[&routines[0], &routines[1]]).await;
            session.start_waiting(call).await;
            sleep(Duration::from_secs(59)).await;
            server.kill();
            assert_eq!(session.answer().await, "ERROR:  40001", "{call}");
            baton_testbed::start_block_server(server, cluster.storage());
            sleep(Duration::from_secs(5)).await;
            session.run("BEGIN; SAVEPOINT a; ROLLBACK TO a; COMMIT").await;
            let posted = "SELECT count(*) FROM history WHERE is_posted";
            assert_eq!(session.ask(posted).await, "0, SELECT 1");
        });
    }
}

//! Users' code gives the same results in a forwarded transaction as on its client's own node.

use baton_sql::Request;

use crate::errands::Stage;
use crate::frames::simulate;
use crate::harness::*;

/// Calls a function with these steps beside a payment, and says whether the home committed that.
async fn forward(stage: &mut Stage, name: &str, steps: &str) -> (String, bool) {
    let sql = format!(
        "CREATE FUNCTION {name}() RETURNS text LANGUAGE plpgsql AS $$ BEGIN {steps} END $$"
    );
    stage.home.run(&sql).await;
    let before = errands_committed();
    let answer = stage.beside_a_payment(&[&format!("SELECT {name}()")]).await;
    (answer.replace(", SELECT 1", ""), errands_committed() > before)
}

#[test]
fn the_home_runs_handlers_and_reads_the_sessions_settings() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        stage.origin.run("SET app.clerk = 'ann'").await;
        let steps = "UPDATE account SET balance = -1 WHERE id = 1;
            EXCEPTION WHEN check_violation THEN RETURN current_setting('app.clerk');";
        assert_eq!(forward(&mut stage, "refused", steps).await, ("ann".into(), true));
        let steps = "RETURN current_setting('session_authorization');";
        assert_eq!(forward(&mut stage, "who", steps).await, ("baton".into(), false));
    });
}

fn catch_a_decline(bug: Option<&str>) {
    simulate(bug, async {
        let mut stage = Stage::new().await;
        let steps = "RETURN baton_node_id();
            EXCEPTION WHEN OTHERS OR feature_not_supported THEN RETURN 'caught';";
        let (answer, _) = forward(&mut stage, "node", steps).await;
        let own = stage.origin.ask("SELECT baton_node_id()").await.replace(", SELECT 1", "");
        assert_eq!(answer, own, "the home came to another result");
    });
}

#[test]
fn no_handler_catches_what_the_home_declines_for() {
    catch_a_decline(None);
}

#[test]
#[should_panic(expected = "the home came to another result")]
fn a_caught_decline_is_noticed() {
    catch_a_decline(Some("errand-catches-its-decline"));
}

fn change_the_session(bug: Option<&str>) {
    simulate(bug, async {
        let mut stage = Stage::new().await;
        for (name, step, check) in [
            ("a", "SET app.a = 1", "SHOW app.a"),
            ("b", "PERFORM set_config('app.b', '1', false)", "SHOW app.b"),
            ("c", "PREPARE c AS SELECT 1", "EXECUTE c"),
            ("d", "EXECUTE 'DECLARE d CURSOR WITH HOLD FOR SELECT 1'", "FETCH d"),
            ("e", "PERFORM pg_advisory_lock(7)", "SELECT pg_advisory_unlock(7)::int"),
        ] {
            let steps = format!("INSERT INTO entry DEFAULT VALUES; {step}; RETURN 'done';");
            assert_eq!(forward(&mut stage, name, &steps).await.0, "done");
            assert!(stage.origin.ask(check).await.starts_with("1, "), "the session lacks {step}");
        }
        assert_eq!(stage.home.ask("SELECT count(*) FROM entry").await, "5, SELECT 1");
    });
}

#[test]
fn what_outlasts_the_transaction_is_done_once_and_in_the_clients_session() {
    change_the_session(None);
}

#[test]
#[should_panic(expected = "the session lacks")]
fn a_setting_that_stays_at_the_home_is_noticed() {
    change_the_session(Some("errand-runs-any-statement"));
}

fn defer_a_trigger(bug: Option<&str>) {
    simulate(bug, async {
        let mut stage = Stage::new().await;
        let schema = "
            CREATE TABLE audit (n int PRIMARY KEY); CREATE SEQUENCE stamp START 500;
            CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF NEW.n = 1 THEN INSERT INTO audit VALUES (2); END IF;
                IF NEW.n = 2 THEN PERFORM nextval('stamp'); END IF;
                IF NEW.n = 3 THEN RAISE WARNING 'late'; END IF;
                RETURN NULL;
            END $$;
            CREATE CONSTRAINT TRIGGER stamp AFTER INSERT ON audit INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION stamp()";
        stage.home.run(schema).await;
        let before = errands_committed();
        assert_eq!(stage.beside_a_payment(&["INSERT INTO audit VALUES (1)"]).await, "INSERT 0 1");
        assert_eq!(errands_committed(), before + 1);
        assert_eq!(
            stage.origin.ask("SELECT lastval()").await,
            "500, SELECT 1",
            "the reply left it out"
        );
        let answer = stage.beside_a_payment(&["INSERT INTO audit VALUES (3)"]).await;
        assert!(answer.contains("WARNING:  01000"), "{answer}");
    });
}

#[test]
fn the_reply_covers_deferred_triggers_and_those_that_they_defer() {
    defer_a_trigger(None);
}

#[test]
#[should_panic(expected = "the reply left it out")]
fn a_reply_from_before_the_deferred_triggers_is_noticed() {
    defer_a_trigger(Some("errand-signs-before-deferred-triggers"));
}

#[test]
fn notices_and_raised_errors_come_from_the_home_and_nothing_runs_twice() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        stage.home.run("CREATE SEQUENCE runs").await;
        let steps = "RAISE NOTICE 'paid'; RETURN nextval('runs');";
        assert_eq!(forward(&mut stage, "loud", steps).await, ("NOTICE:  00000, 1".into(), true));
        let steps = "INSERT INTO entry DEFAULT VALUES; PERFORM loud(); RAISE SQLSTATE 'PAY01';";
        let refused = "NOTICE:  00000, ERROR:  PAY01";
        assert_eq!(forward(&mut stage, "refuse", steps).await, (refused.into(), false));
        let traces = "SELECT currval('runs'), count(*) FROM entry";
        assert_eq!(stage.origin.ask(traces).await, "2|0, SELECT 1");
        let block = || {
            pipeline(&[
                "BEGIN",
                "UPDATE account SET balance = 1 WHERE id = 1",
                "SELECT refuse()",
                "COMMIT",
            ])
        };
        for _ in 0..2 {
            let replies = stage.origin.exchange(block()).await;
            assert_eq!(replies, stage.home.exchange(block()).await);
            stage.origin.run("ROLLBACK").await;
            stage.home.run("ROLLBACK").await;
        }
        assert_eq!(baton_simhost::times_reached("errand: a routine raises an error"), 3);
    });
}

/// The home has been cut off from storage, so what its cache shows may be out of date.
fn raise_at_a_lone_home(bug: Option<&str>) {
    simulate(bug, async {
        let mut stage = Stage::new().await;
        forward(&mut stage, "refuse", "RAISE SQLSTATE 'PAY01';").await;
        stage.home_node.machine.link_to(stage.storage).hold();
        let asking = stage.beside_a_payment(&["SELECT refuse()"]);
        let answer = baton_host::timeout(std::time::Duration::from_millis(200), asking).await;
        assert!(answer.is_err(), "it answered alone");
    });
}

#[test]
fn a_raised_error_waits_for_the_homes_round_trip() {
    raise_at_a_lone_home(None);
}

#[test]
#[should_panic(expected = "it answered alone")]
fn a_raised_error_without_a_round_trip_is_noticed() {
    raise_at_a_lone_home(Some("errand-raises-unconfirmed"));
}

#[test]
fn a_call_goes_to_the_home_of_the_hot_row_that_its_arguments_name() {
    simulate(None, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let mut sessions = [nodes[0].connect().await, nodes[1].connect().await];
        let schema = "
            CREATE TABLE account (id int PRIMARY KEY, balance int);
            INSERT INTO account SELECT generate_series(1, 5000), 0;
            CREATE FUNCTION credit(amount int, ids int[]) RETURNS void LANGUAGE plpgsql AS $$
            DECLARE leg record;
            BEGIN
                FOR leg IN SELECT unnest(ids) AS payee LOOP
                    UPDATE account SET balance = balance + amount WHERE id = leg.payee;
                END LOOP;
            END $$";
        sessions[0].run(schema).await;
        for session in &mut sessions {
            session.exchange([parse("credit", "SELECT credit($1, $2)"), Request::Sync]).await;
        }
        let credit =
            |ids: &str| vec![bind("", "credit", &["2", ids]), execute("", 0), Request::Sync];
        make_hot(&mut sessions, || credit("{1}")).await;
        for (ids, errands) in [("{1}", 1), ("{5000}", 0)] {
            let before = errands_committed();
            for session in &mut sessions {
                session.exchange(credit(ids)).await;
            }
            assert_eq!(errands_committed() - before, errands, "{ids}");
        }
        assert_eq!(sessions[0].ask("SELECT sum(balance) FROM account").await, "408, SELECT 1");
    });
}

#[test]
fn what_an_immutable_call_gave_in_one_errand_is_not_given_to_the_next() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        let functions = "
            CREATE FUNCTION tenant() RETURNS text IMMUTABLE RETURN current_setting('app.tenant');
            CREATE FUNCTION whose() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN tenant(); END'";
        stage.home.run(functions).await;
        let before = errands_committed();
        // The home can't tell one session with new settings from another session.
        for tenant in 0..8 {
            stage.origin.run(&format!("SET app.tenant = {tenant}")).await;
            let answer = stage.beside_a_payment(&["SELECT whose()"]).await;
            assert_eq!(answer, format!("{tenant}, SELECT 1"));
        }
        assert!(errands_committed() >= before + 6);
    });
}

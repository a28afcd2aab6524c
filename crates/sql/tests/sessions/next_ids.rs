//! An ID from `baton_next_xact_id()` never passes from an attempt that failed to one that commits.

use std::time::Duration;

use baton_host::sleep;

use crate::errands::Stage;
use crate::frames::simulate;
use crate::harness::*;

const WRITE: &str = "INSERT INTO entry DEFAULT VALUES";

async fn next_id(session: &mut Connection) -> String {
    session.ask("SELECT baton_next_xact_id()").await.replace(", SELECT 1", "")
}

async fn outcome(session: &mut Connection, id: &str) -> String {
    session.ask(&format!("SELECT baton_outcome('{id}')")).await.replace(", SELECT 1", "")
}

#[test]
fn an_attempt_that_fails_before_it_writes_shares_its_id_with_no_commit() {
    with_session(async |session| {
        session.run("CREATE TABLE entry (id int)").await;
        let attempts: [&[&str]; 4] = [
            &["INSERT INTO entry VALUES (1 / 0)"],
            &["INSERT INTO"],
            &["BEGIN; SELECT 1 / 0", "ROLLBACK"],
            &["BEGIN; SAVEPOINT s; SELECT 1 / 0", "ROLLBACK"],
        ];
        for (attempt, asks_anew) in attempts.iter().flat_map(|it| [(it, true), (it, false)]) {
            let failed = next_id(session).await;
            for sql in *attempt {
                session.ask(sql).await;
            }
            if asks_anew {
                let id = next_id(session).await;
                session.run(WRITE).await;
                assert_eq!(outcome(session, &id).await, "committed");
            } else {
                // The client may take the old ID for this attempt's.
                assert_eq!(session.ask(WRITE).await, "ERROR:  40001", "{attempt:?}");
                session.run(WRITE).await;
            }
            assert_eq!(outcome(session, &failed).await, "aborted", "{attempt:?}");
        }
    });
}

#[test]
fn a_transaction_that_gets_over_an_error_keeps_its_id() {
    with_session(async |session| {
        session.run("CREATE TABLE entry (id int)").await;
        let id = next_id(session).await;
        session.ask("BEGIN; SAVEPOINT s; SELECT 1 / 0").await;
        session.run(&format!("ROLLBACK TO s; {WRITE}; COMMIT")).await;
        assert_eq!(outcome(session, &id).await, "committed");
    });
}

#[test]
fn an_errand_that_writes_and_then_fails_spends_its_id() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        let refuse = "CREATE FUNCTION refuse() RETURNS void LANGUAGE plpgsql
            AS $$ BEGIN RAISE 'no'; END $$";
        stage.home.run(refuse).await;
        let mut admin = stage.home_node.connect().await;
        let cancel = format!("SELECT pg_cancel_backend({})", stage.origin.key.pid);
        stage.home.run(WRITE).await;
        stage.home.run("BEGIN; SELECT FROM entry FOR UPDATE").await;
        for (call, error) in [("SELECT refuse()", "P0001"), ("DELETE FROM entry", "57014")] {
            let id = next_id(&mut stage.origin).await;
            let cancelling = async {
                sleep(Duration::from_millis(300)).await;
                admin.run(&cancel).await;
            };
            let calls = [call];
            let (answer, ()) = futures::join!(stage.beside_a_payment(&calls), cancelling);
            assert_eq!(answer, format!("ERROR:  {error}"));
            stage.origin.run(WRITE).await;
            assert_eq!(outcome(&mut admin, &id).await, "aborted", "{call}");
        }
    });
}

#[test]
fn an_errand_that_its_own_node_runs_again_keeps_its_id() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        let id = next_id(&mut stage.origin).await;
        assert!(stage.beside_a_payment(&["SELECT baton_node_id()"]).await.ends_with("SELECT 1"));
        assert_eq!(outcome(&mut stage.home, &id).await, "committed");
    });
}

#[test]
fn nor_does_one_that_its_client_or_its_pool_gives_up() {
    with_session(async |session| {
        session.run("CREATE TABLE entry (id int)").await;
        for ending in ["BEGIN; TABLE entry; ROLLBACK", "TABLE entry; ROLLBACK", "RESET ALL"] {
            let abandoned = next_id(session).await;
            session.run(ending).await;
            assert_eq!(session.ask(WRITE).await, "ERROR:  40001", "{ending}");
            session.run(WRITE).await;
            assert_eq!(outcome(session, &abandoned).await, "aborted", "{ending}");

            next_id(session).await;
            session.run(ending).await;
            let id = next_id(session).await;
            session.run(WRITE).await;
            assert_eq!(outcome(session, &id).await, "committed", "{ending}");
        }
    });
}

#[test]
fn an_id_outlasts_what_can_have_been_no_attempt_to_write() {
    with_session(async |session| {
        session.run("CREATE TABLE entry (id int)").await;
        for between in ["TABLE entry", "ROLLBACK", "BEGIN READ ONLY; TABLE entry; ROLLBACK"] {
            let id = next_id(session).await;
            session.run(between).await;
            session.run(WRITE).await;
            assert_eq!(outcome(session, &id).await, "committed", "{between}");
        }
    });
}

#[baton_bugs::open_bug("unused-next-id-passes-on", "the next client has taken the ID")]
#[test]
fn a_pool_that_sends_nothing_between_two_clients_passes_no_id_on() {
    with_session(async |pooled| {
        pooled.run("CREATE TABLE entry (id int)").await;
        let first_clients = next_id(pooled).await;
        // The first client leaves here, and the pool gives its session to a second.
        pooled.run(WRITE).await;
        assert_ne!(
            outcome(pooled, &first_clients).await,
            "committed",
            "the next client has taken the ID"
        );
    });
}

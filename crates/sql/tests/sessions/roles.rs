//! What one role can't see of another, or do to it, from any node.

use std::time::Duration;

use futures::future::join;

use crate::across_nodes::with_two;
use crate::harness::*;
use crate::observing::{ACCOUNTS, guest};

#[test]
fn a_role_sees_neither_the_statements_nor_the_keys_of_another() {
    with_two(1, async |nodes, a, b| {
        a.run(ACCOUNTS).await;
        a.run("BEGIN; DELETE FROM accounts WHERE id = 7").await;
        b.start_waiting("DELETE FROM accounts WHERE id = 7").await;
        let mut guest = guest(&nodes[2]).await;
        let others =
            "SELECT DISTINCT state, wait_event, query FROM pg_stat_activity WHERE node_id < 3";
        assert_eq!(guest.ask(others).await, "NULL|NULL|<insufficient privilege>, SELECT 1");
        let waits = "SELECT table_name, key FROM baton_lock_waits";
        assert_eq!(guest.ask(waits).await, "accounts|NULL, SELECT 1");
        for function in ["pg_cancel_backend", "pg_terminate_backend"] {
            let interrupt = format!("SELECT {function}(pid) FROM baton_lock_waits");
            assert_eq!(guest.ask(&interrupt).await, "ERROR:  42501");
        }
        assert_eq!(guest.ask("SELECT baton_hold_spare_locks(1)").await, "ERROR:  42501");
        a.run("ROLLBACK").await;
        assert_eq!(b.answer().await, "DELETE 1");
    });
}

#[test]
fn a_password_is_never_shown_as_a_statement() {
    with_two(1, async |_, a, b| {
        let shown = "SELECT query FROM pg_stat_activity WHERE node_id = 1";
        for start in
            ["CREATE USER app WITH PASSWORD", "alter role app password", "ALTER ROEL PASSWORD"]
        {
            a.ask(&format!("{start} 'hunter2'")).await;
            let seen = b.ask(shown).await;
            assert!(seen.ends_with("SELECT 1") && !seen.contains("hunter2"), "{seen}");
        }
    });
}

#[test]
fn a_revocation_on_one_node_stops_a_prepared_statement_on_another() {
    with_two(1, async |nodes, admin, _| {
        admin.run(ACCOUNTS).await;
        admin.run("CREATE ROLE readers; GRANT SELECT ON accounts TO readers").await;
        let mut guest = guest(&nodes[1]).await;
        let read = || [bind("", "read", &[]), execute("", 0), baton_sql::Request::Sync];
        admin.run("GRANT readers TO guest").await;
        let sql = "SELECT v FROM accounts WHERE bank = 'north' AND id = 1";
        guest.exchange([parse("read", sql), baton_sql::Request::Sync]).await;
        for (revoke, grant) in [
            ("REVOKE readers FROM guest", "GRANT readers TO guest"),
            ("REVOKE SELECT ON accounts FROM readers", "GRANT SELECT ON accounts TO readers"),
            ("ALTER ROLE guest NOINHERIT", "ALTER ROLE guest SUPERUSER"),
            ("ALTER ROLE guest NOSUPERUSER", "ALTER ROLE guest INHERIT"),
        ] {
            guest.send(read());
            assert_eq!(guest.answer().await, "0, SELECT 1", "before {revoke}");
            admin.run(revoke).await;
            guest.send(read());
            assert_eq!(guest.answer().await, "ERROR:  42501", "{revoke}");
            admin.run(grant).await;
        }
    });
}

#[test]
fn a_role_without_rights_cannot_queue_for_a_table_and_so_hold_up_its_users() {
    with_two(1, async |nodes, admin, _| {
        admin.run(ACCOUNTS).await;
        admin.run("CREATE SEQUENCE s; CREATE INDEX by_v ON accounts (v)").await;
        admin.run("CREATE SCHEMA guest AUTHORIZATION guest; CREATE VIEW w AS TABLE accounts").await;
        let mut guest = guest(&nodes[1]).await;
        admin.run("GRANT SELECT ON accounts TO guest").await;
        guest.run("CREATE VIEW mine AS TABLE accounts").await;
        admin.run("BEGIN; UPDATE accounts SET v = nextval('s') WHERE id = 1; TABLE w").await;
        guest.run("SET lock_timeout = 100").await;
        for attempt in [
            "BEGIN; LOCK accounts",
            "BEGIN; LOCK mine",
            "TRUNCATE accounts",
            "DROP TABLE accounts",
            "DROP INDEX by_v",
            "DROP VIEW w",
            "ALTER TABLE accounts ADD x int",
            "ALTER TABLE accounts RENAME TO x",
            "ALTER INDEX by_v RENAME TO x",
            "ALTER SEQUENCE s RESTART",
            "CREATE INDEX ON accounts (v)",
            "CREATE INDEX CONCURRENTLY ON accounts (v)",
            "CREATE OR REPLACE VIEW public.w AS TABLE accounts",
            "CREATE TABLE x (a text, b int, FOREIGN KEY (a, b) REFERENCES accounts)",
            "DROP SCHEMA public CASCADE",
        ] {
            let answer = guest.ask(attempt).await;
            assert!(answer.ends_with("ERROR:  42501"), "{attempt}: {answer}");
            guest.ask("ROLLBACK").await;
        }
    });
}

#[test]
fn a_pipeline_that_runs_on_another_node_keeps_its_role() {
    with_two(1, async |nodes, admin, _| {
        admin.run(ACCOUNTS).await;
        admin.run("GRANT SELECT, UPDATE ON accounts TO guest").await;
        let mut guests = [guest(&nodes[1]).await, guest(&nodes[2]).await];
        let update = "UPDATE accounts SET v = v + 1 WHERE bank = 'north' AND id = 1 \
            RETURNING current_user, session_user";
        make_hot(&mut guests, || pipeline(&[update])).await;
        let ([mut a, mut b], before) = (guests, errands_committed());
        let work = async |session: &mut Connection, times, expected| {
            for _ in 0..times {
                session.send(pipeline(&[update]));
                assert_eq!(session.answer().await, expected);
            }
        };
        let allowed = "guest|guest, UPDATE 1";
        join(work(&mut a, 300, allowed), work(&mut b, 300, allowed)).await;
        assert!(errands_committed() >= before + 300);
        admin.run("REVOKE UPDATE ON accounts FROM guest").await;
        join(work(&mut a, 5, "ERROR:  42501"), work(&mut b, 5, "ERROR:  42501")).await;
    });
}

#[test]
fn a_session_does_not_become_the_next_role_of_its_name() {
    for replace in ["DROP ROLE guest", "ALTER ROLE guest RENAME TO former"] {
        with_two(1, async move |nodes, admin, _| {
            admin.run(ACCOUNTS).await;
            let mut old = guest(&nodes[1]).await;
            admin.run(&format!("{replace}; CREATE USER guest SUPERUSER")).await;
            for attempt in ["RESET SESSION AUTHORIZATION", "DISCARD ALL", "RESET ROLE"] {
                old.run(attempt).await;
                assert_eq!(old.ask("TABLE accounts").await, "ERROR:  42501", "{attempt}");
            }
            assert_eq!(old.ask("SET SESSION AUTHORIZATION guest").await, "ERROR:  42501");
        });
    }
}

#[test]
fn a_role_sees_no_key_in_a_schema_that_it_may_not_use() {
    with_two(1, async |nodes, a, b| {
        a.run(ACCOUNTS).await;
        let mut guest = guest(&nodes[2]).await;
        a.run("GRANT SELECT ON accounts TO guest").await;
        a.run("BEGIN; DELETE FROM accounts WHERE id = 7").await;
        b.start_waiting("DELETE FROM accounts WHERE id = 7").await;
        let key = "SELECT key IS NULL FROM baton_lock_waits";
        assert_eq!(guest.ask(key).await, "f, SELECT 1");
        nodes[0].connect().await.run("REVOKE USAGE ON SCHEMA public FROM public").await;
        assert_eq!(guest.ask(key).await, "t, SELECT 1");
    });
}

#[test]
fn a_statement_waits_for_no_lock_that_its_role_may_not_take() {
    with_two(1, async |nodes, a, _| {
        a.run(ACCOUNTS).await;
        let mut guest = guest(&nodes[1]).await;
        a.run(
            "CREATE TABLE parent (k int PRIMARY KEY); CREATE TABLE child (k int REFERENCES parent)",
        )
        .await;
        a.run("GRANT TRUNCATE ON parent TO guest").await;
        guest.run("SET lock_timeout = 100").await;
        a.run("BEGIN; LOCK child IN SHARE MODE; CREATE ROLE other").await;
        for statement in ["TRUNCATE parent CASCADE", "ALTER ROLE baton SET timezone = 'UTC'"] {
            assert_eq!(guest.ask(statement).await, "ERROR:  42501", "{statement}");
        }
        a.run("LOCK accounts, parent IN SHARE MODE").await;
        let grant = "GRANT SELECT ON ALL TABLES IN SCHEMA public TO guest";
        assert_eq!(guest.ask(grant).await, "ERROR:  42501");
    });
}

#[test]
fn a_verifier_with_a_huge_salt_is_refused() {
    with_session(async |session| {
        let key = format!("{}=", "A".repeat(43));
        for (length, expected) in [(24, "ALTER ROLE"), (1 << 20, "ERROR:  54000")] {
            let salt = "A".repeat(length);
            let set = format!("ALTER ROLE baton PASSWORD 'SCRAM-SHA-256$4096:{salt}${key}:{key}'");
            assert_eq!(session.ask(&set).await, expected);
        }
    });
}

#[test]
fn a_role_cannot_grow_a_record_past_its_limit_and_a_superuser_can_still_lock_it_out() {
    baton_simhost::run(1, async {
        let node = Cluster::with_large_journal().start_node(1).await;
        let mut admin = node.connect().await;
        admin.run("CREATE USER app; CREATE SCHEMA AUTHORIZATION app").await;
        let mut app = node.connect_with(&[("user", "app"), ("database", "baton")]).await.unwrap();
        app.run("CREATE TYPE a AS ENUM (); CREATE TYPE b AS ENUM (); CREATE TABLE t (c int)").await;
        let text = "x".repeat(4 << 20);
        for (first, second) in [("TYPE a", "TYPE b"), ("TABLE t", "COLUMN t.c")] {
            app.run(&format!("COMMENT ON {first} IS '{text}'")).await;
            let answer = app.ask(&format!("COMMENT ON {second} IS '{text}'")).await;
            assert_eq!(answer, "ERROR:  54000", "{second}");
        }
        admin.run(&format!("COMMENT ON TYPE app.b IS '{text}'")).await;
        app.run("ALTER TYPE a RENAME TO z").await;
        admin.run("ALTER ROLE app NOLOGIN PASSWORD 'another'").await;
    });
}

#[test]
fn a_reset_of_the_password_names_the_open_transaction_that_it_cannot_pass() {
    with_two(1, async |nodes, a, b| {
        let reset = async || {
            let engine = nodes[2].engine.clone();
            let reset = nodes[2].machine.call(async move { engine.reset_password("new").await });
            baton_host::timeout(Duration::from_secs(60), reset).await.expect("it ends").unwrap()
        };
        a.run("BEGIN; CREATE ROLE clerk").await;
        assert!(reset().await.unwrap_err().message.starts_with("an open transaction"));
        a.run("COMMIT").await;
        b.run("DROP ROLE clerk").await;
        assert_eq!(reset().await.unwrap(), "baton");
    });
}

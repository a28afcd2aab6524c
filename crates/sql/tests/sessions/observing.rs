//! What an operator on one node sees of the others: sessions, locks, waits, and what is hot.

use std::time::Duration;

use futures::future::join;

use crate::across_nodes::with_two;
use crate::harness::*;

const ACCOUNTS: &str = "CREATE TABLE accounts (bank text, id int, v int, PRIMARY KEY (bank, id)); \
    INSERT INTO accounts SELECT 'north', n, 0 FROM generate_series(1, 3000) n; CREATE USER guest";

async fn guest(node: &Node) -> Connection {
    node.connect_with(&[("user", "guest"), ("database", "baton")]).await.unwrap()
}

#[test]
fn each_kind_of_wait_names_its_lock_and_its_blocker() {
    with_two(1, async |nodes, a, b| {
        a.run(ACCOUNTS).await;
        a.run("CREATE UNIQUE INDEX by_v ON accounts (v) WHERE v > 5").await;
        let mut operator = nodes[2].connect().await;
        let waits = "SELECT w.node_id, locktype, wait_event, mode, table_name, index_name, key, \
            blocking_node_id, waited_ms BETWEEN 200 AND 900, ARRAY[blocking_pid] = pg_blocking_pids(pid) \
            FROM baton_lock_waits w JOIN pg_stat_activity USING (pid)";
        let update = "UPDATE accounts SET v = 1 WHERE bank = 'north' AND id = 7";
        for (held, wanted, shown) in [
            (update, update, "tuple|transactionid|ExclusiveLock|accounts|NULL|north, 7"),
            (update, "LOCK accounts", "relation|relation|AccessExclusiveLock|accounts|NULL|NULL"),
            ("LOCK accounts", update, "relation|relation|RowExclusiveLock|accounts|NULL|NULL"),
            (
                "INSERT INTO accounts VALUES ('south', 1, 9)",
                "INSERT INTO accounts VALUES ('south', 2, 9)",
                "tuple|transactionid|AccessExclusiveLock|accounts|by_v|NULL",
            ),
            (
                "SELECT pg_advisory_xact_lock(4, -2)",
                "SELECT pg_advisory_xact_lock_shared(4, -2)",
                "advisory|advisory|ShareLock|NULL|NULL|4, -2",
            ),
        ] {
            a.run(&format!("BEGIN; {held}")).await;
            b.start_waiting(&format!("BEGIN; {wanted}; ROLLBACK")).await;
            assert_eq!(operator.ask(waits).await, format!("2|{shown}|1|t|t, SELECT 1"));
            a.run("ROLLBACK").await;
            b.answer().await;
            assert_eq!(operator.ask(waits).await, "SELECT 0");
        }
    });
}

#[test]
fn pg_locks_lists_what_is_held_and_awaited_on_every_node() {
    with_two(1, async |nodes, a, b| {
        a.run("CREATE TABLE t AS SELECT 1 AS v; CREATE TABLE u ()").await;
        let mut operator = nodes[2].connect().await;
        let locks = "SELECT node_id, locktype, relation::regclass, objid, mode, granted \
            FROM pg_locks WHERE node_id < 3 AND locktype IN ('relation', 'advisory') ORDER BY 1, 2, 5";
        a.run("SELECT pg_advisory_lock(5); BEGIN; UPDATE t SET v = 2").await;
        a.run("SAVEPOINT s; LOCK u IN SHARE MODE").await;
        b.start_waiting("BEGIN; LOCK t").await;
        let expected = [
            "1|advisory|NULL|5|ExclusiveLock|t",
            "1|relation|t|NULL|RowExclusiveLock|t",
            "1|relation|u|NULL|ShareLock|t",
            "2|relation|t|NULL|AccessExclusiveLock|f",
            "SELECT 4",
        ];
        assert_eq!(operator.ask(locks).await, expected.join(", "));
        a.run("ROLLBACK TO s").await;
        assert!(!operator.ask(locks).await.contains("|u|"));
        a.run("COMMIT; SELECT pg_advisory_unlock(5)").await;
        b.answer().await;
        assert_eq!(operator.ask(locks).await, "2|relation|t|NULL|AccessExclusiveLock|t, SELECT 1");

        // The usual way to find the holder of a row.
        b.run("COMMIT; BEGIN; UPDATE t SET v = 3").await;
        a.start_waiting("UPDATE t SET v = 4").await;
        let pairs = "SELECT waiter.node_id, holder.node_id FROM pg_locks waiter \
            JOIN pg_locks holder USING (transactionid) WHERE holder.granted AND NOT waiter.granted";
        assert_eq!(operator.ask(pairs).await, "1|2, SELECT 1");
    });
}

#[test]
fn the_hottest_row_and_block_are_named_and_a_key_is_shown_only_to_a_reader() {
    with_two(1, async |nodes, a, b| {
        a.run(ACCOUNTS).await;
        let work = async |session: &mut Connection| {
            for n in 0..600 {
                let id = if n % 2 == 0 { 1500 } else { n * 5 };
                let sql = "UPDATE accounts SET v = v + 1 WHERE bank = 'north' AND id =";
                session.run(&format!("{sql} {id}")).await;
            }
        };
        let started = baton_host::now();
        join(work(a), work(b)).await;
        // Each of the 600 writes counts a tenth at first, and fades to 1/e in ten seconds.
        let least = 60.0 * (-started.elapsed().as_secs_f64() / 10.0).exp() / 2.0;
        let (mut operator, mut guest) = (nodes[2].connect().await, guest(&nodes[2]).await);
        let row = format!(
            "SELECT table_name, key, nodes, locks_per_s BETWEEN {least} AND 90 FROM baton_hot_rows LIMIT 1"
        );
        assert_eq!(operator.ask(&row).await, "accounts|north, 1500|2|t, SELECT 1");
        assert_eq!(guest.ask(&row).await, "accounts|NULL|2|t, SELECT 1");
        let block = "SELECT table_name, index_name, level, nodes FROM baton_hot_blocks LIMIT 1";
        assert_eq!(operator.ask(block).await, "accounts|NULL|0|2, SELECT 1");

        baton_host::sleep(Duration::from_secs(100)).await;
        let left = "SELECT count(*) FROM baton_hot_rows UNION ALL \
            SELECT count(table_name) FROM baton_hot_blocks";
        assert_eq!(operator.ask(left).await, "0, 0, SELECT 2");
    });
}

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

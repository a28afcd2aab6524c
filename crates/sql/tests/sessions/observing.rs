//! What an operator on one node sees of the others: sessions, locks, waits, and what is hot.

use std::time::Duration;

use futures::future::join;

use crate::across_nodes::with_two;
use crate::harness::*;

pub const ACCOUNTS: &str = "CREATE TABLE accounts (bank text, id int, v int, PRIMARY KEY (bank, id)); \
    INSERT INTO accounts SELECT 'north', n, 0 FROM generate_series(1, 3000) n; CREATE USER guest";

pub async fn guest(node: &Node) -> Connection {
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
fn a_slow_transaction_is_counted_with_what_it_waited_for() {
    with_two(1, async |nodes, a, b| {
        a.run(ACCOUNTS).await;
        let update = "UPDATE accounts SET v = 1 WHERE bank = 'north' AND id = 7";
        a.run(&format!("BEGIN; {update}")).await;
        b.start_waiting(update).await;
        baton_host::sleep(Duration::from_millis(400)).await;
        a.run("COMMIT").await;
        b.answer().await;
        // Time between transactions is nobody's wait.
        baton_host::sleep(Duration::from_secs(3)).await;
        b.run("SELECT 1").await;
        let slowest = "SELECT node_id, at_least_ms, transactions, cause FROM baton_waits \
            WHERE at_least_ms >= 256 AND waited_ms > 50 ORDER BY 1";
        let shown = nodes[2].connect().await.ask(slowest).await;
        assert_eq!(shown, "1|512|1|client, 2|512|1|lock, SELECT 2");
    });
}

#[test]
fn a_waiter_is_shown_with_all_that_block_it() {
    for (shared, exclusive) in [
        ("TABLE t", "LOCK t"),
        ("LOCK t IN SHARE MODE", "LOCK t IN EXCLUSIVE MODE"),
        ("SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_xact_lock(1)"),
    ] {
        with_two(1, async move |nodes, a, b| {
            let (mut first, mut second) = (nodes[2].connect().await, nodes[0].connect().await);
            let mut operator = nodes[1].connect().await;
            a.run("CREATE TABLE t (k int)").await;
            for (name, session) in [("a", &mut *a), ("b", &mut *b)] {
                session.run(&format!("BEGIN; SET application_name = {name}; {shared}")).await;
            }
            for (name, session) in [("c", &mut first), ("d", &mut second)] {
                session.run(&format!("BEGIN; SET application_name = {name}")).await;
                session.start_waiting(exclusive).await;
            }
            let blockers = "SELECT w.application_name, string_agg(h.application_name, '' \
                ORDER BY h.application_name) FROM pg_stat_activity w \
                JOIN pg_stat_activity h ON h.pid = ANY (pg_blocking_pids(w.pid)) GROUP BY 1 ORDER BY 1";
            assert_eq!(operator.ask(blockers).await, "c|ab, d|abc, SELECT 2", "{exclusive}");
        });
    }
}

#[test]
fn a_number_that_is_no_transactions_id_has_no_outcome() {
    with_session(async |session| {
        for function in ["pg_xact_status", "baton_outcome"] {
            assert_eq!(session.ask(&format!("SELECT {function}('4711')")).await, "ERROR:  22023");
        }
    });
}

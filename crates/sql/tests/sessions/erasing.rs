//! After `VACUUM FULL`, what a backup would copy holds nothing that was erased.

use std::time::Duration;

use baton_host::sleep;
use baton_sql::Request;
use baton_transactions::Config;

use crate::harness::*;

fn story(tell: impl AsyncFnOnce([Node; 2], [Connection; 2]) + 'static) {
    // Or else the search would miss a reply that is still stored.
    with_bug(Some("receipt-in-the-clear"), async move {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let sessions = [nodes[0].connect().await, nodes[1].connect().await];
        tell(nodes, sessions).await;
    });
}

#[test]
fn rows_keys_columns_and_tables_leave_no_trace() {
    story(async |nodes, [mut a, mut b]| {
        a.run(
            "CREATE TABLE t (card text PRIMARY KEY, pan text, note text UNIQUE, scan text);
             INSERT INTO t SELECT CASE WHEN g % 2 = 0 THEN 'erased' ELSE 'kept' END || g,
                 'erased', 'erased' || g, repeat('erased', g % 7 * 200)
                 FROM generate_series(1, 400) g;
             CREATE TABLE other AS SELECT 'erased' || g AS pan FROM generate_series(1, 400) g",
        )
        .await;
        b.run(
            "DELETE FROM t WHERE card LIKE 'e%'; UPDATE t SET note = NULL, scan = 'none';
             ALTER TABLE t DROP pan; DROP TABLE other",
        )
        .await;
        assert!(nodes[0].storage_holds("erased").await);
        assert_eq!(a.ask("VACUUM FULL t").await, "VACUUM");
        assert!(!nodes[0].storage_holds("erased").await);
        assert!(nodes[0].storage_holds("kept399").await);
        assert_eq!(b.ask("SELECT count(*), min(scan) FROM t").await, "200|none, SELECT 1");
        assert_eq!(nodes[1].check_indexes().await, [""; 0]);
    });
}

#[test]
fn nor_do_versions_that_an_old_snapshot_kept_or_replies_to_errands() {
    story(async |nodes, mut sessions| {
        sessions[0].run("CREATE TABLE t (id int PRIMARY KEY, pan text)").await;
        sessions[0].run("INSERT INTO t VALUES (1, '')").await;
        let mut old = nodes[0].connect().await;
        old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        let update = "UPDATE t SET pan = $1 WHERE id = 1 RETURNING pan";
        for session in &mut sessions {
            session.exchange([parse("update", update), Request::Sync]).await;
        }
        make_hot(&mut sessions, || pipeline(&["UPDATE t SET pan = '' WHERE id = 1"])).await;
        let before = errands_committed();
        for turn in 0..200 {
            let call = [bind("", "update", &[&format!("{turn}erased{turn}")]), execute("", 0)];
            sessions[turn % 2].exchange(call.into_iter().chain([Request::Sync])).await;
        }
        assert!(errands_committed() > before, "no receipt holds an erased value");
        sessions[0].run("BEGIN").await;
        sessions[0].run("UPDATE t SET pan = NULL; COMMIT").await;
        sessions[1].run("VACUUM FULL t").await;
        assert!(!nodes[0].storage_holds("erased").await);
        assert!(old.ask("SELECT * FROM t").await.contains("40001"));
    });
}

#[test]
fn nor_do_the_keys_at_which_the_vacuum_has_stood() {
    // A second death sets the pass's end within the first table, and the other keeps it from getting there.
    let is_kept = |deaths: u16, pause| async move {
        let (cluster, vacuum_delay) = (Cluster::with_large_journal(), Duration::from_millis(10));
        let node = cluster.start_node_with(1, Config { vacuum_delay, ..Config::tiny() }).await;
        let mut session = node.connect().await;
        for (table, key) in [("t", "erased"), ("u", "kept")] {
            let card = format!("'{key}' || g / 10 || repeat('x', 500) || g");
            let rows = format!("SELECT {card}, repeat('x', 1000) FROM generate_series(1, 5000) g");
            let create = format!("CREATE TABLE {table} (card text PRIMARY KEY, note text)");
            session.run(&format!("{create}; INSERT INTO {table} {rows}")).await;
        }
        for id in 2..2 + deaths {
            cluster.start_node(id).await.machine.kill();
            sleep(Duration::from_millis(pause)).await;
        }
        session.run("TRUNCATE t").await;
        session.run("VACUUM FULL t").await;
        node.storage_holds("erased").await
    };
    for (deaths, pauses, bug) in [
        (1, &[15_000][..], "vacuum-leaves-keys-in-unused-bytes"),
        (2, &[300, 900], "vacuum-keeps-an-erased-key"),
    ] {
        let is_ever_kept = |bug| pauses.iter().any(|&pause| with_bug(bug, is_kept(deaths, pause)));
        assert!(!is_ever_kept(None));
        assert!(is_ever_kept(Some(bug)), "{bug} went unnoticed");
    }
}

#[test]
fn with_no_table_named_the_catalog_is_purged_too() {
    story(async |nodes, [mut a, mut b]| {
        a.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
        a.run("ALTER TABLE t ADD pan text DEFAULT 'erased'").await;
        a.run(&format!("COMMENT ON COLUMN t.pan IS '{}'", "erased".repeat(1000))).await;
        b.run("ALTER TABLE t DROP pan").await;
        assert!(nodes[0].storage_holds("erased").await);
        b.run("VACUUM FULL").await;
        assert!(!nodes[0].storage_holds("erased").await);
    });
}

#[test]
fn a_table_of_another_role_is_passed_over_and_not_waited_for() {
    story(async |_, [mut a, mut b]| {
        a.run("CREATE TABLE t (id int); CREATE ROLE clerk").await;
        a.run("BEGIN; SELECT * FROM t").await;
        b.run("SET ROLE clerk").await;
        assert_eq!(b.ask("VACUUM FULL t").await, "WARNING:  01000, VACUUM");
    });
}

#[baton_bugs::open_bug("temporary-tables-reach-backups", "a backup would hold it")]
#[test]
fn no_backup_would_show_the_rows_of_a_temporary_table() {
    story(async |nodes, [mut a, _]| {
        a.run("CREATE TEMPORARY TABLE t AS SELECT reverse('emases') AS key").await;
        assert!(!nodes[0].storage_holds("sesame").await, "a backup would hold it");
    });
}

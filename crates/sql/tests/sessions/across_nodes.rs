//! DDL, privileges and locks, as sessions on other nodes meet them.

use std::cell::Cell;
use std::time::Duration;

use baton_sql::Request::Sync;
use futures::future::join;

use crate::harness::*;

thread_local! {
    pub static PLANTED: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Runs a test with three nodes, and a session on each of the first two.
pub fn with_two(
    seed: u64,
    test: impl AsyncFnOnce(&[Node], &mut Connection, &mut Connection) + 'static,
) {
    let config = baton_simhost::Config {
        planted: PLANTED.get().map(Into::into),
        ..baton_simhost::Config::new(seed)
    };
    baton_simhost::run_with(config, async move {
        let cluster = Cluster::new();
        let nodes =
            [cluster.start_node(1).await, cluster.start_node(2).await, cluster.start_node(3).await];
        test(&nodes, &mut nodes[0].connect().await, &mut nodes[1].connect().await).await;
    });
}

#[test]
fn ddl_is_hidden_until_it_commits_and_then_seen_at_once() {
    with_two(1, async |_, a, b| {
        a.run("BEGIN; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
        assert_eq!(b.ask("TABLE t").await, "ERROR:  42P01");
        a.run("COMMIT").await;
        b.exchange([parse("put", "INSERT INTO t VALUES ($1)"), Sync]).await;
        a.run("ALTER TABLE t ADD v int DEFAULT 7; CREATE UNIQUE INDEX ON t (v)").await;
        b.send([bind("", "put", &["2"]), execute("", 0), Sync]);
        assert_eq!(b.answer().await, "ERROR:  23505");
    });
}

#[test]
fn a_query_that_waited_for_ddl_finds_what_its_name_means_now() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TABLE t AS SELECT 'old'; CREATE TABLE u AS SELECT 'new'").await;
        assert_eq!(b.ask("TABLE t").await, "old, SELECT 1");
        a.run("BEGIN; ALTER TABLE t RENAME TO gone; ALTER TABLE u RENAME TO t").await;
        b.start_waiting("TABLE t").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "new, SELECT 1");
    });
}

#[test]
fn ddl_and_the_death_of_its_node_leave_other_tables_alone() {
    with_two(1, async |nodes, a, b| {
        b.run("CREATE TABLE mine (k int PRIMARY KEY); CREATE TABLE t (k int); INSERT INTO mine VALUES (0)").await;
        a.run("BEGIN; ALTER TABLE t ADD v int; CREATE TABLE half (k int); CREATE SCHEMA s").await;
        assert_eq!(b.ask("UPDATE mine SET k = 1").await, "UPDATE 1");
        nodes[0].machine.kill();
        assert_eq!(b.ask("UPDATE mine SET k = 2").await, "UPDATE 1");
        assert_eq!(b.ask("SELECT v FROM t").await, "ERROR:  42703");
        b.run("CREATE TABLE half (k int); CREATE SCHEMA s").await;
    });
}

#[test]
fn of_two_creators_of_one_name_the_second_fails() {
    with_two(1, async |_, a, b| {
        a.run("BEGIN; CREATE TABLE t (k int)").await;
        b.start_waiting("CREATE TABLE t (v text)").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "ERROR:  42P07");
    });
}

#[test]
fn a_drop_waits_for_a_dependent_that_is_being_made() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TABLE t (k int); CREATE TYPE e AS ENUM ('x'); CREATE SCHEMA s").await;
        for (create, drop) in [
            ("CREATE VIEW v AS TABLE t", "DROP TABLE t"),
            ("CREATE TABLE u (v e)", "DROP TYPE e"),
            ("CREATE SEQUENCE s.q", "DROP SCHEMA s"),
        ] {
            a.run(&format!("BEGIN; {create}")).await;
            b.start_waiting(drop).await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "ERROR:  2BP01", "{drop}");
        }
    });
}

#[test]
fn a_revoke_reaches_a_prepared_statement_at_once() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TABLE t (k int); CREATE ROLE readers; CREATE ROLE r IN ROLE readers").await;
        for revoke in ["REVOKE readers FROM r", "REVOKE SELECT ON t FROM readers"] {
            a.run("GRANT SELECT ON t TO readers; GRANT readers TO r").await;
            b.run("DEALLOCATE ALL; SET ROLE r; PREPARE q AS TABLE t; EXECUTE q").await;
            a.run(revoke).await;
            assert_eq!(b.ask("EXECUTE q").await, "ERROR:  42501", "{revoke}");
        }
    });
}

#[test]
fn an_open_transaction_sees_new_schemas_types_and_labels() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TYPE e AS ENUM ('old'); CREATE TABLE t (v e)").await;
        b.run("PREPARE q AS TABLE t; COMMIT; BEGIN; SELECT 1").await;
        a.run("ALTER TYPE e ADD VALUE 'new'").await;
        a.run("INSERT INTO t VALUES ('new')").await;
        assert_eq!(b.ask("EXECUTE q").await, "new, SELECT 1");
        a.run("CREATE SCHEMA s; CREATE TYPE s.e AS ENUM ('x')").await;
        assert_eq!(b.ask("SELECT 'x'::s.e").await, "x, SELECT 1");
    });
}

#[test]
fn a_snapshot_older_than_an_index_never_reads_it_short() {
    for create in [
        "CREATE INDEX ON t (v)",
        "CREATE INDEX CONCURRENTLY ON t (v)",
        "ALTER TABLE t ADD PRIMARY KEY (v)",
    ] {
        with_two(1, async move |_, a, b| {
            a.run("CREATE TABLE t (v int); INSERT INTO t VALUES (1)").await;
            b.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
            a.run("UPDATE t SET v = 2").await;
            a.run(create).await;
            let answer = b.ask("SELECT v FROM t WHERE v = 1").await;
            assert!(["1, SELECT 1", "ERROR:  40001"].contains(&&*answer), "{create}: {answer}");
        });
    }
}

#[test]
fn an_index_built_concurrently_misses_no_write() {
    build_beside_writers(&[], "CREATE UNIQUE INDEX CONCURRENTLY by_v ON t (v)", "CREATE INDEX");
}

#[test]
fn nor_does_one_that_is_rebuilt_concurrently() {
    let indexes = ["ALTER TABLE t ADD UNIQUE (v)", "CREATE INDEX ON t ((v % 7)) WHERE k > 0"];
    build_beside_writers(&indexes, "REINDEX TABLE CONCURRENTLY t", "REINDEX");
}

#[test]
fn a_tables_rebuild_passes_over_an_index_that_is_dropped_meanwhile() {
    with_two(1, async |nodes, a, b| {
        a.run("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)").await;
        a.run("CREATE INDEX first ON t (v); CREATE INDEX second ON t (v)").await;
        let mut blocker = nodes[2].connect().await;
        blocker.run("BEGIN; SELECT FROM t FOR UPDATE").await;
        a.start_waiting("REINDEX TABLE CONCURRENTLY t").await;
        b.start_waiting("DROP INDEX second").await;
        blocker.run("COMMIT").await;
        assert_eq!(b.answer().await, "DROP INDEX");
        assert_eq!(a.answer().await, "REINDEX");
        let names = "SELECT indexname FROM pg_indexes WHERE tablename = 't' ORDER BY 1";
        assert_eq!(a.ask(names).await, "first, t_pkey, SELECT 2");
        assert_eq!(nodes[0].check_indexes().await, [""; 0]);
    });
}

#[test]
fn and_over_the_twin_that_a_failed_rebuild_has_left() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TABLE t (k int PRIMARY KEY, v int UNIQUE); INSERT INTO t VALUES (1, 1)")
            .await;
        b.run("BEGIN; UPDATE t SET v = 2").await;
        a.run("SET statement_timeout = 500").await;
        assert_eq!(a.ask("REINDEX TABLE CONCURRENTLY t").await, "ERROR:  57014");
        b.run("COMMIT").await;
        a.run("RESET statement_timeout").await;
        assert_eq!(a.ask("REINDEX TABLE CONCURRENTLY t").await, "WARNING:  01000, REINDEX");
        let invalid = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
        assert_eq!(a.ask(invalid).await, "1, SELECT 1");
    });
}

fn build_beside_writers(setup: &[&'static str], build: &'static str, tag: &'static str) {
    for seed in 0..4 {
        let setup = setup.join(";");
        with_two(seed, async move |nodes, a, b| {
            a.run("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t SELECT n, n FROM generate_series(1, 3000) n").await;
            a.run(&setup).await;
            let (mut blocker, mut stager) = (nodes[2].connect().await, nodes[2].connect().await);
            let let_it_go_on = || baton_host::sleep(Duration::from_millis(300));
            // This writer knows nothing of the index.
            b.run("BEGIN; INSERT INTO t VALUES (0, 0), (5000, 5000)").await;
            a.send([query(build)]);
            let_it_go_on().await;
            stager.run("BEGIN; LOCK t IN ROW EXCLUSIVE MODE").await;
            b.run("COMMIT").await;
            let_it_go_on().await;
            // The build can't pass this row, so for a while it is certainly half done.
            blocker.run("BEGIN; UPDATE t SET v = -v WHERE k = 1501").await;
            stager.run("COMMIT").await;
            let built = Cell::new(false);
            let build = async {
                assert_eq!(a.answer().await, tag);
                built.set(true);
            };
            let write = async {
                let mut writes = 0;
                while !built.get() {
                    let (k, fresh) = (baton_host::random_u64() % 1500 * 2, 10_000 + writes);
                    b.run(&match writes % 4 {
                        0 => format!("UPDATE t SET v = {fresh} WHERE k = {k}"),
                        1 => format!("UPDATE t SET k = -{fresh} WHERE k = {k}"),
                        2 => format!("DELETE FROM t WHERE k = {k}"),
                        _ => format!("INSERT INTO t VALUES ({fresh}, {fresh})"),
                    })
                    .await;
                    writes += 1;
                    if writes == 100 {
                        blocker.run("COMMIT").await;
                    }
                }
                writes
            };
            let ((), writes) = join(build, write).await;
            assert_eq!(nodes[2].check_indexes().await, [""; 0]);
            assert!(writes >= 100, "the build passed a locked row");
        });
    }
}

#[test]
fn an_index_too_big_to_sort_in_memory_is_merged_from_runs() {
    with_two(1, async |nodes, a, _| {
        // Each key has over 1,000 bytes, so these make two runs and part of a third.
        a.run("CREATE TABLE t AS SELECT n * 7919 % 35000 AS v FROM generate_series(1, 35000) n")
            .await;
        a.run("CREATE UNIQUE INDEX ON t (v, repeat('x', 1000 + v * 0))").await;
        assert_eq!(nodes[0].check_indexes().await, [""; 0]);
        assert_eq!(
            a.ask("CREATE UNIQUE INDEX ON t ((v % 34999), repeat('x', 1000 + v * 0))").await,
            "ERROR:  23505"
        );
    });
}

#[test]
fn a_pipelined_read_sees_what_was_committed_before_it_arrived_or_while_it_waited() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TABLE t AS SELECT 0 AS v").await;
        b.exchange([
            parse("read", "TABLE t"),
            parse("lock", "SELECT pg_advisory_lock(1) FROM t"),
            Sync,
        ])
        .await;
        let run = |name| [bind("", name, &[]), execute("", 0)];
        b.run("BEGIN").await;
        b.exchange(run("read").into_iter().chain([Sync])).await;
        a.run("UPDATE t SET v = 1; SELECT pg_advisory_lock(1)").await;
        b.send([run("read"), run("lock"), run("read")].concat().into_iter().chain([Sync]));
        baton_host::sleep(std::time::Duration::from_millis(100)).await;
        a.run("UPDATE t SET v = 2; COMMIT; SELECT pg_advisory_unlock(1)").await;
        assert_eq!(b.answer().await, "1, SELECT 1, , SELECT 1, 2, SELECT 1");
    });
}

#[test]
fn baton_outcome_aborts_only_the_work_of_the_same_login() {
    with_two(1, async |nodes, admin, _| {
        admin.run("CREATE USER ann; CREATE USER bob").await;
        let login = async |node: &Node, user| {
            node.connect_with(&[("user", user), ("database", "baton")]).await.unwrap()
        };
        let mut ann = login(&nodes[0], "ann").await;
        for (asker, commit, outcome) in
            [("bob", "COMMIT", "committed"), ("ann", "ERROR:  40001", "aborted")]
        {
            let xid = ann.ask("BEGIN; SELECT pg_current_xact_id()").await;
            let mut asker = login(&nodes[1], asker).await;
            asker.send([query(&format!(
                "SELECT baton_outcome('{}')",
                xid.split(", ").nth(1).unwrap()
            ))]);
            baton_host::sleep(std::time::Duration::from_millis(100)).await;
            assert_eq!(ann.ask("COMMIT").await, commit);
            assert_eq!(asker.answer().await, format!("{outcome}, SELECT 1"));
        }
    });
}

#[test]
fn table_and_advisory_locks_hold_across_nodes() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TABLE t (k int)").await;
        a.run(
            "BEGIN; LOCK t IN SHARE MODE; SELECT pg_advisory_lock(1), pg_advisory_xact_lock(2, 3)",
        )
        .await;
        assert_eq!(
            b.ask("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock_shared(2, 3)").await,
            "f|f, SELECT 1"
        );
        assert_eq!(b.ask("LOCK t IN ROW EXCLUSIVE MODE NOWAIT; SELECT 1").await, "ERROR:  55P03");
        b.start_waiting("INSERT INTO t VALUES (1)").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "INSERT 0 1");
        assert_eq!(
            b.ask("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2, 3)").await,
            "f|t, SELECT 1"
        );
    });
}

#[test]
fn a_session_is_interrupted_from_another_node_only_by_who_may() {
    with_two(1, async |_, a, b| {
        let pid = a.ask("SELECT pg_backend_pid()").await.replace(", SELECT 1", "");
        a.start_waiting("SELECT pg_sleep(100)").await;
        b.run("CREATE ROLE r; SET ROLE r").await;
        assert_eq!(b.ask(&format!("SELECT pg_cancel_backend({pid})")).await, "ERROR:  42501");
        b.run(&format!("RESET ROLE; SELECT pg_cancel_backend({pid})")).await;
        assert_eq!(a.answer().await, "ERROR:  57014");
        let waiting = format!("SELECT pg_terminate_backend({pid}, 1000)");
        assert_eq!(b.ask(&waiting).await, "ERROR:  0A000");
        b.run(&format!("SELECT pg_terminate_backend({pid})")).await;
        assert_eq!(a.answer().await, "FATAL:  57P01, <closed>");
    });
}

#[test]
fn an_operator_sees_who_waits_for_whom() {
    with_two(1, async |nodes, a, b| {
        a.run("SET application_name = holder; CREATE TABLE t AS SELECT 1 AS v").await;
        let mut operator = nodes[2].connect().await;
        let waits = "SELECT waiter.node_id, waiter.wait_event, blocker.application_name \
            FROM pg_stat_activity waiter, pg_stat_activity blocker \
            WHERE waiter.wait_event_type = 'Lock' AND blocker.pid = ANY (pg_blocking_pids(waiter.pid))";
        for (statement, event) in
            [("UPDATE t SET v = 3", "transactionid"), ("TRUNCATE t", "relation")]
        {
            a.run("BEGIN; UPDATE t SET v = 2").await;
            b.start_waiting(statement).await;
            assert_eq!(operator.ask(waits).await, format!("2|{event}|holder, SELECT 1"));
            a.run("COMMIT").await;
            b.answer().await;
            assert_eq!(operator.ask(waits).await, "SELECT 0");
        }
    });
}

#[test]
#[should_panic = "INSERT 0 1"]
fn a_stale_plan_is_noticed() {
    PLANTED.set(Some("rule-23-stale-plan"));
    ddl_is_hidden_until_it_commits_and_then_seen_at_once();
}

#[test]
#[should_panic = "0, SELECT 1"]
fn a_snapshot_older_than_its_request_is_noticed() {
    PLANTED.set(Some("rule-20-snapshot-shared-with-later-request"));
    a_pipelined_read_sees_what_was_committed_before_it_arrived_or_while_it_waited();
}

#[test]
#[should_panic = "index by_v disagrees"]
fn an_index_that_misses_an_old_writer_is_noticed() {
    PLANTED.set(Some("index-built-before-old-writers-end"));
    an_index_built_concurrently_misses_no_write();
}

#[test]
fn serials_and_txids_rise_from_node_to_node() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TABLE t (n int, id serial, txid bigint DEFAULT txid_current())").await;
        for n in 1..=6 {
            let session = if n % 2 == 0 { &mut *a } else { &mut *b };
            session.run(&format!("INSERT INTO t VALUES ({n})")).await;
        }
        let listed = "SELECT array_agg(n ORDER BY txid), array_agg(id ORDER BY n) FROM t";
        assert_eq!(a.ask(listed).await, "{1,2,3,4,5,6}|{1,2,3,4,5,6}, SELECT 1");
        assert_eq!(
            b.ask("SELECT txid_current() = txid_current_if_assigned()").await,
            "t, SELECT 1"
        );
    });
}

#[test]
fn transaction_ids_are_not_put_in_order() {
    with_two(1, async |_, a, _| {
        a.run("CREATE TABLE t (id xid8 PRIMARY KEY); INSERT INTO t VALUES ('7')").await;
        assert_eq!(a.ask("SELECT DISTINCT id FROM t WHERE id = '7'").await, "7, SELECT 1");
        for rest in [
            "id FROM t ORDER BY 1",
            "id > '1' FROM t",
            "max(id) FROM t",
            "greatest(id, '1') FROM t",
            "rank() OVER (ORDER BY id) FROM t",
            "txid_status(7)",
        ] {
            assert_eq!(a.ask(&format!("SELECT {rest}")).await, "ERROR:  0A000", "{rest}");
        }
    });
}

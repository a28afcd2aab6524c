//! What a build of an index leaves behind when it fails, and what it leaves alone while it runs.

use std::time::Duration;

use crate::across_nodes::with_two;
use crate::harness::*;

#[test]
fn a_unique_index_whose_concurrent_build_failed_refuses_nothing() {
    with_session(async |session| {
        session.run("CREATE TABLE t (id int PRIMARY KEY, email text)").await;
        session.run("INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'b')").await;
        let build = "CREATE UNIQUE INDEX CONCURRENTLY one ON t (email)";
        assert_eq!(session.ask(build).await, "ERROR:  23505");
        session.run("INSERT INTO t VALUES (4, 'c'), (5, 'c')").await;
        let again = "INSERT INTO t VALUES (6, 'c') ON CONFLICT DO NOTHING";
        assert_eq!(session.ask(again).await, "INSERT 0 1");
        session.run("DELETE FROM t WHERE id > 2; REINDEX INDEX one").await;
        assert_eq!(session.ask("INSERT INTO t VALUES (3, 'b')").await, "ERROR:  23505");
    });
}

#[test]
fn a_unique_index_whose_concurrent_build_was_cancelled_refuses_nothing() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let [mut builder, mut first, mut second] =
            [node.connect().await, node.connect().await, node.connect().await];
        first.run("CREATE TABLE t (id int PRIMARY KEY, email text)").await;
        // The build waits for one writer before the index takes entries, and for the other afterwards.
        first.run("BEGIN; INSERT INTO t VALUES (1, 'a')").await;
        builder.start_waiting("CREATE UNIQUE INDEX CONCURRENTLY ON t (email)").await;
        second.run("BEGIN; INSERT INTO t VALUES (2, 'b')").await;
        first.run("COMMIT; SELECT pg_sleep(1)").await;
        first.run(&format!("SELECT pg_cancel_backend({})", builder.key.pid)).await;
        assert_eq!(builder.answer().await, "ERROR:  57014");
        let twice = "INSERT INTO t VALUES (3, 'c'), (4, 'c') ON CONFLICT DO NOTHING";
        assert_eq!(first.ask(twice).await, "INSERT 0 2");
    });
}

#[test]
fn the_row_that_failed_a_concurrent_build_can_be_mended_or_deleted() {
    with_session(async |session| {
        session.run("CREATE TABLE t (id int PRIMARY KEY, amount text)").await;
        session.run("INSERT INTO t VALUES (1, '10'), (2, 'n/a'), (3, '?')").await;
        let build = "CREATE INDEX CONCURRENTLY ON t ((amount::int))";
        assert_eq!(session.ask(build).await, "ERROR:  22P02");
        session.run("UPDATE t SET amount = '0' WHERE id = 2; DELETE FROM t WHERE id = 3").await;
        assert_eq!(session.ask("TABLE t").await, "1|10, 2|0, SELECT 2");
    });
}

#[test]
fn an_index_is_not_rebuilt_under_the_sessions_own_cursor() {
    with_session(async |session| {
        session.run("CREATE TABLE t (v int); CREATE INDEX by_v ON t (v)").await;
        session.run("BEGIN; DECLARE c CURSOR FOR SELECT FROM t WHERE v = 1").await;
        assert_eq!(session.ask("REINDEX INDEX by_v").await, "ERROR:  55006");
    });
}

#[test]
fn a_concurrent_build_makes_no_free_row_look_locked_and_still_holds_up_its_change() {
    with_two(1, async |nodes, builder, worker| {
        builder.run("CREATE TABLE job (id int PRIMARY KEY, code int)").await;
        builder.run("INSERT INTO job VALUES (1, 1), (2, 2), (3, 3)").await;
        let (mut first, mut second) = (nodes[2].connect().await, nodes[2].connect().await);
        // Writers take the build through its stages, and the last one stops it at its third row.
        let write = "BEGIN; LOCK job IN ROW EXCLUSIVE MODE";
        first.run(write).await;
        builder.start_waiting("CREATE UNIQUE INDEX CONCURRENTLY ON job (code)").await;
        second.run(write).await;
        first.run("COMMIT").await;
        baton_host::sleep(Duration::from_millis(100)).await;
        // It locks only the rows whose keys have been written meanwhile.
        first.run(&"UPDATE job SET code = -code WHERE id < 3;".repeat(2)).await;
        first.run("BEGIN; INSERT INTO job VALUES (4, 3)").await;
        second.run("COMMIT").await;
        baton_host::sleep(Duration::from_millis(100)).await;

        let next = "SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
        assert_eq!(worker.ask(next).await, "1, SELECT 1");
        worker.run("BEGIN; SELECT FROM job WHERE id = 2 FOR UPDATE NOWAIT").await;
        worker.start_waiting("UPDATE job SET code = 9 WHERE id = 2; COMMIT").await;
        first.run("ROLLBACK").await;
        assert_eq!(worker.answer().await, "UPDATE 1, COMMIT");
        assert_eq!(builder.answer().await, "CREATE INDEX");
        assert_eq!(nodes[0].check_indexes().await, [""; 0]);
    });
}

#[test]
fn an_index_whose_build_failed_is_not_ready() {
    with_session(async |session| {
        session
            .run("CREATE TABLE t (v int); CREATE INDEX ON t (v); INSERT INTO t VALUES (1), (1)")
            .await;
        assert_eq!(session.ask("CREATE UNIQUE INDEX CONCURRENTLY ON t (v)").await, "ERROR:  23505");
        let states = "SELECT indisvalid, indisready, indislive FROM pg_index ORDER BY indexrelid";
        assert_eq!(session.ask(states).await, "t|t|t, f|f|t, SELECT 2");
    });
}

#[test]
fn upserts_of_one_key_do_not_deadlock_beside_a_concurrent_rebuild() {
    for (seed, target) in (1..=4).flat_map(|it| [(it, "(code)"), (it, "ON CONSTRAINT one")]) {
        with_two(seed, async move |nodes, builder, blocker| {
            builder
                .run("CREATE TABLE t (id int PRIMARY KEY, code int CONSTRAINT one UNIQUE)")
                .await;
            builder.run("INSERT INTO t VALUES (0, 0)").await;
            let [mut early, mut late, mut rival] =
                [nodes[0].connect().await, nodes[1].connect().await, nodes[2].connect().await];
            let upsert =
                |id| format!("INSERT INTO t VALUES ({id}, 5) ON CONFLICT {target} DO NOTHING");
            // One upsert begins before the trees are swapped, and one after. Both then go on at once.
            blocker.run("BEGIN; SELECT FROM t FOR UPDATE").await;
            builder.start_waiting("REINDEX INDEX CONCURRENTLY one").await;
            rival.run("BEGIN; INSERT INTO t VALUES (1, 5)").await;
            early.start_waiting(&upsert(2)).await;
            blocker.run("COMMIT; SELECT pg_sleep(1)").await;
            late.start_waiting(&upsert(3)).await;
            assert_eq!(blocker.ask("INSERT INTO t VALUES (4, 0)").await, "ERROR:  23505");
            assert_eq!(blocker.constraint.lock().as_deref(), Some("one"));
            rival.run("ROLLBACK").await;
            let mut answers = [early.answer().await, late.answer().await];
            answers.sort();
            assert_eq!(answers, ["INSERT 0 0", "INSERT 0 1"], "{target}");
            assert_eq!(builder.answer().await, "REINDEX");
        });
    }
}

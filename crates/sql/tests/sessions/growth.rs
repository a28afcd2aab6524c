//! Costs that must not grow with a table, its history or a crowd. Each test counts work, or round trips
//! by the simulated clock.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::{Delay, times_reached};
use futures::future::join_all;

use crate::harness::*;

const ROUND_TRIP: Duration = Duration::from_millis(2);

fn run_far_apart(test: impl Future<Output = ()> + 'static) {
    let network_delay = Delay::exactly_micros(1000);
    baton_simhost::run_with(
        baton_simhost::Config { network_delay, ..baton_simhost::Config::new(1) },
        test,
    );
}

#[test]
fn a_statement_fetches_the_leaves_of_its_index_entries_side_by_side() {
    run_far_apart(async {
        let cluster = Cluster::with_large_journal();
        let fill =
            |ids| format!("INSERT INTO t SELECT g, md5(g::text) FROM generate_series({ids}) g");
        let index = "CREATE INDEX ON t (repeat(payer, 20))";
        let schema = format!(
            "CREATE TABLE t (id int PRIMARY KEY, payer text); {}; {index}",
            fill("1, 20000")
        );
        let first = cluster.start_node(1).await;
        first.connect().await.run(&schema).await;
        for (node, sql) in [
            (2, &*fill("20001, 20500")),
            (3, "UPDATE t SET payer = md5(payer), id = id - 1 WHERE id <= 500"),
            (4, "DELETE FROM t WHERE id BETWEEN 1001 AND 1500"),
        ] {
            let mut session = cluster.start_node(node).await.connect().await;
            let began = now();
            assert!(session.ask(sql).await.ends_with(" 500"));
            let round_trips = began.elapsed().div_duration_f32(ROUND_TRIP);
            assert!(round_trips < 150.0, "{sql} took {round_trips}");
        }
        assert_eq!(first.check_indexes().await, [""; 0]);
    });
}

#[test]
fn a_large_scattered_batch_remembers_its_own_keys_and_no_others() {
    with_session(async |session| {
        let sql = "CREATE TABLE t (id int PRIMARY KEY, n int);
            INSERT INTO t SELECT generate_series(1, 20010); COMMIT;
            DO 'BEGIN FOR i IN 1..20010 LOOP UPDATE t SET n = 1 WHERE id = i * 7919 % 20011; END LOOP; END'";
        session.run(sql).await;
        assert_eq!(times_reached("spans-merged"), 0);
    });
}

#[test]
fn one_survey_of_locks_finds_the_blockers_of_many_sessions() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut holder, mut waiters) = (nodes[0].connect().await, Vec::new());
        holder.run("CREATE TABLE t (id int); COMMIT; BEGIN; LOCK t").await;
        for node in nodes.iter().cycle().take(300) {
            waiters.push(node.connect().await);
        }
        waiters.iter().for_each(|waiter| waiter.send([query("TABLE t")]));
        sleep(Duration::from_millis(300)).await;
        let sql = "SELECT count(*) FROM pg_stat_activity WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))";
        assert_eq!(holder.ask(sql).await, "300, SELECT 1");
        assert!((1..20).contains(&times_reached("sql: all locks are surveyed for blockers")));
    });
}

#[test]
fn a_migrations_step_reads_only_the_neighbours_of_the_relation_that_has_changed() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut migration, mut other) = (nodes[0].connect().await, nodes[1].connect().await);
        for n in 0..1500 {
            migration.run(&format!("CREATE TYPE t{n} AS (a int)")).await;
        }
        let widths = "SELECT relnatts FROM pg_class WHERE relname IN ('t1', 't1400') ORDER BY oid";
        let mut report = nodes[1].connect().await;
        report.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {widths}")).await;
        migration.run(widths).await;
        for (changed, found) in [("t1", "2, 1"), ("t1400", "2, 2")] {
            let before = times_reached("catalog: a listed relation is read");
            migration.run(&format!("ALTER TYPE {changed} ADD ATTRIBUTE b int")).await;
            assert_eq!(other.ask(widths).await, format!("{found}, SELECT 2"));
            assert_eq!(report.ask(widths).await, "1, 1, SELECT 2");
            let read = times_reached("catalog: a listed relation is read") - before;
            assert!(read < 2 * 1500, "{read} were read for several lists");
        }
    });
}

#[test]
fn a_migrations_step_decodes_only_the_relations_that_have_changed() {
    with_session(async |session| {
        for n in 0..400 {
            session.run(&format!("CREATE TABLE t{n} (id int PRIMARY KEY)")).await;
        }
        session.run("SELECT 't0'::regclass").await;
        let decoded = times_reached("catalog: a listed relation is decoded");
        let look = "SELECT to_regclass('t1'), to_regclass('u'), to_regclass('t1_pkey'),
            (SELECT relnatts FROM pg_class WHERE relname = 't1')";
        for (step, found) in [
            ("ALTER TABLE t1 ADD n int", "t1|NULL|t1_pkey|2"),
            ("BEGIN; ALTER TABLE t1 RENAME TO u", "NULL|u|t1_pkey|NULL"),
            ("ALTER TABLE t2 RENAME TO t1", "t1|u|t1_pkey|1"),
            ("ROLLBACK", "t1|NULL|t1_pkey|2"),
            ("DROP TABLE t1", "NULL|NULL|NULL|NULL"),
            ("CREATE TABLE t1 (a int, b int, c int)", "t1|NULL|NULL|3"),
        ] {
            session.run(step).await;
            assert_eq!(session.ask(look).await, format!("{found}, SELECT 1"), "{step}");
        }
        assert!(times_reached("catalog: a listed relation is decoded") - decoded < 50);
    });
}

async fn read_old_snapshots() {
    let cluster = Cluster::new();
    let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
    let mut writers = [nodes[0].connect().await, nodes[1].connect().await];
    writers[0]
        .run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text); INSERT INTO t VALUES (1, 0)")
        .await;
    let mut reports = Vec::new();
    for n in 0..2000 {
        if n % 97 == 0 {
            reports.push((n, report_on(&nodes[0]).await));
        }
        // Each version fills a chunk.
        writers[n / 7 % 2]
            .run("UPDATE t SET n = n + 1, pad = repeat(md5(n::text), 20) WHERE id = 1")
            .await;
    }
    let visits = || {
        times_reached("history: a chunk is searched")
            + times_reached("history: a shortcut is taken")
    };
    for (n, mut report) in reports {
        let before = visits();
        assert_eq!(report.ask("SELECT n FROM t").await, format!("{n}, SELECT 1"));
        assert!(visits() - before < 150, "{} chunks for version {n}", visits() - before);
    }
}

async fn report_on(node: &Node) -> Connection {
    let mut report = node.connect().await;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t").await;
    report
}

#[test]
fn an_old_snapshot_reads_little_of_a_rows_history() {
    catches("shortcut-passes-its-snapshot", read_old_snapshots);
}

async fn build_beside_a_writer() {
    let node = Cluster::with_large_journal().start_node(1).await;
    let (mut builder, mut writer) = (node.connect().await, node.connect().await);
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int);
        INSERT INTO t SELECT g, g * 7919 % 20011 FROM generate_series(1, 20000) g";
    builder.run(schema).await;
    for (round, kind) in [(1, ""), (2, "UNIQUE")] {
        let (locked, is_built) = (times_reached("sql: a backfill locks a row"), Cell::new(false));
        let building = async {
            builder.run(&format!("CREATE {kind} INDEX CONCURRENTLY ON t (n)")).await;
            is_built.set(true);
        };
        let writing = async {
            let mut changed = 0;
            while !is_built.get() {
                // One row takes the key that another has given up.
                let id = 5000 * round + changed;
                writer
                    .run(&format!(
                        "WITH gone AS (DELETE FROM t WHERE id = {id} RETURNING n)
                    UPDATE t SET n = (TABLE gone) WHERE id = {id} + 1"
                    ))
                    .await;
                changed += 2;
            }
            changed
        };
        let ((), changed) = futures::join!(building, writing);
        assert_eq!(node.check_indexes().await, [""; 0]);
        assert!((1..=changed).contains(&(times_reached("sql: a backfill locks a row") - locked)));
    }
}

#[test]
fn a_concurrent_build_locks_only_the_rows_that_change_meanwhile() {
    catches("missing-entry-leaves-no-trace", build_beside_a_writer);
}

fn catches<F: Future<Output = ()> + 'static>(bug: &str, story: fn() -> F) {
    baton_simhost::run(1, story());
    let config =
        baton_simhost::Config { planted: Some(bug.into()), ..baton_simhost::Config::new(1) };
    let planted = std::panic::catch_unwind(|| drop(baton_simhost::run_with(config, story())));
    assert!(planted.is_err(), "{bug} went unnoticed");
}

#[test]
fn a_queue_sheds_its_old_leaves_soon_after_a_report_while_every_node_scans_them() {
    run_far_apart(async {
        let cluster = Cluster::with_large_journal();
        let nodes = join_all([1, 2, 3].map(|id| cluster.start_node(id))).await;
        let mut session = nodes[0].connect().await;
        let schema = "CREATE TABLE t (id int PRIMARY KEY, body text);
            INSERT INTO t SELECT generate_series(1, 6000), repeat('x', 1800)";
        session.run(schema).await;
        let report = report_on(&nodes[2]).await;
        session.run("DELETE FROM t WHERE id < 6000").await;
        let is_over = Cell::new(false);
        let consume = async |node: &Node| {
            let mut consumer = node.connect().await;
            while !is_over.get() {
                assert_eq!(consumer.ask("SELECT min(id) FROM t").await, "6000, SELECT 1");
                sleep(5 * ROUND_TRIP).await;
            }
        };
        let end_report = async {
            sleep(250 * ROUND_TRIP).await;
            drop(report);
            sleep(750 * ROUND_TRIP).await;
            is_over.set(true);
            session.ask("SELECT pg_relation_size('t') / 8192").await
        };
        let (_, size) = futures::join!(join_all(nodes.iter().map(consume)), end_report);
        let left: u32 = size.replace(", SELECT 1", "").parse().unwrap();
        assert!(left < 50, "{left} of 1,500 leaves are left");
    });
}

#[test]
fn a_large_hash_takes_its_rows_in_batches_and_misses_none() {
    with_session(async |session| {
        let schema = "CREATE TABLE t (id int PRIMARY KEY, k int, tags int[]);
            INSERT INTO t SELECT g, nullif(g % 5003, 0), CASE WHEN g % 50 = 0 THEN ARRAY[g] END
            FROM generate_series(1, 15009) g;
            CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u SELECT generate_series(4, 5010)";
        session.run(schema).await;
        for (sql, expected) in [
            (
                "SELECT count(*), sum(n) FROM (SELECT count(tags) AS n FROM t
                GROUP BY k HAVING sum(id) = 3 * k + 15009) g",
                "5002|300",
            ),
            ("SELECT count(*), sum(k - u.id) FROM t JOIN u ON u.id = k", "14997|0"),
            ("SELECT count(t.id), count(u.id) FROM t FULL JOIN u ON u.id = k", "15009|15005"),
            (
                "SELECT count(*), min(n) FROM (SELECT count(*) AS n FROM t a JOIN t b USING (k)
                GROUP BY a.id HAVING sum(b.id) = 3 * (a.id % 5003) + 15009) g",
                "15006|3",
            ),
        ] {
            let batches = || times_reached("query: a batch is read ahead of a large hash");
            let before = batches();
            assert_eq!(session.ask(sql).await, format!("{expected}, SELECT 1"), "{sql}");
            assert!(batches() > before + 100, "{sql}");
        }
    });
}

#[test]
fn the_first_inserts_into_a_new_index_split_no_leaves() {
    with_session(async |session| {
        let schema = "CREATE TABLE t (n int); INSERT INTO t SELECT generate_series(1, 20000);
            CREATE INDEX i ON t (n)";
        session.run(schema).await;
        let built = session.ask("SELECT pg_relation_size('i')").await;
        session.run("INSERT INTO t SELECT generate_series(1, 20000, 50)").await;
        assert_eq!(session.ask("SELECT pg_relation_size('i')").await, built);
    });
}

#[test]
fn an_old_snapshot_reads_few_chunks_of_a_row_that_also_takes_additions() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let mut writers = [node.connect().await, node.connect().await];
        let schema = "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL, pad text);
            INSERT INTO t VALUES (1, 0); ALTER TABLE t ALTER n SET (reservable = true)";
        writers[0].run(schema).await;
        let mut report = report_on(&node).await;
        for _ in 0..1000 {
            let add = async |writer: &mut Connection| {
                writer.run("UPDATE t SET n = n + 1 WHERE id = 1").await;
            };
            futures::future::join_all(writers.iter_mut().map(add)).await;
            writers[0].run("UPDATE t SET pad = repeat(md5(n::text), 20) WHERE id = 1").await;
        }
        let before = times_reached("history: a chunk is searched");
        assert_eq!(report.ask("SELECT n FROM t").await, "0, SELECT 1");
        let searched = times_reached("history: a chunk is searched") - before;
        assert!(searched < 150, "{searched} chunks for one version");
    });
}

/// Two nodes fold a row's additions, many of which are open at once, and snapshots are taken in between.
async fn read_between_additions() {
    const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
    let cluster = Cluster::new();
    let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
    let mut writers = futures::future::join_all((0..6).map(|at| nodes[at % 2].connect())).await;
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL, pad text);
        INSERT INTO t VALUES (1, 0); ALTER TABLE t ALTER n SET (reservable = true)";
    writers[0].run(schema).await;
    let (mut reports, random) = (Vec::new(), || baton_host::random_u64() as usize % 6);
    let (mut is_open, mut sum) = ([false; 6], 0);
    for step in 1..=12_000 {
        let at = random();
        writers[at].run(&if is_open[at] { "COMMIT".into() } else { format!("BEGIN; {ADD}") }).await;
        sum += u32::from(is_open[at]);
        is_open[at] ^= true;
        if step % 300 == 0 {
            for at in (0..6).filter(|&at| std::mem::take(&mut is_open[at])) {
                writers[at].run("COMMIT").await;
                sum += 1;
            }
            writers[random()].run("UPDATE t SET pad = md5(n::text) WHERE id = 1").await;
        } else if step % 29 == 0 {
            reports.push((sum, report_before_reading(&nodes[0]).await));
        }
    }
    for (sum, mut report) in reports {
        let before = times_reached("history: a chunk is searched");
        assert_eq!(report.ask("SELECT n FROM t").await, format!("{sum}, SELECT 1"));
        let searched = times_reached("history: a chunk is searched") - before;
        assert!(searched < 100, "{searched} chunks for version {sum}");
    }
}

async fn report_before_reading(node: &Node) -> Connection {
    let mut report = node.connect().await;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t WHERE id = 2").await;
    report
}

#[test]
fn a_shortcut_passes_no_addition_that_its_reader_sees() {
    baton_simhost::run(1, read_between_additions());
}

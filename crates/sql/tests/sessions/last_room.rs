//! The last room of a full disk goes to the work that frees some.

use std::time::Duration;

use baton_host::sleep;
use futures::future::join;

use crate::harness::*;

const SECOND: Duration = Duration::from_secs(1);
const REFUSED: &str = "ERROR:  53100";
const NARROW: &str = "CREATE TABLE narrow (id int PRIMARY KEY)";

/// A story must end well, and badly with each of the `bugs`.
fn tell(bugs: &[&str], story: impl AsyncFn(&Cluster, &Node, &mut Connection) + Copy + 'static) {
    let run = |planted| {
        let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
        baton_simhost::run_with(config, async move {
            let mut cache = baton_cache::Config::default();
            (cache.capacity_bytes, cache.working_set) = (4 << 20, 0);
            let cluster = Cluster::with_large_journal_and(cache);
            let config = baton_transactions::Config { ring_blocks: 16, ..Default::default() };
            let node = cluster.start_node_with(1, config).await;
            let mut session = node.connect().await;
            session.run("CREATE TABLE big (id bigserial PRIMARY KEY, pad text)").await;
            story(&cluster, &node, &mut session).await;
        });
    };
    run(None);
    for bug in bugs {
        let planted = std::panic::AssertUnwindSafe(|| run(Some(bug.to_string())));
        assert!(std::panic::catch_unwind(planted).is_err(), "{bug} went unnoticed");
    }
}

fn load(rows: usize) -> String {
    format!("INSERT INTO big (pad) SELECT repeat('x', 1000) FROM generate_series(1, {rows})")
}

async fn until_refused(session: &mut Connection, sql: &str) {
    for _ in 0..5000 {
        match session.ask(sql).await {
            answer if answer == REFUSED => return,
            answer => assert!(!answer.starts_with("ERROR"), "{answer}"),
        }
    }
    panic!("the disk never fills");
}

/// Another program takes the free room, also what the journal gives up, and inserts take the rest.
async fn fill(cluster: &Cluster, session: &mut Connection) {
    for rows in [100, 100, 1] {
        session.run("CHECKPOINT").await;
        cluster.storage().disk().set_room(Some(0));
        until_refused(session, &load(rows)).await;
        sleep(5 * SECOND).await;
    }
    until_refused(session, &load(1)).await;
}

/// The size of the files of tables, indexes and free blocks.
fn database_bytes(cluster: &Cluster) -> u64 {
    let files = cluster.storage().disk().files();
    files.iter().find(|(path, _)| path.ends_with("blocks/0000000000000000")).unwrap().1
}

#[test]
fn narrow_rows_can_be_deleted_though_their_leaves_are_full() {
    tell(&["deletes-get-no-room"], async |cluster, _, session| {
        session.run(NARROW).await;
        session.run("INSERT INTO narrow SELECT generate_series(1, 100000)").await;
        for (rows, count) in [
            ("id <= 60000", 60000),
            ("id IN (SELECT id FROM narrow ORDER BY id LIMIT 9000 FOR UPDATE SKIP LOCKED)", 9000),
        ] {
            fill(cluster, session).await;
            let answer = session.ask(&format!("DELETE FROM narrow WHERE {rows}")).await;
            assert_eq!(answer, format!("DELETE {count}"));
            sleep(20 * SECOND).await;
            session.run(&load(50)).await;
        }
    });
}

#[test]
fn a_delete_within_a_query_can_lock_its_rows() {
    tell(&[], async |cluster, _, session| {
        session.run(NARROW).await;
        session.run("INSERT INTO narrow SELECT generate_series(1, 9000)").await;
        fill(cluster, session).await;
        let purge = "WITH batch AS (SELECT id FROM narrow FOR UPDATE SKIP LOCKED),
            gone AS (DELETE FROM narrow WHERE id IN (TABLE batch) RETURNING id) SELECT count(*) FROM gone";
        assert_eq!(session.ask(purge).await, "9000, SELECT 1");
    });
}

#[test]
fn a_delete_can_set_the_references_to_its_rows_to_null() {
    tell(&[], async |cluster, _, session| {
        session.run(NARROW).await;
        let rows = "CREATE TABLE child (id int REFERENCES narrow ON DELETE SET NULL); CREATE INDEX ON child (id);
            INSERT INTO narrow SELECT generate_series(1, 3000); INSERT INTO child TABLE narrow";
        session.run(rows).await;
        fill(cluster, session).await;
        assert_eq!(session.ask("DELETE FROM narrow").await, "DELETE 3000");
    });
}

#[test]
fn a_delete_can_cascade_to_rows_that_a_trigger_locks() {
    tell(&[], async |cluster, _, session| {
        session.run(NARROW).await;
        let rows = "CREATE TABLE child (id int REFERENCES narrow ON DELETE CASCADE);
            CREATE FUNCTION allow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN old; END';
            CREATE TRIGGER allow BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION allow();
            INSERT INTO narrow VALUES (1); INSERT INTO child SELECT 1 FROM generate_series(1, 9000)";
        session.run(rows).await;
        fill(cluster, session).await;
        assert_eq!(session.ask("DELETE FROM narrow").await, "DELETE 1");
    });
}

async fn create_days(session: &mut Connection) {
    session.run("CREATE TABLE days (day int PRIMARY KEY, n int) PARTITION BY LIST (day)").await;
    for day in 0..365 {
        session.run(&format!("CREATE TABLE d{day} PARTITION OF days FOR VALUES IN ({day})")).await;
    }
}

/// It needs a new block for each table and index, and deletes leave only about 500.
#[baton_bugs::open_bug("truncate-of-many-partitions-needs-room", "the truncation is refused")]
#[test]
fn a_delete_that_is_too_large_leaves_room_to_truncate_many_partitions() {
    tell(&[], async |cluster, _, session| {
        create_days(session).await;
        session.run(&format!("{NARROW}; CREATE INDEX ON days (n)")).await;
        session.run("INSERT INTO narrow SELECT generate_series(1, 600000)").await;
        fill(cluster, session).await;
        assert_eq!(session.ask("DELETE FROM narrow").await, REFUSED);
        assert_ne!(session.ask("TRUNCATE days").await, REFUSED, "the truncation is refused");
    });
}

#[test]
fn partitions_can_be_detached_in_order_to_be_dropped() {
    tell(&[], async |cluster, _, session| {
        create_days(session).await;
        fill(cluster, session).await;
        for (day, how) in (0..40).zip(["", "CONCURRENTLY"].iter().cycle()) {
            session.run(&format!("ALTER TABLE days DETACH PARTITION d{day} {how}")).await;
        }
    });
}

#[test]
fn a_delete_that_is_too_large_leaves_room_to_truncate_and_to_delete_less() {
    tell(&["deletes-take-the-last-room"], async |cluster, _, session| {
        session.run(NARROW).await;
        session.run("INSERT INTO narrow SELECT generate_series(1, 600000)").await;
        fill(cluster, session).await;
        assert_eq!(session.ask("DELETE FROM narrow").await, REFUSED);
        // This node has no free blocks of its own.
        let mut other = cluster.start_node(2).await.connect().await;
        other.run("BEGIN; TRUNCATE big, narrow; ROLLBACK").await;
        assert_eq!(session.ask("DELETE FROM narrow WHERE id <= 50000").await, "DELETE 50000");
    });
}

#[baton_bugs::open_bug("last-room-goes-by-tree", "the delete has no room")]
#[test]
fn a_delete_of_any_size_finds_room() {
    tell(&[], async |cluster, _, session| {
        session.run(NARROW).await;
        session.run("INSERT INTO narrow SELECT generate_series(1, 600000)").await;
        fill(cluster, session).await;
        assert_ne!(session.ask("DELETE FROM narrow").await, REFUSED, "the delete has no room");
    });
}

#[test]
fn a_disk_can_be_filled_and_freed_again_and_again_at_no_cost_to_the_ballast() {
    tell(
        &["growth-takes-the-last-free-blocks", "drops-get-no-room"],
        async |cluster, _, session| {
            let columns =
                Vec::from_iter((0..300).map(|it| format!("column_number_{it} int DEFAULT 0")));
            let wide = |name| {
                format!("CREATE TABLE {name} (id serial PRIMARY KEY, {})", columns.join(", "))
            };
            session
                .run(&format!("CREATE SCHEMA old; {}; {}", wide("old.wide"), wide("wide")))
                .await;
            fill(cluster, session).await;
            let before = database_bytes(cluster);
            for way_out in
                ["DROP TABLE wide", "DROP SCHEMA old CASCADE", "TRUNCATE big", "TRUNCATE big"]
            {
                session.run(way_out).await;
                sleep(20 * SECOND).await;
                fill(cluster, session).await;
            }
            assert_eq!(database_bytes(cluster), before);
        },
    );
}

#[test]
fn work_that_frees_nothing_gets_no_ballast() {
    tell(&["growth-takes-the-ballast"], async |cluster, node, session| {
        fill(cluster, session).await;
        let (before, mut report) = (database_bytes(cluster), node.connect().await);
        report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM big").await;
        for sql in [
            "SELECT count(pg_notify('news', repeat('x', 1000) || g)) FROM generate_series(1, 100) g",
            "CREATE TEMPORARY TABLE passing (id int) ON COMMIT DROP",
            "UPDATE big SET pad = left(repeat(md5(pad), 32), 1000) WHERE id = 1",
        ] {
            until_refused(session, sql).await;
        }
        sleep(30 * SECOND).await;
        assert_eq!(database_bytes(cluster), before);
        report.run("COMMIT").await;
        session.run("TRUNCATE big").await;
    });
}

#[test]
fn a_payment_gets_its_id_while_the_journal_waits_for_a_checkpoint() {
    tell(&["a-passing-lack-of-room-refuses-ids"], async |cluster, node, session| {
        session
            .run("CREATE TABLE account AS SELECT 0 balance; CREATE TABLE note AS SELECT '' pad")
            .await;
        fill(cluster, session).await;
        let mut other = node.connect().await;
        let make_log = async {
            for turn in 0..3000 {
                other.run(&format!("UPDATE note SET pad = repeat('{turn}', 300)")).await;
            }
        };
        let pay = async {
            for _ in 0..2000 {
                session.run("BEGIN; SELECT pg_current_xact_id()").await;
                session.run("UPDATE account SET balance = balance + 1; COMMIT").await;
            }
        };
        join(make_log, pay).await;
    });
}

#[test]
fn reads_go_on_though_the_blocks_that_a_drop_frees_cannot_be_stored() {
    tell(&["drops-fill-the-cache"], async |cluster, node, session| {
        session.run(&load(30_000)).await;
        session.run("CREATE TABLE cold AS SELECT * FROM big LIMIT 5000; CHECKPOINT").await;
        session.run("DROP TABLE big").await;
        cluster.storage().disk().set_full(true);
        sleep(20 * SECOND).await;
        let mut reader = node.connect().await;
        assert_eq!(reader.ask("SELECT count(*) FROM cold").await, "5000, SELECT 1");
        assert_eq!(reader.ask("DELETE FROM cold").await, REFUSED);
    });
}

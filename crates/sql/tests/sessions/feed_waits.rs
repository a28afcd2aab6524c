//! Whom publishing waits for, and whom it holds up meanwhile.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_simhost::random::millis;
use futures::future::join_all;

use crate::feed::{SLOT, drain, drain_as, published};
use crate::harness::*;
use crate::metering::list;

const SECOND: Duration = Duration::from_secs(1);

/// Runs `work` beside one client for each list of tables, whose transactions write those in that order and
/// pause after each. Returns their longest wait.
async fn beside_writers(
    node: &Node,
    tables: Vec<Vec<String>>,
    pause: (u64, u64),
    work: impl Future<Output = ()>,
) -> Duration {
    let (is_over, longest) = (Cell::new(false), Cell::new(Duration::ZERO));
    let write = async |tables: Vec<String>| {
        let mut session = node.connect().await;
        while !is_over.get() {
            session.run("BEGIN").await;
            for table in &tables {
                let began = now();
                session.run(&format!("INSERT INTO {table} VALUES (1)")).await;
                longest.set(began.elapsed().max(longest.get()));
                sleep(millis(pause.0..pause.1)).await;
            }
            session.run("COMMIT").await;
        }
    };
    let work = async {
        sleep(2 * SECOND).await;
        timeout(20 * SECOND, work).await.expect("it never gets its locks");
        is_over.set(true);
    };
    futures::join!(join_all(tables.into_iter().map(&write)), work);
    longest.get()
}

#[test]
fn publishing_gets_past_writers_that_overlap_and_its_end_holds_none_up() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let mut session = node.connect().await;
        let schema =
            "CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE PUBLICATION p FOR TABLE a";
        session.run(schema).await;
        let crowd = |table: &str| vec![vec![table.to_owned()]; 12];
        for (table, sql) in [("a", SLOT), ("b", "ALTER PUBLICATION p ADD TABLE b")] {
            let longest = beside_writers(&node, crowd(table), (200, 1000), session.run(sql)).await;
            assert!(longest < SECOND * 5 / 4, "{longest:?} behind {sql}");
        }
        let release = async {
            session.run("SELECT pg_drop_replication_slot('s')").await;
            sleep(5 * SECOND).await;
        };
        assert!(beside_writers(&node, crowd("a"), (200, 1000), release).await < SECOND / 20);
    });
}

#[test]
fn many_busy_tables_are_waited_for_side_by_side() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let mut session = node.connect().await;
        session.run(&list(40, ";", |n| format!("CREATE TABLE t{n} (id int)"))).await;
        session.run(SLOT).await;
        let tables = (0..40).map(|n| vec![format!("t{n}")]).collect();
        let publish = session.run("CREATE PUBLICATION p FOR ALL TABLES");
        let longest = beside_writers(&node, tables, (120, 160), publish).await;
        assert!(longest < SECOND / 2, "{longest:?}");
    });
}

#[test]
fn writers_of_several_tables_get_no_deadlock_from_publishing() {
    for (seed, pause) in [(1, (1, 3)), (2, (1, 3)), (3, (50, 100)), (4, (200, 400))] {
        baton_simhost::run(seed, async move {
            let node = Cluster::new().start_node(1).await;
            let mut session = node.connect().await;
            session.run(&list(3, ";", |n| format!("CREATE TABLE t{n} (id int)"))).await;
            session.run(SLOT).await;
            let tables = vec![["t1", "t2", "t0"].map(String::from).to_vec(); 6];
            let publish = session.run("CREATE PUBLICATION p FOR ALL TABLES");
            let longest = beside_writers(&node, tables, pause, publish).await;
            assert!(longest < 2 * SECOND, "{longest:?}");
        });
    }
}

#[test]
fn a_writer_that_looks_just_after_publishing_has_closed_a_cycle_is_not_its_victim() {
    const BEGIN: &str = "BEGIN; INSERT INTO a VALUES (1)";
    // A try waits for a table's writers one after another, in some order.
    for first in 0..2 {
        baton_simhost::run(1, async move {
            let node = Cluster::new().start_node(1).await;
            let mut session = node.connect().await;
            session.run("CREATE TABLE a (id int); CREATE TABLE b (id int)").await;
            session.run(SLOT).await;
            let mut writers = join_all((0..2).map(|_| node.connect())).await;
            let [early, late] = writers.get_disjoint_mut([first, 1 - first]).unwrap();
            early.run(BEGIN).await;
            late.run("SET deadlock_timeout = '150ms'").await;
            let end = async {
                // The second try begins after 1.4 s, and then waits for these two.
                sleep(SECOND).await;
                early.run("COMMIT").await;
                sleep(SECOND / 5).await;
                early.run(BEGIN).await;
                sleep(Duration::from_millis(350)).await;
                early.run("COMMIT").await;
            };
            let go_on = async {
                sleep(5 * SECOND / 4).await;
                late.run(BEGIN).await;
                sleep(Duration::from_millis(175)).await;
                late.run("INSERT INTO b VALUES (1); COMMIT").await;
            };
            futures::join!(session.run("CREATE PUBLICATION p FOR ALL TABLES"), end, go_on);
        });
    }
}

#[test]
fn a_writer_that_closes_a_cycle_during_a_long_try_is_not_its_victim() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut session, mut writer) = futures::join!(node.connect(), node.connect());
        session.run("CREATE TABLE a (id int); CREATE TABLE b (id int)").await;
        session.run(SLOT).await;
        writer.run("BEGIN; INSERT INTO a VALUES (1)").await;
        let write = async {
            // The second try begins after 1.4 s, and allows 2 s for this transaction's length.
            sleep(SECOND).await;
            writer.run("COMMIT").await;
            sleep(SECOND / 5).await;
            writer.run("BEGIN; INSERT INTO a VALUES (1)").await;
            sleep(2 * SECOND / 5).await;
            writer.run("INSERT INTO b VALUES (1); COMMIT").await;
        };
        futures::join!(session.run("CREATE PUBLICATION p FOR ALL TABLES"), write);
    });
}

#[test]
fn a_change_that_waits_for_a_new_table_holds_up_no_other() {
    baton_simhost::run(1, async {
        let (node, _, mut session) = published(&Cluster::new(), "CREATE TABLE t (id int)").await;
        let (mut creator, mut changer) = futures::join!(node.connect(), node.connect());
        creator.run("BEGIN; CREATE TABLE report (id int)").await;
        changer.start_waiting("CREATE PUBLICATION q FOR ALL TABLES").await;
        timeout(SECOND, session.run("CREATE TABLE other (id int)")).await.expect("it is held up");
        creator.run("COMMIT").await;
        assert_eq!(changer.answer().await, "CREATE PUBLICATION");
        session.run("DROP PUBLICATION p; ALTER PUBLICATION q SET (publish = 'insert')").await;
        session.run("INSERT INTO report VALUES (1); INSERT INTO other VALUES (2)").await;
        let stream = drain_as(&node, "baton", "q").await;
        assert_eq!(stream, "{ report(*id) +report:1 other(*id) +other:2 }");
    });
}

#[test]
fn an_open_change_holds_up_only_the_new_tables_that_it_could_cover() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut session, mut changer) = futures::join!(node.connect(), node.connect());
        let schema = "CREATE TABLE t (id int); CREATE TABLE m (id int) PARTITION BY LIST (id)";
        session.run(schema).await;
        let create = "CREATE TABLE m1 PARTITION OF m FOR VALUES IN (1)";
        changer.run("BEGIN; CREATE PUBLICATION p FOR ALL TABLES").await;
        timeout(SECOND, session.run(create)).await.expect("it is held up with no slot");
        changer.run("COMMIT").await;
        session.run(SLOT).await;
        changer
            .run("BEGIN; DROP PUBLICATION IF EXISTS none; CREATE PUBLICATION q FOR TABLE t")
            .await;
        timeout(SECOND, session.run("CREATE TABLE a (id int)")).await.expect("it is held up");
        changer.run("ALTER PUBLICATION q ADD TABLE m").await;
        session.start_waiting("CREATE TABLE b (id int)").await;
        changer.run("COMMIT").await;
        session.answer().await;
        session.run("INSERT INTO m VALUES (1); INSERT INTO a VALUES (2)").await;
        assert_eq!(drain(&node).await, "{ m1(*id) +m1:1 a(*id) +a:2 }");
    });
}

#[test]
fn two_migrations_each_make_a_table_and_its_publication() {
    for has_slot in [false, true] {
        baton_simhost::run(1, async move {
            let node = Cluster::new().start_node(1).await;
            let (mut north, mut south) = futures::join!(node.connect(), node.connect());
            if has_slot {
                north.run(SLOT).await;
            }
            north.run("BEGIN; CREATE TABLE north (id int)").await;
            south.run("BEGIN; CREATE TABLE south (id int)").await;
            futures::join!(
                north.run("CREATE PUBLICATION north FOR TABLE north; COMMIT"),
                south.run("CREATE PUBLICATION south FOR TABLE south; COMMIT"),
            );
        });
    }
}

#[test]
fn a_slot_is_gone_as_soon_as_it_is_dropped() {
    baton_simhost::run(1, async {
        let (node, _, mut session) = published(&Cluster::new(), "CREATE TABLE t (id int)").await;
        session.run("SELECT pg_drop_replication_slot('s')").await;
        session.run("ALTER PUBLICATION p RENAME TO q").await;
        session.run("CREATE DATABASE trial").await;
        node.connect_to("trial").await.run(SLOT).await;
        assert_eq!(session.ask(SLOT).await, "ERROR:  42710");
        session.run("DROP DATABASE trial WITH (FORCE)").await;
        session.run(SLOT).await;
        session.run("INSERT INTO t VALUES (1)").await;
        assert_eq!(drain_as(&node, "baton", "q").await, "{ t(*id) +t:1 }");
    });
}

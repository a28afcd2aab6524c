//! A slot is lost only if it can't be served, or if that frees the room that is lacking.

use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::Machine;
use baton_transactions::Config;
use futures::future::join_all;

use crate::feed::{SLOT, drain, position, published};
use crate::harness::*;

const STATUS: &str = "SELECT wal_status FROM pg_replication_slots ORDER BY slot_name";
const ACCOUNTS: &str = "CREATE TABLE t (id int PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0));
    INSERT INTO t VALUES (1, 100); ALTER TABLE t ALTER n SET (reservable = true)";

/// Rows of 64 kB that can't be compressed.
fn load(table: &str, rows: u32) -> String {
    format!(
        "INSERT INTO {table} SELECT (SELECT string_agg(sha512((random() + g + i)::text::bytea), '')
            FROM generate_series(1, 1000) i) FROM generate_series(1, {rows}) g"
    )
}

/// Only `documents` is published.
async fn publish_documents(session: &mut Connection) {
    session.run("CREATE TABLE documents (body bytea); CREATE TABLE logs (body bytea)").await;
    session.run("CREATE PUBLICATION p FOR TABLE documents").await;
    session.run(SLOT).await;
}

async fn fill_with_logs(session: &mut Connection) {
    let insert = "INSERT INTO logs SELECT repeat('x', 900)::bytea FROM generate_series(1, 500)";
    for _ in 0..1000 {
        if session.ask(insert).await == "ERROR:  53100" {
            return;
        }
    }
    panic!("the disk never fills");
}

#[test]
fn a_table_that_takes_anothers_name_keeps_its_additions() {
    baton_simhost::run(1, async {
        let schema = format!("{ACCOUNTS}; CREATE TABLE live (id int)");
        let (one, other, mut session) = published(&Cluster::new(), &schema).await;
        let mut reader = other.connect().await;
        session
            .run(
                "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1;
                ALTER TABLE live RENAME TO old; ALTER TABLE t RENAME TO live",
            )
            .await;
        // Whoever uses the table next learns that it has no past under that name.
        reader.start_waiting("SELECT n FROM live").await;
        session.run("COMMIT; SELECT n FROM live").await;
        assert_eq!(reader.answer().await, "101, SELECT 1");
        assert_eq!(drain(&one).await, "{ t(*id,n) t:>1|101 }");
    });
}

#[test]
fn additions_of_both_signs_keep_out_one_that_would_overdraw_between_them() {
    const OUT_AND_IN: [&str; 3] = [
        "UPDATE t SET n = n - 100 WHERE id = 1; UPDATE t SET n = n + 100 WHERE id = 1",
        "SELECT pay(-100); SELECT pay(100); SELECT pay(0)",
        "SELECT pay(n) FROM unnest('{5, -60, -45, 70, 30, 0}'::int[]) n",
    ];
    let stream_of = async |swing: &str| {
        let pay = "CREATE FUNCTION pay(amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            UPDATE t SET n = n + amount WHERE id = 1; END $$";
        let (one, other, mut first) =
            published(&Cluster::new(), &format!("{ACCOUNTS}; {pay}")).await;
        let mut second = other.connect().await;
        first.run(&format!("BEGIN; {swing}")).await;
        let later = async {
            sleep(Duration::from_millis(300)).await;
            first.run("COMMIT").await;
        };
        futures::join!(second.run("UPDATE t SET n = n - 50 WHERE id = 1"), later);
        drain(&one).await
    };
    for swing in OUT_AND_IN {
        let stream = with_bug(None, async move { stream_of(swing).await });
        assert!(stream.ends_with("|50 }") && !stream.contains("|-"), "{swing}: {stream}");
        let bug = Some("rule-25-joined-addition-forgets-its-turn");
        assert!(with_bug(bug, async move { stream_of(swing).await }).contains("|-50"), "{swing}");
    }
}

#[test]
fn a_slot_that_is_made_again_begins_past_all_that_its_consumer_has_had() {
    baton_simhost::run(1, async {
        let (_, _, mut session) = published(&Cluster::new(), "CREATE TABLE t (id int)").await;
        for pause in [0, 5] {
            let before = position(&mut session).await;
            session.run("SELECT pg_drop_replication_slot('s')").await;
            sleep(Duration::from_secs(pause)).await;
            session.run("INSERT INTO t VALUES (1)").await;
            session.run(SLOT).await;
            // Some consumers add to their position.
            let is_past =
                format!("SELECT confirmed_flush_lsn - '{before}' > 8 FROM pg_replication_slots");
            assert_eq!(session.ask(&is_past).await, "t, SELECT 1");
        }
    });
}

#[test]
fn a_full_block_server_costs_no_slot() {
    baton_simhost::run(1, async {
        let (cluster, server) = Cluster::with_block_server_from(256);
        let node = cluster.start_node(1).await;
        let mut session = node.connect().await;
        publish_documents(&mut session).await;
        session.run(&load("documents", 20)).await;
        session.run("CHECKPOINT").await;
        server.disk().set_room(Some(1 << 20));
        fill_with_logs(&mut session).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(drain(&node).await.matches("+documents").count(), 20);
    });
}

#[test]
fn a_full_disk_costs_only_the_slowest_slot_whichever_node_meets_it() {
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let (node, _sealer) = (cluster.start_node(1).await, cluster.start_node(2).await);
        let mut session = node.connect().await;
        publish_documents(&mut session).await;
        session.run(&load("documents", 200)).await;
        session.run("SELECT pg_create_logical_replication_slot('t', 'pgoutput')").await;
        session.run(&load("documents", 20)).await;
        position(&mut session).await;
        session.run("CHECKPOINT").await;
        cluster.storage().disk().set_room(Some(8 << 20));
        fill_with_logs(&mut session).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(session.ask(STATUS).await, "lost, reserved, SELECT 2");
        session.run(&load("logs", 20)).await;
    });
}

/// Leaves an addition that no round can seal until the block server is back.
async fn add_without(server: Machine, session: &mut Connection, other: &mut Connection) {
    session.run("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1").await;
    other.run(&load("logs", 130)).await;
    other.run("CHECKPOINT").await;
    other.run("SELECT sum(length(md5(body))) FROM logs").await;
    server.kill();
    session.run("COMMIT").await;
    assert_eq!(other.ask("SELECT pg_current_wal_lsn()").await, "ERROR:  40001");
}

#[test]
fn two_short_stalls_ten_minutes_apart_cost_no_slot() {
    baton_simhost::run(1, async {
        let (cluster, server) = Cluster::with_block_server_from(256);
        let node = cluster.start_node(1).await;
        let (mut session, mut other) = (node.connect().await, node.connect().await);
        session.run(&format!("{ACCOUNTS}; CREATE TABLE logs (body bytea)")).await;
        session.run("CREATE PUBLICATION p FOR TABLE t").await;
        session.run(SLOT).await;
        add_without(server, &mut session, &mut other).await;
        // The first node's last round as the sealer has failed.
        let sealer = cluster.start_node(2).await;
        sleep(Duration::from_secs(10)).await;
        baton_testbed::start_block_server(server, cluster.storage());
        sleep(Duration::from_secs(605)).await;
        // Its cache would keep the row.
        sealer.end_life().await;
        let stall = add_without(server, &mut session, &mut other);
        futures::join!(stall, async {
            while server.is_running() {
                sleep(Duration::from_micros(100)).await;
            }
            sealer.machine.kill();
        });
        sleep(Duration::from_secs(10)).await;
        baton_testbed::start_block_server(server, cluster.storage());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(drain(&node).await, "{ t(*id,n) t:>1|101 } { t:>1|102 }");
    });
}

#[test]
fn the_position_waits_for_no_later_commit() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        // Each round has room for one note.
        let node = cluster.start_node_with(1, Config { round_bytes: 1, ..Config::default() }).await;
        let mut session = node.connect().await;
        session.run("CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t").await;
        session.run(SLOT).await;
        let write = async |_| {
            let mut writer = node.connect().await;
            loop {
                writer.run("INSERT INTO t VALUES (1)").await;
                sleep(Duration::from_millis(10)).await;
            }
        };
        let ask = async {
            sleep(Duration::from_millis(30)).await;
            timeout(Duration::from_secs(2), position(&mut session)).await.expect("it answers");
        };
        futures::future::select(Box::pin(join_all((0..16).map(write))), Box::pin(ask)).await;
    });
}

#[test]
fn long_notes_make_no_long_round() {
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let config = Config { round_bytes: 100_000, ..Config::default() };
        let node = cluster.start_node_with(1, config).await;
        let mut session = node.connect().await;
        publish_documents(&mut session).await;
        let mut writers = join_all((0..8).map(|_| node.connect())).await;
        for writer in &mut writers {
            writer.run(&format!("BEGIN; {}", load("documents", 1))).await;
        }
        join_all(writers.iter_mut().map(|writer| writer.run("COMMIT"))).await;
        position(&mut session).await;
        assert!(baton_simhost::times_reached("feed: a round leaves notes to the next") >= 6);
    });
}

#[test]
fn a_busy_life_gets_the_room_that_idle_ones_leave_in_a_round() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let config = || Config { round_bytes: 8 << 10, ..Config::default() };
        let nodes = join_all((1..=8).map(|id| cluster.start_node_with(id, config()))).await;
        let mut session = nodes[0].connect().await;
        publish_documents(&mut session).await;
        let insert = "INSERT INTO documents VALUES (repeat('x', 150)::bytea)";
        for node in &nodes {
            node.connect().await.run(insert).await;
        }
        let mut writers = join_all((0..60).map(|_| nodes[0].connect())).await;
        for writer in &mut writers {
            writer.run(&format!("BEGIN; {insert}")).await;
        }
        join_all(writers.iter_mut().map(|writer| writer.run("COMMIT"))).await;
        assert_eq!(drain(&nodes[0]).await.matches("+documents").count(), 68);
        // An eighth of a round holds one of them.
        let rounds = baton_simhost::times_reached("feed: a round leaves notes to the next");
        assert!((1..20).contains(&rounds), "{rounds} rounds");
    });
}

#[test]
fn changes_that_do_not_fit_into_the_stream_cost_the_slot() {
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let node = cluster.start_node(1).await;
        let (mut session, mut other) = (node.connect().await, node.connect().await);
        publish_documents(&mut session).await;
        session.run(&format!("BEGIN; {}", load("documents", 600))).await;
        other.run("CHECKPOINT").await;
        // Storage gives the room of old logs back.
        sleep(Duration::from_secs(10)).await;
        cluster.storage().disk().set_room(Some(8 << 20));
        fill_with_logs(&mut other).await;
        session.run("COMMIT").await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(session.ask(STATUS).await, "lost, SELECT 1");
        // None of them has got there.
        assert!(position(&mut session).await.0 < (1 << 24) + (1 << 20));
    });
}

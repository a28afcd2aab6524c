//! Slots, after an operator has had storage go on in a way that may have lost commits.

use std::net::SocketAddr;
use std::time::Duration;

use baton_pgoutput::{Datum, Frame, Lsn, Message};
use baton_sim::sql::{Connection, Protocol, Query, ask_at};
use baton_sim::{Scenario, Stack};
use baton_simhost::{DiskImage, Machine};

use crate::stage::*;

fn mirrored(seed: u64) -> Scenario {
    Scenario { storage_servers: 3, ..Scenario::story(Stack::Sql, 3, seed) }
}

pub async fn ask(stage: &Stage, sql: &str) -> String {
    ask_at(stage.sql_address(0), sql).await.concat().join(" ")
}

/// Returns the position after it.
pub async fn insert(stage: &Stage, id: u32) -> Lsn {
    ask(stage, &format!("INSERT INTO t VALUES ({id})")).await;
    ask(stage, "SELECT pg_current_wal_lsn()").await.parse().unwrap()
}

pub async fn publish(stage: &Stage, slots: &[&str]) {
    stage.mirrors_whole().await;
    ask(stage, "CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t").await;
    for slot in slots {
        ask(stage, &format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')"))
            .await;
    }
}

/// The rows that a slot gives until the `goal`, or its error's code.
async fn read(stage: &Stage, slot: &str, from: Lsn, goal: Lsn) -> String {
    read_at(stage.sql_address(1), slot, from, goal).await
}

async fn start_at(node: SocketAddr, slot: &str, from: Lsn) -> Connection {
    let setting = Some(("replication", "database"));
    let mut consumer = Connection::open(node, Protocol::Simple, setting).await.unwrap();
    let options = "(proto_version '1', publication_names 'p')";
    let start = Query::new(format!("START_REPLICATION SLOT {slot} LOGICAL {from} {options}"));
    consumer.send(&[&start], None).await.unwrap();
    consumer
}

pub async fn read_at(node: SocketAddr, slot: &str, from: Lsn, goal: Lsn) -> String {
    let (mut consumer, mut rows) = (start_at(node, slot, from).await, String::new());
    loop {
        match consumer.next_data().await.map(|data| Frame::decode(data).unwrap()) {
            Err(failure) => return failure.code().expect("it is refused").to_owned(),
            Ok(Frame::Keepalive { end, .. }) if end >= goal => return rows,
            Ok(Frame::Data { message, .. })
                if let Message::Insert { new, .. } = Message::decode(message.clone()).unwrap()
                    && let Some(Datum::Text(id)) = new.values().next() =>
            {
                rows += str::from_utf8(id).unwrap()
            }
            Ok(_) => {}
        }
    }
}

/// The power fails, and the third mirror gets an empty disk. The second may get an older one.
async fn replace_third_mirror(stage: &Stage, second: Option<DiskImage>) {
    stage.servers().into_iter().for_each(Machine::cut_power);
    stage.mirrors()[2].disk().restore(DiskImage::default());
    if let Some(older) = second {
        stage.disconnect_observer();
        stage.data_is_lost.set(true);
        stage.mirrors()[1].disk().restore(older);
    }
    serve_again(stage).await;
}

async fn serve_again(stage: &Stage) {
    stage.heal();
    stage.connect_observer().await;
    stage.whole().await;
    stage.mirrors_whole().await;
}

const RESUME: &str =
    "SELECT baton_resume_slot(slot_name) FROM pg_replication_slots WHERE wal_status = 'unreserved'";

pub const STATUS: &str = "SELECT wal_status FROM pg_replication_slots ORDER BY slot_name";

#[test]
fn a_slot_outlasts_the_replacement_of_an_awaited_mirror() {
    let story = async |stage: &Stage| {
        publish(stage, &["behind", "current"]).await;
        let first = insert(stage, 1).await;
        let second = insert(stage, 2).await;
        // No round may have sealed these.
        for id in [3, 4] {
            ask(stage, &format!("INSERT INTO t VALUES ({id})")).await;
            replace_third_mirror(stage, None).await;
        }
        let end = insert(stage, 5).await;
        assert!(end.0 > 2 << 44, "the stream has leapt twice");
        // Its bound is checked meanwhile.
        millis(2500).await;
        assert_eq!(ask(stage, STATUS).await, "unreserved unreserved");
        assert_eq!(read(stage, "behind", first, end).await, "55000");
        assert_eq!(read(stage, "current", Lsn(0), end).await, "55000");
        ask(stage, RESUME).await;
        assert_eq!(ask(stage, STATUS).await, "reserved reserved");
        millis(100).await;
        assert_eq!(read(stage, "behind", first, end).await, "2345");
        assert_eq!(read(stage, "current", Lsn(second.0 + 1), end).await, "345");
        millis(100).await;
        ask(stage, &format!("SELECT pg_replication_slot_advance('current', '{end}')")).await;
        let end = insert(stage, 6).await;
        assert_eq!(read(stage, "current", Lsn(0), end).await, "6");
    };
    (0..3).for_each(|seed| tell_once(mirrored(seed), story));
}

#[test]
fn a_consumer_that_has_seen_a_commit_which_the_mirrors_have_lost_loses_its_slot() {
    let story = async |stage: &Stage| {
        publish(stage, &["ahead", "behind"]).await;
        let kept = insert(stage, 1).await;
        millis(500).await;
        stage.mirrors()[0].kill();
        let older = stage.mirrors()[1].disk().image();
        let lost = insert(stage, 2).await;
        assert_eq!(read(stage, "ahead", kept, lost).await, "2");
        replace_third_mirror(stage, Some(older)).await;
        let end = insert(stage, 3).await;
        assert_eq!(ask(stage, "SELECT id FROM t ORDER BY id").await, "1 3");
        ask(stage, RESUME).await;
        assert_eq!(read(stage, "ahead", lost, end).await, "55000", "it is served");
        assert_eq!(read(stage, "behind", kept, end).await, "3");
        assert_eq!(ask(stage, STATUS).await, "lost reserved");
    };
    (0..3).for_each(|seed| tell_once(mirrored(seed), story));
    expose_in("feed-rule-2-lost-position-is-served", mirrored, story);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WayOn {
    Replace,
    Abandon,
    SoleSurvivor,
    AcceptOlder,
}

/// The consumer passes a commit on, stores no position, and comes back with its earlier one. When two mirrors go on,
/// their disks and its request are the same whether or not there was that commit, so it must be refused in both cases.
#[test]
fn a_consumer_that_names_no_lost_position_is_refused_all_the_same() {
    let story = |way_on: WayOn, has_lost: bool| {
        async move |stage: &Stage| {
            publish(stage, &["s"]).await;
            let kept = insert(stage, 1).await;
            millis(500).await;
            let mirrors = stage.mirrors();
            let older = mirrors[mirrors.len() / 2];
            if stage.is_mirrored() {
                mirrors[0].kill();
            }
            let image = older.disk().image();
            if has_lost {
                let lost = insert(stage, 2).await;
                assert_eq!(read(stage, "s", kept, lost).await, "2");
            }
            stage.disconnect_observer();
            stage.data_is_lost.set(true);
            older.kill();
            older.disk().restore(image);
            if way_on == WayOn::AcceptOlder {
                // Only a node that is still running can find the folder out.
                stage.folder_is_older.set(true);
                stage.start_storage();
                while older.is_running() {
                    millis(1).await;
                }
            }
            stage.servers().into_iter().for_each(Machine::cut_power);
            match way_on {
                WayOn::Replace => mirrors[2].disk().restore(DiskImage::default()),
                WayOn::Abandon => {
                    mirrors[..2].iter().for_each(|&mirror| stage.start_mirror(mirror));
                    stage.connect_observer().await;
                    assert!(stage.abandon(mirrors[2]).await);
                    mirrors[2].disk().restore(DiskImage::default());
                }
                WayOn::SoleSurvivor => {
                    stage.mirrors.replace(vec![mirrors[0]]);
                    stage.sole_survivor.set(true);
                }
                WayOn::AcceptOlder => stage.accept_older.set(true),
            }
            serve_again(stage).await;
            stage.sole_survivor.set(false);
            assert_eq!(read(stage, "s", kept, kept).await, "55000", "{way_on:?}: it is served");
            let end = insert(stage, 3).await;
            assert_eq!(ask(stage, "SELECT id FROM t ORDER BY id").await, "1 3");
            if let WayOn::SoleSurvivor | WayOn::AcceptOlder = way_on {
                return assert_eq!(ask(stage, STATUS).await, "lost");
            }
            // Neither a restart nor the consumer's own call ends the doubt.
            ask(stage, &format!("SELECT pg_replication_slot_advance('s', '{kept}')")).await;
            stage.servers().into_iter().for_each(Machine::cut_power);
            serve_again(stage).await;
            assert_eq!(read(stage, "s", kept, end).await, "55000");
            ask(stage, RESUME).await;
            millis(100).await;
            assert_eq!(read(stage, "s", kept, end).await, "3");
        }
    };
    for seed in 0..2 {
        for way_on in [WayOn::Replace, WayOn::Abandon, WayOn::SoleSurvivor] {
            tell_once(mirrored(seed), story(way_on, true));
        }
        tell_once(Scenario::story(Stack::Sql, 3, seed), story(WayOn::AcceptOlder, true));
        tell_once(mirrored(seed), story(WayOn::Replace, false));
    }
    let violation =
        expose_in("feed-rule-2-doubted-slot-is-served", mirrored, story(WayOn::Replace, true));
    assert!(violation.detail.contains("it is served"), "{violation}");
}

/// They may be the disks themselves, or snapshots that lack the last commits. No two use the same positions again.
#[test]
fn three_mirrors_at_new_addresses_put_the_slots_in_doubt() {
    let story = async |stage: &Stage| {
        publish(stage, &["s"]).await;
        let kept = insert(stage, 1).await;
        let copies = [stage.start_snapshot(), stage.start_snapshot()];
        let lost = insert(stage, 2).await;
        assert_eq!(read(stage, "s", kept, lost).await, "2");
        let mut ends = Vec::new();
        for copy in copies {
            let [node, ..] = [0, 1, 2].map(|node| copy.start_node(node));
            ask_at(node, "INSERT INTO t VALUES (3)").await;
            let end: Lsn = ask_at(node, "SELECT pg_current_wal_lsn()").await[0][0].parse().unwrap();
            assert_eq!(read_at(node, "s", kept, end).await, "55000", "it is served");
            ask_at(node, RESUME).await;
            millis(100).await;
            assert_eq!(read_at(node, "s", kept, end).await, "3");
            millis(100).await;
            assert_eq!(read_at(node, "s", lost, end).await, "55000");
            assert_eq!(ask_at(node, STATUS).await, [["lost"]]);
            ends.push(end.0);
        }
        assert!(ends[0].abs_diff(ends[1]) > 1 << 20, "{ends:?}");
        assert_eq!(ask(stage, STATUS).await, "reserved");
    };
    (0..2).for_each(|seed| tell_once(mirrored(seed), story));
    let violation = expose_in("feed-rule-2-copy-unnoticed", mirrored, story);
    assert!(violation.detail.contains("it is served"), "{violation}");
}

/// Such a backup or snapshot has no head that could tell of the original's positions.
#[test]
fn a_copy_from_before_the_first_slot_shares_no_position_with_its_original() {
    const SLOT: &str = "SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')";
    tell_once(Scenario::story(Stack::Sql, 2, 0), async |stage| {
        publish(stage, &[]).await;
        let restore = async || stage.start_restored_backup().await.unwrap();
        let copies = [stage.start_snapshot(), restore().await, restore().await];
        let mut starts = vec![ask(stage, SLOT).await.parse::<Lsn>().unwrap().0];
        let end = insert(stage, 1).await;
        for (index, copy) in copies.iter().enumerate() {
            let node = copy.start_node(0);
            let position = async |sql| ask_at(node, sql).await[0][0].parse::<Lsn>().unwrap().0;
            let is_restored = index > 0;
            assert!(!is_restored || position("SELECT pg_current_wal_lsn()").await > end.0);
            let start = position(SLOT).await;
            assert!(start >= 1 << 44 && starts.iter().all(|it| it.abs_diff(start) > 1 << 20));
            starts.push(start);
        }
    });
}

#[test]
fn the_streams_time_comes_back_with_a_corrected_clock() {
    tell_once(Scenario::story(Stack::Sql, 2, 0), async |stage| {
        let set_clocks = async |lead| {
            stage.servers().into_iter().for_each(Machine::cut_power);
            stage.disconnect_observer();
            stage.servers().into_iter().for_each(|it| it.skew_wall_clock(lead));
            serve_again(stage).await;
        };
        publish(stage, &["s"]).await;
        set_clocks(Duration::from_secs(10 * 365 * 86_400)).await;
        let wild = insert(stage, 1).await;
        set_clocks(Duration::ZERO).await;
        insert(stage, 2).await;
        let times = [first_time(stage, Lsn(0)).await, first_time(stage, wild).await];
        assert!(times[1] < times[0], "{times:?}");
    });
}

/// That of the first transaction from a position on.
async fn first_time(stage: &Stage, from: Lsn) -> i64 {
    millis(100).await;
    let mut consumer = start_at(stage.sql_address(0), "s", from).await;
    loop {
        if let Frame::Data { message, .. } =
            Frame::decode(consumer.next_data().await.unwrap()).unwrap()
            && let Message::Begin { time, .. } = Message::decode(message).unwrap()
        {
            return time.0;
        }
    }
}

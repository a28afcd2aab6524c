//! Slots, after two mirrors have gone on without the third. They can't tell whether that has lost commits.

use baton_pgoutput::{Datum, Frame, Lsn, Message};
use baton_sim::sql::{Connection, Protocol, Query, ask_at};
use baton_sim::{Scenario, Stack};
use baton_simhost::{DiskImage, Machine};

use crate::stage::*;

fn mirrored(seed: u64) -> Scenario {
    Scenario { storage_servers: 3, ..Scenario::story(Stack::Sql, 3, seed) }
}

async fn ask(stage: &Stage, sql: &str) -> String {
    ask_at(stage.sql_address(0), sql).await.concat().join(" ")
}

/// Returns the position after it.
async fn insert(stage: &Stage, id: u32) -> Lsn {
    ask(stage, &format!("INSERT INTO t VALUES ({id})")).await;
    ask(stage, "SELECT pg_current_wal_lsn()").await.parse().unwrap()
}

async fn publish(stage: &Stage, slots: &[&str]) {
    stage.mirrors_whole().await;
    ask(stage, "CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t").await;
    for slot in slots {
        ask(stage, &format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')"))
            .await;
    }
}

/// The rows that a slot gives until the `goal`, or its error's code.
async fn read(stage: &Stage, slot: &str, from: Lsn, goal: Lsn) -> String {
    let setting = Some(("replication", "database"));
    let mut consumer =
        Connection::open(stage.sql_address(1), Protocol::Simple, setting).await.unwrap();
    let options = "(proto_version '1', publication_names 'p')";
    let start = Query::new(format!("START_REPLICATION SLOT {slot} LOGICAL {from} {options}"));
    consumer.send(&[&start], None).await.unwrap();
    let mut rows = String::new();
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
    stage.heal();
    stage.connect_observer().await;
    stage.whole().await;
    stage.mirrors_whole().await;
}

const STATUS: &str = "SELECT wal_status FROM pg_replication_slots ORDER BY slot_name";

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
        assert_eq!(ask(stage, STATUS).await, "reserved reserved");
        assert_eq!(read(stage, "behind", first, end).await, "2345");
        assert_eq!(read(stage, "current", Lsn(0), end).await, "55000");
        millis(100).await;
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
        assert_eq!(read(stage, "ahead", lost, end).await, "55000", "it is served");
        assert_eq!(read(stage, "behind", kept, end).await, "3");
        assert_eq!(ask(stage, STATUS).await, "lost reserved");
    };
    (0..3).for_each(|seed| tell_once(mirrored(seed), story));
    expose_in("feed-rule-2-lost-position-is-served", mirrored, story);
}

//! The change feed on a disk that fails its reads, or has lost a block. Only the second may cost a slot.

use baton_model::BlockId;
use baton_pgoutput::Lsn;
use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Stack};
use baton_simhost::{Machine, times_reached};

use crate::feed::{STATUS, ask, insert, publish, read_at};
use crate::mending::{Stored, flushed, lose};
use crate::stage::*;

fn tell_alone(story: impl AsyncFn(&Stage) + 'static) {
    tell_once(Scenario { cache_blocks: 256, ..Scenario::story(Stack::Sql, 1, 0) }, story);
}

async fn read(stage: &Stage, slot: &str) -> String {
    let end = ask(stage, "SELECT pg_current_wal_lsn()").await.parse().unwrap();
    read_at(stage.sql_address(0), slot, Lsn(0), end).await
}

/// The leaves of each of the trees that Baton has made for itself: the feed's, and then those of notes.
fn own_trees(stored: &[Stored]) -> Vec<Vec<&Stored>> {
    let tree = |it: &Stored| u64::from_le_bytes(it.body[8..16].try_into().unwrap());
    let is_wanted = |it: &&Stored| it.is_allocated(1) && it.body[1] == 0 && tree(it) >> 39 & 1 == 1;
    let mut leaves = Vec::from_iter(stored.iter().filter(is_wanted));
    leaves.sort_by_key(|it| tree(it));
    leaves.chunk_by(|a, b| tree(a) == tree(b)).map(Vec::from).collect()
}

/// Writes a note that is larger than the cache. Returns its open transaction, and a block of it that only the disk has.
async fn begin_load(stage: &Stage) -> (sql::Session, Stored) {
    let mut session = sql::connect(stage, Some(0)).await;
    session.patience = std::time::Duration::from_secs(10);
    for sql in [
        "BEGIN",
        "SELECT pg_logical_emit_message(true, 'p', repeat('noted', 8000))",
        "INSERT INTO t SELECT 7 FROM generate_series(1, 20000)",
    ] {
        session.query(&Query::new(sql), &[]).await.unwrap();
    }
    let mut pieces = flushed(stage).await.into_iter().filter(|it| it.has("notednoted"));
    (session, pieces.nth(10).unwrap())
}

#[test]
fn a_read_that_fails_for_a_while_costs_no_slot() {
    tell_alone(async |stage| {
        publish(stage, &["s"]).await;
        let (mut load, piece) = begin_load(stage).await;
        stage.storage.disk().spoil_sector(&piece.file, piece.at);
        load.query(&Query::new("COMMIT"), &[]).await.unwrap();
        millis(5000).await;
        assert!(stage.storage.disk().failed_reads() > 0);
        stage.storage.disk().mend_sectors();
        assert_eq!(read(stage, "s").await.len(), 20_000);
    });
}

#[test]
fn a_lost_note_costs_the_slots_at_once_and_no_later_one() {
    tell_alone(async |stage| {
        publish(stage, &["s"]).await;
        let (mut load, piece) = begin_load(stage).await;
        piece.harm(stage);
        load.query(&Query::new("COMMIT"), &[]).await.unwrap();
        assert_eq!(within(5000, read(stage, "s")).await, "55000");
        ask(stage, "SELECT pg_create_logical_replication_slot('t', 'pgoutput')").await;
        millis(5000).await;
        insert(stage, 1).await;
        assert_eq!(read(stage, "t").await, "1");
        stage.mend(0).await.unwrap();
        assert_eq!(stage.observer().verify().await.unwrap().damaged, [].into());
    });
}

#[test]
fn the_rounds_begin_once_the_head_can_be_read() {
    tell_alone(async |stage| {
        publish(stage, &["s"]).await;
        let first = insert(stage, 1).await;
        let stored = flushed(stage).await;
        stage.servers().into_iter().for_each(Machine::cut_power);
        let head = own_trees(&stored)[0][0];
        stage.storage.disk().spoil_sector(&head.file, head.at);
        stage.heal();
        millis(8000).await;
        stage.storage.disk().mend_sectors();
        stage.whole().await;
        millis(2000).await;
        // Nobody asks for the position, which would make a round.
        ask(stage, "INSERT INTO t VALUES (2)").await;
        let rows = read_at(stage.sql_address(0), "s", Lsn(0), Lsn(first.0 + 1));
        assert_eq!(within(5000, rows).await, "12");
    });
}

#[test]
fn the_notes_of_a_node_that_has_left_are_needed_no_more() {
    let story = async |stage: &Stage| {
        publish(stage, &["s"]).await;
        insert(stage, 1).await;
        millis(2000).await;
        let stored = flushed(stage).await;
        stage.ask_to_leave(0);
        while stage.machine(0).is_running() {
            millis(10).await;
        }
        stage.storage.cut_power();
        own_trees(&stored)[1][0].harm(stage);
        stage.heal();
        stage.whole().await;
        assert_eq!(within(5000, read(stage, "s")).await, "1");
        stage.mend(0).await.unwrap();
    };
    tell_alone(story);
    let violation = expose("feed-notes-outlast-their-life", Stack::Sql, 1, story);
    assert!(violation.detail.contains("55000"), "{violation}");
}

#[test]
fn a_dropped_table_is_freed_during_a_stall_unless_an_addition_needs_it() {
    tell_alone(async |stage| {
        publish(stage, &["s"]).await;
        ask(stage, "CREATE TABLE idle (id int); CREATE TABLE sums (id int PRIMARY KEY, n int)")
            .await;
        ask(stage, "INSERT INTO sums VALUES (1, 0); ALTER TABLE sums ALTER n SET (reservable)")
            .await;
        ask(stage, "ALTER PUBLICATION p ADD TABLE sums").await;
        let (mut load, piece) = begin_load(stage).await;
        stage.storage.disk().spoil_sector(&piece.file, piece.at);
        load.query(&Query::new("COMMIT"), &[]).await.unwrap();
        ask(stage, "UPDATE sums SET n = n + 1 WHERE id = 1").await;
        ask(stage, "DROP TABLE sums, idle").await;
        millis(5000).await;
        assert!(times_reached("feed: a tree goes though no round can be made") > 0);
        stage.storage.disk().mend_sectors();
        assert_eq!(read(stage, "s").await.len(), 20_000);
    });
}

#[test]
fn a_dead_lifes_notes_go_also_while_the_feed_is_off() {
    tell_alone(async |stage| {
        publish(stage, &["s"]).await;
        insert(stage, 1).await;
        ask(stage, "SELECT pg_drop_replication_slot('s')").await;
        millis(5000).await;
        let stored = flushed(stage).await;
        stage.servers().into_iter().for_each(Machine::cut_power);
        own_trees(&stored)[1][0].harm(stage);
        stage.heal();
        stage.whole().await;
        millis(2000).await;
        stage.mend(0).await.unwrap();
        assert_eq!(stage.observer().verify().await.unwrap().damaged, [].into());
    });
}

/// Loses a part of the stream that only the slot `old` needs.
async fn lose_an_old_chunk(stage: &Stage) {
    publish(stage, &["old"]).await;
    for id in 0..100 {
        insert(stage, id).await;
    }
    ask(stage, "SELECT pg_create_logical_replication_slot('new', 'pgoutput')").await;
    insert(stage, 1).await;
    let stored = flushed(stage).await;
    let leaves = &own_trees(&stored)[0];
    lose(stage, &[leaves[leaves.len() / 2]]).await;
}

#[test]
fn a_lost_chunk_lifts_no_bound() {
    tell_alone(async |stage| {
        lose_an_old_chunk(stage).await;
        ask(stage, "SELECT pg_drop_replication_slot('old')").await;
        ask(stage, "ALTER ROLE ALL SET max_slot_wal_keep_size = '1kB'").await;
        ask(stage, "INSERT INTO t SELECT generate_series(1, 200)").await;
        millis(3000).await;
        assert_eq!(ask(stage, STATUS).await, "lost");
        stage.mend(0).await.unwrap();
    });
}

#[test]
fn a_check_loses_only_the_slots_that_need_a_lost_chunk() {
    tell_alone(async |stage| {
        lose_an_old_chunk(stage).await;
        assert_eq!(stage.mend(0).await.unwrap().len(), 1);
        insert(stage, 2).await;
        assert_eq!([read(stage, "old").await, read(stage, "new").await], ["55000", "12"]);
    });
}

#[test]
fn a_lost_list_of_trees_costs_no_slot() {
    const FIRST_LEAF_OF_OWNED_TREES: BlockId = BlockId(105);
    tell_alone(async |stage| {
        publish(stage, &["s"]).await;
        insert(stage, 1).await;
        let stored = flushed(stage).await;
        let list = stored.iter().find(|it| it.id == FIRST_LEAF_OF_OWNED_TREES).unwrap();
        lose(stage, &[list]).await;
        millis(2000).await;
        assert_eq!(within(5000, read(stage, "s")).await, "1");
        // The story's last checks need the block.
        list.harm(stage);
        cold_start(stage).await;
    });
}

//! Storage's disks fail to read, or have a damaged block, and the rest must go on.

use std::path::PathBuf;

use baton_cache::CacheError;
use baton_host::timeout;
use baton_model::{BLOCK_HEADER, BlockId};
use baton_sim::blocks::{self, block_of};
use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Stack};
use baton_simhost::{DiskImage, Machine};

use crate::stage::*;

const KEY: u64 = 7;

/// Stores a spare block until the staging file has no other, so that a restart repairs none.
pub async fn flush_staging(stage: &Stage) {
    let change = async |_: &_, cache: &baton_cache::Cache, _: &_| {
        for _ in 0..5 {
            {
                let mut block = cache.write(block_of(30_000)).await?;
                let count = block[0] + 1;
                block.put(0, &[count]);
                baton_cache::BlockMut::finish_together([block]);
            }
            cache.checkpoint().await?;
        }
        Ok(())
    };
    blocks::on_node(stage, 0, change).await.expect("the node serves");
}

/// Everything stops while a log has a change to a stored register. Returns that block's place.
async fn crash_with_a_change(stage: &Stage) -> (PathBuf, u64) {
    put(stage, 0, KEY).await;
    assert!(checkpoint(stage, 0).await);
    flush_staging(stage).await;
    put(stage, 0, KEY).await;
    stage.servers().into_iter().for_each(Machine::cut_power);
    ("/data/blocks/0000000000000000".into(), block_of(KEY).0 * stage.scenario.block_size as u64)
}

#[test]
fn a_block_that_cannot_be_read_for_a_while_is_recovered_in_full() {
    let story = async |stage: &Stage| {
        let (file, offset) = crash_with_a_change(stage).await;
        stage.storage.disk().spoil_sector(&file, offset);
        stage.heal();
        assert!(timeout(std::time::Duration::from_secs(20), stage.whole()).await.is_err());
        stage.storage.disk().mend_sectors();
        within(2000, stage.whole()).await;
        assert_eq!(get(stage, 1, KEY).await, 2);
    };
    tell(Stack::Blocks, 2, story);
    expose("recovery-never-reads-again", Stack::Blocks, 2, story);
}

#[test]
fn a_replay_from_a_past_image_needs_no_readable_block() {
    let story = async |stage: &Stage| {
        put(stage, 0, KEY).await;
        assert!(checkpoint(stage, 0).await);
        flush_staging(stage).await;
        cold_start(stage).await;
        for node in [0, 1] {
            put(stage, node, KEY).await;
        }
        // Storage forgets the block that it has read.
        for key in (0..stage.scenario.registers).filter(|&key| key != KEY) {
            put(stage, 2, key).await;
        }
        assert!(checkpoint(stage, 2).await);
        let (disk, at) = (stage.storage.disk(), block_of(KEY).0 * stage.scenario.block_size as u64);
        disk.spoil_sector("/data/blocks/0000000000000000".as_ref(), at);
        stage.machine(1).kill();
        assert_eq!(within(500, get(stage, 2, KEY)).await, 3);
        assert!(disk.failed_reads() > 0);
        disk.mend_sectors();
    };
    tell(Stack::Blocks, 3, story);
    expose("past-image-needs-the-stored-block", Stack::Blocks, 3, story);
}

#[test]
fn a_dead_log_that_cannot_be_read_for_a_while_is_recovered_with_no_further_view() {
    let story = async |stage: &Stage| {
        // The log outgrows what storage keeps in memory.
        for _ in 0..300 {
            put(stage, 0, KEY).await;
        }
        stage.machines().into_iter().for_each(Machine::kill);
        let disk = stage.storage.disk();
        for (file, offset) in disk.written_pieces("/data/journal".as_ref(), 4096) {
            disk.spoil_sector(&file, offset);
        }
        (0..2).for_each(|node| stage.start_node(node));
        assert!(timeout(std::time::Duration::from_secs(3), stage.whole()).await.is_err());
        disk.mend_sectors();
        within(2000, stage.whole()).await;
        assert_eq!(get(stage, 1, KEY).await, 300);
    };
    tell(Stack::Blocks, 2, story);
    expose("recovery-never-reads-again", Stack::Blocks, 2, story);
}

#[test]
fn a_block_that_stays_damaged_pins_no_log_and_is_never_served() {
    let story = async |stage: &Stage| {
        let (file, offset) = crash_with_a_change(stage).await;
        let (disk, sound) = (stage.storage.disk(), stage.storage.disk().image());
        disk.flip_bit(&file, offset + 100, 0);
        stage.heal();
        within(15_000, stage.whole()).await;
        // Not even if the disk gives back the version that the log's change was made to.
        for is_back in [false, true] {
            let read = async |_: &_, cache: &baton_cache::Cache, _: &_| {
                Ok(cache.read(block_of(KEY)).await.map(drop))
            };
            let result = blocks::on_node(stage, 1, read).await;
            assert!(matches!(result, Some(Err(CacheError::Damaged(_)))), "{is_back}: {result:?}");
            flush_staging(stage).await;
            disk.roll_back(&file, offset..offset + stage.scenario.block_size as u64, &sound);
            cold_start(stage).await;
        }
        // The checkers read every register, so the operator ends by bringing back the whole disk.
        stage.servers().into_iter().for_each(Machine::cut_power);
        stage.disconnect_observer();
        stage.data_is_lost.set(true);
        disk.restore(sound);
        stage.heal();
        stage.connect_observer().await;
    };
    tell(Stack::Blocks, 2, story);
    expose("recovery-waits-for-a-lost-block", Stack::Blocks, 2, story);
}

#[test]
fn a_block_that_is_damaged_on_all_mirrors_is_given_up_only_once_all_have_said_so() {
    let story = async |stage: &Stage| {
        let ((file, offset), mirrors) = (crash_with_a_change(stage).await, stage.mirrors());
        let sound = Vec::from_iter(mirrors.iter().map(|mirror| mirror.disk().image()));
        mirrors.iter().for_each(|mirror| mirror.disk().flip_bit(&file, offset + 100, 0));
        stage.heal();
        millis(3000).await;
        mirrors[2].pause();
        assert!(timeout(std::time::Duration::from_secs(15), stage.whole()).await.is_err());
        mirrors[2].resume();
        within(5000, stage.whole()).await;
        let read = async |_: &_, cache: &baton_cache::Cache, _: &_| {
            Ok(cache.read(block_of(KEY)).await.map(drop))
        };
        let result = blocks::on_node(stage, 1, read).await;
        assert!(matches!(result, Some(Err(CacheError::Damaged(_)))), "{result:?}");
        // The checkers read every register, so the operator ends by bringing back the whole disks.
        stage.servers().into_iter().for_each(Machine::cut_power);
        stage.disconnect_observer();
        stage.data_is_lost.set(true);
        mirrors.iter().zip(sound).for_each(|(mirror, disk)| mirror.disk().restore(disk));
        stage.heal();
        stage.connect_observer().await;
    };
    tell_once(Scenario { storage_servers: 3, ..Scenario::story(Stack::Blocks, 2, 0) }, story);
}

#[test]
fn free_blocks_that_are_damaged_stop_no_insert() {
    let story = async |stage: &Stage| {
        let run = async |text: &str| {
            sql::connect(stage, Some(0)).await.query(&Query::new(text), &[]).await
        };
        let fill = "INSERT INTO t SELECT g, repeat('x', 150) FROM generate_series(1, 600) g";
        let create = "CREATE TABLE t (k int PRIMARY KEY, s text)";
        for text in [create, fill, "CHECKPOINT"] {
            run(text).await.unwrap();
        }
        let (disk, size) = (stage.storage.disk(), stage.scenario.block_size as u64);
        let mut places = disk.written_pieces("/data/blocks".as_ref(), size);
        places.retain(|(file, at)| {
            disk.read_part(file, *at..at + size).windows(150).any(|it| it == [b'x'; 150])
        });
        run("DROP TABLE t").await.unwrap();
        millis(2000).await;
        run("CHECKPOINT").await.unwrap();
        flush_staging(stage).await;
        stage.servers().into_iter().for_each(Machine::cut_power);
        let (sound, harmed) =
            (disk.image(), Vec::from_iter(places.iter().step_by(places.len() / 5)));
        harmed
            .iter()
            .for_each(|(file, at)| disk.roll_back(file, *at..at + size, &DiskImage::default()));
        stage.heal();
        within(5000, stage.whole()).await;
        for text in [create, fill] {
            run(text).await.unwrap();
        }
        assert!(baton_simhost::times_reached("tree-passes-over-a-damaged-free-block") > 0);
        harmed.iter().for_each(|(file, at)| disk.roll_back(file, *at..at + size, &sound));
    };
    tell(Stack::Sql, 1, story);
    expose("tree-insists-on-a-damaged-free-block", Stack::Sql, 1, story);
}

#[test]
fn damaged_scratch_blocks_end_no_life() {
    tell(Stack::Sql, 1, async |stage| {
        stage.write_through(0, 0..8).await;
        sql::connect(stage, Some(0)).await.query(&Query::new("CHECKPOINT"), &[]).await.unwrap();
        flush_staging(stage).await;
        stage.servers().into_iter().for_each(Machine::cut_power);
        // Scratch blocks have the highest addresses.
        let disk = stage.storage.disk();
        let places = disk.written_pieces("/data/blocks".as_ref(), stage.scenario.block_size as u64);
        let (last, _) = places.iter().max().expect("blocks are stored");
        let harmed = Vec::from_iter(places.iter().filter(|(file, _)| file == last));
        harmed.iter().for_each(|(file, at)| disk.spoil_sector(file, *at));
        // One of the next lives takes the first one's slot.
        for lives in 2..5 {
            within(5000, cold_start(stage)).await;
            within(5000, stage.write_through(0, 0..8)).await;
            assert_eq!(stage.view().await.last_life.0, lives, "a life has ended");
        }
        assert!(baton_simhost::times_reached("scratch-block-is-damaged") > 0);
        disk.mend_sectors();
    });
}

#[test]
fn a_dropped_table_that_could_not_be_read_at_first_gives_its_room_back() {
    tell(Stack::Sql, 1, async |stage| {
        let run = async |text: &str| {
            sql::connect(stage, Some(0)).await.query(&Query::new(text), &[]).await.unwrap();
        };
        let fill = "CREATE TABLE t (k int PRIMARY KEY, s text);
            INSERT INTO t SELECT g, repeat('x', 150) FROM generate_series(1, 6000) g";
        let (disk, size) = (stage.storage.disk(), stage.scenario.block_size as u64);
        let stored = async || {
            run("CHECKPOINT").await;
            flush_staging(stage).await;
            disk.written_pieces("/data/blocks".as_ref(), size)
        };
        for text in fill.split(';') {
            run(text).await;
        }
        let mut places = stored().await;
        let before = places.len();
        places.retain(|(file, at)| {
            disk.read_part(file, *at..at + size).windows(150).any(|it| it == [b'x'; 150])
        });
        cold_start(stage).await;
        millis(2000).await;
        places.iter().for_each(|(file, at)| disk.spoil_sector(file, *at));
        run("DROP TABLE t").await;
        millis(3000).await;
        disk.mend_sectors();
        millis(15_000).await;
        for text in fill.split(';') {
            run(text).await;
        }
        let grown = stored().await.len() - before;
        assert!(grown < places.len() / 2, "{grown} more blocks, for a table of {}", places.len());
    });
}

/// In place of the number of a block among its level's.
const LEFTMOST: usize = usize::MAX - 1;
const RIGHTMOST: usize = usize::MAX;

fn drop_damaged_table(victims: &'static [(u8, usize)]) {
    drop_damaged_rows("int", "g", 6000, 2, victims);
}

/// Each victim is a level of a table's tree, and which of that level's blocks. The root is on top.
fn drop_damaged_rows(
    key_type: &'static str,
    key: &'static str,
    rows: u32,
    least_top: u8,
    victims: &'static [(u8, usize)],
) {
    const MARK: &[u8] = b"to be erased";
    tell_once(Scenario::story(Stack::Sql, 2, 0), async move |stage| {
        let run = async |node, text: &str| {
            let mut session = sql::connect(stage, Some(node)).await;
            // It takes longer than the least patience that a session may draw.
            if text.starts_with("VACUUM FULL") {
                session.patience = std::time::Duration::from_secs(1);
            }
            session.query(&Query::new(text), &[]).await.unwrap();
        };
        let (disk, size) = (stage.storage.disk(), stage.scenario.block_size as u64);
        let stored = async || {
            run(0, "CHECKPOINT").await;
            flush_staging(stage).await;
            let read = |(file, at): (PathBuf, u64)| {
                (disk.read_part(&file, at + BLOCK_HEADER as u64..at + size), file, at)
            };
            Vec::from_iter(disk.written_pieces("/data/blocks".as_ref(), size).into_iter().map(read))
        };
        let has_rows = |body: &[u8]| body.windows(MARK.len()).any(|it| it == MARK);
        run(0, "CREATE TABLE other (n int)").await;
        run(0, &format!("CREATE TABLE t (k {key_type} PRIMARY KEY, s text)")).await;
        let select = format!("SELECT {key}, 'to be erased' FROM generate_series(1, {rows}) g");
        run(0, &format!("INSERT INTO t {select}")).await;
        // The rows are stamped in the background, and a restart would repair what was stored last.
        run(0, "VACUUM t").await;
        millis(3000).await;
        // A node's first byte is 1, its second is its level, and it names its tree from byte 8.
        let mut nodes = stored().await;
        let leaf = nodes.iter().find(|(body, ..)| has_rows(body)).unwrap().0.clone();
        nodes.retain(|(body, ..)| body[0] == 1 && body[8..16] == leaf[8..16]);
        let top = nodes.iter().map(|(body, ..)| body[1]).max().unwrap();
        assert!(top >= least_top, "the tree is too low");
        stage.servers().into_iter().for_each(Machine::cut_power);
        let mut harmed = Vec::new();
        for &(level, nth) in victims {
            let mut row = nodes.iter().filter(|(body, ..)| body[1] == level.min(top));
            // It names its right neighbour from byte 16.
            let right = |body: &[u8]| u64::from_le_bytes(body[16..24].try_into().unwrap());
            let is_linked = |at: u64| nodes.iter().any(|(body, ..)| right(body) == at / size);
            let victim = match nth {
                LEFTMOST => row.find(|(.., at)| !is_linked(*at)),
                RIGHTMOST => row.find(|(body, ..)| right(body) == 0),
                _ => row.nth(nth),
            };
            let (_, file, at) = victim.unwrap();
            disk.flip_bit(file, at + 100, 0);
            harmed.push(BlockId(at / size));
        }
        stage.heal();
        within(5000, stage.whole()).await;
        for id in harmed {
            let read = async move |_: &_, cache: &baton_cache::Cache, _: &_| {
                Ok(cache.read(id).await.is_ok())
            };
            assert_eq!(blocks::on_node(stage, 0, read).await, Some(false), "{id} was repaired");
        }
        run(0, "DROP TABLE t").await;
        // This fells the tree too, and then reads every block.
        run(1, "VACUUM FULL other").await;
        run(1, "VACUUM FULL").await;
        assert!(!stored().await.iter().any(|(body, ..)| has_rows(body)), "{victims:?}");
    });
}

#[test]
fn a_dropped_table_is_freed_past_its_damaged_leaves() {
    drop_damaged_table(&[(0, 0)]);
    drop_damaged_table(&[(0, 5), (0, 40)]);
}

#[test]
fn a_dropped_table_is_freed_past_its_damaged_inner_blocks() {
    drop_damaged_table(&[(1, 0)]);
    drop_damaged_table(&[(1, 1), (0, 9)]);
}

#[test]
fn a_dropped_table_is_freed_past_its_damaged_root() {
    drop_damaged_table(&[(u8::MAX, 0)]);
}

/// The first child of the leftmost block that is left is not the leftmost of its own level.
#[test]
fn a_dropped_table_is_freed_past_the_leftmost_blocks_of_two_levels() {
    let victims = &[(2, LEFTMOST), (1, LEFTMOST), (0, RIGHTMOST)];
    for count in [3, 2] {
        drop_damaged_rows("text", "repeat('k', 100) || 10000 + g", 1500, 3, &victims[..count]);
    }
}

/// Only the first of them named the second.
#[test]
fn a_dropped_table_is_freed_past_damaged_neighbours() {
    drop_damaged_table(&[(0, 5), (0, 6)]);
}

//! Backups of a database whose disk is full, and a restored one whose disk fills up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_host::sleep;
use baton_model::BlockId;
use baton_simhost::random::millis;
use baton_simhost::{Machine, run};
use baton_storage::map::{ExtentSize, Map};
use baton_storage::{End, Part, Seeding};

use crate::archive::catches;
use crate::backlogs::{Laggard, until_journal_has};
use crate::books::BLOCKS;
use crate::faults::seeds;
use crate::stage::{FOLDER, HOLD_BYTES, Stage};

/// The journal keeps wanting a segment that the disk has no room for.
async fn prompt_follower(_: u64) {
    let stage = Stage::start(1).await;
    let Laggard(follower, mut wanted) = Laggard::begin(&stage).await;
    stage.books.close();
    sleep(millis(500..600)).await;
    let (disk, node) = (stage.mirrors[0].disk(), stage.nodes.borrow()[0].clone());
    // As a tree does. Blocks that can never be stored would keep the log from being trimmed.
    node.cache.reserve(BlockId(0)..BlockId(BLOCKS as u64), false).await.unwrap();
    // A refusal makes the journal give up its spare segments.
    disk.set_room(Some(0));
    assert!(node.cache.reserve(BlockId(1 << 20)..BlockId(2 << 20), false).await.is_err());
    disk.set_room(Some(0));
    for _ in 0..40 {
        for _ in 0..60 {
            stage.raise_once().await;
        }
        sleep(millis(200..300)).await;
        assert!(follower.finds_hold(follower.hold_id()).await.unwrap(), "its hold has lapsed");
        for (life, End::AtLeast(end) | End::Final(end)) in follower.hold(&wanted).await.unwrap() {
            wanted.from.insert(life, end);
        }
    }
    assert!(baton_simhost::times_reached("storage-disk-full") > 10);
}

#[test]
fn a_full_disk_keeps_the_hold_of_a_follower_that_keeps_up() {
    seeds(3).for_each(|seed| run(seed, prompt_follower(seed)));
    catches(prompt_follower, "a-passing-lack-of-room-ends-holds", &["has lapsed"]);
}

async fn laggard_in_the_way(_: u64) {
    let stage = Stage::start(1).await;
    let _laggards = [Laggard::begin(&stage).await, Laggard::begin(&stage).await];
    until_journal_has(&stage, HOLD_BYTES / 2).await;
    stage.books.close();
    sleep(Duration::from_secs(2)).await;
    let (Laggard(newcomer, _), node) =
        (Laggard::begin(&stage).await, stage.nodes.borrow()[0].clone());
    stage.mirrors[0].disk().set_room(Some(0));
    let blocks = BlockId(1 << 20)..BlockId((1 << 20) + 1000);
    assert!(node.cache.reserve(blocks, false).await.is_ok(), "the held log keeps blocks out");
    assert!(newcomer.finds_hold(newcomer.hold_id()).await.unwrap());
}

#[test]
fn the_log_that_stalled_followers_hold_gives_way_to_new_blocks() {
    seeds(3).for_each(|seed| run(seed, laggard_in_the_way(seed)));
    catches(laggard_in_the_way, "holds-keep-blocks-out", &["keeps blocks out"]);
}

/// Blocks that were used and freed, both among the others and after them.
const FREED: Range<u64> = 1000..1400;

/// Also returns the size of a block.
async fn back_up_free_blocks() -> (Stage, u64) {
    let stage = Stage::start(1).await;
    stage.books.close();
    let node = stage.nodes.borrow()[0].clone();
    let cache = node.cache.clone();
    let use_and_free = node.machine.call(async move {
        for id in FREED {
            for byte in [1, u8::from(id == 1200)] {
                cache.write(BlockId(id)).await.unwrap().put(0, &[byte]);
            }
        }
    });
    use_and_free.await.unwrap();
    stage.raise_once().await;
    stage.back_up(&stage.connect().await, |_, _| ()).await.unwrap().unwrap();
    (stage, (node.cache.body_size() + baton_model::BLOCK_HEADER) as u64)
}

async fn restored_free_blocks(_: u64) {
    let ((stage, size), machine) = (back_up_free_blocks().await, Machine::new("restored"));
    stage.restore(machine).await.unwrap().unwrap();
    machine.disk().set_full(true);
    machine.start(1, std::future::pending());
    let has_room = machine.call(async move {
        let path = format!("{FOLDER}/blocks/0000000000000000");
        let file = baton_host::disk::open(path.as_ref(), Default::default()).unwrap();
        file.allocate(FREED.start * size, (FREED.end - FREED.start) * size).is_ok()
    });
    assert!(has_room.await.unwrap(), "they have no room");
}

#[test]
fn a_restore_gives_free_blocks_their_room() {
    run(1, restored_free_blocks(1));
    catches(restored_free_blocks, "restored-free-blocks-have-no-room", &["no room"]);
}

#[test]
fn a_restore_onto_block_servers_gives_each_block_its_room_only_once() {
    run(1, async {
        let ((stage, size), machine) = (back_up_free_blocks().await, Machine::new("restored"));
        let map = Map::seeded(7 << 32, 1, 2, ExtentSize(8));
        let servers =
            map.present().map(|it| (Part::BlockServer(it), format!("/server{}", it.0).into()));
        let folders = servers.chain([(Part::Root, FOLDER.into())]).collect();
        let seeding = Seeding { map: Some(Arc::new(map)), folders };
        stage.restore_to(machine, seeding).await.unwrap().unwrap();
        let mut files = machine.disk().files();
        files.retain(|(path, _)| path.ends_with("blocks/0000000000000000"));
        assert_eq!(files.iter().map(|(_, bytes)| bytes / size).sum::<u64>(), FREED.end);
    });
}

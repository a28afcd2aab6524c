//! Backups of a database whose disk is full, and a restored one whose disk fills up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_backup::{Backup, Store};
use baton_cache::{CacheError, Config};
use baton_host::sleep;
use baton_model::BlockId;
use baton_simhost::random::millis;
use baton_simhost::{Machine, run};
use baton_storage::map::{ExtentSize, Map};
use baton_storage::{End, Part, Seeding};
use baton_testbed::Cluster;
use baton_tree::{Forest, Tree, TreeError};

use crate::archive::catches;
use crate::backlogs::{Laggard, until_journal_has};
use crate::books::BLOCKS;
use crate::bucket::Bucket;
use crate::faults::seeds;
use crate::stage::{FOLDER, HOLD_BYTES, SIZES, Stage, start_mirror};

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

const ROWS: u32 = 6000;

/// Runs `work` on a new node of the database that `storage` holds.
async fn with_forest(storage: Machine, work: impl AsyncFnOnce(Forest) + 'static) {
    let cluster = Cluster { storage, config: Config::default() };
    let node = cluster.start_node(0, |_, _| ()).await;
    let (life, cache) = (node.life, node.cache);
    let work = node.machine.call(async move {
        let forest = Forest::open(cache, life.id(), life.member().slot).await.unwrap();
        baton_host::spawn(forest.clone().maintain());
        work(forest).await;
    });
    work.await.unwrap();
}

/// Returns how many rows it has put in before the disk was full.
async fn load(forest: &Forest, tree: Tree, rows: Range<u32>) -> u32 {
    for row in rows.clone() {
        match forest.put(tree, &row.to_be_bytes(), &[7; 60]).await {
            Err(TreeError::Cache(CacheError::DiskFull)) => return row - rows.start,
            result => result.unwrap(),
        }
    }
    rows.len() as u32
}

async fn restored_peak(_: u64) {
    let [original, restored] = ["original", "restored"].map(Machine::new);
    start_mirror(original, &[]);
    let store = Store::new("memory".into(), Arc::new(Bucket::default()));
    let (to, address) = (store.clone(), crate::stage::server_config(original, &[]).listen);
    with_forest(original, async move |forest| {
        let tree = forest.create_tree(b"").await.unwrap();
        load(&forest, tree, 0..ROWS).await;
        forest.drop_tree(tree).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let storage = baton_storage::Storage::connect(&address, &baton_testbed::secret()).await;
        baton_backup::take(&storage.unwrap(), &to, SIZES, &|_, _| ()).await.unwrap();
    })
    .await;
    restored.start(1, std::future::pending());
    let restore =
        async move { Backup::open(store).await?.restore(FOLDER.as_ref(), &|_, _| ()).await };
    restored.call(restore).await.unwrap().unwrap();
    restored.cut_power();
    start_mirror(restored, &[]);
    with_forest(restored, async move |forest| {
        let [first, second] =
            [forest.create_tree(b"").await, forest.create_tree(b"").await].map(Result::unwrap);
        load(&forest, first, 0..ROWS / 4).await;
        restored.disk().set_full(true);
        let fitted = load(&forest, second, 0..ROWS).await;
        assert!(
            fitted < ROWS / 8,
            "{fitted} rows have taken blocks that have no room, or had it early"
        );
        // Blocks that are freed now have their room.
        forest.for_need(baton_tree::Need::Vital).drop_tree(first).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let more = load(&forest, second, fitted..ROWS).await;
        assert!(more > ROWS / 8, "only {more} rows fit in freed blocks");
        restored.disk().set_full(false);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(load(&forest, second, fitted + more..ROWS).await, ROWS - fitted - more);
        assert!(forest.check().await.unwrap().problems.is_empty());
    })
    .await;
    let holes = baton_simhost::times_reached("tree-gives-a-restored-trunk-its-room");
    assert!(holes > 10, "only {holes} trunks were restored without room");
}

#[test]
fn the_blocks_of_a_dropped_tree_get_their_room_only_as_a_restored_database_uses_them() {
    run(1, restored_peak(1));
    catches(restored_peak, "roomless-blocks-are-used", &["have no room"]);
}

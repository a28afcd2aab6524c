//! A log's length is bounded, and so is the memory that its recovery takes.

use std::time::Duration;

use baton_cache::Config;
use baton_model::BlockId;
use baton_simhost::{run, run_with, times_reached};
use baton_testbed::Cluster;

use crate::{BLOCK_SIZE, Node, add, increment, lazy_cluster, on, read, recovered, start};

/// Rewrites `blocks` blocks `laps` times, and returns the longest that the log has been in storage.
async fn churn(node: &Node, blocks: u64, laps: u8) -> u64 {
    let life = node.life.clone();
    on(node, async move |cache| {
        let mut longest = 0;
        for lap in 1..=laps {
            let mut end = Default::default();
            for id in (0..blocks).map(BlockId) {
                let mut block = cache.write(id).await.unwrap();
                increment(&mut block);
                block.put(8, &[lap; BLOCK_SIZE / 2]);
                end = block.finish();
            }
            cache.durable(end).await.unwrap();
            let extent = life.storage().log_extent(life.id()).await.unwrap();
            longest = longest.max(extent.end.0 - extent.start.0);
        }
        longest
    })
    .await
}

#[test]
fn a_writer_cannot_outrun_the_checkpoints_of_a_large_cache() {
    run(1, async {
        let log_bytes = 256 << 10;
        let (_cluster, nodes) = start(Config { log_bytes, ..Config::default() }, 2).await;
        // It writes 30 times the allowance. Storage trims whole appends, of one lap each.
        let longest = churn(&nodes[0], 100, 250).await;
        assert!(longest < 4 * log_bytes + 100 * BLOCK_SIZE as u64, "{longest} bytes");
        assert!(times_reached("a writer waits for a checkpoint") > 0);
    });
}

/// The hub's queue is full of what its peer has asked it to store, and its oldest blocks are the peer's to write.
fn trim_behind_a_full_queue(bug: Option<&str>) {
    const LOG_BYTES: u64 = 1 << 20;
    let touch = async |node: &Node, ids: std::ops::Range<u64>| {
        on(node, async move |cache| {
            let mut end = Default::default();
            for id in ids.map(BlockId) {
                let mut block = cache.write(id).await.unwrap();
                increment(&mut block);
                end = block.finish();
            }
            cache.durable(end).await.unwrap();
        })
        .await;
    };
    let planted = bug.map(String::from);
    run_with(baton_simhost::Config { planted, ..baton_simhost::Config::new(1) }, async move {
        let horizon = Duration::from_secs(3600);
        let (cluster, nodes) =
            start(Config { horizon, log_bytes: LOG_BYTES, ..Config::default() }, 2).await;
        let (hub, peer) = (&nodes[0], &nodes[1]);
        touch(peer, 1000..3000).await;
        while hub.cache.log_length() < LOG_BYTES * 7 / 4 {
            churn(hub, 100, 1).await;
        }
        touch(hub, 1000..3000).await;
        hub.machine.link_to(cluster.storage).hold_large_writes(16 * BLOCK_SIZE);
        let cache = peer.cache.clone();
        let _storing = peer.machine.call(async move { cache.checkpoint().await });
        baton_host::sleep(Duration::from_millis(100)).await;
        touch(peer, 0..100).await;
        while times_reached("the oldest blocks are stored first") == 0
            && hub.cache.log_length() <= 2 * LOG_BYTES
        {
            touch(hub, 3000..3100).await;
        }
        baton_host::sleep(Duration::from_millis(500)).await;
        assert!(hub.cache.log_length() < LOG_BYTES, "the log was not trimmed");
    });
}

#[test]
fn a_pressing_log_is_trimmed_though_others_keep_its_nodes_queue_full() {
    trim_behind_a_full_queue(None);
}

#[test]
#[should_panic = "the log was not trimmed"]
fn a_pressing_log_that_waits_for_room_is_noticed() {
    trim_behind_a_full_queue(Some("pressing-log-waits-for-room"));
}

/// An earlier release, or a larger machine, can leave such a log.
#[test]
fn a_log_of_many_times_its_memory_opens_whole_on_a_lone_small_node() {
    run(1, async {
        let (mut cluster, nodes) = lazy_cluster(1).await;
        cluster.config.replay_bytes = 128 << 10;
        assert!(churn(&nodes[0], 1000, 8).await > 16 * cluster.config.replay_bytes as u64);
        nodes[0].machine.kill();
        let small = cluster.start_node(1, |_, _| ()).await;
        recovered(&small, &nodes[0]).await;
        for id in (0..1000).map(BlockId) {
            assert_eq!(add(&small, id).await, 9);
        }
        let readings = times_reached("a dead log is read again for a slice")
            + times_reached("a dead log is read again for its hot blocks");
        assert!((1..100).contains(&readings), "{readings} readings");
    });
}

#[test]
fn a_dead_log_is_replayed_in_slices_if_it_does_not_fit_in_memory() {
    run(1, async {
        let (horizon, replay_bytes) = (Duration::from_secs(3600), 256 << 10);
        let config = Config { horizon, replay_bytes, ..Config::default() };
        let (_cluster, nodes) = start(config, 3).await;
        assert!(churn(&nodes[1], 1000, 4).await > 4 * replay_bytes as u64);
        nodes[1].machine.kill();
        assert_eq!(add(&nodes[2], BlockId(7)).await, 5);
        recovered(&nodes[0], &nodes[1]).await;
        for id in (8..1000).map(BlockId) {
            assert_eq!(read(&nodes[0], id).await, 4);
        }
        let readings = times_reached("a dead log is read again for a slice");
        assert!((4..50).contains(&readings), "{readings} readings");
    });
}

#[test]
fn requests_for_a_long_dead_logs_blocks_do_not_each_read_all_of_it() {
    run(1, async {
        // The background replay is put off, so that every block is asked for first.
        let (hour, replay_bytes) = (Duration::from_secs(3600), 256 << 10);
        let config = Config { horizon: hour, grace: hour, replay_bytes, ..Config::default() };
        let (_cluster, nodes) = start(config, 3).await;
        churn(&nodes[1], 20_000, 2).await;
        nodes[1].machine.kill();
        assert_eq!(read(&nodes[2], BlockId(0)).await, 2);
        let scanned = times_reached("a part of a dead log is read");
        for id in (1..=100).map(|nth| BlockId(nth * 199)) {
            assert_eq!(read(&nodes[2], id).await, 2);
        }
        let each = (times_reached("a part of a dead log is read") - scanned) / 100;
        assert!(each > 0 && each < scanned / 10, "{each} parts of {scanned} for each block");
    });
}

/// Kills so many nodes from the second on, whose logs have `parts` in all. The last node then reads the
/// blocks that they had rewritten, none of which can be stored.
async fn read_hot_blocks_of_the_dead(cluster: &Cluster, nodes: &[Node], dead: usize, parts: u64) {
    cluster.storage.disk().set_write_rate("/data/blocks".as_ref(), Some(1));
    nodes[1..=dead].iter().for_each(|node| node.machine.kill());
    baton_host::sleep(Duration::from_secs(1)).await;
    let before = times_reached("a part of a dead log is read");
    for id in (0..100).map(BlockId) {
        assert_eq!(read(nodes.last().unwrap(), id).await, 100);
    }
    let readings = (times_reached("a part of a dead log is read") - before) / parts;
    assert!(readings < 10, "the log was read again for each hot block");
}

/// Every block's changes lie all over the dead log.
#[test]
fn hot_blocks_of_a_log_that_does_not_fit_do_not_each_cost_a_reading_of_it() {
    run(1, async {
        let (horizon, replay_bytes) = (Duration::from_secs(3600), 256 << 10);
        let (cluster, nodes) =
            start(Config { horizon, replay_bytes, ..Config::default() }, 3).await;
        let parts = churn(&nodes[1], 100, 100).await / Config::default().read_bytes;
        read_hot_blocks_of_the_dead(&cluster, &nodes, 1, parts).await;
    });
}

/// Neither log has all of a block's versions.
#[test]
fn hot_blocks_that_two_such_logs_share_do_not_each_cost_a_reading_of_them() {
    run(1, async {
        let (horizon, replay_bytes) = (Duration::from_secs(3600), 256 << 10);
        let (cluster, nodes) =
            start(Config { horizon, replay_bytes, ..Config::default() }, 5).await;
        for writer in nodes[1..3].iter().cycle().take(10) {
            churn(writer, 100, 10).await;
        }
        let parts = 2 * nodes[1].cache.log_length() / Config::default().read_bytes;
        read_hot_blocks_of_the_dead(&cluster, &nodes, 2, parts).await;
    });
}

/// The survivor's changes lie between the dead node's, and the last are not its own.
#[test]
fn hot_blocks_that_such_a_log_shares_with_a_survivor_do_not_each_cost_a_reading_of_it() {
    run(1, async {
        let (horizon, replay_bytes) = (Duration::from_secs(3600), 256 << 10);
        let (cluster, nodes) =
            start(Config { horizon, replay_bytes, ..Config::default() }, 4).await;
        for _ in 0..10 {
            churn(&nodes[2], 100, 1).await;
            churn(&nodes[1], 100, 9).await;
        }
        let parts = nodes[1].cache.log_length() / Config::default().read_bytes;
        read_hot_blocks_of_the_dead(&cluster, &nodes, 1, parts).await;
    });
}

/// The reader has room for the pages of only a fifth of the blocks.
#[test]
fn hot_blocks_that_the_reader_has_no_room_for_do_not_each_cost_a_reading_of_the_log() {
    run(1, async {
        let (horizon, replay_bytes) = (Duration::from_secs(3600), 16 << 10);
        let (cluster, nodes) =
            start(Config { horizon, replay_bytes, ..Config::default() }, 3).await;
        let parts = churn(&nodes[1], 100, 100).await / Config::default().read_bytes;
        read_hot_blocks_of_the_dead(&cluster, &nodes, 1, parts).await;
    });
}

/// A node dies whose log has 2,000 hot blocks, of which its reader can rebuild a few hundred at a time.
/// The survivors have caches of `capacity_bytes`, and nothing can be stored.
async fn read_some_of_many_hot_blocks(capacity_bytes: usize) {
    let (hour, replay_bytes) = (Duration::from_secs(3600), 1 << 20);
    let config = Config { horizon: hour, grace: hour, replay_bytes, ..Config::default() };
    let (mut cluster, nodes) = start(Config { capacity_bytes, ..config.clone() }, 2).await;
    cluster.config = config;
    let writer = cluster.start_node(3, |_, _| ()).await;
    let parts = churn(&writer, 2000, 10).await / Config::default().read_bytes;
    cluster.storage.disk().set_write_rate("/data/blocks".as_ref(), Some(1));
    writer.machine.kill();
    baton_host::sleep(Duration::from_secs(2)).await;
    let before = times_reached("a part of a dead log is read");
    for id in (0..2000).step_by(4).map(BlockId) {
        assert_eq!(read(&nodes[1], id).await, 10);
    }
    let readings = (times_reached("a part of a dead log is read") - before) / parts;
    assert!(readings < 10, "the log was read again for each hot block");
}

#[test]
fn hot_pages_go_to_the_caches_to_make_room_for_more() {
    run(1, async {
        read_some_of_many_hot_blocks(Config::default().capacity_bytes).await;
        assert!(times_reached("hot pages make room for others") > 0);
    });
}

#[baton_bugs::open_bug(
    "unfitting-log-of-updates-stalls",
    "the log was read again for each hot block"
)]
#[test]
fn hot_blocks_that_would_fill_a_cache_do_not_each_cost_a_reading_of_the_log() {
    run(1, read_some_of_many_hot_blocks(1000 * BLOCK_SIZE));
}

#[test]
fn a_log_is_kept_short_enough_for_the_member_with_the_least_memory() {
    run(1, async {
        let (large, small) = (4 << 20, 128 << 10);
        let horizon = Duration::from_secs(3600);
        let (mut cluster, nodes) =
            start(Config { horizon, log_bytes: large, ..Config::default() }, 1).await;
        assert!(churn(&nodes[0], 100, 100).await > 16 * small);

        cluster.config.log_bytes = small;
        let newcomer = cluster.start_node(2, |_, _| ()).await;
        baton_host::sleep(Duration::from_secs(1)).await;
        assert!(nodes[0].cache.log_length() <= 4 * small);
        assert!(churn(&nodes[0], 100, 100).await < 4 * small + 100 * BLOCK_SIZE as u64);

        newcomer.machine.kill();
        recovered(&nodes[0], &newcomer).await;
        baton_host::sleep(Duration::from_secs(1)).await;
        assert!(churn(&nodes[0], 100, 100).await > 16 * small);
    });
}

#[test]
fn two_dead_logs_at_their_bound_fit_in_one_reader() {
    run(1, async {
        let mut config = Config::default();
        config.fit_logs_to(0);
        let (cluster, nodes) = start(config.clone(), 5).await;
        // Nothing that they change can be stored, so the logs grow to their bound.
        cluster.storage.disk().set_write_rate("/data/blocks".as_ref(), Some(1));
        for (node, first) in [(&nodes[1], 0), (&nodes[2], 1000)] {
            on(node, async move |cache| {
                for (id, lap) in (first..first + 1000).cycle().zip((0..).map(|nth| nth / 1000)) {
                    let pinning =
                        baton_host::timeout(Duration::from_secs(1), cache.write(BlockId(id)));
                    let Ok(block) = pinning.await else { break };
                    let mut block = block.unwrap();
                    increment(&mut block);
                    block.put(8, &[lap as u8; 40]);
                }
            })
            .await;
            assert!(node.cache.log_length() > 4 * config.log_bytes);
        }
        nodes[1..3].iter().for_each(|node| node.machine.kill());
        assert!(read(&nodes[3], BlockId(1)).await > 0 && read(&nodes[3], BlockId(1001)).await > 0);
        assert_eq!(times_reached("a dead log is too long to keep in memory"), 0);
    });
}

#[test]
fn dead_logs_are_retired_while_a_node_keeps_crashing() {
    run(1, async {
        let (cluster, nodes) = lazy_cluster(2).await;
        for round in 1..=60 {
            let node = cluster.start_node(2 + round, |_, _| ()).await;
            assert_eq!(add(&node, BlockId(1)).await, u64::from(round));
            baton_host::sleep(Duration::from_millis(100)).await;
            node.machine.kill();
            let waiting = nodes[0].life.view().unretired.len();
            assert!(waiting < 15, "{waiting} logs wait after {round} crashes");
        }
    });
}

/// Recovers a log that changes each of `blocks` blocks `laps` times, an append a change, with a
/// reader that has room for a hundredth of it. Returns how many times over the log was read.
async fn readings_of_a_far_too_long_log(blocks: u64, laps: u8) -> u64 {
    let (horizon, replay_bytes, read_bytes) = (Duration::from_secs(3600), 8 << 10, 1 << 10);
    let config = Config { horizon, replay_bytes, read_bytes, ..Config::default() };
    let (_cluster, nodes) = start(config, 3).await;
    on(&nodes[1], async move |cache| {
        for (lap, id) in (1..=laps).flat_map(|lap| (0..blocks).map(move |id| (lap, id))) {
            let end = {
                let mut block = cache.write(BlockId(id)).await.unwrap();
                increment(&mut block);
                block.put(8, &[lap; BLOCK_SIZE / 2]);
                block.finish()
            };
            cache.durable(end).await.unwrap();
        }
    })
    .await;
    let parts = nodes[1].cache.log_length() / read_bytes;
    nodes[1].machine.kill();
    recovered(&nodes[0], &nodes[1]).await;
    let readings = times_reached("a part of a dead log is read") / parts;
    for id in (0..blocks).map(BlockId) {
        assert_eq!(read(&nodes[0], id).await, u64::from(laps));
    }
    readings
}

#[test]
fn a_slice_of_few_blocks_does_not_cost_a_reading_of_the_whole_log() {
    run(1, async {
        let readings = readings_of_a_far_too_long_log(2500, 1).await;
        assert!(readings < 16, "the log was read {readings} times");
    });
}

/// Each block has too many changes for a slice, and too few for a hot page.
#[test]
fn no_slice_is_read_for_blocks_that_it_would_leave_out() {
    run(1, async {
        readings_of_a_far_too_long_log(500, 5).await;
        assert_eq!(times_reached("a dead log is read again for a slice"), 0);
    });
}

#[test]
fn a_log_has_been_followed_even_if_its_reader_dies_with_its_writer() {
    run(1, async {
        let config = Config { horizon: Duration::from_secs(3600), ..Config::default() };
        let (_cluster, nodes) = start(config, 5).await;
        for node in &nodes[2..4] {
            churn(node, 100, 2).await;
        }
        baton_host::sleep(Duration::from_secs(2)).await;
        nodes[2..4].iter().for_each(|node| node.machine.kill());
        assert_eq!(add(&nodes[0], BlockId(7)).await, 5);
        assert_eq!(times_reached("a dead log was followed while it grew"), 2);
    });
}

//! A log's length is bounded, and so is the memory that its recovery takes.

use std::time::Duration;

use baton_cache::Config;
use baton_model::BlockId;
use baton_simhost::{run, times_reached};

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

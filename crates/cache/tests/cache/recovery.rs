//! What survivors do about a dead node's blocks.

use std::time::Duration;

use baton_cache::{Cache, Config};
use baton_model::{BlockId, Version};
use baton_simhost::{Machine, run, times_reached};
use baton_testbed::BUCKETS;
use futures::future::join_all;

use crate::{BLOCK_SIZE, Node, add, increment, lazy_cluster, on, recovered, start, stored_version};

/// A block whose bucket `node` masters.
fn mastered_by(node: &Node) -> BlockId {
    let view = node.life.view();
    let is_mine = |id: &BlockId| view.assignment(id.bucket(BUCKETS)).master == node.life.id();
    (1000..).map(BlockId).find(is_mine).unwrap()
}

#[test]
fn replay_builds_on_a_survivors_past_image() {
    for master in 0..3 {
        run(master as u64, async move {
            let (_cluster, nodes) = lazy_cluster(3).await;
            let block = mastered_by(&nodes[master]);
            // The dead log has versions 1 and 3. Only the past image has version 2.
            for node in [1, 0, 1] {
                add(&nodes[node], block).await;
            }
            assert_eq!(stored_version(&nodes[0], block).await, Version(0));
            nodes[1].machine.kill();

            assert_eq!(add(&nodes[2], block).await, 4);
            assert!(times_reached("replay builds on a past image") > 0);
            let reports = [0, 2].map(|node| nodes[node].cache.recoveries().pop().unwrap());
            assert!(reports.iter().any(|report| report.blocks_from_past_image > 0), "{reports:?}");
        });
    }
}

#[test]
fn only_the_dead_nodes_buckets_change_master() {
    run(1, async {
        let (_cluster, nodes) = lazy_cluster(4).await;
        for node in &nodes[..2] {
            on(node, async |cache| cache.hold_spare_locks(1000).await.unwrap()).await;
        }
        let (before, dead) = (nodes[0].life.view(), &nodes[3]);
        let dead_share = dead.cache.statistics().locks_mastered;
        dead.machine.kill();
        recovered(&nodes[0], dead).await;

        for (was, now) in before.buckets.iter().zip(&nodes[0].life.view().buckets) {
            assert_eq!(was != now, was.master == dead.life.id(), "{was:?} became {now:?}");
        }
        let reports = nodes[..3].iter().map(|node| node.cache.recoveries().pop().unwrap());
        let (touched, total) =
            reports.fold((0, 0), |(a, b), r| (a + r.locks_touched, b + r.locks_total));
        assert_eq!((touched, total), (dead_share, 2000));
    });
}

#[test]
fn a_surviving_copy_needs_no_replay_but_is_stored_before_the_log_goes() {
    run(2, async {
        let (_cluster, nodes) = lazy_cluster(3).await;
        let block = mastered_by(&nodes[2]);
        add(&nodes[0], block).await;
        add(&nodes[1], block).await;
        nodes[0].machine.kill();
        recovered(&nodes[1], &nodes[0]).await;

        assert_eq!(stored_version(&nodes[1], block).await, Version(2));
        assert_eq!(times_reached("recovery: a block is replayed"), 0);
    });
}

#[test]
fn a_block_that_was_held_but_never_changed_comes_from_its_past_image() {
    run(3, async {
        let (_cluster, nodes) = lazy_cluster(3).await;
        let block = mastered_by(&nodes[1]);
        add(&nodes[0], block).await;
        // This change is never flushed, so it dies with its node.
        on(&nodes[1], async move |cache| increment(&mut cache.write(block).await.unwrap())).await;
        nodes[1].machine.kill();
        assert_eq!(add(&nodes[2], block).await, 2);
    });
}

#[test]
fn a_cold_start_merges_every_log() {
    run(4, async {
        let (cluster, nodes) = lazy_cluster(3).await;
        for turn in 0..30 {
            add(&nodes[turn % 3], BlockId(7)).await;
        }
        nodes.iter().for_each(|node| node.machine.kill());
        let restarts = (1..=3).map(|id| cluster.start_node(id, |_, _| ()));
        let restarted = join_all(restarts).await;
        assert_eq!(add(&restarted[1], BlockId(7)).await, 31);
    });
}

#[test]
fn work_on_other_blocks_goes_on_while_a_node_is_silent() {
    run(5, async {
        let (_cluster, nodes) = lazy_cluster(3).await;
        let (mine, theirs) = (mastered_by(&nodes[2]), mastered_by(&nodes[0]));
        add(&nodes[0], mine).await;
        add(&nodes[2], theirs).await;
        nodes[2].machine.pause();

        let bystander = async {
            for _ in 0..200 {
                let start = baton_host::now();
                add(&nodes[0], mine).await;
                assert!(start.elapsed() < Duration::from_millis(100));
                baton_host::sleep(Duration::from_millis(5)).await;
            }
        };
        assert_eq!(futures::future::join(add(&nodes[0], theirs), bystander).await.0, 2);
    });
}

#[test]
fn a_life_may_lose_buckets_before_it_has_started() {
    for seed in 0..10 {
        run(seed, async {
            let (cluster, nodes) = lazy_cluster(1).await;
            let (machine, storage) = (Machine::new("late"), cluster.storage_address());
            machine.start(2, std::future::pending());
            let peer = machine.address(1).to_string();
            let joining =
                async move { baton_testbed::join(2, &storage, &peer, Config::default()).await };
            let (life, _cache) = machine.call(joining).await.unwrap();
            let third = cluster.start_node(3, |_, _| ()).await;
            baton_host::sleep(Duration::from_millis(50)).await;
            machine.call(async move { life.start() }).await.unwrap();
            for block in (0..200).map(BlockId) {
                assert_eq!([add(&nodes[0], block).await, add(&third, block).await], [1, 2]);
            }
        });
    }
}

#[test]
fn a_node_that_comes_back_amid_its_recovery_masters_nothing_until_it_has_had_time_to_start() {
    run(6, async {
        let (cluster, nodes) = lazy_cluster(3).await;
        nodes[2].machine.kill();
        let back = cluster.start_node(3, |_, _| ()).await;
        let share =
            || back.life.view().buckets.iter().filter(|it| it.master == back.life.id()).count();
        assert_eq!(share(), 0);
        baton_host::sleep(Duration::from_millis(400)).await;
        assert_eq!(share(), BUCKETS / 3);
    });
}

#[test]
fn shadows_leave_a_node_half_of_its_cache_and_go_once_it_is_no_longer_the_successor() {
    run(7, async {
        const CAPACITY: usize = 256;
        let capacity_bytes = Config::tiny(BLOCK_SIZE, CAPACITY).capacity_bytes;
        let (_cluster, nodes) = start(Config { capacity_bytes, ..Config::default() }, 2).await;
        for block in 0..220 {
            add(&nodes[0], BlockId(block)).await;
            add(&nodes[1], BlockId(1000 + block)).await;
        }
        let host = nodes[0].life.id();
        for _ in 0..30 {
            on(&nodes[1], async move |cache| cache.stand_by_for(host)).await;
            baton_host::sleep(Duration::from_millis(100)).await;
            assert!(nodes[1].cache.shadows() <= CAPACITY * 3 / 4);
            assert!(nodes[1].cache.cached_blocks() < CAPACITY as u64);
        }
        assert!(nodes[1].cache.shadows() >= CAPACITY / 4, "{}", nodes[1].cache.shadows());
        baton_host::sleep(Duration::from_secs(31)).await;
        assert_eq!(nodes[1].cache.shadows(), 0);
    });
}

#[test]
fn a_successor_with_too_little_room_keeps_the_hottest_blocks() {
    run(8, async {
        let (mut cluster, hosts) = lazy_cluster(1).await;
        cluster.config.capacity_bytes = Config::tiny(BLOCK_SIZE, 4096).capacity_bytes;
        let (successor, host) = (cluster.start_node(2, |_, _| ()).await, hosts[0].life.id());
        let hot = || (500..510).map(BlockId);
        join_all((0..12_000).map(|block| add(&hosts[0], BlockId(block)))).await;
        let end = baton_host::now() + Duration::from_secs(3);
        while baton_host::now() < end {
            on(&successor, async move |cache| cache.stand_by_for(host)).await;
            join_all(hot().map(|block| add(&hosts[0], block))).await;
            baton_host::sleep(Duration::from_millis(5)).await;
        }
        hosts[0].machine.kill();
        baton_host::sleep(Duration::from_millis(200)).await;
        let at_hand = async move |cache: Cache| hot().filter_map(|it| cache.try_read(it)).count();
        assert_eq!(on(&successor, at_hand).await, 10);
    });
}

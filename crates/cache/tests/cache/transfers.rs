//! Blocks on the move between healthy nodes.

use std::time::Duration;

use baton_cache::{Cache, Config, Linger, Seniority, Terms};
use baton_model::{BlockId, Version};
use baton_simhost::{run, run_with};
use futures::{StreamExt, stream};

use crate::{BLOCK_SIZE, add, counter, increment, lazy_cluster, on, read, start, stored_version};

const BLOCK: BlockId = BlockId(1000);

#[test]
fn a_dirty_block_reaches_another_node_without_storage() {
    run(1, async {
        let (_cluster, nodes) = lazy_cluster(3).await;
        add(&nodes[0], BLOCK).await;
        assert_eq!(add(&nodes[1], BLOCK).await, 2);
        assert_eq!(read(&nodes[2], BLOCK).await, 2);

        let figures: Vec<_> = nodes.iter().map(|node| node.cache.statistics()).collect();
        let column = |pick: fn(_) -> u64| figures.iter().map(pick).collect::<Vec<_>>();
        assert_eq!(column(|node| node.blocks_read), [1, 0, 0], "only its first use reads it");
        assert_eq!(column(|node| node.blocks_written), [0, 0, 0]);
        assert_eq!(column(|node| node.blocks_received), [0, 1, 1]);
        assert_eq!(column(|node| node.past_images), [1, 0, 0]);
        assert_eq!(stored_version(&nodes[0], BLOCK).await, Version(0));
    });
}

#[test]
fn one_write_by_the_holder_frees_every_past_image() {
    run(2, async {
        let (_cluster, nodes) = lazy_cluster(4).await;
        for node in &nodes {
            add(node, BLOCK).await;
        }
        on(&nodes[0], async |cache| cache.checkpoint().await.unwrap()).await;
        baton_host::sleep(Duration::from_millis(50)).await;

        let figures: Vec<_> = nodes.iter().map(|node| node.cache.statistics()).collect();
        assert_eq!(
            figures.iter().map(|node| node.blocks_written).collect::<Vec<_>>(),
            [0, 0, 0, 1]
        );
        assert!(figures.iter().all(|node| node.dirty_blocks == 0), "{figures:?}");
        assert_eq!(stored_version(&nodes[0], BLOCK).await, Version(4));
    });
}

#[test]
fn a_reader_borrows_a_changing_block_and_shares_a_quiet_one() {
    run(3, async {
        let (_cluster, nodes) = lazy_cluster(2).await;
        let writable = async || on(&nodes[0], async |cache| cache.try_write(BLOCK).is_some()).await;
        for value in 1..4 {
            add(&nodes[0], BLOCK).await;
            assert_eq!(read(&nodes[1], BLOCK).await, value);
            assert!(writable().await, "the writer keeps its lock");
        }
        assert_eq!(read(&nodes[1], BLOCK).await, 3);
        assert!(!writable().await);
        assert!(on(&nodes[1], async |cache| cache.try_read(BLOCK).is_some()).await);
    });
}

#[test]
fn a_block_leaves_only_after_its_log_is_durable() {
    run(4, async {
        let (_cluster, nodes) = lazy_cluster(2).await;
        let lsn = on(&nodes[0], async |cache| {
            let mut block = cache.write(BLOCK).await.unwrap();
            increment(&mut block);
            block.finish()
        })
        .await;
        assert!(nodes[0].cache.durable_lsn() < lsn);
        assert_eq!(read(&nodes[1], BLOCK).await, 1);
        assert!(nodes[0].cache.durable_lsn() >= lsn);
    });
}

#[test]
fn a_forgotten_linger_delays_others_only_briefly() {
    run(5, async {
        let (_cluster, nodes) = lazy_cluster(2).await;
        let linger = on(&nodes[0], async |cache| cache.write(BLOCK).await.unwrap().linger()).await;
        let start = baton_host::now();
        assert_eq!(add(&nodes[1], BLOCK).await, 1);
        assert!(start.elapsed() >= Duration::from_millis(2));
        assert!(on(&nodes[0], async move |_| linger.write().await.is_none()).await);
    });
}

#[test]
fn a_linger_that_begins_after_the_request_is_limited_too() {
    for seed in 0..20 {
        run(seed, async {
            let (_cluster, nodes) = lazy_cluster(3).await;
            let first =
                on(&nodes[0], async |cache| cache.write(BLOCK).await.unwrap().linger()).await;
            // Both turns come with the block, and the third node's request is close behind it.
            let turns = on(&nodes[1], async |cache| {
                let turn = async || cache.write(BLOCK).await.unwrap().linger();
                let (mut late, brief) = (std::pin::pin!(turn()), turn());
                assert!(futures::poll!(&mut late).is_pending());
                let brief = brief.await;
                baton_host::sleep(Duration::from_millis(5)).await;
                drop(brief);
                late.await
            });
            let rival = async {
                baton_host::sleep(Duration::from_millis(1)).await;
                baton_host::timeout(Duration::from_secs(1), add(&nodes[2], BLOCK)).await
            };
            let (kept, added) = futures::future::join(turns, rival).await;
            assert_eq!(added.ok(), Some(1));
            drop((first, kept));
        });
    }
}

#[test]
fn a_block_that_is_read_again_and_again_shows_each_change_at_once() {
    let shows_all = |bug| {
        let story = async {
            let (_cluster, nodes) = lazy_cluster(2).await;
            let mut shows_all = true;
            for writer in [0, 1, 1, 0] {
                let value = add(&nodes[writer], BLOCK).await;
                for _ in 0..20 {
                    shows_all &= read(&nodes[0], BLOCK).await == value;
                }
            }
            shows_all
        };
        run_with(planting(bug), story).output
    };
    assert!(shows_all(None));
    assert!(!shows_all(Some("a-worker-keeps-an-old-copy")));
}

fn planting(bug: Option<&str>) -> baton_simhost::Config {
    baton_simhost::Config { planted: bug.map(String::from), ..baton_simhost::Config::new(1) }
}

/// A keeper of middle age has the block. Returns how long a younger user waits, and then an older.
fn waits_behind_a_keeper(bug: Option<&str>) -> (Duration, Duration) {
    let story = async {
        let (_cluster, nodes) = lazy_cluster(3).await;
        let terms = Terms { seniority: Seniority(20), patience: 5, ..Linger::BRIEF };
        let keep = async move |cache: Cache| cache.write(BLOCK).await.unwrap().linger_on(terms);
        let _kept = on(&nodes[0], keep).await;
        let wait = |seniority, delay| {
            async move |cache: Cache| {
                baton_host::sleep(Duration::from_millis(delay)).await;
                let start = baton_host::now();
                drop(cache.write_as(BLOCK, Seniority(seniority)).await.unwrap());
                start.elapsed()
            }
        };
        futures::join!(on(&nodes[1], wait(30, 0)), on(&nodes[2], wait(10, 20)))
    };
    run_with(planting(bug), story).output
}

#[test]
fn a_keeper_holds_up_younger_users_only() {
    let moment = Duration::from_millis(10);
    let (younger, older) = waits_behind_a_keeper(None);
    assert!(younger > 2 * moment && older < moment, "{younger:?}, {older:?}");
    let (_, older) = waits_behind_a_keeper(Some("rule-10-holder-not-told-of-an-older-request"));
    assert!(older > moment);
}

#[test]
fn streams_of_blockers_of_both_ranks_leave_turns_to_each_other_and_to_the_rest() {
    let ranks = [[Seniority::FIRST; 4].as_slice(), &[Seniority::BLOCKER, Seniority(20)]].concat();
    let turns = run(1, async move {
        let (_cluster, nodes) = lazy_cluster(6).await;
        let end = baton_host::now() + Duration::from_secs(1);
        let take_turns = nodes.iter().zip(ranks).zip(1..).map(|((node, rank), name)| {
            on(node, async move |cache: Cache| {
                let mut turns = 0;
                while baton_host::now() < end {
                    {
                        let mut block = cache.write_as(BLOCK, rank).await.unwrap();
                        turns += u32::from(block[0] != name);
                        block.put(0, &[name]);
                    }
                    baton_host::sleep(Duration::from_micros(100)).await;
                }
                turns
            })
        });
        futures::future::join_all(take_turns).await
    });
    assert!(turns.iter().all(|&turns| turns > 20), "{turns:?}");
}

/// The hint that a node gets of a change while the holder's log can't be flushed.
fn hint_of_an_unflushed_change(bug: Option<&str>) -> Option<u64> {
    let story = async {
        let (cluster, nodes) = lazy_cluster(2).await;
        add(&nodes[0], BLOCK).await;
        let renew = async |cache: Cache| {
            let renewed = baton_host::timeout(Duration::from_millis(50), cache.renew_hint(BLOCK));
            renewed.await.ok()?.unwrap();
            assert_eq!(cache.mode(BLOCK), None, "a hint takes no lock");
            Some(counter(&cache.try_read_hint(BLOCK).unwrap()))
        };
        assert_eq!(on(&nodes[1], renew).await, Some(1));
        nodes[0].machine.link_to(cluster.storage).hold();
        on(&nodes[0], async |cache| increment(&mut cache.write(BLOCK).await.unwrap())).await;
        on(&nodes[1], renew).await
    };
    run_with(planting(bug), story).output
}

#[test]
fn a_hint_takes_no_lock_and_shows_only_what_is_durable() {
    assert_eq!(hint_of_an_unflushed_change(None), None);
    assert_eq!(hint_of_an_unflushed_change(Some("rule-8-hint-before-flush")), Some(2));
}

#[test]
fn a_hint_outlives_its_lock_until_it_is_renewed() {
    run(6, async {
        let (_cluster, nodes) = lazy_cluster(2).await;
        let hint =
            async || on(&nodes[1], async |c| counter(&c.read_hint(BLOCK).await.unwrap())).await;
        add(&nodes[0], BLOCK).await;
        assert_eq!(hint().await, 1);
        add(&nodes[0], BLOCK).await;
        assert_eq!(hint().await, 1);
        assert_eq!(read(&nodes[1], BLOCK).await, 2);
        assert_eq!(hint().await, 2);
    });
}

#[test]
fn the_cache_the_locks_and_the_log_stay_bounded() {
    run(7, async {
        let (_cluster, nodes) = start(Config::tiny(BLOCK_SIZE, 32), 2).await;
        for round in 1..=2 {
            for id in 0..1500 {
                assert_eq!(add(&nodes[(id + round) as usize % 2], BlockId(id)).await, round);
                assert_eq!(
                    add(&nodes[id as usize % 2], BlockId(9999)).await,
                    (round - 1) * 1500 + id + 1
                );
            }
        }
        for node in &nodes {
            let figures = node.cache.statistics();
            assert!(figures.cached_blocks <= 33 && figures.locks_held <= 100, "{figures:?}");
            let life = node.life.clone();
            let log =
                on(node, async move |_| life.storage().log_extent(life.id()).await).await.unwrap();
            assert!(log.end.0 - log.start.0 < log.end.0 / 2, "the log is {log:?}");
        }
    });
}

#[test]
fn the_log_is_trimmed_while_eviction_keeps_storage_busy() {
    const BLOCKS: u64 = 80_000;
    let disk_delay = baton_simhost::Delay::micros(5_000, 10_000);
    let slow_disk = baton_simhost::Config { disk_delay, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(slow_disk, async {
        let (_cluster, nodes) = start(Config::tiny(BLOCK_SIZE, 8_000), 1).await;
        let life = nodes[0].life.clone();
        let load = async move |cache: Cache| {
            let fill = async |id| _ = increment(&mut cache.write(BlockId(id)).await.unwrap());
            stream::iter(0..BLOCKS).for_each_concurrent(512, fill).await;
            life.storage().log_extent(life.id()).await.unwrap()
        };
        let log = on(&nodes[0], load).await;
        assert!(log.start.0 > log.end.0 / 2, "after ten caches' worth, the log is {log:?}");
    });
}

#[test]
fn a_checkpoint_trims_the_append_that_was_open() {
    run(1, async {
        let (_cluster, nodes) = lazy_cluster(1).await;
        let left = on(&nodes[0], async |cache| {
            cache.write(BLOCK).await.unwrap().put(0, b"erased");
            cache.checkpoint().await.unwrap();
            cache.log_length()
        });
        assert_eq!(left.await, 0);
    });
}

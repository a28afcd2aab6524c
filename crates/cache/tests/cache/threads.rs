//! Real threads on one cache, which the simulator's single thread can't stand in for.

use std::time::Duration;

use baton_cache::{BlockMut, Cache, Config};
use baton_host::{random_u64, spawn_on, timeout, yield_now};
use baton_membership::{Membership, Timing};
use baton_model::{BlockId, NodeId};
use baton_testbed::BUCKETS;
use tokio::sync::oneshot;

use crate::{BLOCK_SIZE, counter, increment};

const BLOCKS: u64 = 40;
const TASKS: usize = 12;
const STEPS: u64 = 1500;

/// Adds two to the sum of all counters with each step.
async fn work(cache: Cache) {
    for _ in 0..STEPS {
        let dice = random_u64();
        let first = (dice >> 8) % (1 + (dice >> 24) % (BLOCKS - 1));
        let ids = [first, first + 1].map(BlockId);
        let before = cache.read(ids[0]).await.unwrap();
        let seen = counter(&before);
        if dice.is_multiple_of(2) {
            let mut blocks = cache.write_all(&ids).await.unwrap();
            assert!(increment(&mut blocks[0]) > seen);
            increment(&mut blocks[1]);
            BlockMut::finish_together(blocks);
        } else {
            assert!(increment(&mut cache.write(ids[0]).await.unwrap()) > seen);
            increment(&mut cache.write(ids[1]).await.unwrap());
        }
        if dice.is_multiple_of(7) {
            yield_now().await;
        }
        assert_eq!(counter(&before), seen, "a reader's copy changed");
    }
}

#[test]
fn threads_of_two_nodes_lose_no_change() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().to_owned();
    baton_host::run(4, async move {
        let storage = baton_testbed::storage(&path, "127.0.0.1:0", BLOCK_SIZE).await;
        let mut caches = Vec::new();
        for id in 1..=2 {
            let secret = baton_testbed::secret();
            let config = baton_membership::Config::new(NodeId(id), &storage, "127.0.0.1:0", secret);
            // A busy machine must not pass for a fault.
            let timing = Timing { silence: Duration::from_secs(5) };
            let config = baton_membership::Config { timing, buckets: BUCKETS, ..config };
            let life = Membership::start(config).await.unwrap().join().await;
            let cache = Cache::start(&life, Config::tiny(BLOCK_SIZE, 30));
            life.start();
            caches.push(cache);
        }
        let tasks = (0..TASKS).map(|task| {
            let (cache, (done, ended)) = (caches[task / 4 % 2].clone(), oneshot::channel());
            spawn_on(task % 4, async move || {
                work(cache).await;
                done.send(()).unwrap();
            });
            ended
        });
        let all = futures::future::try_join_all(tasks);
        timeout(Duration::from_secs(300), all).await.expect("no task is stuck").unwrap();
        let mut sum = 0;
        for id in 0..BLOCKS {
            sum += counter(&caches[0].read(BlockId(id)).await.unwrap());
        }
        assert_eq!(sum, 2 * STEPS * TASKS as u64);
    });
}

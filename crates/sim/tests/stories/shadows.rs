//! A successor's shadows, when other nodes have changed their blocks, or the host's log has lost its end.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use baton_sim::blocks::{block_of, on_node};
use baton_sim::{Scenario, Stack};
use baton_simhost::{Delay, hold_task};

use crate::stage::*;

const HOST: usize = 0;
const SUCCESSOR: usize = 1;
const THIRD: usize = 2;

/// Gives the successor the time to read and to follow, and returns how many shadows it then has.
async fn stand_by(stage: &Stage) -> usize {
    let host = stage.current(HOST).expect("the host serves").0.id();
    let wait = async move |_: &_, cache: &baton_cache::Cache, _: &_| {
        cache.stand_by_for(host);
        millis(400).await;
        Ok(cache.shadows())
    };
    on_node(stage, SUCCESSOR, wait).await.expect("the successor serves")
}

/// Takes the exclusive lock, and logs nothing.
async fn hold(stage: &Stage, node: usize, key: u64) {
    let hold = async move |_: &_, cache: &baton_cache::Cache, _: &_| {
        cache.write(block_of(key)).await.map(drop)
    };
    on_node(stage, node, hold).await.expect("the node serves");
}

async fn kill_host(stage: &Stage) {
    stage.machine(HOST).kill();
    evicted(stage, HOST).await;
    millis(50).await;
}

fn exposed_by(bug: &str, story: impl AsyncFn(&Stage) + Clone + 'static) {
    tell(Stack::Blocks, 3, story.clone());
    expose(bug, Stack::Blocks, 3, story);
}

#[test]
fn a_successor_has_its_hosts_blocks_without_a_read_or_a_replay() {
    tell(Stack::Blocks, 3, async |stage| {
        let (stored, changed) = (10..30, 30..50);
        for key in stored.start..changed.end {
            put(stage, HOST, key).await;
        }
        assert!(checkpoint(stage, HOST).await);
        assert!(stand_by(stage).await >= 40);
        // The last of these are in the part of the log that has yet to be followed.
        for key in changed.clone() {
            put(stage, HOST, key).await;
        }
        let cache = stage.current(SUCCESSOR).expect("it serves").1;
        let read = cache.traffic().read;
        kill_host(stage).await;

        let is_at_hand = async |key| {
            let look = async move |_: &_, cache: &baton_cache::Cache, _: &_| {
                Ok(cache.try_read(block_of(key)).is_some())
            };
            on_node(stage, SUCCESSOR, look).await == Some(true)
        };
        for key in stored.start..changed.end {
            assert!(is_at_hand(key).await, "register {key} was not inherited");
            assert_eq!(get(stage, THIRD, key).await, 1 + u64::from(changed.contains(&key)));
        }
        within(500, stage.whole()).await;
        assert_eq!(stored_version(stage, THIRD, changed.start).await.0, 2);
        assert_eq!((cache.traffic().read - read, cache.shadows()), (0, 0));
    });
}

#[test]
fn a_shadow_that_is_behind_storage_is_refused() {
    exposed_by("rule-29-storage-is-not-asked", async |stage| {
        put(stage, HOST, 20).await;
        stand_by(stage).await;
        put(stage, THIRD, 20).await;
        assert!(checkpoint(stage, THIRD).await);
        hold(stage, HOST, 20).await;
        kill_host(stage).await;
        assert_eq!(get(stage, SUCCESSOR, 20).await, 2);
    });
}

#[test]
fn so_is_one_that_is_behind_a_past_image() {
    exposed_by("rule-29-only-storage-is-asked", async |stage| {
        put(stage, HOST, 20).await;
        stand_by(stage).await;
        put(stage, THIRD, 20).await;
        hold(stage, HOST, 20).await;
        kill_host(stage).await;
        assert_eq!(get(stage, SUCCESSOR, 20).await, 2);
    });
}

#[test]
fn a_shadow_that_has_missed_a_change_takes_no_later_one() {
    exposed_by("shadow-passes-over-a-gap", async |stage| {
        put(stage, HOST, 20).await;
        stand_by(stage).await;
        let mark = async |_: &_, cache: &baton_cache::Cache, _: &_| {
            let lsn = {
                let mut block = cache.write(block_of(20)).await?;
                block.put(500, b"third");
                block.finish()
            };
            Ok(cache.durable(lsn).await?)
        };
        on_node(stage, THIRD, mark).await.expect("it serves");
        put(stage, HOST, 20).await;
        kill_host(stage).await;
        let look = async |_: &_, cache: &baton_cache::Cache, _: &_| {
            Ok(cache.read(block_of(20)).await?[500..505] == *b"third")
        };
        assert_eq!(on_node(stage, SUCCESSOR, look).await, Some(true));
    });
}

#[test]
fn nobody_else_is_granted_a_block_while_storage_is_asked_about_its_shadow() {
    exposed_by("rule-29-jobs-run-during-the-vetting", async |stage| {
        let key = *mastered_by(stage, THIRD).await.last().expect("it masters some");
        hold(stage, HOST, key).await;
        assert_eq!(stand_by(stage).await, 1);
        let link = stage.storage.link_to(stage.machine(THIRD));
        let is_asked = at_mark("inheritance: storage is asked", move || {
            link.set_delay(Delay::micros(30_000, 30_000));
        });
        stage.machine(HOST).kill();
        while !is_asked.get() {
            millis(1).await;
        }
        put(stage, THIRD, key).await;
        put(stage, SUCCESSOR, key).await;
        assert_eq!(get(stage, THIRD, key).await, 2);
    });
}

#[test]
fn shadows_that_have_taken_a_lost_append_are_dropped() {
    const FOURTH: usize = 3;
    let story = async |stage: &Stage| {
        let (key, mirrors) = (20, stage.storage_machines());
        put(stage, HOST, key).await;
        stand_by(stage).await;
        // One mirror gets the append, and the successor reads it there.
        mirrors[1..].iter().for_each(|&mirror| stage.machine(HOST).link_to(mirror).hold());
        stage.machine(SUCCESSOR).link_to(mirrors[2]).hold();
        let lose = async move |_: &_, cache: &baton_cache::Cache, _: &_| {
            let lsn = {
                let mut block = cache.write(block_of(key)).await?;
                block.put(0, &[9; 8]);
                block.finish()
            };
            Ok(baton_host::timeout(Duration::from_millis(150), cache.durable(lsn)).await.is_ok())
        };
        assert_eq!(on_node(stage, HOST, lose).await, Some(false));
        let held = Rc::new(RefCell::new(None));
        let holder = held.clone();
        at_mark("shadows: their host has died", move || *holder.borrow_mut() = Some(hold_task()));
        mirrors[0].kill();
        stage.machine(SUCCESSOR).link_to(mirrors[2]).heal();
        // Its packets never arrive.
        mirrors[1..].iter().for_each(|&mirror| stage.machine(HOST).link_to(mirror).cut());
        stage.machine(HOST).cut_power();
        evicted(stage, HOST).await;

        // Another node makes the same version, and leaves the block without a holder.
        put(stage, FOURTH, key).await;
        stage.machine(FOURTH).kill();
        evicted(stage, FOURTH).await;
        held.take();
        millis(50).await;
        assert_eq!(get(stage, SUCCESSOR, key).await, 2);
    };
    let scenario =
        |seed| Scenario { storage_servers: 3, ..Scenario::story(Stack::Blocks, 4, seed) };
    tell_once(scenario(0), story);
    expose_in("rule-29-shadows-keep-lost-changes", scenario, story);
}

//! Replay against past images, and deaths in the midst of recovery.

use baton_host::spawn_task;
use baton_model::Version;
use baton_sim::{Scenario, Stack, blocks};
use baton_simhost::{Machine, times_reached};

use crate::stage::*;

#[test]
fn replay_builds_on_the_newest_past_image_and_an_old_write_that_arrives_last_is_ignored() {
    tell(Stack::Blocks, 4, async |stage| {
        // Node 0's writes are held back, so it must not be the one that replays the block.
        let life = |node| stage.current(node).expect("the node serves").0.id();
        let next = baton_membership::view_without(&*stage.view().await, life(3));
        let heir = |key| next.assignment(blocks::block_of(key).bucket(next.buckets.len())).master;
        let key = mastered_by(stage, 3).await.into_iter().find(|&key| heir(key) != life(0));
        let key = key.expect("three nodes share the dead one's buckets");
        put(stage, 0, key).await;
        let to_storage = stage.machine(0).link_to(stage.storage);
        to_storage.hold_large_writes(SMALLEST_BLOCK);
        let writer = stage.clone();
        let old_write = spawn_task(async move { checkpoint(&writer, 0).await });
        millis(5).await;

        for node in [1, 2, 3] {
            put(stage, node, key).await;
        }
        stage.machine(3).kill();
        assert_eq!(within(200, get(stage, 1, key)).await, 4);
        assert_eq!(times_reached("replay builds on a past image"), 1);
        within(200, stage.whole()).await;
        assert_eq!(stored_version(stage, 1, key).await, Version(4));

        let ignored = times_reached("storage-old-write-ignored");
        to_storage.heal();
        assert!(old_write.await);
        // Each connection that was held resumes with a retransmission of its own.
        let arrival = async {
            while times_reached("storage-old-write-ignored") == ignored {
                millis(1).await;
            }
        };
        within(250, arrival).await;
        millis(50).await;
        assert_eq!(stored_version(stage, 1, key).await, Version(4));
    });
}

/// In order. Whoever reaches them is, in turn: a new master, a reader of the log, a master that
/// has its records, the holder of the chosen past image, a replayer, and the last to finish.
const PHASES: [&str; 6] = [
    "recovery: a new master receives a report",
    "recovery: the scan begins",
    "recovery: the replay begins",
    "recovery: a past image is fetched",
    "recovery: a block is replayed",
    "recovery: the logs are retired",
];

const FIRST: usize = 6;
/// Holds current copies with changes of [`FIRST`] in them, which therefore need no replay.
const SURVIVOR: usize = 5;

/// Leaves every node with past images, dirty current copies, and a log that others' blocks need.
async fn entangle(stage: &Stage) {
    for key in 0..28 {
        let last = [[FIRST, FIRST], [FIRST, SURVIVOR], [FIRST, key % 7], [key % 7, FIRST]][key % 4];
        for node in [key % 5, (key + 2) % 5, last[0], last[1]] {
            put(stage, node, key as u64).await;
        }
    }
}

async fn survivors_have_everything(stage: &Stage) {
    within(1000, stage.whole()).await;
    for key in 0..28 {
        assert_eq!(blocks::read(stage, key).await.version, 4);
    }
}

#[test]
fn a_second_node_dies_in_each_phase_of_recovery_and_then_a_third() {
    for (seed, second) in (0..).zip(PHASES) {
        // By the time that logs are retired, storage is current and nothing needs replay.
        let can_follow = |third: &&str| second != PHASES[5] || !PHASES[3..5].contains(third);
        for third in PHASES.into_iter().filter(can_follow) {
            println!("deaths at {second:?} and {third:?}");
            tell_once(Scenario::story(Stack::Blocks, 7, seed), async move |stage| {
                entangle(stage).await;
                let second = at_mark(second, || Machine::current().kill());
                let third = after(second, third, || Machine::current().kill());
                stage.machine(FIRST).kill();
                survivors_have_everything(stage).await;
                assert!(third.get());
            });
        }
    }
}

#[test]
fn the_survivor_whose_copy_made_replay_unnecessary_dies_in_each_phase() {
    for phase in PHASES {
        println!("a death at {phase:?}");
        tell(Stack::Blocks, 7, async move |stage| {
            entangle(stage).await;
            let survivor = stage.machine(SURVIVOR);
            let struck = at_mark(phase, move || survivor.cut_power());
            stage.machine(FIRST).kill();
            survivors_have_everything(stage).await;
            assert!(struck.get());
        });
    }
}

#[test]
fn storage_loses_power_in_each_phase() {
    for phase in PHASES {
        println!("a power cut at {phase:?}");
        tell(Stack::Blocks, 7, async move |stage| {
            entangle(stage).await;
            let storage = stage.storage;
            let struck = at_mark(phase, move || storage.cut_power());
            stage.machine(FIRST).kill();
            millis(100).await;
            assert!(struck.get());
            stage.start_storage();
            survivors_have_everything(stage).await;
        });
    }
}

#[test]
fn the_dead_node_comes_back_in_each_phase_and_is_not_taken_for_its_old_self() {
    for phase in PHASES {
        println!("a restart at {phase:?}");
        tell(Stack::Blocks, 7, async move |stage| {
            entangle(stage).await;
            let (old, cluster) = (stage.current(FIRST).unwrap().0.id(), stage.clone());
            at_mark(phase, move || cluster.start_node(FIRST));
            stage.machine(FIRST).kill();
            survivors_have_everything(stage).await;
            assert!(stage.current(FIRST).unwrap().0.id() > old);
        });
    }
}

#[test]
fn a_readers_copy_that_becomes_the_only_one_is_stored() {
    tell(Stack::Blocks, 3, async |stage| {
        put(stage, 0, 7).await;
        blocks::try_share(stage, 1, 7).await.unwrap();
        stage.machine(0).kill();
        stage.whole().await;
        assert_eq!(times_reached("recovery: a block is replayed"), 0);
        cold_start(stage).await;
        assert_eq!(get(stage, 2, 7).await, 1);
    });
}

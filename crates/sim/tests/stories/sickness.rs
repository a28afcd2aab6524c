//! Nodes that send heartbeats and do not finish their work, with the shipped timing and three mirrors.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, timeout};
use baton_membership::{EndReason, Sickness, Timing};
use baton_model::LifeId;
use baton_sim::blocks;
use baton_sim::{Ailment, Scenario, Stack};
use baton_simhost::{Delay, Stuck};
use futures::future::{join, join_all};

use crate::stage::*;

const BLOCKED: Ailment = Ailment::StuckWorker(Stuck::Blocked);

fn scenario(nodes: usize, seed: u64) -> Scenario {
    let silence = Timing::default().silence;
    Scenario { silence, storage_servers: 3, ..Scenario::story(Stack::Sql, nodes, seed) }
}

fn tell_shipped(nodes: usize, story: impl AsyncFn(&Stage) + Clone + 'static) {
    (0..3).for_each(|seed| tell_once(scenario(nodes, seed), story.clone()));
}

async fn lives(stage: &Stage) -> Vec<LifeId> {
    stage.view().await.lives().collect()
}

/// Writes one row through the node for a time. Returns how long each write took.
async fn keep_writing(stage: &Stage, node: usize, for_millis: u64) -> Vec<Duration> {
    let (end, mut waits) = (now() + Duration::from_millis(for_millis), Vec::new());
    while now() < end {
        let began = now();
        stage.write_through(node, 0..1).await;
        waits.push(began.elapsed());
        millis(30).await;
    }
    waits
}

/// All nodes write one row, and the last is sick for 15 s. Returns the others' waits.
async fn one_node_is_sick(stage: &Stage, ailment: Ailment) -> Vec<Vec<Duration>> {
    let victim = stage.scenario.nodes - 1;
    let (life, mut others) = (stage.current(victim).expect("it serves").0, lives(stage).await);
    others.retain(|&other| other != life.id());
    let sickness = async {
        millis(500).await;
        let stay_out = async {
            let limit = ailment.time_to_evict(stage.scenario.silence);
            within(limit.as_millis() as u64, evicted(stage, victim)).await;
            millis(15_000 - limit.as_millis() as u64).await;
            assert_eq!(lives(stage).await, others, "with {ailment:?}");
        };
        ailment.during(stage, victim, stay_out).await;
    };
    let writers = join_all((0..=victim).map(|node| keep_writing(stage, node, 14_000)));
    let (mut waits, ()) = join(writers, sickness).await;
    let is_named = match (ailment, life.ended().await) {
        (Ailment::StuckWorker(_), EndReason::Sick(Sickness::StuckWorker(_))) => true,
        (Ailment::BlockedLog, EndReason::Sick(named)) => *named == Sickness::BlockedLog,
        (Ailment::WrongMtu, EndReason::Sick(named)) => *named == Sickness::LosesLargePackets,
        (Ailment::Throttled, EndReason::Sick(named)) => *named == Sickness::Starved,
        (Ailment::Lossy, EndReason::Sick(named)) => *named == Sickness::LosesPackets,
        _ => false,
    };
    assert!(is_named, "with {ailment:?}, {}", life.ended().await);
    within(10_000, stage.whole()).await;
    waits.truncate(victim);
    waits
}

async fn costs_one_blink(stage: &Stage, ailment: Ailment) {
    for mut waits in one_node_is_sick(stage, ailment).await {
        waits.sort_by(|a, b| b.cmp(a));
        let is_one_blink = waits[0].as_secs() < 1 && waits[1].as_millis() < 100;
        assert!(is_one_blink, "with {ailment:?}, writes took {:?}", &waits[..2]);
    }
}

#[test]
fn a_node_that_cannot_work_costs_the_others_under_a_second_once() {
    for ailment in [BLOCKED, Ailment::BlockedLog, Ailment::WrongMtu] {
        let story = async move |stage: &Stage| costs_one_blink(stage, ailment).await;
        tell_shipped(3, story);
        tell_once(scenario(5, 3), story);
        expose_in("sick-node-stays", |seed| scenario(3, seed), story);
    }
}

/// In about one seed of twenty, two pipelines wait for the stuck worker while a third needs their leaves.
#[baton_bugs::open_bug("stuck-worker-delays-a-writer-twice", "writes took")]
#[test]
fn a_stuck_worker_does_so_whenever_it_strikes() {
    for seed in 30..230 {
        tell_once(scenario(5, seed), async |stage| costs_one_blink(stage, BLOCKED).await);
    }
}

#[test]
fn a_slow_node_is_put_out_until_it_is_well() {
    for ailment in [Ailment::StuckWorker(Stuck::Spinning), Ailment::Throttled, Ailment::Lossy] {
        tell_shipped(3, async move |stage| drop(one_node_is_sick(stage, ailment).await));
    }
}

#[test]
fn each_relapse_doubles_the_time_out() {
    tell_shipped(3, async |stage| {
        for seconds in [1, 2, 4, 8] {
            BLOCKED.during(stage, 2, evicted(stage, 2)).await;
            let cured = now();
            stage.whole().await;
            assert_eq!(cured.elapsed().as_secs(), seconds);
        }
    });
}

#[test]
fn nodes_that_fall_sick_one_by_one_or_together_leave_half_of_the_cluster() {
    for gap in [0, 2000] {
        let story = async move |stage: &Stage| {
            let fewest = Cell::new(usize::MAX);
            let sicken = async |node: usize| {
                millis(gap * node as u64).await;
                let lasting = async {
                    millis(12_000 - gap * node as u64).await;
                    fewest.set(fewest.get().min(lives(stage).await.len()));
                    millis(100).await;
                };
                BLOCKED.during(stage, node, lasting).await;
            };
            join_all((0..4).map(sicken)).await;
            assert_eq!(fewest.get(), if gap == 0 { 5 } else { 3 });
        };
        tell_shipped(5, story);
        expose_in("sick-node-leaves-too-few", |seed| scenario(5, seed), story);
    }
}

#[test]
fn slow_storage_evicts_nobody_even_if_only_one_node_writes() {
    tell_shipped(3, async |stage| {
        let before = lives(stage).await;
        for millis in [150, 700, 2000] {
            let delay = Delay::micros(millis * 500, millis * 1000);
            stage.mirrors().iter().for_each(|mirror| mirror.disk().set_delay(Some(delay)));
            keep_writing(stage, 0, 8000).await;
        }
        stage.mirrors().iter().for_each(|mirror| mirror.disk().set_delay(None));
        assert_eq!(lives(stage).await, before);
    });
}

/// The tick waits for the control file, which is not in the queue of the peers' test appends.
#[test]
fn a_tick_that_waits_for_a_slow_save_of_the_ceiling_evicts_nobody() {
    tell_once(Scenario::story(Stack::Blocks, 3, 0), async |stage| {
        millis(4000).await;
        let before = lives(stage).await;
        let past_the_ceiling = stage.scenario.clock_reserve as u32 + 1;
        let tick = async move |_: &_, _: &_, storage: &baton_storage::Session| {
            Ok(storage.tick(past_the_ceiling).await.is_ok())
        };
        let one_slow_save = async {
            stage.storage.disk().set_delay(Some(Delay::micros(2_000_000, 2_000_000)));
            millis(20).await;
            stage.storage.disk().set_delay(None);
        };
        join(blocks::on_node(stage, 2, tick), one_slow_save).await;
        millis(3000).await;
        assert_eq!(lives(stage).await, before, "a healthy node was put out");
    });
}

#[test]
fn a_stuck_node_is_put_out_even_while_all_the_others_are_slow() {
    tell_shipped(3, async |stage| {
        let strike = async {
            millis(6000).await;
            assert_eq!(lives(stage).await.len(), 3);
            BLOCKED.during(stage, 2, within(1000, evicted(stage, 2))).await;
        };
        Ailment::Throttled.during(stage, 0, Ailment::Throttled.during(stage, 1, strike)).await;
    });
}

#[test]
fn one_slow_disk_of_three_delays_nobody() {
    tell_shipped(3, async |stage| {
        let before = lives(stage).await;
        stage.storage.disk().set_delay(Some(Delay::micros(500_000, 2_000_000)));
        let waits = join_all((0..3).map(|node| keep_writing(stage, node, 8000))).await;
        stage.storage.disk().set_delay(None);
        assert!(waits.concat().iter().all(|wait| wait.as_millis() < 100), "{waits:?}");
        assert_eq!(lives(stage).await, before);
    });
}

#[test]
fn a_worker_that_is_far_behind_but_moves_on_is_not_sick() {
    tell_shipped(3, async |stage| {
        let (before, machine) = (lives(stage).await, stage.machine(0));
        let overload = async {
            loop {
                (0..2).for_each(|worker| machine.set_stuck(worker, Some(Stuck::Spinning)));
                millis(900).await;
                (0..2).for_each(|worker| machine.set_stuck(worker, None));
                millis(1).await;
            }
        };
        let work = async {
            let _ = timeout(Duration::from_secs(15), overload).await;
            (0..2).for_each(|worker| machine.set_stuck(worker, None));
        };
        join(work, join_all((0..3).map(|node| keep_writing(stage, node, 15_000)))).await;
        assert_eq!(lives(stage).await, before);
    });
}

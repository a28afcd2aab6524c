//! A block on its way from a holder to a requester, by order of a third node, its master.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_cache::Cache;
use baton_host::{spawn_task, timeout};
use baton_sim::checks::Checker;
use baton_sim::{Scenario, Stack, blocks};
use baton_simhost::{Machine, times_reached};

use crate::stage::*;

const MASTER: usize = 0;
const HOLDER: usize = 1;
const REQUESTER: usize = 2;
const BYSTANDER: usize = 3;

const STEPS: [&str; 5] = [
    "transfer: the master sends the order",
    "transfer: the holder receives the order",
    "transfer: the holder sends the block",
    "transfer: the requester receives the block",
    "transfer: the master hears that it is done",
];

/// A register at version 2, dirty at the holder, with a past image at the bystander.
async fn dirty_register(stage: &Stage) -> u64 {
    let key = mastered_by(stage, MASTER).await[0];
    put(stage, BYSTANDER, key).await;
    put(stage, HOLDER, key).await;
    millis(5).await;
    key
}

fn each_party_fails_at_each_step(
    fail: fn(Machine),
    request: impl AsyncFn(&Stage, u64) + Copy + 'static,
) {
    for (seed, step) in (0..).zip(STEPS) {
        for party in [MASTER, HOLDER, REQUESTER] {
            println!("node {party} fails at {step:?}");
            tell_once(Scenario::story(Stack::Blocks, 4, seed), async move |stage| {
                let (key, victim, cluster) =
                    (dirty_register(stage).await, stage.machine(party), stage.clone());
                let struck = at_mark(step, move || fail(victim));
                let request = spawn_task(async move { request(&cluster, key).await });
                within(1000, evicted(stage, party)).await;
                assert!(struck.get() && within(100, get(stage, BYSTANDER, key)).await >= 2);
                victim.resume();
                within(1000, request).await;
                put(stage, BYSTANDER, key).await;
            });
        }
    }
}

#[test]
fn each_party_dies_at_each_step_of_a_write() {
    for fail in [Machine::kill, Machine::cut_power, Machine::pause] {
        each_party_fails_at_each_step(fail, async |stage, key| {
            try_put(stage, REQUESTER, key).await;
        });
    }
}

#[test]
fn each_party_dies_at_each_step_of_a_read() {
    for fail in [Machine::kill, Machine::pause] {
        each_party_fails_at_each_step(fail, async |stage, key| {
            blocks::try_read(stage, REQUESTER, key).await;
        });
    }
}

#[test]
fn the_master_dies_before_it_hears_that_the_requester_has_the_block() {
    tell(Stack::Blocks, 4, async |stage| {
        let key = dirty_register(stage).await;
        let done = stage.machine(REQUESTER).link_to(stage.machine(MASTER));
        at_mark("transfer: the holder sends the block", move || done.hold());
        put(stage, REQUESTER, key).await;
        put(stage, REQUESTER, key).await;
        stage.machine(MASTER).kill();
        assert_eq!(within(500, get(stage, BYSTANDER, key)).await, 4);
    });
}

#[test]
fn a_block_that_was_sent_for_a_dead_master_arrives_after_the_rebuild() {
    tell(Stack::Blocks, 4, async |stage| {
        let key = dirty_register(stage).await;
        let handoff = stage.machine(HOLDER).link_to(stage.machine(REQUESTER));
        handoff.hold_large_writes(SMALLEST_BLOCK);
        let cluster = stage.clone();
        let request = spawn_task(async move { put(&cluster, REQUESTER, key).await });
        millis(5).await;
        stage.machine(MASTER).kill();
        evicted(stage, MASTER).await;
        let cluster = stage.clone();
        let rival = spawn_task(async move { put(&cluster, BYSTANDER, key).await });
        millis(20).await;
        handoff.heal();
        futures::join!(request, rival, millis(50));
        assert!(times_reached("a message of an old epoch is ignored") > 0);
        assert_eq!(get(stage, HOLDER, key).await, 4);
    });
}

#[test]
fn a_request_that_is_given_up_at_any_moment_strands_nothing() {
    tell(Stack::Blocks, 4, async |stage| {
        let key = dirty_register(stage).await;
        for patience in (0..800).step_by(25).map(Duration::from_micros) {
            let ask = async move |_: &_, cache: &Cache, _: &_| {
                Ok(timeout(patience, cache.write(blocks::block_of(key))).await.is_ok())
            };
            blocks::on_node(stage, REQUESTER, ask).await.unwrap();
            within(50, put(stage, HOLDER, key)).await;
        }
    });
}

async fn a_reader_starts_while_an_old_loan_is_on_its_way(stage: &Stage) {
    let key = dirty_register(stage).await;
    let loan = stage.machine(HOLDER).link_to(stage.machine(REQUESTER));
    loan.hold_large_writes(SMALLEST_BLOCK);
    let read = |cluster: Stage| spawn_task(async move { get(&cluster, REQUESTER, key).await });
    let early = read(stage.clone());
    millis(5).await;
    within(20, put(stage, HOLDER, key)).await;
    millis(1).await;
    let late = read(stage.clone());
    millis(5).await;
    loan.heal();
    futures::join!(early, late);
}

#[test]
fn a_loan_serves_only_the_readers_that_asked_before_it_was_made() {
    let story = a_reader_starts_while_an_old_loan_is_on_its_way;
    tell(Stack::Blocks, 4, story);
    let violation = expose("rule-20-lend-to-late-readers", Stack::Blocks, 4, story);
    assert_eq!(violation.checker, Checker::Visibility);
}

/// The master's next order reaches the first node while it is still reading the block from storage.
async fn every_node_wants_one_block(stage: &Stage) {
    let grants = Rc::new(Cell::new(0));
    let counter = grants.clone();
    baton_simhost::on_observation(move |name, numbers| {
        counter.update(|count| count + u64::from(matches!((name, numbers), ("lock", [_, _, 2]))));
    });
    for key in 0..20 {
        futures::future::join_all((0..4).map(|node| put(stage, node, key))).await;
    }
    assert_eq!(grants.get(), 20 * 4, "each grant serves a write");
}

#[test]
fn a_node_uses_a_block_before_it_passes_it_on() {
    tell(Stack::Blocks, 4, every_node_wants_one_block);
    expose("rule-10-pass-unused", Stack::Blocks, 4, every_node_wants_one_block);
}

//! What the nodes do when block servers fail them.

use std::time::Duration;

use baton_cache::{Cache, CacheError};
use baton_sim::blocks::{block_of, on_node};
use baton_sim::checks::Checker;
use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Spreading, Stack};
use baton_simhost::Machine;

use crate::stage::*;

fn scenario(copies: usize, seed: u64) -> Scenario {
    let spreading = Spreading { servers: 2 * copies, copies, has_zones: true, extent_blocks: 4 };
    Scenario { spreading: Some(spreading), ..Scenario::story(Stack::Blocks, 3, seed) }
}

/// The registers of which so many copies are on these servers.
fn keys_on(stage: &Stage, servers: &[Machine], copies: impl Fn(usize) -> bool) -> Vec<u64> {
    let there = |key| stage.team_of(block_of(key)).iter().filter(|it| servers.contains(it)).count();
    // The first two lie on the root.
    (2..stage.scenario.registers).filter(|&key| copies(there(key))).collect()
}

async fn outcome(
    stage: &Stage,
    work: impl AsyncFnOnce(&Cache) -> Result<(), CacheError> + 'static,
) -> Result<(), CacheError> {
    on_node(stage, 0, async |_, cache, _| Ok(work(cache).await)).await.expect("the node serves")
}

const DEATHS: [fn(Machine); 3] = [Machine::kill, Machine::pause, Machine::cut_power];

#[test]
fn neither_a_read_nor_a_recovery_waits_for_a_dead_zone() {
    for (seed, die) in (0..6).zip(DEATHS.into_iter().cycle()) {
        tell_once(scenario(3, seed), async move |stage| {
            stage.mirrors_whole().await;
            let zone = stage.zone_of(stage.block_servers()[0]);
            for key in 0..32 {
                put(stage, 2, key).await;
            }
            zone.into_iter().for_each(die);
            stage.machine(2).kill();
            let everything = async {
                for key in 0..stage.scenario.registers {
                    assert_eq!(get(stage, 0, key).await, u64::from(key < 32));
                }
                // The dead log is retired only once its blocks are stored.
                stage.whole().await;
            };
            within(300, everything).await;
        });
    }
}

/// The last of a slice's three servers answers reads alone while it is complete, which a restart ends.
async fn lose_a_majority(stage: &Stage, die: fn(Machine), restarts_last: bool) {
    stage.mirrors_whole().await;
    let (mut dead, before) = (stage.team_of(block_of(2)), stage.view().await);
    let last = dead.split_off(dead.len() / 2 + 1).pop();
    let lost = keys_on(stage, &dead, |copies| copies == dead.len());
    let left = keys_on(stage, &dead, |copies| copies < dead.len());
    put(stage, 0, lost[0]).await;
    dead.into_iter().for_each(die);
    for survivor in last.into_iter().filter(|_| restarts_last).flat_map(|it| stage.zone_of(it)) {
        survivor.kill();
        stage.start_mirror(survivor);
    }
    for (key, limit) in [(lost[1], 4500), (lost[1], 100), (lost[2], 400)] {
        let read = outcome(stage, async move |cache| cache.read(block_of(key)).await.map(drop));
        let due = if restarts_last { Err(CacheError::Outage) } else { Ok(()) };
        assert_eq!(within(limit, read).await, due);
    }
    if !restarts_last {
        let store = outcome(stage, async |cache| cache.checkpoint().await);
        assert_eq!(within(4500, store).await, Err(CacheError::Outage));
    }
    // The cache is too small for these, so each is stored and read again, until the log is full.
    let mut written = 0;
    while within(500, try_put(stage, 0, left[written % left.len()])).await {
        written += 1;
    }
    assert!(written > 4 * left.len(), "{written}");
    let id = block_of(left[0]);
    assert_eq!(
        outcome(stage, async move |it| it.write(id).await.map(drop)).await,
        Err(CacheError::Outage)
    );
    for &key in &left {
        assert!(within(100, get(stage, 0, key)).await >= 4);
    }
    millis(10_000).await;
    assert_eq!(stage.view().await, before);
    stage.heal();
    within(5000, stage.write_through(0, lost[1]..lost[1] + 1)).await;
}

fn cramped(copies: usize, seed: u64) -> Scenario {
    Scenario { cache_blocks: 16, log_limit: 8 << 10, ..scenario(copies, seed) }
}

#[test]
fn a_slice_whose_last_server_keeps_running_is_read_but_not_stored_and_the_others_serve() {
    for (seed, die) in (3..6).zip(DEATHS) {
        tell_once(cramped(3, seed), async move |stage| lose_a_majority(stage, die, false).await);
    }
}

#[test]
fn a_slice_without_a_majority_is_refused_and_the_others_serve() {
    for (seed, die) in (0..6).zip(DEATHS.into_iter().cycle()) {
        let copies = if seed < 3 { 1 } else { 3 };
        tell_once(cramped(copies, seed), async move |stage| {
            lose_a_majority(stage, die, true).await
        });
    }
    let story = async |stage: &Stage| lose_a_majority(stage, Machine::kill, true).await;
    expose_in("requests-wait-for-a-dead-team", |seed| cramped(1, seed), story);
}

#[test]
fn a_node_that_is_cut_off_from_running_block_servers_leaves_and_stays_out() {
    let story = async |stage: &Stage| {
        stage.mirrors_whole().await;
        put(stage, 0, 2).await;
        for server in stage.team_of(block_of(2)) {
            stage.machine(0).link_to(server).cut_both_ways();
        }
        within(10_000, evicted(stage, 0)).await;
        let view = within(1000, stage.wait_for_view(|view| view.unretired.is_empty())).await;
        millis(20_000).await;
        assert_eq!((view.members.len(), stage.view().await), (2, view));
    };
    for (seed, copies) in (0..).zip([1, 3]) {
        tell_once(scenario(copies, seed), story);
    }
    expose_in("nodes-stay-without-their-block-servers", |seed| scenario(1, seed), story);
}

#[test]
fn a_node_whose_large_packets_miss_the_block_servers_leaves_unless_all_nodes_do() {
    for (seed, (copies, afflicted)) in (0..).zip([(1, 1), (3, 1), (1, 3)]) {
        tell_once(scenario(copies, seed), async move |stage| {
            stage.mirrors_whole().await;
            put(stage, 0, 2).await;
            let before = stage.view().await;
            for server in stage.team_of(block_of(2)) {
                let links = (0..afflicted).map(|node| stage.machine(node).link_to(server));
                links.for_each(|link| link.hold_large_writes(SMALLEST_BLOCK));
            }
            put(stage, 0, 2).await;
            let store = baton_host::timeout(Duration::from_secs(1), checkpoint(stage, 0));
            assert_ne!(store.await.ok(), Some(true));
            if afflicted == 1 {
                within(10_000, evicted(stage, 0)).await;
            } else {
                millis(20_000).await;
                assert_eq!(stage.view().await.members, before.members);
            }
        });
    }
}

fn sql_scenario(seed: u64) -> Scenario {
    Scenario { spreading: scenario(1, seed).spreading, ..Scenario::story(Stack::Sql, 3, seed) }
}

#[test]
fn commits_that_only_take_an_id_are_refused_at_a_full_log_and_readers_go_on() {
    tell_once(Scenario { log_limit: 64 << 10, ..sql_scenario(0) }, async |stage| {
        let mut session = sql::connect(stage, Some(0)).await;
        session.patience = Duration::from_secs(5);
        let read = Query::new("SELECT count(*) FROM registers");
        let take = Query::new("SELECT pg_current_xact_id()");
        session.query(&take, &[]).await.unwrap();
        session.query(&read, &[]).await.unwrap();
        stage.write_through(0, 0..8).await;
        stage.block_servers().into_iter().for_each(Machine::kill);
        let refusal = loop {
            if let Err(refusal) = session.query(&take, &[]).await {
                break refusal;
            }
        };
        assert_eq!(refusal.code(), Some("40001"));
        session.query(&read, &[]).await.unwrap();
    });
}

#[test]
fn a_checkpoint_that_meets_an_outage_may_be_retried() {
    let spreading = scenario(1, 0).spreading;
    tell_once(Scenario { spreading, ..Scenario::story(Stack::Sql, 3, 0) }, async |stage| {
        let mut session = sql::connect(stage, Some(0)).await;
        session.patience = Duration::from_secs(10);
        stage.write_through(0, 0..8).await;
        stage.block_servers().into_iter().for_each(Machine::kill);
        let refusal = session.query(&Query::new("CHECKPOINT"), &[]).await.unwrap_err();
        assert_eq!(refusal.code(), Some("40001"));
    });
}

/// The server hears nothing more until the write has come, so it doesn't know of the eviction.
async fn a_write_arrives_after_its_fence(stage: &Stage) {
    stage.mirrors_whole().await;
    put(stage, 2, 2).await;
    assert!(checkpoint(stage, 2).await);
    put(stage, 2, 2).await;
    let server = stage.team_of(block_of(2))[0];
    let senders = (0..3).map(|node| stage.machine(node)).chain(stage.mirrors());
    let links = Vec::from_iter(senders.map(|sender| sender.link_to(server)));
    links.iter().for_each(|link| link.hold());
    let storing = baton_host::timeout(std::time::Duration::from_millis(50), checkpoint(stage, 2));
    assert!(storing.await.is_err());
    stage.machine(2).pause();
    evicted(stage, 2).await;
    links[2].heal();
    millis(50).await;
    links.iter().for_each(|link| link.heal());
    stage.machine(2).resume();
    assert_eq!(get(stage, 0, 2).await, 2);
}

#[test]
fn a_block_server_that_takes_a_late_write_is_noticed() {
    let (story, one_copy) = (a_write_arrives_after_its_fence, |seed| scenario(1, seed));
    (0..3).for_each(|seed| tell_once(one_copy(seed), story));
    let violation = expose_in("slices-write-without-a-permit", one_copy, story);
    assert_eq!(violation.checker, Checker::Fencing);
}

#[test]
fn a_check_ends_with_its_command() {
    let scenario = Scenario { cache_blocks: 16, ..Scenario::story(Stack::Sql, 3, 0) };
    tell_once(scenario, async |stage| {
        let mut session = sql::connect(stage, Some(0)).await;
        session.patience = Duration::from_secs(100);
        let fill =
            "CREATE TABLE big AS SELECT n, repeat('x', 80) AS s FROM generate_series(1, 9000) n";
        session.query(&Query::new(fill), &[]).await.unwrap();
        let reads = || -> u64 {
            (0..3).map(|node| stage.current(node).unwrap().1.statistics().blocks_read).sum()
        };
        let reads_of_a_check = async |killed_after| {
            millis(5000).await;
            let before = reads();
            let kill = async {
                while reads() - before < killed_after {
                    millis(1).await;
                }
            };
            futures::future::select(Box::pin(stage.problems()), Box::pin(kill)).await;
            millis(5000).await;
            reads() - before
        };
        let (whole, killed) = (reads_of_a_check(u64::MAX).await, reads_of_a_check(100).await);
        assert!(killed < whole / 2, "{killed} of {whole}");
    });
}

//! The cluster's time through a cold start (rule 27).

use std::time::{Duration, UNIX_EPOCH};

use baton_sim::checks::Checker;
use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Stack};
use baton_simhost::Machine;

use crate::damage::flush_staging;
use crate::stage::*;

const MINUTE: Duration = Duration::from_secs(60);

async fn ask(stage: &Stage, node: usize, text: &str) -> String {
    let mut session = sql::connect(stage, Some(node)).await;
    session.patience = Duration::from_secs(5);
    session.query(&Query::new(text), &[]).await.unwrap().concat().concat()
}

async fn set_storage_ahead(stage: &Stage, lead: Duration) {
    stage.mirrors().into_iter().for_each(|mirror| mirror.skew_wall_clock(lead));
    millis(600).await;
}

async fn commit_and_restart_behind(stage: &Stage, setback: Duration) {
    set_storage_ahead(stage, setback).await;
    ask(stage, 1, "CREATE TABLE entry AS SELECT clock_timestamp() AS at").await;
    stage.mirrors().into_iter().for_each(|mirror| mirror.skew_wall_clock(Duration::ZERO));
    cold_start(stage).await;
}

#[test]
fn the_time_does_not_go_back_when_storage_restarts_with_a_slower_clock() {
    let story = async |stage: &Stage| {
        commit_and_restart_behind(stage, 10 * MINUTE).await;
        for node in 0..3 {
            let gap = "SELECT now() - at BETWEEN '1 microsecond' AND '1 minute' FROM entry";
            let gap = ask(stage, node, gap).await;
            if gap != "t" {
                stage.report(Checker::Rule(27).violation(gap));
            }
        }
    };
    tell(Stack::Sql, 3, story);
    expose("rule-27-cold-start-forgets-the-time", Stack::Sql, 3, story);
}

#[test]
fn a_cold_start_gets_rid_of_a_wild_time_for_good() {
    tell(Stack::Sql, 2, async |stage| {
        commit_and_restart_behind(stage, 90 * MINUTE).await;
        for lead in [Duration::ZERO, 60 * MINUTE] {
            set_storage_ahead(stage, lead).await;
            cold_start(stage).await;
            let time = ask(stage, 0, "SELECT extract(epoch FROM now())::bigint").await;
            let right = baton_host::wall_clock().duration_since(UNIX_EPOCH).unwrap() + lead;
            assert!(right.as_secs().abs_diff(time.parse().unwrap()) <= 1, "{time}");
        }
    });
}

#[test]
fn a_mirrors_slow_clock_counts_for_nothing_while_another_mirror_is_down() {
    let mirrored = |seed| Scenario { storage_servers: 3, ..Scenario::story(Stack::Sql, 2, seed) };
    for lag in [MINUTE, 24 * 60 * MINUTE] {
        let story = async move |stage: &Stage| {
            stage.mirrors_whole().await;
            // All clocks are right but the first mirror's, and the second node's.
            let mirrors = stage.mirrors();
            for machine in [mirrors[1], mirrors[2], stage.machine(0)] {
                machine.skew_wall_clock(lag);
            }
            millis(600).await;
            ask(stage, 1, "CREATE TABLE entry AS SELECT clock_timestamp() AS at").await;
            stage.servers().into_iter().for_each(|server| server.cut_power());
            // Two mirrors would wait for the third, so that fails only before the nodes start.
            stage.start_storage();
            stage.mirrors_whole().await;
            mirrors[1].kill();
            (0..2).for_each(|node| stage.start_node(node));
            stage.whole().await;
            millis(4000).await;
            for node in 0..2 {
                let time =
                    ask(stage, node, "SELECT (extract(epoch FROM now()) * 1000)::bigint").await;
                let right = baton_host::wall_clock().duration_since(UNIX_EPOCH).unwrap() + lag;
                if right.as_millis().abs_diff(time.parse().unwrap()) > 200 {
                    stage.report(Checker::Rule(27).violation(format!("it is {time} at {right:?}")));
                }
            }
        };
        (0..3).for_each(|seed| tell_once(mirrored(seed), story));
        expose_in("rule-27-slow-mirror-of-two-sets-the-time", mirrored, story);
    }
}

async fn assert_is_past_the_entry(stage: &Stage, node: usize) {
    let gap = ask(stage, node, "SELECT clock_timestamp() - at FROM entry").await;
    assert!(!gap.starts_with('-'), "the time has gone back: {gap}");
}

/// A mirror, and perhaps a node, is frozen for some seconds before a commit. All others then restart behind.
async fn thaw_with_an_old_time(stage: &Stage, is_with_a_node: bool) {
    stage.mirrors_whole().await;
    set_storage_ahead(stage, MINUTE).await;
    let mirrors = stage.mirrors();
    let frozen = [mirrors[2], stage.machine(1)];
    let frozen = &frozen[..=usize::from(is_with_a_node)];
    frozen.iter().for_each(|it| it.pause());
    millis(8000).await;
    ask(stage, 0, "CREATE TABLE entry AS SELECT clock_timestamp() AS at").await;
    stage.servers().into_iter().filter(|it| !frozen.contains(it)).for_each(Machine::cut_power);
    mirrors.iter().for_each(|mirror| mirror.skew_wall_clock(Duration::ZERO));
    stage.start_storage();
    frozen.iter().for_each(|it| it.resume());
    stage.mirrors_whole().await;
    millis(1000).await;
    stage.heal();
    stage.whole().await;
    for node in 0..3 {
        assert_is_past_the_entry(stage, node).await;
    }
}

#[test]
fn a_time_that_a_frozen_process_remembers_is_not_taken_for_the_last() {
    for is_with_a_node in [false, true] {
        for seed in 0..3 {
            let mirrored = Scenario { storage_servers: 3, ..Scenario::story(Stack::Sql, 3, seed) };
            tell_once(mirrored, async move |it| thaw_with_an_old_time(it, is_with_a_node).await);
        }
    }
}

/// Commits ten minutes ahead, and starts again with damage in the blocks of life 0 that have these numbers.
async fn restart_behind_without(stage: &Stage, numbers: std::ops::Range<u64>, lead: Duration) {
    set_storage_ahead(stage, lead).await;
    ask(stage, 0, "DROP TABLE IF EXISTS entry").await;
    ask(stage, 0, "CREATE TABLE entry AS SELECT clock_timestamp() AS at").await;
    ask(stage, 0, "CHECKPOINT").await;
    flush_staging(stage).await;
    stage.servers().into_iter().for_each(Machine::cut_power);
    let (disk, size) = (stage.storage.disk(), stage.scenario.block_size as u64);
    for (file, at) in disk.written_pieces("/data/blocks".as_ref(), size) {
        let id = u64::from_le_bytes(disk.read_part(&file, at + 8..at + 16).try_into().unwrap());
        if numbers.contains(&id.wrapping_sub(1 << 56)) {
            disk.flip_bit(&file, at + 100, 0);
        }
    }
    stage.storage.skew_wall_clock(Duration::ZERO);
    stage.heal();
    stage.whole().await;
    assert!(!stage.observer().verify().await.unwrap().damaged.is_empty(), "nothing is damaged");
}

#[test]
fn a_damaged_block_does_not_set_the_time_back() {
    tell(Stack::Sql, 1, async |stage| {
        // The second loss is survived only if a commit has mended the first.
        for (numbers, lead) in [(0..64, 10 * MINUTE), (64..128, 20 * MINUTE)] {
            restart_behind_without(stage, numbers, lead).await;
            assert_is_past_the_entry(stage, 0).await;
        }
        stage.mend(0).await.unwrap();
    });
}

/// The second slot's blocks can't be read, and so are not known to be lost. Only the first node starts.
#[test]
fn a_stored_time_that_cannot_be_read_holds_a_start_up_only_for_a_while() {
    tell(Stack::Sql, 2, async |stage| {
        for node in 0..2 {
            ask(stage, node, &format!("CREATE TABLE entry_{node} AS SELECT 1")).await;
            ask(stage, node, "CHECKPOINT").await;
        }
        flush_staging(stage).await;
        stage.servers().into_iter().for_each(Machine::cut_power);
        let (disk, size) = (stage.storage.disk(), stage.scenario.block_size as u64);
        for (file, at) in disk.written_pieces("/data/blocks".as_ref(), size) {
            let id = u64::from_le_bytes(disk.read_part(&file, at + 8..at + 16).try_into().unwrap());
            if [1, 65].contains(&id.wrapping_sub(1 << 56)) {
                disk.spoil_sector(&file, at);
            }
        }
        stage.start_storage();
        stage.start_node(0);
        millis(15_000).await;
        assert!(disk.failed_reads() > 0);
        assert_eq!(within(5000, ask(stage, 0, "TABLE entry_0")).await, "1");
        disk.mend_sectors();
        stage.heal();
        stage.whole().await;
    });
}

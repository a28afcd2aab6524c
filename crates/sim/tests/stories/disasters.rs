//! Disks are lost or rolled back under load, and the operator goes on with what is left.

use std::time::Duration;

use baton_sim::checks::Verdict;
use baton_sim::disasters::{Lag, WayOn, cold_start_of_two, older_lone_folder, sole_survivor};
use baton_sim::{Scenario, Stack, simulate};

use crate::stage::Stage;

/// Blocks are stored and logs are trimmed while a disaster unfolds.
fn busy(stack: Stack, storage_servers: usize, seed: u64) -> Scenario {
    Scenario {
        storage_servers,
        clients: 6,
        checkpoint_horizon: Duration::from_millis([40, 400, 40_000][seed as usize % 3]),
        ..Scenario::story(stack, 3, seed)
    }
}

/// The disaster must be survived with the first seeds, and each bug must spoil that with some seed.
fn suffer(
    (stack, servers): (Stack, usize),
    seeds: u64,
    bugs: &[&str],
    disaster: impl AsyncFn(&Stage) -> Verdict + Copy + 'static,
) {
    let verdict = |seed, bug| simulate(busy(stack, servers, seed).with_bug(bug), disaster).verdict;
    for seed in 0..seeds {
        assert_eq!(verdict(seed, None), Ok(()), "seed {seed}");
    }
    for &bug in bugs {
        let caught = (0..seeds).find_map(|seed| verdict(seed, Some(bug)).err());
        println!(
            "{bug}: {:.200}",
            caught.unwrap_or_else(|| panic!("{bug} went unnoticed")).to_string()
        );
    }
}

#[test]
fn a_sole_survivor_holds_a_consistent_cut_of_logs_and_blocks() {
    let bugs = ["survivors-keep-whole-logs", "mirrors-store-blocks-ahead-of-logs"];
    suffer((Stack::Blocks, 3), 24, &bugs, sole_survivor);
}

#[test]
fn a_sole_survivor_issues_no_id_again_and_calls_lost_commits_aborted() {
    suffer((Stack::Sql, 3), 8, &[], sole_survivor);
}

#[test]
fn a_lone_server_remembers_that_its_folder_is_older_until_the_operator_accepts_it() {
    let bugs = ["storage-forgets-a-doubt", "survivors-skip-no-lives"];
    suffer((Stack::Sql, 1), 3, &bugs, older_lone_folder);
}

#[test]
fn two_restarted_mirrors_wait_for_the_third_and_lose_nothing() {
    let disaster = async |stage: &Stage| cold_start_of_two(stage, true, None, WayOn::StartIt).await;
    suffer((Stack::Blocks, 3), 3, &["mirrors-trust-their-folders"], disaster);
}

#[test]
fn abandoning_a_mirror_after_a_plain_power_loss_loses_nothing() {
    let disaster =
        async |stage: &Stage| cold_start_of_two(stage, false, None, WayOn::AbandonIt).await;
    suffer((Stack::Blocks, 3), 3, &[], disaster);
}

#[test]
fn an_abandoned_mirror_that_had_more_stays_out_and_no_id_is_issued_again() {
    let disaster =
        async |stage: &Stage| cold_start_of_two(stage, true, None, WayOn::AbandonIt).await;
    suffer((Stack::Sql, 3), 3, &["mirrors-rejoin-from-a-fork", "epochs-skip-no-lives"], disaster);
}

#[test]
fn a_replaced_mirror_that_had_more_stays_out() {
    let disaster =
        async |stage: &Stage| cold_start_of_two(stage, true, None, WayOn::ReplaceIt).await;
    suffer((Stack::Blocks, 3), 3, &["mirrors-replace-without-an-epoch"], disaster);
}

#[test]
fn two_mirrors_drop_the_appends_that_built_on_what_a_rollback_lost() {
    for way_on in [WayOn::AbandonIt, WayOn::ReplaceIt] {
        let lag = Some(Lag::OneLog);
        let disaster = async move |stage: &Stage| cold_start_of_two(stage, true, lag, way_on).await;
        suffer((Stack::Blocks, 3), 4, &["epochs-keep-whole-logs"], disaster);
    }
}

#[test]
fn two_mirrors_bring_back_a_retired_log_whose_blocks_a_rollback_lost() {
    for way_on in [WayOn::AbandonIt, WayOn::ReplaceIt] {
        let lag = Some(Lag::BlocksOfARetiredLog);
        let disaster = async move |stage: &Stage| cold_start_of_two(stage, true, lag, way_on).await;
        suffer((Stack::Blocks, 3), 6, &["epochs-revive-no-log"], disaster);
    }
}

#[test]
fn two_mirrors_drop_nothing_after_a_plain_power_loss_however_one_lagged() {
    for lag in [Lag::Blocks, Lag::BlocksOfARetiredLog, Lag::OneLog, Lag::SomeLinks].map(Some) {
        let way_on = WayOn::AbandonIt;
        let disaster =
            async move |stage: &Stage| cold_start_of_two(stage, false, lag, way_on).await;
        suffer((Stack::Blocks, 3), 3, &[], disaster);
    }
}

//! Disks are lost or rolled back under load, and the operator goes on with what is left.

use std::time::Duration;

use baton_host::timeout;
use baton_sim::checks::Verdict;
use baton_sim::disasters::{
    Lag, WayOn, cold_start_of_two, older_lone_folder, skewed_snapshots, sole_survivor,
};
use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Stack, simulate};
use baton_simhost::{DiskImage, Link, Machine};

use crate::stage::*;

/// Blocks are stored and logs are trimmed while a disaster unfolds.
fn busy(stack: Stack, storage_servers: usize, seed: u64) -> Scenario {
    Scenario {
        storage_servers,
        clients: 6,
        checkpoint_horizon: Duration::from_millis([40, 400, 40_000][seed as usize % 3]),
        ..Scenario::story(stack, 3, seed)
    }
}

fn mirrored(seed: u64) -> Scenario {
    Scenario { storage_servers: 3, ..Scenario::story(Stack::Blocks, 3, seed) }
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
fn two_mirrors_serve_no_retired_log_without_the_blocks_that_a_rollback_lost() {
    for way_on in [WayOn::AbandonIt, WayOn::ReplaceIt] {
        let lag = Some(Lag::BlocksOfARetiredLog);
        let disaster = async move |stage: &Stage| cold_start_of_two(stage, true, lag, way_on).await;
        suffer((Stack::Blocks, 3), 6, &[], disaster);
    }
}

const KEY: u64 = 7;

/// A node writes a register and dies, and the block that is replayed from its log reaches no mirror.
/// Returns the links that keep it from the `majority`.
async fn hold_a_replay(stage: &Stage, majority: [Machine; 2]) -> Vec<Link> {
    stage.mirrors_whole().await;
    put(stage, 0, KEY).await;
    let links_to = |mirror| [1, 2].map(|node| stage.machine(node).link_to(mirror));
    let all = stage.mirrors().into_iter().flat_map(links_to);
    all.for_each(|link| link.hold_large_writes(SMALLEST_BLOCK));
    stage.machine(0).kill();
    evicted(stage, 0).await;
    millis(50).await;
    majority.into_iter().flat_map(links_to).collect()
}

/// Lets the block through, and stops everything before the third mirror has copied it.
async fn retire_and_stop(stage: &Stage, delayed: Vec<Link>) {
    delayed.into_iter().for_each(Link::heal);
    within(200, stage.whole()).await;
    millis(20).await;
    stage.servers().into_iter().for_each(Machine::kill);
    stage.disconnect_observer();
    stage.data_is_lost.set(true);
}

/// The stale mirror learns of the retirement, and not of how far the older one had got by then.
#[test]
fn two_mirrors_bring_back_a_retired_log_whose_blocks_a_rollback_lost() {
    let story = async |stage: &Stage, is_replaced: bool| {
        let [stale, older, third] = stage.mirrors().try_into().unwrap();
        let delayed = hold_a_replay(stage, [older, third]).await;
        let snapshot = older.disk().image();
        [stale, third].into_iter().for_each(|other| older.link_to(other).hold());
        retire_and_stop(stage, delayed).await;
        older.disk().restore(snapshot);
        stage.heal();
        third.kill();
        stage.connect_observer().await;
        third.disk().restore(DiskImage::default());
        if is_replaced {
            stage.start_mirror(third);
        } else {
            assert!(within(5000, stage.abandon(third)).await, "the two refuse to go on");
        }
        within(5000, stage.whole()).await;
        assert_eq!(get(stage, 1, KEY).await, 1);
    };
    for is_replaced in [false, true] {
        let story = async move |stage: &Stage| story(stage, is_replaced).await;
        (0..3).for_each(|seed| tell_once(mirrored(seed), story));
        expose_in("epochs-revive-no-log", mirrored, story);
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

#[test]
fn snapshots_of_different_instants_serve_no_append_without_those_that_it_built_on() {
    let disaster = async |stage: &Stage| skewed_snapshots(stage, Lag::OneLog).await;
    suffer((Stack::Blocks, 3), 12, &["mirrors-merge-folders-of-any-age"], disaster);
}

/// The newest snapshot knows that a log is retired, and none has the block that was replayed from it.
#[test]
fn snapshots_of_different_instants_serve_no_retired_log_without_its_blocks() {
    let story = async |stage: &Stage| {
        let [oldest, older, newest] = stage.mirrors().try_into().unwrap();
        let delayed = hold_a_replay(stage, [oldest, older]).await;
        let images = || [oldest, older].map(|mirror| (mirror, mirror.disk().image()));
        let snapshots = images();
        [oldest, older].into_iter().for_each(|other| newest.link_to(other).hold());
        retire_and_stop(stage, delayed).await;
        let latest = images();
        snapshots.into_iter().for_each(|(mirror, disk)| mirror.disk().restore(disk));
        stage.heal();
        stage.connect_observer().await;
        // If both older folders are found out, nothing serves. If one is, the log is brought back.
        if timeout(Duration::from_secs(5), stage.view()).await.is_err() {
            stage.mirrors().into_iter().for_each(Machine::kill);
            latest.into_iter().for_each(|(mirror, disk)| mirror.disk().restore(disk));
            stage.heal();
        }
        within(5000, stage.whole()).await;
        assert_eq!(get(stage, 1, KEY).await, 1);
    };
    (0..3).for_each(|seed| tell_once(mirrored(seed), story));
    expose_in("mirrors-ignore-the-witnesses-in-a-request", mirrored, story);
}

#[test]
fn snapshots_of_different_instants_give_sql_no_wrong_answer() {
    for lag in [Lag::Blocks, Lag::BlocksOfARetiredLog, Lag::OneLog, Lag::OneNodesBlocks] {
        let disaster = async move |stage: &Stage| skewed_snapshots(stage, lag).await;
        suffer((Stack::Sql, 3), 3, &[], disaster);
    }
}

/// The original may have been overridden any number of times since the backup, or since the survivor's copy.
#[test]
fn a_database_that_has_skipped_lives_calls_an_id_of_any_later_life_aborted() {
    suffer((Stack::Sql, 3), 1, &[], async |stage| {
        sole_survivor(stage).await?;
        let mut session = sql::connect(stage, Some(0)).await;
        for function in ["baton_outcome", "pg_xact_status"] {
            let question = Query::new(format!("SELECT {function}('{}')", 9_000_000_u64 << 40));
            let answer = session.query(&question, &[]).await;
            assert_eq!(answer.expect("it has an outcome")[0][0], "aborted");
        }
        Ok(())
    });
}

/// Its views and lives go back too. One session is idle, one has a block, and one waits for that block.
async fn outlive_a_return(stage: &Stage, is_accepted: bool, lost_starts: usize) {
    // An accepted folder counts as another database, so the sessions are reset, long before their hold runs out.
    const HOLD: u64 = baton_proxy::HOLD_SECONDS * 1000 / 3;
    let connect = async || {
        let mut session = sql::connect(stage, Some(stage.scenario.nodes)).await;
        session.patience = Duration::from_secs(60);
        session
    };
    let ask =
        async |session: &mut sql::Session, text: &str| session.query(&Query::new(text), &[]).await;
    let add = |amount| format!("UPDATE till SET sum = sum + {amount}");
    ask(&mut connect().await, "CREATE TABLE till AS SELECT 0 AS sum").await.unwrap();
    let older = stage.storage.disk().image();
    for _ in 0..lost_starts {
        cold_start(stage).await;
    }
    let (mut idle, mut open, mut waiting) = (connect().await, connect().await, connect().await);
    ask(&mut idle, &add(1000)).await.unwrap();
    ask(&mut open, "BEGIN").await.unwrap();
    ask(&mut open, &add(100)).await.unwrap();
    let go_back = async {
        millis(100).await;
        stage.storage.kill();
        stage.disconnect_observer();
        stage.data_is_lost.set(true);
        stage.storage.disk().restore(older);
        // Only a node that is still running can find the folder out.
        if is_accepted {
            stage.folder_is_older.set(true);
            stage.start_storage();
            while stage.storage.is_running() {
                millis(1).await;
            }
            stage.accept_older.set(true);
        }
        stage.machines().into_iter().for_each(Machine::kill);
        stage.heal();
        stage.connect_observer().await;
        stage.whole().await;
    };
    let (ten, began) = (add(10), baton_host::now());
    let (waited, ()) = futures::join!(within(HOLD, ask(&mut waiting, &ten)), go_back);
    assert!(stage.has_proxy_served_since(0, began));
    assert!(within(HOLD, ask(&mut open, "COMMIT")).await.is_err());
    let later = within(HOLD, ask(&mut idle, &add(1))).await;
    let due = 10 * u32::from(waited.is_ok()) + u32::from(later.is_ok());
    let sum = within(5000, async { ask(&mut connect().await, "TABLE till").await }).await;
    assert_eq!(sum.unwrap(), [[due.to_string()]], "after {waited:?} and {later:?}");
}

#[test]
fn a_proxy_that_outlives_a_return_to_an_older_folder_confirms_only_what_is_stored() {
    for seed in 0..4 {
        let scenario = Scenario { proxies: 1, ..Scenario::story(Stack::Sql, 2, seed) };
        tell_once(scenario, async move |stage| outlive_a_return(stage, seed % 2 == 0, 1).await);
    }
}

/// A session's ID may lie below or above those of the new life of its number, which may not exist at all.
#[test]
fn no_session_waits_for_a_life_or_an_id_that_an_unnoticed_return_has_lost() {
    for seed in 0..12 {
        let scenario = Scenario { proxies: 1, ..Scenario::story(Stack::Sql, 2, seed) };
        let lost_starts = 1 + usize::from(seed >= 8);
        tell_once(scenario, async move |stage| outlive_a_return(stage, false, lost_starts).await);
    }
}

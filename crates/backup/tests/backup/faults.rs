//! Random faults during a backup, and the planted bugs that they must expose.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{Config, Delay, DiskImage, Machine, heal_network, run_with};
use baton_storage::{MirrorState, Storage};

use crate::stage::{Stage, machines, start_mirror};

/// Makes the mirrors differ, and has the operator hear them at different times.
pub fn skew(stage: &Stage) {
    let delay = || pick(&[Delay::micros(20, 200), Delay::micros(1000, 6000)]);
    let nodes = Vec::from_iter(stage.nodes.borrow().iter().map(|node| node.machine));
    for &mirror in &stage.mirrors {
        stage.operator.link_to(mirror).set_delay(delay());
    }
    for node in nodes.into_iter().filter(|_| stage.mirrors.len() > 1) {
        node.link_to(pick(&stage.mirrors)).set_delay(delay());
    }
}

pub async fn until_in_sync(stage: &Stage, storage: &Storage) {
    loop {
        let storage = storage.clone();
        let mirrors = stage.operator.call(async move { storage.mirrors().await }).await.unwrap();
        if mirrors.iter().all(|mirror| mirror.state == MirrorState::InSync) {
            return;
        }
        sleep(Duration::from_millis(20)).await;
    }
}

pub async fn strike(stage: &Stage, storage: &Storage) {
    let (mirror, is_mirrored) = (pick(&stage.mirrors), stage.mirrors.len() > 1);
    match below(if is_mirrored { 5 } else { 3 }) {
        0 => stage.crash_a_node().await,
        // While the backup stands still, logs are trimmed and retired.
        1 => {
            stage.operator.pause();
            stage.crash_a_node().await;
            sleep(millis(0..300)).await;
            stage.operator.resume();
        }
        2 => {
            mirror.cut_power();
            if is_mirrored && one_in(3) {
                mirror.disk().restore(DiskImage::default());
            }
            sleep(millis(0..100)).await;
            start_mirror(mirror, &stage.mirrors);
            until_in_sync(stage, storage).await;
        }
        3 => {
            mirror.pause();
            sleep(millis(0..400)).await;
            mirror.resume();
        }
        _ => {
            let node = pick(&stage.nodes.borrow()).machine;
            node.link_to(mirror).cut();
            sleep(millis(0..200)).await;
            heal_network();
        }
    }
}

async fn story(mirrors: usize) {
    let stage = Stage::start(mirrors).await;
    let (storage, is_done) = (stage.connect().await, Cell::new(false));
    until_in_sync(&stage, &storage).await;
    if mirrors > 1 && one_in(2) {
        // One mirror falls behind on blocks whose logs are trimmed before the backup begins.
        let behind = pick(&stage.mirrors);
        let writers =
            Machine::all().filter(|&machine| ![behind, stage.operator].contains(&machine));
        writers.for_each(|machine| machine.link_to(behind).cut());
        sleep(millis(200..600)).await;
        let began = now();
        stage.back_up(&storage, |_, _| ()).await.unwrap().unwrap();
        heal_network();
        return restore_and_judge(&stage, began).await;
    }
    skew(&stage);
    let began = now();
    let backup = async {
        stage.back_up(&storage, |_, _| ()).await.unwrap().unwrap();
        is_done.set(true);
    };
    let faults = async {
        while !is_done.get() {
            strike(&stage, &storage).await;
            skew(&stage);
            sleep(millis(0..100)).await;
        }
    };
    futures::join!(backup, faults);
    restore_and_judge(&stage, began).await;
}

async fn restore_and_judge(stage: &Stage, began: baton_host::Instant) {
    let set = machines("restored", pick(&[1, 3]));
    stage.restore(set[0]).await.unwrap().unwrap();
    stage.judge(&set, began).await;
}

/// Says what went wrong, if anything did.
fn run(seed: u64, mirrors: usize, planted: Option<&str>) -> Option<String> {
    let (planted, time_limit) = (planted.map(String::from), Duration::from_secs(200));
    let config = Config { planted, time_limit, ..Config::new(seed) };
    let result = std::panic::catch_unwind(|| drop(run_with(config, story(mirrors))));
    result.err().map(|panic| baton_simhost::panic_message(&*panic).to_owned())
}

pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..usual };
    let (first, end) = seeds.split_once("..").expect("SEEDS is like 0..1000");
    first.parse().unwrap()..end.parse().unwrap()
}

fn sweep(mirrors: usize) {
    let failures = seeds(10).filter_map(|seed| Some((seed, run(seed, mirrors, None)?)));
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
fn a_backup_of_one_server_holds_one_moment_whatever_dies_meanwhile() {
    sweep(1);
}

#[test]
fn a_backup_of_three_mirrors_holds_one_moment_whatever_dies_meanwhile() {
    sweep(3);
}

fn is_caught(bug: &str, symptoms: &[&str]) {
    let failure = (0..200).find_map(|seed| run(seed, 3, Some(bug))).expect("the bug is caught");
    assert!(symptoms.iter().any(|symptom| failure.contains(symptom)), "{failure}");
}

#[test]
fn a_cut_without_a_pause_is_caught() {
    is_caught("backup-cut-without-a-pause", &["a raise is lost", "it lacks version"]);
}

#[test]
fn blocks_taken_from_one_mirror_are_caught() {
    is_caught("backup-reads-one-mirror", &["a raise is lost", "half of a", "it lacks version"]);
}

#[test]
fn logs_that_are_not_held_fail_the_backup_and_do_not_spoil_it() {
    is_caught("backup-holds-no-log", &["NotHeld"]);
}

//! Archives under load and faults, judged by what a restore to a chosen time holds.

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_backup::{Backup, Error, Health, Sizes, Time};
use baton_host::{Instant, now, sleep, wall_clock};
use baton_simhost::random::{millis, pick};
use baton_simhost::{Config, Delay, Machine, run_with};
use baton_storage::Storage;
use baton_storage::map::{ExtentSize, Map};

use crate::faults::{self, seeds, until_in_sync};
use crate::spread;
use crate::stage::{FOLDER, HOLD_BYTES, SIZES, Stage, read_counters, start_mirror};

const SECOND: Duration = Duration::from_secs(1);
const RARELY: Duration = Duration::from_secs(1000);

/// One instant, by the books' clock and by the archive's.
#[derive(Clone, Copy)]
pub struct Chosen(Instant, Time);

impl Chosen {
    pub fn now() -> Self {
        Self(now(), Time::before(wall_clock()))
    }

    pub fn on_a_clock_ahead_by(self, lead: Duration) -> Self {
        Self(self.0, Time(self.1.0 + lead.as_millis() as u64))
    }

    /// Checks that a restore holds the raises of one moment in the second before.
    pub async fn judge(self, stage: &Stage) -> Result<(), Error> {
        let (Self(instant, time), store) = (self, stage.store.clone());
        let machine = Machine::new("restored");
        machine.start(1, pending());
        let restore = async move {
            Backup::open_at(store, time).await?.restore(FOLDER.as_ref(), &|_, _| ()).await
        };
        machine.call(restore).await.unwrap()?;
        machine.cut_power();
        start_mirror(machine, &[]);
        stage.books.judge_between(&read_counters(machine).await.1, instant - SECOND, instant);
        machine.kill();
        Ok(())
    }
}

async fn start(stage: &Stage, base_period: Duration) -> (Storage, Rc<Health>) {
    start_with(stage, base_period, pick(&[16 << 10, 256 << 10])).await
}

pub async fn start_with(
    stage: &Stage,
    base_period: Duration,
    run_bytes: usize,
) -> (Storage, Rc<Health>) {
    let (storage, health) = (stage.connect().await, Rc::new(Health::default()));
    let (started, store) = ((storage.clone(), health.clone()), stage.store.clone());
    drop(stage.operator.call(async move {
        let sizes = Sizes { run_bytes, ..SIZES };
        panic!("{}", baton_backup::archive(&storage, &store, sizes, base_period, &health).await)
    }));
    started
}

async fn until_blocks_are_stored(stage: &Stage) {
    let storage = stage.connect().await;
    let wait = async move {
        while storage.follow().occupied().await.unwrap().is_empty() {
            sleep(SECOND / 10).await;
        }
    };
    stage.operator.call(wait).await.unwrap();
}

pub async fn until_healthy(health: &Health) {
    while health.check().is_err() {
        sleep(SECOND / 10).await;
    }
}

/// A time that the archive has had the leisure to record.
async fn choose_and_wait() -> Chosen {
    let chosen = Chosen::now();
    sleep(2 * SECOND).await;
    chosen
}

fn failure<F: Future<Output = ()> + 'static>(
    story: impl Fn(u64) -> F,
    count: u64,
    bug: Option<&str>,
) -> Option<String> {
    seeds(count).find_map(|seed| {
        let (planted, time_limit) = (bug.map(String::from), 200 * SECOND);
        let run =
            || drop(run_with(Config { planted, time_limit, ..Config::new(seed) }, story(seed)));
        let panic = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)).err()?;
        Some(format!("seed {seed}: {}", baton_simhost::panic_message(&*panic)))
    })
}

pub fn catches<F: Future<Output = ()> + 'static>(
    story: impl Fn(u64) -> F,
    bug: &str,
    symptoms: &[&str],
) {
    let failure = failure(story, 40, Some(bug)).expect("the bug is caught");
    assert!(symptoms.iter().any(|symptom| failure.contains(symptom)), "{failure}");
}

/// One server, three mirrors, or either with block servers.
async fn any_stage(seed: u64) -> Stage {
    let map = (seed % 4 >= 2).then(|| Arc::new(Map::new(pick(&[1, 3]), 4, ExtentSize(4))));
    Stage::with_map([1, 3][seed as usize % 2], map).await
}

/// Chooses times while `strike` is called again and again, and then ends the load.
async fn choose_during(stage: &Stage, strike: impl AsyncFn()) -> Vec<Chosen> {
    let (mut chosen, is_done) = (Vec::new(), Cell::new(false));
    let choose = async {
        for _ in 0..8 {
            sleep(millis(100..600)).await;
            chosen.push(Chosen::now());
        }
        is_done.set(true);
    };
    let faults = async {
        while !is_done.get() {
            strike().await;
            sleep(millis(0..300)).await;
        }
    };
    futures::join!(choose, faults);
    stage.books.close();
    sleep(3 * SECOND).await;
    chosen
}

async fn kills(seed: u64) {
    let stage = any_stage(seed).await;
    until_healthy(&start(&stage, pick(&[SECOND, RARELY])).await.1).await;
    for chosen in choose_during(&stage, async || stage.crash_a_node().await).await {
        chosen.judge(&stage).await.unwrap();
    }
}

#[test]
fn every_second_can_be_restored_while_nodes_are_killed() {
    assert_eq!(failure(kills, 4, None), None);
}

#[test]
fn logs_that_end_after_the_cut_or_begin_after_the_base_are_caught() {
    let symptoms = ["a raise is lost", "half of a", "it lacks version"];
    catches(any_faults, "archive-copies-past-its-cut", &symptoms);
    catches(slow_bases, "archive-joins-its-base-late", &symptoms);
}

/// The stream moves on between a base's cut and the end of its uploads.
async fn slow_bases(seed: u64) {
    let stage = any_stage(seed).await;
    until_blocks_are_stored(&stage).await;
    stage.bucket.is_slow.store(true, Relaxed);
    until_healthy(&start_with(&stage, SECOND / 2, 512 << 10).await.1).await;
    for chosen in choose_during(&stage, async || stage.crash_a_node().await).await {
        chosen.judge(&stage).await.unwrap();
    }
}

#[test]
fn every_second_can_be_restored_though_the_store_is_slow() {
    assert_eq!(failure(slow_bases, 4, None), None);
}

#[test]
fn the_log_that_a_stalled_archive_holds_does_not_lengthen_the_pause_after_a_kill() {
    let pause = async |is_archived: bool, stall: Duration, limit: u64| {
        let stage = Stage::holding(limit, 1, None).await;
        if is_archived {
            until_healthy(&start(&stage, RARELY).await.1).await;
            stage.bucket.is_stalled.store(true, Relaxed);
        }
        baton_simhost::on_observation(move |name, _| {
            assert!(limit < HOLD_BYTES || name != "hold-lapsed")
        });
        sleep(stall).await;
        let killed = now();
        stage.nodes.borrow()[0].machine.kill();
        sleep(SECOND).await;
        stage.books.longest_wait_since(killed)
    };
    // The longer stall has its log packed, and passes the lower limit.
    for (stall, limit) in
        [(2 * SECOND, HOLD_BYTES), (5 * SECOND, HOLD_BYTES), (5 * SECOND, 1 << 20)]
    {
        let [without, with]: [Duration; 2] = [false, true].map(|is_archived| {
            seeds(4).map(|seed| baton_simhost::run(seed, pause(is_archived, stall, limit))).sum()
        });
        println!("the pauses add up to {with:?} with the archive, and {without:?} without");
        assert!(with < without * 3 / 2);
    }
}

async fn any_faults(seed: u64) {
    let stage = any_stage(seed).await;
    let (storage, health) = start(&stage, pick(&[SECOND / 2, RARELY])).await;
    until_in_sync(&stage, &storage).await;
    until_healthy(&health).await;
    let strike = async || match stage.block_servers.is_empty() {
        true => {
            faults::skew(&stage);
            faults::strike(&stage, &storage).await;
        }
        false => spread::strike(&stage, &storage).await,
    };
    for chosen in choose_during(&stage, strike).await {
        match chosen.judge(&stage).await {
            // Storage or the archive itself stood still. Both edges of the gap can be restored.
            Err(Error::Gap(from, to)) => {
                let Chosen(instant, time) = chosen;
                assert!(from <= time && time < to);
                let before = instant - Duration::from_millis(time.0 - from.0);
                Chosen(before, from).judge(&stage).await.unwrap();
                let after = Backup::open_at(stage.store.clone(), to).await.unwrap();
                after.verify(&|_, _| ()).await.unwrap();
            }
            result => result.unwrap(),
        }
    }
    choose_and_wait().await.judge(&stage).await.unwrap();
}

#[test]
fn a_time_is_restored_exactly_or_named_as_a_gap_whatever_fails() {
    assert_eq!(failure(any_faults, 8, None), None);
}

async fn restart(seed: u64) {
    let stage = any_stage(seed).await;
    stage.bucket.is_slow.store(true, Relaxed);
    let early = Chosen::now();
    until_healthy(&start_with(&stage, RARELY, 4 << 20).await.1).await;
    let before = choose_and_wait().await;
    // The last moment is whole whenever the archive might die.
    for _ in 0..100 {
        Backup::open(stage.store.clone()).await.map(drop).unwrap();
        sleep(millis(0..40)).await;
    }
    stage.operator.cut_power();
    sleep(SECOND * 3 / 2).await;
    let between = Chosen::now();
    assert!(matches!(between.judge(&stage).await, Err(Error::TooLate(_))));
    stage.operator.start(1, pending());
    until_healthy(&start_with(&stage, RARELY, 4 << 20).await.1).await;
    stage.books.close();
    choose_and_wait().await.judge(&stage).await.unwrap();
    before.judge(&stage).await.unwrap();
    assert!(matches!(between.judge(&stage).await, Err(Error::Gap(..))));
    assert!(matches!(early.judge(&stage).await, Err(Error::TooEarly(_))));
}

#[test]
fn an_archive_that_is_killed_keeps_its_moments_and_names_the_gap() {
    assert_eq!(failure(restart, 2, None), None);
}

#[test]
fn a_hidden_gap_and_a_moment_ahead_of_its_objects_are_caught() {
    catches(restart, "archive-hides-gaps", &["a raise is lost"]);
    catches(restart, "archive-records-ahead-of-its-objects", &["is missing"]);
}

async fn bad_store(seed: u64) {
    let stage = Stage::start(1).await;
    let (_, health) = start(&stage, RARELY).await;
    until_healthy(&health).await;
    let fault = [&stage.bucket.is_stalled, &stage.bucket.is_full][seed as usize % 2];
    fault.store(true, Relaxed);
    let began = now();
    while health.check().is_ok() {
        assert!(began.elapsed() < 11 * SECOND, "the health check does not fail");
        let confirmed = stage.books.len();
        sleep(SECOND / 4).await;
        assert!(stage.books.len() > confirmed, "commits wait for the archive");
    }
    stage.crash_a_node().await;
    stage.books.close();
    fault.store(false, Relaxed);
    until_healthy(&health).await;
    sleep(5 * SECOND).await;
    choose_and_wait().await.judge(&stage).await.unwrap();
}

#[test]
fn an_archive_that_falls_behind_is_unhealthy_until_it_has_caught_up_and_commits_go_on() {
    assert_eq!(failure(bad_store, 2, None), None);
}

async fn outage_under_load(seed: u64) {
    let stage = Stage::holding(4 * HOLD_BYTES, [1, 3][seed as usize % 2], None).await;
    let (_, health) = start_with(&stage, RARELY, 16 << 10).await;
    until_healthy(&health).await;
    stage.bucket.is_stalled.store(true, Relaxed);
    let times = choose_during(&stage, async || stage.crash_a_node().await).await;
    stage.bucket.is_stalled.store(false, Relaxed);
    sleep(5 * SECOND).await;
    for chosen in times {
        chosen.judge(&stage).await.unwrap();
    }
}

#[test]
fn an_outage_of_the_store_leaves_no_gap_while_storage_holds_the_log() {
    assert_eq!(failure(outage_under_load, 2, None), None);
}

#[test]
fn a_store_that_is_full_for_twenty_minutes_leaves_no_gap() {
    run_with(Config { time_limit: 1500 * SECOND, ..Config::new(1) }, async {
        let stage = Stage::start(1).await;
        stage.books.close();
        let (_, health) = start(&stage, RARELY).await;
        until_healthy(&health).await;
        stage.bucket.is_full.store(true, Relaxed);
        stage.raise_once().await;
        stage.nodes.take().iter().for_each(|node| node.machine.kill());
        sleep(600 * SECOND).await;
        let chosen = Chosen::now();
        sleep(600 * SECOND).await;
        stage.bucket.is_full.store(false, Relaxed);
        until_healthy(&health).await;
        chosen.judge(&stage).await.unwrap();
    });
}

async fn from_afar(_: u64) {
    let stage = Stage::start(3).await;
    let (storage, health) = start(&stage, RARELY).await;
    until_in_sync(&stage, &storage).await;
    until_healthy(&health).await;
    stage.books.close();
    for &mirror in &stage.mirrors {
        stage.operator.link_to(mirror).set_delay(Delay::micros(40_000, 50_000));
    }
    sleep(SECOND).await;
    baton_simhost::on_observation(|name, _| assert_ne!(name, "logs-paused"));
    sleep(11 * SECOND).await;
    assert!(health.check().is_err());
}

#[test]
fn an_archive_that_is_too_far_from_the_mirrors_is_unhealthy_and_never_pauses_them() {
    assert_eq!(failure(from_afar, 1, None), None);
    catches(from_afar, "archive-pauses-from-afar", &["logs-paused"]);
}

/// A run that is complete takes the place of its pieces.
async fn needs_its_last_piece(stage: &Stage) -> bool {
    let piece = stage.bucket.names("/pieces/").await.pop().unwrap();
    let run = piece.rsplit_once('/').unwrap().0.replace("/pieces/", "/changes/");
    stage.bucket.names(&run).await.is_empty()
}

async fn damage(_: u64) {
    let stage = Stage::start(1).await;
    until_blocks_are_stored(&stage).await;
    until_healthy(&start(&stage, RARELY).await.1).await;
    sleep(SECOND).await;
    stage.books.close();
    sleep(2 * SECOND).await;
    while !needs_its_last_piece(&stage).await {
        stage.raise_once().await;
        sleep(2 * SECOND).await;
    }
    stage.nodes.take().iter().for_each(|node| node.machine.kill());
    sleep(3 * SECOND).await;
    stage.operator.kill();
    let verify = async || Backup::open(stage.store.clone()).await?.verify(&|_, _| ()).await;
    let bucket = &stage.bucket;
    let stream = bucket.names("/pieces/").await[0].split('/').next().unwrap().to_owned();
    let runs = format!("{stream}/changes/");
    for kind in ["/pieces/", &runs, "/blocks/", "/manifest.json", "moments/"] {
        let name = bucket.names(kind).await.pop().unwrap();
        let sound = bucket.remove(&name).await;
        let is_refused = async || {
            let refusal = verify().await.map_or_else(|error| error.to_string(), |_| String::new());
            assert!(refusal.contains(&name), "{name} is not named: {refusal}");
        };
        is_refused().await;
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [&flipped[..], &sound[..sound.len() - 1], &[]] {
            bucket.insert(&name, damaged).await;
            is_refused().await;
        }
        bucket.insert(&name, &sound).await;
        verify().await.unwrap();
    }
}

#[test]
fn an_object_that_is_missing_altered_or_cut_short_is_refused_by_name() {
    assert_eq!(failure(damage, 1, None), None);
    catches(damage, "archive-trusts-lengths", &["is not named"]);
}

async fn freezes(_: u64) {
    let stage = Stage::start(1).await;
    until_healthy(&start_with(&stage, RARELY, 4 << 20).await.1).await;
    stage.books.close();
    // A freeze then often falls between the server's reading and its arrival.
    stage.mirrors[0].link_to(stage.operator).set_delay(Delay::micros(40_000, 40_000));
    for _ in 0..20 {
        stage.operator.pause();
        sleep(SECOND / 10).await;
        stage.raise_once().await;
        sleep(2 * SECOND).await;
        let frozen @ Chosen(instant, time) = Chosen::now();
        stage.operator.resume();
        sleep(millis(3000..3300)).await;
        let Err(Error::Gap(_, to)) = frozen.judge(&stage).await else { panic!("it has no gap") };
        Chosen(instant + Duration::from_millis(to.0 - time.0), to).judge(&stage).await.unwrap();
    }
}

#[test]
fn the_first_moment_after_a_freeze_of_the_archive_is_as_recent_as_its_time() {
    assert_eq!(failure(freezes, 1, None), None);
    catches(freezes, "archive-names-a-vague-cut", &["a raise is lost"]);
}

async fn clock_set_back(_: u64) {
    let stage = Stage::start(1).await;
    stage.books.close();
    stage.operator.skew_wall_clock(20 * SECOND);
    until_healthy(&start(&stage, RARELY).await.1).await;
    stage.operator.cut_power();
    stage.operator.skew_wall_clock(Duration::ZERO);
    stage.operator.start(1, pending());
    let (_, health) = start(&stage, RARELY).await;
    stage.raise_once().await;
    let raised = now();
    sleep(5 * SECOND).await;
    let restored = Machine::new("restored");
    stage.restore(restored).await.unwrap().unwrap();
    start_mirror(restored, &[]);
    stage.books.judge(&read_counters(restored).await.1, raised);
    assert!(health.check().unwrap_err().contains("the clock is behind"));
    until_healthy(&health).await;
    sleep(2 * SECOND).await;
    choose_and_wait().await.judge(&stage).await.unwrap();
}

#[test]
fn the_last_moment_is_the_newest_though_the_clock_was_set_back_at_a_restart() {
    assert_eq!(failure(clock_set_back, 1, None), None);
    catches(clock_set_back, "archive-forgets-its-end", &["a raise is lost"]);
}

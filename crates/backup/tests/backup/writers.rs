//! Several writers in one place: with slow stores, wrong clocks, and copies of the database.

use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_backup::{Backup, Error, Health, Sizes, Store, Time};
use baton_host::{Instant, now, sleep, timeout};
use baton_simhost::random::millis;
use baton_simhost::{Delay, DiskImage, Machine, Quirk};
use baton_storage::Storage;
use baton_testbed::secret;

use crate::archive::{Chosen, catches, until_healthy};
use crate::bucket::Bucket;
use crate::faults::until_in_sync;
use crate::losses::cut_store;
use crate::stage::{SIZES, Stage, read_counters, server_config, start_mirror};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_hours(24);

/// A machine with its own clock, and its own way to the stage's store.
pub struct Writer {
    pub machine: Machine,
    storage: Storage,
    pub bucket: Arc<Bucket>,
}

impl Writer {
    pub async fn of(server: Machine, stage: &Stage) -> Self {
        let (machine, address) = (Machine::new("writer"), server_config(server, &[]).listen);
        machine.start(1, pending());
        let connect = async move { Storage::connect(&address, &secret()).await.unwrap() };
        let storage = machine.call(connect).await.unwrap();
        Self { machine, storage, bucket: Arc::new(stage.bucket.another_way()) }
    }

    pub fn ends(&self) -> (Storage, Store) {
        (self.storage.clone(), Store::new("memory".into(), self.bucket.clone()))
    }

    pub fn add(&self) -> impl Future<Output = Option<Result<(Time, u64), Error>>> {
        let (storage, store) = self.ends();
        self.machine
            .call(async move { baton_backup::add_base(&storage, &store, SIZES, &|_, _| ()).await })
    }

    pub fn archive(&self) -> (Rc<Health>, impl Future<Output = Option<Error>>) {
        let ((storage, store), health) = (self.ends(), Rc::new(Health::default()));
        let (sizes, watched) =
            (Sizes { run_bytes: 4 << 20, run_pieces: 99, ..SIZES }, health.clone());
        let run = async move { baton_backup::archive(&storage, &store, sizes, DAY, &health).await };
        (watched, self.machine.call(run))
    }

    pub async fn archiving(server: Machine, stage: &Stage) -> Self {
        let writer = Self::of(server, stage).await;
        until_healthy(&writer.archive().0).await;
        writer
    }
}

pub async fn quiet_stage() -> Stage {
    let stage = Stage::start(1).await;
    stage.books.close();
    stage
}

/// Raises counters for some seconds, and returns times among the raises.
pub async fn work(stage: &Stage, seconds: u32) -> Vec<Chosen> {
    let (end, mut chosen) = (now() + seconds * SECOND, Vec::new());
    while now() < end {
        stage.raise_once().await;
        sleep(millis(100..300)).await;
        chosen.push(Chosen::now());
    }
    chosen
}

pub async fn judge_last(stage: &Stage, earliest: Instant) {
    let restored = Machine::new("restored");
    stage.restore(restored).await.unwrap().unwrap();
    start_mirror(restored, &[]);
    stage.books.judge(&read_counters(restored).await.1, earliest);
}

/// Waits until the archive has recorded all that was done, and restores each time and the end.
async fn judge_all(stage: &Stage, chosen: Vec<Chosen>) {
    let done = now();
    sleep(3 * SECOND).await;
    judge_last(stage, done).await;
    for chosen in chosen {
        chosen.judge(stage).await.unwrap();
    }
}

pub async fn start_copy(stage: &Stage) -> Machine {
    let copy = Machine::new("copy");
    copy.disk().restore(stage.mirrors[0].disk().image());
    start_mirror(copy, &[]);
    sleep(SECOND).await;
    copy
}

#[track_caller]
pub fn assert_says(error: Error, words: &str) {
    assert!(error.to_string().contains(words), "{error}");
}

#[test]
fn an_increment_whose_upload_is_slow_hides_no_later_moment() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let archive = Writer::archiving(stage.mirrors[0], &stage).await;
        let nightly = Writer::of(stage.mirrors[0], &stage).await;
        nightly.bucket.stalls_manifests.store(true, Relaxed);
        let added = nightly.add();
        work(&stage, 3).await;
        let done = now();
        sleep(3 * SECOND).await;
        archive.machine.kill();
        nightly.bucket.stalls_manifests.store(false, Relaxed);
        added.await.unwrap().unwrap();
        judge_last(&stage, done).await;
    });
}

#[test]
fn an_increment_from_a_wrong_clock_changes_no_restore() {
    let zero = Duration::ZERO;
    for (archive_lead, lead) in [(zero, 2 * SECOND), (zero, 30 * DAY), (2 * SECOND, zero)] {
        baton_simhost::run(1, async move {
            let stage = quiet_stage().await;
            let archive = Writer::of(stage.mirrors[0], &stage).await;
            archive.machine.skew_wall_clock(archive_lead);
            until_healthy(&archive.archive().0).await;
            let (nightly, mut chosen) = (Writer::of(stage.mirrors[0], &stage).await, Vec::new());
            for night in 1..=3 {
                chosen.extend(work(&stage, 1).await);
                nightly.machine.skew_wall_clock(night * lead);
                nightly.add().await.unwrap().unwrap();
            }
            chosen.extend(work(&stage, 2).await);
            let chosen = chosen.into_iter().map(|it| it.on_a_clock_ahead_by(archive_lead));
            judge_all(&stage, chosen.collect()).await;
        });
    }
}

#[test]
fn a_gap_of_one_archive_hides_no_moment_of_another() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        Writer::archiving(stage.mirrors[0], &stage).await;
        let paused = Writer::archiving(stage.mirrors[0], &stage).await;
        // One record then has moments from both sides of the pause.
        paused.bucket.is_stalled.store(true, Relaxed);
        work(&stage, 2).await;
        paused.machine.pause();
        let chosen = work(&stage, 2).await;
        paused.machine.resume();
        work(&stage, 2).await;
        paused.bucket.is_stalled.store(false, Relaxed);
        judge_all(&stage, chosen).await;
    });
}

#[test]
fn a_store_that_fails_for_some_seconds_leaves_no_gap() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let archive = Writer::archiving(stage.mirrors[0], &stage).await;
        archive.bucket.is_full.store(true, Relaxed);
        let chosen = work(&stage, 3).await;
        archive.bucket.is_full.store(false, Relaxed);
        judge_all(&stage, chosen).await;
    });
}

#[test]
fn a_manifest_in_the_place_of_another_is_refused() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let nightly = Writer::of(stage.mirrors[0], &stage).await;
        for _ in 0..2 {
            work(&stage, 1).await;
            nightly.add().await.unwrap().unwrap();
        }
        let (bucket, names) = (&stage.bucket, stage.bucket.names("/manifest.json").await);
        let (first, second) = (bucket.remove(&names[0]).await, bucket.remove(&names[1]).await);
        bucket.insert(&names[0], &second).await;
        bucket.insert(&names[1], &first).await;
        assert_says(Backup::open(stage.store).await.map(drop).unwrap_err(), "of another backup");
    });
}

#[test]
fn of_two_databases_that_take_one_place_at_once_at_most_one_succeeds() {
    for (seed, increments) in (0..).zip([[false, false], [false, true], [true, true]]) {
        baton_simhost::run(seed, async move {
            let stages = [quiet_stage().await, quiet_stage().await];
            let back_up = async |which: usize| {
                let writer = Writer::of(stages[which].mirrors[0], &stages[0]).await;
                writer.bucket.is_slow.store(true, Relaxed);
                if increments[which] {
                    return writer.add().await.unwrap().is_ok();
                }
                let (storage, store) = writer.ends();
                let take =
                    async move { baton_backup::take(&storage, &store, SIZES, &|_, _| ()).await };
                writer.machine.call(take).await.unwrap().is_ok()
            };
            assert_ne!(futures::join!(back_up(0), back_up(1)), (true, true));
        });
    }
}

#[test]
fn a_copy_of_the_folder_adds_nothing_to_the_increments_of_the_original() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let nightly = Writer::of(stage.mirrors[0], &stage).await;
        nightly.add().await.unwrap().unwrap();
        sleep(SECOND).await;
        let intruder = Writer::of(start_copy(&stage).await, &stage).await;
        assert_says(intruder.add().await.unwrap().unwrap_err(), "another copy");
        work(&stage, 1).await;
        let done = now();
        nightly.add().await.unwrap().unwrap();
        stage.mirrors[0].kill();
        assert_says(intruder.add().await.unwrap().unwrap_err(), "another copy");
        // This one has all that the place holds, and the original can't object.
        let complete = Writer::of(start_copy(&stage).await, &stage).await;
        assert_says(complete.add().await.unwrap().unwrap_err(), "another copy");
        start_mirror(stage.mirrors[0], &[]);
        sleep(SECOND).await;
        Writer::of(stage.mirrors[0], &stage).await.add().await.unwrap().unwrap();
        judge_last(&stage, done).await;
    });
}

/// Stops everything, and starts the server on `disk`.
async fn restart_on(stage: &Stage, disk: DiskImage) {
    let (server, nodes) = (stage.mirrors[0], stage.nodes.take());
    nodes.iter().for_each(|node| node.machine.kill());
    server.kill();
    server.disk().restore(disk);
    start_mirror(server, &[]);
    sleep(SECOND).await;
}

/// If the place `is_old`, its moment names no folder, like those of 0.7.0.
async fn copied_files_at_the_same_address(is_old: bool) {
    let stage = quiet_stage().await;
    let (server, add) = (stage.mirrors[0], async || {
        Writer::of(stage.mirrors[0], &stage).await.add().await.unwrap()
    });
    if is_old {
        server.kill();
        server.disk().set_quirk(Quirk::KeepsNoTimes);
        start_mirror(server, &[]);
        sleep(SECOND).await;
    }
    add().await.unwrap();
    sleep(SECOND).await;
    let copy = server.disk().image().copied_file_by_file();
    work(&stage, 1).await;
    let (done, original) = (now(), server.disk().image());
    restart_on(&stage, copy).await;
    assert_says(add().await.expect_err("the copy has taken the place"), "another copy");
    restart_on(&stage, original).await;
    add().await.unwrap();
    judge_last(&stage, done).await;
}

#[test]
fn copied_files_at_the_address_of_the_original_add_nothing_to_its_increments() {
    let story = |seed| copied_files_at_the_same_address(seed == 0);
    (0..2).for_each(|seed| baton_simhost::run(seed, story(seed)));
    catches(story, "archive-takes-any-folder", &["the copy has taken the place"]);
}

#[test]
fn a_folder_that_moves_to_another_disk_under_a_running_archive_keeps_its_place() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let server = stage.mirrors[0];
        let archive = Writer::archiving(server, &stage).await;
        server.kill();
        server.disk().restore(server.disk().image().copied_file_by_file());
        start_mirror(server, &[]);
        sleep(10 * SECOND).await;
        archive.machine.kill();
        restart_on(&stage, server.disk().image()).await;
        Writer::of(server, &stage).await.add().await.unwrap().unwrap();
    });
}

#[baton_bugs::open_bug("copy-writes-into-the-archive", "the copy has taken the place")]
#[test]
fn a_snapshot_at_the_address_of_the_original_adds_nothing_to_its_increments() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let server = stage.mirrors[0];
        Writer::of(server, &stage).await.add().await.unwrap().unwrap();
        sleep(SECOND).await;
        let copy = server.disk().image();
        work(&stage, 1).await;
        server.kill();
        server.disk().restore(copy);
        start_mirror(server, &[]);
        stage.nodes.borrow().iter().for_each(|node| node.machine.kill());
        sleep(SECOND).await;
        let added = Writer::of(server, &stage).await.add().await.unwrap();
        assert!(added.is_err(), "the copy has taken the place");
    });
}

async fn unseen_original(_: u64) {
    let stage = quiet_stage().await;
    // The place then has no moment that would give the copy away.
    let archive = Writer::of(stage.mirrors[0], &stage).await;
    archive.bucket.stalls_manifests.store(true, Relaxed);
    drop(archive.archive());
    sleep(SECOND).await;
    archive.machine.pause();
    archive.bucket.stalls_manifests.store(false, Relaxed);
    sleep(SECOND).await;
    let copy = start_copy(&stage).await;
    let intruder = Writer::of(copy, &stage).await;
    intruder.machine.link_to(stage.mirrors[0]).cut();
    let (health, ended) = intruder.archive();
    until_healthy(&health).await;
    archive.machine.resume();
    sleep(3 * SECOND).await;
    let chosen = work(&stage, 2).await;
    let ended = timeout(5 * SECOND, ended).await;
    sleep(3 * SECOND).await;
    archive.machine.kill();
    judge_all(&stage, chosen).await;
    // The mark counts though no listing shows it.
    let last = async |store| Backup::open(store).await.unwrap().manifest;
    assert_eq!(last(cut_store(&stage, "ousted", 0)).await, last(stage.store.clone()).await);
    assert_says(ended.unwrap().unwrap(), "another copy");
    assert_says(intruder.archive().1.await.unwrap(), "another copy");
    Writer::archiving(stage.mirrors[0], &stage).await;
}

#[test]
fn an_archive_ousts_that_of_a_copy_which_cannot_see_the_original() {
    baton_simhost::run(1, unseen_original(1));
    catches(unseen_original, "archive-ousts-nobody", &["Disagreement", "a raise is lost"]);
}

#[test]
fn a_near_mirror_that_has_fallen_behind_stops_no_cut() {
    baton_simhost::run(1, async {
        let stage = Stage::start(3).await;
        stage.books.close();
        until_in_sync(&stage, &stage.connect().await).await;
        let archive = Writer::archiving(stage.mirrors[0], &stage).await;
        stage.mirrors[2].link_to(archive.machine).set_delay(Delay::micros(8000, 8000));
        stage.mirrors[0].disk().set_delay(Some(Delay::micros(900_000_000, 900_000_000)));
        judge_all(&stage, work(&stage, 2).await).await;
        timeout(10 * SECOND, archive.add()).await.unwrap().unwrap().unwrap();
    });
}

#[test]
fn a_backup_that_storage_refuses_leaves_its_place_free() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let writer = Writer::of(stage.mirrors[0], &stage).await;
        let (storage, store) = writer.ends();
        let story = async move {
            let take = || baton_backup::take(&storage, &store, SIZES, &|_, _| ());
            let others = [(); 8].map(|()| storage.follow());
            for other in &others {
                other.begin().await.unwrap();
            }
            assert_says(take().await.map(drop).unwrap_err(), "running already");
            others[0].release().await.unwrap();
            take().await.unwrap();
        };
        writer.machine.call(story).await.unwrap();
    });
}

#[test]
fn a_backup_that_fails_withdraws_its_claim() {
    baton_simhost::run(1, async {
        let stage = Stage::start(1).await;
        stage.bucket.is_stalled.store(true, Relaxed);
        let storage = stage.connect().await;
        let backup = stage.back_up(&storage, |_, _| ());
        sleep(Duration::from_millis(500)).await;
        stage.bucket.insert("claims/rival", b"rival").await;
        stage.bucket.is_stalled.store(false, Relaxed);
        assert!(matches!(backup.await, Some(Err(Error::NotEmpty(_)))));
        assert_eq!(stage.bucket.names("claims").await, ["claims/rival"]);
    });
}

//! Followers that have fallen far behind cost nobody else anything, and can still catch up.

use std::path::PathBuf;
use std::time::Duration;

use baton_host::sleep;
use baton_model::Lsn;
use baton_simhost::random::{below, millis};
use baton_simhost::{Machine, times_reached};
use baton_storage::{End, Follower, MAX_LOG_READ, Storage, Wanted};
use baton_testbed::secret;

use crate::archive::catches;
use crate::faults::seeds;
use crate::stage::{HOLD_BYTES, SMALL_HOLD, Stage, server_config, start_mirror};

/// Holds the logs, and copies none.
pub struct Laggard(pub Follower, pub Wanted);

impl Laggard {
    pub async fn begin(stage: &Stage) -> Self {
        let address = server_config(stage.mirrors[0], &[]).listen;
        let follower = Storage::connect(&address, &secret()).await.unwrap().follow();
        let wanted = follower.begin().await.unwrap();
        follower.hold(&wanted).await.unwrap();
        Self(follower, wanted)
    }

    async fn fall_behind_by(&self, bytes: u64) {
        let Self(follower, wanted) = self;
        let length = |(life, End::AtLeast(end) | End::Final(end))| {
            end.0.saturating_sub(wanted.from.get(&life).map_or(0, |from| from.0))
        };
        while follower.hold(wanted).await.unwrap().into_iter().map(length).sum::<u64>() < bytes {
            sleep(millis(10..20)).await;
        }
    }

    async fn catch_up(&self) {
        let Self(follower, wanted) = self;
        for (life, End::AtLeast(end) | End::Final(end)) in follower.hold(wanted).await.unwrap() {
            let (from, mut read) = (wanted.from.get(&life).map_or(0, |from| from.0), 0);
            for start in (from..end.0).step_by(MAX_LOG_READ as usize) {
                let part = Lsn(start)..end.min(Lsn(start + MAX_LOG_READ));
                read += follower.read_log(life, part).await.unwrap().concat().len() as u64;
            }
            assert_eq!(read, end.0.saturating_sub(from));
        }
    }
}

fn segments(mirror: Machine) -> Vec<(PathBuf, u64)> {
    let files = mirror.disk().files().into_iter();
    files.filter(|(path, _)| path.iter().any(|part| part == "journal")).collect()
}

/// The longest journal. A hold that is not renewed may have reached only a majority.
fn journal_bytes(stage: &Stage) -> u64 {
    let bytes = |&mirror| segments(mirror).iter().map(|(_, size)| size).sum();
    stage.mirrors.iter().map(bytes).max().unwrap()
}

pub async fn until_journal_has(stage: &Stage, bytes: u64) {
    while journal_bytes(stage) < bytes {
        sleep(millis(10..20)).await;
    }
}

async fn restart_storage(stage: &Stage) {
    stage.mirrors.iter().for_each(|mirror| mirror.cut_power());
    stage.mirrors.iter().for_each(|&mirror| start_mirror(mirror, &stage.mirrors));
    let confirmed = stage.books.len();
    while stage.books.len() < confirmed + 10 {
        sleep(millis(1..2)).await;
    }
}

async fn restarts(seed: u64) {
    let stage = Stage::start([1, 3][seed as usize % 2]).await;
    let laggard = Laggard::begin(&stage).await;
    for eighths in [2, 3, 4] {
        stage.crash_a_node().await;
        until_journal_has(&stage, HOLD_BYTES * eighths / 8).await;
        restart_storage(&stage).await;
    }
    stage.books.close();
    sleep(millis(500..600)).await;
    laggard.catch_up().await;
    laggard.0.release().await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert!(journal_bytes(&stage) < HOLD_BYTES / 4, "the backlog is kept for good");
}

#[test]
fn a_backlog_outlasts_restarts_of_storage_until_it_is_released() {
    seeds(4).for_each(|seed| baton_simhost::run(seed, restarts(seed)));
    catches(restarts, "storage-drops-a-backlog", &["NotHeld"]);
}

#[test]
fn a_backlog_is_whole_though_the_power_fails_while_it_is_packed() {
    let story = async || {
        let stage = Stage::start(1).await;
        let (laggard, mirror) = (Laggard::begin(&stage).await, stage.mirrors[0]);
        for _ in 0..6 {
            let packed = times_reached("storage-packs-a-segment");
            while times_reached("storage-packs-a-segment") < packed + 50 {
                sleep(millis(1..2)).await;
            }
            mirror.disk().cut_power_after(1 + below(20) as u32);
            sleep(millis(10..20)).await;
            restart_storage(&stage).await;
        }
        stage.crash_a_node().await;
        // As it was written, this much takes twice the room that a hold may have.
        laggard.fall_behind_by(HOLD_BYTES / 12).await;
        assert!(journal_bytes(&stage) < HOLD_BYTES);
        stage.books.close();
        assert_eq!(stage.connect().await.verify().await.unwrap().problems, [""; 0]);
        laggard.catch_up().await;
        let (open, all) = (mirror.disk().most_open(), segments(mirror).len());
        assert!(open < all * 3 / 4, "{open} files were open at once, for {all} segments");
        laggard.0.release().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert!(journal_bytes(&stage) < HOLD_BYTES / 4, "the backlog is kept for good");
    };
    seeds(2).for_each(|seed| baton_simhost::run(seed, story()));
}

/// A simulated read takes no time, so a bad sector shows whether the backlog is read.
async fn unreadable_backlog(_: u64) {
    let stage = Stage::start(1).await;
    let (_laggard, disk) = (Laggard::begin(&stage).await, stage.mirrors[0].disk());
    until_journal_has(&stage, HOLD_BYTES / 2).await;
    let segments = segments(stage.mirrors[0]);
    disk.spoil_sector(&segments[segments.len() / 2].0, 0);
    restart_storage(&stage).await;
    assert_eq!(disk.failed_reads(), 0);
}

#[test]
fn storage_starts_without_reading_a_backlog() {
    baton_simhost::run(1, unreadable_backlog(1));
    catches(unreadable_backlog, "storage-starts-with-its-backlog", &["journal"]);
}

async fn two_laggards(_: u64) {
    let stage = Stage::holding(SMALL_HOLD, 1, None).await;
    let first = Laggard::begin(&stage).await;
    first.fall_behind_by(SMALL_HOLD * 3 / 4).await;
    let second = Laggard::begin(&stage).await;
    while first.0.finds_hold(first.0.hold_id()).await.unwrap() {
        sleep(millis(10..20)).await;
    }
    sleep(millis(300..400)).await;
    stage.books.close();
    second.catch_up().await;
}

#[test]
fn a_hold_that_keeps_too_much_lapses_alone() {
    baton_simhost::run(1, two_laggards(1));
    catches(two_laggards, "holds-lapse-together", &["NotHeld"]);
}

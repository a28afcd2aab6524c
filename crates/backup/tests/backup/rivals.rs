//! Copies of a database that run at the original's addresses, while that is stopped.

use std::time::Duration;

use baton_backup::{Backup, Error, Time};
use baton_host::{now, sleep};
use baton_simhost::DiskImage;

use crate::archive::catches;
use crate::faults::until_in_sync;
use crate::stage::{Stage, start_mirror};
use crate::writers::{Writer, assert_says, judge_last, work};

const SECOND: Duration = Duration::from_secs(1);

async fn start(mirrors: usize) -> Stage {
    let stage = Stage::start(mirrors).await;
    stage.books.close();
    until_in_sync(&stage, &stage.connect().await).await;
    stage
}

async fn add(stage: &Stage) -> Result<Time, Error> {
    Writer::of(stage.mirrors[0], stage).await.add().await.unwrap().map(|(time, _)| time)
}

fn snapshots(stage: &Stage) -> Vec<DiskImage> {
    stage.mirrors.iter().map(|it| it.disk().image()).collect()
}

fn copies(stage: &Stage) -> Vec<DiskImage> {
    snapshots(stage).into_iter().map(DiskImage::copied_file_by_file).collect()
}

fn stop(stage: &Stage) {
    stage.nodes.take().iter().for_each(|node| node.machine.kill());
    stage.mirrors.iter().for_each(|mirror| mirror.kill());
}

async fn start_on(stage: &Stage, disks: Vec<DiskImage>) {
    stop(stage);
    for (&mirror, disk) in stage.mirrors.iter().zip(disks) {
        mirror.disk().restore(disk);
        start_mirror(mirror, if stage.mirrors.len() > 1 { &stage.mirrors } else { &[] });
    }
    sleep(5 * SECOND).await;
}

async fn copied_replicas(_: u64) {
    let stage = start(3).await;
    add(&stage).await.unwrap();
    work(&stage, 1).await;
    let done = now();
    stop(&stage);
    let original = snapshots(&stage);
    start_on(&stage, copies(&stage)).await;
    assert_says(add(&stage).await.expect_err("the copy has taken the place"), "another copy");
    let copy = snapshots(&stage);
    start_on(&stage, original).await;
    add(&stage).await.unwrap();
    // It is plainly a copy, so it casts no doubt on the original's moments either.
    start_on(&stage, copy).await;
    assert_says(add(&stage).await.unwrap_err(), "another copy");
    judge_last(&stage, done).await;
}

#[test]
fn copied_files_of_all_three_replicas_add_nothing_to_the_place_of_the_original() {
    baton_simhost::run(1, copied_replicas(1));
    catches(copied_replicas, "archive-takes-any-folder", &["the copy has taken the place"]);
}

#[test]
fn replicas_that_move_to_other_disks_between_increments_keep_their_place() {
    baton_simhost::run(1, async {
        let stage = start(3).await;
        add(&stage).await.unwrap();
        for moved in [0..2, 2..3] {
            stop(&stage);
            let mut disks = snapshots(&stage);
            disks[moved.clone()].clone_from_slice(&copies(&stage)[moved]);
            start_on(&stage, disks).await;
            add(&stage).await.unwrap();
        }
    });
}

/// On one server and on three, with a snapshot of a running database and of a stopped one.
async fn snapshot_comes_first(seed: u64) {
    let stage = start([1, 3][seed as usize % 2]).await;
    let shared = add(&stage).await.unwrap();
    let of_running = snapshots(&stage);
    work(&stage, 1).await;
    stop(&stage);
    let snapshot = if seed % 4 < 2 { of_running } else { snapshots(&stage) };
    start_on(&stage, snapshots(&stage)).await;
    let original = snapshots(&stage);
    start_on(&stage, snapshot).await;
    let (of_the_copy, copy) = (add(&stage).await.unwrap(), snapshots(&stage));
    start_on(&stage, original).await;
    assert_says(add(&stage).await.unwrap_err(), "another copy");

    let store = || stage.store.clone();
    let refusal = Backup::open(store()).await.map(drop).expect_err("the copy is restored");
    assert_says(refusal, &format!("give --time {shared}"));
    assert!(matches!(Backup::open_at(store(), of_the_copy).await, Err(Error::Disputed { .. })));
    Backup::open_at(store(), shared).await.unwrap().verify(&|_, _| ()).await.unwrap();
    start_on(&stage, copy).await;
    assert_says(add(&stage).await.unwrap_err(), "two copies");
    stage.bucket.remove("disputed").await;
    Backup::open_at(store(), of_the_copy).await.unwrap();
}

#[test]
fn the_moments_of_a_snapshot_are_refused_once_the_original_has_come_back() {
    (0..4).for_each(|seed| baton_simhost::run(seed, snapshot_comes_first(seed)));
    catches(snapshot_comes_first, "archive-has-no-rivals", &["the copy is restored"]);
}

#[test]
fn an_older_snapshot_casts_no_doubt_on_the_moments_of_the_original() {
    for mirrors in [1, 3] {
        baton_simhost::run(1, async move {
            let stage = start(mirrors).await;
            add(&stage).await.unwrap();
            let snapshot = snapshots(&stage);
            work(&stage, 1).await;
            let done = now();
            start_on(&stage, snapshots(&stage)).await;
            add(&stage).await.unwrap();
            start_on(&stage, snapshot).await;
            assert_says(add(&stage).await.unwrap_err(), "another copy");
            judge_last(&stage, done).await;
        });
    }
}

/// The nodes run on, so the place accepts the move. Later writers must remember that too.
#[test]
fn a_folder_that_a_move_has_left_behind_casts_no_doubt() {
    for is_streaming in [false, true] {
        baton_simhost::run(1, async move {
            let stage = start(1).await;
            let server = stage.mirrors[0];
            add(&stage).await.unwrap();
            let stream = match is_streaming {
                true => Some(Writer::archiving(server, &stage).await),
                false => None,
            };
            server.kill();
            let left_behind = snapshots(&stage);
            server.disk().restore(copies(&stage).remove(0));
            start_mirror(server, &[]);
            work(&stage, 8).await;
            stream.inspect(|it| it.machine.kill());
            add(&stage).await.unwrap();
            let done = now();
            add(&stage).await.unwrap();
            start_on(&stage, left_behind).await;
            assert_says(add(&stage).await.unwrap_err(), "another copy");
            judge_last(&stage, done).await;
        });
    }
}

//! Writers that overtake each other, in a store whose listings lag.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_backup::{Backup, Store};
use baton_host::sleep;
use futures::future::join_all;

use crate::bucket::Bucket;
use crate::stage::Stage;
use crate::writers::{Writer, assert_says, quiet_stage, work};

const SECOND: Duration = Duration::from_secs(1);

/// The index's objects, and the folders of its hours.
async fn index(stage: &Stage) -> Vec<String> {
    let mut names = stage.bucket.names("").await;
    names.retain(|it| it.starts_with("moments/") || it.starts_with("hours/"));
    let folders = Vec::from_iter(names.iter().map(|it| it.rsplit_once('/').unwrap().0.to_owned()));
    [names, folders].concat()
}

async fn assert_is_not_passed_over(stage: &Stage, unlisted: Vec<String>) {
    let last = Backup::open(stage.store.clone()).await.unwrap().manifest;
    let bucket = stage.bucket.another_way();
    bucket.unlisted.set(unlisted).unwrap();
    match Backup::open(Store::new("memory".into(), Arc::new(bucket))).await {
        Ok(backup) => assert!(backup.manifest == last, "an old moment is restored"),
        Err(error) => assert_says(error, "listings of memory are not whole"),
    }
}

/// A backup has its cut, and then stalls until another writer has recorded later ones and has ended.
async fn overtake(stall: fn(&Bucket) -> &AtomicBool, hours_later: u64, is_by_a_stream: bool) {
    let stage = quiet_stage().await;
    let slow = Writer::of(stage.mirrors[0], &stage).await;
    let quick = Writer::of(stage.mirrors[0], &stage).await;
    slow.add().await.unwrap().unwrap();
    stall(&slow.bucket).store(true, Relaxed);
    let added = slow.add();
    sleep(5 * SECOND).await;
    let before = index(&stage).await;
    quick.machine.skew_wall_clock(Duration::from_hours(hours_later));
    let _stream = is_by_a_stream.then(|| quick.archive());
    work(&stage, 5).await;
    if !is_by_a_stream {
        quick.add().await.unwrap().unwrap();
    }
    quick.machine.kill();
    let mut unlisted = index(&stage).await;
    unlisted.retain(|it| !before.contains(it));
    stall(&slow.bucket).store(false, Relaxed);
    added.await.unwrap().unwrap();
    assert_is_not_passed_over(&stage, unlisted).await;
}

#[test]
fn a_slow_backup_does_not_hide_a_later_moment_that_is_not_listed() {
    for is_by_a_stream in [true, false] {
        baton_simhost::run(1, overtake(|it| &it.stalls_moments, 0, is_by_a_stream));
    }
}

#[test]
fn nor_a_later_hour() {
    for is_by_a_stream in [true, false] {
        baton_simhost::run(1, overtake(|it| &it.stalls_hours, 50, is_by_a_stream));
    }
}

#[test]
fn backups_that_end_together_each_get_a_pointer() {
    for seed in 0..5 {
        baton_simhost::run(seed, async {
            let stage = quiet_stage().await;
            let writers = join_all([0; 4].map(|_| Writer::of(stage.mirrors[0], &stage))).await;
            writers[0].add().await.unwrap().unwrap();
            for writer in &writers {
                writer.bucket.stalls_manifests.store(true, Relaxed);
                writer.bucket.is_slow.store(true, Relaxed);
            }
            let added = Vec::from_iter(writers.iter().map(Writer::add));
            sleep(20 * SECOND).await;
            writers.iter().for_each(|it| it.bucket.stalls_manifests.store(false, Relaxed));
            for added in added {
                added.await.unwrap().unwrap();
            }
            for record in stage.bucket.names("moments/0").await {
                let bucket = stage.bucket.another_way();
                bucket.unlisted.set(vec![record.clone()]).unwrap();
                let opened = Backup::open(Store::new("memory".into(), Arc::new(bucket))).await;
                assert_eq!(opened.is_err(), record.starts_with("moments/"), "{record}");
            }
        });
    }
}

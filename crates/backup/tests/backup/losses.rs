//! Stores that lose or damage objects, or leave them out of their listings.

use std::sync::Arc;
use std::time::Duration;

use baton_backup::{Backup, Error, Store, Time};
use baton_host::{now, sleep};

use crate::archive::{catches, start_with, until_healthy};
use crate::stage::{SIZES, Stage};
use crate::writers::{Writer, assert_says, judge_last, quiet_stage, work};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_hours(24);

/// The stage's objects, in a store that lists only the first `most` under any prefix that has `part`.
pub fn cut_store(stage: &Stage, part: &'static str, most: usize) -> Store {
    let bucket = stage.bucket.another_way();
    bucket.cut.set((part, most)).unwrap();
    Store::new("memory".into(), Arc::new(bucket))
}

async fn cut_listings(_: u64) {
    let stage = quiet_stage().await;
    let archive = Writer::archiving(stage.mirrors[0], &stage).await;
    for hours in 1..=3 {
        work(&stage, 3).await;
        archive.machine.skew_wall_clock(Duration::from_hours(hours));
    }
    work(&stage, 3).await;
    archive.machine.kill();
    let last = Backup::open(stage.store.clone()).await.unwrap().manifest;
    for part in ["", "moments", "moments/", "hours", "/pieces/", "/blocks"] {
        for most in [0, 1, 2] {
            match Backup::open(cut_store(&stage, part, most)).await {
                Ok(backup) => assert!(backup.manifest == last, "an old moment is restored"),
                Err(error) => assert_says(error, "listings of memory are not whole"),
            }
        }
    }
}

#[test]
fn a_listing_that_ends_early_never_restores_an_old_moment() {
    baton_simhost::run(1, cut_listings(1));
    catches(cut_listings, "archive-trusts-listings", &["an old moment", "has no moment"]);
}

#[test]
fn an_archive_whose_listings_end_early_is_unhealthy() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let archive = Writer::of(stage.mirrors[0], &stage).await;
        archive.bucket.cut.set(("moments/", 3)).unwrap();
        let (health, _) = archive.archive();
        until_healthy(&health).await;
        sleep(20 * SECOND).await;
        assert!(health.check().unwrap_err().contains("are not whole"));
    });
}

#[test]
fn a_backup_that_cannot_see_its_own_claim_takes_no_place() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let (storage, store) = (stage.connect().await, cut_store(&stage, "claims", 0));
        let take = async move { baton_backup::take(&storage, &store, SIZES, &|_, _| ()).await };
        assert_says(stage.operator.call(take).await.unwrap().unwrap_err(), "are not whole");
    });
}

/// Gives what is left of an object.
type Harm = fn(Vec<u8>) -> Option<Vec<u8>>;

const DELETION: Harm = |_| None;
const EMPTYING: Harm = |_| Some(Vec::new());
const HALVING: Harm = |bytes| Some(bytes[..bytes.len() / 2].into());
const REPLACEMENT: Harm = |bytes| Some(bytes.into_iter().rev().collect());

async fn lose(kind: &str, harm: Harm) {
    let stage = Stage::start(1).await;
    sleep(2 * SECOND).await;
    let (_, health) = start_with(&stage, DAY, 64 << 10).await;
    until_healthy(&health).await;
    sleep(2 * SECOND).await;
    stage.books.close();
    work(&stage, 1).await;
    // An idle stream goes on needing its last pieces.
    stage.nodes.take().iter().for_each(|node| node.machine.kill());
    let done = now();
    sleep(2 * SECOND).await;
    let lost = stage.bucket.names(kind).await;
    assert!(!lost.is_empty(), "there is no {kind}");
    for name in &lost {
        if let Some(left) = harm(stage.bucket.remove(name).await) {
            stage.bucket.insert(name, &left).await;
        }
    }
    sleep(6 * SECOND).await;
    let restore = async || Backup::open(stage.store.clone()).await?.verify(&|_, _| ()).await;
    for _ in 0..100 {
        if health.check().is_ok()
            && let Err(error) = restore().await
        {
            panic!("it is healthy, but {error}");
        }
        sleep(SECOND / 10).await;
    }
    health.check().unwrap();
    judge_last(&stage, done).await;
    for kind in ["archive.json", "writers/"] {
        assert_eq!(stage.bucket.names(kind).await.len(), 1, "{kind}");
    }
}

fn lose_each_kind(harm: Harm) {
    let of_moments = ["", "/manifest.json", "/blocks/", "/changes/", "/pieces/", "moments/"];
    for kind in of_moments.into_iter().chain(["archive.json", "writers/", "hours/", "last/"]) {
        baton_simhost::run(1, lose(kind, harm));
    }
}

#[test]
fn an_archive_is_healthy_only_while_it_can_be_restored_and_mends_any_loss() {
    lose_each_kind(DELETION);
    catches(|_| lose("/blocks/", DELETION), "archive-audits-nothing", &["it is healthy, but"]);
}

#[test]
fn an_archive_mends_objects_that_are_cut_short() {
    [EMPTYING, HALVING].into_iter().for_each(lose_each_kind);
    catches(|_| lose("/pieces/", EMPTYING), "archive-reads-nothing-back", &["it is healthy, but"]);
}

#[test]
fn an_archive_mends_objects_that_are_replaced_by_others_of_their_length() {
    lose_each_kind(REPLACEMENT);
    catches(
        |_| lose("/blocks/", REPLACEMENT),
        "archive-reads-nothing-back",
        &["it is healthy, but"],
    );
}

#[test]
fn an_archive_that_has_lost_its_label_is_restored_and_taken_up_by_its_own_database_alone() {
    baton_simhost::run(1, async {
        let (stage, other) = (quiet_stage().await, quiet_stage().await);
        let (nightly, began) = (Writer::of(stage.mirrors[0], &stage).await, now());
        nightly.add().await.unwrap().unwrap();
        stage.bucket.remove("archive.json").await;
        judge_last(&stage, began).await;
        Writer::of(other.mirrors[0], &stage).await.add().await.unwrap().unwrap_err();
        assert!(stage.bucket.names("archive.json").await.is_empty());
        nightly.add().await.unwrap().unwrap();
        assert_eq!(stage.bucket.names("archive.json").await.len(), 1);
    });
}

#[test]
fn a_copy_of_a_running_archive_names_its_last_whole_moment() {
    baton_simhost::run(1, async {
        let stage = quiet_stage().await;
        let archive = Writer::archiving(stage.mirrors[0], &stage).await;
        let chosen = work(&stage, 5).await;
        sleep(2 * SECOND).await;
        let copied = stage.bucket.names("/pieces/").await;
        work(&stage, 9).await;
        archive.machine.kill();
        for name in stage.bucket.names("/pieces/").await.iter().filter(|it| !copied.contains(it)) {
            stage.bucket.remove(name).await;
        }
        let Err(Error::DamagedEnd(_, time)) = Backup::open(stage.store.clone()).await else {
            panic!("no moment is named")
        };
        let whole = Backup::open_at(stage.store.clone(), time).await.unwrap();
        whole.verify(&|_, _| ()).await.unwrap();
        let next = Backup::open_at(stage.store.clone(), Time(time.0 + 400)).await;
        assert_says(next.map(drop).unwrap_err(), "is missing");
        chosen.last().unwrap().judge(&stage).await.unwrap();
    });
}

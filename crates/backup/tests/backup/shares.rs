//! Backups whose blocks are copied by several machines.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_backup::{Error, copy_share, take_in_shares};
use baton_host::{now, sleep};
use baton_simhost::Machine;
use baton_simhost::random::{millis, pick};
use baton_storage::Storage;
use baton_storage::map::{ExtentSize, Map};
use baton_testbed::secret;

use crate::archive::catches;
use crate::stage::{SIZES, Stage, machines, server_config, start_mirror};

const SHARES: usize = 3;

/// Returns how many bytes it has copied so far.
fn start_helper(stage: &Stage, machine: Machine, share: usize) -> Rc<Cell<u64>> {
    let (address, store) = (server_config(stage.mirrors[0], &[]).listen, stage.store.clone());
    let copied = Rc::new(Cell::new(0));
    let note = copied.clone();
    machine.start(1, async move {
        let storage = Storage::connect(&address, &secret()).await.unwrap();
        copy_share(&storage, &store, share, &|done, _| note.set(done)).await.unwrap();
        std::future::pending().await
    });
    copied
}

async fn story(seed: u64) {
    let map = Arc::new(Map::new(pick(&[1, 3]), 4, ExtentSize(4)));
    let stage = Stage::with_map(pick(&[1, 3]), Some(map)).await;
    while stage.books.len() < 2000 {
        sleep(millis(10..100)).await;
    }
    let (storage, store, began) = (stage.connect().await, stage.store.clone(), now());
    let leader = storage.clone();
    let lead = async move { take_in_shares(&leader, &store, SIZES, SHARES, &|_, _| ()).await };
    let (backup, helpers) = (stage.operator.call(lead), machines("helper", SHARES));
    let copied = Vec::from_iter((0..SHARES).map(|at| start_helper(&stage, helpers[at], at)));
    while copied[0].get() == 0 {
        sleep(Duration::from_micros(20)).await;
    }
    // The first helper goes on, is started again, or stays away.
    if !seed.is_multiple_of(3) {
        helpers[0].kill();
    }
    if seed % 3 == 1 {
        start_helper(&stage, helpers[0], 0);
    }
    for _ in 0..2 {
        crate::spread::strike(&stage, &storage).await;
    }
    stage.books.close();
    backup.await.unwrap().unwrap();
    let is_taken_over = seed % 3 == 2;
    assert_eq!(stage.bucket.names("/results/").await.len(), SHARES - usize::from(is_taken_over));
    assert_eq!(began.elapsed() > Duration::from_secs(30), is_taken_over);
    let restored = Machine::new("restored");
    stage.restore(restored).await.unwrap().unwrap();
    stage.judge(&[restored], began).await;
}

#[test]
fn a_backup_in_shares_holds_one_moment_though_helpers_and_servers_die() {
    for seed in crate::faults::seeds(6) {
        println!("seed {seed}");
        baton_simhost::run(seed, story(seed));
    }
}

#[test]
fn a_backup_that_lacks_a_dead_helpers_share_is_caught() {
    let symptoms = ["a raise is lost", "half of a", "it lacks version"];
    catches(|_| story(2), "silent-share-is-left-out", &symptoms);
}

async fn aimed_at_a_copy(_: u64) {
    let (stage, copy) = (Stage::start(1).await, Machine::new("copy"));
    copy.disk().restore(stage.mirrors[0].disk().image());
    start_mirror(copy, &[]);
    sleep(Duration::from_secs(1)).await;
    stage.books.close();
    sleep(Duration::from_secs(5)).await;
    let (storage, store, began) = (stage.connect().await, stage.store.clone(), now());
    let lead = async move { take_in_shares(&storage, &store, SIZES, 1, &|_, _| ()).await };
    let backup = stage.operator.call(lead);
    let other = Storage::connect(&server_config(copy, &[]).listen, &secret()).await.unwrap();
    let copied = copy_share(&other, &stage.store, 0, &|_, _| ()).await;
    backup.await.unwrap().unwrap();
    let restored = Machine::new("restored");
    stage.restore(restored).await.unwrap().unwrap();
    stage.judge(&[restored], began).await;
    assert!(matches!(copied, Err(Error::NoLeader(_))));
}

#[test]
fn a_share_is_not_taken_from_a_copy_of_the_database() {
    baton_simhost::run(1, aimed_at_a_copy(1));
    catches(aimed_at_a_copy, "share-is-taken-from-a-copy", &["a raise is lost", "half of a"]);
}

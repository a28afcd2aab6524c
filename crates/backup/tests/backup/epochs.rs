//! The power fails, and two mirrors go on without the third, just before a backup or during one.

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use baton_host::sleep;
use baton_simhost::random::millis;
use baton_simhost::{Config, Delay, DiskImage, Machine, heal_network, run_with};
use baton_storage::{AbandonError, Storage};
use baton_testbed::secret;

use crate::archive::{Chosen, start_with, until_healthy};
use crate::faults::until_in_sync;
use crate::stage::{Stage, read_counters, server_config, start_mirror};

const A_WHILE: Duration = Duration::from_secs(3);

fn config(seed: u64) -> Config {
    Config { time_limit: A_WHILE * 10, ..Config::new(seed) }
}

fn cut_power(stage: &Stage) {
    stage.mirrors.iter().for_each(|mirror| mirror.cut_power());
    stage.nodes.take().iter().for_each(|node| node.machine.kill());
    heal_network();
}

/// False if it is refused, because one of the two has found the other to be older.
async fn abandon_the_third(stage: &Stage) -> bool {
    let [first, third] = [0, 2].map(|at| server_config(stage.mirrors[at], &[]).listen);
    let console = Machine::new("console");
    console.start(1, pending());
    let abandon = async move {
        Storage::connect(&first, &secret()).await.unwrap().abandon(&third, false).await
    };
    match console.call(abandon).await.unwrap() {
        Err(AbandonError::TooFew(_)) => false,
        result => result.map(|()| true).unwrap(),
    }
}

/// Nothing has been written since the epoch began, so the backup must equal the database.
async fn compare_with_the_database(stage: &Stage) {
    let restored = Machine::new("restored");
    stage.restore(restored).await.unwrap().unwrap();
    start_mirror(restored, &[]);
    assert_eq!(read_counters(restored).await.1, read_counters(stage.mirrors[0]).await.1);
}

#[test]
fn a_backup_that_waits_for_an_epoch_holds_only_what_its_cut_leaves() {
    let story = async |seed: u64| {
        let stage = Stage::start(3).await;
        let [stale, older, third] = stage.mirrors[..] else { unreachable!() };
        until_in_sync(&stage, &stage.connect().await).await;
        stage.operator.kill();
        // One mirror misses a node's log or its blocks, and the other's disk is rolled back.
        let (snapshot, node) = (older.disk().image(), stage.nodes.borrow()[0].machine);
        [older, third].into_iter().for_each(|other| other.link_to(stale).hold());
        match seed % 2 {
            0 => node.link_to(stale).hold(),
            _ => node.link_to(stale).hold_large_writes(1024),
        }
        sleep(millis(50..300)).await;
        cut_power(&stage);
        older.disk().restore(snapshot);
        [stale, older].into_iter().for_each(|mirror| start_mirror(mirror, &stage.mirrors));
        // The cut then takes longer than the backup.
        stale.link_to(older).set_delay(Delay::micros(20_000, 30_000));
        sleep(A_WHILE).await;

        stage.operator.start(1, pending());
        let storage = stage.connect().await;
        let backup = stage.back_up(&storage, |_, _| ());
        if !abandon_the_third(&stage).await {
            return false;
        }
        backup.await.unwrap().unwrap();
        compare_with_the_database(&stage).await;
        true
    };
    // The rollback is often found out, and then there is no epoch. Each kind of lag must get three.
    for seeds in [0..80, 1..80] {
        let is_taken = |&seed: &u64| run_with(config(seed), story(seed)).output;
        let taken = seeds.step_by(2).filter(is_taken).take(3).count();
        assert_eq!(taken, 3, "only {taken} backups were taken");
    }
}

#[test]
fn a_restore_lies_above_the_lives_of_an_epoch_that_began_after_its_backup() {
    for seed in 0..8 {
        run_with(config(seed), async move {
            let stage = Stage::start(3).await;
            let storage = stage.connect().await;
            until_in_sync(&stage, &storage).await;
            stage.back_up(&storage, |_, _| ()).await.unwrap().unwrap();
            cut_power(&stage);
            stage.mirrors[..2].iter().for_each(|&mirror| start_mirror(mirror, &stage.mirrors));
            sleep(A_WHILE).await;
            assert!(abandon_the_third(&stage).await);
            let original = read_counters(stage.mirrors[0]).await.0;

            let restored = Machine::new("restored");
            stage.restore(restored).await.unwrap().unwrap();
            start_mirror(restored, &[]);
            assert!(
                read_counters(restored).await.0 > original,
                "seed {seed}: a life is used again"
            );
        });
    }
}

#[test]
fn an_archive_goes_on_in_a_new_epoch_and_keeps_the_moments_of_the_old() {
    for seed in 0..3 {
        run_with(config(seed), async move {
            let stage = Stage::start(3).await;
            let (storage, health) = start_with(&stage, A_WHILE * 100, 256 << 10).await;
            until_in_sync(&stage, &storage).await;
            until_healthy(&health).await;
            let before = Chosen::now();
            sleep(millis(1500..2000)).await;
            cut_power(&stage);
            stage.mirrors[..2].iter().for_each(|&mirror| start_mirror(mirror, &stage.mirrors));
            sleep(A_WHILE).await;
            assert!(abandon_the_third(&stage).await);
            sleep(A_WHILE * 2).await;
            compare_with_the_database(&stage).await;
            before.judge(&stage).await.unwrap();
        });
    }
}

#[test]
fn a_backup_that_an_epoch_overtakes_starts_over() {
    for seed in 0..9 {
        run_with(config(seed), async move {
            let stage = Stage::start(3).await;
            let (storage, has_begun) = (stage.connect().await, Rc::new(Cell::new(false)));
            until_in_sync(&stage, &storage).await;
            let (older, note) = (stage.mirrors[1].disk().image(), has_begun.clone());
            let rolls_back = seed % 3 == 0;
            if rolls_back {
                stage.mirrors[0].kill();
                sleep(millis(20..200)).await;
            }
            let backup = stage.back_up(&storage, move |_, _| note.set(true));
            while !has_begun.get() {
                sleep(Duration::from_micros(100)).await;
            }
            sleep(Duration::from_millis((seed / 3).pow(3))).await;
            stage.operator.pause();
            cut_power(&stage);
            if rolls_back {
                stage.mirrors[1].disk().restore(older);
            }
            stage.mirrors[..2].iter().for_each(|&mirror| start_mirror(mirror, &stage.mirrors));
            if seed % 3 == 1 {
                stage.mirrors[2].disk().restore(DiskImage::default());
                start_mirror(stage.mirrors[2], &stage.mirrors);
            } else {
                sleep(A_WHILE).await;
                assert!(abandon_the_third(&stage).await);
            }
            sleep(A_WHILE).await;
            stage.operator.resume();
            backup.await.unwrap().unwrap();
            compare_with_the_database(&stage).await;
        });
    }
}

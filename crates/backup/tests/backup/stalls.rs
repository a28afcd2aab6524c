//! A backup or a restore that stops halfway.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_backup::Error;
use baton_host::{now, sleep};
use baton_simhost::{Machine, on_observation, run};
use baton_storage::{End, Server, ServerError};

use crate::backlogs::Laggard;
use crate::stage::{FOLDER, HOLD_BYTES, SMALL_HOLD, Stage, server_config};

/// The most that the journal takes under the load, if nothing is held.
const UNHELD: u64 = 6 << 20;

fn journal_bytes(mirror: Machine) -> u64 {
    let files = mirror.disk().files().into_iter();
    files.filter(|(path, _)| path.starts_with(format!("{FOLDER}/journal"))).map(|(_, n)| n).sum()
}

/// Freezes a backup once it has begun, and waits for storage to give it up.
async fn stall(stage: &Stage, limit: u64, meanwhile: impl FnOnce()) -> Duration {
    let (storage, operator, mirror) = (stage.connect().await, stage.operator, stage.mirrors[0]);
    let [has_begun, has_lapsed] = [(); 2].map(|()| Rc::new(Cell::new(false)));
    let (note, lapse) = (has_begun.clone(), has_lapsed.clone());
    on_observation(move |name, _| lapse.set(lapse.get() || name == "hold-lapsed"));
    let backup = stage.back_up(&storage, move |_, _| note.set(true));
    while !has_begun.get() {
        sleep(Duration::from_micros(100)).await;
    }
    operator.pause();
    let frozen = now();
    stage.crash_a_node().await;
    meanwhile();
    while !has_lapsed.get() {
        assert!(journal_bytes(mirror) < UNHELD + limit * 3 / 2, "the hold has no bound");
        sleep(Duration::from_millis(100)).await;
    }
    let held_for = frozen.elapsed();
    sleep(Duration::from_secs(1)).await;
    assert!(journal_bytes(mirror) < UNHELD, "the room is not given back");

    operator.resume();
    let refusal = backup.await.unwrap().unwrap_err();
    assert!(matches!(refusal, Error::Storage(baton_storage::Error::NotHeld(_))), "{refusal}");
    let restored = stage.restore(Machine::new("restored")).await.unwrap();
    assert!(matches!(restored, Err(Error::Unfinished(_) | Error::Missing(_))), "{restored:?}");
    held_for
}

#[test]
fn a_stalled_backup_is_given_up_when_it_holds_too_much_and_commits_go_on() {
    run(1, async {
        let stage = Stage::holding(SMALL_HOLD, 1, None).await;
        let before = stage.books.len();
        assert!(stall(&stage, SMALL_HOLD, || ()).await < Duration::from_secs(30));
        assert!(stage.books.len() > before + 1000);
    });
}

#[test]
fn a_stalled_backup_of_an_idle_cluster_is_given_up_after_its_lease() {
    run(2, async {
        let stage = Stage::start(1).await;
        let held_for = stall(&stage, HOLD_BYTES, || stage.books.close()).await;
        assert!((29..32).contains(&held_for.as_secs()), "{held_for:?}");
    });
}

#[test]
fn a_hold_keeps_as_much_log_as_its_limit_though_commits_are_small() {
    run(1, async {
        let stage = Stage::start(1).await;
        let Laggard(follower, wanted) = Laggard::begin(&stage).await;
        let has_lapsed = Rc::new(Cell::new(false));
        let (lapse, mut held) = (has_lapsed.clone(), 0);
        on_observation(move |name, _| lapse.set(lapse.get() || name == "hold-lapsed"));
        while !has_lapsed.get() {
            let length = |(life, End::AtLeast(end) | End::Final(end))| {
                end.0.saturating_sub(wanted.from.get(&life).map_or(0, |from| from.0))
            };
            let Ok(ends) = follower.hold(&wanted).await else { break };
            held = ends.into_iter().map(length).sum();
            sleep(Duration::from_millis(10)).await;
        }
        assert!(held > HOLD_BYTES * 9 / 10, "the hold has lapsed with only {held} bytes");
    });
}

#[test]
fn a_restore_that_loses_power_leaves_a_folder_that_is_refused_and_can_be_restored_again() {
    run(3, async {
        let (stage, began) = (Stage::start(1).await, now());
        stage.back_up(&stage.connect().await, |_, _| ()).await.unwrap().unwrap();
        stage.books.close();
        let (machine, mut refusals) = (Machine::new("restored"), 0);
        stage.restore(machine).await.unwrap().unwrap();
        let whole = machine.disk().image();
        for operations in 1.. {
            machine.disk().restore(<_>::default());
            machine.disk().cut_power_after(operations);
            if stage.restore(machine).await.is_some() {
                break;
            }
            let files = machine.disk().files();
            if files.iter().any(|(path, _)| path.ends_with("restore-unfinished")) {
                machine.start(1, std::future::pending());
                let start = machine.call(Server::start(server_config(machine, &[]))).await;
                assert!(matches!(start, Some(Err(ServerError::Unfinished(_)))));
                machine.kill();
                stage.restore(machine).await.unwrap().unwrap();
                refusals += 1;
            } else {
                // The power went before anything was written, or after all was.
                machine.disk().restore(whole.clone());
                assert!(files.len() <= 1 || files == machine.disk().files());
            }
        }
        assert!(refusals > 5);
        machine.disk().restore(whole);
        stage.judge(&[machine], began).await;
    });
}

//! The other two mirrors restart while the third is being filled.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{LifeId, Lsn};
use baton_simhost::{DiskImage, Machine, heal_network};
use baton_storage::MirrorState::{Forked, InSync, Rebuilding};
use baton_storage::Storage;

use crate::load::passes;
use crate::rig::{Rig, Set, admit, page, pattern, pause, states};

/// An append of this size is held up on its way to the third mirror, and a report is not.
const LARGE: usize = 16_384;

fn hold_up_copying(Set([a, b, c]): &Set) {
    [a, b].into_iter().for_each(|rig| rig.machine.link_to(c.machine).hold_large_writes(LARGE));
}

async fn expect_all_in_sync(set: &Set) {
    pause(10_000).await;
    let states = states(&set.0[0].connect().await).await;
    assert_ne!(states[2], Forked, "a mirror of this history is called forked");
    assert_eq!(states, [InSync; 3]);
}

/// The first two restart `after` this many milliseconds of a growth, and the third then joins them.
async fn restart_during_a_growth(after: u64, admits_meanwhile: bool) {
    let (first, storage, session) = Rig::with_session().await;
    session.append(Lsn(0), pattern(1, LARGE).into()).await.unwrap();
    drop((session, storage));
    let set = Set::of([first, Rig::new("b"), Rig::new("c")]);
    let [a, b, c] = &set.0;
    hold_up_copying(&set);
    set.0.iter().for_each(Rig::restart);
    pause(after).await;
    [a, b].into_iter().for_each(Rig::restart);
    pause(100).await;
    let storage = a.connect().await;
    assert_eq!(states(&storage).await.len(), 2);
    if admits_meanwhile {
        admit(&storage).await;
    }
    heal_network();
    pause(3000).await;
    admit(&storage).await;
    pause(1000).await;
    c.restart();
    expect_all_in_sync(&set).await;
}

#[test]
fn a_mirror_that_joined_while_the_others_restarted_is_let_back_in() {
    for step in 0..10 {
        baton_simhost::run(step, restart_during_a_growth(3000 + 100 * step, false));
    }
}

#[test]
fn a_mirror_that_copied_on_while_the_others_restarted_and_went_on_joins_them() {
    let story = |step: u64| restart_during_a_growth(3000 + 100 * step, true);
    assert!((0..10).all(|step| passes(step, None, story(step))));
    assert!((0..10).any(|step| !passes(step, Some("new-mirrors-miss-a-restart"), story(step))));
}

#[test]
fn a_joining_mirror_stays_out_if_the_others_were_rolled_back_behind_it() {
    for (seed, has_restarted) in (0..8).zip([false, true].into_iter().cycle()) {
        baton_simhost::run(seed, async move {
            let (first, storage, slow) = Rig::with_session().await;
            slow.append(Lsn(0), pattern(1, LARGE).into()).await.unwrap();
            let set = Set::of([first, Rig::new("b"), Rig::new("c")]);
            let [a, b, c] = &set.0;
            hold_up_copying(&set);
            set.0.iter().for_each(Rig::restart);
            pause(3000).await;
            let older = [a, b].map(|rig| (rig, rig.machine.disk().image()));
            admit(&storage).await;
            // It then learns of that view, and its copying is held up as before.
            c.restart();
            pause(3000).await;
            assert_eq!(states(&storage).await.len(), 2);
            drop((slow, storage));
            c.machine.pause();
            older.into_iter().for_each(|(rig, disk)| rig.restart_on(disk));
            pause(3000).await;
            admit(&a.connect().await).await.write_blocks(vec![page(1, 2)]).await.unwrap();
            heal_network();
            if has_restarted {
                c.restart()
            } else {
                c.machine.resume()
            }
            pause(10_000).await;
            assert!(baton_simhost::times_reached("storage-mirror-is-of-another-history") > 0);
            assert_eq!(a.connect().await.mirrors().await.len(), 2, "it has joined");
        });
    }
}

/// All three stop while the third is being rebuilt, and has an append that reached it and `reached`.
/// Returns the first mirror's disk from before that.
async fn stop_in_a_rebuild(set: &Set, storage: Storage, reached: &[&Rig]) -> (DiskImage, LifeId) {
    let [a, b, c] = &set.0;
    let (long, short) = (admit(&storage).await, admit(&storage).await);
    long.append(Lsn(0), pattern(1, LARGE).into()).await.unwrap();
    hold_up_copying(set);
    c.restart_on(DiskImage::default());
    pause(2000).await;
    assert!(matches!(states(&storage).await[..], [InSync, InSync, Rebuilding { .. }]));
    let older = a.machine.disk().image();
    let missed =
        [a, b].into_iter().filter(|rig| reached.iter().all(|it| it.machine != rig.machine));
    missed.for_each(|rig| Machine::current().link_to(rig.machine).cut());
    // The mirrors must stop before they have copied an append that has been confirmed.
    let patience = Duration::from_millis(if reached.is_empty() { 100 } else { 20 });
    let append = timeout(patience, short.append(Lsn(0), "the last".into())).await;
    assert_eq!(append.is_ok(), !reached.is_empty());
    set.0.iter().for_each(|rig| rig.machine.kill());
    (older, short.life())
}

#[test]
fn a_half_rebuilt_mirror_with_an_unconfirmed_append_is_rebuilt_after_all_have_restarted() {
    for seed in 0..8 {
        baton_simhost::run(seed, async {
            let (set, storage) = Set::start().await;
            stop_in_a_rebuild(&set, storage, &[]).await;
            heal_network();
            set.0.iter().for_each(Rig::restart);
            expect_all_in_sync(&set).await;
        });
    }
}

#[test]
fn a_commit_that_only_a_half_rebuilt_mirror_still_has_is_kept() {
    for seed in 0..8 {
        baton_simhost::run(seed, async {
            let (set, storage) = Set::start().await;
            let [a, b, c] = &set.0;
            let (older, life) = stop_in_a_rebuild(&set, storage, &[a]).await;
            heal_network();
            a.restart_on(older);
            [b, c].into_iter().for_each(Rig::restart);
            expect_all_in_sync(&set).await;
            c.machine.kill();
            let reader = admit(&a.connect().await).await;
            assert_eq!(reader.read_log(life, Lsn(0)..Lsn(8)).await.unwrap(), ["the last"]);
        });
    }
}

//! The other two mirrors restart while the third is being filled, and no disk is rolled back.

use std::time::Duration;

use baton_host::timeout;
use baton_model::Lsn;
use baton_simhost::{DiskImage, Machine, heal_network};
use baton_storage::MirrorState::{Forked, InSync, Rebuilding};

use crate::rig::{Rig, Set, admit, pattern, pause, states};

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

/// Expected to fail: the third mirror copies its way past the others' note before it learns of it.
#[test]
#[should_panic(expected = "a mirror of this history is called forked")]
fn a_mirror_that_copied_on_while_the_others_restarted_and_went_on_joins_them() {
    for step in 0..10 {
        baton_simhost::run(step, restart_during_a_growth(3000 + 100 * step, true));
    }
}

/// Expected to fail: the others note their restart before the third has entered its own epoch.
#[test]
#[should_panic(expected = "a mirror of this history is called forked")]
fn a_half_rebuilt_mirror_with_an_unconfirmed_append_is_rebuilt_after_all_have_restarted() {
    baton_simhost::run(1, async {
        let (set, storage) = Set::start().await;
        let [a, b, c] = &set.0;
        let (long, short) = (admit(&storage).await, admit(&storage).await);
        long.append(Lsn(0), pattern(1, LARGE).into()).await.unwrap();
        hold_up_copying(&set);
        c.restart_on(DiskImage::default());
        pause(2000).await;
        assert!(matches!(states(&storage).await[..], [InSync, InSync, Rebuilding { .. }]));
        [a, b].into_iter().for_each(|rig| Machine::current().link_to(rig.machine).cut());
        let append = short.append(Lsn(0), "unconfirmed".into());
        assert!(timeout(Duration::from_millis(100), append).await.is_err());
        drop((long, short, storage));
        set.0.iter().for_each(|rig| rig.machine.kill());
        heal_network();
        set.0.iter().for_each(Rig::restart);
        expect_all_in_sync(&set).await;
    });
}

//! Two sets that grew from one lone server under release 0.2.0, and so have one ID.

use std::time::Duration;

use baton_host::timeout;
use baton_model::BlockId;
use baton_simhost::Delay;
use baton_storage::MirrorState::{Forked, InSync};
use baton_storage::{ConnectError, Storage};

use crate::growth::{grow, original, start_copy};
use crate::load::passes;
use crate::rig::{Rig, Set, admit, in_sync, page, pause, secret, states};

const A_WHILE: Duration = Duration::from_secs(5);

/// The first set holds version 2 of a block, and the second version 9.
fn tell(story: impl AsyncFn(Set, Set) + Copy + 'static) {
    let told = || async move {
        let (first, snapshot) = original().await;
        let copy = start_copy(snapshot);
        let sets = [grow(&first, ["b", "c"]).await, grow(&copy, ["y", "z"]).await];
        for (set, version) in sets.iter().zip([2, 9]) {
            // An upgrade restarts everything.
            set.0.iter().for_each(Rig::restart);
            let storage = set.0[0].connect().await;
            in_sync(&storage).await;
            admit(&storage).await.write_blocks(vec![page(1, version)]).await.unwrap();
            pause(1000).await;
        }
        let [one, other] = sets;
        story(one, other).await;
    };
    assert!((0..3).all(|seed| passes(seed, Some("sets-keep-the-lone-servers-id"), told())));
}

#[test]
fn a_client_refuses_addresses_of_both() {
    tell(async |one, other| {
        let both = format!("{},{}", one.0[0].address(), other.0[1].address());
        let result = Storage::connect(&both, &secret()).await;
        assert!(matches!(result, Err(ConnectError::Mixture(..))));
    });
}

#[test]
fn a_client_leaves_the_other_set_alone_if_one_of_its_addresses_answers_later() {
    tell(async |Set([a, _, c]), other| {
        let stray = &other.0[2];
        stray.machine.pause();
        let both = format!("{},{}", a.address(), stray.address());
        let storage = Storage::connect(&both, &secret()).await.unwrap();
        let session = admit(&storage).await;
        stray.machine.resume();
        pause(1000).await;
        c.machine.kill();
        session.write_blocks(vec![page(1, 20)]).await.unwrap();
        pause(3000).await;
        assert_eq!(baton_simhost::times_reached("storage-mirror-is-older"), 0);
        let theirs = admit(&stray.connect().await).await;
        assert_eq!(theirs.read_block(BlockId(1)).await, Ok(page(1, 9)));
    });
}

#[test]
fn a_client_that_has_lost_its_set_is_not_led_to_the_other() {
    tell(async |one, other| {
        other.0.iter().for_each(Rig::restart);
        in_sync(&other.0[0].connect().await).await;
        let storage = one.0[0].connect().await;
        one.0.iter().for_each(|rig| rig.machine.kill());
        storage.look_at(&other.0[0].mirrors).await;
        assert!(timeout(A_WHILE, storage.view()).await.is_err());
        assert_eq!(storage.whereabouts(), one.0[0].mirrors);
    });
}

#[test]
fn a_folder_of_the_one_stays_out_of_the_other() {
    tell(async |Set([a, _, c]), other| {
        c.restart_on(other.0[2].machine.disk().image());
        pause(5000).await;
        let storage = a.connect().await;
        assert_eq!(states(&storage).await, [InSync, InSync, Forked]);
        assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 2)));
    });
}

#[test]
fn a_folder_of_the_one_stays_out_of_the_other_though_its_own_set_answers_sooner() {
    tell(async |Set([a, b, c]), other| {
        let far = Delay::micros(20_000, 20_000);
        [&a, &b].into_iter().for_each(|rig| rig.machine.link_to(c.machine).set_delay(far));
        c.restart_on(other.0[2].machine.disk().image());
        pause(5000).await;
        assert_eq!(states(&a.connect().await).await, [InSync, InSync, Forked]);
        assert_eq!(states(&other.0[0].connect().await).await, [InSync; 3]);
    });
}

#[test]
fn a_folder_from_before_the_upgrade_stays_out_since_a_rollback_may_have_followed_it() {
    let story = async || {
        let set = grow(&original().await.0, ["b", "c"]).await;
        let older = set.0[2].machine.disk().image();
        set.0.iter().for_each(Rig::restart);
        let storage = set.0[0].connect().await;
        in_sync(&storage).await;
        set.0[2].restart_on(older);
        pause(5000).await;
        assert_eq!(states(&storage).await, [InSync, InSync, Forked]);
    };
    assert!(passes(0, Some("sets-keep-the-lone-servers-id"), story()));
}

//! Storage is put back to snapshots, and a folder or a client from the abandoned history turns up.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Lsn};
use baton_simhost::{DiskImage, Machine};
use baton_storage::MirrorState::{Forked, InSync};
use baton_storage::Storage;

use crate::load::passes;
use crate::rig::{Rig, Set, admit, in_sync, page, pause, secret, states};

const A_WHILE: Duration = Duration::from_secs(5);

async fn store(set: &Set, version: u64) {
    let storage = set.0[0].connect().await;
    in_sync(&storage).await;
    admit(&storage).await.write_blocks(vec![page(1, version)]).await.unwrap();
    pause(1000).await;
}

/// The set stores version 9 and is rolled back, and then stores version 2. Returns the third
/// mirror's snapshot from before the rollback.
async fn roll_back(set: &Set, restarts_before: bool, restarts_after: u64) -> DiskImage {
    store(set, 1).await;
    let monday = set.0.each_ref().map(|rig| rig.machine.disk().image());
    if restarts_before {
        set.0.iter().for_each(Rig::restart);
    }
    store(set, 9).await;
    let tuesday = set.0[2].machine.disk().image();
    set.0.iter().for_each(|rig| rig.machine.cut_power());
    set.0.iter().zip(monday).for_each(|(rig, disk)| rig.restart_on(disk));
    store(set, 2).await;
    for _ in 0..restarts_after {
        set.0.iter().for_each(Rig::restart);
        store(set, 2).await;
    }
    tuesday
}

#[test]
fn a_snapshot_from_before_a_rollback_stays_out_and_unseats_nobody() {
    let story = async |seed: u64| {
        let (set, _) = Set::start().await;
        let tuesday = roll_back(&set, seed % 2 == 1, seed / 2).await;
        let storage = set.0[0].connect().await;
        let session = admit(&storage).await;
        set.0[2].restart_on(tuesday);
        pause(5000).await;
        assert_eq!(states(&storage).await, [InSync, InSync, Forked]);
        assert_eq!(
            baton_simhost::times_reached("storage-mirror-rebuilds"),
            2,
            "only the first two"
        );
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 2)));
        set.0[2].restart_on(DiskImage::default());
        in_sync(&storage).await;
    };
    for seed in 0..6 {
        assert!(passes(seed, None, story(seed)), "seed {seed}");
    }
    assert!(!passes(1, Some("mirrors-merge-with-a-rival"), story(1)));
}

#[test]
fn a_snapshot_from_before_a_rollback_is_outnumbered_at_a_cold_start() {
    for seed in 0..6 {
        baton_simhost::run(seed, async move {
            let (set, _) = Set::start().await;
            let tuesday = roll_back(&set, seed % 2 == 1, seed / 2).await;
            let [a, b, c] = &set.0;
            [a, b].into_iter().for_each(Rig::restart);
            c.restart_on(tuesday);
            pause(5000).await;
            assert_eq!(states(&a.connect().await).await[2], Forked, "seed {seed}");
            c.restart_on(DiskImage::default());
            let storage = a.connect().await;
            in_sync(&storage).await;
            assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 2)));
        });
    }
}

#[test]
fn a_client_that_has_seen_only_an_older_folder_does_not_have_the_right_one_refused() {
    baton_simhost::run(1, async {
        let (rig, _storage, session) = Rig::with_session().await;
        let older = rig.machine.disk().image();
        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        let (right, link) = (rig.machine.disk().image(), Machine::current().link_to(rig.machine));
        link.cut();
        rig.restart_on(older);
        let (naive, server) = (Machine::new("naive"), rig.clone());
        naive.start(1, async move {
            let _storage = server.connect().await;
            std::future::pending().await
        });
        pause(500).await;
        link.heal();
        pause(5000).await;
        assert!(rig.stopped_by().unwrap().contains("older copy"));

        let rig = rig.afresh();
        rig.restart_on(right);
        pause(5000).await;
        assert_eq!(rig.stopped_by(), None);
        assert_eq!(timeout(A_WHILE, session.read_block(BlockId(1))).await, Ok(Ok(page(1, 7))));
    });
}

#[test]
fn a_journal_that_is_rolled_back_with_the_control_files_to_before_the_blocks_is_refused() {
    let story = async || {
        let (rig, storage, session) = Rig::with_session().await;
        pause(500).await;
        let (disk, older) = (rig.machine.disk(), rig.machine.disk().image());
        session.append(Lsn(0), "a change".into()).await.unwrap();
        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        drop((session, storage));
        rig.machine.cut_power();
        let control = ["control", "saves"].map(|name| format!("/data/{name}"));
        let files = disk.files().into_iter().map(|(path, _)| path);
        let control =
            files.filter(|path| control.iter().any(|it| path.to_string_lossy().starts_with(it)));
        for file in control.chain(rig.files_in("journal")) {
            disk.roll_back(&file, 0..u64::MAX, &older);
        }
        rig.restart();
        pause(500).await;
        assert!(rig.stopped_by().is_some_and(|why| why.contains("older than the blocks")));
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("blocks-may-be-ahead-of-the-journal"), story()));
}

#[test]
fn nothing_is_copied_from_a_snapshot_from_before_a_rollback_while_it_asks_the_others() {
    let story = async || {
        let (set, _) = Set::start().await;
        let (tuesday, [a, b, c]) = (roll_back(&set, true, 0).await, &set.0);
        let storage = a.connect().await;
        let session = admit(&storage).await;
        // Its first survey then lasts a second, in which the first mirror dials it.
        c.machine.link_to(b.machine).cut_both_ways();
        c.restart_on(tuesday);
        pause(3000).await;
        baton_simhost::heal_network();
        pause(3000).await;
        assert_eq!(states(&storage).await, [InSync, InSync, Forked]);
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 2)));
    };
    assert!((0..8).all(|seed| passes(seed, None, story())));
    assert!((0..8).any(|seed| !passes(
        seed,
        Some("mirrors-copy-from-an-unjudged-folder"),
        story()
    )));
}

#[test]
fn a_client_that_is_given_a_forked_mirrors_address_too_is_served_by_the_others() {
    let story = async || {
        let (set, _) = Set::start().await;
        let tuesday = roll_back(&set, true, 0).await;
        set.0[2].restart_on(tuesday);
        pause(3000).await;
        let storage = Storage::connect(&set.0[0].mirrors.join(","), &secret()).await.unwrap();
        let read = async { admit(&storage).await.read_block(BlockId(1)).await };
        assert_eq!(timeout(A_WHILE, read).await, Ok(Ok(page(1, 2))));
    };
    assert!((0..8).all(|seed| passes(seed, None, story())));
    assert!((0..8).any(|seed| !passes(seed, Some("clients-believe-a-forked-mirror"), story())));
}

/// The snapshot stays out, and nothing of it is served even once another mirror is lost.
async fn stays_out(set: &Set, snapshot: DiskImage) {
    set.0[2].restart_on(snapshot);
    pause(5000).await;
    let storage = set.0[0].connect().await;
    assert_eq!(states(&storage).await, [InSync, InSync, Forked]);
    assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 2)));
}

#[test]
fn a_snapshot_from_before_a_rollback_stays_out_after_both_others_have_been_rebuilt() {
    let story = async |seed: u64| {
        let (set, _) = Set::start().await;
        let tuesday = roll_back(&set, seed % 2 == 1, seed / 2).await;
        for (rebuilt, other) in [(0, 1), (1, 2)] {
            set.0[rebuilt].restart_on(DiskImage::default());
            pause(100).await;
            in_sync(&set.0[other].connect().await).await;
        }
        stays_out(&set, tuesday).await;
    };
    assert!((0..4).all(|seed| passes(seed, None, story(seed))));
    assert!(!passes(0, Some("mirrors-forget-where-they-restarted"), story(0)));
}

#[test]
fn a_snapshot_from_a_moment_after_the_one_that_the_set_went_back_to_stays_out() {
    let story = async || {
        let (set, storage) = Set::start().await;
        let session = admit(&storage).await;
        pause(1000).await;
        let monday = set.0.each_ref().map(|rig| rig.machine.disk().image());
        session.append(Lsn(0), "a change".into()).await.unwrap();
        session.write_blocks(vec![page(1, 9)]).await.unwrap();
        pause(10).await;
        let tuesday = set.0[2].machine.disk().image();
        drop((session, storage));
        set.0.iter().for_each(|rig| rig.machine.cut_power());
        set.0.iter().zip(monday).for_each(|(rig, disk)| rig.restart_on(disk));
        store(&set, 2).await;
        stays_out(&set, tuesday).await;
    };
    assert!((0..4).all(|seed| passes(seed, None, story())));
    assert!((0..4).any(|seed| !passes(seed, Some("mirrors-forget-where-they-restarted"), story())));
}

#[test]
fn a_snapshot_of_the_sets_own_past_is_rebuilt_as_long_as_the_set_can_prove_that() {
    for (restarts, state) in [(30, InSync), (40, Forked)] {
        baton_simhost::run(1, async move {
            let (set, _) = Set::start().await;
            store(&set, 1).await;
            let monday = set.0[2].machine.disk().image();
            for _ in 0..restarts {
                set.0.iter().for_each(Rig::restart);
                store(&set, 2).await;
            }
            set.0[2].restart_on(monday);
            pause(5000).await;
            assert_eq!(states(&set.0[0].connect().await).await, [InSync, InSync, state]);
        });
    }
}

#[test]
fn a_snapshot_from_before_a_rollback_stays_out_after_its_mirror_was_abandoned() {
    let story = async || {
        let (set, _) = Set::start().await;
        let (tuesday, [a, b, c]) = (roll_back(&set, false, 0).await, &set.0);
        c.machine.kill();
        [a, b].into_iter().for_each(Rig::restart);
        pause(3000).await;
        a.connect().await.abandon(&c.address(), false).await.unwrap();
        pause(3000).await;
        stays_out(&set, tuesday).await;
    };
    assert!(passes(0, None, story()));
    assert!(!passes(0, Some("mirrors-forget-where-they-restarted"), story()));
}

#[test]
fn a_client_that_starts_beside_only_a_forked_mirror_is_served_once_the_others_are_back() {
    let story = async || {
        let (set, _) = Set::start().await;
        let (tuesday, [a, b, c]) = (roll_back(&set, true, 0).await, &set.0);
        c.restart_on(tuesday);
        pause(3000).await;
        [a, b].into_iter().for_each(|rig| rig.machine.pause());
        let storage = c.connect().await;
        [a, b].into_iter().for_each(|rig| rig.machine.resume());
        let read = async { admit(&storage).await.read_block(BlockId(1)).await };
        assert_eq!(timeout(A_WHILE, read).await, Ok(Ok(page(1, 2))));
        assert_eq!(states(&storage).await, [InSync, InSync, Forked]);
    };
    assert!((0..8).all(|seed| passes(seed, None, story())));
}

#[test]
fn the_right_folder_is_not_called_forked_beside_two_that_are_too_old_to_judge() {
    baton_simhost::run(1, async {
        let (set, _) = Set::start().await;
        store(&set, 1).await;
        let ([a, b, c], monday) = (&set.0, set.0.each_ref().map(|rig| rig.machine.disk().image()));
        for _ in 0..40 {
            set.0.iter().for_each(Rig::restart);
            store(&set, 2).await;
        }
        set.0.iter().for_each(|rig| rig.machine.cut_power());
        let right = [a, b].map(|rig| rig.machine.disk().image());
        [a, b].into_iter().zip(monday).for_each(|(rig, disk)| rig.restart_on(disk));
        c.restart();
        pause(5000).await;
        assert!(timeout(A_WHILE, async { a.connect().await.view().await }).await.is_err());

        [a, b].into_iter().zip(right).for_each(|(rig, disk)| rig.restart_on(disk));
        let storage = a.connect().await;
        assert!(timeout(A_WHILE, in_sync(&storage)).await.is_ok(), "{:?}", states(&storage).await);
        assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 2)));
    });
}

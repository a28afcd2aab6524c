//! A copy of all of a database's folders, which runs beside the original.

use baton_simhost::{DiskImage, Machine};

use super::stage::{Holder, Stage, within};
use super::tell;
use crate::rig::{Rig, Set, admit, in_sync, pause};

/// Starts the root of a copy from snapshots of one instant. Its block servers have yet to be started.
async fn copy_of(original: &Stage) -> (Vec<Rig>, Vec<Holder>) {
    let roots = match original.roots.len() {
        1 => vec![Rig::new("copy")],
        _ => Set::of(["x", "y", "z"].map(Rig::new)).0.into(),
    };
    let holders = Vec::from_iter(original.holders.iter().map(|_| Holder::new(&roots)));
    for (copy, holder) in holders.iter().zip(&original.holders) {
        copy.machine.disk().restore(holder.machine.disk().image());
    }
    for (copy, root) in roots.iter().zip(&original.roots) {
        copy.restart_on(root.machine.disk().image());
    }
    if roots.len() > 1 {
        in_sync(&roots[0].connect().await).await;
    }
    (roots, holders)
}

async fn serve(roots: Vec<Rig>, holders: Vec<Holder>) -> Stage {
    holders.iter().for_each(Holder::restart);
    let storage = roots[0].connect().await;
    Stage { session: admit(&storage).await, storage, roots, holders }
}

#[test]
fn a_copy_that_lacks_a_mirror_and_a_server_does_not_turn_to_the_originals() {
    tell(&["slices-show-runs-they-never-met"], async || {
        let original = Stage::mirrored(3, 3).await;
        original.write(1..2).await;
        pause(1000).await;
        let (roots, mut holders) = copy_of(&original).await;
        // Both databases then have a life of the same number.
        let _namesake = admit(&original.storage).await;
        roots[2].machine.kill();
        holders.pop();
        let written = || original.holders[2].figures().map(|it| (it.blocks_written, it.batches));
        let (before, copy) = (written(), serve(roots, holders).await);
        pause(1000).await;
        copy.write(2..4).await;
        pause(1000).await;
        assert_eq!(written(), before);
        original.assert_reads(1).await;
        copy.assert_reads(3).await;
    });
}

async fn start_original(mirrors: usize) -> Stage {
    let original =
        if mirrors == 1 { Stage::start(1, 1).await } else { Stage::mirrored(1, 1).await };
    original.write(1..2).await;
    pause(5000).await;
    original
}

/// Runs a copy for a while, and returns the folder of its block server.
async fn take_other_writes(roots: Vec<Rig>, holders: Vec<Holder>) -> DiskImage {
    let copy = serve(roots, holders).await;
    copy.raise_level().await;
    copy.write(2..4).await;
    pause(3000).await;
    copy.holders[0].stop();
    copy.holders[0].machine.disk().image()
}

/// The original, and the folder of its copy's block server, which has taken other writes.
async fn diverge(mirrors: usize) -> (Stage, DiskImage) {
    let original = start_original(mirrors).await;
    let (roots, holders) = copy_of(&original).await;
    (original, take_other_writes(roots, holders).await)
}

async fn assert_goes_on(original: &Stage) {
    assert!(within(10_000, original.write(8..9)).await.is_some());
    original.assert_reads(8).await;
    assert_eq!(baton_simhost::times_reached("storage-mirror-is-older"), 0);
}

#[test]
fn a_copys_server_that_is_given_the_originals_root_only_exits() {
    for mirrors in [1, 3] {
        tell(&["slices-accuse-any-root"], move || async move {
            let (original, folder) = diverge(mirrors).await;
            let stray = original.outsider();
            stray.restart_on(folder);
            stray.exits_with("a copy of the database").await;
            assert_goes_on(&original).await;
        });
    }
}

#[test]
fn a_server_that_is_given_a_copys_folder_only_exits() {
    for mirrors in [1, 3] {
        tell(&["slices-accuse-any-root"], move || async move {
            let (original, folder) = diverge(mirrors).await;
            let server = &original.holders[0];
            server.stop();
            let own = server.machine.disk().image();
            server.restart_on(folder);
            server.exits_with("a copy of the database").await;
            server.restart_on(own);
            assert_goes_on(&original).await;
        });
    }
}

/// The original's root has all of this folder's past on record, and lists the address at which it served.
#[test]
fn a_copys_server_that_has_served_at_the_originals_address_only_exits() {
    for mirrors in [1, 3] {
        tell(&["slices-accuse-a-root-elsewhere"], move || async move {
            let original = start_original(mirrors).await;
            let server = &original.holders[0];
            server.stop();
            let own = server.machine.disk().image();
            let (roots, mut holders) = copy_of(&original).await;
            holders[0].machine = server.machine;
            server.restart_on(take_other_writes(roots, holders).await);
            pause(3000).await;
            let refusal = server.stopped_by();
            server.restart_on(own);
            assert_goes_on(&original).await;
            assert!(refusal.unwrap().contains("a copy of the database"));
        });
    }
}

/// Below level 2 a folder doesn't say where it has served, so only the root's record gives it away.
#[test]
fn a_copys_folder_without_an_address_is_known_by_the_roots_record() {
    tell(&["slices-accuse-any-root"], async || {
        let original = Stage::start(1, 1).await;
        let (roots, holders) = copy_of(&original).await;
        let copy = serve(roots, holders).await;
        copy.write(1..2).await;
        original.write(2..5).await;
        let machines = [&original, &copy].map(|it| it.holders[0].machine);
        machines.into_iter().for_each(Machine::kill);
        let [own, other] = machines.map(|it| it.disk().image());
        original.holders[0].restart_on(other);
        original.holders[0].exits_with("a copy of the database").await;
        original.holders[0].restart_on(own);
        assert_goes_on(&original).await;
    });
}

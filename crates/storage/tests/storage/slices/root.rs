//! The rules that the root and the client uphold for block servers.

use std::sync::Arc;

use baton_model::Lsn;
use baton_simhost::{DiskImage, Machine};
use baton_storage::map::{ExtentSize, Map};
use baton_storage::{AbandonError, MirrorState, Storage};

use super::stage::{EXTENT, Holder, Stage, soon};
use super::tell;
use crate::rig::{Rig, admit, in_sync, pause, states};

#[test]
fn a_copy_that_missed_a_write_is_not_believed() {
    tell(&["teams-are-read-from-one-copy"], async || {
        let stage = Stage::start(3, 3).await;
        let laggard = &stage.holders[0];
        stage.write(1..2).await;
        laggard.stop();
        stage.write(2..3).await;
        stage.holders[1..]
            .iter()
            .for_each(|it| it.machine.link_to(laggard.machine).cut_both_ways());
        laggard.restart();
        pause(1000).await;
        stage.assert_reads(2).await;
    });
}

#[test]
fn the_records_outlive_the_disks_of_all_the_mirrors_that_made_them() {
    tell(&["mirrors-forget-check-ins"], async || {
        let stage = Stage::mirrored(1, 1).await;
        let server = &stage.holders[0];
        stage.write(1..2).await;
        let older = server.machine.disk().image();
        stage.write(2..3).await;
        server.stop();
        for mirror in &stage.roots {
            mirror.restart_on(DiskImage::default());
            in_sync(&stage.storage).await;
        }
        server.restart_on(older);
        server.exits_with("is an older copy").await;
    });
}

async fn is_refused(root: Rig, words: &str) {
    root.restart();
    soon(words, || root.stopped_by().is_some()).await;
    assert!(root.stopped_by().unwrap().contains(words), "{:?}", root.stopped_by());
}

#[test]
fn one_folder_of_the_root_does_not_go_on_alone() {
    tell(&[], async || {
        let mut alone = Stage::mirrored(1, 2).await.roots.remove(0);
        (alone.sole_survivor, alone.mirrors) = (true, Vec::new());
        is_refused(alone, "block servers may hold changes").await;
    });
}

/// Cuts all power, and starts the first two mirrors. They must not go on while the block servers are down.
pub async fn start_two_mirrors(
    stage: Stage,
    first_disk: Option<DiskImage>,
) -> (Storage, Vec<Rig>, Vec<Holder>) {
    let Stage { roots, holders, storage, session } = stage;
    // A member that had kept running would vouch for the two.
    drop((storage, session));
    roots
        .iter()
        .map(|it| it.machine)
        .chain(holders.iter().map(|it| it.machine))
        .for_each(Machine::cut_power);
    first_disk.into_iter().for_each(|image| roots[0].machine.disk().restore(image));
    roots[..2].iter().for_each(Rig::restart);
    while !states(&roots[1].connect().await).await.starts_with(&[MirrorState::Unproven; 2]) {
        pause(50).await;
    }
    let storage = roots[1].connect().await;
    assert!(matches!(storage.abandon(&roots[2].address(), false).await, Err(AbandonError::Unmet)));
    (storage, roots, holders)
}

#[test]
fn two_mirrors_go_on_at_the_word_of_all_block_servers_or_of_the_operator() {
    for trusts_folders in [false, true] {
        tell(&[], move || async move {
            let stage = Stage::mirrored(1, 2).await;
            stage.write(1..2).await;
            pause(1000).await;
            let (storage, roots, holders) = start_two_mirrors(stage, None).await;
            let (early, late) = holders.split_at(if trusts_folders { 0 } else { 2 });
            early.iter().for_each(Holder::restart);
            pause(2000).await;
            storage.abandon(&roots[2].address(), trusts_folders).await.unwrap();
            late.iter().for_each(Holder::restart);
            soon("the epoch's view", || storage.roster().view.members.is_empty()).await;
            let stage = Stage { session: admit(&storage).await, storage, roots, holders };
            stage.assert_reads(1).await;
            stage.write(2..3).await;
        });
    }
}

#[test]
fn two_mirrors_whose_logs_are_behind_a_block_server_do_not_go_on() {
    tell(&["epochs-ask-no-block-server"], async || {
        let stage = Stage::mirrored(1, 2).await;
        pause(1000).await;
        stage.roots[1].machine.kill();
        let older = stage.roots[0].machine.disk().image();
        stage.session.append(Lsn(0), vec![7; 100].into()).await.unwrap();
        stage.write(1..2).await;
        let (storage, roots, holders) = start_two_mirrors(stage, Some(older)).await;
        holders.iter().for_each(Holder::restart);
        pause(2000).await;
        let abandoned = storage.abandon(&roots[2].address(), false).await;
        assert!(matches!(abandoned, Err(AbandonError::TooFew(_))), "{abandoned:?}");
    });
}

#[test]
fn only_a_new_database_is_spread_as_its_options_say() {
    tell(&[], async || {
        let plain = Rig::start();
        plain.connect().await;
        let spread = Stage::start(1, 3).await.roots.remove(0);
        for (mut root, words) in [(plain, "without block servers"), (spread, "--copies 1")] {
            root.first_map = Some(Arc::new(Map::new(3, 3, ExtentSize(EXTENT))));
            is_refused(root, words).await;
        }
    });
}

//! The rules that the root and the client uphold for block servers.

use std::sync::Arc;

use baton_simhost::{DiskImage, Machine};
use baton_storage::map::{ExtentSize, Map};
use baton_storage::{AbandonError, MirrorState};

use super::stage::{EXTENT, Stage, soon};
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
fn a_root_whose_logs_may_be_short_goes_on_only_at_the_operators_word() {
    tell(&[], async || {
        let stage = Stage::mirrored(1, 2).await;
        let [a, b, c] = &stage.roots[..] else { unreachable!() };
        stage.write(1..2).await;
        stage.roots.iter().for_each(|root| root.machine.cut_power());
        let mut alone = a.afresh();
        (alone.sole_survivor, alone.mirrors) = (true, Vec::new());
        is_refused(alone, "block servers may hold changes").await;

        // A member that had kept running would vouch for the two.
        let (operator, absent) = (Machine::new("operator"), c.address());
        for root in [a, b] {
            Machine::current().link_to(root.machine).cut();
            root.restart();
        }
        operator.start(1, std::future::pending());
        let first = a.clone();
        let abandon = async move {
            let storage = first.connect().await;
            while !states(&storage).await.contains(&MirrorState::Unproven) {
                pause(50).await;
            }
            assert!(matches!(storage.abandon(&absent, false).await, Err(AbandonError::Hole)));
            storage.abandon(&absent, true).await.unwrap();
        };
        operator.call(abandon).await.unwrap();
        baton_simhost::heal_network();
        soon("the epoch's view", || stage.storage.roster().view.members.is_empty()).await;
        let stage = Stage { session: admit(&stage.storage).await, ..stage };
        stage.assert_reads(1).await;
        stage.write(2..3).await;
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

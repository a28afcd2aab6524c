//! Faults of storage's mirrors.

use baton_bench::Process::{Node, Storage};
use tokio::time::sleep;

use crate::scenarios::{GROUPS, confirmed_nothing, seconds};
use crate::stage::play_on;

#[test]
fn each_mirrors_disk_is_destroyed_in_turn_and_once_with_a_node() {
    play_on(3, 3, GROUPS, async |stage| {
        for (mirror, nodes) in [(0, &[][..]), (1, &[1]), (2, &[])] {
            stage.in_sync().await;
            let struck = stage.now();
            stage.kill(nodes.iter().copied().map(Node).chain([Storage(mirror)])).await;
            std::fs::remove_dir_all(stage.cluster.data_path(mirror)).unwrap();
            stage.others_carry_on(nodes, struck).await;
            stage.heal().await;
        }
        stage.in_sync().await;
        // Nothing is left in memory, and each disk is a copy of a copy.
        stage.kill(Vec::from_iter(stage.cluster.processes())).await;
    });
}

#[test]
fn a_frozen_mirror_stops_nothing_and_a_second_loss_stops_everything() {
    play_on(3, 3, GROUPS, async |stage| {
        stage.in_sync().await;
        stage.bunch_commits().await;
        let struck = stage.now();
        stage.cluster.freeze(Storage(0));
        stage.kill([Node(2)]).await;
        stage.others_carry_on(&[2], struck).await;
        stage.heal().await;

        stage.kill([Storage(1)]).await;
        let since = stage.now();
        sleep(seconds(1.5)).await;
        (0..3).for_each(|node| confirmed_nothing(stage, node, since));
        // It has missed a view, a life's whole log and many blocks, and is needed at once.
        stage.cluster.wake(Storage(0));
        stage.commits_on(0..3).await;
    });
}

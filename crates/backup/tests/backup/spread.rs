//! Backups of block servers under faults, and restores onto any number of them.

use std::cell::Cell;
use std::sync::Arc;

use baton_host::{now, sleep};
use baton_simhost::Machine;
use baton_simhost::random::{below, millis, pick};
use baton_storage::map::{ExtentSize, Map, ServerId};
use baton_storage::{Part, Seeding, Storage};
use baton_testbed::start_block_server;

use crate::stage::{FOLDER, Stage, machines};

/// The numbers of copies and of servers.
type Shape = Option<(usize, usize)>;

pub async fn strike(stage: &Stage, storage: &Storage) {
    if stage.block_servers.is_empty() {
        return stage.crash_a_node().await;
    }
    let (server, root) = (pick(&stage.block_servers), stage.mirrors[0]);
    match below(4) {
        0 => stage.crash_a_node().await,
        1 => {
            server.cut_power();
            sleep(millis(0..3000)).await;
            start_block_server(server, root);
        }
        2 => {
            pick(&stage.nodes.borrow()).machine.link_to(server).cut();
            sleep(millis(0..200)).await;
            baton_simhost::heal_network();
        }
        // Slices move while the backup stands still.
        _ => {
            let (storage, id) =
                (storage.clone(), ServerId(below(stage.block_servers.len()) as u16));
            start_block_server(Machine::new("newcomer"), root);
            stage.operator.call(async move { storage.drain(id).await }).await;
            stage.operator.pause();
            sleep(millis(0..1000)).await;
            stage.operator.resume();
        }
    }
}

async fn story(from: Shape, to: Shape) {
    let map = from.map(|(copies, servers)| Arc::new(Map::new(copies, servers, ExtentSize(4))));
    let stage = Stage::with_map(pick(&[1, 3]), map).await;
    let (storage, is_done, began) = (stage.connect().await, Cell::new(false), now());
    let backup = async {
        stage.back_up(&storage, |_, _| ()).await.unwrap().unwrap();
        is_done.set(true);
    };
    let faults = async {
        while !is_done.get() {
            strike(&stage, &storage).await;
        }
    };
    futures::join!(backup, faults);
    stage.books.close();

    let map =
        to.map(|(copies, servers)| Arc::new(Map::seeded(7 << 32, copies, servers, ExtentSize(8))));
    let root = machines("restored", pick(&[1, 3]));
    let restore = async |machine, part| {
        let seeding = Seeding { map: map.clone(), folders: [(part, FOLDER.into())].into() };
        stage.restore_to(machine, seeding).await.unwrap().unwrap()
    };
    restore(root[0], Part::Root).await;
    for server in map.iter().flat_map(|map| map.present()) {
        let machine = Machine::new("restored blocks");
        restore(machine, Part::BlockServer(server)).await;
        start_block_server(machine, root[0]);
    }
    stage.judge(&root, began).await;
}

#[test]
fn a_backup_of_any_number_of_block_servers_restores_onto_any_other() {
    let shapes = [None, Some((1, 2)), Some((3, 4))];
    for seed in crate::faults::seeds(18) {
        println!("seed {seed}");
        baton_simhost::run(seed, story(shapes[seed as usize % 3], shapes[seed as usize / 3 % 3]));
    }
}

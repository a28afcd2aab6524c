//! A root that is put back to just before a block server's last batch, so that its record still fits.

use baton_model::Lsn;
use baton_simhost::{DiskImage, Machine};

use super::disputes::{assert_admits, rebuild_two_mirrors, until_the_root_stops};
use super::rollbacks::{images, restart_root_on};
use super::root::start_two_mirrors;
use super::stage::{EXTENT, Holder, Stage, blocks, soon, within};
use super::tell;
use crate::rig::{Rig, admit, evict, page, pause, retire};

const BUG: [&str; 1] = ["slices-trust-a-lost-permit"];

async fn idle_stage() -> Stage {
    let stage = Stage::mirrored(1, 2).await;
    stage.write(1..2).await;
    pause(10_000).await;
    stage
}

/// Has one batch stored, and returns its server and the other.
async fn store_a_batch(stage: &Stage) -> (Holder, Holder) {
    let batches = |server: &Holder| server.figures().unwrap().batches;
    let before = batches(&stage.holders[0]);
    stage.session.write_blocks(vec![page(EXTENT, 2)]).await.unwrap();
    let witness = usize::from(batches(&stage.holders[0]) == before);
    (stage.holders[witness].clone(), stage.holders[1 - witness].clone())
}

/// The other server lets a node in, which retires the log that the witness's batch is ahead of.
async fn go_on_without_the_witness(is_replayed: bool) -> (Stage, Holder) {
    let mut stage = idle_stage().await;
    let (older, life) = (images(&stage), stage.session.life());
    stage.session.append(Lsn(0), "a commit".into()).await.unwrap();
    if is_replayed {
        stage.session = admit(&stage.storage).await;
        evict(&stage.storage, life).await;
    }
    let (witness, other) = store_a_batch(&stage).await;
    stage.holders.iter().for_each(Holder::stop);
    restart_root_on(&stage, older);
    other.restart();
    let (node, root) = (Machine::new("node"), stage.roots[0].clone());
    node.start(1, std::future::pending());
    let recover = async move {
        let storage = root.connect().await;
        let session = admit(&storage).await;
        evict(&storage, life).await;
        retire(&storage, life).await;
        session.append(Lsn(0), vec![7; 100].into()).await.unwrap();
    };
    within(10_000, node.call(recover)).await.flatten().expect("the root goes on");
    node.kill();
    (stage, witness)
}

#[test]
fn a_last_batch_that_is_ahead_of_a_retired_log_stops_the_root() {
    for is_replayed in [false, true] {
        tell(&BUG, move || async move {
            let (stage, witness) = go_on_without_the_witness(is_replayed).await;
            witness.restart();
            until_the_root_stops(&stage).await;
            witness.exits_with("older").await;
        });
    }
}

/// The older mirrors can't excuse witnesses of later incarnations, and would only wait for each other.
#[test]
fn it_does_so_if_the_mirrors_have_restarted_in_the_lost_run() {
    tell(&[], async || {
        let stage = idle_stage().await;
        let older = images(&stage);
        for _ in 0..3 {
            stage.roots.iter().for_each(Rig::restart);
            pause(2000).await;
        }
        stage.session.append(Lsn(0), "a commit".into()).await.unwrap();
        let (witness, _) = store_a_batch(&stage).await;
        stage.holders.iter().for_each(Holder::stop);
        restart_root_on(&stage, older);
        pause(2000).await;
        witness.restart();
        until_the_root_stops(&stage).await;
    });
}

#[test]
fn it_does_so_after_two_mirrors_have_been_rebuilt() {
    tell(&BUG, async || {
        let (stage, witness) = go_on_without_the_witness(false).await;
        rebuild_two_mirrors(&stage).await;
        witness.restart();
        until_the_root_stops(&stage).await;
    });
}

#[test]
fn a_batch_that_is_ahead_of_an_epoch_stops_the_mirrors_whose_folders_were_trusted() {
    tell(&BUG, async || {
        let stage = idle_stage().await;
        stage.roots[1].machine.kill();
        let (older, life) = (stage.roots[0].machine.disk().image(), stage.session.life());
        stage.session.append(Lsn(0), vec![7; 100].into()).await.unwrap();
        let (witness, other) = store_a_batch(&stage).await;
        let (storage, roots, _) = start_two_mirrors(stage, Some(older)).await;
        storage.abandon(&roots[2].address(), true).await.unwrap();
        other.restart();
        soon("the epoch's view", || storage.roster().view.members.is_empty()).await;
        retire(&storage, life).await;
        witness.restart();
        witness.exits_with("older").await;
        soon("the root stops", || roots[..2].iter().all(|it| it.stopped_by().is_some())).await;
    });
}

/// One mirror may be put back, or lose its disk, at any time.
#[test]
fn a_batch_that_only_missed_its_record_stops_nobody() {
    tell(&[], async || {
        let stage = idle_stage().await;
        let older = stage.roots[0].machine.disk().image();
        stage.session.append(Lsn(0), "a commit".into()).await.unwrap();
        pause(1000).await;
        let (server, session) = (&stage.holders[0], stage.session.clone());
        let before = server.figures().unwrap().batches;
        let pages = Vec::from_iter(blocks().map(|id| page(id, 2)));
        let writing = baton_host::spawn_task(async move { session.write_blocks(pages).await });
        while server.figures().unwrap().batches == before {
            baton_host::sleep(std::time::Duration::from_micros(20)).await;
        }
        stage.holders.iter().for_each(Holder::stop);
        drop(writing);
        stage
            .roots
            .iter()
            .for_each(|root| Machine::current().link_to(root.machine).cut_both_ways());
        stage.roots[1..].iter().for_each(Rig::restart);
        stage.roots[0].restart_on(older);
        pause(5000).await;
        stage.roots[1].restart_on(DiskImage::default());
        pause(10_000).await;

        stage.holders.iter().for_each(Holder::restart);
        assert_admits(&stage).await;
        soon("they serve", || stage.holders.iter().all(|it| it.figures().is_some())).await;
        assert!(stage.roots.iter().all(|root| root.stopped_by().is_none()));
    });
}

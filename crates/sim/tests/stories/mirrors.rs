//! Three mirrors that hold different things when one of them is lost.

use baton_model::BlockId;
use baton_sim::checks::LONGEST_STALL;
use baton_sim::history::{AttemptId, Outcome};
use baton_sim::sql::{self, Session, Statement};
use baton_sim::{Scenario, Stack, blocks};
use baton_simhost::{DiskImage, Link, Machine};

use crate::stage::*;

fn mirrored(seed: u64) -> Scenario {
    Scenario { storage_servers: 3, ..Scenario::story(Stack::Sql, 3, seed) }
}

/// Tells the story with the mirrors in each order.
fn tell_of_mirrors(story: impl AsyncFn(&Stage, [Machine; 3]) + Copy + 'static) {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (seed, order) in (0..).zip(orders) {
        tell_once(mirrored(seed), async move |stage| {
            stage.mirrors_whole().await;
            story(stage, order.map(|seat| stage.mirrors()[seat])).await;
        });
    }
}

fn wipe(mirror: Machine) {
    mirror.kill();
    mirror.disk().restore(DiskImage::default());
}

/// Says whether the write was acknowledged within a second. Its outcome can be looked up.
async fn try_write(session: &mut Session, filler: &str) -> (AttemptId, bool) {
    session.patience = std::time::Duration::from_secs(1);
    let id = session.begin_attempt();
    let statements = [Statement::write(id, 0, filler), Statement::sign_ledger(id, "")];
    let sent = async {
        session.ask_next_xid(id).await?;
        session.send(id, &statements, true).await
    };
    (id, sent.await.is_ok())
}

async fn look_up(stage: &Stage, id: AttemptId) -> Outcome {
    loop {
        if let Some(outcome) = sql::connect(stage, Some(1)).await.ask("baton_outcome", id).await {
            return outcome;
        }
    }
}

#[test]
fn each_disk_is_destroyed_in_turn_while_commits_go_on() {
    tell_of_mirrors(async |stage, mirrors| {
        for (node, mirror) in mirrors.into_iter().enumerate() {
            wipe(mirror);
            within(500, stage.write_through(node, 0..8)).await;
            stage.start_storage();
            within(500, stage.write_through(node, 0..8)).await;
            within(10_000, stage.mirrors_whole()).await;
        }
        cold_start(stage).await;
    });
}

#[test]
fn an_empty_mirror_and_one_that_missed_a_commit_are_no_majority() {
    tell_of_mirrors(async |stage, [wiped, witness, absent]| {
        absent.kill();
        stage.write_through(0, 0..8).await;
        stage.machines().into_iter().chain([witness]).for_each(Machine::cut_power);
        wipe(wiped);
        [wiped, absent].into_iter().for_each(|mirror| stage.start_mirror(mirror));
        (0..3).for_each(|node| stage.start_node(node));
        millis(3000).await;
        assert!((0..3).all(|node| stage.current(node).is_none()), "a node serves");
    });
}

#[test]
fn an_older_folder_and_a_mirror_that_missed_a_commit_learn_of_it_from_the_third() {
    tell_of_mirrors(async |stage, [older, _, absent]| {
        let folder = older.disk().image();
        absent.kill();
        stage.write_through(0, 0..8).await;
        stage.servers().into_iter().for_each(Machine::kill);
        older.disk().restore(folder);
    });
}

#[test]
fn a_commit_that_reached_one_mirror_keeps_its_outcome_whichever_mirrors_are_left() {
    for ends_without_it in [true, false] {
        tell_of_mirrors(async move |stage, [reached, missed, third]| {
            let (node, filler) = (stage.machine(0), "f".repeat(300));
            let mut session = sql::connect(stage, Some(0)).await;
            assert!(try_write(&mut session, "").await.1);
            let held = [missed, third].map(|mirror| node.link_to(mirror));
            held.iter().for_each(|link| link.hold_large_writes(filler.len()));
            let strike = async {
                millis(50).await;
                if ends_without_it {
                    reached.kill()
                } else {
                    third.kill()
                }
                node.cut_power();
                held.into_iter().for_each(Link::reset_connections);
            };
            let ((id, acknowledged), ()) = futures::join!(try_write(&mut session, &filler), strike);
            assert!(!acknowledged);
            let outcome = within(2000, look_up(stage, id)).await;
            assert!(outcome == Outcome::Aborted || !ends_without_it);

            stage.servers().into_iter().for_each(Machine::cut_power);
            stage.heal();
            let absent = if ends_without_it { missed } else { reached };
            absent.kill();
            let answer = async { futures::join!(stage.abandon(absent), look_up(stage, id)).1 };
            assert_eq!(within(5000, answer).await, outcome);
            wipe(absent);
        });
    }
}

#[test]
fn with_two_mirrors_down_nothing_is_served_until_either_is_back() {
    tell_of_mirrors(async |stage, [first, second, _]| {
        let mut session = sql::connect(stage, Some(0)).await;
        first.cut_power();
        assert!(try_write(&mut session, "").await.1);
        second.kill();
        assert!(!try_write(&mut session, "").await.1);
        stage.start_mirror(first);
        within(5000, stage.write_through(0, 0..8)).await;
    });
}

#[test]
fn a_frozen_mirror_and_a_dead_node_hold_nobody_up() {
    tell_of_mirrors(async |stage, [frozen, ..]| {
        stage.write_through(0, 0..8).await;
        frozen.pause();
        stage.machine(0).kill();
        within(500, stage.write_through(1, 0..8)).await;
    });
}

#[test]
fn running_nodes_follow_every_mirror_to_a_new_address() {
    tell_of_mirrors(async |stage, mirrors| {
        let mut session = sql::connect(stage, Some(0)).await;
        for (old, takes_its_disk) in mirrors.into_iter().zip([true, false, true]) {
            old.kill();
            let disk = if takes_its_disk { old.disk().image() } else { DiskImage::default() };
            stage.reseat(old).disk().restore(disk);
            stage.start_storage();
            within(10_000, stage.mirrors_whole()).await;
            assert!(try_write(&mut session, "").await.1);
        }
    });
}

#[test]
fn a_lone_server_grows_to_three_and_is_then_not_needed() {
    tell_once(Scenario { grows: true, ..mirrored(0) }, async |stage| {
        stage.write_through(0, 0..8).await;
        stage.add_mirrors();
        within(10_000, stage.mirrors_whole()).await;
        wipe(stage.storage);
        within(500, stage.write_through(1, 0..8)).await;
    });
}

#[test]
fn a_mirror_whose_blocks_have_all_rotted_is_mended_with_no_reader() {
    tell_of_mirrors(async |stage, [rotten, ..]| {
        stage.write_through(0, 0..64).await;
        cold_start(stage).await;
        stage.mirrors_whole().await;
        let blocks = rotten.disk().written_pieces("/data/blocks".as_ref(), 1024);
        blocks.iter().for_each(|(file, start)| rotten.disk().flip_bit(file, start + 100, 0));
        stage.may_be_rotten.set(true);
        within(20_000, stage.mirrors_whole()).await;
    });
}

#[test]
fn a_read_does_not_wait_for_a_slow_mirrors_queue_of_writes() {
    let scenario = Scenario { storage_servers: 3, ..Scenario::story(Stack::Blocks, 3, 0) };
    tell_once(scenario, async |stage| {
        let ids = || (1000..1400).map(BlockId);
        stage.mirrors_whole().await;
        stage.mirrors()[2].kill();
        stage.mirrors()[1].disk().set_write_rate("/data/blocks".as_ref(), Some(20 << 10));
        let write = blocks::on_node(stage, 0, async move |_, cache, _| {
            for id in ids() {
                cache.write(id).await?.put(0, &[1]);
            }
            cache.checkpoint().await
        });
        let die = async {
            millis(1000).await;
            stage.machine(0).kill();
        };
        futures::join!(write, die);
        for id in ids().rev() {
            let began = baton_host::now();
            blocks::on_node(stage, 1, async move |_, cache, _| cache.read(id).await.map(drop))
                .await;
            assert!(began.elapsed() < LONGEST_STALL, "a read waited behind other blocks' writes");
        }
        stage.mirrors()[1].disk().set_write_rate("/data/blocks".as_ref(), None);
    });
}

//! A root that is put back, while only one block server of three has seen what came after.

use baton_model::{Level, Lsn};
use baton_simhost::{DiskImage, Machine};

use super::rollbacks::{images, restart_root_on};
use super::stage::{Holder, Stage, blocks, member, soon, within};
use super::tell;
use crate::rig::{Rig, Set, install, page, pause};

/// Starts the root on its older folders, and returns its latest. All block servers are stopped.
async fn lose_a_run(mirrors: usize) -> (Stage, Vec<DiskImage>) {
    let stage = if mirrors == 1 { Stage::start(3, 3).await } else { Stage::mirrored(3, 3).await };
    install(&stage.storage, |view| view.level = Level::FOURTH).await;
    stage.write(1..2).await;
    pause(6000).await;
    stage.holders[..2].iter().for_each(Holder::stop);
    let older = images(&stage);
    stage.roots.iter().for_each(Rig::restart);
    stage.session.append(Lsn(0), "a commit".into()).await.unwrap();
    pause(6000).await;
    stage.holders[2].stop();
    let latest = images(&stage);
    restart_root_on(&stage, older);
    (stage, latest)
}

pub async fn until_the_root_stops(stage: &Stage) {
    let is_stopped = |root: &Rig| root.stopped_by().is_some_and(|it| it.contains("an older copy"));
    soon("the root stops", || stage.roots.iter().all(is_stopped)).await;
}

pub fn restart_root(stage: &mut Stage, accept_older: bool) {
    for root in &mut stage.roots {
        *root = root.afresh();
        root.accept_older = accept_older;
        root.restart();
        root.accept_older = false;
    }
}

pub async fn assert_admits(stage: &Stage) -> Machine {
    within(10_000, member(&stage.roots[0])).await.expect("a node is admitted").0
}

#[test]
fn a_witness_that_comes_first_stops_the_root_until_its_latest_folders_are_back() {
    for mirrors in [1, 3] {
        tell(&[], move || async move {
            let (mut stage, latest) = lose_a_run(mirrors).await;
            stage.holders[2].restart();
            until_the_root_stops(&stage).await;
            stage.holders[2].stop();
            stage.holders[..2].iter().for_each(Holder::restart);
            restart_root(&mut stage, false);
            until_the_root_stops(&stage).await;

            restart_root_on(&stage, latest);
            stage.holders[2].restart();
            assert_admits(&stage).await;
            soon("the witness serves", || stage.holders[2].figures().is_some()).await;
        });
    }
}

#[test]
fn one_that_comes_late_stops_it_until_the_operator_accepts_the_loss() {
    for mirrors in [1, 3] {
        tell(&[], move || async move {
            let (mut stage, _) = lose_a_run(mirrors).await;
            stage.holders[..2].iter().for_each(Holder::restart);
            assert_admits(&stage).await.kill();
            stage.holders[2].restart();
            until_the_root_stops(&stage).await;

            // The word is given once, and outlasts a restart.
            for accept_older in [true, false] {
                restart_root(&mut stage, accept_older);
                stage.holders[2].restart();
                stage.holders[2].exits_with("put back on purpose").await;
                assert_admits(&stage).await.kill();
                assert!(stage.roots.iter().all(|root| root.stopped_by().is_none()));
            }
            restart_root(&mut stage, true);
            let is_refused =
                || stage.roots[0].stopped_by().is_some_and(|it| it.contains("leave out"));
            soon("the option is refused", is_refused).await;
        });
    }
}

#[test]
fn a_root_that_is_put_back_and_moved_at_once_is_stopped_too() {
    for mirrors in [1, 3] {
        tell(&[], move || async move {
            let (mut stage, _) = lose_a_run(mirrors).await;
            stage.roots.iter().for_each(|root| root.machine.kill());
            let older = images(&stage);
            stage.roots = match mirrors {
                1 => vec![Rig::new("moved")],
                _ => Set::of(["x", "y", "z"].map(Rig::new)).0.into(),
            };
            stage.roots.iter().zip(older).for_each(|(root, image)| root.restart_on(image));
            for holder in &mut stage.holders {
                holder.root = Vec::from_iter(stage.roots.iter().map(Rig::address)).join(",");
            }
            stage.holders[..2].iter().for_each(Holder::restart);
            assert_admits(&stage).await.kill();
            stage.holders[2].restart();
            until_the_root_stops(&stage).await;
        });
    }
}

#[test]
fn a_witness_that_has_moved_in_the_lost_run_stops_the_root() {
    tell(&[], async || {
        let mut stage = Stage::start(3, 3).await;
        install(&stage.storage, |view| view.level = Level::THIRD).await;
        stage.write(1..2).await;
        pause(6000).await;
        stage.holders[..2].iter().for_each(Holder::stop);
        let older = images(&stage);
        stage.holders[2].stop();
        let moved = stage.outsider();
        moved.restart_on(
            std::mem::replace(&mut stage.holders[2], moved.clone()).machine.disk().image(),
        );
        stage.session.append(Lsn(0), "a commit".into()).await.unwrap();
        pause(12_000).await;
        moved.stop();
        restart_root_on(&stage, older);
        moved.restart();
        until_the_root_stops(&stage).await;
    });
}

/// Each half of the servers is enough for a root to admit nodes, and the two have none in common.
#[test]
fn servers_that_were_only_away_do_not_excuse_an_older_root() {
    for (copies, servers) in [(3, 6), (1, 2)] {
        tell(&[], move || async move {
            let stage = Stage::start(copies, servers).await;
            let (away, there) = stage.holders.split_at(servers / 2);
            stage.write(1..2).await;
            pause(6000).await;
            away.iter().for_each(Holder::stop);
            let older = images(&stage);
            stage.roots[0].restart();
            assert_admits(&stage).await.kill();
            stage.session.append(Lsn(0), "a commit".into()).await.unwrap();
            for id in blocks() {
                within(100, stage.session.write_blocks(vec![page(id, 2)])).await;
            }
            pause(12_000).await;
            there.iter().for_each(Holder::stop);
            restart_root_on(&stage, older);
            away.iter().for_each(Holder::restart);
            assert_admits(&stage).await.kill();
            there.iter().for_each(Holder::restart);
            until_the_root_stops(&stage).await;
        });
    }
}

pub async fn rebuild_two_mirrors(stage: &Stage) {
    for root in &stage.roots[1..] {
        root.restart_on(DiskImage::default());
        pause(10_000).await;
    }
}

#[test]
fn mirrors_that_are_rebuilt_do_not_excuse_it_either() {
    tell(&[], async || {
        let (stage, _) = lose_a_run(3).await;
        stage.holders[..2].iter().for_each(Holder::restart);
        assert_admits(&stage).await.kill();
        rebuild_two_mirrors(&stage).await;
        stage.holders[2].restart();
        until_the_root_stops(&stage).await;
    });
}

#[test]
fn mirrors_that_are_rebuilt_keep_to_the_acceptance() {
    tell(&["rebuilt-mirrors-forget-an-acceptance"], async || {
        let (mut stage, _) = lose_a_run(3).await;
        stage.holders[..2].iter().for_each(Holder::restart);
        assert_admits(&stage).await.kill();
        stage.holders[2].restart();
        until_the_root_stops(&stage).await;
        stage.holders[2].stop();
        restart_root(&mut stage, true);
        assert_admits(&stage).await.kill();

        for root in &stage.roots[1..] {
            root.restart_on(DiskImage::default());
            pause(10_000).await;
            root.restart();
            pause(3000).await;
        }
        stage.holders[2].restart();
        stage.holders[2].exits_with("older").await;
        pause(1000).await;
        assert!(stage.roots.iter().all(|root| root.stopped_by().is_none()), "a mirror has stopped");
        assert_admits(&stage).await.kill();
    });
}

/// Each restart raises the mirrors' incarnations, so the older ones excuse none of what the witness saw.
async fn lose_many_runs(leave: fn(Machine)) -> Stage {
    let stage = Stage::mirrored(3, 3).await;
    stage.write(1..2).await;
    pause(6000).await;
    stage.holders[..2].iter().for_each(Holder::stop);
    let older = images(&stage);
    for _ in 0..3 {
        stage.roots.iter().for_each(Rig::restart);
        pause(2000).await;
    }
    stage.holders[2].restart();
    stage.session.append(Lsn(0), "a commit".into()).await.unwrap();
    for id in blocks() {
        within(100, stage.session.write_blocks(vec![page(id, 2)])).await;
    }
    pause(6000).await;
    leave(stage.holders[2].machine);
    restart_root_on(&stage, older);
    pause(2000).await;
    stage
}

#[test]
fn a_witness_of_many_lost_runs_stops_all_three_mirrors() {
    tell(&[], async || {
        let stage = lose_many_runs(Machine::kill).await;
        stage.holders[2].restart();
        until_the_root_stops(&stage).await;
    });
}

#[test]
fn mirrors_that_a_running_witness_has_had_doubted_go_on_at_the_operators_word() {
    tell(&[], async || {
        let mut stage = lose_many_runs(Machine::pause).await;
        stage.holders[2].machine.resume();
        pause(5000).await;
        stage.holders[2].stop();
        restart_root(&mut stage, true);
        pause(1000).await;
        stage.roots.iter().filter(|it| it.stopped_by().is_some()).for_each(Rig::restart);
        stage.holders[..2].iter().for_each(Holder::restart);
        assert_admits(&stage).await;
    });
}

#[baton_bugs::open_bug("idle-servers-stop-the-right-root", "the right root has stopped")]
#[test]
fn servers_that_ran_idle_beside_the_older_root_serve_the_latest_one() {
    baton_simhost::run(1, async {
        let (stage, latest) = lose_a_run(1).await;
        stage.holders[..2].iter().for_each(Holder::restart);
        pause(10_000).await;
        stage.holders[2].restart();
        until_the_root_stops(&stage).await;
        stage.holders.iter().for_each(Holder::stop);

        restart_root_on(&stage, latest);
        stage.holders.iter().for_each(Holder::restart);
        pause(5000).await;
        assert_eq!(stage.roots[0].stopped_by(), None, "the right root has stopped");
        assert_admits(&stage).await;
    });
}

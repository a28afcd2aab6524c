//! A root whose folders are all put back to older ones, while the block servers keep theirs.

use std::path::Path;

use baton_model::{Level, Lsn};
use baton_simhost::{DiskImage, Machine};

use super::disputes::{restart_root, until_the_root_stops};
use super::stage::{EXTENT, Holder, Stage, member, read, soon, within};
use super::tell;
use crate::rig::{FOLDER, Rig, admit, install, pause};

const BUGS: [&str; 2] = ["slices-trust-an-older-root", "root-admits-nodes-untrusted"];

pub fn images(stage: &Stage) -> Vec<DiskImage> {
    Vec::from_iter(stage.roots.iter().map(|root| root.machine.disk().image()))
}

/// The member is cut off first, so that only the block servers are left to know better.
pub fn restart_root_on(stage: &Stage, images: Vec<DiskImage>) {
    for (root, image) in stage.roots.iter().zip(images) {
        Machine::current().link_to(root.machine).cut_both_ways();
        root.restart_on(image);
    }
}

/// A node tries to join all the while. Three seconds on, `let_in` has the block servers meet the root.
async fn assert_nobody_is_admitted(stage: &Stage, let_in: impl Fn(&Holder)) {
    let (node, root) = (Machine::new("node"), stage.roots[0].clone());
    node.start(1, std::future::pending());
    let joins = async move { drop(admit(&root.connect().await).await) };
    let mut joined = std::pin::pin!(node.call(joins));
    assert!(within(3000, &mut joined).await.is_none());
    stage.holders.iter().for_each(let_in);
    assert!(within(8000, &mut joined).await.is_none());
    // The first to find out stops the root, for which any other then waits.
    until_the_root_stops(stage).await;
    let exits = Vec::from_iter(stage.holders.iter().filter_map(Holder::stopped_by));
    assert!(
        !exits.is_empty() && exits.iter().all(|it| it.contains("the root's folders are older"))
    );
    for server in stage.holders.iter().filter(|it| it.stopped_by().is_none()) {
        assert!(server.figures().is_none(), "it has served");
    }
    node.kill();
}

#[test]
fn three_mirrors_that_were_all_rolled_back_serve_nothing() {
    tell(&BUGS, async || {
        let stage = Stage::mirrored(1, 1).await;
        let older = images(&stage);
        stage.write(1..3).await;
        stage.holders[0].machine.cut_power();
        let latest = images(&stage);
        restart_root_on(&stage, older);
        assert_nobody_is_admitted(&stage, Holder::restart).await;

        restart_root_on(&stage, latest);
        stage.holders[0].restart();
        let (machine, session) = member(&stage.roots[0]).await;
        let found = machine.call(async move { within(20_000, read(&session, EXTENT)).await }).await;
        assert_eq!(found, Some(Some(Ok(2))));
    });
}

#[test]
fn a_lone_root_that_was_rolled_back_at_its_address_is_stopped() {
    tell(&[], async || {
        let stage = Stage::start(1, 1).await;
        stage.raise_level().await;
        pause(6000).await;
        let older = images(&stage);
        stage.session.append(Lsn(0), "a change".into()).await.unwrap();
        stage.holders[0].restart();
        stage.write(1..3).await;
        stage.holders[0].stop();
        restart_root_on(&stage, older);
        stage.holders[0].restart();
        let is_stopped = || stage.roots[0].stopped_by().is_some_and(|it| it.contains("older"));
        soon("the root finds itself older", is_stopped).await;
    });
}

#[test]
fn a_server_that_kept_running_finds_out_too() {
    tell(&BUGS, async || {
        let stage = Stage::mirrored(1, 1).await;
        let older = images(&stage);
        stage.write(1..2).await;
        stage.holders[0].machine.pause();
        restart_root_on(&stage, older);
        assert_nobody_is_admitted(&stage, |server| server.machine.resume()).await;
    });
}

#[test]
fn servers_that_got_no_write_miss_one_lost_append() {
    tell(&["slices-forget-the-last-record"], async || {
        let stage = Stage::mirrored(1, 2).await;
        pause(10_000).await;
        let older = images(&stage);
        stage.session.append(Lsn(0), "a change".into()).await.unwrap();
        pause(5000).await;
        stage.holders.iter().for_each(|server| server.machine.cut_power());
        restart_root_on(&stage, older);
        assert_nobody_is_admitted(&stage, Holder::restart).await;
    });
}

#[test]
fn a_root_that_has_only_restarted_needs_half_of_the_servers() {
    tell(&[], async || {
        let stage = Stage::mirrored(1, 2).await;
        stage.write(1..2).await;
        stage.holders[0].stop();
        restart_root_on(&stage, images(&stage));
        assert!(within(5000, member(&stage.roots[0])).await.is_some());
    });
}

#[test]
fn a_lone_root_whose_check_ins_are_damaged_is_not_taken_for_older() {
    for names in [&["check-ins.0"][..], &["check-ins.1"], &["check-ins.0", "check-ins.1"]] {
        tell(&[], move || async move {
            let stage = Stage::start(1, 1).await;
            let (root, server) = (&stage.roots[0], &stage.holders[0]);
            stage.write(1..3).await;
            let older = server.machine.disk().image();
            stage.write(3..4).await;
            root.machine.kill();
            for name in names {
                root.machine.disk().flip_bit(&Path::new(FOLDER).join(name), 60, 3);
            }
            root.restart();
            assert!(within(10_000, stage.write(4..5)).await.is_some(), "{:?}", server.stopped_by());
            stage.assert_reads(4).await;
            server.restart_on(older);
            server.exits_with("is an older copy").await;
        });
    }
}

/// What the database has been through since its snapshot, beside some writes.
#[derive(Clone, Copy, PartialEq)]
enum Since {
    Nothing,
    RootsRestart,
    /// That, and the admission of a node.
    ColdStart,
}

/// Puts all folders back, but for the last server's, and lets the database go on.
async fn go_on_without_the_last(
    (mirrors, level): (usize, Level),
    since: Since,
    leave: fn(Machine),
) -> Stage {
    let mut stage =
        if mirrors == 1 { Stage::start(3, 3).await } else { Stage::mirrored(3, 3).await };
    install(&stage.storage, |view| view.level = level).await;
    stage.write(1..2).await;
    pause(6000).await;
    let snapshots = Vec::from_iter(stage.holders.iter().map(|it| it.machine.disk().image()));
    let older = images(&stage);
    if since != Since::Nothing {
        stage.roots.iter().for_each(Rig::restart);
    }
    if since == Since::ColdStart {
        pause(2000).await;
        stage.session = admit(&stage.storage).await;
    }
    stage.session.append(Lsn(0), "a change".into()).await.unwrap();
    stage.write(2..9).await;
    pause(6000).await;
    let Stage { roots, holders, storage, session } = stage;
    drop((storage, session));
    leave(holders[2].machine);
    holders[..2].iter().for_each(Holder::stop);
    roots.iter().for_each(|root| root.machine.kill());
    pause(1000).await;
    roots.iter().zip(older).for_each(|(root, image)| root.restart_on(image));
    holders[..2].iter().zip(snapshots).for_each(|(server, image)| server.restart_on(image));
    let storage = roots[0].connect().await;
    let stage = Stage { session: admit(&storage).await, storage, roots, holders };
    stage.write(2..4).await;
    stage
}

/// How the last server leaves, and how it comes back.
type Absence = (fn(Machine), fn(&Stage));

const ABSENCES: [Absence; 3] = [
    (Machine::kill, |stage| stage.holders[2].restart()),
    (Machine::pause, |stage| stage.holders[2].machine.resume()),
    (Machine::kill, |stage| {
        stage.holders.iter().for_each(Holder::stop);
        stage.roots.iter().for_each(Rig::restart);
        stage.holders[2].restart();
    }),
];

#[test]
fn a_server_that_missed_a_wanted_rollback_only_exits() {
    for shape @ (mirrors, _) in
        [Level::THIRD, Level::FOURTH].into_iter().flat_map(|it| [(1, it), (3, it)])
    {
        for &(leave, come_back) in &ABSENCES[..2] {
            // Three mirrors that have all restarted may take each other's word in any case.
            let bugs = ["root-believes-a-server-that-it-left-behind"];
            tell(&bugs[..usize::from(mirrors == 1)], move || async move {
                let stage = go_on_without_the_last(shape, Since::ColdStart, leave).await;
                come_back(&stage);
                stage.holders[2].exits_with("put back on purpose").await;
                stage.holders[..2].iter().for_each(Holder::restart);
                stage.assert_reads(3).await;
                stage.holders[2].restart_on(DiskImage::default());
                stage.settle().await;
                stage.write(4..5).await;
                assert_eq!(baton_simhost::times_reached("storage-mirror-is-older"), 0);
            });
        }
    }
}

/// The two servers that were put back are just like two that had heard nothing of the later commits.
#[test]
fn a_server_stops_a_root_whose_rollback_may_have_been_an_accident_until_the_operator_lifts_that() {
    let unproven =
        [Since::Nothing, Since::RootsRestart].map(|since| ABSENCES.map(|it| (since, it)));
    // A root that has restarted again no longer knows which lives it had when it was put back.
    for (since, (leave, come_back)) in
        [&unproven.concat()[..], &[(Since::ColdStart, ABSENCES[2])]].concat()
    {
        for mirrors in [1, 3] {
            tell(&[], move || async move {
                let mut stage =
                    go_on_without_the_last((mirrors, Level::FOURTH), since, leave).await;
                come_back(&stage);
                until_the_root_stops(&stage).await;
                restart_root(&mut stage, true);
                stage.holders.iter().for_each(Holder::restart);
                stage.holders[2].exits_with("put back on purpose").await;
                let storage = stage.roots[0].connect().await;
                let last_life = stage.session.life();
                let stage = Stage { session: admit(&storage).await, storage, ..stage };
                assert!(stage.session.life().has_skipped_since(last_life));
                stage.assert_reads(3).await;
                stage.holders[2].restart_on(DiskImage::default());
                stage.settle().await;
                stage.write(4..5).await;
            });
        }
    }
}

//! Backups of a set whose mirrors come and go.

use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_simhost::{Delay, Machine};

use crate::faults::until_in_sync;
use crate::stage::{Stage, machines, start_mirror};
use crate::writers::{Writer, assert_says, judge_last, quiet_stage};

const SECOND: Duration = Duration::from_secs(1);

async fn add(stage: &Stage) -> Result<(), baton_backup::Error> {
    Writer::of(stage.mirrors[0], stage).await.add().await.unwrap().map(drop)
}

async fn settle(stage: &Stage) {
    sleep(5 * SECOND).await;
    until_in_sync(stage, &stage.connect().await).await;
}

/// The outcome of an incremental backup after so many disks have been replaced.
fn after_new_disks(is_rolled_back: bool, disks: usize) -> Result<(), baton_backup::Error> {
    baton_simhost::run(1, async move {
        let stage = Stage::start(3).await;
        stage.books.close();
        settle(&stage).await;
        let snapshots = Vec::from_iter(stage.mirrors.iter().map(|it| it.disk().image()));
        stage.raise_once().await;
        add(&stage).await.unwrap();
        // With no folder left that can tell, only a node that has lived through it all can.
        if is_rolled_back || disks < 3 {
            stage.nodes.take().iter().for_each(|node| node.machine.kill());
        }
        if is_rolled_back {
            for (&mirror, snapshot) in stage.mirrors.iter().zip(snapshots) {
                mirror.kill();
                mirror.disk().restore(snapshot);
                start_mirror(mirror, &stage.mirrors);
            }
        }
        for &mirror in &stage.mirrors[3 - disks..] {
            settle(&stage).await;
            mirror.kill();
            mirror.disk().restore(Machine::new("empty").disk().image());
            start_mirror(mirror, &stage.mirrors);
        }
        settle(&stage).await;
        add(&stage).await
    })
}

#[test]
fn new_disks_do_not_let_a_rolled_back_set_into_its_archive() {
    for disks in 1..=3 {
        assert_says(after_new_disks(true, disks).unwrap_err(), "another copy");
        after_new_disks(false, disks).unwrap();
    }
}

#[test]
fn a_backup_ends_though_its_server_grows_to_three_meanwhile() {
    for seed in 0..8 {
        baton_simhost::run(seed, async move {
            let stage = quiet_stage().await;
            let (first, began) = (stage.mirrors[0], now());
            let writer = Writer::of(first, &stage).await;
            first.link_to(writer.machine).set_delay(Delay::micros(200_000, 200_000));
            let added = writer.add();
            sleep(SECOND + seed as u32 * SECOND / 4).await;
            let set = [vec![first], machines("newcomer", 2)].concat();
            first.kill();
            set.iter().for_each(|&mirror| start_mirror(mirror, &set));
            timeout(120 * SECOND, added).await.expect("it ends").unwrap().unwrap();
            judge_last(&stage, began).await;
        });
    }
}

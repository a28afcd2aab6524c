//! Mirrors restart while another is being filled. No disk is rolled back, so none may be `forked`.

use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{DiskImage, Machine, heal_network};
use baton_storage::MirrorState;
use futures::future::join_all;

use super::storage::crash_mirror;
use super::{Injector, crash, some_of};
use crate::checks::Checker;

/// How long the mirrors get to be in sync, once all of them run undisturbed.
const PATIENCE: Duration = Duration::from_secs(30);

impl Injector {
    pub async fn restarts_in_a_growth(&self) {
        self.grow().await;
        self.restart_around(pick(&self.cluster.mirrors()[1..])).await;
    }

    pub async fn restarts_in_a_rebuild(&self) {
        let filling = self.lose_a_disk().await;
        self.cluster.start_storage();
        self.restart_around(filling).await;
    }

    /// The other two have given the lost mirror up, and so restart without it until it has its seat.
    pub async fn restarts_after_an_abandon(&self) {
        let (cluster, filling) = (&self.cluster, self.lose_a_disk().await);
        cluster.servers().into_iter().for_each(crash);
        let others = cluster.storage_machines().into_iter().filter(|&other| other != filling);
        others.for_each(|server| cluster.start_mirror(server));
        self.restart_nodes().await;
        if !cluster.abandon(filling).await {
            cluster.report(Checker::Progress.violation("two sound mirrors cannot go on"));
        }
        cluster.start_storage();
        self.restart_around(filling).await;
    }

    async fn lose_a_disk(&self) -> Machine {
        self.cluster.mirrors_whole().await;
        self.cluster.pace.rush(self.rush).await;
        let mirror = self.any_mirror();
        mirror.kill();
        mirror.disk().restore(DiskImage::default());
        mirror
    }

    fn mirrors_but(&self, mirror: Machine) -> Vec<Machine> {
        self.cluster.mirrors().into_iter().filter(|&other| other != mirror).collect()
    }

    async fn restart_around(&self, filling: Machine) {
        let cluster = &self.cluster;
        for _ in 0..=below(3) {
            sleep(pick(&[millis(0..5), millis(0..50), millis(0..1500)])).await;
            self.hinder(filling);
            self.run_a_while().await;
            let mut victims = self.mirrors_but(filling);
            if one_in(3) {
                // A node's last appends then reach only the mirror that is being filled.
                let node = self.any_node();
                victims.iter().for_each(|&mirror| node.link_to(mirror).cut());
                cluster.pace.rush(self.rush / 4).await;
            }
            victims.extend(one_in(2).then_some(filling));
            let nodes = if one_in(2) { cluster.machines() } else { self.some_machines() };
            nodes.into_iter().for_each(crash);
            if one_in(2) {
                victims.into_iter().for_each(crash);
            } else {
                join_all(victims.into_iter().map(crash_mirror)).await;
            }
            if one_in(2) {
                heal_network();
            }
            for mirror in some_of(cluster.mirrors(), 3) {
                cluster.start_mirror(mirror);
                sleep(pick(&[Duration::ZERO, Duration::ZERO, self.a_while()])).await;
            }
            self.restart_nodes().await;
            self.run_a_while().await;
            cluster.heal();
        }
        self.expect_no_fork().await;
        // A folder's history is judged again at its next start.
        crash(filling);
        cluster.start_storage();
        self.expect_no_fork().await;
    }

    /// Keeps a mirror from being filled at once, or from hearing of the others' restart.
    fn hinder(&self, filling: Machine) {
        let links = self.mirrors_but(filling).into_iter().map(|other| other.link_to(filling));
        match below(5) {
            0 => filling.pause(),
            1 => links.for_each(|link| link.cut_both_ways()),
            2 => {}
            // Reports get through, and blocks do not.
            _ => {
                links.for_each(|link| link.hold_large_writes(self.cluster.scenario.block_size * 2))
            }
        }
    }

    fn some_machines(&self) -> Vec<Machine> {
        some_of(self.cluster.machines(), below(2))
    }

    async fn run_a_while(&self) {
        self.cluster.pace.rush(self.rush / 4).await;
        sleep(pick(&[millis(0..20), millis(0..500), millis(1000..2500)])).await;
        self.cluster.pace.rush(self.rush / 4).await;
    }

    async fn expect_no_fork(&self) {
        let (cluster, began) = (&self.cluster, now());
        loop {
            let mirrors = cluster.observer().mirrors().await;
            let states = Vec::from_iter(mirrors.into_iter().map(|mirror| mirror.state));
            if states == [MirrorState::InSync; 3] {
                return;
            } else if states.contains(&MirrorState::Forked) || began.elapsed() > PATIENCE {
                let detail = format!("no disk was rolled back, and the mirrors are {states:?}");
                return cluster.report(Checker::Progress.violation(detail));
            }
            sleep(millis(40..60)).await;
        }
    }
}

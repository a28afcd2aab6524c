//! Faults that stop a storage server, and leave it what it had synced.

use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::Machine;
use baton_simhost::random::{below, millis, one_in, pick};

use super::{Injector, crash, some_of};

/// A backup is given up after this long, since other faults may be holding it up.
const BACKUP_TIME: Duration = Duration::from_secs(3);

/// Mostly by a power cut between two operations on the disk.
pub(super) async fn crash_mirror(mirror: Machine) {
    if one_in(3) {
        return crash(mirror);
    }
    tracing::info!(machine = mirror.name(), "is about to lose power");
    mirror.disk().cut_power_after(below(24) as u32);
    sleep(millis(10..50)).await;
    mirror.cut_power();
}

impl Injector {
    pub(super) async fn last_and_restart_storage(&self) {
        self.last().await;
        self.cluster.start_storage();
    }

    pub async fn crash_storage(&self) {
        crash_mirror(self.any_storage()).await;
        self.last_and_restart_storage().await;
    }

    pub async fn crash_mirror_and_node(&self) {
        crash(self.any_node());
        sleep(pick(&[millis(0..0), millis(0..5)])).await;
        self.crash_storage().await;
        self.restart_nodes().await;
    }

    /// Two or three go down, and come back in another order. So a majority may form without the
    /// mirror that was the last to stop.
    pub async fn crash_several_mirrors(&self) {
        for mirror in some_of(self.cluster.mirrors(), 2 + below(2)) {
            crash_mirror(mirror).await;
            self.last().await;
        }
        for mirror in some_of(self.cluster.mirrors(), 3) {
            self.cluster.start_mirror(mirror);
            self.last().await;
        }
    }

    /// Snapshots of the folders, or a restored backup, run for a while with a node of their own.
    pub async fn start_copy(&self) {
        let cluster = &self.cluster;
        let copy = match one_in(3) {
            true => timeout(BACKUP_TIME, cluster.start_restored_backup()).await.ok().flatten(),
            false => Some(cluster.start_snapshot()),
        };
        let Some(copy) = copy else { return self.count("start_copy", -1) };
        let node = below(cluster.scenario.nodes);
        if one_in(2) {
            copy.take_over_machine(node);
        } else {
            copy.start_node(node);
        }
        sleep(cluster.scenario.silence * 2).await;
        self.last().await;
        cluster.stop_copies();
        self.restart_nodes().await;
    }

    pub async fn pause_storage(&self) {
        self.pause(self.any_storage()).await;
    }

    pub async fn fail_syncs(&self) {
        self.cluster.fail_syncs(self.any_storage());
        self.last_and_mend().await;
    }

    pub async fn fill_disk(&self) {
        self.some_storage().into_iter().for_each(|mirror| self.cluster.fill_disk(mirror));
        self.last_and_mend().await;
    }

    async fn last_and_mend(&self) {
        self.last().await;
        self.cluster.mend_disks();
        self.cluster.start_storage();
    }
}

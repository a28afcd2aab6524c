//! Disks that stay full, hung or unreadable for many seconds, while a node dies and a mirror restarts.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{Delay, Machine};

use super::{Injector, crash};
use crate::checks::{Checker, LONGEST_STALL};

/// How long one operation on a hung disk takes. That outlasts all that happens meanwhile.
const HANG: Duration = Duration::from_secs(20);
/// Longer than the 10 s after which a damaged block is given up, which an unreadable one must not be.
const LONGEST_SPELL: u64 = 12_000;

impl Injector {
    pub async fn long_full_disk(&self) {
        self.bad_spell(true, |mirror| self.cluster.fill_disk(mirror)).await;
    }

    pub async fn hung_disk(&self) {
        let micros = HANG.as_micros() as u64;
        let hang = |mirror: Machine| mirror.disk().set_delay(Some(Delay::micros(micros, micros)));
        let hung = self.bad_spell(true, hang).await;
        // What the disk had begun still takes its time, and a thread may have begun many syncs at once.
        sleep(HANG).await;
        hung.into_iter().for_each(Machine::kill);
        self.cluster.start_storage();
    }

    /// A server that can't read its journal refuses to start, so this one stays up.
    pub async fn failing_reads(&self) {
        let is_first = Cell::new(true);
        let spoil = |mirror: Machine| {
            self.cluster.may_be_rotten.set(true);
            self.cluster.majority_was_unreadable.set(!is_first.take());
            let (disk, one_of) = (mirror.disk(), pick(&[1, 4, 32]));
            for folder in ["/data/blocks", "/data/journal"] {
                let pieces = disk.written_pieces(folder.as_ref(), 4096).into_iter();
                for (file, offset) in pieces.filter(|_| one_in(one_of)) {
                    disk.spoil_sector(&file, offset);
                }
            }
        };
        self.bad_spell(false, spoil).await;
    }

    /// One bad disk among three must cost no more than a dead mirror. Returns whose were bad.
    async fn bad_spell(&self, may_restart: bool, harm: impl Fn(Machine)) -> Vec<Machine> {
        let cluster = &self.cluster;
        cluster.whole().await;
        cluster.mirrors_whole().await;
        cluster.pace.rush(self.rush).await;
        let bad = if one_in(4) { self.some_storage() } else { vec![self.any_storage()] };
        bad.iter().for_each(|&mirror| harm(mirror));
        let has_majority = cluster.redundant_machines().contains(&bad[0]) && bad.len() == 1;
        let go_on = async |after: &str| {
            cluster.pace.hurry(self.rush);
            let write = cluster.write_through(0, 0..1);
            if !has_majority {
                sleep(millis(0..LONGEST_SPELL / 2)).await;
            } else if timeout(2 * LONGEST_STALL, write).await.is_err() {
                let what = format!("one bad disk has stopped commits, {after}");
                cluster.report(Checker::Availability.violation(what));
            }
        };
        go_on("by itself").await;
        if one_in(2) && (may_restart || has_majority) {
            let mut mirrors = cluster.storage_machines();
            mirrors.retain(|mirror| may_restart || !bad.contains(mirror));
            crash(pick(&mirrors));
            cluster.start_storage();
            match may_restart {
                true => go_on("after a mirror's restart").await,
                // It must copy from the bad disk, which the others can't do for it.
                false => sleep(millis(0..1000)).await,
            }
        }
        let node = 1 + below(cluster.scenario.nodes - 1);
        crash(cluster.machine(node));
        sleep(self.a_while()).await;
        cluster.start_node(node);
        go_on("after a node's death").await;
        sleep(millis(0..LONGEST_SPELL / 2)).await;
        for disk in bad.iter().map(|mirror| mirror.disk()) {
            disk.set_delay(None);
            disk.mend_sectors();
        }
        cluster.heal();
        bad
    }
}

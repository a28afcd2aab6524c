//! Faults that destroy what a storage server had synced, and changes to the set of mirrors.
//!
//! Three mirrors survive the loss of one disk. So each of these waits until all three are whole.

use std::pin::pin;
use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::random::{below, millis, one_in, pick, within};
use baton_simhost::{DiskImage, Machine, times_reached};
use futures::future::select;

use super::{Injector, OF_NODES, crash, draw};
use crate::cluster::POLL;
use crate::mirrors::address_of;

/// How long a fault waits for the mirrors to be whole, while other faults may be keeping them apart.
const PATIENCE: Duration = Duration::from_secs(3);

fn replace_disk(machine: Machine, image: DiskImage) {
    tracing::info!(machine = machine.name(), "gets another disk");
    machine.kill();
    machine.disk().restore(image);
}

impl Injector {
    /// A lone server comes back with an empty folder, and later with the right one. No node may
    /// restart meanwhile, since it could not tell the folders apart.
    pub async fn empty_folder(&self) {
        let server = self.cluster.storage;
        server.kill();
        for folder in [DiskImage::default(), server.disk().image()] {
            replace_disk(server, folder);
            self.cluster.start_storage();
            self.last().await;
        }
    }

    /// Calls `harm` with a mirror, once the set can spare its disk. Otherwise `fault` does not count.
    async fn harm_a_disk(&self, fault: &'static str, harm: impl AsyncFnOnce(Machine)) {
        // A lone root may begin to grow meanwhile, and has no disk to spare until it has.
        let spare = self.cluster.redundant_machines();
        self.once_whole(fault, async || harm(pick(&spare)).await).await;
    }

    pub(super) async fn once_whole(&self, fault: &'static str, change: impl AsyncFnOnce()) {
        if self.disk_at_risk.replace(true) {
            return self.count(fault, -1);
        }
        if timeout(PATIENCE, self.cluster.mirrors_whole()).await.is_ok() {
            self.cluster.pace.rush(self.rush / 2).await;
            change().await;
        } else {
            self.count(fault, -1);
        }
        self.disk_at_risk.set(false);
        self.last().await;
        self.cluster.start_storage();
    }

    pub async fn wipe_mirror(&self) {
        self.harm_a_disk("wipe_mirror", async |mirror| replace_disk(mirror, DiskImage::default()))
            .await;
    }

    /// A mirror comes back at another address, with its disk or with an empty one.
    pub async fn move_mirror(&self) {
        self.harm_a_disk("move_mirror", async |old| self.move_away(old)).await;
    }

    fn move_away(&self, old: Machine) {
        old.kill();
        let disk = if one_in(2) { old.disk().image() } else { DiskImage::default() };
        replace_disk(self.cluster.reseat(old), disk);
    }

    /// A mirror comes back with an older copy of its folder. Only the two others together can tell,
    /// so until it has caught up, faults strike nothing but nodes.
    pub async fn roll_back_mirror(&self) {
        let roll_back = async |mirror: Machine| {
            let older = mirror.disk().image();
            let restore = async {
                self.cluster.pace.rush(self.rush).await;
                sleep(self.a_while()).await;
                replace_disk(mirror, older);
                self.cluster.rolled_back.set(Some(mirror));
                self.last().await;
                self.cluster.start_storage();
            };
            futures::join!(restore, self.suffer(draw([OF_NODES])));
            let (whole, emptying) = (self.cluster.mirrors_whole(), self.empty_if_drained(mirror));
            select(pin!(whole), pin!(emptying)).await;
            self.cluster.rolled_back.set(None);
        };
        self.harm_a_disk("roll_back_mirror", roll_back).await;
    }

    /// A drained block server has nothing to rebuild, so it refuses an older folder and asks for an empty
    /// one. This gives it that, as an operator would. It never returns.
    async fn empty_if_drained(&self, server: Machine) {
        let has_left = || {
            let map =
                self.cluster.block_machine(server).and_then(|_| self.cluster.observer().map());
            map.is_some_and(|map| map.at_address(&address_of(server)).is_none())
        };
        while !has_left() {
            sleep(POLL * 10).await;
        }
        tracing::info!(machine = server.name(), "was drained, and so is emptied");
        replace_disk(server, DiskImage::default());
        self.cluster.start_storage();
        std::future::pending().await
    }

    /// Bits flip in some of a mirror's stored blocks.
    pub async fn flip_bits(&self) {
        let flip = async |mirror: Machine| {
            let (disk, block_size) = (mirror.disk(), self.cluster.scenario.block_size as u64);
            let blocks = disk.written_pieces("/data/blocks".as_ref(), block_size);
            self.cluster.may_be_rotten.set(true);
            for _ in 0..blocks.len().min(1 + below(16)) {
                let (file, start) = pick(&blocks);
                // A power cut can leave a file that ends in the middle of a block.
                let (_, size) = disk.files().into_iter().find(|(it, _)| *it == file).unwrap();
                let offset = (start + within(0..=block_size - 1)).min(size - 1);
                disk.flip_bit(&file, offset, below(8) as u8);
            }
            tracing::info!(machine = mirror.name(), "rots");
        };
        self.harm_a_disk("flip_bits", flip).await;
    }

    /// What the disk will go back to: zeros, or what it holds now, before a rush of writes.
    async fn some_past(&self, mirror: Machine) -> DiskImage {
        let past = if one_in(2) { mirror.disk().image() } else { DiskImage::default() };
        self.cluster.pace.rush(self.rush).await;
        sleep(self.a_while()).await;
        past
    }

    /// Stops the mirror, or every process, so that nobody remembers what was written.
    async fn stop_for_harm(&self, mirror: Machine, harm: impl FnOnce()) {
        let victims = if one_in(2) { self.cluster.servers() } else { vec![mirror] };
        victims.into_iter().for_each(crash);
        harm();
        self.restart_nodes().await;
    }

    /// Some of a mirror's blocks, or whole files of them, are zeroed or rolled back.
    pub async fn lose_blocks(&self) {
        let lose = async |mirror: Machine| {
            let past = self.some_past(mirror).await;
            let (disk, block_size) = (mirror.disk(), self.cluster.scenario.block_size as u64);
            let harm = || {
                let blocks = disk.written_pieces("/data/blocks".as_ref(), block_size);
                self.cluster.may_be_rotten.set(true);
                for _ in 0..blocks.len().min(1 + below(16)) {
                    let (file, start) = pick(&blocks);
                    let part = if one_in(16) { 0..u64::MAX } else { start..start + block_size };
                    disk.roll_back(&file, part, &past);
                }
                tracing::info!(machine = mirror.name(), "loses writes of blocks");
            };
            if one_in(2) { harm() } else { self.stop_for_harm(mirror, harm).await }
        };
        self.harm_a_disk("lose_blocks", lose).await;
    }

    /// A mirror's table of versions is zeroed or rolled back, and it must rebuild that by itself.
    pub async fn lose_versions(&self) {
        let lose = async |mirror: Machine| {
            let past = self.some_past(mirror).await;
            let harm = || mirror.disk().roll_back("/data/versions".as_ref(), 0..u64::MAX, &past);
            self.stop_for_harm(mirror, harm).await;
        };
        self.harm_a_disk("lose_versions", lose).await;
    }

    /// Any one file of a mirror is lost or zeroed. The mirror may refuse to start, and may serve for a
    /// while if it finds no need to. Then the operator gives it an empty folder.
    pub async fn lose_file(&self) {
        let lose = async |mirror: Machine| {
            let harm = || {
                let (disk, (file, _)) = (mirror.disk(), pick(&mirror.disk().files()));
                tracing::info!(machine = mirror.name(), ?file, "loses a file");
                self.cluster.lacks_files.set(Some(mirror));
                self.cluster.may_be_rotten.set(true);
                match one_in(2) {
                    true => disk.lose(&file),
                    false => disk.roll_back(&file, 0..u64::MAX, &DiskImage::default()),
                }
            };
            self.stop_for_harm(mirror, harm).await;
            self.replace_after_a_try(mirror).await;
        };
        self.harm_a_disk("lose_file", lose).await;
    }

    /// Both of a mirror's control files are rolled back, and it must refuse to start. Then the operator
    /// gives it an empty folder.
    pub async fn roll_back_control(&self) {
        let roll_back = async |mirror: Machine| {
            let (disk, past) = (mirror.disk(), mirror.disk().image());
            // A new run saves the record, and so the past is certain to be older.
            mirror.kill();
            self.cluster.start_storage();
            if timeout(PATIENCE, self.cluster.mirrors_whole()).await.is_err() {
                return self.count("roll_back_control", -1);
            }
            let harm = || {
                tracing::info!(machine = mirror.name(), "has its control files rolled back");
                self.cluster.lacks_files.set(Some(mirror));
                for file in ["/data/control.0", "/data/control.1"] {
                    disk.roll_back(file.as_ref(), 0..u64::MAX, &past);
                }
            };
            self.stop_for_harm(mirror, harm).await;
            self.replace_after_a_try(mirror).await;
        };
        self.harm_a_disk("roll_back_control", roll_back).await;
    }

    async fn replace_after_a_try(&self, mirror: Machine) {
        self.cluster.start_storage();
        self.last().await;
        replace_disk(mirror, DiskImage::default());
        self.cluster.lacks_files.set(None);
    }

    /// A lone server becomes three mirrors, of which a new one may move at once. Later faults strike while the new ones copy.
    pub async fn grow(&self) {
        self.cluster.pace.rush(self.rush).await;
        let begun = times_reached("storage-begins-to-grow");
        self.cluster.add_mirrors();
        let has_begun = async {
            while times_reached("storage-begins-to-grow") == begun {
                sleep(millis(1..5)).await;
            }
        };
        // Until then, only the new servers' word shows that the first one's folder has never grown.
        if one_in(2) && !self.disk_at_risk.replace(true) {
            if timeout(PATIENCE, has_begun).await.is_ok() {
                sleep(millis(0..300)).await;
                self.move_away(pick(&self.cluster.mirrors()[1..]));
                self.cluster.start_storage();
            }
            self.disk_at_risk.set(false);
        }
    }
}

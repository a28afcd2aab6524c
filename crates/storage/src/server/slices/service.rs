//! A block server's parts, and what spans them: starting up, checking in, and its figures.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_host::{planted, spawn};
use futures::FutureExt;
use futures::future::select;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::admission::Admitted;
use super::cursors::Cursors;
use super::liaison::Root;
use super::pace::Pace;
use super::store::Store;
use super::{BlockServerConfig, NotAdmitted, kinship, moves};
use crate::client::Servers;
use crate::history::Witness;
use crate::map::{Map, ServerId, SliceSet};
use crate::protocol::{BEAT, Purpose};
use crate::seats::Incarnation;
use crate::server::buffers::Buffers;
use crate::server::clients::Clients;
use crate::server::{ServerError, next_beat};
use crate::{Condition, Frontier};

/// Each server waits this long between its check-ins for every server that there is, which keeps all of
/// them together to 2,500 a second.
const CHECK_IN_SHARE: Duration = Duration::from_micros(400);
/// After this long without an answer from the root, the server calls itself unhealthy.
const OUT_OF_TOUCH: Duration = Duration::from_secs(3);
/// The cursors are saved this often. A restart follows the others' lists again from there.
const SAVE_PERIOD: Duration = Duration::from_secs(2);
const READS_IN_FLIGHT: usize = 1024;

pub struct Service {
    pub config: BlockServerConfig,
    pub id: ServerId,
    pub incarnation: Incarnation,
    pub store: Store,
    pub root: Root,
    pub others: Servers,
    /// The same, for the nodes' writes, which must not hold up copying.
    pub relays: Servers,
    pub clients: Mutex<Clients>,
    pub buffers: Arc<Buffers>,
    /// A permit for each block of the nodes' writes. It serves those who wait in turn.
    pub room_to_write: Arc<Semaphore>,
    /// One for each read from disk.
    pub room_to_read: Arc<Semaphore>,
    pub cursors: Mutex<Cursors>,
    /// Wakes the task that advances moves.
    pub passed: Notify,
    pub pace: Pace,
    pub counts: Counts,
    /// As of the last beat.
    condition: Mutex<Condition>,
}

/// Numbers of blocks.
#[derive(Default)]
pub struct Counts {
    pub read: AtomicU64,
    pub written: AtomicU64,
    pub copied: AtomicU64,
}

/// What a block server tells its operator.
#[derive(Clone, Debug)]
pub struct BlockServerFigures {
    /// Whether the root has answered it lately. If not, it takes no writes.
    pub is_in_touch: bool,
    pub condition: Condition,
    pub map: u64,
    /// The slices in which it votes, and those that are moving to it and away from it.
    pub slices: usize,
    pub slices_arriving: usize,
    pub slices_leaving: usize,
    /// For the nodes.
    pub blocks_read: u64,
    pub blocks_written: u64,
    /// From other block servers.
    pub blocks_copied: u64,
    pub batches: u64,
    pub check_ins: u64,
}

impl Service {
    /// Resolves once the root has recorded this run.
    pub async fn start(
        config: BlockServerConfig,
        admitted: Admitted,
    ) -> Result<Arc<Self>, ServerError> {
        let Admitted { id, incarnation, folder, root } = admitted;
        folder.record.lock().is_enrolled = true;
        let (liaison, cursors) =
            (root.liaison.clone(), Cursors::load(&folder.record.lock().cursors));
        let map = liaison.map();
        if !map.is_dealt() {
            let (wanted, copies) = (map.wanted, map.copies);
            tracing::info!(
                "the database begins once {wanted} block servers run, in at least {copies} zones"
            );
        }
        let service = Arc::new(Self {
            id,
            incarnation,
            pace: Pace::new(config.copy_rate, folder.blocks.block_size()),
            store: Store::new(folder, liaison.clone(), map.slices_where(|team| team.involves(id))),
            others: Servers::new(Some(0), &liaison.link, Purpose::Copying),
            relays: Servers::new(Some(0), &liaison.link, Purpose::Copying).paced(),
            root,
            clients: Mutex::new(Clients::of_block_server(incarnation)),
            buffers: Buffers::new(config.buffer_bytes),
            room_to_write: Arc::new(Semaphore::new(config.writes_in_flight)),
            room_to_read: Arc::new(Semaphore::new(READS_IN_FLIGHT)),
            cursors: Mutex::new(cursors),
            passed: Notify::new(),
            counts: Counts::default(),
            condition: Mutex::new(Condition::starting(baton_model::Levels::ours())),
            config,
        });
        let begin = async {
            service.save().await;
            service.store.blocks.start();
            service.review_condition();
            spawn(service.clone().keep_checking_in());
            liaison.fresh_check_in(&Frontier::default()).await;
        };
        service.store.folder.unless_it_fails(begin).await?;
        spawn(service.clone().beat());
        spawn(service.clone().keep_saving());
        spawn(service.clone().mend_blocks());
        spawn(service.store.blocks.clone().scrub(service.config.scrub_pause));
        spawn(moves::free_departed_slices(service.clone()));
        spawn(moves::follow_sources(service.clone()));
        spawn(moves::advance_moves(service.clone()));
        if map.copies > 1 {
            spawn(service.clone().keep_complete());
        }
        Ok(service)
    }

    pub fn map(&self) -> Arc<Map> {
        self.root.liaison.map()
    }

    pub fn slices_to_keep(&self, map: &Map) -> SliceSet {
        map.slices_where(|team| match planted!("slices-free-before-the-record") {
            true => team.seats.contains(&self.id) || team.newcomer() == Some(self.id),
            false => team.involves(self.id),
        })
    }

    pub fn witness(&self) -> Witness {
        let folder = &self.store.folder;
        folder.history.witness(self.incarnation, folder.health.progress())
    }

    /// It must not be cancelled.
    pub async fn save(&self) {
        self.store.folder.record.lock().cursors = self.cursors.lock().to_save();
        self.store.folder.record.lock().recorded_saves = self.root.liaison.ever_recorded().control;
        self.store.folder.save().await;
    }

    /// The folder is also saved while the root's logs grow, so that even a server which gets no writes can
    /// tell an older root. That takes two saves: one for the root to record, and one that says so.
    async fn keep_saving(self: Arc<Self>) {
        let (mut seen, mut had_changed) = Default::default();
        loop {
            baton_host::sleep(SAVE_PERIOD).await;
            let logs = self.root.liaison.link.witnesses().map(|it| Some(it?.progress.journal));
            let present = (self.store.blocks.last_staged(), self.cursors.lock().to_save(), logs);
            let has_changed = std::mem::replace(&mut seen, present) != seen;
            let is_second = std::mem::replace(&mut had_changed, has_changed);
            if has_changed || is_second && !planted!("slices-forget-the-last-record") {
                self.save().await;
            }
        }
    }

    async fn keep_checking_in(self: Arc<Self>) {
        let (liaison, blocks) = (&self.root.liaison, &self.store.blocks);
        let mut last_life = self.store.folder.record.lock().last_life;
        let failure = loop {
            // This check-in serves whoever has asked for one so far.
            liaison.is_wanted.notified().now_or_never();
            let (began, reached, condition) =
                (baton_host::now(), self.witness(), *self.condition.lock());
            let answer =
                self.root.check_in(self.id, self.incarnation, Some(reached), condition).await;
            match kinship::or_dispute(answer, liaison, &self.store.folder).await {
                Ok(record) if record.claimed == self.incarnation => blocks.drop_fenced(),
                Ok(_) if planted!("slices-outlive-their-incarnation") => {}
                Ok(_) => break NotAdmitted::Superseded.into(),
                Err(error) => break error,
            }
            // A dispute goes by it, however soon this run ends.
            if std::mem::replace(&mut last_life, liaison.last_life()) < last_life {
                let service = self.clone();
                spawn(async move { service.save().await });
            }
            let rest = CHECK_IN_SHARE * self.map().present().count() as u32;
            if began.elapsed() < rest {
                baton_host::sleep_until(began + rest).await;
            }
            let staged_more = pin!(blocks.until_staged(reached.progress.blocks + 1));
            let _ =
                baton_host::timeout(BEAT, select(staged_more, pin!(liaison.is_wanted.notified())))
                    .await;
        };
        self.store.folder.health.fail(failure);
    }

    async fn beat(self: Arc<Self>) {
        loop {
            next_beat(&self.clients, &self.store.folder.health).await;
            self.review_condition();
        }
    }

    fn review_condition(&self) {
        let (blocks, health) = (&self.store.blocks, &self.store.folder.health);
        *self.condition.lock() = Condition {
            block_bytes: blocks.disk_use(),
            free_bytes: (self.config.free_bytes)(&self.config.dir),
            is_disk_full: health.is_disk_full() || health.is_tight(),
            slices_behind: self.cursors.lock().behind(&self.map(), self.id).len() as u16,
            damaged_blocks: blocks.damage.listed().len() as u32,
            levels: baton_model::Levels::ours(),
        };
    }

    pub fn figures(&self) -> BlockServerFigures {
        let (map, (check_ins, checked_in_at)) = (self.map(), self.root.liaison.check_ins());
        BlockServerFigures {
            is_in_touch: checked_in_at.elapsed() < OUT_OF_TOUCH,
            condition: *self.condition.lock(),
            map: map.number,
            slices: map.slices_where(|team| team.voters().any(|it| it == self.id)).len(),
            slices_arriving: map.slices_where(|team| team.newcomer() == Some(self.id)).len(),
            slices_leaving: map
                .slices_where(|it| it.moving.is_some_and(|it| it.leaver == self.id))
                .len(),
            blocks_read: self.counts.read.load(Relaxed),
            blocks_written: self.counts.written.load(Relaxed),
            blocks_copied: self.counts.copied.load(Relaxed),
            batches: self.store.blocks.last_staged(),
            check_ins,
        }
    }
}

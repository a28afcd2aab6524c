//! The server's parts, and what spans them: starting up, saving the control record, and the fence.

use std::io::ErrorKind::NotFound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_host::disk;
use baton_model::LifeId;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::amending::Amendments;
use super::ballast::Ballast;
use super::blocks::{Blocks, Settings};
use super::buffers::Buffers;
use super::check_ins::CheckIns;
use super::clients::Clients;
use super::clock::Clock;
use super::control::{ControlFiles, Record};
use super::disputes::Disputes;
use super::file::lock_folder;
use super::health::Health;
use super::holds::Holds;
use super::logs::Logs;
use super::mirror::{Dependencies, Mirroring};
use super::seed::LOST_AND_FOUND;
use super::views::Proposer;
use super::{Seed, ServerConfig, ServerError};
use crate::Time;
use crate::agreement::{Acceptor, Decree};
use crate::client::{Fan, Link};
use crate::epoch::Epoch;
use crate::history::{History, Run, Witness};
use crate::map::Map;
use crate::protocol::Purpose;

/// The size of the ballast, in segments of the journal.
const BALLAST_SEGMENTS: u64 = 4;
/// A save that has lasted this long is not waited for by the other mirrors.
const STUCK: Duration = Duration::from_secs(3);

/// Says which lives are served. It changes before anyone is shown a view or sent a promise.
pub type Fence = Arc<RwLock<Acceptor>>;

pub struct Service {
    pub health: Arc<Health>,
    pub history: History,
    pub logs: Arc<Logs>,
    pub blocks: Arc<Blocks>,
    pub clients: Mutex<Clients>,
    pub buffers: Arc<Buffers>,
    pub fence: Fence,
    pub clock: Mutex<Clock>,
    /// Held by the first of the requests that wait for the clock's ceiling.
    pub clock_queue: tokio::sync::Mutex<()>,
    pub holds: Mutex<Holds>,
    pub ending_holds: tokio::sync::Mutex<()>,
    /// What the next save writes, once the parts above have been copied into it.
    pub record: Mutex<Record>,
    /// The whole set, this mirror included.
    pub link: Arc<Link>,
    pub agreement: Fan,
    pub proposer: Proposer,
    pub first_map: Option<Arc<Map>>,
    pub amendments: Amendments,
    pub check_ins: CheckIns,
    pub disputes: Disputes,
    pub mirroring: Mirroring,
    pub dependencies: Dependencies,
    /// Wakes those who wait on the decree, the votes, a save or this mirror's standing.
    pub changed: Notify,
    pub started: baton_host::Instant,
    /// When the folder was made or copied, if its file system says.
    pub made_at: Option<std::time::SystemTime>,
    pub gauge: super::gauge::Gauge,
    /// The latest time that a node has told of.
    latest_time: AtomicI64,
    raising_ceiling: AtomicBool,
    saves_begun: AtomicU64,
    saving_since: Mutex<Option<baton_host::Instant>>,
    /// The last batch of blocks that a save has followed.
    saved_batch: AtomicU64,
    files: tokio::sync::Mutex<ControlFiles>,
    _folder_lock: disk::File,
}

impl Service {
    /// Reads the folder. The others reach this server at `address`. Blocks.
    pub fn open(config: &ServerConfig, address: String) -> Result<Self, ServerError> {
        let folder = &config.dir;
        let may_be_empty = config.create || config.is_mirrored();
        let is_bare = |names: Vec<String>| names.iter().all(|name| name == LOST_AND_FOUND);
        if !may_be_empty && disk::list(folder).map_or_else(|it| it.kind() == NotFound, is_bare) {
            return Err(ServerError::NoDatabase(folder.clone()));
        }
        disk::create_dir_all(folder).map_err(ServerError::io(folder))?;
        let lock = lock_folder(folder)?;
        Seed::refuse_unfinished(folder)?;

        let (files, saved) = ControlFiles::open(folder, baton_model::Levels::ours())?;
        let is_new = saved.is_none();
        let mut record =
            saved.unwrap_or_else(|| Record::new(config.block_size, config.segment_size));
        if config.sole_survivor && record.is_unchecked {
            // The folder is left as it is, for the release that wrote it.
            return Err(ServerError::Unchecked);
        }
        if record.place.database.is_none() {
            // A crash may have come between a new database's first map and its ID.
            record.acceptor = Acceptor::default();
        }
        let ballast = Ballast::open(folder, BALLAST_SEGMENTS * record.segment_size)?;
        let health =
            Arc::new(Health::new(record.history.folder(), record.progress.control, ballast));
        let fence = Arc::new(RwLock::new(record.acceptor.clone()));
        let logs = Logs::open(config, &record, &fence, &health)?;
        let blocks = Blocks::open(&Settings::of_mirror(config, &record), fence.clone(), &health)?;
        if is_new && (logs.disk_use() > 0 || blocks.file_count() > 0) {
            return Err(ServerError::damaged(folder, "it holds data, but no control record"));
        }
        let (check_ins, mut disputes) = (CheckIns::open(folder, &record)?, Disputes::open(folder)?);
        check_options(config, &record, disputes.is_open)?;
        if config.accept_older && record.acceptor.decree.map.is_some() {
            disputes.accept(check_ins.last_life, check_ins.records())?;
            record.lineage.is_doubted = false;
        }
        record.history.begin(Run { id: health.run, began_at: health.progress() });

        let seeds =
            if config.is_mirrored() { config.mirrors.clone() } else { vec![address.clone()] };
        let is_displaced =
            config.is_mirrored() && record.lineage.is_displaced(&record.place, &address, &seeds);
        if !is_displaced {
            record.lineage.listed.clone_from(&seeds);
        }
        let link = Arc::new(Link::new(seeds, &config.secret));
        link.known().epochs = Epoch::digest(&record.lineage.epochs);
        link.known().identify(record.place.database, record.origin.as_ref());
        link.known().is_muted = config.is_mirrored() && record.place.needs_others();
        let is_whole = record.place.is_whole && !record.lineage.is_doubted;
        link.known().sources = (config.is_mirrored() && !is_whole).then(Vec::new);
        link.learn_witnesses(&record.witnesses);
        Ok(Self {
            health,
            history: record.history.clone(),
            logs: Arc::new(logs),
            blocks: Arc::new(blocks),
            clients: Mutex::default(),
            ending_holds: tokio::sync::Mutex::default(),
            buffers: Buffers::new(config.buffer_bytes),
            fence,
            clock: Mutex::new(Clock::new(record.ceiling, config.clock_reserve)),
            clock_queue: Default::default(),
            holds: Mutex::new(record.holds.clone()),
            first_map: config.first_map.clone(),
            amendments: Amendments::default(),
            check_ins,
            disputes,
            record: Mutex::new(record),
            agreement: Fan::open(Some(0), &link, Purpose::Agreement),
            link,
            proposer: Proposer::default(),
            mirroring: Mirroring::new(address, config.create, is_displaced),
            dependencies: config.dependencies,
            changed: Notify::new(),
            started: baton_host::now(),
            latest_time: AtomicI64::new(0),
            raising_ceiling: AtomicBool::new(false),
            saves_begun: AtomicU64::new(0),
            saving_since: Mutex::default(),
            // The folder itself may be a mount point, and older than what it holds.
            gauge: super::gauge::Gauge::new(folder),
            made_at: disk::made_at(&folder.join("journal")),
            saved_batch: AtomicU64::new(0),
            files: tokio::sync::Mutex::new(files),
            _folder_lock: lock,
        })
    }

    /// Records this run, and only then starts the writers.
    pub async fn begin_run(self: &Arc<Self>) {
        self.save().await;
        let decree = self.fence.read().decree.clone();
        self.clients.lock().show(decree);
        self.logs.start();
        self.blocks.start();
        let service = self.clone();
        baton_host::spawn_on(baton_host::workers() - 1, async move || {
            service.check_ins.keep_saving(&service.health).await;
        });
        let service = self.clone();
        baton_host::spawn(async move {
            loop {
                service.logs.until_segment_added().await;
                service.save().await;
            }
        });
    }

    pub fn admits(&self, life: LifeId) -> bool {
        let admitted = self.fence.read().serves(life);
        if admitted {
            baton_host::observe!("life-served", life.0.into(), self.health.folder);
        }
        admitted
    }

    /// The newest decree that clients have been shown.
    pub fn decree(&self) -> Arc<Decree> {
        self.clients.lock().decree().clone()
    }

    /// What a client sees that connects now.
    pub fn witness(&self) -> Witness {
        self.history.witness(self.clients.lock().incarnation(), self.health.progress())
    }

    /// Changes the votes, and stops serving whomever they now seal or fence (rule 1). A new decree is
    /// shown at once, because a majority has saved it already.
    pub fn vote<T>(self: &Arc<Self>, change: impl FnOnce(&mut Acceptor) -> T) -> T {
        let skipped = self.last_skipped_life();
        let mut clients = self.clients.lock();
        let mut acceptor = self.fence.write();
        let before = acceptor.clone();
        let (result, after) = (change(&mut acceptor), acceptor.clone());
        self.holds.lock().learn(&after.decree);
        drop(acceptor);
        let level = after.newest().view.level;
        // The program was put back to an older release while `baton finalize` ran.
        if let Err(error) = self.link.levels.require_readable(level, "the cluster") {
            self.health.fail(error.into());
        }
        self.logs.drop_fenced();
        self.blocks.drop_fenced();
        if after.decree.number > before.decree.number {
            let is_unsealed = |&life: &LifeId| !before.serves(life) && after.serves(life);
            for life in before.decree.view.lives().filter(is_unsealed) {
                baton_host::rare!("storage-unseals-a-life");
                // It then resends what was dropped.
                clients.disconnect(|purpose| purpose.life() == Some(life));
            }
            // An epoch's decree may bring back what was trimmed.
            for (&life, extent) in after.decree.ended.range(..=skipped) {
                self.logs.keep_from(life, extent.start);
            }
            clients.show(after.decree.clone());
            self.mirroring.logs.hurry();
            self.save_soon();
        }
        drop(clients);
        self.changed.notify_waiters();
        result
    }

    /// What `use_clock` gives, unless a save must come first.
    pub fn try_clock<T>(
        self: &Arc<Self>,
        use_clock: impl FnOnce(&mut Clock) -> Option<T>,
    ) -> Option<T> {
        let mut clock = self.clock.lock();
        let result = use_clock(&mut clock);
        if clock.is_running_low() && !self.raising_ceiling.swap(true, SeqCst) {
            let service = self.clone();
            baton_host::spawn(async move {
                service.save().await;
                service.raising_ceiling.store(false, SeqCst);
            });
        }
        result
    }

    /// Returns the latest that it had been told before.
    pub fn hear_time(&self, told: Time) -> Time {
        Time(self.latest_time.fetch_max(told.0, SeqCst))
    }

    /// Makes the record, the votes and the trims so far durable, and raises the clock's ceiling. It
    /// must not be cancelled.
    pub async fn save(&self) {
        let begun = self.saves_begun.load(SeqCst);
        let files = self.files.lock().await;
        if self.saves_begun.load(SeqCst) > begun {
            return;
        }
        self.saves_begun.fetch_add(1, SeqCst);
        // The holds come first, so that they keep at least what the record calls unstored.
        let holds = self.holds.lock().clone();
        self.note_if_alone();
        let mut record = self.record.lock().clone();
        record.lineage.is_doubted &= !baton_host::planted!("storage-forgets-a-doubt");
        record.acceptor = self.fence.read().clone();
        record.ceiling = self.clock.lock().ceiling_to_save();
        record.folders = self.check_ins.records();
        record.left_behind = self.check_ins.left_behind(&record.acceptor.decree);
        if record.acceptor.decree.view.level < baton_model::Level::THIRD {
            record.left_behind.clear();
        }
        record.holds = holds;
        record.holds.finals.extend(self.holds.lock().finals.clone());
        let retention = self.logs.retention(&record.acceptor.decree.view, &record.holds);
        record.log_starts = retention.read_at_start.clone();
        record.backlog = retention.backlog.clone();
        record.trims = self.logs.extents().into_iter().map(|(life, it)| (life, it.start)).collect();
        // These come last, so that they are as recent as whatever else is saved.
        record.witnesses = self.link.witnesses();
        record.block_files = self.blocks.file_count();
        record.progress = self.health.progress();
        record.versions = Some(self.blocks.root());
        record.progress.control += 1;
        *self.saving_since.lock() = Some(baton_host::now());
        files.save(&record, &self.health).await;
        *self.saving_since.lock() = None;
        self.saved_batch.store(record.progress.blocks, SeqCst);
        baton_host::observe!("view-saved", record.acceptor.decree.view.last_life.0.into());
        self.health.control.store(record.progress.control, SeqCst);
        self.clock.lock().saved(record.ceiling);
        self.logs.saved(&retention);
        self.clients.lock().show_seats(&record.place);
        self.mirroring.saved_view.store(record.copied.view.0, SeqCst);
        if !self.mirroring.is_displaced() {
            self.link.learn_seats(&record.place.seats);
        }
        self.changed.notify_waiters();
    }

    /// A server on its own has everything, which matters once it gets mirrors.
    fn note_if_alone(&self) {
        if !self.record.lock().place.needs_others() && self.is_whole() {
            let (_, copied) = self.due_to_be_copied();
            self.record.lock().copied = copied;
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.saving_since.lock().is_some_and(|since| since.elapsed() >= STUCK)
    }

    /// Keeps a mirror's saved witnesses about as new as its blocks. They are what gives a snapshot
    /// away, if the whole set is rolled back to before it.
    pub fn save_after_blocks(self: &Arc<Self>) {
        let has_more = self.health.blocks.load(SeqCst) > self.saved_batch.load(SeqCst);
        if has_more && self.link.mirrors() > 1 && self.saving_since.lock().is_none() {
            self.save_soon();
        }
    }

    /// Starts a save, and does not wait for it.
    pub fn save_soon(self: &Arc<Self>) {
        let service = self.clone();
        baton_host::spawn(async move { service.save().await });
    }

    /// Like [`Self::save`], for a caller that may be cancelled.
    pub async fn save_apart(self: &Arc<Self>) {
        let (service, (done, saved)) = (self.clone(), tokio::sync::oneshot::channel());
        baton_host::spawn(async move {
            service.save().await;
            let _ = done.send(());
        });
        if saved.await.is_err() {
            // The process is ending.
            std::future::pending().await
        }
    }
}

/// Refuses a folder that the operator's options do not fit.
fn check_options(
    config: &ServerConfig,
    record: &Record,
    is_disputed: bool,
) -> Result<(), ServerError> {
    let (is_mirror, folder) = (record.place.needs_others(), config.dir.clone());
    let copies = |map: &Option<Arc<Map>>| map.as_ref().map(|map| map.copies);
    let (has, wanted) = (copies(&record.acceptor.decree.map), copies(&config.first_map));
    // A block server's witnesses can have a majority doubted, which then has nobody to copy from.
    let own_seat = record.place.own_seat();
    let is_given_up = |epoch: &Epoch| own_seat == Some(&epoch.vacancy);
    let may_go_on = !is_mirror || has.is_some() && !record.lineage.epochs.iter().any(is_given_up);
    let is_older = is_disputed || record.lineage.is_doubted && may_go_on;
    if record.place.database.is_none() && !config.create && !config.is_mirrored() {
        Err(ServerError::NoDatabase(folder))
    } else if has.is_some() && config.sole_survivor {
        Err(ServerError::Spread)
    } else if has.is_none() && wanted.is_some() && record.place.is_whole {
        Err(ServerError::NotSpread)
    } else if let Some(has) = has.filter(|&has| wanted.is_some_and(|wanted| wanted != has)) {
        Err(ServerError::Copies(has))
    } else if is_older && !config.accept_older && (is_disputed || !config.is_mirrored()) {
        Err(ServerError::older(&record.acceptor.decree))
    } else if config.accept_older && !is_older {
        Err(ServerError::NotOlder)
    } else if config.sole_survivor && !is_mirror {
        Err(ServerError::NotAMirror)
    } else if is_mirror && !config.is_mirrored() && !config.sole_survivor {
        Err(ServerError::NeedsMirrors(folder))
    } else if is_mirror && config.sole_survivor && !record.place.is_whole {
        Err(ServerError::Incomplete)
    } else {
        Ok(())
    }
}

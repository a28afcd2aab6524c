//! The server's parts, and what spans them: starting up, saving the control record, and the fence.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use baton_host::disk::{self, OpenOptions};
use baton_model::{LifeId, Timestamp, View};
use parking_lot::{Mutex, RwLock};

use super::blocks::Blocks;
use super::clients::Clients;
use super::clock::Clock;
use super::control::{ControlFiles, Record};
use super::health::Health;
use super::logs::Logs;
use super::{ServerConfig, ServerError, is_fenced};
use crate::history::{History, Run};
use crate::{Error, Joiner};

pub struct Service {
    pub health: Arc<Health>,
    pub history: History,
    pub logs: Arc<Logs>,
    pub blocks: Arc<Blocks>,
    pub clients: Mutex<Clients>,
    /// The view that ticks and reads are checked against. It changes before anyone is shown it.
    fence: RwLock<Arc<View>>,
    clock: Mutex<Clock>,
    raising_ceiling: AtomicBool,
    /// Held for the whole of a save, which puts changes of view in one order.
    control: tokio::sync::Mutex<Control>,
    _folder_lock: disk::File,
}

struct Control {
    files: ControlFiles,
    record: Record,
    run: u32,
}

impl Service {
    /// Reads the folder, or makes a new database in it. Blocks.
    pub fn open(config: &ServerConfig) -> Result<Self, ServerError> {
        let folder = &config.dir;
        disk::create_dir_all(folder).map_err(ServerError::io(folder))?;
        let lock = disk::open(&folder.join("lock"), OpenOptions { create: true, ..<_>::default() })
            .map_err(ServerError::io(folder))?;
        if !lock.try_lock().map_err(ServerError::io(folder))? {
            return Err(ServerError::InUse(folder.clone()));
        }

        let (files, saved) = ControlFiles::open(folder)?;
        let is_new = saved.is_none();
        let mut record = saved.unwrap_or_else(|| Record::new(config));
        let (health, run) = (Arc::new(Health::default()), baton_host::random_u64() as u32);
        health.control.store(record.progress.control, SeqCst);
        let logs = Logs::open(config, &record, run, &health)?;
        let blocks = Blocks::open(config, &record, run, &health)?;
        if is_new && (logs.has_files() || blocks.file_count() > 0) {
            return Err(ServerError::damaged(folder, "it holds data, but no control record"));
        }
        record.history.begin(Run { id: run, began_at: health.progress() });

        Ok(Self {
            health,
            history: record.history.clone(),
            logs: Arc::new(logs),
            blocks: Arc::new(blocks),
            clients: Mutex::default(),
            fence: RwLock::new(record.view.clone()),
            clock: Mutex::new(Clock::new(record.ceiling, config.clock_reserve)),
            raising_ceiling: AtomicBool::new(false),
            control: tokio::sync::Mutex::new(Control { files, record, run }),
            _folder_lock: lock,
        })
    }

    /// Records this run, and only then starts the writers.
    pub async fn begin_run(&self) {
        self.save().await;
        let view = self.fence.read().clone();
        self.clients.lock().show(view);
        self.logs.start();
        self.blocks.start();
    }

    pub fn admits(&self, life: LifeId) -> bool {
        let admitted = !is_fenced(&self.fence.read(), life);
        if admitted {
            baton_host::observe!("life-served", life.0.into());
        }
        admitted
    }

    /// The first of `count` timestamps, unless a save must come first.
    pub fn try_tick(self: &Arc<Self>, count: u32) -> Option<Timestamp> {
        let mut clock = self.clock.lock();
        let first = clock.tick(count);
        if clock.is_running_low() && !self.raising_ceiling.swap(true, SeqCst) {
            let service = self.clone();
            baton_host::spawn(async move {
                service.save().await;
                service.raising_ceiling.store(false, SeqCst);
            });
        }
        first
    }

    /// Makes the trims so far durable, and raises the clock's ceiling.
    pub async fn save(&self) {
        self.save_locked(&mut *self.control.lock().await).await;
    }

    async fn save_locked(&self, Control { files, record, run }: &mut Control) {
        record.ceiling = self.clock.lock().ceiling_to_save();
        record.log_starts = self.logs.starts_to_save(&record.view);
        record.block_files = self.blocks.file_count();
        record.progress = self.health.progress();
        record.progress.control += 1;
        files.save(record.seal(*run), &self.health).await;
        self.health.control.store(record.progress.control, SeqCst);
        self.clock.lock().saved(record.ceiling);
        self.logs.saved(&record.log_starts);
    }

    /// Installs `next` unless the view or the joiners have changed, and says whether it is the view.
    pub async fn swap_view(&self, next: View, mut joiners: Vec<Joiner>) -> Result<bool, Error> {
        let mut control = self.control.lock().await;
        let current = control.record.view.clone();
        if *current == next {
            baton_host::rare!("storage-swap-repeated");
            return Ok(true);
        }
        joiners.sort();
        if next.number != current.number.next() || joiners != self.clients.lock().roster().joiners {
            return Ok(false);
        }
        check_succession(&current, &next).map_err(|rule| Error::Invalid(rule.to_owned()))?;

        // Rule 1. The evicted lives' writes end first, so the record says where their logs end.
        let next = Arc::new(next);
        futures::join!(self.logs.fence(&next), self.blocks.fence(&next));
        control.record.view = next.clone();
        self.save_locked(&mut control).await;
        *self.fence.write() = next.clone();
        self.clients.lock().show(next);
        Ok(true)
    }
}

/// Refuses a view that would bring back a fenced life or a deleted log.
fn check_succession(current: &View, next: &View) -> Result<(), &'static str> {
    let is_new = |life| current.last_life < life && life <= next.last_life;
    if next.last_life < current.last_life {
        return Err("a view may not forget lives");
    }
    if !next.lives().all(|life| current.has(life) || is_new(life)) {
        return Err("a view may admit only new lives");
    }
    let has_log = |life| current.has(life) || current.unretired.contains(&life);
    if !next.unretired.iter().all(|&life| has_log(life) && !next.has(life)) {
        return Err("a view may list as unretired only the logs of fenced lives that still exist");
    }
    Ok(())
}

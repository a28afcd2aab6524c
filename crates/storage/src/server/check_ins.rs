//! The root's half of [`crate::check_in`]: what it knows of each block server's folder.
//!
//! The records change with every batch of every block server, which is too often for the control record.
//! So all of them are written to one small file and then to another, before any is confirmed. A crash can
//! tear only one, and damage to one takes no record back, which would pass for a rollback of the root.
//! Records only rise, so at start-up it is right to merge whatever can be read of those files and of the
//! control record's earlier copy.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use baton_host::disk::ALIGNMENT;
use baton_host::{Instant, blocking, now, planted, until, until_true};
use baton_model::LifeId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::ServerError;
use super::control::{Record, StoredFolders};
use super::file::{File, sync_folder};
use super::frame::{self, Stamp};
use super::health::Health;
use super::service::Service;
use crate::agreement::Decree;
use crate::check_in::{CheckIn, CheckedIn, FolderRecord, FolderRecords};
use crate::history::Witness;
use crate::map::{Map, ServerId};
use crate::seats::Incarnation;
use crate::status::LastCheckIn;
use crate::{Condition, Error};

/// Saves are at least this far apart, so that they take few of the disk's syncs from the journal.
const SAVE_PERIOD: Duration = Duration::from_millis(4);
/// How long a check-in waits for the logs that its writes depend on.
const LOG_PATIENCE: Duration = Duration::from_millis(50);
const NAMES: [&str; 2] = ["check-ins.0", "check-ins.1"];

/// The contents of one file.
pub struct Folders(pub FolderRecords);

pub struct CheckIns {
    folder: Arc<Path>,
    /// These two are as this run found them.
    pub last_life: LifeId,
    left_behind: Vec<u64>,
    state: Mutex<State>,
    changed: Notify,
    saved: Notify,
}

#[derive(Default)]
struct State {
    records: FolderRecords,
    /// Counts the changes of records.
    changes: u64,
    /// The count when each record last changed.
    changed_at: BTreeMap<ServerId, u64>,
    saved: u64,
    heard: BTreeMap<ServerId, (Instant, Condition)>,
    /// The folders whose witnesses this run has been checked against.
    greeted_by: BTreeSet<u64>,
}

impl State {
    fn merge(&mut self, server: ServerId, news: &FolderRecord) {
        let record = self.records.entry(server).or_default();
        let before = *record;
        record.merge(news);
        if *record != before {
            self.changes += 1;
            self.changed_at.insert(server, self.changes);
        }
    }
}

impl CheckIns {
    /// Blocks.
    pub fn open(folder: &Path, control: &Record) -> Result<Self, ServerError> {
        let (state, changed, saved) = Default::default();
        let (last_life, left_behind) =
            (control.acceptor.newest().view.last_life, control.left_behind.clone());
        let check_ins =
            Self { folder: folder.into(), last_life, left_behind, state, changed, saved };
        let (mut known, mut is_any_sound) = (control.folders.clone(), false);
        let names = baton_host::disk::list(folder).map_err(ServerError::io(folder))?;
        for name in names.iter().filter(|name| NAMES.contains(&name.as_str())) {
            let file = File::open(folder.join(name), ALIGNMENT)?;
            let Ok(Ok((_, payload))) = file.read_all().map(|bytes| frame::unseal(&bytes)) else {
                tracing::warn!(file = %file.path().display(), "passing over a torn or damaged file");
                continue;
            };
            let Folders(records) = baton_format::decode::<StoredFolders, _>(&payload)
                .map_err(|error| ServerError::damaged(file.path(), error))?;
            check_ins.inherit(&records);
            is_any_sound = true;
        }
        // A mirror gets the records back from the others. A lone root must not show the earlier copy.
        // A new or restored one, which has only its first decree, has lost nothing.
        let decree = &control.acceptor.decree;
        let are_lost = !is_any_sound && decree.number > 1;
        if let Some(map) = decree.map.as_ref().filter(|_| are_lost && !control.place.needs_others())
        {
            for server in map.present() {
                let record = known.entry(server).or_default();
                let claimed = record.claimed.max(map.server(server).incarnation);
                *record = FolderRecord { claimed: claimed.max(Incarnation(1)), reached: None };
            }
        }
        check_ins.inherit(&known);
        Ok(check_ins)
    }

    pub fn records(&self) -> FolderRecords {
        self.state.lock().records.clone()
    }

    pub fn inherit(&self, records: &FolderRecords) {
        let mut state = self.state.lock();
        records.iter().for_each(|(&server, record)| state.merge(server, record));
        self.changed.notify_waiters();
    }

    pub fn greeted_by(&self, folder: u64) {
        self.state.lock().greeted_by.insert(folder);
    }

    /// The folders that have not met this root since a run in which it admitted a node. Half of all seats
    /// trusted it then.
    pub fn left_behind(&self, decree: &Decree) -> Vec<u64> {
        let (has_gone_on, state) = (decree.view.last_life > self.last_life, self.state.lock());
        let folders =
            decree.map.iter().flat_map(|map| map.present().map(|id| map.server(id).folder));
        let unmet = folders.filter(|folder| !state.greeted_by.contains(folder));
        unmet.filter(|folder| has_gone_on || self.left_behind.contains(folder)).collect()
    }

    pub fn has_met_all_of(&self, map: &Map) -> bool {
        let state = self.state.lock();
        map.present().all(|id| state.greeted_by.contains(&map.server(id).folder))
    }

    /// Whether the servers that trust this run fill at least half of the seats of all slices.
    pub fn is_trusted_in(&self, map: &Map) -> bool {
        let state = self.state.lock();
        let seats = map.slices.iter().flat_map(|&team| map.teams[usize::from(team)].holders());
        let trusting = seats.clone().filter(|server| state.heard.contains_key(server)).count();
        2 * trusting >= seats.count() || planted!("root-admits-nodes-untrusted")
    }

    /// Whether the server that was seen trusts this run, on a folder that has since been put back.
    pub fn has_gone_back_from(&self, seen: &Witness) -> bool {
        let state = self.state.lock();
        let mut present = state.heard.keys().filter_map(|server| state.records[server].reached);
        present.any(|it| it.rules_out(seen))
    }

    pub fn last(&self) -> Vec<LastCheckIn> {
        let last = |(&server, &(at, condition)): (_, &(Instant, _))| LastCheckIn {
            server,
            age: at.elapsed(),
            condition,
        };
        self.state.lock().heard.iter().map(last).collect()
    }

    /// Returns the record, once that is saved.
    async fn record(&self, check_in: &CheckIn, counts: bool) -> FolderRecord {
        let CheckIn { server, incarnation: claimed, reached, condition, .. } = *check_in;
        let (record, changed_at) = {
            let mut state = self.state.lock();
            if claimed >= state.records.entry(server).or_default().claimed && counts {
                state.merge(server, &FolderRecord { claimed, reached });
                state.heard.extend(reached.map(|_| (server, (now(), condition))));
            }
            (state.records[&server], state.changed_at.get(&server).copied().unwrap_or(0))
        };
        self.changed.notify_waiters();
        until_true(&self.saved, || self.state.lock().saved >= changed_at).await;
        record
    }

    /// Call it after a save of the control record, since it may first overwrite the newer file.
    pub async fn keep_saving(&self, health: &Health) {
        let mut files = [None, None];
        loop {
            let (changes, records) = until(&self.changed, || {
                let state = self.state.lock();
                (state.changes > state.saved).then(|| (state.changes, state.records.clone()))
            })
            .await;
            let (next, mut payload) = (now() + SAVE_PERIOD, Vec::new());
            baton_format::encode::<StoredFolders, _>(&Folders(records), &mut payload);
            let frame = Arc::new(frame::seal(Stamp { run: health.run, place: changes }, &payload));
            for (opened, name) in files.iter_mut().zip(NAMES) {
                let write = || {
                    let (file, folder, frame) =
                        (opened.clone(), self.folder.clone(), frame.clone());
                    blocking(move || {
                        let file = file.map_or_else(|| create(&folder, name), Ok)?;
                        file.write(&frame, 0).and_then(|()| file.sync()).map(|()| file)
                    })
                };
                if !planted!("root-keeps-check-ins-in-memory") {
                    *opened = Some(health.persist(write, || ()).await);
                }
            }
            self.state.lock().saved = changes;
            self.saved.notify_waiters();
            baton_host::sleep_until(next).await;
        }
    }
}

fn create(folder: &Path, name: &str) -> Result<File, ServerError> {
    let file = File::open(folder.join(name), ALIGNMENT)?;
    sync_folder(folder).map(|()| file)
}

impl Service {
    pub async fn check_in(&self, check_in: &CheckIn) -> Result<CheckedIn, Error> {
        if check_in.reached.is_none() {
            self.settle_view().await;
        }
        let counts = check_in.reached.is_none() || check_in.trusted.has(self.history.last_run());
        let record = self.check_ins.record(check_in, counts).await;
        if counts {
            self.reach(&check_in.frontier, LOG_PATIENCE).await?;
        }
        let votes = self.fence.read();
        let view = &votes.decree.view;
        Ok(CheckedIn {
            record,
            counts,
            view: view.number,
            level: view.level,
            last_life: view.last_life,
            members: view.lives().collect(),
            serves: view.lives().filter(|&life| votes.serves(life)).collect(),
            map: votes.decree.map.clone().filter(|map| map.number > check_in.map),
        })
    }
}

//! The lives' logs: appending with group commit, fencing, trimming and reading.
//!
//! Appends from all lives wait in one queue. The writer takes all that are there as a group, writes
//! and syncs it, and only then shows it to readers and acknowledges it (rule 3).

mod index;
mod journal;
mod writer;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use baton_model::{LifeId, Lsn, View};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::clients::Replier;
use super::control::{LogStarts, Record};
use super::health::Health;
use super::{ServerConfig, ServerError, is_fenced};
use crate::Error;
use crate::protocol::Answer;
use index::{Index, OnDisk};
use journal::{Append, Journal};

/// Past this many queued bytes, the server stops reading appends.
const MAX_QUEUED: usize = 64 << 20;

pub struct Logs {
    journal: Journal,
    run: u32,
    health: Arc<Health>,
    state: Mutex<State>,
    /// Wakes the writer.
    work: Notify,
    /// Wakes the task that prepares segments.
    room_wanted: Notify,
    /// Wakes those who wait for a group to finish.
    committed: Notify,
}

struct State {
    index: Index,
    /// The logs whose lives are not fenced.
    open: BTreeMap<LifeId, OpenLog>,
    queue: VecDeque<Append>,
    queued_bytes: usize,
    /// The part of the journal that is durable and still wanted.
    extent: Range<u64>,
    /// Whether a group is being written at the end of the extent.
    writing: bool,
    /// The journal must reach this far for the first queued append to fit.
    needed: u64,
}

#[derive(Default)]
struct OpenLog {
    /// Where the last queued append ends.
    accepted: Lsn,
    /// Each is answered when the log is durable up to its position.
    waiters: Vec<(Lsn, Replier)>,
    trim_to: Lsn,
}

impl Logs {
    /// Reads the journal back, up to its torn tail if it has one. Blocks.
    pub fn open(
        config: &ServerConfig,
        record: &Record,
        run: u32,
        health: &Arc<Health>,
    ) -> Result<Self, ServerError> {
        let start = record.log_starts.journal;
        let journal = Journal::open(config.dir.join("journal"), record.segment_size, start)?;
        let mut index = Index::new(config.log_memory);
        index.keep(&record.log_starts.lives);
        let mut last_group = start;
        let end = journal.scan(start..u64::MAX, |position, appends| {
            last_group = position;
            index.add(position, appends).map_err(|append| {
                journal.damaged(position, &format!("leaves a gap in life {}'s log", append.life))
            })
        })?;
        if end < record.progress.journal {
            return Err(journal.damaged(end, "is lost, though it was once durable"));
        }
        journal.check_tail(end)?;
        // The last server may have been killed between a write and its sync.
        journal.sync(last_group, (end - last_group) as usize)?;
        health.journal.store(end, SeqCst);

        let mut state = State {
            index,
            open: BTreeMap::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            extent: start..end,
            writing: false,
            needed: 0,
        };
        state.open_only_members(&record.view);
        Ok(Self {
            journal,
            run,
            health: health.clone(),
            state: Mutex::new(state),
            work: Notify::new(),
            room_wanted: Notify::new(),
            committed: Notify::new(),
        })
    }

    pub fn has_files(&self) -> bool {
        self.journal.limit() > 0
    }

    /// Queues an append, and has it answered once it is durable. A repeated one is only answered.
    pub async fn append(&self, life: LifeId, at: Lsn, bytes: Bytes, replier: Replier) {
        let mut state = baton_host::until(&self.committed, || {
            Some(self.state.lock()).filter(|state| state.queued_bytes < MAX_QUEUED)
        })
        .await;
        let State { index, open, queue, queued_bytes, .. } = &mut *state;
        let (Some(log), Ok(durable)) = (open.get_mut(&life), index.log(life)) else {
            return baton_host::rare!("storage-append-meets-fence");
        };
        let end = Lsn(at.0.saturating_add(bytes.len() as u64));
        if at == log.accepted {
            log.accepted = end;
            *queued_bytes += bytes.len();
            queue.push_back(Append { life, at, bytes });
        } else if end > log.accepted {
            let cause = format!("it appends at {at} to a log that ends at {}", log.accepted);
            return replier.reply(Err(Error::Invalid(cause)));
        } else {
            baton_host::rare!("storage-append-repeated");
        }
        if end <= durable.extent().end || baton_host::planted!("rule-3-acknowledge-before-sync") {
            replier.reply(Ok(Answer::Done));
        } else {
            log.waiters.push((end, replier));
        }
        drop(state);
        self.work.notify_one();
    }

    /// Notes a trim, which takes effect with the next save. False if the life is fenced.
    pub fn trim(&self, life: LifeId, before: Lsn) -> bool {
        let mut state = self.state.lock();
        let State { index, open, .. } = &mut *state;
        let (Some(log), Ok(durable)) = (open.get_mut(&life), index.log(life)) else { return false };
        log.trim_to = log.trim_to.max(before.min(durable.extent().end));
        baton_host::observe!("log-trimmed", life.0.into(), log.trim_to.0);
        true
    }

    /// Ends for good the logs of the lives that `view` leaves out (rule 1). Their queued appends
    /// are dropped, and any in the group that is being written are waited for.
    pub async fn fence(&self, view: &View) {
        let end = {
            let mut state = self.state.lock();
            state.open_only_members(view);
            state.queue.retain(|append| !is_fenced(view, append.life));
            state.queued_bytes = state.queue.iter().map(|append| append.bytes.len()).sum();
            state.extent.end
        };
        self.committed.notify_waiters();
        self.work.notify_one();
        baton_host::until(&self.committed, || {
            let state = self.state.lock();
            (!state.writing || state.extent.end > end).then_some(())
        })
        .await;
    }

    /// Where the logs that `view` needs start, once the trims so far take effect.
    pub fn starts_to_save(&self, view: &View) -> LogStarts {
        let state = self.state.lock();
        let mut starts = LogStarts { journal: state.extent.end, lives: BTreeMap::new() };
        for life in view.lives().chain(view.unretired.iter().copied()) {
            let trim_to = state.open.get(&life).map_or(Lsn(0), |log| log.trim_to);
            let log = state.index.log(life);
            let (start, group) = log.map_or((Lsn(0), None), |log| log.first_after(trim_to));
            starts.lives.insert(life, start);
            starts.journal = starts.journal.min(group.unwrap_or(u64::MAX));
        }
        starts
    }

    /// Drops what the saved record no longer needs.
    pub fn saved(&self, starts: &LogStarts) {
        let mut state = self.state.lock();
        let retired = state.index.keep(&starts.lives);
        state.extent.start = starts.journal;
        drop(state);
        if !retired.is_empty() {
            drop(baton_host::blocking(move || drop(retired)));
        }
        self.room_wanted.notify_one();
    }

    pub fn extent(&self, life: LifeId) -> Result<Range<Lsn>, Error> {
        Ok(self.state.lock().index.log(life)?.extent())
    }

    /// The durable appends that begin in `range`.
    pub async fn read(
        self: &Arc<Self>,
        life: LifeId,
        range: Range<Lsn>,
    ) -> Result<Vec<Bytes>, Error> {
        loop {
            let found = self.state.lock().index.log(life)?.find(&range);
            let Some(on_disk) = found.on_disk else { return Ok(found.in_memory) };
            baton_host::rare!("storage-log-read-from-disk");
            let (logs, at) = (self.clone(), on_disk.starts.start);
            match baton_host::blocking(move || logs.read_journal(life, &on_disk)).await {
                Ok(older) => return Ok([older, found.in_memory].concat()),
                // A trim meanwhile lets the segments be reused under the reader.
                Err(_) if self.extent(life)?.start > at => {}
                Err(error) => {
                    tracing::error!("{error}");
                    return Err(Error::DamagedLog { life, at });
                }
            }
        }
    }

    fn read_journal(&self, life: LifeId, wanted: &OnDisk) -> Result<Vec<Bytes>, ServerError> {
        let mut found = Vec::new();
        let stopped = self.journal.scan(wanted.groups.clone(), |_, appends| {
            let is_wanted = |one: &Append| one.life == life && wanted.starts.contains(&one.at);
            found.extend(appends.into_iter().filter(is_wanted).map(|append| append.bytes));
            Ok(())
        })?;
        if found.len() == wanted.count {
            Ok(found)
        } else {
            Err(self.journal.damaged(stopped, "is lost"))
        }
    }

    /// Reads the wanted part of the journal back from disk, and describes the first damage in it.
    pub async fn verify(self: &Arc<Self>) -> Result<(), String> {
        let logs = self.clone();
        baton_host::blocking(move || {
            let Range { mut start, end } = logs.state.lock().extent.clone();
            loop {
                let mut sound = start;
                let scanned = logs.journal.scan(start..end, |position, _| {
                    sound = position;
                    Ok(())
                });
                let error = match scanned {
                    Ok(stopped) if stopped >= end => return Ok(()),
                    Ok(stopped) => logs.journal.damaged(stopped, "is lost"),
                    Err(error) => error,
                };
                // What was trimmed meanwhile may have been overwritten.
                let wanted_from = logs.state.lock().extent.start;
                if wanted_from <= sound {
                    return Err(error.to_string());
                }
                start = wanted_from;
            }
        })
        .await
    }
}

impl State {
    fn open_only_members(&mut self, view: &View) {
        self.open.retain(|&life, _| !is_fenced(view, life));
        for life in view.lives() {
            let accepted = self.index.log(life).map_or(Lsn(0), |log| log.extent().end);
            self.open.entry(life).or_insert(OpenLog { accepted, ..OpenLog::default() });
        }
    }
}

//! The lives' logs: appending with group commit, fencing, trimming and reading.
//!
//! Appends from all lives wait in one queue. The writer takes all that are there as a group, writes
//! and syncs it, and only then shows it to readers and acknowledges it (rule 3).

mod index;
mod intake;
mod journal;
mod packing;
mod pause;
mod retention;
mod segment;
mod writer;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use baton_model::{LifeId, Lsn};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::control::{LogStarts, Record};
use super::health::Health;
use super::service::Fence;
use super::{ServerConfig, ServerError};
use crate::Error;
use crate::agreement::Extents;
use index::{Index, Log, OnDisk};
use intake::Intake;
use journal::{Append, Group, Journal};
use retention::Backlog;

/// How many reads of the journal run at once. Each takes a thread, and a few copies of a whole group.
const MAX_READS: usize = 4;

pub struct Logs {
    journal: Journal,
    max_queued: usize,
    reading: Semaphore,
    fence: Fence,
    health: Arc<Health>,
    state: Mutex<State>,
    /// Wakes the writer.
    work: Notify,
    /// Wakes the task that prepares segments.
    room_wanted: Notify,
    /// Wakes the task that has them recorded.
    segment_added: Notify,
    /// Wakes those who wait for a group to finish.
    committed: Notify,
    /// Wakes the task that packs segments.
    packing_wanted: Notify,
    /// Held while a segment is added, replaced or deleted.
    renaming: tokio::sync::Mutex<()>,
}

struct State {
    index: Index,
    /// One for each log of the index.
    intakes: BTreeMap<LifeId, Intake>,
    queue: VecDeque<Append>,
    queued_bytes: usize,
    /// The part of the journal that is durable and still wanted.
    extent: Range<u64>,
    /// The control record lists the segments up to here, and only those may be written.
    recorded_limit: u64,
    /// The journal must reach this far for the first queued append to fit.
    needed: u64,
    /// The part of the extent that only holds want, as of the last save, and the bytes of log that they keep.
    held: Range<u64>,
    held_log: u64,
    /// How much room that part may take before it is packed.
    unpacked_limit: u64,
    /// The segments before this one have had their turn to be packed.
    first_untried: u64,
    /// The segments that only backups keep, likewise, and since when they have kept the first.
    held_segments: Option<(std::ops::Range<u64>, baton_host::Instant)>,
    backlog: Option<Arc<Backlog>>,
    pause: Option<pause::Pause>,
}

impl Logs {
    /// Reads the journal back, up to its torn tail if it has one. Blocks.
    pub fn open(
        config: &ServerConfig,
        record: &Record,
        fence: &Fence,
        health: &Arc<Health>,
    ) -> Result<Self, ServerError> {
        let LogStarts { journal: start, limit, .. } = record.log_starts;
        let journal = Journal::open(config.dir.join("journal"), record.segment_size, start..limit)?;
        let mut index = Index::new(config.log_memory);
        index.keep(&record.log_starts.lives);
        let mut last_group = start;
        let skipped = record.lineage.last_skipped_life();
        let end = journal.scan(start..u64::MAX, |position, Group { appends, follows }| {
            // An older record would pass over the logs of the lives that it has not heard of.
            if !baton_host::planted!("control-ignores-the-journal") {
                record.require_save(follows, "the journal", &config.dir)?;
            }
            last_group = position;
            index.add_stored(position, appends, skipped).map_err(|append| {
                journal.damaged(position, &format!("leaves a gap in life {}'s log", append.life))
            })
        })?;
        if end < record.progress.journal {
            return Err(journal.damaged(end, "is lost, though it was once durable"));
        }
        journal.check_tail(end, record.versions.is_none())?;
        // The last server may have been killed between a write and its sync.
        journal.sync(last_group, (end - last_group) as usize)?;
        health.journal.store(end, SeqCst);

        let mut state = State {
            index,
            intakes: BTreeMap::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            extent: record.backlog.as_ref().map_or(start, |backlog| backlog.journal)..end,
            recorded_limit: 0,
            needed: 0,
            held: 0..0,
            held_log: 0,
            unpacked_limit: u64::MAX,
            first_untried: 0,
            held_segments: None,
            backlog: Backlog::of(record, end),
            pause: None,
        };
        state.match_intakes(&record.log_starts);
        for (life, intake) in &mut state.intakes {
            // An epoch's decree may have taken back a trim.
            let decided = record.acceptor.decree.ended.get(life).map(|extent| extent.start);
            let trim = record.trims.get(life).copied().unwrap_or_default();
            intake.trim_to = decided.map_or(trim, |start| start.min(trim));
        }
        Ok(Self {
            journal,
            max_queued: config.queued_append_bytes,
            reading: Semaphore::new(MAX_READS),
            fence: fence.clone(),
            health: health.clone(),
            state: Mutex::new(state),
            work: Notify::new(),
            room_wanted: Notify::new(),
            segment_added: Notify::new(),
            committed: Notify::new(),
            packing_wanted: Notify::new(),
            renaming: Default::default(),
        })
    }

    pub fn disk_use(&self) -> u64 {
        self.journal.size()
    }

    /// Notes a trim, which takes effect with the next save. False if it changes nothing.
    pub fn trim(&self, life: LifeId, before: Lsn) -> bool {
        let State { index, intakes, .. } = &mut *self.state.lock();
        let (Some(intake), Some(log)) = (intakes.get_mut(&life), index.log(life)) else {
            return false;
        };
        let start = log.first_after(intake.trim_to).0;
        intake.trim_to = intake.trim_to.max(before.min(log.extent().end));
        log.first_after(intake.trim_to).0 > start
    }

    /// Takes back any trim past `start`, as far as a hold has kept the log.
    pub fn keep_from(&self, life: LifeId, start: Lsn) {
        if let Some(intake) = self.state.lock().intakes.get_mut(&life) {
            intake.trim_to = intake.trim_to.min(start);
        }
    }

    /// Waits until there is a segment that the next save would make usable.
    pub async fn until_segment_added(&self) {
        let is_added = || self.journal.limit() > self.state.lock().recorded_limit;
        baton_host::until_true(&self.segment_added, is_added).await;
    }

    /// The durable part of a log.
    pub fn extent(&self, life: LifeId) -> Result<Range<Lsn>, Error> {
        let extent = self.state.lock().index.log(life).map(Log::extent);
        extent.ok_or_else(|| self.missing(life))
    }

    /// The durable part of each log, once the trims so far take effect.
    pub fn extents(&self) -> Extents {
        let state = self.state.lock();
        let extent = |&life| Some((life, state.start(life).0..state.index.log(life)?.extent().end));
        state.intakes.keys().filter_map(extent).collect()
    }

    /// The durable part of each log, with what is trimmed and still kept.
    pub fn kept(&self) -> Extents {
        let state = self.state.lock();
        let extent = |&life| Some((life, state.index.log(life)?.extent()));
        state.intakes.keys().filter_map(extent).collect()
    }

    /// The last durable append of a log, unless none is kept.
    pub async fn last_append(self: &Arc<Self>, life: LifeId) -> Result<Option<Bytes>, Error> {
        let last = self.state.lock().index.log(life).map(|log| {
            let end = log.extent().end;
            log.first_after(Lsn(end.0.saturating_sub(1))).0..end
        });
        Ok(self.read(life, last.ok_or_else(|| self.missing(life))?).await?.1.pop())
    }

    /// Whether a log is durable up to `end`, or is no longer needed.
    pub fn holds(&self, life: LifeId, end: Lsn) -> bool {
        match self.extent(life) {
            Ok(extent) => extent.end >= end,
            Err(error) => error != Error::Behind || end == Lsn(0),
        }
    }

    pub async fn until_held(&self, life: LifeId, end: Lsn) {
        baton_host::until_true(&self.committed, || self.holds(life, end)).await;
    }

    fn missing(&self, life: LifeId) -> Error {
        let is_retired = self.fence.read().decree.view.has_retired(life);
        if is_retired { Error::LogRetired(life) } else { Error::Behind }
    }

    /// The appends that begin in `range`, and where the first begins. All of it must be durable.
    pub async fn read(
        self: &Arc<Self>,
        life: LifeId,
        range: Range<Lsn>,
    ) -> Result<(Lsn, Vec<Bytes>), Error> {
        loop {
            let found = {
                let state = self.state.lock();
                let log = state.index.log(life).filter(|log| log.extent().end >= range.end);
                log.ok_or_else(|| self.missing(life))?.find(&range)
            };
            let Some(on_disk) = found.on_disk else { return Ok((found.at, found.in_memory)) };
            baton_host::rare!("storage-log-read-from-disk");
            let (logs, at, _turn) = (self.clone(), found.at, self.reading.acquire().await);
            match baton_host::blocking(move || logs.read_journal(life, &on_disk)).await {
                Ok((at, older)) => return Ok((at, [older, found.in_memory].concat())),
                // A trim meanwhile lets the segments be reused under the reader.
                Err(_) if self.extent(life)?.start > at => {}
                Err(error) => {
                    tracing::error!(%life, %error, "a log is damaged");
                    return Err(Error::DamagedLog { life, at });
                }
            }
        }
    }

    /// Returns where the first of the appends begins, too.
    fn read_journal(
        &self,
        life: LifeId,
        wanted: &OnDisk,
    ) -> Result<(Lsn, Vec<Bytes>), ServerError> {
        let (mut found, mut at, mut next) = (Vec::new(), wanted.listed, wanted.listed);
        let stopped = self.journal.scan(wanted.groups.clone(), |_, Group { appends, .. }| {
            for append in appends.into_iter().filter(|it| it.life == life && !it.bytes.is_empty()) {
                if append.at == next && next < wanted.starts.end {
                    next = append.end();
                    match append.at < wanted.starts.start {
                        true => at = next,
                        false => found.push(append.bytes),
                    }
                }
            }
            Ok(())
        })?;
        if next >= wanted.starts.end {
            Ok((at, found))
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
    fn match_intakes(&mut self, starts: &LogStarts) {
        self.intakes.retain(|life, _| starts.lives.contains_key(life));
        for &life in starts.lives.keys() {
            let end = self.index.log(life).expect("the index keeps the same logs").extent().end;
            self.intakes.entry(life).or_insert_with(|| Intake::starting_at(end));
        }
    }

    /// Where a log starts once it is trimmed, and the group that holds that append.
    fn start(&self, life: LifeId) -> (Lsn, Option<u64>) {
        let trim_to = self.intakes.get(&life).map_or(Lsn(0), |intake| intake.trim_to);
        self.index.log(life).map_or((Lsn(0), None), |log| log.first_after(trim_to))
    }
}

//! Which parts of the logs are kept, and which of those a start must read.
//!
//! A backup that has fallen behind holds gigabytes, and no client should wait for a restarted server
//! to read them. So the control record lists that *backlog* apart. The server starts as if the
//! backups' holds had lapsed, but leaves their part of the journal alone, and indexes it when one asks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{LifeId, Lsn, View};
use bytes::Bytes;
use tokio::sync::OnceCell;

use super::index::Index;
use super::journal::{Group, Journal};
use super::{Logs, State};
use crate::Error;
use crate::hold::Positions;
use crate::server::control::{LogStarts, Record};
use crate::server::holds::Holds;

/// Where the logs start, once the trims so far take effect.
pub struct Retention {
    /// Of what this run has in its index.
    indexed: LogStarts,
    /// Of what the next run reads as it starts.
    pub read_at_start: LogStarts,
    /// Of all that is kept, if that is more.
    pub backlog: Option<LogStarts>,
}

/// What was kept for backups alone when this run began.
pub(super) struct Backlog {
    starts: LogStarts,
    /// Where this run's index took over. It has none of the retired logs.
    ends: Positions,
    journal_end: u64,
    skipped: LifeId,
    index: OnceCell<Index>,
}

impl Backlog {
    pub fn of(record: &Record, journal_end: u64) -> Option<Arc<Self>> {
        let (starts, ends) = (record.backlog.clone()?, record.log_starts.lives.clone());
        let skipped = record.lineage.last_skipped_life();
        Some(Arc::new(Self { starts, ends, journal_end, skipped, index: OnceCell::new() }))
    }

    fn is_wanted(&self, holds: &Holds) -> bool {
        let is_before_end = |life, from| self.ends.get(life).is_none_or(|&end| from < end);
        let mut lives = self.starts.lives.keys();
        lives.any(|life| holds.start_of(*life).is_some_and(|from| is_before_end(life, from)))
    }

    /// Blocks. Damage ends the index early, so it fails only the backups that need more.
    fn scan(&self, journal: &Journal) -> Index {
        rare!("storage-indexes-a-backlog");
        let mut index = Index::new(0);
        index.keep(&self.starts.lives);
        let add = |position, Group { appends, .. }| {
            let added = match planted!("backlog-takes-a-stale-piece-for-a-gap") {
                true => index.add(position, appends),
                false => index.add_stored(position, appends, self.skipped),
            };
            index.thin(position);
            added.map_err(|_| journal.damaged(position, "leaves a gap"))
        };
        if let Err(error) = journal.scan(self.starts.journal..self.journal_end, add) {
            tracing::warn!(%error, "cannot read all the logs that were kept for a backup");
        }
        index
    }
}

impl LogStarts {
    fn include(&mut self, life: LifeId, (start, group): (Lsn, Option<u64>)) {
        self.lives.entry(life).and_modify(|kept| *kept = start.min(*kept)).or_insert(start);
        self.journal = self.journal.min(group.unwrap_or(u64::MAX));
    }
}

impl State {
    fn with_held(&self, mut starts: LogStarts, holds: &Holds) -> LogStarts {
        for &life in self.intakes.keys() {
            if let Some((log, from)) = self.index.log(life).zip(holds.start_of(life)) {
                starts.include(life, log.first_after(from));
            }
        }
        starts
    }
}

impl Logs {
    /// What `view` and the holds need.
    pub fn retention(&self, view: &View, holds: &Holds) -> Retention {
        let limit = self.journal.limit();
        let mut state = self.state.lock();
        let mut unheld = LogStarts { journal: state.extent.end, limit, lives: BTreeMap::new() };
        for life in view.lives().chain(view.unretired.iter().copied()) {
            unheld.include(life, state.start(life));
        }
        let indexed = state.with_held(unheld.clone(), holds);
        let mut kept = indexed.clone();
        state.backlog.take_if(|it| !it.is_wanted(holds) || planted!("storage-drops-a-backlog"));
        if let Some(Backlog { starts, .. }) = state.backlog.as_deref() {
            for (&life, &start) in &starts.lives {
                kept.include(life, (start, Some(starts.journal)));
            }
        }
        let held_of = |(life, from): (&LifeId, &Lsn)| {
            let end = || Some(state.index.log(*life)?.extent().end);
            Some(unheld.lives.get(life).copied().or_else(end)?.0.saturating_sub(from.0))
        };
        state.held_log = kept.lives.iter().filter_map(held_of).sum();
        state.held = kept.journal..unheld.journal;
        let needed = state.with_held(unheld, &holds.without_backups());
        let [first, end] = [kept.journal, needed.journal].map(|at| at / self.journal.segment_size);
        let earlier = state.held_segments.take().filter(|(held, _)| held.start == first);
        let since = earlier.map_or_else(baton_host::now, |(_, since)| since);
        state.held_segments = (first < end).then_some((first..end, since));
        let is_long = needed.journal - kept.journal > self.journal.segment_size;
        if state.backlog.is_some() || is_long && !planted!("storage-starts-with-its-backlog") {
            Retention { indexed, read_at_start: needed, backlog: Some(kept) }
        } else {
            Retention { indexed, read_at_start: kept, backlog: None }
        }
    }

    /// The bytes of log that holds keep, or the room that those take if that is more.
    pub fn held_bytes(&self) -> u64 {
        let is_packing = self.next_to_pack().is_some();
        let state = self.state.lock();
        let room = self.journal.size_of(state.held.clone());
        // One trim may leave many segments to the holds at once, and those need time to be packed.
        state.held_log.max(if is_packing { room / 3 * 2 } else { room })
    }

    /// How many segments only backups keep, or 0 unless they have kept the first for this long.
    pub fn segments_held_for(&self, time: std::time::Duration) -> u64 {
        let held = self.state.lock().held_segments.clone();
        held.filter(|(_, since)| since.elapsed() >= time).map_or(0, |(it, _)| it.end - it.start)
    }

    /// Drops what the saved record no longer needs.
    pub fn saved(&self, Retention { indexed, backlog, read_at_start }: &Retention) {
        let mut state = self.state.lock();
        let retired = state.index.keep(&indexed.lives);
        let packed = state.first_untried * self.journal.segment_size;
        state.index.thin(packed.min(read_at_start.journal));
        state.match_intakes(indexed);
        state.extent.start = backlog.as_ref().unwrap_or(indexed).journal;
        state.recorded_limit = indexed.limit;
        drop(state);
        self.work.notify_one();
        self.committed.notify_waiters();
        if !retired.is_empty() {
            drop(baton_host::blocking(move || drop(retired)));
        }
        self.room_wanted.notify_one();
        self.packing_wanted.notify_waiters();
    }

    /// Like [`Self::read`], but it reaches into the backlog, and fails if part of `range` is gone.
    pub async fn read_held(
        self: &Arc<Self>,
        life: LifeId,
        range: Range<Lsn>,
    ) -> Result<(Lsn, Vec<Bytes>), Error> {
        let split = match self.extent(life) {
            Err(Error::LogRetired(_)) => range.end,
            extent => extent?.start.min(range.end),
        };
        if split <= range.start {
            return self.read_untrimmed(life, range).await;
        }
        let older = self.read_backlog(life, range.start..split).await;
        let (at, mut appends) = older.ok_or(Error::NotHeld(life))?;
        if split < range.end {
            appends.extend(self.read_untrimmed(life, split..range.end).await?.1);
        }
        Ok((at, appends))
    }

    async fn read_untrimmed(
        self: &Arc<Self>,
        life: LifeId,
        range: Range<Lsn>,
    ) -> Result<(Lsn, Vec<Bytes>), Error> {
        let read = self.read(life, range.clone()).await;
        match self.extent(life) {
            Err(Error::LogRetired(_)) => Err(Error::NotHeld(life)),
            Ok(extent) if extent.start > range.start => Err(Error::NotHeld(life)),
            _ => read,
        }
    }

    async fn read_backlog(
        self: &Arc<Self>,
        life: LifeId,
        range: Range<Lsn>,
    ) -> Option<(Lsn, Vec<Bytes>)> {
        let backlog = self.state.lock().backlog.clone()?;
        let scan = || {
            let (logs, backlog) = (self.clone(), backlog.clone());
            baton_host::blocking(move || backlog.scan(&logs.journal))
        };
        let log = backlog.index.get_or_init(scan).await.log(life)?;
        let covers = log.extent().start <= range.start && range.end <= log.extent().end;
        let found = covers.then(|| log.find(&range))?;
        let Some(on_disk) = found.on_disk else { return Some((found.at, Vec::new())) };
        let (logs, _turn) = (self.clone(), self.reading.acquire().await);
        let appends = baton_host::blocking(move || logs.read_journal(life, &on_disk));
        appends.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::super::journal::Append;
    use super::*;
    use crate::server::frame::{self, Stamp};

    /// What a backlog has of two logs. An epoch has brought the first back, and a piece of its
    /// earlier copy lies before the fresh one.
    fn extents_behind_a_stale_piece() -> [Range<Lsn>; 2] {
        let journal = Journal::open("/data/journal".into(), 64 << 10, 0..0).unwrap();
        journal.extend(0).unwrap();
        let mut journal_end = 0;
        for (life, at) in [(1, 20), (1, 0), (2, 0), (1, 10), (1, 20), (2, 10)] {
            let append = Append { life: LifeId(life), at: Lsn(at), bytes: vec![7; 10].into() };
            let group = Group { appends: vec![append], follows: 0 };
            let payload = postcard::to_extend(&group, Vec::new()).unwrap();
            let frame = frame::seal(Stamp { run: 1, place: journal_end }, &payload);
            journal.write(journal_end, &frame).unwrap();
            journal_end += frame.len() as u64;
        }
        let lives = [LifeId(1), LifeId(2)];
        let starts = LogStarts { lives: lives.map(|it| (it, Lsn(0))).into(), ..Default::default() };
        let (ends, index) = Default::default();
        let index = Backlog { starts, ends, journal_end, skipped: lives[0], index }.scan(&journal);
        lives.map(|life| index.log(life).unwrap().extent())
    }

    #[test]
    fn a_stale_piece_of_a_log_does_not_end_a_backlog() {
        for bug in [None, Some("backlog-takes-a-stale-piece-for-a-gap")] {
            let planted = bug.map(String::from);
            let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
            let scan = async { baton_host::blocking(extents_behind_a_stale_piece).await };
            let extents = baton_simhost::run_with(config, scan).output;
            let is_whole = extents == [Lsn(0)..Lsn(30), Lsn(0)..Lsn(20)];
            assert_eq!(is_whole, bug.is_none(), "{bug:?}: {extents:?}");
        }
    }
}

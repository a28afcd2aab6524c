//! Where each durable append lies in the journal, and the bytes of the newest ones.
//!
//! A backup may hold tens of millions of appends. So that part of a log is *thinned*: only some are listed,
//! and the others are found by reading on from those.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use baton_model::{LifeId, Lsn};
use bytes::Bytes;

use super::journal::Append;

/// An append that is not listed lies within this many bytes of the journal after one that is.
const STRIDE: u64 = 1 << 20;

struct Entry {
    at: Lsn,
    /// The position of its group.
    group: u64,
}

/// The durable part of one life's log.
pub struct Log {
    entries: VecDeque<Entry>,
    /// How many of the first entries may be followed by appends that are not listed.
    thinned: usize,
    /// The bytes of the last few entries.
    recent: VecDeque<Bytes>,
    recent_bytes: usize,
    end: Lsn,
}

impl Log {
    fn starting_at(start: Lsn) -> Self {
        Self {
            entries: VecDeque::new(),
            thinned: 0,
            recent: VecDeque::new(),
            recent_bytes: 0,
            end: start,
        }
    }

    pub fn extent(&self) -> Range<Lsn> {
        self.entries.front().map_or(self.end, |first| first.at)..self.end
    }

    /// The start of the first append that ends after `lsn`, and its group, or else the log's end.
    /// Where the log is thinned, it may be an earlier append.
    pub fn first_after(&self, lsn: Lsn) -> (Lsn, Option<u64>) {
        let index = self.entries.partition_point(|entry| entry.at <= lsn).saturating_sub(1);
        match self.entries.get(index) {
            Some(entry) if lsn < self.end => (entry.at, Some(entry.group)),
            _ => (self.end, None),
        }
    }

    fn forget_oldest_bytes(&mut self) {
        self.recent_bytes -= self.recent.pop_front().map_or(0, |bytes| bytes.len());
    }

    fn trim(&mut self, start: Lsn) {
        let count = self.entries.partition_point(|entry| entry.at < start);
        self.entries.drain(..count);
        self.thinned = self.thinned.saturating_sub(count);
        while self.recent.len() > self.entries.len() {
            self.forget_oldest_bytes();
        }
    }

    /// Thins the groups before `position`. The last append stays listed, and so do those in memory.
    fn thin(&mut self, position: u64) {
        let on_disk = self.entries.len().saturating_sub(self.recent.len().max(1));
        let end = self.entries.partition_point(|entry| entry.group < position).min(on_disk);
        let start = self.thinned;
        for index in start..end {
            let last = self.thinned.checked_sub(1).map(|last| self.entries[last].group);
            if last.is_none_or(|last| self.entries[index].group >= last + STRIDE) {
                self.entries.swap(self.thinned, index);
                self.thinned += 1;
            }
        }
        self.entries.drain(self.thinned..end.max(self.thinned));
    }

    pub fn find(&self, range: &Range<Lsn>) -> Found {
        let index = |lsn| self.entries.partition_point(|entry| entry.at < lsn);
        let start_of = |index| self.entries.get(index).map_or(self.end, |entry: &Entry| entry.at);
        let range = range.start..range.end.max(range.start);
        let (mut first, end) = (index(range.start), index(range.end));
        if (1..=self.thinned).contains(&first) && start_of(first) > range.start {
            first -= 1;
        }
        let first_recent = self.entries.len() - self.recent.len();
        let split = first_recent.clamp(first, end);
        let on_disk = (first < split).then(|| {
            let (first_entry, last_entry) = (&self.entries[first], &self.entries[split - 1]);
            let last_group = match self.entries.get(split).filter(|_| split <= self.thinned) {
                Some(next) => next.group.min(last_entry.group + STRIDE),
                None => last_entry.group,
            };
            OnDisk {
                groups: first_entry.group..last_group + 1,
                listed: first_entry.at,
                starts: range.start..range.end.min(start_of(split)),
            }
        });
        let in_memory = (split..end).map(|index| self.recent[index - first_recent].clone());
        Found { at: start_of(first), on_disk, in_memory: in_memory.collect() }
    }
}

/// A run of appends. The older ones may have to be read from the journal.
pub struct Found {
    /// Where the first begins, or a listed one before it if it is on disk.
    pub at: Lsn,
    pub on_disk: Option<OnDisk>,
    pub in_memory: Vec<Bytes>,
}

pub struct OnDisk {
    pub groups: Range<u64>,
    /// The start of an append in the first of those groups, from which the others follow.
    pub listed: Lsn,
    pub starts: Range<Lsn>,
}

pub struct Index {
    logs: BTreeMap<LifeId, Log>,
    memory: usize,
}

impl Index {
    /// Keeps at most `memory` bytes of appends.
    pub fn new(memory: usize) -> Self {
        Self { logs: BTreeMap::new(), memory }
    }

    pub fn log(&self, life: LifeId) -> Option<&Log> {
        self.logs.get(&life)
    }

    /// Keeps exactly these logs, each from the given position. Returns the deleted ones, which can
    /// take a while to free.
    pub fn keep(&mut self, starts: &BTreeMap<LifeId, Lsn>) -> Vec<(LifeId, Log)> {
        for (&life, &start) in starts {
            self.logs.entry(life).or_insert_with(|| Log::starting_at(start)).trim(start);
        }
        self.logs.extract_if(.., |life, _| !starts.contains_key(life)).collect()
    }

    pub fn thin(&mut self, position: u64) {
        self.logs.values_mut().for_each(|log| log.thin(position));
    }

    /// Like [`Self::add`], for a group that an earlier run wrote. Lives up to `skipped` ended in an epoch.
    pub fn add_stored(
        &mut self,
        position: u64,
        mut appends: Vec<Append>,
        skipped: LifeId,
    ) -> Result<(), Append> {
        // An epoch may have brought back a log that was dropped here, so that it was copied afresh.
        // Pieces of the earlier copy can lie before that, and are passed over unless they fit.
        for append in appends.extract_if(.., |append| append.life <= skipped) {
            let _stale = self.add(position, vec![append]);
        }
        self.add(position, appends)
    }

    /// Adds the appends of the group at `position`, except those that are retired or trimmed.
    /// Fails with the first one that would leave a gap.
    pub fn add(&mut self, position: u64, appends: Vec<Append>) -> Result<(), Append> {
        for append in appends {
            let Some(log) = self.logs.get_mut(&append.life) else { continue };
            if append.bytes.is_empty() {
                if append.at > log.end {
                    *log = Log::starting_at(append.at);
                }
            } else if append.at == log.end {
                log.entries.push_back(Entry { at: append.at, group: position });
                log.end = append.end();
                log.recent_bytes += append.bytes.len();
                log.recent.push_back(append.bytes);
            } else if append.end() > log.extent().start {
                return Err(append);
            }
        }
        while self.logs.values().map(|log| log.recent_bytes).sum::<usize>() > self.memory {
            let largest = self.logs.values_mut().max_by_key(|log| log.recent_bytes);
            largest.expect("some log holds the bytes").forget_oldest_bytes();
        }
        Ok(())
    }
}

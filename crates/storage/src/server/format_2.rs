//! The control record as format 2 stored it.

use std::collections::BTreeMap;

use baton_model::{LifeId, Lsn};
use serde::Deserialize;

use super::control::{self, LogStarts};
use super::holds::Holds;
use super::mirror::{Copied, Lineage, Place};
use crate::agreement::Acceptor;
use crate::history::{History, Progress, Witness};
use crate::hold::Wanted;
use crate::seats::MAX_MIRRORS;

#[derive(Deserialize)]
pub struct Record {
    history: History,
    progress: Progress,
    block_size: usize,
    segment_size: u64,
    block_files: usize,
    place: Place,
    acceptor: Acceptor,
    cursors: [Option<Witness>; MAX_MIRRORS],
    ceiling: u64,
    journal_start: u64,
    log_starts: BTreeMap<LifeId, Lsn>,
    holds: Holds,
}

impl Record {
    pub fn upgrade(self) -> control::Record {
        // It did not count its segments. But a server that has stored a life's blocks has one at least.
        let has_journal = self.progress.blocks > 0 && !self.log_starts.is_empty();
        let limit = self.journal_start + u64::from(has_journal);
        let view = &self.acceptor.decree.view;
        let unstored = Wanted { from: self.log_starts.clone(), last_life: view.last_life };
        let copied = Copied { view: view.number, unstored, departed: 0 };
        control::Record {
            witnesses: self.cursors,
            rebuilt_in: self.place.restored_in,
            trims: BTreeMap::new(),
            is_unchecked: self.place.needs_others(),
            restarts: Default::default(),
            history: self.history,
            progress: self.progress,
            block_size: self.block_size,
            segment_size: self.segment_size,
            block_files: self.block_files,
            versions: None,
            place: self.place,
            acceptor: self.acceptor,
            cursors: self.cursors,
            ceiling: self.ceiling,
            log_starts: LogStarts { journal: self.journal_start, limit, lives: self.log_starts },
            holds: self.holds,
            lineage: Lineage::default(),
            copied,
            origin: None,
            arriving_at: None,
            moved_from: Vec::new(),
            awaited_blocks: Default::default(),
        }
    }
}

//! The record of this node's recent recoveries.

use std::collections::VecDeque;
use std::time::{Duration, UNIX_EPOCH};

use baton_host::Instant;
use baton_locks::Event;
use baton_model::{LifeId, View, ViewNumber};
use baton_recovery::Replayed;

use super::Recovery;
use crate::{Cache, RecoveryReport};

const KEPT: usize = 32;

#[derive(Clone, Copy, Debug)]
pub(super) enum Phase {
    Remaster,
    Scan,
    Replay,
}

#[derive(Default)]
pub(super) struct Reports {
    members: Vec<LifeId>,
    recent: VecDeque<(Instant, RecoveryReport)>,
}

impl Reports {
    /// A view that only retires logs continues the last recovery.
    pub(super) fn begin(&mut self, view: &View) {
        if view.lives().eq(self.members.iter().copied()) {
            // The logs may be retired on the strength of an earlier view's replay.
            if view.unretired.is_empty() {
                self.end(view, Phase::Scan);
                self.end(view, Phase::Replay);
            }
            return;
        }
        self.members = view.lives().collect();
        let since_1970 = baton_host::wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        let nothing_to_do = view.unretired.is_empty().then_some(0.0);
        let report = RecoveryReport {
            view: view.number,
            started_us: since_1970.as_micros() as u64,
            scan_ms: nothing_to_do,
            replay_ms: nothing_to_do,
            ..RecoveryReport::default()
        };
        if self.recent.len() == KEPT {
            self.recent.pop_front();
        }
        self.recent.push_back((baton_host::now(), report));
    }

    pub(super) fn end(&mut self, view: &View, phase: Phase) {
        let Some((started, report)) = self.recent.back_mut() else { return };
        let end = match phase {
            Phase::Remaster => &mut report.remaster_ms,
            Phase::Scan => &mut report.scan_ms,
            Phase::Replay => &mut report.replay_ms,
        };
        if end.is_none() && report.view <= view.number {
            let ms = *end.insert(started.elapsed().as_secs_f64() * 1000.0);
            tracing::info!(view = %view.number, ?phase, ms, "a phase of recovery has ended");
        }
    }

    /// Whether the members changed less than `time` ago.
    pub(super) fn is_within(&self, time: Duration) -> bool {
        self.recent.back().is_some_and(|(started, _)| started.elapsed() < time)
    }

    /// Counts the locks of a bucket that moved in view `epoch`.
    pub(super) fn count_rebuilt(&mut self, epoch: ViewNumber, locks: usize) {
        if let Some((_, report)) = self.recent.iter_mut().rfind(|(_, it)| it.view <= epoch) {
            report.locks_touched += locks as u64;
        }
    }

    /// Also speaks for the recoveries that a later view ended before they were counted.
    pub(super) fn count_locks(&mut self, locks: usize) {
        for (age, (_, report)) in self.recent.iter_mut().rev().enumerate() {
            if age > 0 && report.locks_total > 0 {
                return;
            }
            report.locks_total = locks as u64;
        }
    }

    pub(super) fn count_log(&mut self, bytes: u64) {
        if let Some(report) = self.running() {
            report.log_bytes += bytes;
        }
    }

    pub(super) fn count_blocks(&mut self, blocks: usize) {
        if let Some(report) = self.running().filter(|report| report.scan_ms.is_none()) {
            report.blocks_logged = blocks as u64;
        }
    }

    fn running(&mut self) -> Option<&mut RecoveryReport> {
        let (_, report) = self.recent.back_mut()?;
        (report.remaster_ms.is_none() || report.replay_ms.is_none()).then_some(report)
    }
}

impl Recovery {
    pub(crate) fn note(&self, event: Event) {
        match event {
            Event::LockRepaired => {
                self.reports.lock().running().into_iter().for_each(|it| it.locks_touched += 1);
            }
            Event::Inherited(count) => {
                self.reports
                    .lock()
                    .running()
                    .into_iter()
                    .for_each(|it| it.locks_touched += count as u64);
                self.standby.answered.notify_waiters();
            }
            Event::Settled => self.progress.notify_waiters(),
        }
    }

    pub(crate) fn note_replay(&self, replayed: &Replayed) {
        if let Some(report) = self.reports.lock().running() {
            report.blocks_replayed += u64::from(replayed.page.version > replayed.stored);
            report.blocks_from_past_image += u64::from(replayed.from_past_image);
        }
    }
}

impl Cache {
    /// The most recent recoveries that this life took part in, oldest first.
    pub fn recoveries(&self) -> Vec<RecoveryReport> {
        let reports = self.0.recovery.reports.lock();
        reports.recent.iter().map(|(_, report)| report.clone()).collect()
    }
}

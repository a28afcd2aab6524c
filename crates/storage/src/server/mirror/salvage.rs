//! The decree with which an epoch begins: a consistent cut of the two folders that go on.
//!
//! If one of them was rolled back, the two may hold an append without one that it depends on, or a
//! trim without the blocks that allowed it. So the decree brings back the logs that their blocks may be
//! behind on, and ends each where nothing is missing ([`crate::holdings`]). After a plain power loss
//! nothing is missing, and nothing is dropped.

use std::ops::Range;
use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{LifeId, Lsn, View};

use crate::agreement::{Decree, Extents};
use crate::holdings::{Holdings, Needs, cut_back};
use crate::protocol::{Answer, MAX_LOG_READ, Report, Request};
use crate::server::service::Service;
use crate::{Error, Frontier};

/// Reads what an append depends on. Storage does not know the format of the logs.
pub type Dependencies = fn(&[u8]) -> Frontier;

impl Service {
    pub(super) fn holdings(&self) -> Holdings {
        // This is read first, so that the logs reach at least as far as it says.
        let copied = self.record.lock().copied.clone();
        let finals = self.holds.lock().finals.clone();
        Holdings { view: copied.view, unstored: copied.unstored, logs: self.logs.kept(), finals }
    }

    /// The last life from before the newest epoch.
    pub fn last_skipped_life(&self) -> LifeId {
        self.record.lock().lineage.last_skipped_life()
    }

    /// Whether an epoch has begun, and its decree is still to come.
    pub fn awaits_cut(&self) -> bool {
        self.last_skipped_life() > self.decree().view.last_life
    }

    /// Whether this mirror lacks a part of `range` that an epoch has brought back. A reader would take
    /// it for trimmed, so it must ask the other mirror.
    pub fn lacks_revived(&self, life: LifeId, range: &Range<Lsn>) -> bool {
        let is_lacking = |decided: &Range<Lsn>| {
            self.logs.extent(life).is_ok_and(|kept| kept.start > range.start.max(decided.start))
        };
        life <= self.last_skipped_life()
            && !self.awaits_cut()
            && self.decree().ended.get(&life).is_some_and(is_lacking)
    }

    /// The view and the logs that must follow `last`, once both folders can be asked. The view evicts
    /// every member, because their caches may hold what was given up, and skips the lives that may
    /// have been admitted.
    pub async fn cut_for_epoch(self: &Arc<Self>, last: &Decree) -> Option<(Arc<View>, Extents)> {
        let (last_life, view) = (self.last_skipped_life(), &last.view);
        let other = self.survey().await.into_iter().find(|(_, report)| report.votes)?.1;
        let folders = [self.report(), other];
        let holdings = Holdings::together(folders.iter().map(|report| &report.holdings));
        let mut logs = holdings.to_replay(view);
        logs.retain(|&life, _| !view.has_retired(life) || !planted!("epochs-revive-no-log"));
        let mut needs = Needs::new();
        for (&life, extent) in logs.iter().filter(|(_, extent)| !extent.is_empty()) {
            let has_it = |report: &&Report| {
                let kept = report.holdings.logs.get(&life);
                kept.is_some_and(|kept| kept.start <= extent.start && kept.end >= extent.end)
            };
            let mut found = None;
            for seat in folders.iter().filter(has_it).filter_map(|report| report.seat) {
                if found.is_none() {
                    found = self.needs_of(life, extent, Some(seat)).await.ok();
                }
            }
            needs.insert(life, found?);
        }
        // Only if something is missing can an append lack the dead logs that its view stands for.
        if !planted!("epochs-keep-whole-logs")
            && (cut_back(&mut logs, &mut needs, view.number)
                || !holdings.short_logs(view).is_empty())
        {
            rare!("storage-epoch-cuts-the-logs");
            tracing::warn!("a disk has lost writes, so the commits that built on them are dropped");
            cut_back(&mut logs, &mut needs, holdings.view);
        }
        let (number, buckets) = (view.number.next(), view.buckets.clone());
        let unretired = logs.keys().copied().collect();
        let (members, level) = (Vec::new(), view.level);
        Some((Arc::new(View { number, members, buckets, unretired, last_life, level }), logs))
    }

    /// Reads a log from the mirror in `seat`, or else from this folder, for what its appends depend on.
    pub(super) async fn needs_of(
        &self,
        life: LifeId,
        extent: &Range<Lsn>,
        seat: Option<usize>,
    ) -> Result<Vec<(Lsn, Frontier)>, Error> {
        let (mut at, mut found) = (extent.start, Vec::new());
        while at < extent.end {
            let part = at..extent.end.min(Lsn(at.0 + MAX_LOG_READ));
            let (first, appends) = match seat {
                None => self.logs.read(life, part).await?,
                Some(seat) => match self.agreement.ask(seat, Request::ReadLog(life, part)).await? {
                    Answer::Appends(first, appends) => (first, appends),
                    other => other.mismatched(),
                },
            };
            if first != at {
                return Err(Error::NotHeld(life));
            }
            for append in appends {
                found.push((at, (self.dependencies)(&append)));
                at.0 += append.len() as u64;
            }
        }
        Ok(found)
    }
}

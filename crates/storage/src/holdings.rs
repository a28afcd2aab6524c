//! What one folder, or two together, can rebuild the database from when the rest are lost.
//!
//! Each folder says which parts of the logs its blocks may be behind on, and keeps those parts. Two
//! folders together have the newer of each block, so they need only what both are behind on.
//!
//! There is no I/O here.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_host::rare;
use baton_model::{LifeId, Lsn, View, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::Frontier;
use crate::agreement::{Extents, furthest};
use crate::epoch::Epoch;
use crate::hold::{Positions, Wanted};

/// Where each append of each log begins, and what it depends on.
pub type Needs = BTreeMap<LifeId, Vec<(Lsn, Frontier)>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    /// Every append from before this view was decided is there, or is stored in the blocks.
    pub view: ViewNumber,
    /// The blocks have every change, except those in these parts of the logs.
    pub unstored: Wanted,
    /// All that is kept of each log, even if it has been trimmed or retired.
    pub logs: Extents,
    /// Where the logs of fenced lives were decided to end.
    pub finals: Positions,
}

impl Holdings {
    pub fn together<'a>(folders: impl IntoIterator<Item = &'a Self>) -> Self {
        folders.into_iter().cloned().reduce(Self::merge).expect("some folder goes on")
    }

    fn merge(mut self, other: Self) -> Self {
        let last_life = self.unstored.last_life.max(other.unstored.last_life);
        let start = |life| Some(self.unstored.start_of(life)?.max(other.unstored.start_of(life)?));
        let from = self.unstored.lives(last_life).filter_map(|life| Some((life, start(life)?)));
        self.unstored = Wanted { from: from.collect(), last_life };
        self.view = self.view.max(other.view);
        self.finals.extend(other.finals);
        for (life, theirs) in other.logs {
            let ours = self.logs.entry(life).or_insert(theirs.clone());
            *ours = join(ours.clone(), theirs);
        }
        self
    }

    pub fn ends(&self) -> Positions {
        self.logs.iter().map(|(&life, extent)| (life, extent.end)).collect()
    }

    /// What there is of every log that `view` needs, or that the blocks may be behind on.
    pub fn to_replay(&self, view: &View) -> Extents {
        let revived = self.logs.keys().filter(|&&life| self.unstored.start_of(life).is_some());
        let extent = |life| {
            let held = self.logs.get(&life).cloned().unwrap_or_default();
            let end = self.finals.get(&life).map_or(held.end, |&end| held.end.min(end));
            let start = held.start.max(self.unstored.start_of(life).unwrap_or_default());
            (life, start.min(end)..end)
        };
        view.lives().chain(view.unretired.iter().chain(revived).copied()).map(extent).collect()
    }

    /// Whether some change may be missing from both the blocks and the logs. A view takes the lives
    /// that the `epochs` skipped for retired, but they never had a log to lose.
    pub fn has_hole(&self, view: &View, epochs: &[Epoch]) -> bool {
        let logs = self.to_replay(view);
        let has_lived = |life: &LifeId| {
            logs.contains_key(life)
                || self.finals.contains_key(life)
                || !epochs.iter().any(|epoch| epoch.skips(*life))
        };
        self.unstored.lives(view.last_life).filter(has_lived).any(|life| {
            let held = logs.get(&life).cloned().unwrap_or_default();
            Some(held.start) > self.unstored.start_of(life)
                || view.has_retired(life) && self.finals.get(&life) != Some(&held.end)
        })
    }

    /// The fenced lives whose logs are kept, but not up to their decided ends, with where they stop.
    pub fn short_logs(&self, view: &View) -> Positions {
        let ends = self.to_replay(view).into_iter().map(|(life, extent)| (life, extent.end));
        ends.filter(|(life, end)| self.finals.get(life).is_some_and(|last| end < last)).collect()
    }
}

/// The longest unbroken run of two copies of a log that reaches the later end.
fn join(one: Range<Lsn>, other: Range<Lsn>) -> Range<Lsn> {
    let start = one.start.min(other.start);
    let do_meet = one.start.max(other.start) <= one.end.min(other.end);
    let later = furthest(one, other);
    if do_meet { start..later.end } else { later }
}

/// Drops appends from the logs' ends, until none depends on a missing one or on a view after `view`.
/// Says whether it dropped any.
pub fn cut_back(logs: &mut Extents, needs: &mut Needs, view: ViewNumber) -> bool {
    let (whole, mut is_settled) = (logs.clone(), false);
    while !std::mem::replace(&mut is_settled, true) {
        for (life, appends) in &mut *needs {
            while let Some((at, _)) = appends.pop_if(|(_, needs)| {
                let lacks = |(of, end): &(_, Lsn)| logs.get(of).is_some_and(|it| it.end < *end);
                needs.view > view || needs.logs.iter().any(lacks)
            }) {
                rare!("storage-cut-drops-an-append");
                logs.entry(*life).and_modify(|extent| extent.end = at);
                is_settled = false;
            }
        }
    }
    *logs != whole
}

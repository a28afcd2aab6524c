//! Where the set stood each time that all of its mirrors restarted.
//!
//! They can't tell such a restart from a rollback of all three disks. After a rollback, a later snapshot
//! of one of them belongs to a history that the set has left. So the set notes how far it had got, and
//! every folder takes these notes over before it copies anything. A folder that has got further than a
//! note that it doesn't know is then of another history, however often the others have been rebuilt.
//!
//! There is no I/O here.

use serde::{Deserialize, Serialize};

use crate::epoch::Reach;
use crate::history::Run;
use crate::protocol::Report;

const KEPT: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restart {
    /// The runs of the mirrors that restarted. Each of them may make a note of its own.
    pub runs: Vec<Run>,
    pub reach: Reach,
}

/// In order of decree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restarts(pub Vec<Restart>);

impl Restarts {
    /// The mirrors that gave `reports` are about to go on, and none of them was voting.
    pub fn note(&mut self, reports: &[&Report]) {
        let runs = reports.iter().map(|report| report.witness.run).collect();
        self.add(&Restart { runs, reach: Reach::of(reports) });
    }

    pub fn take_over(&mut self, other: &Self) {
        other.0.iter().for_each(|restart| self.add(restart));
    }

    fn add(&mut self, restart: &Restart) {
        if !self.knows(restart) && !baton_host::planted!("mirrors-forget-where-they-restarted") {
            let place = self.0.partition_point(|it| it.reach.decree <= restart.reach.decree);
            self.0.insert(place, restart.clone());
            self.0.drain(..self.0.len().saturating_sub(KEPT));
        }
    }

    /// One that is too old to be kept counts as known.
    fn knows(&self, restart: &Restart) -> bool {
        self.has(restart) || self.0.len() == KEPT && restart.reach.decree <= self.0[0].reach.decree
    }

    fn has(&self, restart: &Restart) -> bool {
        self.0.iter().flat_map(|it| &it.runs).any(|run| restart.runs.contains(run))
    }

    fn overlap(&self, other: &Self) -> bool {
        other.0.iter().any(|restart| self.has(restart))
    }

    /// Whether these are of two sets, even if those have one ID.
    pub fn are_foreign_to(&self, other: &Self) -> bool {
        !self.0.is_empty() && !other.0.is_empty() && !self.overlap(other)
    }
}

/// Whether the `folder` holds writes that a restart which `judge` knows of went on without, or is too
/// old for `judge` to tell.
pub fn disowns(judge: &Report, folder: &Report) -> bool {
    let (Restarts(all), ends) = (&judge.restarts, folder.holdings.ends());
    let took_part = |restart: &Restart| restart.runs.iter().any(|run| folder.history.includes(run));
    // A set with no origin may be from 0.2.0, which noted none of its restarts.
    let may_have_forgotten = all.len() == KEPT || !all.is_empty() && judge.origin.is_none();
    if may_have_forgotten && !judge.restarts.overlap(&folder.restarts) && !all.iter().any(took_part)
    {
        return folder.seat.is_some();
    }
    all.iter().any(|restart| {
        !folder.restarts.knows(restart)
            && !took_part(restart)
            && restart.reach.is_passed_by(folder.decree.number, &ends)
    })
}

//! How clients and the other mirrors notice that a server has come back with an empty, foreign or older folder.
//!
//! Every reply says how far the folder has got. A client remembers the furthest point that it has
//! seen, and in which run of the server. The folder remembers where each run began, so the server
//! can tell whether that point is part of its past, even after it has moved on by itself.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::seats::{Incarnation, MAX_MIRRORS};

/// Counts the durable writes to each part of the folder. No count ever goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub control: u64,
    pub journal: u64,
    pub blocks: u64,
}

impl Progress {
    #[must_use]
    pub fn furthest(self, other: Self) -> Self {
        Self {
            control: self.control.max(other.control),
            journal: self.journal.max(other.journal),
            blocks: self.blocks.max(other.blocks),
        }
    }
}

/// One run of the server, from a start to a stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Random, so that two copies of a folder never have the same next run.
    pub id: u32,
    pub began_at: Progress,
}

/// What one client has seen of one mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub incarnation: Incarnation,
    pub folder: u64,
    pub run: Run,
    pub progress: Progress,
}

/// What one process has seen of each seat.
pub type Witnesses = [Option<Witness>; MAX_MIRRORS];

impl Witness {
    /// Keeps the later of the two. A greeting from an earlier run can arrive late.
    pub fn update(&mut self, other: &Self) {
        let age = |witness: &Self| (witness.incarnation, witness.run.began_at.control);
        if age(other) > age(self) {
            *self = *other;
        } else if other.run == self.run {
            self.progress = self.progress.furthest(other.progress);
        }
    }

    /// Whether this, which is of the folder's present run, can't have come after an `earlier` sight of it.
    pub fn rules_out(&self, earlier: &Self) -> bool {
        let (start, earlier_start) = (self.run.began_at, earlier.run.began_at);
        self.folder == earlier.folder
            && self.run != earlier.run
            && (start.control <= earlier_start.control || start.blocks < earlier.progress.blocks)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum WrongFolder {
    #[error(
        "storage holds another database than before: it was started on an empty folder or the wrong one"
    )]
    OtherDatabase,
    #[error(
        "storage has lost writes that it confirmed: it was started on an older copy of its folder"
    )]
    Older,
    #[error("this process has seen an older copy of storage's folder, and must be restarted")]
    SawOlder,
}

/// A folder's identity, and its latest runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub(crate) folder: u64,
    pub(crate) runs: Vec<Run>,
}

impl History {
    const RUNS_KEPT: usize = 256;

    pub fn new(folder: u64) -> Self {
        Self { folder, runs: Vec::new() }
    }

    pub fn folder(&self) -> u64 {
        self.folder
    }

    pub fn begin(&mut self, run: Run) {
        if self.runs.len() == Self::RUNS_KEPT {
            self.runs.remove(0);
        }
        self.runs.push(run);
    }

    /// What a client sees that connects now.
    pub fn witness(&self, incarnation: Incarnation, progress: Progress) -> Witness {
        Witness { incarnation, folder: self.folder, run: self.last_run(), progress }
    }

    pub fn last_run(&self) -> Run {
        *self.runs.last().expect("a run has begun")
    }

    pub fn last_start(&self) -> Progress {
        self.last_run().began_at
    }

    pub fn includes(&self, run: &Run) -> bool {
        self.runs.contains(run)
    }

    pub fn has_run(&self, witness: &Witness) -> bool {
        witness.folder == self.folder && self.includes(&witness.run)
    }

    /// Whether `witness` saw only an older copy of this folder, in a run that had stored nothing.
    pub fn is_ahead_of(&self, witness: &Witness) -> bool {
        let stored = |progress: Progress| (progress.journal, progress.blocks);
        let (theirs, ours) = (witness.run.began_at, self.last_start());
        witness.folder == self.folder
            && !self.has_run(witness)
            && theirs.control > self.runs[0].began_at.control
            && stored(witness.progress) == stored(theirs)
            && ours.furthest(theirs) == ours
            && stored(ours) != stored(theirs)
    }

    /// Whether another copy of this folder, which has reached `progress`, may hold appends or blocks
    /// from after the two parted.
    pub fn is_passed_by(&self, other: &Self, progress: Progress) -> bool {
        let shared = self.runs.iter().rposition(|run| other.runs.contains(run));
        let Some(shared) = shared.filter(|_| other.folder == self.folder) else { return true };
        let end = self.runs.get(shared + 1).map_or(self.last_start(), |next| next.began_at);
        progress.journal > end.journal || progress.blocks > end.blocks
    }

    /// Which of two copies of a folder went further in the last run that they share, if they share one.
    pub fn outlasted(&self, other: &Self) -> Option<Ordering> {
        let shared = self.runs.iter().rfind(|run| other.includes(run))?;
        let end = |it: &Self| {
            let next = it.runs.iter().skip_while(|run| *run != shared).nth(1);
            let writes = |Progress { control, journal, blocks }| control + journal + blocks;
            // A run that has not ended goes furthest.
            next.map_or(u64::MAX, |next| writes(next.began_at))
        };
        (self.folder == other.folder).then(|| end(self).cmp(&end(other)))
    }

    /// Whether all that `witness` saw is part of this folder, which has reached `now`.
    pub fn contains(&self, witness: &Witness, now: Progress) -> bool {
        let forgotten = witness.run.began_at.control < self.runs[0].began_at.control;
        let ended_at = match self.runs.iter().position(|run| *run == witness.run) {
            Some(index) => self.runs.get(index + 1).map_or(now, |next| next.began_at),
            None if forgotten => self.runs[0].began_at,
            None => return false,
        };
        witness.folder == self.folder && ended_at.furthest(witness.progress) == ended_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(count: u64) -> Progress {
        Progress { control: count, journal: count, blocks: count }
    }

    #[test]
    fn an_older_copy_is_refused_even_after_it_has_overtaken_the_original() {
        let mut original = History::new(1);
        original.begin(Run { id: 1, began_at: at(0) });
        let mut copy = original.clone();
        let witness = original.witness(Incarnation(1), at(9));

        original.begin(Run { id: 2, began_at: at(9) });
        copy.begin(Run { id: 3, began_at: at(5) });
        assert!(original.contains(&witness, at(10)));
        assert!(!copy.contains(&witness, at(99)));
        assert!(!copy.contains(&original.witness(Incarnation(1), at(10)), at(99)));
    }

    #[test]
    fn a_client_from_a_forgotten_run_is_accepted() {
        let mut history = History::new(1);
        history.begin(Run { id: 0, began_at: at(0) });
        let witness = history.witness(Incarnation(1), at(1));
        for id in 1..1000 {
            history.begin(Run { id, began_at: at(id.into()) });
        }
        assert!(history.contains(&witness, at(1000)));
    }
}

//! The proof that the source's log is still the one that was applied.
//!
//! A source whose disk is put back keeps its timeline and its slot, and gives the same positions to other commits.
//! Its slot goes back with it, so the log is ours up to what the slot has confirmed. From there to the target's
//! position it is read again, and must end with the very transaction that the target applied last.

use baton_pgoutput::Lsn;

use crate::Result;
use crate::progress::Commit;
use crate::source::gap;

/// The stretch of the stream that the target has, and the slot has not confirmed.
pub struct Replay {
    /// The target's position.
    until: Lsn,
    /// The stretch's last transaction with a wanted change: as it was applied, and as it has come again.
    applied: Option<Commit>,
    replayed: Option<Commit>,
    /// Whether the open transaction has such a change.
    has_changes: bool,
}

impl Replay {
    /// `None` if there is no such stretch.
    pub fn new(confirmed: Lsn, until: Lsn, last: Option<Commit>) -> Option<Self> {
        let applied = last.filter(|last| last.end > confirmed);
        (confirmed < until).then_some(Self { until, applied, replayed: None, has_changes: false })
    }

    pub fn change(&mut self) {
        self.has_changes = true;
    }

    pub fn commit(&mut self, commit: Commit) {
        // Its table may have been copied anew since.
        if std::mem::take(&mut self.has_changes) || self.applied == Some(commit) {
            self.replayed = Some(commit);
        }
    }

    /// Whether the proof is whole, now that all commits before `position` have come.
    pub fn is_over_at(&self, position: Lsn) -> Result<bool> {
        let until = self.until;
        if position >= until && self.replayed != self.applied {
            return Err(gap(format_args!(
                "the source's log has gone back, and now has other commits before {until} than the target has"
            )));
        }
        Ok(position >= until)
    }
}

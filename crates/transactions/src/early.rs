//! Reads at read committed that wait for no tick, and so hold their transaction's rows no longer (rule 20).
//!
//! An *early* read is made at the highest timestamp that its node has heard of. That is a consistent snapshot,
//! though perhaps an old one. Every commit that anybody had seen when the statement began has left its mark
//! in the leaves. So if the read meets nothing that is or may be later, a new snapshot would show the same.
//! Otherwise it fails, and its caller starts again with a tick.

use std::cell::Cell;

use baton_host::planted;
use baton_model::Timestamp;

use crate::commit::knowledge::Standing;
use crate::commit::outcomes::Verdict;
use crate::commit::writers::Phase;
use crate::database::NodeState;
use crate::{Error, Isolation, Result, Statement, Xid};

/// A read that needs more leaves gains little by saving a tick, and loses much by starting again.
const MAX_LEAVES: u32 = 48;

#[derive(Default)]
pub(crate) struct Attempt {
    pub at: Cell<Option<Timestamp>>,
    leaves: Cell<u32>,
}

impl Attempt {
    /// Call it for each leaf that the statement is about to read.
    pub fn count_leaf(&self) -> Result<()> {
        if self.at.get().is_some() && self.leaves.replace(self.leaves.get() + 1) >= MAX_LEAVES {
            return Err(Error::SnapshotTooOld);
        }
        Ok(())
    }
}

/// While it lives, its statement reads early, and whatever else needs the snapshot fails.
pub struct Early<'s>(&'s Attempt);

impl Early<'_> {
    pub fn has_read_too_much(&self) -> bool {
        self.0.leaves.get() > MAX_LEAVES
    }
}

impl Drop for Early<'_> {
    fn drop(&mut self) {
        self.0.at.set(None);
    }
}

impl Statement {
    /// For work that only reads, and that is thrown away if it fails. `None` if the snapshot is not free to choose.
    pub fn read_early(&self) -> Option<Early<'_>> {
        let transaction = self.transaction();
        let is_free = transaction.isolation() == Isolation::ReadCommitted
            && !self.has_snapshot()
            && !self.is_borrowed();
        is_free.then(|| {
            transaction.0.has_read.set(true);
            self.attempt().at.set(Some(transaction.node().pipeline.latest()));
            Early(self.attempt())
        })
    }

    /// Whether it shows every commit up to this timestamp.
    pub async fn has_reached(&self, at: Timestamp) -> Result<bool> {
        Ok(self.attempt().at.get() >= Some(at) || self.snapshot().await? >= at)
    }
}

impl NodeState {
    /// As [`Self::standing`], but unknown unless it is the same for any snapshot from `as_of` until now.
    pub(crate) fn lasting_standing(&self, xid: Xid, as_of: Timestamp) -> Standing {
        match self.writers.phase(xid) {
            Some(Phase::Running) => Standing::Open,
            Some(Phase::Ended(Verdict::Aborted)) => Standing::Aborted,
            Some(Phase::Logged(at) | Phase::Ended(Verdict::Committed(at))) if at <= as_of => {
                Standing::Committed(at)
            }
            _ if planted!("rule-20-early-read-passes-a-committer") => Standing::Open,
            _ => Standing::Unknown,
        }
    }
}

//! A transaction meets a *rival* when it waits for a lock or skips one. A session that keeps doing so
//! does better on its rivals' node. No answer depends on any of this.

use std::sync::atomic::Ordering::Relaxed;

use crate::{Connection, Database};

/// Where a transaction's rivals were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rivals {
    None,
    Somewhere,
    /// It has stood in a line with another node's.
    OnSeveralNodes,
}

impl Connection {
    pub(crate) fn note_rivals(&self, met: Rivals) {
        if self.0.rivals.replace(self.rivals().max(met)) == Rivals::None {
            self.node().contests.fetch_add(1, Relaxed);
        }
    }

    /// Those of its last transaction.
    pub fn rivals(&self) -> Rivals {
        self.0.rivals.get()
    }
}

impl Database {
    /// How many of this life's transactions have met a rival.
    pub fn contests(&self) -> u64 {
        self.0.contests.load(Relaxed)
    }
}

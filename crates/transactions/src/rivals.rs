//! A transaction meets a *rival* when it waits for a lock or skips one. A session that keeps doing so
//! does better on its rivals' node. No answer depends on any of this.

use std::sync::atomic::Ordering::Relaxed;

use crate::{Connection, Database};

impl Connection {
    pub(crate) fn note_rival(&self) {
        if !self.0.has_met_rival.replace(true) {
            self.node().contests.fetch_add(1, Relaxed);
        }
    }

    /// Whether its last transaction has.
    pub fn has_met_rival(&self) -> bool {
        self.0.has_met_rival.get()
    }
}

impl Database {
    /// How many of this life's transactions have met a rival.
    pub fn contests(&self) -> u64 {
        self.0.contests.load(Relaxed)
    }
}

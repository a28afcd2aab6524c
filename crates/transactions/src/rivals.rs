//! A connection's *rivals* are the lives whose locks it has waited for or skipped, its own included.
//! A session that keeps meeting them does better on their node. No answer depends on any of this.

use std::sync::atomic::Ordering::Relaxed;

use baton_model::LifeId;
use smallvec::SmallVec;

use crate::{Connection, Database};

pub type Rivals = SmallVec<[LifeId; 4]>;

impl Connection {
    pub(crate) fn note_rival(&self, life: LifeId) {
        let mut rivals = self.0.rivals.borrow_mut();
        if rivals.is_empty() {
            self.node().contests.fetch_add(1, Relaxed);
        }
        if rivals.len() < rivals.inline_size() && !rivals.contains(&life) {
            rivals.push(life);
        }
    }

    /// The first few that its last transaction has met.
    pub fn take_rivals(&self) -> Rivals {
        self.0.rivals.take()
    }
}

impl Database {
    /// How many of this life's transactions have met a rival.
    pub fn contests(&self) -> u64 {
        self.0.contests.load(Relaxed)
    }
}

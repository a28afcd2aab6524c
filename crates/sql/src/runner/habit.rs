//! What a statement's runs have shown about its next one. All of it is only a hint.

use std::sync::Arc;
use std::time::Duration;

use baton_host::Instant;
use baton_model::HashMap;
use baton_transactions::RouteMemory;
use parking_lot::Mutex;

use crate::code::Footprint;

const GROUNDED_FOR: Duration = Duration::from_secs(10);
/// A worker forgets all its habits when it has this many.
const MAX_HABITS: usize = 512;

/// A plan takes over that of the plan which it replaces, so that DDL leaves no crowd without a route.
#[derive(Default)]
pub(crate) struct Habit {
    pub footprint: Footprint,
    pub route: RouteMemory,
    /// When a home last said that it could not run the statement.
    grounded: Mutex<Option<Instant>>,
}

impl Habit {
    /// Keeps the statement out of errands for a while.
    pub fn ground(&self) {
        *self.grounded.lock() = Some(baton_host::now());
    }

    pub fn is_grounded(&self) -> bool {
        self.grounded.lock().is_some_and(|since| since.elapsed() < GROUNDED_FOR)
    }
}

/// Those of statements that have constants in place of parameters, and so a new plan for each run.
#[derive(Default)]
pub(crate) struct Habits(HashMap<u64, Arc<Habit>>);

impl Habits {
    pub fn of(&mut self, outline: &baton_syntax::Outline) -> Arc<Habit> {
        if self.0.len() == MAX_HABITS && !self.0.contains_key(&outline.id) {
            self.0.clear();
        }
        self.0.entry(outline.id).or_default().clone()
    }
}

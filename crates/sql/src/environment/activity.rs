//! Shows other sessions what this one is doing.
//!
//! Readers take the least `xact_start` for a mark, below which no row can still appear. So a transaction is shown
//! from before its `now()` is read from the clock until its commit is visible.

use std::sync::Arc;

use baton_values::Oid;

use super::Environment;
use crate::engine::Phase;

impl Environment {
    /// Reads the statement's time. Unless the request `is_in_transaction`, that may become a new one's `now()`.
    pub fn begin_request(&self, is_in_transaction: bool) {
        let local = &self.local;
        if is_in_transaction {
            return local.statement_time.set(self.service.time());
        }
        // Whoever looks before this has a `now()` that is no later.
        let mut activity = local.handle.activity.lock();
        let now = self.service.time();
        local.statement_time.set(now);
        local.shown_start.set(Some(now));
        activity.transaction_started = Some(now);
        if activity.phase != Phase::Active {
            (activity.phase, activity.phase_started) = (Phase::Active, now);
        }
    }

    /// For a transaction that has just begun. Its request, or its forerunner in that, was shown until now.
    /// The node's own work has no requests, and shows none.
    pub fn show_transaction(&self) {
        let start = Some(self.local.transaction_time.get());
        if self.shows_transaction() && self.local.shown_start.replace(start) != start {
            self.local.handle.activity.lock().transaction_started = start;
        }
    }

    pub fn show_statement(&self, text: &Arc<str>) {
        let now = self.local.statement_time.get();
        let mut activity = self.local.handle.activity.lock();
        activity.query = Some(text.clone());
        (activity.phase, activity.phase_started) = (Phase::Active, now);
        activity.query_started = Some(now);
    }

    /// The session is about to wait for its client.
    pub fn show_pause(&self, phase: Phase, is_in_transaction: bool) {
        let mut activity = self.local.handle.activity.lock();
        (activity.phase, activity.phase_started) = (phase, self.service.time());
        if !is_in_transaction {
            activity.transaction_started = None;
            self.local.shown_start.set(None);
        }
    }

    pub fn shows_transaction(&self) -> bool {
        self.local.shown_start.get().is_some()
    }

    /// A guest stands for the session with this process ID, whose node may die before the commit.
    pub fn show_errand(&self, pid: i32, role: Oid) {
        let start = self.local.statement_time.get();
        self.local.shown_start.set(Some(start));
        let mut activity = self.local.handle.activity.lock();
        (activity.pid, activity.role, activity.database) = (pid, role, self.database.oid);
        (activity.phase, activity.phase_started, activity.connected) =
            (Phase::Active, start, start);
        (activity.transaction_started, activity.query_started) = (Some(start), Some(start));
    }

    pub fn show_no_errand(&self) {
        self.local.handle.activity.lock().pid = 0;
    }
}

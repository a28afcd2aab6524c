//! The notices that wait for a statement's next reply.

use baton_values::{SqlError, SqlState, check_room, sql_error};

use super::Environment;

/// A statement that warns about each of its rows must not fill the node's memory.
const MAX_BYTES: usize = 16 << 20;

impl Environment {
    /// One of Baton's own.
    pub fn notice(&self, notice: SqlError) {
        let routine = notice.state == SqlState::SUCCESSFUL_COMPLETION
            || notice.message.ends_with(", skipping");
        let severity = if routine { "NOTICE" } else { "WARNING" };
        if self.wants(severity) {
            self.report(severity, notice);
        }
    }

    /// Whether a notice of this severity would reach the client.
    pub fn wants(&self, severity: &str) -> bool {
        self.waiting_bytes() <= MAX_BYTES
            && (severity == "INFO" || self.session.settings.borrow().current.wants(severity))
    }

    pub fn report(&self, severity: &'static str, notice: SqlError) {
        let bytes = self.waiting_bytes() + notice.memory_size();
        let fits = bytes <= MAX_BYTES && check_room(bytes).is_ok();
        self.local.notice_bytes.set(if fits { bytes } else { usize::MAX });
        self.local.notices.borrow_mut().push(match fits {
            true => (severity, notice),
            false => ("WARNING", sql_error!(WARNING, "too many notices, so the rest are left out")),
        });
    }

    fn waiting_bytes(&self) -> usize {
        if self.local.notices.borrow().is_empty() { 0 } else { self.local.notice_bytes.get() }
    }
}

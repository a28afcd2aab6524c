//! A transaction's modes: when they may change, and what a read-only one refuses.

use baton_values::{Result, SqlError, SqlState, sql_error};

use super::Environment;
use crate::settings::Modes;

impl Environment {
    /// Makes the transaction follow the session's modes, which were `before`. If it can't, neither changes.
    pub fn adopt_modes(&self, before: Modes) -> Result<()> {
        let (modes, is_nested) = (self.session.modes(), self.savepoints.get() > 0);
        let changes_level = modes.isolation != before.isolation;
        let allows_writes = before.read_only && !modes.read_only;
        let too_late = "SET TRANSACTION ISOLATION LEVEL must be called before any query";
        let refusal = if changes_level && self.queried.get() {
            too_late
        } else if changes_level && is_nested {
            // A rollback to the savepoint would show the old level, and leave the new one in force.
            "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction"
        } else if allows_writes && is_nested {
            "cannot set transaction read-write mode inside a read-only transaction"
        } else if allows_writes && self.queried.get() {
            "transaction read-write mode must be set before any query"
        } else if changes_level && !self.transaction().set_isolation(modes.isolation) {
            too_late
        } else {
            return Ok(());
        };
        self.session.settings.borrow_mut().modes = before;
        Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{refusal}"))
    }

    /// Fails with `25006` in a read-only transaction.
    pub fn require_writable(&self, action: impl std::fmt::Display) -> Result<()> {
        if self.session.modes().read_only {
            let message = format!("cannot execute {action} in a read-only transaction");
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    /// The same, unless the relation is temporary.
    pub fn require_right_to_change(
        &self,
        relation: &baton_catalog::Header,
        action: &str,
    ) -> Result<()> {
        if relation.is_temporary() { Ok(()) } else { self.require_writable(action) }
    }
}

//! What a transaction may do if it has been forwarded, or may yet be.

use baton_values::{Result, SqlError, Value};

use super::Environment;

/// Whether a call gives a guest the same answer as the session that sent it.
pub(super) fn suits_guests(function: &str, args: &[Value]) -> bool {
    match function {
        // Roles travel by their OIDs, and not as settings.
        "current_setting" => !crate::settings::is_role(args[0].as_str()),
        "set_config" => {
            args[2].is_true() && !args.iter().any(Value::is_null) && args[0].as_str().contains('.')
        }
        // No advisory lock does: a guest may outlive its origin, and a second run's try would then fail.
        _ => matches!(
            function,
            "nextval"
                | "currval"
                | "lastval"
                | "txid_current"
                | "pg_notify"
                | "pg_backend_pid"
                | "current_database"
                | "current_user"
                | "session_user"
        ),
    }
}

impl Environment {
    /// A guest has nothing of its session but the settings, and can leave nothing behind in it. An errand that
    /// is declined runs again, as does a transaction that departs, so all that those have done must roll back.
    pub fn require_own_session(&self, what: impl std::fmt::Display) -> Result<()> {
        self.connection.stay();
        match self.local.handle.is_listed() {
            true => Ok(()),
            false => Err(SqlError::unsupported(format_args!("{what} in an errand"))),
        }
    }
}

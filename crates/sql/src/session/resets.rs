//! The statements with which pools and drivers reset a session as they take it back.
//!
//! In PostgreSQL those wait for no disk, and fail only with their connection. So a pool either
//! ignores their failure, and lends the session out as it stands, or reports it as the failure of
//! the call before, which may have committed.

use baton_syntax::ast::{Body, Expr, Select};
use baton_syntax::{Command, Control, Statement};

use crate::runner::Purpose;

/// A longer text is not taken for a reset, even before it is parsed.
pub(super) const LONGEST_RESET: usize = 4096;

pub(super) fn purpose_of(statement: &Statement) -> Purpose {
    use Command::{Close, Deallocate};
    match statement {
        Statement::Control(Control::Release(_) | Control::RollbackTo(_)) => Purpose::CleanUp,
        Statement::Control(Control::Savepoint(_)) => Purpose::Savepoint,
        Statement::Command(command) if matches!(**command, Close(_) | Deallocate(_)) => {
            Purpose::CleanUp
        }
        _ => Purpose::Work,
    }
}

/// Whether a pool or a driver may send it by itself.
pub(super) fn may_reset(statement: &Statement) -> bool {
    use Command::*;
    match statement {
        Statement::Control(control) => matches!(control, Control::Rollback { .. }),
        Statement::Command(command) => matches!(
            **command,
            Set { .. }
                | SetModes { .. }
                | Reset(_)
                | DiscardAll
                | DiscardSequences
                | Close(_)
                | Deallocate(_)
                | Vacuous(_)
        ),
        Statement::Query(_) => select_from_nothing(statement).is_some(),
        Statement::Copy(_) | Statement::Ddl(_) => false,
    }
}

/// Whether it does nothing else, and so can't be slow by its own doing.
pub(super) fn only_resets(statement: &Statement) -> bool {
    let is_given = |arg: &Expr| matches!(arg, Expr::Literal(_) | Expr::Parameter(_));
    let resets = |expr: &Expr| {
        matches!(expr, Expr::Call(call) if call.args.iter().all(is_given)
            && matches!(&*call.name.name, "pg_advisory_unlock_all" | "set_config"))
    };
    match select_from_nothing(statement) {
        Some(select) => {
            select.condition.is_none() && select.targets.iter().all(|it| resets(&it.expr))
        }
        None => may_reset(statement),
    }
}

fn select_from_nothing(statement: &Statement) -> Option<&Select> {
    let Statement::Query(query) = statement else { return None };
    match &query.tree.body {
        Body::Select(select) if query.tree.with.is_none() && select.from.is_empty() => Some(select),
        _ => None,
    }
}

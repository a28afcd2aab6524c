//! The statements with which pools and drivers reset a session as they take it back.
//!
//! In PostgreSQL those wait for no disk, and fail only with their connection. So a pool either
//! ignores their failure, and lends the session out as it stands, or reports it as the failure of
//! the call before, which may have committed.

use baton_syntax::ast::{Body, Expr, Query, Select};
use baton_syntax::{Command, Control, Statement};
use baton_values::meter::metered;

use crate::runner::Purpose;

/// A longer text is not taken for a reset, even before it is parsed.
pub(super) const LONGEST_RESET: usize = 4096;

/// The functions with which a pool resets a session.
const RESETS: [&str; 2] = ["pg_advisory_unlock_all", "set_config"];
/// The same, and those with which an application ends a call. Any other function may do real work.
const CLEAN_UPS: [&str; 4] =
    [RESETS[0], RESETS[1], "pg_advisory_unlock", "pg_advisory_unlock_shared"];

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

/// Whether a pool or a driver may send all of this text by itself, and it does more than check the
/// connection, as `SELECT 1` or an empty text does.
pub fn is_reset_text(sql: &[u8]) -> bool {
    let is_check = |statement: &Statement| {
        plain_select(statement).is_some_and(|it| it.targets.iter().all(|it| is_given(&it.expr)))
    };
    parse_short(sql).is_some_and(|all| all.iter().all(may_reset) && !all.iter().all(is_check))
}

pub(super) fn parse_short(sql: &[u8]) -> Option<Vec<Statement>> {
    let sql = str::from_utf8(sql).ok().filter(|sql| sql.len() <= LONGEST_RESET)?;
    metered(|| baton_syntax::parse(sql)).ok()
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
                | DiscardPlans
                | DiscardSequences
                | DiscardTemporary
                | Close(_)
                | Deallocate(_)
                | Unlisten(_)
        ),
        Statement::Query(_) => plain_select(statement).is_some_and(|select| {
            select.targets.iter().all(|it| is_given(&it.expr) || calls(&it.expr, &CLEAN_UPS))
        }),
        Statement::Copy(_) | Statement::Ddl(_) => false,
    }
}

/// Whether it does nothing else, and so can't be slow by its own doing.
pub(super) fn only_resets(statement: &Statement) -> bool {
    match plain_select(statement) {
        Some(select) => select.targets.iter().all(|it| calls(&it.expr, &RESETS)),
        None => may_reset(statement),
    }
}

fn is_given(expr: &Expr) -> bool {
    match expr {
        Expr::Literal(_) | Expr::Parameter(_) => true,
        Expr::Cast(value, _) | Expr::Nested(value) => is_given(value),
        _ => false,
    }
}

/// Whether it calls one of these built-in functions, with arguments that need no work.
fn calls(expr: &Expr, functions: &[&str]) -> bool {
    matches!(expr, Expr::Call(call) if functions.contains(&&*call.name.name)
        && call.name.qualifier().is_none_or(|schema| schema == "pg_catalog")
        && call.args.iter().all(is_given))
}

/// One that computes nothing but its targets.
fn plain_select(statement: &Statement) -> Option<&Select> {
    let Statement::Query(query) = statement else { return None };
    let Query { with: None, body: Body::Select(select), tail } = &query.tree else { return None };
    let is_plain = select.from.is_empty()
        && select.group_by.is_empty()
        && select.windows.is_empty()
        && (&select.distinct, &select.condition, &select.having) == (&None, &None, &None)
        && tail.is_empty();
    is_plain.then_some(select)
}

//! Which statements can keep storage's round trips out of the time for which they hold rows.
//!
//! See rules 17, 18 and 20 in `docs/internals/architecture.md`, and `replies.rs` in the
//! transactions crate.

use baton_transactions::{RowLock, Wait};

use crate::plan::{Node, Operator, Plan};

/// The count that makes a statement's tag *bare*: it then says only that the statement has written
/// all the rows that it names. `None` if any count would show what the database holds.
pub(crate) fn bare_count(plan: &Plan) -> Option<u64> {
    match &plan.root.operator {
        _ if !plan.subqueries.is_empty() => None,
        Operator::Change(change) => change.by_key.then_some(1),
        Operator::Insert(_) => plan.root.inputs[0].listed_rows(),
        _ => None,
    }
}

/// Whether all that a query does is to read or lock one row, which it names by its key alone. It
/// has no other row to agree with, so at read committed it may do without a snapshot.
pub(crate) fn is_for_one_row(plan: &Plan) -> bool {
    plan.subqueries.is_empty() && names_one_row(&plan.root)
}

fn names_one_row(node: &Node) -> bool {
    let is_plain = |node: &Node| node.as_lookup().is_some_and(|(_, rest)| rest.is_empty());
    match &node.operator {
        Operator::Limit(_) => names_one_row(&node.inputs[0]),
        // A key-share lock waits for no update, and so must show the row as a snapshot does.
        Operator::Lock(targets) => {
            matches!(&targets[..], [it] if it.wait == Wait::Block && it.lock != RowLock::KeyShare)
                && is_plain(&node.inputs[0])
        }
        _ => is_plain(node),
    }
}

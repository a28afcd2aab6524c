//! Has a search read a volatile subquery only as far as it needs, so that it locks or draws no more.
//!
//! The input of a lazy [`Materialize`] stays suspended from one run of the search to the next.

use super::equality::operands_of_equality;
use crate::plan::*;

/// Marks the subqueries in the `FROM` of a search, unless an equality ties that to the outer row.
/// Says whether none does.
pub(super) fn mark_unless_hashed(search: &mut Node, is_outer: impl Fn(Slot) -> bool) -> bool {
    let Operator::Filter(conditions) = &search.operator else { return false };
    if conditions.iter().any(|it| operands_of_equality(it).is_some() && it.reads(&is_outer)) {
        return false;
    }
    mark(search);
    true
}

pub(super) fn mark(search: &mut Node) {
    let mut nodes = vec![search];
    while let Some(Node { operator, inputs }) = nodes.pop() {
        match operator {
            Operator::Materialize(materialize) => materialize.is_lazy = true,
            Operator::Derived(_) => {}
            _ => nodes.extend(inputs),
        }
    }
}

/// Unmarks those that read a `WITH` other than the statement's, which they would have to outlast.
pub(super) fn unmark_dependents(plan: &mut Plan) {
    if !plan.has(|operator| matches!(operator, Operator::Materialize(it) if it.is_lazy)) {
        return;
    }
    let mut inner = Vec::new();
    plan.has(|operator| {
        if let Operator::With { generation, .. } = operator
            && !std::ptr::eq(operator, &plan.root.operator)
        {
            inner.push(*generation);
        }
        false
    });
    let trees = plan.subqueries.iter_mut().map(|it| &mut it.node).chain([&mut plan.root]);
    let mut nodes = Vec::from_iter(trees);
    while let Some(Node { operator, inputs }) = nodes.pop() {
        if let Operator::Materialize(it) = operator
            && it.is_lazy
        {
            it.is_lazy = !inputs[0].outer_slots().iter().any(|slot| inner.contains(slot));
        }
        nodes.extend(inputs);
    }
}

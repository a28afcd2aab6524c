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
    while let Some(Node { operator, inputs, .. }) = nodes.pop() {
        match operator {
            Operator::Materialize(materialize) => materialize.is_lazy = true,
            Operator::Derived(_) => {}
            _ => nodes.extend(inputs),
        }
    }
}

/// Tells the executor where it must keep the inputs of the marked nodes.
pub(super) fn note_needs(plan: &mut Plan) {
    if !plan.has(|operator| matches!(operator, Operator::Materialize(it) if it.is_lazy)) {
        return;
    }
    let mut depths = Vec::new();
    for Subquery { node, output, .. } in &mut plan.subqueries {
        depths.push(visit(node, &depths).max(depth_of(output, &depths)));
    }
    let outputs = plan.outputs.iter().map(|output| depth_of(output, &depths));
    plan.search_depth =
        outputs.chain(depths.iter().copied()).fold(visit(&mut plan.root, &depths), usize::max);
}

/// Says how deeply marked nodes are nested from here down. `depths` has the same for each subquery.
fn visit(Node { operator, inputs, .. }: &mut Node, depths: &[usize]) -> usize {
    let below = inputs.iter_mut().map(|input| crate::with_stack(|| visit(input, depths)));
    let mut depth = below.max().unwrap_or(0);
    operator.each_expr(&mut |expr| depth = depth.max(depth_of(expr, depths)));
    if let Operator::Materialize(materialize) = operator
        && materialize.is_lazy
    {
        materialize.reads = inputs[0].outer_slots();
        depth += 1;
    }
    depth
}

fn depth_of(expr: &Expr, depths: &[usize]) -> usize {
    let mut depth = 0;
    expr.any(&mut |part| {
        if let Kind::Subquery(used) = &part.kind {
            depth = depth.max(depths[used.id.0]);
        }
        false
    });
    depth
}

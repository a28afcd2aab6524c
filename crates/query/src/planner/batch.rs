//! Decides which inserts may write their rows in batches.
//!
//! A batch draws its rows' sequence values before it emits the first of them. That shows only if
//! some other part of the statement, such as `RETURNING currval(...)`, uses a sequence meanwhile.
//! A user's function could tell in any case, since it would miss the rows that are not written yet.

use baton_catalog::Relation;
use baton_values::Volatility;

use crate::plan::*;

pub(super) fn allow_batches(plan: &mut Plan) {
    if !plan.root.any(&mut |node| matches!(node.operator, Operator::Insert(_)))
        || !plan.routines().is_empty()
        || plan.has(|operator| operator.rules().is_some_and(|rules| rules.run_ahead))
    {
        return;
    }
    let in_subqueries =
        plan.subqueries.iter_mut().map(|it| uses(&mut it.node) + uses_in(&it.output));
    let all = in_subqueries.chain(plan.outputs.iter().map(uses_in)).sum::<usize>();
    let all = all + uses(&mut plan.root);
    allow(&mut plan.root, all);
}

fn allow(node: &mut Node, all: usize) {
    let own = if let Operator::Insert(_) = node.operator { uses(node) } else { 0 };
    if let Operator::Insert(insert) = &mut node.operator {
        insert.may_batch = insert.on_conflict.is_none() && own == all;
    }
    node.inputs.iter_mut().for_each(|input| allow(input, all));
}

/// How many expressions and scans in the tree may use a sequence.
fn uses(node: &mut Node) -> usize {
    let mut count = 0;
    node.each_expr(&mut |expr| count += uses_in(expr));
    node.any(&mut |node| {
        let is_sequence =
            matches!(node.operator, Operator::Virtual { relation: Relation::Sequence(_), .. });
        count += usize::from(is_sequence);
        false
    });
    count
}

fn uses_in(expr: &Expr) -> usize {
    usize::from(expr.any(&mut |part| match &part.kind {
        Kind::Apply(Op::Session(function), _) => function.volatility == Volatility::Volatile,
        other => matches!(other, Kind::Apply(Op::NextValue(..), _)),
    }))
}

//! Lets an index spare an aggregate from reading every row, or from keeping every group.

use baton_values::{SortOrder, Type};

use super::{Goal, Known, estimate, push};
use crate::plan::*;

/// An order of the input in which each group's rows come together, and whether the groups then
/// come in `goal`'s order.
pub(super) fn grouped_order(node: &Node, keys: &[(Slot, Expr)], goal: &Goal) -> (Goal, bool) {
    let mut order = push::order_below(node, &goal.order);
    let is_key = |sort: &SortKey| keys.iter().any(|(_, key)| key.same_as(&sort.expr));
    if !order.iter().all(is_key) {
        order.clear();
    }
    let meets_goal = !order.is_empty();
    for (_, key) in keys {
        if !order.iter().any(|sort| sort.expr.same_as(key)) {
            order.push(SortKey { expr: key.clone(), order: SortOrder::ASCENDING });
        }
    }
    let is_limited = meets_goal && goal.is_limited;
    (Goal { order, is_limited, is_optional: !is_limited }, meets_goal)
}

/// If every aggregate is the `min` or `max` of an indexed column, just the rows at the index's ends.
pub(super) fn extremes(
    known: &Known,
    input: &Node,
    calls: &[(Slot, AggregateCall)],
) -> Option<Node> {
    let (mut inputs, mut column) = (Vec::new(), None::<&Expr>);
    for (_, call) in calls {
        let order = match call.function.name {
            "min" => SortOrder::ASCENDING,
            "max" => SortOrder::DESCENDING,
            _ => return None,
        };
        let value = &call.args[0];
        let is_another = column.replace(value).is_some_and(|other| !other.same_as(value));
        if is_another
            || call.filter.is_some()
            || !call.order.is_empty()
            || value.as_slot().is_none()
            || !value.ty.sorts_as_stored()
        {
            return None;
        }
        // NULLs are filtered out, so they may be at either end.
        let orders = [order, SortOrder { nulls_first: !order.nulls_first, ..order }];
        let keys = orders.map(|order| vec![SortKey { expr: value.clone(), order }]);
        let keys = keys.into_iter().find(|keys| {
            let goal = Goal { order: keys.clone(), is_limited: true, is_optional: false };
            estimate::estimate(known, input, Vec::new(), &goal).is_ordered
        })?;
        let first = Limit {
            skips_none: false,
            count: Some(Expr::constant(1, Type::Int8)),
            offset: None,
            ties: Vec::new(),
        };
        let present = input.clone().filter(vec![value.clone().into_not_null_test()]);
        inputs.push(present.then(Operator::Sort(keys, 0)).then(Operator::Limit(Box::new(first))));
    }
    let slot = column?.as_slot().filter(|slot| input.defines(*slot))?;
    (!inputs[0].is_volatile()).then(|| Node::concatenate(inputs, vec![slot]))
}

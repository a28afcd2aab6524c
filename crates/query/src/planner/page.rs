//! Finds the first rows of an order without reading all the others.

use super::estimate::{SORT_COST, estimate};
use super::known::Known;
use super::{Goal, push};
use crate::plan::*;

fn first_of(order: &[SortKey]) -> Goal {
    Goal { order: order.to_vec(), is_limited: true, is_optional: false }
}

/// How many of a limited sort's keys are best left to an index, if no index serves them all.
/// It takes statistics, since an index costs more than a scan if many rows agree in those keys.
pub(super) fn presorted(
    known: &Known,
    input: &Node,
    conditions: &[Expr],
    keys: &[SortKey],
) -> usize {
    let mut largest_group = 1.0;
    let mut prefixes = (1..keys.len())
        .map_while(|count| {
            let column = known.column(keys[count - 1].expr.as_slot()?)?;
            let it = column.statistics();
            let shares = it.common_shares.iter().copied().chain([it.null_share]);
            largest_group *= shares.fold(it.share_of_any_value(), f64::max);
            Some((count, largest_group))
        })
        .peekable();
    if prefixes.peek().is_none() {
        return 0;
    }
    let of = |goal: &Goal| estimate(known, input, conditions.to_vec(), goal);
    let whole = of(&first_of(keys));
    let mut best = (0, whole.total(&first_of(keys)));
    for (count, group) in prefixes.filter(|_| !whole.is_ordered) {
        let goal = first_of(&keys[..count]);
        let it = of(&goal);
        let cost = it.total(&goal) + group * (it.cost + it.rows * SORT_COST);
        if it.is_ordered && cost < best.1 {
            best = (count, cost);
        }
    }
    best.0
}

/// Repeats a limit and its sort within the inputs of a `UNION ALL` below them, where an index may serve them.
/// The first rows of all are among the first of each. The conditions in between are tested there too.
pub(super) fn limit_branches(known: &Known, limit: &Limit, mut node: &mut Node) {
    let is_plain = limit.count.is_some()
        && limit.ties.is_empty()
        && limit.count.iter().chain(&limit.offset).all(Expr::is_fixed);
    while matches!(node.operator, Operator::Extend(_) | Operator::Derived(_)) {
        node = &mut node.inputs[0];
    }
    let Operator::Sort(keys, _) = &node.operator else { return };
    let is_union = |node: &Node| matches!(node.operator, Operator::Combine(_));
    if !is_plain || !node.any(&mut |it| is_union(it)) {
        return;
    }
    let (orders, mut conditions) = (Vec::from_iter(keys.iter().map(|it| it.order)), Vec::new());
    let mut keys = Vec::from_iter(keys.iter().map(|it| it.expr.clone()));
    if node.is_volatile() {
        return;
    }
    loop {
        node = &mut node.inputs[0];
        match &node.operator {
            Operator::Filter(own) => {
                conditions.splice(0..0, own.iter().cloned());
                continue;
            }
            Operator::Extend(_)
            | Operator::Derived(_)
            | Operator::Combine(Combine { kind: CombineKind::Union, all: true, .. }) => {}
            _ => return,
        }
        let (mut each_keys, kept_keys) = push::through(node, keys);
        let (mut each_conditions, kept) = push::through(node, conditions);
        let mut passed = each_keys.iter().chain(&each_conditions).flatten();
        if kept_keys.len() + kept.len() > 0 || passed.any(Expr::may_wait) {
            return;
        } else if !is_union(node) {
            (keys, conditions) = (each_keys.swap_remove(0), each_conditions.swap_remove(0));
            continue;
        }
        for ((input, keys), conditions) in
            node.inputs.iter_mut().zip(each_keys).zip(each_conditions)
        {
            let keys = Vec::from_iter(
                keys.into_iter().zip(&orders).map(|(expr, &order)| SortKey { expr, order }),
            );
            if input.any(&mut |it| is_union(it))
                || estimate(known, input, conditions.clone(), &first_of(&keys[..1])).is_ordered
            {
                let first = Operator::Limit(Box::new(Limit { skips_none: true, ..limit.clone() }));
                *input = input.take().filter(conditions).then(Operator::Sort(keys, 0)).then(first);
            }
        }
        return;
    }
}

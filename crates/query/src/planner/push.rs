//! Which conditions and orders may move below an operator that is not a join.

use super::Goal;
use super::secured::passes_barrier;
use crate::plan::*;

/// Splits conditions into those for each input that is planned, and those that stay above.
pub(super) fn through(node: &Node, conditions: Vec<Expr>) -> (Vec<Vec<Expr>>, Vec<Expr>) {
    let (mut passed, mut kept) = (vec![Vec::new(); node.count_of_sources()], Vec::new());
    for condition in conditions {
        if condition.is_volatile() {
            kept.push(condition);
        } else if let Operator::Combine(Combine {
            kind: CombineKind::Union, slots, sources, ..
        }) = &node.operator
        {
            let for_input = |row: &Vec<Expr>| {
                in_terms_of(&condition, |slot| {
                    Some(&row[slots.iter().position(|own| *own == slot)?])
                })
            };
            match sources.iter().map(for_input).collect::<Option<Vec<_>>>() {
                Some(each) => passed.iter_mut().zip(each).for_each(|(all, one)| all.push(one)),
                None => kept.push(condition),
            }
        } else {
            match node.main_input().zip(below(node, &condition)) {
                Some((input, condition)) => passed[input].push(condition),
                None => kept.push(condition),
            }
        }
    }
    (passed, kept)
}

/// Whether a condition outside a locking subquery keeps the rows that fail it from being locked.
/// As in PostgreSQL, it does unless it is volatile or has a subquery that is more than one value.
pub(super) fn narrows_lock(condition: &Expr) -> bool {
    let is_subquery = |expr: &Expr| matches!(expr.kind, Kind::Subquery(_));
    let stays = condition.any(&mut |part| match &part.kind {
        Kind::Subquery(used) => !used.outer.is_empty(),
        Kind::Apply(Op::InSet { .. } | Op::Quantified { .. }, args) => is_subquery(&args[1]),
        _ => false,
    });
    !stays && !condition.is_volatile()
}

/// `expr` as the node's main input can compute it, if filtering by it there loses no row.
fn below(node: &Node, expr: &Expr) -> Option<Expr> {
    let reads_only = |keys: &[Expr]| {
        let is_key = |slot| keys.iter().any(|key| key.as_slot() == Some(slot));
        !expr.reads(|slot| !is_key(slot) && node.defines(slot))
    };
    let is_constant_below = |first: Slot| !expr.reads(|slot| slot >= first && !node.defines(slot));
    let passes = match &node.operator {
        Operator::Derived(derived) => {
            derived.pushdown_below.is_none_or(is_constant_below)
                && (!derived.is_barrier || passes_barrier(&node.inputs[0], expr))
        }
        Operator::Materialize(materialize) => is_constant_below(materialize.pushdown_below),
        Operator::Extend(values) => return in_terms_of(expr, |slot| value_of(values, slot)),
        Operator::Aggregate { keys, calls, .. } => {
            let reads_call = expr.reads(|slot| calls.iter().any(|call| call.0 == slot));
            let key = |slot| value_of(keys, slot).filter(|key| key.as_slot() != Some(slot));
            return in_terms_of(expr, key).filter(|_| !keys.is_empty() && !reads_call);
        }
        Operator::Sort(..) | Operator::With { .. } => true,
        Operator::Expand { .. } => {
            !expr.reads(|slot| node.defines(slot) && !node.inputs[0].defines(slot))
        }
        Operator::Distinct { keys, .. } => reads_only(keys),
        Operator::Window(window) => reads_only(&window.partition),
        _ => false,
    };
    passes.then(|| expr.clone())
}

fn value_of(values: &[(Slot, Expr)], slot: Slot) -> Option<&Expr> {
    values.iter().find(|value| value.0 == slot).map(|value| &value.1)
}

/// `expr` with the slots that have a `definition` written out, unless that would repeat much work.
fn in_terms_of<'e>(expr: &Expr, definition: impl Fn(Slot) -> Option<&'e Expr>) -> Option<Expr> {
    let mut parts = 0;
    let is_stuck = expr.any(&mut |part| {
        parts += 1;
        match &part.kind {
            Kind::Slot(slot) => definition(*slot).is_some_and(|value| {
                value.as_slot().is_none() && (parts > 50 || !value.is_cheap_to_repeat())
            }),
            Kind::Subquery(subquery) => {
                subquery.outer.iter().any(|slot| definition(*slot).is_some())
            }
            _ => false,
        }
    });
    (!is_stuck).then(|| {
        let mut expr = expr.clone();
        expr.substitute(&|slot| definition(slot).cloned());
        expr
    })
}

/// What to ask of the node's main input. If that comes in order, so do the node's rows, unless it
/// is a sort.
pub(super) fn goal_below(node: &Node, goal: &Goal, is_unfiltered: bool) -> Goal {
    let (is_limited, is_optional) = (goal.is_limited && is_unfiltered, false);
    match &node.operator {
        Operator::Sort(keys, _) => Goal { order: keys.clone(), is_limited, is_optional },
        Operator::Limit(limit) => Goal { is_limited: limit.count.is_some(), ..Goal::default() },
        Operator::Lock(_) | Operator::Distinct { sorted: true, .. } => {
            Goal { is_limited, ..Goal::default() }
        }
        Operator::Extend(_)
        | Operator::With { .. }
        | Operator::Derived(_)
        | Operator::Distinct { sorted: false, .. } => {
            Goal { order: order_below(node, &goal.order), is_limited, ..*goal }
        }
        _ => Goal::default(),
    }
}

/// `order` as the node's main input can compute it, or else nothing.
pub(super) fn order_below(node: &Node, order: &[SortKey]) -> Vec<SortKey> {
    let key = |key: &SortKey| Some(SortKey { expr: below(node, &key.expr)?, order: key.order });
    order.iter().map(key).collect::<Option<_>>().unwrap_or_default()
}

//! Has a search read a volatile subquery only as far as it needs, so that it locks or draws no more.
//!
//! A [`Materialize`] reads its input to the end, since it doesn't outlast one run of the search. A `WITH` query
//! does. But no condition moves into one, so it takes the other's place only once all else is planned.

use std::collections::BTreeMap;

use baton_values::Type;

use super::equality::operands_of_equality;
use crate::plan::*;

const NAME: &str = "searched";

/// A `WITH` query, and the [`Derived::run`] of the query that it belongs to, unless that is the statement.
type Hoisted = (Option<Slot>, Cte, Node);

/// Marks the subqueries in the `FROM` of a search, unless an equality ties that to the outer row.
pub(super) fn mark_unless_hashed(search: &mut Node, is_outer: impl Fn(Slot) -> bool) {
    let Operator::Filter(conditions) = &search.operator else { return };
    if conditions.iter().any(|it| operands_of_equality(it).is_some() && it.reads(&is_outer)) {
        return;
    }
    let mut nodes = vec![search];
    while let Some(Node { operator, inputs }) = nodes.pop() {
        match operator {
            Operator::Materialize(materialize) => materialize.is_lazy = true,
            Operator::Derived(_) => {}
            _ => nodes.extend(inputs),
        }
    }
}

/// Has the test of an `ANY` read its element from a slot.
pub(super) fn read_element_from(slot: Slot, test: &mut Expr) {
    match test.kind {
        Kind::Element => test.kind = Kind::Slot(slot),
        _ => test.args_mut().iter_mut().for_each(|arg| read_element_from(slot, arg)),
    }
}

/// Moves each marked subquery into a `WITH` of the query for whose run its rows hold.
pub(super) fn hoist(plan: &mut Plan) {
    if !plan.has(|operator| matches!(operator, Operator::Materialize(it) if it.is_lazy)) {
        return;
    }
    // A subquery comes before those that use it.
    let mut hoisted = BTreeMap::new();
    for tree in plan.subqueries.iter_mut().map(|it| &mut it.node).chain([&mut plan.root]) {
        replace(tree, &mut hoisted);
    }
    define(&mut plan.root, None, &hoisted);
}

fn replace(node: &mut Node, hoisted: &mut BTreeMap<Slot, Hoisted>) {
    node.inputs.iter_mut().for_each(|input| crate::with_stack(|| replace(input, hoisted)));
    // Another `WITH` query may be out of sight from the new place.
    let reads_cte = |node: &Node| node.any(&mut |it| matches!(it.operator, Operator::CteScan(_)));
    match &node.operator {
        Operator::Derived(derived) if derived.run.is_some() => {
            define(&mut node.inputs[0], derived.run, hoisted);
        }
        Operator::Materialize(it) if it.is_lazy && !reads_cte(node) => {
            let (generation, run) = (it.id, it.run.as_ref().and_then(Expr::as_slot));
            // The binder counts its own from zero.
            let (id, slots) = (CteId(usize::MAX - generation.0), node.row_slots());
            let outputs = slots.iter().map(|slot| Expr::slot(*slot, Type::Any)).collect();
            let cte = Cte { id, name: NAME.into(), outputs, inline: false, writes: false };
            hoisted.entry(generation).or_insert((run, cte, node.inputs.swap_remove(0)));
            let generation = Expr::slot(generation, Type::Int8);
            node.operator = Operator::CteScan(CteScan { id, name: NAME.into(), slots, generation });
        }
        _ => {}
    }
}

fn define(query: &mut Node, run: Option<Slot>, hoisted: &BTreeMap<Slot, Hoisted>) {
    for (&generation, (_, cte, source)) in hoisted.iter().filter(|(_, it)| it.0 == run) {
        let with = Operator::With { generation, ctes: vec![cte.clone()] };
        *query = Node::new(with, [source.clone(), query.take()]);
    }
}

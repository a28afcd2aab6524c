//! Plans the scan of a table that has policies, so that no condition can tell of a hidden row.
//!
//! A function could keep its argument, and even a division tells by failing. So the scan is planned
//! with its policies and only those of the statement's conditions that can do no such thing. The
//! others are put above the finished plan, which nothing reorders. A value that an index is to look
//! for is computed before the scan starts, whichever way that turns out to read its rows.
//!
//! A view with `security_barrier` is kept apart from its reader, and only such conditions move into it.

use std::collections::BTreeSet;

use baton_values::Type;

use super::estimate::estimate;
use super::{Goal, Planned, Planner, path, take_gates};
use crate::plan::*;

/// Whether computing it can neither fail nor have an effect.
fn is_inert(expr: &Expr) -> bool {
    use Type::{Bpchar, Int2, Int4, Int8, Name, Numeric, Text, Varchar};
    !expr.any(&mut |part| match &part.kind {
        // Records of different shapes fail to compare, but only if their first fields are equal.
        _ if part.ty.element().unwrap_or(part.ty).is_row() => true,
        Kind::Const(_) | Kind::Param(_) | Kind::Slot(_) | Kind::Subject | Kind::Element => false,
        Kind::Apply(Op::Cast(cast), _) => !matches!(
            (cast.from, cast.to),
            (Int2, Int4)
                | (Int2 | Int4, Int8)
                | (Int2 | Int4 | Int8, Numeric)
                | (Varchar | Bpchar | Name, Text)
        ),
        Kind::Apply(Op::Compare(_) | Op::InSet { .. } | Op::Quantified { .. }, _) => false,
        Kind::Apply(Op::And | Op::Or | Op::Not | Op::IsNull | Op::Is(_), _) => false,
        _ => true,
    })
}

/// Whether `expr` may be computed for rows that `view` hides. It must still be inert once the view's
/// columns have been written out in it.
pub(super) fn passes_barrier(view: &Node, expr: &Expr) -> bool {
    let mut unsafe_slots = BTreeSet::new();
    find_unsafe_slots(view, &mut unsafe_slots);
    is_inert(expr) && !expr.reads(|slot| unsafe_slots.contains(&slot))
}

/// Adds the slots whose values are not inert, and that a condition could be taken down past.
fn find_unsafe_slots(node: &Node, found: &mut BTreeSet<Slot>) {
    node.inputs.iter().for_each(|input| crate::with_stack(|| find_unsafe_slots(input, found)));
    let mut note = |slot: &Slot, value: &Expr| {
        if !is_inert(value) || value.reads(|read| found.contains(&read)) {
            found.insert(*slot);
        }
    };
    match &node.operator {
        Operator::Extend(values) | Operator::Aggregate { keys: values, .. } => {
            values.iter().for_each(|(slot, value)| note(slot, value));
        }
        Operator::Combine(Combine { slots, sources, .. }) => {
            sources.iter().flat_map(|row| slots.iter().zip(row)).for_each(|it| note(it.0, it.1));
        }
        _ => {}
    }
}

/// Whether it only compares the row with values that an index would compute before it reads any.
fn is_plain_comparison(row: &TableSlots, condition: &Expr) -> bool {
    let is_fixed = |it: &Expr| !it.reads(|slot| row.position(slot).is_some()) && !it.is_volatile();
    matches!(&condition.kind,
        Kind::Apply(Op::Compare(_) | Op::InSet { .. } | Op::Quantified { .. }, args)
            if args.iter().all(|it| is_inert(it) || is_fixed(it)))
}

/// Whether a condition may help to choose an index.
pub(super) fn may_narrow(scan: &Scan, condition: &Expr) -> bool {
    scan.policies.is_empty() || is_inert(condition) || is_plain_comparison(&scan.row, condition)
}

impl Planner<'_> {
    pub(super) fn plan_secured(
        &mut self,
        mut node: Node,
        conditions: Vec<Expr>,
        goal: &Goal,
    ) -> Planned {
        let Operator::Scan(scan) = &mut node.operator else { unreachable!("called on a scan") };
        let (narrowing, others): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|it| may_narrow(scan, it));
        let (mut early, mut late) = (std::mem::take(&mut scan.policies), Vec::new());
        let served =
            path::choose(self.known, scan, &[&narrowing[..], &early].concat(), goal).served;
        let mut fixed = Vec::new();
        for (at, mut condition) in narrowing.into_iter().enumerate() {
            // Only speed rests on this guess at the plan.
            if served.contains(&at) {
                self.take_fixed_values(&mut condition, &mut fixed);
            }
            match is_inert(&condition) {
                true => early.push(condition),
                false => late.push(condition),
            }
        }
        late.extend(others);
        if baton_host::planted!("condition-runs-before-policies") {
            early.append(&mut late);
        }
        let mut rows = estimate(self.known, &node, early.clone(), goal);
        // A gate may be there to keep a fixed value from being computed.
        let gates = if fixed.is_empty() { Vec::new() } else { take_gates(&node, &mut early) };
        let visible = self.plan_scan(node, early, goal);
        rows.is_ordered = visible.is_ordered;
        let node = match fixed.is_empty() {
            true => visible.node,
            false => {
                let values = Node::single().filter(gates).extend(fixed);
                values.join(JoinKind::Inner, visible.node, Vec::new())
            }
        };
        self.filter_with_semi_joins(node, late, rows, goal)
    }

    /// Gives a slot to each operand of a [plain comparison](is_plain_comparison) that is not inert.
    fn take_fixed_values(&mut self, comparison: &mut Expr, fixed: &mut Vec<(Slot, Expr)>) {
        for operand in comparison.args_mut().iter_mut().take(2).filter(|it| !is_inert(it)) {
            let slot = Slot(*self.slots);
            *self.slots += 1;
            fixed.push((slot, operand.clone()));
            operand.kind = Kind::Slot(slot);
        }
    }
}

//! Spares a scan the columns that only the conditions of its index name. If that is all of them, it
//! reads the index alone. Likewise, a computed column goes once it has been written out for all its readers.

use std::collections::BTreeSet;

use crate::plan::*;

/// How often each slot is read. `None` for a statement that locks or changes rows, which needs more
/// of them than its expressions show.
pub(super) fn count_reads(plan: &mut Plan) -> Option<Vec<usize>> {
    if plan.has(|operator| matches!(operator, Operator::Lock(_) | Operator::Change(_))) {
        return None;
    }
    let mut reads = vec![0; plan.slots];
    plan.each_expr(&mut |expr| expr.each_slot(|slot| reads[slot.0] += 1));
    Some(reads)
}

pub(super) fn drop_served_columns(plan: &mut Plan) {
    let Some(mut reads) = count_reads(plan) else { return };
    plan.each_operator(&mut |operator| {
        if let Operator::Scan(scan) = operator {
            // The rows of an inverted index are tested again.
            let served = scan
                .path
                .iter()
                .filter(|path| path.probes.is_empty())
                .flat_map(|path| &path.conditions);
            served.for_each(|condition| condition.each_slot(|slot| reads[slot.0] -= 1));
        }
    });
    plan.each_operator(&mut |operator| {
        if let Operator::Scan(scan) = operator {
            let columns = scan.wanted.iter_mut().zip(&reads[scan.row.range()]);
            columns.for_each(|(is_wanted, reads)| *is_wanted &= *reads > 0);
        }
    });
}

/// Drops those of the `merged` columns that nothing reads. It walks the plan as `prune` does.
pub(super) fn drop_unread_values(plan: &mut Plan, merged: &BTreeSet<Slot>) {
    let is_used = vec![false; plan.subqueries.len()];
    let mut walk = Readers { unread: merged.clone(), is_used };
    // A re-check computes any other column that it reads by itself.
    plan.earlier.iter().for_each(|(slot, _)| _ = walk.unread.remove(slot));
    plan.each_operator(&mut |operator| {
        if let Operator::Current(slots) = operator {
            slots.iter().for_each(|slot| _ = walk.unread.remove(slot));
        }
    });
    plan.outputs.iter().for_each(|output| walk.expr(output));
    walk.node(&mut plan.root);
    for (at, subquery) in plan.subqueries.iter_mut().enumerate().rev() {
        if walk.is_used[at] {
            walk.expr(&subquery.output);
            walk.node(&mut subquery.node);
        }
    }
}

struct Readers {
    unread: BTreeSet<Slot>,
    is_used: Vec<bool>,
}

impl Readers {
    fn expr(&mut self, expr: &Expr) {
        expr.each_slot(|slot| _ = self.unread.remove(&slot));
        expr.each_subquery(|id| self.is_used[id.0] = true);
    }

    fn node(&mut self, node: &mut Node) {
        while let Operator::Extend(values) = &mut node.operator {
            values.retain(|(slot, value)| !self.unread.contains(slot) || value.is_volatile());
            if !values.is_empty() {
                break;
            }
            *node = node.inputs.swap_remove(0);
        }
        node.operator.each_expr(&mut |expr| self.expr(expr));
        let count = node.count_of_sources();
        crate::with_stack(|| {
            node.inputs[..count].iter_mut().rev().for_each(|input| self.node(input))
        });
    }
}

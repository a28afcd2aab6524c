//! Gives an automatic index to a filter that compares rows with a value from outside.

use baton_values::Comparison;

use crate::plan::*;

/// Filters a planned node, by conditions that all depend on it or are volatile.
pub(super) fn filter(mut node: Node, mut conditions: Vec<Expr>) -> Node {
    let has_key = conditions.iter().any(|condition| own_side(condition, &node).is_some());
    let has_own_index = matches!(&node.operator, Operator::Virtual { relation, slots }
        if Lookup::find(relation, slots, &conditions).is_some_and(|lookup| lookup.is_key));
    if !has_key || has_own_index || node.as_lookup().is_some() || !is_constant(&mut node) {
        return node.filter(conditions);
    }
    let mut keys = Vec::new();
    conditions.retain_mut(|condition| {
        let Some(side) = own_side(condition, &node) else { return true };
        condition.args_mut().swap(0, side);
        keys.push(condition.take());
        false
    });
    let is_own = |it: &mut Expr| !reads_outside(it, &node) && !it.is_volatile() && !it.may_wait();
    let own = conditions.extract_if(.., is_own).collect();
    node.filter(own).then(Operator::AutoIndex(keys)).filter(conditions)
}

fn reads_outside(expr: &Expr, node: &Node) -> bool {
    expr.reads(|slot| !node.defines(slot))
}

/// If `condition` equates a value of the node's row with one from outside, which operand is the former.
fn own_side(condition: &Expr, node: &Node) -> Option<usize> {
    let Kind::Apply(Op::Compare(Comparison::Eq), operands) = &condition.kind else { return None };
    let reads = |at: usize| (node.feeds(&operands[at]), reads_outside(&operands[at], node));
    (0..2).find(|&at| {
        reads(1 - at) == (false, true) && reads(at) == (true, false) && !condition.is_volatile()
    })
}

/// Whether it gives the same rows each time, as long as the CTEs and the materialized rows that it scans do.
fn is_constant(node: &mut Node) -> bool {
    fn note_reads(node: &mut Node, read: &mut Vec<Slot>) {
        if !matches!(&node.operator, Operator::Materialize(it) if it.keys.is_empty()) {
            node.operator.each_expr(&mut |expr| expr.each_slot(|slot| read.push(slot)));
            node.inputs.iter_mut().for_each(|input| note_reads(input, read));
        }
    }
    let mut read = Vec::new();
    note_reads(node, &mut read);
    node.any(&mut |node| {
        if let Operator::CteScan(scan) = &node.operator {
            read.retain(|slot| scan.generation.as_slot() != Some(*slot));
        }
        false
    });
    read.into_iter().all(|slot| node.defines(slot)) && !node.is_volatile()
}

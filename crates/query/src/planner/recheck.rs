//! Read committed's re-check, for when a row that a tree emitted turns out to have been updated.
//!
//! It is the tree with each table fixed at the row now in the frame. So it emits a row only if the
//! conditions still hold, and computes again whatever depends on the locked rows.

use baton_values::Type;

use crate::plan::*;

/// `locked` has the key's slot of each table whose row may have changed.
pub(super) fn recheck(node: &Node, locked: &[Slot]) -> Node {
    rebuild(node, locked, false)
}

/// With `is_optional`, an outer join may have made up the node's row.
fn rebuild(node: &Node, locked: &[Slot], is_optional: bool) -> Node {
    let is_locked = locked.iter().any(|slot| node.defines(*slot));
    let is_redone = || is_locked || is_lateral(node) && (!is_optional || shows_absence(node));
    let redo = |is_right_optional: bool| {
        let inputs = node.inputs.iter().enumerate();
        let inputs = inputs
            .map(|(at, input)| rebuild(input, locked, is_optional || at > 0 && is_right_optional));
        Node::new(node.operator.clone(), inputs.collect::<Vec<_>>())
    };
    let fixed = || Node::new(Operator::Current(node.row_slots()), []);
    match &node.operator {
        Operator::Filter(_) | Operator::Extend(_) if is_redone() => redo(false),
        Operator::Values { rows, .. } if rows.len() == 1 && is_redone() => redo(false),
        Operator::Join(join) if join.kind != JoinKind::Full && is_redone() => {
            redo(join.kind != JoinKind::Inner)
        }
        Operator::Sort(_) | Operator::Limit(_) | Operator::Expand { .. } | Operator::Lock(_)
            if is_locked =>
        {
            rebuild(&node.inputs[0], locked, is_optional)
        }
        Operator::With { ctes, .. } if is_locked => {
            rebuild(&node.inputs[ctes.len()], locked, is_optional)
        }
        _ if is_optional => fixed().filter(present(node)),
        _ => fixed(),
    }
}

/// Whether it reads the row of something outside itself, and gives the same if that stays the same.
fn is_lateral(node: &Node) -> bool {
    let (mut copy, mut reads_outside) = (node.clone(), false);
    copy.each_expr(&mut |expr| reads_outside |= expr.reads(|slot| !node.defines(slot)));
    reads_outside && !copy.is_volatile()
}

/// Whether redoing it gives no row where it had none, so that it can be redone within an outer join.
fn shows_absence(node: &Node) -> bool {
    match &node.operator {
        Operator::Scan(scan) => scan.wanted.last() == Some(&true),
        // What is not lateral stays fixed, so only a table in it can tell that it had no row.
        Operator::Filter(_) | Operator::Extend(_) | Operator::Join(_) if !is_lateral(node) => {
            !present(node).is_empty()
        }
        Operator::Filter(_) | Operator::Extend(_) => shows_absence(&node.inputs[0]),
        Operator::Join(join) => {
            join.kind != JoinKind::Full && node.inputs.iter().all(shows_absence)
        }
        Operator::Values { rows, .. } => rows.len() == 1 && is_lateral(node),
        _ => node.is_single(),
    }
}

/// Conditions that fail only if the node's row was made up.
fn present(node: &Node) -> Vec<Expr> {
    match &node.operator {
        Operator::Scan(scan) if shows_absence(node) => {
            vec![Expr::slot(scan.row.key(), Type::Bytea).into_not_null_test()]
        }
        Operator::Filter(_) | Operator::Extend(_) => present(&node.inputs[0]),
        Operator::Join(join) if join.kind != JoinKind::Full => present(&node.inputs[0]),
        _ => Vec::new(),
    }
}

/// Visits the key of each table on the optional side of an outer join, which the re-check reads.
pub(super) fn each_optional_key(node: &Node, visit: &mut impl FnMut(Slot)) {
    node.any(&mut |node| {
        if matches!(&node.operator, Operator::Join(join) if join.kind == JoinKind::Left) {
            node.inputs[1].any(&mut |node| {
                if let Operator::Scan(scan) = &node.operator {
                    visit(scan.row.key());
                }
                false
            });
        }
        false
    });
}

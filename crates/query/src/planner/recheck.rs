//! Read committed's re-check, for when a row that a tree emitted turns out to have been updated.
//!
//! As in PostgreSQL, it is the same tree with each item of `FROM` fixed at the row now in the frame,
//! which is the newest version of a locked row and the same row as before of any other item. So it
//! emits a row only if the conditions still hold, and computes again whatever stands above the items.
//! A subquery that PostgreSQL merges into the query has no [`Derived`] mark, and so is no item.

use baton_values::Type;

use crate::plan::*;

pub(super) fn recheck(node: &Node) -> Node {
    rebuild(node, false)
}

/// With `is_optional`, an outer join may have made up the node's row.
fn rebuild(node: &Node, is_optional: bool) -> Node {
    let redo = |is_right_optional: bool| {
        let inputs = node.inputs.iter().enumerate();
        let inputs =
            inputs.map(|(at, input)| rebuild(input, is_optional || at > 0 && is_right_optional));
        Node::new(node.operator.clone(), inputs.collect::<Vec<_>>())
    };
    // An item that had no row has none now.
    let fixed = |presence: Option<Slot>| {
        let test = |slot| Expr::slot(slot, Type::Any).into_not_null_test();
        let present =
            is_optional.then(|| test(presence.expect("an optional item shows if it had a row")));
        Node::new(Operator::Current(node.row_slots()), []).filter(Vec::from_iter(present))
    };
    crate::with_stack(|| match &node.operator {
        Operator::Scan(scan) if baton_host::planted!("policies-forgotten-after-a-wait") => {
            fixed(Some(scan.row.key()))
        }
        Operator::Scan(scan) => fixed(Some(scan.row.key())).filter(scan.policies.clone()),
        Operator::Derived(derived) => fixed(derived.run),
        Operator::Current(_)
        | Operator::Values { .. }
        | Operator::Filter(_)
        | Operator::Extend(_) => redo(false),
        Operator::Join(join) => redo(join.kind != JoinKind::Inner),
        Operator::Sort(..)
        | Operator::Expand { .. }
        | Operator::Lock(_)
        | Operator::Materialize(_) => rebuild(&node.inputs[0], is_optional),
        other => unreachable!("rows are never locked above {other:?}"),
    })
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

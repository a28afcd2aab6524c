//! Holds a re-check to the rows that its `IN`, `ANY` and `EXISTS` conditions matched before the wait.
//!
//! A subquery reads the statement's snapshot, and the re-checked row is newer. To match the two
//! afresh could pair a row with one that its own writer deleted. PostgreSQL makes joins of these
//! conditions, and so keeps the row that matched, or that none did. Here, one row of the subquery
//! must match both the newest version and the earlier one.

use std::collections::VecDeque;

use baton_values::Comparison;

use super::Planner;
use crate::plan::*;

impl Planner<'_> {
    pub(super) fn keep_matches(&mut self, mut node: Node) -> Node {
        if baton_host::planted!("recheck-matches-afresh") {
            return node;
        }
        // The optional side of an outer join may not have passed its conditions.
        let is_outer = matches!(&node.operator, Operator::Join(it) if it.kind != JoinKind::Inner);
        for input in node.inputs.iter_mut().take(if is_outer { 1 } else { 2 }) {
            *input = crate::with_stack(|| self.keep_matches(input.take()));
        }
        let Some(conditions) = inner_conditions(&mut node).map(std::mem::take) else { return node };
        let (mut conditions, mut kept, mut searches) = (VecDeque::from(conditions), vec![], vec![]);
        while let Some(mut condition) = conditions.pop_front() {
            let (exists, is_negated) = match &condition.kind {
                Kind::Apply(Op::Not, negated) => (&negated[0], true),
                _ => (&condition, false),
            };
            match self.joinable_exists(&node, exists) {
                Some(_) if is_negated => {}
                Some((source, mut links)) => {
                    // One that reads only the node's row may be a join of its own.
                    conditions
                        .extend(links.extract_if(.., |it| it.may_wait() && !source.feeds(it)));
                    let earlier = links.iter().filter_map(|link| self.as_earlier(&node, link));
                    links.extend(earlier.collect::<Vec<_>>());
                    searches.push(self.plan_whole(source.filter(links)));
                }
                None => {
                    self.keep_member(&node, &mut condition);
                    kept.push(condition);
                }
            }
        }
        inner_conditions(&mut node).expect("it had them").extend(kept);
        searches.into_iter().fold(node, |node, it| node.join(JoinKind::Semi, it, Vec::new()))
    }

    /// The `FROM` and the `WHERE` of an `EXISTS` whose `WHERE` alone ties it to the node's row.
    fn joinable_exists(&self, outer: &Node, exists: &Expr) -> Option<(Node, Vec<Expr>)> {
        let Kind::Subquery(used) = &exists.kind else { return None };
        let Subquery { kind: SubqueryKind::Exists, node, may_join: true, .. } =
            &self.subqueries[used.id.0]
        else {
            return None;
        };
        // The row has passed this condition, so a `LIMIT $1` makes no difference to it.
        let node = if let Operator::Limit(_) = node.operator { &node.inputs[0] } else { node };
        let Operator::Filter(conditions) = &node.operator else { return None };
        let mut source = node.inputs[0].clone();
        let mut is_tied = false;
        source.each_expr(&mut |expr| is_tied |= outer.feeds(expr));
        (outer.feeds(exists) && !is_tied).then(|| (source, conditions.clone()))
    }

    /// Narrows `value IN (subquery)` or `value op ANY (subquery)`, if the subquery stands alone.
    fn keep_member(&mut self, outer: &Node, condition: &mut Expr) {
        let Kind::Apply(Op::InSet { .. } | Op::Quantified { all: false }, args) = &condition.kind
        else {
            return;
        };
        let Kind::Subquery(used) = &args[1].kind else { return };
        let Subquery { may_join, node, .. } = &self.subqueries[used.id.0];
        // PostgreSQL keeps no row of a `UNION ALL` whose branches have no `FROM`.
        let is_list = matches!(&node.operator, Operator::Combine(it) if it.kind == CombineKind::Union && it.all)
            && node.inputs.iter().all(Node::is_single);
        if !may_join || is_list || outer.feeds(&args[1]) {
            return;
        }
        let Some(earlier) = self.as_earlier(outer, &args[0]) else { return };
        match condition.args_mut() {
            [_, _, test] => {
                let before = Expr::test(Op::With, [earlier, test.clone()]);
                *test = Expr::test(Op::And, [test.take(), before]);
            }
            args => *condition = Expr::test(Op::Compare(Comparison::Eq), [args[0].take(), earlier]),
        }
    }

    /// `expr` over the node's row as it was before the wait, if it reads that row.
    fn as_earlier(&mut self, outer: &Node, expr: &Expr) -> Option<Expr> {
        if !outer.feeds(expr) || expr.is_volatile() {
            return None;
        }
        let first = self.earlier.len();
        expr.each_slot(|slot| {
            if outer.defines(slot) {
                self.earlier.push((slot, Slot(*self.slots)));
                *self.slots += 1;
            }
        });
        let mut copy = expr.clone();
        redirect(&mut copy, &self.earlier[first..]);
        Some(copy)
    }
}

/// Makes `expr` and its subqueries read the second slot of each pair in place of the first.
fn redirect(expr: &mut Expr, pairs: &[(Slot, Slot)]) {
    let replace = |slot: &mut Slot| {
        *slot = pairs.iter().find(|(now, _)| now == slot).map_or(*slot, |(_, earlier)| *earlier);
    };
    match &mut expr.kind {
        Kind::Slot(slot) => replace(slot),
        Kind::Subquery(used)
            if used.outer.iter().any(|it| pairs.iter().any(|pair| pair.0 == *it)) =>
        {
            used.known_as = used.outer.clone();
            used.outer.iter_mut().for_each(replace);
        }
        _ => expr.args_mut().iter_mut().for_each(|arg| redirect(arg, pairs)),
    }
}

/// The conditions that each of the node's rows has passed.
fn inner_conditions(node: &mut Node) -> Option<&mut Vec<Expr>> {
    match &mut node.operator {
        Operator::Filter(conditions)
        | Operator::Join(Join { kind: JoinKind::Inner, conditions, .. }) => Some(conditions),
        _ => None,
    }
}

//! Turns a correlated EXISTS or IN on a scan into a join, where running it for each row would be slow.

use baton_values::Comparison;

use super::estimate::{Estimate, estimate};
use super::join::{Input, Method, equated_side};
use super::{Goal, Planner, filter};
use crate::plan::*;

/// With fewer rows to filter, EXISTS runs its subquery for each.
const MIN_ROWS: f64 = 10.0;
/// Any more on one scan stay subqueries, since each join makes the plan deeper and slower to make.
const MAX_JOINS: usize = 64;

/// A subquery whose WHERE alone ties it to the outer rows.
struct Exists {
    id: SubqueryId,
    kind: JoinKind,
    inner: Input,
    links: Vec<Expr>,
}

impl Planner<'_> {
    fn exists(&self, outer: &Node, condition: &Expr) -> Option<Exists> {
        let (kind, subquery, member) = match &condition.kind {
            Kind::Apply(Op::Not, negated) => (JoinKind::Anti, &negated[0], None),
            Kind::Apply(Op::InSet { rows: false }, args) => {
                (JoinKind::Semi, &args[1], Some(&args[0]))
            }
            _ => (JoinKind::Semi, condition, None),
        };
        let Kind::Subquery(used) = &subquery.kind else { return None };
        if !used.known_as.is_empty() {
            return None;
        }
        let Subquery { kind: form, node, output, .. } = &self.subqueries[used.id.0];
        let Operator::Filter(conditions) = &node.operator else { return None };
        // As a condition, `x IN (SELECT y ...)` is `EXISTS (SELECT ... AND x = y)`.
        let membership = match (form, member) {
            (SubqueryKind::Exists, _) => None,
            (SubqueryKind::Set { .. }, Some(member)) if outer.feeds(subquery) => {
                Some(Expr::test(Op::Compare(Comparison::Eq), [member.clone(), output.clone()]))
            }
            _ => return None,
        };
        let (links, own): (Vec<_>, _) =
            conditions.iter().cloned().chain(membership).partition(|c| outer.feeds(c));
        let inner = Input::new(node.inputs[0].clone(), own);
        let has_key = links.iter().any(|link| equated_side(link, outer, &inner.node).is_some());
        (has_key && !condition.is_volatile() && !inner.depends_on(outer)).then_some(Exists {
            id: used.id,
            kind,
            inner,
            links,
        })
    }

    /// If an EXISTS has few rows that lead to the scan's by an index, reads those first.
    /// `cost` is that of the best plan otherwise.
    pub(super) fn lead_with_exists(
        &mut self,
        scan: &Node,
        conditions: &[Expr],
        goal: &Goal,
        cost: f64,
    ) -> Option<Node> {
        let found =
            conditions.iter().enumerate().filter_map(|(at, it)| Some((at, self.exists(scan, it)?)));
        let found: Vec<_> = found.take(MAX_JOINS).collect();
        found.into_iter().find_map(|(at, Exists { id, kind, inner, links })| {
            let key =
                |link: &Expr| Some(link.args()[equated_side(link, &inner.node, scan)?].clone());
            let keys = links.iter().map(key).collect::<Option<Vec<_>>>()?;
            let rest = [&conditions[..at], &conditions[at + 1..], &links].concat();
            let probe = estimate(scan, rest.clone(), &Goal::default());
            let led = Estimate::new(
                inner.alone.rows * probe.rows,
                inner.alone.cost + inner.alone.rows * probe.cost,
            );
            (kind == JoinKind::Semi && led.total(goal) < cost).then(|| {
                self.joined.push(id);
                let first = self.plan(inner.node, inner.conditions, &Goal::default()).node;
                let second = self.plan(scan.clone(), rest, &Goal::default()).node;
                first.then(Operator::Distinct { keys, sorted: false }).join(
                    JoinKind::Inner,
                    second,
                    Vec::new(),
                )
            })
        })
    }

    /// Like [`filter`], but an EXISTS that has many rows to test or no index to use becomes a join.
    pub(super) fn filter_with_semi_joins(
        &mut self,
        node: Node,
        mut conditions: Vec<Expr>,
        rows: f64,
    ) -> Node {
        let mut joins = Vec::new();
        if rows >= MIN_ROWS {
            conditions.retain(|condition| {
                if joins.len() == MAX_JOINS {
                    return true;
                }
                let Some(exists) = self.exists(&node, condition) else { return true };
                let (method, _) =
                    exists.inner.join_to(Estimate::new(rows, rows), &exists.links, false);
                joins.extend((method != Method::Loop).then_some((exists, method)));
                method == Method::Loop
            });
        }
        let mut node = filter(node, conditions);
        for (Exists { id, kind, mut inner, links }, method) in joins {
            self.joined.push(id);
            node = self.attach(node, kind, &mut inner, links, method);
        }
        node
    }
}

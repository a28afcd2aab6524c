//! Turns a correlated EXISTS or IN on a scan into a join, where running it for each row would be slow.
//! So it does with any other IN whose set is known to be large, since a join can spill.

use baton_values::Comparison;

use super::estimate::{Estimate, estimate};
use super::join::{Input, Method, equated_side};
use super::{Goal, Planned, Planner, filter};
use crate::plan::*;

/// With fewer rows to filter, EXISTS runs its subquery for each.
const MIN_ROWS: f64 = 10.0;
/// Any more on one scan stay subqueries, since each join makes the plan deeper and slower to make.
const MAX_JOINS: usize = 64;
/// The set of an IN is not made if it has more rows than this.
const MAX_SET_ROWS: f64 = 200_000.0;

/// A subquery whose WHERE alone ties it to the outer rows.
pub(super) struct Exists {
    id: SubqueryId,
    kind: JoinKind,
    inner: Input,
    links: Vec<Expr>,
}

impl Planner<'_> {
    /// One that is correlated.
    fn exists(&self, outer: &Node, condition: &Expr) -> Option<Exists> {
        self.as_join(outer, condition, true)
    }

    fn as_join(&self, outer: &Node, condition: &Expr, is_correlated: bool) -> Option<Exists> {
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
        let (source, conditions) = match &node.operator {
            _ if outer.feeds(subquery) != is_correlated => return None,
            Operator::Filter(conditions) => (&node.inputs[0], &conditions[..]),
            _ if is_correlated => return None,
            _ => (node, &[][..]),
        };
        // As a condition, `x IN (SELECT y ...)` is `EXISTS (SELECT ... AND x = y)`.
        let membership = match (form, member) {
            (SubqueryKind::Exists, _) => None,
            (SubqueryKind::Set { .. }, Some(member)) => {
                Some(Expr::test(Op::Compare(Comparison::Eq), [member.clone(), output.clone()]))
            }
            _ => return None,
        };
        let (links, own): (Vec<_>, _) =
            conditions.iter().cloned().chain(membership).partition(|c| outer.feeds(c));
        let inner = Input::new(self.known, source.clone(), own);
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
            let probe = estimate(self.known, scan, rest.clone(), &Goal::default());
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

    /// Takes out the conditions `x IN (SELECT ...)` whose sets are large, to be hashed.
    pub(super) fn take_large_sets(
        &self,
        scan: &Node,
        conditions: &mut Vec<Expr>,
        goal: &Goal,
    ) -> Vec<(Exists, Method)> {
        let mut joins = Vec::new();
        // The set is made once, and a join would be made for each run of a correlated scan.
        if self.known.tables.is_empty()
            || conditions.iter().any(|it| it.reads(|slot| !scan.defines(slot)))
        {
            return joins;
        }
        conditions.retain(|condition| {
            let is_large =
                |it: &Exists| it.inner.alone.is_measured && it.inner.alone.rows > MAX_SET_ROWS;
            let found = self
                .as_join(scan, condition, false)
                .filter(|it| is_large(it) && joins.len() < MAX_JOINS);
            found.map(|found| joins.push((found, Method::Hash))).is_none()
        });
        for (Exists { inner, links, .. }, method) in &mut joins {
            let outer = estimate(self.known, scan, conditions.clone(), &Goal::default());
            (*method, _) = inner.join_to(self.known, (outer, goal), links, false);
        }
        joins
    }

    pub(super) fn join_all(&mut self, mut node: Node, joins: Vec<(Exists, Method)>) -> Node {
        for (Exists { id, kind, mut inner, links }, method) in joins {
            self.joined.push(id);
            node = self.attach(node, kind, &mut inner, links, method);
        }
        node
    }

    /// Like [`filter`], but an EXISTS that has many rows to test or no index to use becomes a join.
    pub(super) fn filter_with_semi_joins(
        &mut self,
        node: Node,
        mut conditions: Vec<Expr>,
        rows: Estimate,
        goal: &Goal,
    ) -> Planned {
        let mut joins = Vec::new();
        // Only statistics can show that a join is worth the loss of an order.
        if rows.rows >= MIN_ROWS && (!rows.is_ordered || rows.is_measured && !goal.is_limited) {
            conditions.retain(|condition| {
                if joins.len() == MAX_JOINS {
                    return true;
                }
                let Some(exists) = self.exists(&node, condition) else { return true };
                let (method, _) =
                    exists.inner.join_to(self.known, (rows, goal), &exists.links, false);
                joins.extend((method != Method::Loop).then_some((exists, method)));
                method == Method::Loop
            });
        }
        let is_ordered = rows.is_ordered && joins.iter().all(|(_, method)| *method != Method::Hash);
        Planned { node: self.join_all(filter(node, conditions), joins), is_ordered }
    }
}

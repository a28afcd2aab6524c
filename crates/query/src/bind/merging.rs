//! Tells the subqueries in `FROM` that PostgreSQL merges into the query around them from those
//! that it keeps apart. That shows in how often a volatile one runs, and in what a re-check computes.

use std::collections::{BTreeMap, BTreeSet};

use baton_values::Type;

use super::{Binder, Bound};
use crate::plan::{Expr, JoinKind, Kind, Node, Op, Operator, Plan, Slot, Subquery};

impl Binder<'_, '_> {
    /// For a subquery that has just been bound, whose slots start at `first`.
    pub(super) fn is_merged(&mut self, Bound { node, columns }: &Bound, first: usize) -> bool {
        let calls_volatile = |expr: &Expr| expr.calls_volatile(&self.subqueries);
        let mut source = node;
        while let Operator::Filter(_) = source.operator {
            source = &source.inputs[0];
        }
        let is_plain = match &source.operator {
            Operator::Values { rows, .. } => {
                matches!(&rows[..], [row] if !row.iter().any(calls_volatile))
            }
            Operator::Current(_)
            | Operator::Scan(_)
            | Operator::Virtual { .. }
            | Operator::CteScan(_)
            | Operator::Derived(_)
            | Operator::Extend(_)
            | Operator::Join(_) => true,
            _ => false,
        };
        if !is_plain || columns.iter().any(|column| calls_volatile(&column.expr)) {
            return false;
        }
        // A lateral reference that crosses an outer join keeps it apart too.
        let join_start = self.level().outer_join_start;
        let mut references =
            References { binder: self, first, join_start, computed: BTreeMap::new() };
        !(references.cross_outer_join(node, false)
            || columns.iter().any(|column| references.leaves_join(&column.expr)))
    }
}

/// The optional side of a left join may list values of the `outer` row above a volatile subquery which
/// doesn't name that row. If one is used, PostgreSQL computes it where it scans or joins that subquery, and
/// so runs the subquery again for each outer row.
///
/// This tells each such subquery within `node` of the values above it, and says whether there is one.
pub(super) fn propose_reruns(outer: &Node, node: &mut Node, above: &[(Slot, Slot)]) -> bool {
    let mut above = above.to_vec();
    match &node.operator {
        Operator::Derived(derived) if !derived.is_function && !above.is_empty() => {
            let runs_once = node.is_volatile()
                && !node.outer_slots().into_iter().any(|slot| outer.defines(slot));
            if let (Operator::Derived(derived), true) = (&mut node.operator, runs_once) {
                derived.listed_above.extend(above);
            }
            return runs_once;
        }
        Operator::Extend(values) => {
            for (slot, value) in values.iter().filter(|(_, it)| outer.feeds(it) && !node.feeds(it))
            {
                value.each_slot(|read| above.extend(outer.defines(read).then_some((*slot, read))));
            }
        }
        Operator::Filter(_) | Operator::Join(_) => {}
        _ => return false,
    }
    let mut is_found = false;
    for input in &mut node.inputs {
        is_found |= crate::with_stack(|| propose_reruns(outer, input, &above));
    }
    is_found
}

/// Has each of those subqueries name the outer row, if the plan uses a value above it.
pub(super) fn decide_reruns(plan: &mut Plan) {
    let mut used = BTreeSet::new();
    plan.each_expr(&mut |expr| expr.each_slot(|slot| _ = used.insert(slot)));
    plan.each_operator(&mut |operator| {
        if let Operator::Derived(derived) = operator {
            let listed = derived.listed_above.drain(..).filter(|(value, _)| used.contains(value));
            derived.named.extend(listed.map(|(_, read)| Expr::slot(read, Type::Any)));
        }
    });
}

/// The references of a lateral subquery to the items before it.
struct References<'b, 'a, 'e> {
    binder: &'b Binder<'a, 'e>,
    /// The first slot of the subquery, and that of the outer join around it.
    first: usize,
    join_start: usize,
    /// The [earliest reference](Self::earliest) of each column of the subqueries that are merged into
    /// this one. PostgreSQL writes those columns out where they are used.
    computed: BTreeMap<Slot, Slot>,
}

impl References<'_, '_, '_> {
    /// The first slot of the items before the subquery that `expr` depends on.
    fn earliest(&self, expr: &Expr) -> Option<Slot> {
        let mut earliest = None;
        expr.each_slot(|slot| {
            let info = self.binder.slots[slot.0];
            let is_lateral =
                slot.0 < self.first && info.depth == self.binder.levels.len() && info.is_of_row();
            let reference = if is_lateral { Some(slot) } else { self.computed.get(&slot).copied() };
            earliest = earliest.into_iter().chain(reference).min();
        });
        earliest
    }

    fn leaves_join(&self, expr: &Expr) -> bool {
        self.earliest(expr).is_some_and(|slot| slot.0 < self.join_start)
    }

    /// Whether a condition has one that leaves the outer join around the subquery, or has any within
    /// an outer join of the subquery's own.
    fn cross_outer_join(&mut self, node: &Node, mut is_within: bool) -> bool {
        let (conditions, values): (&[Expr], Vec<_>) = match &node.operator {
            Operator::Derived(_) => return false,
            Operator::Join(join) => {
                is_within |= join.kind != JoinKind::Inner;
                (&join.conditions, Vec::new())
            }
            Operator::Filter(conditions) => (conditions, Vec::new()),
            Operator::Extend(values) => {
                (&[], values.iter().map(|(slot, value)| (slot, value)).collect())
            }
            Operator::Values { slots, rows } => (&[], slots.iter().zip(&rows[0]).collect()),
            _ => return false,
        };
        is_within |= conditions.iter().any(|condition| self.is_semi_join(condition));
        if node
            .inputs
            .iter()
            .any(|input| crate::with_stack(|| self.cross_outer_join(input, is_within)))
        {
            return true;
        }
        for (slot, value) in values {
            self.computed.extend(self.earliest(value).map(|reference| (*slot, reference)));
        }
        conditions.iter().any(|it| self.leaves_join(it) || is_within && self.earliest(it).is_some())
    }

    /// Whether PostgreSQL makes a join of an `EXISTS` or an `IN`. That counts as an outer join here.
    fn is_semi_join(&self, condition: &Expr) -> bool {
        let (subquery, member) = match &condition.kind {
            Kind::Apply(Op::Not, negated) => (&negated[0], None),
            Kind::Apply(Op::InSet { .. } | Op::Quantified { all: false }, args) => {
                (&args[1], Some(&args[0]))
            }
            _ => (condition, None),
        };
        let Kind::Subquery(used) = &subquery.kind else { return false };
        let Subquery { may_join, node, .. } = &self.binder.subqueries[used.id.0];
        let reads_own_row = |expr: &Expr| {
            expr.reads(|slot| slot.0 >= self.first && self.binder.slots[slot.0].is_of_row())
        };
        *may_join
            && match member {
                Some(member) => {
                    reads_own_row(member) && !member.is_volatile() && !reads_own_row(subquery)
                }
                None => reads_own_row(subquery) && !matches!(node.operator, Operator::With { .. }),
            }
    }
}

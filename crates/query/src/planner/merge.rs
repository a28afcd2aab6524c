//! Puts CTEs that are read once in their readers' places, and writes the computed columns of merged
//! subqueries out where they are used, as PostgreSQL does. A column then raises no error for a row that a
//! join or a guard keeps from it.
//!
//! There are two rounds. The first leaves alone whatever could move past a guard of the column's own
//! subquery. The second comes when the plan is settled, and so also covers those conditions, and the
//! insides of subqueries and of a join's inner side.
//!
//! Where a column can't be written out, its slot is still read, and so is still computed below.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use crate::plan::*;

/// Nested views that each use a column twice would double a statement at each level.
const MOST_PARTS_ADDED: usize = 10_000;

/// The columns that may be computed from a node's row at any time.
type Columns = BTreeMap<Slot, Column>;

#[derive(Clone)]
struct Column {
    value: Expr,
    parts: usize,
    /// See [`has_late_guard`].
    has_late_guard: bool,
}

/// Where a column is read.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Value,
    /// The planner moves this down, perhaps past a guard in the column's own subquery.
    Condition,
    /// Within a `CASE` in a condition, which may be a guard itself.
    Choice,
}

impl Column {
    /// See [`Merger::parts_left`].
    fn share(&self) -> usize {
        usize::from(self.parts > 100)
    }

    fn suits(&self, place: Place) -> bool {
        match place {
            Place::Value => true,
            Place::Condition => !self.has_late_guard,
            // The planner takes a short one down with its condition in any case.
            Place::Choice => !self.has_late_guard || self.value.is_cheap_to_repeat(),
        }
    }
}

pub(super) struct Merger {
    /// See [`Plan::merged`].
    merged: BTreeSet<Slot>,
    inlined: Vec<(Cte, Node)>,
    /// The subqueries that call a volatile function, by their positions.
    volatile: Vec<bool>,
    /// For short columns and for long ones, so that those can't use up the others' share.
    parts_left: [usize; 2],
    /// Whether this is the second round.
    is_settled: bool,
    /// In that round, the subqueries that it has yet to come to.
    subqueries: Vec<Subquery>,
    /// For each, whether its tree may be changed on behalf of its use: see [`open_subqueries`].
    is_open: Vec<bool>,
}

pub(super) fn merge(plan: &mut Plan) -> Merger {
    let merged = plan.merged.drain(..).collect();
    let volatile = plan.subqueries.iter().map(|it| it.calls_volatile).collect();
    let mut merger = Merger {
        merged,
        inlined: Vec::new(),
        volatile,
        parts_left: [MOST_PARTS_ADDED; 2],
        is_settled: false,
        subqueries: Vec::new(),
        is_open: Vec::new(),
    };
    merger.query(&mut plan.root, &mut plan.outputs);
    for Subquery { node, output, .. } in plan.subqueries.iter_mut().rev() {
        merger.query(node, std::slice::from_mut(output));
    }
    merger
}

impl Merger {
    /// The second round. It leaves re-checks as they are, with their own copies of the columns.
    pub(super) fn finish(mut self, plan: &mut Plan) {
        let is_left = |operator: &Operator| match operator {
            Operator::Extend(values) => values.iter().any(|it| self.merged.contains(&it.0)),
            _ => false,
        };
        if self.merged.is_empty() || !plan.has(is_left) {
            return;
        }
        (self.is_settled, self.is_open) = (true, open_subqueries(plan));
        self.subqueries = std::mem::take(&mut plan.subqueries);
        self.query(&mut plan.root, &mut plan.outputs);
        let joined = BTreeSet::from_iter(plan.joined.iter().map(|id| id.0));
        while let Some(mut subquery) = self.subqueries.pop() {
            if !joined.contains(&self.subqueries.len()) {
                self.query(&mut subquery.node, std::slice::from_mut(&mut subquery.output));
            }
            plan.subqueries.push(subquery);
        }
        plan.subqueries.reverse();
        super::unread::drop_unread_values(plan, &self.merged);
    }

    fn query(&mut self, node: &mut Node, outputs: &mut [Expr]) {
        let columns = self.node(node);
        outputs.iter_mut().for_each(|output| self.write_out(output, &columns, Place::Value));
    }

    fn node(&mut self, node: &mut Node) -> Columns {
        while self.inline(node) {}
        crate::with_stack(|| self.operator(node))
    }

    /// True if `node` has been replaced by another.
    fn inline(&mut self, node: &mut Node) -> bool {
        match &mut node.operator {
            Operator::With { ctes, .. } => {
                for at in (0..ctes.len()).rev() {
                    if ctes[at].inline {
                        self.inlined.push((ctes.remove(at), node.inputs.remove(at)));
                    }
                }
                if ctes.is_empty() {
                    *node = node.inputs.swap_remove(0);
                    return true;
                }
            }
            Operator::CteScan(scan) => {
                if let Some(at) = self.inlined.iter().position(|(cte, _)| cte.id == scan.id) {
                    let (cte, query) = self.inlined.swap_remove(at);
                    self.merged.extend(&scan.slots);
                    *node = query.extend(scan.slots.iter().copied().zip(cte.outputs).collect());
                    return true;
                }
            }
            _ => {}
        }
        false
    }

    fn operator(&mut self, node: &mut Node) -> Columns {
        let (main, mut columns) = (node.main_input(), Columns::new());
        let count = node.count_of_sources();
        for (at, input) in node.inputs[..count].iter_mut().enumerate() {
            if self.is_settled && matches!(node.operator, Operator::Join(_)) {
                self.write_into(input, &mut [], &columns);
            }
            match &mut node.operator {
                Operator::Combine(combine) => self.query(input, &mut combine.sources[at]),
                Operator::With { ctes, .. } if Some(at) != main => {
                    self.query(input, &mut ctes[at].outputs)
                }
                Operator::Join(join)
                    if join.kind == JoinKind::Full || join.kind == JoinKind::Left && at == 1 =>
                {
                    let own = self.node(input).into_iter();
                    columns.extend(own.filter(|(_, it)| is_null_without(input, &it.value)));
                }
                _ if columns.is_empty() => columns = self.node(input),
                _ => columns.extend(self.node(input)),
            }
        }
        if let Operator::Extend(values) = &mut node.operator {
            let is_guarded = LazyCell::new(|| has_late_guard(&node.inputs[0]));
            for (slot, value) in values {
                let is_short =
                    !self.is_settled && self.merged.contains(slot) && value.is_cheap_to_repeat();
                let short = is_short.then(|| value.clone());
                self.write_out(value, &columns, Place::Value);
                if self.merged.contains(slot)
                    && let Some(parts) = size_if_movable(value, &self.volatile)
                {
                    columns.insert(
                        *slot,
                        Column {
                            value: value.clone(),
                            parts,
                            has_late_guard: !self.is_settled && *is_guarded,
                        },
                    );
                }
                // The planner takes a guard down past a short column only.
                if let Some(short) = short.filter(|_| !value.is_cheap_to_repeat()) {
                    *value = short;
                }
            }
            return columns;
        }
        if columns.is_empty() {
            return columns;
        }
        let place = match node.operator {
            Operator::Filter(_) | Operator::Join(_) => Place::Condition,
            _ => Place::Value,
        };
        node.operator.each_expr(&mut |expr| self.write_out(expr, &columns, place));
        // A subquery may read one of its CTEs, which end with it.
        if let Operator::With { .. } = node.operator {
            columns.retain(|_, it| !it.value.any(&mut |it| matches!(it.kind, Kind::Subquery(_))));
        }
        match node.operator {
            Operator::Filter(_)
            | Operator::Join(_)
            | Operator::AutoIndex(_)
            | Operator::Sort(..)
            | Operator::Window(_)
            | Operator::Distinct { .. }
            | Operator::Limit(_)
            | Operator::Expand { .. }
            | Operator::With { .. } => return columns,
            Operator::Aggregate { .. } => take_over_keys(node, &columns),
            _ => {}
        }
        Columns::new()
    }

    fn write_out(&mut self, expr: &mut Expr, columns: &Columns, mut place: Place) {
        if place == Place::Condition && matches!(expr.kind, Kind::Apply(Op::Case, _)) {
            place = Place::Choice;
        }
        match expr.as_slot().and_then(|slot| columns.get(&slot)) {
            _ if columns.is_empty() => {}
            Some(column)
                if column.parts <= self.parts_left[column.share()] && column.suits(place) =>
            {
                self.parts_left[column.share()] -= column.parts;
                expr.kind = column.value.kind.clone();
                if self.is_settled {
                    expr.each_subquery(|id| self.is_open[id.0] = false);
                }
            }
            _ if let Kind::Subquery(used) = &mut expr.kind => self.write_into_use(used, columns),
            _ => expr.args_mut().iter_mut().for_each(|arg| self.write_out(arg, columns, place)),
        }
    }

    fn write_into_use(&mut self, used: &mut SubqueryUse, columns: &Columns) {
        let at = used.id.0;
        let Some(subquery) = self.subqueries.get_mut(at) else { return };
        if !self.is_open[at] || !used.outer.iter().any(|slot| columns.contains_key(slot)) {
            return;
        }
        let (mut node, mut output) = (subquery.node.take(), subquery.output.take());
        // A subquery must come before those that contain it.
        let mut own = Columns::new();
        for (slot, column) in used.outer.iter().filter_map(|slot| columns.get_key_value(slot)) {
            let mut is_earlier = true;
            column.value.each_subquery(|id| is_earlier &= id.0 < at);
            own.extend(is_earlier.then(|| (*slot, column.clone())));
        }
        crate::with_stack(|| self.write_into(&mut node, std::slice::from_mut(&mut output), &own));
        let mut read = BTreeSet::new();
        node.each_expr(&mut |expr| expr.each_slot(|slot| _ = read.insert(slot)));
        output.each_slot(|slot| _ = read.insert(slot));
        let mut outer = BTreeSet::from_iter(used.outer.drain(..));
        outer.retain(|slot| !own.contains_key(slot) || read.contains(slot));
        own.values().for_each(|it| it.value.each_slot(|slot| outer.extend(read.get(&slot))));
        used.outer.extend(outer);
        (self.subqueries[at].node, self.subqueries[at].output) = (node, output);
    }

    /// Writes the columns of an outer row out in all of a tree that runs for that row.
    fn write_into(&mut self, node: &mut Node, outputs: &mut [Expr], columns: &Columns) {
        if columns.is_empty() {
            return;
        }
        // What is kept from one run to the next goes by the slots that it reads now.
        let keeps_rows = node.any(&mut |it| matches!(it.operator, Operator::Materialize(_)));
        // A condition within a barrier must stay inert.
        let has_barrier =
            node.any(&mut |it| matches!(&it.operator, Operator::Derived(it) if it.is_barrier));
        if !keeps_rows && !has_barrier && !node.is_volatile() {
            node.each_expr(&mut |expr| self.write_out(expr, columns, Place::Value));
            outputs.iter_mut().for_each(|expr| self.write_out(expr, columns, Place::Value));
        }
    }
}

/// For each subquery, whether it has just one use, and nothing shows how often it runs.
fn open_subqueries(plan: &mut Plan) -> Vec<bool> {
    let mut uses = vec![0; plan.subqueries.len()];
    plan.each_expr(&mut |expr| expr.each_subquery(|id| uses[id.0] += 1));
    plan.subqueries.iter().zip(uses).map(|(it, uses)| uses == 1 && !it.calls_volatile).collect()
}

/// Whether `node` may drop a row only after a condition from above has been tested on it.
fn has_late_guard(node: &Node) -> bool {
    node.any(&mut |it| match &it.operator {
        Operator::Join(_) => true,
        Operator::Filter(conditions) => {
            conditions.iter().any(Expr::may_wait)
                || !matches!(it.inputs[0].operator, Operator::Scan(_))
        }
        _ => false,
    })
}

/// How many parts a value has, if it is computed from a row, and may as well be computed elsewhere.
fn size_if_movable(value: &Expr, volatile: &[bool]) -> Option<usize> {
    /// This bounds how much deeper an expression gets.
    const MOST_LEVELS: usize = 100;
    let mut parts = 0;
    let stays = value.any(&mut |part| {
        parts += 1;
        parts > MOST_PARTS_ADDED || matches!(&part.kind, Kind::Subquery(it) if volatile[it.id.0])
    }) || is_deeper(value, MOST_LEVELS);
    let is_computed = value.as_slot().is_none() && value.reads(|_| true);
    (!stays && is_computed && !value.is_volatile()).then_some(parts)
}

fn is_deeper(value: &Expr, levels: usize) -> bool {
    levels == 0 || value.args().iter().any(|arg| is_deeper(arg, levels - 1))
}

/// Whether `value` comes to NULL, with no error, where an outer join has made up the row of `side`.
fn is_null_without(side: &Node, value: &Expr) -> bool {
    match &value.kind {
        Kind::Slot(slot) => side.defines(*slot),
        Kind::Apply(op, args) => {
            (op.is_strict_call()
                || matches!(
                    op,
                    Op::Cast(_)
                        | Op::Fit(..)
                        | Op::Compare(_)
                        | Op::Not
                        | Op::Field(_)
                        | Op::Subscript
                ))
                && value.reads(|_| true)
                && args.iter().all(|arg| arg.is_fixed() || is_null_without(side, arg))
        }
        _ => false,
    }
}

/// A key that was a plain column fills that column's slot. Only one of the two may compute it.
fn take_over_keys(aggregate: &mut Node, columns: &Columns) {
    let mut read = BTreeSet::new();
    aggregate.each_expr(&mut |expr| expr.each_slot(|slot| _ = read.insert(slot)));
    let Operator::Aggregate { keys, .. } = &mut aggregate.operator else { return };
    let mut taken = BTreeSet::new();
    for (slot, key) in keys.iter_mut().filter(|(slot, _)| columns.contains_key(slot)) {
        if read.contains(slot) { key.kind = Kind::Slot(*slot) } else { _ = taken.insert(*slot) }
    }
    let mut nodes = Vec::from_iter(&mut aggregate.inputs);
    while let Some(Node { operator, inputs, .. }) = nodes.pop() {
        if let Operator::Extend(values) = operator {
            values.retain(|(slot, _)| !taken.contains(slot));
        }
        nodes.extend(inputs);
    }
}

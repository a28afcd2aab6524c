//! Operators, and the walks over a tree of them.

use std::collections::BTreeSet;

use baton_catalog::Relation;
use baton_values::meter::spend;
use baton_values::{Type, Value};

use super::*;

#[derive(Clone, Debug)]
pub struct Node {
    pub operator: Operator,
    pub inputs: Vec<Node>,
    /// The planner notes it on scans and joins, and for `EXPLAIN` on all.
    pub expected: Option<Expected>,
}

/// What the planner took one run of a node to give. A scan's counts the filter above it too.
#[derive(Clone, Copy, Debug)]
pub struct Expected {
    pub rows: f32,
    /// In rows of a scan.
    pub cost: f32,
    /// It rests on no statistics and no key.
    pub is_guessed: bool,
}

#[derive(Clone, Debug)]
pub enum Operator {
    /// One row: whatever these slots hold now.
    Current(Vec<Slot>),
    Scan(Box<Scan>),
    /// The rows that meet these conditions, from whichever of two scans of one table ends first.
    Race(Vec<Expr>),
    /// The rows that the session computes for a catalog table or a sequence.
    Virtual {
        relation: Relation,
        slots: Vec<Slot>,
    },
    Values {
        slots: Vec<Slot>,
        rows: Vec<Vec<Expr>>,
    },
    Filter(Vec<Expr>),
    /// A filter of equalities, each between a value of the input's row and one from outside, in that
    /// order. The input gives the same rows each time, so it is hashed if it runs often.
    AutoIndex(Vec<Expr>),
    /// Computes more slots for each row, in order.
    Extend(Vec<(Slot, Expr)>),
    /// Repeats each row for the values of set-returning functions, which advance together.
    Expand {
        calls: Vec<(Slot, SetCall)>,
        ordinality: Option<Slot>,
    },
    Join(Join),
    /// A key that is a plain column keeps its slot.
    Aggregate {
        keys: Vec<(Slot, Expr)>,
        calls: Vec<(Slot, AggregateCall)>,
        /// Each group's rows arrive together.
        sorted: bool,
    },
    Window(Window),
    /// The input comes in the order of so many of the keys.
    Sort(Vec<SortKey>, usize),
    /// The first row for each value of the keys. If `sorted`, equal keys arrive together.
    Distinct {
        keys: Vec<Expr>,
        sorted: bool,
    },
    Limit(Box<Limit>),
    Combine(Combine),
    /// The inputs are each CTE's query, and last the query that uses them.
    With {
        generation: Slot,
        ctes: Vec<Cte>,
    },
    CteScan(CteScan),
    Derived(Box<Derived>),
    Materialize(Box<Materialize>),
    /// `FOR UPDATE` and its kin. The second input is the re-check: see `planner::recheck`.
    Lock(Vec<LockTarget>),
    Insert(Box<Insert>),
    /// UPDATE or DELETE. The second input is the re-check.
    Change(Box<Change>),
}

impl Node {
    pub fn new(operator: Operator, inputs: impl Into<Vec<Node>>) -> Self {
        Self { operator, inputs: inputs.into(), expected: None }
    }

    /// One row with no columns.
    pub fn single() -> Self {
        Self::new(Operator::Current(Vec::new()), [])
    }

    pub fn is_single(&self) -> bool {
        matches!(&self.operator, Operator::Current(slots) if slots.is_empty())
    }

    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::single())
    }

    /// Makes this the only input of `operator`.
    pub fn then(self, operator: Operator) -> Self {
        Self::new(operator, [self])
    }

    pub fn filter(mut self, conditions: Vec<Expr>) -> Self {
        match &mut self.operator {
            _ if conditions.is_empty() => {}
            Operator::Filter(earlier) => earlier.extend(conditions),
            _ => return self.then(Operator::Filter(conditions)),
        }
        self
    }

    pub fn extend(self, values: Vec<(Slot, Expr)>) -> Self {
        if values.is_empty() { self } else { self.then(Operator::Extend(values)) }
    }

    pub fn derived(self, derived: Derived) -> Self {
        self.then(Operator::Derived(Box::new(derived)))
    }

    pub fn join(self, kind: JoinKind, right: Node, conditions: Vec<Expr>) -> Self {
        Self::new(Operator::Join(Join { kind, conditions, hash_keys: None }), [self, right])
    }

    /// The rows of each input in turn, all of which fill the same `slots`.
    pub fn concatenate(mut inputs: Vec<Node>, slots: Vec<Slot>) -> Self {
        if inputs.len() == 1 {
            return inputs.swap_remove(0);
        }
        let sources =
            vec![slots.iter().map(|slot| Expr::slot(*slot, Type::Any)).collect(); inputs.len()];
        Self::new(
            Operator::Combine(Combine { kind: CombineKind::Union, all: true, slots, sources }),
            inputs,
        )
    }

    /// The position of the one input that its rows come from, if there is just one.
    pub fn main_input(&self) -> Option<usize> {
        match &self.operator {
            Operator::With { ctes, .. } => Some(ctes.len()),
            Operator::Join(_) | Operator::Combine(_) | Operator::Race(_) => None,
            _ => (!self.inputs.is_empty()).then_some(0),
        }
    }

    /// How many inputs it has, without its re-check.
    pub fn count_of_sources(&self) -> usize {
        match self.operator {
            Operator::Lock(_) | Operator::Change(_) => 1,
            _ => self.inputs.len(),
        }
    }

    /// The scan and the conditions above it, if it reads at most the one row of a given key.
    pub fn as_lookup(&self) -> Option<(&Scan, &[Expr])> {
        let (source, conditions) = match &self.operator {
            Operator::Filter(conditions) => (&self.inputs[0].operator, &conditions[..]),
            other => (other, &[][..]),
        };
        match source {
            Operator::Scan(scan) if scan.is_by_key() => Some((scan, conditions)),
            _ => None,
        }
    }

    /// How many rows it has, if the statement's text lists them.
    pub fn listed_rows(&self) -> Option<u64> {
        match &self.operator {
            Operator::Current(_) => Some(1),
            Operator::Values { rows, .. } => Some(rows.len() as u64),
            Operator::Extend(_) => self.inputs[0].listed_rows(),
            _ => None,
        }
    }

    /// Whether it has a row just if its last filter passes one, unless a `LIMIT $1` turns out to be zero.
    pub fn is_search(&self) -> bool {
        let passes = match &self.operator {
            Operator::Filter(_) => return true,
            Operator::With { .. } => true,
            Operator::Limit(limit)
                if let Some(count) = &limit.count
                    && count.as_constant().is_none() =>
            {
                limit.offset.is_none() && count.is_fixed()
            }
            other => other.leaves_a_row(),
        };
        passes && self.inputs[self.inputs.len() - 1].is_search()
    }

    /// Whether `test` holds for this node or any below it.
    pub fn any(&self, test: &mut impl FnMut(&Node) -> bool) -> bool {
        spend(1);
        test(self) || self.inputs.iter().any(|input| input.any(test))
    }

    /// Whether it or a node below it writes `slot`. Other slots are constants to it.
    pub fn defines(&self, slot: Slot) -> bool {
        self.any(&mut |node| match &node.operator {
            Operator::Scan(scan) => (scan.row.first..=scan.row.key()).contains(&slot),
            other => {
                let mut found = false;
                other.each_own_slot(&mut |own| found |= own == slot);
                found
            }
        })
    }

    /// All the slots that it [defines](Self::defines).
    pub fn written_slots(&self) -> BTreeSet<Slot> {
        let mut slots = BTreeSet::new();
        self.any(&mut |node| {
            match &node.operator {
                Operator::Scan(scan) => slots.extend(scan.row.all().inspect(|_| spend(1))),
                other => other.each_own_slot(&mut |slot| _ = slots.insert(slot)),
            }
            false
        });
        slots
    }

    /// The slots that it reads and doesn't define.
    pub fn outer_slots(&mut self) -> Vec<Slot> {
        let mut read = BTreeSet::new();
        self.each_expr(&mut |expr| expr.each_slot(|slot| _ = read.insert(slot)));
        read.difference(&self.written_slots()).copied().collect()
    }

    /// Whether `expr` depends on this node's rows.
    pub fn feeds(&self, expr: &Expr) -> bool {
        expr.reads(|slot| self.defines(slot))
    }

    /// The slots that make up a row of this node: what must be kept to emit the row later.
    pub fn row_slots(&self) -> Vec<Slot> {
        let mut slots = Vec::new();
        self.push_row_slots(&mut slots);
        slots
    }

    fn push_row_slots(&self, slots: &mut Vec<Slot>) {
        let carried = match &self.operator {
            Operator::Aggregate { .. } | Operator::Combine(_) | Operator::Insert(_) => &[],
            Operator::With { ctes, .. } => return self.inputs[ctes.len()].push_row_slots(slots),
            Operator::Join(Join { kind: JoinKind::Semi | JoinKind::Anti, .. })
            | Operator::Race(_)
            | Operator::Lock(_)
            | Operator::Change(_) => &self.inputs[..1],
            Operator::Join(_) => &self.inputs[..2],
            _ => &self.inputs[..],
        };
        carried.iter().for_each(|input| input.push_row_slots(slots));
        self.operator.each_own_slot(&mut |slot| slots.push(slot));
    }

    /// Visits every expression in the tree.
    pub fn each_expr(&mut self, visit: &mut dyn FnMut(&mut Expr)) {
        self.operator.each_expr(visit);
        self.inputs.iter_mut().for_each(|input| input.each_expr(visit));
    }

    /// Whether running it twice may differ from running it once.
    pub fn is_volatile(&mut self) -> bool {
        spend(1);
        let mut volatile = match &self.operator {
            Operator::Materialize(_) => return false,
            Operator::Derived(derived) => derived.pushdown_below.is_some(),
            other => matches!(other, Operator::Lock(_) | Operator::Insert(_) | Operator::Change(_)),
        };
        self.operator.each_expr(&mut |expr| volatile = volatile || expr.is_volatile());
        volatile || self.inputs.iter_mut().any(Node::is_volatile)
    }
}

impl Operator {
    /// Those of the table that it writes, if it does.
    pub fn rules(&self) -> Option<&Rules> {
        match self {
            Operator::Insert(insert) => Some(&insert.rules),
            Operator::Change(change) => Some(&change.rules),
            _ => None,
        }
    }

    /// Whether it gives a row exactly if its input does.
    pub fn leaves_a_row(&self) -> bool {
        match self {
            Operator::Sort(..) | Operator::Distinct { .. } | Operator::Extend(_) => true,
            Operator::Aggregate { keys, calls, .. } => !keys.is_empty() && calls.is_empty(),
            Operator::Limit(limit) => {
                let count = limit.count.as_ref().map_or(Some(&Value::Null), Expr::as_constant);
                limit.offset.is_none() && matches!(count, Some(Value::Null | Value::Int(1..)))
            }
            _ => false,
        }
    }

    pub fn each_own_slot(&self, visit: &mut impl FnMut(Slot)) {
        let visit = &mut |slot| {
            spend(1);
            visit(slot);
        };
        fn firsts<T>(pairs: &[(Slot, T)], visit: &mut impl FnMut(Slot)) {
            pairs.iter().for_each(|pair| visit(pair.0));
        }
        match self {
            Operator::Current(slots)
            | Operator::Virtual { slots, .. }
            | Operator::Values { slots, .. }
            | Operator::Combine(Combine { slots, .. })
            | Operator::CteScan(CteScan { slots, .. }) => slots.iter().copied().for_each(visit),
            Operator::Scan(scan) => {
                let wanted = scan.row.all().zip(&scan.wanted).filter(|(_, wanted)| **wanted);
                wanted.for_each(|(slot, _)| visit(slot));
            }
            Operator::Extend(values) => firsts(values, visit),
            Operator::Expand { calls, ordinality } => {
                firsts(calls, visit);
                ordinality.iter().copied().for_each(visit);
            }
            Operator::Aggregate { keys, calls, .. } => {
                firsts(keys, visit);
                firsts(calls, visit);
            }
            Operator::Window(window) => firsts(&window.calls, visit),
            Operator::With { generation, .. } => visit(*generation),
            Operator::Derived(derived) => derived.run.into_iter().for_each(visit),
            Operator::Insert(insert) => insert.rules.row.all().chain(insert.xmax).for_each(visit),
            Operator::Change(change) => {
                change.rules.row.all().for_each(visit);
            }
            Operator::Filter(_)
            | Operator::AutoIndex(_)
            | Operator::Race(_)
            | Operator::Join(_)
            | Operator::Sort(..)
            | Operator::Distinct { .. }
            | Operator::Limit(_)
            | Operator::Materialize(_)
            | Operator::Lock(_) => {}
        }
    }

    /// Visits this operator's own expressions.
    pub fn each_expr(&mut self, visit: &mut dyn FnMut(&mut Expr)) {
        match self {
            Operator::Current(_) | Operator::Virtual { .. } | Operator::Lock(_) => {}
            Operator::Scan(scan) => {
                let keys = scan.partitions.as_mut().map(|it| &mut it.keys);
                let in_paths = scan.path.iter_mut().chain(keys).flat_map(IndexPath::exprs);
                in_paths.chain(&mut scan.policies).for_each(visit);
            }
            Operator::Values { rows, .. } | Operator::Combine(Combine { sources: rows, .. }) => {
                rows.iter_mut().flatten().for_each(visit);
            }
            Operator::Filter(exprs)
            | Operator::AutoIndex(exprs)
            | Operator::Race(exprs)
            | Operator::Distinct { keys: exprs, .. } => {
                exprs.iter_mut().for_each(visit);
            }
            Operator::Extend(values) => values.iter_mut().for_each(|(_, expr)| visit(expr)),
            Operator::Expand { calls, .. } => {
                calls.iter_mut().flat_map(|(_, call)| &mut call.args).for_each(visit);
            }
            Operator::Join(join) => {
                let keys = join.hash_keys.iter_mut().flatten().flatten();
                keys.chain(&mut join.conditions).for_each(visit);
            }
            Operator::Aggregate { keys, calls, .. } => {
                keys.iter_mut().for_each(|(_, expr)| visit(expr));
                calls.iter_mut().flat_map(|(_, call)| call.exprs()).for_each(visit);
            }
            Operator::Window(window) => window.exprs().for_each(visit),
            Operator::Sort(keys, _) => keys.iter_mut().for_each(|key| visit(&mut key.expr)),
            Operator::Limit(limit) => {
                let Limit { count, offset, ties, .. } = &mut **limit;
                count.iter_mut().chain(offset).chain(ties).for_each(visit);
            }
            Operator::With { ctes, .. } => {
                ctes.iter_mut().flat_map(|cte| &mut cte.outputs).for_each(visit);
            }
            Operator::CteScan(scan) => visit(&mut scan.generation),
            Operator::Derived(derived) => derived.named.iter_mut().for_each(visit),
            Operator::Materialize(materialize) => {
                materialize.run.iter_mut().chain(&mut materialize.keys).for_each(visit);
            }
            Operator::Insert(insert) => insert.each_expr(visit),
            Operator::Change(change) => {
                change.assignments.iter_mut().flatten().for_each(|(_, expr)| visit(expr));
                change.rules.policies.conditions().for_each(visit);
            }
        }
    }
}

impl IndexPath {
    /// A bound may come from a condition that must still be tested, and so is not in `conditions`.
    pub fn exprs(&mut self) -> impl Iterator<Item = &mut Expr> {
        let equal = self.equal.iter_mut().filter_map(|part| match part {
            KeyMatch::Equal(value) | KeyMatch::AnyOf(value) => Some(value),
            KeyMatch::Null => None,
        });
        let limits = self.lower.iter_mut().chain(&mut self.upper).map(|limit| &mut limit.value);
        let probed = self.probes.iter_mut().map(|probe| &mut probe.value);
        equal.chain(limits).chain(probed).chain(&mut self.conditions)
    }
}

impl AggregateCall {
    pub fn exprs(&mut self) -> impl Iterator<Item = &mut Expr> {
        let order = self.order.iter_mut().map(|key| &mut key.expr);
        self.args.iter_mut().chain(order).chain(&mut self.filter)
    }
}

impl Window {
    pub fn exprs(&mut self) -> impl Iterator<Item = &mut Expr> {
        let order = self.order.iter_mut().map(|key| &mut key.expr);
        let calls = self.calls.iter_mut().flat_map(|(_, call)| {
            let edges = [&mut call.start, &mut call.end].into_iter().flat_map(|edge| match edge {
                FrameEdge::Unbounded => Vec::new(),
                FrameEdge::Rows(offset) | FrameEdge::Groups(offset) => {
                    offset.iter_mut().map(|offset| &mut offset.count).collect()
                }
                FrameEdge::Range { is_valid, edge, key } => vec![is_valid, edge, key],
            });
            call.args.iter_mut().chain(&mut call.filter).chain(edges)
        });
        self.partition.iter_mut().chain(order).chain(calls)
    }
}

//! Estimates how many rows a tree gives and what they cost. A table without statistics is taken to be large.

use super::known::{Known, Size};
use super::{Goal, path, push, secured};
use crate::plan::*;

pub(super) const TABLE_ROWS: f64 = 100_000.0;
/// The share of rows that each end of a range lets through.
pub(super) const OPEN_RANGE_SHARE: f64 = 0.1;
/// The same for any other condition that nothing is known of.
pub(super) const FILTER_SHARE: f64 = 0.2;
/// A catalog table, a function's rows or a CTE's.
const OTHER_ROWS: f64 = 100.0;
/// Those that a catalog table has for one relation.
const CATALOG_KEY_ROWS: f64 = 2.0;
/// What sorting costs for each row.
pub(super) const SORT_COST: f64 = 3.0;
/// The share of its rows that a query with a LIMIT is taken to read.
const LIMITED_SHARE: f64 = 0.08;

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    /// 1 only where there can be no more.
    pub rows: f64,
    /// In rows read.
    pub cost: f64,
    pub is_ordered: bool,
    /// The share of the cost that is spent before a `LIMIT` is reached.
    pub limited_share: f64,
    /// `rows` comes from statistics, and so may be reason to pass over an index.
    pub is_measured: bool,
}

impl Estimate {
    pub fn new(rows: f64, cost: f64) -> Self {
        Self { rows, cost, is_ordered: false, limited_share: LIMITED_SHARE, is_measured: false }
    }

    pub fn measured(rows: f64, cost: f64) -> Self {
        Self { is_measured: true, ..Self::new(rows, cost) }
    }

    /// Whether only the first few of these rows will be read.
    pub fn stops_early(&self, goal: &Goal) -> bool {
        goal.is_limited && (self.is_ordered || goal.order.is_empty())
    }

    pub fn filtered(self, conditions: usize) -> Self {
        let rows = self.rows * FILTER_SHARE.powi(conditions.min(3) as i32);
        Self { rows: rows.max(self.rows.min(2.0)), ..self }
    }

    pub fn expected(self) -> Option<Expected> {
        let is_guessed = !self.is_measured && self.rows > 1.0;
        Some(Expected { rows: self.rows as f32, cost: self.cost as f32, is_guessed })
    }

    /// With no more rows than a small table has.
    pub fn within(self, known: &Known, scan: &Scan) -> Self {
        match known.tables.get(&scan.row.first) {
            Some(Size::Small(rows)) => Self { rows: self.rows.min(*rows), ..self },
            _ => self,
        }
    }

    /// The cost of meeting `goal` with these rows.
    pub fn total(&self, goal: &Goal) -> f64 {
        match (self.is_ordered, goal.is_limited) {
            _ if goal.order.is_empty() => self.cost,
            (is_ordered, _) if goal.is_optional => self.cost * if is_ordered { 0.99 } else { 1.0 },
            (true, true) => self.cost * self.limited_share + self.cost.min(10.0),
            (true, false) => self.cost,
            (false, _) => self.cost + self.rows * SORT_COST,
        }
    }
}

/// For `node`, not yet planned, with a filter of `conditions` above it.
pub(super) fn estimate(known: &Known, node: &Node, conditions: Vec<Expr>, goal: &Goal) -> Estimate {
    let fixed = |rows: f64| Estimate::new(rows, rows).filtered(conditions.len());
    crate::with_stack(|| match &node.operator {
        Operator::Current(_) => fixed(1.0),
        Operator::Values { rows, .. } => fixed(rows.len() as f64),
        Operator::Virtual { relation, slots }
            if Lookup::find(relation, slots, &conditions).is_some_and(|lookup| lookup.is_key) =>
        {
            fixed(CATALOG_KEY_ROWS)
        }
        Operator::Virtual { .. } | Operator::CteScan(_) => fixed(OTHER_ROWS),
        Operator::Scan(scan) => {
            let mut conditions = std::borrow::Cow::from(&conditions);
            if !scan.policies.is_empty() {
                conditions.to_mut().retain(|it| secured::may_narrow(scan, it));
                conditions.to_mut().extend_from_slice(&scan.policies);
            }
            let one = path::choose(known, scan, &conditions, goal).estimate;
            let either = path::alternatives(known, scan, &conditions).map(|(_, either)| either);
            let best = either.filter(|either| either.total(goal) < one.total(goal)).unwrap_or(one);
            best.within(known, scan)
        }
        Operator::Filter(own) => {
            estimate(known, &node.inputs[0], [&conditions[..], own].concat(), goal)
        }
        Operator::Join(join) => of_join(known, node, join.kind, &conditions, goal),
        _ => of_other(known, node, conditions.clone(), goal),
    })
}

/// The cheaper input leads, and the other is taken to cost a look-up for each of its rows.
fn of_join(
    known: &Known,
    node: &Node,
    kind: JoinKind,
    conditions: &[Expr],
    goal: &Goal,
) -> Estimate {
    let side = |own: usize| {
        let is_own =
            |condition: &&Expr| kind != JoinKind::Full && !node.inputs[1 - own].feeds(condition);
        estimate(
            known,
            &node.inputs[own],
            conditions.iter().filter(is_own).cloned().collect(),
            goal,
        )
    };
    let mut leader = side(0);
    if kind == JoinKind::Inner {
        let right = side(1);
        leader = if right.total(goal) < leader.total(goal) { right } else { leader };
    }
    Estimate { rows: leader.rows.max(2.0), cost: leader.cost + 2.0 * leader.rows, ..leader }
}

fn of_other(known: &Known, node: &Node, conditions: Vec<Expr>, goal: &Goal) -> Estimate {
    let (passed, kept) = push::through(node, conditions);
    let (inner_goal, main) = (push::goal_below(node, goal, kept.is_empty()), node.main_input());
    let mut sum = Estimate::new(0.0, 0.0);
    for (at, passed) in
        passed.into_iter().enumerate().filter(|(at, _)| main.is_none_or(|main| main == *at))
    {
        let input = estimate(known, &node.inputs[at], passed, &inner_goal);
        sum = Estimate { rows: sum.rows + input.rows, cost: sum.cost + input.cost, ..input };
    }
    sum.is_ordered &= !inner_goal.order.is_empty() && !matches!(node.operator, Operator::Sort(..));
    after(&node.operator, sum).filtered(kept.len())
}

/// For an operator whose inputs together give `sum`.
fn after(operator: &Operator, mut sum: Estimate) -> Estimate {
    sum.rows = match operator {
        Operator::Aggregate { keys, .. } if keys.is_empty() => 1.0,
        Operator::Aggregate { .. } | Operator::Distinct { .. } => sum.filtered(1).rows,
        // Every plan reads its input just once, so only giving the rows again makes a difference.
        Operator::Materialize(_) => {
            sum.cost = sum.rows;
            sum.rows
        }
        Operator::Limit(limit) if limit.count.is_some() => sum.rows.min(10.0),
        Operator::Expand { .. }
        | Operator::Combine(Combine { kind: CombineKind::Recursive(_), .. }) => {
            sum.cost += sum.rows * OTHER_ROWS;
            sum.rows * OTHER_ROWS
        }
        _ => sum.rows,
    };
    sum
}

/// Gives each node of a planned tree an estimate, from those of its scans and joins.
pub(super) fn complete_estimates(node: &mut Node) -> Estimate {
    let inputs = Vec::from_iter(
        node.inputs.iter_mut().map(|it| crate::with_stack(|| complete_estimates(it))),
    );
    if let Some(Expected { rows, cost, is_guessed }) = node.expected {
        return Estimate { is_measured: !is_guessed, ..Estimate::new(rows.into(), cost.into()) };
    }
    let add = |sum: Estimate, it: &Estimate| Estimate {
        is_measured: sum.is_measured && it.is_measured,
        ..Estimate::new(sum.rows + it.rows, sum.cost + it.cost)
    };
    let sources = node.main_input().map_or(&inputs[..], |at| &inputs[at..=at]);
    let sum = sources.iter().fold(Estimate::measured(0.0, 0.0), add);
    let estimate = match &node.operator {
        Operator::Current(_) => Estimate::measured(1.0, 1.0),
        Operator::Values { rows, .. } => Estimate::measured(rows.len() as f64, rows.len() as f64),
        _ if inputs.is_empty() => Estimate::new(OTHER_ROWS, OTHER_ROWS),
        Operator::Filter(_) | Operator::AutoIndex(_)
            if matches!(node.inputs[0].operator, Operator::Scan(_) | Operator::Race(_)) =>
        {
            sum
        }
        Operator::Filter(conditions) | Operator::AutoIndex(conditions) => {
            Estimate { is_measured: false, ..sum.filtered(conditions.len()) }
        }
        Operator::Join(Join { kind: JoinKind::Semi | JoinKind::Anti, .. }) => {
            Estimate::new(inputs[0].rows, sum.cost)
        }
        Operator::Join(_) => Estimate::new(inputs[0].rows.max(inputs[1].rows), sum.cost),
        Operator::Sort(..) => Estimate { cost: sum.cost + sum.rows * SORT_COST, ..sum },
        Operator::Limit(limit)
            if let Some(baton_values::Value::Int(count)) =
                limit.count.as_ref().and_then(Expr::as_constant) =>
        {
            let share = (*count as f64 / sum.rows).clamp(0.0, 1.0);
            Estimate { rows: sum.rows * share, is_measured: sum.is_measured || share < 1.0, ..sum }
        }
        other => {
            let result = after(other, sum);
            Estimate { is_measured: sum.is_measured && result.rows == sum.rows, ..result }
        }
    };
    node.expected = estimate.expected();
    estimate
}

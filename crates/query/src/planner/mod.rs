//! Rewrites a bound tree into one that is quick to run.
//!
//! Where it [knows](Known) no sizes, the planner takes the choice whose worst case is mild: an index
//! wherever one applies, and otherwise a hash join, which finds its smaller input as it runs.
//!
//! The first pass (`rescan`) settles how often each volatile subquery runs. The second (`merge`)
//! writes plain subqueries' columns out. The third (`prune`) folds constants and drops what nothing
//! reads. The fourth moves conditions down to the scans, and picks their indexes (`path`) and the joins (`join`).
//! Then `merge` has a second round.

mod batch;
mod correlated;
mod cost;
mod equality;
mod estimate;
mod exists;
mod fold;
mod group;
mod implication;
mod inverted;
mod join;
mod known;
mod lateral;
mod lazy;
mod matched;
mod merge;
mod page;
mod path;
mod prune;
mod push;
mod recheck;
mod rescan;
mod secured;
mod share;
mod term;
mod unread;

use baton_catalog::Timing;
use baton_values::{Context, Result};

use crate::plan::*;
pub(crate) use fold::fold;
pub(crate) use implication::implies;
pub(crate) use known::{Assumption, Known, Size, Values};

/// What the operators above would like of a node's rows.
#[derive(Clone, Default)]
struct Goal {
    order: Vec<SortKey>,
    /// Only the first few will be read.
    is_limited: bool,
    /// Nothing has to be sorted if the order is not met.
    is_optional: bool,
}

struct Planned {
    node: Node,
    /// Whether the rows come in the goal's order.
    is_ordered: bool,
}

struct Planner<'a> {
    known: &'a Known<'a>,
    /// Those that the tree may use, not yet planned.
    subqueries: &'a [Subquery],
    joined: &'a mut Vec<SubqueryId>,
    earlier: &'a mut Vec<(Slot, Slot)>,
    slots: &'a mut usize,
}

/// Fails if a constant can't be computed.
pub(crate) fn plan(context: &dyn Context, known: &mut Known, plan: &mut Plan) -> Result<()> {
    rescan::decide_rescans(plan);
    if !known.tables.is_empty() && shows_its_plan(plan) {
        known.tables.clear();
    }
    let known = &*known;
    plan.each_operator(&mut |operator| {
        if let Operator::Filter(conditions) | Operator::Join(Join { conditions, .. }) = operator {
            conditions.iter_mut().for_each(|condition| known.settle_switches(condition));
        }
    });
    let merger = merge::merge(plan);
    prune::prune(context, plan)?;
    if !known.tables.is_empty()
        && let Some(reads) = unread::count_reads(plan)
    {
        known.reads.get_or_init(|| reads);
    }
    batch::allow_batches(plan);
    let Plan { root, subqueries, joined, earlier, slots, .. } = plan;
    *root = Planner { known, subqueries, joined, earlier, slots }.plan_whole(root.take());
    for at in (0..subqueries.len()).rev() {
        let (inner, [Subquery { node, kind, .. }, ..]) = subqueries.split_at_mut(at) else { break };
        let goal = Goal {
            is_limited: *kind == SubqueryKind::Exists && !known.tables.is_empty(),
            ..Goal::default()
        };
        let mut planner = Planner { known, subqueries: inner, joined, earlier, slots };
        *node = planner.plan(node.take(), Vec::new(), &goal).node;
    }
    assert!(
        !plan.has(|it| matches!(it, Operator::Scan(scan) if !scan.policies.is_empty())),
        "the executor would pass over a scan's policies"
    );
    merger.finish(plan);
    unread::drop_served_columns(plan);
    lazy::note_needs(plan);
    let mut sets = 0;
    plan.each_expr(&mut |expr| fold::fix_sets(expr, &mut sets));
    plan.sets = sets;
    if known.is_explained {
        for node in plan.subqueries.iter_mut().map(|it| &mut it.node).chain([&mut plan.root]) {
            estimate::complete_estimates(node);
        }
    }
    Ok(())
}

/// Whether what it draws or locks could differ with its joins. The rules of `rescan` leave some of that
/// to the planner, and it must not change as the tables grow.
fn shows_its_plan(plan: &mut Plan) -> bool {
    let mut subqueries = plan.subqueries.iter_mut();
    let mut shows = subqueries.any(|it| it.node.is_volatile() || it.output.is_volatile());
    let (mut joins, mut draws) = (!plan.subqueries.is_empty(), false);
    plan.each_operator(&mut |operator| {
        joins |= matches!(operator, Operator::Join(_));
        match operator {
            Operator::Materialize(_) => shows = true,
            Operator::Derived(derived) => shows |= derived.pushdown_below.is_some(),
            Operator::Filter(conditions) | Operator::Join(Join { conditions, .. }) => {
                draws |= conditions.iter().any(Expr::is_volatile);
            }
            _ => {}
        }
    });
    shows || joins && draws
}

/// Lets a planned change of one row visit its leaf just once.
pub(crate) fn find_change_by_key(plan: &mut Plan) {
    if let Operator::Change(change) = &mut plan.root.operator {
        let assignments = || change.assignments.iter().flatten();
        let may_add = assignments().any(|it| change.old.table.columns[it.0].reservable);
        let assigned = assignments()
            .map(|(_, value)| value)
            .filter(|it| !(may_add && it.is_fixed_in_session()));
        // What a statement's trigger does beforehand must not decide which row is found.
        change.by_key = plan.subqueries.is_empty()
            && change.rules.statement_triggers(Timing::Before).next().is_none()
            && !change.rules.is_for_view()
            && plan.root.inputs[0].as_lookup().is_some_and(|(_, conditions)| {
                !assigned.chain(conditions).any(|expr| expr.may_wait() || expr.is_volatile())
            });
    }
}

impl Planner<'_> {
    fn plan_whole(&mut self, node: Node) -> Node {
        self.plan(node, Vec::new(), &Goal::default()).node
    }

    /// Plans `node` with a filter of `conditions` above it.
    fn plan(&mut self, node: Node, conditions: Vec<Expr>, goal: &Goal) -> Planned {
        baton_values::meter::spend(16);
        crate::with_stack(|| self.plan_operator(node, conditions, goal))
    }

    fn plan_operator(&mut self, mut node: Node, mut conditions: Vec<Expr>, goal: &Goal) -> Planned {
        match &mut node.operator {
            Operator::Filter(own) => {
                let mut all = std::mem::take(own);
                all.extend(conditions);
                return self.plan(node.inputs.swap_remove(0), all, goal);
            }
            Operator::Scan(scan) if !scan.policies.is_empty() => {
                return self.plan_secured(node, conditions, goal);
            }
            Operator::Scan(_) => return self.plan_scan(node, conditions, goal),
            Operator::Join(_) => return self.plan_join(node, conditions, goal),
            Operator::Limit(limit) => page::limit_branches(self.known, limit, &mut node.inputs[0]),
            Operator::Lock(_) => {
                let narrowing = conditions.extract_if(.., |it| push::narrows_lock(it)).collect();
                node.inputs[0] = node.inputs[0].take().filter(narrowing);
                node.inputs.push(self.keep_matches(recheck::recheck(&node.inputs[0])));
            }
            Operator::Change(_) => {
                node.inputs.push(self.keep_matches(recheck::recheck(&node.inputs[0])))
            }
            Operator::Aggregate { keys, calls, .. } if keys.is_empty() => {
                if let Some(extremes) = group::extremes(self.known, &node.inputs[0], calls) {
                    node.inputs[0] = extremes;
                }
            }
            _ => {}
        }
        let (passed, kept) = push::through(&node, conditions);
        let (mut inner_goal, meets_goal) = match &node.operator {
            Operator::Aggregate { keys, .. } => group::grouped_order(&node, keys, goal),
            _ => (push::goal_below(&node, goal, kept.is_empty()), true),
        };
        let mut presorted = 0;
        if let Operator::Sort(keys, _) = &node.operator
            && inner_goal.is_limited
        {
            presorted = page::presorted(self.known, &node.inputs[0], &passed[0], keys);
            inner_goal.order.truncate(if presorted > 0 { presorted } else { keys.len() });
        }
        let (main, mut is_ordered) = (node.main_input(), false);
        for (at, passed) in passed.into_iter().enumerate() {
            let goal = if Some(at) == main { &inner_goal } else { &Goal::default() };
            let input = self.plan(node.inputs[at].take(), passed, goal);
            is_ordered = input.is_ordered && !goal.order.is_empty();
            node.inputs[at] = input.node;
        }
        match &mut node.operator {
            Operator::Sort(_, own) if is_ordered && presorted > 0 => {
                (*own, is_ordered) = (presorted, false)
            }
            Operator::Sort(..) if is_ordered => {
                (node, is_ordered) = (node.inputs.swap_remove(0), false)
            }
            Operator::Aggregate { sorted, .. } => {
                (*sorted, is_ordered) = (is_ordered, is_ordered && meets_goal)
            }
            _ => {}
        }
        Planned { node: filter(node, kept), is_ordered }
    }
}

/// Puts conditions above a planned node. Those that don't depend on it are tested just once.
fn filter(node: Node, mut conditions: Vec<Expr>) -> Node {
    if node.is_single() {
        return node.filter(conditions);
    }
    let gates = take_gates(&node, &mut conditions);
    // As in PostgreSQL, subqueries come after the conditions that may spare them.
    conditions.sort_by_key(Expr::may_wait);
    let node = correlated::filter(node, conditions);
    match gates.is_empty() {
        true => node,
        false => Node::single().filter(gates).join(JoinKind::Inner, node, Vec::new()),
    }
}

/// Takes the conditions that can be tested once, before `node` starts.
fn take_gates(node: &Node, conditions: &mut Vec<Expr>) -> Vec<Expr> {
    conditions.extract_if(.., |it| !node.feeds(it) && !it.is_volatile()).collect()
}

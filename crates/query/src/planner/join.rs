//! Orders joins, and chooses for each between a nested loop and a hash.
//!
//! A loop is used where the inner side depends on the outer, has an index for the join, or is tiny.
//! Only statistics of both sides can show that a hash is better than an index.

use baton_values::Comparison;

use super::equality::implied_equalities;
use super::estimate::{Estimate, OPEN_RANGE_SHARE, TABLE_ROWS, estimate};
use super::known::Known;
use super::push::narrows_lock;
use super::term::rejects_null;
use super::{Goal, Planned, Planner, filter};
use crate::plan::*;

/// Up to this many inputs, each is tried as the first. The rest of an order is always greedy.
const MAX_TRIED: usize = 10;
/// With fewer outer rows, a loop of look-ups is not made adaptive.
const MIN_ADAPTIVE_ROWS: f64 = 500.0;
/// With no more outer rows, even a costly look-up for each is no worse than a hash.
const FEW_ROWS: f64 = 10.0;
/// What hashing or sorting costs for each row of either side.
const HASH_COST: f64 = 5.0;
/// A range between two of an outer row's values is taken to be narrow, so that its index is used. The order
/// of the inputs goes by a range that is this much wider, which is PostgreSQL's guess.
const RANGE_DOUBT: f64 = 5.0;
/// An adaptive join can't spill, so it is not counted on to hash more values than this.
const MAX_ADAPTIVE_VALUES: f64 = 1e6;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Method {
    Loop,
    /// A loop that may turn into a hash join. Either way it keeps the outer rows' order.
    Adaptive,
    Hash,
}

/// An input of a join, not yet planned.
pub(super) struct Input {
    pub node: Node,
    /// The slots that it reads.
    reads: Vec<Slot>,
    is_volatile: bool,
    /// The conditions that read no other input.
    pub conditions: Vec<Expr>,
    pub alone: Estimate,
}

/// One way to join an input to what comes before.
#[derive(Clone, Copy)]
struct Step {
    input: usize,
    method: Method,
    result: Estimate,
}

impl Input {
    pub fn new(known: &Known, mut node: Node, conditions: Vec<Expr>) -> Self {
        let mut reads = Vec::new();
        node.each_expr(&mut |expr| expr.each_slot(|slot| reads.push(slot)));
        let alone = estimate(known, &node, conditions.clone(), &Goal::default());
        Self { is_volatile: node.is_volatile(), node, reads, conditions, alone }
    }

    pub fn depends_on(&self, other: &Node) -> bool {
        self.reads.iter().any(|slot| other.defines(*slot))
    }

    /// How to join it to `outer` by `links`, and the outcome.
    pub fn join_to(
        &self,
        known: &Known,
        (outer, goal): (Estimate, &Goal),
        links: &[Expr],
        is_lateral: bool,
    ) -> (Method, Estimate) {
        let probe = match links {
            [] => self.alone,
            _ => estimate(known, &self.node, [&self.conditions, links].concat(), &Goal::default()),
        };
        let is_cheap = probe.cost * 4.0 < self.alone.cost || probe.cost <= 6.0 || outer.rows <= 1.0;
        let has_key = links
            .iter()
            .any(|link| matches!(link.kind, Kind::Apply(Op::Compare(Comparison::Eq), _)));
        let is_measured = outer.is_measured && (probe.is_measured || probe.rows <= 1.0);
        let is_by_range = !has_key && probe.is_measured && probe.cost < self.alone.cost;
        let each =
            probe.cost * if is_by_range && outer.rows > FEW_ROWS { RANGE_DOUBT } else { 1.0 };
        let (rows, cost) = (outer.rows * probe.rows, outer.cost + outer.rows * each);
        let (looped, hashed) =
            (Estimate { rows, cost, is_measured, ..outer }, self.hashed(outer, probe, has_key));
        let is_wide = has_key
            && outer.rows > FEW_ROWS
            && match probe.is_measured {
                true => is_measured && hashed.cost < looped.cost && !outer.stops_early(goal),
                // A range with one end may hold most of the table, for each outer row.
                false => probe.cost >= TABLE_ROWS * OPEN_RANGE_SHARE,
            };
        let is_adaptive = outer.rows >= MIN_ADAPTIVE_ROWS
            && matches!(&self.node.operator, Operator::Scan(scan) if scan.policies.is_empty())
            && !self.conditions.iter().chain(links).any(|it| it.may_wait() || it.is_volatile());
        let values = || self.alone.rows * (2 + self.node.row_slots().len()) as f64;
        let may_loop = is_cheap && !self.is_volatile;
        if is_lateral || may_loop && !is_wide {
            (if is_adaptive { Method::Adaptive } else { Method::Loop }, looped)
        } else if may_loop && is_adaptive && probe.rows <= 1.0 && values() <= MAX_ADAPTIVE_VALUES {
            // It soon turns into the hash, but keeps the order, and is quick if the outer rows are few after all.
            (Method::Adaptive, Estimate { cost: hashed.cost, ..looped })
        } else {
            (Method::Hash, hashed)
        }
    }

    /// `probe` is for the matches of one outer row.
    fn hashed(&self, outer: Estimate, probe: Estimate, has_key: bool) -> Estimate {
        let (read, rows) = (outer.cost + self.alone.cost, outer.rows + self.alone.rows);
        if outer.is_measured && probe.is_measured && has_key {
            let pairs = outer.rows * probe.rows;
            return Estimate::measured(pairs, read + HASH_COST * rows + pairs);
        }
        let pairs =
            if has_key { outer.rows.max(self.alone.rows) } else { outer.rows * self.alone.rows };
        Estimate::new(pairs, read + rows + pairs)
    }
}

/// Inputs that may be joined in any order.
struct InnerJoin<'k> {
    known: &'k Known<'k>,
    inputs: Vec<Input>,
    /// Each condition that reads several inputs, with their positions.
    links: Vec<(Expr, Vec<usize>)>,
    /// For each input, the ones that it reads through LATERAL.
    needs: Vec<Vec<usize>>,
}

impl<'k> InnerJoin<'k> {
    fn new(known: &'k Known<'k>, nodes: Vec<Node>, mut conditions: Vec<Expr>) -> Self {
        conditions.extend(narrowing_locks(&conditions, &nodes.iter().collect::<Vec<_>>()));
        let (mut own, mut links) = (vec![Vec::new(); nodes.len()], Vec::new());
        for condition in conditions {
            let read: Vec<_> = (0..nodes.len()).filter(|at| nodes[*at].feeds(&condition)).collect();
            match read[..] {
                [only] => own[only].push(condition),
                _ => {
                    for &at in &read {
                        own[at].extend(restriction(&condition, at, &nodes));
                    }
                    links.push((condition, read));
                }
            }
        }
        let inputs: Vec<_> =
            nodes.into_iter().zip(own).map(|(node, own)| Input::new(known, node, own)).collect();
        let needs = |at: usize| {
            (0..at).filter(|other| inputs[at].depends_on(&inputs[*other].node)).collect()
        };
        Self { known, needs: (0..inputs.len()).map(needs).collect(), inputs, links }
    }

    /// The conditions that can be tested once `next` is joined to `steps`.
    fn links_to(&self, next: usize, steps: &[Step]) -> Vec<Expr> {
        let is_there = |at: &usize| *at == next || steps.iter().any(|step| step.input == *at);
        let ready =
            self.links.iter().filter(|(_, read)| read.contains(&next) && read.iter().all(is_there));
        ready.map(|(link, _)| link.clone()).collect()
    }

    fn order(&self, goal: &Goal) -> Vec<Step> {
        let start = |input: usize| {
            let Input { node, conditions, .. } = &self.inputs[input];
            Step {
                input,
                method: Method::Loop,
                result: estimate(self.known, node, conditions.clone(), goal),
            }
        };
        let independent = (0..self.inputs.len()).filter(|at| self.needs[*at].is_empty());
        let mut starts: Vec<_> = independent.map(start).collect();
        if self.inputs.len() > MAX_TRIED {
            starts.sort_by(|a, b| a.result.total(goal).total_cmp(&b.result.total(goal)));
            starts.truncate(1);
        }
        let total = |steps: &Vec<Step>| steps[steps.len() - 1].result.total(goal);
        let orders = starts.into_iter().map(|first| self.complete(first, goal));
        orders.min_by(|a, b| total(a).total_cmp(&total(b))).expect("the first input needs no other")
    }

    fn complete(&self, first: Step, goal: &Goal) -> Vec<Step> {
        let mut steps = vec![first];
        loop {
            let is_there = |at: &usize| steps.iter().any(|step| step.input == *at);
            let ready = (0..self.inputs.len())
                .filter(|at| !is_there(at) && self.needs[*at].iter().all(is_there));
            let step = |input: usize| {
                let (so_far, links) = (steps[steps.len() - 1].result, self.links_to(input, &steps));
                let (method, result) = self.inputs[input].join_to(
                    self.known,
                    (so_far, goal),
                    &links,
                    !self.needs[input].is_empty(),
                );
                Step { input, method, result }
            };
            let burden = |step: &Step| step.result.cost + step.result.rows;
            match ready.map(step).min_by(|a, b| burden(a).total_cmp(&burden(b))) {
                Some(step) => steps.push(step),
                None => return steps,
            }
        }
    }
}

/// What `(a1 AND b1) OR (a2 AND b2)` asks of input `at` alone: `a1 OR a2`.
fn restriction(condition: &Expr, at: usize, nodes: &[Node]) -> Option<Expr> {
    match &condition.kind {
        Kind::Apply(Op::Or, alternatives) => {
            let each = alternatives.iter().map(|it| restriction(it, at, nodes));
            Some(Expr::test(Op::Or, each.collect::<Option<Vec<_>>>()?))
        }
        Kind::Apply(Op::And, parts) => {
            let own = parts.iter().filter_map(|it| restriction(it, at, nodes));
            own.reduce(|earlier, part| {
                let mut all = earlier.into_conditions();
                all.push(part);
                Expr::test(Op::And, all)
            })
        }
        _ => {
            let is_own =
                (0..nodes.len()).all(|other| nodes[other].feeds(condition) == (other == at));
            (is_own && !condition.may_wait() && !condition.is_volatile()).then(|| condition.clone())
        }
    }
}

/// What follows from `a = b AND b = 1`, which is `a = 1`, wherever `a` comes from a locking
/// subquery. As in PostgreSQL, that keeps its other rows from being locked.
fn narrowing_locks(conditions: &[Expr], nodes: &[&Node]) -> Vec<Expr> {
    let locks = |node: &&&Node| node.any(&mut |it| matches!(it.operator, Operator::Lock(_)));
    let locking: Vec<_> = nodes.iter().filter(locks).collect();
    if locking.is_empty() {
        return Vec::new();
    }
    let is_fixed = |value: &Expr| !nodes.iter().any(|node| node.feeds(value));
    let is_locked = |term: &Expr| locking.iter().any(|node| node.feeds(term));
    implied_equalities(conditions.iter().filter(|it| narrows_lock(it)), is_fixed, is_locked)
}

/// Collects the inputs and conditions of the inner joins at the top of `node`. A left join counts
/// as one if a condition would throw away its rows without a match.
fn flatten(mut node: Node, nodes: &mut Vec<Node>, conditions: &mut Vec<Expr>) {
    let is_inner = |kind, right: &Node| {
        let is_null = |expr: &Expr| expr.as_slot().is_some_and(|slot| right.defines(slot));
        kind == JoinKind::Inner
            || kind == JoinKind::Left && conditions.iter().any(|c| rejects_null(c, &is_null))
    };
    let own = match &mut node.operator {
        Operator::Join(join) if is_inner(join.kind, &node.inputs[1]) => {
            std::mem::take(&mut join.conditions)
        }
        Operator::Filter(own) if !own.iter().any(Expr::is_volatile) => std::mem::take(own),
        _ => return nodes.push(node),
    };
    conditions.splice(0..0, own);
    node.inputs.into_iter().for_each(|input| flatten(input, nodes, conditions));
}

/// Joins two planned nodes by hashing whichever conditions equate a value of each.
fn hash_join(kind: JoinKind, left: Node, right: Node, mut conditions: Vec<Expr>) -> Node {
    let mut keys = [Vec::new(), Vec::new()];
    conditions.retain_mut(|condition| {
        let Some(left_side) = equated_side(condition, &left, &right) else { return true };
        keys[0].push(condition.args_mut()[left_side].take());
        keys[1].push(condition.args_mut()[1 - left_side].take());
        false
    });
    Node::new(Operator::Join(Join { kind, conditions, hash_keys: Some(keys) }), [left, right])
}

/// If `condition` equates a value of `left` with one of `right`, which operand is the former.
pub(super) fn equated_side(condition: &Expr, left: &Node, right: &Node) -> Option<usize> {
    let Kind::Apply(Op::Compare(Comparison::Eq), operands) = &condition.kind else { return None };
    let reads = |at: usize| (left.feeds(&operands[at]), right.feeds(&operands[at]));
    (0..2).find(|&at| {
        reads(at) == (true, false) && reads(1 - at) == (false, true) && !condition.is_volatile()
    })
}

/// Whether a hash finds a row's matches as directly as the look-up `inner` does.
fn is_hashable(outer: &Node, inner: &Node) -> bool {
    let is_key = |c: &Expr| !outer.feeds(c) || equated_side(c, outer, inner).is_some();
    inner.any(&mut |node| {
        matches!(&node.operator, Operator::Scan(scan) if scan.path.as_ref().is_some_and(|path| {
            path.conditions.iter().all(is_key) && path.conditions.iter().any(|c| outer.feeds(c))
        }))
    })
}

impl Planner<'_> {
    pub(super) fn plan_join(
        &mut self,
        node: Node,
        mut conditions: Vec<Expr>,
        goal: &Goal,
    ) -> Planned {
        let mut nodes = Vec::new();
        flatten(node, &mut nodes, &mut conditions);
        // As in PostgreSQL, a volatile call that reads one input runs for that one's rows.
        let stays = |c: &mut Expr| {
            let has_subquery = || c.any(&mut |part| matches!(part.kind, Kind::Subquery(_)));
            let mut read = nodes.iter().filter(|node| node.feeds(c));
            read.next().is_none() || c.is_volatile() && (read.next().is_some() || has_subquery())
        };
        let above: Vec<_> = conditions.extract_if(.., stays).collect();
        let Planned { node, is_ordered } = match nodes.len() {
            1 => self.plan_outer_join(nodes.swap_remove(0), conditions, goal),
            _ => self.plan_inner_join(nodes, conditions, goal),
        };
        Planned { node: filter(node, above), is_ordered }
    }

    fn plan_inner_join(
        &mut self,
        mut nodes: Vec<Node>,
        conditions: Vec<Expr>,
        goal: &Goal,
    ) -> Planned {
        let mut named = self.identify_named_rows(&mut nodes);
        let mut join = InnerJoin::new(self.known, nodes, conditions);
        let steps = join.order(goal);
        let keeps_order = steps.iter().all(|step| step.method != Method::Hash);
        let first = &mut join.inputs[steps[0].input];
        let first_goal = if keeps_order { goal.clone() } else { Goal::default() };
        let mut planned =
            self.plan(first.node.take(), std::mem::take(&mut first.conditions), &first_goal);
        let mut start = Node::single();
        for (at, step) in steps.iter().enumerate().skip(1) {
            let mut links = join.links_to(step.input, &steps[..at]);
            let Some(named) = named[step.input].take().filter(|it| it.inputs.len() < at) else {
                let input = &mut join.inputs[step.input];
                planned.node =
                    self.attach(planned.node, JoinKind::Inner, input, links, step.method);
                planned.node.expected = step.result.expected();
                continue;
            };
            let is_named = |step: &Step| named.inputs.contains(&step.input);
            let mut own =
                join.links_to(step.input, &Vec::from_iter(steps.iter().copied().filter(is_named)));
            links.retain(|link| !own.contains(link));
            let input = &mut join.inputs[step.input];
            own.append(&mut input.conditions);
            let lateral = self.plan(input.node.take(), own, &Goal::default()).node;
            let run = self.number_rows(&mut start);
            let kept = self.keep_by_identity(lateral, named, run);
            planned.node = planned.node.join(JoinKind::Inner, kept, links);
        }
        if !start.is_single() {
            planned.node = start.join(JoinKind::Inner, planned.node, Vec::new());
        }
        planned
    }

    pub(super) fn attach(
        &mut self,
        left: Node,
        kind: JoinKind,
        right: &mut Input,
        links: Vec<Expr>,
        method: Method,
    ) -> Node {
        let (node, conditions) = (right.node.take(), std::mem::take(&mut right.conditions));
        let mut look_up =
            |node| self.plan(node, [&conditions[..], &links].concat(), &Goal::default()).node;
        let looked_up = match method {
            Method::Loop => return left.join(kind, look_up(node), Vec::new()),
            Method::Adaptive => match look_up(node.clone()) {
                inner if is_hashable(&left, &inner) => Some(inner),
                inner => return left.join(kind, inner, Vec::new()),
            },
            Method::Hash => None,
        };
        let mut join =
            hash_join(kind, left, self.plan(node, conditions, &Goal::default()).node, links);
        join.inputs.extend(looked_up);
        join
    }

    fn plan_outer_join(&mut self, mut node: Node, mut above: Vec<Expr>, goal: &Goal) -> Planned {
        let (Operator::Join(Join { kind, conditions: mut links, .. }), [left, right]) =
            (node.operator, &mut node.inputs[..])
        else {
            unreachable!("a join flattens to several inputs or to itself");
        };
        let (left, right) = (left.take(), right.take());
        if kind == JoinKind::Full {
            let node = hash_join(kind, self.plan_whole(left), self.plan_whole(right), links);
            return Planned { node: filter(node, above), is_ordered: false };
        }
        let on_left: Vec<_> = above.extract_if(.., |condition| !right.feeds(condition)).collect();
        let implied = narrowing_locks(&[&on_left[..], &links].concat(), &[&left, &right]);
        links.extend(implied.into_iter().filter(|condition| !left.feeds(condition)));
        let on_right =
            links.extract_if(.., |link| !left.feeds(link) && !link.is_volatile()).collect();
        let mut right = Input::new(self.known, right, on_right);
        let outer = estimate(self.known, &left, on_left.clone(), goal);
        let (method, result) =
            right.join_to(self.known, (outer, goal), &links, right.depends_on(&left));
        let left_goal = if method != Method::Hash { goal.clone() } else { Goal::default() };
        let left = self.plan(left, on_left, &left_goal);
        let mut node = self.attach(left.node, kind, &mut right, links, method);
        node.expected = Estimate { rows: result.rows.max(outer.rows), ..result }
            .expected()
            .filter(|_| kind == JoinKind::Left);
        Planned { node: filter(node, above), is_ordered: left.is_ordered }
    }
}

//! Chooses how to read one table.

use baton_catalog::{Index, IndexPart, IndexState, Key};
use baton_values::SortOrder;

use super::cost::{self, Reading};
use super::estimate::Estimate;
use super::known::Known;
use super::term::{Term, term};
use super::{Goal, Planned, Planner, filter};
use crate::plan::*;

const MAX_ALTERNATIVES: usize = 8;

pub(super) struct Choice {
    path: Option<IndexPath>,
    /// The positions of the conditions that the path makes sure of.
    pub served: Vec<usize>,
    /// It names its rows by a whole unique key.
    is_exact: bool,
    pub estimate: Estimate,
}

impl Choice {
    fn beats(&self, other: &Choice, goal: &Goal) -> bool {
        match (self.narrows(other), other.narrows(self)) {
            (true, _) => true,
            (_, true) => false,
            _ => self.estimate.total(goal) < other.estimate.total(goal),
        }
    }

    /// Whether it reads only some of the rows that `other` does, and in as good an order. It then
    /// costs a few times as much at worst, and `other` may cost any number of times as much.
    fn narrows(&self, other: &Choice) -> bool {
        !other.served.is_empty()
            && !other.is_exact
            && self.served.len() > other.served.len()
            && other.served.iter().all(|condition| self.served.contains(condition))
            && self.estimate.is_ordered >= other.estimate.is_ordered
    }
}

/// The best way to read the rows that pass `conditions`.
pub(super) fn choose(known: &Known, scan: &Scan, conditions: &[Expr], goal: &Goal) -> Choice {
    let whole = cost::of_whole_table(known, scan, conditions);
    let whole = Choice { path: None, served: Vec::new(), is_exact: false, estimate: whole };
    let better = |best, choice: Choice| if choice.beats(&best, goal) { choice } else { best };
    index_choices(known, scan, conditions, goal).fold(whole, better)
}

fn index_choices(
    known: &Known,
    scan: &Scan,
    conditions: &[Expr],
    goal: &Goal,
) -> impl Iterator<Item = Choice> {
    scan.row.table.indexes.iter().enumerate().filter_map(move |(at, index)| {
        let computed = scan.computed_indexes.iter().find(|exprs| exprs.index == at);
        let predicate = computed.map_or(&[][..], |exprs| &exprs.predicate);
        let is_usable = index.state == IndexState::Ready
            && predicate.iter().all(|term| known.implies(conditions, term));
        is_usable.then(|| Candidate { known, scan, at, index, computed }.fit(conditions, goal))?
    })
}

/// The best index for some condition that `best` doesn't serve, if it may turn out to be better.
fn rival(known: &Known, scan: &Scan, conditions: &[Expr], best: &Choice) -> Option<Choice> {
    if best.served.is_empty() || best.is_exact || best.estimate.is_ordered {
        return None;
    }
    let goal = Goal::default();
    let others = index_choices(known, scan, conditions, &goal);
    let others = others.filter(|it| it.served.iter().any(|at| !best.served.contains(at)));
    others.reduce(|best, other| if other.beats(&best, &goal) { other } else { best })
}

/// A condition `a OR b` whose alternatives each have an index, and what reading them all takes.
pub(super) fn alternatives(
    known: &Known,
    scan: &Scan,
    conditions: &[Expr],
) -> Option<(usize, Estimate)> {
    conditions.iter().enumerate().find_map(|(at, condition)| {
        let Kind::Apply(Op::Or, alternatives) = &condition.kind else { return None };
        if alternatives.len() > MAX_ALTERNATIVES || condition.is_volatile() {
            return None;
        }
        // A little more, so that one scan for a list of values is preferred.
        let mut sum = Estimate::new(0.0, 20.0);
        for alternative in alternatives {
            let choice =
                choose(known, scan, &alternative.clone().into_conditions(), &Goal::default());
            choice.path?;
            sum = Estimate::new(sum.rows + choice.estimate.rows, sum.cost + choice.estimate.cost);
        }
        Some((at, sum))
    })
}

impl Planner<'_> {
    pub(super) fn plan_scan(
        &mut self,
        node: Node,
        mut conditions: Vec<Expr>,
        goal: &Goal,
    ) -> Planned {
        let Operator::Scan(scan) = &node.operator else { unreachable!("called on a scan") };
        let (known, large_sets) = (self.known, self.take_large_sets(&node, &mut conditions, goal));
        if !large_sets.is_empty() {
            let node = self.plan_scan(node, conditions, &Goal::default()).node;
            return Planned { node: self.join_all(node, large_sets), is_ordered: false };
        }
        let best = choose(known, scan, &conditions, goal);
        let estimate = best.estimate;
        let either = alternatives(known, scan, &conditions);
        let either = either.filter(|(_, either)| either.total(goal) < estimate.total(goal));
        let cost = either.map_or(estimate, |(_, either)| either).total(goal);
        if let Some(node) = self.lead_with_exists(&node, &conditions, goal, cost) {
            return Planned { node, is_ordered: false };
        }
        if let Some((at, _)) = either {
            let node = self.plan_alternatives(&node, &conditions.remove(at));
            return Planned { node: filter(node, conditions), is_ordered: false };
        }
        let rival = rival(known, scan, &conditions, &best);
        let choices: Vec<_> = [best].into_iter().chain(rival).collect();
        let served: Vec<_> = choices.iter().flat_map(|choice| choice.served.clone()).collect();
        let is_race = choices.len() > 1;
        let partitions = scan.partitions.as_ref().map(|it| {
            let keys = partition_keys(known, scan, &conditions);
            let are_merged = estimate.is_ordered && !goal.order.is_empty();
            Box::new(Partitions { tables: it.tables.clone(), keys, are_merged })
        });
        let read = |Choice { mut path, mut served, estimate, .. }| {
            let expected = estimate.within(known, scan).expected();
            served.sort_unstable();
            if let Some(path) = &mut path {
                path.conditions = served.iter().map(|at| conditions[*at].clone()).collect();
            }
            let mut scan = Scan { path, partitions: partitions.clone(), ..Scan::clone(scan) };
            // A race knows its rows by their keys.
            scan.wanted[scan.row.table.columns.len()] |= is_race;
            Node { expected, ..Node::new(Operator::Scan(Box::new(scan)), []) }
        };
        let mut scans: Vec<_> = choices.into_iter().map(read).collect();
        let mut positions = 0..;
        let is_served = |_: &mut Expr| positions.next().is_some_and(|at| served.contains(&at));
        let served = conditions.extract_if(.., is_served).collect();
        let node = match is_race {
            true => {
                Node { expected: scans[0].expected, ..Node::new(Operator::Race(served), scans) }
            }
            false => scans.swap_remove(0),
        };
        self.filter_with_semi_joins(node, conditions, estimate, goal)
    }

    /// A scan for each alternative, which leaves out the rows that an earlier one has found.
    fn plan_alternatives(&mut self, scan: &Node, either: &Expr) -> Node {
        let (mut inputs, mut excluded) = (Vec::new(), Vec::new());
        for alternative in either.args() {
            let found =
                self.plan(scan.clone(), alternative.clone().into_conditions(), &Goal::default());
            inputs.push(found.node.filter(excluded.clone()));
            excluded.push(Expr::test(Op::Is(true), [alternative.clone()]).negated_if(true));
        }
        Node::concatenate(inputs, scan.row_slots())
    }
}

#[derive(Clone, Copy)]
struct Candidate<'a> {
    known: &'a Known<'a>,
    scan: &'a Scan,
    at: usize,
    index: &'a Index,
    computed: Option<&'a IndexExprs>,
}

impl Candidate<'_> {
    fn is_part(&self, at: usize, part: &IndexPart, expr: &Expr) -> bool {
        match (part.column(), self.computed) {
            (Some(column), _) => expr.as_slot() == Some(self.scan.row.column(column)),
            (None, computed) => computed.is_some_and(|exprs| exprs.parts[at].same_as(expr)),
        }
    }

    /// `None` if the index is of no use.
    fn fit(&self, conditions: &[Expr], goal: &Goal) -> Option<Choice> {
        if self.index.is_inverted() {
            return self.search(conditions);
        }
        let is_part = |at, part: &IndexPart, expr: &Expr| self.is_part(at, part, expr);
        let (mut path, served) =
            narrow(self.known, &self.scan.row, &self.index.parts, is_part, conditions);
        path.index = self.at;
        let direction = self.direction(&path, &goal.order);
        let is_narrowed =
            !path.equal.is_empty() || !path.lower.is_empty() || !path.upper.is_empty();
        if !is_narrowed && direction.is_none() && self.index.predicate.is_none() {
            return None;
        }
        path.backward = direction == Some(true);
        Some(self.choice(path, served, conditions, direction.is_some()))
    }

    fn search(&self, conditions: &[Expr]) -> Option<Choice> {
        let is_part = |at, part: &IndexPart, expr: &Expr| self.is_part(at, part, expr);
        let (path, served) =
            super::inverted::search(&self.scan.row, (self.at, self.index), is_part, conditions)?;
        Some(self.choice(path, served, conditions, false))
    }

    fn choice(
        &self,
        path: IndexPath,
        served: Vec<usize>,
        conditions: &[Expr],
        is_ordered: bool,
    ) -> Choice {
        let (Self { known, scan, .. }, is_exact) = (*self, self.is_exact(&path));
        let predicate = self.computed.map_or(&[][..], |exprs| &exprs.predicate);
        let reading =
            Reading { known, scan, path: &path, predicate, conditions, served: &served, is_exact };
        let estimate = Estimate { is_ordered, ..reading.estimate() };
        Choice { is_exact, path: Some(path), served, estimate }
    }

    fn is_exact(&self, path: &IndexPath) -> bool {
        self.is_unique(path) && path.equal.len() == self.index.parts.len()
    }

    /// Whether no two entries on the path have the same values, unless a later part is NULL.
    fn is_unique(&self, path: &IndexPath) -> bool {
        self.index.is_unique() && !path.equal.iter().any(|part| matches!(part, KeyMatch::Null))
    }

    /// Whether reading backward gives `order`, if either way does.
    fn direction(&self, path: &IndexPath, order: &[SortKey]) -> Option<bool> {
        // Partitions are merged by the values of columns.
        if self.scan.partitions.is_some() && self.index.has_expression() {
            return None;
        }
        let table = &self.scan.row.table;
        let is_pinned =
            |at| matches!(path.equal.get(at), Some(KeyMatch::Equal(_) | KeyMatch::Null));
        let is_never_null = |at, part: &IndexPart| {
            let is_limited = at == path.equal.len() && path.lower.len() + path.upper.len() > 0;
            is_limited
                || at < path.equal.len()
                || part.column().is_some_and(|c| table.columns[c].not_null)
        };
        // The entries of an index that is not unique end in the row's key.
        let tie_breaker = table.clustered().filter(|_| !self.index.is_unique());
        let parts = self
            .index
            .parts
            .iter()
            .chain(tie_breaker.into_iter().flat_map(|key| &key.parts))
            .enumerate();
        let (mut rest, mut backward) = (parts.clone().filter(|(at, _)| !is_pinned(*at)), None);
        for (place, key) in order.iter().enumerate() {
            if parts.clone().any(|(at, part)| is_pinned(at) && self.is_part(at, part, &key.expr)) {
                continue;
            }
            let Some((at, part)) = rest.next() else {
                let is_total =
                    self.is_unique(path) && parts.clone().all(|(at, part)| is_never_null(at, part));
                // The keys so far pick one row, but a join above may pair it with many others.
                let is_foreign = |slot| self.scan.row.position(slot).is_none();
                let is_settled = (is_total || tie_breaker.is_some())
                    && !order[place..]
                        .iter()
                        .any(|key| key.expr.reads(is_foreign) || key.expr.is_volatile());
                return is_settled.then_some(backward == Some(true));
            };
            let SortOrder { descending, nulls_first } = key.order;
            let flipped = descending != part.order.descending;
            let nulls_fit =
                is_never_null(at, part) || (nulls_first != part.order.nulls_first) == flipped;
            if !self.is_part(at, part, &key.expr)
                || !nulls_fit
                || *backward.get_or_insert(flipped) != flipped
            {
                return None;
            }
        }
        (!order.is_empty()).then_some(backward == Some(true))
    }
}

/// The range that the conditions allow, and the positions of those that it makes sure of.
fn narrow(
    known: &Known,
    row: &TableSlots,
    parts: &[IndexPart],
    is_part: impl Fn(usize, &IndexPart, &Expr) -> bool,
    conditions: &[Expr],
) -> (IndexPath, Vec<usize>) {
    let is_fixed =
        |value: &Expr| !value.reads(|slot| row.position(slot).is_some()) && !value.is_volatile();
    let (mut path, mut served) = (IndexPath::default(), Vec::new());
    for (at, part) in parts.iter().enumerate() {
        let is_part = |expr: &Expr| is_part(at, part, expr);
        let terms = || {
            conditions
                .iter()
                .enumerate()
                .filter_map(|(i, c)| Some((i, term(known, c, &is_part, &is_fixed)?)))
        };
        let matches =
            terms().filter_map(|(position, term)| Some((position, term.into_match().ok()?)));
        if let Some((position, found)) =
            matches.min_by_key(|found| matches!(found.1, KeyMatch::AnyOf(_)))
        {
            served.push(position);
            path.equal.push(found);
            continue;
        }
        // Lists that come from the fields of rows are not combined, as their product is large.
        let among = terms().find_map(|(_, term)| match term {
            Term::Among(values) => Some(KeyMatch::AnyOf(values)),
            _ => None,
        });
        if let Some(among) = among {
            path.equal.push(among);
            break;
        }
        for (position, term) in terms() {
            served.extend(term.add_limits(&mut path.lower, &mut path.upper).then_some(position));
        }
        break;
    }
    (path, served)
}

/// What the conditions say of a partitioned table's key. They are all still tested.
fn partition_keys(known: &Known, scan: &Scan, conditions: &[Expr]) -> IndexPath {
    let column = scan.row.table.partitioning.as_ref().expect("it has partitions").column;
    let part = IndexPart {
        key: Key::Column(column),
        order: SortOrder::ASCENDING,
        class: None,
        collation: None,
    };
    let is_key = |_, _: &IndexPart, expr: &Expr| expr.as_slot() == Some(scan.row.column(column));
    let plain = Vec::from_iter(conditions.iter().filter(|it| !it.may_wait()).cloned());
    narrow(known, &scan.row, &[part], is_key, &plain).0
}

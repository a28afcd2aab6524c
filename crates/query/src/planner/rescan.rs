//! Decides how often each volatile subquery runs. A subquery that locks rows counts as volatile,
//! since a second run of `LIMIT 3 FOR UPDATE` passes over the rows that the statement has written,
//! and takes three more.
//!
//! The rules are PostgreSQL's. It merges plain subqueries in `FROM`, and an `EXISTS` that only
//! searches, into the query around them. "A query" below is what is left after that merging.
//!
//! 1. Whatever names a row of its own query runs again for each such row, even if nothing needs
//!    the value that it names.
//! 2. Any other subquery in `FROM` runs once for each run of its query.
//! 3. Any other function in `FROM`, `WITH` query or subquery in an expression runs once for each
//!    row of the outer query that it names, and once for the statement if it names none.
//! 4. What an `EXISTS` that an equality joins to a write's rows computes without them, it computes as if
//!    before the first write, since that is when PostgreSQL hashes it.
//! 5. An `EXISTS`, an `ANY` or an `ALL` that PostgreSQL can't hash reads such a subquery only as far as
//!    it needs. See [`lazy`].
//!
//! Baton doesn't merge those subqueries, and runs them in a loop instead. So wherever a loop would
//! run something more often than the rules say, this pass puts a [`Materialize`] above it. It runs
//! on the tree as it was written, and removes the [`Derived`] marks that neither these rules nor a
//! re-check need, which leaves the later passes free to rewrite the pure subqueries.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use baton_values::{Comparison, Type};

use super::equality::{implied_equalities, operands_of_equality};
use super::lazy;
use crate::plan::*;

/// A query that encloses the node which is being visited.
struct Query {
    /// Slots are numbered as they are written, so those before this one hold outer rows.
    first: Slot,
    /// It may run many times for one run of the query around it.
    repeats: bool,
    /// See [`Derived::run`]. It is made once something needs it.
    run: Option<Slot>,
    /// It is an `UPDATE` or a `DELETE`.
    changes_rows: bool,
}

/// Where a node stands within its query.
#[derive(Clone, Copy, Default)]
struct Position {
    /// It is in a loop that PostgreSQL would have merged away.
    is_repeated: bool,
    /// That loop is an `EXISTS`.
    is_searched: bool,
    is_rechecked: bool,
    is_optional: bool,
}

/// What each use of a subquery must say about it.
#[derive(Clone)]
struct Reuse {
    is_volatile: bool,
    is_searched: bool,
    /// Its result holds only while these [`Derived::run`] slots stay the same.
    runs: Vec<Slot>,
}

struct Rescans<'a> {
    subqueries: &'a mut [Subquery],
    decided: Vec<Option<Reuse>>,
    slots: &'a mut usize,
    /// The slots from here on are made by this pass.
    first_added: Slot,
    /// Outermost first. The first is the statement.
    queries: Vec<Query>,
    /// The slots that number the starts of a `WITH`, and so hold no row.
    generations: BTreeSet<Slot>,
    /// The equalities between columns and fixed values that the query asks of the current node's rows.
    equalities: Vec<Expr>,
    /// The slots of the query's locked rows, and of the values that are computed from them, each
    /// with the locked columns that it comes from.
    locked: BTreeMap<Slot, BTreeSet<Slot>>,
    /// See [`LockTarget::frozen`].
    frozen: BTreeSet<Slot>,
    volatile_ctes: Vec<CteId>,
    /// How many searches read lazily so far. Whatever contains one decides how far that is read.
    searches: usize,
}

pub(super) fn decide_rescans(plan: &mut Plan) {
    let mut rescans = Rescans {
        volatile_ctes: Vec::new(),
        searches: 0,
        decided: vec![None; plan.subqueries.len()],
        subqueries: &mut plan.subqueries,
        first_added: Slot(plan.slots),
        slots: &mut plan.slots,
        queries: vec![Query { first: Slot(0), repeats: false, run: None, changes_rows: false }],
        generations: BTreeSet::new(),
        equalities: Vec::new(),
        locked: BTreeMap::new(),
        frozen: BTreeSet::new(),
    };
    rescans.node(&mut plan.root, Position::default());
    plan.outputs.iter_mut().for_each(|output| rescans.expr(output, false))
}

impl Rescans<'_> {
    fn new_slot(&mut self) -> Slot {
        *self.slots += 1;
        Slot(*self.slots - 1)
    }

    /// The locked columns that `slots` come from.
    fn locked_sources(&self, slots: &[Slot]) -> BTreeSet<Slot> {
        slots.iter().filter_map(|slot| self.locked.get(slot)).flatten().copied().collect()
    }

    /// Freezes the locked columns that PostgreSQL's re-check would read again within `node`.
    fn freeze_merged(&mut self, node: &mut Node) {
        let mut read = Vec::new();
        if !matches!(node.operator, Operator::Derived(_)) {
            node.operator.each_expr(&mut |expr| expr.each_slot(|slot| read.push(slot)));
            node.inputs.iter_mut().for_each(|it| crate::with_stack(|| self.freeze_merged(it)));
        } else if is_union_all(&node.inputs[0]) {
            read = node.outer_slots();
        }
        self.frozen.extend(self.locked_sources(&read));
    }

    fn innermost(&self) -> usize {
        self.queries.len() - 1
    }

    /// Whether `slot` holds a row of the innermost query.
    fn is_own_row(&self, slot: Slot) -> bool {
        (self.queries[self.innermost()].first..self.first_added).contains(&slot)
            && !self.generations.contains(&slot)
    }

    /// The outermost query during one run of which the `named` slots stay the same.
    fn widest_query(&self, named: &[Slot]) -> usize {
        let is_outside = |query: &Query| named.iter().all(|slot| *slot < query.first);
        self.queries.iter().position(is_outside).unwrap_or(self.innermost())
    }

    fn repeats_within(&self, query: usize) -> bool {
        self.queries[query + 1..].iter().any(|inner| inner.repeats)
    }

    /// The slot that numbers a query's runs. The statement runs once, and needs none.
    fn run_of(&mut self, query: usize) -> Option<Slot> {
        if query > 0 && self.queries[query].run.is_none() {
            self.queries[query].run = Some(self.new_slot());
        }
        self.queries[query].run
    }

    /// Visits a query of its own, and gives the slot that must number its runs, if there is one.
    fn enter(&mut self, node: &mut Node, outputs: &mut [Expr], repeats: bool) -> Option<Slot> {
        let first = node.written_slots().first().copied().unwrap_or(self.first_added);
        self.queries.push(Query { first, repeats, run: None, changes_rows: false });
        let outer = (take(&mut self.equalities), take(&mut self.locked));
        self.node(node, Position::default());
        outputs.iter_mut().for_each(|output| self.expr(output, false));
        (self.equalities, self.locked) = outer;
        self.queries.pop().and_then(|query| query.run)
    }

    /// The same for a query that is not in a `FROM`, and so has no mark yet.
    fn enter_unmarked(&mut self, node: &mut Node, outputs: &mut [Expr], repeats: bool) {
        if let run @ Some(_) = self.enter(node, outputs, repeats) {
            let first = self.first_added;
            *node = node.take().derived(Derived {
                run,
                pushdown_below: Some(first),
                ..Derived::default()
            });
        }
    }

    /// True if the node has something volatile that a node above should materialize.
    fn node(&mut self, node: &mut Node, position: Position) -> bool {
        let known = self.equalities.len();
        let is_pending = crate::with_stack(|| self.operator(node, position));
        self.equalities.truncate(known);
        if !is_pending || node.outer_slots().into_iter().any(|slot| self.is_own_row(slot)) {
            // PostgreSQL joins to the whole `FROM` of an `EXISTS`, so there a volatile subquery is
            // materialized together with the tables that it names.
            return is_pending && position.is_searched;
        }
        self.materialize(node, self.innermost());
        false
    }

    fn operator(&mut self, node: &mut Node, mut position: Position) -> bool {
        let Node { operator, inputs, .. } = node;
        match &mut *operator {
            Operator::Derived(_) => return self.derived(node, position),
            Operator::CteScan(_)
            | Operator::Virtual { .. }
            | Operator::Join(Join { kind: JoinKind::Full, .. })
                if position.is_rechecked =>
            {
                self.freeze_merged(node);
                *node = node.take().derived(Derived::default());
                return self.derived(node, position);
            }
            Operator::Combine(Combine { kind, sources, .. }) => {
                let repeats = matches!(kind, CombineKind::Recursive(_));
                for (input, outputs) in inputs.iter_mut().zip(sources) {
                    self.enter_unmarked(input, outputs, repeats);
                }
                return false;
            }
            Operator::With { generation, ctes } => {
                self.generations.insert(*generation);
                for (cte, query) in ctes.iter_mut().zip(&mut *inputs) {
                    self.cte(cte, query);
                }
                return self.node(&mut inputs[ctes.len()], position);
            }
            Operator::Join(join) => return self.join(join, inputs, position),
            Operator::Filter(conditions) => self.conditions(conditions),
            other => {
                if let Operator::Lock(targets) = other {
                    let columns = targets.iter().flat_map(|target| target.row.all());
                    self.locked.extend(columns.map(|slot| (slot, BTreeSet::from([slot]))));
                }
                if let (Operator::Change(_), Some(query)) = (&other, self.queries.last_mut()) {
                    query.changes_rows = true;
                }
                position.is_rechecked |= matches!(other, Operator::Lock(_) | Operator::Change(_));
                other.each_expr(&mut |expr| self.expr(expr, false));
            }
        }
        let is_pending = inputs.first_mut().is_some_and(|input| self.node(input, position));
        if let Operator::Extend(values) = operator {
            for (slot, value) in values {
                let mut read = Vec::new();
                value.each_slot(|slot| read.push(slot));
                let columns = self.locked_sources(&read);
                if !columns.is_empty() {
                    self.locked.insert(*slot, columns);
                }
            }
        } else if let Operator::Lock(targets) = operator {
            for LockTarget { row, frozen, .. } in targets {
                frozen.extend(row.all().filter(|slot| self.frozen.contains(slot)));
            }
        }
        is_pending
    }

    fn join(&mut self, join: &mut Join, inputs: &mut [Node], position: Position) -> bool {
        let [left, right] = inputs else {
            unreachable!("a join has two inputs until it is planned")
        };
        let is_lateral =
            right.is_volatile() && right.outer_slots().into_iter().any(|slot| left.defines(slot));
        let on_right = Position {
            is_repeated: position.is_repeated || is_lateral,
            is_optional: position.is_optional || join.kind != JoinKind::Inner,
            ..position
        };
        // An outer join's conditions say nothing of the rows that it keeps without a match.
        let known = self.equalities.len();
        self.conditions(&mut join.conditions);
        let own = self.equalities.split_off(known);
        self.equalities.extend(own.iter().filter(|_| join.kind == JoinKind::Inner).cloned());
        let is_left_pending = self.node(left, position);
        self.equalities.extend(own.into_iter().filter(|_| join.kind == JoinKind::Left));
        let is_right_pending = self.node(right, on_right);
        // Whether the optional side has a row depends on all that the join reads.
        if join.kind != JoinKind::Inner && !self.locked.is_empty() {
            let mut read = right.outer_slots();
            join.conditions.iter().for_each(|it| it.each_slot(|slot| read.push(slot)));
            let columns = self.locked_sources(&read);
            for slot in right.written_slots() {
                self.locked.entry(slot).or_default().extend(&columns);
            }
        }
        is_right_pending || is_left_pending
    }

    fn conditions(&mut self, conditions: &mut [Expr]) {
        let is_plain = |operand: &Expr| operand.as_slot().is_some() || operand.is_fixed();
        let is_known =
            |it: &&Expr| operands_of_equality(it).is_some_and(|it| it.iter().all(is_plain));
        self.equalities.extend(conditions.iter().filter(is_known).cloned());
        conditions.iter_mut().for_each(|condition| self.expr(condition, true))
    }

    fn derived(&mut self, node: &mut Node, position: Position) -> bool {
        let named = node.outer_slots();
        let is_lateral = named.iter().any(|slot| self.is_own_row(*slot));
        let (Operator::Derived(derived), [input]) = (&mut node.operator, &mut node.inputs[..])
        else {
            unreachable!("it is a mark");
        };
        // PostgreSQL's re-check starts a `UNION ALL` afresh, and so may take another branch's row.
        if is_union_all(input) {
            self.frozen.extend(self.locked_sources(&named));
        }
        derived.run = self.enter(input, &mut [], is_lateral);
        let mut is_volatile = derived.run.is_some() || input.is_volatile();
        // A user's function may be slow, so no loop should call it again for nothing.
        if derived.is_function && !is_lateral {
            input.each_expr(&mut |expr| is_volatile |= expr.runs_code());
        }
        if position.is_rechecked && position.is_optional && derived.run.is_none() {
            derived.run = Some(self.new_slot());
        }
        if !is_volatile {
            if !position.is_rechecked && !derived.is_barrier {
                *node = input.take();
            }
            return false;
        }
        derived.named = named.iter().map(|slot| Expr::slot(*slot, Type::Any)).collect();
        derived.pushdown_below = Some(self.queries[self.innermost()].first);
        let widest = self.widest_query(&named);
        if derived.is_function && !is_lateral && self.repeats_within(widest) {
            self.materialize(node, widest);
            return false;
        }
        position.is_repeated
    }

    /// The binder has moved those that name no outer row to the statement's own `WITH`.
    fn cte(&mut self, cte: &mut Cte, query: &mut Node) {
        let mut named = query.outer_slots();
        for output in &cte.outputs {
            output.each_slot(|slot| named.extend((!query.defines(slot)).then_some(slot)));
        }
        self.enter_unmarked(query, &mut cte.outputs, false);
        let widest = self.widest_query(&named);
        let is_volatile = query.is_volatile() || cte.outputs.iter().any(Expr::is_volatile);
        if is_volatile || self.reads_volatile_cte(query) {
            self.volatile_ctes.push(cte.id);
        }
        // Another `WITH` query that it reads may give other rows each time.
        if self.repeats_within(widest)
            && !named.iter().any(|slot| self.generations.contains(slot))
            && is_volatile
        {
            let mut values = Vec::new();
            for output in &mut cte.outputs {
                let slot = self.new_slot();
                values.push((slot, std::mem::replace(output, Expr::slot(slot, output.ty))));
            }
            *query = query.take().extend(values);
            self.materialize(query, widest);
            lazy::mark(query);
        }
    }

    fn reads_volatile_cte(&self, node: &Node) -> bool {
        node.any(&mut |it| matches!(&it.operator, Operator::CteScan(it) if self.volatile_ctes.contains(&it.id)))
    }

    /// Makes `node` run once for each run of a query.
    fn materialize(&mut self, node: &mut Node, query: usize) {
        // As in PostgreSQL, `a = b AND b = 1` spares the rows with another `a` from being locked.
        let is_fixed = |value: &Expr| !value.reads(|slot| slot >= self.queries[query].first);
        let mut narrowing = Vec::new();
        if node.any(&mut |part| matches!(part.operator, Operator::Lock(_))) {
            narrowing = implied_equalities(self.equalities.iter(), is_fixed, |it| node.feeds(it));
        }
        let materialize = Materialize {
            id: self.new_slot(),
            keys: Vec::new(),
            run: self.run_of(query).map(|slot| Expr::slot(slot, Type::Int8)),
            pushdown_below: self.queries[query].first,
            is_lazy: false,
            reads: Vec::new(),
        };
        *node = node.take().filter(narrowing).then(Operator::Materialize(Box::new(materialize)));
    }

    /// With `is_condition`, it is a whole condition of a `WHERE` or an `ON`.
    fn expr(&mut self, expr: &mut Expr, is_condition: bool) {
        if self.subqueries.is_empty() {
            return;
        }
        let (op, args) = match &mut expr.kind {
            Kind::Subquery(used) => return self.subquery(used, is_condition),
            Kind::Apply(op, args) => (op, args),
            _ => return,
        };
        args.iter_mut().enumerate().for_each(|(at, arg)| {
            let is_whole = match op {
                Op::And => true,
                Op::Not => matches!(arg.kind, Kind::Subquery(_)),
                Op::InSet { .. } | Op::Quantified { all: false } => at == 1,
                _ => false,
            };
            crate::with_stack(|| self.expr(arg, is_condition && is_whole))
        })
    }

    fn subquery(&mut self, used: &mut SubqueryUse, is_condition: bool) {
        let Reuse { is_volatile, is_searched, runs } = match self.decided[used.id.0].clone() {
            Some(reuse) => reuse,
            None => self.decide(used, is_condition),
        };
        (used.volatile, used.is_searched) = (is_volatile, is_searched);
        used.outer.extend(runs);
    }

    fn decide(&mut self, used: &SubqueryUse, is_condition: bool) -> Reuse {
        let Subquery { kind, node, output, may_join, .. } = &mut self.subqueries[used.id.0];
        let (mut node, mut output) = (node.take(), output.take());
        let is_search = *kind == SubqueryKind::Exists && *may_join;
        let searches = self.searches;
        let is_set = matches!(kind, SubqueryKind::Set { .. });
        if is_search {
            simplify_search(&mut node);
        }
        *may_join &= is_condition && !(is_search && matches!(node.operator, Operator::With { .. }));
        let (may_join, names_row) = (*may_join, used.outer.iter().any(|it| self.is_own_row(*it)));
        if is_search && names_row && (may_join || self.is_hashable(&mut node, used)) {
            self.node(
                &mut node,
                Position { is_repeated: true, is_searched: true, ..Position::default() },
            );
            let is_lazy = lazy::mark_unless_hashed(&mut node, |slot| used.outer.contains(&slot));
            let mut is_marked =
                |it: &Node| matches!(&it.operator, Operator::Materialize(it) if it.is_lazy);
            self.searches += usize::from(node.any(&mut is_marked));
            if !is_lazy && may_join && self.queries[self.innermost()].changes_rows {
                self.precede_writes(&mut node, &used.outer);
            }
        } else {
            self.enter_unmarked(&mut node, std::slice::from_mut(&mut output), names_row);
        }
        let mut is_volatile = used.volatile && (node.is_volatile() || output.is_volatile());
        let mut runs = Vec::new();
        if is_volatile && !names_row {
            is_volatile = false;
            runs.extend(self.run_of(self.widest_query(&used.outer)));
        }
        let is_searched = (used.is_searched || is_set && names_row)
            && (node.is_volatile()
                || output.is_volatile()
                || self.reads_volatile_cte(&node)
                || self.searches > searches);
        self.searches += usize::from(is_searched);
        if is_searched && !names_row {
            let slot = self.new_slot();
            let element = Expr::slot(slot, output.ty);
            node = node.extend(vec![(slot, std::mem::replace(&mut output, element))]);
            self.materialize(&mut node, self.widest_query(&used.outer));
            lazy::mark(&mut node);
        }
        if self.queries.iter().any(|query| query.run.is_some()) {
            let read = node.outer_slots();
            let is_read = |run: &Slot| read.contains(run) || output.reads(|slot| slot == *run);
            runs.extend(self.queries.iter().filter_map(|query| query.run).filter(is_read));
        }
        let subquery = &mut self.subqueries[used.id.0];
        (subquery.node, subquery.output) = (node, output);
        self.decided[used.id.0].insert(Reuse { is_volatile, is_searched, runs }).clone()
    }

    /// Applies rule 4 to the locks in `node` whose runs don't depend on the `outer` slots.
    fn precede_writes(&mut self, node: &mut Node, outer: &[Slot]) {
        if let Operator::Lock(targets) = &mut node.operator {
            targets.iter_mut().for_each(|target| target.precedes_writes = true);
        }
        node.operator.each_expr(&mut |expr| self.precede_writes_in(expr, outer));
        for input in &mut node.inputs {
            crate::with_stack(|| self.precede_writes(input, outer));
        }
    }

    fn precede_writes_in(&mut self, expr: &Expr, outer: &[Slot]) {
        if expr.reads(|slot| outer.contains(&slot) && self.is_own_row(slot)) {
            return;
        }
        expr.any(&mut |part| {
            if let Kind::Subquery(used) = &part.kind {
                let Subquery { node, output, .. } = &mut self.subqueries[used.id.0];
                let (mut node, output) = (node.take(), output.clone());
                self.precede_writes(&mut node, outer);
                self.precede_writes_in(&output, outer);
                self.subqueries[used.id.0].node = node;
            }
            false
        });
    }

    /// Whether only equalities tie a search to the query's row. PostgreSQL then hashes its rows
    /// once, even where it can make no join of it.
    fn is_hashable(&self, mut search: &mut Node, used: &SubqueryUse) -> bool {
        let is_row = |slot: Slot| used.outer.contains(&slot) && self.is_own_row(slot);
        let mut is_tied = false;
        while let (Some(main), false) =
            (search.main_input(), matches!(search.operator, Operator::Filter(_)))
        {
            let mut note = |expr: &mut Expr| is_tied |= expr.reads(is_row);
            search.operator.each_expr(&mut note);
            search.inputs[..main].iter_mut().for_each(|cte| cte.each_expr(&mut note));
            search = &mut search.inputs[main];
        }
        let Operator::Filter(conditions) = &search.operator else { return false };
        let is_key = |outer: &Expr, inner: &Expr| {
            !search.feeds(outer) && !outer.may_wait() && !inner.reads(is_row)
        };
        let mut links = conditions.iter().filter(|condition| condition.reads(is_row));
        !is_tied
            && links.all(|link| {
                matches!((&link.kind, link.args()), (Kind::Apply(Op::Compare(Comparison::Eq), _), [a, b])
                    if is_key(a, b) || is_key(b, a))
            })
    }
}

/// Drops the operators above the `WHERE` of a search that [change nothing](Operator::leaves_a_row).
fn simplify_search(mut node: &mut Node) {
    while !matches!(node.operator, Operator::Filter(_)) {
        let last = node.inputs.len() - 1;
        if node.operator.leaves_a_row() {
            *node = node.inputs.swap_remove(last);
        } else {
            node = &mut node.inputs[last];
        }
    }
}

fn is_union_all(node: &Node) -> bool {
    match &node.operator {
        Operator::Extend(_) => is_union_all(&node.inputs[0]),
        other => {
            matches!(other, Operator::Combine(Combine { kind: CombineKind::Union, all: true, .. }))
        }
    }
}

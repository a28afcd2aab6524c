//! One SELECT, whose clauses apply in this order: FROM, WHERE, GROUP BY, HAVING, window functions,
//! set-returning functions, and then those in `order`.

use baton_syntax::ast::{self, Tail};
use baton_values::{Result, Text, sql_error};

use super::order::Targets;
use super::{Binder, Bound, MAX_COLUMNS, Output, Place, refuse};
use crate::column_name::bound_name;
use crate::derived_name;
use crate::plan::{AggregateCall, Expr, Node, Operator, SetCall, Slot, Window};

/// The calls that a query's expressions make, which operators below them compute.
#[derive(Default)]
pub(super) struct Calls {
    pub aggregates: Vec<(Slot, AggregateCall)>,
    /// Their positions, by [`Expr::fingerprint`].
    pub alike_aggregates: baton_model::HashMap<u64, Vec<usize>>,
    pub windows: Vec<Window>,
    /// The positions of each one's calls, by its own position and their fingerprints.
    pub alike_window_calls: baton_model::HashMap<(usize, u64), Vec<usize>>,
    pub sets: Vec<(Slot, SetCall)>,
    pub named_windows: Vec<(Text, ast::Window)>,
    /// The named windows that some call has used.
    pub used_windows: Vec<Text>,
}

/// What decides whether PostgreSQL can make a join of an `EXISTS`.
#[derive(Clone, Copy, Default)]
pub(super) struct Search {
    /// See [`Binder::reach_of_from`].
    pub from_reach: usize,
    pub has_volatile_where: bool,
}

impl Binder<'_, '_> {
    pub(super) fn select(&mut self, select: &ast::Select, tail: &Tail) -> Result<Bound> {
        let ast::Select { distinct, targets, into, from, condition, group_by, having, windows } =
            select;
        if into.is_some() {
            return Err(sql_error!(SYNTAX_ERROR, "SELECT ... INTO is not allowed here"));
        }
        let mut node = self.from(None, from)?;
        let from_reach = self.reach_of_from(&mut node);
        self.name_windows(windows)?;
        let mut targets = self.targets(targets)?;
        let conditions = self.conditions(condition.as_ref(), Place::Clause("WHERE"))?;
        let has_volatile_where = conditions.iter().any(|it| it.calls_volatile(&self.subqueries));
        // Whether a subquery is merged depends on the conditions that share a `WHERE` with a join to another.
        let has_subquery =
            matches!(&node.operator, Operator::Filter(inner) if inner.iter().any(Expr::may_wait));
        let mut node = match has_subquery && !conditions.is_empty() {
            true => node.then(Operator::Filter(conditions)),
            false => node.filter(conditions),
        };
        let mut group_conditions = self.conditions(having.as_ref(), Place::Having)?;
        let mut order = self.order_by(&tail.order, &mut targets)?;
        let keys = self.group_by(group_by, &mut targets)?;
        let distinct = self.distinct(distinct.as_ref(), &mut targets, &mut order)?;

        self.bind_unused_windows()?;

        let Calls { aggregates, mut windows, mut sets, .. } =
            std::mem::take(&mut self.level().calls);
        let is_grouped = keys.is_some() || having.is_some() || !aggregates.is_empty();
        if !tail.locks.is_empty() {
            refuse([
                (is_grouped, "FOR UPDATE with grouping"),
                (distinct.is_some(), "FOR UPDATE with DISTINCT"),
                (windows.iter().any(|it| !it.calls.is_empty()), "FOR UPDATE with window functions"),
                (!sets.is_empty(), "FOR UPDATE with set-returning functions"),
            ])?;
        }
        if is_grouped {
            let keys = keys.unwrap_or_default();
            let early = take_needed(&mut sets, &keys);
            early
                .iter()
                .flat_map(|(_, call)| &call.args)
                .try_for_each(|arg| self.check_key(arg))?;
            let mut grouping = self.grouping(keys, &node);
            let outputs = targets.outputs.iter_mut().map(|output| &mut output.expr);
            let later = outputs
                .chain(&mut group_conditions)
                .chain(windows.iter_mut().flat_map(Window::exprs))
                .chain(sets.iter_mut().flat_map(|(_, call)| &mut call.args));
            for expr in later {
                self.regroup(expr, &mut grouping)?;
            }
            let aggregate =
                Operator::Aggregate { keys: grouping.keys, calls: aggregates, sorted: false };
            node = expand(node, early).then(aggregate).filter(group_conditions);
        }
        windows.retain(|window| !window.calls.is_empty());
        self.deepen(windows.len())?;
        self.depth -= windows.len();
        // Rows come out in the order of the first window, as they do in PostgreSQL.
        for window in windows.into_iter().rev() {
            node = node.then(Operator::Window(window));
        }
        let bound = self.finish(node, sets, targets, order, distinct, tail);
        self.last_search = Search { from_reach, has_volatile_where };
        bound
    }

    /// The depth of the innermost enclosing query whose row this level's FROM reads, or zero.
    fn reach_of_from(&self, from: &mut Node) -> usize {
        let [_, .., level] = &self.levels[..] else { return 0 };
        let mut reach = 0;
        let mut note = |expr: &Expr| {
            expr.each_slot(|slot| {
                let slot = &self.slots[slot.0];
                if slot.depth < self.levels.len() && slot.is_of_row() {
                    reach = reach.max(slot.depth);
                }
            });
        };
        from.each_expr(&mut |expr| note(expr));
        level.items.iter().flat_map(|item| &item.columns).for_each(|column| note(&column.expr));
        reach
    }

    /// A select list or a RETURNING list.
    pub(super) fn targets<'x>(&mut self, items: &'x [ast::Target]) -> Result<Targets<'x>> {
        let (mut outputs, mut written) = (Vec::with_capacity(items.len()), Vec::new());
        for ast::Target { expr, alias, span } in items {
            if let Some(columns) = self.starred(expr)? {
                outputs.extend(columns);
            } else {
                let output = self.target(expr, alias)?;
                if alias.is_none() {
                    self.note_name(*span, *span, &output.name);
                }
                written.push((outputs.len(), expr));
                outputs.push(output);
            }
            if outputs.len() > MAX_COLUMNS {
                return Err(sql_error!(
                    TOO_MANY_COLUMNS,
                    "target lists can have at most {MAX_COLUMNS} entries"
                ));
            }
        }
        outputs.iter().for_each(|output| self.mark_named(&output.expr));
        Ok(Targets { written, ..Targets::new(outputs) })
    }

    /// The name of an expression that has just been bound.
    fn name_of(&mut self, expr: &ast::Expr) -> Text {
        let name =
            bound_name(expr, &|query| self.subquery_names.get(&(&raw const *query)).cloned());
        let written = derived_name(expr);
        if name != written && self.names_after_stars() { name } else { written }
    }

    fn target(&mut self, expr: &ast::Expr, alias: &Option<Text>) -> Result<Output> {
        let bound = self.expr(expr)?;
        let name = alias.clone().unwrap_or_else(|| self.name_of(expr));
        let mut columns = self.level().items.iter().flat_map(|item| &item.columns);
        let is_column = matches!(expr.unnested(), ast::Expr::Column(_));
        let origin =
            columns.find(|column| is_column && column.expr == bound).and_then(|c| c.origin);
        Ok(Output { name, expr: bound, origin })
    }
}

/// Takes out the calls that `exprs` read, and those that these read in turn.
fn take_needed(calls: &mut Vec<(Slot, SetCall)>, exprs: &[Expr]) -> Vec<(Slot, SetCall)> {
    let mut needed = Vec::<(Slot, SetCall)>::new();
    for at in (0..calls.len()).rev() {
        let mut readers = exprs.iter().chain(needed.iter().flat_map(|(_, call)| &call.args));
        if readers.any(|expr| expr.reads(|slot| slot == calls[at].0)) {
            needed.insert(0, calls.remove(at));
        }
    }
    needed
}

/// Calls advance together, except that a call in the arguments of another comes before it.
pub(super) fn expand(mut node: Node, mut calls: Vec<(Slot, SetCall)>) -> Node {
    while !calls.is_empty() {
        let pending: Vec<_> = calls.iter().map(|(slot, _)| *slot).collect();
        let is_ready = |(_, call): &mut (Slot, SetCall)| {
            !call.args.iter().any(|arg| arg.reads(|slot| pending.contains(&slot)))
        };
        let ready = calls.extract_if(.., is_ready).collect();
        node = node.then(Operator::Expand { calls: ready, ordinality: None });
    }
    node
}

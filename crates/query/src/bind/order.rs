//! The last steps of a query: DISTINCT, ORDER BY, row locks and LIMIT.

use baton_syntax::ast::{self, Literal, Tail};
use baton_values::meter::spend;
use baton_values::{ORDER_KEY, Result, SortOrder, Type, Value, sql_error};

use super::scope::Source;
use super::select::expand;
use super::{Binder, Bound, Output, Place};
use crate::plan::{Expr, Kind, Limit, Node, Operator, SetCall, Slot, SortKey};

/// A query's columns, followed by whatever else it sorts by.
pub(super) struct Targets<'x> {
    pub outputs: Vec<Output>,
    pub width: usize,
    /// How the columns that aren't from a `*` were written.
    pub written: Vec<(usize, &'x ast::Expr)>,
}

impl Targets<'_> {
    pub fn new(outputs: Vec<Output>) -> Self {
        Self { width: outputs.len(), outputs, written: Vec::new() }
    }
}

/// Positions in [`Targets`].
pub(super) type Order = Vec<(usize, SortOrder)>;

pub(super) enum Distinct {
    All,
    On(Vec<usize>),
}

fn sort_order(&ast::SortItem { expr: _, descending, nulls_first }: &ast::SortItem) -> SortOrder {
    SortOrder { descending, nulls_first: nulls_first.unwrap_or(descending) }
}

fn reads_set(expr: &Expr, sets: &[(Slot, SetCall)]) -> bool {
    expr.reads(|slot| sets.iter().any(|(own, _)| *own == slot))
}

impl Binder<'_, '_> {
    pub(super) fn sort_key(&mut self, expr: Expr, item: &ast::SortItem) -> Result<SortKey> {
        let expr = self.comparable(expr)?;
        Ok(SortKey { expr: self.in_order(expr)?, order: sort_order(item) })
    }

    /// What to sort by, in order to sort by `expr`.
    fn in_order(&mut self, expr: Expr) -> Result<Expr> {
        expr.ty.require_meaningful_order()?;
        if expr.ty.sorts_as_stored() { Ok(expr) } else { self.scalar(ORDER_KEY, vec![expr]) }
    }

    /// The column that an item of `clause` stands for by its name, its number or its very text.
    fn named_target(
        &mut self,
        item: &ast::Expr,
        targets: &mut Targets,
        clause: &str,
    ) -> Result<Option<usize>> {
        let (item, columns) = (item.unnested(), &targets.outputs[..targets.width]);
        spend(targets.outputs.len());
        let found = match item {
            ast::Expr::Column(parts) if let [ast::Ident { name, span: _ }] = &parts[..] => {
                self.note_bare_name(name);
                let input = self.unqualified_column(self.levels.len() - 1, name);
                if clause == "GROUP BY" && input?.is_some() {
                    return Ok(None);
                }
                let mut named = (0..columns.len()).filter(|at| columns[*at].name == *name);
                let first = named.next();
                if first
                    .is_some_and(|first| named.any(|at| columns[at].expr != columns[first].expr))
                {
                    return Err(sql_error!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous"));
                }
                first
            }
            ast::Expr::Literal(Literal::Number(digits))
                if let Ok(number) = digits.parse::<i32>() =>
            {
                if !(1..=columns.len() as i32).contains(&number) {
                    return Err(sql_error!(
                        INVALID_COLUMN_REFERENCE,
                        "{clause} position {number} is not in select list"
                    ));
                }
                Some(number as usize - 1)
            }
            ast::Expr::Parameter(_) => None,
            ast::Expr::Literal(_) => {
                return Err(sql_error!(SYNTAX_ERROR, "non-integer constant in {clause}"));
            }
            // Stored text keeps a meaning for each literal, so each must be bound.
            _ if self.stored.is_some() => None,
            _ => targets.written.iter().find(|(_, text)| *text == item).map(|(at, _)| *at),
        };
        if let Some(at) = found {
            let expr = &mut targets.outputs[at].expr;
            *expr = self.known(expr.take())?;
        }
        Ok(found)
    }

    /// An item of GROUP BY.
    pub(super) fn key(
        &mut self,
        item: &ast::Expr,
        targets: &mut Targets,
        clause: &str,
    ) -> Result<Expr> {
        match self.named_target(item, targets, clause)? {
            Some(at) => Ok(targets.outputs[at].expr.clone()),
            None => self.expr(item),
        }
    }

    /// The target that an item of ORDER BY or DISTINCT ON stands for, added if need be.
    fn key_target(
        &mut self,
        item: &ast::Expr,
        targets: &mut Targets,
        clause: &str,
    ) -> Result<usize> {
        let at = match self.named_target(item, targets, clause)? {
            Some(at) => at,
            None => {
                let expr = self.expr(item)?;
                // A `"char"` and its text are one value, but have two orders.
                let is_same = |it: &Expr| {
                    it.same_as(&expr) && it.ty.sorts_as_stored() == expr.ty.sorts_as_stored()
                };
                let same = targets.outputs.iter().position(|output| is_same(&output.expr));
                same.unwrap_or_else(|| {
                    targets.outputs.push(Output { name: "".into(), expr, origin: None });
                    targets.outputs.len() - 1
                })
            }
        };
        let expr = &mut targets.outputs[at].expr;
        *expr = self.comparable(expr.take())?;
        Ok(at)
    }

    pub(super) fn order_by(
        &mut self,
        items: &[ast::SortItem],
        targets: &mut Targets,
    ) -> Result<Order> {
        let key = |item: &ast::SortItem| {
            Ok((self.key_target(&item.expr, targets, "ORDER BY")?, sort_order(item)))
        };
        items.iter().map(key).collect()
    }

    /// DISTINCT ON adds to `order` those of its keys that are missing.
    pub(super) fn distinct(
        &mut self,
        distinct: Option<&ast::Distinct>,
        targets: &mut Targets,
        order: &mut Order,
    ) -> Result<Option<Distinct>> {
        let items = match distinct {
            None => return Ok(None),
            Some(ast::Distinct::On(items)) => items,
            Some(ast::Distinct::Rows) => {
                if order.iter().any(|(at, _)| *at >= targets.width) {
                    return Err(sql_error!(
                        INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                    ));
                }
                for output in &mut targets.outputs {
                    output.expr = self.comparable(output.expr.take())?;
                }
                return Ok(Some(Distinct::All));
            }
        };
        let keys = items.iter().map(|item| self.key_target(item, targets, "DISTINCT ON"));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let set: baton_model::HashSet<_> = keys.iter().copied().collect();
        let leading = order.iter().take_while(|(at, _)| set.contains(at)).count();
        for key in &keys {
            spend(order.len());
            if order[..leading].iter().any(|(at, _)| at == key) {
                continue;
            }
            if order.iter().any(|(at, _)| !set.contains(at)) {
                return Err(sql_error!(
                    INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                ));
            }
            order.push((*key, SortOrder::ASCENDING));
        }
        Ok(Some(Distinct::On(keys)))
    }

    /// Gives `expr` a slot of its own, unless it is one, and notes how to fill it.
    pub(super) fn compute(
        &mut self,
        expr: &mut Expr,
        source: Source,
        values: &mut Vec<(Slot, Expr)>,
    ) {
        if expr.as_slot().is_none_or(|slot| !self.is_local(slot)) {
            let slot = self.new_slot(source);
            let stand_in =
                Expr::slot(slot, expr.ty).declared_as(expr.declared()).collated(expr.collation);
            values.push((slot, std::mem::replace(expr, stand_in)));
        }
    }

    /// Computes the volatile columns now, once for each row and in their order.
    pub(super) fn compute_volatile(&mut self, node: Node, columns: &mut [Output]) -> Node {
        let mut values = Vec::new();
        for column in columns.iter_mut().filter(|column| column.expr.is_volatile()) {
            self.compute(&mut column.expr, Source::Other, &mut values);
        }
        node.extend(values)
    }

    /// `sets` are the calls of set-returning functions that the targets read.
    pub(super) fn finish(
        &mut self,
        mut node: Node,
        mut sets: Vec<(Slot, SetCall)>,
        targets: Targets,
        order: Order,
        distinct: Option<Distinct>,
        tail: &Tail,
    ) -> Result<Bound> {
        let Targets { outputs: mut columns, width, written: _ } = targets;
        let is_key =
            |at| matches!(distinct, Some(Distinct::All)) || order.iter().any(|key| key.0 == at);
        // As in PostgreSQL, sets wait until after an ORDER BY unless it needs one of them, and so does
        // what is costly or volatile.
        let mut keys = columns.iter().enumerate().filter(|(at, _)| is_key(*at));
        if tail.order.is_empty() || keys.any(|(_, key)| reads_set(&key.expr, &sets)) {
            node = expand(node, std::mem::take(&mut sets));
        }
        let mut values = Vec::new();
        for (at, Output { expr, .. }) in columns.iter_mut().enumerate() {
            let is_plain = matches!(expr.kind, Kind::Apply(..))
                && !(expr.may_wait() || expr.is_volatile() || reads_set(expr, &sets));
            if is_key(at) || is_plain && !order.is_empty() {
                self.compute(expr, Source::Other, &mut values);
            }
        }
        node = node.extend(values);
        let expr = |at: usize| columns[at].expr.clone();
        if let Some(Distinct::All) = distinct {
            node = node
                .then(Operator::Distinct { keys: (0..width).map(expr).collect(), sorted: false });
        }
        if !order.is_empty() {
            let key = |&(at, order)| Ok(SortKey { expr: self.in_order(expr(at))?, order });
            node = node.then(Operator::Sort(order.iter().map(key).collect::<Result<_>>()?, 0));
        }
        if let Some(Distinct::On(keys)) = distinct {
            node = node.then(Operator::Distinct {
                keys: keys.into_iter().map(expr).collect(),
                sorted: true,
            });
        }
        node = expand(node, sets);
        // As in PostgreSQL, a row's columns come before its lock, and again after a re-check.
        if !tail.locks.is_empty() {
            node = self.compute_volatile(node, &mut columns);
        }
        node = self.lock_rows(node, &tail.locks)?;
        if let Some(limit) =
            self.limit(tail, order.iter().map(|key| columns[key.0].expr.clone()))?
        {
            node = self.compute_volatile(node, &mut columns).then(Operator::Limit(Box::new(limit)));
        }
        columns.truncate(width);
        Ok(Bound { node, columns })
    }

    fn limit(&mut self, tail: &Tail, order: impl Iterator<Item = Expr>) -> Result<Option<Limit>> {
        if tail.limit.is_none() && tail.offset.is_none() {
            return Ok(None);
        }
        let mut number = |expr, clause| {
            self.note_count(expr);
            let value = self.fixed_value(expr, clause)?;
            self.argument(value, Type::Int8, clause)
        };
        let offset = tail.offset.as_deref().map(|offset| number(offset, "OFFSET")).transpose()?;
        let count = tail.limit.as_deref().map(|count| number(count, "LIMIT")).transpose()?;
        if tail.with_ties && count.as_ref().and_then(Expr::as_constant).is_some_and(Value::is_null)
        {
            return Err(sql_error!(
                INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
                "row count cannot be null in FETCH FIRST ... WITH TIES clause"
            ));
        }
        Ok(Some(Limit {
            skips_none: false,
            count,
            offset,
            ties: order.filter(|_| tail.with_ties).collect(),
        }))
    }

    /// An expression that is the same for all of this query's rows.
    pub(super) fn fixed_value(&mut self, expr: &ast::Expr, clause: &'static str) -> Result<Expr> {
        let value = self.in_place(Place::Clause(clause), |binder| binder.expr(expr))?;
        if self.reads_local(&value, Source::Input) {
            return Err(sql_error!(
                INVALID_COLUMN_REFERENCE,
                "argument of {clause} must not contain variables"
            ));
        }
        Ok(value)
    }
}

//! A query: its WITH, its body, and the clauses that follow the body.

use baton_transactions::TableLock;
use baton_values::{Result, SqlError, Text, sql_error};
use sqlparser::ast::{self, SetExpr};

use super::order::Targets;
use super::scope::{Item, Source};
use super::{Binder, Bound, Output, Place, as_change, refuse};
use crate::plan::{Expr, Node, Operator};

/// ORDER BY, LIMIT and the like. Those outside a query's parentheses join those inside.
#[derive(Clone, Default)]
pub(super) struct Tail<'x> {
    pub order: &'x [ast::OrderByExpr],
    pub limit: Option<Count<'x>>,
    pub offset: Option<&'x ast::Expr>,
    pub locks: Vec<&'x ast::LockClause>,
}

#[derive(Clone, Copy)]
pub(super) struct Count<'x> {
    /// `None` for `FETCH FIRST ROW`.
    pub rows: Option<&'x ast::Expr>,
    pub with_ties: bool,
}

impl<'x> Tail<'x> {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
            && self.limit.is_none()
            && self.offset.is_none()
            && self.locks.is_empty()
    }

    /// Adds the clauses of `query`.
    pub fn and(mut self, query: &'x ast::Query) -> Result<Self> {
        let ast::Query {
            with: _,
            body: _,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        refuse([
            (for_clause.is_some(), "FOR XML or FOR JSON"),
            (settings.is_some(), "SETTINGS"),
            (format_clause.is_some(), "FORMAT"),
            (!pipe_operators.is_empty(), "a pipe operator"),
        ])?;
        let once = |repeated: bool, clause: &str| match repeated {
            true => Err(sql_error!(SYNTAX_ERROR, "multiple {clause} clauses not allowed")),
            false => Ok(()),
        };
        if let Some(ast::OrderBy { kind, interpolate }) = order_by {
            let (ast::OrderByKind::Expressions(items), None) = (kind, interpolate) else {
                return Err(SqlError::unsupported("ORDER BY ALL or INTERPOLATE"));
            };
            once(!std::mem::replace(&mut self.order, items).is_empty(), "ORDER BY")?;
        }
        match limit_clause {
            None => {}
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) => {
                refuse([(!limit_by.is_empty(), "LIMIT BY")])?;
                if limit.is_some() {
                    let count = Count { rows: limit.as_ref(), with_ties: false };
                    once(self.limit.replace(count).is_some(), "LIMIT")?;
                }
                if let Some(ast::Offset { value, rows: _ }) = offset {
                    once(self.offset.replace(value).is_some(), "OFFSET")?;
                }
            }
            Some(ast::LimitClause::OffsetCommaLimit { .. }) => {
                return Err(sql_error!(SYNTAX_ERROR, "LIMIT #,# syntax is not supported"));
            }
        }
        if let Some(ast::Fetch { with_ties, percent, quantity }) = fetch {
            refuse([(*percent, "FETCH with PERCENT")])?;
            let count = Count { rows: quantity.as_ref(), with_ties: *with_ties };
            once(self.limit.replace(count).is_some(), "LIMIT")?;
        }
        self.locks.extend(locks);
        Ok(self)
    }
}

impl Binder<'_, '_> {
    /// A query that is the whole statement, which alone may change tables in its WITH or after it.
    pub(super) fn top_query(&mut self, query: &ast::Query) -> Result<Bound> {
        let tail = Tail::default().and(query)?;
        self.with(query.with.as_ref(), true, |binder| match as_change(&query.body) {
            Some(change) if tail.is_empty() => binder.change(change),
            _ => binder.body(&query.body, tail),
        })
    }

    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Bound> {
        self.query_within(query, Tail::default())
    }

    fn query_within<'x>(&mut self, query: &'x ast::Query, outer: Tail<'x>) -> Result<Bound> {
        let tail = outer.and(query)?;
        self.with(query.with.as_ref(), false, |binder| binder.body(&query.body, tail))
    }

    pub(super) fn body<'x>(&mut self, body: &'x SetExpr, tail: Tail<'x>) -> Result<Bound> {
        let outer_lock = self.table_lock;
        if !tail.locks.is_empty() {
            self.table_lock = TableLock::RowShare;
        }
        let bound = match body {
            SetExpr::Select(select) => self.in_level(|binder| binder.select(select, &tail)),
            SetExpr::Query(query) => self.nested(|binder| binder.query_within(query, tail)),
            SetExpr::Values(values) => self.in_level(|binder| {
                let rows = binder.values(values)?;
                binder.finish_unnamed(rows, &tail, true)
            }),
            SetExpr::SetOperation { .. } => self.in_level(|binder| {
                let rows = binder.set_operation(body)?;
                binder.finish_unnamed(rows, &tail, false)
            }),
            SetExpr::Table(_) => Err(SqlError::unsupported("TABLE in this place")),
            SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_) => {
                Err(sql_error!(SYNTAX_ERROR, "a statement that changes a table can't stand here"))
            }
        };
        self.table_lock = outer_lock;
        bound
    }

    /// Applies `tail` to VALUES, whose ORDER BY may compute, or to a set operation.
    fn finish_unnamed(&mut self, rows: Bound, tail: &Tail, computes: bool) -> Result<Bound> {
        if tail.is_empty() {
            return Ok(rows);
        }
        refuse([(!tail.locks.is_empty(), "FOR UPDATE on VALUES or a set operation")])?;
        let width = rows.columns.len();
        self.add_item(Item::new(None, rows.columns.clone()))?;
        let mut targets = Targets::new(rows.columns);
        let place = Place::Clause("ORDER BY");
        let order = self.in_place(place, |binder| binder.order_by(tail.order, &mut targets))?;
        if !computes && targets.outputs.len() > width {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "invalid UNION/INTERSECT/EXCEPT ORDER BY clause"
            ));
        }
        self.finish(rows.node, Vec::new(), targets, order, None, tail)
    }

    /// The rows of VALUES, which must be equally long.
    pub(super) fn value_rows<T: From<Expr>>(
        &mut self,
        values: &ast::Values,
        place: Place,
        bind: impl Fn(&mut Self, &ast::Expr) -> Result<T>,
    ) -> Result<Vec<Vec<T>>> {
        let ast::Values { explicit_row, value_keyword, rows } = values;
        if *explicit_row || *value_keyword || rows.first().is_none_or(|row| row.content.is_empty())
        {
            return Err(sql_error!(SYNTAX_ERROR, "syntax error in VALUES"));
        }
        let rows = self.in_place(place, |binder| {
            rows.iter().map(|row| binder.row_items(&row.content, &bind)).collect::<Result<Vec<_>>>()
        })?;
        if rows.iter().any(|row| row.len() != rows[0].len()) {
            return Err(sql_error!(SYNTAX_ERROR, "VALUES lists must all be the same length"));
        }
        Ok(rows)
    }

    fn values(&mut self, values: &ast::Values) -> Result<Bound> {
        let mut rows = self.value_rows(values, Place::Clause("VALUES"), Self::expr)?;
        let (mut slots, mut columns) = (Vec::new(), Vec::new());
        for at in 0..rows[0].len() {
            let (ty, typmod) =
                self.unify("VALUES", rows.iter_mut().map(|row| &mut row[at]).collect())?;
            let slot = self.new_slot(Source::Input);
            let name = Text::from(format!("column{}", at + 1));
            slots.push(slot);
            columns.push(Output {
                name,
                expr: Expr::slot(slot, ty).with_typmod(typmod),
                origin: None,
            });
        }
        Ok(Bound { node: Node::new(Operator::Values { slots, rows }, []), columns })
    }
}

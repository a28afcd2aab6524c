//! A query: its WITH, its body, and the clauses that follow the body.

use baton_syntax::ast::{self, Body, Tail};
use baton_transactions::TableLock;
use baton_values::{Result, Text, sql_error};

use super::order::Targets;
use super::scope::{Item, Source};
use super::{Binder, Bound, Output, Place, refuse};
use crate::plan::{Expr, Node, Operator};

impl Binder<'_, '_> {
    /// A query that is the whole statement, which alone may change tables in its WITH.
    pub(super) fn top_query(&mut self, query: &ast::Query) -> Result<Bound> {
        self.with(query.with.as_ref(), true, |binder| binder.body(query))
    }

    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Bound> {
        self.with(query.with.as_ref(), false, |binder| binder.body(query))
    }

    /// All of a query but its WITH.
    fn body(&mut self, ast::Query { with: _, body, tail }: &ast::Query) -> Result<Bound> {
        let outer_lock = self.table_lock;
        if !tail.locks.is_empty() {
            self.table_lock = TableLock::RowShare;
        }
        let bound = self.in_level(|binder| match body {
            Body::Select(select) => binder.select(select, tail),
            Body::Values(rows) => {
                let rows = binder.values(rows)?;
                binder.finish_unnamed(rows, tail, true)
            }
            Body::Combined(first, rest) => {
                let rows = binder.set_operations(first, rest)?;
                binder.finish_unnamed(rows, tail, false)
            }
            Body::Insert(insert) => binder.insert(insert),
            Body::Change(change) => binder.change(change),
            Body::Call(call) => binder.procedure_call(call),
        });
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
        let order = self.in_place(place, |binder| binder.order_by(&tail.order, &mut targets))?;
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
        rows: &[Vec<ast::Expr>],
        place: Place,
        bind: impl Fn(&mut Self, &ast::Expr) -> Result<T>,
        finish: impl Fn(&mut Self, Vec<T>) -> Result<Vec<Expr>>,
    ) -> Result<Vec<Vec<Expr>>> {
        let mut width = None;
        let row = |row: &Vec<ast::Expr>| {
            let items = self.in_place(place, |binder| binder.row_items(row, &bind))?;
            if *width.get_or_insert(items.len()) != items.len() {
                return Err(sql_error!(SYNTAX_ERROR, "VALUES lists must all be the same length"));
            }
            finish(self, items)
        };
        rows.iter().map(row).collect()
    }

    fn values(&mut self, values: &[Vec<ast::Expr>]) -> Result<Bound> {
        let mut rows =
            self.value_rows(values, Place::Clause("VALUES"), Self::expr, |_, row| Ok(row))?;
        let (mut slots, mut columns) = (Vec::new(), Vec::new());
        for at in 0..rows[0].len() {
            let common = self.unify("VALUES", rows.iter_mut().map(|row| &mut row[at]).collect())?;
            let slot = self.new_slot(Source::Input);
            let name = Text::from(format!("column{}", at + 1));
            let collation =
                crate::plan::Collated::derived(common.ty, rows.iter().map(|row| &row[at]));
            slots.push(slot);
            columns.push(Output {
                name,
                expr: Expr::slot(slot, common.ty).declared_as(common).collated(collation),
                origin: None,
            });
        }
        Ok(Bound { node: Node::new(Operator::Values { slots, rows }, []), columns })
    }
}

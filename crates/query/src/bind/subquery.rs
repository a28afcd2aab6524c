//! Subqueries in expressions. Each becomes one value: a scalar, a boolean, an array or a set.

use baton_syntax::ast;
use baton_values::{Comparison, Result, SqlError, Type, sql_error};

use super::compare::into_fields;
use super::literal::array_of;
use super::select::Search;
use super::{Binder, Bound, Place};
use crate::plan::{Expr, Kind, Node, Op, Subquery, SubqueryId, SubqueryKind, SubqueryUse};

/// A subquery that has been bound, apart from its columns.
struct Rows {
    node: Node,
    calls_volatile: bool,
}

impl Binder<'_, '_> {
    pub(super) fn subquery(&mut self, query: &ast::Query, kind: SubqueryKind) -> Result<Expr> {
        let (rows, mut outputs) = self.inner_query(query)?;
        let output = match (kind, outputs.len()) {
            (SubqueryKind::Exists, _) => Expr::constant(true, Type::Bool),
            (_, 1) => outputs.swap_remove(0),
            _ => return Err(sql_error!(SYNTAX_ERROR, "subquery must return only one column")),
        };
        if kind == SubqueryKind::Array {
            array_of(output.ty)?;
        }
        let Search { from_reach, has_volatile_where } = self.last_search;
        let is_searchable =
            from_reach != self.levels.len() && !has_volatile_where && rows.node.is_search();
        Ok(match kind == SubqueryKind::Exists && is_plain_search(query) && is_searchable {
            true => self.add_joinable(kind, rows, output),
            false => self.add_subquery(kind, rows, output),
        })
    }

    fn inner_query(&mut self, query: &ast::Query) -> Result<(Rows, Vec<Expr>)> {
        if let Place::Schema(place) = self.level().place {
            return Err(SqlError::unsupported(format!("a subquery in {place}")));
        }
        let lock = std::mem::replace(&mut self.table_lock, super::TableLock::AccessShare);
        let moved = self.moved_ctes.len();
        let mut bound = self.query(query)?;
        self.table_lock = lock;
        self.resolve_unknowns(&mut bound)?;
        let Bound { mut node, mut columns } = bound;
        let mut calls_volatile = false;
        let mut note = |expr: &mut Expr| calls_volatile |= expr.calls_volatile(&self.subqueries);
        node.each_expr(&mut note);
        columns.iter_mut().for_each(|column| note(&mut column.expr));
        self.moved_ctes[moved..].iter_mut().for_each(|cte| cte.each_expr(&mut note));
        self.subquery_names.extend(columns.first().map(|it| (&raw const *query, it.name.clone())));
        Ok((Rows { node, calls_volatile }, columns.into_iter().map(|column| column.expr).collect()))
    }

    fn add_subquery(&mut self, kind: SubqueryKind, rows: Rows, mut output: Expr) -> Expr {
        let Rows { mut node, calls_volatile } = rows;
        let mut outer = Vec::new();
        let mut note = |expr: &mut Expr| {
            expr.each_slot(|slot| {
                if self.slots[slot.0].depth <= self.levels.len() && !outer.contains(&slot) {
                    outer.push(slot);
                }
            });
        };
        node.each_expr(&mut note);
        note(&mut output);
        let is_correlated = outer.iter().any(|slot| self.slots[slot.0].is_of_row());
        let volatile = is_correlated && (node.is_volatile() || output.is_volatile());
        let id = SubqueryId(self.subqueries.len());
        let used = SubqueryUse { id, outer, known_as: Vec::new(), volatile, is_searched: false };
        let used = Expr::new(Kind::Subquery(Box::new(used)), output.ty)
            .collated(output.collation.implicit());
        let used = match kind {
            SubqueryKind::Scalar | SubqueryKind::Exists => used.declared_as(output.declared()),
            _ => {
                let (ty, item) =
                    (output.ty.array().unwrap_or(Type::AnyArray), output.declared().unmodified());
                used.declared_as(baton_catalog::Declared {
                    ty,
                    domain: item.domain.map(|oid| oid | 1),
                    ..item
                })
            }
        };
        self.subqueries.push(Subquery { kind, node, output, may_join: false, calls_volatile });
        used
    }

    fn add_joinable(&mut self, kind: SubqueryKind, rows: Rows, output: Expr) -> Expr {
        let used = self.add_subquery(kind, rows, output);
        self.subqueries.last_mut().expect("it was added").may_join = true;
        used
    }

    /// The columns of a subquery's one row, of which there must be `width`.
    pub(super) fn row_subquery(&mut self, query: &ast::Query, width: usize) -> Result<Vec<Expr>> {
        let (node, outputs) = self.inner_query(query)?;
        check_width(width, outputs.len())?;
        let row = self.row(outputs);
        let row = self.add_subquery(SubqueryKind::Scalar, node, row);
        if matches!(&row.kind, Kind::Subquery(used) if used.volatile) {
            return Err(SqlError::unsupported("a volatile correlated subquery of several columns"));
        }
        Ok(self.fields(&row)?.into_iter().map(|field| field.expr).collect())
    }

    /// `(a, b) op (SELECT ...)`.
    pub(super) fn compare_with_row_query(
        &mut self,
        row: Expr,
        name: &str,
        query: &ast::Query,
    ) -> Result<Expr> {
        let left = into_fields(row);
        let right = self.row_subquery(query, left.len())?;
        self.compare_rows(name, left, right)
    }

    /// `value op ANY (SELECT ...)` or `value op ALL (SELECT ...)`.
    pub(super) fn compare_with_query(
        &mut self,
        value: &ast::Expr,
        name: &str,
        query: &ast::Query,
        all: bool,
    ) -> Result<Expr> {
        let (node, mut right) = self.inner_query(query)?;
        let mut left = into_fields(self.expr(value)?);
        check_width(left.len(), right.len())?;
        let sought = if all { Comparison::Ne } else { Comparison::Eq };
        let mut is_membership = true;
        for (left, right) in left.iter_mut().zip(&mut right) {
            let operands = [&*left, &*right].map(|it| Expr::null(it.ty).with_typmod(it.typmod));
            let function = self.find_operator(name, &operands)?;
            *left = self.coerce(left.take(), function.arg_types[0])?;
            *right = self.coerce(right.take(), function.arg_types[1])?;
            is_membership &= function.comparison == Some(sought);
        }
        let rows = left.len() > 1;
        let [left, right] =
            [left, right].map(|mut side| if rows { self.row(side) } else { side.swap_remove(0) });
        if is_membership {
            let set = self.add_joinable(SubqueryKind::Set { rows }, node, right);
            let set = if all { searched(set) } else { set };
            return Ok(Expr::test(Op::InSet { rows }, [left, set]).negated_if(all));
        }
        let subject = Expr::new(Kind::Subject, left.ty).with_typmod(left.typmod);
        let element = Expr::new(Kind::Element, right.ty).with_typmod(right.typmod);
        let test = if rows {
            let (subject, element) = (self.fields(&subject)?, self.fields(&element)?);
            let [subject, element] =
                [subject, element].map(|side| side.into_iter().map(|field| field.expr).collect());
            self.compare_rows(name, subject, element)?
        } else {
            self.operator(name, vec![subject, element])?
        };
        let test = self.argument(test, Type::Bool, "ANY or ALL")?;
        let array = self.add_joinable(SubqueryKind::Array, node, right);
        Ok(Expr::test(Op::Quantified { all }, [left, searched(array), test]))
    }
}

fn searched(mut subquery: Expr) -> Expr {
    if let Kind::Subquery(used) = &mut subquery.kind {
        used.is_searched = true;
    }
    subquery
}

/// Whether its last filter has its own `WHERE`, over some `FROM`.
fn is_plain_search(query: &ast::Query) -> bool {
    let ast::Body::Select(select) = &query.body else { return false };
    let ast::Select { from, condition, having, .. } = &**select;
    !from.is_empty() && condition.is_some() && having.is_none()
}

fn check_width(wanted: usize, found: usize) -> Result<()> {
    match found.cmp(&wanted) {
        std::cmp::Ordering::Less => Err(sql_error!(SYNTAX_ERROR, "subquery has too few columns")),
        std::cmp::Ordering::Equal => Ok(()),
        std::cmp::Ordering::Greater => {
            Err(sql_error!(SYNTAX_ERROR, "subquery has too many columns"))
        }
    }
}

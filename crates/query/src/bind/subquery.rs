//! Subqueries in expressions. Each becomes one value: a scalar, a boolean, an array or a set.

use std::collections::BTreeSet;

use baton_syntax::ast;
use baton_values::{Comparison, Result, SqlError, Type, sql_error};

use super::compare::into_fields;
use super::literal::array_of;
use super::scope::Source;
use super::{Binder, Bound, Place};
use crate::plan::{
    Expr, Kind, Node, Op, Operator, Slot, Subquery, SubqueryId, SubqueryKind, SubqueryUse,
};

impl Binder<'_, '_> {
    pub(super) fn subquery(&mut self, query: &ast::Query, kind: SubqueryKind) -> Result<Expr> {
        let (mut node, mut outputs) = self.inner_query(query)?;
        let output = match (kind, outputs.len()) {
            (SubqueryKind::Exists, _) => Expr::constant(true, Type::Bool),
            (_, 1) => outputs.swap_remove(0),
            _ => return Err(sql_error!(SYNTAX_ERROR, "subquery must return only one column")),
        };
        if kind == SubqueryKind::Array {
            array_of(output.ty)?;
        }
        let is_from_correlated = self.from_reach == self.levels.len();
        match kind == SubqueryKind::Exists && is_plain_search(query) && !is_from_correlated {
            true => {
                self.read_source_once(&mut node)?;
                Ok(self.add_joinable(kind, node, output))
            }
            false => Ok(self.add_subquery(kind, node, output)),
        }
    }

    /// Has a correlated `EXISTS` search the same rows each time, though its `FROM` locks rows or is
    /// otherwise volatile. PostgreSQL joins to that `FROM`, and so reads it once: a second run of
    /// `LIMIT 3 FOR UPDATE` would pass over the rows that the statement has written, and take three more.
    fn read_source_once(&mut self, search: &mut Node) -> Result<()> {
        let mut read = BTreeSet::new();
        let mut node = search;
        while node.operator.leaves_a_row() {
            node.operator.each_expr(&mut |expr| expr.each_slot(|slot| _ = read.insert(slot)));
            node = &mut node.inputs[0];
        }
        let Node { operator: Operator::Filter(conditions), inputs } = node else { return Ok(()) };
        let source = &mut inputs[0];
        if conditions.iter().any(Expr::is_volatile) || !source.is_volatile() {
            return Ok(());
        }
        let is_outer = |slot| self.is_of_enclosing_row(slot);
        let mut is_tied = false;
        source.each_expr(&mut |expr| is_tied |= expr.reads(is_outer));
        if is_tied || !conditions.iter().any(|condition| condition.reads(is_outer)) {
            return Ok(());
        }
        // They may spare rows from being locked.
        let own = conditions.extract_if(.., |condition| !condition.reads(is_outer)).collect();
        conditions.iter().for_each(|link| link.each_slot(|slot| _ = read.insert(slot)));
        self.keep_rows(source, own, read)
    }

    /// The same for each subquery with a `LIMIT` that a `LATERAL` one only filters, widens or joins.
    pub(super) fn read_limited_sources_once(&mut self, lateral: &mut Bound) -> Result<()> {
        let (mut read, mut defined, mut is_volatile) = (BTreeSet::new(), BTreeSet::new(), false);
        let mut note = |expr: &mut Expr| {
            is_volatile |= expr.is_volatile();
            expr.each_slot(|slot| _ = read.insert(slot));
        };
        lateral.columns.iter_mut().for_each(|column| note(&mut column.expr));
        let (mut pending, mut sources) = (vec![&mut lateral.node], Vec::new());
        while let Some(node) = pending.pop() {
            if matches!(
                node.operator,
                Operator::Filter(_) | Operator::Extend(_) | Operator::Join(_)
            ) {
                node.operator.each_expr(&mut note);
                node.operator.each_own_slot(&mut |slot| _ = defined.insert(slot));
                pending.extend(&mut node.inputs);
            } else {
                sources.push(node);
            }
        }
        let is_batch = |source: &mut Node| {
            source.any(
                &mut |node| matches!(&node.operator, Operator::Limit(it) if it.count.is_some()),
            ) && source.is_volatile()
        };
        if is_volatile || !sources.iter_mut().any(|source| is_batch(source)) {
            return Ok(());
        }
        // What each takes from outside itself.
        let needs = Vec::from_iter(sources.iter_mut().map(|source| {
            let mut needed = BTreeSet::new();
            source.each_expr(&mut |expr| expr.each_slot(|slot| _ = needed.insert(slot)));
            needed.retain(|slot| !source.defines(*slot));
            needed
        }));
        read.extend(needs.iter().flatten());
        if !read.iter().any(|slot| self.is_of_enclosing_row(*slot)) {
            return Ok(());
        }
        defined.extend(read.iter().filter(|slot| sources.iter().any(|it| it.defines(**slot))));
        for (source, needed) in sources.into_iter().zip(needs) {
            let is_tied = |slot: &Slot| self.is_of_enclosing_row(*slot) || defined.contains(slot);
            if is_batch(source) && !needed.iter().any(is_tied) {
                self.keep_rows(source, Vec::new(), read.clone())?;
            }
        }
        Ok(())
    }

    /// For a slot that a subquery reads, once that has been bound.
    fn is_of_enclosing_row(&self, slot: Slot) -> bool {
        self.slots[slot.0].depth <= self.levels.len() && self.slots[slot.0].source != Source::Other
    }

    /// Makes `source` run once, and give from then on what is `read` of its rows that pass `own`.
    fn keep_rows(
        &mut self,
        source: &mut Node,
        own: Vec<Expr>,
        mut read: BTreeSet<Slot>,
    ) -> Result<()> {
        read.retain(|slot| source.defines(*slot));
        let row = self.row(read.iter().map(|slot| Expr::slot(*slot, Type::Any)).collect());
        let rows = self.add_subquery(SubqueryKind::Array, source.take().filter(own), row);
        let (call, _) = self.set_call("unnest", vec![rows])?;
        let element = self.new_slot(Source::Input);
        self.slots[element.0].depth += 1;
        let field = |(at, slot)| {
            (slot, Expr::apply(Op::Field(at), vec![Expr::slot(element, Type::Record)], Type::Any))
        };
        let each = Operator::Expand { calls: vec![(element, call)], ordinality: None };
        *source =
            Node::single().then(each).extend(read.into_iter().enumerate().map(field).collect());
        Ok(())
    }

    fn inner_query(&mut self, query: &ast::Query) -> Result<(Node, Vec<Expr>)> {
        if let Place::Schema(place) = self.level().place {
            return Err(SqlError::unsupported(format!("a subquery in {place}")));
        }
        let lock = std::mem::replace(&mut self.table_lock, super::TableLock::AccessShare);
        let mut bound = self.query(query)?;
        self.table_lock = lock;
        self.resolve_unknowns(&mut bound)?;
        let Bound { node, columns } = bound;
        self.subquery_names.extend(columns.first().map(|it| (&raw const *query, it.name.clone())));
        Ok((node, columns.into_iter().map(|column| column.expr).collect()))
    }

    fn add_subquery(&mut self, kind: SubqueryKind, mut node: Node, mut output: Expr) -> Expr {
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
        let is_correlated = outer.iter().any(|slot| self.slots[slot.0].source != Source::Other);
        let volatile = is_correlated && (node.is_volatile() || output.is_volatile());
        let id = SubqueryId(self.subqueries.len());
        let used = SubqueryUse { id, outer, known_as: Vec::new(), volatile };
        let used = Expr::new(Kind::Subquery(Box::new(used)), output.ty);
        let used = match kind {
            SubqueryKind::Scalar | SubqueryKind::Exists => used.with_typmod(output.typmod),
            _ => Expr { ty: output.ty.array().unwrap_or(Type::AnyArray), ..used },
        };
        self.subqueries.push(Subquery { kind, node, output, may_join: false });
        used
    }

    fn add_joinable(&mut self, kind: SubqueryKind, node: Node, output: Expr) -> Expr {
        let used = self.add_subquery(kind, node, output);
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
        Ok(Expr::test(Op::Quantified { all }, [left, array, test]))
    }
}

/// Whether its last filter has its own `WHERE`, over some `FROM`.
fn is_plain_search(query: &ast::Query) -> bool {
    let ast::Body::Select(select) = &query.body else { return false };
    let ast::Select { from, condition, having, .. } = &**select;
    !from.is_empty() && query.with.is_none() && condition.is_some() && having.is_none()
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

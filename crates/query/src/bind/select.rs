//! One SELECT, whose clauses apply in this order: FROM, WHERE, GROUP BY, HAVING, window functions,
//! set-returning functions, and then those in `order`.

use baton_values::{Result, SqlError, Text, sql_error};
use sqlparser::ast::{self, SelectItem};

use super::call::special_form_name;
use super::expr::qualifier;
use super::order::Targets;
use super::query::Tail;
use super::{Binder, Bound, MAX_COLUMNS, Output, Place, name, qualified_name, refuse};
use crate::plan::{AggregateCall, Expr, Node, Operator, SetCall, Slot, Window};

/// The calls that a query's expressions make, which operators below them compute.
#[derive(Default)]
pub(super) struct Calls {
    pub aggregates: Vec<(Slot, AggregateCall)>,
    pub windows: Vec<Window>,
    pub sets: Vec<(Slot, SetCall)>,
    pub named_windows: Vec<(Text, ast::WindowSpec)>,
}

impl Binder<'_, '_> {
    pub(super) fn select(&mut self, select: &ast::Select, tail: &Tail) -> Result<Bound> {
        let ast::Select {
            select_token: _,
            optimizer_hints: _,
            distinct,
            select_modifiers,
            top,
            top_before_distinct: _,
            projection,
            exclude,
            into,
            from,
            lateral_views,
            prewhere,
            selection,
            connect_by,
            group_by,
            cluster_by,
            distribute_by,
            sort_by,
            having,
            named_window,
            qualify,
            window_before_qualify: _,
            value_table_mode,
            flavor,
        } = select;
        refuse([
            (select_modifiers.is_some(), "a SELECT modifier"),
            (top.is_some(), "TOP"),
            (exclude.is_some(), "EXCLUDE"),
            (into.is_some(), "SELECT INTO"),
            (!lateral_views.is_empty(), "LATERAL VIEW"),
            (prewhere.is_some(), "PREWHERE"),
            (!connect_by.is_empty(), "CONNECT BY"),
            (!cluster_by.is_empty(), "CLUSTER BY"),
            (!distribute_by.is_empty(), "DISTRIBUTE BY"),
            (!sort_by.is_empty(), "SORT BY"),
            (qualify.is_some(), "QUALIFY"),
            (value_table_mode.is_some(), "SELECT AS VALUE"),
            (*flavor != ast::SelectFlavor::Standard, "FROM before SELECT"),
        ])?;
        let node = self.from(None, from)?;
        self.name_windows(named_window)?;
        let mut targets = self.targets(projection)?;
        let mut node = node.filter(self.conditions(selection.as_ref(), Place::Clause("WHERE"))?);
        let mut group_conditions = self.conditions(having.as_ref(), Place::Having)?;
        let mut order = self.order_by(tail.order, &mut targets)?;
        let keys = self.group_by(group_by, &mut targets)?;
        let distinct = self.distinct(distinct.as_ref(), &mut targets, &mut order)?;

        let Calls { aggregates, mut windows, mut sets, .. } =
            std::mem::take(&mut self.level().calls);
        let is_grouped = keys.is_some() || having.is_some() || !aggregates.is_empty();
        if !tail.locks.is_empty() {
            refuse([
                (is_grouped, "FOR UPDATE with grouping"),
                (distinct.is_some(), "FOR UPDATE with DISTINCT"),
                (!windows.is_empty(), "FOR UPDATE with window functions"),
                (!sets.is_empty(), "FOR UPDATE with set-returning functions"),
            ])?;
        }
        if is_grouped {
            let keys = keys.unwrap_or_default();
            let early = take_needed(&mut sets, &keys);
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
        self.deepen(windows.len())?;
        self.depth -= windows.len();
        // Rows come out in the order of the first window, as they do in PostgreSQL.
        for window in windows.into_iter().rev() {
            node = node.then(Operator::Window(window));
        }
        self.finish(node, sets, targets, order, distinct, tail)
    }

    /// A select list or a RETURNING list.
    pub(super) fn targets<'x>(&mut self, items: &'x [SelectItem]) -> Result<Targets<'x>> {
        let (mut outputs, mut written) = (Vec::with_capacity(items.len()), Vec::new());
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) if let Some(columns) = self.starred(expr)? => {
                    outputs.extend(columns);
                }
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    let mut output = self.target(expr)?;
                    if let SelectItem::ExprWithAlias { alias, expr: _ } = item {
                        output.name = name(alias);
                    }
                    written.push((outputs.len(), expr));
                    outputs.push(output);
                }
                SelectItem::Wildcard(options) => {
                    plain_wildcard(options)?;
                    if self.level().items.is_empty() {
                        return Err(sql_error!(
                            SYNTAX_ERROR,
                            "SELECT * with no tables specified is not valid"
                        ));
                    }
                    let columns = self.all_columns();
                    self.note_star(None, options, &columns);
                    outputs.extend(columns);
                }
                SelectItem::QualifiedWildcard(source, options) => {
                    plain_wildcard(options)?;
                    outputs.extend(match source {
                        ast::SelectItemQualifiedWildcardKind::ObjectName(table) => {
                            let columns = self.item(&qualifier(table)?)?.columns.clone();
                            self.note_star(Some(table), options, &columns);
                            columns
                        }
                        ast::SelectItemQualifiedWildcardKind::Expr(record) => {
                            let record = self.taken_apart(record)?;
                            self.fields(&record)?
                        }
                    });
                }
                SelectItem::ExprWithAliases { .. } => {
                    return Err(SqlError::unsupported("several names for one column"));
                }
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

    fn target(&mut self, expr: &ast::Expr) -> Result<Output> {
        let bound = self.expr(expr)?;
        let name = self.column_name(expr).map_or("?column?".into(), |(name, _)| name);
        let mut columns = self.level().items.iter().flat_map(|item| &item.columns);
        let is_column = matches!(expr, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_));
        let origin =
            columns.find(|column| is_column && column.expr == bound).and_then(|c| c.origin);
        Ok(Output { name, expr: bound, origin })
    }

    /// The name that PostgreSQL gives a column, and whether it outranks that of a type or CASE.
    fn column_name(&self, expr: &ast::Expr) -> Option<(Text, bool)> {
        use ast::Expr::*;
        let strong = |name: &str| Some((name.into(), true));
        let type_name = |data_type| {
            let ty = self.type_as_recorded(data_type).ok()?.0;
            let ty = if let baton_values::Type::Array(_) = ty { ty.element()? } else { ty };
            let written =
                super::literal::type_name(data_type).and_then(|it| qualified_name(it).ok());
            let named = self
                .env
                .enum_type(ty.oid())
                .map(|found| written.map_or_else(|| found.name.as_str().into(), |(_, name)| name));
            Some((named.unwrap_or(ty.name().into()), false))
        };
        let or_weak = |inner: Option<&ast::Expr>, weak: Option<(Text, bool)>| {
            inner.and_then(|inner| self.column_name(inner)).filter(|found| found.1).or(weak)
        };
        match expr {
            Identifier(ident) => Some((name(ident), true)),
            CompoundIdentifier(parts) => Some((name(parts.last()?), true)),
            CompoundFieldAccess { root, access_chain } => {
                let last_field = access_chain.iter().rev().find_map(|access| match access {
                    ast::AccessExpr::Dot(field) => Some(field),
                    ast::AccessExpr::Subscript(_) => None,
                });
                self.column_name(last_field.unwrap_or(root))
            }
            Nested(inner) | Collate { expr: inner, .. } => self.column_name(inner),
            Function(function) => Some((qualified_name(&function.name).ok()?.1, true)),
            Cast { expr, data_type, .. } => or_weak(Some(expr), type_name(data_type)),
            TypedString(typed) => type_name(&typed.data_type),
            Interval(_) => Some(("interval".into(), false)),
            Value(ast::ValueWithSpan { value: ast::Value::Boolean(_), .. }) => None,
            Case { else_result, .. } => {
                or_weak(else_result.as_deref(), Some(("case".into(), false)))
            }
            BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => strong("overlaps"),
            Array(_) => strong("array"),
            Tuple(_) => strong("row"),
            Exists { negated: false, .. } => strong("exists"),
            Subquery(query) => {
                Some((self.first_column_name(&query.body).unwrap_or("?column?".into()), true))
            }
            other => strong(special_form_name(other)?),
        }
    }

    fn first_column_name(&self, mut body: &ast::SetExpr) -> Option<Text> {
        loop {
            body = match body {
                ast::SetExpr::Query(query) => &query.body,
                ast::SetExpr::SetOperation { left, .. } => left,
                ast::SetExpr::Values(_) => return Some("column1".into()),
                ast::SetExpr::Select(select) => {
                    return match select.projection.first()? {
                        SelectItem::ExprWithAlias { alias, .. } => Some(name(alias)),
                        SelectItem::UnnamedExpr(expr) => Some(self.column_name(expr)?.0),
                        _ => None,
                    };
                }
                _ => return None,
            };
        }
    }
}

fn plain_wildcard(options: &ast::WildcardAdditionalOptions) -> Result<()> {
    let plain = ast::WildcardAdditionalOptions::default();
    refuse([(*options != plain, "an option after *")])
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

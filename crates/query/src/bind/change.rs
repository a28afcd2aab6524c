//! UPDATE and DELETE, and what INSERT shares with them: the target, SET and RETURNING.

use std::sync::Arc;

use baton_catalog::{Column, Identity, Privileges, Relation, Table};
use baton_transactions::TableLock;
use baton_values::{Result, SET_ELEMENT, SqlError, Type, sql_error};
use sqlparser::ast::{self, AssignmentTarget};

use super::from::{Named, named, table_item};
use super::{Binder, Bound, Output, Place, name, refuse};
use crate::parse::{self, EXPRESSION_QUOTE};
use crate::plan::{Change, Expr, Kind, Node, Operator, TableSlots};

pub(super) fn is_default(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Identifier(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}

/// The position of a column that is assigned to.
pub(super) fn target_column(table: &Table, column: &ast::ObjectName) -> Result<usize> {
    let (name, is_plain) = match &column.0[..] {
        [ast::ObjectNamePart::Identifier(first), rest @ ..] => (name(first), rest.is_empty()),
        _ => return Err(SqlError::unsupported("a computed name")),
    };
    let at = table.column(&name).ok_or_else(|| {
        let table = &table.name;
        sql_error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{table}\" does not exist")
    })?;
    if !is_plain {
        return Err(sql_error!(DATATYPE_MISMATCH, "column \"{name}\" has no fields to assign to"));
    }
    Ok(at)
}

/// The column and the index, if `target` is an array's element.
fn target_element(table: &Table, target: &AssignmentTarget) -> Result<Option<(usize, ast::Expr)>> {
    let AssignmentTarget::ColumnName(column) = target else { return Ok(None) };
    let quoted = column.0[0].as_ident().filter(|ident| ident.quote_style == Some(EXPRESSION_QUOTE));
    let Some(quoted) = quoted else { return Ok(None) };
    if let ast::Expr::CompoundFieldAccess { root, access_chain } = parse::expression(&quoted.value)?
        && let ast::Expr::Identifier(array) = *root
        && let [ast::AccessExpr::Subscript(ast::Subscript::Index { index })] = &access_chain[..]
    {
        return Ok(Some((target_column(table, &array.into())?, index.clone())));
    }
    Err(SqlError::unsupported("assigning to a slice"))
}

fn assigned_twice(column: &Column) -> SqlError {
    sql_error!(SYNTAX_ERROR, "multiple assignments to same column \"{}\"", column.name)
}

pub(super) fn only_default(column: &Column) -> SqlError {
    sql_error!(GENERATED_ALWAYS, "column \"{}\" can only be given DEFAULT", column.name)
}

impl Binder<'_, '_> {
    pub(super) fn target_table(
        &mut self,
        name: &ast::ObjectName,
        privileges: Privileges,
    ) -> Result<Arc<Table>> {
        match self.relation(name, TableLock::RowExclusive, privileges)? {
            Relation::Table(table) => Ok(table),
            Relation::Sequence(_) => {
                Err(sql_error!(WRONG_OBJECT_TYPE, "cannot change sequence \"{name}\""))
            }
            Relation::View(_) => Err(SqlError::unsupported("changing rows through a view")),
            Relation::Virtual(_) => Err(SqlError::unsupported("changing a system catalog")),
        }
    }

    /// Fails unless the role may select from the table, if the statement reads any of `rows`.
    pub(super) fn require_select(&self, rows: &[&TableSlots]) -> Result<()> {
        if rows.iter().flat_map(|row| row.all()).any(|slot| self.slots[slot.0].named) {
            self.require(Privileges::SELECT, &Relation::Table(rows[0].table.clone()))?;
        }
        Ok(())
    }

    /// The rows of the target, joined with the other tables and filtered.
    fn rows_to_change(
        &mut self,
        target: &ast::TableWithJoins,
        privileges: Privileges,
        others: &[ast::TableWithJoins],
        selection: Option<&ast::Expr>,
    ) -> Result<(TableSlots, Node)> {
        let (Some(Named { name: table, alias, args: None, .. }), []) =
            (named(&target.relation)?, &target.joins[..])
        else {
            return Err(sql_error!(SYNTAX_ERROR, "only one table can be changed"));
        };
        if alias.is_some_and(|alias| !alias.columns.is_empty() || alias.at.is_some()) {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "the alias of a table that is changed takes no columns"
            ));
        }
        let table = self.target_table(table, privileges)?;
        let row = self.table_slots(&table);
        let scan = self.scan(&row, alias)?;
        self.add_item(table_item(&row, alias.map(|alias| name(&alias.name))))?;
        let mut node = self.from(Some(scan), others)?;
        let mut is_lateral = false;
        node.each_expr(&mut |expr| is_lateral |= expr.reads(|slot| row.position(slot).is_some()));
        if is_lateral {
            let table = &table.name;
            return Err(sql_error!(
                INVALID_COLUMN_REFERENCE,
                "invalid reference to FROM-clause entry for table \"{table}\""
            ));
        }
        Ok((row, node.filter(self.conditions(selection, Place::Clause("WHERE"))?)))
    }

    pub(super) fn update(&mut self, update: &ast::Update) -> Result<Bound> {
        let ast::Update {
            update_token: _,
            optimizer_hints: _,
            table,
            on_cluster,
            assignments,
            from,
            selection,
            returning,
            output,
            or,
            order_by,
            limit,
            settings,
        } = update;
        refuse([
            (on_cluster.is_some(), "ON CLUSTER"),
            (output.is_some(), "OUTPUT"),
            (or.is_some(), "UPDATE OR"),
            (!order_by.is_empty() || limit.is_some(), "ORDER BY or LIMIT in UPDATE"),
            (settings.is_some(), "SETTINGS"),
        ])?;
        let others = match from {
            None => &[][..],
            Some(ast::UpdateTableFromKind::AfterSet(others)) => others,
            Some(ast::UpdateTableFromKind::BeforeSet(_)) => {
                return Err(SqlError::unsupported("FROM before SET"));
            }
        };
        let (old, node) =
            self.rows_to_change(table, Privileges::UPDATE, others, selection.as_ref())?;
        self.change_rows(node, old, Some(assignments), returning.as_deref())
    }

    pub(super) fn delete(&mut self, delete: &ast::Delete) -> Result<Bound> {
        let ast::Delete {
            delete_token: _,
            optimizer_hints: _,
            tables,
            from,
            on_cluster,
            using,
            selection,
            returning,
            output,
            order_by,
            limit,
            settings,
        } = delete;
        refuse([
            (on_cluster.is_some(), "ON CLUSTER"),
            (output.is_some(), "OUTPUT"),
            (!order_by.is_empty() || limit.is_some(), "ORDER BY or LIMIT in DELETE"),
            (settings.is_some(), "SETTINGS"),
        ])?;
        let target = match from {
            ast::FromTable::WithFromKeyword(from) if from.len() == 1 && tables.is_empty() => {
                &from[0]
            }
            _ => return Err(sql_error!(SYNTAX_ERROR, "DELETE takes FROM and one table")),
        };
        let others = using.as_deref().unwrap_or_default();
        let (old, node) =
            self.rows_to_change(target, Privileges::DELETE, others, selection.as_ref())?;
        self.change_rows(node, old, None, returning.as_deref())
    }

    /// Updates the rows, or deletes them if there are no assignments.
    fn change_rows(
        &mut self,
        rows: Node,
        old: TableSlots,
        assignments: Option<&[ast::Assignment]>,
        returning: Option<&[ast::SelectItem]>,
    ) -> Result<Bound> {
        let rules = self.rules(&old.table)?;
        let mut columns = Vec::new();
        if returning.is_some() {
            let written = table_item(&rules.row, self.level().items[0].name.clone());
            let found = std::mem::replace(&mut self.level().items[0], written);
            columns = self.returning(returning)?;
            self.level().items[0] = found;
        }
        let assignments =
            assignments.map(|items| self.assignments(&old.table, items)).transpose()?;
        self.require_select(&[&old, &rules.row])?;
        let change = Change { old, rules, assignments, by_key: false };
        Ok(Bound { node: rows.then(Operator::Change(Box::new(change))), columns })
    }

    pub(super) fn returning(&mut self, items: Option<&[ast::SelectItem]>) -> Result<Vec<Output>> {
        let Some(items) = items else { return Ok(Vec::new()) };
        if items.is_empty() {
            return Err(sql_error!(SYNTAX_ERROR, "RETURNING needs a column"));
        }
        Ok(self.in_place(Place::Clause("RETURNING"), |binder| binder.targets(items))?.outputs)
    }

    /// The items of SET, each converted to its column's type.
    pub(super) fn assignments(
        &mut self,
        table: &Table,
        items: &[ast::Assignment],
    ) -> Result<Vec<(usize, Expr)>> {
        let mut assignments = Vec::<(usize, Expr)>::new();
        let mut has_elements = Vec::new();
        for ast::Assignment { target, value } in items {
            if let Some((at, index)) = target_element(table, target)? {
                // Several elements of one array may be set, each on top of the one before.
                let earlier = assignments.iter().position(|(other, _)| *other == at);
                let array = match earlier {
                    Some(place) if has_elements.contains(&at) => assignments.remove(place).1,
                    Some(_) => return Err(assigned_twice(&table.columns[at])),
                    None => self.target_value(at),
                };
                let set = |binder: &mut Self| {
                    binder.set_element(&table.columns[at], array, &index, value)
                };
                assignments.push((at, self.in_place(Place::Clause("UPDATE"), set)?));
                has_elements.push(at);
                self.deepen(has_elements.len())?;
                self.depth -= has_elements.len();
                continue;
            }
            let columns = match target {
                AssignmentTarget::ColumnName(column) => std::slice::from_ref(column),
                AssignmentTarget::Tuple(columns) => columns,
            };
            let values = self.in_place(Place::Clause("UPDATE"), |binder| match target {
                AssignmentTarget::ColumnName(_) => Ok(vec![binder.value_or_default(value)?]),
                AssignmentTarget::Tuple(_) => binder.row_of_values(value, columns.len()),
            })?;
            for (column, value) in columns.iter().zip(values) {
                let at = target_column(table, column)?;
                let column = &table.columns[at];
                if assignments.iter().any(|(earlier, _)| *earlier == at) {
                    return Err(assigned_twice(column));
                }
                let is_given = value.is_some();
                assignments.push((at, self.column_value(table, at, value)?));
                if is_given
                    && (column.is_generated() || column.identity() == Some(Identity::Always))
                {
                    return Err(only_default(column));
                }
            }
        }
        // PostgreSQL computes them in the table's order, which shows if they are volatile.
        assignments.sort_by_key(|(column, _)| *column);
        Ok(assignments)
    }

    /// What a column of the table that is being changed holds beforehand.
    fn target_value(&mut self, column: usize) -> Expr {
        let mut outputs = self.level().items[0].columns.iter();
        let found = outputs.find(|output| output.origin.is_some_and(|origin| origin.1 == column));
        let value = found.expect("the target has the column").expr.clone();
        value.each_slot(|slot| self.slots[slot.0].named = true);
        value
    }

    fn set_element(
        &mut self,
        column: &Column,
        array: Expr,
        index: &ast::Expr,
        item: &ast::Expr,
    ) -> Result<Expr> {
        refuse([(column.ty == Type::Jsonb, "assigning to a subscript of jsonb")])?;
        let Some(element) = column.ty.element() else {
            return Err(sql_error!(DATATYPE_MISMATCH, "cannot subscript type {}", column.ty));
        };
        if column.is_generated() {
            return Err(only_default(column));
        }
        let (index, item) = (self.array_index(index)?, self.expr(item)?);
        let item = self.assign(item, (element, column.typmod), &column.name)?;
        self.scalar(SET_ELEMENT, vec![array, index, item])
    }

    /// `None` for DEFAULT.
    pub(super) fn value_or_default(&mut self, value: &ast::Expr) -> Result<Option<Expr>> {
        (!is_default(value)).then(|| self.expr(value)).transpose()
    }

    /// Converts a value for a column, or takes the column's default.
    pub(super) fn column_value(
        &mut self,
        table: &Table,
        at: usize,
        value: Option<Expr>,
    ) -> Result<Expr> {
        let column = &table.columns[at];
        match value {
            Some(value) => self.assign(value, (column.ty, column.typmod), &column.name),
            None => self.default_value(table, at),
        }
    }

    /// The right side of `SET (a, b) = ...`.
    fn row_of_values(&mut self, value: &ast::Expr, width: usize) -> Result<Vec<Option<Expr>>> {
        let values: Vec<_> = match value {
            ast::Expr::Subquery(query) => {
                self.row_subquery(query, width)?.into_iter().map(Some).collect()
            }
            ast::Expr::Tuple(values) => self.row_items(values, Self::value_or_default)?,
            other => match self.expr(other)?.kind {
                Kind::Apply(crate::plan::Op::Row(_), fields) => {
                    fields.into_iter().map(Some).collect()
                }
                _ => {
                    return Err(SqlError::unsupported(
                        "assigning several columns from anything but a row or a subquery",
                    ));
                }
            },
        };
        if values.len() != width {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "number of columns does not match number of values"
            ));
        }
        Ok(values)
    }
}

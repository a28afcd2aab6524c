//! UPDATE and DELETE, and what INSERT shares with them: the target, SET and RETURNING.

use std::sync::Arc;

use baton_catalog::{Column, Events, Identity, Privileges, Relation, Table, View};
use baton_syntax::{Name, ast};
use baton_transactions::TableLock;
use baton_values::{Result, SET_ELEMENT, SqlError, Type, sql_error};

use super::from::table_item;
use super::{Binder, Bound, Output, Place, refuse};
use crate::plan::{Change, Expr, Node, Operator, TableSlots};

/// The position of a column that is assigned to, and the index if only one element is.
pub(super) fn target_column<'x>(
    table: &Table,
    ast::Assignee { column: name, path }: &'x ast::Assignee,
) -> Result<(usize, Option<&'x ast::Expr>)> {
    let at = table.column(name).ok_or_else(|| {
        let table = &table.name;
        sql_error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{table}\" does not exist")
    })?;
    match &path[..] {
        [] => Ok((at, None)),
        [ast::Access::Index(index)] => Ok((at, Some(index))),
        [ast::Access::Field(_) | ast::Access::AllFields, ..] => {
            Err(sql_error!(DATATYPE_MISMATCH, "column \"{name}\" has no fields to assign to"))
        }
        [ast::Access::Slice(..)] => Err(SqlError::unsupported("assigning to a slice")),
        _ => Err(SqlError::unsupported("assigning through more than one subscript")),
    }
}

/// The position of a column in a list, which is assigned to as a whole.
pub(super) fn whole_column(table: &Table, column: &ast::Assignee) -> Result<usize> {
    let (at, index) = target_column(table, column)?;
    refuse([(index.is_some(), "a subscript in a list of columns")]).map(|()| at)
}

fn assigned_twice(column: &Column) -> SqlError {
    sql_error!(SYNTAX_ERROR, "multiple assignments to same column \"{}\"", column.name)
}

pub(super) fn only_default(column: &Column) -> SqlError {
    sql_error!(GENERATED_ALWAYS, "column \"{}\" can only be given DEFAULT", column.name)
}

fn action(is_update: bool) -> (Privileges, Events) {
    match is_update {
        true => (Privileges::UPDATE, Events::UPDATE),
        false => (Privileges::DELETE, Events::DELETE),
    }
}

impl Binder<'_, '_> {
    /// The table that a statement writes, or one that stands in for a view.
    pub(super) fn target_table(
        &mut self,
        name: &Name,
        (privileges, event): (Privileges, Events),
    ) -> Result<(Arc<Table>, Option<Arc<View>>)> {
        match self.relation(name, None, TableLock::RowExclusive, privileges)? {
            Relation::Table(table) => Ok((table, None)),
            Relation::View(view) if view.has_trigger_instead_of(event) => {
                Ok((Arc::new(view.as_table()), Some(view)))
            }
            other @ (Relation::Sequence(_) | Relation::Composite(_)) => {
                Err(sql_error!(WRONG_OBJECT_TYPE, "cannot change {} \"{name}\"", other.kind()))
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
    fn rows_to_change(&mut self, change: &ast::Change) -> Result<(TableSlots, Node)> {
        let ast::Change { table, alias, assignments, others, condition, returning: _ } = change;
        let (table, view) = self.target_table(table, action(assignments.is_some()))?;
        let viewed = view.map(|view| self.view(&view)).transpose()?;
        let row = self.table_slots(&table);
        let scan = match viewed {
            Some((node, item)) => {
                node.extend(row.all().zip(item.columns.into_iter().map(|it| it.expr)).collect())
            }
            None => self.scan(&row, alias.as_ref())?,
        };
        self.add_item(table_item(&row, alias.clone()))?;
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
        Ok((row, node.filter(self.conditions(condition.as_ref(), Place::Clause("WHERE"))?)))
    }

    /// UPDATE or DELETE.
    pub(super) fn change(&mut self, change: &ast::Change) -> Result<Bound> {
        let (old, rows) = self.rows_to_change(change)?;
        let (assignments, returning) = (change.assignments.as_ref(), &change.returning);
        let mut rules = self.rules(&old.table)?;
        let mut columns = Vec::new();
        if !returning.is_empty() {
            let written = table_item(&rules.row, self.level().items[0].name.clone());
            let found = std::mem::replace(&mut self.level().items[0], written);
            columns = self.returning(returning)?;
            self.level().items[0] = found;
        }
        let assignments =
            assignments.map(|items| self.assignments(&old.table, items)).transpose()?;
        self.require_select(&[&old, &rules.row])?;
        let (_, event) = action(assignments.is_some());
        self.add_triggers(&mut rules, event, assignments.as_deref().unwrap_or_default())?;
        let change = Change { old, rules, assignments, by_key: false };
        Ok(Bound { node: rows.then(Operator::Change(Box::new(change))), columns })
    }

    pub(super) fn returning(&mut self, items: &[ast::Target]) -> Result<Vec<Output>> {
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
        for item in items {
            if let ast::Assignment::One(column, value) = item
                && let (at, Some(index)) = target_column(table, column)?
            {
                // Several elements of one array may be set, each on top of the one before.
                let earlier = assignments.iter().position(|(other, _)| *other == at);
                let array = match earlier {
                    Some(place) if has_elements.contains(&at) => assignments.remove(place).1,
                    Some(_) => return Err(assigned_twice(&table.columns[at])),
                    None => self.target_value(at),
                };
                let set =
                    |binder: &mut Self| binder.set_element(&table.columns[at], array, index, value);
                assignments.push((at, self.in_place(Place::Clause("UPDATE"), set)?));
                has_elements.push(at);
                self.deepen(has_elements.len())?;
                self.depth -= has_elements.len();
                continue;
            }
            let (columns, values) = self.in_place(Place::Clause("UPDATE"), |binder| match item {
                ast::Assignment::One(column, value) => (
                    std::slice::from_ref(column),
                    binder.value_or_default(value).map(|it| vec![it]),
                ),
                ast::Assignment::Row(columns, row) => {
                    (&columns[..], binder.row_of_values(row, columns.len()))
                }
            });
            for (column, value) in columns.iter().zip(values?) {
                let at = whole_column(table, column)?;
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
        (*value.unnested() != ast::Expr::Default).then(|| self.expr(value)).transpose()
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
        let values: Vec<_> = match value.unnested() {
            ast::Expr::Subquery(ast::SubqueryKind::Scalar, query) => {
                self.row_subquery(query, width)?.into_iter().map(Some).collect()
            }
            ast::Expr::Row { fields, .. } => self.row_items(fields, Self::value_or_default)?,
            _ => {
                return Err(SqlError::unsupported(
                    "assigning several columns from anything but a row or a subquery",
                ));
            }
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

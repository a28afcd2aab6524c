//! UPDATE and DELETE, and what INSERT shares with them: the target, SET and RETURNING.

use std::sync::Arc;

use baton_catalog::{Column, Declared, Events, Identity, Privileges, Relation, Table, View};
use baton_syntax::{Name, ast};
use baton_transactions::TableLock;
use baton_values::{Result, SET_ELEMENT, SqlError, Type, sql_error};

use super::{Binder, Bound, Output, Place, refuse};
use crate::plan::{Change, Expr, Node, Op, Operator, TableSlots};

fn target_column(table: &Table, name: &str) -> Result<usize> {
    table.column(name).ok_or_else(|| {
        let table = &table.name;
        sql_error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{table}\" does not exist")
    })
}

/// The position of a column in a list, which is assigned to as a whole.
pub(super) fn whole_column(table: &Table, column: &ast::Assignee) -> Result<usize> {
    let at = target_column(table, &column.column)?;
    refuse([(!column.path.is_empty(), "a subscript or a field in a list of columns")]).map(|()| at)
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
        (name, span): (&Name, ast::Span),
        (privileges, event): (Privileges, Events),
        reads_rows: bool,
    ) -> Result<(Arc<Table>, Option<Arc<View>>)> {
        if self.transition_table(name).is_some() {
            return Err(SqlError::unsupported("changing a transition table"));
        }
        let recorded = self.recorded_relation(span).map(|source| source.oid);
        match self.relation(name, recorded, TableLock::RowExclusive, (privileges, reads_rows))? {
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

    pub(super) fn names_any(&self, rows: &[&TableSlots]) -> bool {
        rows.iter().flat_map(|row| row.all()).any(|slot| self.slots[slot.0].named)
    }

    /// The rows of the target, joined with the other tables and filtered.
    fn rows_to_change(&mut self, change: &ast::Change) -> Result<(TableSlots, Node)> {
        let ast::Change { table, alias, span, assignments, others, condition, returning: _ } =
            change;
        let (table, view) =
            self.target_table((table, *span), action(assignments.is_some()), true)?;
        let viewed = view.map(|view| self.view(&view)).transpose()?;
        let row = self.table_slots(&table);
        let scan = match viewed {
            Some((node, item)) => {
                node.extend(row.all().zip(item.columns.into_iter().map(|it| it.expr)).collect())
            }
            // Its policies depend on whether the rest of the statement reads the row.
            None => self.scan(&row, &change.table, alias.as_ref(), Vec::new())?,
        };
        let item = self.target_item(&row, alias.clone(), *span);
        let item = self.with_current_values(item, &row)?;
        self.add_item(item)?;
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
        let (old, mut rows) = self.rows_to_change(change)?;
        let (assignments, returning) = (change.assignments.as_ref(), &change.returning);
        let mut rules = self.rules(&old.table)?;
        let mut columns = Vec::new();
        if !returning.is_empty() {
            let written = self.target_item(&rules.row, change.alias.clone(), change.span);
            let written = self.with_current_values(written, &rules.row)?;
            let found = std::mem::replace(&mut self.level().items[0], written);
            columns = self.returning(returning)?;
            self.level().items[0] = found;
        }
        let assignments =
            assignments.map(|items| self.assignments(&old.table, items)).transpose()?;
        self.require_select(&[&old, &rules.row])?;
        if assignments.is_none() {
            rules.forget_new_rows();
        }
        let (_, event) = action(assignments.is_some());
        self.add_triggers(&mut rules, event, assignments.as_deref().unwrap_or_default())?;
        // A row that changes its partition is deleted from one, and inserted into another.
        for partition in rules.partitions.iter_mut().filter(|_| assignments.is_some()) {
            self.add_triggers(partition, Events::DELETE, &[])?;
            self.add_triggers(partition, Events::INSERT, &[])?;
            rules.run_ahead |= partition.run_ahead;
        }
        self.lend_rights_to_old_keys(&mut rules, assignments.as_deref());
        let mut change = Change { old, rules, assignments, by_key: false, additive: None };
        self.secure_change(&mut change, &mut rows)?;
        Ok(Bound { node: rows.then(Operator::Change(Box::new(change))), columns })
    }

    pub(super) fn returning(&mut self, items: &[ast::Target]) -> Result<Vec<Output>> {
        Ok(self.in_place(Place::Clause("RETURNING"), |binder| binder.targets(items))?.outputs)
    }

    /// The items of SET, each converted to its column's type.
    pub(super) fn assignments(
        &mut self,
        table: &Arc<Table>,
        items: &[ast::Assignment],
    ) -> Result<Vec<(usize, Expr)>> {
        let mut assignments = Vec::<(usize, Expr)>::new();
        let mut has_elements = Vec::new();
        // As in PostgreSQL, no value sees the type that another's column gives to a parameter.
        let values_of = |binder: &mut Self, item: &ast::Assignment| match item {
            ast::Assignment::One(column, value) if !column.path.is_empty() => {
                Ok(vec![Some(binder.expr(value)?)])
            }
            ast::Assignment::One(_, value) => Ok(vec![binder.value_or_default(value)?]),
            ast::Assignment::Row(columns, row) => binder.row_of_values(row, columns.len()),
        };
        let values = self.in_place(Place::Clause("UPDATE"), |binder| {
            items.iter().map(|item| values_of(binder, item)).collect::<Result<Vec<_>>>()
        })?;
        for (item, mut values) in items.iter().zip(values) {
            if let ast::Assignment::One(column, _) = item
                && !column.path.is_empty()
            {
                let (at, path) = (target_column(table, &column.column)?, &column.path);
                let column = &table.columns[at];
                if column.is_generated() {
                    return Err(only_default(column));
                }
                // Several parts of one column may be set, each on top of the one before.
                let earlier = assignments.iter().position(|(other, _)| *other == at);
                let whole = match earlier {
                    Some(place) if has_elements.contains(&at) => assignments.remove(place).1,
                    Some(_) => return Err(assigned_twice(&table.columns[at])),
                    None => self.target_value(at),
                };
                let value = values.pop().flatten().expect("a part has no default");
                let set = |binder: &mut Self| {
                    binder.set_part(whole.declared_as(column.declared()), path, value, &column.name)
                };
                assignments.push((at, self.in_place(Place::Clause("UPDATE"), set)?));
                has_elements.push(at);
                self.deepen(has_elements.len())?;
                self.depth -= has_elements.len();
                continue;
            }
            let columns = match item {
                ast::Assignment::One(column, _) => std::slice::from_ref(column),
                ast::Assignment::Row(columns, _) => &columns[..],
            };
            for (column, value) in columns.iter().zip(values) {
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
        for (at, value) in assignments.iter_mut().filter(|(at, _)| has_elements.contains(at)) {
            *value = self.constrain_parts(value.take(), table.columns[*at].declared(), true)?;
        }
        // PostgreSQL computes them in the table's order, which shows if they are volatile.
        assignments.sort_by_key(|(column, _)| *column);
        assignments.iter().for_each(|(column, _)| self.note_assigned(table.oid, *column));
        let assigned = Vec::from_iter(assignments.iter().map(|(column, _)| *column));
        self.require_on_columns(Privileges::UPDATE, table, &assigned)?;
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

    /// `whole`, with `value` in the part that `path` leads to. The caller checks `whole`'s domain.
    fn set_part(
        &mut self,
        whole: Expr,
        path: &[ast::Access],
        value: Expr,
        column: &str,
    ) -> Result<Expr> {
        let (step, rest) = path.split_first().expect("there is a part to set");
        let new_part = |binder: &mut Self, old: Expr| {
            let ty = old.declared();
            if rest.is_empty() {
                return binder.assign(value, ty, column);
            }
            let part = binder.nested(|it| it.set_part(old, rest, value, column))?;
            binder.constrain_parts(part, ty, true)
        };
        match (step, whole.ty) {
            (ast::Access::Field(ast::Ident { name, .. }), Type::Composite(relation)) => {
                let row = self.row_type(relation)?;
                let at =
                    row.shape.iter().position(|(field, _)| field == name).ok_or_else(|| {
                        sql_error!(
                            UNDEFINED_COLUMN,
                            "type {} has no field \"{name}\" to assign to",
                            row.name
                        )
                    })?;
                let mut fields = Vec::from_iter(self.fields(&whole)?.into_iter().map(|it| it.expr));
                fields[at] =
                    new_part(self, fields[at].take().declared_as(Declared::of_field(&row, at)))?;
                Ok(Expr::apply(Op::WholeRow(row.shape.clone()), fields, whole.ty))
            }
            (ast::Access::Field(_) | ast::Access::AllFields, _) => {
                Err(sql_error!(DATATYPE_MISMATCH, "column \"{column}\" has no fields to assign to"))
            }
            (ast::Access::Slice(..), _) => Err(SqlError::unsupported("assigning to a slice")),
            (ast::Access::Index(index), ty) => {
                refuse([
                    (
                        matches!(ty, Type::Int2Vector | Type::OidVector),
                        "assigning to an item of a vector",
                    ),
                    (ty == Type::Jsonb, "assigning to a subscript of jsonb"),
                    (
                        matches!(rest, [ast::Access::Index(_) | ast::Access::Slice(..), ..]),
                        "assigning through more than one subscript",
                    ),
                ])?;
                let item = whole.declared().element(&self.env.access().directory());
                let item = item
                    .ok_or_else(|| sql_error!(DATATYPE_MISMATCH, "cannot subscript type {ty}"))?;
                let mut args = vec![whole, self.array_index(index)?];
                let old = match rest {
                    [] => Expr::null(item.ty),
                    _ => Expr::apply(Op::Subscript, args.clone(), item.ty),
                };
                refuse([(
                    old.is_volatile(),
                    "a volatile function beside an assignment to a field of an array's item",
                )])?;
                args.push(new_part(self, old.declared_as(item))?);
                self.scalar(SET_ELEMENT, args)
            }
        }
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
            Some(value) => self.assign(value, column.declared(), &column.name),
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

//! INSERT, with ON CONFLICT.

use baton_catalog::{Identity, IndexState, Privileges, Relation, Table};
use baton_values::{Result, SqlError, Text, sql_error};
use sqlparser::ast::{self, ConflictTarget, InsertOverriding, OnConflictAction};

use super::change::{only_default, target_column};
use super::from::table_item;
use super::query::Tail;
use super::scope::Source;
use super::select::expand;
use super::{Binder, Bound, Place, name, qualified_name, refuse};
use crate::parse::{self, EXPRESSION_QUOTE};
use crate::plan::{
    ConflictUpdate, Expr, IndexExprs, Insert, Node, OnConflict, Operator, Rules, TableSlots,
};
use crate::planner::{fold, implies};

/// The columns that an INSERT gives values for.
struct Columns<'t> {
    table: &'t Table,
    positions: Vec<usize>,
    are_listed: bool,
    overriding: Option<&'t InsertOverriding>,
}

impl Columns<'_> {
    fn check_width(&self, width: usize) -> Result<()> {
        if width > self.positions.len() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "INSERT has more expressions than target columns"
            ));
        }
        if width < self.positions.len() && self.are_listed {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "INSERT has more target columns than expressions"
            ));
        }
        Ok(())
    }
}

impl Binder<'_, '_> {
    pub(super) fn insert(&mut self, insert: &ast::Insert) -> Result<Bound> {
        let ast::Insert {
            insert_token: _,
            optimizer_hints: _,
            or,
            ignore,
            into,
            table,
            table_alias,
            columns,
            by_name,
            overwrite,
            source,
            assignments,
            partitioned,
            after_columns,
            overriding,
            has_table_keyword,
            on,
            returning,
            output,
            replace_into,
            priority,
            insert_alias,
            settings,
            format_clause,
            multi_table_insert_type,
            multi_table_into_clauses: _,
            multi_table_when_clauses: _,
            multi_table_else_clause: _,
        } = insert;
        refuse([
            (or.is_some() || *ignore || *replace_into, "INSERT OR, INSERT IGNORE or REPLACE"),
            (*by_name, "BY NAME"),
            (*overwrite, "INSERT OVERWRITE"),
            (!assignments.is_empty(), "INSERT with SET"),
            (partitioned.is_some() || !after_columns.is_empty(), "PARTITION"),
            (output.is_some(), "OUTPUT"),
            (priority.is_some(), "a priority"),
            (insert_alias.is_some(), "an alias for the inserted row"),
            (settings.is_some(), "SETTINGS"),
            (format_clause.is_some(), "FORMAT"),
            (multi_table_insert_type.is_some(), "INSERT into several tables"),
        ])?;
        let (ast::TableObject::TableName(table), true, false) = (table, into, has_table_keyword)
        else {
            return Err(sql_error!(SYNTAX_ERROR, "INSERT takes INTO and a table's name"));
        };
        let table = self.target_table(table, Privileges::INSERT)?;
        let mut positions = Vec::new();
        for column in columns {
            let at = target_column(&table, column)?;
            if positions.contains(&at) {
                return Err(sql_error!(
                    DUPLICATE_COLUMN,
                    "column \"{column}\" specified more than once"
                ));
            }
            positions.push(at);
        }
        let are_listed = !positions.is_empty();
        if !are_listed {
            positions = table.live_columns().map(|(at, _)| at).collect();
        }
        let columns =
            Columns { table: &table, positions, are_listed, overriding: overriding.as_ref() };
        let (node, given) = self.source(source.as_deref(), &columns)?;
        let mut values = vec![None; table.columns.len()];
        columns.positions.iter().zip(given).for_each(|(at, value)| values[*at] = Some(value));
        let values = (0..)
            .zip(values)
            .map(|(at, value)| value.map_or_else(|| self.default_value(&table, at), Ok));
        let values = values.collect::<Result<_>>()?;

        let rules = self.rules(&table)?;
        let alias = table_alias.as_ref().map(|alias| name(&alias.alias));
        let on_conflict =
            on.as_ref().map(|on| self.on_conflict(on, &rules, alias.clone())).transpose()?;
        let mut columns = Vec::new();
        if returning.is_some() {
            self.add_item(table_item(&rules.row, alias))?;
            columns = self.returning(returning.as_deref())?;
            self.require_select(&[&rules.row])?;
        }
        let insert = Insert { rules, values, on_conflict, may_batch: false };
        Ok(Bound { node: node.then(Operator::Insert(Box::new(insert))), columns })
    }

    /// The rows to insert, and the value of each of the first `columns`.
    fn source(
        &mut self,
        query: Option<&ast::Query>,
        columns: &Columns,
    ) -> Result<(Node, Vec<Expr>)> {
        let Some(query) = query else { return Ok((Node::single(), Vec::new())) };
        let values = match &*query.body {
            ast::SetExpr::Values(values)
                if query.with.is_none() && Tail::default().and(query)?.is_empty() =>
            {
                values
            }
            _ => {
                let Bound { node, columns: mut outputs } = self.query(query)?;
                let node = self.compute_volatile(node, &mut outputs);
                let row = outputs.into_iter().map(|output| Some(output.expr)).collect();
                return Ok((node, self.given_row(row, columns)?));
            }
        };
        // A single row is a select list, which may have set-returning functions.
        let place = if values.rows.len() == 1 { Place::SingleRow } else { Place::Clause("VALUES") };
        let rows = self.value_rows(values, place, Self::value_or_default)?;
        let rows = rows.into_iter().map(|row| self.given_row(row, columns));
        let mut rows = rows.collect::<Result<Vec<_>>>()?;
        if place == Place::SingleRow {
            let sets = std::mem::take(&mut self.level().calls.sets);
            return Ok((expand(Node::single(), sets), rows.swap_remove(0)));
        }
        let slots: Vec<_> = rows[0].iter().map(|_| self.new_slot(Source::Input)).collect();
        let values =
            slots.iter().zip(&rows[0]).map(|(slot, first)| Expr::slot(*slot, first.ty)).collect();
        Ok((Node::new(Operator::Values { slots, rows }, []), values))
    }

    fn given_row(&mut self, row: Vec<Option<Expr>>, columns: &Columns) -> Result<Vec<Expr>> {
        columns.check_width(row.len())?;
        let convert = |(value, &at): (Option<Expr>, &usize)| {
            let (column, is_given) = (&columns.table.columns[at], value.is_some());
            let value = self.column_value(columns.table, at, value)?;
            match (column.identity(), columns.overriding) {
                _ if !is_given => Ok(value),
                _ if column.is_generated() => Err(only_default(column)),
                (Some(Identity::Always), None) => Err(only_default(column)),
                (Some(_), Some(InsertOverriding::User)) => self.default_value(columns.table, at),
                _ => Ok(value),
            }
        };
        row.into_iter().zip(&columns.positions).map(convert).collect()
    }

    fn on_conflict(
        &mut self,
        on: &ast::OnInsert,
        rules: &Rules,
        alias: Option<Text>,
    ) -> Result<OnConflict> {
        let ast::OnInsert::OnConflict(ast::OnConflict { conflict_target, action }) = on else {
            return Err(SqlError::unsupported("ON DUPLICATE KEY"));
        };
        let table = &rules.row.table;
        let existing = self.table_slots(table);
        self.add_item(table_item(&existing, alias))?;
        let mut unique = (0..table.indexes.len()).filter(|at| table.indexes[*at].is_unique());
        let arbiters = match (conflict_target, action) {
            (None, OnConflictAction::DoNothing) => unique.collect(),
            (None, OnConflictAction::DoUpdate(_)) => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name"
                ));
            }
            (Some(ConflictTarget::OnConstraint(constraint)), _) => {
                // Whether there is a conflict tells of the values in the constraint's columns.
                self.require(Privileges::SELECT, &Relation::Table(table.clone()))?;
                let name = qualified_name(constraint)?.1;
                let is_named = |at: &usize| {
                    table.indexes[*at].is_constraint() && table.indexes[*at].name == *name
                };
                let table = &table.name;
                vec![unique.find(is_named).ok_or_else(|| {
                    sql_error!(
                        UNDEFINED_OBJECT,
                        "constraint \"{name}\" for table \"{table}\" does not exist"
                    )
                })?]
            }
            (Some(ConflictTarget::Columns { columns, predicate }), _) => {
                self.infer_arbiters(&existing, columns, predicate.as_ref())?
            }
        };
        let mut update = None;
        if let OnConflictAction::DoUpdate(ast::DoUpdate { assignments, selection }) = action {
            self.require(Privileges::UPDATE, &Relation::Table(table.clone()))?;
            self.add_item(table_item(&rules.row, Some("excluded".into())))?;
            let assignments = self.assignments(table, assignments)?;
            let conditions = self.conditions(selection.as_ref(), Place::Clause("WHERE"))?;
            update = Some(ConflictUpdate { existing: existing.clone(), conditions, assignments });
        }
        self.require_select(&[&existing, &rules.row])?;
        self.level().items.clear();
        Ok(OnConflict { arbiters, update })
    }

    /// The unique indexes on just these keys whose predicates the given one implies.
    fn infer_arbiters(
        &mut self,
        row: &TableSlots,
        items: &[ast::Ident],
        predicate: Option<&ast::Expr>,
    ) -> Result<Vec<usize>> {
        let mut computed = self.computed_indexes(row)?;
        let place = Place::Schema("index expressions");
        let mut keys = Vec::new();
        for item in items {
            let key = match item.quote_style {
                Some(EXPRESSION_QUOTE) => parse::expression(&item.value)?,
                _ => ast::Expr::Identifier(item.clone()),
            };
            keys.push(self.in_place(place, |binder| binder.expr(&key))?);
        }
        let mut given = self.conditions(predicate, place)?;
        let in_indexes = computed.iter_mut().flat_map(IndexExprs::exprs);
        for expr in in_indexes.chain(&mut keys).chain(&mut given) {
            fold(self.env, expr)?;
        }
        let within =
            |some: &[Expr], all: &[Expr]| some.iter().all(|a| all.iter().any(|b| a.same_as(b)));
        let fits = |at: &usize| {
            let index = &row.table.indexes[*at];
            let (parts, predicate) = match computed.iter().find(|exprs| exprs.index == *at) {
                Some(exprs) => (exprs.parts.clone(), &exprs.predicate[..]),
                None => (
                    index.parts.iter().filter_map(|part| Some(row.expr(part.column()?))).collect(),
                    &[][..],
                ),
            };
            index.is_unique()
                && index.state == IndexState::Ready
                && within(&parts, &keys)
                && within(&keys, &parts)
                && predicate.iter().all(|term| implies(&given, term))
        };
        let arbiters: Vec<_> = (0..row.table.indexes.len()).filter(fits).collect();
        if arbiters.is_empty() {
            return Err(sql_error!(
                INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"
            ));
        }
        Ok(arbiters)
    }
}

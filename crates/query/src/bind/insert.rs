//! INSERT, with ON CONFLICT.

use baton_catalog::{Events, Identity, IndexState, Privileges, Table};
use baton_syntax::ast::{self, Arbiter, Overriding};
use baton_values::{Result, SqlError, sql_error};

use super::change::{only_default, whole_column};
use super::partitions::arbiters_in;
use super::scope::{Item, Source};
use super::select::expand;
use super::{Binder, Bound, Place};
use crate::plan::{
    Arbiters, ConflictUpdate, Expr, Implication, IndexExprs, Insert, Kind, Node, OnConflict,
    Operator, Rules, TableSlots,
};
use crate::planner::{fold, implies};

/// The columns that an INSERT gives values for.
struct Columns<'t> {
    table: &'t Table,
    positions: Vec<usize>,
    are_listed: bool,
    overriding: Option<Overriding>,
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

pub(crate) fn no_arbiter() -> SqlError {
    sql_error!(
        INVALID_COLUMN_REFERENCE,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification"
    )
}

impl Binder<'_, '_> {
    pub(super) fn insert(&mut self, insert: &ast::Insert) -> Result<Bound> {
        let ast::Insert { table, alias, span, columns, overriding, source, on_conflict, returning } =
            insert;
        let (table, _) = self.target_table(
            (table, *span),
            (Privileges::INSERT, Events::INSERT),
            on_conflict.is_some(),
        )?;
        let mut positions = Vec::new();
        for column in columns {
            let at = whole_column(&table, column)?;
            if positions.contains(&at) {
                return Err(sql_error!(
                    DUPLICATE_COLUMN,
                    "column \"{}\" specified more than once",
                    column.column
                ));
            }
            positions.push(at);
        }
        let are_listed = !positions.is_empty();
        if !are_listed {
            positions = table.live_columns().map(|(at, _)| at).collect();
        }
        let columns = Columns { table: &table, positions, are_listed, overriding: *overriding };
        let (node, given) = self.source(source.as_ref(), &columns)?;
        self.require_on_columns(Privileges::INSERT, &table, &columns.positions[..given.len()])?;
        let mut values = vec![None; table.columns.len()];
        for (at, value) in columns.positions.iter().zip(given) {
            values[*at] = Some(value);
            self.note_assigned(table.oid, *at);
        }
        let values = (0..)
            .zip(values)
            .map(|(at, value)| value.map_or_else(|| self.default_value(&table, at), Ok));
        let values = values.collect::<Result<_>>()?;

        let mut rules = self.rules(&table)?;
        let written = self.target_item(&rules.row, alias.clone(), *span);
        let on_conflict =
            on_conflict.as_ref().map(|on| self.on_conflict(on, &rules, insert)).transpose()?;
        self.add_triggers(&mut rules, Events::INSERT, &[])?;
        if let Some(OnConflict { update: Some(update), .. }) = &on_conflict {
            self.add_triggers(&mut rules, Events::UPDATE, &update.assignments)?;
        }
        let (mut columns, mut xmax) = (Vec::new(), None);
        if !returning.is_empty() {
            let slot = self.new_slot(Source::Input);
            self.add_item(Item { xmax: Some(slot), ..written })?;
            columns = self.returning(returning)?;
            if self.slots[slot.0].named {
                self.slots[rules.row.key().0].named = true;
                xmax = Some(slot);
            }
            self.require_select(&[&rules.row])?;
        }
        let has_arbiter = insert.on_conflict.as_ref().is_some_and(|it| it.arbiter.is_some());
        let mut insert = Insert { rules, values, on_conflict, xmax, may_batch: false };
        self.secure_insert(&mut insert, has_arbiter)?;
        Ok(Bound { node: node.then(Operator::Insert(Box::new(insert))), columns })
    }

    /// The rows to insert, and the value of each of the first `columns`.
    fn source(
        &mut self,
        query: Option<&ast::Query>,
        columns: &Columns,
    ) -> Result<(Node, Vec<Expr>)> {
        let Some(query) = query else { return Ok((Node::single(), Vec::new())) };
        let values = match &query.body {
            ast::Body::Values(values) if query.with.is_none() && query.tail.is_empty() => values,
            _ => {
                let Bound { node, columns: mut outputs } = self.query(query)?;
                let node = self.compute_volatile(node, &mut outputs);
                let row = outputs.into_iter().map(|output| Some(output.expr)).collect();
                return Ok((node, self.given_row(row, columns)?));
            }
        };
        // A single row is a select list, which may have set-returning functions.
        let place = if values.len() == 1 { Place::SingleRow } else { Place::Clause("VALUES") };
        // As in PostgreSQL, a row sees the types that the columns have given to the parameters before it.
        let mut rows = self.value_rows(values, place, Self::value_or_default, |binder, row| {
            binder.given_row(row, columns)
        })?;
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
                (Some(_), Some(Overriding::User)) => self.default_value(columns.table, at),
                _ => Ok(value),
            }
        };
        row.into_iter().zip(&columns.positions).map(convert).collect()
    }

    fn on_conflict(
        &mut self,
        ast::OnConflict { arbiter, assignments, condition }: &ast::OnConflict,
        rules: &Rules,
        insert: &ast::Insert,
    ) -> Result<OnConflict> {
        let table = &rules.row.table;
        let existing = self.table_slots(table);
        let item = self.target_item(&existing, insert.alias.clone(), insert.span);
        self.add_item(item)?;
        let unique = (0..table.indexes.len()).filter(|at| table.indexes[*at].is_unique());
        let mut candidates = Vec::new();
        let arbiters: Vec<_> = match arbiter {
            None if assignments.is_empty() => unique.clone().collect(),
            None => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name"
                ));
            }
            Some(Arbiter::Constraint(ast::Ident { name, span })) => {
                let is_named = |at: &usize| {
                    table.indexes[*at].is_constraint() && table.indexes[*at].name == **name
                };
                if let Some(at) = unique.clone().find(is_named) {
                    self.note_named_key(*span, &table.indexes[at]);
                    // Whether there is a conflict tells of the values in the constraint's columns.
                    let read = &table.indexes[at].columns_used;
                    self.require_on_columns(Privileges::SELECT, table, read)?;
                }
                let table = &table.name;
                vec![unique.clone().find(is_named).ok_or_else(|| {
                    sql_error!(
                        UNDEFINED_OBJECT,
                        "constraint \"{name}\" for table \"{table}\" does not exist"
                    )
                })?]
            }
            Some(Arbiter::Index { keys, predicate }) => {
                self.infer_arbiters(&existing, keys, predicate.as_ref(), &mut candidates)?
            }
        };
        // Around a concurrent rebuild's swap, another upsert may take the twin for its arbiter.
        let is_twin = |at: usize, of: &usize| table.indexes[at].is_twin_of(&table.indexes[*of]);
        let complete = |chosen: &[usize]| -> Result<Arbiters> {
            let own = Vec::from_iter(
                unique.clone().filter(|at| chosen.iter().any(|of| is_twin(*at, of))),
            );
            let in_partition =
                |it: &Rules| arbiters_in(&it.row.table, table, &own, arbiter.as_ref());
            let in_partitions = rules.partitions.iter().map(in_partition).collect::<Result<_>>()?;
            Ok(Arbiters { own, in_partitions })
        };
        let arbiters = complete(&arbiters)?;
        let undecided = candidates.into_iter().map(|(at, test)| Ok((complete(&[at])?, test)));
        let undecided = undecided.collect::<Result<_>>()?;
        let mut update = None;
        if !assignments.is_empty() {
            let stored = self.level().items.pop().expect("it has just been added");
            let current = self.with_current_values(stored, &existing)?;
            self.level().items.push(current);
            // The table may be called `excluded` too, until a name is ambiguous.
            let excluded = self.target_item(&rules.row, insert.alias.clone(), insert.span);
            self.level().items.push(Item {
                name: Some("excluded".into()),
                relation: None,
                ..excluded
            });
            let assignments = self.assignments(table, assignments)?;
            let conditions = self.conditions(condition.as_ref(), Place::Clause("WHERE"))?;
            update = Some(ConflictUpdate { existing: existing.clone(), conditions, assignments });
        }
        self.require_select(&[&existing, &rules.row])?;
        self.level().items.clear();
        Ok(OnConflict { arbiters, undecided, update })
    }

    /// The unique indexes on just these keys whose predicates the given one implies. Those for which that
    /// depends on parameters go to `candidates`.
    fn infer_arbiters(
        &mut self,
        row: &TableSlots,
        keys: &[ast::Expr],
        predicate: Option<&ast::Expr>,
        candidates: &mut Vec<(usize, Implication)>,
    ) -> Result<Vec<usize>> {
        let mut computed = self.computed_indexes(row)?;
        let place = Place::Schema("index expressions");
        let mut keys = self.in_place(place, |binder| binder.exprs(keys))?;
        let mut given = self.conditions(predicate, place)?;
        let in_indexes = computed.iter_mut().flat_map(IndexExprs::exprs);
        for expr in in_indexes.chain(&mut keys).chain(&mut given) {
            fold(self.env, expr)?;
        }
        let within =
            |some: &[Expr], all: &[Expr]| some.iter().all(|a| all.iter().any(|b| a.same_as(b)));
        let predicate_if_fit = |at: &usize| {
            let index = &row.table.indexes[*at];
            let (parts, predicate) = match computed.iter().find(|exprs| exprs.index == *at) {
                Some(exprs) => (exprs.parts.clone(), &exprs.predicate[..]),
                None => (
                    index.parts.iter().filter_map(|part| Some(row.expr(part.column()?))).collect(),
                    &[][..],
                ),
            };
            let fits = index.is_unique()
                && matches!(index.state, IndexState::Ready | IndexState::Doubted)
                && within(&parts, &keys)
                && within(&keys, &parts);
            fits.then_some(predicate)
        };
        let has_parameter =
            given.iter().any(|it| it.any(&mut |it| matches!(it.kind, Kind::Param(_))));
        let mut arbiters = Vec::new();
        for at in 0..row.table.indexes.len() {
            let Some(needed) = predicate_if_fit(&at) else { continue };
            if needed.iter().all(|term| implies(&given, term)) {
                arbiters.push(at);
            } else if has_parameter {
                candidates
                    .push((at, Implication { given: given.clone(), needed: needed.to_vec() }));
            }
        }
        // A dump makes a routine before the index that its body needs.
        if arbiters.is_empty() && candidates.is_empty() && !self.is_recording() && !self.is_noting()
        {
            return Err(no_arbiter());
        }
        Ok(arbiters)
    }
}

//! The items of FROM: tables, views, subqueries and functions.

use std::sync::Arc;

use baton_catalog::{Column, PolicyCommand, Privileges, Relation, Sequence, Table, View};
use baton_syntax::Name;
use baton_syntax::ast::{self, Span};
use baton_values::{Oid, Result, Text, sql_error};

use super::lock::ViewUse;
use super::scope::{Item, Source};
use super::{Binder, Bound, Output, Place, refuse};
use crate::derived_name;
use crate::plan::{Collated, Derived, Expr, Node, Operator, Scan, Slot, TableSlots};

/// Gives the first columns the names that an alias lists.
pub(super) fn rename(columns: &mut [Output], alias: Option<&ast::Alias>) -> Result<()> {
    let Some(ast::Alias { name: table, columns: names, types, span: _ }) = alias else {
        return Ok(());
    };
    refuse([(!types.is_empty(), "a column definition list")])?;
    if names.len() > columns.len() {
        let (available, specified) = (columns.len(), names.len());
        return Err(sql_error!(
            INVALID_COLUMN_REFERENCE,
            "table \"{table}\" has {available} columns available but {specified} columns specified"
        ));
    }
    columns.iter_mut().zip(names).for_each(|(column, new)| column.name = new.clone());
    Ok(())
}

/// The columns of a relation whose rows are in the slots from `first` on.
fn relation_columns(oid: Oid, columns: &[Column], first: Slot) -> Vec<Output> {
    let output = |(at, column): (usize, &Column)| Output {
        name: column.name.as_str().into(),
        expr: Expr::slot(Slot(first.0 + at), column.ty)
            .declared_as(column.declared())
            .collated(Collated::implied(column.collation, column.ty)),
        origin: Some((oid, at)),
    };
    columns.iter().enumerate().filter(|(_, column)| !column.dropped).map(output).collect()
}

/// An item for a row of a table.
pub(super) fn table_item(row: &TableSlots, name: Option<Text>) -> Item {
    let table = &row.table;
    let columns = relation_columns(table.oid, &table.columns, row.first);
    let name = name.unwrap_or_else(|| table.name.as_str().into());
    Item {
        relation: Some((table.oid, table.schema)),
        slots: row.range(),
        ..Item::new(Some(name), columns)
    }
}

impl Binder<'_, '_> {
    /// Binds one item, and brings its names into sight.
    pub(super) fn factor(
        &mut self,
        ast::FromItem { source, alias }: &ast::FromItem,
    ) -> Result<Node> {
        let (first, alias) = (self.slots.len(), alias.as_ref());
        let (node, mut item) = match source {
            ast::Source::Relation(name, span) => self.relation_item(name, *span, alias)?,
            ast::Source::Function { call, with_ordinality, spans } => {
                if alias.is_none() {
                    self.note_name(spans[0], spans[1], &derived_name(call));
                }
                self.in_place(Place::Clause("functions in FROM"), |binder| {
                    binder.function_item(call, *with_ordinality, alias)
                })?
            }
            ast::Source::Subquery { lateral, query } => {
                let first_visible = if *lateral { 0 } else { usize::MAX };
                let bound = self.in_place(Place::Clause("FROM"), |binder| {
                    binder.seeing_from(first_visible, |binder| binder.query(query))
                })?;
                self.expose(bound, first, false)?
            }
            ast::Source::Joined(left, joins) => {
                return self.nested(|binder| binder.joined(left, joins, alias));
            }
        };
        // A function has seen to a list that gives types as well.
        if alias.is_some_and(|alias| alias.types.is_empty()) {
            rename(&mut item.columns, alias)?;
        }
        item.name = alias.map(|alias| alias.name.clone()).or(item.name);
        (item.slots, item.has_alias) = (first..self.slots.len(), alias.is_some());
        if let ast::Source::Function { spans, .. } = source {
            self.note_function_item(spans[1], alias, &item);
        }
        self.note_item(item.name.as_ref(), item.relation);
        self.add_item(item)?;
        Ok(node)
    }

    pub(super) fn table_slots(&mut self, table: &Arc<Table>) -> TableSlots {
        let first = self.new_slots(table.columns.len() + 1);
        TableSlots { table: table.clone(), first }
    }

    pub(super) fn new_slots(&mut self, count: usize) -> Slot {
        let first = Slot(self.slots.len());
        (0..count).for_each(|_| _ = self.new_slot(Source::Input));
        first
    }

    pub(super) fn scan(
        &mut self,
        row: &TableSlots,
        name: &Name,
        alias: Option<&Text>,
        policies: Vec<Expr>,
    ) -> Result<Node> {
        let mut scan = Scan {
            row: TableSlots { table: self.env.access().readable(&row.table), ..*row },
            alias: alias.map(Text::to_string),
            computed_indexes: self.computed_indexes(row)?,
            wanted: Vec::new(),
            policies,
            path: None,
            partitions: None,
        };
        if row.table.partitioning.is_some() {
            refuse([(
                name.only && self.is_in_stored_text(),
                "ONLY of a partitioned table in a definition",
            )])?;
            if !name.only {
                self.reach_partitions(&mut scan)?;
            }
        }
        Ok(Node::new(Operator::Scan(Box::new(scan)), []))
    }

    pub(super) fn relation_item(
        &mut self,
        written: &Name,
        span: Span,
        alias: Option<&ast::Alias>,
    ) -> Result<(Node, Item)> {
        if written.schema.is_none()
            && let Some(Bound { node, columns }) = self.cte_scan(&written.name)?
        {
            return Ok((node, Item::new(Some(written.name.as_str().into()), columns)));
        }
        if let Some(rows) = self.transition_table(written) {
            return self.array_item(rows, &written.name);
        }
        let recorded = self.recorded_relation(span).map(|source| source.oid);
        let relation =
            self.relation(written, recorded, self.table_lock, (Privileges::SELECT, true))?;
        let is_noting = self.is_noting();
        let mut computed = |columns: &[Column]| {
            let first = self.new_slots(columns.len());
            let slots = (first.0..first.0 + columns.len()).map(Slot).collect();
            let node = Node::new(Operator::Virtual { relation: relation.clone(), slots }, []);
            (node, Item::new(None, relation_columns(relation.oid, columns, first)))
        };
        let (node, mut item) = match &relation {
            Relation::Virtual(table) => computed(&table.columns),
            Relation::Sequence(_) => computed(&Sequence::columns()),
            Relation::Composite(_) => unreachable!("the name of a type is refused"),
            // Notes need nothing from within a view but the shapes of its records.
            Relation::View(view) if is_noting && !view.has_records() => computed(&view.columns),
            Relation::View(view) => self.view(view)?,
            Relation::Table(table) => {
                let row = self.table_slots(table);
                self.note_scanned(&row);
                let policies = self.visibility(self.role, &row, PolicyCommand::Select)?;
                (
                    self.scan(&row, written, alias.map(|alias| &alias.name), policies)?,
                    self.with_current_values_if_found(table_item(&row, None), &row)?,
                )
            }
        };
        self.withhold(&relation, &mut item);
        let name = Some(relation.name.as_str().into());
        let columns_now = alias.filter(|it| !it.columns.is_empty()).map(|_| item.columns.clone());
        let item =
            Item { name, relation: Some((relation.oid, relation.schema)), columns_now, ..item };
        Ok((node, self.stored_item(&relation, span, alias, item)?))
    }

    pub(super) fn view(&mut self, view: &Arc<View>) -> Result<(Node, Item)> {
        let first = self.slots.len();
        let within = self.role_within(view);
        let role = std::mem::replace(&mut self.role, within);
        let bound = self.stored_query(&view.query);
        self.role = role;
        self.views.push(ViewUse { view: view.clone(), role, slots: first..self.slots.len() });
        let (node, mut item) = self.expose(bound?, first, view.security_barrier)?;
        item.columns.truncate(view.columns.len());
        for (at, (output, column)) in item.columns.iter_mut().zip(&view.columns).enumerate() {
            (output.name, output.origin) = (column.name.as_str().into(), Some((view.oid, at)));
        }
        Ok((node, item))
    }

    /// Makes an item of a subquery whose slots start at `first`. Each column gets a slot that the
    /// subquery fills, so that an outer join can set it to NULL.
    fn expose(&mut self, mut bound: Bound, first: usize, is_barrier: bool) -> Result<(Node, Item)> {
        self.resolve_unknowns(&mut bound)?;
        let is_merged = !is_barrier && self.is_merged(&bound, first);
        let (mut values, depth) = (Vec::new(), self.levels.len());
        for Output { expr, .. } in &mut bound.columns {
            let own =
                expr.as_slot().filter(|slot| slot.0 >= first && self.slots[slot.0].depth > depth);
            let slot = own.unwrap_or_else(|| {
                let slot = self.new_slot(Source::Input);
                values.push((slot, expr.clone()));
                slot
            });
            (expr.kind, expr.collation) =
                (crate::plan::Kind::Slot(slot), expr.collation.implicit());
            let info = &mut self.slots[slot.0];
            (info.depth, info.source) = (depth, Source::Input);
        }
        self.merged.extend(values.iter().map(|(slot, _)| *slot).filter(|_| is_merged));
        let node = bound.node.extend(values);
        let node = if is_merged {
            node
        } else {
            node.derived(Derived { is_barrier, ..Derived::default() })
        };
        Ok((node, Item::new(None, bound.columns)))
    }
}

//! Replays stored text in order to take the [`Notes`] that spelling it needs.

use std::sync::Arc;

use baton_catalog::{Index, Relation, StoredSql, Table};
use baton_syntax::ast::{self, Span};
use baton_values::{Oid, Result, Text, quote_ident};

use super::is_dropped;
use crate::bind::expr::names;
use crate::bind::scope::Item;
use crate::bind::{Binder, Lookups, Output};
use crate::plan::Kind;
use crate::speller::notes::{Notes, Reference, Rewrite, Term};
use crate::{Definitions, Environment, Holder, Purpose};

impl Notes {
    /// It reads no definition but those that it is given, so it takes no lock and never waits.
    pub fn of(
        env: &dyn Environment,
        listed: &dyn Definitions,
        sql: &StoredSql,
        holder: Holder<'_>,
    ) -> Result<Self> {
        let inputs = match holder {
            Holder::Body(routine) => Some(super::bodies::Inputs(routine)),
            _ => None,
        };
        let mut lookups = Lookups::among(env, listed);
        if let Some(inputs) = &inputs {
            lookups = lookups.with_variables(inputs);
        }
        let shared = |table: &Table| match listed.relation(table.oid) {
            Some(Relation::Table(it)) if std::ptr::eq(&**it, table) => it.clone(),
            _ => Arc::new(table.clone()),
        };
        let (query, expr) =
            (|| baton_syntax::query(&sql.text), || baton_syntax::expression(&sql.text));
        let mut binder = Binder::new(&mut lookups);
        match holder {
            Holder::View => binder.take_notes(sql, |it| it.view_query(&query()?)),
            Holder::Body(_) => binder.take_notes(sql, |it| it.statement(&query()?, &[])),
            Holder::Policy(table) => {
                binder.take_notes(sql, |it| it.lone_policy(&shared(table), &expr()?))
            }
            Holder::Trigger(table) => {
                binder.take_notes(sql, |it| it.trigger_condition(&shared(table), &expr()?))
            }
            Holder::Table(table) => binder.notes_of_expression(sql, &shared(table), &expr()?),
            Holder::DomainCheck(base) => {
                binder.take_notes(sql, |it| it.domain_check(base, &expr()?, Kind::Element))
            }
            Holder::Default => {
                binder.take_notes(sql, |it| it.schema_expr(None, &expr()?, Purpose::Default))
            }
        }
    }
}

impl Binder<'_, '_> {
    pub(super) fn notes_of_expression(
        &mut self,
        sql: &StoredSql,
        table: &Arc<Table>,
        expr: &ast::Expr,
    ) -> Result<Notes> {
        self.take_notes(sql, |binder| {
            let row = binder.table_slots(table);
            binder.schema_expr(Some(&row), expr, Purpose::Transform)
        })
    }

    pub(super) fn take_notes<T>(
        &mut self,
        sql: &StoredSql,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Notes> {
        self.replaying(sql, |binder| {
            binder.stored.as_mut().expect("it is replaying").notes = Some(Box::default());
            bind(binder)?;
            Ok(binder.notes().map(std::mem::take).unwrap_or_default())
        })
    }
}

/// These do nothing unless notes are being taken.
impl Binder<'_, '_> {
    pub(in crate::bind) fn notes(&mut self) -> Option<&mut Notes> {
        self.stored.as_mut()?.notes.as_deref_mut()
    }

    pub(in crate::bind) fn is_noting(&self) -> bool {
        self.stored.as_ref().is_some_and(|stored| stored.notes.is_some())
    }

    /// The start of the item's mark, if it is a relation.
    pub(super) fn written_at(&self, item: &Item) -> Option<usize> {
        let notes = self.stored.as_ref()?.notes.as_ref().filter(|_| item.relation.is_some())?;
        notes.relations.range(item.slots.clone()).next_back().map(|(_, start)| *start)
    }

    /// Notes a column's name, which stands for `output`.
    pub(super) fn note_column(&mut self, parts: &[ast::Ident], output: &Output) {
        let is_column = |level| matches!(self.unqualified_column(level, &output.name), Ok(Some(_)));
        match parts {
            [_] if !output.expr.ty.is_row() || self.visible_levels().any(is_column) => {}
            [only] => {
                self.note_reference(parts);
                self.note_own_row(only);
                self.note_plain_row(parts, only.span);
            }
            _ => self.note_reference(&parts[..parts.len() - 1]),
        }
    }

    pub(in crate::bind) fn note_item(&mut self, name: Option<&Text>, relation: Option<(Oid, Oid)>) {
        if let (Some(notes), Some(name)) = (self.notes(), name) {
            notes.items.push((name.clone(), relation.map(|(oid, _)| oid)));
        }
    }

    /// Notes `table` or `schema.table`, if that names a relation.
    pub(in crate::bind) fn note_reference(&mut self, parts: &[ast::Ident]) {
        if !self.is_noting() {
            return;
        }
        let Ok(item) = self.item(&names(parts)) else { return };
        let is_own = self.is_own(item) && !item.has_alias;
        let (relation, bytes) =
            (self.written_at(item), parts[0].span.through(parts[parts.len() - 1].span).bytes());
        let notes = self.notes().expect("it is noting");
        if is_own {
            notes.own_references.push(bytes);
        } else if let Some(relation) = relation {
            let has_schema = parts.len() > 1;
            notes.references.insert(bytes.start, Reference { bytes, relation, has_schema });
        }
    }

    /// Notes the name of an expression that has no alias. One would go at the end of `written`.
    pub(in crate::bind) fn note_name(&mut self, expr: Span, written: Span, name: &Text) {
        if let Some(notes) = self.notes() {
            let named = Rewrite::Named { expr: expr.bytes(), name: name.clone() };
            notes.rewrite(written.bytes(), named);
        }
    }

    /// `columns` are the join's, under the names that the alias gives them.
    pub(in crate::bind) fn note_join_alias(&mut self, alias: &ast::Alias, columns: &[Output]) {
        let listed = &columns[..alias.columns.len()];
        let Some(notes) = self.notes().filter(|_| listed.iter().any(is_dropped)) else {
            return;
        };
        let live = listed.iter().filter(|column| !is_dropped(column));
        let spelled = match live.map(|it| quote_ident(&it.name)).collect::<Vec<_>>().join(", ") {
            list if list.is_empty() => quote_ident(&alias.name),
            list => format!("{}({list})", quote_ident(&alias.name)),
        };
        notes.join_aliases.insert(alias.span.bytes().start, (alias.span.bytes(), spelled));
    }

    /// Notes the index of a constraint without which the text would not bind.
    pub(in crate::bind) fn note_key(&mut self, index: Option<&Index>) {
        self.notes().into_iter().for_each(|notes| notes.keys.extend(index.map(|it| it.oid)));
    }

    pub(in crate::bind) fn note_count(&mut self, count: &ast::Expr) {
        if let (Some(notes), ast::Expr::Literal(ast::Literal::String(_, written))) =
            (self.notes(), count)
        {
            notes.counts.push(written.bytes().start);
        }
    }

    /// Notes the comparison that has just been bound, as it would be without a `NOT`.
    pub(in crate::bind) fn note_term(
        &mut self,
        junction: &'static str,
        (value, operator, operands): (Span, &'static str, &[Span]),
    ) {
        if let Some(notes) = self.notes() {
            notes.terms.push(notes.term(junction, (value, operator, operands)));
        }
    }

    /// Follows the last of those comparisons.
    pub(in crate::bind) fn note_terms_of(&mut self, written: &ast::Operands, negated: bool) {
        let Some(notes) = self.notes() else { return };
        let (value, terms) = (written.value.bytes(), std::mem::take(&mut notes.terms));
        if let Some(terms) = notes.if_mixed(value.clone(), terms) {
            notes.rewrite(written.whole.bytes(), Rewrite::Split { value, negated, terms });
        }
    }

    /// The comparison of a `CASE`'s operand that has just been bound.
    pub(in crate::bind) fn branch_term(
        &mut self,
        written: &ast::Operands,
        at: usize,
    ) -> Option<Term> {
        let operands = &written.others[at..=at];
        Some(self.notes()?.term("WHEN", (written.value, "IS NOT DISTINCT FROM", operands)))
    }

    pub(in crate::bind) fn note_branches(&mut self, written: &ast::Operands, terms: Vec<Term>) {
        let value = written.value.bytes();
        if let Some(notes) = self.notes()
            && let Some(terms) = notes.if_mixed(value.clone(), terms)
        {
            notes.rewrite(written.whole.bytes(), Rewrite::Branches { value, terms });
        }
    }
}

//! Records which fields of records and composites stored text takes.

use baton_catalog::{Source, SourceColumn};
use baton_syntax::ast;
use baton_values::{Result, RowType, Type};

use super::as_recorded;
use crate::bind::scope::Item;
use crate::bind::{Binder, Output};
use crate::plan::Expr;
use crate::speller::notes::{Field, FunctionItem, Rewrite};

impl Binder<'_, '_> {
    /// Binds a value whose fields are about to be named.
    pub(in crate::bind) fn taken_apart(&mut self, record: &ast::Expr) -> Result<Expr> {
        self.taking_rows_apart(true, |it| it.expr(record))
    }

    /// A whole row that is taken apart has the columns that the text knows. Any other has today's.
    pub(in crate::bind) fn taking_rows_apart<T>(
        &mut self,
        is_so: bool,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer = std::mem::replace(&mut self.takes_rows_apart, is_so);
        let bound = bind(self);
        self.takes_rows_apart = outer;
        bound
    }

    /// Notes the record of a `(record).*`, if it comes from a column or has a row type.
    pub(in crate::bind) fn note_all_fields(&mut self, record: &Expr) {
        if let (Type::Composite(relation), Some(recording)) = (record.ty, self.recorder()) {
            let fields = recording.row_types[&relation].columns.iter();
            recording.columns_read.extend(fields.map(|field| (relation, field.position)));
            recording.expanded_types.insert(relation);
        }
        let is_column = record.any(&mut |it| {
            it.ty.relation().is_some() || it.ty == Type::Record && it.as_slot().is_some()
        });
        let shape = self.shape_of(record).filter(|_| is_column);
        self.stored.iter_mut().for_each(|stored| stored.expanded_records.extend(shape.clone()));
    }

    /// Notes a row type whose fields the text can name.
    pub(in crate::bind) fn note_row_type(&mut self, row: &RowType) {
        let Some(recording) = self.recorder() else { return };
        let columns = row.shape.iter().zip(&row.fields).map(|((name, _), field)| SourceColumn {
            position: field.position,
            name: name.to_string(),
            is_read: false,
        });
        let (oid, schema, name) = (row.oid, String::new(), row.name.clone());
        recording.row_types.entry(oid).or_insert_with(|| Source {
            has_text_address: false,
            oid,
            schema,
            name,
            columns: columns.collect(),
        });
    }

    /// Notes that it names one of the fields that [`Binder::fields`] has given.
    pub(in crate::bind) fn note_field(&mut self, record: &Expr, at: usize) {
        if let (Type::Composite(relation), Some(recording)) = (record.ty, self.recorder()) {
            recording
                .columns_read
                .insert((relation, recording.row_types[&relation].columns[at].position));
        }
    }

    /// Makes the columns of an item in `FROM` from a composite's fields: those that the text knows.
    pub(in crate::bind) fn known_fields(
        &mut self,
        row: &RowType,
        mut fields: Vec<Output>,
    ) -> Vec<Output> {
        if self.stored.is_none() {
            return fields;
        }
        for (column, field) in fields.iter_mut().zip(&row.fields) {
            column.origin = Some((row.oid, field.position));
        }
        let then = self.replayed().and_then(|it| it.row_types.iter().find(|it| it.oid == row.oid));
        let Some(then) = then else { return fields };
        let Item { columns, columns_now, .. } = as_recorded(Item::new(None, fields), then, false);
        if let (Some(notes), Some(now)) = (self.notes(), columns_now) {
            // New fields come last.
            let mut now = now.into_iter().map(|it| it.name);
            let kept = |then: &Output| then.origin.and_then(|_| now.next());
            notes
                .fields
                .extend(columns.iter().map(kept).map(|it| it.map_or(Field::Dropped, Field::Kept)));
            notes.fields.extend(now.map(Field::New));
        }
        columns
    }

    /// Notes a function in `FROM`, if the fields of its rows are no longer those that the text knows.
    pub(in crate::bind) fn note_function_item(
        &mut self,
        call: ast::Span,
        alias: Option<&ast::Alias>,
        item: &Item,
    ) {
        let Some(notes) = self.notes() else { return };
        let listed = alias.map_or(0, |alias| alias.columns.len());
        let mut known = item.columns.iter().map(|it| it.name.clone()).enumerate();
        let (mut columns, mut has_changed) = (Vec::new(), false);
        for field in std::mem::take(&mut notes.fields) {
            match field {
                Field::Kept(now) => {
                    let (at, name) = known.next().expect("the text knows it");
                    has_changed |= at >= listed && name != now;
                    columns.push(Field::Kept(name));
                }
                Field::Dropped => _ = known.next(),
                Field::New(_) => {
                    has_changed = true;
                    columns.push(field);
                }
            }
        }
        columns.extend(known.map(|(_, name)| Field::Kept(name)));
        if let Some(name) = item.name.clone().filter(|_| has_changed) {
            let item =
                FunctionItem { call: call.bytes(), name, columns, slots: item.slots.clone() };
            let whole = call.through(alias.map_or(call, |alias| alias.span));
            notes.rewrite(whole.bytes(), Rewrite::Function(item));
        }
    }
}

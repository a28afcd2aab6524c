//! Notes where an expression reads its own table's row, which can have no alias. Such text must be
//! spelled with the names that the table and its columns have now.

use std::ops::Range;

use baton_syntax::ast;
use baton_values::{Text, Type, quote_ident};

use crate::bind::scope::Item;
use crate::bind::{Binder, Output};
use crate::plan::Expr;
use crate::speller::notes::{Owner, Rewrite, StarColumn};

impl Binder<'_, '_> {
    /// Whether the item is the table of the expression, or a trigger's `OLD` or `NEW`.
    pub(super) fn is_own(&self, item: &Item) -> bool {
        self.is_noting()
            && self.replayed().is_some_and(|binding| binding.own_table.is_some())
            && item.relation.is_some()
            && self.written_at(item).is_none()
    }

    fn own_items(&self) -> impl Iterator<Item = &Item> {
        let outermost = self.is_noting().then(|| self.visible_levels().last()).flatten();
        outermost.into_iter().flat_map(|it| &self.levels[it].items).filter(|it| self.is_own(it))
    }

    /// How to name one of those rows' columns in place of a `*`.
    pub(super) fn own_star_column(&self, column: &Output) -> Option<StarColumn> {
        let (item, name) = self.own_items().find_map(|it| Some((it, name_now(it, column)?)))?;
        let owner = if item.has_alias { Owner::Item(item.name.clone()?, None) } else { Owner::Own };
        // Only a policy has select lists, where the name matters.
        let alias =
            Some(column.name.clone()).filter(|it| *it != name && !self.policy_rows.is_empty());
        Some(StarColumn { owner: Some(owner), name, alias })
    }

    /// Notes a bare name that stands for one of those rows.
    pub(super) fn note_own_row(&mut self, written: &ast::Ident) {
        let Ok(item) = self.item(std::slice::from_ref(&written.name)) else { return };
        let (is_own, alias) = (self.is_own(item), item.name.clone().filter(|_| item.has_alias));
        if let Some(notes) = self.notes().filter(|_| is_own) {
            let bytes: Range<usize> = written.span.bytes();
            let is_listed = notes.listed.contains(&bytes.start);
            notes.rewrite(bytes, Rewrite::OwnRow { alias, is_listed });
        }
    }

    /// Notes an item of a select list or of a `ROW`, where a `*` would be expanded.
    pub(in crate::bind) fn note_listed(&mut self, item: &ast::Expr) {
        if let (Some(notes), ast::Expr::Column(parts)) = (self.notes(), item.unnested()) {
            notes.listed.insert(parts[0].span.bytes().start);
        }
    }

    /// Notes an item of a `ROW` that stands for `columns`, if those are no longer all of its row's, and
    /// parentheses keep a list from taking its place.
    pub(in crate::bind) fn note_own_fields(&mut self, item: &ast::Expr, columns: &[Output]) {
        let has_grown = |it: &Item| it.columns_now.iter().any(|now| now.len() > columns.len());
        if !self.own_items().any(has_grown) {
            return;
        }
        let (row, is_star) = match (item, item.unnested()) {
            (_, ast::Expr::Access(root, path)) if path.len() == 1 => (root.unnested(), false),
            (ast::Expr::Nested(_), star) => (star, true),
            _ => return,
        };
        let written = match row {
            ast::Expr::Column(parts) if let [only] = &parts[..] => only.span,
            ast::Expr::Star(_, written) => *written,
            _ => return,
        };
        let columns = columns.iter().map(|it| self.own_star_column(it)).collect();
        if let (Some(notes), Some(columns)) = (self.notes(), columns) {
            notes.rewrite(written.bytes(), Rewrite::OwnFields { columns, is_star });
        }
    }

    /// Notes the name of a field, if the record is one of those rows.
    pub(in crate::bind) fn note_own_field(&mut self, record: &Expr, field: &ast::Ident) {
        let now = self.renamed_field(record, &field.name);
        if let (Some(notes), Some(now)) = (self.notes(), now) {
            notes.rewrite(field.span.bytes(), Rewrite::Name(quote_ident(&now)));
        }
    }

    /// Has `column(row)` spelled as `((row).column)`. The column's new name may be a function's too.
    pub(in crate::bind) fn note_called_field(&mut self, record: &Expr, call: &ast::Call) {
        let now = self.renamed_field(record, &call.name.name);
        if let (Some(notes), Some(now)) = (self.notes(), now) {
            notes.rewrite(call.span.bytes(), Rewrite::Name(String::new()));
            notes.rewrite(call.arg_spans[0].bytes(), Rewrite::Field(now));
        }
    }

    fn renamed_field(&self, record: &Expr, name: &str) -> Option<Text> {
        let renamed = |item: &Item| {
            let column = item.columns.iter().find(|it| it.name == name)?;
            let names = item.columns.iter().map(|it| &it.name);
            let is_its_row = self.shape_of(record)?.iter().map(|(name, _)| name).eq(names)
                && record.reads(|slot| item.slots.contains(&slot.0));
            name_now(item, column).filter(|now| is_its_row && *now != name)
        };
        self.own_items().filter(|_| record.ty == Type::Record).find_map(renamed)
    }
}

fn name_now(item: &Item, column: &Output) -> Option<Text> {
    Some(item.columns_now.as_ref()?.iter().find(|it| it.expr == column.expr)?.name.clone())
}

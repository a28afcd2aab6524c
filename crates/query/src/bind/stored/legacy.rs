//! Where text that an earlier release stored keeps the meaning that that release gave it.

use baton_catalog::{Mark, Meaning, Source};
use baton_syntax::ast::{Ident, Span};
use baton_values::{Result, Type};

use super::{Mode, StoredText};
use crate::bind::Binder;
use crate::bind::expr::names;
use crate::bind::scope::Item;
use crate::speller::notes::Rewrite;

pub(super) fn read_as_hosts(source: &Source) -> Vec<usize> {
    source.columns.iter().map(|it| it.position).filter(|at| source.reads_host_of(*at)).collect()
}

impl Binder<'_, '_> {
    /// Whether a `NULLIF` keeps the type of its date or time, where earlier releases gave a `wider`.
    pub(in crate::bind) fn keeps_type(&mut self, call: Span, wider: Type) -> bool {
        let (start, is_new) = (call.bytes().start, !self.env.is_upgrading());
        if let Some(recording) = self.recorder().filter(|_| is_new) {
            recording.mark(start..start + "NULLIF".len(), Meaning::KeepsType);
        }
        let keeps = match &self.stored {
            Some(StoredText { mode: Mode::Recording(_), .. }) => is_new,
            Some(replayed) => replayed.recorded(start).is_some(),
            None => true,
        };
        if let Some(notes) = self.notes().filter(|_| !keeps) {
            notes.rewrite(call.bytes(), Rewrite::Cast(wider));
        }
        keeps
    }

    /// Whether `(SELECT * FROM t)` is named after its column. Earlier releases gave it another name,
    /// which the rest of their stored text may use.
    pub(in crate::bind) fn names_after_stars(&mut self) -> bool {
        let is_new = !self.env.is_upgrading();
        if let Some(recording) = self.recorder() {
            recording.names_after_stars = is_new;
            return is_new;
        }
        let says_so = |mark: &Mark| mark.meaning == Meaning::NamesAfterStars;
        self.replayed().is_none_or(|binding| binding.marks.iter().rev().any(says_so))
    }

    /// Whether the whole row of a relation in `FROM` has that relation's row type. In an expression of a
    /// table it has not, since the table's stored columns may be changing.
    pub(in crate::bind) fn has_row_types(&mut self) -> bool {
        if baton_host::planted!("plain-records")
            && self.env.access().directory().schema_named("past").is_some()
        {
            return false;
        }
        let is_new = !self.env.is_upgrading();
        if let Some(recording) = self.recorder() {
            recording.has_row_types = is_new && recording.own_table.is_none();
            return recording.has_row_types;
        }
        self.replayed().is_none_or(|binding| binding.has_row_types)
    }

    /// Makes texts of the addresses at these positions of a relation.
    pub(super) fn with_hosts(&mut self, mut item: Item, hosts: &[usize]) -> Result<Item> {
        for column in &mut item.columns {
            if column.origin.is_some_and(|(_, position)| hosts.contains(&position)) {
                column.expr = self.scalar("host", vec![column.expr.take()])?;
            }
        }
        Ok(item)
    }

    /// Notes values that take a common type. Rows of two relations no longer have one.
    pub(in crate::bind) fn note_unified(&mut self, ty: Type, count: usize) {
        self.notes().into_iter().for_each(|it| it.mixes_records |= ty == Type::Record && count > 1);
    }

    /// Notes a relation's whole row, if it is a `record` only because the text is old.
    pub(in crate::bind) fn note_plain_row(&mut self, table: &[Ident], written: Span) {
        if !self.is_noting() || self.takes_rows_apart || self.has_row_types() {
            return;
        }
        let is_query = self.replayed().is_some_and(|it| it.own_table.is_none());
        let item = self.item(&names(table)).ok().filter(|it| is_query && it.relation.is_some());
        let columns = item.and_then(|it| it.columns_now.as_ref()).filter(|it| !it.is_empty());
        let columns = columns.map(|all| all.iter().map(|it| it.name.clone()).collect());
        if let (Some(notes), Some(columns)) = (self.notes(), columns) {
            notes.rewrite(written.bytes(), Rewrite::PlainRow(columns));
        }
    }

    /// Whether it is text in which an earlier release let `schema.table` stand for any alias.
    pub(in crate::bind) fn has_loose_schemas(&self) -> bool {
        let mut marks = self.replayed().into_iter().flat_map(|binding| &binding.marks);
        marks.any(|mark| matches!(mark.meaning, Meaning::SchemaOf(_)))
    }

    /// Whether the text is stored already. Earlier releases took some calls that are now refused, and their
    /// tables must stay readable.
    pub(in crate::bind) fn was_accepted_before(&self) -> bool {
        self.is_replaying() || self.env.is_upgrading()
    }
}

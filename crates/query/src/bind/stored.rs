//! Binds the SQL that definitions hold, so that it always means what it meant at first.
//!
//! When a definition is made, the binder *records* each thing that it takes from the catalog or the
//! session, under its place in the text. When the definition is used, it *replays* that record in
//! place of asking again. See [`StoredSql`].

pub(crate) mod bodies;
mod calls;
mod fields;
mod legacy;
mod literals;
mod noting;
mod own_rows;
pub(super) mod strings;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use baton_catalog::{
    Binding, Declared, Facility, Implied, Mark, Meaning, Relation, Source, SourceColumn, StoredSql,
    spell_star,
};
use baton_syntax::ast::{self, BaseType, Span};
use baton_values::{Cast, Oid, Result, Text, Type, Value, sql_error};

use super::expr::names;
use super::from::rename;
use super::scope::{Item, column_among};
use super::{Binder, Output};
use crate::plan::{Expr, Kind, Op, Shape};
use crate::speller::notes::{Notes, Owner, StarColumn};

/// The stored text that is being bound.
pub(super) struct StoredText {
    /// The quoted literals that are still to get their types or domains, each with its place in the text.
    /// They are told apart by address, since an expression has no room for a place.
    literals: BTreeMap<*const u8, (Text, Range<usize>)>,
    /// See [`crate::QueryResults::expanded_records`].
    pub expanded_records: Vec<Shape>,
    mode: Mode,
    /// Set while it is replayed in order to be spelled.
    notes: Option<Box<Notes>>,
}

enum Mode {
    Recording(Box<Recording>),
    Replaying(Arc<Binding>),
}

#[derive(Default)]
struct Recording {
    text: String,
    own_table: Option<Source>,
    /// By their starts, because parts of a query are bound twice.
    marks: BTreeMap<usize, Mark>,
    bare_names: BTreeSet<String>,
    columns_read: BTreeSet<(Oid, usize)>,
    /// The start of each relation's mark, by the relation's last slot.
    relations: BTreeMap<usize, usize>,
    implied: Implied,
    names_after_stars: bool,
    has_row_types: bool,
    row_types: BTreeMap<Oid, Source>,
    expanded_types: BTreeSet<Oid>,
}

impl Recording {
    fn mark(&mut self, bytes: Range<usize>, meaning: Meaning) {
        self.marks.insert(bytes.start, Mark { bytes, meaning });
    }

    fn finish(self, results: Vec<String>) -> StoredSql {
        let mut marks: Vec<_> = self.marks.into_values().collect();
        let mut row_types = Vec::from_iter(self.row_types.into_values());
        let relations = marks.iter_mut().filter_map(|mark| match &mut mark.meaning {
            Meaning::Relation(source) => Some(source),
            _ => None,
        });
        for Source { oid, columns, .. } in relations.chain(&mut row_types) {
            for column in columns {
                column.is_read = self.columns_read.contains(&(*oid, column.position));
            }
        }
        let end = self.text.len();
        if self.names_after_stars {
            marks.push(Mark { bytes: end..end, meaning: Meaning::NamesAfterStars });
        }
        if self.implied != Implied::default() {
            marks.push(Mark { bytes: end..end, meaning: Meaning::Implied(self.implied) });
        }
        let bare_names = self.bare_names.into_iter().collect();
        let binding = Binding {
            own_table: self.own_table,
            marks,
            bare_names,
            results,
            has_row_types: self.has_row_types,
            row_types,
            expanded_types: self.expanded_types,
        };
        StoredSql { text: self.text, binding: Some(Arc::new(binding)) }
    }
}

impl StoredText {
    fn new(mode: Mode) -> Self {
        Self { literals: BTreeMap::new(), expanded_records: Vec::new(), mode, notes: None }
    }

    /// What was recorded for the text that starts here.
    fn recorded(&self, start: usize) -> Option<&Meaning> {
        let Mode::Replaying(binding) = &self.mode else { return None };
        let at = binding.marks.binary_search_by_key(&start, |mark| mark.bytes.start).ok()?;
        Some(&binding.marks[at].meaning)
    }
}

impl Binder<'_, '_> {
    /// Binds `text` for the first time. `bind` returns the names of a query's columns.
    pub(crate) fn recording(
        &mut self,
        text: &str,
        bind: impl FnOnce(&mut Self) -> Result<Vec<String>>,
    ) -> Result<StoredSql> {
        let recording = Recording { text: text.to_owned(), ..Recording::default() };
        self.stored = Some(StoredText::new(Mode::Recording(Box::new(recording))));
        let results = bind(self)?;
        let Some(Mode::Recording(recording)) = self.stored.take().map(|stored| stored.mode) else {
            unreachable!("whatever replays other text puts the recording back")
        };
        let sql = recording.finish(results);
        self.env.access().require_released_marks(&sql).map(|()| sql)
    }

    /// Refuses to record a call of a built-in function or operator that the release before lacks.
    pub(super) fn require_released(&self, name: &str, params: &[Type]) -> Result<()> {
        match self.is_recording() {
            true => self.env.access().require_released(Facility::Call(name, params)),
            false => Ok(()),
        }
    }

    pub(super) fn replaying<T>(
        &mut self,
        sql: &StoredSql,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let Some(binding) = sql.binding.clone() else {
            let text = &sql.text;
            let error = sql_error!(INVALID_OBJECT_DEFINITION, "a stored definition is not valid");
            return Err(error
                .with_detail(format!("The upgrade from version 0.1 could not bind: {text}"))
                .with_hint("Drop the view, index, constraint or default, and make it again."));
        };
        let outer = self.stored.replace(StoredText::new(Mode::Replaying(binding)));
        let bound = bind(self);
        self.stored = outer;
        bound
    }

    fn recorder(&mut self) -> Option<&mut Recording> {
        match &mut self.stored {
            Some(StoredText { mode: Mode::Recording(it), .. }) => Some(it),
            _ => None,
        }
    }

    pub(super) fn is_recording(&self) -> bool {
        matches!(self.stored, Some(StoredText { mode: Mode::Recording(_), .. }))
    }

    fn replayed(&self) -> Option<&Binding> {
        match &self.stored.as_ref()?.mode {
            Mode::Replaying(binding) => Some(binding),
            Mode::Recording(_) => None,
        }
    }

    pub(super) fn is_replaying(&self) -> bool {
        self.replayed().is_some()
    }

    /// The relation that a name in `FROM` stood for.
    pub(super) fn recorded_relation(&self, name: Span) -> Option<&Source> {
        match self.stored.as_ref()?.recorded(name.bytes().start)? {
            Meaning::Relation(source) => Some(source),
            _ => None,
        }
    }

    /// The user's routine that the name in a call stood for.
    pub(super) fn recorded_routine(&self, name: Span) -> Option<Oid> {
        match self.stored.as_ref()?.recorded(name.bytes().start)? {
            Meaning::Routine(oid) => Some(*oid),
            _ => None,
        }
    }

    pub(super) fn record_routine(&mut self, name: Span, oid: Oid) {
        self.recorder().into_iter().for_each(|it| it.mark(name.bytes(), Meaning::Routine(oid)));
    }

    /// Whether the text knows this relation as being in a schema of this name.
    pub(super) fn was_in_schema(&self, relation: Oid, schema: &str) -> Option<bool> {
        let Binding { own_table, marks, .. } = self.replayed()?;
        let is_it = |source: &Source| source.oid == relation && source.schema == schema;
        let in_from = |mark: &Mark| matches!(&mark.meaning, Meaning::Relation(it) if is_it(it));
        Some(own_table.as_ref().is_some_and(is_it) || marks.iter().any(in_from))
    }

    /// Records the name and the columns of a relation in `FROM`, or gives it those that it had.
    pub(super) fn stored_item(
        &mut self,
        relation: &Relation,
        name: Span,
        alias: Option<&ast::Alias>,
        mut item: Item,
    ) -> Result<Item> {
        let last_slot = self.slots.len().saturating_sub(1);
        if let Some(notes) = self.notes() {
            notes.relations.entry(last_slot).or_insert(name.bytes().start);
            notes.aliased.extend(alias.map(|_| name.bytes().start));
        }
        if let Some(source) = self.recorded_relation(name) {
            // A later version may put a system table's columns in other places.
            let item = as_recorded(item, source, matches!(relation, Relation::Virtual(_)));
            let hosts = legacy::read_as_hosts(source);
            return self.with_hosts(item, &hosts);
        }
        if !self.is_recording() {
            return Ok(item);
        }
        rename(&mut item.columns, alias)?;
        let known_as = alias.map_or(relation.name.as_str().into(), |alias| alias.name.clone());
        let source = self.known_as(&item, &known_as, &item.columns);
        let bytes = name.through(alias.map_or(name, |alias| alias.span)).bytes();
        let hosts = legacy::read_as_hosts(&source);
        let recording = self.recorder().expect("it is recording");
        recording.relations.insert(last_slot, bytes.start);
        recording.mark(bytes, Meaning::Relation(source));
        self.with_hosts(item, &hosts)
    }

    /// The same for the table that an expression belongs to.
    pub(super) fn own_item(&mut self, item: Item) -> Item {
        if let Some(source) = self.replayed().and_then(|binding| binding.own_table.as_ref()) {
            return as_recorded(item, source, false);
        }
        if self.is_recording() {
            let source = self.known_as(&item, item.name.as_deref().unwrap_or_default(), &[]);
            self.recorder().expect("it is recording").own_table = Some(source);
        }
        item
    }

    fn known_as(&self, item: &Item, name: &str, columns: &[Output]) -> Source {
        let (oid, schema) = item.relation.expect("the item is a relation");
        let schema = self.env.access().directory().schema_name(schema).to_owned();
        let columns = columns.iter().filter_map(source_column).collect();
        let has_text_address = oid == Source::ACTIVITY && self.env.is_upgrading();
        Source { oid, schema, name: name.to_owned(), columns, has_text_address }
    }

    /// Resolves `column`, `table.column` or `schema.table.column`, as it is written.
    pub(super) fn written_column(&mut self, parts: &[ast::Ident]) -> Result<Expr> {
        let output = match parts {
            [only] => self.column(std::slice::from_ref(&only.name)),
            _ => self.column(&names(parts)),
        }?;
        if self.is_recording() {
            self.record_column(parts, &output)?;
        } else if self.is_noting() {
            self.note_column(parts, &output);
        }
        Ok(output.expr)
    }

    fn record_column(&mut self, parts: &[ast::Ident], output: &Output) -> Result<()> {
        let relation = match parts {
            [_] => None,
            _ => self.item(&names(&parts[..parts.len() - 1]))?.relation,
        };
        self.note_read(output, relation.is_none());
        if self.is_of_policys_subquery(&output.expr) {
            return Ok(());
        }
        // `OLD` and `NEW` keep their names, whatever their table is called.
        let is_of_trigger = self.level().place == super::triggers::CONDITION;
        let recording = self.recorder().expect("it is recording");
        let bytes =
            |parts: &[ast::Ident]| parts[0].span.through(parts[parts.len() - 1].span).bytes();
        match (&mut recording.own_table, source_column(output)) {
            (Some(own), Some(column)) => {
                let at = own_column(own, column);
                let marked = if is_of_trigger { &parts[parts.len() - 1..] } else { parts };
                recording.mark(bytes(marked), Meaning::OwnColumn(at));
            }
            _ if is_of_trigger => {}
            (Some(_), None) if parts.len() > 1 => {
                recording.mark(bytes(&parts[..parts.len() - 1]), Meaning::OwnTable);
            }
            (Some(_), None) if output.expr.ty == Type::Record => {
                recording.mark(bytes(parts), Meaning::OwnTable);
            }
            _ => {}
        }
        Ok(())
    }

    /// Notes that the text reads a column, and whether it names it without its table.
    pub(super) fn note_read(&mut self, column: &Output, is_bare: bool) {
        if let Some(recording) = self.recorder() {
            recording.columns_read.extend(column.origin);
            recording.bare_names.extend(is_bare.then(|| column.name.to_string()));
        }
    }

    /// Notes a name that stands for an output column only while no input column has it.
    pub(super) fn note_bare_name(&mut self, name: &str) {
        if let Some(recording) = self.recorder() {
            recording.bare_names.insert(name.to_owned());
        }
    }

    /// The fields of an item's whole row. As in PostgreSQL, a table's are those that it has now.
    pub(super) fn whole_row_columns(&mut self, item: &mut Item) -> Vec<Output> {
        let mut then = std::mem::take(&mut item.columns);
        match item.relation {
            Some(_) if !self.takes_rows_apart => self.note_needed_whole(item.slots.clone()),
            None if !item.is_join => {
                let slots = item.whole.is_none().then(|| item.slots.clone());
                self.notes().into_iter().for_each(|notes| notes.expanded.extend(slots.clone()));
            }
            _ => self.note_expanded(item.slots.clone()),
        }
        if !self.takes_rows_apart {
            then.retain(|column| !(item.is_join && is_dropped(column)));
            return item.columns_now.take().unwrap_or(then);
        }
        self.note_unnamed(&then);
        then
    }

    /// Records columns that the text reads without naming them.
    fn note_unnamed(&mut self, columns: &[Output]) {
        for column in columns {
            self.note_read(column, false);
            if self.is_of_policys_subquery(&column.expr) {
                continue;
            }
            let own = self.recorder().and_then(|recording| recording.own_table.as_mut());
            own.zip(source_column(column)).map(|(own, column)| own_column(own, column));
        }
    }

    /// Records the columns that a `*` stands for. `takes_list` says that a list could stand there.
    pub(super) fn note_star(
        &mut self,
        (table, star): (&[ast::Ident], Span),
        takes_list: bool,
        columns: &[Output],
    ) {
        if !self.is_recording() && !self.is_noting() {
            return;
        }
        let list: Option<Vec<_>> = columns.iter().map(|it| self.reference_to(it)).collect();
        let list = list.filter(|list| !list.is_empty() && takes_list);
        if let Some(notes) = self.notes() {
            match list {
                Some(list) => _ = notes.stars.insert(star.bytes().start, list),
                None => {
                    for column in columns {
                        column.expr.each_slot(|it| notes.expanded.push(it.0..it.0 + 1));
                    }
                    self.note_reference(table);
                }
            }
            return;
        }
        self.note_unnamed(columns);
        if list.is_none() {
            // A table may have no column in the star yet, if it has none beyond those of a `USING`.
            let is_in_star = |item: &&Item| {
                item.qualified_only
                    || item.columns.is_empty()
                    || item.columns.iter().any(|own| columns.iter().any(|it| it.expr == own.expr))
            };
            let items = self.levels.iter().flat_map(|level| &level.items);
            let tables = items.filter(|item| item.relation.is_some() || item.is_join);
            for slots in tables.filter(is_in_star).map(|it| it.slots.clone()).collect::<Vec<_>>() {
                self.note_expanded(slots);
            }
        }
        let recording = self.recorder().expect("it is recording");
        let written = &recording.text[star.bytes()];
        let spelled =
            list.map(|list| spell_star(written, list.iter().map(|it| it.spell("", |_| None))));
        recording.mark(star.bytes(), Meaning::Star(spelled));
    }

    pub(super) fn note_natural_join(&mut self) {
        if let Some(recording) = self.recorder() {
            recording.implied.has_natural_join = true;
        }
    }

    /// Adds the relations in these slots to [`Implied::expanded`].
    pub(super) fn note_expanded(&mut self, slots: Range<usize>) {
        self.notes().into_iter().for_each(|notes| notes.expanded.push(slots.clone()));
        if let Some(Recording { relations, implied, .. }) = self.recorder() {
            implied.expanded.extend(relations.range(slots).map(|(_, start)| start));
        }
    }

    /// Adds the relation in these slots to [`Implied::needed_whole`].
    pub(super) fn note_needed_whole(&mut self, slots: Range<usize>) {
        if let Some(Recording { relations, implied, .. }) = self.recorder() {
            implied.needed_whole.extend(relations.range(slots).map(|(_, start)| start));
        }
    }

    /// How this query could name a column of one of its items, if it could.
    fn reference_to(&mut self, column: &Output) -> Option<StarColumn> {
        if let Some(own) = self.own_star_column(column) {
            return Some(own);
        }
        // A policy's own table can have no alias, so it goes by the names that it has now.
        if let Some(row) = self.policy_rows.last()
            && let Some(at) = column.expr.as_slot().and_then(|slot| row.position(slot))
        {
            let (table, name) = (row.table.name.as_str(), row.table.columns[at].name.as_str());
            let alias = Some(column.name.clone()).filter(|then| then != name);
            return Some(StarColumn {
                owner: Some(Owner::Item(table.into(), None)),
                name: name.into(),
                alias,
            });
        }
        let is_it = |found: Option<&Output>| found.is_some_and(|found| found.expr == column.expr);
        let level = self.levels.len() - 1;
        let name = Some(column.name.clone()).filter(|name| name != "?column?")?;
        for table in self.levels[level].items.iter().filter_map(|item| item.name.clone()) {
            let item = self.item(std::slice::from_ref(&table)).ok();
            if is_it(column_among(item, &column.name).ok().flatten()) {
                let written_at = item.and_then(|item| self.written_at(item));
                // The alias of a join stands for the columns of several tables.
                if item.is_some_and(|item| item.relation.is_none()) {
                    self.note_bare_name(&column.name);
                }
                return Some(StarColumn {
                    owner: Some(Owner::Item(table, written_at)),
                    name,
                    alias: None,
                });
            }
        }
        let is_unique = is_it(self.unqualified_column(level, &column.name).ok()?);
        self.note_bare_name(&column.name);
        is_unique.then_some(StarColumn { owner: None, name, alias: None })
    }

    /// The type that a name stands for. In stored text, it is the one that it first stood for.
    pub(crate) fn written_type(&mut self, written: &ast::TypeName) -> Result<Declared> {
        let resolved = self.type_as_recorded(written)?;
        if resolved.object().is_some()
            && let BaseType::Named(_, name) = &written.base
            && let Some(recording) = self.recorder()
        {
            recording
                .mark(name.bytes(), Meaning::Type(resolved.oid() - Oid::from(written.is_array)));
        }
        self.env.access().require_released_types(self.is_recording().then_some(resolved.ty))?;
        Ok(resolved)
    }

    pub(super) fn type_as_recorded(&mut self, written: &ast::TypeName) -> Result<Declared> {
        let recorded = match (&self.stored, &written.base) {
            (Some(stored), BaseType::Named(_, name))
                if let Some(Meaning::Type(oid)) = stored.recorded(name.bytes().start) =>
            {
                Some(*oid)
            }
            _ => None,
        };
        self.resolve_type(written, recorded)
    }

    /// In stored text, a literal that names a sequence means the one that has the name at first.
    /// Any other text is looked up at each call, which the function's own overload does best.
    pub(super) fn sequence_argument(&mut self, function: &str, args: &mut [Expr]) -> Result<()> {
        let ("nextval" | "currval" | "setval", [sequence, ..]) = (function, args) else {
            return Ok(());
        };
        // A literal of digits is an OID, though text of digits is a name.
        let is_oid = |it: &Value| matches!(it, Value::Text(text) if text.parse::<Oid>().is_ok());
        let is_untyped_parameter =
            matches!(sequence.kind, Kind::Param(_)) && sequence.ty == Type::Unknown;
        if self.stored.is_none()
            && !is_untyped_parameter
            && !sequence.as_constant().is_some_and(is_oid)
        {
            return Ok(());
        }
        *sequence = match &mut sequence.kind {
            Kind::Apply(Op::Cast(Cast { from: Type::Text, to: Type::RegClass }), name) => {
                name[0].take()
            }
            _ if sequence.ty == Type::Unknown => self.coerce(sequence.take(), Type::RegClass)?,
            _ => return Ok(()),
        };
        Ok(())
    }
}

/// Whether a column of a join or a function only keeps the place of a dropped one. No other is a
/// constant there.
pub(super) fn is_dropped(column: &Output) -> bool {
    column.expr.as_constant().is_some()
}

fn source_column(column: &Output) -> Option<SourceColumn> {
    let (_, position) = column.origin?;
    Some(SourceColumn { position, name: column.name.to_string(), is_read: true })
}

/// The place of a column among those that an expression reads, which it joins if need be.
fn own_column(own: &mut Source, column: SourceColumn) -> usize {
    own.columns.iter().position(|known| *known == column).unwrap_or_else(|| {
        own.columns.push(column);
        own.columns.len() - 1
    })
}

/// The item under the names that the text knows, and without the columns that it has gained since.
fn as_recorded(item: Item, source: &Source, by_name: bool) -> Item {
    let then = |SourceColumn { position, name, .. }: &SourceColumn| {
        let at = item.columns.binary_search_by_key(&Some((source.oid, *position)), |it| it.origin);
        let named = by_name.then(|| item.columns.iter().find(|column| column.name == *name));
        let name = name.as_str().into();
        match named.flatten().or(at.ok().map(|at| &item.columns[at])) {
            Some(column) => Output { name, ..column.clone() },
            // It was dropped, so nothing reads it, but a list of aliases still counts it.
            None => Output { name, expr: Expr::null(Type::Text), origin: None },
        }
    };
    let columns = source.columns.iter().map(then).collect();
    let name = Some(source.name.as_str().into());
    Item { name, columns, columns_now: Some(item.columns), ..item }
}

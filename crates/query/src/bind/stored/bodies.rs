//! What only a statement in a routine's [`baton_catalog::StandardBody`] has: parameters, and tables
//! that it changes.

use baton_catalog::{Meaning, Routine, StoredSql};
use baton_syntax::Query;
use baton_syntax::ast::{self, Span};
use baton_syntax::plpgsql::Conflicts;
use baton_values::{Result, Text, Type, Value};

use super::as_recorded;
use crate::bind::expr::names;
use crate::bind::from::table_item;
use crate::bind::scope::Item;
use crate::bind::{Binder, Lookups, Statement, run};
use crate::plan::TableSlots;
use crate::{Environment, Variable, Variables};

/// A routine's inputs, each in the slot before its number.
pub(super) struct Inputs<'r>(pub &'r Routine);

impl Variables for Inputs<'_> {
    fn find(&self, name: &[Text]) -> Option<Variable> {
        let input = |parts: usize| {
            let wanted = name.get(parts - 1)?.as_str();
            let (slot, found) = self.0.inputs().enumerate().find(|(at, it)| {
                it.name.as_deref() == Some(wanted) || wanted == format!("${}", at + 1)
            })?;
            Some(Variable { slot, parts, ty: found.ty, shape: None })
        };
        input(2).filter(|_| name[0] == *self.0.name).or_else(|| input(1))
    }

    fn table(&self, _: &str) -> Option<Variable> {
        None
    }

    fn conflicts(&self) -> Conflicts {
        Conflicts::UseColumn
    }

    fn values(&self) -> &[Value] {
        &[]
    }
}

/// Like [`crate::define_query`], for a statement in the body of this routine.
pub async fn define_statement(
    env: &dyn Environment,
    routine: &Routine,
    text: &str,
) -> Result<StoredSql> {
    let (query, inputs) = (baton_syntax::query(text)?, Inputs(routine));
    let bind = |binder: &mut Binder| {
        binder.recording(text, |it| it.statement(&query, &[]).map(|_| Vec::new()))
    };
    run(Lookups::without_privileges(env).with_variables(&inputs), bind).await
}

/// If a statement of the routine relies on the constraint with this index, the places that name it, in order.
pub async fn uses_of_key(
    env: &dyn Environment,
    routine: &Routine,
    sql: &StoredSql,
    index: baton_values::Oid,
) -> Result<Option<Vec<std::ops::Range<usize>>>> {
    let (query, inputs) = (baton_syntax::query(&sql.text)?, Inputs(routine));
    let bind = |binder: &mut Binder| binder.take_notes(sql, |it| it.statement(&query, &[]));
    let notes = run(Lookups::without_privileges(env).with_variables(&inputs), bind).await?;
    let names = notes.key_names.into_values().filter(|it| it.1 == index).map(|it| it.0);
    Ok(notes.keys.contains(&index).then(|| names.collect()))
}

impl Binder<'_, '_> {
    pub(in crate::bind) fn note_named_key(&mut self, name: Span, index: &baton_catalog::Index) {
        self.note_key(Some(index));
        if let Some(notes) = self.notes() {
            notes.key_names.insert(name.bytes().start, (name.bytes(), index.oid));
        }
    }

    /// Binds a statement as it was recorded, if it was.
    pub(crate) fn parsed(
        &mut self,
        query: &Query,
        parameters: &[Option<Type>],
    ) -> Result<Statement> {
        match &query.stored {
            Some(sql) => self.replaying(sql, |it| it.statement(&query.tree, parameters)),
            None => self.statement(&query.tree, parameters),
        }
    }

    /// A row of the table that a statement changes, with the name and the columns that the text knows.
    pub(in crate::bind) fn target_item(
        &mut self,
        row: &TableSlots,
        alias: Option<Text>,
        written: Span,
    ) -> Item {
        let item = table_item(row, alias);
        if let Some(source) = self.recorded_relation(written) {
            return as_recorded(item, source, false);
        }
        if self.is_recording() {
            let source =
                self.known_as(&item, item.name.as_deref().unwrap_or_default(), &item.columns);
            let recording = self.recorder().expect("it is recording");
            recording.implied.targets.insert(written.bytes().start);
            recording.mark(written.bytes(), Meaning::Relation(source));
        }
        item
    }

    /// The text depends on a column that it assigns to as on one that it reads.
    pub(in crate::bind) fn note_assigned(&mut self, table: baton_values::Oid, column: usize) {
        self.recorder().into_iter().for_each(|it| _ = it.columns_read.insert((table, column)));
    }

    /// A name that may start with a variable's. Stored text knows a parameter by its number.
    pub(in crate::bind) fn variable_name(&self, written: &[ast::Ident]) -> Option<Vec<Text>> {
        let Some(binding) = self.replayed() else { return Some(names(written).to_vec()) };
        let start = written.first()?.span.bytes().start;
        let mark =
            &binding.marks[binding.marks.binary_search_by_key(&start, |it| it.bytes.start).ok()?];
        let Meaning::Parameter(slot) = mark.meaning else { return None };
        let fields = written.iter().filter(|part| part.span.bytes().start >= mark.bytes.end);
        Some(
            [format!("${}", slot + 1).into()]
                .into_iter()
                .chain(fields.map(|it| it.name.clone()))
                .collect(),
        )
    }

    pub(in crate::bind) fn record_variable(&mut self, written: &[ast::Ident], variable: &Variable) {
        let bytes = written[0].span.through(written[variable.parts - 1].span).bytes();
        self.recorder()
            .into_iter()
            .for_each(|it| it.mark(bytes.clone(), Meaning::Parameter(variable.slot)));
    }
}

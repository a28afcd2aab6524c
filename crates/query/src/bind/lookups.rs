//! Lets the synchronous binder use the catalog, whose look-ups may wait for a lock or a block.

use std::any::Any;
use std::cell::OnceCell;
use std::sync::Arc;

use baton_catalog::{Access, Declared, Privileges, Relation, Routine, Table};
use baton_syntax::Name;
use baton_transactions::{TableLock, Wait};
use baton_values::meter::{metered, spend};
use baton_values::{Oid, Result, RowType, SqlError, SqlState, sql_error};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::Binder;
use crate::{Definitions, Environment, Variables};

#[derive(Clone, PartialEq)]
enum Question {
    Relation(Sought, TableLock),
    Routines(Sought),
    Type(Name),
    RowType(Oid),
}

#[derive(Clone, PartialEq)]
enum Sought {
    Name(Name),
    /// That of an insert with no `ON CONFLICT`, which reads no earlier rows.
    Destination(Name),
    Oid(Oid),
}

/// Its type goes by the kind of question.
type Answer = Box<dyn Any>;

fn gone(oid: Oid) -> SqlError {
    sql_error!(UNDEFINED_TABLE, "relation with OID {oid} does not exist")
}

impl Question {
    /// Stored text asks for nothing by name.
    fn answer_from(&self, listed: &dyn Definitions) -> Result<Answer> {
        Ok(match *self {
            Question::Relation(Sought::Oid(oid), _) => {
                Box::new(listed.relation(oid).ok_or_else(|| gone(oid))?.clone())
            }
            Question::RowType(oid) => {
                Box::new(listed.relation(oid).and_then(Relation::row_type).map(Arc::new))
            }
            Question::Routines(Sought::Oid(oid)) if let Some(routine) = listed.routine(oid) => {
                Box::new(vec![Arc::new(routine.clone())])
            }
            _ => {
                return Err(sql_error!(UNDEFINED_OBJECT, "a definition names what does not exist"));
            }
        })
    }

    async fn answer(self, access: &Access) -> Result<Answer> {
        Ok(match self {
            Question::Relation(sought, lock) => {
                let found = match sought {
                    Sought::Name(name) => {
                        let (qualifier, name) = (name.qualifier(), &name.name);
                        let found = access.relation(qualifier, name, lock).await?;
                        Box::pin(access.require_no_swap(qualifier, name, &found)).await?;
                        found
                    }
                    Sought::Destination(name) => {
                        access.relation(name.qualifier(), &name.name, lock).await?
                    }
                    Sought::Oid(oid) => {
                        access.by_oid(oid, lock, Wait::Block).await?.ok_or_else(|| gone(oid))?
                    }
                };
                Box::new(match found {
                    Relation::Table(table) if table.partitioning.is_some() => {
                        Relation::Table(Box::pin(access.with_visible_partitions(table)).await?)
                    }
                    other => other,
                })
            }
            Question::Type(name) => {
                Box::new(access.type_named(name.qualifier(), &name.name).await?)
            }
            Question::RowType(relation) => Box::new(access.find_row_type(relation).await?),
            Question::Routines(Sought::Name(name) | Sought::Destination(name)) => {
                Box::new(access.routines(name.qualifier(), &name.name).await?)
            }
            Question::Routines(Sought::Oid(oid)) => Box::new(vec![access.routine(oid).await?]),
        })
    }
}

/// What a missing privilege does to the binding.
#[derive(Clone, Copy)]
enum Rights<'e> {
    /// It fails.
    Required,
    /// It goes on, and the first refusal is kept for whoever runs the statement.
    Deferred(&'e OnceCell<SqlError>),
    /// It fails only for what the text itself names. The owners of the views beneath a new one
    /// may get their privileges later, as they do in a dump.
    OfOwnText,
    Ignored,
}

/// The answers that outlast one attempt to bind.
pub(crate) struct Lookups<'e> {
    pub env: &'e dyn Environment,
    pub role: Oid,
    /// Those of the routine whose statement this is.
    pub(super) variables: Option<&'e dyn Variables>,
    rights: Rights<'e>,
    pub(super) applies_policies: bool,
    /// Where to look in place of the catalog.
    pub(super) listed: Option<&'e dyn Definitions>,
    answers: Vec<(Question, Answer)>,
    waiting: Option<(Question, LocalBoxFuture<'e, Result<Answer>>)>,
}

impl<'e> Lookups<'e> {
    pub fn new(env: &'e dyn Environment) -> Self {
        let role = env.access().role();
        Self {
            env,
            role,
            variables: None,
            rights: Rights::Required,
            applies_policies: true,
            listed: None,
            answers: Vec::new(),
            waiting: None,
        }
    }

    pub fn with_variables(self, variables: &'e dyn Variables) -> Self {
        Self { variables: Some(variables), ..self }
    }

    pub fn keeping_refusal(env: &'e dyn Environment, refusal: &'e OnceCell<SqlError>) -> Self {
        Self { rights: Rights::Deferred(refusal), ..Self::new(env) }
    }

    pub fn for_view(env: &'e dyn Environment) -> Self {
        Self { rights: Rights::OfOwnText, ..Self::without_policies(env) }
    }

    fn without_policies(env: &'e dyn Environment) -> Self {
        Self { applies_policies: false, ..Self::new(env) }
    }

    /// For binding what won't be run.
    pub fn without_privileges(env: &'e dyn Environment) -> Self {
        Self { rights: Rights::Ignored, ..Self::without_policies(env) }
    }

    /// For replaying stored text without taking a lock or waiting.
    pub fn among(env: &'e dyn Environment, listed: &'e dyn Definitions) -> Self {
        Self { listed: Some(listed), ..Self::without_privileges(env) }
    }

    /// For a statement that runs with the rights of the owner of `relation`, and calls it `name`.
    /// The caller has locked it. No policy applies, since a foreign key holds for all rows.
    pub fn as_owner(env: &'e dyn Environment, name: &str, relation: Relation) -> Self {
        let answer = |lock| {
            let question = Question::Relation(Sought::Name(Name::unqualified(name)), lock);
            (question, Box::new(relation.clone()) as Answer)
        };
        let answers = [TableLock::RowShare, TableLock::RowExclusive].map(answer).into();
        Self { role: relation.owner, answers, ..Self::without_policies(env) }
    }

    fn ask<T: Clone + 'static>(&mut self, question: Question) -> Result<T> {
        spend(self.answers.len());
        let known = self.answers.iter().position(|(asked, _)| *asked == question);
        if let (None, Some(listed)) = (known, self.listed) {
            let answer = question.answer_from(listed)?;
            self.answers.push((question, answer));
        } else if known.is_none() {
            let mut answer = question.clone().answer(self.env.access()).boxed_local();
            let polled = baton_host::not_computing(|| (&mut answer).now_or_never());
            let Some(answer) = polled.transpose()? else {
                self.waiting = Some((question, answer));
                return Err(sql_error!(INTERNAL_ERROR, "binding stopped for a look-up"));
            };
            self.answers.push((question, answer));
        }
        let (_, answer) = &self.answers[known.unwrap_or(self.answers.len() - 1)];
        Ok(answer.downcast_ref::<T>().expect("the answer has its question's type").clone())
    }
}

/// Runs `bind` until none of its look-ups has to wait.
pub(crate) async fn run<'e, T>(
    mut lookups: Lookups<'e>,
    bind: impl Fn(&mut Binder<'_, 'e>) -> Result<T>,
) -> Result<T> {
    loop {
        let bound = metered(|| {
            let mut binder = Binder::new(&mut lookups);
            let bound = bind(&mut binder);
            match (binder.first_refusal(), &bound) {
                (Some(refusal), Ok(_)) => binder.refuse_unless(|_| Err(refusal)).and(bound),
                // A withheld column is none of its table's, and so doesn't follow from its key.
                (Some(refusal), Err(it)) if it.state == SqlState::GROUPING_ERROR => Err(refusal),
                _ => bound,
            }
        });
        let Some((question, answer)) = lookups.waiting.take() else { return bound };
        lookups.answers.push((question, answer.await?));
        crate::end_long_turn().await;
    }
}

impl Binder<'_, '_> {
    /// Finds and locks a relation, on which, or on a column of which, the statement needs `privileges`.
    /// In stored text, it is the one that was `recorded` for the name.
    pub(super) fn relation(
        &mut self,
        name: &Name,
        recorded: Option<Oid>,
        lock: TableLock,
        (privileges, reads_rows): (Privileges, bool),
    ) -> Result<Relation> {
        let about = match recorded {
            Some(oid) => Sought::Oid(oid),
            None if reads_rows => Sought::Name(name.clone()),
            None => Sought::Destination(name.clone()),
        };
        let relation: Relation = self.lookups.ask(Question::Relation(about, lock))?;
        self.require_on_any_column(self.role, privileges, &relation)?;
        if !self.is_in_stored_text() && !self.relations.iter().any(|seen| seen.oid == relation.oid)
        {
            self.relations.push(relation.clone());
        }
        Ok(relation)
    }

    /// Locks a table's partitions, which take no privilege when they are reached through it.
    pub(super) fn partitions_of(
        &mut self,
        table: &Table,
        lock: TableLock,
    ) -> Result<Vec<Arc<Table>>> {
        let find = |oid| match self.lookups.ask(Question::Relation(Sought::Oid(oid), lock))? {
            Relation::Table(partition) => Ok(partition),
            _ => Err(gone(oid)),
        };
        let partitions = table.partitions().map(find).collect::<Result<Vec<_>>>()?;
        // They differ only in the midst of an `ALTER TABLE`, which binds views again and may run code.
        match partitions.iter().all(|it| it.has_shape_of(table)) {
            true => Ok(partitions),
            false if matches!(self.lookups.rights, Rights::Ignored) => Ok(Vec::new()),
            false => Err(sql_error!(
                OBJECT_IN_USE,
                "cannot use \"{}\" while its partitions are being altered",
                table.name
            )),
        }
    }

    /// A table that the statement has found already.
    pub(super) fn found_table(&self, oid: Oid) -> Option<&Table> {
        self.lookups.answers.iter().find_map(|(_, answer)| match answer.downcast_ref() {
            Some(Relation::Table(table)) if table.oid == oid => Some(&**table),
            _ => None,
        })
    }

    pub(super) fn type_named(&mut self, name: Name) -> Result<Option<Declared>> {
        self.lookups.ask(Question::Type(name))
    }

    pub(super) fn find_row_type(&mut self, relation: Oid) -> Result<Option<Arc<RowType>>> {
        // A parameter's type comes as an OID. DDL that cascades may bind anybody's stored text.
        if !self.is_in_stored_text() && self.parameters.is_some() {
            self.env.access().refuse_anothers_temporary(relation)?;
        }
        self.lookups.ask(Question::RowType(relation))
    }

    pub(super) fn routines_named(&mut self, name: &Name) -> Result<Vec<Arc<Routine>>> {
        self.lookups.ask(Question::Routines(Sought::Name(name.clone())))
    }

    pub(super) fn routine(&mut self, oid: Oid) -> Result<Arc<Routine>> {
        let mut found: Vec<Arc<Routine>> =
            self.lookups.ask(Question::Routines(Sought::Oid(oid)))?;
        Ok(found.swap_remove(0))
    }

    pub(super) fn require_on_any_column(
        &self,
        role: Oid,
        privileges: Privileges,
        relation: &Relation,
    ) -> Result<()> {
        self.refuse_unless(|access| access.require_on_columns(role, privileges, relation, &[]))
    }

    /// For the table that the statement writes.
    pub(super) fn require_on_columns(
        &self,
        privileges: Privileges,
        table: &Arc<Table>,
        columns: &[usize],
    ) -> Result<()> {
        let table = Relation::Table(table.clone());
        self.refuse_unless(|it| it.require_on_columns(self.role, privileges, &table, columns))
    }

    /// Whether the text that is being bound takes privileges.
    pub(super) fn needs_rights(&self) -> bool {
        match self.lookups.rights {
            Rights::Ignored => false,
            Rights::OfOwnText => !self.is_in_stored_text(),
            Rights::Required | Rights::Deferred(_) => true,
        }
    }

    pub(super) fn refuse_unless(&self, check: impl FnOnce(&Access) -> Result<()>) -> Result<()> {
        if !self.needs_rights() {
            return Ok(());
        }
        match (check(self.env.access()), self.lookups.rights) {
            (Err(refusal), Rights::Deferred(first)) => _ = first.set(refusal),
            (checked, _) => checked?,
        }
        Ok(())
    }
}

//! Lets the synchronous binder use the catalog, whose look-ups may wait for a lock or a block.

use std::any::Any;
use std::sync::Arc;

use baton_catalog::{Access, Privileges, Relation, Routine};
use baton_syntax::Name;
use baton_transactions::{TableLock, Wait};
use baton_values::meter::{metered, spend};
use baton_values::{Oid, Result, sql_error};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::Binder;
use crate::{Environment, Variables};

#[derive(Clone, PartialEq)]
enum Question {
    Relation(Sought, TableLock),
    Routines(Sought),
}

#[derive(Clone, PartialEq)]
enum Sought {
    Name(Name),
    Oid(Oid),
}

/// Its type goes by the kind of question.
type Answer = Box<dyn Any>;

impl Question {
    async fn answer(self, access: &Access) -> Result<Answer> {
        Ok(match self {
            Question::Relation(Sought::Name(name), lock) => {
                Box::new(access.relation(name.qualifier(), &name.name, lock).await?)
            }
            Question::Relation(Sought::Oid(oid), lock) => {
                let missing =
                    || sql_error!(UNDEFINED_TABLE, "relation with OID {oid} does not exist");
                Box::new(access.by_oid(oid, lock, Wait::Block).await?.ok_or_else(missing)?)
            }
            Question::Routines(Sought::Name(name)) => {
                Box::new(access.routines(name.qualifier(), &name.name).await?)
            }
            Question::Routines(Sought::Oid(oid)) => Box::new(vec![access.routine(oid).await?]),
        })
    }
}

/// The answers that outlast one attempt to bind.
pub(crate) struct Lookups<'e> {
    pub env: &'e dyn Environment,
    pub role: Oid,
    /// Those of the routine whose statement this is.
    pub(super) variables: Option<&'e dyn Variables>,
    checks_privileges: bool,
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
            checks_privileges: true,
            answers: Vec::new(),
            waiting: None,
        }
    }

    pub fn with_variables(self, variables: &'e dyn Variables) -> Self {
        Self { variables: Some(variables), ..self }
    }

    /// For binding what won't be run.
    pub fn without_privileges(env: &'e dyn Environment) -> Self {
        Self { checks_privileges: false, ..Self::new(env) }
    }

    /// For a statement that runs with the rights of the owner of `relation`, and calls it `name`.
    /// The caller has locked it.
    pub fn as_owner(env: &'e dyn Environment, name: &str, relation: Relation) -> Self {
        let answer = |lock| {
            let question = Question::Relation(Sought::Name(Name::unqualified(name)), lock);
            (question, Box::new(relation.clone()) as Answer)
        };
        let answers = [TableLock::RowShare, TableLock::RowExclusive].map(answer).into();
        Self { role: relation.owner, answers, ..Self::new(env) }
    }

    fn ask<T: Clone + 'static>(&mut self, question: Question) -> Result<T> {
        spend(self.answers.len());
        let known = self.answers.iter().position(|(asked, _)| *asked == question);
        if known.is_none() {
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
        let bound = metered(|| bind(&mut Binder::new(&mut lookups)));
        let Some((question, answer)) = lookups.waiting.take() else { return bound };
        lookups.answers.push((question, answer.await?));
        crate::end_long_turn().await;
    }
}

impl Binder<'_, '_> {
    /// Finds and locks a relation, on which the statement needs `privileges`. In stored text, it is
    /// the one that was `recorded` for the name.
    pub(super) fn relation(
        &mut self,
        name: &Name,
        recorded: Option<Oid>,
        lock: TableLock,
        privileges: Privileges,
    ) -> Result<Relation> {
        let about = recorded.map_or_else(|| Sought::Name(name.clone()), Sought::Oid);
        let relation: Relation = self.lookups.ask(Question::Relation(about, lock))?;
        self.require(privileges, &relation)?;
        if !self.is_in_stored_text() && !self.relations.iter().any(|seen| seen.oid == relation.oid)
        {
            self.relations.push(relation.clone());
        }
        Ok(relation)
    }

    pub(super) fn routines_named(&mut self, name: &Name) -> Result<Vec<Arc<Routine>>> {
        self.lookups.ask(Question::Routines(Sought::Name(name.clone())))
    }

    pub(super) fn routine(&mut self, oid: Oid) -> Result<Arc<Routine>> {
        let mut found: Vec<Arc<Routine>> =
            self.lookups.ask(Question::Routines(Sought::Oid(oid)))?;
        Ok(found.swap_remove(0))
    }

    pub(super) fn require(&self, privileges: Privileges, relation: &Relation) -> Result<()> {
        self.require_of(self.role, privileges, relation)
    }

    pub(super) fn require_of(
        &self,
        role: Oid,
        privileges: Privileges,
        relation: &Relation,
    ) -> Result<()> {
        if !self.lookups.checks_privileges {
            return Ok(());
        }
        self.env.access().require(role, privileges, relation)
    }
}

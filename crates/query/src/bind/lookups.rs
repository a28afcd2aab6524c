//! Lets the synchronous binder use the catalog, whose look-ups may wait for a lock or a block.

use baton_catalog::{Privileges, Relation};
use baton_syntax::Name;
use baton_transactions::{TableLock, Wait};
use baton_values::meter::{metered, spend};
use baton_values::{Oid, Result, sql_error};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::Binder;
use crate::Environment;

#[derive(Clone, PartialEq)]
struct Question {
    about: Sought,
    lock: TableLock,
}

#[derive(Clone, PartialEq)]
enum Sought {
    Name(Name),
    Oid(Oid),
}

/// The answers that outlast one attempt to bind.
pub(crate) struct Lookups<'e> {
    pub env: &'e dyn Environment,
    pub(super) role: Oid,
    checks_privileges: bool,
    answers: Vec<(Question, Relation)>,
    waiting: Option<(Question, LocalBoxFuture<'e, Result<Relation>>)>,
}

impl<'e> Lookups<'e> {
    pub fn new(env: &'e dyn Environment) -> Self {
        let role = env.access().role();
        Self { env, role, checks_privileges: true, answers: Vec::new(), waiting: None }
    }

    /// For binding what won't be run.
    pub fn without_privileges(env: &'e dyn Environment) -> Self {
        Self { checks_privileges: false, ..Self::new(env) }
    }

    /// For a statement that runs with the rights of the owner of `relation`, and calls it `name`.
    /// The caller has locked it.
    pub fn as_owner(env: &'e dyn Environment, name: &str, relation: Relation) -> Self {
        let answer = |lock| {
            (Question { about: Sought::Name(Name::unqualified(name)), lock }, relation.clone())
        };
        let answers = [TableLock::RowShare, TableLock::RowExclusive].map(answer).into();
        Self { role: relation.owner, answers, ..Self::new(env) }
    }

    fn ask(&mut self, question: Question) -> Result<Relation> {
        spend(self.answers.len());
        if let Some((_, relation)) = self.answers.iter().find(|(asked, _)| *asked == question) {
            return Ok(relation.clone());
        }
        let (access, Question { about, lock }) = (self.env.access(), question.clone());
        let find = async move {
            match about {
                Sought::Name(name) => access.relation(name.qualifier(), &name.name, lock).await,
                Sought::Oid(oid) => access.by_oid(oid, lock, Wait::Block).await?.ok_or_else(|| {
                    sql_error!(UNDEFINED_TABLE, "relation with OID {oid} does not exist")
                }),
            }
        };
        let mut answer = find.boxed_local();
        let polled = baton_host::not_computing(|| (&mut answer).now_or_never());
        let Some(relation) = polled.transpose()? else {
            self.waiting = Some((question, answer));
            return Err(sql_error!(INTERNAL_ERROR, "binding stopped for a look-up"));
        };
        self.answers.push((question, relation.clone()));
        Ok(relation)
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
        let relation = self.lookups.ask(Question { about, lock })?;
        self.require(privileges, &relation)?;
        if !self.is_in_stored_text() && !self.relations.iter().any(|seen| seen.oid == relation.oid)
        {
            self.relations.push(relation.clone());
        }
        Ok(relation)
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

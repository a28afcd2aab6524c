//! Counts each client's statement, and logs DDL and the slow ones.

use baton_host::Instant;
use baton_syntax::Outline;

use super::{Caller, Outcome, Ran, Stop};
use crate::engine::{Cost, StatementKind};
use crate::environment::Environment;

/// A statement's work for one request.
pub(crate) struct Stint<'o> {
    outline: &'o Outline,
    started: Instant,
    rows_wanted: u64,
    is_first: bool,
}

impl<'o> Stint<'o> {
    pub fn first(outline: &'o Outline, caller: &impl Caller) -> Self {
        let rows_wanted = caller.rows_wanted().unwrap_or(0);
        Self { outline, started: baton_host::now(), rows_wanted, is_first: true }
    }

    pub fn later(outline: &'o Outline, caller: &impl Caller) -> Self {
        Self { is_first: false, ..Self::first(outline, caller) }
    }

    pub fn end(self, env: &Environment, ran: &Outcome<Ran>) {
        let count = |tag: &str| tag[tag.bytes().rposition(|it| it == b' ')? + 1..].parse().ok();
        let rows = |ran: &Ran| ran.tag().map_or(self.rows_wanted, |tag| count(tag).unwrap_or(0));
        self.end_with(env, ran.as_ref().map(rows));
    }

    /// As in PostgreSQL, a statement that fails is not counted. It is logged if it was slow.
    pub fn end_with(&self, env: &Environment, rows: Result<u64, &Stop>) {
        let (engine, took) = (&env.local.engine, self.started.elapsed());
        let (id, text) = (self.outline.id, &*self.outline.brief());
        let kind = StatementKind { role: env.access.role(), database: env.access.database(), id };
        if let Ok(rows) = rows {
            engine.statements.count(kind, text, Cost::new(self.is_first, rows, took));
        }
        if took >= engine.slow_time() && engine.statements.may_log(kind) {
            let (ms, failed, role) = (took.as_millis() as u64, rows.is_err(), role_name(env));
            tracing::info!(ms, failed, role, statement = &**text, "a statement was slow");
        }
    }
}

/// One that a routine runs has no outline.
pub(super) fn log_definition(env: &Environment, tag: &str, outline: Option<&Outline>) {
    let brief = outline.map(Outline::brief);
    let statement = brief.as_deref().map_or(tag, |it| it);
    tracing::info!(role = role_name(env), pid = env.local.handle.key.pid, statement, "ran DDL");
}

/// The one that logged in, whichever it acts as.
fn role_name(env: &Environment) -> Option<String> {
    let role = env.session.settings.borrow().current.session_role;
    env.access.directory().role(role).map(|role| role.name.clone())
}

//! The audit log: who has logged in, what was denied, and the statements that `log_statement` asks for.
//!
//! A session's own node writes its entries, also for work that it forwards, since only that knows the client.
//! It goes by plans that it has just checked, and a guest runs no plan that would have been entered otherwise.
//! A guest adds only the tables that routines use there, under the session's process ID.
//! A statement is entered before it runs, so nothing that its client does later can keep it out. It is
//! entered as its [`Outline`], which has no constants.
//!
//! Any role can cause entries, so none may push out another's. A session whose entry has found the log
//! behind waits before it goes on.

use std::borrow::Cow;
use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::Relation;
use baton_syntax::{Command, CopySource, Outline, Statement, abridged};
use baton_values::{Oid, Result, SqlError, SqlState};
use futures::future::LocalBoxFuture;
use serde::Serialize;

use crate::Engine;
use crate::environment::Environment;
use crate::runner::{Plan, Prepared, digest};

const LOOK_PERIOD: Duration = Duration::from_millis(2);
/// Further relations of one entry are given by their OIDs. To leave them out would let a statement hide one.
const MOST_NAME_BYTES: usize = 4 << 10;

#[derive(Clone)]
pub struct AuditLog(pub Arc<dyn AuditSink>);

pub trait AuditSink: Send + Sync {
    /// It must not wait.
    fn write(&self, entry: &AuditEntry<'_>);

    /// Whether entries come faster than it writes them, so that waiting will make room.
    fn is_behind(&self) -> bool {
        false
    }
}

impl<F: Fn(&AuditEntry<'_>) + Send + Sync> AuditSink for F {
    fn write(&self, entry: &AuditEntry<'_>) {
        self(entry);
    }
}

/// For a field that may quote a client's text of any length.
fn bounded(text: &str) -> Cow<'_, str> {
    abridged(text, 1024, 256)
}

impl std::fmt::Debug for AuditLog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("AuditLog")
    }
}

/// `docs/security.md` describes the fields.
#[derive(Debug, Default, Serialize)]
pub struct AuditEntry<'a> {
    pub event: &'static str,
    pub user: Option<&'a str>,
    pub role: Option<&'a str>,
    pub database: Option<&'a str>,
    pub client: Option<SocketAddr>,
    pub via: Option<SocketAddr>,
    pub pid: Option<i32>,
    pub method: Option<&'static str>,
    pub statement: Option<&'a str>,
    pub relations: Option<Vec<String>>,
    pub forwarded: Option<bool>,
    pub code: Option<&'a str>,
    pub reason: Option<&'a str>,
}

/// What is known of a log-in so far.
#[derive(Default)]
pub struct Attempt {
    pub user: Option<String>,
    pub database: Option<String>,
    pub client: Option<SocketAddr>,
    /// The caller, if it says that it is a proxy. `client` is then its word.
    pub via: Option<SocketAddr>,
    pub method: Option<&'static str>,
}

/// The values of `log_statement`. Each takes in those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Audited {
    #[default]
    Nothing,
    Definitions,
    Changes,
    Everything,
}

impl Audited {
    pub const SETTING: &str = "log_statement";

    pub fn named(value: &str) -> Self {
        match value {
            "ddl" => Self::Definitions,
            "mod" => Self::Changes,
            "all" => Self::Everything,
            _ => Self::Nothing,
        }
    }

    /// The least that takes in a statement. One that has a query within it counts as a change.
    fn needed_for(statement: &Statement, plan: Option<&Plan>) -> Self {
        let may_change = match statement {
            Statement::Ddl(_) => return Self::Definitions,
            Statement::Query(_) => plan.is_none_or(|it| it.prepared.has_effects()),
            Statement::Copy(copy) => {
                copy.from_client || matches!(copy.source, CopySource::Query(_))
            }
            Statement::Command(command) => {
                matches!(
                    **command,
                    Command::Execute { .. } | Command::Declare(_) | Command::Do { .. }
                )
            }
            Statement::Control(_) => false,
        };
        if may_change { Self::Changes } else { Self::Everything }
    }
}

/// One session's part.
#[derive(Default)]
pub(crate) struct Auditing {
    /// What the operator has asked for. No setting lowers it, since a resumed session's come from its client.
    /// It is `None` in a guest, and in the node's own work.
    least: Cell<Option<Audited>>,
    via: Cell<Option<SocketAddr>>,
    /// The client's statement is no query, so its entry names no relations.
    may_wrap_query: Cell<bool>,
    /// The outline of the statement whose denial is about to be reported.
    denied: Cell<Option<Arc<str>>>,
    must_wait: Cell<bool>,
}

impl Engine {
    /// Call this before any client comes.
    pub fn audit_to(&self, log: AuditLog) {
        let _first_counts = self.audit_log.set(log);
    }

    pub fn audit_refusal(&self, attempt: &Attempt, error: &SqlError) {
        // The client only goes on to another node.
        let log = self.audit_log.get().filter(|_| error.state != SqlState::CANNOT_CONNECT_NOW);
        let Some(AuditLog(sink)) = log else { return };
        // Any other message may quote a setting's value.
        let is_plain = ["28", "3D", "53"].contains(&&error.state.code()[..2]);
        sink.write(&AuditEntry {
            event: "refused",
            user: attempt.user.as_deref().map(bounded).as_deref(),
            database: attempt.database.as_deref().map(bounded).as_deref(),
            client: attempt.client,
            via: attempt.via,
            method: attempt.method,
            code: Some(error.state.code()),
            reason: is_plain.then_some(&bounded(&error.message)),
            ..AuditEntry::default()
        });
    }
}

impl Prepared {
    /// See [`Environment::audit_statement`].
    #[inline]
    pub fn audit(&self, env: &Environment, plan: Option<&Plan>, is_forwarded: bool) {
        if let Some(statement) = self.source.statement.as_deref() {
            env.audit_statement(statement, &self.source.outline, plan, is_forwarded);
        }
    }
}

impl Environment {
    /// For a client's session that has entered its database.
    pub fn begin_audit(&self, user: Oid) {
        let directory = self.access.directory();
        let default = directory.settings_of(user).filter(|it| it.0 == Audited::SETTING).last();
        let asked = default.map(|(_, value)| Audited::named(&value.to_ascii_lowercase()));
        let always = self.local.engine.audit_log.get().map(|_| Audited::Definitions);
        self.local.auditing.least.set(Some(asked.max(always).unwrap_or_default()));
    }

    /// See [`crate::Session::audit_entry`].
    pub fn audit_entry(&self, &Attempt { via, method, .. }: &Attempt) {
        self.local.auditing.via.set(via);
        if self.local.engine.audit_log.get().is_some() {
            let event = if method.is_some() { "login" } else { "resumed" };
            self.audit(AuditEntry { event, method, ..AuditEntry::default() });
        }
    }

    #[inline]
    fn audited(&self) -> Audited {
        let chosen = |least: Audited| least.max(self.session.settings.borrow().current.audited);
        self.local.auditing.least.get().map_or(Audited::Nothing, chosen)
    }

    /// Whether a query's plan decides if it is entered, or how.
    #[inline]
    pub fn audits_queries(&self) -> bool {
        self.audited() >= Audited::Changes
    }

    /// A digest of all that an entry takes from a plan.
    pub fn audited_facts(&self, plan: &Plan) -> u64 {
        digest(&(self.names_in(plan), plan.prepared.may_write()))
    }

    /// Call this before a client's statement runs, here or elsewhere. A query comes with its plan.
    #[inline]
    pub fn audit_statement(
        &self,
        statement: &Statement,
        outline: &Outline,
        plan: Option<&Plan>,
        is_forwarded: bool,
    ) {
        let audited = self.audited();
        if audited == Audited::Nothing {
            return;
        }
        self.local.auditing.may_wrap_query.set(!matches!(statement, Statement::Query(_)));
        if audited >= Audited::needed_for(statement, plan) {
            self.enter_statement("statement", statement, outline, plan, is_forwarded);
        }
    }

    /// Call this before a routine runs a statement that is no query.
    pub fn audit_nested(&self, statement: &Statement, outline: &Outline) {
        if self.audited_within() >= Audited::needed_for(statement, None) {
            self.enter_statement("nested statement", statement, outline, None, false);
        }
    }

    #[cold]
    fn enter_statement(
        &self,
        event: &'static str,
        statement: &Statement,
        outline: &Outline,
        plan: Option<&Plan>,
        is_forwarded: bool,
    ) {
        let mut text = outline.text.to_string();
        if let Statement::Command(command) = statement
            && let Command::Execute { name, .. } = &**command
            && let Ok(prepared) = self.session.statements.get(name.as_bytes())
        {
            text = format!("{text}: {}", prepared.source.outline.text);
        }
        self.audit(AuditEntry {
            event,
            statement: Some(&text),
            relations: plan.and_then(|it| self.relations_in(it)),
            forwarded: is_forwarded.then_some(true),
            ..AuditEntry::default()
        });
    }

    fn names_in(&self, plan: &Plan) -> Option<Vec<String>> {
        let (directory, relations) = (self.access.directory(), plan.prepared.relations());
        let name = |it: &Relation| format!("{}.{}", directory.schema_name(it.schema), it.name);
        (!relations.is_empty()).then(|| relations.iter().map(name).collect())
    }

    fn relations_in(&self, plan: &Plan) -> Option<Vec<String>> {
        let (mut names, mut bytes) = (self.names_in(plan)?, 0);
        for (name, relation) in names.iter_mut().zip(plan.prepared.relations()) {
            bytes += name.len();
            if bytes > MOST_NAME_BYTES {
                *name = relation.oid.to_string();
            }
        }
        Some(names)
    }

    /// Call this before any query runs. The text of a `DO` is a constant, and so would show nothing.
    /// That of a `DECLARE` or its like may be cut.
    #[inline]
    pub fn audit_if_nested(&self, plan: &Plan) {
        let is_nested = self.frames.are_any_open() || self.local.auditing.may_wrap_query.get();
        if is_nested && self.audited_within() >= Audited::Changes {
            self.enter_nested(plan);
        }
    }

    /// A guest has only the session's setting.
    #[inline]
    fn audited_within(&self) -> Audited {
        let least = self.local.auditing.least.get().unwrap_or_default();
        least.max(self.session.settings.borrow().current.audited)
    }

    /// Whether a guest would enter all that this node would.
    pub fn is_audit_portable(&self) -> bool {
        let audited = self.audited_within();
        audited < Audited::Changes || audited == self.session.settings.borrow().current.audited
    }

    #[cold]
    fn enter_nested(&self, plan: &Plan) {
        let writes = plan.prepared.may_write();
        if let Some(names) = self.relations_in(plan)
            && (writes || self.audited_within() == Audited::Everything)
        {
            let event = if writes { "nested write" } else { "nested read" };
            self.audit(AuditEntry { event, relations: Some(names), ..AuditEntry::default() });
        }
    }

    /// Call this when a client's statement has failed. Others see only the start of its whole query string.
    pub fn note_failed_statement(&self, outline: &Outline, error: &SqlError) {
        let is_denied = error.state == SqlState::INSUFFICIENT_PRIVILEGE;
        self.local.auditing.denied.set(is_denied.then(|| outline.text.clone()));
    }

    /// Call this with each error that ends a client's statement.
    pub fn audit_failure(&self, error: &SqlError) {
        let noted = self.local.auditing.denied.take();
        if self.is_audited_denial(error) {
            let shown = || self.local.handle.activity.lock().query.clone();
            let outline = noted.or_else(|| Some(Outline::of(&shown()?).ok()?.text));
            self.enter_denial("denied", outline.as_deref(), error);
        }
    }

    /// Call this with each error that a routine catches.
    pub fn audit_caught(&self, error: &SqlError) {
        if self.is_audited_denial(error) {
            self.enter_denial("nested denial", None, error);
        }
    }

    fn is_audited_denial(&self, error: &SqlError) -> bool {
        error.state == SqlState::INSUFFICIENT_PRIVILEGE
            && self.local.engine.audit_log.get().is_some()
    }

    fn enter_denial(&self, event: &'static str, statement: Option<&str>, error: &SqlError) {
        self.audit(AuditEntry {
            event,
            statement,
            code: Some(error.state.code()),
            // A routine may put any data in its own message.
            reason: (!error.is_raised()).then_some(&bounded(&error.message)),
            ..AuditEntry::default()
        });
    }

    /// Whether the session must [await the log](Self::await_audit_log) before it does more.
    #[inline]
    pub fn has_outrun_audit_log(&self) -> bool {
        self.local.auditing.must_wait.get()
    }

    #[cold]
    pub fn await_audit_log(&self) -> LocalBoxFuture<'_, Result<()>> {
        Box::pin(async {
            while self.local.engine.audit_log.get().is_some_and(|log| log.0.is_behind()) {
                baton_host::sleep(LOOK_PERIOD).await;
                self.pace().await?;
            }
            self.local.auditing.must_wait.set(false);
            Ok(())
        })
    }

    /// Adds who the session is.
    fn audit(&self, entry: AuditEntry<'_>) {
        let (user, client, pid) = {
            let activity = self.local.handle.activity.lock();
            (activity.role, activity.client, activity.pid)
        };
        let (directory, chosen) =
            (self.access.directory(), self.session.settings.borrow().current.viewpoint.role);
        let role = if self.access.is_acting() { self.access.role() } else { chosen };
        // A role that has been dropped keeps its sessions.
        let name = |oid| directory.role(oid).map_or_else(|| oid.to_string(), |it| it.name.clone());
        let (user, role) = (name(user), name(role));
        let entry = AuditEntry {
            user: Some(&user),
            role: Some(&role),
            database: Some(&self.database.name),
            client,
            via: self.local.auditing.via.get(),
            pid: Some(pid),
            ..entry
        };
        match self.local.engine.audit_log.get() {
            Some(AuditLog(sink)) => {
                sink.write(&entry);
                self.local.auditing.must_wait.set(sink.is_behind());
            }
            None => {
                let AuditEntry { event, database, statement, relations, .. } = entry;
                let client = client.map(tracing::field::display);
                let relations = relations.map(|names| names.join(", "));
                tracing::info!(
                    event, user, role, database, client, pid, statement, relations, "audit"
                );
            }
        }
    }
}

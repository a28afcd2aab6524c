//! What keeps a transaction from being forwarded, and the counts of that for `baton_unforwarded`.

use baton_model::Level;
use baton_query::Command;
use baton_syntax::Outline;
use baton_values::Type;

use super::Conversation;
use super::batch::{Batch, Bound};
use super::errand::MAX_REQUEST_BYTES;
use crate::engine::StatementKind;
use crate::environment::Environment;
use crate::runner::needs_catalog;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hindrance {
    /// No other node would serve it better, or it is not a whole transaction.
    NotRouted,
    BehindOthers,
    AdvisoryLock,
    Audit,
    TemporaryObject,
    ShortTimeout,
    TooLong,
    NotPortable,
    Explain,
    ParameterType,
    Grounded,
    NotFinalized,
    TooLate,
}

impl Hindrance {
    fn reason(self) -> &'static str {
        match self {
            Self::NotRouted => {
                "its transaction is not one pipeline or query string of queries alone"
            }
            Self::BehindOthers => "it came behind other requests of its exchange",
            Self::AdvisoryLock => "its session holds an advisory lock",
            Self::Audit => "its routines are audited by more than its session's own setting",
            Self::TemporaryObject => "its session has a temporary object",
            Self::ShortTimeout => "its session has a timeout under 200 ms",
            Self::TooLong => "its transaction has over 64 statements or 64 KiB",
            Self::NotPortable => {
                "it was made by PREPARE, has a literal that depends on the session, or predates a change of its types"
            }
            Self::Explain => "it is an EXPLAIN",
            Self::ParameterType => "it has a parameter of a reg type",
            Self::Grounded => "it was handed back within the last 10 s",
            Self::NotFinalized => "the upgrade has not been finalized",
            Self::TooLate => "it came to its hot row too late to be rolled back",
        }
    }
}

pub(super) type Leave = Result<(), Hindrance>;

fn unless(is_hindered: bool, hindrance: Hindrance) -> Leave {
    if is_hindered { Err(hindrance) } else { Ok(()) }
}

/// Whether all nodes read an order's preface, and parameters of users' types.
pub(super) fn takes_prefaces(env: &Environment) -> bool {
    env.service.life.view().level >= Level::THIRD
}

impl Bound {
    fn leave(&self, env: &Environment, is_in_string: bool) -> Leave {
        let Some(plan) = &self.plan else { return Ok(()) };
        unless(!plan.is_portable && !is_in_string, Hindrance::NotPortable)?;
        unless(plan.prepared.command() == Command::Explain, Hindrance::Explain)?;
        unless(plan.habit.is_grounded(), Hindrance::Grounded)?;
        let types = || self.prepared.types.iter().copied();
        if is_in_string || types().any(needs_catalog) {
            let names = |ty: Type| ty.element().unwrap_or(ty).is_oid_alias();
            unless(types().any(names), Hindrance::ParameterType)?;
            unless(!takes_prefaces(env), Hindrance::NotFinalized)?;
        }
        Ok(())
    }
}

impl Batch {
    pub fn is_short(&self) -> bool {
        self.statements.len() <= super::batch::MAX_STATEMENTS
            && self.string.as_ref().is_none_or(|text| text.len() <= MAX_REQUEST_BYTES)
    }

    /// For a whole transaction, of a session that may send errands.
    pub fn leave(&self, env: &Environment) -> Leave {
        self.statements.iter().try_for_each(|it| it.leave(env, self.string.is_some()))
    }
}

impl Environment {
    pub(super) fn count_unforwarded(&self, Outline { id, text }: &Outline, reason: &str) {
        let kind =
            StatementKind { role: self.access.role(), database: self.access.database(), id: *id };
        self.local.engine.statements.count_unforwarded(kind, text, reason);
    }
}

impl Conversation<'_> {
    /// Whether it may send an errand. Ask before the batch's first request is taken.
    pub(super) fn leave(&mut self) -> Leave {
        let (env, is_routing, link) = (&self.runner.env, self.is_routing(), &mut self.link);
        unless(!is_routing, Hindrance::NotRouted)?;
        let is_first = link.notes.is_none() || link.is_at_note() && link.is_rest_kept();
        unless(!(is_first && link.replies.withheld.is_confirmed()), Hindrance::BehindOthers)?;
        unless(!env.connection.may_send_errands(), Hindrance::AdvisoryLock)?;
        unless(!env.is_audit_portable(), Hindrance::Audit)?;
        // On another node, the name of a temporary table could find a permanent one.
        let has_temporary =
            env.access.may_see_temporary() && !baton_host::planted!("temporary-table-in-an-errand");
        unless(has_temporary, Hindrance::TemporaryObject)?;
        let settings = env.session.settings.borrow();
        unless(!settings.current.has_time_for_errands(), Hindrance::ShortTimeout)
    }

    /// For a batch that runs here, though it would have done better elsewhere.
    #[cold]
    pub(super) fn note_unforwarded(&self, batch: &Batch, hindrance: Hindrance) {
        let mut queries = batch.statements.iter().filter(|it| it.prepared.is_query());
        let writes = |it: &&Bound| it.plan.as_ref().is_some_and(|it| it.prepared.may_write());
        if let Some(bound) = queries.clone().find(writes).or_else(|| queries.next()) {
            self.runner.env.count_unforwarded(&bound.prepared.source.outline, hindrance.reason());
        }
    }
}

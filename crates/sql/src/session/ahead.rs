//! Looks at the rest of an exchange, where its first statement alone would mislead.

use std::future::poll_fn;

use baton_model::HashMap;
use baton_syntax::Statement;

use super::Conversation;
use super::parting::PARTING_SILENCE;
use super::resets::{may_reset, parse_short};
use crate::Request;
use crate::runner::Outcome;

/// No reset has more requests, and no pipeline that was sent as an errand.
const MAX_AHEAD: usize = 1024;

/// Whether it takes no time worth counting.
pub(super) fn is_brief(statement: &Statement) -> bool {
    matches!(statement, Statement::Control(_)) || may_reset(statement)
}

impl Conversation<'_> {
    /// Waits for the rest of the exchange, but not beyond this position.
    pub(super) async fn receive_exchange_up_to(&mut self, position: u64) -> Outcome {
        while self.link.requests.len() < MAX_AHEAD
            && !self.link.requests.has_exchange_up_to(position)
        {
            poll_fn(|cx| self.link.poll_receive(cx)).await?;
        }
        Ok(())
    }

    /// The same, for a moment only. A client may send no more until it has the replies so far.
    pub(super) async fn look_ahead_to(&mut self, position: u64) {
        let receiving = self.receive_exchange_up_to(position);
        let _as_far_as_it_came = baton_host::timeout(PARTING_SILENCE, receiving).await;
    }

    /// Whether the waiting part of the exchange has anything that a pool would not send by itself.
    pub(super) fn has_work_ahead(&self) -> bool {
        self.ahead_except(may_reset).next().is_some()
    }

    /// Whether more than one of its statements may take time. A simple query counts its own.
    pub(super) fn has_several_ahead(&self) -> bool {
        self.ahead_except(is_brief)
            .filter(|it| !matches!(it, Request::Parse { .. }))
            .nth(1)
            .is_some()
    }

    /// The exchange's waiting requests that parse or bind a statement, unless that is known to pass.
    fn ahead_except(&self, passes: fn(&Statement) -> bool) -> impl Iterator<Item = &Request> {
        let (statements, mut parsed) = (&self.runner.env.session.statements, HashMap::default());
        let text_passes = move |sql| parse_short(sql).is_some_and(|all| all.iter().all(passes));
        self.link.requests.exchange().take(MAX_AHEAD).filter(move |&request| match request {
            Request::Query(sql) => !text_passes(sql),
            Request::Parse { statement, sql, .. } => {
                let counts = !text_passes(sql);
                parsed.insert(&statement[..], counts);
                counts
            }
            Request::Bind(bind) if let Some(&counts) = parsed.get(&bind.statement[..]) => counts,
            Request::Bind(bind) => match self.runner.find_prepared(&bind.statement) {
                Some(prepared) => !prepared.source.statement.as_deref().is_none_or(passes),
                None => statements.is_dormant(&bind.statement),
            },
            Request::Invalid(_) | Request::InvalidQuery(_) | Request::Forgotten { .. } => true,
            _ => false,
        })
    }
}

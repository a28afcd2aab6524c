//! How a session ends: with its node's life (rule 5), in a drain, or because it was told to.
//!
//! Drivers and pools are built for PostgreSQL, where a fault closes the connection. They swallow,
//! misplace or retry an error that a fault gives to a `BEGIN`, a clean-up or a reset. So no session
//! outlasts its life, and its last word is an error only where no client can mistake that for the
//! failure of something that has committed.

use std::future::poll_fn;
use std::time::Duration;

use baton_host::Instant;
use baton_values::meter::metered;
use baton_values::{SqlError, SqlState, sql_error};

use super::resets::may_reset;
use super::{Conversation, Outcome, Stop};
use crate::engine::Signal;
use crate::{Reply, Request, TransactionStatus};

/// How long a session that must end waits for its idle client's next statement.
pub(super) const PARTING_SILENCE: Duration = Duration::from_millis(500);

/// A client reads any error as an abort, so none may be mistaken for the answer to a stored commit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LastCommit {
    /// Neither this exchange nor the one before it has stored anything.
    Settled,
    /// It may be stored, and the client has yet to get its `ReadyForQuery`.
    Unanswered,
    AnsweredAt(Instant),
}

/// What the requests since the last `ReadyForQuery` have been.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Exchange {
    /// None has run a statement.
    Fresh,
    /// They have only reset the session. This is told apart only once the session is to end.
    Resetting,
    Working,
}

impl Conversation<'_> {
    pub(super) fn require_life(&self) -> Outcome {
        if self.env.service.life.is_ended() && !baton_host::planted!("rule-5-session-stays") {
            return Err(Stop::Evicted);
        }
        Ok(())
    }

    /// Storage can refuse a life a moment before the life knows that it has ended.
    pub(super) fn check_eviction(&self, error: &SqlError) -> Outcome {
        if error.state == SqlState::ADMIN_SHUTDOWN && !baton_host::planted!("rule-5-session-stays")
        {
            return Err(Stop::Evicted);
        }
        self.require_life()
    }

    /// Fails if the session must end now.
    pub(super) fn check_signal(&self) -> Outcome {
        self.require_life()?;
        match self.state.handle.has(Signal::Terminate) {
            true if self.state.handle.has(Signal::Expire) => Err(Stop::Fatal(sql_error!(
                TRANSACTION_TIMEOUT,
                "terminating connection due to transaction timeout"
            ))),
            true => Err(Stop::Fatal(terminated("it was told to end, or this node is leaving"))),
            false => Ok(()),
        }
    }

    /// Whether the node is leaving, and the client is between transactions and between exchanges.
    pub(super) fn is_dismissed(&self) -> bool {
        self.state.handle.has(Signal::Drain)
            && self.block.is_idle()
            && self.exchange == Exchange::Fresh
    }

    /// A leaving node says so in answer to the next statement, which it does not run. It lets a
    /// reset through, since a pool sends that within the call that has just committed.
    ///
    /// Some drivers report an error only if a `ReadyForQuery` follows it, so the first refusal
    /// leaves the connection open. Nothing runs after it, since it may have taken a `BEGIN`.
    /// Call this only if the session [is dismissed](Self::is_dismissed).
    pub(super) async fn refuse_if_dismissed(&mut self) -> Outcome {
        use Request::{Bind, Parse, Query};
        let is_statement = matches!(self.requests.front(), Some(Query(_) | Parse { .. } | Bind(_)));
        if !is_statement || self.skipping {
            return Ok(());
        }
        if self.was_refused {
            return Err(Stop::Fatal(leaving()));
        } else if self.is_reset_next() {
            self.exchange = Exchange::Resetting;
        } else {
            self.client.reply(Reply::Fatal(&leaving()));
            (self.skipping, self.was_refused) = (true, true);
            // A simple query ends its own exchange.
            if matches!(self.requests[0], Query(_)) {
                self.requests[0] = Request::Sync;
            }
            self.flush().await?;
        }
        Ok(())
    }

    /// A pooler would take an idle status for the end of the refused transaction, and send the rest
    /// of that to other nodes, where each statement commits by itself.
    pub(super) fn shown_status(&self) -> TransactionStatus {
        if self.was_refused { TransactionStatus::Failed } else { self.block.status }
    }

    fn is_reset_next(&self) -> bool {
        match self.requests.front() {
            Some(Request::Query(sql) | Request::Parse { sql, .. }) => {
                let parse = |sql| metered(|| baton_syntax::parse(sql)).ok();
                str::from_utf8(sql)
                    .ok()
                    .and_then(parse)
                    .is_some_and(|all| all.iter().all(may_reset))
            }
            Some(Request::Bind(bind)) => self
                .statement(&bind.statement)
                .is_ok_and(|prepared| prepared.source.statement.as_deref().is_none_or(may_reset)),
            _ => false,
        }
    }

    /// Sent right behind the answer to a commit, a fatal error can reach a driver's caller first,
    /// as the failure of that commit. So it waits a moment for the client's next request.
    pub(super) async fn let_commit_sink_in(&mut self) {
        if let LastCommit::AnsweredAt(answered) = self.last_commit
            && self.requests.is_empty()
        {
            let next = poll_fn(|cx| self.client.poll_receive(cx, &mut self.requests));
            let _ = baton_host::timeout_at(answered + PARTING_SILENCE, next).await;
        }
    }

    pub(super) async fn end(mut self, stop: Stop) {
        self.retract();
        self.roll_back();
        if let Some(error) = self.last_word(stop) {
            self.client.reply(Reply::Fatal(&error));
        }
        // Earlier exchanges of a pipeline have their answers, whatever became of the last.
        let flush = poll_fn(|cx| self.client.poll_flush(cx));
        let flushed = baton_host::timeout(Duration::from_secs(1), flush).await;
        if self.last_commit == LastCommit::Unanswered || flushed.is_err() {
            self.client.break_off();
        }
    }

    fn last_word(&self, stop: Stop) -> Option<SqlError> {
        let in_block = self.block.status != TransactionStatus::Idle;
        let is_behind_commit = matches!(self.last_commit, LastCommit::AnsweredAt(_));
        match stop {
            _ if self.last_commit == LastCommit::Unanswered => None,
            Stop::Close => None,
            // Outside a block, anything may be the tail of a call that has committed.
            Stop::Evicted => {
                baton_host::rare!("sql: session closed with its life");
                (in_block || baton_host::planted!("rule-5-fault-told-outside-a-block"))
                    .then(|| terminated("this node has left the cluster"))
            }
            _ if self.exchange == Exchange::Resetting => None,
            _ if !in_block && is_behind_commit && self.is_reset_next() => None,
            Stop::Fatal(error) | Stop::Error(error) => Some(error),
        }
    }
}

pub(super) fn leaving() -> SqlError {
    terminated("this node is leaving the cluster")
}

pub(super) fn terminated(why: &str) -> SqlError {
    sql_error!(ADMIN_SHUTDOWN, "terminating connection because {why}")
}

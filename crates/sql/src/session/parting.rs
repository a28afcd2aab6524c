//! How a session ends: with its node's life (rule 5), in a drain, or because it was told to.
//!
//! No session outlasts its life. Whether its last word is an error is for `replies` to decide.

use std::future::poll_fn;
use std::sync::atomic::Ordering;
use std::time::Duration;

use baton_catalog::Temporary;
use baton_continuity::FromNode;
use baton_host::Instant;
use baton_values::{SqlError, sql_error};
use futures::FutureExt;

use super::Conversation;
use super::replies::{Dismissal, Ending};
use crate::engine::{Signal, Whereabouts};
use crate::environment::Environment;
use crate::runner::{Outcome, Stop, terminated};
use crate::{Reply, Request};

/// How long a session that must end waits for its idle client's next statement.
pub(super) const PARTING_SILENCE: Duration = Duration::from_millis(500);

/// Fails if the session must end now.
pub(super) fn check_signal(env: &Environment) -> Outcome {
    env.require_life()?;
    match env.local.handle.has(Signal::Release) {
        true if env.local.handle.has(Signal::Strand) => Err(Stop::Fatal(
            terminated("its node was lost, and it can't go on elsewhere").with_detail(
                "It had a session-level advisory lock, a held cursor, too much state or a setting that its role may not choose, or had been told to end.",
            ),
        )),
        true if env.local.handle.has(Signal::Expire) => Err(Stop::Fatal(sql_error!(
            TRANSACTION_TIMEOUT,
            "terminating connection due to transaction timeout"
        ))),
        true => Err(Stop::Fatal(terminated("it was told to end, or this node is leaving"))),
        false => Ok(()),
    }
}

impl Conversation<'_> {
    /// Whether the node is leaving, and the client is between transactions and between exchanges.
    pub(super) fn is_dismissed(&self) -> bool {
        self.runner.env.local.handle.has(Signal::Drain)
            && self.runner.block.is_idle()
            && self.link.replies.may_be_refused()
            && self.link.notes.as_ref().is_none_or(|notes| notes.is_tied())
    }

    /// Until when a session that has just been dismissed waits for its client's next statement.
    pub(super) fn end_of_silence(&self) -> Instant {
        let soon = baton_host::now() + PARTING_SILENCE;
        match self.runner.env.local.engine.draining.get() {
            Some(drain) if self.link.replies.is_behind_commit() => {
                soon.max(drain.end_of_reading(self.answered_at))
            }
            _ => soon,
        }
    }

    /// Whether the node is leaving or the proxy wants the session back, and that could go on elsewhere
    /// from its last note.
    pub(super) fn must_move(&mut self) -> bool {
        self.link.notes.as_ref().is_some_and(|notes| notes.is_free())
            && (self.runner.env.local.handle.has(Signal::Drain) || self.link.proxy().is_recalled())
            && self.link.is_at_note()
    }

    /// Whether the session ends only here, and its proxy is to resume it.
    fn is_handed_over(&self, stop: &Stop) -> bool {
        let env = &self.runner.env;
        let is_lost = matches!(stop, Stop::Evicted) || env.service.life.is_ended();
        self.link.notes.is_some()
            && (is_lost || env.local.handle.has(Signal::Release))
            && !env.local.handle.has(Signal::Terminate)
    }

    /// The same, or its proxy has gone without a word and may yet resume it.
    fn is_resumable(&mut self, stop: &Stop) -> bool {
        self.is_handed_over(stop)
            || self.link.notes.is_some()
                && matches!(stop, Stop::Close)
                && !self.link.proxy().has_said_goodbye()
    }

    fn is_statement_next(&self) -> bool {
        use Request::{Bind, Parse, Query};
        matches!(self.link.requests.front(), Some(Query(_) | Parse { .. } | Bind(_)))
    }

    /// Call this only if the session [is dismissed](Self::is_dismissed), or was so when this exchange
    /// was let through.
    pub(super) async fn refuse_if_dismissed(&mut self) -> Outcome {
        if !self.is_statement_next() || self.link.replies.is_skipping() {
            return Ok(());
        }
        let (is_reset, link) = (!self.has_work_ahead(), &mut self.link);
        match link.replies.dismiss(is_reset) {
            Dismissal::LetThrough => Ok(()),
            Dismissal::End => Err(Stop::Fatal(leaving())),
            Dismissal::Refuse => {
                link.reply(Reply::Fatal(&leaving()));
                // A simple query ends its own exchange.
                if matches!(link.requests[0], Request::Query(_)) {
                    link.requests[0] = Request::Sync;
                }
                link.flush().await
            }
        }
    }

    /// Sent right behind the answer to a commit, a fatal error can reach a driver's caller first,
    /// as the failure of that commit. So it waits a moment for the client's next request.
    pub(super) async fn let_commit_sink_in(&mut self, stop: &Stop) {
        if self.link.replies.is_behind_commit()
            && self.link.requests.is_empty()
            && !self.is_handed_over(stop)
        {
            // Its note keeps the session from being resumed, if this node is lost meanwhile.
            if self.link.notes.is_some() && self.link.buffered() == 0 {
                let _gone_either_way = self.link.flush().await;
            }
            let next = poll_fn(|cx| self.link.poll_receive(cx));
            let _ = baton_host::timeout_at(self.answered_at + PARTING_SILENCE, next).await;
        }
    }

    /// Has the session's temporary objects dropped, unless it goes on elsewhere. A client may take its
    /// end to mean that they are gone, so this waits a moment for that.
    async fn leave_temporaries(&mut self, is_resumable: bool) {
        let env = &self.runner.env;
        let (session, database) = (env.local.handle.activity.lock().origin, env.access.database());
        let left = Temporary { session, database, is_resumable, ..Temporary::default() };
        let ending = (!is_resumable).then_some(env.local.handle.key.pid);
        let dropping = env.service.clone().drop_if_orphaned(env.local.engine.clone(), left, ending);
        let (done, dropped) = tokio::sync::oneshot::channel::<()>();
        env.service.life.spawn(dropping.map(|()| drop(done)));
        if !is_resumable {
            let _goes_on = baton_host::timeout(PARTING_SILENCE, dropped).await;
        }
    }

    pub(super) async fn end(mut self, stop: Stop) {
        self.link.take_back_unconfirmed();
        self.runner.block.roll_back();
        let env = &self.runner.env;
        let (connection, is_candidate) =
            (env.connection.handle().connection(), env.local.handle.is_arriving());
        let mut is_resumable = self.is_resumable(&stop);
        let mut goes_on = is_resumable && !env.local.handle.has(Signal::Terminate);
        if is_candidate && !goes_on && !Box::pin(self.is_end_heard()).await {
            (is_resumable, goes_on) = (true, true);
        }
        if env.access.may_see_temporary() {
            Box::pin(self.leave_temporaries(is_resumable)).await;
        }
        if is_resumable {
            env.local.engine.sessions.note_moving(connection, env.access.database());
        }
        if self.link.notes.is_some() && !(is_candidate && goes_on) {
            let origin = env.local.handle.activity.lock().origin;
            baton_host::observe!("session-unseated", origin, connection);
            let is_dropped = !self.is_handed_over(&stop)
                && !env.local.handle.is_cut_off.load(Ordering::Relaxed)
                && env.service.peers.has_roll();
            let news = match goes_on {
                true if is_dropped => Whereabouts::Dropped,
                true => Whereabouts::Left,
                false => Whereabouts::Ended,
            };
            env.service.peers.tell_keepers(news(origin));
            if !goes_on {
                Box::pin(env.service.peers.strike_off(&env.local.handle)).await;
            }
        }
        if self.is_handed_over(&stop) {
            if !env.local.engine.is_serving() || self.link.proxy().is_recalled() {
                let has_tried = !self.link.is_at_note();
                self.link.proxy().interject(&FromNode::Leaving { has_tried });
            }
            return self.link.proxy().hand_over();
        } else if self.link.notes.is_some()
            && (matches!(stop, Stop::Fatal(_)) || env.local.handle.has(Signal::Terminate))
        {
            env.local.engine.sessions.bury(connection);
        }
        if let Some(error) = self.last_word(stop) {
            self.link.reply(Reply::Fatal(&error));
        }
        // Earlier exchanges of a pipeline have their answers, whatever became of the last.
        let flush = poll_fn(|cx| self.link.client.poll_flush(cx));
        let flushed = baton_host::timeout(Duration::from_secs(1), flush).await;
        if self.link.replies.owes_answer() || flushed.is_err() {
            self.link.client.break_off();
        }
    }

    fn last_word(&self, stop: Stop) -> Option<SqlError> {
        let (ending, error) = match stop {
            Stop::Close => return None,
            Stop::Evicted => {
                baton_host::rare!("sql: session closed with its life");
                (Ending::Eviction, terminated("this node has left the cluster"))
            }
            Stop::Fatal(error) | Stop::Error(error) => (Ending::Other, error),
        };
        let is_reset_next = || self.is_statement_next() && !self.has_work_ahead();
        let status = self.runner.block.status();
        self.link.replies.may_say_why(ending, status, is_reset_next).then_some(error)
    }
}

pub(super) fn leaving() -> SqlError {
    terminated("this node is leaving the cluster")
}

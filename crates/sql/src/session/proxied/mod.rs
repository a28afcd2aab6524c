//! A session behind a proxy, which can go on at another node when this one is lost.
//!
//! `baton-continuity` has the rules, and `docs/proxy.md` what a client gets. A session with a direct
//! connection has none of this.
//!
//! - `mark`: where a session stands, and which of its commits an echo puts in doubt.
//! - `changes`: its state, as the proxy keeps it.
//! - `notes`: telling the proxy of both, and keeping the reply of each commit.
//! - `reminders`: a listener's position between notes.
//! - `resume`: going on from there.
//! - `seat`: waiting for the proxy to say that it goes on here.
//! - `affinity`, `loyalty`: the node that it would do best on.

mod affinity;
mod changes;
mod loyalty;
mod mark;
mod notes;
mod reminders;
mod resume;
mod seat;

pub use changes::kept_text;
pub(super) use mark::{Stage, Work};
pub(super) use notes::{Notes, Sequel};
pub use reminders::Reminders;
pub(super) use resume::Forerunner;
pub(crate) use resume::lost;
pub use resume::{Identity, Refusal, Resumption};

use std::time::Duration;

use super::Conversation;
use super::listening::POSITION_PERIOD;
use crate::Request;
use crate::environment::Environment;
use crate::runner::{Outcome, Stop};

/// How many times within its `transaction_timeout` the proxy is told the age of a block that has only begun.
const AGE_NOTES: u32 = 16;
/// How often a session that is tied amid an upgrade says whether it still is, since `baton finalize` may free it.
const TIE_PERIOD: Duration = Duration::from_millis(500);

impl Conversation<'_> {
    /// How often the session sends a note while it waits for its client, if its next node would need that.
    pub(super) fn period_of_idle_notes(&self) -> Option<Duration> {
        let notes = self.link.notes.as_ref()?;
        if let Work::Begun(_) = notes.mark.standing.work {
            let limit = self.runner.env.session.settings.borrow().current.transaction_timeout?;
            self.link.replies.is_ready().then(|| limit / AGE_NOTES)
        } else if notes.is_tied_amid_upgrade
            && self.runner.block.is_idle()
            && self.link.replies.is_ready()
        {
            Some(TIE_PERIOD)
        } else {
            self.waiting_listener().map(|_| POSITION_PERIOD)
        }
    }

    /// Call this before taking the next request of a session behind a proxy.
    pub(super) async fn prepare_request(&mut self) -> Outcome {
        let (runner, link) = (self.runner, &mut self.link);
        let is_sync = matches!(link.requests.front(), Some(Request::Sync));
        if link.is_rerun_next() && link.is_at_note() {
            let Environment { service, local, .. } = &*runner.env;
            let asking = service.peers.was_cancelled(&local.handle, link.requests.taken());
            link.notes().carried.is_cancelled |= Box::pin(asking).await.or(Err(Stop::Evicted))?;
        }
        if !is_sync && std::mem::take(&mut link.notes().carried.is_cancelled) {
            runner.env.local.handle.cancel();
        }
        link.notes().carried.idle_time = Default::default();
        if std::mem::take(&mut self.link.notes().carried.has_time_to_charge) {
            let tried = self.link.notes().carried.tried;
            Box::pin(self.look_ahead_to(tried)).await;
            let is_known = self.link.requests.has_exchange_up_to(tried);
            runner.env.local.is_rerun_shared.set(!is_known || self.has_several_ahead());
        }
        if self.link.notes().carried.untold_loss.is_some() && runner.block.is_idle() {
            Box::pin(self.fail_lost_exchange()).await?;
        }
        // The commit would wait for the echo anyway, but with its locks held.
        if !self.link.notes().is_id_echoed() && self.may_write_next() {
            if self.link.notes().promises.has_committed() {
                Box::pin(self.link.flush()).await?;
            }
            self.link.await_echo().await?;
        }
        Ok(())
    }

    /// It is only a guess.
    fn may_write_next(&self) -> bool {
        match self.link.requests.front() {
            Some(Request::Bind(bind)) => {
                let prepared = self.runner.find_prepared(&bind.statement);
                prepared.and_then(|it| it.last_plan()).is_none_or(|plan| plan.prepared.may_write())
            }
            next => matches!(next, Some(Request::Query(_) | Request::Parse { .. })),
        }
    }
}

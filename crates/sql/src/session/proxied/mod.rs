//! A session behind a proxy, which can go on at another node when this one is lost.
//!
//! `baton-continuity` has the rules, and `docs/proxy.md` what a client gets. A session with a direct
//! connection has none of this.
//!
//! - `mark`: where a session stands, and which of its commits an echo puts in doubt.
//! - `changes`: its state, as the proxy keeps it.
//! - `notes`: telling the proxy of both, and keeping the reply of each commit.
//! - `resume`: going on from there.
//! - `affinity`: the node that it would do best on.

mod affinity;
mod changes;
mod mark;
mod notes;
mod resume;

pub(super) use mark::{Stage, Work};
pub(super) use notes::{Notes, Sequel};
pub(super) use resume::Forerunner;
pub(crate) use resume::lost;
pub use resume::{Identity, Resumption};

use super::Conversation;
use crate::Request;
use crate::runner::Outcome;

impl Conversation<'_> {
    /// Call this before taking the next request of a session behind a proxy.
    pub(super) async fn prepare_request(&mut self) -> Outcome {
        let (runner, link) = (self.runner, &mut self.link);
        let is_sync = matches!(link.requests.front(), Some(Request::Sync));
        if !is_sync && std::mem::take(&mut link.notes().carried.is_cancelled) {
            runner.env.local.handle.cancel();
        }
        link.notes().carried.idle_time = Default::default();
        if link.prefetched == 0 && runner.env.session.statements.are_any_dormant() {
            self.wake_for_pipeline();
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
                let prepared = self.runner.env.session.statements.find(&bind.statement);
                prepared.and_then(|it| it.last_plan()).is_none_or(|plan| plan.prepared.may_write())
            }
            next => matches!(next, Some(Request::Query(_) | Request::Parse { .. })),
        }
    }

    /// Lets the next pipeline be fetched for, or sent to its home, as it was on the last node.
    fn wake_for_pipeline(&self) {
        for request in self.link.requests.iter().take_while(|it| !matches!(it, Request::Sync)) {
            if let Request::Bind(bind) = request {
                self.runner.try_to_wake(&bind.statement);
            }
        }
    }
}

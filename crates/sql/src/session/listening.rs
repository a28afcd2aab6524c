//! Passes notifications on to a session's client, which gets them only between transactions.

use std::task::Waker;
use std::time::Duration;

use baton_transactions::{Listener, Missed};

use super::Conversation;
use super::output::FLUSH_BYTES;
use crate::Reply;
use crate::runner::{Outcome, Stop, terminated};

/// How long the end of an exchange waits for the notifications that have committed before it.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(1);
/// How often the proxy of an idle listener is told how far that has got. A node that resumes the
/// session reads on from there.
pub(super) const POSITION_PERIOD: Duration = Duration::from_secs(1);

impl From<Missed> for Stop {
    fn from(_: Missed) -> Self {
        Stop::Fatal(terminated("it may have missed a notification"))
    }
}

impl<'c> Conversation<'c> {
    /// The session's, if it has channels and no transaction.
    pub(super) fn idle_listener(&self) -> Option<&'c Listener> {
        self.runner.env.notifications.listener().filter(|_| self.runner.block.is_idle())
    }

    /// The same, between exchanges.
    pub(super) fn waiting_listener(&self) -> Option<&'c Listener> {
        self.idle_listener().filter(|_| self.link.replies.is_ready())
    }

    pub(super) fn has_notifications(&self, waker: &Waker) -> Outcome<bool> {
        Ok(self.waiting_listener().map_or(Ok(false), |listener| listener.has_unread(waker))?)
    }

    /// As in PostgreSQL, an exchange brings along what had committed before its end. Drivers that read
    /// only during a query rely on that. An evicted node can't know those, so it ends only an exchange that
    /// has committed.
    pub(super) async fn catch_up(&mut self, listener: &Listener) -> Outcome {
        let _comes_later = baton_host::timeout(CATCH_UP_PATIENCE, listener.catch_up()).await;
        if !self.link.replies.owes_answer() {
            self.runner.env.require_life()?;
        }
        self.pass_notifications(listener);
        Ok(())
    }

    /// Buffers as many as make one flush.
    pub(super) fn pass_notifications(&mut self, listener: &Listener) {
        self.link.notes.iter().for_each(|notes| notes.last.forget());
        let full = self.link.buffered() + FLUSH_BYTES;
        while self.link.buffered() < full
            && let Some(next) = listener.take()
        {
            let (channel, payload) = (&next.channel.name, &next.payload);
            self.link.reply(Reply::Notification { sender: next.sender, channel, payload });
        }
    }
}

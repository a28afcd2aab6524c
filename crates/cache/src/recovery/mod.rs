//! Drives the recovery of each view: remaster beside scan, then replay, then retirement.
//!
//! None of it blocks users. A request for a block waits only for its own bucket's rebuild and, if
//! the block has no living holder, for the scan. Each view has one run, which the next view ends.

mod reports;
mod scan;
mod settle;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use baton_host::{planted, rare};
use baton_membership::Channel;
use baton_model::{BucketId, LifeId, View, ViewNumber};
use baton_recovery::Message;
use futures::future::{AbortHandle, AbortRegistration, Abortable, join};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use self::reports::{Phase, Reports};
use crate::Cache;
use crate::buckets::Counted;

#[derive(Default)]
pub(crate) struct Recovery {
    current: Mutex<Option<Mailbox>>,
    /// How many of this node's buckets await reports.
    rebuilding: AtomicUsize,
    /// A bucket has been rebuilt, or has settled.
    progress: Notify,
    reports: Mutex<Reports>,
}

/// The way to the run of the current view.
struct Mailbox {
    view: ViewNumber,
    sender: mpsc::UnboundedSender<(LifeId, Message)>,
    run: AbortHandle,
}

pub(crate) struct Run {
    view: Arc<View>,
    inbox: Inbox,
    abort: AbortRegistration,
}

struct Inbox {
    messages: mpsc::UnboundedReceiver<(LifeId, Message)>,
    /// How many members have said [`Message::Settled`], which may come at any time.
    settled: usize,
}

impl Inbox {
    async fn next(&mut self) -> (LifeId, Message) {
        // The mailbox closes only as the run is aborted.
        let Some(next) = self.messages.recv().await else { return std::future::pending().await };
        self.settled += usize::from(matches!(next.1, Message::Settled));
        next
    }
}

impl Recovery {
    pub(crate) fn update(&self, was: Counted, now: Counted) {
        if now.rebuilding && !was.rebuilding {
            self.rebuilding.fetch_add(1, SeqCst);
        } else if was.rebuilding && !now.rebuilding && self.rebuilding.fetch_sub(1, SeqCst) == 1 {
            self.progress.notify_waiters();
        }
    }

    async fn until(&self, done: impl Fn() -> bool) {
        baton_host::until_true(&self.progress, done).await;
    }
}

impl Cache {
    /// Ends the last view's run, opens the mailbox of this one's, and starts to read the logs.
    pub(crate) fn prepare_recovery(&self, view: &Arc<View>) -> Run {
        let ((sender, messages), (run, abort)) =
            (mpsc::unbounded_channel(), AbortHandle::new_pair());
        let mailbox = Mailbox { view: view.number, sender, run };
        if let Some(last) = self.0.recovery.current.lock().replace(mailbox) {
            last.run.abort();
        }
        self.0.recovery.reports.lock().begin(view);
        if !view.unretired.is_empty() {
            self.start_reading(view);
        }
        Run { view: view.clone(), inbox: Inbox { messages, settled: 0 }, abort }
    }

    pub(crate) fn receive_recovery(&self, from: LifeId, bytes: &[u8]) {
        let (view, message) = baton_wire::decode(bytes).expect("a member sends valid messages");
        self.deliver(from, view, message);
    }

    fn deliver(&self, from: LifeId, view: ViewNumber, message: Message) {
        if let Some(mailbox) = self.0.recovery.current.lock().as_ref().filter(|m| m.view == view) {
            // A run that has ended needs no more messages.
            let _ = mailbox.sender.send((from, message));
        }
    }

    fn tell(&self, to: LifeId, view: ViewNumber, message: Message) {
        if to == self.0.life.id() {
            self.deliver(to, view, message);
        } else {
            self.0.life.send(to, Channel::Recovery, &(view, message));
        }
    }

    pub(crate) async fn recover(self, Run { view, mut inbox, abort }: Run) {
        let run = join(self.remaster(&view), self.replay_logs(&view, &mut inbox));
        // An abort means that the next view's run has taken over.
        let _ = Abortable::new(run, abort).await;
    }

    async fn remaster(&self, view: &View) {
        let recovery = &self.0.recovery;
        recovery.until(|| recovery.rebuilding.load(SeqCst) == 0).await;
        let mut locks = 0;
        recovery.reports.lock().end(view, Phase::Remaster);
        for id in self.0.buckets.ids() {
            locks += self.latch(id, |shard| {
                shard.bucket.flush_doomed();
                shard.bucket.locks_mastered()
            });
        }
        recovery.reports.lock().count_locks(view, locks);
    }

    async fn replay_logs(&self, view: &Arc<View>, inbox: &mut Inbox) {
        let (life, reports) = (&self.0.life, &self.0.recovery.reports);
        if view.unretired.is_empty() {
            return;
        }
        rare!("recovery: the scan begins");
        if let Err(cause) = self.scan(view, inbox).await {
            return tracing::error!(cause, "a dead node's log cannot be read");
        }
        reports.lock().end(view, Phase::Scan);
        rare!("recovery: the replay begins");
        self.settle(view).await;
        reports.lock().end(view, Phase::Replay);

        // Rule 16: the logs go only when every master has seen their changes stored.
        let oldest = view.members[0].life;
        self.tell(oldest, view.number, Message::Settled);
        if oldest == life.id() {
            while inbox.settled < view.members.len() && !planted!("rule-16-retire-early") {
                inbox.next().await;
            }
            rare!("recovery: the logs are retired");
            let _ = life.retire(&view.unretired).await;
        }
    }

    /// Tells membership what a newcomer must learn for each bucket that it is handed.
    pub(crate) fn weigh_buckets(&self) {
        let ids = self.mastered(&self.0.life.view());
        let locks = ids.iter().map(|&id| self.latch(id, |shard| shard.bucket.locks_mastered()));
        self.0.life.set_bucket_locks(locks.sum::<usize>() / ids.len().max(1));
    }

    fn mastered(&self, view: &View) -> Vec<BucketId> {
        let ids = self.0.buckets.ids();
        ids.filter(|&id| view.assignment(id).master == self.0.life.id()).collect()
    }
}

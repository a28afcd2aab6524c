//! Drives the recovery of each view: remaster beside scan, then replay, then retirement.
//!
//! None of it blocks users. A request for a block waits only for its own bucket's rebuild and, if
//! the block has no living holder, for the scan. Each view has one run, which the next view ends.

mod damage;
mod hot;
mod logs;
mod replay;
mod reports;
mod scan;
mod settle;
mod shadows;
mod slices;
mod write_off;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use baton_host::{Instant, planted, rare, until_true};
use baton_membership::Channel;
use baton_model::{BlockId, BucketId, Damage, HashMap, LifeId, Page, Version, View, ViewNumber};
use baton_recovery::Message;
use bytes::Bytes;
use futures::future::{join, select};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use self::logs::{Logs, read_by};
use self::reports::{Phase, Reports};
pub(crate) use self::shadows::Shadow;
use self::shadows::{Standby, Unvetted};
use self::slices::Rations;
use crate::buckets::{Counted, Shard};
use crate::{Cache, Config};

/// About 0.2 ms of work, and the rest after it.
const TIDIED_AT_ONCE: usize = 7000;
const TIDYING_REST: Duration = Duration::from_millis(1);
/// With more dead logs than this, the replay begins without its grace.
const MAX_PUT_OFF: usize = 4;

pub(crate) struct Recovery {
    current: Mutex<Option<Arc<Run>>>,
    logs: Logs,
    rations: Rations,
    /// Held while hot blocks are rebuilt from several logs.
    merging: tokio::sync::Mutex<()>,
    /// How many of this node's buckets await reports.
    rebuilding: AtomicUsize,
    /// A bucket has been rebuilt, or has settled.
    progress: Notify,
    reports: Mutex<Reports>,
    /// For each bucket, the last view all of whose dead changes this node has seen stored. It keeps
    /// a run of views from undoing each other's progress.
    settled: Mutex<HashMap<BucketId, Arc<View>>>,
    /// The lost versions whose contents nobody needs.
    written_off: Mutex<HashMap<BlockId, Version>>,
    standby: Standby,
}

/// What the tasks of one view's recovery share.
struct Run {
    view: Arc<View>,
    mailbox: mpsc::UnboundedSender<Message>,
    /// The last ticket, and where the changes for each open one go.
    tickets: Mutex<(u64, HashMap<u64, Changes>)>,
    /// The blocks whose replay has failed, and when it first did.
    failing: Mutex<HashMap<BlockId, Instant>>,
    /// For each master, the turn to send it a long answer.
    turns: HashMap<LifeId, tokio::sync::Mutex<()>>,
    unvetted: Unvetted,
    is_over: AtomicBool,
    ended: Notify,
}

type Share = std::vec::IntoIter<BucketId>;
type Changes = mpsc::UnboundedSender<Result<Answer, Damage>>;

enum Answer {
    Changes(Bytes),
    Page(Page),
}

impl Run {
    fn expect_changes(&self, changes: Changes) -> u64 {
        let (last, open) = &mut *self.tickets.lock();
        *last += 1;
        open.insert(*last, changes);
        *last
    }
}

pub(crate) struct Inbox {
    run: Arc<Run>,
    messages: mpsc::UnboundedReceiver<Message>,
    /// How many members have said [`Message::Settled`], which may come at any time.
    settled: usize,
}

impl Inbox {
    async fn next(&mut self) -> Message {
        let next = self.messages.recv().await.expect("the run holds a sender");
        self.settled += usize::from(matches!(next, Message::Settled));
        next
    }
}

impl Recovery {
    pub(crate) fn new(config: &Config) -> Self {
        let (current, logs, merging, rebuilding, progress, reports, settled, written_off) =
            Default::default();
        let rations = Rations::new(config);
        Self {
            current,
            logs,
            rations,
            merging,
            rebuilding,
            progress,
            reports,
            settled,
            written_off,
            standby: Standby::default(),
        }
    }

    pub(crate) fn update(&self, was: Counted, now: Counted) {
        if now.rebuilding && !was.rebuilding {
            self.rebuilding.fetch_add(1, SeqCst);
        } else if was.rebuilding && !now.rebuilding && self.rebuilding.fetch_sub(1, SeqCst) == 1 {
            self.progress.notify_waiters();
        }
    }

    fn run_of(&self, view: ViewNumber) -> Option<Arc<Run>> {
        self.current.lock().as_ref().filter(|run| run.view.number == view).cloned()
    }
}

impl Cache {
    /// Ends the last view's run, opens the mailbox of this one's, and starts to read the logs.
    pub(crate) fn prepare_recovery(&self, view: &Arc<View>) -> Inbox {
        let ((mailbox, messages), (tickets, failing, unvetted, is_over, ended)) =
            (mpsc::unbounded_channel(), Default::default());
        let turns = view.lives().map(|life| (life, Default::default())).collect();
        let run = Arc::new(Run {
            view: view.clone(),
            mailbox,
            tickets,
            failing,
            turns,
            unvetted,
            is_over,
            ended,
        });
        if let Some(last) = self.0.recovery.current.lock().replace(run.clone()) {
            last.is_over.store(true, SeqCst);
            last.ended.notify_waiters();
        }
        self.0.recovery.reports.lock().begin(view);
        // Reading needs no bucket, so it runs on other workers while this one adopts the view.
        let logs = read_by(self.0.life.id(), view, view.unretired.iter().copied());
        for (log, worker) in logs.into_iter().zip((0..baton_host::workers()).rev().cycle()) {
            let (cache, run) = (self.clone(), run.clone());
            self.0.life.spawn_on(worker, async move || {
                cache.spawn_in(&run.clone(), async move |cache: Self| {
                    cache.announce(&run.view, log).await;
                });
            });
        }
        Inbox { run, messages, settled: 0 }
    }

    /// Runs a task on this worker, until the run is over.
    fn spawn_in<F: Future<Output = ()> + 'static>(
        &self,
        run: &Arc<Run>,
        task: impl FnOnce(Self) -> F,
    ) {
        let (run, task) = (run.clone(), task(self.clone()));
        self.0.life.spawn(async move {
            select(pin!(until_true(&run.ended, || run.is_over.load(SeqCst))), pin!(task)).await;
        });
    }

    pub(crate) fn receive_recovery(&self, from: LifeId, bytes: &[u8]) {
        let Some((view, message)) = self.0.life.decode(from, bytes) else { return };
        self.deliver(from, view, message);
    }

    fn deliver(&self, from: LifeId, view: ViewNumber, message: Message) {
        let Some(run) = self.0.recovery.run_of(view) else { return };
        // A task that has ended needs no more messages.
        match message {
            Message::Wanted { ticket, log, block, after, is_awaited } => {
                self.spawn_in(&run, |cache| {
                    cache.send_changes(run.clone(), (from, ticket), log, (block, after), is_awaited)
                })
            }
            Message::Changes { ticket, changes, is_last } => {
                let (_, open) = &mut *run.tickets.lock();
                let _ = open[&ticket].send(changes.map(Answer::Changes));
                if is_last {
                    open.remove(&ticket);
                }
            }
            Message::Rebuilt { ticket, page } => {
                let waiter = run.tickets.lock().1.remove(&ticket).expect("the ticket is open");
                let _ = waiter.send(Ok(Answer::Page(page)));
            }
            Message::LongestLog(bytes) => self.0.log_limit.hear(from, bytes),
            Message::WhatIsCached { buckets, most } => {
                self.tell(from, view, self.list_cached(buckets, most));
            }
            Message::Cached(lists) => self.0.recovery.standby.hear(from, lists),
            message => drop(run.mailbox.send(message)),
        }
    }

    fn tell(&self, to: LifeId, view: ViewNumber, message: Message) {
        if to == self.0.life.id() {
            self.deliver(to, view, message);
        } else {
            self.0.life.send(to, Channel::Recovery, &(view, message));
        }
    }

    /// Call this once the view is published to the buckets.
    pub(crate) fn recover(&self, mut inbox: Inbox) {
        let run = inbox.run.clone();
        self.0.log_limit.keep_only(&run.view);
        for life in run.view.lives() {
            self.tell(life, run.view.number, Message::LongestLog(self.0.config.longest_log()));
        }
        self.spawn_in(&run.clone(), async move |cache: Self| {
            let view = &*run.view;
            cache.visit_buckets().await;
            let ((), has_logs) =
                join(cache.remaster(view), cache.scan_logs(view, &mut inbox)).await;
            // Deaths that come faster than the grace must not put the replay off for ever. This is
            // judged from the view alone, because the logs also wait for a member that has just come.
            let is_overdue = view.unretired.len() > MAX_PUT_OFF;
            if has_logs && is_overdue {
                rare!("recovery: an overdue replay begins at once");
                cache.replay_logs(&run.view, &mut inbox).await;
            }
            baton_host::sleep(cache.0.config.grace).await;
            cache.tidy_directories(view).await;
            if has_logs && !is_overdue {
                cache.replay_logs(&run.view, &mut inbox).await;
            }
        });
    }

    /// Has every bucket adopt the view, and so send its report.
    async fn visit_buckets(&self) {
        let visit = async |cache: Self, share: Share| share.for_each(|id| cache.latch(id, |_| ()));
        self.share_buckets(visit).await;
    }

    /// Has each worker do `work` on a share of the buckets.
    async fn share_buckets(&self, work: impl AsyncFnOnce(Self, Share) + Copy + Send + 'static) {
        let (workers, (working, mut done)) = (baton_host::workers(), mpsc::channel::<()>(1));
        for worker in 0..workers {
            let (cache, working) = (self.clone(), working.clone());
            self.0.life.spawn_on(worker, async move || {
                let share = cache.0.buckets.ids().skip(worker).step_by(workers);
                work(cache, Vec::from_iter(share).into_iter()).await;
                drop(working);
            });
        }
        drop(working);
        done.recv().await;
    }

    async fn remaster(&self, view: &View) {
        let recovery = &self.0.recovery;
        until_true(&recovery.progress, || recovery.rebuilding.load(SeqCst) == 0).await;
        recovery.reports.lock().end(view, Phase::Remaster);
        if self.0.occupancy.has_doomed() {
            self.0.buckets.ids().for_each(|id| self.latch(id, |shard| shard.bucket.flush_doomed()));
        }
    }

    /// Returns whether there are logs to replay, once they have been read.
    async fn scan_logs(&self, view: &View, inbox: &mut Inbox) -> bool {
        if view.unretired.is_empty() {
            return false;
        }
        rare!("recovery: the scan begins");
        self.scan(view, inbox).await;
        self.0.recovery.reports.lock().end(view, Phase::Scan);
        true
    }

    /// Everything is served by now, so this takes only a small part of a worker's time.
    async fn tidy_directories(&self, view: &View) {
        let (reports, mut total, mut since_rest) = (&self.0.recovery.reports, 0, 0);
        for id in self.mastered(view) {
            let (rebuilt, swept, locks) = self.latch(id, |Shard { bucket, .. }| {
                (bucket.tabulate(), bucket.sweep(), bucket.locks_mastered())
            });
            reports.lock().count_rebuilt(view.assignment(id).epoch, rebuilt);
            (total, since_rest) = (total + locks, since_rest + rebuilt + swept);
            if since_rest >= TIDIED_AT_ONCE {
                since_rest = 0;
                baton_host::sleep(TIDYING_REST).await;
            }
        }
        reports.lock().count_locks(total);
    }

    async fn replay_logs(&self, view: &Arc<View>, inbox: &mut Inbox) {
        let (life, reports) = (&self.0.life, &self.0.recovery.reports);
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

    pub(crate) fn mastered(&self, view: &View) -> Vec<BucketId> {
        let ids = self.0.buckets.ids();
        ids.filter(|&id| view.assignment(id).master == self.0.life.id()).collect()
    }
}

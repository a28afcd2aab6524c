//! A life's one reader of notifications, and the inboxes that it fills. With no listener it does nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_model::{HashMap, Timestamp, heap};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Channel, Placed, Position, rows};
use crate::commit::pipeline::Snapshot;
use crate::database::NodeState;
use crate::watched::Watched;
use crate::{Error, Result};

/// It reads this often unasked, since a sender wakes only the members that it has heard of.
const PERIOD: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// A listener that leaves more than this unread has missed the rest.
const MAX_UNREAD_BYTES: usize = 512 << 20;
/// How many notifications are put into inboxes before the worker's other tasks have a turn.
const DELIVERIES_PER_TURN: usize = 4096;

#[derive(Default)]
pub(crate) struct Feed {
    board: Mutex<Board>,
    rounds: Watched<Rounds>,
    wanted: Notify,
}

#[derive(Default)]
struct Board {
    /// All that had committed by then is in the inboxes. Holding it keeps later commits' times known.
    read_to: Option<Arc<Snapshot>>,
    /// Each by its [`Inbox::number`].
    inboxes: HashMap<Channel, BTreeMap<u64, Arc<Inbox>>>,
}

#[derive(Default)]
struct Rounds {
    started: u64,
    finished: u64,
}

#[derive(Default)]
pub(super) struct Inbox {
    pub number: u64,
    pub unread: Mutex<Unread>,
    pub waker: AtomicWaker,
}

#[derive(Default)]
pub(super) struct Unread {
    queue: VecDeque<Placed>,
    bytes: usize,
    pub has_missed: bool,
}

impl Unread {
    pub fn first(&self) -> Option<Position> {
        self.queue.front().map(|(position, _)| *position)
    }

    pub fn pop(&mut self) -> Option<Placed> {
        let next = self.queue.pop_front().inspect(|(_, it)| self.bytes -= it.memory_size());
        if next.is_none() {
            self.queue.shrink_to(16);
        }
        next
    }

    pub fn push(&mut self, placed: Placed) {
        self.bytes += placed.1.memory_size();
        if self.has_missed || self.bytes > MAX_UNREAD_BYTES || !heap::has_room(self.bytes) {
            return self.miss();
        }
        self.queue.push_back(placed);
    }

    /// Puts these first. Any that it had among them then come a second time.
    pub fn prepend(&mut self, earlier: Self) {
        if !self.has_missed {
            std::mem::replace(self, earlier).queue.into_iter().for_each(|placed| self.push(placed));
        }
    }

    pub fn miss(&mut self) {
        *self = Self { has_missed: true, ..Self::default() };
    }
}

impl Feed {
    pub fn wake(&self) {
        self.wanted.notify_one();
    }

    /// Waits until the inboxes have all that had committed when it was called.
    pub(super) async fn catch_up(&self) {
        let next = self.rounds.lock().started + 1;
        self.wake();
        self.rounds.until(|rounds| (rounds.finished >= next).then_some(())).await;
    }

    pub(super) fn read_to(&self) -> Option<Timestamp> {
        self.board.lock().read_to.as_ref().map(|snapshot| snapshot.0)
    }

    /// The inbox will get at least those that a snapshot which is taken after this doesn't show.
    pub(super) fn subscribe(&self, node: &NodeState, channel: Channel, inbox: &Arc<Inbox>) {
        let mut board = self.board.lock();
        board.inboxes.entry(channel).or_default().insert(inbox.number, inbox.clone());
        board.read_to.get_or_insert_with(|| {
            self.wake();
            node.pipeline.hold_horizon()
        });
    }

    pub(super) fn unsubscribe(&self, channel: &Channel, inbox: &Inbox) {
        let Board { read_to, inboxes } = &mut *self.board.lock();
        let Some(listeners) = inboxes.get_mut(channel) else { return };
        listeners.remove(&inbox.number);
        if listeners.is_empty() {
            inboxes.remove(channel);
        }
        read_to.take_if(|_| inboxes.is_empty());
    }

    /// Says how many inboxes it went to.
    fn deliver(&self, placed: &Placed) -> usize {
        let board = self.board.lock();
        let Some(inboxes) = board.inboxes.get(&placed.1.channel) else { return 0 };
        for inbox in inboxes.values() {
            inbox.unread.lock().push(placed.clone());
            inbox.waker.wake();
        }
        inboxes.len()
    }

    fn give_up(&self) {
        let Board { read_to, inboxes } = &mut *self.board.lock();
        *read_to = None;
        for inbox in BTreeMap::from_iter(inboxes.drain().flat_map(|(_, all)| all)).values() {
            inbox.unread.lock().miss();
            inbox.waker.wake();
        }
    }

    /// Makes one round after another, each of which is a call of `read`.
    async fn run(&self, mut read: impl AsyncFnMut() -> Result<()>) -> Result<()> {
        loop {
            match self.read_to() {
                Some(_) => _ = baton_host::timeout(PERIOD, self.wanted.notified()).await,
                None => self.wanted.notified().await,
            }
            self.rounds.lock().started += 1;
            while let Err(error) = read().await {
                match error {
                    Error::Outage | Error::DiskFull => baton_host::sleep(PAUSE_AFTER_FAILURE).await,
                    Error::Evicted => return Err(error),
                    _ => {
                        tracing::warn!(%error, "could not read notifications, so their listeners must go");
                        self.give_up();
                        break;
                    }
                }
            }
            self.rounds.update(|rounds| rounds.finished = rounds.started);
        }
    }
}

impl NodeState {
    pub(crate) async fn feed_listeners(self: &Arc<Self>) -> Result<()> {
        let mut last = None;
        self.notifications.feed.run(async || self.read_for_listeners(&mut last).await).await
    }

    /// `last` is the last that was delivered, so that a round which has failed halfway repeats none.
    async fn read_for_listeners(self: &Arc<Self>, last: &mut Option<Position>) -> Result<()> {
        let feed = &self.notifications.feed;
        let Some(after) = feed.board.lock().read_to.clone() else { return Ok(()) };
        let (statement, mut delivered) = (self.own_statement(), 0);
        let deliver = async |placed: Placed| {
            if Some(placed.0) > *last {
                *last = Some(placed.0);
                delivered += 1 + feed.deliver(&placed);
            }
            if delivered >= DELIVERIES_PER_TURN {
                delivered = 0;
                baton_host::yield_now().await;
            }
        };
        rows::read(&statement, after.0, deliver).await?;
        if let Some(read_to) = &mut feed.board.lock().read_to {
            read_to.clone_from(statement.hold().snapshot.get().expect("it has read"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::pin::pin;

    use super::*;

    #[test]
    fn a_round_that_meets_an_outage_has_not_caught_up() {
        baton_simhost::run(1, async {
            let results = RefCell::new(vec![Ok(()), Err(Error::DiskFull), Err(Error::Outage)]);
            let feed = Feed::default();
            let running = feed.run(async || results.borrow_mut().pop().unwrap_or(Ok(())));
            futures::future::select(pin!(feed.catch_up()), pin!(running)).await;
            assert_eq!(results.take(), []);
        });
    }
}

//! One budget for what all of a server's connections hold in memory, however many they are.
//!
//! It has four equal parts:
//!
//! 1. Each connection has an equal *allowance* of the first, within which it never waits for
//!    another. So heartbeats, ticks and small commits always pass.
//! 2. A longer append is read only once it has a share of the second, and keeps that until it is
//!    queued. Meanwhile it stays with its sender.
//! 3. Other long requests share the third, so that no commit waits behind the queue of blocks.
//! 4. Answers that are being worked out, or that a client has not read, share the last. Once it is
//!    used up, a client that is owed more than its allowance is not listened to.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use baton_wire::{Receiver, Sender};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use crate::protocol::{BEAT, Purpose, ToServer};

const LEAST_ALLOWANCE: usize = 16 << 10;
const MOST_ALLOWANCE: usize = 4 << 20;

pub struct Buffers {
    part: usize,
    connections: AtomicUsize,
    appends: Semaphore,
    others: Semaphore,
    owed: AtomicUsize,
}

impl Buffers {
    pub fn new(bytes: usize) -> Arc<Self> {
        let part = (bytes / 4).min(u32::MAX as usize);
        let (appends, others) = (Semaphore::new(part), Semaphore::new(part));
        Arc::new(Self { part, connections: 0.into(), appends, others, owed: 0.into() })
    }
}

/// One connection's use of the budget.
pub struct Account {
    buffers: Arc<Buffers>,
    carries_appends: bool,
    /// Whether the server reads from it, and is not held up by a full queue.
    pub is_listened_to: AtomicBool,
    /// The likely size of the answers that are being worked out.
    promised: AtomicUsize,
    answered: Notify,
    /// What it adds to [`Buffers::owed`].
    counted: AtomicUsize,
}

/// Room for an answer, until that has been handed to the connection.
pub struct Promise(Arc<Account>, usize);

impl Account {
    pub fn open(buffers: &Arc<Buffers>, purpose: Purpose) -> Arc<Self> {
        buffers.connections.fetch_add(1, Relaxed);
        Arc::new(Self {
            buffers: buffers.clone(),
            carries_appends: matches!(purpose, Purpose::Commits(_)),
            is_listened_to: true.into(),
            promised: 0.into(),
            answered: Notify::new(),
            counted: 0.into(),
        })
    }

    /// Reads a message once there is room for it and for its answer, unless the connection ends.
    /// The caller keeps a long one's room until it has queued the request.
    pub async fn next_message(
        &self,
        sender: &Sender,
        receiver: &mut Receiver,
    ) -> Option<(ToServer, Option<SemaphorePermit<'_>>)> {
        let is_listened_to = &self.is_listened_to;
        self.room_for_answers(sender).await;
        is_listened_to.store(true, Relaxed);
        let (size, mut room) = (receiver.next_size().await.ok()?, None);
        let allowance = self.allowance();
        if size > allowance {
            is_listened_to.store(false, Relaxed);
            room = Some(self.room_for_request(size).await);
            is_listened_to.store(true, Relaxed);
        }
        let message = loop {
            let before = sender.received();
            if let Ok(message) = baton_host::timeout(BEAT, receiver.recv()).await {
                break message.ok()?;
            } else if room.is_some() && sender.received() == before && self.is_room_wanted() {
                // It is paused or cut off. If it comes back, it connects and sends the request again.
                return None;
            }
        };
        receiver.keep_at_most(allowance);
        sender.keep_at_most(allowance);
        is_listened_to.store(false, Relaxed);
        Some((message, room))
    }

    /// For each direction.
    fn allowance(&self) -> usize {
        let Buffers { part, connections, .. } = &*self.buffers;
        (part / 2 / connections.load(Relaxed)).clamp(LEAST_ALLOWANCE, MOST_ALLOWANCE)
    }

    fn requests(&self) -> &Semaphore {
        if self.carries_appends { &self.buffers.appends } else { &self.buffers.others }
    }

    /// No request counts for more than half of its part, so one slow sender holds nobody up.
    async fn room_for_request(&self, size: usize) -> SemaphorePermit<'_> {
        let share = size.min(self.buffers.part / 2) as u32;
        self.requests().acquire_many(share).await.expect("it is never closed")
    }

    /// Whether other requests may be waiting for room, since the first to wait takes all that is left.
    fn is_room_wanted(&self) -> bool {
        self.requests().available_permits() == 0
    }

    pub fn promise(self: &Arc<Self>, bytes: usize) -> Promise {
        self.promised.fetch_add(bytes, Relaxed);
        Promise(self.clone(), bytes)
    }

    /// Tells the budget what the client is owed, and says whether that is too much.
    pub fn settle(&self, sender: &Sender) -> bool {
        let owed = self.promised.load(Relaxed) + sender.backlog();
        let excess = owed.saturating_sub(self.allowance());
        let (before, all) = (self.counted.swap(excess, Relaxed), &self.buffers.owed);
        if before != excess {
            all.fetch_add(excess.wrapping_sub(before), Relaxed);
        }
        // Its own count twice, so that a client which has stopped reading leaves the others some room.
        excess > 0 && all.load(Relaxed).wrapping_add(excess) > self.buffers.part
    }

    /// Waits until the client may ask for more.
    async fn room_for_answers(&self, sender: &Sender) {
        if self.settle(sender) {
            let half = self.allowance() / 2;
            baton_host::until_true(&self.answered, || self.promised.load(Relaxed) <= half).await;
            sender.drained(half).await;
            self.settle(sender);
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.buffers.connections.fetch_sub(1, Relaxed);
        self.buffers.owed.fetch_sub(*self.counted.get_mut(), Relaxed);
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        if self.1 > 0 {
            self.0.promised.fetch_sub(self.1, Relaxed);
            self.0.answered.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests;

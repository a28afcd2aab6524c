//! One session's channels, and its place in the order of notifications.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;

use baton_model::Timestamp;
use serde::{Deserialize, Serialize};

use super::feed::{Feed, Inbox, Unread};
use super::{Channel, Notification, Placed, Position, rows};
use crate::{Connection, Error, Result};

/// Each channel's name, with the snapshot after which its notifications count.
type Channels = BTreeMap<String, Timestamp>;

/// It gives each notification on its channels once and in order, or else says that it has [`Missed`].
pub struct Listener {
    connection: Connection,
    inbox: Arc<Inbox>,
    channels: RefCell<Channels>,
    /// Those that it will have if its connection's transaction commits.
    prepared: RefCell<Option<Channels>>,
    /// All before this have been given.
    next: Cell<Position>,
}

/// All that a listener needs to go on at another node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    channels: Channels,
    next: Position,
}

impl Subscription {
    /// Whether only its position has changed since then.
    pub fn is_further_than(&self, earlier: &Self) -> bool {
        self.next > earlier.next && self.channels == earlier.channels
    }
}

/// The listener may have missed a notification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missed;

impl Listener {
    pub fn new(connection: &Connection) -> Self {
        let inbox = Arc::new(Inbox { number: connection.0.session.id.0, ..Inbox::default() });
        let (channels, prepared, next) = Default::default();
        Self { connection: connection.clone(), inbox, channels, prepared, next }
    }

    fn feed(&self) -> &Feed {
        &self.connection.node().notifications.feed
    }

    fn channel(&self, name: &str) -> Channel {
        Channel { realm: self.connection.realm(), name: name.to_owned() }
    }

    fn subscribe(&self, name: &str) {
        self.feed().subscribe(self.connection.node(), self.channel(name), &self.inbox);
    }

    pub fn channels(&self) -> BTreeSet<String> {
        self.channels.borrow().keys().cloned().collect()
    }

    pub fn is_listening(&self) -> bool {
        !self.channels.borrow().is_empty()
    }

    /// Call this just before a commit after which it is to have these channels, and then
    /// [`Self::finish`]. A new channel counts from now, so nothing that commits later is missed.
    pub async fn prepare(&self, names: BTreeSet<String>) -> Result<()> {
        let mut prepared = self.channels.borrow().clone();
        prepared.retain(|name, _| names.contains(name));
        let new = Vec::from_iter(names.into_iter().filter(|name| !prepared.contains_key(name)));
        let mut prepare = |since| {
            prepared.extend(new.iter().map(|name| (name.clone(), since)));
            self.prepared.replace(Some(prepared.clone()));
        };
        prepare(Timestamp::default());
        if !new.is_empty() {
            new.iter().for_each(|name| self.subscribe(name));
            prepare(self.connection.take_snapshot().await?.0);
        }
        Ok(())
    }

    pub fn finish(&self, has_committed: bool) {
        let Some(prepared) = self.prepared.take() else { return };
        let former = if has_committed { self.channels.replace(prepared) } else { prepared };
        for name in former.keys().filter(|name| !self.channels.borrow().contains_key(*name)) {
            self.feed().unsubscribe(&self.channel(name), &self.inbox);
        }
        if !self.is_listening() {
            *self.inbox.unread.lock() = Default::default();
        }
    }

    /// Waits until [`Self::take`] can give all that had committed when this was called.
    pub async fn catch_up(&self) {
        let _evicted = self.connection.node().life.until_ended(self.feed().catch_up()).await;
    }

    pub fn check(&self) -> Result<(), Missed> {
        if self.inbox.unread.lock().has_missed { Err(Missed) } else { Ok(()) }
    }

    /// Whether [`Self::take`] may have something. The waker is woken when the answer changes.
    pub fn has_unread(&self, waker: &Waker) -> Result<bool, Missed> {
        self.inbox.waker.register(waker);
        self.check().map(|()| self.inbox.unread.lock().first().is_some())
    }

    pub fn take(&self) -> Option<Arc<Notification>> {
        loop {
            let (position, notification) = self.inbox.unread.lock().pop()?;
            if position >= self.next.get() {
                self.next.set(Position { index: position.index + 1, ..position });
                let since = self.channels.borrow().get(&notification.channel.name).copied();
                if since.is_some_and(|since| position.committed > since) {
                    return Some(notification);
                }
            }
        }
    }

    /// As it will be once a change that has been prepared has committed. `None` with no channel.
    pub fn subscription(&self) -> Option<Subscription> {
        let channels =
            self.prepared.borrow().clone().unwrap_or_else(|| self.channels.borrow().clone());
        // The feed fills the inbox before it moves on, so it must be asked first.
        let read_to = self.feed().read_to().map(Position::after);
        let unread = self.inbox.unread.lock();
        if !unread.has_missed {
            let first = unread
                .first()
                .filter(|_| !baton_host::planted!("notifications-unread-stay-behind"));
            self.next.update(|next| next.max(first.or(read_to).unwrap_or_default()));
        }
        (!channels.is_empty()).then(|| Subscription { channels, next: self.next.get() })
    }

    /// Has a new listener go on from where another one was.
    pub async fn resume(&self, Subscription { channels, next }: Subscription) -> Result<()> {
        channels.keys().for_each(|name| self.subscribe(name));
        self.channels.replace(channels);
        self.next.set(next);
        let after = Timestamp(next.committed.0.saturating_sub(1));
        let (realm, mut earlier) = (self.connection.realm(), Unread::default());
        let take = async |placed: Placed| {
            let channel = &placed.1.channel;
            if channel.realm == realm && self.channels.borrow().contains_key(&channel.name) {
                earlier.push(placed);
            }
        };
        match rows::read(&self.connection.node().own_statement(), after, take).await {
            Ok(()) => self.inbox.unread.lock().prepend(earlier),
            Err(error @ (Error::Evicted | Error::Outage)) => return Err(error),
            Err(_) => self.inbox.unread.lock().miss(),
        }
        Ok(())
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.finish(false);
        self.prepared.replace(Some(Channels::new()));
        self.finish(true);
    }
}

//! Notifications: messages that listeners on any node get if their transaction commits, in the order of
//! the commits (journal/notifications.md).
//!
//! A transaction writes all of its notifications as rows, just before it commits. So they are as
//! durable and as atomic as its other writes, and neither recovery nor errands know of them. A node
//! that has listeners takes one snapshot after another, and reads what has committed in between.
//! Messages between nodes only wake it.
//!
//! - `rows`: how they are stored, read and trimmed.
//! - `cipher`: how they are kept from backups.
//! - `outbox`: the sending side of a life.
//! - `feed`: its reader, which fills the listeners' inboxes.
//! - `listener`: one session's channels, and its place in the order.

mod cipher;
mod feed;
mod listener;
mod outbox;
mod rows;

use baton_model::Timestamp;
use serde::{Deserialize, Serialize};

pub use listener::{Listener, Missed, Subscription};
pub(crate) use outbox::Unfinished;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notification {
    pub channel: Channel,
    pub payload: String,
    /// The process ID of its session.
    pub sender: i32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Channel {
    /// See [`Connection::realm`](crate::Connection::realm).
    pub realm: u32,
    pub name: String,
}

impl Notification {
    pub fn memory_size(&self) -> usize {
        2 * size_of::<Self>() + self.channel.name.len() + self.payload.len()
    }
}

/// A place in the order of all notifications.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Position {
    committed: Timestamp,
    /// Among those of its transaction.
    index: usize,
}

impl Position {
    /// The first that a snapshot doesn't show.
    fn after(snapshot: Timestamp) -> Self {
        Self { committed: Timestamp(snapshot.0 + 1), index: 0 }
    }
}

type Placed = (Position, std::sync::Arc<Notification>);

#[derive(Default)]
pub(crate) struct Notifications {
    cipher: std::sync::OnceLock<cipher::Cipher>,
    outbox: outbox::Outbox,
    pub feed: feed::Feed,
}

impl Notifications {
    /// A life that has died may have committed without telling anybody, and its rows need trimming.
    pub fn view_changed(&self) {
        self.feed.wake();
        self.outbox.ask_for_trim();
    }
}

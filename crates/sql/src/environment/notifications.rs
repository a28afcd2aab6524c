//! `LISTEN`, `UNLISTEN` and `NOTIFY` within a transaction. They wait in memory for its commit.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use baton_catalog::OrSqlError;
use baton_model::HashSet;
use baton_transactions::{Channel, Listener, Notification};
use baton_values::{Result, SqlError, check_room, sql_error};

use super::Environment;

/// Both as in PostgreSQL.
const MAX_CHANNEL_BYTES: usize = 63;
const MAX_PAYLOAD_BYTES: usize = 7999;
/// The memory that one transaction's notifications may take. A listener's inbox has room for two such.
const MAX_PENDING_BYTES: usize = 256 << 20;
/// For a session's channels, and for one transaction's changes of them.
const MAX_CHANNELS: usize = 100_000;

#[derive(Default)]
pub(crate) struct Notifications {
    /// The process ID that they carry. A guest's is that of the session which it runs for.
    pub sender: Cell<i32>,
    listener: OnceCell<Listener>,
    /// `None` in a transaction that has nothing to do with them.
    pending: RefCell<Option<Box<Pending>>>,
}

#[derive(Default)]
struct Pending {
    /// In order. One that repeats an earlier one is left out.
    outgoing: Vec<Rc<Notification>>,
    distinct: HashSet<Rc<Notification>>,
    bytes: usize,
    changes: Vec<ChannelChange>,
}

pub(crate) enum ChannelChange {
    Listen(String),
    /// `None` is every channel.
    Unlisten(Option<String>),
}

/// What a savepoint goes back to.
#[derive(Clone, Copy, Default)]
pub(crate) struct NotificationMark {
    outgoing: usize,
    changes: usize,
}

impl Notifications {
    /// `None` unless the session has channels.
    pub fn listener(&self) -> Option<&Listener> {
        self.listener.get().filter(|listener| listener.is_listening())
    }

    pub fn channels(&self) -> BTreeSet<String> {
        self.listener().map(Listener::channels).unwrap_or_default()
    }

    pub fn subscription(&self) -> Option<baton_transactions::Subscription> {
        self.listener.get()?.subscription()
    }

    pub fn are_any_pending(&self) -> bool {
        self.pending.borrow().is_some()
    }

    pub fn mark(&self) -> NotificationMark {
        let mark = |it: &Pending| NotificationMark {
            outgoing: it.outgoing.len(),
            changes: it.changes.len(),
        };
        self.pending.borrow().as_deref().map(mark).unwrap_or_default()
    }

    pub fn roll_back_to(&self, mark: NotificationMark) {
        if let Some(pending) = self.pending.borrow_mut().as_deref_mut()
            && !baton_host::planted!("notifications-outlast-a-savepoint")
        {
            pending.changes.truncate(mark.changes);
            for undone in pending.outgoing.drain(mark.outgoing..) {
                pending.bytes -= undone.memory_size();
                pending.distinct.remove(&undone);
            }
        }
    }

    pub fn end_transaction(&self, has_committed: bool) {
        if self.pending.take().is_some() {
            self.listener.get().inspect(|listener| listener.finish(has_committed));
        }
    }
}

impl Environment {
    pub fn listener(&self) -> &Listener {
        self.notifications.listener.get_or_init(|| Listener::new(&self.connection))
    }

    pub fn notify(&self, channel: &str, payload: &str) -> Result<()> {
        let faults = [
            (channel.is_empty(), "channel name cannot be empty"),
            (channel.len() > MAX_CHANNEL_BYTES, "channel name too long"),
            (payload.len() > MAX_PAYLOAD_BYTES, "payload string too long"),
        ];
        if let Some((_, fault)) = faults.iter().find(|(is_so, _)| *is_so) {
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "{fault}"));
        }
        // From here on, the transaction counts as one that writes.
        self.transaction().xid().or_sql()?;
        let channel = Channel { realm: self.connection.realm(), name: channel.to_owned() };
        let (payload, sender) = (payload.to_owned(), self.notifications.sender.get());
        let notification = Rc::new(Notification { channel, payload, sender });
        let mut pending = self.notifications.pending.borrow_mut();
        let pending = pending.get_or_insert_default();
        let bytes = pending.bytes + notification.memory_size();
        if bytes > MAX_PENDING_BYTES {
            let most = MAX_PENDING_BYTES >> 20;
            let message = format!("a transaction's notifications may take at most {most} MiB");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        check_room(bytes)?;
        if pending.distinct.insert(notification.clone()) {
            pending.outgoing.push(notification);
            pending.bytes = bytes;
        }
        Ok(())
    }

    pub fn change_channels(&self, change: ChannelChange) -> Result<()> {
        let notifications = &self.notifications;
        if !self.local.handle.is_listed() {
            return Err(SqlError::unsupported("listening in an errand"));
        }
        // Pools send `UNLISTEN *` whenever they take a session back.
        let has_no_channel = notifications.listener().is_none() && !notifications.are_any_pending();
        if !(has_no_channel && matches!(change, ChannelChange::Unlisten(_))) {
            let mut pending = notifications.pending.borrow_mut();
            let changes = &mut pending.get_or_insert_default().changes;
            require_few_channels(changes.len() + 1)?;
            changes.push(change);
        }
        Ok(())
    }

    /// Call this last before a commit, if [any are pending](Notifications::are_any_pending).
    pub async fn prepare_notifications(&self) -> Result<()> {
        let taken = self.notifications.pending.borrow_mut().as_mut().map(std::mem::take);
        let Pending { outgoing, changes, .. } = *taken.unwrap_or_default();
        if !changes.is_empty() {
            let mut channels = self.notifications.channels();
            for change in changes {
                match change {
                    ChannelChange::Listen(name) => _ = channels.insert(name),
                    ChannelChange::Unlisten(Some(name)) => _ = channels.remove(&name),
                    ChannelChange::Unlisten(None) => channels.clear(),
                }
            }
            require_few_channels(channels.len())?;
            self.listener().prepare(channels).await.or_sql()?;
        }
        if !outgoing.is_empty() {
            let outgoing = Vec::from_iter(outgoing.iter().map(|it| &**it));
            self.transaction().notify(&outgoing).await.or_sql()?;
        }
        Ok(())
    }
}

fn require_few_channels(count: usize) -> Result<()> {
    if count > MAX_CHANNELS {
        let message = format!("a session may listen on at most {MAX_CHANNELS} channels");
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
    }
    check_room(count << 9)
}

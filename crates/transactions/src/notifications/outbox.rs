//! The sending side: it numbers a life's notifying transactions, wakes the members when one has ended,
//! and has the rows trimmed in time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Notification, rows};
use crate::database::{NodeState, system};
use crate::peers::Message;
use crate::{Result, Transaction};

/// Commits that follow each other more closely than this share a message to each member.
const ANNOUNCEMENT_SPACING: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Outbox {
    serials: Mutex<Serials>,
    has_ended: Notify,
    needs_trim: Notify,
}

#[derive(Default)]
struct Serials {
    last: u64,
    unfinished: BTreeSet<u64>,
}

/// A transaction keeps this from when it writes its notifications until it has ended.
pub(crate) struct Unfinished {
    node: Arc<NodeState>,
    serial: u64,
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        let outbox = &self.node.notifications.outbox;
        outbox.serials.lock().unfinished.remove(&self.serial);
        outbox.has_ended.notify_one();
    }
}

impl Outbox {
    pub fn ask_for_trim(&self) {
        self.needs_trim.notify_one();
    }
}

impl Transaction {
    /// Has these delivered if it commits. Call it once, when nothing is left to roll back but all of it.
    pub async fn notify(&self, notifications: &[&Notification]) -> Result<()> {
        let node = self.node();
        let (serial, floor) = {
            let Serials { last, unfinished } = &mut *node.notifications.outbox.serials.lock();
            *last += 1;
            unfinished.insert(*last);
            (*last, *unfinished.first().expect("it has one"))
        };
        let earlier = self.0.notifying.replace(Some(Unfinished { node: node.clone(), serial }));
        assert!(earlier.is_none(), "a transaction writes its notifications once");
        self.note_private([system::NOTIFICATIONS]);
        rows::write(self, serial, floor, notifications).await
    }
}

impl NodeState {
    pub(crate) async fn announce_notifications(&self) -> Result<()> {
        let outbox = &self.notifications.outbox;
        loop {
            outbox.has_ended.notified().await;
            for member in self.life.view().lives().filter(|&life| life != self.id) {
                self.tell(member, &Message::Notified);
            }
            self.notifications.feed.wake();
            outbox.ask_for_trim();
            baton_host::sleep(ANNOUNCEMENT_SPACING).await;
        }
    }

    pub(crate) async fn keep_trimming_notifications(self: &Arc<Self>) -> Result<()> {
        let outbox = &self.notifications.outbox;
        loop {
            outbox.needs_trim.notified().await;
            let due = self.pipeline.hold_horizon().0;
            baton_host::sleep(self.config.notification_time).await;
            let are_any_left = self.trim_notifications(due).await;
            if are_any_left != Ok(false) {
                outbox.ask_for_trim();
            }
            self.carry_on(are_any_left.map(drop))?;
        }
    }
}

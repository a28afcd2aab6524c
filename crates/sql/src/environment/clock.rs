//! The time as SQL sees it, which is the [cluster's](baton_storage::ClusterTime) (rule 27).

use std::cell::Cell;
use std::time::Duration;

use baton_host::planted;
use baton_storage::Time;
use baton_values::timestamp_from_unix_micros;

use super::Environment;
use crate::engine::Service;

/// A session that has moved ends if its last time is further ahead. Its client may have made that up.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// The latest time that a session's client may have seen, and that its proxy has not been told.
#[derive(Default)]
pub(crate) struct ShownTime(Cell<Option<i64>>);

fn as_timestamp(time: Time) -> i64 {
    timestamp_from_unix_micros(time.0 / 1000)
}

fn as_time(timestamp: i64) -> Time {
    Time(timestamp.saturating_sub(timestamp_from_unix_micros(0)).saturating_mul(1000))
}

impl Service {
    pub fn time(&self) -> i64 {
        as_timestamp(self.life.storage().time().read())
    }
}

impl Environment {
    /// Notes that the client may get to see this time.
    pub fn show_time(&self, time: i64) -> i64 {
        self.shown_time.0.update(|shown| shown.max(Some(time)));
        time
    }

    /// The time that the session's next node must wait for. There is none if a tick has left it with storage,
    /// and a commit has stored it.
    pub fn take_shown_time(&self) -> Option<i64> {
        let time = self.service.life.storage().time();
        let is_safe = |shown| time.is_kept(shown) && time.is_stored(shown);
        let is_needed = |&shown: &i64| time.is_following() && !is_safe(as_time(shown));
        self.shown_time.0.take().filter(is_needed)
    }

    /// Keeps the times of later transactions above this one's `now()`, even after a cold start. An operator
    /// must see the sessions though the disk is full or has stalled, so it then goes on without.
    pub async fn store_transaction_time(&self) {
        let (time, database) = (self.service.life.storage().time(), &self.service.database);
        let is_stored = time.is_stored(as_time(self.local.transaction_time.get()));
        if time.is_following() && !is_stored && !database.lacks_room() {
            let database = database.clone();
            self.service.peers.soon(async move |_| database.store_time().await).await;
        }
    }

    /// Waits until this node has passed a time that another has shown, and says whether it has.
    pub async fn await_time(&self, shown: i64) -> bool {
        let passed = async {
            while let behind = as_time(shown).since(as_time(self.service.time()))
                && !behind.is_zero()
                && !planted!("rule-27-moved-session-forgets-its-time")
            {
                baton_host::sleep(behind).await;
            }
        };
        baton_host::timeout(MAX_WAIT, passed).await.is_ok()
    }
}

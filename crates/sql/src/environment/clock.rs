//! The time as SQL sees it, which is the [cluster's](baton_storage::ClusterTime) (rule 27).

use std::cell::Cell;
use std::time::Duration;

use baton_host::planted;
use baton_storage::Time;
use baton_values::timestamp_from_unix_micros;

use super::Environment;
use crate::engine::Service;

/// A session that has moved waits no longer for its last time. Its client may have made that up.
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

    /// The time that the session's next node must wait for. Mostly there is none, since a tick has left
    /// it with storage.
    pub fn take_shown_time(&self) -> Option<i64> {
        let time = self.service.life.storage().time();
        let is_needed = |&shown: &i64| time.is_following() && !time.is_kept(as_time(shown));
        self.shown_time.0.take().filter(is_needed)
    }

    /// Waits until this node has passed a time that another has shown.
    pub async fn await_time(&self, shown: i64) {
        let passed = async {
            while let behind = as_time(shown).since(as_time(self.service.time()))
                && !behind.is_zero()
                && !planted!("rule-27-moved-session-forgets-its-time")
            {
                baton_host::sleep(behind).await;
            }
        };
        let _goes_on_either_way = baton_host::timeout(MAX_WAIT, passed).await;
    }
}

//! How long a stopping node or proxy leaves a silent client to read its last reply.
//!
//! Some drivers drop a reply that they read together with the connection's end, and report a commit as
//! failed. Only the client's next request shows that it has read the reply.

use std::time::Duration;

use baton_host::{Instant, now};

/// A client that has been silent for so long is taken to be idle, and not stalled.
const READING_TIME: Duration = Duration::from_secs(5);
/// What is kept of a drain's time for closing in good order.
const CLOSING_TIME: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub struct Drain {
    began: Instant,
    limit: Duration,
}

impl Drain {
    pub fn begin(limit: Duration) -> Self {
        Self { began: now(), limit }
    }

    /// Until when a connection stays open behind a reply.
    pub fn end_of_reading(self, answered_at: Instant) -> Instant {
        if baton_host::planted!("drain-closes-behind-a-reply") {
            return answered_at;
        }
        let wanted = (answered_at + READING_TIME).max(self.began) - self.began;
        self.began + wanted.min(self.limit.saturating_sub(CLOSING_TIME))
    }
}

//! Keeps a loop over all of a table's rows from holding its worker.

use std::time::Duration;

use baton_host::Instant;
use baton_transactions::Connection;
use baton_values::Result;

use crate::OrSqlError;

/// A short transaction on the same worker waits out one turn for each of its three or four wake-ups.
const TURN: Duration = Duration::from_millis(1);

/// It goes by the clock, since a row may be of any size and an expression of any cost.
pub struct Pace(Instant);

impl Pace {
    pub fn start() -> Self {
        Self(baton_host::now())
    }

    /// Call this for each row.
    pub async fn step(&mut self, connection: &Connection) -> Result<()> {
        if self.0.elapsed() >= TURN {
            baton_host::yield_now().await;
            *self = Self::start();
        }
        connection.check().or_sql()
    }
}

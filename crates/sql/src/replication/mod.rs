//! Publishing: what SQL makes of the change feed (`baton_transactions::feed`).
//!
//! - `slots`: making and using slots, for functions and for the commands of a replication connection.
//! - `functions`: those functions.
//! - `plugin`: turns the stream into the messages that one consumer has asked for.
//! - `upkeep`: bounds what the slots keep, and stops all recording once the last is gone.
//! - `lags`: warns of a slot that is nearing its bound.
//!
//! `session::replication` speaks the protocol, and `baton_catalog` decides which tables are recorded.

pub(crate) mod functions;
mod lags;
mod plugin;
mod slots;
mod upkeep;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use baton_catalog::OrSqlError;
use baton_transactions::feed::Claim;
use baton_transactions::{Connection, Timeouts};
use baton_values::{Result, SqlError, SqlState, sql_error};
pub use lags::SlotLag;
pub(crate) use plugin::Plugin;
pub(crate) use slots::{refusal, require_right};
pub(crate) use upkeep::{KEEP_SIZE, keep_size, parse_size, refuse_narrow_bound};

/// How long a wait for a table's lock may hold up that table's writers.
const LOCK_WAIT: Duration = Duration::from_millis(200);

/// A session's part in replication.
#[derive(Default)]
pub(crate) struct Replication {
    /// It logged in with `replication=database`.
    pub takes_commands: Cell<bool>,
    /// Its temporary slots.
    slots: RefCell<Vec<Rc<Claim>>>,
}

pub(crate) fn no_publication(name: &str) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist")
}

/// Tries `work` until it gets each of its locks soon, with pauses in which those behind it go on. The `usual`
/// timeout for a lock counts for all of the tries together.
async fn briefly<T>(
    connection: &Connection,
    usual: Timeouts,
    mut work: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let wait = usual.lock.map_or(LOCK_WAIT, |it| it.min(LOCK_WAIT));
    connection.set_timeouts(Timeouts { lock: Some(wait), ..usual });
    scopeguard::defer!(connection.set_timeouts(usual));
    let began = baton_host::now();
    loop {
        match work().await {
            Err(error)
                if error.state == SqlState::LOCK_NOT_AVAILABLE
                    && usual.lock.is_none_or(|most| began.elapsed() < most) => {}
            outcome => return outcome,
        }
        connection.interruptible(baton_host::sleep(2 * LOCK_WAIT)).await.or_sql()?;
    }
}

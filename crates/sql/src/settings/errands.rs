//! A session's settings on their way to the guest that runs its errand.
//!
//! An operator can't see what a guest waits for, so it leaves a very long wait to the session itself.
//! It must outlast any crowding: errands that went back would fetch the home's leaves, and so make
//! more errands go back.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{Directory, Viewpoint};
use baton_values::{Result, SqlError, sql_error};

use super::{Portable, Settings, Values};

const TIMEOUT: Duration = Duration::from_secs(60);
/// A guest may use up this part of the session's own timeouts. Those of statements then start again.
const SHARE_OF_TIMEOUTS: u32 = 8;
/// A session with a shorter timeout would have most of its errands declined.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(200);

impl Values {
    fn shortest_timeout(&self) -> Option<Duration> {
        [self.statement_timeout, self.timeouts.lock, self.transaction_timeout]
            .into_iter()
            .flatten()
            .min()
    }

    /// How long a run may last that is then given up for another.
    pub fn share_of_timeouts(&self) -> Duration {
        self.shortest_timeout().map_or(TIMEOUT, |own| own / SHARE_OF_TIMEOUTS).min(TIMEOUT)
    }

    /// Whether a guest should start no further statement. Each has a share of its own, but the origin times
    /// them all as one, and must still have time left to run them itself.
    pub fn is_errand_overdue(&self, spent: Duration) -> bool {
        self.statement_timeout.is_some_and(|share| spent > share * SHARE_OF_TIMEOUTS / 2)
    }

    pub fn has_time_for_errands(&self) -> bool {
        self.shortest_timeout().is_none_or(|it| it >= SHORTEST_TIMEOUT)
    }

    pub fn for_errands(&self) -> &[u8] {
        let encode = || {
            let mut encoded = Vec::new();
            baton_wire::encode(&self.portable(), &mut encoded);
            encoded.into()
        };
        self.encoded.get_or_init(encode)
    }
}

impl Settings {
    /// `None` if this node does not take one of the settings.
    pub fn of_guest(encoded: &[u8]) -> Option<Self> {
        let Portable { session_role, role, texts } = baton_wire::decode(encoded).ok()?;
        let mut values = Values::of(session_role);
        let role = role.unwrap_or(session_role);
        values.viewpoint = Arc::new(Viewpoint { role, ..Viewpoint::default() });
        for (name, value) in texts {
            values.put(name, value, &Directory::default()).ok()?;
        }
        values.statement_timeout = Some(values.share_of_timeouts());
        values.transaction_timeout = values.transaction_timeout.map(|own| own / SHARE_OF_TIMEOUTS);
        Some(Self { is_guest: true, ..Self::from(Rc::new(values)) })
    }

    /// Hands the errand back if this change depends on the session's log-in, or would outlast the transaction.
    pub(super) fn require_no_session(&self, name: &str, value: Option<&str>) -> Result<()> {
        if value.is_none() {
            return Err(SqlError::unsupported("resetting a setting in an errand"));
        }
        // A custom setting's name outlasts the transaction, so only its first use is left to the session.
        let is_new = self.get(name).is_err();
        if is_new {
            Err(sql_error!(SERIALIZATION_FAILURE, "a new setting in an errand"))
        } else {
            Ok(())
        }
    }
}

//! Whether an archive would serve if it were needed now.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use baton_host::Instant;

use crate::Time;

/// An archive whose last moment is older than this has fallen behind.
const MOST_LAG: Duration = Duration::from_secs(10);

/// How an archive is doing.
#[derive(Default)]
pub struct Health {
    /// When the last recorded moment was.
    pub(crate) reached: Cell<Option<Instant>>,
    pub(crate) base_failure: RefCell<Option<String>>,
    /// The last moment's time, while the clock is behind that.
    pub(crate) postdated: Cell<Option<Time>>,
    /// What came of the last attempt to open the last moment, as a restore would.
    pub(crate) audit: RefCell<Option<Result<(), String>>>,
}

impl Health {
    /// Says what is wrong, if anything is.
    pub fn check(&self) -> Result<(), String> {
        if let Some(last) = self.postdated.get() {
            return Err(format!("the clock is behind the archive, which has reached {last}"));
        }
        let lag = self.reached.get().map(Instant::elapsed);
        match (lag, &*self.base_failure.borrow(), &*self.audit.borrow()) {
            (_, _, Some(Err(failure))) => Err(format!("the archive cannot be restored: {failure}")),
            (Some(lag), ..) if lag > MOST_LAG => {
                Err(format!("the archive is {} s behind", lag.as_secs()))
            }
            (_, Some(failure), _) => Err(format!("the archive cannot copy a base: {failure}")),
            (_, None, None) => Err("the archive has yet to record a moment".into()),
            (_, None, Some(Ok(()))) => Ok(()),
        }
    }
}

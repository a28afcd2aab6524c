//! The directory as a transaction's snapshot shows it, for the system tables alone.

use baton_transactions::Sight;
use baton_values::Result;

use crate::{Access, Directory};

impl Access {
    /// It may be out of date, so it must decide no right and resolve no name.
    pub async fn directory_at_snapshot(&self) -> Result<Directory> {
        self.store().stored_directory(Sight::Snapshot).await
    }
}

//! The directory as a transaction's snapshot shows it, for the system tables alone.

use baton_transactions::Sight;
use baton_values::Result;

use crate::store::{DIRECTORY_KEY, SETTINGS_KEY};
use crate::{Access, Directory};

impl Access {
    /// It may be out of date, so it must decide no right and resolve no name.
    pub async fn directory_at_snapshot(&self) -> Result<Directory> {
        let store = self.store();
        let directories = store.list::<Directory>(DIRECTORY_KEY[0], Sight::Snapshot).await?;
        let settings = store.list(SETTINGS_KEY[0], Sight::Snapshot).await?.pop();
        let directory = directories.into_iter().next().unwrap_or_default();
        Ok(Directory { settings: settings.unwrap_or_default(), ..directory })
    }
}

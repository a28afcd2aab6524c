//! What one member does each second while the feed is on.

use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{Access, DefaultScope, Directory, OrSqlError};
use baton_transactions::feed::Slot;
use baton_values::{Oid, Result, sql_error};

use crate::engine::Service;
use crate::settings::Known;

/// The setting that says how far a database's slots may lag. Only its defaults count.
pub(crate) const KEEP_SIZE: &str = "max_slot_wal_keep_size";
const PERIOD: Duration = Duration::from_secs(1);
/// A table that is slow to get is left for the next time, so that no slot goes unbounded meanwhile.
const LOCK_TIMEOUT: Option<Duration> = Some(Duration::from_millis(100));

/// In bytes. A bare number counts megabytes, and -1 is no bound.
pub(crate) fn parse_size(text: &str) -> Option<u64> {
    if text.trim() == "-1" {
        return Some(u64::MAX);
    }
    let text = text.trim();
    let (number, unit) =
        text.split_at(text.find(|it: char| !it.is_ascii_digit()).unwrap_or(text.len()));
    let units = [("", 20), ("B", 0), ("kB", 10), ("MB", 20), ("GB", 30), ("TB", 40)];
    let (_, shift) = units.iter().find(|(name, _)| *name == unit.trim())?;
    number.parse::<u64>().ok()?.checked_mul(1 << shift)
}

/// For a setting that is to hold for one session or role.
pub(crate) fn refuse_narrow_bound(name: &str) -> Result<()> {
    if name.eq_ignore_ascii_case(KEEP_SIZE) {
        return Err(sql_error!(
            CANT_CHANGE_RUNTIME_PARAM,
            "parameter \"{KEEP_SIZE}\" holds for a whole database"
        )
        .with_hint("Set it with ALTER DATABASE, or for all of them with ALTER ROLE ALL."));
    }
    Ok(())
}

/// `None` if the database is gone.
pub(crate) fn keep_size(directory: &Directory, database: Oid) -> Option<u64> {
    directory.find_database(database)?;
    let scopes = [Some(database), None].map(|database| DefaultScope { role: None, database });
    let mut defaults = scopes.iter().filter_map(|scope| directory.settings.get(scope)).flatten();
    let set = defaults.find(|(name, _)| name == KEEP_SIZE).and_then(|(_, value)| parse_size(value));
    set.or_else(|| parse_size(Known::find(KEEP_SIZE)?.default))
}

fn has_slot(slots: &[Slot], database: Oid) -> bool {
    slots.iter().any(|slot| slot.database == database)
}

impl Service {
    pub(crate) async fn keep_up_feed(self: Arc<Self>) {
        let mut last_failure = None;
        loop {
            self.database.until_keeper_of_feed().await;
            let outcome = Box::pin(self.tend_feed()).await;
            let failure = outcome.as_ref().err().map(|error| error.state);
            if let (Err(error), true) =
                (&outcome, std::mem::replace(&mut last_failure, failure) != failure)
            {
                tracing::warn!(cause = error.message, "could not keep the change feed up yet");
            }
            if !matches!(outcome, Ok(false)) {
                baton_host::sleep(PERIOD).await;
            }
        }
    }

    /// False if there is more to free at once.
    async fn tend_feed(&self) -> Result<bool> {
        let retain = async |access: &Access| {
            let feed = access.transaction().lock_feed().await.or_sql()?;
            // A slot that the feed shows was made in a database that this directory has, or that is gone.
            access.refresh().await?;
            let (directory, slots) = (access.directory(), feed.slots().await.or_sql()?);
            feed.retain(|database| keep_size(&directory, database)).await.or_sql()?;
            let mut idle = access.capture().await?.marked;
            idle.retain(|database| !has_slot(&slots, *database));
            Ok((idle, directory))
        };
        let first = self.open_first().catalog.clone();
        let (idle, directory) = self.transact_briefly(&first, None, retain).await?;
        // Damage to the stream must undo nothing of the above, nor keep the recording on.
        let free = async |access: &Access| {
            let mut feed = access.transaction().lock_feed().await.or_sql()?;
            let is_done = feed.free().await.or_sql()?;
            if is_done
                && feed.slots().await.or_sql()?.is_empty()
                && access.capture().await?.marked.is_empty()
            {
                feed.stop().await.or_sql()?;
            }
            Ok(is_done)
        };
        let is_done = self.transact_briefly(&first, None, free).await;
        for database in idle {
            let name = directory.find_database(database).map(|it| it.name.as_str());
            self.release(database, name).await?;
        }
        is_done
    }

    /// Stops the recording in a database, unless it has got a slot again. One that is gone has no name.
    async fn release(&self, database: Oid, name: Option<&str>) -> Result<()> {
        let open = name.map_or_else(|| self.open_first(), |name| self.open(database, name));
        let stop = async |access: &Access| {
            if access.capture().await?.captured.contains(&database) {
                access.lock_capture().await?;
                let feed = access.transaction().lock_feed().await.or_sql()?;
                let (slots, mut capture) = (feed.slots().await.or_sql()?, access.capture().await?);
                capture.captured.retain(|it| *it != database || has_slot(&slots, database));
                access.set_capture(&capture).await?;
            }
            Ok(())
        };
        let unmark = async |access: &Access| {
            // Its lock keeps the database from being captured anew meanwhile.
            if name.is_some()
                && (access.is_captured().await? || !access.outdated_tables().await?.is_empty())
            {
                return Ok(());
            }
            access.transaction().lock_feed().await.or_sql()?;
            let mut capture = access.capture().await?;
            capture.marked.retain(|it| *it != database);
            access.set_capture(&capture).await
        };
        self.transact_briefly(&open.catalog, LOCK_TIMEOUT, stop).await?;
        if name.is_some() {
            self.update_audiences(&open.catalog, LOCK_TIMEOUT).await?;
        }
        self.transact_briefly(&open.catalog, LOCK_TIMEOUT, unmark).await
    }
}

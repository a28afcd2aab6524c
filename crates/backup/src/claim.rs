//! Gives a place to one backup, or to the archive of one database.
//!
//! Each claimant writes an object with its own name, and then lists them all. Of two, the later listing
//! shows both, so they can't both succeed. That needs no conditional write, which some stores ignore,
//! and no right to read objects.

use serde::{Deserialize, Serialize};

use crate::manifest::FORMAT;
use crate::{Error, Result, Store};

pub const FOLDER: &str = "claims";
const LABEL: &str = "archive.json";

/// What makes a place an archive.
#[derive(Serialize, Deserialize)]
struct Label {
    format: u32,
    database: u64,
}

/// Claims a place that was found empty.
pub async fn stake(store: &Store, claimant: &str) -> Result<()> {
    let name = format!("{FOLDER}/{claimant}");
    let require_no_other = async || match store.list(FOLDER).await?.keys().all(|it| *it == name) {
        true => Ok(()),
        false => Err(Error::NotEmpty(store.place())),
    };
    require_no_other().await?;
    store.put(&name, claimant.into()).await?;
    require_no_other().await
}

/// For a claimant that has failed. If it has written nothing else, the place is empty again.
pub async fn withdraw(store: &Store, claimant: &str) {
    store.try_delete(&format!("{FOLDER}/{claimant}")).await;
}

/// The database whose archive this is, if it is one.
pub async fn owner(store: &Store) -> Result<Option<u64>> {
    let Some(label) = store.get_first(LABEL).await? else { return Ok(None) };
    match serde_json::from_slice(&label).map_err(Error::unreadable(LABEL))? {
        Label { format: FORMAT, database } => Ok(Some(database)),
        Label { format, .. } => Err(Error::Format { found: format, known: FORMAT }),
    }
}

/// Makes an empty place this database's archive, unless it is that already.
pub async fn for_archive(store: &Store, database: u64) -> Result<()> {
    // Another writer of this database may label the place between the two.
    let is_empty = store.is_empty().await?;
    match owner(store).await? {
        Some(owner) if owner == database => Ok(()),
        Some(_) => Err(Error::OtherDatabase(store.place())),
        None if is_empty => {
            stake(store, &format!("archive-{database:016x}")).await?;
            let label = serde_json::to_vec(&Label { format: FORMAT, database });
            store.put(LABEL, label.expect("a label is JSON")).await.map(drop)
        }
        None => Err(Error::NoArchive(store.place())),
    }
}

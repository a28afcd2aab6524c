//! Gives a place to one backup, or to the archive of one database.
//!
//! Each claimant writes an object with its own name, and then lists them all. Of two, the later listing
//! shows both, so they can't both succeed. That needs no conditional write, which some stores ignore,
//! and no right to read objects.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::manifest::FORMAT;
use crate::{Error, Result, Store, moments};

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
    let require_no_other = |claims: BTreeSet<String>| match claims.iter().all(|it| it == claimant) {
        true => Ok(()),
        false => Err(Error::NotEmpty(store.place())),
    };
    require_no_other(store.names(FOLDER).await?)?;
    store.put(&format!("{FOLDER}/{claimant}"), claimant.into()).await?;
    require_no_other(store.names_with(FOLDER, claimant).await?)
}

/// For a claimant that has failed. If it has written nothing else, the place is empty again.
pub async fn withdraw(store: &Store, claimant: &str) {
    store.try_delete(&format!("{FOLDER}/{claimant}")).await;
}

/// The database whose archive this is, if it is one.
async fn owner(store: &Store) -> Result<Option<u64>> {
    let Some(label) = store.get_first(LABEL).await? else { return Ok(None) };
    match serde_json::from_slice(&label).map_err(Error::unreadable(LABEL))? {
        Label { format: FORMAT, database } => Ok(Some(database)),
        Label { format, .. } => Err(Error::Format { found: format, known: FORMAT }),
    }
}

/// A restore can do without the label, which is the oldest object and so the first to expire.
pub async fn is_archive(store: &Store) -> Result<bool> {
    Ok(owner(store).await?.is_some() || !moments::hours(store).await?.is_empty())
}

/// Labels a place that is known to have been this database's archive, if it has lost its label.
pub async fn renew(store: &Store, database: u64) -> Result<()> {
    match owner(store).await {
        Ok(Some(owner)) if owner == database => Ok(()),
        Ok(Some(_)) => Err(Error::OtherDatabase(store.place())),
        Ok(None) | Err(Error::Damaged(_)) => {
            tracing::warn!("the archive has lost {LABEL}, and writes it again");
            label(store, database).await
        }
        Err(error) => Err(error),
    }
}

async fn label(store: &Store, database: u64) -> Result<()> {
    let label = serde_json::to_vec(&Label { format: FORMAT, database });
    store.put(LABEL, label.expect("a label is JSON")).await.map(drop)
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
            label(store, database).await
        }
        None => Err(Error::NoArchive(store.place())),
    }
}

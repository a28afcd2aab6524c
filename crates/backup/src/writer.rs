//! Keeps an archive to one history, though the copies of a database's folders have its ID.
//!
//! A *writer* is one command that adds moments. It is let in only if its storage goes on from the
//! archive's last moment, at the same address and in the same folder. A fresh copy may come before any
//! moment. So each writer also announces itself, and
//! asks its own storage about all that come after it. It *ousts* those of another history: they stop,
//! and their moments no longer count.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use baton_host::{planted, sleep};
use baton_storage::Storage;

use crate::manifest::new_id;
use crate::moments::{self, Entry};
use crate::{Error, Result, Store, Time, claim, search};

const WRITERS: &str = "writers";
const OUSTED: &str = "ousted";
const WATCH_PERIOD: Duration = Duration::from_secs(2);

pub struct Writer<'a> {
    pub storage: &'a Storage,
    pub store: &'a Store,
    id: String,
    /// The writers that came earlier, and those that it has judged.
    known: RefCell<BTreeSet<String>>,
    /// The hour of its last record.
    hour: Cell<Option<u64>>,
}

/// The IDs of the writers whose moments are of another history.
pub async fn ousted(store: &Store) -> Result<BTreeSet<String>> {
    store.names(OUSTED).await
}

/// Whether `storage` is that of the moment `last`, and no copy of it.
async fn goes_on_from(storage: &Storage, last: &Entry) -> Result<bool> {
    if let Some(milestone) = &last.milestone
        && !(storage.has_passed(milestone).await? && storage.is_still_at(milestone).await?)
    {
        return Ok(false);
    }
    let made_at =
        storage.learn_when_made().await?.filter(|_| !planted!("archive-takes-any-folder"));
    let Some(made_at) = made_at else { return Ok(true) };
    let is_same_folder = match last.milestone.as_ref().and_then(|it| it.made_at) {
        Some(recorded) => made_at == recorded,
        // Releases up to 0.7 recorded no folder, but one that is younger than the moment can't be its.
        None => Time::before(made_at) <= last.moment.latest,
    };
    Ok(match &last.milestone {
        // If the nodes have gone along, the folder was moved.
        Some(milestone) if !is_same_folder => storage.hears_a_member_of(milestone).await,
        _ => is_same_folder,
    })
}

impl<'a> Writer<'a> {
    pub async fn join(storage: &'a Storage, store: &'a Store) -> Result<Self> {
        claim::for_archive(store, storage.database()).await?;
        let (id, mut known) = (new_id(), store.names(WRITERS).await?);
        if let Some(last) = search::Ends::read(store).await?.newest()
            && !goes_on_from(storage, last).await?
        {
            return Err(Error::OtherCopy(store.place()));
        }
        storage.learn_when_made().await?;
        store.put_record(&format!("{WRITERS}/{id}"), &storage.milestone()).await?;
        known.insert(id.clone());
        Ok(Self { storage, store, id, known: known.into(), hour: Cell::default() })
    }

    /// From now on it uses another handle of the same place.
    pub fn through(self, store: &'a Store) -> Self {
        Self { store, ..self }
    }

    /// Ousts the newcomers of another history. Fails if it has been ousted itself.
    pub async fn look_around(&self) -> Result<()> {
        let Self { storage, store, id, known, .. } = self;
        let writers = store.names(WRITERS).await?;
        if ousted(store).await?.contains(id) {
            return Err(Error::OtherCopy(store.place()));
        }
        let newcomers = &writers - &known.borrow();
        for other in newcomers {
            if let Some(milestone) = store.get_record(&format!("{WRITERS}/{other}")).await?
                && !storage.has_passed(&milestone).await?
                && !planted!("archive-ousts-nobody")
            {
                tracing::warn!(writer = other, "ousting a copy of the database from the archive");
                store.put(&format!("{OUSTED}/{other}"), id.clone().into()).await?;
            }
            known.borrow_mut().insert(other);
        }
        Ok(())
    }

    /// Looks around until it is ousted.
    pub async fn watch(&self) -> Error {
        loop {
            sleep(WATCH_PERIOD).await;
            // The server may have restarted on a moved folder. If it is down, it is asked next time.
            let _ = self.storage.learn_when_made().await;
            match self.look_around().await {
                Ok(()) => {}
                Err(error @ Error::OtherCopy(_)) => return error,
                Err(error) => tracing::warn!(%error, "cannot check the archive's other writers"),
            }
        }
    }

    /// Records some moments, which are in order.
    pub async fn record(&self, entries: &[Entry]) -> Result<()> {
        let first = &entries[0].moment;
        let hour = Some(moments::hour(first.latest));
        if self.hour.get() != hour {
            moments::note_hour(self.store, first).await?;
            self.hour.set(hour);
        }
        moments::record(self.store, &self.id, entries).await
    }
}

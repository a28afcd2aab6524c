//! Keeps an archive to one history, though the copies of a database's folders have its ID.
//!
//! A *writer* is one command that adds moments. It is let in only if its storage goes on from the
//! archive's last moment, at the same address and in the same folders. A fresh copy may come before any
//! moment. So each writer also announces itself, and asks its own storage about all that come after it.
//! It *ousts* those of another history: they stop, and their moments no longer count.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use baton_host::{planted, sleep};
use baton_storage::{Milestone, Pedigree, Storage};
use serde::{Deserialize, Serialize};

use crate::manifest::new_id;
use crate::moments::{self, Entry};
use crate::search::Ends;
use crate::seats::Seat;
use crate::{Error, Result, Store, Time, claim, rivals};

const WRITERS: &str = "writers";
const OUSTED: &str = "ousted";
const WATCH_PERIOD: Duration = Duration::from_secs(2);

pub struct Writer<'a> {
    pub storage: &'a Storage,
    pub store: &'a Store,
    id: String,
    announced: RefCell<Notice>,
    /// The writers that came earlier, and those that it has judged.
    known: RefCell<BTreeSet<String>>,
    /// The hour of its last record, and its seat for that.
    hour: Cell<Option<(u64, Seat)>>,
}

/// What a writer says of its storage. Release 0.8 wrote only the milestone, and passes over the rest.
#[derive(Clone, Serialize, Deserialize)]
struct Announcement {
    #[serde(flatten)]
    milestone: Milestone,
    #[serde(default)]
    pedigree: Pedigree,
}

/// An announcement as it is stored. Releases up to 0.9 wrote only that, and pass over the rest.
#[derive(Clone, Serialize, Deserialize)]
struct Notice {
    #[serde(flatten)]
    of_storage: Announcement,
    /// When the folders were made that the database has been moved away from.
    #[serde(default)]
    left_behind: BTreeSet<SystemTime>,
}

impl Notice {
    async fn of(storage: &Storage) -> Result<Self> {
        let pedigree = storage.pedigree().await?;
        let of_storage = Announcement { pedigree, milestone: storage.milestone() };
        Ok(Self { of_storage, left_behind: BTreeSet::new() })
    }

    /// For one that is known to be of the same database as `earlier`, and no copy.
    fn succeed(&mut self, earlier: &Self) {
        self.left_behind
            .extend(earlier.of_storage.pedigree.times_made().chain(earlier.left_behind.clone()));
        self.of_storage
            .pedigree
            .times_made()
            .for_each(|made_at| _ = self.left_behind.remove(&made_at));
    }

    /// Whether these are the folders of before a move, which has lost nothing of them.
    fn has_left_behind(&self, folders: &Pedigree) -> bool {
        folders.times_made().next().is_some()
            && folders.times_made().all(|made_at| self.left_behind.contains(&made_at))
            && folders.outlasted(&self.of_storage.pedigree).is_some_and(Ordering::is_le)
    }

    fn name(writer: &str) -> String {
        format!("{WRITERS}/{writer}")
    }
}

fn ousted_name(writer: &str) -> String {
    format!("{OUSTED}/{writer}")
}

/// Whether this writer's moments are of another history.
pub async fn is_ousted(store: &Store, writer: &str) -> Result<bool> {
    Ok(store.get(&ousted_name(writer)).await?.is_some())
}

/// Whether one of our folders is one that had the moment `last`, and no copy of it. A set's others may
/// have been moved or rebuilt since.
fn shares_a_folder(ours: &Pedigree, theirs: &Pedigree, last: &Entry) -> bool {
    let of_a_lone_server = last.milestone.as_ref().and_then(|it| it.made_at);
    let recorded = Vec::from_iter(theirs.times_made().chain(of_a_lone_server));
    // Earlier releases recorded less, but a folder that is younger than the moment can't be its.
    let is_theirs = |made_at| match recorded.is_empty() {
        true => Time::before(made_at) <= last.moment.latest,
        false => recorded.contains(&made_at),
    };
    ours.times_made().next().is_none()
        || ours.times_made().any(is_theirs)
        || planted!("archive-takes-any-folder")
}

/// Fails unless `storage` is that of the place's last moment, and no copy of it.
async fn require_to_go_on(
    storage: &Storage,
    store: &Store,
    announced: &mut Notice,
    (writer, last): (&String, &Entry),
) -> Result<()> {
    let holder = store.get_sound_record::<Notice>(&Notice::name(writer)).await?;
    let (ours, theirs) = (
        &announced.of_storage.pedigree,
        holder.as_ref().map(|it| it.of_storage.pedigree.clone()).unwrap_or_default(),
    );
    let is_same_folder = shares_a_folder(ours, &theirs, last);
    let goes_on = match &last.milestone {
        Some(milestone) => {
            let has_its_address = storage.is_still_at(milestone).await?;
            let has_passed = storage.has_passed(milestone).await?;
            if !has_passed && !holder.as_ref().is_some_and(|it| it.has_left_behind(ours)) {
                rivals::dispute(store, ours, &theirs, has_its_address).await?;
            }
            // If the nodes have gone along, the folders were moved.
            has_passed
                && has_its_address
                && (is_same_folder || storage.hears_a_member_of(milestone).await)
        }
        None => is_same_folder,
    };
    holder.inspect(|holder| announced.succeed(holder));
    goes_on.then_some(()).ok_or_else(|| Error::OtherCopy(store.place()))
}

impl<'a> Writer<'a> {
    pub async fn join(storage: &'a Storage, store: &'a Store) -> Result<Self> {
        let claimed = claim::for_archive(store, storage.database()).await;
        let ends = match claimed {
            Ok(()) | Err(Error::NoArchive(_)) => Ends::read(store).await?,
            Err(error) => return Err(error),
        };
        // A milestone says whose archive it is, if the label has expired.
        if ends.newest().is_none_or(|(_, last)| last.milestone.is_none()) {
            claimed?;
        }
        let (id, mut known) = (new_id(), store.names(WRITERS).await?);
        let mut announced = Notice::of(storage).await?;
        if let Some(last) = ends.newest() {
            require_to_go_on(storage, store, &mut announced, last).await?;
        }
        claim::renew(store, storage.database()).await?;
        store.put_record(&Notice::name(&id), &announced).await?;
        // A writer that has ended meanwhile has not seen this one.
        let judged = ends.newest().map(|(writer, _)| writer);
        if let Some(last) = Ends::read(store).await?.newest().filter(|it| Some(it.0) != judged) {
            require_to_go_on(storage, store, &mut announced, last).await?;
        }
        known.insert(id.clone());
        let (announced, known) = (announced.into(), known.into());
        Ok(Self { storage, store, id, announced, known, hour: Cell::default() })
    }

    /// From now on it uses another handle of the same place.
    pub fn through(self, store: &'a Store) -> Self {
        Self { store, ..self }
    }

    /// Writes again what the place must hold beside the moments, if that is gone or damaged.
    pub async fn mend(&self, store: &Store) -> Result<()> {
        claim::renew(store, self.storage.database()).await?;
        let (name, announced) = (Notice::name(&self.id), self.announced.borrow().clone());
        if store.get_sound_record::<Notice>(&name).await?.is_none() {
            store.put_record(&name, &announced).await?;
            self.hour.set(None);
        }
        Ok(())
    }

    /// Ousts the newcomers of another history. Fails if it has been ousted itself.
    pub async fn look_around(&self) -> Result<()> {
        let Self { storage, store, id, known, .. } = self;
        if is_ousted(store, id).await? {
            return Err(Error::OtherCopy(store.place()));
        }
        let mut writers = store.names(WRITERS).await?;
        if !writers.contains(id) {
            self.mend(store).await?;
            writers = store.names_with(WRITERS, id).await?;
        }
        let newcomers = &writers - &known.borrow();
        for other in newcomers {
            if let Some(milestone) = store.get_record(&Notice::name(&other)).await?
                && !storage.has_passed(&milestone).await?
                && !planted!("archive-ousts-nobody")
            {
                tracing::warn!(writer = other, "ousting a copy of the database from the archive");
                store.put(&ousted_name(&other), id.clone().into()).await?;
            }
            known.borrow_mut().insert(other);
        }
        Ok(())
    }

    /// A server that has restarted may have been moved to another folder.
    async fn follow_restarts(&self) -> Result<()> {
        if !self.announced.borrow().of_storage.milestone.has_the_runs_of(&self.storage.milestone())
        {
            let mut announced = Notice::of(self.storage).await?;
            announced.succeed(&self.announced.borrow());
            self.store.put_record(&Notice::name(&self.id), &announced).await?;
            self.announced.replace(announced);
        }
        Ok(())
    }

    /// Looks around until it is ousted.
    pub async fn watch(&self) -> Error {
        loop {
            sleep(WATCH_PERIOD).await;
            // If storage is down, it is asked next time.
            let _ = self.follow_restarts().await;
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
        let hour = moments::hour(first.latest);
        let seat = match self.hour.get() {
            Some((entered, seat)) if entered == hour => seat,
            _ => {
                moments::note_hour(self.store, first).await?;
                Seat::take(self.store, &self.id).await?
            }
        };
        self.hour.set(Some((hour, seat)));
        moments::record(self.store, &self.id, seat, entries).await
    }
}

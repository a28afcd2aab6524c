//! An archive's index: the cuts that can be restored, and the objects that each needs.
//!
//! A moment is recorded only once all of those are durable. The records' names hold their times, and
//! each hour has a folder, so finding a moment takes a few listings however long the archive is.
//!
//! A listing that ended early would pass an old moment off as the last. So each of those folders has a
//! *pointer*, which is read by its name, and says what was added last. A listing must show that, and what
//! each writer's [own pointer](crate::seats) names.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;

use baton_host::planted;
use baton_model::{Level, Levels, LifeId, Lsn, Timestamp};
use baton_storage::{Cut, Milestone, Storage};
use futures::future::try_join;
use serde::{Deserialize, Serialize};

use crate::manifest::{self, changes_name, piece_name};
use crate::seats::Seat;
use crate::{Error, Manifest, Result, Store, Time};

const FOLDER: &str = "moments";
/// Names each hour that a writer has entered, in the order of storage's clock.
const ENTERED: &str = "hours";
/// An hour's records have a pointer of their own, since a bucket may bound the versions of one object.
const POINTERS: &str = "last";
/// In milliseconds, how far a restored moment may lie before the time that was asked for.
pub const PRECISION: u64 = 1000;
const HOUR: u64 = 3_600_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Moment {
    /// The cut lies between these two. It goes by the second, so it holds nothing from after its name.
    pub earliest: Time,
    pub latest: Time,
    pub last_life: LifeId,
    pub clock: Timestamp,
    pub level: Level,
    /// The ID of a backup whose cut is not after this one.
    pub base: String,
    pub changes: Changes,
}

/// The logs from before a base's cut up to a moment: whole runs, and the first pieces of the next.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Changes {
    pub id: String,
    pub runs: Range<usize>,
    pub pieces: usize,
}

impl Changes {
    pub fn names(&self) -> Vec<String> {
        let pieces = (0..self.pieces).map(|number| piece_name(&self.id, self.runs.end, number));
        self.runs.clone().map(|run| changes_name(&self.id, run)).chain(pieces).collect()
    }
}

impl Moment {
    pub fn new(cut: &Cut, level: Level, base: String, changes: Changes) -> Self {
        let (earliest, latest) = (Time::before(cut.during.start), Time::after(cut.during.end));
        Self { earliest, latest, last_life: cut.last_life, clock: cut.clock, level, base, changes }
    }

    /// Keeps the streams' moments in order, even if the machine's clock has been set back.
    pub fn after(self, last: Time) -> Self {
        Self { latest: self.latest.max(last.next()), ..self }
    }

    /// Whether the time that it goes by is far ahead of the clock's.
    pub fn is_postdated(&self) -> bool {
        self.latest.0 > self.earliest.0 + PRECISION
    }

    /// Otherwise it is an incremental backup's.
    pub fn is_streamed(&self) -> bool {
        !self.changes.id.is_empty()
    }

    pub async fn read_base(&self, store: &Store) -> Result<Manifest> {
        Levels::ours().require_readable(self.level, "the archive")?;
        let name = base_name(&self.base);
        let bytes = store.get(&name).await?.ok_or_else(|| Error::lacks(&name))?;
        // Unlike a frame's checksum, a manifest's does not cover the object's name.
        match Manifest::decode(&name, &bytes)? {
            base if base.id == self.base => Ok(base),
            _ => Err(Error::damaged(format!("{name} is the manifest of another backup"))),
        }
    }
}

/// A moment as it is recorded. Releases up to 0.7 wrote only the moment, and pass over the rest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    #[serde(flatten)]
    pub moment: Moment,
    /// Where the cut ends each log that was still being followed.
    #[serde(default)]
    ends: Vec<(LifeId, Lsn)>,
    /// How far storage had got by then.
    pub milestone: Option<Milestone>,
}

impl Entry {
    pub fn new(moment: Moment, cut: Cut, storage: &Storage) -> Self {
        Self { moment, ends: cut.ends.into_iter().collect(), milestone: Some(storage.milestone()) }
    }

    /// Which cut holds more. Storage's clock is read a little after a cut, so it is the last resort.
    pub fn compare_cuts(&self, other: &Self) -> Ordering {
        if self.milestone.is_none() || other.milestone.is_none() {
            return self.moment.clock.cmp(&other.moment.clock);
        }
        let compare = |(life, end): &(LifeId, Lsn)| {
            other.ends.iter().find(|it| it.0 == *life).map(|(_, theirs)| end.cmp(theirs))
        };
        let by_lives = self.moment.last_life.cmp(&other.moment.last_life);
        self.ends.iter().filter_map(compare).fold(by_lives, Ordering::then)
    }

    /// Whether this is a stream's moment, and shows that another writer's is not of the time that it
    /// goes by. The clocks of two streams may differ by as much as a restore may.
    pub fn belies(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.moment, &other.moment);
        let slack = if theirs.is_streamed() { PRECISION } else { 0 };
        let claimed = if theirs.is_postdated() { theirs.latest } else { theirs.earliest };
        ours.is_streamed()
            && ours.changes.id != theirs.changes.id
            && match self.compare_cuts(other) {
                Ordering::Greater => ours.latest.0 + slack <= claimed.0,
                Ordering::Less => theirs.latest.0 + slack <= ours.earliest.0,
                Ordering::Equal => false,
            }
    }
}

pub fn base_name(id: &str) -> String {
    format!("{id}/{}", manifest::NAME)
}

/// What the name of an object of moments says.
#[derive(PartialEq, Eq)]
pub struct Record {
    /// The times of its first and last moment.
    pub first: Time,
    pub last: Time,
    /// Releases up to 0.7 gave the ID of the base, which only one writer uses.
    pub writer: String,
}

impl Record {
    pub fn named(name_in_folder: &str) -> Option<Self> {
        let mut parts = name_in_folder.split('-');
        let mut time = || parts.next()?.parse().ok().map(Time);
        Some(Self { first: time()?, last: time()?, writer: parts.next()?.into() })
    }

    pub fn name_in_folder(&self) -> String {
        format!("{}-{}-{}", self.first.0, self.last.0, self.writer)
    }

    fn name(&self) -> String {
        format!("{}/{}", folder(hour(self.first)), self.name_in_folder())
    }

    pub async fn read(&self, store: &Store) -> Result<Vec<Entry>> {
        let name = self.name();
        store.get_record(&name).await?.ok_or_else(|| Error::lacks(&name))
    }
}

pub async fn record(store: &Store, writer: &str, seat: Seat, entries: &[Entry]) -> Result<()> {
    let (first, last) = (entries[0].moment.latest, entries[entries.len() - 1].moment.latest);
    let record = Record { first, last, writer: writer.into() };
    let name = record.name();
    store.put_record(&name, &entries).await?;
    try_join(point_to(store, &name), seat.point_to(store, &record)).await.map(drop)
}

fn pointer_name(folder: &str) -> String {
    format!("{POINTERS}/{folder}")
}

async fn point_to(store: &Store, object: &str) -> Result<()> {
    let (folder, name) = object.rsplit_once('/').expect("it lies in a folder");
    store.put_record(&pointer_name(folder), &name).await
}

/// The names in a folder, and those in its pointer and in `pointed_to` even if their objects are gone.
/// Releases up to 0.8 wrote no pointers.
async fn names_to_the_last(
    store: &Store,
    folder: &str,
    mut pointed_to: Vec<String>,
) -> Result<BTreeSet<String>> {
    pointed_to.extend(store.get_sound_record::<String>(&pointer_name(folder)).await?);
    let mut names = store.names(folder).await?;
    for last in pointed_to.into_iter().filter(|_| !planted!("archive-trusts-listings")) {
        if names.insert(last.clone()) && store.head(&format!("{folder}/{last}")).await?.is_some() {
            names.extend(store.names_with(folder, &last).await?);
        }
    }
    Ok(names)
}

/// They include those of the `known` that are of this hour.
pub async fn records(store: &Store, of_hour: u64, known: &[Record]) -> Result<Vec<Record>> {
    let known = known.iter().filter(|it| hour(it.first) == of_hour).map(Record::name_in_folder);
    let names = names_to_the_last(store, &folder(of_hour), known.collect()).await?;
    Ok(names.iter().filter_map(|name| Record::named(name)).collect())
}

pub fn hour(time: Time) -> u64 {
    time.0 / HOUR
}

fn folder(hour: u64) -> String {
    format!("{FOLDER}/{hour:013}")
}

/// The hours that may have records, in order.
pub async fn hours(store: &Store) -> Result<Vec<u64>> {
    let parse = |folder: &String| folder.rsplit('/').next()?.parse::<u64>().ok();
    let mut hours = hours_entered_last(store, usize::MAX).await?;
    hours.extend(store.folders(FOLDER).await?.iter().filter_map(parse));
    Ok(Vec::from_iter(hours))
}

/// Says that a writer is about to record in this moment's hour.
pub async fn note_hour(store: &Store, moment: &Moment) -> Result<()> {
    let name = format!("{ENTERED}/{:020}-{:013}", moment.clock.0, hour(moment.latest));
    store.put(&name, moment.latest.to_string().into()).await?;
    point_to(store, &name).await
}

pub async fn hours_entered_last(store: &Store, count: usize) -> Result<BTreeSet<u64>> {
    let mut names = names_to_the_last(store, ENTERED, Vec::new()).await?;
    let mut hours = BTreeSet::new();
    while hours.len() < count
        && let Some(name) = names.pop_last()
    {
        hours.extend(name.split_once('-').and_then(|(_, hour)| hour.parse::<u64>().ok()));
    }
    Ok(hours)
}

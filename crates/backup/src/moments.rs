//! An archive's index: the cuts that can be restored, and the objects that each needs.
//!
//! A moment is recorded only once all of those are durable. The records' names hold their times, and
//! each hour has a folder, so finding a moment takes a few listings however long the archive is.

use std::ops::Range;

use baton_host::planted;
use baton_model::{Level, Levels, LifeId, Timestamp};
use baton_storage::Cut;
use serde::{Deserialize, Serialize};

use crate::manifest::{self, FORMAT, changes_name, piece_name};
use crate::{Error, Manifest, Result, Store, Time};

const LABEL: &str = "archive.json";
const FOLDER: &str = "moments";
/// In milliseconds, how far a restored moment may lie before the time that was asked for.
const PRECISION: u64 = 1000;
const HOUR: u64 = 3_600_000;

/// What makes a place an archive.
#[derive(Serialize, Deserialize)]
struct Label {
    format: u32,
    database: u64,
}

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

    /// Keeps the moments in order, even if the machine's clock has been set back.
    pub fn after(self, last: Time) -> Self {
        Self { latest: self.latest.max(last.next()), ..self }
    }

    /// Whether the time that it goes by is far ahead of the clock's.
    pub fn is_postdated(&self) -> bool {
        self.latest.0 > self.earliest.0 + PRECISION
    }

    pub async fn read_base(&self, store: &Store) -> Result<Manifest> {
        Levels::ours().require(self.level, "the archive")?;
        let name = base_name(&self.base);
        Manifest::decode(&name, &store.get(&name).await?.ok_or_else(|| Error::lacks(&name))?)
    }
}

pub fn base_name(id: &str) -> String {
    format!("{id}/{}", manifest::NAME)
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
pub async fn claim(store: &Store, database: u64) -> Result<()> {
    match owner(store).await? {
        Some(owner) if owner == database => Ok(()),
        Some(_) => Err(Error::OtherDatabase(store.place())),
        None if store.is_empty().await? => {
            let label = serde_json::to_vec(&Label { format: FORMAT, database });
            store.put(LABEL, label.expect("a label is JSON")).await.map(drop)
        }
        None => Err(Error::NoArchive(store.place())),
    }
}

/// Records some moments, which are in order.
pub async fn record(store: &Store, moments: &[Moment]) -> Result<()> {
    let (first, last) = (moments[0].latest, moments[moments.len() - 1].latest);
    let name = format!("{}/{}-{}-{}", folder(first), first.0, last.0, moments[0].base);
    store.put_record(&name, &moments).await
}

fn folder(time: Time) -> String {
    format!("{FOLDER}/{:013}", time.0 / HOUR)
}

/// The times of the first and last moment of each record in a folder, and its name.
async fn records(store: &Store, folder: &str) -> Result<Vec<(Time, Time, String)>> {
    let parse = |name: String| {
        let mut times = name.rsplit('/').next()?.split('-').map(|it| it.parse().ok().map(Time));
        Some((times.next()??, times.next()??, name.clone()))
    };
    Ok(store.list(folder).await?.into_keys().filter_map(parse).collect())
}

/// The last moment up to `time`, and the time of the first after it.
async fn around(store: &Store, time: Time) -> Result<(Option<Moment>, Option<Time>)> {
    let folders = store.folders(FOLDER).await?;
    let (past, future) = folders.split_at(folders.partition_point(|it| *it <= folder(time)));
    let (mut past, mut future, mut known) = (past.iter().rev(), future.iter(), Vec::new());
    let has_begun = |(first, ..): &(Time, Time, String)| *first <= time;
    while !known.iter().any(has_begun)
        && let Some(folder) = past.next()
    {
        known.extend(records(store, folder).await?);
    }
    while known.iter().all(has_begun)
        && let Some(folder) = future.next()
    {
        known.extend(records(store, folder).await?);
    }
    let (begun, later): (Vec<_>, Vec<_>) = known.into_iter().partition(has_begun);
    let mut moments: Vec<Moment> = match begun.iter().map(|(_, last, name)| (last, name)).max() {
        Some((_, name)) => store.get_record(name).await?.ok_or_else(|| Error::lacks(name))?,
        None => Vec::new(),
    };
    let is_past =
        |moment: &Moment| moment.latest <= time || planted!("archive-overshoots-the-time");
    let rest = moments.split_off(moments.partition_point(is_past));
    let next = rest.iter().map(|it| it.latest).chain(later.iter().map(|&(first, ..)| first)).min();
    Ok((moments.pop(), next))
}

pub async fn last(store: &Store) -> Result<Moment> {
    around(store, Time(u64::MAX)).await?.0.ok_or_else(|| Error::NoMoment(store.place()))
}

/// The time of the last moment, if there is one that can be read.
pub async fn end(store: &Store) -> Time {
    let last = last(store).await.ok().filter(|_| !planted!("archive-forgets-its-end"));
    last.map(|moment| moment.latest).unwrap_or_default()
}

/// The moment that goes by `time`, or else the last that surely lies in the second before it.
pub async fn at(store: &Store, time: Time) -> Result<Moment> {
    let is_near = |moment: &Moment| {
        moment.latest == time
            || time.0 <= moment.earliest.0 + PRECISION
            || planted!("archive-hides-gaps")
    };
    match around(store, time).await? {
        (Some(moment), _) if is_near(&moment) => Ok(moment),
        (Some(moment), Some(next)) => Err(Error::Gap(moment.latest, next)),
        (Some(moment), None) => Err(Error::TooLate(moment.latest)),
        (None, Some(first)) => Err(Error::TooEarly(first)),
        (None, None) => Err(Error::NoMoment(store.place())),
    }
}

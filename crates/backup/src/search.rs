//! Finds the moment of an archive that a restore asks for.
//!
//! Several writers may share a place, each with its own clock. So a record's times only say where
//! to look. Which of two moments is the later is decided by what their cuts hold.

use std::collections::{BTreeMap, BTreeSet};

use baton_host::planted;
use futures::{StreamExt, TryStreamExt, stream};

use crate::moments::{self, Entry, PRECISION, Record};
use crate::{Error, Result, Store, Time, seats, writer};

const READS_IN_FLIGHT: usize = 16;
/// In milliseconds, how far from a time the moments lie that can belie one that is near it.
const VICINITY: u64 = 3 * PRECISION;
/// The last moment lies in one of the hours that writers entered last. Within an hour, each clock
/// enters two at most.
const HOURS_ENTERED: usize = 8;
/// Releases up to 0.7 did not note the hours that they entered, so the highest are read too.
const HIGHEST_HOURS: usize = 2;
/// How many of a writer's records are tried, if its last ones are damaged.
const LAST_RECORDS: usize = 16;
/// How far back a moment is sought, to offer it in place of the last.
const HOURS_SOUGHT: usize = 48;

/// The records of an hour, less those of ousted writers.
async fn listed(store: &Store, hour: u64, known: &[Record]) -> Result<Vec<Record>> {
    let mut records = moments::records(store, hour, known).await?;
    for id in BTreeSet::from_iter(records.iter().map(|record| record.writer.clone())) {
        if writer::is_ousted(store, &id).await? {
            records.retain(|record| record.writer != id);
        }
    }
    Ok(records)
}

/// The moments of each record that is sound, and the damage of `needed` if it has any.
async fn read(
    store: &Store,
    records: Vec<&Record>,
    needed: Option<&Record>,
) -> Result<(Vec<Vec<Entry>>, Option<Error>)> {
    let (mut sound, mut damage) = (Vec::new(), None);
    let reads = stream::iter(&records).map(|it| it.read(store)).buffered(READS_IN_FLIGHT);
    for (&record, result) in records.iter().zip(reads.collect::<Vec<_>>().await) {
        match result {
            Ok(entries) => sound.push(entries),
            Err(error @ Error::Damaged(_)) if Some(record) == needed => damage = Some(error),
            Err(Error::Damaged(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok((sound, damage))
}

/// The last moment of each recent writer.
pub struct Ends {
    entries: BTreeMap<String, Entry>,
    /// That of the record with the highest time.
    damage: Option<Error>,
}

impl Ends {
    pub async fn read(store: &Store) -> Result<Self> {
        let mut hours = moments::hours_entered_last(store, HOURS_ENTERED).await?;
        hours.extend(moments::hours(store).await?.into_iter().rev().take(HIGHEST_HOURS));
        let (known, mut records) = (seats::last_records(store, HOURS_ENTERED).await?, Vec::new());
        hours.extend(known.iter().map(|record| moments::hour(record.first)));
        for hour in hours {
            records.extend(listed(store, hour, &known).await?);
        }
        records.sort_by_key(|record| record.last);
        let mut of_each = BTreeMap::<_, Vec<_>>::new();
        records.iter().for_each(|it| of_each.entry(&it.writer).or_default().push(it));
        let end_of = async |own: Vec<&Record>| {
            let mut first_damage = None;
            for &record in own.iter().rev().take(LAST_RECORDS) {
                let (mut sound, damage) = read(store, vec![record], records.last()).await?;
                first_damage = first_damage.or(damage);
                if let Some(entry) = sound.pop().and_then(|mut it| it.pop()) {
                    return Ok((Some((record.writer.clone(), entry)), first_damage));
                }
            }
            Ok::<_, Error>((None, first_damage))
        };
        let ends = stream::iter(of_each.into_values()).map(&end_of).buffered(READS_IN_FLIGHT);
        let (entries, damage): (Vec<_>, Vec<_>) = ends.try_collect().await?;
        let damage = damage.into_iter().flatten().next();
        Ok(Self { entries: entries.into_iter().flatten().collect(), damage })
    }

    /// With its writer.
    pub fn newest(&self) -> Option<(&String, &Entry)> {
        if planted!("archive-forgets-its-end") {
            return self.entries.iter().max_by_key(|(_, it)| it.moment.latest);
        }
        let rank = |it: &Entry| (it.moment.clock, it.moment.is_streamed(), it.moment.latest);
        self.entries.iter().max_by(|(_, a), (_, b)| a.compare_cuts(b).then(rank(a).cmp(&rank(b))))
    }

    /// The time that the streams have reached.
    pub fn of_streams(&self) -> Time {
        let streamed = self.entries.values().filter(|it| it.moment.is_streamed());
        let end = streamed.map(|it| it.moment.latest).max();
        end.filter(|_| !planted!("archive-forgets-its-end")).unwrap_or_default()
    }
}

pub async fn last(store: &Store) -> Result<Entry> {
    let mut ends = Ends::read(store).await?;
    ends.damage.take().map_or(Ok(()), Err)?;
    let (_, newest) = ends.newest().ok_or_else(|| Error::NoMoment(store.place()))?;
    // Releases up to 0.7 let a copy of the database stream beside the original.
    let unproven = ends.entries.values().filter(|it| it.milestone.is_none());
    let streams = unproven.map(|it| &it.moment).filter(|it| it.is_streamed());
    let streams = BTreeMap::from_iter(streams.map(|it| (&it.changes.id, it.earliest)));
    for (_, &end) in streams.iter().filter(|(id, _)| ***id != newest.moment.changes.id) {
        // The stream that ended can belie no moment later than this.
        let time = Time(end.0.saturating_sub(PRECISION));
        if let Err(error @ Error::Disagreement(_)) = Box::pin(near(store, time)).await {
            return Err(error);
        }
    }
    Ok(newest.clone())
}

/// The time of the last moment that `is_good`, if those that follow a bad one are bad too.
pub async fn last_good(store: &Store, is_good: impl AsyncFn(Entry) -> bool) -> Option<Time> {
    let in_record = async |record: &Record| {
        let entries = record.read(store).await.ok()?;
        is_good(entries.first()?.clone()).await.then_some(entries)
    };
    for hour in moments::hours(store).await.ok()?.into_iter().rev().take(HOURS_SOUGHT) {
        let mut records = listed(store, hour, &[]).await.ok()?;
        records.sort_by_key(|record| record.last);
        // It steps back ever further until it finds a good one, and then halves what lies between.
        let (mut unknown, mut step, mut good) = (0..records.len(), 1, None);
        while !unknown.is_empty() {
            let back = if good.is_some() { unknown.len().div_ceil(2) } else { step };
            let at = unknown.end.saturating_sub(back);
            match in_record(&records[at]).await {
                Some(entries) => (unknown.start, good) = (at + 1, Some(entries)),
                None => (unknown.end, step) = (at, 2 * step),
            }
        }
        for entry in good.into_iter().flatten().rev() {
            let time = entry.moment.latest;
            if is_good(entry).await {
                return Some(time);
            }
        }
    }
    None
}

/// The moment that goes by `time`, or else the last that surely lies in the second before it.
pub async fn at(store: &Store, time: Time) -> Result<Entry> {
    match near(store, time).await {
        // The highest time may be that of a fast clock.
        Err(Error::TooLate(_)) => Err(Error::TooLate(last(store).await?.moment.latest)),
        result => result,
    }
}

async fn near(store: &Store, time: Time) -> Result<Entry> {
    let records = around(store, time).await?;
    let last_begun = records.iter().filter(|it| it.first <= time).max_by_key(|it| it.last);
    let matters = |it: &&Record| {
        let reach = it.first.0.saturating_sub(VICINITY)..=it.last.0 + VICINITY;
        reach.contains(&time.0) || Some(*it) == last_begun
    };
    let (sound, damage) = read(store, records.iter().filter(matters).collect(), last_begun).await?;
    let entries = sound.concat();
    let is_past = |it: &&Entry| it.moment.latest <= time || planted!("archive-overshoots-the-time");
    let is_near = |Entry { moment, .. }: &&Entry| {
        moment.latest == time
            || time.0 <= moment.earliest.0 + PRECISION
            || planted!("archive-hides-gaps")
    };
    let near = Vec::from_iter(entries.iter().filter(is_past).filter(is_near));
    let trusted = near.iter().filter(|it| !entries.iter().any(|other| other.belies(it)));
    // Times go by the clock of the stream's machine.
    let rank = |Entry { moment: it, .. }: &&Entry| (it.latest == time, it.is_streamed(), it.latest);
    if let Some(entry) = trusted.copied().max_by_key(rank) {
        return Ok(entry.clone());
    } else if !near.is_empty() {
        return Err(Error::Disagreement(time));
    }
    damage.map_or(Ok(()), Err)?;
    let times = entries.iter().map(|it| it.moment.latest);
    let before = times.clone().filter(|&it| it <= time).max();
    let after = times.chain(records.iter().map(|it| it.first)).filter(|&it| it > time).min();
    Err(match (before, after) {
        (Some(before), Some(after)) => Error::Gap(before, after),
        (Some(before), None) => Error::TooLate(before),
        (None, Some(after)) => Error::TooEarly(after),
        (None, None) => Error::NoMoment(store.place()),
    })
}

/// The records of enough hours to have those that are next to `time`, on both sides.
async fn around(store: &Store, time: Time) -> Result<Vec<Record>> {
    let hours = moments::hours(store).await?;
    let (past, future) = hours.split_at(hours.partition_point(|&it| it <= moments::hour(time)));
    let (has_begun, mut records) = (|record: &Record| record.first <= time, Vec::new());
    for &hour in past.iter().rev() {
        // A record lies in the hour in which it begins, so another writer's may be in the one before.
        let is_last = records.iter().any(has_begun);
        records.extend(listed(store, hour, &[]).await?);
        if is_last {
            break;
        }
    }
    let mut future = future.iter();
    while records.iter().all(has_begun)
        && let Some(&hour) = future.next()
    {
        records.extend(listed(store, hour, &[]).await?);
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_model::{Level, LifeId, Timestamp};
    use object_store::memory::InMemory;

    use super::*;
    use crate::moments::{Changes, Moment};

    /// Records a moment as release 0.7 did. Without a stream it is an increment's.
    async fn record(store: &Store, stream: &str, [earliest, latest]: [u64; 2], clock: u64) {
        let moment = Moment {
            earliest: Time(earliest),
            latest: Time(latest),
            last_life: LifeId(1),
            clock: Timestamp(clock),
            level: Level::FIRST,
            base: format!("base{stream}"),
            changes: Changes { id: stream.into(), ..Changes::default() },
        };
        let name = format!("moments/{:013}/{latest}-{latest}-{}", 0, moment.base);
        store.put_record(&name, &[moment]).await.unwrap();
    }

    async fn stream(store: &Store, id: &str, times: std::ops::Range<u64>, clock_lead: u64) {
        for time in times.step_by(250) {
            record(store, id, [time - 1, time], time + clock_lead).await;
        }
    }

    #[test]
    fn an_increment_that_an_earlier_release_postdated_is_not_the_last_moment() {
        baton_simhost::run(1, async {
            let store = Store::new("memory".into(), Arc::new(InMemory::new()));
            stream(&store, "a", 1000..9001, 0).await;
            record(&store, "", [3000, 9001], 3000).await;
            assert_eq!(last(&store).await.unwrap().moment.clock, Timestamp(9000));
            assert_eq!(at(&store, Time(9001)).await.unwrap().moment.clock, Timestamp(9000));
        });
    }

    #[test]
    fn two_histories_that_an_earlier_release_mixed_are_refused() {
        baton_simhost::run(1, async {
            let store = Store::new("memory".into(), Arc::new(InMemory::new()));
            stream(&store, "a", 1000..9000, 0).await;
            stream(&store, "b", 5100..12_000, 1_000_000).await;
            assert!(matches!(last(&store).await, Err(Error::Disagreement(_))));
            assert!(matches!(at(&store, Time(7000)).await, Err(Error::Disagreement(_))));
            assert_eq!(at(&store, Time(4000)).await.unwrap().moment.clock, Timestamp(4000));
        });
    }
}

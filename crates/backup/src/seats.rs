//! Gives each writer a pointer of its own in each hour, which a restore finds without any listing.
//!
//! A pointer that writers share goes back when one of them is slow. So a writer takes the next numbered
//! *seat*, and only it writes that seat's pointer. Some stores have no conditional write, so a seat is a
//! splitter (Moir and Anderson, 1995): of those who try for it, at most one gets it, and the others move on.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_host::{random_u64, sleep};
use futures::{StreamExt, stream};

use crate::moments::{self, Record};
use crate::{Error, Result, Store};

const FOLDER: &str = "last/seats";
/// Names a seat that has been taken, from where the last one is sought.
const HINT: &str = "last/seat";
const READS_IN_FLIGHT: usize = 8;
/// After a tie, each writer waits for up to this many milliseconds.
const BACK_OFF: u64 = 200;

#[derive(Clone, Copy)]
pub struct Seat(u64);

impl Seat {
    fn object(self, name: &str) -> String {
        format!("{FOLDER}/{:013}/{name}", self.0)
    }

    async fn is_closed(self, store: &Store) -> Result<bool> {
        Ok(store.get(&self.object("closed")).await?.is_some())
    }

    async fn first_open(store: &Store) -> Result<Self> {
        let hint: Option<u64> = store.get_sound_record(HINT).await?;
        let mut seat = Self(hint.map_or(0, |taken| taken + 1));
        while seat.is_closed(store).await? {
            seat.0 += 1;
        }
        Ok(seat)
    }

    pub async fn take(store: &Store, writer: &str) -> Result<Self> {
        let mut seat = Self::first_open(store).await?;
        while !seat.try_for(store, writer).await? {
            sleep(Duration::from_millis(random_u64() % BACK_OFF)).await;
            seat.0 += 1;
        }
        store.put_record(HINT, &seat.0).await.map(|()| seat)
    }

    /// Whoever finds the seat open has signed before any who gets it looks again, and only one signs last.
    async fn try_for(self, store: &Store, writer: &str) -> Result<bool> {
        let signature = self.object("writer");
        store.put(&signature, writer.into()).await?;
        if self.is_closed(store).await? {
            return Ok(false);
        }
        store.put(&self.object("closed"), writer.into()).await?;
        Ok(store.get(&signature).await?.ok_or_else(|| Error::lacks(&signature))? == writer)
    }

    pub async fn point_to(self, store: &Store, record: &Record) -> Result<()> {
        store.put_record(&self.object("record"), &record.name_in_folder()).await
    }
}

/// The last record of each writer in each hour, back to `hours` different ones. Releases up to 0.9 took no seats.
pub async fn last_records(store: &Store, hours: usize) -> Result<Vec<Record>> {
    let read = async |seat: Seat| {
        let name: Option<String> = store.get_sound_record(&seat.object("record")).await?;
        let has_expired = name.is_none() && !seat.is_closed(store).await?;
        Ok::<_, Error>((name, has_expired))
    };
    let seats = (0..Seat::first_open(store).await?.0).rev().map(Seat);
    let mut pointers = stream::iter(seats).map(&read).buffered(READS_IN_FLIGHT);
    let (mut records, mut met) = (Vec::new(), BTreeSet::new());
    while let Some((name, false)) = pointers.next().await.transpose()? {
        let Some(record) = name.as_deref().and_then(Record::named) else { continue };
        met.insert(moments::hour(record.first));
        if met.len() > hours {
            break;
        }
        records.push(record);
    }
    Ok(records)
}

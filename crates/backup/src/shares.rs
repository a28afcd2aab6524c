//! A backup whose blocks are copied by many machines, which talk only through the store.
//!
//! The *leader* holds the logs, and then writes a plan. A *helper* reads blocks only once it has seen
//! that, and the leader cuts only once all shares are copied. So the crate's three facts stand. Each
//! attempt at a share writes under an ID of its own, so the leader can take over from a silent helper.

use std::cell::Cell;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use baton_host::{now, planted, sleep};
use baton_model::BlockId;
use baton_storage::Storage;
use futures::future::{Either, select, try_join_all};
use futures::lock::Mutex;
use serde::{Deserialize, Serialize};

use crate::copy::{Copy, Object, Part, divide};
use crate::manifest::new_id;
use crate::{Error, Progress, Result, Sizes, Store};

const PLAN: &str = "parts";
const POLL: Duration = Duration::from_secs(1);
/// How long a helper may show no progress before the leader copies its share.
const SILENCE: Duration = Duration::from_secs(30);
/// How long a helper waits for the plan.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Plan {
    id: String,
    database: u64,
    /// The leader's. It tells the database from its copies, which have the same ID.
    hold: u64,
    sizes: Sizes,
    occupied: Vec<Range<BlockId>>,
    shares: usize,
}

impl Plan {
    fn deal(&self) -> Vec<Vec<Part>> {
        let mut shares = vec![Vec::new(); self.shares];
        for (number, part) in divide(&self.occupied, self.sizes.part_blocks).into_iter().enumerate()
        {
            shares[number % self.shares].push(part);
        }
        shares
    }

    /// The record of how many bytes of a share are copied.
    fn progress(&self, share: usize) -> String {
        format!("{}/progress/{share:04}", self.id)
    }

    /// The record of its objects' [`Object::unstored`], which comes first. Release 0.7 wrote none.
    fn unstored(&self, share: usize) -> String {
        format!("{}/unstored/{share:04}", self.id)
    }

    /// The record of a finished share's objects.
    fn result(&self, share: usize) -> String {
        format!("{}/results/{share:04}", self.id)
    }
}

/// Has helpers copy `occupied`, and returns all their objects in order. The logs must be held.
pub async fn lead(
    copy: &Copy<'_>,
    database: u64,
    shares: usize,
    progress: Progress<'_>,
) -> Result<Vec<Object>> {
    let (store, total, occupied) = (copy.store, copy.bytes(copy.occupied), copy.occupied.to_vec());
    let (id, hold) = (copy.id.into(), copy.follower.hold_id());
    let plan = Plan { id, database, hold, sizes: copy.sizes, occupied, shares };
    store.put_record(PLAN, &plan).await?;
    progress(0, total);
    let (done, turn) = (vec![Cell::new(0); shares], Mutex::new(()));
    let see_to = async |share: usize, parts| -> Result<Vec<Object>> {
        let advance = |bytes: u64, _| {
            done[share].set(bytes.max(done[share].get()));
            progress(done.iter().map(Cell::get).sum(), total);
        };
        let heard = Cell::new(now());
        let watch = pin!(async {
            let mut last = None;
            loop {
                if let Some(mut objects) =
                    store.get_record::<Vec<Object>>(&plan.result(share)).await?
                {
                    let all: Vec<_> =
                        store.get_record(&plan.unstored(share)).await?.unwrap_or_default();
                    objects.iter_mut().zip(all).for_each(|(it, unstored)| it.unstored = unstored);
                    return Ok(objects);
                }
                let bytes = store.get_record(&plan.progress(share)).await?;
                if std::mem::replace(&mut last, bytes) != bytes {
                    heard.set(now());
                    advance(bytes.unwrap_or(0), 0);
                }
                sleep(POLL).await;
            }
        });
        let take_over = pin!(async {
            while heard.get().elapsed() < SILENCE {
                sleep(POLL).await;
            }
            if planted!("silent-share-is-left-out") {
                return Ok(Vec::new());
            }
            let _turn = turn.lock().await;
            Copy { id: &new_id(), ..*copy }.all(parts, &advance).await
        });
        select(watch, take_over).await.factor_first().0
    };
    let all = plan.deal().into_iter().enumerate().map(|(share, parts)| see_to(share, parts));
    let mut objects = Vec::from_iter(try_join_all(all).await?.into_iter().flatten());
    objects.sort_unstable_by_key(|object| object.start);
    progress(total, total);
    Ok(objects)
}

/// Copies one share, counted from zero, of the backup that is being taken into `store`. Returns the
/// room that it takes.
pub async fn copy_share(
    storage: &Storage,
    store: &Store,
    share: usize,
    progress: Progress<'_>,
) -> Result<u64> {
    let began = now();
    while store.get_first(PLAN).await?.is_none() && began.elapsed() < PATIENCE {
        sleep(POLL).await;
    }
    let plan: Plan = store.get_record(PLAN).await?.ok_or_else(|| Error::NoShares(store.place()))?;
    if plan.database != storage.database() {
        return Err(Error::OtherDatabase(store.place()));
    }
    let parts = plan.deal().into_iter().nth(share).ok_or(Error::NoSuchShare(plan.shares))?;
    let (follower, id, block_size) = (&storage.follow(), &new_id(), storage.block_size());
    if !follower.finds_hold(plan.hold).await? && !planted!("share-is-taken-from-a-copy") {
        return Err(Error::NoLeader(store.place()));
    }
    let copy = Copy {
        follower,
        store,
        id,
        sizes: plan.sizes,
        block_size,
        earlier: None,
        occupied: &plan.occupied,
    };
    let done = Cell::new(0);
    let advance = |bytes, total| {
        done.set(bytes);
        progress(bytes, total);
    };
    let report = pin!(async {
        loop {
            store.put_record(&plan.progress(share), &done.get()).await?;
            sleep(POLL).await;
        }
    });
    let (Either::Left((objects, _)) | Either::Right((objects, _))) =
        select(pin!(copy.all(parts, &advance)), report).await;
    let objects = objects?;
    let unstored = Vec::from_iter(objects.iter().map(|object| &object.unstored));
    store.put_record(&plan.unstored(share), &unstored).await?;
    store.put_record(&plan.result(share), &objects).await?;
    Ok(objects.iter().map(|object| object.length).sum())
}

//! Keeps a host's successor warm, and has it inherit the host's blocks when that dies.
//!
//! A *shadow* is a copy of a block that the host has in its cache. It is read from storage once, and then takes
//! each change from the host's log, which this node follows. It has no lock, so the host never hears of it, and no
//! user sees it. After the host's death the shadows take the rest of the log, and are offered to their masters, who
//! grant those that are current (rule 29). Any other block is replayed when it is asked for, as ever.
//!
//! `journal/warm-successor.md` has the measurements.

use std::cmp::Reverse;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use baton_host::{Instant, planted, rare, until, until_true};
use baton_log::Change;
use baton_model::{BlockId, BlockMap, BucketId, LifeId, Lsn, Page, View, ViewNumber};
use baton_recovery::{LogIndex, Message};
use futures::future::select;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Run;
use super::logs::{Followed, PERIOD};
use crate::Cache;
use crate::buckets::Shard;

/// How many blocks are read from storage in a period, and at a time. It is an eighth of that while the host is
/// evicting, since most would then be read in vain.
const READS: (usize, usize) = (512, 16);
/// About how many of the host's blocks are listed in a period, from at most so many buckets.
const LISTED: (usize, usize) = (2048, 128);
/// A shadow that takes so many changes between two lists stays, whether or not it is listed.
const HOT: u8 = 4;
/// How many blocks may be waiting to be read.
const MOST_LACKING: usize = 64 << 10;
/// Blocks are read for this long after the node was last named. It keeps its shadows for longer, since a
/// pause in the load or a trial leaves it unnamed for some seconds.
const NAMED: Duration = Duration::from_secs(1);
const KEPT: Duration = Duration::from_secs(30);
/// A node whose own users have had to wait for room gives up its shadows, and makes none for this long.
const AFTER_A_FULL_CACHE: Duration = Duration::from_secs(5);
/// How many shadows a worker offers before it waits for their answers, which leaves room on the links.
const OFFERED: usize = 1024;
/// The blocks of an offer serve nobody while storage is asked about them, and one server may be away.
const VETTING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Standby {
    /// The host whose successor this node was last named, and when.
    named: Mutex<Option<(LifeId, Instant)>>,
    was_named: Notify,
    /// The one that it has shadows of, and the lists that have come from there.
    ward: Mutex<Option<(LifeId, Lists)>>,
    /// How many there are, in all buckets.
    count: AtomicUsize,
    /// That host is dead, and the shadows have only changes that its log has kept.
    are_final: AtomicBool,
    pub answered: Notify,
}

pub(crate) struct Shadow {
    page: Page,
    /// How many changes it has taken since the host last listed its bucket.
    changes: u8,
}

type Lists = Vec<(BucketId, Vec<BlockId>)>;

/// The buckets whose offers wait for a question to storage, with their blocks.
#[derive(Default)]
pub(super) struct Unvetted(Mutex<Lists>);

/// The state of the one task that changes shadows.
struct Understudy {
    cache: Cache,
    host: LifeId,
    followed: Arc<Followed>,
    /// All shadows have taken the log up to here, and some up to there.
    applied: Lsn,
    seen: Lsn,
    /// The blocks that have no shadow, each with how many changes have been seen since.
    lacking: BlockMap<u32>,
    next_bucket: usize,
    is_host_evicting: bool,
}

impl Standby {
    pub(super) fn ward(&self) -> Option<LifeId> {
        self.ward.lock().as_ref().map(|it| it.0)
    }

    pub(super) fn hear(&self, from: LifeId, lists: Lists) {
        if let Some((_, heard)) = self.ward.lock().as_mut().filter(|it| it.0 == from) {
            heard.extend(lists);
        }
    }

    fn named_within(&self, time: Duration) -> Option<LifeId> {
        self.named.lock().filter(|(_, at)| at.elapsed() < time).map(|(host, _)| host)
    }
}

impl Cache {
    /// Call this several times a second, while this node would get all of `host`'s work if that died.
    pub fn stand_by_for(&self, host: LifeId) {
        let standby = &self.0.recovery.standby;
        *standby.named.lock() = Some((host, baton_host::now()));
        standby.was_named.notify_waiters();
    }

    /// How many of the cached blocks are shadows.
    pub fn shadows(&self) -> usize {
        self.0.recovery.standby.count.load(Relaxed)
    }

    pub(crate) async fn keep_shadows(self) {
        let (life, standby) = (&self.0.life, &self.0.recovery.standby);
        let is_fit = |&host: &LifeId| life.view().has(host) && host != life.id();
        loop {
            let host =
                until(&standby.was_named, || standby.named_within(NAMED).filter(is_fit)).await;
            *standby.ward.lock() = Some((host, Vec::new()));
            let mut understudy = Understudy::new(&self, host);
            let death = life.wait_for_view(|view| view.fences(host));
            select(pin!(death), pin!(understudy.follow())).await;
            let was_full = self.0.occupancy.is_full();
            if life.view().fences(host) {
                let retirement = life.wait_for_view(|view| view.has_retired(host));
                select(pin!(retirement), pin!(understudy.inherit())).await;
            }
            standby.are_final.store(false, SeqCst);
            *standby.ward.lock() = None;
            for id in self.0.buckets.ids() {
                if !self.latch(id, |shard| self.take_shadows(shard)).is_empty() {
                    baton_host::yield_now().await;
                }
            }
            baton_host::sleep(if was_full { AFTER_A_FULL_CACHE } else { PERIOD }).await;
        }
    }

    fn take_shadows(&self, shard: &mut Shard) -> BlockMap<Shadow> {
        self.0.recovery.standby.count.fetch_sub(shard.shadows.len(), Relaxed);
        std::mem::take(&mut shard.shadows)
    }

    /// Offers a bucket's shadows if their time has come, and returns how many. Whoever misses a block calls
    /// it before asking for that, so the busiest buckets go first.
    pub(crate) fn offer_shadows(&self, shard: &mut Shard) -> usize {
        let count = shard.shadows.len();
        if count == 0 || !self.0.recovery.standby.are_final.load(SeqCst) {
            return 0;
        }
        let shadows =
            self.take_shadows(shard).extract_if(|_, _| true).map(|it| it.1.page).collect();
        shard.bucket.offer(shadows);
        count
    }

    async fn offer_all(&self, buckets: impl Iterator<Item = BucketId>) {
        let (mut offers, mut count) = (Vec::new(), 0);
        for id in buckets {
            count += self.latch(id, |shard| self.offer_shadows(shard));
            offers.push(id);
            if count >= OFFERED {
                for id in offers.drain(..) {
                    let is_answered = || self.latch(id, |shard| !shard.bucket.is_offering());
                    until_true(&self.0.recovery.standby.answered, is_answered).await;
                }
                count = 0;
            }
        }
    }

    /// The master's part. The offers that come together share one question to storage.
    pub(crate) fn start_vetting(&self, view: ViewNumber, bucket: BucketId, blocks: Vec<BlockId>) {
        // The bucket is about to adopt a later view otherwise, which starts the vetting again.
        let Some(run) = self.0.recovery.run_of(view) else { return };
        let mut unvetted = run.unvetted.0.lock();
        unvetted.push((bucket, blocks));
        if unvetted.len() == 1 {
            drop(unvetted);
            self.spawn_in(&run.clone(), async move |cache: Self| cache.vet(&run).await);
        }
    }

    async fn vet(&self, run: &Run) {
        let offers = std::mem::take(&mut *run.unvetted.0.lock());
        let blocks = offers.iter().flat_map(|it| &it.1).copied().collect();
        let answer = baton_host::timeout(VETTING, self.0.life.storage().stored_versions(blocks));
        let versions = answer.await.ok().and_then(Result::ok).unwrap_or_default();
        let mut rest = &versions[..];
        for (id, blocks) in offers {
            let stored = rest.split_off(..blocks.len()).unwrap_or_default();
            self.latch(id, |shard| shard.bucket.vetted(run.view.number, stored));
        }
    }

    /// The host's part.
    pub(super) fn list_cached(&self, buckets: std::ops::Range<u16>, most: usize) -> Message {
        let ids = self.0.buckets.ids().filter(|id| buckets.contains(&id.0));
        let list = |id| (id, self.latch(id, |shard| shard.bucket.working_set(most)));
        Message::Cached(ids.map(list).collect())
    }
}

/// Returns false if the page can't take the change, since another node has made the one before.
fn advance(page: &mut Page, change: &Change) -> bool {
    if planted!("shadow-passes-over-a-gap") && change.version > page.version {
        page.version.0 = change.version.0 - 1;
    }
    change.version <= page.version
        || change.version == page.version.next() && change.apply(page).is_ok()
}

impl Understudy {
    fn new(cache: &Cache, host: LifeId) -> Self {
        let (applied, seen, lacking, next_bucket, is_host_evicting) = Default::default();
        let (cache, followed) = (cache.clone(), cache.0.recovery.logs.get(host));
        Self { cache, host, followed, applied, seen, lacking, next_bucket, is_host_evicting }
    }

    /// Goes on while this node is the successor, and its own users have room.
    async fn follow(&mut self) {
        let cache = self.cache.clone();
        let (life, standby) = (&cache.0.life, &cache.0.recovery.standby);
        while standby.named_within(KEPT) == Some(self.host) && !cache.0.occupancy.is_full() {
            let next = baton_host::now() + PERIOD;
            self.followed = cache.0.recovery.logs.get(self.host);
            self.apply(&*self.followed.clone().growing.lock().await).await;
            let view = life.view();
            // A recovery needs the disk and the links more.
            if standby.named_within(NAMED).is_some()
                && view.unretired.is_empty()
                && !life.is_congested()
            {
                self.compare_with_host(&view);
                self.read_lacking().await;
            }
            baton_host::sleep_until(next).await;
        }
    }

    /// Shadows may push the node's own blocks out of half of the cache, and take more if that is free.
    fn room(&self) -> usize {
        let occupancy = &self.cache.0.occupancy;
        let (capacity, own) =
            (occupancy.capacity(), occupancy.frames().saturating_sub(self.cache.shadows()));
        (capacity / 4 * 3).saturating_sub(own).max(capacity / 2)
    }

    /// Gives the shadows the changes that are new in the log.
    async fn apply(&mut self, index: &LogIndex) {
        let count = &self.cache.0.recovery.standby.count;
        self.seen = self.seen.max(index.end());
        for stretch in index.stretches_from(self.applied) {
            for change in stretch {
                let has_it = self.cache.latch_block(change.block, |shard| {
                    let Some(shadow) = shard.shadows.get_mut(&change.block) else { return false };
                    shadow.changes = shadow.changes.saturating_add(1);
                    advance(&mut shadow.page, &change) || {
                        rare!("a shadow has missed another node's change");
                        shard.shadows.remove(&change.block);
                        count.fetch_sub(1, Relaxed);
                        false
                    }
                });
                if !has_it && self.lacking.len() < MOST_LACKING {
                    *self.lacking.entry(change.block).or_default() += 1;
                }
            }
            baton_host::yield_now().await;
        }
        self.applied = index.end();
    }

    /// Takes in the host's last lists of its blocks, and asks for the next.
    fn compare_with_host(&mut self, view: &View) {
        let (cache, standby) = (&self.cache, &self.cache.0.recovery.standby);
        let lists = standby.ward.lock().as_mut().map(|it| std::mem::take(&mut it.1));
        if let Some(lists) = lists.filter(|it| !it.is_empty()) {
            let mut dropped = 0;
            for (id, mut blocks) in lists {
                blocks.sort_unstable();
                cache.latch(id, |Shard { bucket, shadows, .. }| {
                    // A list that is cut short may lack the hottest blocks, since the host counts no uses.
                    let is_spare = |block: &_, it: &mut Shadow| {
                        std::mem::take(&mut it.changes) < HOT
                            && blocks.binary_search(block).is_err()
                    };
                    dropped += shadows.extract_if(is_spare).count();
                    blocks.retain(|&it| !shadows.contains_key(&it) && bucket.mode(it).is_none());
                });
                for block in blocks {
                    self.lacking.entry(block).or_default();
                }
            }
            standby.count.fetch_sub(dropped, Relaxed);
            self.is_host_evicting = dropped > LISTED.0 / 64;
        }
        if self.lacking.len() < LISTED.0 {
            let all = view.buckets.len();
            let count = (LISTED.0 * all / cache.shadows().max(1)).clamp(1, LISTED.1);
            let (first, end) = (self.next_bucket, all.min(self.next_bucket + count));
            let (buckets, most) = (first as u16..end as u16, self.room().div_ceil(all));
            cache.tell(self.host, view.number, Message::WhatIsCached { buckets, most });
            self.next_bucket = end % all;
        }
    }

    async fn read_lacking(&mut self) {
        let (cache, followed) = (self.cache.clone(), self.followed.clone());
        let pace = if self.is_host_evicting { READS.0 / 8 } else { READS.0 };
        let room = self.room().saturating_sub(cache.shadows());
        // The busiest come first, since each would take the longest to replay.
        let mut blocks = Vec::from_iter(self.lacking.iter().map(|(&it, &n)| (Reverse(n), it)));
        if blocks.len() > pace {
            blocks.select_nth_unstable(pace);
        }
        blocks.truncate(pace);
        for (_, block) in &blocks {
            self.lacking.remove(block);
        }
        blocks.sort_unstable();
        blocks.truncate(room);
        let read = |(_, block)| cache.0.life.storage().read_newest(block);
        let mut reads = stream::iter(blocks).map(read).buffer_unordered(READS.1);
        while let Some(read) = reads.next().await {
            let (Ok(mut page), index) = (read.map(|it| it.page), followed.growing.lock().await)
            else {
                continue;
            };
            self.seen = self.seen.max(index.end());
            // The log's reading may have been given up for its length, or ended by its writer's death.
            let changes = (!index.has_shed()).then(|| index.changes(page.id, page.version));
            let changes = Vec::from_iter(changes.into_iter().flatten());
            if changes.iter().rev().all(|change| advance(&mut page, change))
                && cache
                    .latch_block(page.id, |shard| {
                        shard.shadows.insert(page.id, Shadow { page, changes: 0 })
                    })
                    .is_none()
            {
                cache.0.recovery.standby.count.fetch_add(1, Relaxed);
            }
        }
    }

    async fn inherit(&mut self) {
        rare!("shadows: their host has died");
        let cache = self.cache.clone();
        let followed = cache.0.recovery.logs.get(self.host);
        let Ok(index) = cache.whole_log(self.host, &followed).await else { return };
        // Another node may give the versions of a lost append other contents.
        if index.end() < self.seen && !planted!("rule-29-shadows-keep-lost-changes") {
            return rare!("shadows have taken an append that their log has lost");
        }
        self.apply(index).await;
        tracing::info!(host = %self.host, shadows = cache.shadows(), "taking over a host's blocks");
        cache.0.recovery.standby.are_final.store(true, SeqCst);
        cache.share_buckets(async |cache, buckets| cache.offer_all(buckets).await).await;
    }
}

//! Pass one: reading this node's share of the dead logs, and indexing what the others found for it.

use std::ops::Range;
use std::sync::Arc;

use baton_model::{BucketId, HashMap, LifeId, Lsn, View};
use baton_recovery::{Message, Sorter, index, stripes};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use tokio::sync::oneshot;

use super::Inbox;
use crate::Cache;

const READS_IN_FLIGHT: usize = 4;
/// Sorted changes go to their masters in lots of about this size.
const LOT: usize = 2 << 20;
/// How much is indexed before the worker's other tasks get a turn: about a millisecond's work.
const TURN: usize = 1 << 20;

impl Cache {
    /// Reads this node's share, and sends it to the masters. It needs no bucket of this node, so it
    /// runs on another worker while this one adopts the view.
    pub(super) fn start_reading(&self, view: &Arc<View>) {
        let (cache, view) = (self.clone(), view.clone());
        let worker = (baton_host::worker() + 1) % baton_host::workers();
        self.0.life.spawn_on(worker, async move || {
            let result = cache.read_share(&view).await;
            for member in view.lives() {
                cache.tell(member, view.number, Message::Scanned(result.clone()));
            }
        });
    }

    pub(super) async fn scan(&self, view: &Arc<View>, inbox: &mut Inbox) -> Result<(), String> {
        let (mut found, result) = gather(view, inbox).await;
        let buckets = self.mastered(view).into_iter();
        let buckets = buckets.map(|id| (id, found.remove(&id).unwrap_or_default())).collect();
        let (view, outcome) = (view.number, result.clone());
        self.spread(buckets, async move |cache: Self, buckets: Vec<(BucketId, Vec<Bytes>)>| {
            let mut since_yield = 0;
            for (id, parts) in buckets {
                let changes = Bytes::from(parts.concat());
                let bytes = changes.len();
                since_yield += bytes;
                let histories = index(changes).expect("a member sends whole changes");
                cache.0.recovery.reports.lock().count_scan(bytes, histories.len());
                let scan = outcome.clone().map(|()| histories);
                cache.latch(id, |shard| shard.bucket.scanned(view, scan));
                if since_yield >= TURN {
                    since_yield = 0;
                    baton_host::yield_now().await;
                }
            }
        })
        .await;
        result
    }

    async fn read_share(&self, view: &Arc<View>) -> Result<(), String> {
        let (life, width) = (&self.0.life, self.0.config.stripe_bytes);
        let reader = view.lives().position(|member| member == life.id()).expect("a member");
        let extents =
            try_join_all(view.unretired.iter().map(|&log| life.storage().log_extent(log)));
        let mut share = Vec::new();
        for (&log, extent) in view.unretired.iter().zip(unless_outdated(extents.await).await?) {
            tracing::info!(%log, bytes = extent.end.0 - extent.start.0, "reading a dead node's log");
            // Short logs start with different readers.
            let (reader, readers) = (reader + log.0 as usize, view.members.len());
            share.extend(
                stripes(extent, width, reader % readers, readers).map(|stripe| (log, stripe)),
            );
        }
        let view = view.clone();
        let results =
            self.spread(share, async move |cache: Self, share| cache.sort(&view, share).await);
        results.await.into_iter().collect()
    }

    async fn sort(&self, view: &View, share: Vec<(LifeId, Range<Lsn>)>) -> Result<(), String> {
        let life = &self.0.life;
        let reads = stream::iter(share).map(|(log, stripe)| life.storage().read_log(log, stripe));
        let (mut reads, mut sorter) = (reads.buffer_unordered(READS_IN_FLIGHT), Sorter::new(view));
        let send = |sorter: &mut Sorter| {
            for (master, found) in sorter.drain() {
                self.tell(master, view.number, found);
            }
        };
        while let Some(appends) = reads.next().await {
            if life.view().number != view.number {
                return Err("the view has changed".into());
            }
            for append in unless_outdated(appends).await? {
                sorter.add(&append).map_err(|error| error.to_string())?;
            }
            if sorter.bytes() >= LOT {
                send(&mut sorter);
            }
        }
        send(&mut sorter);
        Ok(())
    }

    /// Deals `items` out to the workers, and waits for each to run `work` on its hand.
    async fn spread<I: Send + 'static, T: Send + 'static>(
        &self,
        items: Vec<I>,
        work: impl AsyncFnOnce(Self, Vec<I>) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let workers = baton_host::workers().min(items.len());
        let mut hands: Vec<_> = (0..workers).map(|_| Vec::new()).collect();
        items.into_iter().enumerate().for_each(|(at, item)| hands[at % workers].push(item));
        let results = hands.into_iter().enumerate().map(|(worker, hand)| {
            let ((sender, result), cache, work) = (oneshot::channel(), self.clone(), work.clone());
            self.0.life.spawn_on(worker, async move || drop(sender.send(work(cache, hand).await)));
            // A worker gives no result only if the life has ended, which drops this task as well.
            async {
                if let Ok(result) = result.await { result } else { std::future::pending().await }
            }
        });
        join_all(results).await
    }
}

/// Collects the changes for this node's buckets, until every member has sent all of its share.
async fn gather(
    view: &View,
    inbox: &mut Inbox,
) -> (HashMap<BucketId, Vec<Bytes>>, Result<(), String>) {
    let (mut found, mut result) = (HashMap::<_, Vec<_>>::default(), Ok(()));
    let mut awaited: Vec<_> = view.lives().collect();
    while !awaited.is_empty() {
        match inbox.next().await {
            (_, Message::Found(lot)) => {
                lot.by_bucket().for_each(|(id, part)| found.entry(id).or_default().push(part));
            }
            (from, Message::Scanned(share)) => {
                awaited.retain(|&member| member != from);
                result = result.and(share);
            }
            (_, Message::Settled) => {}
        }
    }
    (found, result)
}

/// A fence or a retired log means that a newer view is on its way, which will end this run. Only
/// other errors may be passed on, since they fail the requests that wait for the scan.
async fn unless_outdated<T>(result: Result<T, baton_storage::Error>) -> Result<T, String> {
    use baton_storage::Error::{Fenced, LogRetired};
    match result {
        Err(Fenced | LogRetired(_)) => std::future::pending().await,
        result => result.map_err(|error| error.to_string()),
    }
}

//! Writing pages to storage, in batches, each after the log that it depends on (rule 8).
//!
//! A full batch leaves at once, without waiting for earlier ones, so a node's rate of writes doesn't
//! depend on how long each takes. Each team of block servers has a queue of its own, so one that is away
//! holds up no other.

use std::collections::VecDeque;
use std::time::Duration;

use baton_host::rare;
use baton_model::{HashMap, Lsn, Page};
use baton_storage::{Destination, Error, MAX_WRITE, WRITES_IN_FLIGHT};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::Cache;

/// How many pages all members together may have unconfirmed before their sweeps wait, and the least and the
/// most for one. It keeps the server's queue short for the writes that eviction or a long log waits for.
const BACKGROUND: usize = 1536;
const BACKGROUND_SHARE: (usize, usize) = (MAX_WRITE, 768);
/// Each block server adds this many to every member's share. It has a queue of its own, and the more servers
/// there are, the longer a write waits for its packet and its check-ins.
const BACKGROUND_PER_SERVER: usize = 16;
const RETRY: Duration = Duration::from_millis(200);

/// How many batches a cache of so many blocks may have in flight. Each is copied into a connection's
/// buffer, which no budget counts, so together they get a 64th of the cache's size.
fn most_writers(capacity: usize) -> usize {
    (capacity / 64 / MAX_WRITE).clamp(3, WRITES_IN_FLIGHT)
}

/// One destination's share of those. Few destinations are busy at once, so the shares may add up to more.
fn share_of(most_writers: usize, destinations: usize) -> usize {
    (most_writers / destinations.min(32)).max(1)
}

/// The pages on their way to one set of servers. It does no I/O: each *writer* is a task of the
/// caller's, which has one batch in flight at a time.
#[derive(Default)]
struct WriteQueue {
    waiting: VecDeque<(Page, Lsn)>,
    in_flight: usize,
    writers: usize,
    /// How many of those have yet to take their first batch.
    starting: usize,
    /// Its last write met an outage.
    is_out: bool,
}

/// Pages, and how far the log must be durable before they leave.
type Batch = (Vec<Page>, Lsn);

impl WriteQueue {
    /// Returns whether the caller must start a writer. Less than a full batch waits for a writer that is
    /// under way, and grows meanwhile.
    fn push(&mut self, page: Page, lsn: Lsn, most_writers: usize) -> bool {
        self.waiting.push_back((page, lsn));
        let has_full_batch = self.waiting.len() >= (self.starting + 1) * MAX_WRITE;
        let starts = self.writers == 0 || has_full_batch && self.writers < most_writers;
        self.writers += usize::from(starts);
        self.starting += usize::from(starts);
        starts
    }

    /// A writer's next batch, once its last is `confirmed`. `None` tells it to stop.
    fn next_batch(&mut self, confirmed: Option<usize>) -> Option<Batch> {
        match confirmed {
            Some(pages) => (self.in_flight, self.is_out) = (self.in_flight - pages, false),
            None => self.starting -= 1,
        }
        let count = self.waiting.len().min(MAX_WRITE);
        let (pages, lsns): (Vec<_>, Vec<_>) = self.waiting.drain(..count).unzip();
        self.in_flight += count;
        self.writers -= usize::from(count == 0);
        Some((pages, lsns.into_iter().max()?))
    }

    /// Pages that wait for an outage to end are no load on any server.
    fn unconfirmed(&self) -> usize {
        if self.is_out { 0 } else { self.waiting.len() + self.in_flight }
    }
}

#[derive(Default)]
struct Queues {
    busy: HashMap<Destination, WriteQueue>,
    unconfirmed: usize,
}

impl Queues {
    fn change<T>(&mut self, to: Destination, change: impl FnOnce(&mut WriteQueue) -> T) -> T {
        let queue = self.busy.entry(to).or_default();
        self.unconfirmed -= queue.unconfirmed();
        let result = change(queue);
        self.unconfirmed += queue.unconfirmed();
        if queue.writers == 0 {
            self.busy.remove(&to);
        }
        result
    }
}

pub(crate) struct WriteBack {
    queues: Mutex<Queues>,
    most_writers: usize,
    /// A permit for each page that may be in flight.
    window: Semaphore,
    shorter: Notify,
}

impl WriteBack {
    pub(crate) fn new(capacity: usize) -> Self {
        let (most_writers, (queues, shorter)) = (most_writers(capacity), Default::default());
        Self { queues, most_writers, window: Semaphore::new(most_writers * MAX_WRITE), shorter }
    }
}

impl Cache {
    /// Background work waits here before it adds to the queue, which is what bounds it.
    ///
    /// Eviction does not wait, and keeps the queue long for as long as storage is the bottleneck. So
    /// background work gets as much of the queue again. Otherwise checkpoints would starve,
    /// and the log would never be trimmed.
    pub(crate) async fn room_to_write(&self) {
        let WriteBack { queues, shorter, .. } = &self.0.writes;
        let (least, most) = BACKGROUND_SHARE;
        let share = (BACKGROUND / self.0.life.view().members.len().max(1)).clamp(least, most);
        let share = share + BACKGROUND_PER_SERVER * self.0.life.storage().block_servers();
        let limit = || share + 2 * self.0.occupancy.doomed();
        baton_host::until_true(shorter, || queues.lock().unconfirmed < limit()).await;
    }

    pub(crate) fn write_back(&self, page: Page, lsn: Lsn) {
        let WriteBack { queues, most_writers, .. } = &self.0.writes;
        let (to, destinations) = self.0.life.storage().destination(page.id);
        let share = share_of(*most_writers, destinations);
        if queues.lock().change(to, |queue| queue.push(page, lsn, share)) {
            self.spawn(move |cache| cache.write_batches(to));
        }
    }

    async fn write_batches(self, to: Destination) {
        let (WriteBack { queues, window, shorter, .. }, mut confirmed) = (&self.0.writes, None);
        loop {
            let batch = queues.lock().change(to, |queue| queue.next_batch(confirmed));
            shorter.notify_waiters();
            let Some((pages, lsn)) = batch else { return };
            if self.durable(lsn).await.is_err() {
                return;
            }
            let write = async || {
                let _turn = window.acquire_many(pages.len() as u32).await;
                self.0.life.storage().write_blocks(pages.clone()).await
            };
            while let Err(error) = write().await {
                if error == Error::Fenced {
                    return;
                }
                rare!("a block write is refused and tried again");
                tracing::debug!(%error, "blocks could not be written");
                queues.lock().change(to, |queue| queue.is_out = error == Error::Outage);
                shorter.notify_waiters();
                baton_host::sleep(RETRY).await;
                // An attempt that is bound to fail would take a part of the window from the others.
                while self.0.life.storage().is_out_of_reach(pages[0].id) {
                    baton_host::sleep(RETRY).await;
                }
            }
            confirmed = Some(pages.len());
            self.0.counters.blocks_written.add(pages.len() as u64);
            for Page { id, version, .. } in pages {
                self.latch_block(id, |shard| shard.bucket.stored(id, version));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_model::BlockId;

    use super::*;

    /// Queues pages while storage confirms none, and returns the sizes of the batches that leave.
    fn push(queue: &mut WriteQueue, count: u64) -> Vec<usize> {
        let leaving = |id| {
            let starts = queue.push(Page::blank(BlockId(id), 512), Lsn(id), WRITES_IN_FLIGHT);
            starts.then(|| queue.next_batch(None).unwrap().0.len())
        };
        (0..count).filter_map(leaving).collect()
    }

    #[test]
    fn full_batches_wait_for_no_answer_until_the_window_is_full() {
        let queue = &mut WriteQueue::default();
        assert_eq!(push(queue, 150), [1, 64, 64]);
        assert_eq!(push(queue, 20_000), [64; 125]);
        assert_eq!(queue.unconfirmed(), 20_150);
    }

    #[test]
    fn a_small_cache_keeps_few_batches_in_flight() {
        let queue = &mut WriteQueue::default();
        let starts =
            |&id: &u64| queue.push(Page::blank(BlockId(id), 512), Lsn(id), most_writers(11_000));
        assert_eq!((0..5000).filter(starts).count(), 3);
        assert_eq!(most_writers(1 << 20), WRITES_IN_FLIGHT);
    }

    #[test]
    fn a_batch_waits_for_the_log_of_its_last_change_and_no_page_is_left_behind() {
        let queue = &mut WriteQueue::default();
        assert_eq!(push(queue, 10), [1]);
        let (pages, lsn) = queue.next_batch(Some(1)).unwrap();
        assert_eq!((pages.len(), lsn), (9, Lsn(9)));
        assert_eq!(queue.next_batch(Some(9)), None);
        assert_eq!((queue.unconfirmed(), push(queue, 1)), (0, vec![1]));
    }
}

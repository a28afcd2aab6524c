//! Writing pages to storage, in batches, each after the log that it depends on (rule 8).

use std::collections::VecDeque;
use std::time::Duration;

use baton_host::rare;
use baton_model::{Lsn, Page};
use baton_storage::Error;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Cache;

const BATCH: usize = 128;
const WRITERS: usize = 3;
const RETRY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct WriteQueue {
    state: Mutex<State>,
    shorter: Notify,
}

#[derive(Default)]
struct State {
    pages: VecDeque<(Page, Lsn)>,
    writers: usize,
}

impl WriteQueue {
    /// `None` tells the writer to stop.
    fn next_batch(&self) -> Option<(Vec<Page>, Lsn)> {
        let mut state = self.state.lock();
        let count = state.pages.len().min(BATCH);
        let (pages, lsns): (Vec<_>, Vec<_>) = state.pages.drain(..count).unzip();
        state.writers -= usize::from(count == 0);
        self.shorter.notify_waiters();
        Some((pages, lsns.into_iter().max()?))
    }
}

impl Cache {
    /// Background work waits here before it adds to the queue, which is what bounds it.
    ///
    /// Eviction does not wait, and keeps the queue long for as long as storage is the bottleneck. So
    /// background work gets as much of the queue again. Otherwise checkpoints would starve,
    /// and the log would never be trimmed.
    pub(crate) async fn room_to_write(&self) {
        let queue = &self.0.writes;
        let limit = || BATCH * WRITERS + 2 * self.0.occupancy.doomed();
        baton_host::until_true(&queue.shorter, || queue.state.lock().pages.len() < limit()).await;
    }

    pub(crate) fn write_back(&self, page: Page, lsn: Lsn) {
        let mut state = self.0.writes.state.lock();
        state.pages.push_back((page, lsn));
        if state.writers < WRITERS && state.pages.len() > state.writers * BATCH / 2 {
            state.writers += 1;
            self.spawn(Self::write_batches);
        }
    }

    async fn write_batches(self) {
        while let Some((pages, lsn)) = self.0.writes.next_batch() {
            if self.durable(lsn).await.is_err() {
                return;
            }
            while let Err(error) = self.0.life.storage().write_blocks(pages.clone()).await {
                if error == Error::Fenced {
                    return;
                }
                rare!("a block write is refused and tried again");
                tracing::debug!(%error, "blocks could not be written");
                baton_host::sleep(RETRY).await;
            }
            self.0.counters.blocks_written.add(pages.len() as u64);
            for Page { id, version, .. } in pages {
                self.latch_block(id, |shard| shard.bucket.stored(id, version));
            }
        }
    }
}

//! Reads of the block files.
//!
//! They wait in one queue, and each of a few threads takes the next as soon as it has done the last.
//! So under load the disk's queue stays full, and no read waits for a thread to wake.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_model::{BlockId, Page};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::files::BlockFiles;
use crate::Error;

const THREADS: usize = 32;
/// Past this many waiting reads, the server stops reading requests.
const MAX_QUEUED: usize = 1024;

pub struct Reader {
    files: Arc<BlockFiles>,
    queue: Mutex<Queue>,
    shorter: Notify,
}

#[derive(Default)]
struct Queue {
    reads: VecDeque<(BlockId, oneshot::Sender<Result<Page, Error>>)>,
    threads: usize,
}

impl Reader {
    pub fn new(files: Arc<BlockFiles>) -> Arc<Self> {
        Arc::new(Self { files, queue: Mutex::default(), shorter: Notify::new() })
    }

    pub async fn room(&self) {
        baton_host::until_true(&self.shorter, || self.queue.lock().reads.len() < MAX_QUEUED).await;
    }

    pub async fn read(self: &Arc<Self>, id: BlockId) -> Result<Page, Error> {
        let (done, page) = oneshot::channel();
        let needs_thread = {
            let mut queue = self.queue.lock();
            queue.reads.push_back((id, done));
            let needs_thread = queue.threads < THREADS;
            queue.threads += usize::from(needs_thread);
            needs_thread
        };
        if needs_thread {
            let reader = self.clone();
            drop(baton_host::blocking(move || reader.drain()));
        }
        match page.await {
            Ok(page) => page,
            // The process is ending.
            Err(_) => std::future::pending().await,
        }
    }

    fn drain(&self) {
        loop {
            let mut queue = self.queue.lock();
            let Some((id, done)) = queue.reads.pop_front() else { return queue.threads -= 1 };
            if queue.reads.len() == MAX_QUEUED / 2 {
                self.shorter.notify_waiters();
            }
            drop(queue);
            let _gave_up = done.send(self.read_now(id));
        }
    }

    fn read_now(&self, id: BlockId) -> Result<Page, Error> {
        let read = self.files.read(id, 1).map_err(|error| Error::ReadFailed(error.to_string()));
        let stored = read?.remove(0)?;
        Ok(stored.unwrap_or_else(|| Page::blank(id, self.files.block_size)))
    }
}

//! Writes blocks in batches, each first to a staging file and then to its places (rule 3).
//!
//! A batch counts as stored once it is staged. If a crash then tears a block in its place, the
//! next start finds the whole batch in the staging file and writes it again. If a crash tears the
//! staging file, none of that batch has touched its place, and the batch before is all in place.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use baton_host::disk::ALIGNMENT;
use baton_model::{BlockId, Page};
use futures::future::join_all;
use parking_lot::Mutex;

use super::{Author, Blocks, Write};
use crate::Error;
use crate::protocol::{Answer, MAX_WRITE};
use crate::server::ServerError;
use crate::server::clients::Replier;
use crate::server::control::Record;
use crate::server::file::{File, sync_folder};
use crate::server::frame::{self, Stamp};
use crate::server::health::Health;

/// Small enough that staging one holds up a fence or a log sync for under a millisecond.
const MAX_BATCH: usize = 2 * MAX_WRITE;
const WRITING_THREADS: usize = 4;

pub struct Staging {
    file: File,
    /// The batch that was there at the start, until it has been put in place.
    pub found: Mutex<Vec<Page>>,
}

impl Staging {
    /// Blocks on the disk.
    pub fn open(path: PathBuf, record: &Record, health: &Health) -> Result<Self, ServerError> {
        let file = File::open(path, ALIGNMENT)?;
        // An encoded page is never longer than its block, and the list's length is short.
        file.fill_to(frame::size(MAX_BATCH * record.block_size + 16) as u64)?;
        sync_folder(file.path().parent().expect("the file is in the folder"))?;
        let bytes = file.read_all()?;
        let batches = frame::highest_place(&bytes).unwrap_or(0).max(record.progress.blocks);
        health.blocks.store(batches, SeqCst);
        let found = match frame::unseal(&bytes) {
            Ok((stamp, payload))
                if stamp.place == batches
                    && !baton_host::planted!("rule-3-no-torn-block-repair") =>
            {
                postcard::from_bytes(&payload)
                    .map_err(|error| ServerError::damaged(file.path(), error))?
            }
            _ => Vec::new(),
        };
        Ok(Self { file, found: Mutex::new(found) })
    }
}

impl Blocks {
    pub fn start(self: &Arc<Self>) {
        let blocks = self.clone();
        baton_host::spawn_thread("blocks", move || async move {
            let found = std::mem::take(&mut *blocks.staging.found.lock());
            blocks.place(&found, &mut Vec::new()).await;
            loop {
                match blocks.take_batch() {
                    batch if batch.is_empty() => blocks.work.notified().await,
                    batch => blocks.write_batch(batch).await,
                }
            }
        });
    }

    fn take_batch(&self) -> Vec<Write> {
        let mut writes = self.writes.lock();
        let (mut batch, mut pages) = (Vec::new(), 0);
        while let Some(write) =
            writes.queue.pop_front_if(|write| pages + write.pages.len() <= MAX_BATCH)
        {
            pages += write.pages.len();
            if let Author::Life(life) = write.author {
                writes.staging.push(life);
            }
            batch.push(write);
        }
        batch
    }

    async fn write_batch(&self, batch: Vec<Write>) {
        let (pages, mut repliers) = self.newer_than_stored(batch).await;
        if !pages.is_empty() {
            self.stage(&pages, &mut repliers).await;
        }
        for life in self.writes.lock().staging.drain(..) {
            baton_host::observe!("life-served", life.0.into(), self.health.folder);
        }
        self.changed.notify_waiters();
        if !pages.is_empty() {
            self.place(&pages, &mut repliers).await;
        }
        // Waiting until now keeps a confirmed block from having the staging file as its only copy.
        for replier in repliers {
            replier.reply(Ok(Answer::Done));
        }
    }

    /// Rule 2. Returns the pages to write, in order of ID. A block whose stored version cannot be
    /// read is not written, since this version might be older, and its request fails. Only a repair
    /// knows better.
    async fn newer_than_stored(&self, batch: Vec<Write>) -> (Vec<Page>, Vec<Replier>) {
        let ids: Vec<_> = batch.iter().flat_map(|write| &write.pages).map(|page| page.id).collect();
        let mut stored = self.versions(&ids).await.into_iter();
        let mut newest = BTreeMap::<BlockId, Page>::new();
        let mut repliers = Vec::new();
        for Write { author, pages, replier } in batch {
            let mut failure = None;
            for (page, stored) in pages.into_iter().zip(&mut stored) {
                match newest.get(&page.id).map_or(stored, |rival| Ok(rival.version)) {
                    Ok(version)
                        if page.version > version
                            || page.version == version && author == Author::Repair
                            || baton_host::planted!("rule-2-lower-version") =>
                    {
                        newest.insert(page.id, page);
                    }
                    Ok(_) => baton_host::rare!("storage-old-write-ignored"),
                    Err(_) if author == Author::Repair => drop(newest.insert(page.id, page)),
                    Err(error) => failure = Some(error),
                }
            }
            match failure {
                Some(error) => replier.reply(Err(error)),
                None => repliers.push(replier),
            }
        }
        (newest.into_values().collect(), repliers)
    }

    async fn stage(&self, pages: &[Page], repliers: &mut Vec<Replier>) {
        let place = self.health.blocks.load(SeqCst) + 1;
        let payload = Vec::with_capacity(pages.len() * self.block_size() + 16);
        let payload = postcard::to_extend(pages, payload).expect("pages can be encoded");
        let frame = Arc::new(frame::seal(Stamp { run: self.health.run, place }, &payload));
        let write = async || {
            let (file, frame) = (self.staging.file.clone(), frame.clone());
            baton_host::blocking(move || file.write(&frame, 0)).await?;
            self.staging.file.sync()
        };
        self.health.persist(write, || self.refuse_all(repliers)).await;
        self.health.blocks.store(place, SeqCst);
        self.memory.lock().staged(pages);
    }

    async fn place(&self, pages: &[Page], repliers: &mut Vec<Replier>) {
        let Health { folder, run, blocks: batch, .. } = &*self.health;
        let stamp = Stamp { run: *run, place: batch.load(SeqCst) };
        for page in pages {
            baton_host::observe!(
                "block-stored",
                page.id.0,
                page.version.0,
                *folder,
                stamp.run.into()
            );
        }
        let write = async || {
            let listed = self.list(stamp, pages);
            let extents = Arc::new(self.files.extents(pages)?);
            let share = |thread: usize| {
                let (files, extents) = (self.files.clone(), extents.clone());
                baton_host::blocking(move || {
                    let mut share = extents.iter().skip(thread).step_by(WRITING_THREADS);
                    share.try_for_each(|extent| files.write(extent))
                })
            };
            let shares = join_all((0..WRITING_THREADS.min(extents.len())).map(share)).await;
            if let Some(listed) = listed {
                listed.await?;
            }
            shares.into_iter().collect::<Result<(), _>>()?;
            let mut by_file = extents.chunk_by(|a, b| a.file.path() == b.file.path());
            by_file.try_for_each(|extents| extents[0].file.sync())
        };
        self.health.persist(write, || self.refuse_all(repliers)).await;
        self.memory.lock().placed();
        self.placed.store(stamp.place, SeqCst);
        self.changed.notify_waiters();
    }

    /// Starts to add a batch to the list of writes, if there is one.
    fn list(
        &self,
        stamp: Stamp,
        pages: &[Page],
    ) -> Option<impl Future<Output = Result<(), ServerError>>> {
        let (changes, pages) = (self.changes.clone().filter(|_| stamp.place > 0)?, pages.to_vec());
        Some(baton_host::blocking(move || {
            // At start-up there are no pages if the batch was torn, or is damaged but long in place.
            let is_listed =
                pages.is_empty() && changes.after(stamp.place - 1, stamp.place).is_some();
            if is_listed { Ok(()) } else { changes.record(stamp, &pages) }
        }))
    }

    /// Tells this batch's senders and all who queue behind it that the disk is full.
    fn refuse_all(&self, repliers: &mut Vec<Replier>) {
        let queued = std::mem::take(&mut self.writes.lock().queue);
        for replier in repliers.drain(..).chain(queued.into_iter().map(|write| write.replier)) {
            replier.reply(Err(Error::DiskFull));
        }
        self.changed.notify_waiters();
    }
}

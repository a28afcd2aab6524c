//! Writes blocks in batches, each first to the staging file and then to its places (rule 3).
//!
//! One thread stages. Another meanwhile takes all the batches that are staged, and places them with
//! one sync. A batch counts as stored once it is staged, and is confirmed once it is in place, so a
//! confirmed block never has the staging file as its only copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use baton_host::{observe, until_true};
use baton_model::{BlockId, Page};
use futures::future::join_all;

use super::staging::{Batch, MAX_BATCH, SLOTS, Staging};
use super::{Author, Blocks, Write};
use crate::Error;
use crate::protocol::Answer;
use crate::server::ServerError;
use crate::server::clients::Replier;

const WRITING_THREADS: usize = 8;

/// What waits for the thread that places blocks.
#[derive(Default)]
pub(super) struct Staged {
    pub batches: Vec<Batch>,
    /// Answered once these batches, and all before, are in place.
    pub repliers: Vec<Replier>,
}

impl Blocks {
    pub fn start(self: &Arc<Self>) {
        let (stager, placer) = (self.clone(), self.clone());
        baton_host::spawn_thread("stage", move || async move { stager.stage_batches().await });
        baton_host::spawn_thread("place", move || async move { placer.place_batches().await });
    }

    async fn stage_batches(&self) {
        let found = self.staged.lock().batches.clone();
        let newest = found.iter().flat_map(|batch| &batch.pages).map(|page| (page.id, page));
        newest.collect::<BTreeMap<_, _>>().into_values().for_each(|page| self.observe_stored(page));
        self.staged_more.notify_one();
        // Nothing else could repair them, once a crash had torn another slot.
        self.all_placed().await;
        loop {
            let has_slot = || self.health.blocks.load(SeqCst) < self.placed.load(SeqCst) + SLOTS;
            until_true(&self.changed, has_slot).await;
            match self.take_batch() {
                writes if writes.is_empty() => self.work.notified().await,
                writes => self.stage(writes).await,
            }
        }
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

    async fn stage(&self, writes: Vec<Write>) {
        let (pages, mut repliers) = self.newer_than_stored(writes).await;
        let batch = Batch { number: self.health.blocks.load(SeqCst) + 1, pages };
        let batch = Some(batch).filter(|batch| !batch.pages.is_empty());
        if let Some(batch) = &batch {
            let frame = Arc::new(Staging::seal(batch, self.health.run, self.block_size()));
            let write = async || {
                let (staging, number, frame) = (self.staging.clone(), batch.number, frame.clone());
                baton_host::blocking(move || staging.write(number, &frame)).await?;
                self.staging.sync()
            };
            self.health.persist(write, || self.refuse_all(&mut repliers)).await;
            self.health.blocks.store(batch.number, SeqCst);
            self.memory.lock().staged(&batch.pages);
            batch.pages.iter().for_each(|page| self.observe_stored(page));
        }
        for life in self.writes.lock().staging.drain(..) {
            observe!("life-served", life.0.into(), self.health.folder);
        }
        self.changed.notify_waiters();
        let mut staged = self.staged.lock();
        staged.batches.extend(batch);
        staged.repliers.extend(repliers);
        self.staged_more.notify_one();
    }

    fn observe_stored(&self, Page { id, version, .. }: &Page) {
        observe!("block-stored", id.0, version.0, self.health.folder, self.health.run.into());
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

    async fn place_batches(&self) {
        loop {
            self.staged_more.notified().await;
            let Staged { batches, mut repliers } = std::mem::take(&mut *self.staged.lock());
            if let Some(last) = batches.last() {
                let pages = batches.iter().flat_map(|batch| &batch.pages);
                let newest: BTreeMap<_, _> = pages.map(|page| (page.id, page.clone())).collect();
                let pages: Vec<_> = newest.into_values().collect();
                let write = async || self.place(&pages, &batches).await;
                self.health.persist(write, || self.refuse_all(&mut repliers)).await;
                self.memory.lock().placed(&pages);
                self.placed.store(last.number, SeqCst);
                self.changed.notify_waiters();
            }
            repliers.into_iter().for_each(|replier| replier.reply(Ok(Answer::Done)));
            // The replies leave when this loop's turn ends.
            baton_host::yield_now().await;
        }
    }

    /// Writes `pages` in place, and adds their batches to the list of writes.
    async fn place(&self, pages: &[Page], batches: &[Batch]) -> Result<(), ServerError> {
        let extents = Arc::new(self.files.extents(pages)?);
        let listed = self.changes.clone().map(|changes| {
            let (run, batches) = (self.health.run, batches.to_vec());
            baton_host::blocking(move || changes.record(run, &batches))
        });
        let share = |thread: usize| {
            let (files, extents) = (self.files.clone(), extents.clone());
            baton_host::blocking(move || {
                let mut share = extents.iter().skip(thread).step_by(WRITING_THREADS);
                share.try_for_each(|extent| files.write(extent))
            })
        };
        let shares = join_all((0..WRITING_THREADS.min(extents.len())).map(share)).await;
        shares.into_iter().chain(join_all(listed).await).collect::<Result<(), _>>()?;
        let mut by_file = extents.chunk_by(|a, b| a.file.path() == b.file.path());
        by_file.try_for_each(|extents| extents[0].file.sync())
    }

    /// Tells these senders, and all who queue behind them, that the disk is full.
    fn refuse_all(&self, repliers: &mut Vec<Replier>) {
        repliers.append(&mut self.staged.lock().repliers);
        repliers.extend(self.writes.lock().queue.drain(..).map(|write| write.replier));
        repliers.drain(..).for_each(|replier| replier.reply(Err(Error::DiskFull)));
        self.changed.notify_waiters();
    }
}

//! Writes blocks in batches, each first to the staging file and then to its places (rule 3).
//!
//! One thread stages. Another meanwhile takes all the batches that are staged, and places them in one
//! round of writes and one of syncs. A batch counts as stored once it is staged, and is confirmed once
//! it is in place, so a confirmed block never has the staging file as its only copy. The table of
//! versions is written out in the background, twice in each lap of the list of writes.
//!
//! A batch takes several syncs however small it is, and the journal's syncs queue behind them. So while
//! appends are coming, batches are spaced (journal/the-blocks-chain.md).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use baton_host::{Instant, observe, planted, rare, until_true};
use baton_model::{BlockId, Page};
use futures::future::join_all;

use super::staging::{Batch, MAX_BATCH, Staging};
use super::{Author, Blocks, Write};
use crate::Error;
use crate::protocol::Answer;
use crate::server::ServerError;
use crate::server::clients::Replier;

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
        baton_host::spawn(self.clone().write_out_table());
    }

    async fn stage_batches(&self) {
        let found = self.staged.lock().batches.clone();
        let newest = found.iter().flat_map(|batch| &batch.pages).map(|page| (page.id, page));
        newest.collect::<BTreeMap<_, _>>().into_values().for_each(|page| self.observe_stored(page));
        let list = async || {
            let record = |change| self.staging.changes.record(self.health.run, change);
            self.unlisted.iter().try_for_each(record).and_then(|()| self.staging.sync())
        };
        self.health.persist(list, || self.refuse_all(&mut Vec::new())).await;
        self.staged_more.notify_one();
        // Nothing else could repair them, once a crash had torn another slot.
        self.all_placed().await;
        let (mut last_began, mut journal_then) =
            (baton_host::now(), self.health.journal.load(SeqCst));
        loop {
            let has_slot =
                || self.health.blocks.load(SeqCst) < self.placed.load(SeqCst) + self.staging.slots;
            let has_place = || self.batches_not_filed() < self.staging.changes.places;
            until_true(&self.changed, || has_slot() && has_place()).await;
            if self.writes.lock().queue.is_empty() {
                self.work.notified().await;
                continue;
            }
            if self.health.journal.load(SeqCst) > journal_then {
                self.let_batch_fill(last_began + self.batch_spacing).await;
            }
            (last_began, journal_then) = (baton_host::now(), self.health.journal.load(SeqCst));
            // A fence waits for a batch that has been taken, so that batch must not wait for room.
            let grow = async || self.staging.changes.make_room(self.last_staged() + 1);
            self.health.persist(grow, || self.refuse_all(&mut Vec::new())).await;
            self.stage(self.take_batch()).await;
        }
    }

    async fn let_batch_fill(&self, until: Instant) {
        if baton_host::now() < until {
            let filled = until_true(&self.work, || self.writes.lock().are_due());
            let _or_late = baton_host::timeout_at(until, filled).await;
        }
    }

    fn batches_not_filed(&self) -> u64 {
        let root = self.table.root();
        root.tally.batch.saturating_sub(root.filed)
    }

    async fn write_out_table(self: Arc<Self>) {
        loop {
            let is_due = || self.batches_not_filed() >= self.staging.changes.places / 2;
            until_true(&self.changed, is_due).await;
            rare!("storage-writes-out-versions");
            let write = || {
                let table = self.table.clone();
                baton_host::blocking(move || table.write_out())
            };
            self.health.persist(write, || self.refuse_all(&mut Vec::new())).await;
            self.changed.notify_waiters();
        }
    }

    fn take_batch(&self) -> Vec<Write> {
        let mut writes = self.writes.lock();
        let (mut batch, mut pages) = (Vec::new(), 0);
        while let Some(write) = writes
            .queue
            .pop_front_if(|write| pages + write.pages.len() + write.freed.len() <= MAX_BATCH)
        {
            pages += write.pages.len() + write.freed.len();
            if let Author::Life(life) = write.author {
                writes.staging.push(life);
            }
            batch.push(write);
        }
        batch
    }

    async fn stage(&self, writes: Vec<Write>) {
        let freed = Vec::from_iter(writes.iter().flat_map(|write| write.freed.clone()));
        for write in &writes {
            let Author::Life(life) = write.author else { continue };
            for page in &write.pages {
                let (block, version) = (page.id.0, page.version.0);
                observe!("write-begins", life.0.into(), self.health.folder, block, version);
            }
        }
        let (mut pages, mut repliers) = self.newer_than_stored(writes);
        // These were queued before their extent's freeing. The table would keep them without a place.
        if !planted!("versions-outlive-a-freeing") {
            pages.retain(|page| !freed.iter().any(|blocks| blocks.contains(&page.id)));
        }
        let batch = match pages.is_empty() && freed.is_empty() {
            true => None,
            false => Some(self.stage_pages(pages, freed, &mut repliers).await),
        };
        for life in self.writes.lock().staging.drain(..) {
            observe!("life-served", life.0.into(), self.health.folder);
        }
        self.changed.notify_waiters();
        let mut staged = self.staged.lock();
        staged.batches.extend(batch);
        staged.repliers.extend(repliers);
        self.staged_more.notify_one();
    }

    async fn stage_pages(
        &self,
        pages: Vec<Page>,
        freed: Vec<Range<BlockId>>,
        repliers: &mut Vec<Replier>,
    ) -> Batch {
        let (number, run) = (self.health.blocks.load(SeqCst) + 1, self.health.run);
        let follows = self.health.journal.load(SeqCst);
        let basis = self.authority.begin_batch(number, &pages);
        let mut batch = Batch { number, pages, digest: None, follows, freed, basis };
        let erased = self.table.erasure(&batch.freed);
        let entries = [&erased[..], &batch.written()].concat();
        batch.digest = Some(self.table.digest_after(&entries));
        let change = Arc::new(batch.change().expect("it has a digest"));
        let frame = Arc::new(Staging::seal(&batch, run, self.block_size()));
        let write = async || {
            // Nothing is durable before the sync, so these writes have no order to keep.
            let parts = Staging::parts(&frame).map(|part| {
                let (staging, frame) = (self.staging.clone(), frame.clone());
                baton_host::blocking(move || staging.write(number, &frame, part))
            });
            let parts = join_all(parts);
            let (changes, change) = (self.staging.changes.clone(), change.clone());
            let listed = baton_host::blocking(move || changes.record(run, &change)).await;
            parts.await.into_iter().chain([listed]).collect::<Result<(), _>>()?;
            self.staging.sync()
        };
        self.health.persist(write, || self.refuse_all(repliers)).await;

        let mut memory = self.memory.lock();
        self.health.blocks.store(number, SeqCst);
        self.table.apply(number, &entries);
        self.damage.replaced(entries.iter().map(|&(id, _)| id));
        for (id, _) in erased {
            observe!("block-lost", id.0, self.health.folder);
            memory.forget(id);
        }
        batch
            .pages
            .iter()
            .filter(|page| page.is_lost())
            .for_each(|page| _ = self.damage.note(page.id));
        memory.make_room_for(self.table.size());
        memory.staged(&batch.pages);
        drop(memory);
        batch.pages.iter().for_each(|page| self.observe_stored(page));
        batch
    }

    fn observe_stored(&self, Page { id, version, .. }: &Page) {
        observe!("block-stored", id.0, version.0, self.health.folder, self.health.run.into());
    }

    /// Rule 2. Returns the pages to write, in order of ID. A block whose version is not known is not
    /// written, since this version might be older. That request fails, though its other pages are
    /// written. Only a repair knows better.
    fn newer_than_stored(&self, batch: Vec<Write>) -> (Vec<Page>, Vec<Replier>) {
        let mut newest = BTreeMap::<BlockId, Page>::new();
        let mut repliers = Vec::new();
        for Write { author, pages, replier, .. } in batch {
            let mut failure = None;
            for page in pages {
                let replaces = match newest.get(&page.id) {
                    Some(rival) => Ok(page.version > rival.version),
                    None => self.replaces_stored(&page, author),
                };
                match replaces {
                    Ok(false) if !planted!("rule-2-lower-version") => {
                        rare!("storage-old-write-ignored");
                        self.damage.relied_on(page.id);
                    }
                    Ok(_) => drop(newest.insert(page.id, page)),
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

    fn replaces_stored(&self, page: &Page, author: Author) -> Result<bool, Error> {
        if author == Author::Repair && self.damage.is_repairing(page.id) {
            return Ok(true);
        }
        let stored = self.recorded(page.id)?;
        // A life sends a stored version again to mend it, and the list of damage may lack the block:
        // that is bounded, and a restart empties it.
        let may_mend = || {
            let is_from_a_cache = matches!(author, Author::Life(_)) && !page.is_lost();
            (is_from_a_cache || self.damage.has(page.id))
                && !planted!("blocks-damage-refuses-its-copy")
        };
        Ok(page.version > stored || page.version == stored && may_mend())
    }

    async fn place_batches(&self) {
        loop {
            self.staged_more.notified().await;
            let Staged { batches, mut repliers } = std::mem::take(&mut *self.staged.lock());
            if let Some(last) = batches.last() {
                let pages = batches.iter().flat_map(|batch| &batch.pages);
                let newest: BTreeMap<_, _> = pages.map(|page| (page.id, page.clone())).collect();
                let pages: Vec<_> = newest.into_values().collect();
                let write = async || self.place(&pages).await;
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

    async fn place(&self, pages: &[Page]) -> Result<(), ServerError> {
        let extents = self.files.extents(pages)?;
        let by_file = extents.chunk_by(|a, b| a.file.path() == b.file.path());
        let mut written = Vec::from_iter(by_file.map(|extents| extents[0].file.clone()));
        let write = |extent| {
            let files = self.files.clone();
            move || files.write(&extent)
        };
        let extents = self.files.write_unaided(extents).await;
        self.placers.run_all(extents.into_iter().map(write).collect()).await?;
        // In a large database nearly every block is in a file of its own. The kernel serves all the
        // syncs that are waiting with one flush of the disk.
        let last = written.pop();
        let others =
            self.placers.run_all(written.into_iter().map(|it| move || it.sync()).collect());
        let last = last.map_or(Ok(()), |file| file.sync());
        others.await.and(last)
    }

    /// Tells these senders, and all who queue behind them, that the disk is full.
    fn refuse_all(&self, repliers: &mut Vec<Replier>) {
        repliers.append(&mut self.staged.lock().repliers);
        repliers.extend(self.writes.lock().queue.drain(..).map(|write| write.replier));
        repliers.drain(..).for_each(|replier| replier.reply(Err(Error::DiskFull)));
        self.changed.notify_waiters();
    }
}

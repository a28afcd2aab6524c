//! The ways in which blocks enter and leave a block server's folder: written, copied, or freed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use baton_host::{observe, planted, rare};
use baton_model::{BlockId, LifeId, Page, ViewNumber};
use tokio::sync::{RwLock, oneshot};

use super::folder::Folder;
use super::liaison::Liaison;
use crate::map::SliceSet;
use crate::server::blocks::{Author, Blocks};
use crate::server::clients::Replier;
use crate::{Error, Frontier};

pub struct Store {
    pub folder: Folder,
    pub blocks: Arc<Blocks>,
    liaison: Arc<Liaison>,
    /// The slices that may be written. A write shares the lock until it is queued, so that it can't come
    /// after the freeing of its slice.
    kept: RwLock<SliceSet>,
    /// No life that this view leaves out can store anything more.
    sealed: AtomicU32,
}

impl Store {
    pub fn new(folder: Folder, liaison: Arc<Liaison>, kept: SliceSet) -> Self {
        Self {
            blocks: folder.blocks.clone(),
            folder,
            liaison,
            kept: RwLock::new(kept),
            sealed: AtomicU32::new(0),
        }
    }

    /// Rule 2. It never waits for the root.
    pub async fn seal(&self, view: ViewNumber) {
        if view.0 > self.sealed.load(SeqCst) && !planted!("slices-skip-the-seal") {
            self.liaison.hear_of(view);
            self.blocks.drop_fenced();
            self.blocks.fenced_writes_ended().await;
            self.sealed.fetch_max(view.0, SeqCst);
        }
    }

    /// Stores a life's pages under a permit (rule 1). They are then durable, but perhaps not recorded.
    pub async fn write(
        &self,
        life: LifeId,
        pages: Vec<Page>,
        frontier: &Frontier,
    ) -> Result<(), Error> {
        for Page { id, version, .. } in &pages {
            observe!("write-arrives", life.0.into(), self.folder.health.folder, id.0, version.0);
        }
        let mut needs_permit = !planted!("slices-write-without-a-permit");
        loop {
            if needs_permit {
                self.liaison.fresh_check_in(frontier).await;
            }
            self.liaison.verdict(life)?;
            if let Some(result) = self.try_to_store(Author::Life(life), pages.clone()).await {
                return result;
            }
            rare!("slices-permit-is-voided");
            needs_permit = true;
        }
    }

    /// Stores pages from another server. The check-in gives their batch a basis that covers them.
    pub async fn copy_in(&self, pages: Vec<Page>, frontier: &Frontier) -> Result<(), Error> {
        if pages.is_empty() {
            return Ok(());
        }
        self.liaison.fresh_check_in(frontier).await;
        self.try_to_store(Author::Copy, pages).await.unwrap_or(Err(Error::Behind))
    }

    /// None if a seal dropped the write.
    async fn try_to_store(&self, author: Author, pages: Vec<Page>) -> Option<Result<(), Error>> {
        let (kept, (done, result)) = (self.kept.read().await, oneshot::channel());
        let places = self.blocks.places();
        for page in &pages {
            if !self.is_in(&kept, page.id) {
                return Some(Err(Error::Behind));
            }
            // A staged block that can't be placed would hold up the writes of every other extent.
            if places.place_of(places.size.extent_of(page.id)).is_none() {
                let (block, is_urgent) = (page.id..page.id.next(), author != Author::Copy);
                if let Err(full) = self.blocks.reserve(block, is_urgent, async || ()).await {
                    return Some(Err(full));
                }
            }
        }
        self.blocks.write(author, pages, Replier::Own(done)).await;
        drop(kept);
        result.await.ok().map(|result| result.map(drop))
    }

    pub async fn reserve(&self, blocks: Range<BlockId>, is_urgent: bool) -> Result<(), Error> {
        let _not_while_freeing_begins = self.kept.read().await;
        self.blocks.reserve(blocks, is_urgent, async || ()).await
    }

    fn is_in(&self, slices: &SliceSet, block: BlockId) -> bool {
        self.blocks.places().size.slice_of(block).is_some_and(|slice| slices.contains(slice))
    }

    /// Waits until the root has recorded what the folder now holds of these blocks (rule 3).
    pub async fn until_recorded(&self, blocks: &[BlockId]) {
        if let Some(batch) = self.liaison.unrecorded_with(blocks, self.staged()) {
            self.liaison.until_recorded(batch).await;
        }
    }

    pub async fn until_all_is_recorded(&self) {
        self.liaison.until_recorded(self.staged()).await;
    }

    fn staged(&self) -> u64 {
        self.folder.health.blocks.load(SeqCst)
    }

    /// Lets only these slices be written from now on.
    pub async fn keep_only(&self, slices: SliceSet) {
        if *self.kept.read().await != slices {
            *self.kept.write().await = slices;
        }
    }
}

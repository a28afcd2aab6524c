//! Both ends of copying blocks between block servers, and the mending of damaged ones.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_host::{planted, rare, timeout};
use baton_model::{BlockId, Page, Version};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::service::Service;
use crate::history::Witness;
use crate::map::{ServerId, SliceSet, Stamp};
use crate::protocol::{Answer, Changes, MAX_WRITE, Request};
use crate::{Error, Frontier};

/// How many fetches from one server are under way at a time. Each waits for a check-in too.
const WINDOW: usize = 16;
/// How long a server is waited for, when any other could do as well, and the pause between two mendings.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// Recent writes, which the other server has in its cache.
    AtOnce,
    InBulk,
}

/// A block that another server has listed, and could not read.
pub struct Unread {
    pub id: BlockId,
    pub version: Version,
    /// Otherwise its disk has only failed to read it.
    pub is_damaged: bool,
}

impl Service {
    pub fn lacks(&self, id: BlockId, version: Version) -> bool {
        !self.store.blocks.recorded(id).is_ok_and(|ours| ours >= version)
    }

    /// Copies those of `theirs` that are newer.
    pub async fn copy_newer(
        &self,
        source: ServerId,
        mut theirs: Vec<(BlockId, Version)>,
        manner: Manner,
        progressed: impl Fn(),
    ) -> Result<Vec<Unread>, Error> {
        theirs.retain(|&(id, version)| self.lacks(id, version));
        theirs.sort_unstable_by_key(|&(id, version)| (id, std::cmp::Reverse(version)));
        theirs.dedup_by_key(|&mut (id, _)| id);
        let copy = async |part: &[(BlockId, Version)]| {
            if manner == Manner::InBulk {
                self.bulk_turn(part.len()).await;
            }
            // Another source may have supplied some meanwhile.
            let part =
                Vec::from_iter(part.iter().filter(|&&(id, version)| self.lacks(id, version)));
            let ids = part.iter().map(|&&(id, _)| id).collect();
            let (fetched, frontier) = self.fetch(source, ids, manner).await?;
            let (mut pages, mut unread) = (Vec::new(), Vec::new());
            for (&(id, version), page) in part.into_iter().zip(fetched) {
                let is_damaged = matches!(page, Err(Error::DamagedBlock(_)));
                match page {
                    Ok(page) if page.version >= version => pages.push(page),
                    _ => unread.push(Unread { id, version, is_damaged }),
                }
            }
            self.counts.copied.fetch_add(pages.len() as u64, Relaxed);
            self.store.copy_in(pages, &frontier).await?;
            progressed();
            Ok::<_, Error>(unread)
        };
        stream::iter(theirs.chunks(MAX_WRITE)).map(copy).buffer_unordered(WINDOW).try_concat().await
    }

    async fn fetch(
        &self,
        source: ServerId,
        ids: Vec<BlockId>,
        manner: Manner,
    ) -> Result<(Vec<Result<Page, Error>>, Frontier), Error> {
        let request = match manner {
            _ if ids.is_empty() => return Ok(Default::default()),
            Manner::AtOnce => Request::FetchBlocks(ids),
            Manner::InBulk => Request::FetchInBulk(ids),
        };
        rare!("slices-copy-blocks");
        match self.others.ask(source, request).await? {
            Answer::Fetched(pages, frontier) => Ok((pages, frontier)),
            other => other.mismatched(),
        }
    }

    /// Stores these versions or later ones, from whichever holders have them, as far as it can.
    pub async fn fetch_from_holders(&self, wanted: &[(BlockId, Version)]) {
        let map = self.map();
        let from = async |source| {
            let shared = map.slices_from(source, self.id);
            let is_shared = |(id, _): &&_| map.slice_of(*id).is_some_and(|it| shared.contains(it));
            for part in Vec::from_iter(wanted.iter().filter(is_shared)).chunks(MAX_WRITE) {
                let fetch =
                    self.fetch(source, part.iter().map(|(id, _)| *id).collect(), Manner::AtOnce);
                let (pages, frontier) = timeout(PATIENCE, fetch).await.ok()?.ok()?;
                let will_do = |(page, (_, least)): (Result<Page, _>, &&(_, Version))| {
                    page.ok().filter(|page| page.version >= *least)
                };
                let pages = pages.into_iter().zip(part).filter_map(will_do).collect();
                self.store.copy_in(pages, &frontier).await.ok()?;
            }
            Some(())
        };
        join_all(map.sources_of(self.id).into_iter().map(from)).await;
    }

    /// Rewrites damaged blocks at the version that was lost, or a later one. If only this server had that
    /// version, it was never confirmed, and its node or that node's recovery stores it again.
    pub async fn mend_blocks(self: Arc<Self>) {
        let blocks = &self.store.blocks;
        loop {
            blocks.damage.until_any().await;
            let damaged = blocks.damage.listed();
            for part in damaged.chunks(MAX_WRITE) {
                let cached = part.iter().filter_map(|&id| blocks.remembered(id));
                // Whatever fails is still listed, and is tried again.
                let _ = self.store.copy_in(cached.collect(), &Frontier::default()).await;
            }
            let lost = blocks
                .damage
                .listed()
                .into_iter()
                .filter_map(|id| Some((id, blocks.recorded(id).ok()?)));
            self.fetch_from_holders(&Vec::from_iter(lost)).await;
            for block in damaged.into_iter().filter(|&id| !blocks.damage.has(id)) {
                rare!("slices-mend-a-block");
                tracing::info!(%block, "mended a damaged block");
            }
            baton_host::sleep(PATIENCE).await;
        }
    }

    /// Answers a server that has followed this one up to `cursor`.
    pub async fn changes(
        &self,
        stamp: Stamp,
        cursor: Option<Witness>,
        slices: &SliceSet,
    ) -> Changes {
        let (liaison, folder) = (&self.root.liaison, &self.store.folder);
        // Rule 5: whatever an older generation has confirmed here, or ever will, is recorded by then.
        let map = liaison
            .map_from(if planted!("slices-pass-without-sealing") { 0 } else { stamp.map })
            .await;
        let (newest, mut through) = (liaison.recorded(), self.witness());
        let listed = match cursor.filter(|it| folder.history.contains(it, through.progress)) {
            Some(cursor) => folder.blocks.written_after(cursor.progress.blocks, newest).await,
            None => None,
        };
        // Otherwise two idle servers would keep saving cursors that tell of each other's saves.
        through.progress = through.run.began_at;
        through.progress.blocks = listed.as_ref().map_or(newest, |(last, _)| *last);
        let mut written = listed.map(|(_, written)| written);
        if let Some(written) = &mut written {
            written.retain(|&(id, _)| map.slice_of(id).is_some_and(|it| slices.contains(it)));
        }
        Changes { written, through, has_more: through.progress.blocks < newest, is_proven: true }
    }

    /// Reads each run of neighbours among `ids` at once, past the cache.
    pub async fn read_in_bulk(&self, ids: &[BlockId]) -> Result<Vec<Result<Page, Error>>, Error> {
        self.bulk_turn(ids.len()).await;
        let blocks = &self.store.blocks;
        let read = async |run: &[BlockId]| {
            let mut found =
                blocks.read_range(run[0]..run[run.len() - 1].next()).await?.into_iter().peekable();
            let page = |&id: &BlockId| match found.next_if(|(its, _)| *its == id) {
                Some((_, page)) => page,
                None => Ok(Page::blank(id, blocks.block_size())),
            };
            Ok::<_, Error>(Vec::from_iter(run.iter().map(page)))
        };
        stream::iter(ids.chunk_by(|a, b| a.next() == *b)).map(read).buffered(4).try_concat().await
    }

    async fn bulk_turn(&self, blocks: usize) {
        self.pace
            .turn(blocks, self.counts.read.load(Relaxed) + self.counts.written.load(Relaxed))
            .await;
    }
}

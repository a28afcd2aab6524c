//! One life's access to blocks, logs and the clock.
//!
//! Each worker has its own connections for ticks and for reads, so their answers arrive on the
//! thread that waits for them. Appends share one connection, which keeps them in order.

use std::ops::Range;
use std::sync::Arc;

use baton_model::{BlockId, LifeId, Lsn, Page, Timestamp, Version};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::lane::Lane;
use super::link::Link;
use super::mismatched;
use crate::Error;
use crate::protocol::{
    Answer, MAX_APPEND, MAX_LOG_READ, MAX_VERSIONS, MAX_WRITE, Purpose, Request,
};

/// How many parts of big reads and writes are under way at a time.
const WINDOW: usize = 8;

/// Closes when the last clone is dropped.
#[derive(Clone)]
pub struct Session(Arc<Lanes>);

struct Lanes {
    link: Arc<Link>,
    life: LifeId,
    block_size: usize,
    ticks: Vec<Lane>,
    reads: Vec<Lane>,
    appends: Lane,
    writes: Lane,
    write_window: Semaphore,
    recovery: Lane,
}

impl Session {
    pub(super) fn open(link: &Arc<Link>, life: LifeId) -> Self {
        let last_worker = baton_host::workers() - 1;
        let on_each_worker =
            |purpose| (0..=last_worker).map(|worker| Lane::open(worker, link, purpose)).collect();
        let block_size = link.known().block_size;
        Self(Arc::new(Lanes {
            link: link.clone(),
            life,
            block_size,
            ticks: on_each_worker(Purpose::Commits(life)),
            reads: on_each_worker(Purpose::Bulk(life)),
            appends: Lane::open(0, link, Purpose::Commits(life)),
            writes: Lane::open(last_worker, link, Purpose::Bulk(life)),
            write_window: Semaphore::new(WINDOW),
            recovery: Lane::open(last_worker, link, Purpose::Bulk(life)),
        }))
    }

    pub fn life(&self) -> LifeId {
        self.0.life
    }

    pub fn block_size(&self) -> usize {
        self.0.block_size
    }

    /// Fails every present and future call with [`Error::Fenced`].
    pub fn close(&self) {
        let Lanes { ticks, reads, appends, writes, recovery, .. } = &*self.0;
        ticks.iter().chain(reads).chain([appends, writes, recovery]).for_each(Lane::close);
    }

    /// Whether the server is out of room. New writing transactions should then be refused.
    pub fn is_disk_full(&self) -> bool {
        self.0.link.known().disk_full
    }

    /// Returns the first of `count` timestamps, all higher than any issued before this call.
    /// The request is sent when called.
    pub fn tick(
        &self,
        count: u32,
    ) -> impl Future<Output = Result<Timestamp, Error>> + Send + use<> {
        let answer = self.0.ticks[baton_host::worker()].call(Request::Tick(count));
        async {
            match answer.await? {
                Answer::Tick(first) => Ok(first),
                other => mismatched(&other),
            }
        }
    }

    /// Adds `bytes` to this life's log, whole or not at all, and resolves once they are durable.
    /// The request is sent when called. A log starts at `Lsn(0)`, and `at` is where the last
    /// append ended. While the disk is full, an append waits.
    pub fn append(
        &self,
        at: Lsn,
        bytes: Bytes,
    ) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        assert!((1..=MAX_APPEND).contains(&bytes.len()), "an append of {} bytes", bytes.len());
        let answer = self.0.appends.call(Request::Append(at, bytes));
        async { answer.await.map(drop) }
    }

    /// Drops the durable appends that end at or before `before`.
    pub async fn trim(&self, before: Lsn) -> Result<(), Error> {
        self.0.writes.call(Request::Trim(before)).await.map(drop)
    }

    /// The durable part of a log. Once its life is fenced, this never changes.
    pub async fn log_extent(&self, life: LifeId) -> Result<Range<Lsn>, Error> {
        match self.0.recovery.call(Request::LogExtent(life)).await? {
            Answer::Extent(extent) => Ok(extent),
            other => mismatched(&other),
        }
    }

    /// The whole appends that begin in `range`, in order.
    pub async fn read_log(&self, life: LifeId, mut range: Range<Lsn>) -> Result<Vec<Bytes>, Error> {
        if range.end.0.saturating_sub(range.start.0) > MAX_LOG_READ * WINDOW as u64 {
            let extent = self.log_extent(life).await?;
            range = range.start.max(extent.start)..range.end.min(extent.end);
        }
        let parts = (range.start.0..range.end.0).step_by(MAX_LOG_READ as usize).map(|start| {
            let part = Lsn(start)..range.end.min(Lsn(start.saturating_add(MAX_LOG_READ)));
            let answer = self.0.recovery.call(Request::ReadLog(life, part));
            async {
                match answer.await? {
                    Answer::Appends(appends) => Ok(appends),
                    other => mismatched(&other),
                }
            }
        });
        stream::iter(parts).buffered(WINDOW).try_concat().await
    }

    /// The stored block, or a blank one at version 0 if it was never written.
    pub async fn read_block(&self, id: BlockId) -> Result<Page, Error> {
        match self.0.reads[baton_host::worker()].call(Request::ReadBlock(id)).await? {
            Answer::Block(page) if page.id == id => Ok(page),
            other => mismatched(&other),
        }
    }

    /// Succeeds once storage durably holds each page's version or a later one.
    pub async fn write_blocks(&self, pages: Vec<Page>) -> Result<(), Error> {
        let parts = pages.chunks(MAX_WRITE).map(async |part| {
            let _turn = self.0.write_window.acquire().await;
            self.0.writes.call(Request::WriteBlocks(part.to_vec())).await.map(drop)
        });
        futures::future::try_join_all(parts).await.map(drop)
    }

    /// The version that storage durably holds of each block.
    pub async fn stored_versions(&self, ids: Vec<BlockId>) -> Result<Vec<Version>, Error> {
        let parts = ids.chunks(MAX_VERSIONS).map(async |part| {
            match self.0.writes.call(Request::StoredVersions(part.to_vec())).await? {
                Answer::Versions(versions) => Ok::<_, Error>(versions),
                other => mismatched(&other),
            }
        });
        Ok(futures::future::try_join_all(parts).await?.concat())
    }
}

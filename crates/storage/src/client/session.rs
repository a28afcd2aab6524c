//! One life's access to blocks, logs and the clock.
//!
//! Each worker has its own connections for ticks and for reads, so their answers arrive on the
//! thread that waits for them. Appends share one connection to each mirror, which keeps them in order.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, timeout, until_true};
use baton_model::{BlockId, LifeId, Lsn, Page, Version};
use bytes::Bytes;
use futures::future::{Either, join_all, select, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::clock::Clock;
use super::lane::Lane;
use super::link::Link;
use super::reading::{self, Found};
use super::round::{Fan, Round};
use crate::agreement::furthest;
use crate::protocol::{Answer, BEAT, MAX_APPEND, MAX_VERSIONS, MAX_WRITE, Purpose, Request};
use crate::seats::quorum;
use crate::{Error, Ticks, VectorClock};

/// How many requests of [`MAX_WRITE`] blocks a life may have under way, which makes 8,192 blocks.
pub const WRITES_IN_FLIGHT: usize = 128;
/// How many parts of a log are read at a time.
const WINDOW: usize = 8;
/// A log is read in parts of this size.
const LOG_PART: u64 = 64 << 10;
/// How long one mirror may take over a part of a log before another is asked.
const LOG_PATIENCE: Duration = Duration::from_millis(40);
/// A mirror that takes longer than this to look at a block, or to come back and reserve room, is absent.
const ABSENCE: Duration = Duration::from_secs(1);

/// Closes when the last clone is dropped.
#[derive(Clone)]
pub struct Session(Arc<Fans>);

struct Fans {
    link: Arc<Link>,
    life: LifeId,
    block_size: usize,
    ticks: Vec<Clock>,
    reads: Vec<Fan>,
    appends: Fan,
    writes: Fan,
    write_window: Semaphore,
    recovery: Fan,
}

impl Session {
    pub(super) fn open(link: &Arc<Link>, life: LifeId) -> Self {
        let last_worker = baton_host::workers() - 1;
        let on = |worker, purpose| Fan::open(Some(worker), link, purpose);
        let on_each = |purpose| (0..=last_worker).map(move |worker| on(worker, purpose));
        let block_size = link.known().block_size;
        Self(Arc::new(Fans {
            link: link.clone(),
            life,
            block_size,
            ticks: on_each(Purpose::Commits(life)).map(Clock::new).collect(),
            reads: on_each(Purpose::Bulk(life)).collect(),
            appends: on(0, Purpose::Commits(life)),
            writes: on(last_worker, Purpose::Bulk(life)),
            write_window: Semaphore::new(WRITES_IN_FLIGHT),
            recovery: on(last_worker, Purpose::Bulk(life)),
        }))
    }

    pub fn life(&self) -> LifeId {
        self.0.life
    }

    pub fn block_size(&self) -> usize {
        self.0.block_size
    }

    /// What this life's changes may depend on.
    pub fn vector_clock(&self) -> &VectorClock {
        &self.0.link.vector_clock
    }

    /// Fails every present and future call with [`Error::Fenced`].
    pub fn close(&self) {
        self.0.close();
    }

    /// Whether storage is out of room. New writing transactions should then be refused.
    pub fn is_disk_full(&self) -> bool {
        self.0.link.is_disk_full()
    }

    /// Since when appends, ticks or reads have been getting no answer, if any are waiting.
    pub fn stalled_since(&self) -> Option<Instant> {
        let Fans { ticks, reads, appends, .. } = &*self.0;
        let commits = ticks.iter().map(|clock| &clock.fan).chain([appends]);
        let commits = commits.filter_map(|fan| fan.stalled_since(Lane::unanswered_since));
        // A slow disk can keep one read waiting while it serves others, so a connection that reads is
        // stalled only once it has missed a beat of the server too.
        let reads = reads.iter().filter_map(|fan| fan.stalled_since(Lane::silent_since));
        let since = commits.chain(reads.map(|since| since + BEAT)).min();
        since.filter(|_| !self.is_disk_full())
    }

    /// Since when requests for blocks or logs have been getting no answer, if any are waiting. A slow
    /// disk can cause that as well as a bad path, and [`Self::paths_work`] tells which.
    pub fn bulk_unanswered_since(&self) -> Option<Instant> {
        let Fans { reads, writes, recovery, .. } = &*self.0;
        let bulk = reads.iter().chain([writes, recovery]);
        bulk.filter_map(|fan| fan.stalled_since(Lane::unanswered_since)).min()
    }

    /// Whether new connections carry full packets to and from a majority of the mirrors.
    pub async fn paths_work(&self, patience: Duration) -> bool {
        self.0.link.paths_work(patience).await
    }

    /// Returns `count` timestamps, all higher than any issued before this call. The request is sent
    /// when called.
    pub fn tick(&self, count: u32) -> impl Future<Output = Result<Ticks, Error>> + Send + use<> {
        self.0.ticks[baton_host::worker()].tick(count)
    }

    /// Adds `bytes` to this life's log, whole or not at all, and resolves once they are durable.
    /// The request is sent when called. A log starts at `Lsn(0)`, and `at` is where the last
    /// append ended, whose future must not be dropped early. While the disk is full, an append waits.
    pub fn append(
        &self,
        at: Lsn,
        bytes: Bytes,
    ) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        assert!((1..=MAX_APPEND).contains(&bytes.len()), "an append of {} bytes", bytes.len());
        let (life, end) = (self.0.life, at.0 + bytes.len() as u64);
        let confirmed = self.0.appends.on_majority(Request::Append(at, bytes));
        let link = self.0.link.clone();
        async move {
            confirmed.await?;
            // A server on its own has every confirmed append, so nobody needs to be told of them.
            if link.mirrors() > 1 {
                link.vector_clock.confirmed(life, Lsn(end));
            }
            baton_host::observe!("log-confirmed", life.0.into(), end);
            Ok(())
        }
    }

    /// Drops the durable appends that end at or before `before`.
    pub async fn trim(&self, before: Lsn) -> Result<(), Error> {
        // Writers may be waiting for the trim, so it must not queue behind blocks.
        let Fans { link, life, recovery, .. } = &*self.0;
        if link.mirrors() > 1 {
            // Other nodes may have stored the blocks, so it takes fresh answers to witness those writes.
            recovery.on_majority(Request::LogExtent(*life)).await?;
        }
        recovery.on_majority(link.witnessed(Request::Trim(before))).await.map(drop)
    }

    /// The durable part of a log. Once its life is fenced, this never changes. Until then it holds
    /// every confirmed append, and perhaps some that never will be.
    pub async fn log_extent(&self, life: LifeId) -> Result<Range<Lsn>, Error> {
        let decree = self.0.link.known().decree.clone();
        if decree.view.fences(life) {
            return decree.ended.get(&life).cloned().ok_or(Error::LogRetired(life));
        }
        let round = self.0.recovery.on_majority(Request::LogExtent(life)).await?;
        let extents = round.answers().map(|(_, answer)| match answer {
            Answer::Extent(extent) => extent.clone(),
            other => other.mismatched(),
        });
        Ok(extents.reduce(furthest).expect("a majority has answered"))
    }

    /// The whole appends that begin in `range`, in order. Any that the life has asked to trim may
    /// be missing.
    pub async fn read_log(&self, life: LifeId, range: Range<Lsn>) -> Result<Vec<Bytes>, Error> {
        Ok(self.read_log_at(life, range).await?.1)
    }

    /// Like [`Self::read_log`], with where the first begins, or else the next. A trim that was on its
    /// way when the log ended can put that past the start of the log's extent.
    pub async fn read_log_at(
        &self,
        life: LifeId,
        range: Range<Lsn>,
    ) -> Result<(Lsn, Vec<Bytes>), Error> {
        let link = &self.0.link;
        let is_fenced = || link.known().decree.view.fences(life);
        if !is_fenced() {
            // The only mirror with a live log's last appends may die, and the log end without them.
            let (reading, fenced) =
                (self.read_parts(life, &range), until_true(&link.roster_changed, is_fenced));
            if let Either::Left((read, _)) = select(pin!(reading), pin!(fenced)).await {
                return read;
            }
        }
        self.read_parts(life, &range).await
    }

    async fn read_parts(
        &self,
        life: LifeId,
        range: &Range<Lsn>,
    ) -> Result<(Lsn, Vec<Bytes>), Error> {
        let extent = self.log_extent(life).await?;
        let (start, end) = (range.start.max(extent.start), range.end.min(extent.end));
        let parts = (start.0..end.0).step_by(LOG_PART as usize).map(async |start| {
            let part = |_| Request::ReadLog(life, Lsn(start)..end.min(Lsn(start + LOG_PART)));
            match self.0.recovery.on_any(LOG_PATIENCE, part).await? {
                Answer::Appends(at, appends) => Ok::<_, Error>((at, appends)),
                other => other.mismatched(),
            }
        });
        let (mut parts, mut all) = (pin!(stream::iter(parts).buffered(WINDOW)), Vec::new());
        let (mut first, mut next) = (start, start);
        while let Some((mut at, appends)) = parts.try_next().await? {
            // Each part may come from another mirror, which may have trimmed more or less.
            if at > next {
                (first, next, all) = (at, at, Vec::new());
            }
            for append in appends {
                at.0 += append.len() as u64;
                if at > next {
                    next = at;
                    all.push(append);
                }
            }
        }
        Ok((first, all))
    }

    /// The stored block, or a blank one at version 0 if it was never written.
    pub async fn read_newest(&self, id: BlockId) -> Result<Found, Error> {
        reading::newest(&self.0.reads[baton_host::worker()], id, self.0.block_size).await
    }

    /// Like [`Self::read_newest`], but the page is durable. That may take a write, so it keeps off the
    /// connections for reads, which a mirror's full queue would otherwise hold up.
    pub async fn read_block(&self, id: BlockId) -> Result<Page, Error> {
        reading::durable(&self.0.writes, id, self.0.block_size).await
    }

    /// The lowest version that a server has recorded of a block, if none of them has a sound copy that
    /// may be read. That takes an answer from each, since an absent one may have it.
    pub async fn lost_version(&self, id: BlockId) -> Option<Version> {
        let Fans { link, recovery, .. } = &*self.0;
        let look = async |seat| {
            let versions = recovery.ask(seat, Request::StoredVersions(vec![id])).await.ok()?;
            let Answer::Versions(versions) = versions else { versions.mismatched() };
            match recovery.ask(seat, Request::ReadBlock(id)).await {
                Ok(Answer::Block(page)) => Some((page.version, true)),
                Ok(Answer::Blank) => Some((Version(0), true)),
                Err(Error::DamagedBlock(_)) => Some((versions[0], false)),
                _ => None,
            }
        };
        let copies = timeout(ABSENCE, join_all((0..link.mirrors()).map(look))).await.ok()?;
        let mut copies: Vec<_> = copies.into_iter().collect::<Option<_>>()?;
        copies.sort();
        let least = copies[quorum(copies.len()) - 1].0;
        copies.iter().all(|&(version, is_sound)| !is_sound || version < least).then(|| copies[0].0)
    }

    /// Succeeds once storage durably holds each page's version or a later one.
    pub async fn write_blocks(&self, pages: Vec<Page>) -> Result<(), Error> {
        let frontier = self.vector_clock().frontier();
        let parts = pages.chunks(MAX_WRITE).map(async |part| {
            let _turn = self.0.write_window.acquire().await;
            let request = Request::WriteBlocks(part.to_vec(), frontier.clone());
            self.0.writes.on_majority(request).await.map(drop)
        });
        try_join_all(parts).await.map(drop)
    }

    /// Makes sure of room for blocks that have never been stored. Urgent ones may get it on a full disk.
    pub async fn reserve(&self, blocks: Range<BlockId>, is_urgent: bool) -> Result<(), Error> {
        let Fans { link, recovery, .. } = &*self.0;
        let mut round = recovery.ask_all(Request::Reserve { blocks, is_urgent });
        loop {
            let has_majority = |it: &mut Round| (it.answers().count() >= it.quorum()).then_some(());
            if let Ok(result) = timeout(ABSENCE, round.until(has_majority)).await {
                return result;
            }
            // One mirror has no room, and the one that could make up for it is away.
            let is_one_away =
                recovery.lanes()[..link.mirrors()].iter().any(|it| !it.is_connected());
            if let Some(error) = round.failure(1).filter(|_| is_one_away) {
                return Err(error);
            }
        }
    }

    /// The version that storage durably holds of each block.
    pub async fn stored_versions(&self, ids: Vec<BlockId>) -> Result<Vec<Version>, Error> {
        let parts = ids.chunks(MAX_VERSIONS).map(async |part| {
            let round = self.0.writes.on_majority(Request::StoredVersions(part.to_vec())).await?;
            let lists = round.answers().map(|(_, answer)| match answer {
                Answer::Versions(versions) => versions.as_slice(),
                other => other.mismatched(),
            });
            let lists: Vec<_> = lists.collect();
            let version = async |(index, &id): (usize, &BlockId)| match lists[0][index] {
                version if lists.iter().all(|list| list[index] == version) => Ok(version),
                _ => self.read_block(id).await.map(|page| page.version),
            };
            try_join_all(part.iter().enumerate().map(version)).await
        });
        Ok(try_join_all(parts).await?.concat())
    }
}

impl Fans {
    fn close(&self) {
        let Self { ticks, reads, appends, writes, recovery, .. } = self;
        let fans =
            ticks.iter().map(|clock| &clock.fan).chain(reads).chain([appends, writes, recovery]);
        fans.flat_map(Fan::lanes).for_each(Lane::close);
    }
}

impl Drop for Fans {
    fn drop(&mut self) {
        self.close();
    }
}

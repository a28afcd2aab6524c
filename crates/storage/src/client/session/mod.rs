//! One life's access to storage, and its operations on logs and the clock.
//!
//! Each worker has its own connections for ticks and for reads, so their answers arrive on the
//! thread that waits for them. Appends share one connection to each mirror, which keeps them in order.
//!
//! Many block servers are read over one connection each, which the workers share. A worker's own would be
//! used so seldom that each answer needed a packet to acknowledge it.

mod blocks;
mod watch;
mod writing;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_host::{Instant, until_true};
use baton_model::{Level, LifeId, Lsn};
use baton_wire::Pace;
use bytes::Bytes;
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::clock::{Clock, Ticker};
use super::lane::Lane;
use super::link::Link;
use super::round::Fan;
use super::routing::{Router, Servers};
use crate::agreement::furthest;
use crate::protocol::{Answer, BEAT, MAX_APPEND, MAX_WRITE, Purpose, Request};
use crate::{ClusterTime, Error, Ticks, VectorClock};

/// A life may have this many times [`MAX_WRITE`] blocks under way, which makes 8,192.
pub const WRITES_IN_FLIGHT: usize = 128;
/// With more block servers than this for each worker, the workers share their connections.
const SERVERS_PER_WORKER: usize = 2;
/// How many parts of a log are read at a time.
const WINDOW: usize = 8;
/// A log is read in parts of this size.
const LOG_PART: u64 = 64 << 10;
/// How long one mirror may take over a part of a log before another is asked.
const LOG_PATIENCE: Duration = Duration::from_millis(40);

/// Closes when the last clone is dropped.
#[derive(Clone)]
pub struct Session(Arc<Fans>);

struct Fans {
    link: Arc<Link>,
    life: LifeId,
    block_size: usize,
    pace: Pace,
    ticks: Vec<Clock>,
    reads: Vec<Router>,
    shared_reads: Router,
    appends: Fan,
    writes: Router,
    write_window: Semaphore,
    recovery: Fan,
    findings: watch::Findings,
}

impl Session {
    pub(super) fn open(link: &Arc<Link>, life: LifeId) -> Self {
        let last_worker = baton_host::workers() - 1;
        let on = |worker, purpose| Fan::open(Some(worker), link, purpose);
        let on_each = |purpose| (0..=last_worker).map(move |worker| on(worker, purpose));
        let block_size = link.known().block_size;
        link.known().decree.view.member(life).inspect(|member| link.chart.set_slot(member.slot));
        // Recovery keeps no pace, since others wait for it, and writes have a longer one of their own.
        // Ticks and appends are spaced before they are made.
        let pace = Pace::default();
        let router = |worker| Router {
            root: on(worker, Purpose::Bulk(life)).keeping(&pace),
            servers: Servers::new(Some(worker), link, Purpose::Bulk(life)).keeping(&pace),
        };
        let ticks = on_each(Purpose::Commits(life)).map(|fan| Clock::new(fan, life)).collect();
        let reads = Vec::from_iter((0..=last_worker).map(router));
        let servers = || Servers::new(Some(last_worker), link, Purpose::Bulk(life));
        let fans = Arc::new(Fans {
            link: link.clone(),
            life,
            block_size,
            ticks,
            shared_reads: Router {
                root: reads[last_worker].root.clone(),
                servers: servers().shared_by(baton_host::workers_for_clients()).keeping(&pace),
            },
            reads,
            appends: on(0, Purpose::Commits(life)),
            writes: Router {
                root: on(last_worker, Purpose::Bulk(life)),
                servers: servers().paced(),
            },
            write_window: Semaphore::new(WRITES_IN_FLIGHT * MAX_WRITE),
            recovery: on(last_worker, Purpose::Bulk(life)),
            findings: Default::default(),
            pace,
        });
        if link.chart.number() > 0 {
            let (fans, paths) = (Arc::downgrade(&fans), Arc::downgrade(&fans));
            baton_host::spawn_on(last_worker, move || watch::test_paths(paths));
            baton_host::spawn_on(last_worker, move || watch::run(fans));
        }
        Self(fans)
    }

    pub fn life(&self) -> LifeId {
        self.0.life
    }

    pub fn block_size(&self) -> usize {
        self.0.block_size
    }

    /// The pace of this life's requests. It is for the caller to set, who can tell a congested link.
    pub fn pace(&self) -> &Pace {
        &self.0.pace
    }

    /// That of the newest view that storage has shown, at which this life may write.
    pub fn level(&self) -> Level {
        self.0.link.known().roster.view.level
    }

    /// What this life's changes may depend on.
    pub fn vector_clock(&self) -> &VectorClock {
        &self.0.link.vector_clock
    }

    /// This process's, which [`crate::Storage::keep_time`] keeps.
    pub fn time(&self) -> &ClusterTime {
        &self.0.link.time
    }

    /// Waits until a majority of the mirrors have told their time, which takes level 3.
    pub async fn until_time_is_followed(&self) {
        until_true(&self.0.link.time_measured, || self.time().is_following()).await;
    }

    /// Fails every present and future call with [`Error::Fenced`].
    pub fn close(&self) {
        self.0.close();
    }

    /// Whether storage is out of room. New writing transactions should then be refused.
    pub fn is_disk_full(&self) -> bool {
        self.0.link.is_disk_full() || self.0.findings.is_disk_full.load(Relaxed)
    }

    /// Whether some blocks can't be stored, because too few of their servers answer.
    pub fn has_outage(&self) -> bool {
        self.0.findings.has_outage.load(Relaxed)
    }

    /// Since when appends, ticks or reads have been getting no answer, if any are waiting. Block servers
    /// count only if the root hears them, since a dead one is no fault of this node.
    pub fn stalled_since(&self) -> Option<Instant> {
        let Fans { ticks, reads, appends, findings, .. } = &*self.0;
        let commits = ticks.iter().map(|clock| &clock.fan).chain([appends]);
        let commits = commits.filter_map(|fan| fan.stalled_since(Lane::unanswered_since));
        // A slow disk can keep one read waiting while it serves others, so a connection that reads is
        // stalled only once it has missed a beat of the server too.
        let reads = reads.iter().filter_map(|it| it.root.stalled_since(Lane::silent_since));
        let since = commits
            .chain(reads.map(|since| since + BEAT))
            .chain(*findings.cut_off_since.lock())
            .chain(*findings.loses_packets_since.lock())
            .min();
        since.filter(|_| !self.is_disk_full())
    }

    /// Since when requests for blocks or logs have been getting no answer, if any are waiting. A slow
    /// disk can cause that as well as a bad path, and [`Self::paths_work`] tells which.
    pub fn bulk_unanswered_since(&self) -> Option<Instant> {
        let Fans { reads, writes, recovery, .. } = &*self.0;
        let bulk = reads.iter().chain([writes]).map(|it| &it.root).chain([recovery]);
        bulk.filter_map(|fan| fan.stalled_since(Lane::unanswered_since)).min()
    }

    /// Whether new connections carry full packets to and from a majority of the mirrors.
    pub async fn paths_work(&self, patience: Duration) -> bool {
        self.0.link.paths_work(patience).await
    }

    /// Whether this node's paths to some team carry only small packets.
    pub async fn loses_large_packets(&self, patience: Duration) -> bool {
        let Some(layout) = self.0.link.chart.layout() else { return false };
        self.0.link.loses_large_packets(&layout.teams, patience).await
    }

    /// Returns `count` timestamps, all higher than any issued before this call. The request is sent
    /// when called.
    pub fn tick(&self, count: u32) -> impl Future<Output = Result<Ticks, Error>> + Send + use<> {
        let mut ticker = self.ticker();
        ticker.ask(count);
        async move { ticker.answer().await }
    }

    /// For many such calls, whose answers arrive on this worker.
    pub fn ticker(&self) -> Ticker {
        self.0.ticks[baton_host::worker()].ticker()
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
}

impl Fans {
    fn reads_of(&self, worker: usize) -> &Router {
        let are_many = self.link.chart.servers() > SERVERS_PER_WORKER * self.reads.len();
        if are_many { &self.shared_reads } else { &self.reads[worker] }
    }

    fn close(&self) {
        let Self { ticks, reads, shared_reads, appends, writes, recovery, .. } = self;
        let routers = || reads.iter().chain([shared_reads, writes]);
        let fans = ticks.iter().map(|clock| &clock.fan).chain(routers().map(|it| &it.root));
        fans.chain([appends, recovery]).flat_map(Fan::lanes).for_each(|lane| lane.close());
        routers().for_each(|router| router.servers.close());
    }
}

impl Drop for Fans {
    fn drop(&mut self) {
        self.close();
    }
}

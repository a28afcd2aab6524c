//! The shared cache: blocks under cluster-wide locks.
//!
//! This crate is the shell around the lock manager's state machines. It gives each bucket a latch,
//! carries out the buckets' effects on whichever thread caused them, and runs the background work:
//! checkpoints, eviction and recovery.
//!
//! A reader gets an unchanging [`Block`] and pins nothing. A writer takes the page out of its frame
//! as a [`BlockMut`], whose edits become a log record when it is dropped.

mod access;
mod block;
mod buckets;
mod checkpoint;
mod eviction;
mod favourites;
mod full_disk;
mod heat;
mod hints;
mod log_limit;
mod pacing;
mod recovery;
mod scan_ring;
mod spare_locks;
mod statistics;
mod write_back;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use baton_host::Instant;
use baton_locks::{Envelope, Roster};
pub use baton_locks::{Mode, Seniority, Terms};
use baton_log::Log;
use baton_membership::{Channel, Life};
use baton_model::{
    BLOCK_HEADER, Damage, Evicted, LifeId, Lsn, MAX_MEMBERS, Outage, Timestamp, View,
};
pub use baton_storage::map::SYSTEM_AREA;
pub use block::{Block, BlockMut, Linger};
use buckets::Buckets;
pub use buckets::Edition;
use checkpoint::LogStart;
use eviction::Occupancy;
use favourites::Favourites;
pub use heat::Heat;
use log_limit::LogLimit;
use pacing::Allowance;
pub use pacing::{Tally, Turn};
use parking_lot::Mutex;
use recovery::Recovery;
pub use scan_ring::ScanRing;
use statistics::Counters;
pub use statistics::{RecoveryReport, Statistics, Traffic};
use write_back::WriteBack;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CacheError {
    #[error(transparent)]
    Evicted(#[from] Evicted),
    /// A block, or a log that the block needs, could not be read or failed its checksum.
    #[error("{0}")]
    Damaged(Damage),
    #[error("the storage service's disk is full")]
    DiskFull,
    /// The block's servers are away, or others are, and the log or the cache is full of their blocks.
    #[error("{Outage}")]
    Outage,
}

impl From<Damage> for CacheError {
    fn from(cause: Damage) -> Self {
        if cause.is_outage() { Self::Outage } else { Self::Damaged(cause) }
    }
}

/// How many locks a node holds in all, unless its cache is very large.
const USUAL_LOCKS: usize = 3 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// The memory for blocks, past images included.
    pub capacity_bytes: usize,
    /// A cache of fewer blocks than this may grow to so many while they are all in use.
    pub working_set: usize,
    /// How many locks are kept on blocks that have left the cache.
    pub uncached_locks: usize,
    /// How long a block may stay dirty. A longer time absorbs more changes per write.
    pub horizon: Duration,
    /// How long the log may grow before blocks are stored early. Four times that is its bound.
    /// Every node keeps to the least that any member has.
    pub log_bytes: u64,
    /// The memory for copies of other lives' logs.
    pub replay_bytes: usize,
    /// How long the chores of a recovery that nobody waits for are put off, so that the backlog
    /// drains first.
    pub grace: Duration,
    /// How much of another life's log is read at a time.
    pub read_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            capacity_bytes: 1 << 30,
            working_set: 256,
            uncached_locks: 4 << 20,
            horizon: Duration::from_secs(12),
            log_bytes: 64 << 20,
            replay_bytes: 1 << 30,
            grace: Duration::from_millis(500),
            read_bytes: 256 << 10,
        }
    }
}

impl Config {
    /// A large cache brings many locks of its own, so it keeps fewer on blocks that have left it. All of
    /// them lengthen a remaster, and few of those blocks come back to the same node.
    pub fn set_capacity(&mut self, bytes: usize) {
        self.capacity_bytes = bytes;
        let cached = bytes / (8 << 10);
        self.uncached_locks = USUAL_LOCKS.saturating_sub(cached).max(USUAL_LOCKS / 4);
    }

    /// Fits the logs to the memory that the process has beside its cache. A reader may have to keep
    /// two dead logs and a live one, so a log's bound is a third of the memory for copies.
    pub fn fit_logs_to(&mut self, spare_bytes: usize) {
        self.replay_bytes = (spare_bytes / 4).clamp(8 << 20, 2 << 30);
        self.log_bytes = self.log_bytes.min(self.replay_bytes as u64 / 12);
    }

    /// With limits so small that a short simulated run meets them all.
    pub fn tiny(block_size: usize, blocks: usize) -> Self {
        Self {
            capacity_bytes: blocks * (block_size + eviction::FRAME_BYTES),
            working_set: 0,
            uncached_locks: blocks,
            horizon: Duration::from_millis(400),
            log_bytes: 32 << 10,
            replay_bytes: 48 << 10,
            grace: Duration::from_millis(5),
            read_bytes: 1 << 10,
        }
    }
}

/// One life's cache. Clones share it.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

/// Aligned, so that its count of references, which all workers change, has a cache line to itself.
#[repr(align(128))]
struct Shared {
    config: Config,
    life: Arc<Life>,
    log: Log,
    log_start: LogStart,
    log_limit: LogLimit,
    allowance: Mutex<Allowance>,
    full_since: Mutex<Option<Instant>>,
    buckets: Buckets,
    favourites: Favourites,
    occupancy: Occupancy,
    writes: WriteBack,
    recovery: Recovery,
    counters: Counters,
    renewals: hints::Renewals,
    /// The latest timestamp that the layer above has told of.
    clock: AtomicU64,
}

impl Cache {
    /// Call this before `life.start()`.
    pub fn start(life: &Arc<Life>, config: Config) -> Self {
        let occupancy = Occupancy::new(&config, life.storage().block_size());
        let cache = Self(Arc::new(Shared {
            life: life.clone(),
            log: Log::new(life.storage().clone()),
            log_start: LogStart::default(),
            log_limit: LogLimit::new(&config),
            allowance: Mutex::default(),
            full_since: Mutex::default(),
            buckets: Buckets::new(&Arc::new(Roster::new(life.id(), life.view()))),
            favourites: Favourites::new(occupancy.capacity()),
            writes: WriteBack::new(occupancy.capacity()),
            occupancy,
            recovery: Recovery::new(&config),
            counters: Counters::default(),
            renewals: Default::default(),
            clock: AtomicU64::new(0),
            config,
        }));
        let [views, locks, recovery] = [(); 3].map(|()| cache.clone());
        life.on_view(move |view| views.adopt(view));
        life.on_message(Channel::Locks, move |from, bytes| locks.receive(from, bytes));
        life.on_message(Channel::Recovery, move |from, bytes| {
            recovery.receive_recovery(from, bytes)
        });
        let log = cache.0.log.clone();
        life.test_log_with(async move || log.durable(log.add([])).await);
        cache.spawn(Self::sweep_continuously);
        cache.spawn(Self::relieve_log_continuously);
        cache.spawn(Self::evict_continuously);
        let [follower, successor] = [(); 2].map(|()| cache.clone());
        life.spawn_on(baton_host::workers() - 1, || follower.follow_logs());
        life.spawn_on(baton_host::workers() - 1, || successor.keep_shadows());
        let ending = cache.clone();
        baton_host::spawn(async move {
            ending.0.life.ended().await;
            ending.wake_everyone();
        });
        cache
    }

    fn adopt(&self, view: &Arc<View>) {
        let recovery = self.prepare_recovery(view);
        self.0.buckets.publish(Roster::new(self.0.life.id(), view.clone()));
        self.recover(recovery);
    }

    fn receive(&self, from: LifeId, bytes: &[u8]) {
        let Some(envelope) = self.0.life.decode::<Envelope>(from, bytes) else { return };
        self.0.counters.blocks_received.add(envelope.carried_block().is_some().into());
        self.latch(envelope.bucket, |shard| shard.bucket.receive(from, envelope));
    }

    /// Runs a task on the current worker, until the life ends.
    fn spawn<F: Future<Output = ()> + 'static>(&self, task: impl FnOnce(Self) -> F) {
        self.0.life.spawn(task(self.clone()));
    }

    /// Seniority is reckoned by storage's clock, which all nodes share.
    pub fn hear_of(&self, issued: Timestamp) {
        self.0.clock.fetch_max(issued.0, Ordering::Relaxed);
    }

    pub fn latest_heard_of(&self) -> Timestamp {
        Timestamp(self.0.clock.load(Ordering::Relaxed))
    }

    /// That of a transaction which begins now. No other node's has the same.
    pub fn seniority_now(&self) -> Seniority {
        let Seniority(shared) = self.least_seniority();
        Seniority(shared - u64::from(self.0.life.member().slot.0) - 1)
    }

    /// That of anyone else. While the clock stands still, such requests are served in their order.
    fn least_seniority(&self) -> Seniority {
        let places = MAX_MEMBERS as u64 + 1;
        Seniority((self.latest_heard_of().0 + 2).saturating_mul(places))
    }

    /// The length of every block's body.
    pub fn body_size(&self) -> usize {
        self.0.life.storage().block_size() - BLOCK_HEADER
    }

    /// Whether the database has block servers.
    pub fn is_spread(&self) -> bool {
        self.0.life.storage().block_servers() > 0
    }

    /// The level of the life's view.
    pub fn level(&self) -> baton_model::Level {
        self.0.life.view().level
    }

    /// How many blocks it has room for.
    pub fn capacity(&self) -> usize {
        self.0.occupancy.capacity()
    }

    /// Waits until this life's log is durable up to `lsn`.
    pub async fn durable(&self, lsn: Lsn) -> Result<(), Evicted> {
        self.0.log.durable(lsn).await
    }

    /// How much of this life's log is durable.
    pub fn durable_lsn(&self) -> Lsn {
        self.0.log.durable_lsn()
    }
}

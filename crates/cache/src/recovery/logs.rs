//! This node as the reader of other lives' logs.
//!
//! It follows a log while its writer lives, a little behind. That is only a head start: whatever it
//! lacks when the writer dies, it reads from storage then. In a large cluster each log has a second follower,
//! since reading all of it would take a third of a second if the first died with its writer.
//!
//! The copies of all logs together stay within [`crate::Config::replay_bytes`], and a live one
//! gives way to the dead. Logs are kept short enough for two dead ones to fit (`log_limit.rs`). One
//! that does not is read again in parts: see `slices.rs`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use baton_host::{Instant, rare};
use baton_log::BadRecord;
use baton_model::{Damage, HashMap, LifeId, Lsn, View};
use baton_recovery::{LogIndex, next_reader, reader};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::hot::Hot;
use super::slices::Slices;
use crate::Cache;

/// How often a live log is looked at.
pub(super) const PERIOD: Duration = Duration::from_millis(50);
/// The rest between two reads of a live log, which leaves the worker to its sessions.
const REST: Duration = Duration::from_millis(1);
/// For one reading. A reader with more than two dead logs has no more in all than it has with two.
const READS_IN_FLIGHT: usize = 8;
/// In a smaller cluster, two deaths at once are too rare to be worth a second follower.
const MEMBERS_FOR_TWO_FOLLOWERS: usize = 5;
/// How long a live log is left alone once it has been too long to follow.
const LEFT_ALONE: Duration = Duration::from_secs(5);

/// Where the first append of a part begins, and the appends.
type Read = Result<(Lsn, Vec<Bytes>), baton_storage::Error>;

#[derive(Default)]
pub(super) struct Logs(Mutex<HashMap<LifeId, Arc<Followed>>>);

#[derive(Default)]
pub(super) struct Followed {
    pub growing: tokio::sync::Mutex<LogIndex>,
    whole: OnceCell<LogIndex>,
    pub hot: Hot,
    /// The memory that those take.
    bytes: AtomicUsize,
    is_dead: AtomicBool,
    was_too_long: Mutex<Option<Instant>>,
    pub slices: Slices,
}

impl Logs {
    pub(super) fn get(&self, log: LifeId) -> Arc<Followed> {
        self.0.lock().entry(log).or_default().clone()
    }

    /// Counts a copy that has changed, and returns its memory with that of all it must give way to.
    pub(super) fn count(&self, followed: &Followed, bytes: usize) -> usize {
        followed.bytes.store(bytes, Relaxed);
        let counts =
            |any: &&Arc<Followed>| any.is_dead.load(Relaxed) || !followed.is_dead.load(Relaxed);
        self.0.lock().values().filter(counts).map(|any| any.bytes.load(Relaxed)).sum()
    }

    pub(super) fn reads_in_flight(&self) -> usize {
        let dead = self.0.lock().values().filter(|any| any.is_dead.load(Relaxed)).count();
        (2 * READS_IN_FLIGHT).div_ceil(dead.max(2))
    }

    /// The memory that copies of dead logs take.
    pub(super) fn dead_bytes(&self) -> usize {
        let logs = self.0.lock();
        logs.values()
            .filter(|any| any.is_dead.load(Relaxed))
            .map(|any| any.bytes.load(Relaxed))
            .sum()
    }

    /// The sum of [`Hot::handed_over`].
    pub(super) fn handed_over(&self) -> usize {
        self.0.lock().values().map(|any| any.hot.handed_over.load(Relaxed)).sum()
    }

    /// How many are read in slices.
    pub(super) fn sliced(&self) -> usize {
        self.0.lock().values().filter(|any| any.whole.get().is_some_and(LogIndex::has_shed)).count()
    }
}

/// Those of `logs` that `me` is the reader of.
pub(super) fn read_by(me: LifeId, view: &View, logs: impl Iterator<Item = LifeId>) -> Vec<LifeId> {
    logs.filter(|&log| reader(view, log) == Some(me)).collect()
}

impl Cache {
    pub(crate) async fn follow_logs(self) {
        let (life, logs) = (&self.0.life, &self.0.recovery.logs);
        loop {
            baton_host::sleep(PERIOD).await;
            let view = life.view();
            let mine = self.logs_to_follow(&view);
            logs.0.lock().retain(|log, _| mine.contains(log));
            // A log that a death has brought here can wait, but one that is being followed must not.
            let is_new = |log: &LifeId| !logs.0.lock().contains_key(log);
            let is_busy = self.0.recovery.reports.lock().is_within(self.0.config.grace);
            let living = mine.into_iter().filter(|log| view.has(*log) && !(is_busy && is_new(log)));
            futures::future::join_all(living.map(|log| self.catch_up(log))).await;
        }
    }

    fn logs_to_follow(&self, view: &View) -> Vec<LifeId> {
        let (me, config) = (Some(self.0.life.id()), &self.0.config);
        let mut logs = Vec::from_iter(view.lives().chain(view.unretired.iter().copied()));
        // It needs room for two dead logs and two live ones.
        let stands_by = logs.len() >= MEMBERS_FOR_TWO_FOLLOWERS
            && config.replay_bytes as u64 >= 4 * config.longest_log();
        let is_mine = |log| reader(view, log) == me || stands_by && next_reader(view, log) == me;
        logs.retain(|&log| is_mine(log) || self.0.recovery.standby.ward() == Some(log));
        logs
    }

    /// An error is left for the log's recovery to meet.
    async fn catch_up(&self, log: LifeId) -> Option<()> {
        let (storage, config) = (self.0.life.storage(), &self.0.config);
        let (followed, extent) =
            (self.0.recovery.logs.get(log), storage.log_extent(log).await.ok()?);
        // A bulk load's log is trimmed almost as soon as it is written, and is not worth the memory.
        let longest = config.longest_log().min(config.capacity_bytes as u64 / 2);
        if extent.end.0 - extent.start.0 > longest {
            *followed.was_too_long.lock() = Some(baton_host::now());
        }
        loop {
            let mut index = followed.growing.lock().await;
            if !self.0.life.view().has(log) {
                return None;
            }
            let logs = &self.0.recovery.logs;
            if logs.count(&followed, index.bytes()) > config.replay_bytes {
                *followed.was_too_long.lock() = Some(baton_host::now());
            }
            if followed.was_too_long.lock().is_some_and(|when| when.elapsed() < LEFT_ALONE) {
                *index = LogIndex::default();
                logs.count(&followed, index.bytes());
                return Some(());
            }
            index.trim(extent.start);
            let next = parts(index.end()..extent.end, config.read_bytes).next()?;
            index.add(&storage.read_log(log, next.clone()).await.ok()?).ok()?;
            if !(next.end..extent.end).contains(&index.end()) {
                return Some(());
            }
            drop(index);
            baton_host::sleep(REST).await;
        }
    }

    /// The index of a fenced life's whole log.
    pub(super) async fn whole_log<'a>(
        &self,
        log: LifeId,
        followed: &'a Followed,
    ) -> Result<&'a LogIndex, Damage> {
        let finish = async || {
            let (storage, mut index) = (self.0.life.storage(), followed.growing.lock().await);
            followed.is_dead.store(true, Relaxed);
            let extent = unless_outdated(storage.log_extent(log).await).await?;
            if index.end() > extent.end {
                // Storage showed the reader an append that it never acknowledged.
                *index = LogIndex::default();
            }
            index.trim(extent.start);
            let (bytes, unread) = (extent.end.0 - extent.start.0, extent.end.0 - index.end().0);
            tracing::info!(%log, bytes, unread, "reading a dead node's log");
            if reader(&self.0.life.view(), log) == Some(self.0.life.id()) {
                self.0.recovery.reports.lock().count_log(bytes);
            }
            if unread < bytes {
                rare!("a dead log was followed while it grew");
            }
            let add = |index: &mut LogIndex, appends: &[Bytes]| {
                index.add(appends)?;
                let is_over = self.0.recovery.logs.count(followed, index.bytes())
                    > self.0.config.replay_bytes;
                if is_over && !index.has_shed() {
                    rare!("a dead log is too long to keep in memory");
                    index.shed();
                    self.0.recovery.logs.count(followed, index.bytes());
                }
                Ok(())
            };
            let unread = index.end()..extent.end;
            self.read_into(&mut index, log, [unread], add).await?;
            Ok(std::mem::take(&mut *index))
        };
        followed.whole.get_or_try_init(finish).await
    }

    pub(super) fn read_parts(
        &self,
        log: LifeId,
        stretches: impl IntoIterator<Item = Range<Lsn>>,
        in_flight: usize,
    ) -> impl Stream<Item = (Range<Lsn>, Read)> {
        let parts = stretches.into_iter().flat_map(|it| parts(it, self.0.config.read_bytes));
        let read = move |part: Range<Lsn>| async move {
            (part.clone(), self.0.life.storage().read_log_at(log, part).await)
        };
        let reads = stream::iter(parts).map(read).buffered(in_flight);
        reads.inspect(|_| rare!("a part of a dead log is read"))
    }

    /// Has `add` put these stretches of a fenced life's log in an index. They are whole appends.
    pub(super) async fn read_into(
        &self,
        index: &mut LogIndex,
        log: LifeId,
        stretches: impl IntoIterator<Item = Range<Lsn>>,
        add: impl Fn(&mut LogIndex, &[Bytes]) -> Result<(), BadRecord>,
    ) -> Result<(), Damage> {
        let mut reads = self.read_parts(log, stretches, self.0.recovery.logs.reads_in_flight());
        while let Some((part, read)) = reads.next().await {
            let (first, appends) = unless_outdated(read).await?;
            index.skip_to(part.start);
            if first > index.end() {
                rare!("a dead log turns out to be trimmed further");
                index.trim(first);
            }
            add(index, &appends).map_err(Damage::of)?;
            if index.end() < part.end {
                return Err(Damage::of(format!(
                    "the log of life {log} has a gap at {}",
                    index.end()
                )));
            }
        }
        Ok(())
    }
}

fn parts(Range { start, end }: Range<Lsn>, bytes: u64) -> impl Iterator<Item = Range<Lsn>> {
    (start.0..end.0).step_by(bytes as usize).map(move |at| Lsn(at)..Lsn(at + bytes).min(end))
}

/// A fence or a retired log means that a newer view is on its way, which will end this run. Only
/// other errors may be passed on, since they fail the requests that wait for the log.
pub(super) async fn unless_outdated<T>(
    result: Result<T, baton_storage::Error>,
) -> Result<T, Damage> {
    use baton_storage::Error::{Fenced, LogRetired};
    match result {
        Err(Fenced | LogRetired(_)) => std::future::pending().await,
        result => result.map_err(Damage::of),
    }
}

//! Replay from a dead log that is too long for its reader's memory.
//!
//! The reader rebuilds the hottest blocks in one reading: see `hot.rs`. For any other block that
//! somebody waits for, it reads just the stretches of the log that change it.
//!
//! For the rest, it keeps the changes of one *slice* of the buckets, and reads the log again
//! for the next. Masters settle their buckets in order, so each slice is read about once.
//!
//! Each kind of reading goes on by itself, and takes in as many of the blocks that have queued for it
//! as its *ration* of memory holds. The readings of all logs share that.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::Arc;

use baton_host::rare;
use baton_model::{BlockId, Damage, HashSet, LifeId, Page};
use baton_recovery::LogIndex;
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::logs::{Followed, unless_outdated};
use crate::{Cache, Config};

/// A reading for more blocks takes the whole log, since each is looked up in every outline.
const MOST_LOOKED_UP: usize = 512;

/// Where a reader has one log's changes to a block.
pub(super) enum Source {
    /// In the index of the whole log.
    Whole,
    Part(Arc<Part>),
    /// They have been applied.
    Page(Page),
}

/// The changes to some blocks.
pub(super) struct Part {
    pub index: LogIndex,
    _share: Option<OwnedSemaphorePermit>,
}

/// The memory for blocks that have queued, for each kind of reading.
pub(super) struct Rations {
    awaited: Arc<Semaphore>,
    background: Arc<Semaphore>,
}

impl Rations {
    pub(super) fn new(config: &Config) -> Self {
        let ration = || Arc::new(Semaphore::new(config.ration()));
        Self { awaited: ration(), background: ration() }
    }
}

impl Config {
    fn ration(&self) -> usize {
        self.replay_bytes / 8
    }
}

#[derive(Default)]
pub(super) struct Slices {
    awaited: Queue,
    background: Queue,
    last: Mutex<Option<(Slice, Arc<Part>)>>,
}

#[derive(Default)]
struct Queue {
    waiters: Mutex<Vec<Waiter>>,
    /// One of the waiters holds it, and reads for all.
    turn: tokio::sync::Mutex<()>,
}

type Waiter = (BlockId, oneshot::Sender<Result<Source, Damage>>);

#[derive(Clone, Copy)]
struct Slice {
    buckets: usize,
    count: usize,
    number: usize,
    /// A block with more bytes of changes is left out, so that slices are of about one size.
    heaviest: usize,
}

impl Slice {
    fn number_of(&self, block: BlockId) -> usize {
        usize::from(block.bucket(self.buckets).0) * self.count / self.buckets
    }

    fn has(&self, whole: &LogIndex, block: BlockId) -> bool {
        self.number_of(block) == self.number && whole.shed_bytes(block) <= self.heaviest
    }
}

fn at_hand(followed: &Followed, whole: &LogIndex, block: BlockId) -> Option<Source> {
    if let Some(page) = followed.hot.page(block) {
        rare!("a hot page stands for a dead log's changes");
        return Some(Source::Page(page));
    }
    let last = followed.slices.last.lock();
    let (_, part) = last.as_ref().filter(|(slice, _)| slice.has(whole, block))?;
    Some(Source::Part(part.clone()))
}

impl Queue {
    fn answer_from_hand(&self, followed: &Followed, whole: &LogIndex) {
        let mut waiters = self.waiters.lock();
        for (block, answer) in std::mem::take(&mut *waiters) {
            match at_hand(followed, whole, block) {
                Some(source) => drop(answer.send(Ok(source))),
                None if answer.is_closed() => {}
                None => waiters.push((block, answer)),
            }
        }
    }
}

impl Cache {
    /// Whether no reading has room for the changes to this block.
    pub(super) fn has_huge_changes(&self, whole: &LogIndex, block: BlockId) -> bool {
        whole.shed_bytes(block) > self.0.config.ration()
    }

    /// For a log whose index, `whole`, has shed its changes.
    pub(super) async fn find_shed_changes(
        &self,
        log: LifeId,
        followed: &Followed,
        whole: &LogIndex,
        block: BlockId,
        is_awaited: bool,
    ) -> Result<Source, Damage> {
        // A user waits for the hot pages only if no reading has room for the block's changes, since
        // a slow disk may take long to read them all.
        let is_huge = self.has_huge_changes(whole, block);
        if is_huge || !is_awaited {
            self.own_pages(log, followed, whole).await;
        }
        if is_huge && followed.hot.page(block).is_none() {
            self.shared_pages(log, followed, whole).await;
        }
        let queue = followed.slices.queue(is_awaited);
        loop {
            if let Some(source) = at_hand(followed, whole, block) {
                return Ok(source);
            }
            let (answer, mut answered) = oneshot::channel();
            queue.waiters.lock().push((block, answer));
            let answer = loop {
                match select(&mut answered, pin!(queue.turn.lock())).await {
                    Either::Left((answer, _)) => break answer,
                    Either::Right((_turn, answered)) => {
                        queue.answer_from_hand(followed, whole);
                        // An answer may hold a share of the ration, which the next reading would wait for.
                        if answered.is_empty() {
                            self.read_for_queue(log, followed, whole, is_awaited).await;
                        }
                    }
                }
            };
            // There is none if the end of an earlier view's run has cut the reading short.
            if let Ok(source) = answer {
                return source;
            }
        }
    }

    /// Answers the first waiters, and any others that the new slice has.
    async fn read_for_queue(
        &self,
        log: LifeId,
        followed: &Followed,
        whole: &LogIndex,
        is_awaited: bool,
    ) {
        let (queue, ration) = (followed.slices.queue(is_awaited), self.0.config.ration());
        let (slice, waiters, bytes) = {
            let mut waiters = queue.waiters.lock();
            if waiters.is_empty() {
                return;
            }
            let slice = (!is_awaited).then(|| self.busiest_slice(whole, &waiters));
            // The waiters' blocks may all be too heavy for it.
            let slice = slice.filter(|it| waiters.iter().any(|&(block, _)| it.has(whole, block)));
            let mut bytes = 0;
            let is_taken = |&mut (block, _): &mut Waiter| {
                let more = whole.shed_bytes(block);
                let fits = bytes == 0 || bytes + more <= ration;
                let is_outside = !slice.is_some_and(|slice| slice.has(whole, block));
                bytes += if is_outside && fits { more } else { 0 };
                is_outside && fits
            };
            (slice, Vec::from_iter(waiters.extract_if(.., is_taken)), bytes)
        };
        let Rations { awaited, background } = &self.0.recovery.rations;
        let shared = if is_awaited { awaited } else { background };
        let share = shared.clone().acquire_many_owned(bytes.min(ration) as u32).await;
        let blocks = Vec::from_iter(waiters.iter().map(|&(block, _)| block));
        let read = match slice {
            Some(slice) => self.read_slice(log, followed, whole, slice, &blocks).await,
            None => self.read_stretches(log, whole, &blocks).await,
        };
        let part = read.map(|index| Arc::new(Part { index, _share: share.ok() }));
        // An error also goes to those who wait for the slice.
        let failed = part.is_err().then(|| std::mem::take(&mut *queue.waiters.lock()));
        for (_, answer) in waiters.into_iter().chain(failed.into_iter().flatten()) {
            let _ = answer.send(part.clone().map(Source::Part));
        }
        queue.answer_from_hand(followed, whole);
    }

    /// The slice that most of the waiters' blocks lie in.
    fn busiest_slice(&self, whole: &LogIndex, waiters: &[Waiter]) -> Slice {
        // The logs that fit may have taken all of the allowance, and slices then add a quarter to it.
        let (logs, allowance) = (&self.0.recovery.logs, self.0.config.replay_bytes);
        let left = allowance.saturating_sub(logs.dead_bytes());
        let room = left.clamp(allowance / 4, allowance / 2) / logs.sliced().max(1);
        let (buckets, count) =
            (self.0.buckets.ids().len(), whole.all_shed_bytes() / room.max(1) + 1);
        let slice = Slice { buckets, count, number: 0, heaviest: room / 4 };
        let mut numbers = Vec::from_iter(waiters.iter().map(|&(block, _)| slice.number_of(block)));
        numbers.sort_unstable();
        let largest = numbers.chunk_by(usize::eq).max_by_key(|group| group.len());
        Slice { number: largest.expect("a block is wanted")[0], ..slice }
    }

    async fn read_stretches(
        &self,
        log: LifeId,
        whole: &LogIndex,
        wanted: &[BlockId],
    ) -> Result<LogIndex, Damage> {
        rare!("parts of a dead log are read again for a request");
        let (stretches, mut index) = (whole.stretches_with(wanted), LogIndex::default());
        let wanted = HashSet::from_iter(wanted);
        let add = |index: &mut LogIndex, appends: &[_]| {
            index.add_only(appends, |block| wanted.contains(&block))
        };
        self.read_into(&mut index, log, stretches, add).await?;
        Ok(index)
    }

    /// Keeps the slice in place of the last, and returns the changes to the `others`.
    async fn read_slice(
        &self,
        log: LifeId,
        followed: &Followed,
        whole: &LogIndex,
        slice: Slice,
        others: &[BlockId],
    ) -> Result<LogIndex, Damage> {
        rare!("a dead log is read again for a slice");
        followed.slices.last.lock().take();
        let own = whole.blocks().map(|(block, _)| block).filter(|&block| slice.has(whole, block));
        let blocks = Vec::from_iter(own.chain(others.iter().copied()).take(MOST_LOOKED_UP + 1));
        let stretches = match blocks.len() <= MOST_LOOKED_UP {
            true => whole.stretches_with(&blocks),
            false => vec![unless_outdated(self.0.life.storage().log_extent(log).await).await?],
        };
        let (others, of_others) = (HashSet::from_iter(others), RefCell::<LogIndex>::default());
        let add = |index: &mut LogIndex, appends: &[_]| {
            let of_others = &mut of_others.borrow_mut();
            of_others.skip_to(index.end());
            of_others.add_only(appends, |block| others.contains(&block))?;
            index.add_only(appends, |block| slice.has(whole, block))
        };
        let mut index = LogIndex::default();
        self.read_into(&mut index, log, stretches, add).await?;
        *followed.slices.last.lock() = Some((slice, Arc::new(Part { index, _share: None })));
        Ok(of_others.into_inner())
    }
}

impl Slices {
    fn queue(&self, is_awaited: bool) -> &Queue {
        if is_awaited { &self.awaited } else { &self.background }
    }
}

//! The latch around each bucket, and the carrying out of its effects.
//!
//! Messages are queued while the latch is held, which keeps each bucket's messages in order. No
//! code takes two of these latches, or waits while it holds one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::task::Waker;

use baton_locks::{Bucket, Copy, Effect, Miss, Roster, Ticket, Want};
use baton_membership::Channel;
use baton_model::{BlockId, BlockMap, BucketId, Damage, HashMap, Outage};
use baton_storage::{Error, Found};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::recovery::Shadow;
use crate::{Cache, Linger};

pub(crate) struct Buckets {
    shards: Box<[Latched]>,
    /// A bucket adopts this before it does anything else, so a view takes effect all at once, while
    /// the workers share the work of adopting it.
    roster: Mutex<Arc<Roster>>,
    view: AtomicU32,
    /// That view has other members.
    has_rivals: AtomicBool,
    /// Gets the shards when they are dropped.
    heir: Option<oneshot::Sender<Box<[Latched]>>>,
}

impl Drop for Buckets {
    fn drop(&mut self) {
        let _freed_here = self.heir.take().map(|heir| heir.send(std::mem::take(&mut self.shards)));
    }
}

#[repr(C, align(64))]
struct Latched {
    /// How often it has been latched for anything but a read. Only the latch's holder writes it.
    changes: AtomicU64,
    shard: Mutex<Shard>,
}

/// Differs from the moment that anything but a read begins to happen in a bucket.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Edition(u64);

pub(crate) struct Shard {
    pub bucket: Bucket,
    pub wakers: HashMap<Ticket, Waker>,
    pub last_ticket: Ticket,
    /// See `recovery/shadows.rs`. They count as frames.
    pub shadows: BlockMap<Shadow>,
    /// What the node-wide totals last took from this bucket.
    counted: Counted,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Counted {
    pub frames: usize,
    pub doomed: usize,
    pub rebuilding: bool,
}

type Wakers = SmallVec<[Waker; 4]>;

impl Shard {
    #[inline]
    fn count(&self) -> Counted {
        let bucket = &self.bucket;
        let (frames, doomed) = (bucket.frames() + self.shadows.len(), bucket.doomed());
        Counted { frames, doomed, rebuilding: bucket.is_rebuilding() }
    }
}

impl Buckets {
    pub(crate) fn new(roster: &Arc<Roster>) -> Self {
        let shard = |id| Shard {
            bucket: Bucket::new(BucketId(id as u16), roster.clone()),
            wakers: HashMap::default(),
            last_ticket: Ticket(0),
            shadows: BlockMap::default(),
            counted: Counted::default(),
        };
        let latched = |id| Latched { changes: 0.into(), shard: Mutex::new(shard(id)) };
        let shards = (0..roster.view.buckets.len()).map(latched).collect();
        // A large cache takes a second to free, by when the process has joined again and its workers are needed.
        let (heir, left) = oneshot::channel::<Box<[_]>>();
        baton_host::spawn(async move {
            for shard in left.await.unwrap_or_default() {
                drop(shard);
                baton_host::yield_now().await;
            }
        });
        let view = roster.view.number.0.into();
        let has_rivals = (roster.view.members.len() > 1).into();
        Self { shards, roster: Mutex::new(roster.clone()), view, has_rivals, heir: Some(heir) }
    }

    pub(crate) fn publish(&self, roster: Roster) {
        let number = roster.view.number;
        self.has_rivals.store(roster.view.members.len() > 1, Ordering::Relaxed);
        *self.roster.lock() = Arc::new(roster);
        self.view.store(number.0, Ordering::Release);
    }

    pub(crate) fn ids(&self) -> impl ExactSizeIterator<Item = BucketId> + Clone + use<> {
        (0..self.shards.len()).map(|id| BucketId(id as u16))
    }
}

impl Cache {
    pub(crate) fn has_rivals(&self) -> bool {
        self.0.buckets.has_rivals.load(Ordering::Relaxed)
    }

    pub(crate) fn latch_block<T>(&self, block: BlockId, act: impl FnOnce(&mut Shard) -> T) -> T {
        self.latch(self.bucket_of(block), act)
    }

    #[inline]
    fn bucket_of(&self, block: BlockId) -> BucketId {
        block.bucket(self.0.buckets.shards.len())
    }

    /// That of the block's bucket, where a view that it has yet to adopt counts too. While it stays as it was
    /// before a read, another read would give the same copy.
    #[inline]
    pub fn edition(&self, block: BlockId) -> Edition {
        let Buckets { shards, view, .. } = &self.0.buckets;
        let changes = shards[usize::from(self.bucket_of(block).0)].changes.load(Ordering::Acquire);
        Edition(changes + u64::from(view.load(Ordering::Acquire)))
    }

    pub(crate) fn read_under_latch(&self, block: BlockId, want: Want) -> Result<Copy, Miss> {
        let latched = &self.0.buckets.shards[usize::from(self.bucket_of(block).0)];
        self.within(latched, |shard| shard.bucket.try_read(block, want))
    }

    pub(crate) fn latch<T>(&self, id: BucketId, act: impl FnOnce(&mut Shard) -> T) -> T {
        let latched @ Latched { changes, .. } = &self.0.buckets.shards[usize::from(id.0)];
        self.within(latched, |shard| {
            changes.store(changes.load(Ordering::Relaxed) + 1, Ordering::Release);
            act(shard)
        })
    }

    #[inline]
    fn within<T>(&self, latched: &Latched, act: impl FnOnce(&mut Shard) -> T) -> T {
        let mut shard = latched.shard.lock();
        while shard.bucket.view().0 < self.0.buckets.view.load(Ordering::Acquire) {
            self.adopt_roster(shard);
            shard = latched.shard.lock();
        }
        let result = act(&mut shard);
        if shard.bucket.has_effects() || shard.count() != shard.counted {
            self.release(shard, Wakers::new());
        }
        result
    }

    #[cold]
    fn adopt_roster(&self, mut shard: MutexGuard<'_, Shard>) {
        // A bucket that has never been latched still holds the report for its first view.
        let mut wakers = Wakers::new();
        self.carry_out_all(&mut shard, &mut wakers);
        let roster = self.0.buckets.roster.lock().clone();
        shard.bucket.adopt(roster);
        self.release(shard, wakers);
    }

    /// Sees to all that follows from what was done under the latch, and releases that.
    fn release(&self, mut shard: MutexGuard<'_, Shard>, mut wakers: Wakers) {
        self.carry_out_all(&mut shard, &mut wakers);
        let now = shard.count();
        if now != shard.counted {
            self.0.occupancy.update(shard.counted, now);
            self.0.recovery.update(shard.counted, now);
            shard.counted = now;
        }
        drop(shard);
        wakers.into_iter().for_each(Waker::wake);
    }

    fn carry_out_all(&self, shard: &mut Shard, wakers: &mut Wakers) {
        while let Some(effect) = shard.bucket.next_effect() {
            wakers.extend(self.carry_out(shard, effect));
        }
    }

    fn carry_out(&self, shard: &mut Shard, effect: Effect) -> Option<Waker> {
        match effect {
            Effect::Wake(ticket) => return shard.wakers.remove(&ticket),
            Effect::Send(to, envelope) => {
                envelope.carried_block().inspect(|&block| self.0.counters.count_sent(block, to));
                self.0.life.send(to, Channel::Locks, &envelope);
            }
            Effect::Load(block) => self.spawn(async move |cache| {
                // A load comes only once word has come that the block's newest version is stored.
                if let Some(result) =
                    cache.counted(cache.0.life.storage().read_current(block)).await
                {
                    let result = cache.or_filler(block, result).await;
                    cache.latch_block(block, |shard| shard.bucket.loaded(block, result));
                }
            }),
            Effect::Write(page, lsn) => self.write_back(page, lsn),
            Effect::AwaitDurable(block, lsn) if lsn <= self.durable_lsn() => {
                shard.bucket.durable(block, lsn);
            }
            Effect::AwaitDurable(block, lsn) => self.spawn(async move |cache| {
                if cache.durable(lsn).await.is_ok() {
                    cache.latch_block(block, |shard| shard.bucket.durable(block, lsn));
                }
            }),
            Effect::LimitStay { block, stay, patience } => self.spawn(async move |cache| {
                baton_host::sleep(Linger::limit(patience)).await;
                cache.latch_block(block, |shard| shard.bucket.end_stay(block, stay, patience));
            }),
            Effect::SendCopy { to, envelope, page: (block, version), lsn } => {
                self.spawn(async move |cache| {
                    if cache.durable(lsn).await.is_ok() {
                        baton_host::observe!(
                            "block-leaves",
                            cache.0.life.id().0.into(),
                            block.0,
                            version.0
                        );
                        cache.0.counters.count_sent(block, to);
                        cache.0.life.send(to, Channel::Locks, &envelope);
                    }
                });
            }
            Effect::Hinted(block, has_come) => self.0.renewals.end(block, has_come),
            Effect::Replay(replay) => self.start_replay(replay),
            Effect::Vet(view, blocks) => {
                self.start_vetting(view, blocks[0].bucket(self.0.buckets.ids().len()), blocks);
            }
            Effect::Event(event) => self.0.recovery.note(event),
        }
        None
    }

    /// `None` if this life is fenced, which will wake every waiter anyway.
    pub(crate) async fn read_stored(&self, block: BlockId) -> Option<Result<Found, Damage>> {
        self.counted(self.0.life.storage().read_newest(block)).await
    }

    async fn counted<T>(
        &self,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Option<Result<T, Damage>> {
        self.0.counters.blocks_read.add(1);
        match read.await {
            Err(Error::Fenced) => None,
            Err(Error::Outage) => Some(Err(Outage.into())),
            result => Some(result.map_err(Damage::of)),
        }
    }

    /// Once the life has ended, lets every waiter see that it has.
    pub(crate) fn wake_everyone(&self) {
        for Latched { shard, .. } in &self.0.buckets.shards {
            let wakers = std::mem::take(&mut shard.lock().wakers);
            wakers.into_values().for_each(Waker::wake);
        }
        self.0.occupancy.room.notify_waiters();
    }
}

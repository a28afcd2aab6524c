//! Follows every life's log, from before the first block is copied up to the cut.
//!
//! Storage holds the logs only as far back as they are still to be copied, and only for a while. So
//! nothing here trusts the hold: each log must go on exactly where its copy ends.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Task, spawn_task};
use baton_model::{HashSet, LifeId, Lsn};
use baton_storage::map::ExtentSize;
use baton_storage::{Cut, End, Follower, MAX_LOG_READ, Wanted};
use futures::future::{Shared, select};
use futures::{FutureExt, StreamExt, stream};

use crate::changes::Unsorted;
use crate::manifest::{changes_name, piece_name};
use crate::{Error, Result, Sizes, Store};

const POLL: Duration = Duration::from_millis(100);
/// How often the hold is renewed while the copy is busy, or waits for the store.
const RENEWAL: Duration = Duration::from_secs(1);
const READS_IN_FLIGHT: usize = 4;
const RUNS_IN_FLIGHT: usize = 2;

/// Gives an object's length, once it is durable.
pub type Upload = Shared<Task<Result<u64, Arc<Error>>>>;

pub struct Tail<'a> {
    follower: &'a Follower,
    store: &'a Store,
    id: &'a str,
    sizes: Sizes,
    /// What is still to be copied. Only one task at a time may renew the hold with it, since a hold
    /// can't go back.
    pub wanted: Rc<RefCell<Wanted>>,
    unsorted: Unsorted,
    uploading: VecDeque<Upload>,
    uploaded: Vec<u64>,
    /// The extents that the closed runs change.
    changed: HashSet<u64>,
    /// How many pieces of the open run have been uploaded by themselves.
    pub pieces: usize,
}

impl<'a> Tail<'a> {
    /// Has storage hold the logs from where they start now.
    pub async fn start(
        follower: &'a Follower,
        store: &'a Store,
        id: &'a str,
        sizes: Sizes,
    ) -> Result<Self> {
        let (wanted, unsorted) =
            (follower.begin().await?, Unsorted::with_capacity(sizes.run_bytes));
        let (uploading, uploaded, changed) = Default::default();
        Ok(Self {
            follower,
            store,
            id,
            sizes,
            wanted: Rc::new(wanted.into()),
            unsorted,
            uploading,
            uploaded,
            changed,
            pieces: 0,
        })
    }

    /// From now on it reads over other connections. The caller renews the hold.
    pub fn through(self, follower: &'a Follower) -> Self {
        Self { follower, ..self }
    }

    /// Copies the logs as they grow, until `is_enough` is set.
    pub async fn follow(&mut self, is_enough: &Cell<bool>) -> Result<()> {
        while !is_enough.get() {
            let next_poll = baton_host::now() + POLL;
            let wanted = self.wanted.borrow().clone();
            let ends = self.follower.hold(&wanted).await?;
            self.holding(async |tail| tail.catch_up(&ends).await).await?;
            baton_host::sleep_until(next_poll).await;
        }
        Ok(())
    }

    /// Renews the hold while `work` goes on.
    async fn holding(&mut self, work: impl AsyncFnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let (follower, wanted) = (self.follower, self.wanted.clone());
        let renew = async {
            loop {
                baton_host::sleep(RENEWAL).await;
                let wanted = wanted.borrow().clone();
                follower.hold(&wanted).await?;
            }
        };
        select(pin!(work(self)), pin!(renew)).await.factor_first().0
    }

    /// Copies what was settled at some time.
    pub async fn catch_up(&mut self, ends: &BTreeMap<LifeId, End>) -> Result<()> {
        for (&life, &end) in ends {
            match end {
                _ if self.has_finished(life) => {}
                End::AtLeast(end) => self.copy(life, end).await?,
                End::Final(end) => {
                    self.copy_exactly(life, end).await?;
                    self.wanted.borrow_mut().from.remove(&life);
                }
            }
        }
        Ok(())
    }

    /// Copies the logs up to a cut. Returns it, the length of each run, and the extents that they change.
    pub async fn finish(mut self) -> Result<(Cut, Vec<u64>, HashSet<u64>)> {
        let wanted = self.wanted.borrow().clone();
        let cut = self.follower.cut(&wanted).await?;
        self.holding(async |tail| tail.copy_up_to(&cut).await).await?;
        self.follower.release().await?;
        if self.unsorted.bytes() > 0 {
            self.close_run();
        }
        for upload in self.uploading {
            self.uploaded.push(upload.await?);
        }
        Ok((cut, self.uploaded, self.changed))
    }

    /// Once these uploads have ended, the closed runs and the open one's pieces hold all that is copied.
    pub async fn mark(&mut self) -> Result<Vec<Upload>> {
        if self.pieces == self.sizes.run_pieces {
            self.make_room().await?;
            self.close_run();
        }
        let name = piece_name(self.id, self.runs(), self.pieces);
        let piece = self.unsorted.next_piece().map(|piece| self.upload(name, piece));
        self.pieces += usize::from(piece.is_some());
        Ok(self.uploading.iter().cloned().chain(piece).collect())
    }

    /// How many runs are closed.
    pub fn runs(&self) -> usize {
        self.uploaded.len() + self.uploading.len()
    }

    /// Whether all of a dead life's log is copied. What was found before that still names it.
    fn has_finished(&self, life: LifeId) -> bool {
        let wanted = self.wanted.borrow();
        life <= wanted.last_life && !wanted.from.contains_key(&life)
    }

    pub async fn copy_up_to(&mut self, cut: &Cut) -> Result<()> {
        for (&life, &end) in &cut.ends {
            if !self.has_finished(life) {
                self.copy_exactly(life, end).await?;
            }
        }
        Ok(())
    }

    async fn copy_exactly(&mut self, life: LifeId, end: Lsn) -> Result<()> {
        self.copy(life, end).await?;
        let reached = self.wanted.borrow().from[&life];
        assert_eq!(reached, end, "life {life}'s log ends before its settled part");
        Ok(())
    }

    /// Does nothing if the copy has got that far.
    async fn copy(&mut self, life: LifeId, end: Lsn) -> Result<()> {
        let (follower, from) = {
            let mut wanted = self.wanted.borrow_mut();
            wanted.last_life = wanted.last_life.max(life);
            (self.follower, *wanted.from.entry(life).or_default())
        };
        let read = |start| follower.read_log(life, Lsn(start)..end.min(Lsn(start + MAX_LOG_READ)));
        let starts = stream::iter((from.0..end.0).step_by(MAX_LOG_READ as usize));
        let (mut pieces, mut at) = (starts.map(read).buffered(READS_IN_FLIGHT), from);
        while let Some(appends) = pieces.next().await {
            for append in appends? {
                self.unsorted.add(&append).map_err(|cause| Error::BadLog { life, cause })?;
                at.0 += append.len() as u64;
                if self.unsorted.bytes() >= self.sizes.run_bytes {
                    self.make_room().await?;
                    self.close_run();
                }
            }
        }
        assert_eq!(at, end.max(from), "the copy of life {life}'s log is not the log");
        self.wanted.borrow_mut().from.insert(life, at);
        Ok(())
    }

    async fn make_room(&mut self) -> Result<()> {
        if self.uploading.len() >= RUNS_IN_FLIGHT {
            let oldest = self.uploading.pop_front().expect("runs are in flight");
            self.uploaded.push(oldest.await?);
        }
        Ok(())
    }

    fn close_run(&mut self) {
        let run =
            std::mem::replace(&mut self.unsorted, Unsorted::with_capacity(self.sizes.run_bytes));
        self.changed.extend(run.blocks().map(|block| ExtentSize::STANDARD.extent_of(block)));
        self.uploading.push_back(self.upload(changes_name(self.id, self.runs()), run));
        self.pieces = 0;
    }

    fn upload(&self, name: String, changes: Unsorted) -> Upload {
        let (store, label, frame_bytes) =
            (self.store.clone(), name.clone(), self.sizes.frame_bytes);
        let run = baton_host::blocking(move || changes.into_run(&label, frame_bytes));
        spawn_task(async move { store.put(&name, run.await).await.map_err(Arc::new) }).shared()
    }
}

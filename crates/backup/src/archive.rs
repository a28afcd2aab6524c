//! Archives the logs for good, so that any second can be restored.
//!
//! A *stream* follows the logs without a break, and cuts them several times a second. Beside it,
//! ordinary backups are taken into the same place, as *bases*. A moment is a base that ended before
//! its cut, and the stream from before that base began. Replay passes over what both of them hold.
//! When a stream breaks, a new one begins with a new base, and the time between them is a gap.
//!
//! A cut can't be found afterwards, but its logs can be copied for as long as storage holds them. So the
//! cuts go on while the store keeps the copy waiting.
//!
//! Others can delete or damage what a stream has written, as a bucket's rule of expiry or a file system's repair
//! does. So it *audits* the place: it opens the last moment as a restore would, reads its objects back, and breaks
//! if that moment is its own and is not whole.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use baton_host::{Instant, now, planted, sleep, sleep_until, timeout};
use baton_model::LifeId;
use baton_storage::{Cut, End, Follower, Storage, Wanted};
use futures::channel::mpsc::{Receiver, Sender, channel};
use futures::future::{select, try_join_all};
use futures::{SinkExt, StreamExt};
use tokio::sync::Notify;

use crate::location::OUTAGE;
use crate::manifest::{self, new_id};
use crate::moments::{self, Changes, Entry, Moment};
use crate::readback::Readback;
use crate::search::{self, Ends};
use crate::tail::{Tail, Upload};
use crate::take::{Job, level};
use crate::writer::Writer;
use crate::{Backup, Error, Health, Manifest, Progress, Result, Sizes, Store, Time};

/// Two cuts in a row may fail before a second has none.
const CUT_PERIOD: Duration = Duration::from_millis(250);
/// A day of cuts. While so many wait for the store, no more are made, and the hold lapses.
const MOST_UNCOPIED: usize = 4 * 86_400;
/// Moments are gathered for this long into one record.
const RECORD_PERIOD: Duration = Duration::from_secs(1);
const MOST_IN_A_RECORD: usize = 256;
/// The least wait between two openings of the last moment. It grows so that they take a fifth of the time at
/// most. Objects are read back meanwhile.
const AUDIT_PERIOD: Duration = Duration::from_secs(5);
const STREAM_RETRY: Duration = Duration::from_secs(1);
/// The wait after a base fails. It doubles, since each attempt may leave much behind.
const BASE_RETRY: Duration = Duration::from_secs(5);

/// Adds one backup to an archive, or begins one with it. Returns its time, and the room that it adds.
pub async fn add_base(
    storage: &Storage,
    store: &Store,
    sizes: Sizes,
    progress: Progress<'_>,
) -> Result<(Time, u64)> {
    let writer = Writer::join(storage, store).await?;
    let (base, cut) = take_base(storage, store, sizes, progress).await?;
    let moment = Moment::new(&cut, base.level(), base.id.clone(), Changes::default());
    let time = moment.latest;
    writer.look_around().await?;
    writer.record(&[Entry::new(moment, cut, storage)]).await?;
    // A writer that comes after this sees the moment.
    writer.look_around().await?;
    Backup::of_moment(store.clone(), search::last(store).await?).await?;
    base.require_no_loss()?;
    let objects = base.block_objects().chain(base.change_objects());
    let own = objects.filter(|(name, _)| name.starts_with(&base.id));
    Ok((time, own.map(|(_, length)| length).sum()))
}

async fn take_base(
    storage: &Storage,
    store: &Store,
    sizes: Sizes,
    progress: Progress<'_>,
) -> Result<(Manifest, Cut)> {
    // Without an earlier base that can be read, this one is a full copy.
    let earlier = async { search::last(store).await?.moment.read_base(store).await }.await.ok();
    let job = Job {
        storage,
        store,
        sizes,
        shares: 0,
        earlier: earlier.as_ref(),
        claimant: None,
        progress,
    };
    let (base, cut) = job.run().await?;
    store.put(&moments::base_name(&base.id), base.encode()).await?;
    Ok((base, cut))
}

/// Archives into `store`, with `base_period` between bases. It outlasts the faults of storage and of
/// the store, and returns only what trying again cannot mend.
pub async fn archive(
    storage: &Storage,
    store: &Store,
    sizes: Sizes,
    base_period: Duration,
    health: &Health,
) -> Error {
    let patient = store.clone().outlasting_any_failure(Duration::MAX);
    // A base that fails leaves no gap, and the health check then names the cause.
    let for_bases = store.clone().outlasting_any_failure(OUTAGE);
    let writer = loop {
        match Writer::join(storage, store).await {
            Ok(writer) => break writer.through(&patient),
            Err(error @ Error::Unreachable(_)) => {
                tracing::warn!(%error, "the archive cannot begin yet")
            }
            Err(error) => return error,
        }
    };
    let streams = stream(&writer, &for_bases, sizes, base_period, health);
    select(pin!(writer.watch()), pin!(streams)).await.factor_first().0
}

/// Begins a new stream whenever one breaks.
async fn stream(
    writer: &Writer<'_>,
    for_bases: &Store,
    sizes: Sizes,
    base_period: Duration,
    health: &Health,
) -> Error {
    let Writer { storage, store, .. } = *writer;
    loop {
        let (follower, id) = (storage.follow(), new_id());
        let (base, open_run, has_recorded) = Default::default();
        let stream =
            Stream { writer, storage, store, sizes, health, id, base, open_run, has_recorded };
        let Err(error) = stream.run(&follower, for_bases, base_period).await;
        let is_the_stores = matches!(error, Error::Store { .. } | Error::CutListing { .. });
        if !is_the_stores
            && !matches!(error, Error::Storage(_) | Error::Upload(_) | Error::Damaged(_))
        {
            return error;
        }
        tracing::warn!(%error, "the archive has a gap from here until a new base is copied");
        // A hold that is not released lapses.
        let _ = timeout(STREAM_RETRY, follower.release()).await;
        sleep(STREAM_RETRY).await;
    }
}

struct Stream<'a> {
    writer: &'a Writer<'a>,
    storage: &'a Storage,
    store: &'a Store,
    sizes: Sizes,
    health: &'a Health,
    id: String,
    /// The last finished base, and a run that was open before it began.
    base: RefCell<Option<(String, usize)>>,
    open_run: Cell<usize>,
    has_recorded: Notify,
}

/// How far the logs had got at one time.
struct Step {
    moment: Option<(Cut, Entry)>,
    began: Instant,
    /// What was settled a little after the cut.
    ends: BTreeMap<LifeId, End>,
}

/// A moment whose objects are on their way.
struct Pending {
    entry: Entry,
    began: Instant,
    uploads: Vec<Upload>,
}

impl Stream<'_> {
    async fn run(
        &self,
        follower: &Follower,
        for_bases: &Store,
        base_period: Duration,
    ) -> Result<Infallible> {
        // A cut has little time, and must not queue behind the reads.
        let reader = self.storage.follow();
        let tail = Tail::start(follower, self.store, &self.id, self.sizes).await?.through(&reader);
        let ((found, uncopied), (copied, unrecorded)) =
            (channel(MOST_UNCOPIED), channel(MOST_IN_A_RECORD));
        let wanted = tail.wanted.clone();
        let Err(error) = futures::try_join!(
            self.cut(follower, &wanted, found),
            copy(tail, uncopied, copied, &self.open_run),
            self.record(unrecorded),
            self.take_bases(for_bases, base_period),
            self.audit(),
        );
        Err(error)
    }

    async fn audit(&self) -> Result<Infallible> {
        let (store, mut readback) = (self.store.clone().impatient(), Readback::default());
        self.has_recorded.notified().await;
        loop {
            let (began, mut is_ours, mut next) = (now(), false, None);
            let after_a_rest = || now() + AUDIT_PERIOD.max(4 * began.elapsed());
            let outcome = async {
                self.writer.mend(&store).await?;
                // A restore would take that backup instead.
                if store.get(manifest::NAME).await?.is_some() {
                    return Err(Error::NoArchive(store.place()));
                }
                let last = search::last(&store).await?;
                is_ours = last.moment.changes.id == self.id;
                let backup = Backup::of_moment(store.clone(), last).await?;
                readback.go_on(&backup, *next.insert(after_a_rest())).await
            };
            let outcome = outcome.await.or_else(|error| match planted!("archive-audits-nothing") {
                true => Ok(()),
                false => Err(error),
            });
            let verdict = outcome.as_ref().copied().map_err(Error::to_string);
            let is_news = self.health.audit.replace(Some(verdict.clone())) != Some(verdict);
            match outcome {
                Err(error @ Error::OtherDatabase(_)) => return Err(error),
                Err(error @ Error::Damaged(_)) if is_ours => {
                    tracing::error!(
                        "the place has lost an object that its last moment needs, or a part of one"
                    );
                    return Err(error);
                }
                Err(error) if is_news => tracing::error!(%error, "the archive cannot be restored"),
                _ => {}
            }
            sleep_until(next.unwrap_or_else(after_a_rest)).await;
        }
    }

    async fn take_bases(&self, store: &Store, period: Duration) -> Result<Infallible> {
        let mut retry = BASE_RETRY;
        loop {
            let mut first_run = self.open_run.get();
            tracing::info!("copying a base");
            let taken = take_base(self.storage, store, self.sizes, &|_, _| ()).await;
            self.health.base_failure.replace(taken.as_ref().err().map(Error::to_string));
            match taken {
                Ok((base, _)) => {
                    if planted!("archive-joins-its-base-late") {
                        first_run = self.open_run.get();
                    }
                    tracing::info!(base = base.id, stream = self.id, first_run, "copied a base");
                    if let Err(error) = base.require_no_loss() {
                        tracing::warn!(%error, "the base lacks a block");
                        self.health.base_failure.replace(Some(error.to_string()));
                    }
                    self.base.replace(Some((base.id, first_run)));
                    retry = BASE_RETRY;
                    sleep(period).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot copy a base");
                    sleep(retry).await;
                    retry = period.min(2 * retry);
                }
            }
        }
    }

    async fn cut(
        &self,
        follower: &Follower,
        wanted: &RefCell<Wanted>,
        mut found: Sender<Step>,
    ) -> Result<Infallible> {
        let mut last = Ends::read(self.store).await?.of_streams();
        loop {
            // The base is chosen first, so that none of it is ahead of the cut.
            let (began, base) = (now(), self.base.borrow().clone());
            let (wanted, mut moment) = (wanted.borrow().clone(), None);
            if let Some((base, first_run)) = base
                && let Some(cut) = follower.try_cut(&wanted).await?
            {
                let changes =
                    Changes { id: self.id.clone(), runs: first_run..first_run, pieces: 0 };
                let named =
                    Moment::new(&cut, level(self.storage).await?, base, changes).after(last);
                last = named.latest;
                self.health.postdated.set(named.is_postdated().then_some(last));
                moment = Some((cut.clone(), Entry::new(named, cut, self.storage)));
            }
            let ends = follower.hold(&wanted).await?;
            found.send(Step { moment, began, ends }).await.expect("both end together");
            sleep_until(began + CUT_PERIOD).await;
        }
    }

    async fn record(&self, found: Receiver<Pending>) -> Result<Infallible> {
        let mut batches = found.ready_chunks(MOST_IN_A_RECORD);
        loop {
            let batch = batches.next().await.expect("both end together");
            let (next, reached) = (now() + RECORD_PERIOD, batch.last().map(|it| it.began));
            let (moments, uploads): (Vec<_>, Vec<_>) =
                batch.into_iter().map(|it| (it.entry, it.uploads)).unzip();
            if planted!("archive-records-ahead-of-its-objects") {
                self.writer.record(&moments).await?;
            }
            try_join_all(uploads.concat()).await?;
            self.writer.record(&moments).await?;
            self.health.reached.set(reached);
            self.has_recorded.notify_one();
            sleep_until(next).await;
        }
    }
}

/// Copies the logs up to each step in turn, and tells its moment which objects hold them.
async fn copy(
    mut tail: Tail<'_>,
    mut steps: Receiver<Step>,
    mut copied: Sender<Pending>,
    open_run: &Cell<usize>,
) -> Result<Infallible> {
    loop {
        let Step { moment, began, ends } = steps.next().await.expect("both end together");
        if let Some((cut, mut entry)) = moment {
            tail.copy_up_to(&cut).await?;
            if planted!("archive-copies-past-its-cut") {
                tail.catch_up(&ends).await?;
            }
            let (uploads, changes) = (tail.mark().await?, &mut entry.moment.changes);
            (changes.runs.end, changes.pieces) = (tail.runs(), tail.pieces);
            copied.send(Pending { entry, began, uploads }).await.expect("both end together");
        }
        tail.catch_up(&ends).await?;
        open_run.set(tail.runs());
    }
}

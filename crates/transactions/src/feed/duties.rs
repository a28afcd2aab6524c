//! What a life does for the feed in the background. Messages only wake these tasks, so safety rests on none.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, planted, rare, sleep, timeout};
use baton_model::{Level, LifeId, Timestamp};
use futures::future::try_join;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::backlog::Backlog;
use super::lots::Gatherer;
use super::notebooks::Notebooks;
use super::setbacks::Sacrifices;
use super::{Loss, Position};
use crate::database::NodeState;
use crate::peers::Message;
use crate::watched::Watched;
use crate::{Database, Error, Result};

/// Rounds begin at most this often, which is also how often a life says that it has new notes.
const ROUND_SPACING: Duration = Duration::from_millis(20);
/// With no notes there is still a round this often, so that the horizon moves.
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// Whoever waits this long for the sealer's next round makes its own, and so learns what is wrong.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// Notes and old row versions pile up while no round succeeds.
const LONGEST_STALL: Duration = Duration::from_secs(600);

/// One worker gathers lots and another stores them. Both keep away from the first, which has the commits.
pub(crate) fn worker_for_feed(stage: usize) -> usize {
    let workers = baton_host::workers_for_clients();
    workers.end - 1 - stage % workers.len()
}

#[derive(Default)]
pub(crate) struct Duties {
    pub(super) notebooks: Notebooks,
    pub(super) sacrifices: Mutex<Sacrifices>,
    /// The time of the last round that this life knows to be durable.
    sealed: Watched<Timestamp>,
    pub(crate) backlog: Mutex<Backlog>,
    /// The end of the stream, as far as this life knows. It has that round.
    pub(super) end: Watched<Position>,
    /// No chunk that ends by here is left.
    pub(super) freed: Mutex<Position>,
    /// Whether the feed is on, and this life is to make its rounds.
    is_sealer: Watched<bool>,
    head_may_differ: Notify,
    has_own_notes: Notify,
    notes_may_be_spent: Notify,
    round_is_wanted: Notify,
}

impl Duties {
    /// Call it after a round or a new view.
    pub fn look_again(&self) {
        self.head_may_differ.notify_one();
    }

    /// Call it when a transaction with a note has committed here.
    pub fn note_commit(&self, at: Timestamp, bytes: u64) {
        self.backlog.lock().add(at, bytes);
        self.has_own_notes.notify_one();
    }

    pub fn ask_for_round(&self) {
        self.round_is_wanted.notify_one();
    }

    pub(super) fn sealed(&self) -> Timestamp {
        *self.sealed.lock()
    }

    /// After a lot that was begun at that time.
    async fn until_lot_is_due(&self, gatherer: &Gatherer, began: Instant) {
        if !gatherer.is_behind {
            baton_host::sleep_until(began + ROUND_SPACING).await;
            let _or_silence = timeout(IDLE_PERIOD, self.round_is_wanted.notified()).await;
        }
    }
}

impl NodeState {
    /// The oldest member has other chores.
    fn sealer(&self) -> LifeId {
        self.life.view().lives().take(2).last().unwrap_or(self.id)
    }

    /// Call it before the horizon first moves. Until the head has been read, any past may be needed.
    pub(crate) fn hold_horizon_for_feed(&self) {
        if self.life.view().level >= Level::THIRD && !planted!("feed-rule-1-horizon-is-not-held") {
            self.pipeline.pin_horizon(Some(Timestamp(0)));
        }
    }

    pub(super) fn announce_round(&self) {
        let view = self.life.view();
        view.lives().filter(|&it| it != self.id).for_each(|it| self.tell(it, &Message::Sealed));
        self.feed.look_again();
    }

    fn ask_sealer_for_round(&self) {
        match self.sealer() {
            sealer if sealer == self.id => self.feed.ask_for_round(),
            sealer => self.tell(sealer, &Message::Noted),
        }
    }

    pub(crate) async fn announce_notes(&self) -> Result<()> {
        loop {
            self.feed.has_own_notes.notified().await;
            self.ask_sealer_for_round();
            sleep(ROUND_SPACING / 2).await;
        }
    }

    /// Waits for the sealer's rounds to reach a snapshot, since another's would set them back. False if they stand still.
    pub(super) async fn await_sealer(&self, goal: Timestamp) -> bool {
        while let seen = self.feed.sealed()
            && seen < goal
        {
            self.ask_sealer_for_round();
            let next = self.feed.sealed.until(|sealed| (*sealed != seen).then_some(()));
            if timeout(PATIENCE, next).await.is_err() {
                rare!("feed: the sealer is awaited in vain");
                return false;
            }
        }
        true
    }

    /// Follows the head: holds the horizon there, and wakes readers.
    pub(crate) async fn follow_feed(self: &Arc<Self>) -> Result<()> {
        let (mut told, mut failing_since) = (None, None);
        loop {
            let outcome = self.follow_head().await;
            failing_since = failing_since.filter(|_| outcome.is_err());
            match outcome {
                Ok(true) => {
                    // A life that has just joined may have looked before the feed was on.
                    let view = Some(self.life.view().number);
                    if std::mem::replace(&mut told, view) != view {
                        self.announce_round();
                    }
                    if self.forest().lacks_room() {
                        self.carry_on(Box::pin(self.make_room_for_feed(0)).await)?;
                    }
                    let _or_silence =
                        timeout(IDLE_PERIOD, self.feed.head_may_differ.notified()).await;
                }
                Ok(false) => self.feed.head_may_differ.notified().await,
                Err(Error::Evicted) => return Err(Error::Evicted),
                Err(Error::Outage | Error::DiskFull | Error::SnapshotTooOld) => {
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
                Err(error) => {
                    let since = failing_since.get_or_insert_with(|| {
                        tracing::warn!(%error, "could not follow the change feed");
                        baton_host::now()
                    });
                    // Damage must not keep every old row version. A round notices if it has lost one.
                    if since.elapsed() > LONGEST_STALL || self.is_of_a_lost_block(&error).await {
                        self.pipeline.pin_horizon(None);
                    }
                    sleep(IDLE_PERIOD).await;
                }
            }
        }
    }

    /// Says whether the feed is on.
    async fn follow_head(self: &Arc<Self>) -> Result<bool> {
        let mut head = None;
        if self.life.view().level >= Level::THIRD {
            let statement = self.own_statement();
            head = statement.transaction().feed().await?.map(|feed| feed.head);
            if head.is_some() {
                statement.transaction().connection().confirm().await?;
            }
        }
        let is_on = head.is_some_and(|head| head.is_on);
        let held = head.filter(|_| is_on && !planted!("feed-rule-1-horizon-is-not-held"));
        self.pipeline.pin_horizon(held.map(|head| head.sealed));
        self.feed.is_sealer.update(|is_sealer| *is_sealer = is_on && self.sealer() == self.id);
        if let Some(head) = head {
            self.feed.end.update(|end| *end = head.end);
            self.feed.sealed.update(|sealed| *sealed = head.sealed);
            self.feed.backlog.lock().forget_by(head.sealed);
            self.feed.notes_may_be_spent.notify_one();
        }
        Ok(is_on)
    }

    /// Removes this life's notes that are sealed, and the trees of notes that are spent.
    pub(crate) async fn tend_notes(self: &Arc<Self>) -> Result<()> {
        let (mut swept, mut has_failed) = (None, false);
        loop {
            self.feed.notes_may_be_spent.notified().await;
            let (sealed, view) = (self.feed.sealed(), Some(self.life.view().number));
            let mut outcome = self.remove_own_notes(sealed).await;
            if swept != view && self.sealer() == self.id || self.feed.notebooks.are_any_closed() {
                match Box::pin(self.disown_spent_notes()).await {
                    Ok(trees) => {
                        trees.into_iter().for_each(|tree| self.sweeper.check_tree(tree));
                        swept = view;
                    }
                    Err(error) => outcome = Err(error),
                }
            }
            let is_news = !std::mem::replace(&mut has_failed, outcome.is_err());
            if has_failed {
                self.carry_on(outcome.or_else(|it| if is_news { Err(it) } else { Ok(()) }))?;
                sleep(IDLE_PERIOD).await;
                self.feed.notes_may_be_spent.notify_one();
            }
        }
    }

    pub(crate) async fn keep_sealing(self: &Arc<Self>) -> Result<()> {
        // What was sealed when a round first failed there, and when that was.
        let (database, mut stall) = (Database(self.clone()), None);
        loop {
            database.until_keeper_of_feed().await;
            let (mut gatherer, began) = (Gatherer::default(), baton_host::now());
            match database.seal_to(Some(Timestamp(0)), &mut gatherer, async |_| Ok(())).await {
                Ok(()) => Box::pin(database.seal_ahead(gatherer, began)).await,
                Err(Error::Evicted) => return Err(Error::Evicted),
                Err(error) => {
                    let sealed = self.feed.sealed();
                    stall.take_if(|(at, _)| *at != sealed);
                    let (_, since) = stall.get_or_insert_with(|| {
                        tracing::warn!(%error, "could not add to the change feed");
                        (sealed, baton_host::now())
                    });
                    if since.elapsed() > LONGEST_STALL {
                        self.carry_on(database.lose_all_slots(sealed, Loss::Stall).await)?;
                    }
                    // Each try at a full or failing disk may be long, and uses its last room.
                    let is_disks = matches!(error, Error::DiskFull | Error::Damaged(_));
                    sleep(if is_disks { IDLE_PERIOD } else { PAUSE_AFTER_FAILURE }).await;
                }
            }
        }
    }
}

impl Database {
    /// Goes on from a round, and gathers each lot while the last is being stored. It returns at any trouble, which the
    /// next round then meets under the head's lock, where a failure can be judged.
    async fn seal_ahead(&self, mut gatherer: Gatherer, mut began: Instant) {
        let (duties, mut last) = (&self.0.feed, None);
        loop {
            let store = async {
                let Some(lot) = last.take() else { return Ok(()) };
                let (database, (sender, stored)) = (self.clone(), oneshot::channel());
                self.0.life.spawn_on(worker_for_feed(1), async move || {
                    let _given_up = sender.send(database.store_lot(lot).await);
                });
                (stored.await == Ok(Ok(true))).then_some(()).ok_or(())
            };
            let gather = async {
                duties.until_lot_is_due(&gatherer, began).await;
                began = baton_host::now();
                if !*duties.is_sealer.lock() {
                    return Ok(None);
                }
                Ok(self.gather_ahead(&mut gatherer).await.ok().flatten())
            };
            let Ok(((), Some(next))) = try_join(store, gather).await else { return };
            last = Some(next);
        }
    }

    /// The stream is at least this long.
    pub fn known_end_of_feed(&self) -> Position {
        *self.0.feed.end.lock()
    }

    /// Returns once the feed is on, and its upkeep falls to this life.
    pub async fn until_keeper_of_feed(&self) {
        self.0.feed.is_sealer.until(|is_sealer| is_sealer.then_some(())).await;
    }
}

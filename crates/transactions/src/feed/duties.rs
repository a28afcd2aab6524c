//! What a life does for the feed in the background. Messages only wake these tasks, so safety rests on none.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{planted, sleep, timeout};
use baton_model::{Level, LifeId, Timestamp};
use baton_tree::Tree;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};

use super::{Loss, Position};
use crate::database::NodeState;
use crate::peers::Message;
use crate::watched::Watched;
use crate::{Database, Error, Result};

/// Rounds begin at most this often, which is also how often a life says that it has new notes.
const ROUND_SPACING: Duration = Duration::from_millis(20);
/// With no notes there is still a round this often, so that the horizon moves.
const IDLE_PERIOD: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// Notes and old row versions pile up while no round succeeds.
const LONGEST_STALL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Duties {
    /// This life's tree of notes.
    pub(super) notes: OnceCell<Tree>,
    /// The end of the stream, as far as this life knows.
    pub(super) end: Watched<Position>,
    /// No chunk that ends by here is left.
    pub(super) freed: Mutex<Position>,
    /// Whether the feed is on, and this life is to make its rounds.
    is_sealer: Watched<bool>,
    head_may_differ: Notify,
    has_own_notes: Notify,
    round_is_wanted: Notify,
}

impl Duties {
    /// Call it after a round or a new view.
    pub fn look_again(&self) {
        self.head_may_differ.notify_one();
    }

    /// Call it when a transaction with a note has committed here.
    pub fn note_commit(&self) {
        self.has_own_notes.notify_one();
    }

    pub fn ask_for_round(&self) {
        self.round_is_wanted.notify_one();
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

    pub(crate) async fn announce_notes(&self) -> Result<()> {
        loop {
            self.feed.has_own_notes.notified().await;
            match self.sealer() {
                sealer if sealer == self.id => self.feed.ask_for_round(),
                sealer => self.tell(sealer, &Message::Noted),
            }
            sleep(ROUND_SPACING / 2).await;
        }
    }

    /// Follows the head: holds the horizon there, wakes readers, and removes the notes that are sealed.
    pub(crate) async fn follow_feed(self: &Arc<Self>) -> Result<()> {
        let mut told = None;
        loop {
            match self.follow_head().await {
                Ok(true) => {
                    // A life that has just joined may have looked before the feed was on.
                    let view = Some(self.life.view().number);
                    if std::mem::replace(&mut told, view) != view {
                        self.announce_round();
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
                    tracing::warn!(%error, "could not follow the change feed");
                    // Damage must not keep every old row version. A round notices if it has lost one.
                    self.pipeline.pin_horizon(None);
                    let woken = self.feed.head_may_differ.notified();
                    let _or_silence = timeout(LONGEST_STALL, woken).await;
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
            if let Some(&tree) = self.feed.notes.get() {
                self.remove_notes(tree, head.sealed).await?;
            }
        }
        Ok(is_on)
    }

    pub(crate) async fn keep_sealing(self: &Arc<Self>) -> Result<()> {
        let (database, mut failing_since) = (Database(self.clone()), None);
        loop {
            database.until_keeper_of_feed().await;
            let began = baton_host::now();
            match database.seal_and(async |_| Ok(())).await {
                Ok(()) => {
                    failing_since = None;
                    baton_host::sleep_until(began + ROUND_SPACING).await;
                    let _or_silence =
                        timeout(IDLE_PERIOD, self.feed.round_is_wanted.notified()).await;
                }
                Err(Error::Evicted) => return Err(Error::Evicted),
                Err(error) => {
                    if failing_since.is_none() {
                        tracing::warn!(%error, "could not add to the change feed");
                    }
                    if failing_since.get_or_insert(began).elapsed() > LONGEST_STALL {
                        self.carry_on(database.lose_all_slots(None, Loss::Stall).await)?;
                    }
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        }
    }
}

impl Database {
    /// The stream is at least this long.
    pub fn known_end_of_feed(&self) -> Position {
        *self.0.feed.end.lock()
    }

    /// Returns once the feed is on, and its upkeep falls to this life.
    pub async fn until_keeper_of_feed(&self) {
        self.0.feed.is_sealer.until(|is_sealer| is_sealer.then_some(())).await;
    }
}

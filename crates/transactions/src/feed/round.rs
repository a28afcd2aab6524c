//! A round, which is one ordinary transaction under the lock of the feed's head. Any node may make one.

use std::time::Duration;

use baton_host::{planted, rare};
use baton_model::{LifeId, Timestamp};
use baton_tree::Tree;

use super::lots::{Gatherer, Lot};
use super::note::{self, Mark, Note, Part};
use super::setbacks::Setback;
use super::store::{COMMIT_BYTES, Feed, Stamp, afresh};
use super::sums::Sums;
use super::{Loss, Position, Stage};
use crate::errands::receipts::commit;
use crate::{Database, Isolation, Need, Result};

/// Consumers take lower numbers for PostgreSQL's special IDs.
const FIRST_NUMBER: u32 = 3;
/// A time in the stream that is further ahead came from a wild clock, which has been corrected.
const MAX_LEAD: Duration = Duration::from_secs(3600);

impl Feed {
    /// Whether lives have been skipped since the last round, and whether the database has got a new ID. Two mirrors
    /// that go on without the third do the first, three at new addresses the second, and a restore both.
    fn breaks(&self) -> [bool; 2] {
        let life = &self.transaction().node().life;
        let has_skipped = life.view().last_life.has_skipped_since(self.head.last_life);
        let is_renamed =
            life.database() != self.head.identity && !planted!("feed-rule-2-copy-unnoticed");
        [has_skipped, is_renamed].map(|it| it && !planted!("feed-rule-2-restore-unnoticed"))
    }

    /// Whether the database may have gone on from an earlier point since the last round.
    pub(super) fn may_have_gone_back(&self) -> bool {
        self.breaks().contains(&true)
    }

    /// None while no slot would get their notes.
    pub(super) async fn notes_to_harvest(&self) -> Result<Vec<(LifeId, Tree)>> {
        if self.slots().await?.iter().all(|slot| slot.stage != Stage::Ready) {
            return Ok(Vec::new());
        } else if self.transaction().node().horizon.get() > self.head.sealed {
            rare!("feed: the horizon has passed the last round");
        }
        self.trees_of_notes().await
    }

    /// Makes a leap if one is due, and returns the trees whose notes are to be sealed.
    async fn begin_round(&mut self) -> Result<Vec<(LifeId, Tree)>> {
        let is_restored = self.breaks() == [true; 2];
        if is_restored {
            self.lose_all(Loss::Restore).await?;
        }
        if self.may_have_gone_back() {
            rare!("feed: the stream leaps");
            let leap = self.leap().await?;
            self.put_slots_in_doubt(leap).await?;
        }
        let life = self.transaction().node().life.clone();
        self.head.identity = life.database();
        self.head.last_life = self.head.last_life.max(life.view().last_life);
        if self.head.time > life.storage().time().read().after(MAX_LEAD).0 / 1000 {
            self.head.time = 0;
        }
        if is_restored { Ok(Vec::new()) } else { self.notes_to_harvest().await }
    }

    async fn append_lot(&mut self, Lot { until, notes, lengths, mut sums, .. }: Lot) -> Result<()> {
        let mut before = Vec::new();
        for (note, length) in notes.into_iter().zip(lengths) {
            self.append_note(&note, length, &mut sums, &mut before).await?;
        }
        self.head.sealed = until;
        self.store_chunk().await
    }

    /// `length` counts the rows that follow its marks, for which `before` is room.
    async fn append_note(
        &mut self,
        note @ Note { cover, .. }: &Note,
        length: u64,
        sums: &mut Sums,
        before: &mut Vec<u8>,
    ) -> Result<()> {
        let (first, head) = (self.end(), &mut self.head);
        head.number = head.number.wrapping_add(1).max(FIRST_NUMBER);
        head.time = head.time.max(cover.time);
        let commit = first + Stamp::BYTES as u64 + length;
        let stamp =
            Stamp { commit, database: cover.database, number: head.number, time: head.time };
        self.append(first, &stamp.to_bytes()).await?;
        let mut parts = note.parts(&self.statement);
        while let Some(part) = parts.next().await? {
            match part {
                Part::Plain(bytes) => self.append(first, bytes).await?,
                Part::Mark(mark) => {
                    sums.add(&part, before)?;
                    for bytes in [&Mark::heading(mark.len() + before.len())[..], mark, before] {
                        self.append(first, bytes).await?;
                    }
                }
            }
        }
        if self.end() != commit {
            return Err(note::malformed());
        }
        self.append(first, &[0; COMMIT_BYTES]).await
    }

    async fn finish_round(mut self) -> Result<()> {
        self.save().await?;
        commit(&self.statement).await?;
        self.transaction().node().announce_round();
        Ok(())
    }
}

impl Database {
    /// Brings the stream up to a snapshot that is taken now, and does `then` in the last round's transaction.
    pub(super) async fn seal_and<T>(
        &self,
        then: impl AsyncFnMut(&mut Feed) -> Result<T>,
    ) -> Result<T> {
        self.seal_to(None, &mut Gatherer::default(), then).await
    }

    /// The same up to a `goal`, if that is given. It makes at least one round.
    pub(super) async fn seal_to<T>(
        &self,
        mut goal: Option<Timestamp>,
        gatherer: &mut Gatherer,
        mut then: impl AsyncFnMut(&mut Feed) -> Result<T>,
    ) -> Result<T> {
        let mut gap_at = None;
        loop {
            let round =
                async || Box::pin(self.round(gatherer, &mut goal, &mut gap_at, &mut then)).await;
            if let Some(done) = afresh(round).await? {
                return Ok(done);
            }
        }
    }

    /// `None` if it takes another to reach the `goal`, which is the first one's snapshot.
    async fn round<T>(
        &self,
        gatherer: &mut Gatherer,
        goal: &mut Option<Timestamp>,
        gap_at: &mut Option<Timestamp>,
        then: &mut impl AsyncFnMut(&mut Feed) -> Result<T>,
    ) -> Result<Option<T>> {
        let transaction = self.connect().begin(Isolation::ReadCommitted);
        // It moves only what has been written already, and lets that be freed.
        let _need = transaction.connection().declare_need(Need::Vital);
        let mut feed = transaction.lock_feed().await?;
        let (before, now, mut bytes) = (feed.head.sealed, feed.statement.snapshot().await?, 0);
        let (goal, trees) = (*goal.get_or_insert(now), feed.begin_round().await?);
        let seal = async {
            let lot = gatherer.gather(&feed.statement, &trees, before).await?;
            bytes = lot.lengths.iter().sum();
            feed.append_lot(lot).await
        };
        if let Err(error) = seal.await {
            transaction.rollback();
            match self.0.setback(&error).await {
                Setback::Gap if gap_at.replace(before) != Some(before) => {
                    tracing::warn!(cause = %error, "the change feed has a gap");
                    return self.lose_all_slots(before, Loss::Gap).await.map(|()| None);
                }
                Setback::NoRoom => self.0.make_room_for_feed(bytes).await?,
                Setback::Gap | Setback::Later => {}
            }
            return Err(error);
        }
        let done = if feed.head.sealed >= goal { Some(then(&mut feed).await?) } else { None };
        feed.finish_round().await.map(|()| done)
    }

    /// The lot that follows the gatherer's last. `None` if no slot would get it.
    pub(super) async fn gather_ahead(&self, gatherer: &mut Gatherer) -> Result<Option<Lot>> {
        let statement = self.0.own_statement();
        let Some(feed) = statement.transaction().feed().await? else { return Ok(None) };
        let trees = feed.notes_to_harvest().await?;
        if trees.is_empty() || feed.head.sealed > gatherer.reached {
            return Ok(None);
        }
        gatherer.gather(&feed.statement, &trees, gatherer.reached).await.map(Some)
    }

    /// Makes a round of a lot that was gathered ahead. False if another has made one since, or a leap is due.
    pub(super) async fn store_lot(&self, lot: Lot) -> Result<bool> {
        let transaction = self.connect().begin(Isolation::ReadCommitted);
        let _need = transaction.connection().declare_need(Need::Vital);
        let mut feed = transaction.lock_feed().await?;
        let is_next = feed.head.sealed == lot.after || planted!("feed-lot-is-stored-twice");
        if !is_next || feed.may_have_gone_back() || feed.begin_round().await?.is_empty() {
            rare!("feed: a lot is gathered in vain");
            return Ok(false);
        }
        feed.append_lot(lot).await?;
        feed.finish_round().await.map(|()| true)
    }

    /// The end of the stream, once that has every transaction which has been acknowledged so far (rule 6).
    pub async fn seal_feed(&self) -> Result<Position> {
        let transaction = self.connect().begin(Isolation::ReadCommitted);
        let goal = match transaction.feed().await? {
            Some(feed) if feed.may_have_gone_back() => None,
            Some(feed) if feed.head.is_on && !planted!("feed-rule-6-position-is-stale") => {
                Some(feed.statement.snapshot().await?)
            }
            feed => {
                transaction.connection().confirm().await?;
                return Ok(feed.map_or_else(|| self.0.position_without_feed(), |it| it.end()));
            }
        };
        drop(transaction);
        match goal {
            Some(goal) if self.0.await_sealer(goal).await => Ok(self.known_end_of_feed()),
            _ => self.seal_to(goal, &mut Gatherer::default(), async |feed| Ok(feed.end())).await,
        }
    }
}

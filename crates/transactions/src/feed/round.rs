//! A round, which is one ordinary transaction under the lock of the feed's head. Any node may make one.

use std::time::Duration;

use baton_host::{planted, rare};
use baton_model::{LifeId, Timestamp};
use baton_tree::Tree;

use super::note::{self, Mark, Note, Part};
use super::setbacks::Setback;
use super::store::{COMMIT_BYTES, Feed, Stamp, afresh};
use super::sums::Runs;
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

    /// Appends the notes that had committed by `now`, or the first of them. It counts their bytes beforehand.
    async fn seal(
        &mut self,
        trees: &[(LifeId, Tree)],
        now: Timestamp,
        bytes: &mut u64,
    ) -> Result<()> {
        let harvest = self.transaction().node().harvest(trees, (self.head.sealed, now)).await?;
        let mut notes = Vec::from_iter(harvest.notes.into_values());
        *bytes = notes.iter().map(Note::length).sum();
        if planted!("feed-sealed-in-order-of-ids") {
            notes.sort_by_key(|note| note.xid);
        }
        let mut rest = &notes[..];
        while !rest.is_empty() {
            rest = &rest[self.append_some(rest).await?..];
        }
        if harvest.until < now {
            rare!("feed: a round leaves notes to the next");
        }
        self.head.sealed = harvest.until;
        self.store_chunk().await
    }

    /// Returns how many of the notes it has appended.
    async fn append_some(&mut self, notes: &[Note]) -> Result<usize> {
        let (mut runs, mut count) = (Runs::default(), 0);
        while count < notes.len() && !runs.is_full() {
            runs.survey(&self.statement, &notes[count]).await?;
            count += 1;
        }
        let mut rows = runs.fetch(self.transaction().node()).await?;
        // A transaction's stamp says where it ends, so each sum is made once ahead, for its length.
        let mut trials = rows.clone();
        for note in &notes[..count] {
            let mut length = note.length();
            if note.cover.has_additions {
                let mut parts = note.parts(&self.statement);
                while let Some(part) = parts.next().await? {
                    length += runs.add(&mut trials, note.committed, &part)?.len() as u64;
                }
            }
            self.append_note(note, length, |part| runs.add(&mut rows, note.committed, part))
                .await?;
        }
        Ok(count)
    }

    /// `row_for` gives what follows a mark, and `length` counts that too.
    async fn append_note(
        &mut self,
        note @ Note { cover, .. }: &Note,
        length: u64,
        mut row_for: impl FnMut(&Part) -> Result<Vec<u8>>,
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
            match &part {
                Part::Plain(bytes) => self.append(first, bytes).await?,
                Part::Mark(mark) => {
                    let row = row_for(&part)?;
                    for bytes in [&Mark::heading(mark.len() + row.len())[..], mark, &row] {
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
}

impl Database {
    /// Brings the stream up to a snapshot that is taken now, and does `then` in the last round's transaction.
    pub(super) async fn seal_and<T>(
        &self,
        mut then: impl AsyncFnMut(&mut Feed) -> Result<T>,
    ) -> Result<T> {
        let (mut goal, mut gap_at) = (None, None);
        loop {
            if let Some(done) =
                afresh(async || Box::pin(self.round(&mut goal, &mut gap_at, &mut then)).await)
                    .await?
            {
                return Ok(done);
            }
        }
    }

    /// `None` if it takes another to reach the `goal`, which is the first one's snapshot.
    async fn round<T>(
        &self,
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
        if let Err(error) = feed.seal(&trees, now, &mut bytes).await {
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
        feed.save().await?;
        commit(&feed.statement).await?;
        self.0.announce_round();
        Ok(done)
    }

    /// The end of the stream, once that has every transaction which has been acknowledged so far (rule 6).
    pub async fn seal_feed(&self) -> Result<Position> {
        let transaction = self.connect().begin(Isolation::ReadCommitted);
        let feed = transaction.feed().await?;
        match feed.map(|feed| (feed.head.is_on || feed.may_have_gone_back(), feed.end())) {
            Some((true, _)) if !planted!("feed-rule-6-position-is-stale") => {
                drop(transaction);
                self.seal_and(async |feed| Ok(feed.end())).await
            }
            known => {
                transaction.connection().confirm().await?;
                Ok(known.map_or_else(|| self.0.position_without_feed(), |(_, end)| end))
            }
        }
    }
}

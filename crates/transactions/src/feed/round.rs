//! A round, which is one ordinary transaction under the lock of the feed's head. Any node may make one.

use baton_host::{planted, rare};

use super::harvest::Harvest;
use super::note::{self, Mark, Note, Part};
use super::store::{COMMIT_BYTES, Feed, Stamp};
use super::sums::Runs;
use super::{Loss, Position, Stage};
use crate::errands::receipts::commit;
use crate::{Database, Error, Isolation, Need, Result};

/// Consumers take lower numbers for PostgreSQL's special IDs.
const FIRST_NUMBER: u32 = 3;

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

    /// Says whether the stream has come up to the snapshot.
    async fn seal(&mut self, dead: impl Fn(baton_model::LifeId) -> bool) -> Result<bool> {
        let (now, trees) = (self.statement.snapshot().await?, self.trees_of_notes().await?);
        let mut harvest = Harvest::empty(now);
        let identity = self.transaction().node().life.database();
        let is_restored = self.breaks() == [true; 2];
        if is_restored {
            self.lose_all(Loss::Restore).await?;
        }
        if self.may_have_gone_back() {
            rare!("feed: the stream leaps");
            let leap = self.leap().await?;
            self.put_slots_in_doubt(leap).await?;
        }
        if !is_restored && self.slots().await?.iter().any(|slot| slot.stage == Stage::Ready) {
            if self.transaction().node().horizon.get() > self.head.sealed {
                rare!("feed: the horizon has passed the last round");
            }
            harvest = self.transaction().node().harvest(&trees, (self.head.sealed, now)).await?;
        }
        let mut notes = Vec::from_iter(harvest.notes.into_values());
        if planted!("feed-sealed-in-order-of-ids") {
            notes.sort_by_key(|note| note.xid);
        }
        let mut rest = &notes[..];
        while !rest.is_empty() {
            rest = &rest[self.append_some(rest).await?..];
        }
        for (life, tree) in trees.into_iter().filter(|it| dead(it.0) && harvest.until == now) {
            rare!("feed: a dead life's notes are all sealed");
            self.drop_notes(life, tree).await?;
        }
        (self.head.sealed, self.head.identity) = (harvest.until, identity);
        self.head.last_life =
            self.head.last_life.max(self.transaction().node().life.view().last_life);
        self.save().await.map(|()| harvest.until == now)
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
            let mut length = note.cover.stored + note.end.len() as u64;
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
    /// Brings the stream up to a snapshot that is taken now, and does `then` in the same transaction.
    pub(super) async fn seal_and<T>(
        &self,
        mut then: impl AsyncFnMut(&Feed) -> Result<T>,
    ) -> Result<T> {
        loop {
            let transaction = self.connect().begin(Isolation::ReadCommitted);
            // It moves only what has been written already, and lets that be freed.
            let _need = transaction.connection().declare_need(Need::Vital);
            // A life that this view fences has made its last commit before the snapshot.
            let view = self.0.life.view();
            let mut feed = transaction.lock_feed().await?;
            let before = feed.head;
            let done = match feed.seal(|life| view.fences(life)).await {
                Ok(true) => Some(then(&feed).await?),
                Ok(false) => None,
                Err(gap @ (Error::SnapshotTooOld | Error::Damaged(_) | Error::TreeDropped)) => {
                    transaction.rollback();
                    tracing::warn!(cause = %gap, "the change feed has a gap");
                    self.lose_all_slots(Some(before.sealed), Loss::Gap).await?;
                    continue;
                }
                Err(error) => return Err(error),
            };
            commit(&feed.statement).await?;
            self.0.announce_round();
            if let Some(done) = done {
                return Ok(done);
            }
        }
    }

    /// Returns once no round will read a tree whose drop has committed (rule 8).
    pub(crate) async fn seal_before_drop(&self) -> Result<()> {
        if planted!("feed-rule-8-tree-is-dropped-early") {
            return Ok(());
        }
        match self.seal_feed().await {
            Err(passing @ (Error::Evicted | Error::DiskFull | Error::Outage)) => Err(passing),
            // A damaged feed must not keep the tree. A round that needs it loses the slots.
            _ => Ok(()),
        }
    }

    /// The end of the stream, once that has every transaction which has been acknowledged so far (rule 6).
    pub async fn seal_feed(&self) -> Result<Position> {
        let transaction = self.connect().begin(Isolation::ReadCommitted);
        match transaction.feed().await?.map(|feed| feed.head) {
            Some(head) if head.is_on && !planted!("feed-rule-6-position-is-stale") => {
                drop(transaction);
                self.seal_and(async |feed| Ok(feed.end())).await
            }
            head => {
                transaction.connection().confirm().await?;
                Ok(head.map_or(super::store::FIRST_POSITION, |head| head.end))
            }
        }
    }
}

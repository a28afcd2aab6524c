//! Slots. Each is a row, and so outlasts any node.
//!
//! Whoever uses one has a [`Claim`], which is an ID that never commits. The row names that, so the slot is free
//! again as soon as the claim is dropped or its life is fenced.

use std::ops::Range;
use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::Timestamp;
use serde::{Deserialize, Serialize};

use super::store::{COMMIT_BYTES, Feed, LATEST, SLOTS, afresh, decode, encode, malformed};
use super::{Cursor, Position};
use crate::commit::status::{Inquiry, Report};
use crate::commit::writers::Writer;
use crate::errands::receipts::commit;
use crate::{Database, Found, Isolation, Need, Result, Sight, Statement, Transaction, Xid};

/// Each round reads them all.
const MAX_SLOTS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub name: String,
    pub database: u32,
    pub stage: Stage,
    /// Its consumer has all the transactions whose commits are below this.
    pub confirmed: Position,
    /// It goes with its claim.
    pub is_temporary: bool,
    /// The last claim, with the process ID of its session.
    holder: (Xid, i32),
    /// The leaps that it has yet to pass (rule 2).
    leaps: Vec<Range<Position>>,
    /// Where the first leap begins since it was made or last resumed. Nothing is read from it meanwhile.
    pub doubt: Option<Position>,
}

impl Slot {
    /// How many bytes of the stream it needs, if that ends here.
    pub fn lag(&self, end: Position) -> u64 {
        end.saturating_sub(
            self.confirmed + self.leaps.iter().map(|it| it.end - it.start).sum::<u64>(),
        )
    }

    /// Whether a consumer that has got this far has seen a round that the database has lost.
    fn is_refuted_by(&self, position: Position) -> bool {
        let is_within = |leap: &Range<Position>| {
            leap.start + (COMMIT_BYTES as u64) < position && position < leap.end
        };
        self.leaps.iter().any(is_within) && !planted!("feed-rule-2-lost-position-is-served")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It has no position yet, and goes with its claim.
    Reserved,
    Ready,
    Lost(Loss),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Loss {
    #[error("it fell behind by more than max_slot_wal_keep_size")]
    Lag,
    #[error("it was the slowest when the disk was full")]
    FullDisk,
    #[error("the database was restored, or has gone on without some commits")]
    Restore,
    #[error("some changes, or the order of their commits, could not be read")]
    Gap,
    #[error("no change could be added to the stream for ten minutes")]
    Stall,
}

/// Why a slot can't be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Absent,
    Exists,
    TooMany(usize),
    OfAnotherDatabase,
    /// By the session with this process ID.
    Held(i32),
    Lost(Loss),
    /// The stream ends at this position, which is before the one that was given.
    Beyond(Position),
    /// The stream leaps at this position, and the slot's reader may have got more than that before.
    InDoubt(Position),
}

/// The right to use one slot.
pub struct Claim {
    pub(super) database: Database,
    writer: Arc<Writer>,
    name: String,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.database.0.writers.abort(&self.writer);
    }
}

fn key(name: &str) -> Vec<u8> {
    [&[SLOTS], name.as_bytes()].concat()
}

/// A slot's row under its lock, in a transaction of its own.
struct LockedSlot {
    feed: Feed,
    slot: Slot,
    _need: crate::NeedScope,
}

impl LockedSlot {
    async fn save(self) -> Result<()> {
        self.feed.put_slot(&self.slot).await?;
        commit(&self.feed.statement).await
    }

    /// An answer must not rest on a commit that may yet be lost.
    async fn refuse<T>(self, refusal: Refusal) -> Result<Result<T, Refusal>> {
        self.feed.transaction().connection().confirm().await.map(|()| Err(refusal))
    }
}

impl Feed {
    pub async fn slots(&self) -> Result<Vec<Slot>> {
        let (mut rows, mut slots) = (self.scan(vec![SLOTS]), Vec::new());
        while let Some(row) = rows.next().await? {
            slots.push(decode(row.value)?);
        }
        Ok(slots)
    }

    /// The process ID of the session that is using a slot.
    pub async fn user_of(&self, Slot { holder: (claim, pid), .. }: &Slot) -> Result<Option<i32>> {
        let report = self.transaction().node().inquire(*claim, Inquiry::Now).await?;
        Ok(matches!(report, Report::Open { .. }).then_some(*pid))
    }

    async fn lock_slot(&self, name: &str) -> Result<Option<Slot>> {
        match self.transaction().statement().lock(self.tree, &key(name), LATEST).await? {
            Found::Row(row) => decode(&row.value).map(Some),
            _ => Ok(None),
        }
    }

    async fn put_slot(&self, slot: &Slot) -> Result<()> {
        self.transaction().put(self.tree, &key(&slot.name), &encode(slot)).await
    }

    /// Marks a slot as lost, unless `is_due` no longer holds under its lock.
    pub(super) async fn lose(
        &self,
        name: &str,
        loss: Loss,
        is_due: impl Fn(&Slot) -> bool,
    ) -> Result<()> {
        if let Some(slot) = self.lock_slot(name).await?
            && slot.stage == Stage::Ready
            && is_due(&slot)
        {
            tracing::warn!(slot = name, cause = %loss, "a replication slot is lost");
            self.put_slot(&Slot { stage: Stage::Lost(loss), ..slot }).await?;
        }
        Ok(())
    }

    pub(super) async fn lose_all(&self, loss: Loss) -> Result<()> {
        for slot in self.slots().await? {
            self.lose(&slot.name, loss, |_| true).await?;
        }
        Ok(())
    }

    pub(super) async fn lose_those_before(&self, position: Position) -> Result<()> {
        for slot in self.slots().await? {
            self.lose(&slot.name, Loss::Gap, |it| it.confirmed < position).await?;
        }
        Ok(())
    }

    pub(super) async fn put_slots_in_doubt(&self, leap: Range<Position>) -> Result<()> {
        for Slot { name, .. } in self.slots().await? {
            if let Some(mut slot) =
                self.lock_slot(&name).await?.filter(|it| it.stage == Stage::Ready)
            {
                tracing::warn!(slot = name, "a replication slot is in doubt, until it is resumed");
                slot.doubt.get_or_insert(leap.start);
                slot.leaps.push(leap.clone());
                self.put_slot(&slot).await?;
            }
        }
        Ok(())
    }

    /// The position from which some slot needs the stream.
    pub(super) fn slowest(&self, slots: &[Slot]) -> Position {
        let ready = slots.iter().filter(|slot| slot.stage == Stage::Ready);
        ready.map(|slot| slot.confirmed).min().unwrap_or(self.end())
    }

    /// Drops the slots that nobody can use again, and loses those that are too far behind. `limit` says how far each
    /// database's may lag, or `None` if that is gone. The feed must be locked.
    pub async fn retain(&self, limit: impl Fn(u32) -> Option<u64>) -> Result<()> {
        let unsealed = self.unsealed_bytes().await?;
        for slot in self.slots().await? {
            let is_tied = slot.is_temporary || slot.stage == Stage::Reserved;
            let is_orphan = is_tied && self.user_of(&slot).await?.is_none();
            let Some(most) = limit(slot.database).filter(|_| !is_orphan) else {
                if self.lock_slot(&slot.name).await?.as_ref() == Some(&slot) {
                    rare!("feed: a slot goes with its claim");
                    self.transaction().delete(self.tree, &key(&slot.name)).await?;
                }
                continue;
            };
            let is_due = |it: &Slot| it.lag(self.end()) + unsealed > most;
            if slot.stage == Stage::Ready && is_due(&slot) {
                self.lose(&slot.name, Loss::Lag, is_due).await?;
            }
        }
        Ok(())
    }

    /// Frees some of what no slot needs. The feed must be locked. False if there is more.
    pub async fn free(&self) -> Result<bool> {
        self.free_before(self.slowest(&self.slots().await?)).await
    }

    /// Turns the feed off, which must be locked, and have no slots and no writers.
    pub async fn stop(&mut self) -> Result<()> {
        self.head.is_on = false;
        self.save().await
    }
}

impl Database {
    fn own_transaction(&self) -> Transaction {
        self.connect().begin(Isolation::ReadCommitted)
    }

    fn new_claim(&self, transaction: &Transaction, name: &str) -> Claim {
        let writer = self.0.writers.begin_holder(transaction.connection().0.session.id);
        Claim { database: self.clone(), writer, name: name.to_owned() }
    }

    /// Unless a round has been made since the one at `sealed`.
    pub(super) async fn lose_all_slots(&self, sealed: Timestamp, loss: Loss) -> Result<()> {
        let transaction = self.own_transaction();
        let _need = transaction.connection().declare_need(Need::Vital);
        let feed = transaction.lock_feed().await?;
        if sealed == feed.head.sealed {
            feed.lose_all(loss).await?;
        }
        commit(&feed.statement).await
    }

    /// The same as [`Self::lock_slot`], once any leap that is due has been made. No life outlasts what causes one.
    async fn lock_slot_after_leaps(&self, name: &str) -> Result<Option<LockedSlot>> {
        if self.own_transaction().feed().await?.is_some_and(|feed| feed.may_have_gone_back()) {
            self.seal_feed().await?;
        }
        self.lock_slot(name).await
    }

    async fn lock_slot(&self, name: &str) -> Result<Option<LockedSlot>> {
        let transaction = self.own_transaction();
        let _need = transaction.connection().declare_need(Need::Vital);
        if let Some(feed) = transaction.feed().await?
            && let Some(slot) = feed.lock_slot(name).await?
        {
            return Ok(Some(LockedSlot { feed, slot, _need }));
        }
        transaction.connection().confirm().await.map(|()| None)
    }

    /// Takes a name for a new slot, and turns the feed on. See [`Claim::start`].
    pub async fn reserve_slot(
        &self,
        name: &str,
        (database, pid): (u32, i32),
        is_temporary: bool,
    ) -> Result<Result<Claim, Refusal>> {
        let transaction = self.own_transaction();
        let mut feed = transaction.lock_feed().await?;
        let refusal = match feed.lock_slot(name).await? {
            Some(old) if !old.is_temporary && old.stage != Stage::Reserved => Some(Refusal::Exists),
            Some(old) => feed.user_of(&old).await?.map(|_| Refusal::Exists),
            None => (feed.slots().await?.len() >= MAX_SLOTS).then_some(Refusal::TooMany(MAX_SLOTS)),
        };
        if let Some(refusal) = refusal {
            return transaction.connection().confirm().await.map(|()| Err(refusal));
        }
        let claim = self.new_claim(&transaction, name);
        let (name, holder) = (name.to_owned(), (claim.writer.xid, pid));
        let (stage, confirmed) = (Stage::Reserved, feed.end());
        let (leaps, doubt) = Default::default();
        let slot = Slot { name, database, stage, confirmed, is_temporary, holder, leaps, doubt };
        feed.put_slot(&slot).await?;
        if !feed.head.is_on {
            (feed.head.is_on, feed.head.sealed) = (true, feed.statement.snapshot().await?);
            feed.save().await?;
        }
        // Its caller may give up, but the members must hear of the commit.
        let (node, (sender, committed)) = (self.0.clone(), tokio::sync::oneshot::channel());
        self.0.life.spawn(async move {
            let _given_up = sender.send(commit(&feed.statement).await);
            node.announce_round();
        });
        committed.await.or(Err(crate::Error::Evicted))?.map(|()| Ok(claim))
    }

    /// With no `database`, the slot may be any's.
    pub async fn claim_slot(
        &self,
        name: &str,
        (database, pid): (Option<u32>, i32),
    ) -> Result<Result<Claim, Refusal>> {
        let Some(mut locked) = self.lock_slot_after_leaps(name).await? else {
            return Ok(Err(Refusal::Absent));
        };
        let LockedSlot { feed, slot, .. } = &mut locked;
        if let Some(pid) = feed.user_of(slot).await? {
            return locked.refuse(Refusal::Held(pid)).await;
        } else if slot.is_temporary || slot.stage == Stage::Reserved {
            return locked.refuse(Refusal::Absent).await;
        } else if database.is_some_and(|database| database != slot.database) {
            return locked.refuse(Refusal::OfAnotherDatabase).await;
        }
        let claim = self.new_claim(feed.transaction(), name);
        slot.holder = (claim.writer.xid, pid);
        locked.save().await.map(|()| Ok(claim))
    }

    /// Ends a slot's doubt, and moves nothing. It takes no claim, since the slot's consumer keeps trying for that.
    pub async fn resume_slot(&self, name: &str) -> Result<Result<(), Refusal>> {
        let Some(mut locked) = self.lock_slot_after_leaps(name).await? else {
            return Ok(Err(Refusal::Absent));
        };
        if let Stage::Lost(loss) = locked.slot.stage {
            return locked.refuse(Refusal::Lost(loss)).await;
        }
        locked.slot.doubt = None;
        locked.save().await.map(Ok)
    }
}

impl Claim {
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The feed as of now, and the slot if it can be read from.
    pub(super) async fn look(&self) -> Result<(Feed, Result<Slot, Refusal>)> {
        let transaction = self.database.own_transaction();
        let feed = transaction.feed().await?.ok_or_else(malformed)?;
        let row = feed.statement.get(feed.tree, &key(&self.name), Sight::Snapshot).await?;
        let slot = row.map(|row| decode::<Slot>(&row.value)).transpose()?;
        let slot = match slot.filter(|slot| slot.holder.0 == self.writer.xid) {
            None => Err(Refusal::Absent),
            Some(Slot { stage: Stage::Lost(loss), .. }) => Err(Refusal::Lost(loss)),
            Some(slot) => Ok(slot),
        };
        // Nothing is shown of a round that may yet be lost.
        transaction.connection().confirm().await.map(|()| (feed, slot))
    }

    /// Gives a reserved slot its position. From there on, the stream has just the transactions that the statement
    /// doesn't show (rule 7). Every transaction that may yet commit must be recording its changes by now.
    pub async fn start(&self) -> Result<Result<(Position, Statement), Refusal>> {
        let start = async |feed: &mut Feed| {
            let slot = feed.lock_slot(&self.name).await?;
            let Some(slot) = slot.filter(|slot| slot.holder.0 == self.writer.xid) else {
                return Ok(Err(Refusal::Absent));
            };
            feed.step().await?;
            feed.put_slot(&Slot { stage: Stage::Ready, confirmed: feed.end(), ..slot }).await?;
            let reader = self.database.connect().begin(Isolation::RepeatableRead);
            if !planted!("feed-rule-7-snapshot-is-later") {
                reader.read_as_of(feed.head.sealed);
            }
            Ok(Ok((feed.end(), reader.statement())))
        };
        self.database.seal_and(start).await
    }

    /// Lets the stream before this position go, as far as there is one. Returns the slot's new position.
    pub async fn confirm(&self, position: Position) -> Result<Result<Position, Refusal>> {
        let Some(mut locked) = self.database.lock_slot(&self.name).await? else {
            return Ok(Err(Refusal::Absent));
        };
        let slot = &mut locked.slot;
        if slot.holder.0 != self.writer.xid {
            return locked.refuse(Refusal::Absent).await;
        } else if let Stage::Lost(loss) = slot.stage {
            return locked.refuse(Refusal::Lost(loss)).await;
        } else if slot.is_refuted_by(position) {
            locked.feed.lose(&self.name, Loss::Restore, |_| true).await?;
            return commit(&locked.feed.statement)
                .await
                .map(|()| Err(Refusal::Lost(Loss::Restore)));
        }
        let confirmed = slot.confirmed.max(position.min(locked.feed.end()));
        slot.confirmed = confirmed;
        slot.leaps.retain(|leap| leap.end > confirmed);
        locked.save().await.map(|()| Ok(confirmed))
    }

    pub async fn drop_slot(&self) -> Result<()> {
        let locked = self.database.lock_slot(&self.name).await?;
        if let Some(LockedSlot { feed, _need, .. }) =
            locked.filter(|it| it.slot.holder.0 == self.writer.xid)
        {
            feed.transaction().delete(feed.tree, &key(&self.name)).await?;
            commit(&feed.statement).await?;
        }
        Ok(())
    }

    /// Reads on from the higher of this position and the slot's (rule 4).
    pub async fn read_from(&self, position: Position) -> Result<Result<Cursor<'_>, Refusal>> {
        afresh(async || self.open_cursor(position).await).await
    }

    async fn open_cursor(&self, position: Position) -> Result<Result<Cursor<'_>, Refusal>> {
        let (feed, slot) = self.look().await?;
        match slot {
            Ok(slot) if slot.is_refuted_by(position) => {
                Ok(Err(self.confirm(position).await?.err().unwrap_or(Refusal::Absent)))
            }
            Ok(Slot { doubt: Some(leap), .. })
                if !planted!("feed-rule-2-doubted-slot-is-served") =>
            {
                Ok(Err(Refusal::InDoubt(leap)))
            }
            // Some clients add one to each position. Any further, and they would miss what is yet to be sealed.
            Ok(_) if position > feed.end() + COMMIT_BYTES as u64 => {
                Ok(Err(Refusal::Beyond(feed.end())))
            }
            Ok(Slot { database, confirmed, .. }) => {
                Cursor::open(self, &feed, database, position.max(confirmed)).await.map(Ok)
            }
            Err(refusal) => Ok(Err(refusal)),
        }
    }
}

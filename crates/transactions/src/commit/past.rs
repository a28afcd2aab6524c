//! Keeps the cluster's time from going back at a cold start or a restore (rule 27).
//!
//! Each slot has two blocks with a time that is later than all of its lives' commits. They are raised in the
//! log ahead of their records, so whatever has a commit has its time too. They are read only if no majority
//! of the mirrors remembers a time.

use std::time::Duration;

use baton_cache::{Cache, Mode};
use baton_host::{planted, rare};
use baton_model::{BlockId, Level, LifeId, MAX_MEMBERS, Slot};
use baton_storage::Time;
use futures::{StreamExt, TryStreamExt, stream};

use crate::commit::outcomes;
use crate::database::NodeState;
use crate::errands::receipts::commit;
use crate::scratch::{get_u64, patiently, put_u64};
use crate::{Database, Error, Result};

/// The block is laid out as an outcome block in which nothing has committed, since it can be asked for as one.
const TIME: usize = 8;
/// The stored time is put this far ahead, so that few batches change it. No cold start is quicker.
const LEAD: Duration = Duration::from_millis(20);
/// A stored time that is further ahead of the mirrors came from a wild clock, which has been corrected.
const MAX_SETBACK: Duration = Duration::from_secs(3600);
/// How long a block that can't be read is left alone, while the other can be, and while neither can.
const REST: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(1);
/// How often a start tries for a time that it can't read. `baton check` needs a node, so it can't wait for ever.
const TRIES: u32 = 10;
const READS_AT_ONCE: usize = 8;

/// They borrow the addresses of life 0, which never lives. Releases up to 0.9 use only the first.
fn addresses(slot: Slot) -> [BlockId; 2] {
    [0, MAX_MEMBERS as u64].map(|first| outcomes::address(LifeId(0), first + u64::from(slot.0)))
}

pub fn is_time_block(id: BlockId) -> bool {
    (addresses(Slot(0))[0]..=addresses(Slot(MAX_MEMBERS as u8 - 1))[1]).contains(&id)
}

/// Returns once this life's time is fit to be read.
pub async fn recall(node: &NodeState) -> Result<()> {
    let storage = node.life.storage();
    if node.life.view().level >= Level::THIRD {
        storage.until_time_is_followed().await;
        // Its answers bring what the mirrors remember.
        storage.tick(1).await.map_err(|_| Error::Evicted)?;
        if !storage.time().has_past(node.id) && !planted!("rule-27-cold-start-forgets-the-time") {
            let slots = stream::iter(0..MAX_MEMBERS as u8).map(Ok);
            let hear = |slot| recall_slot(node, Slot(slot));
            slots.try_for_each_concurrent(READS_AT_ONCE, hear).await?;
        }
    }
    storage.time().note_past(node.id);
    Ok(())
}

async fn recall_slot(node: &NodeState, slot: Slot) -> Result<()> {
    let (time, stored) = (node.life.storage().time(), stored_time(&node.cache, slot).await?);
    let setback = stored.since(time.of_mirrors());
    if setback <= MAX_SETBACK {
        time.hear(stored);
        return Ok(());
    }
    let seconds = setback.as_secs();
    tracing::warn!(seconds, "storage's clocks are far behind the last commits, so now() goes back");
    for id in addresses(slot) {
        store(node, id, Time(0)).await?;
    }
    Ok(())
}

/// Zero if the slot has none, or it is not to be had.
async fn stored_time(cache: &Cache, slot: Slot) -> Result<Time> {
    let mut tries = 1..;
    loop {
        let (mut stored, mut has_lost_one, mut unread) = (Time(0), false, None);
        for id in addresses(slot) {
            match patiently(async || cache.read(id).await).await {
                Ok(block) if Cache::is_filler(&block) => has_lost_one = true,
                Ok(block) => stored = stored.max(Time(get_u64(&block, TIME) as i64)),
                Err(Error::Damaged(cause)) => match cache.lost_version(id).await {
                    Some(_) => has_lost_one = true,
                    None => unread = Some(cause),
                },
                Err(error) => return Err(error),
            }
        }
        if stored > Time(0) {
            return Ok(stored);
        } else if let Some(cause) = unread.as_ref().filter(|_| tries.next() < Some(TRIES)) {
            tracing::warn!(cause, "waiting for a block with the time of the last commits");
            baton_host::sleep(RETRY).await;
            continue;
        } else if has_lost_one || unread.is_some() {
            tracing::error!(
                "the time of a node's last commits is lost, so now() goes back if storage's clocks have"
            );
        }
        return Ok(stored);
    }
}

/// A lost block is made anew. False if it can't be read, but may yet be.
async fn store(node: &NodeState, id: BlockId, time: Time) -> Result<bool> {
    loop {
        match patiently(async || node.cache.write(id).await).await {
            Ok(mut block) if !Cache::is_filler(&block) => {
                put_u64(&mut block, TIME, time.0 as u64);
                return Ok(true);
            }
            Ok(_) | Err(Error::Damaged(_)) => rare!("time: a block is damaged"),
            Err(error) => return Err(error),
        }
        match Box::pin(node.read_scratch(id)).await {
            Ok(_) => {}
            Err(Error::Damaged(_) | Error::DiskFull | Error::Outage) => return Ok(false),
            Err(error) => return Err(error),
        }
    }
}

impl Database {
    /// Stores the present time, by a commit that changes nothing else.
    pub async fn store_time(&self) -> Result<()> {
        let statement = self.0.own_statement();
        statement.transaction().xid()?;
        commit(&statement).await
    }
}

/// The time in this life's blocks.
pub struct Ceiling<'a> {
    node: &'a NodeState,
    /// Each with the time until which it is left alone.
    blocks: [(BlockId, Time); 2],
    pub stored: Time,
}

impl<'a> Ceiling<'a> {
    pub fn new(node: &'a NodeState) -> Self {
        let blocks = addresses(node.life.member().slot);
        if node.life.storage().time().is_following() {
            blocks.iter().for_each(|&id| node.cache.prefetch(id, Mode::Exclusive));
        }
        Self { node, blocks: blocks.map(|id| (id, Time(0))), stored: Time(0) }
    }

    /// Logs a time that is past every reading so far, unless one has been.
    pub async fn raise(&mut self) -> Result<()> {
        let time = self.node.life.storage().time();
        let now = time.to_tell();
        while now > self.stored && time.is_following() {
            for (id, rests_until) in self.blocks.iter_mut().filter(|it| it.1 <= now) {
                match store(self.node, *id, now.after(LEAD)).await? {
                    true => self.stored = now.after(LEAD),
                    false => *rests_until = now.after(REST),
                }
            }
            if now > self.stored {
                tracing::warn!("commits wait for a block that can store their time");
                baton_host::sleep(RETRY).await;
                self.blocks.iter_mut().for_each(|it| it.1 = Time(0));
            }
        }
        Ok(())
    }
}

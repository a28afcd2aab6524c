//! Keeps the cluster's time from going back at a cold start or a restore (rule 27).
//!
//! Each slot has a block with a time that is later than all of its lives' commits. It is raised in the log
//! ahead of their records, so whatever has a commit has its time too. It is read only if no mirror
//! remembers a time.

use std::time::Duration;

use baton_cache::{Cache, Mode};
use baton_host::planted;
use baton_membership::Life;
use baton_model::{BlockId, Level, LifeId, MAX_MEMBERS, Slot};
use baton_storage::Time;
use futures::{StreamExt, TryStreamExt, stream};

use crate::commit::outcomes;
use crate::errands::receipts::commit;
use crate::scratch::{get_u64, patiently, put_u64, unless_damaged};
use crate::{Database, Result};

/// The block is laid out as an outcome block in which nothing has committed, since it can be asked for as one.
const TIME: usize = 8;
/// The stored time is put this far ahead, so that few batches change it. No cold start is quicker.
const LEAD: Duration = Duration::from_millis(20);
/// A stored time that is further ahead of the mirrors came from a wild clock, which has been corrected.
const MAX_SETBACK: Duration = Duration::from_secs(3600);
/// A damaged block is left alone for this long, until `baton check` may have mended it.
const RETRY: Duration = Duration::from_secs(60);
const READS_AT_ONCE: usize = 8;

/// They borrow the addresses of life 0, which never lives.
fn address(slot: Slot) -> BlockId {
    outcomes::address(LifeId(0), slot.0.into())
}

pub fn is_time_block(id: BlockId) -> bool {
    (address(Slot(0))..address(Slot(MAX_MEMBERS as u8))).contains(&id)
}

/// Returns once this process's time is fit to be read.
pub async fn recall(life: &Life, cache: &Cache) -> Result<()> {
    let time = life.storage().time();
    if life.view().level >= Level::THIRD {
        life.storage().until_time_is_followed().await;
        if !time.has_past() && !planted!("rule-27-cold-start-forgets-the-time") {
            let slots = stream::iter(0..MAX_MEMBERS as u8).map(Ok);
            let hear = |slot| recall_slot(life, cache, Slot(slot));
            slots.try_for_each_concurrent(READS_AT_ONCE, hear).await?;
        }
    }
    time.note_past();
    Ok(())
}

async fn recall_slot(life: &Life, cache: &Cache, slot: Slot) -> Result<()> {
    let (time, id) = (life.storage().time(), address(slot));
    let block = unless_damaged(patiently(async || cache.read(id).await).await)?;
    let stored = Time(block.map_or(0, |block| get_u64(&block, TIME) as i64));
    let setback = stored.since(time.of_mirrors());
    if setback <= MAX_SETBACK {
        time.hear(stored);
        return Ok(());
    }
    let seconds = setback.as_secs();
    tracing::warn!(seconds, "storage's clocks are far behind the last commits, so now() goes back");
    store(cache, slot, Time(0)).await.map(drop)
}

/// False if the block is damaged.
async fn store(cache: &Cache, slot: Slot, time: Time) -> Result<bool> {
    let block = unless_damaged(patiently(async || cache.write(address(slot)).await).await)?;
    Ok(block.map(|mut block| put_u64(&mut block, TIME, time.0 as u64)).is_some())
}

impl Database {
    /// Stores the present time, by a commit that changes nothing else.
    pub async fn store_time(&self) -> Result<()> {
        let statement = self.0.own_statement();
        statement.transaction().xid()?;
        commit(&statement).await
    }
}

/// The time in this life's block.
pub struct Ceiling<'a> {
    life: &'a Life,
    cache: &'a Cache,
    pub stored: Time,
}

impl<'a> Ceiling<'a> {
    pub fn new(life: &'a Life, cache: &'a Cache) -> Self {
        if life.storage().time().is_following() {
            cache.prefetch(address(life.member().slot), Mode::Exclusive);
        }
        Self { life, cache, stored: Time(0) }
    }

    /// Logs a time that is past every reading so far, unless one has been.
    pub async fn raise(&mut self) -> Result<()> {
        let time = self.life.storage().time();
        let now = time.to_tell();
        if now > self.stored && time.is_following() {
            let is_sound = store(self.cache, self.life.member().slot, now.after(LEAD)).await?;
            self.stored = if is_sound { now.after(LEAD) } else { now.after(RETRY) };
        }
        Ok(())
    }
}

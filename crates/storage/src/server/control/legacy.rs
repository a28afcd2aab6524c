//! The control record of folder formats 2 (release 0.1) to 6 (releases 0.5 and 0.6), which stored fields
//! by position. Nothing here changes when a message gains a field.

use std::ops::RangeInclusive;

use baton_format::legacy::{Positional, Reader, Result};
use baton_format::{Stores, positions};
use baton_model::{Level, Levels};

use super::Record;
use super::messages::*;
use crate::hold::Wanted;
use crate::seats::MAX_MIRRORS;
use crate::server::mirror::Copied;

pub const FORMATS: RangeInclusive<u8> = 2..=6;

positions! {
    StoredHistory { folder, runs }
    StoredRun { id, began_at }
    StoredProgress { control, journal, blocks }
    StoredSeen { witness }
    StoredWitness { incarnation, folder, run, progress }
    StoredRoot { batch, digest, filed }
    StoredPlace { database, seat, seats, claimed, is_whole, restored_in }
    StoredSeat { incarnation, address }
    StoredLineage { is_doubted, is_forked, epochs, listed, moved_together }
    StoredEpoch { id, without, vacancy, founders, reach, last_life }
    StoredReach { decree, missing }
    StoredCopied { view, unstored, departed }
    StoredOrigin { database, history, decree, mirrors }
    StoredRestarts { restarts }
    StoredRestart { runs, reach }
    StoredAcceptor { decree, promised, accepted, sealed }
    StoredBallot { round, nonce }
    StoredVote { ballot, decree }
    StoredDecree { number, view, ended }
    // A slot was one byte, which reads like any other number since it is below 128.
    StoredMember { life, node, slot, admitted, token, sql, peer }
    StoredLogStarts { journal, limit, lives }
    StoredHolds { holds, finals }
    StoredHold { id, wanted }
    StoredWanted { from, last_life }
    StoredPosition { life, lsn }
    StoredExtent { life, start, end }
}

impl Positional for StoredView {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let mut new = Self::default();
        (new.number, new.members, new.buckets) = (old.take()?, old.take()?, old.take()?);
        (new.unretired, new.last_life, new.level) = (old.take()?, old.take()?, Level::FIRST.0);
        // Its members are dead, but stay in the views that follow until they are evicted.
        let levels = Levels::only(Level::FIRST);
        new.members.iter_mut().for_each(|member| member.levels = Stores::store(&levels));
        Ok(new)
    }
}

impl Positional for StoredBuckets {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let mut new = Self::default();
        for _ in 0..old.take::<u32>()? {
            new.masters.push(old.take()?);
            new.epochs.push(old.take()?);
        }
        Ok(new)
    }
}

/// Each format from 3 on added its fields at the end.
pub fn read(format: u8, bytes: &[u8]) -> Result<Record> {
    let (old, mut new) = (&mut Reader(bytes), StoredRecord::default());
    (new.history, new.progress) = (old.take()?, old.take()?);
    (new.block_size, new.segment_size, new.block_files) = (old.take()?, old.take()?, old.take()?);
    if format >= 3 {
        new.versions = old.take()?;
    }
    (new.place, new.acceptor) = (old.take()?, old.take()?);
    (new.cursors, new.ceiling) = (old.take_many(MAX_MIRRORS)?, old.take()?);
    if format >= 3 {
        (new.log_starts, new.holds) = (old.take()?, old.take()?);
        (new.lineage, new.copied) = (old.take()?, old.take()?);
    } else {
        (new.log_starts.journal, new.log_starts.lives) = (old.take()?, old.take()?);
        new.holds = old.take()?;
    }
    if format >= 4 {
        (new.origin, new.witnesses) = (old.take()?, old.take_many(MAX_MIRRORS)?);
        (new.rebuilt_in, new.trims) = (old.take()?, old.take()?);
        (new.is_unchecked, new.restarts) = (old.take()?, old.take()?);
    } else {
        (new.witnesses, new.rebuilt_in) = (new.cursors.clone(), new.place.restored_in);
    }
    if format >= 5 {
        new.arriving_at = old.take()?;
    }
    if format >= 6 {
        (new.moved_from, new.awaited_blocks) = (old.take()?, old.take()?);
    }
    let mut record: Record = new.load()?;
    if format == 2 {
        guess_what_format_2_lacks(&mut record);
    }
    Ok(record)
}

fn guess_what_format_2_lacks(record: &mut Record) {
    // It did not count its segments. But a server that has stored a life's blocks has one at least.
    let starts = &mut record.log_starts;
    let has_journal = record.progress.blocks > 0 && !starts.lives.is_empty();
    starts.limit = starts.journal + u64::from(has_journal);
    let view = &record.acceptor.decree.view;
    let unstored = Wanted { from: starts.lives.clone(), last_life: view.last_life };
    record.copied = Copied { view: view.number, unstored, departed: 0 };
    record.is_unchecked = record.place.needs_others();
}

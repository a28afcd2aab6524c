//! Admitting and folding additions in a pinned leaf, where room is short.

use baton_tree::{LeafMut, Tree};

use super::sheet::{self, Digest, Sheets};
use super::{Addition, Refusal};
use crate::commit::knowledge::Standing;
use crate::database::NodeState;
use crate::row::cell::{Cell, Step};
use crate::row::fit::{LOCKER_LEN, ROOM_TO_FOLD, max_len};
use crate::row::recipe::max_recipe;
use crate::row::tidy::Litter;
use crate::{Result, Xid};

/// Newcomers leave this fraction of a cell to the transactions that have an addition there already. Otherwise
/// each of those could be waiting for room that only another's end would make (journal/reservable.md).
const RESERVE: usize = 16;

pub enum Admission {
    Made,
    Refused(Refusal),
    /// The cell has no room until this transaction's addition, which is the oldest, or some other is folded or
    /// moves to a sheet.
    Full(Xid),
    /// The leaf has no room for a cell of this length.
    Split(usize),
}

/// What a fold lacks to go on.
pub enum Lack {
    /// Room in the leaf for a cell of this length.
    Room(usize),
    VersionBlock,
}

impl Cell<'_> {
    /// The room that nothing has a claim to, if `free` bytes are unused. History has none, since it can be spilled.
    fn spare(&self, free: usize) -> usize {
        let (versions, mut history) = (self.versions.iter().skip(1).cloned().collect(), Vec::new());
        Cell { versions, slips: self.slips.clone(), ..Cell::default() }.encode(&mut history);
        let kept = ROOM_TO_FOLD + self.growth_by_settings(&Digest::default());
        (free + history.len()).saturating_sub(kept)
    }

    /// How much of the reserve the newest addition may not take. The last half is for the oldest
    /// transaction alone, so that one of them can always go on.
    fn room_to_leave(&self, reserve: usize) -> usize {
        let [new, earlier @ ..] = &self.additions[..] else { return 0 };
        match earlier.iter().rev().position(|old| old.xid == new.xid) {
            _ if baton_host::planted!("first-additions-fill-their-cell") => 0,
            Some(0) if self.unread.is_empty() => 0,
            Some(_) => reserve / 2,
            None => reserve,
        }
    }
}

impl NodeState {
    /// See [`Cell::admit`]. It reads the cell's unread `sheets` only if their digest can't tell.
    pub fn admit<'c>(
        &self,
        (tree, key): (Tree, &[u8]),
        leaf: &mut LeafMut<'_>,
        (cell, sheets, litter): (&mut Cell<'c>, &'c Sheets, &Litter),
        by: (Xid, Step),
        addition: &'c Addition,
        mut standing: impl FnMut(Xid) -> Standing,
    ) -> Result<Admission> {
        let (before, unread) = loop {
            let (before, unread) = (cell.additions.len(), cell.digest(sheets)?);
            let mut verdict = cell.admit(by, addition, &unread, &mut standing);
            if cell.additions.len() > before
                && cell.longest_recipe(&unread) > max_recipe(self.forest().limits(), key)
            {
                cell.additions.remove(0);
                verdict = Err(Refusal::Unfit);
            }
            match verdict {
                Ok(()) => break (before, unread),
                Err(refusal) if cell.unread.is_empty() => return Ok(Admission::Refused(refusal)),
                Err(_) => {
                    baton_host::rare!("addition: a digest can't tell");
                    cell.read_sheets(sheets)?
                }
            }
        };
        // Each member needs room for a group of key-share locks.
        let max = max_len(self.forest().limits(), key, false);
        let for_locks =
            (self.life.view().members.len() * LOCKER_LEN).min(max / 8).max(ROOM_TO_FOLD);
        let max = max.saturating_sub(ROOM_TO_FOLD + for_locks);
        let mut encoded = Vec::with_capacity(leaf.get(key).map_or(0, <[u8]>::len) + ROOM_TO_FOLD);
        let has_grown = cell.additions.len() > before;
        let joins_since = addition.joins_since.filter(|_| has_grown).map(Step);
        cell.encode_joining(addition, joins_since, &mut encoded);
        let oldest_other = || cell.additions.iter().map(|it| it.xid).rfind(|&it| it != by.0);
        if let Some(other) = unread.oldest.or_else(oldest_other).filter(|_| has_grown) {
            let kept_free = cell.growth_by_settings(&unread) + cell.room_to_leave(max / RESERVE);
            if encoded.len() + kept_free > max {
                return Ok(Admission::Full(other));
            }
        } else if has_grown && encoded.len() > max {
            // A spill is logged even if the cell is not stored, so only a lone adder makes one.
            if cell.versions.len() > 1 && self.spill((tree, key), cell, 0) {
                cell.encode_joining(addition, joins_since, &mut encoded);
            }
            if encoded.len() > max {
                return Ok(Admission::Refused(Refusal::Unfit));
            }
        }
        Ok(match self.store(tree, leaf, key, &encoded, litter) {
            true => Admission::Made,
            false => Admission::Split(encoded.len()),
        })
    }

    /// See [`Cell::fold`]. It also drops the additions that have aborted. A setting in a sheet may stay for want of
    /// room, but only behind one that is open.
    pub fn fold(
        &self,
        (tree, key): (Tree, &[u8]),
        leaf: &mut LeafMut<'_>,
        sheets: &Sheets,
        mut standing: impl FnMut(Xid) -> Standing,
    ) -> Result<Option<Lack>> {
        let (limits, mut encoded) = (self.forest().limits(), Vec::new());
        let max = max_len(limits, key, false);
        loop {
            let stored = leaf.get(key).unwrap_or_default().to_vec();
            let mut cell = Cell::parse_with(&stored, sheets)?;
            let before = cell.additions.len();
            let mut litter = cell.tidy(&mut standing, self.horizon.get());
            let spare = if sheet::has_sheets(&stored) {
                cell.spare(max.saturating_sub(stored.len()))
            } else {
                0
            };
            cell.fold(&mut standing, (limits.cell / 2, spare), &mut litter)?;
            if cell.additions.len() == before {
                return Ok(None);
            }
            self.spill_some((tree, key), &mut cell);
            cell.encode(&mut encoded);
            if encoded.len() > max {
                if cell.versions.len() > 1 && !self.spill((tree, key), &mut cell, 0) {
                    return Ok(Some(Lack::VersionBlock));
                }
                cell.encode(&mut encoded);
            }
            if encoded.len() > max {
                // Signs may have taken the room that was left for this, and only keep a line fair.
                cell.lockers.retain(|locker| !locker.waiting);
                cell.encode(&mut encoded);
            }
            if !self.store(tree, leaf, key, &encoded, &litter) {
                return Ok(Some(Lack::Room(encoded.len())));
            } else if cell.additions.is_empty() {
                return Ok(None);
            }
        }
    }
}

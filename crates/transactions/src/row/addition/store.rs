//! Admitting and folding additions in a pinned leaf, where room is short.

use baton_tree::{LeafMut, Tree};

use super::{Addition, Refusal};
use crate::commit::knowledge::Standing;
use crate::database::NodeState;
use crate::row::cell::{Cell, Step};
use crate::row::fit::{ROOM_TO_FOLD, max_len};
use crate::row::tidy::Litter;
use crate::{Result, Xid};

pub enum Admission {
    Made,
    Refused(Refusal),
    /// The cell has no room until this transaction's addition or some other is folded.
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

impl NodeState {
    /// See [`Cell::admit`].
    pub fn admit<'c>(
        &self,
        (tree, key): (Tree, &[u8]),
        leaf: &mut LeafMut<'_>,
        (cell, litter): (&mut Cell<'c>, &Litter),
        by: (Xid, Step),
        addition: &'c Addition,
        standing: impl FnMut(Xid) -> Standing,
    ) -> Admission {
        let before = cell.additions.len();
        if let Err(refusal) = cell.admit(by, addition, standing) {
            return Admission::Refused(refusal);
        }
        // Key-share locks get half of what is left over.
        let max = max_len(self.forest().limits(), key, false).saturating_sub(2 * ROOM_TO_FOLD);
        let mut encoded = Vec::with_capacity(leaf.get(key).map_or(0, <[u8]>::len) + ROOM_TO_FOLD);
        let has_grown = cell.additions.len() > before;
        let joins_since = addition.joins_since.filter(|_| has_grown).map(Step);
        cell.encode_joining(joins_since, &mut encoded);
        if has_grown && encoded.len() > max {
            // A spill is logged even if the cell is not stored, so only a lone adder makes one.
            if let Some(other) = cell.adders().find(|&xid| xid != by.0) {
                return Admission::Full(other);
            } else if cell.versions.len() > 1 && self.spill((tree, key), cell, 0) {
                cell.encode_joining(joins_since, &mut encoded);
            }
            if encoded.len() > max {
                return Admission::Refused(Refusal::Unfit);
            }
        }
        match self.store(tree, leaf, key, &encoded, litter) {
            true => Admission::Made,
            false => Admission::Split(encoded.len()),
        }
    }

    /// See [`Cell::fold`]. It also drops the additions that have aborted.
    pub fn fold(
        &self,
        (tree, key): (Tree, &[u8]),
        leaf: &mut LeafMut<'_>,
        mut standing: impl FnMut(Xid) -> Standing,
    ) -> Result<Option<Lack>> {
        let (limits, mut encoded) = (self.forest().limits(), Vec::new());
        let max = max_len(limits, key, false);
        loop {
            let stored = leaf.get(key).unwrap_or_default().to_vec();
            let mut cell = Cell::parse(&stored)?;
            let before = cell.additions.len();
            let mut litter = cell.tidy(&mut standing, self.horizon.get());
            cell.fold(&mut standing, limits.cell / 2, &mut litter)?;
            if cell.additions.len() == before {
                return Ok(None);
            }
            self.spill_some((tree, key), &mut cell);
            cell.encode(&mut encoded);
            if encoded.len() > max {
                if cell.versions.len() > 1 && !self.spill((tree, key), &mut cell, 0) {
                    return Ok(Some(Lack::VersionBlock));
                }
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

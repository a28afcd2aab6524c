//! Making an edited cell fit in its leaf.
//!
//! The newest committed version and the intents above it never go to a version block, which may
//! expire. If they are too big, their values go to overflow.

use baton_tree::{LeafMut, Limits, OverflowId, Tree};

use crate::commit::knowledge::Standing;
use crate::database::NodeState;
use crate::row::addition::Slip;
use crate::row::cell::{Cell, VERSION_OVERHEAD, Version};
use crate::row::tidy::Litter;
use crate::row::write::{Attempt, Next};
use crate::spans::Span;
use crate::{Error, Result};

/// The largest value of a row.
pub const MAX_VALUE: usize = 1 << 30;
/// Each copy of a value of this size gets a turn of the worker to itself, as far as that can be.
pub const HUGE_VALUE: usize = 16 << 20;
/// Old versions may take this fraction of the largest cell before some are spilled.
const HISTORY_SHARE: usize = 8;
pub const LOCKER_LEN: usize = 10;
/// What a crowd of lockers leaves free, so that one of them can change the row without waiting for
/// the rest: room for a stronger lock, three versions in overflow, and a pointer to older ones.
const ROOM_TO_WRITE: usize = 120;
/// What a cell with additions leaves free, for a longer number and a pointer to older versions.
pub const ROOM_TO_FOLD: usize = 32;

/// The longest value that a cell holds itself. Any two fit beside a short key.
pub fn max_inline(limits: Limits) -> usize {
    limits.cell / 2 - VERSION_OVERHEAD
}

/// The longest that a key's cell may be after a change, which may add a newcomer to a crowd of lockers.
pub fn max_len(limits: Limits, key: &[u8], joins_crowd: bool) -> usize {
    (limits.cell - key.len()).saturating_sub(if joins_crowd { ROOM_TO_WRITE } else { 0 })
}

impl Cell<'_> {
    /// Whether its lockers take half of the room that it has, or leave too little for a write.
    pub fn is_crowded(&self, limits: Limits, key: &[u8]) -> bool {
        let holders = self.lockers.iter().filter(|it| !it.waiting).count();
        holders * LOCKER_LEN > (max_len(limits, key, false) / 2).min(max_len(limits, key, true))
    }

    /// The versions below the newest stamped one.
    fn history(&self) -> &[Version<'_>] {
        self.versions.get(self.writers().count() + 1..).unwrap_or_default()
    }

    /// About how many bytes those take, with the slips.
    pub fn history_len(&self) -> usize {
        let versions = self.history().iter().map(|old| old.inline_len() + VERSION_OVERHEAD / 2);
        versions.chain(self.slips.iter().map(Slip::size)).sum()
    }
}

impl NodeState {
    /// Spills the older two thirds of a long history. Fresh snapshots seldom reach that far.
    pub fn spill_some(&self, row: (Tree, &[u8]), cell: &mut Cell<'_>) {
        if cell.history_len() > self.forest().limits().cell / HISTORY_SHARE {
            let last_kept = cell.writers().count() + cell.history().len() / 3;
            self.spill(row, cell, last_kept);
        }
    }
}

impl Attempt<'_> {
    /// Stores the cell, or says what must happen first. With `joins`, all that is new in it is the
    /// transaction's first lock.
    pub fn fit_and_store(
        &mut self,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
        joins: bool,
        is_on_large: bool,
    ) -> Result<Option<Next>> {
        let (tree, key) = (self.requester.request.tree, self.requester.request.key);
        let limits = self.requester.node.forest().limits();
        limits.check(key, 0)?;
        let is_crowded = cell.is_crowded(limits, key);
        match cell.versions.first().map_or(0, |new| new.inline_len()) {
            len if len > MAX_VALUE => return Err(Error::ValueTooLong { len, max: MAX_VALUE }),
            // Folds may have made it this long, and it must stay whole for the next.
            len if len > max_inline(limits) && cell.additions.is_empty() => {
                // A recipe can't leave the cell, and would take the room that a crowd has left.
                let shares = is_on_large && !is_crowded;
                if let Some(store) = self.values.move_to_overflow(cell, 0, shares) {
                    return Ok(Some(Next::Transfer(store)));
                }
            }
            _ => {}
        }
        self.requester.node.spill_some((tree, key), cell);

        let mut encoded = self.requester.connection().0.buffer.borrow_mut();
        cell.encode(&mut encoded);
        let joins_crowd = joins && is_crowded;
        let to_fold = || ROOM_TO_FOLD + cell.growth_by_sheets(&Default::default());
        let spare = if cell.additions.is_empty() { 0 } else { to_fold() };
        let max = max_len(limits, key, joins_crowd).saturating_sub(spare);
        while encoded.len() > max {
            if let Some(next) = self.shrink(cell, max, encoded.len(), joins_crowd)? {
                return Ok(Some(next));
            }
            cell.encode(&mut encoded);
        }
        // The new version may share values with those that have just gone.
        let overflows = litter.overflows.iter().copied().filter(|&id| !cell.refers_to(id));
        let litter = &Litter { overflows: overflows.collect(), ..*litter };
        if !self.requester.node.store(tree, leaf, key, &encoded, litter) {
            self.tidy_neighbours(leaf)?;
            if !self.requester.node.store(tree, leaf, key, &encoded, litter) {
                return Ok(Some(Next::Split(encoded.len())));
            }
        }
        self.values.hand_over(cell);
        Ok(None)
    }

    /// Takes one step towards a cell of at most `max` bytes.
    fn shrink(
        &mut self,
        cell: &mut Cell<'_>,
        max: usize,
        len: usize,
        joins_crowd: bool,
    ) -> Result<Option<Next>> {
        let newest = cell.writers().count();
        if newest + 1 < cell.versions.len() {
            let row = (self.requester.request.tree, self.requester.request.key);
            return Ok(
                (!self.requester.node.spill(row, cell, newest)).then_some(Next::ReadyHistory)
            );
        }
        if let Some(xid) =
            cell.parties().find(|&xid| matches!(self.requester.look(xid), Standing::Queued(..)))
        {
            return Ok(Some(Next::AwaitRecord(xid)));
        }
        if let Some(adder) = cell.adders().find(|&xid| self.requester.look(xid) != Standing::Own) {
            return Ok(Some(Next::AwaitFold(adder)));
        }
        let worth_moving = cell
            .versions
            .iter()
            .rposition(|any| !any.is_big() && any.inline_len() > OverflowId::ENCODED_LEN)
            .filter(|_| cell.additions.is_empty());
        let other = self.requester.holder_to_outwait(cell);
        match (worth_moving, other) {
            (Some(index), _) if !joins_crowd || other.is_none() => {
                Ok(self.values.move_to_overflow(cell, index, false).map(Next::Transfer))
            }
            // A sign only keeps the line fair, so it can go.
            _ if let Some(sign) = cell.lockers.iter().rposition(|locker| locker.waiting) => {
                cell.lockers.remove(sign);
                Ok(None)
            }
            (_, Some(xid)) => {
                baton_host::rare!("cell-full-of-lockers");
                self.waiter.meet_full_cell(&mut self.requester, cell, xid).map(Some)
            }
            _ => Err(Error::ValueTooLong { len, max }),
        }
    }

    /// Prunes the rest of a full leaf, which may save it from a split.
    fn tidy_neighbours(&mut self, leaf: &mut LeafMut<'_>) -> Result<()> {
        let (node, tree, key) =
            (self.requester.node, self.requester.request.tree, self.requester.request.key);
        let horizon = node.horizon.get();
        let above = Span::new(tree, &crate::spans::successor(key), None);
        for side in [above, Span::new(tree, &[], Some(key.into()))] {
            node.revise(leaf, &side, |cell| cell.tidy(|xid| self.requester.look(xid), horizon))?;
        }
        Ok(())
    }
}

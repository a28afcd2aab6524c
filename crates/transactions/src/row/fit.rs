//! Making an edited cell fit in its leaf.
//!
//! The newest committed version and the intents above it never go to a version block, which may
//! expire. If they are too big, their values go to overflow.

use std::borrow::Cow;

use baton_tree::{LeafMut, OverflowId};

use crate::commit::knowledge::Standing;
use crate::row::cell::{Body, Cell, VERSION_OVERHEAD};
use crate::row::tidy::Litter;
use crate::row::write::{Attempt, Next, Stored};
use crate::spans::Span;
use crate::{Error, Result, Wait};

/// The largest value of a row.
pub const MAX_VALUE: usize = 1 << 30;
/// Each copy of a value of this size gets a turn of the worker to itself, as far as that can be.
pub const HUGE_VALUE: usize = 16 << 20;
/// Old versions may take this fraction of the largest cell before some are spilled.
const HISTORY_SHARE: usize = 8;
const LOCKER_LEN: usize = 10;
/// What a crowd of lockers leaves free, so that one of them can change the row without waiting for
/// the rest: room for a stronger lock, three versions in overflow, and a pointer to older ones.
const ROOM_TO_WRITE: usize = 120;

/// The longest value that a cell holds itself. Any two fit beside a short key.
pub fn max_inline(limits: baton_tree::Limits) -> usize {
    limits.cell / 2 - VERSION_OVERHEAD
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
    ) -> Result<Option<Next>> {
        let (tree, key) = (self.request.tree, self.request.key);
        let limits = self.node.forest().limits();
        limits.check(key, 0)?;
        let (max, holders) =
            (limits.cell - key.len(), cell.lockers.iter().filter(|it| !it.waiting));
        let is_crowded = holders.count() * LOCKER_LEN > max / 2;
        match cell.versions.first().map_or(0, |new| new.inline_len()) {
            len if len > MAX_VALUE => return Err(Error::ValueTooLong { len, max: MAX_VALUE }),
            len if len > max_inline(limits) => {
                // A recipe can't leave the cell, and would take the room that a crowd has left.
                let shares = self.builds_on_fetched && !is_crowded;
                if let Some(next) = self.move_to_overflow(cell, 0, shares) {
                    return Ok(Some(next));
                }
            }
            _ => {}
        }
        self.spill_some(cell, limits.cell / HISTORY_SHARE);

        let mut encoded = self.transaction.connection().0.buffer.borrow_mut();
        cell.encode(&mut encoded);
        let joins_crowd = joins && is_crowded;
        let max = if joins_crowd { max.saturating_sub(ROOM_TO_WRITE) } else { max };
        while encoded.len() > max {
            if let Some(next) = self.shrink(cell, max, encoded.len(), joins_crowd)? {
                return Ok(Some(next));
            }
            cell.encode(&mut encoded);
        }
        // The new version may share values with those that have just gone.
        let overflows = litter.overflows.iter().copied().filter(|&id| !cell.refers_to(id));
        let litter = &Litter { overflows: overflows.collect(), ..*litter };
        if !self.node.store(tree, leaf, key, &encoded, litter) {
            self.tidy_neighbours(leaf)?;
            if !self.node.store(tree, leaf, key, &encoded, litter) {
                return Ok(Some(Next::Split(encoded.len())));
            }
        }
        self.stored.retain(|stored| !stored.own.iter().any(|&id| cell.refers_to(id)));
        Ok(None)
    }

    /// Spills the older two thirds of a long history. Fresh snapshots seldom reach that far.
    fn spill_some(&self, cell: &mut Cell<'_>, allowance: usize) {
        let newest = cell.writers().count();
        let history = cell.versions.get(newest + 1..).unwrap_or_default();
        let len: usize = history.iter().map(|old| old.inline_len() + VERSION_OVERHEAD / 2).sum();
        if len > allowance {
            let last_kept = newest + history.len() / 3;
            self.node.spill(self.request.tree, cell, last_kept);
        }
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
            return Ok(
                (!self.node.spill(self.request.tree, cell, newest)).then_some(Next::ReadyHistory)
            );
        }
        if let Some(xid) =
            cell.parties().find(|&xid| matches!(self.look(xid), Standing::Queued(..)))
        {
            return Ok(Some(Next::AwaitRecord(xid)));
        }
        let worth_moving = cell
            .versions
            .iter()
            .rposition(|any| !any.is_big() && any.inline_len() > OverflowId::ENCODED_LEN);
        let holders = cell.lockers.iter().filter(|locker| !locker.waiting).map(|locker| locker.xid);
        let other = holders.into_iter().find(|&xid| self.look(xid) != Standing::Own);
        match (worth_moving, other) {
            (Some(index), _) if !joins_crowd || other.is_none() => {
                Ok(self.move_to_overflow(cell, index, false))
            }
            // A claim only keeps the queue fair, so it can go.
            _ if let Some(claim) = cell.lockers.iter().rposition(|locker| locker.waiting) => {
                cell.lockers.remove(claim);
                Ok(None)
            }
            (_, Some(xid)) => {
                baton_host::rare!("cell-full-of-lockers");
                // Any that has ended makes room, and a dead node does not clear its own away.
                let unknown = cell.parties().filter(|&it| self.look(it) == Standing::Unknown);
                let are_all_known = unknown.count() == 0;
                match self.request.wait {
                    _ if !are_all_known => Ok(Some(Next::Learn)),
                    Wait::Block => Ok(Some(Next::AwaitRoom(xid))),
                    _ => self.decline_to_wait(xid).map(Some),
                }
            }
            _ => Err(Error::ValueTooLong { len, max }),
        }
    }

    /// If something must happen first, the cell is left unfit to be stored.
    fn move_to_overflow(&self, cell: &mut Cell<'_>, index: usize, shares: bool) -> Option<Next> {
        // The value may have a gigabyte, so it is not copied.
        cell.detach_below(index);
        if !matches!(cell.versions[index].body, Body::Whole(_)) {
            cell.versions[index].body = cell.full_body(index);
        }
        let inline = std::mem::replace(&mut cell.versions[index].body, Body::Whole(Cow::default()));
        let Body::Whole(value) = inline else { unreachable!("it is inline") };
        let suits = |stored: &&Stored| {
            let is_used = stored.own.iter().any(|&id| cell.refers_to(id));
            (shares || !stored.shares)
                && !is_used
                && (std::ptr::eq(&stored.value[..], &*value) || stored.value[..] == *value)
        };
        match self.stored.iter().filter(suits).find_map(|stored| stored.body.clone()) {
            Some(body) => cell.move_to_overflow(index, body),
            None => return Some(Next::Store(value.into_owned().into(), shares)),
        }
        None
    }

    /// Prunes the rest of a full leaf, which may save it from a split.
    fn tidy_neighbours(&mut self, leaf: &mut LeafMut<'_>) -> Result<()> {
        let (node, tree, key) = (self.node, self.request.tree, self.request.key);
        let horizon = node.horizon.get();
        let above = Span::new(tree, &crate::spans::successor(key), None);
        for side in [above, Span::new(tree, &[], Some(key.into()))] {
            node.revise(leaf, &side, |cell| cell.tidy(|xid| self.look(xid), horizon))?;
        }
        Ok(())
    }
}

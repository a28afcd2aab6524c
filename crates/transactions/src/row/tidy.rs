//! Bringing cells up to date: stamping commits, dropping aborts, and pruning old versions.
//!
//! None of this is needed for a right answer, so it is done by whoever has the leaf pinned anyway.

use baton_model::Timestamp;
use baton_tree::{LeafMut, OverflowId, Tree};

use crate::commit::knowledge::{LATEST, Standing};
use crate::database::NodeState;
use crate::row::addition::sheet;
use crate::row::cell::{self, Author, Cell, Settled, Version};
use crate::spans::Span;
use crate::{Result, Xid};

/// What tidying a cell leaves to be done, if the cell is then stored.
#[must_use]
#[derive(Default)]
pub struct Litter {
    /// No snapshot below this can trust the cell any more (rule 21).
    pub pruned: Timestamp,
    pub overflows: Vec<OverflowId>,
}

impl Cell<'_> {
    pub fn tidy(
        &mut self,
        mut standing: impl FnMut(Xid) -> Standing,
        horizon: Timestamp,
    ) -> Litter {
        let mut litter = Litter::default();
        // A queued commit has let go only for this node, whose later commits queue behind it. If
        // its lock vanished now, another node could write the row and get an earlier timestamp.
        self.lockers.retain(|locker| match standing(locker.xid) {
            Standing::Queued(..) => !baton_host::planted!("rule-22-queued-commit-loses-its-lock"),
            standing => !standing.has_let_go(),
        });
        self.additions.retain(|addition| standing(addition.xid) != Standing::Aborted);
        if !self.has_additions() {
            self.winners.clear();
        }
        // From the oldest intent up, so that no stamp ends up above an intent.
        let mut stamped_below = true;
        for index in (0..self.writers().count()).rev() {
            let xid = self.versions[index].intent().expect("an intent");
            let standing = standing(xid);
            let overwritten = index > 0 && self.versions[index - 1].intent() == Some(xid);
            match standing {
                Standing::Aborted => self.discard(index, &mut litter),
                _ if overwritten && standing.has_let_go() => self.discard(index, &mut litter),
                Standing::Committed(at) if stamped_below => {
                    self.versions[index].author = Author::Stamp(at);
                }
                Standing::CommittedBy(bound) if stamped_below => {
                    self.versions[index].author = Author::Stamp(bound);
                    litter.pruned = litter.pruned.max(bound);
                }
                _ => stamped_below = false,
            }
        }
        self.prune(horizon, &mut litter);
        litter
    }

    pub fn discard(&mut self, index: usize, litter: &mut Litter) {
        let gone = self.remove(index);
        if gone.is_big() {
            litter.overflows.extend(self.left_by(&[gone]));
        }
    }

    /// Drops what lies below the newest version that every snapshot sees.
    fn prune(&mut self, horizon: Timestamp, litter: &mut Litter) {
        let stamps = self.versions.iter().map(|version| version.stamp());
        let mut old = stamps.enumerate().filter_map(|(index, at)| Some((index, at?)));
        let Some((index, at)) = old.find(|&(_, at)| at <= horizon) else { return };
        let keep = index + usize::from(self.versions[index].kind.is_live());
        if self.spill.take().is_some() | (keep < self.versions.len()) {
            litter.pruned = litter.pruned.max(at);
            self.slips.retain(|slip| slip.until > at);
            let gone = Vec::from_iter(self.versions.drain(keep..).filter(Version::is_big));
            if !gone.is_empty() {
                litter.overflows.extend(self.left_by(&gone));
            }
        }
    }
}

impl NodeState {
    /// Stores a cell's new form, or removes the key if that is empty. False if there is no room.
    pub fn store(
        &self,
        tree: Tree,
        leaf: &mut LeafMut<'_>,
        key: &[u8],
        encoded: &[u8],
        litter: &Litter,
    ) -> bool {
        let is_stored = match leaf.search(key) {
            Ok(index) if loses_a_sheet(leaf.value(index), encoded) => {
                let before = leaf.value(index).to_vec();
                let is_stored = overwrite(leaf, index, encoded);
                is_stored.then(|| self.free_sheets(tree, &before, encoded)).is_some()
            }
            Ok(index) => overwrite(leaf, index, encoded),
            Err(index) => encoded.is_empty() || leaf.insert(index, key, encoded).is_ok(),
        };
        if is_stored {
            self.clear_litter(tree, leaf, litter);
        }
        is_stored
    }

    fn clear_litter(&self, tree: Tree, leaf: &mut LeafMut<'_>, litter: &Litter) {
        if !baton_host::planted!("rule-21-prune-without-mark") {
            leaf.raise_pruned(litter.pruned);
        }
        self.sweeper.free_later(tree, &litter.overflows);
    }

    /// Lets `edit` change each cell of a pinned leaf that lies in `span`. An edit that the leaf
    /// has no room for is dropped.
    pub fn revise(
        &self,
        leaf: &mut LeafMut<'_>,
        span: &Span,
        mut edit: impl FnMut(&mut Cell<'_>) -> Litter,
    ) -> Result<()> {
        let (mut entries, mut encoded) = (span.entries(leaf).rev(), Vec::new());
        entries.try_for_each(|at| self.revise_cell(span.tree, leaf, at, &mut edit, &mut encoded))
    }

    fn revise_cell(
        &self,
        tree: Tree,
        leaf: &mut LeafMut<'_>,
        index: usize,
        edit: &mut impl FnMut(&mut Cell<'_>) -> Litter,
        encoded: &mut Vec<u8>,
    ) -> Result<()> {
        if let Some(litter) = revision(leaf.value(index), edit, encoded)?
            && overwrite(leaf, index, encoded)
        {
            self.clear_litter(tree, leaf, &litter);
        }
        Ok(())
    }

    /// Tidies some cells of a pinned leaf, by what this node knows without asking. One that only lacks a
    /// fresh commit's stamp gets that in place, since its writer has just done the rest.
    pub fn tidy_here(&self, leaf: &mut LeafMut<'_>, span: &Span) -> Result<()> {
        let (standing, horizon) = (|xid| self.standing(xid, LATEST), self.horizon.get());
        let (mut tidy, mut encoded) = (|it: &mut Cell<'_>| it.tidy(standing, horizon), Vec::new());
        for index in span.entries(leaf).rev() {
            match cell::lone_writer(leaf.value(index)).map(standing) {
                Some(Standing::Committed(at)) if at > horizon => {
                    let stamp = cell::stamp(leaf.value(index), at);
                    leaf.patch(index, 0, &stamp);
                }
                _ => self.revise_cell(span.tree, leaf, index, &mut tidy, &mut encoded)?,
            }
        }
        Ok(())
    }
}

#[inline]
fn loses_a_sheet(before: &[u8], after: &[u8]) -> bool {
    let sheets = |stored| sheet::mentions(stored).map(|it| it.sheet);
    sheet::has_sheets(before) && sheets(before).ne(sheets(after))
}

/// Gives an entry a new cell, or removes it if that is empty. False if there is no room.
fn overwrite(leaf: &mut LeafMut<'_>, index: usize, encoded: &[u8]) -> bool {
    if encoded.is_empty() {
        leaf.remove(index);
        return true;
    }
    leaf.value(index) == encoded || leaf.replace(index, encoded).is_ok()
}

/// Edits a stored cell into `encoded`. `None` if that changes nothing.
pub fn revision(
    stored: &[u8],
    edit: &mut impl FnMut(&mut Cell<'_>) -> Litter,
    encoded: &mut Vec<u8>,
) -> Result<Option<Litter>> {
    if Settled::of(stored).is_some_and(|only| only.kind.is_live() && only.value.end == stored.len())
    {
        return Ok(None);
    }
    let mut cell = Cell::parse_head(stored)?;
    let litter = edit(&mut cell);
    encoded.clear();
    encoded.reserve(stored.len());
    cell.encode(encoded);
    Ok((encoded != stored).then_some(litter))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RowLock;
    use crate::commit::pipeline::Ticket;
    use crate::row::cell::{Body, Kind, Locker, Step};

    #[test]
    fn a_stamp_in_place_is_what_tidying_gives() {
        let (mut cell, mut stored, mut tidied) = (Cell::default(), Vec::new(), Vec::new());
        let intent = |kind, step| {
            let body = Body::Whole(b"a value that is worth a delta".into());
            Version { kind, author: Author::Intent(Xid(7)), step: Step(step), body }
        };
        for (at, kind) in (5..).map(Timestamp).zip([Kind::Insert, Kind::Update, Kind::Delete]) {
            cell.push(intent(kind, 300));
            cell.encode(&mut stored);
            assert_eq!(cell::lone_writer(&stored), Some(Xid(7)));
            drop(cell.tidy(|_| Standing::Committed(at), Timestamp(0)));
            cell.encode(&mut tidied);
            assert_eq!([&cell::stamp(&stored, at)[..], &stored[9..]].concat(), tidied);
            assert_eq!(cell::lone_writer(&tidied), None);
        }
        cell.push(intent(Kind::Insert, 1));
        cell.push(intent(Kind::Update, 2));
        cell.encode(&mut stored);
        assert_eq!(cell::lone_writer(&stored), None);
    }

    #[test]
    fn a_lock_stays_in_its_row_until_its_commit_is_logged() {
        let (xid, step, mode) = (Xid(7), Default::default(), RowLock::Share.into());
        let mut cell = Cell::default();
        cell.lockers.push(Locker::holder(xid, step, mode));
        let mut locks_after = |standing| {
            drop(cell.tidy(|_| standing, Timestamp(0)));
            cell.lockers.len()
        };
        assert_eq!(locks_after(Standing::Queued(Ticket::default(), None)), 1);
        assert_eq!(locks_after(Standing::Committed(Timestamp(5))), 0);
    }
}

//! Where the rows that a transaction has given other keys have ended up.
//!
//! A [`Kind::Move`] tells those who wait for a row its next key. That is not enough if the same
//! transaction moves or deletes the row again, or gives its first key to another row. Then the
//! last key goes in a *forwarding cell*, whose own key is [`FORWARDING`] and the row's first key.
//! Such a cell never has a live version, so no read shows it, and it is swept like a deleted row.

use std::collections::BTreeMap;

use baton_model::Timestamp;
use baton_tree::Tree;

use crate::row::cell::{Kind, Step};
use crate::row::own::{Boundaries, MAX_SHELF_BYTES};
use crate::row::read::{Reader, Viewpoint};
use crate::row::request::{Edit, Expects, Request};
use crate::spans::Key;
use crate::{Error, Result, RowLock, Transaction};

const FORWARDING: u8 = 0xFF;
/// Past this, further rows are not tracked, and whoever waits for one gets a retryable error.
const MAX_BYTES: usize = 16 << 20;
const MOVE_OVERHEAD: usize = 256;

#[derive(Default)]
pub struct Moves {
    /// Each row's key now, by its first. It is empty if the row has been deleted.
    last: BTreeMap<(Tree, Key), Key>,
    /// The reverse.
    first: BTreeMap<(Tree, Key), Key>,
    /// Each change of `last`, with what it replaced.
    undo: Vec<(Step, Tree, Key, Option<Key>)>,
    bytes: usize,
    /// Once `bytes` is past this, it looks for the entries of `undo` that no rollback can need.
    tidy_at: usize,
}

fn weight(first: &[u8], other: &[u8]) -> usize {
    MOVE_OVERHEAD + 3 * (first.len() + other.len())
}

impl Moves {
    /// Notes that the row at `from` has left. Returns its first key if it had moved before.
    fn note(&mut self, step: Step, tree: Tree, from: &[u8], to: &[u8]) -> Option<Key> {
        let from = (tree, Key::from_slice(from));
        let moved_from = self.first.get(&from).cloned();
        let is_worth_tracking =
            || !to.is_empty() && !self.is_full() && !self.last.contains_key(&from);
        // A move onto another tracked row fails as a duplicate, and must leave that row's trail.
        let is_taken = self.first.contains_key(&(tree, to.into()));
        if !is_taken && (moved_from.is_some() || is_worth_tracking()) {
            let first = moved_from.clone().unwrap_or(from.1);
            self.bytes += weight(&first, to);
            let replaced = self.set(tree, &first, Some(to.into()));
            self.undo.push((step, tree, first, replaced));
        }
        moved_from
    }

    fn set(&mut self, tree: Tree, first: &Key, last: Option<Key>) -> Option<Key> {
        let replaced = self.last.remove(&(tree, first.clone()));
        // A rollback that skips moves may have put another row there already.
        if let Some(left) = replaced.clone().map(|key| (tree, key))
            && self.first.get(&left) == Some(first)
        {
            self.first.remove(&left);
        }
        if let Some(last) = last {
            if !last.is_empty() {
                self.first.insert((tree, last.clone()), first.clone());
            }
            self.last.insert((tree, first.clone()), last);
        }
        replaced
    }

    /// Keeps only each row's first move after each live boundary.
    fn make_room(&mut self, boundaries: &Boundaries) -> Result<()> {
        if self.bytes <= self.tidy_at.max(MAX_BYTES) {
            return Ok(());
        }
        let (mut moved_at, mut kept) = (BTreeMap::new(), 0);
        self.undo.retain(|(step, tree, first, replaced)| {
            let before = moved_at.insert((*tree, first.clone()), *step).unwrap_or_default();
            let is_needed = boundaries.separate(before, *step);
            if is_needed {
                kept += weight(first, replaced.as_deref().unwrap_or_default());
            }
            is_needed
        });
        if kept > MAX_SHELF_BYTES {
            return Err(Error::TooManyOwnVersions { max: MAX_SHELF_BYTES });
        }
        self.tidy_at = self.bytes + MAX_BYTES;
        Ok(())
    }

    pub fn roll_back(&mut self, to: Step) {
        while let Some((_, tree, first, replaced)) = self.undo.pop_if(|(step, ..)| *step >= to) {
            self.set(tree, &first, replaced);
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MAX_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_empty()
    }
}

fn forwarding_key(first: &[u8]) -> Vec<u8> {
    [&[FORWARDING], first].concat()
}

impl Transaction {
    /// Call it when the row at `from` has moved to `to`, which is empty if it has been deleted.
    pub(crate) async fn note_departure(&self, tree: Tree, from: &[u8], to: &[u8]) -> Result<()> {
        let step = self.0.boundaries.borrow().current();
        self.0.moves.borrow_mut().make_room(&self.0.boundaries.borrow())?;
        let Some(first) = self.0.moves.borrow_mut().note(step, tree, from, to) else {
            return Ok(());
        };
        self.forward(tree, &first, to).await
    }

    /// Call it when a row has been inserted, perhaps over another's [`Kind::Move`].
    pub(crate) async fn note_arrival(&self, tree: Tree, key: &[u8]) -> Result<()> {
        let Some(last) = self.0.moves.borrow().last.get(&(tree, key.into())).cloned() else {
            return Ok(());
        };
        self.forward(tree, key, &last).await
    }

    async fn forward(&self, tree: Tree, first: &[u8], last: &[u8]) -> Result<()> {
        let key = forwarding_key(first);
        let request = Request::new(tree, &key, Expects::Anything, RowLock::Update);
        self.write(request, |_| Ok::<_, Error>(Edit::Write(Kind::Move, last.into())))
            .await
            .map(drop)
    }

    /// The last key of the row that left `first` at `moved`, the first such commit after
    /// `snapshot`, if that left a forwarding cell. It is empty if the row was deleted.
    pub(crate) async fn forwarded(
        &self,
        tree: Tree,
        first: &[u8],
        snapshot: Timestamp,
        moved: Timestamp,
    ) -> Result<Option<Vec<u8>>> {
        let key = forwarding_key(first);
        let mut reader = Reader::new(self, Viewpoint::others_as_of(moved));
        let leaf = reader.leaf_for(tree, &key).await?;
        let Some(stored) = leaf.get(&key) else { return Ok(None) };
        match reader.pick(tree, &key, stored).await? {
            Some(picked) if picked.at.is_none_or(|at| at > snapshot) => {
                Ok(Some(picked.value(self.node(), tree).await?.into_owned()))
            }
            _ => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_model::BlockId;
    use baton_tree::TreeId;

    use super::*;

    const TREE: Tree = Tree { id: TreeId(1), root: BlockId(1) };
    const ROWS: u32 = 100;

    /// One statement, which shifts the rows at `from..from + ROWS` down by one.
    fn shift(moves: &mut Moves, boundaries: &mut Boundaries, from: u32) -> Result<()> {
        let step = boundaries.open();
        for key in from..from + ROWS {
            moves.make_room(boundaries)?;
            moves.note(step, TREE, &key.to_be_bytes(), &(key - 1).to_be_bytes());
        }
        boundaries.close(step);
        Ok(())
    }

    #[test]
    fn rows_that_keep_moving_take_bounded_memory_and_still_roll_back() {
        let (mut moves, mut boundaries, mut savepoints) =
            (Moves::default(), Boundaries::default(), vec![]);
        for from in (1..=3000).rev() {
            if from % 1000 == 990 || from % 1000 == 960 {
                savepoints.push((boundaries.open(), moves.last.clone(), moves.first.clone()));
            }
            shift(&mut moves, &mut boundaries, from).unwrap();
            assert!(moves.undo.len() < 2 * MAX_BYTES / MOVE_OVERHEAD);
        }
        for (step, last, first) in savepoints.into_iter().rev() {
            moves.roll_back(step);
            assert!(moves.last == last && moves.first == first, "at {step:?}");
        }
    }

    #[test]
    fn savepoints_cannot_keep_moves_without_limit() {
        let (mut moves, mut boundaries) = (Moves::default(), Boundaries::default());
        let outcome = (1..=5000).rev().try_for_each(|from| {
            boundaries.open();
            shift(&mut moves, &mut boundaries, from)
        });
        assert_eq!(outcome, Err(Error::TooManyOwnVersions { max: MAX_SHELF_BYTES }));
    }
}

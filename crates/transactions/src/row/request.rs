//! What a write asks for, what it is shown of its row, and what it may do to that.

use std::borrow::Cow;
use std::sync::Arc;

use baton_model::Timestamp;
use baton_tree::{Need, Tree};

use crate::database::system;
use crate::locks::mode::{Mode, Modes};
use crate::row::addition::{Addition, Refusal};
use crate::row::cell::{Kind, Step, Version};
use crate::row::identity::Hold;
use crate::{Offer, Wait};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expects {
    /// With no live row, the answer is [`crate::Found::Absent`], and an open insert is not waited for.
    Row,
    /// A live row is shown without waiting for its lockers.
    NoRow,
    Anything,
}

#[derive(Clone, Copy)]
pub struct Request<'k> {
    pub tree: Tree,
    pub key: &'k [u8],
    pub expects: Expects,
    pub mode: Mode,
    pub wait: Wait,
    /// If given, the row must be the one that this snapshot shows, or an update of it. With
    /// [`Expects::NoRow`], a key that has been freed since gives [`crate::Found::Absent`], or above read
    /// committed an error if the snapshot shows a row there.
    pub snapshot: Option<Timestamp>,
    /// Without a snapshot, it won't mistake a row that gets the key during a wait for the one that it
    /// found.
    pub holds_to_row: Option<Hold<'k>>,
    /// If given, a row that the transaction wrote at this step or later is left alone.
    pub fresh_from: Option<Step>,
    /// Others' locks in these modes don't count, because they are waiting for this transaction.
    pub overrides: Modes,
    /// Those of them in which it passes a waiter too, having been there before that one.
    pub passes: Modes,
    /// If given, it finishes a write of this earlier step.
    pub step: Option<Step>,
    /// The owner of a huge value that the write borrows, which spares it a copy.
    pub huge: Option<&'k Arc<Vec<u8>>>,
    /// What a split of its leaf would be for.
    pub need: Need,
    /// The key is an index entry's, which no blanket covers.
    pub is_entry: bool,
    /// If given, it is posted when its turn comes in the row's line.
    pub offer: Option<&'k Offer<'k>>,
}

impl<'k> Request<'k> {
    pub fn new(tree: Tree, key: &'k [u8], expects: Expects, mode: impl Into<Mode>) -> Self {
        let (wait, snapshot, holds_to_row, fresh_from, overrides, passes) = Default::default();
        Self {
            tree,
            key,
            expects,
            mode: mode.into(),
            wait,
            snapshot,
            holds_to_row,
            fresh_from,
            overrides,
            passes,
            step: None,
            huge: None,
            is_entry: false,
            offer: None,
            // Readers lock tables too.
            need: if tree == system::TABLE_LOCKS { Need::Vital } else { Need::Growth },
        }
    }

    /// Whether it is for a row, and not for an advisory lock or a table's.
    pub fn is_for_row(&self) -> bool {
        ![system::ADVISORY_LOCKS, system::TABLE_LOCKS].contains(&self.tree)
    }
}

/// The live version that a write would go on top of.
#[derive(Clone, Copy, Debug)]
pub struct Base<'a> {
    pub value: &'a [u8],
    /// As [`crate::Current::huge`].
    pub huge: Option<&'a Arc<Vec<u8>>>,
    pub origin: Origin,
    /// It differs from what the request's snapshot shows, in a way that the lock mode cares about.
    pub changed: bool,
    /// As [`crate::Current::is_repeat`].
    pub is_repeat: bool,
    /// As [`crate::Current::lacks_additions`].
    pub lacks_additions: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Own(Step),
    /// [`crate::commit::knowledge::LATEST`] if the timestamp is still to come.
    Committed(Timestamp),
}

impl Origin {
    /// Whether it is a commit that the snapshot, if there is one, doesn't show.
    pub fn is_after(self, snapshot: Option<Timestamp>) -> bool {
        matches!((self, snapshot), (Self::Committed(at), Some(taken)) if at > taken)
    }
}

pub enum Edit<'v> {
    /// As [`crate::Change::Later`].
    Later,
    Leave,
    Lock,
    Write(Kind, Cow<'v, [u8]>),
    /// Put this version from the shelf in place of the transaction's own.
    Restore(Version<'static>),
    /// Make this addition. If it is refused, the answer is [`crate::Found::Skipped`], and the cell says why.
    /// The second part is as [`crate::Offer::try_with_defaults`] says.
    Add(&'v Addition, Option<&'v [u8]>, &'v std::cell::Cell<Refusal>),
    /// Turn the transaction's additions into versions.
    Absorb,
}

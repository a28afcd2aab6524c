//! The values of one write that are too large for a cell.
//!
//! A visit to the leaf can neither read overflow nor write it. So it says what it needs, the write
//! does that with the leaf unpinned, and the next visit finds the result here.

use std::borrow::Cow;
use std::sync::Arc;

use baton_tree::{OverflowId, Tree};

use crate::row::cell::{Body, Cell, Kind};
use crate::row::decision::Live;
use crate::row::fit::HUGE_VALUE;
use crate::row::request::Origin;
use crate::{Error, Result, Transaction};

pub enum Transfer {
    Fetch(Body<'static>),
    /// Put this value in overflow. With `true`, it may share parts with the one that was fetched.
    Store(Arc<Vec<u8>>, bool),
}

/// Dropping it frees the values that it has stored and no cell has taken.
pub struct LargeValues<'a> {
    transaction: &'a Transaction,
    tree: Tree,
    /// As [`crate::row::request::Request::huge`].
    offered: Option<Arc<Vec<u8>>>,
    fetched: Option<(Body<'static>, Arc<Vec<u8>>)>,
    /// The caller has been shown that one.
    has_shown: bool,
    /// What the caller made of it, if that is too large to make again.
    decided: Option<Decided>,
    /// The last one that was not there to be fetched.
    missing: Option<Body<'static>>,
    stored: Vec<Stored>,
}

struct Decided {
    /// [`Live::origin`] and [`Live::changed`], as the caller saw them.
    seen: (Origin, bool),
    kind: Kind,
    value: Arc<Vec<u8>>,
}

struct Stored {
    value: Arc<Vec<u8>>,
    /// `None` if it could not be stored, or shares parts with a version that has been replaced.
    body: Option<Body<'static>>,
    shares: bool,
    /// The values in overflow that were made for it.
    own: Vec<OverflowId>,
}

impl Drop for LargeValues<'_> {
    fn drop(&mut self) {
        for stored in &self.stored {
            self.transaction.node().sweeper.free_later(self.tree, &stored.own);
        }
    }
}

impl<'a> LargeValues<'a> {
    pub fn new(transaction: &'a Transaction, tree: Tree, offered: Option<Arc<Vec<u8>>>) -> Self {
        let (fetched, has_shown, decided, missing, stored) = Default::default();
        Self { transaction, tree, offered, fetched, has_shown, decided, missing, stored }
    }

    /// The fetch that must come before [`Self::show`], if any.
    pub fn lacks(&self, body: &Body<'_>) -> Option<Transfer> {
        let is_here = self.fetched.as_ref().is_some_and(|(fetched, _)| fetched == body);
        (!is_here).then(|| Transfer::Fetch(body.clone().into_owned()))
    }

    /// The value of a version, its owner if it is huge, and whether it is a large one that the caller
    /// was shown last time.
    pub fn show<'s>(
        &'s mut self,
        body: Option<&'s Body<'_>>,
    ) -> (&'s [u8], Option<&'s Arc<Vec<u8>>>, bool) {
        let had_shown = std::mem::take(&mut self.has_shown);
        match body {
            None => (&[], None, false),
            Some(Body::Whole(value)) => (value, None, false),
            Some(_) => {
                self.has_shown = true;
                let value = &self.fetched.as_ref().expect("it has been fetched").1;
                (value, Some(value).filter(|it| it.len() >= HUGE_VALUE), had_shown)
            }
        }
    }

    /// Notes what the caller made of a large version, if making that again would take long.
    pub fn remember(&mut self, base: Live, kind: Kind, value: &Arc<Vec<u8>>) {
        // No other version of a cell can have a huge value still to be stored.
        if value.len() >= HUGE_VALUE {
            let seen = (base.origin, base.changed);
            self.decided = Some(Decided { seen, kind, value: value.clone() });
        }
    }

    /// What was remembered, if it still applies. `base` is the row's version if that is large.
    pub fn recall(&mut self, base: Option<Live>) -> Option<(Kind, Arc<Vec<u8>>)> {
        self.decided.take_if(|it| Some(it.seen) != base.map(|base| (base.origin, base.changed)));
        self.decided.as_ref().map(|it| (it.kind, it.value.clone()))
    }

    /// If something must happen first, the cell is left unfit to be stored.
    pub fn move_to_overflow(
        &self,
        cell: &mut Cell<'_>,
        index: usize,
        shares: bool,
    ) -> Option<Transfer> {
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
            None => {
                let offered = self.offered.clone().filter(|it| std::ptr::eq(&it[..], &*value));
                let value = offered.unwrap_or_else(|| value.into_owned().into());
                return Some(Transfer::Store(value, shares));
            }
        }
        None
    }

    /// Call it once a cell has been stored. The values that it refers to are then its own.
    pub fn hand_over(&mut self, cell: &Cell<'_>) {
        self.stored.retain(|stored| !stored.own.iter().any(|&id| cell.refers_to(id)));
    }

    pub async fn transfer(&mut self, key: &[u8], transfer: Transfer) -> Result<()> {
        let (transaction, tree) = (self.transaction, self.tree);
        match transfer {
            Transfer::Fetch(body) => {
                (self.has_shown, self.decided) = (false, None);
                self.stored.iter_mut().filter(|it| it.shares).for_each(|it| it.body = None);
                // If it has been freed, the row has changed, and the next visit will see that.
                let reading = transaction.node().read_big_value(tree, &body);
                let value = transaction.connection().interruptible(reading).await??;
                if value.is_none() && self.missing.replace(body.clone()).as_ref() == Some(&body) {
                    return Err(Error::Damaged("a row's value is missing from overflow".into()));
                }
                self.fetched = value.map(|value| (body, value.into()));
            }
            Transfer::Store(value, shares) => {
                let new = self.stored.push_mut(Stored { value, body: None, shares, own: vec![] });
                let (row, base) = ((tree, key), self.fetched.as_ref().filter(|_| shares));
                let body = transaction.store_big_value(row, &new.value, base, &mut new.own);
                new.body = Some(body.await?);
            }
        }
        Ok(())
    }

    /// Whether the next visit may copy a huge value, and so should have a turn of its own.
    pub fn has_huge(&self) -> bool {
        let (stored, fetched) = (self.stored.iter(), self.fetched.iter());
        let mut values = stored.map(|it| &it.value).chain(fetched.map(|(_, value)| value));
        values.any(|value| value.len() >= HUGE_VALUE)
    }
}

/// A value that a visit has shown, kept for after the write.
pub enum Kept {
    Copied(Vec<u8>),
    Huge(Arc<Vec<u8>>),
}

impl Kept {
    pub fn of(value: &[u8], huge: Option<&Arc<Vec<u8>>>) -> Self {
        huge.map_or_else(|| Self::Copied(value.to_vec()), |it| Self::Huge(it.clone()))
    }

    /// Once the write has ended, this copies nothing.
    pub fn into_vec(self) -> Vec<u8> {
        match self {
            Self::Copied(value) => value,
            Self::Huge(value) => Arc::unwrap_or_clone(value),
        }
    }
}

/// Copying a huge value into fresh memory can take seconds.
pub async fn copy_in_turns(value: &[u8]) -> Arc<Vec<u8>> {
    let mut copy = Vec::with_capacity(value.len());
    for piece in value.chunks(4 << 20) {
        copy.extend_from_slice(piece);
        baton_host::yield_now().await;
    }
    copy.into()
}

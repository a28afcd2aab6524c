//! Reading a range of keys, a leaf at a time.

use std::borrow::Cow;
use std::ops::{Bound, Range};
use std::time::Duration;

use baton_model::Timestamp;
use baton_tree::{Bounds, Leaf, Tree};

use crate::row::read::Reader;
use crate::row::sealing::Walk;
use crate::spans::{Key, Span, successor};
use crate::{Direction, Error, Result, Sight, Statement};

/// How many entries' writers are asked about along with the one in hand.
const LOOK_AHEAD: usize = 32;
/// How long one scan stands back in all, for the chores that clear its way.
const TIME_FOR_CHORES: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    /// As [`Row::committed`](crate::Row::committed).
    pub committed: Option<Timestamp>,
}

/// It holds no latch, and may be kept across writes.
pub struct Scan {
    statement: Statement,
    sight: Sight,
    direction: Direction,
    /// What has not been read yet, apart from `leaf`.
    rest: Span,
    leaves: Walk,
    /// Made with the first leaf, since it may take a tick.
    reader: Option<Reader>,
    leaf: Option<Leaf>,
    entries: Range<usize>,
    /// What `leaf` covers of the range.
    covered: Option<Span>,
    /// The current value, if it doesn't lie whole in the leaf.
    value: Vec<u8>,
    skips_values: bool,
    /// How much of [`TIME_FOR_CHORES`] it has given.
    stood_back: Duration,
}

impl Statement {
    /// `from` is the lower bound in either direction.
    pub fn scan(
        &self,
        tree: Tree,
        from: Bound<Vec<u8>>,
        to: Bound<Vec<u8>>,
        direction: Direction,
        sight: Sight,
    ) -> Scan {
        let start = match from {
            Bound::Included(key) => key.into(),
            Bound::Excluded(key) => successor(&key),
            Bound::Unbounded => Key::new(),
        };
        let end = match to {
            Bound::Included(key) => Some(successor(&key)),
            Bound::Excluded(key) => Some(key.into()),
            Bound::Unbounded => None,
        };
        let rest = Span::new(tree, &start, end);
        Scan {
            leaves: Walk::new(self.transaction().connection(), &rest, direction),
            statement: self.clone(),
            sight,
            direction,
            rest,
            reader: None,
            leaf: None,
            entries: 0..0,
            covered: None,
            value: Vec::new(),
            skips_values: false,
            stood_back: Duration::ZERO,
        }
    }
}

impl Scan {
    /// Has it give an empty value in place of any that is not at hand in its leaf.
    pub fn without_big_values(mut self) -> Self {
        self.skips_values = true;
        self
    }

    /// [`Self::next`] at a small part of its cost, if the next entry is a settled row in the leaf in
    /// hand. Otherwise `None`, and the scan has not moved.
    #[inline(always)]
    pub fn next_at_hand(&mut self) -> Option<Entry<'_>> {
        let mut rest = self.entries.clone();
        let index = self.direction.take(&mut rest)?;
        let (key, stored) = self.leaf.as_ref()?.entry(index);
        let row = self.reader.as_mut()?.pick_settled(stored).filter(|row| row.kind.is_live())?;
        self.entries = rest;
        Some(Entry { key, value: &stored[row.value], committed: Some(row.at) })
    }

    pub async fn next(&mut self) -> Result<Option<Entry<'_>>> {
        let (index, within, committed) = loop {
            let next = self.direction.take(&mut self.entries);
            let (Some(index), Some(leaf), Some(reader)) = (next, &self.leaf, &mut self.reader)
            else {
                if Box::pin(self.next_leaf()).await? {
                    continue;
                }
                return Ok(None);
            };
            match reader.pick_settled(leaf.value(index)) {
                Some(row) if row.kind.is_live() => break (index, Some(row.value), Some(row.at)),
                Some(_) => {}
                None => {
                    if let Some(committed) = Box::pin(self.assemble(index)).await? {
                        break (index, None, committed);
                    }
                }
            }
        };
        let (key, stored) = self.leaf.as_ref().expect("a leaf").entry(index);
        let value = within.map_or(&self.value[..], |range| &stored[range]);
        Ok(Some(Entry { key, value, committed }))
    }

    /// The value of the entry that [`Self::next`] has just given, which must be too big for a leaf.
    pub fn take_big_value(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.value)
    }

    /// Puts an entry's value in `self.value`, and returns its timestamp. `None` if it has no row.
    async fn assemble(&mut self, index: usize) -> Result<Option<Option<Timestamp>>> {
        let (leaf, reader) = self.leaf.as_ref().zip(self.reader.as_mut()).expect("a leaf");
        let (key, stored) = leaf.entry(index);
        if reader.is_puzzled_by(stored)? {
            let Range { start, end } = self.entries;
            let coming = match self.direction {
                Direction::Forward => index..end.min(index + LOOK_AHEAD),
                Direction::Backward => start.max(index.saturating_sub(LOOK_AHEAD))..index + 1,
            };
            reader.study(leaf, coming).await?;
        }
        let picked = reader.pick(self.rest.tree, key, stored).await?;
        let Some(picked) = picked.filter(|picked| picked.kind.is_live()) else { return Ok(None) };
        let committed = picked.at;
        if self.skips_values {
            return Ok(Some(committed));
        }
        match picked.value(self.statement.transaction().node(), self.rest.tree).await {
            // The value has been replaced and freed since the leaf was copied.
            Err(Error::SnapshotTooOld)
                if reader.is_latest() && !baton_host::planted!("latest-scan-loses-a-value") =>
            {
                let row = Box::pin(self.statement.get(self.rest.tree, key, self.sight)).await?;
                let Some(row) = row else { return Ok(None) };
                self.value = row.value;
                Ok(Some(row.committed))
            }
            value => {
                match value? {
                    Cow::Borrowed(value) => value.clone_into(&mut self.value),
                    // It may be huge.
                    Cow::Owned(value) => self.value = value,
                }
                Ok(Some(committed))
            }
        }
    }

    async fn next_leaf(&mut self) -> Result<bool> {
        let transaction = self.statement.transaction();
        let (connection, node) = (transaction.connection(), transaction.node());
        transaction.settle_posts(Some(self.rest.tree), None).await?;
        let reader = match &mut self.reader {
            Some(reader) => reader,
            none => {
                let reader = none.insert(self.statement.reader(self.sight).await?);
                self.leaves.begin_among(self.statement.copies_for(reader.viewpoint.as_of));
                reader
            }
        };
        let covered = self.covered.take();
        let is_first = covered.is_none();
        let was_empty = self.leaf.as_ref().is_some_and(Leaf::is_empty);
        let note_passed = |rest: &mut Span, node: &Leaf| {
            let covered = rest.within(node);
            match self.direction {
                Direction::Forward => rest.start = covered.end.clone().unwrap_or_default(),
                Direction::Backward => rest.end = Some(covered.start.clone()),
            }
            self.statement.note_read(self.sight, || covered.clone());
            covered
        };
        if let Some(leaf) = self.leaf.take()
            && let Some(parent) = self.leaves.leave(leaf, reader).await?
        {
            note_passed(&mut self.rest, &parent);
        }
        if reader.saw_litter {
            node.sweeper.sweep_soon(covered);
        }
        // The chores that remove such a leaf take a turn for each. If scans passed many in theirs, a
        // queue's consumers would keep the worker from ever clearing their way. But turns are long while a
        // large load is swept away, and a scan that gave one for each leaf would last as long as the sweep.
        if (std::mem::take(&mut reader.saw_litter) || was_empty)
            && (self.stood_back < TIME_FOR_CHORES
                || baton_host::planted!("scan-outwaits-the-chores"))
        {
            let began = baton_host::now();
            baton_host::yield_now().await;
            self.stood_back += began.elapsed();
        }
        reader.trim();
        loop {
            let Some((leaf, entries)) = self.leaves.next(connection).await? else {
                return Ok(false);
            };
            self.statement.attempt().count_leaf()?;
            if !reader.accept(self.rest.tree, &leaf, entries.clone()).await? {
                baton_host::rare!("latest-scan-reads-leaf-again");
                self.leaves = Walk::new(connection, &self.rest, self.direction);
                continue;
            }
            if is_first && let Some(index) = self.direction.take(&mut entries.clone()) {
                let bounds = Bounds { leaf: leaf.block().id(), low: leaf.low(), high: leaf.high() };
                node.note_scan(self.rest.tree, leaf.key(index), bounds);
            }
            let covered = note_passed(&mut self.rest, &leaf);
            (self.leaf, self.entries, self.covered) = (Some(leaf), entries, Some(covered));
            return Ok(true);
        }
    }
}

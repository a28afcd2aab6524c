//! Keys that are too long for a tree.
//!
//! A key of more than [`HEAD`] bytes is stored as its head and then the SHA-256 of the whole key.
//! Equal keys are still stored alike, so finding, locking and unique checks work as for any key.
//! Only the order among keys with one head is lost, and [`Entries`] restores it.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::{Bound, Range};
use std::sync::Arc;

use baton_transactions::{self as transactions, Direction, Sight, Statement, Tree};
use baton_values::{Result, SqlError, check_room};
use sha2::{Digest, Sha256};

use super::{RowKey, layout};
use crate::{OrSqlError, Table};

/// The longest key that is stored as it is. It is part of the stored format.
pub(super) const HEAD: usize = 1624;
const HASH: usize = 32;
/// PostgreSQL has this limit on a key once it is compressed, and a lower one besides.
const MAX_KEY: usize = 8191;

#[inline]
pub(super) fn is_long(key: &[u8]) -> bool {
    key.len() > HEAD
}

/// Turns a whole key into the one that a tree holds.
#[inline]
pub(super) fn shorten(mut key: Vec<u8>) -> Vec<u8> {
    if is_long(&key) {
        let hash = Sha256::digest(&key);
        key.truncate(HEAD);
        key.extend_from_slice(&hash);
    }
    key
}

/// [`shorten`] for the whole key of a row.
#[inline]
pub(super) fn stored_row_key(key: &[u8]) -> RowKey {
    if is_long(key) { shorten(key.to_vec()).into() } else { RowKey::from_slice(key) }
}

#[inline]
pub(super) fn check_length(length: usize) -> Result<()> {
    if length <= MAX_KEY {
        return Ok(());
    }
    Err(SqlError::shared_limit(format!(
        "index row requires {length} bytes, maximum size is {MAX_KEY}"
    )))
}

/// A stored key and its value.
type Stored = (Vec<u8>, Vec<u8>);

/// Reads one of a table's trees in the order of its whole keys.
pub(super) struct Entries {
    scan: transactions::Scan,
    table: Arc<Table>,
    tree: Tree,
    direction: Direction,
    /// The range of whole keys, if the scan had to be wider than that.
    exact: Option<Range<Vec<u8>>>,
    /// Entries that are in range and in order, and go before those that are unsorted.
    sorted: VecDeque<Stored>,
    /// An entry that has been taken from the scan, and not looked at yet.
    unsorted: Option<Stored>,
}

impl Entries {
    pub fn new(
        table: &Arc<Table>,
        statement: &Statement,
        tree: Tree,
        range: Option<Range<Vec<u8>>>,
        direction: Direction,
        sight: Sight,
    ) -> Self {
        let exact = range.as_ref().filter(|it| is_long(&it.start) || is_long(&it.end)).cloned();
        let widen = |key: Vec<u8>, suffix: &[u8]| match is_long(&key) {
            true => [&key[..HEAD], suffix].concat(),
            false => key,
        };
        let (from, to) = range.map_or((Bound::Unbounded, Bound::Unbounded), |range| {
            let (from, to) = (widen(range.start, &[0]), widen(range.end, &[0xFF; HASH + 1]));
            (Bound::Included(from), Bound::Excluded(to))
        });
        let scan = statement.scan(tree, from, to, direction, sight);
        let (table, sorted) = (table.clone(), VecDeque::new());
        Self { scan, table, tree, direction, exact, sorted, unsorted: None }
    }

    /// As [`transactions::Scan::next_at_hand`].
    #[inline(always)]
    pub fn next_at_hand(&mut self) -> Option<(&[u8], &[u8])> {
        if self.has_read_ahead() {
            return None;
        }
        let entry = self.scan.next_at_hand()?;
        if is_long(entry.key) {
            self.unsorted = Some((entry.key.to_vec(), entry.value.to_vec()));
            return None;
        }
        Some((entry.key, entry.value))
    }

    /// Gives the next entry's stored key and its value to `take`, which owns a huge one. `None` at the end.
    pub async fn next<T>(
        &mut self,
        take: impl FnOnce(&[u8], Cow<'_, [u8]>) -> Result<T>,
    ) -> Result<Option<T>> {
        loop {
            if !self.has_read_ahead() {
                let Some(entry) = self.scan.next().await.or_sql()? else { return Ok(None) };
                if !layout::is_huge(entry.value) && !is_long(entry.key) {
                    return take(entry.key, entry.value.into()).map(Some);
                }
                let copy = copy_unless_huge(entry);
                self.hold(copy);
            }
            if let Some((key, value)) = self.sorted.pop_front() {
                return take(&key, value.into()).map(Some);
            }
            Box::pin(self.sort_one_head()).await?;
        }
    }

    #[inline(always)]
    fn has_read_ahead(&self) -> bool {
        self.unsorted.is_some() || !self.sorted.is_empty()
    }

    /// Keeps the entry that the scan has just given, to be sorted.
    fn hold(&mut self, (key, value): (Vec<u8>, Option<Vec<u8>>)) {
        self.unsorted = Some((key, value.unwrap_or_else(|| self.scan.take_big_value())));
    }

    /// Sorts the unsorted entry together with those after it that have the same head.
    async fn sort_one_head(&mut self) -> Result<()> {
        let first = self.unsorted.take().expect("an entry has been read ahead");
        if !is_long(&first.0) {
            self.sorted.push_back(first);
            return Ok(());
        }
        let (head, mut group, mut bytes) = (first.0[..HEAD].to_vec(), Vec::new(), 0);
        self.unsorted = Some(first);
        while let Some((key, value)) =
            self.unsorted.take_if(|(key, _)| is_long(key) && key.starts_with(&head))
        {
            let whole = self.whole_key(&key, &value)?;
            if self.exact.as_ref().is_none_or(|exact| exact.contains(&whole)) {
                bytes += whole.len() + key.len() + value.len();
                check_room(bytes)?;
                group.push((whole, (key, value)));
            }
            if let Some(copy) = self.scan.next().await.or_sql()?.map(copy_unless_huge) {
                self.hold(copy);
            }
        }
        group.sort_unstable_by(|(a, _), (b, _)| a[HEAD..].cmp(&b[HEAD..]));
        if self.direction == Direction::Backward {
            group.reverse();
        }
        self.sorted.extend(group.into_iter().map(|(_, stored)| stored));
        Ok(())
    }

    fn whole_key(&self, key: &[u8], value: &[u8]) -> Result<Vec<u8>> {
        if self.tree != self.table.tree {
            return Ok(layout::restore_entry(key, value)?.0);
        }
        let columns = self.table.clustered().and_then(|it| it.key_columns());
        let wanted = columns.expect("a hidden row ID is short").into_iter().collect();
        let row = layout::decode(&self.table, value, wanted)?;
        Ok(layout::whole_row_key(&self.table, &row).expect("it has a key"))
    }
}

fn copy_unless_huge(entry: transactions::Entry<'_>) -> (Vec<u8>, Option<Vec<u8>>) {
    (entry.key.to_vec(), (!layout::is_huge(entry.value)).then(|| entry.value.to_vec()))
}

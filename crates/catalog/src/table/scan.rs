//! Reads a range of a table or of one of its indexes.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::{Bound, Range};
use std::sync::Arc;

use baton_transactions::{Direction, Error, Sight, Statement};
use baton_values::{Result, Value, decode_whole_row, encode_key, sql_error};

use super::inverted::{Matches, Sought};
use super::long::{Entries, is_long};
use super::{RowKey, Wanted, layout};
use crate::{Index, OrSqlError, Table, to_sql_error};

/// The most rows that are fetched at once through an index. Their blocks travel together.
const MAX_BATCH: usize = 64;
/// A batch is made smaller if rows like the last ones would take more than this.
const BATCH_BYTES: usize = 16 << 20;

/// Keys whose leading parts equal `prefix`, where NULL equals NULL, and whose next part is within
/// the bounds. The bounds are in the order of values, whatever the index's, and either of them
/// rules out NULL.
#[derive(Clone, Copy, Debug)]
pub struct KeyRange<'a> {
    /// A position in `Table::indexes`.
    pub index: usize,
    pub prefix: &'a [Value],
    pub low: Bound<&'a Value>,
    pub high: Bound<&'a Value>,
}

impl<'a> KeyRange<'a> {
    pub fn with_prefix(index: usize, prefix: &'a [Value]) -> Self {
        Self { index, prefix, low: Bound::Unbounded, high: Bound::Unbounded }
    }

    /// The first key in the range, and the first beyond it. This leans on the first byte of an
    /// encoded value, which is 0x00 or 0xFE for NULL, and between them for the rest.
    fn keys(&self, index: &Index) -> Range<Vec<u8>> {
        let prefix = layout::whole_prefix(index, self.prefix);
        let with = |suffix: &[u8]| [&prefix, suffix].concat();
        if let (Bound::Unbounded, Bound::Unbounded) = (self.low, self.high) {
            return with(&[])..with(&[0xFF]);
        }
        let order = index.parts[self.prefix.len()].order;
        let at = |value: &Value, after: bool| {
            let mut key = prefix.clone();
            encode_key(value, order, &mut key);
            key.extend(after.then_some(0xFF));
            key
        };
        let (first, last) =
            if order.descending { (self.high, self.low) } else { (self.low, self.high) };
        let from = match first {
            Bound::Unbounded => with(&[0x01]),
            Bound::Included(value) => at(value, false),
            Bound::Excluded(value) => at(value, true),
        };
        let to = match last {
            Bound::Unbounded => with(&[0xFE]),
            Bound::Included(value) => at(value, true),
            Bound::Excluded(value) => at(value, false),
        };
        if from > to { to.clone()..to } else { from..to }
    }
}

/// Owns its place and its statement, so it may be kept across writes and later statements.
pub struct Scan {
    table: Arc<Table>,
    entries: Entries,
    wanted: Wanted,
    key: RowKey,
    /// Set when the scan is of a secondary index.
    lookups: Option<Box<Lookups>>,
}

struct Lookups {
    statement: Statement,
    sight: Sight,
    index: usize,
    /// Whether the entries hold every wanted column.
    covering: bool,
    batch: usize,
    exhausted: bool,
    fetched: VecDeque<(RowKey, Vec<u8>)>,
    /// Gives the rows' keys in place of the scan's entries, if the index is inverted.
    matches: Option<Matches>,
}

impl Scan {
    /// Scans `range`, or else the whole table in the order of its keys.
    pub fn new(
        table: &Arc<Table>,
        statement: &Statement,
        range: Option<KeyRange<'_>>,
        direction: Direction,
        sight: Sight,
        wanted: Wanted,
    ) -> Self {
        let (mut tree, mut keys, mut lookups) = (table.tree, None, None);
        if let Some(range) = range {
            let index = &table.indexes[range.index];
            (tree, keys) = (index.tree, Some(range.keys(index)));
            lookups = (tree != table.tree).then(|| {
                let covers = |at| layout::covered_columns(table, index).any(|held| held == at);
                let mut needed = table.live_columns().filter(|(at, _)| wanted.has(*at));
                Box::new(Lookups {
                    statement: statement.clone(),
                    sight,
                    index: range.index,
                    covering: wanted == Wanted::NONE
                        || !index.include.is_empty() && needed.all(|(at, _)| covers(at)),
                    batch: 4,
                    exhausted: false,
                    fetched: VecDeque::new(),
                    matches: None,
                })
            });
        }
        let entries = Entries::new(table, statement, tree, keys, direction, sight);
        Self { table: table.clone(), entries, wanted, key: RowKey::new(), lookups }
    }

    /// Reads at the snapshot the rows that an inverted index finds, and perhaps others.
    pub fn search(
        table: &Arc<Table>,
        statement: &Statement,
        index: usize,
        sought: Sought,
        wanted: Wanted,
    ) -> Self {
        let range = (!sought.is_everything()).then(|| KeyRange::with_prefix(index, &[]));
        let mut scan =
            Self::new(table, statement, range, Direction::Forward, Sight::Snapshot, wanted);
        if let Some(lookups) = &mut scan.lookups {
            lookups.matches =
                Some(Matches::new(table, statement, table.indexes[index].tree, sought));
        }
        scan
    }

    /// For a [search](Self::search): a scan of all the table's rows after the one that it gave last.
    /// `None` if it reads them all anyway, or if that row's key is not stored whole.
    pub fn all_that_follow(&self) -> Option<Self> {
        let Lookups { statement, sight, .. } =
            self.lookups.as_deref().filter(|_| !is_long(&self.key))?;
        let (table, keys) = (self.table.clone(), [&self.key[..], &[0]].concat()..vec![0xFF; 9]);
        let entries =
            Entries::new(&table, statement, table.tree, Some(keys), Direction::Forward, *sight);
        Some(Self { table, entries, wanted: self.wanted, key: RowKey::new(), lookups: None })
    }

    /// Has a search go on after the last row of [such a scan](Self::all_that_follow), if it can.
    pub fn catch_up_with(&mut self, other: &Self) -> bool {
        let Some(lookups) = self.lookups.as_mut().filter(|_| !is_long(&other.key)) else {
            return false;
        };
        lookups.fetched.retain(|(key, _)| *key > other.key);
        lookups.matches.as_mut().expect("it is a search").skip_through(&other.key);
        true
    }

    /// Says how many rows the caller will probably take, as from a `LIMIT`.
    pub fn expect_rows(&mut self, rows: usize) {
        if let Some(lookups) = &mut self.lookups {
            lookups.batch = rows.clamp(1, MAX_BATCH);
        }
    }

    /// The key of the row that was read last.
    pub fn key(&self) -> &RowKey {
        &self.key
    }

    pub async fn next(&mut self) -> Result<Option<Vec<Value>>> {
        let mut row = vec![Value::Null; self.table.columns.len()];
        Ok(self.next_into(&mut row).await?.then_some(row))
    }

    /// [`Self::next_into`] at a small part of its cost, if the next row is at hand. Returns its key,
    /// which [`Self::key`] will not have. After `None`, the scan has not moved.
    #[inline(always)]
    pub fn next_at_hand(&mut self, row: &mut [Value]) -> Result<Option<&[u8]>> {
        if self.lookups.is_some() {
            return Ok(None);
        }
        let Some((key, value)) = self.entries.next_at_hand() else { return Ok(None) };
        layout::decode_into(&self.table, value, self.wanted, row)?;
        Ok(Some(key))
    }

    /// Sets the wanted columns in `row`, which is as wide as the table. False at the end.
    pub async fn next_into(&mut self, row: &mut [Value]) -> Result<bool> {
        let Some(lookups) = &mut self.lookups else {
            let take = |key: &[u8], value: Cow<'_, [u8]>| {
                self.key.clear();
                self.key.extend_from_slice(key);
                match layout::is_huge(&value) {
                    true => Ok(Some(value.into_owned())),
                    false => {
                        layout::decode_into(&self.table, &value, self.wanted, row).and(Ok(None))
                    }
                }
            };
            let Some(huge) = self.entries.next(take).await? else { return Ok(false) };
            if let Some(bytes) = huge {
                Box::pin(layout::decode_apart(&self.table, bytes, self.wanted, row)).await?;
            }
            return Ok(true);
        };
        while lookups.fetched.is_empty() && !lookups.exhausted {
            Box::pin(lookups.fetch(&self.table, &mut self.entries)).await?;
        }
        let Some((key, bytes)) = lookups.fetched.pop_front() else { return Ok(false) };
        self.key = key;
        if !lookups.covering && layout::is_huge(&bytes) {
            Box::pin(layout::decode_apart(&self.table, bytes, self.wanted, row)).await?;
        } else if !lookups.covering {
            layout::decode_into(&self.table, &bytes, self.wanted, row)?;
        } else if self.wanted != Wanted::NONE {
            let columns = layout::covered_columns(&self.table, &self.table.indexes[lookups.index]);
            for (column, value) in columns.zip(decode_whole_row(&bytes)?) {
                row[column] = value;
            }
        }
        Ok(true)
    }
}

impl Lookups {
    async fn fetch(&mut self, table: &Table, entries: &mut Entries) -> Result<()> {
        let index = &table.indexes[self.index];
        if let Some(since) = index.complete_since
            && self.sight != Sight::Latest
            && !self.statement.has_reached(since).await.or_sql()?
        {
            return Err(to_sql_error(Error::SnapshotTooOld));
        }
        let mut keys = Vec::new();
        for _ in 0..self.batch {
            let take = |key: &[u8], value: Cow<'_, [u8]>| {
                match layout::read_entry(key, &value)? {
                    (key, covered) if self.covering => {
                        self.fetched.push_back((key, covered.to_vec()))
                    }
                    (key, _) => keys.push(key),
                }
                Ok(())
            };
            let taken = match &mut self.matches {
                Some(matches) => Box::pin(matches.next()).await?.map(|key| keys.push(key)),
                None => entries.next(take).await?,
            };
            if taken.is_none() {
                self.exhausted = true;
                break;
            }
        }
        self.batch = (self.batch * 2).min(MAX_BATCH);
        let rows = keys.iter().map(|key| self.statement.get(table.tree, key, self.sight));
        let rows = futures::future::join_all(rows).await;
        let largest = rows.iter().flatten().flatten().map(|row| row.value.len()).max();
        self.batch = self.batch.min(BATCH_BYTES.div_ceil(1 + largest.unwrap_or(0)));
        for (key, row) in keys.into_iter().zip(rows) {
            match row.or_sql()? {
                Some(row) => self.fetched.push_back((key, row.value)),
                // Without a snapshot, a delete may commit between the two reads.
                None if self.sight != Sight::Snapshot => {}
                None => {
                    let name = &index.name;
                    return Err(sql_error!(DATA_CORRUPTED, "index \"{name}\" names a missing row"));
                }
            }
        }
        Ok(())
    }
}

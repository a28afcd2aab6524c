//! Fills a new table or index from rows in any order, in bounded memory.
//!
//! A tree loads fastest in key order. Rows that arrive in order go straight in. The rest are
//! sorted in runs, by other threads while the next rows are read. The runs wait in a scratch tree,
//! since they may be larger than the node's own disk, and are then merged.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use baton_model::{Timestamp, heap};
use baton_transactions::{Loader, Sight, Tree};
use baton_values::{Result, SqlError, Value, sql_error};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};

use super::{IndexExpressions, Rows, Wanted, inverted, layout};
use crate::{OrSqlError, Pace};

/// How much is sorted in memory at a time.
const RUN_BYTES: usize = 16 << 20;
/// From this size on, a run ends early unless the node has room for it to grow.
const LEAST_RUN_BYTES: usize = 256 << 10;
/// A run takes about as long to sort as to read, so more threads than this would find nothing to do.
const SORTED_AT_ONCE: usize = 2;
/// A run is stored in about this many pieces, and the merge holds one piece of each.
const PIECES: usize = 512;

/// Fills one empty tree that the transaction has created and nobody else can see.
pub struct TreeBuilder<'a> {
    rows: Rows<'a>,
    /// A secondary index, or else the table itself.
    index: Option<usize>,
    expressions: &'a dyn IndexExpressions,
    loader: Loader,
    pace: Pace,
    /// Room for the entry in hand.
    entry: layout::Entry,
    /// Records, each a key and a value after their lengths.
    buffer: Vec<u8>,
    records: Vec<Record>,
    /// The runs that are being sorted, oldest first.
    sorting: VecDeque<BoxFuture<'static, (Vec<u8>, Vec<Record>)>>,
    /// The greatest key that has gone straight into the tree.
    loaded_up_to: Vec<u8>,
    scratch: Option<(Tree, Loader)>,
    /// The numbers of each run's pieces.
    runs: Vec<Range<u64>>,
}

/// Most comparisons are decided by `head`, the key's first bytes, without visiting the buffer.
#[derive(Clone, Copy)]
struct Record {
    head: u128,
    at: usize,
    /// Known here, so that copying records out of order need not wait for each one's bytes.
    end: usize,
}

impl Record {
    fn key<'b>(&self, buffer: &'b [u8]) -> &'b [u8] {
        read_record(buffer, self.at).0
    }

    #[inline]
    fn compare(&self, other: &Self, buffer: &[u8]) -> std::cmp::Ordering {
        self.head.cmp(&other.head).then_with(|| self.key(buffer).cmp(other.key(buffer)))
    }
}

fn head(key: &[u8]) -> u128 {
    // Two reads that may overlap take the place of a copy of unknown length, which is far slower.
    let key = &key[..key.len().min(16)];
    match key.first_chunk().zip(key.last_chunk()) {
        Some((first, last)) => {
            let [first, last] = [first, last].map(|half| u128::from(u64::from_be_bytes(*half)));
            first << 64 | last << (8 * (16 - key.len()))
        }
        None => key.iter().rev().fold(0, |head, &byte| head >> 8 | u128::from(byte) << 120),
    }
}

/// A run's place in the merge. It orders by its current key, which must stay the first field. The
/// heap holds it behind that key's [`head`].
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RunCursor {
    key: Vec<u8>,
    run: usize,
    piece: Vec<u8>,
    at: usize,
}

impl<'a> TreeBuilder<'a> {
    /// Builds `indexes[index]`, or with `None` the table's own tree.
    pub async fn new(
        rows: Rows<'a>,
        index: Option<usize>,
        expressions: &'a dyn IndexExpressions,
    ) -> Result<Self> {
        let tree = index.map_or(rows.table.tree, |at| rows.table.indexes[at].tree);
        let mut loader = rows.statement.transaction().load(tree).await.or_sql()?;
        if index.is_some() {
            loader.leave_room();
        }
        let (entry, buffer, records, sorting, loaded_up_to, scratch, runs) = Default::default();
        Ok(Self {
            rows,
            index,
            expressions,
            loader,
            pace: Pace::start(),
            entry,
            buffer,
            records,
            sorting,
            loaded_up_to,
            scratch,
            runs,
        })
    }

    /// Adds the row that has `key` in the table. A table's own tree chooses keys itself.
    pub async fn push(&mut self, key: &[u8], row: &[Value]) -> Result<()> {
        self.pace.step(self.rows.statement.transaction().connection()).await?;
        if self.index.is_some() {
            self.expressions.get_ready(self.index, row).await?;
        }
        let table = self.rows.table;
        let entry = &mut self.entry;
        match self.index {
            None => {
                (entry.key, entry.value) =
                    (self.rows.new_key(row)?, layout::encode_any(table, row).await)
            }
            Some(at) if table.indexes[at].is_inverted() => {
                for entry in inverted::entries(table, at, (key, row), self.expressions)? {
                    self.entry = entry?;
                    self.keep_entry().await?;
                    self.pace.step(self.rows.statement.transaction().connection()).await?;
                }
                return Ok(());
            }
            Some(at) if layout::make_entry(table, at, key, row, self.expressions, entry)? => {
                entry.check()?
            }
            Some(_) => return Ok(()),
        }
        self.keep_entry().await
    }

    async fn keep_entry(&mut self) -> Result<()> {
        let entry = &self.entry;
        let must_grow = self.records.len() == self.records.capacity()
            || self.buffer.len() + 8 + entry.key.len() + entry.value.len() > self.buffer.capacity();
        // To grow is to double, and other work should still find room afterwards.
        if must_grow && self.run_bytes() >= LEAST_RUN_BYTES && !heap::has_room(4 * self.run_bytes())
        {
            Box::pin(self.end_run(false)).await?;
        }
        let (entry, at) = (&self.entry, self.buffer.len());
        write_record(&mut self.buffer, &entry.key, &entry.value);
        self.records.push(Record { head: head(&entry.key), at, end: self.buffer.len() });
        if self.run_bytes() >= RUN_BYTES {
            Box::pin(self.end_run(false)).await?;
        }
        Ok(())
    }

    fn run_bytes(&self) -> usize {
        self.buffer.len() + self.records.len() * size_of::<Record>()
    }

    /// Fails with `23505` if a unique key repeats. Returns the oldest snapshot that can read the tree.
    pub async fn finish(mut self) -> Result<Timestamp> {
        self.end_run(true).await?;
        if let Some((scratch, pieces)) = self.scratch.take() {
            pieces.finish().await.or_sql()?;
            self.merge(scratch).await?;
        }
        let since = self.loader.readable_since();
        self.loader.finish().await.or_sql().map(|()| since)
    }

    async fn merge(&mut self, scratch: Tree) -> Result<()> {
        let mut heap = BinaryHeap::new();
        for run in 0..self.runs.len() {
            let mut cursor = RunCursor { key: Vec::new(), run, piece: Vec::new(), at: 0 };
            if self.advance(scratch, &mut cursor).await? {
                heap.push(Reverse((head(&cursor.key), Box::new(cursor))));
            }
        }
        while let Some(mut least) = heap.peek_mut() {
            let (first_bytes, cursor) = &mut least.0;
            let (key, value, next) = read_record(&cursor.piece, cursor.at);
            self.load(key, value).await?;
            cursor.at = next;
            if self.advance(scratch, cursor).await? {
                *first_bytes = head(&cursor.key);
            } else {
                std::collections::binary_heap::PeekMut::pop(least);
            }
        }
        self.rows.statement.transaction().drop_tree(scratch).await.or_sql()
    }

    /// Makes the cursor's key that of its current record. False at the end of its run.
    async fn advance(&mut self, scratch: Tree, cursor: &mut RunCursor) -> Result<bool> {
        if cursor.at == cursor.piece.len() {
            let Some(number) = self.runs[cursor.run].next() else { return Ok(false) };
            let key = number.to_be_bytes();
            let piece =
                Box::pin(self.rows.statement.get(scratch, &key, Sight::Latest)).await.or_sql()?;
            let piece =
                piece.ok_or_else(|| sql_error!(DATA_CORRUPTED, "a sorted run is missing"))?;
            (cursor.piece, cursor.at) = (piece.value, 0);
        }
        cursor.key.clear();
        cursor.key.extend_from_slice(read_record(&cursor.piece, cursor.at).0);
        Ok(true)
    }

    async fn end_run(&mut self, last: bool) -> Result<()> {
        let is_small = self.run_bytes() < LEAST_RUN_BYTES;
        let (buffer, mut records) =
            (std::mem::take(&mut self.buffer), std::mem::take(&mut self.records));
        let follows_loaded = |first: &Record| first.key(&buffer) >= &self.loaded_up_to[..];
        let goes_straight_in = self.runs.is_empty()
            && self.sorting.is_empty()
            && (last
                || records.first().is_none_or(follows_loaded)
                    && records.is_sorted_by(|a, b| a.compare(b, &buffer).is_le()));
        let sort = move || {
            records.sort_unstable_by(|a, b| a.compare(b, &buffer));
            (buffer, records)
        };
        self.sorting.push_back(if is_small {
            ready(sort()).boxed()
        } else {
            baton_host::blocking(sort).boxed()
        });
        let may_go_on = |sorting| {
            !(last || goes_straight_in)
                && sorting <= SORTED_AT_ONCE
                && heap::has_room(4 * RUN_BYTES)
        };
        while !may_go_on(self.sorting.len())
            && let Some(oldest) = self.sorting.pop_front()
        {
            let connection = self.rows.statement.transaction().connection();
            let (buffer, records) = connection.interruptible(oldest).await.or_sql()?;
            match records.last() {
                Some(greatest) if goes_straight_in => {
                    self.loaded_up_to = greatest.key(&buffer).to_vec();
                    for record in &records {
                        let (key, value, _) = read_record(&buffer, record.at);
                        self.load(key, value).await?;
                    }
                }
                Some(_) => self.spill(&buffer, &records).await?,
                None => {}
            }
            (self.buffer, self.records) = (buffer, records);
            self.buffer.clear();
            self.records.clear();
        }
        Ok(())
    }

    async fn spill(&mut self, buffer: &[u8], records: &[Record]) -> Result<()> {
        let transaction = self.rows.statement.transaction();
        let (_, scratch) = match &mut self.scratch {
            Some(scratch) => scratch,
            unmade => {
                let tree = transaction.create_tree().await.or_sql()?;
                unmade.insert((tree, transaction.load(tree).await.or_sql()?))
            }
        };
        let first = self.runs.last().map_or(0, |run| run.end);
        let (mut run, mut piece) = (first..first, Vec::new());
        let piece_bytes = (buffer.len() + size_of_val(records)) / PIECES;
        for (number, record) in records.iter().enumerate() {
            piece.extend_from_slice(&buffer[record.at..record.end]);
            if piece.len() >= piece_bytes || number + 1 == records.len() {
                scratch.push(&run.end.to_be_bytes(), &piece).await.or_sql()?;
                run.end += 1;
                piece.clear();
            }
        }
        self.runs.push(run);
        Ok(())
    }

    async fn load(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        match self.loader.push(key, value).await.or_sql()? {
            true => Ok(()),
            false => Err(Box::pin(self.repeated(key, value)).await?),
        }
    }

    async fn repeated(&self, key: &[u8], value: &[u8]) -> Result<SqlError> {
        let rows = self.rows;
        let (at, row) = match self.index {
            None => (rows.clustered_at(), layout::decode(rows.table, value, Wanted::ALL)?),
            Some(at) => {
                let (row_key, _) = layout::read_entry(key, value)?;
                let row = rows.get(&row_key, Sight::Latest, Wanted::ALL).await?;
                (at, row.expect("a table doesn't change while its index is built"))
            }
        };
        self.expressions.get_ready(Some(at), &row).await?;
        Ok(rows.not_unique(at, &row, self.expressions))
    }
}

fn write_record(buffer: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    buffer.extend((key.len() as u32).to_le_bytes());
    buffer.extend((value.len() as u32).to_le_bytes());
    buffer.extend_from_slice(key);
    buffer.extend_from_slice(value);
}

/// The key and value of the record at `at`, and where the next one starts.
fn read_record(buffer: &[u8], at: usize) -> (&[u8], &[u8], usize) {
    let length = |at: usize| u32::from_le_bytes(buffer[at..at + 4].try_into().unwrap()) as usize;
    let (key, value) = (at + 8, at + 8 + length(at));
    let end = value + length(at + 4);
    (&buffer[key..value], &buffer[value..end], end)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_head_is_the_first_sixteen_bytes_padded_with_zeros() {
        for len in 0..20 {
            let key: Vec<u8> = (200..200 + len).collect();
            let padded = std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
            assert_eq!(super::head(&key), u128::from_be_bytes(padded), "{len} bytes");
        }
    }
}

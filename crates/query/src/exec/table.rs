//! The rows that joins, groups and DISTINCT keep, and the hash over them.
//!
//! Rows lie end to end, so a row costs no allocation of its own. The hash holds each row's number
//! with its hash code, so that it grows without reading the rows, which would stall the worker.

use std::hash::BuildHasher;

use baton_values::{LikeRecords, Result, Value};
use foldhash::fast::FixedState;
use hashbrown::HashTable;

use super::chunks::Chunks;
use super::memory::row_size;
use super::{Cx, Reservation};

/// Rows are allocated this many at a time, so that growing never copies them all.
const CHUNK_ROWS: usize = 4096;
const NONE: u32 = u32::MAX;

/// Rows of one width.
#[derive(Default)]
pub(super) struct RowList {
    chunks: Chunks<Vec<Value>>,
    width: usize,
    len: usize,
}

impl RowList {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, row: impl ExactSizeIterator<Item = Value>) {
        assert!(self.len == 0 || row.len() == self.width, "a list's rows have one width");
        assert!(self.len < NONE as usize, "the memory limit bounds the rows");
        if self.len.is_multiple_of(CHUNK_ROWS) {
            self.chunks.push(Vec::new());
        }
        self.width = row.len();
        self.chunks[self.len / CHUNK_ROWS].extend(row);
        self.len += 1;
    }

    pub fn get(&self, at: usize) -> &[Value] {
        &self.chunks[at / CHUNK_ROWS][at % CHUNK_ROWS * self.width..][..self.width]
    }
}

/// For each key, the number of a row that starts with it.
#[derive(Default)]
struct Numbers(HashTable<(u32, u32)>);

fn code(key: &[Value]) -> u32 {
    FixedState::default().hash_one(key) as u32
}

/// The table takes a bucket from the low bits and a tag from the high ones.
fn widen(code: u32) -> u64 {
    u64::from(code) << 32 | u64::from(code)
}

impl Numbers {
    fn find(&self, rows: &RowList, key: &[Value]) -> Option<u32> {
        let code = code(key);
        let found = self.0.find(widen(code), |entry| {
            entry.0 == code && rows.get(entry.1 as usize).starts_with(key)
        });
        found.map(|entry| entry.1)
    }

    /// The key's number, which is [`NONE`] if the key is new.
    fn entry(&mut self, rows: &RowList, key: &[Value]) -> &mut u32 {
        let code = code(key);
        let is_key =
            |entry: &(u32, u32)| entry.0 == code && rows.get(entry.1 as usize).starts_with(key);
        &mut self
            .0
            .entry(widen(code), is_key, |entry| widen(entry.0))
            .or_insert((code, NONE))
            .into_mut()
            .1
    }
}

/// Distinct rows, numbered in the order in which they were met.
#[derive(Default)]
pub(super) struct Seen {
    pub rows: RowList,
    numbers: Numbers,
    pub like: LikeRecords,
}

impl Seen {
    pub fn find(&self, row: &[Value]) -> Option<usize> {
        self.numbers.find(&self.rows, row).map(|number| number as usize)
    }

    /// The row's number, and whether it is new.
    pub fn add(
        &mut self,
        cx: Cx,
        memory: &mut Reservation,
        row: &[Value],
    ) -> Result<(usize, bool)> {
        self.like.add(row)?;
        let number = self.numbers.entry(&self.rows, row);
        if *number != NONE {
            return Ok((*number as usize, false));
        }
        *number = self.rows.len as u32;
        self.rows.push(row.iter().cloned());
        cx.reserve(memory, row_size(row))?;
        Ok((self.rows.len - 1, true))
    }

    /// True the first time.
    pub fn insert(&mut self, cx: Cx, memory: &mut Reservation, row: &[Value]) -> Result<bool> {
        Ok(self.add(cx, memory, row)?.1)
    }
}

/// Finds the rows of a list by their first values. A key with a NULL matches nothing.
pub(super) struct KeyIndex<'r> {
    rows: &'r RowList,
    first: Numbers,
    next: Vec<u32>,
}

impl<'r> KeyIndex<'r> {
    pub fn new(rows: &'r RowList) -> Self {
        Self {
            rows,
            first: Numbers(HashTable::with_capacity(rows.len)),
            next: vec![NONE; rows.len],
        }
    }

    /// Of the rows with one key, the last to be added is found first.
    pub fn add(&mut self, at: usize, key_width: usize) {
        let key = &self.rows.get(at)[..key_width];
        if !key.iter().any(Value::is_null) {
            self.next[at] = std::mem::replace(self.first.entry(self.rows, key), at as u32);
        }
    }

    pub fn find(&self, key: &[Value]) -> impl Iterator<Item = usize> {
        let next = |at: &u32| Some(self.next[*at as usize]).filter(|next| *next != NONE);
        std::iter::successors(self.first.find(self.rows, key), next).map(|at| at as usize)
    }
}

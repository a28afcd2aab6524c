//! The hash over the rows that joins, groups and DISTINCT keep in memory.
//!
//! It holds each row's number with its hash code, so that it grows without reading the rows, which
//! would stall the worker. A key may be of any size, so it is hashed and compared under the meter.

use std::hash::BuildHasher;
use std::slice::ChunksExact;

use baton_host::prefetch;
use baton_spill::{RowList, row_size};
use baton_values::{LikeRecords, Result, Value, meter};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::lookahead::BATCH_ROWS;
use super::{Cx, Reservation};

const NONE: u32 = u32::MAX;
/// How many of a row's bytes are prefetched.
const ROW_START: usize = 192;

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

/// The numbers that a batch's keys probably have.
pub(super) type Guesses = SmallVec<[u32; BATCH_ROWS]>;

impl Numbers {
    /// Starts to load what the look-ups of a batch will need. Its rows start with keys of this `width`.
    fn prefetch(&self, rows: &RowList, batch: ChunksExact<Value>, width: usize) -> Guesses {
        let codes = meter::run(|| Guesses::from_iter(batch.map(|row| code(&row[..width]))));
        // The look-ups will fail too.
        let codes = codes.unwrap_or_default();
        let find = |&code: &u32| Some(self.0.find(widen(code), |entry| entry.0 == code)?.1);
        let guesses = Guesses::from_iter(codes.iter().filter_map(find));
        guesses.iter().for_each(|&at| prefetch(rows.get(at as usize), ROW_START));
        guesses
    }

    fn find(&self, rows: &RowList, key: &[Value]) -> Result<Option<u32>> {
        meter::run(|| {
            let code = code(key);
            let found = self.0.find(widen(code), |entry| {
                entry.0 == code && rows.get(entry.1 as usize).starts_with(key)
            });
            found.map(|entry| entry.1)
        })
    }

    /// The key's number, which is [`NONE`] if the key is new.
    fn entry(&mut self, rows: &RowList, key: &[Value]) -> Result<&mut u32> {
        meter::run(|| {
            let code = code(key);
            let is_key =
                |entry: &(u32, u32)| entry.0 == code && rows.get(entry.1 as usize).starts_with(key);
            let entry = self.0.entry(widen(code), is_key, |entry| widen(entry.0));
            &mut entry.or_insert((code, NONE)).into_mut().1
        })
    }
}

/// Distinct rows, numbered in the order in which they were met.
#[derive(Default)]
pub(super) struct Seen {
    pub rows: RowList,
    numbers: Numbers,
    pub like: LikeRecords,
    memory: Reservation,
    is_full: bool,
}

/// Where a row is among those that were seen.
#[derive(Clone, Copy)]
pub(super) enum Sighting {
    First(usize),
    Again(usize),
    /// It is none of those in memory, and can't join them. Nor can any later row.
    NoRoom,
}

impl Seen {
    pub fn prefetch(&self, batch: ChunksExact<Value>, key_width: usize) -> Guesses {
        self.numbers.prefetch(&self.rows, batch, key_width)
    }

    pub fn find(&self, row: &[Value]) -> Result<Option<usize>> {
        Ok(self.numbers.find(&self.rows, row)?.map(|number| number as usize))
    }

    /// The row's number, and whether it is new.
    #[inline]
    fn number(&mut self, row: &[Value]) -> Result<(usize, bool)> {
        let number = self.numbers.entry(&self.rows, row)?;
        if *number != NONE {
            return Ok((*number as usize, false));
        }
        *number = self.rows.len().try_into().expect("the memory limit bounds the rows");
        self.rows.push(row.iter().cloned());
        Ok((self.rows.len() - 1, true))
    }

    /// For a caller that can spill. It keeps `more` bytes of its own for each row in memory.
    #[inline]
    pub fn meet(&mut self, cx: Cx, row: &[Value], more: usize) -> Result<Sighting> {
        self.like.add(row)?;
        if self.is_full {
            return Ok(self.find(row)?.map_or(Sighting::NoRoom, Sighting::Again));
        }
        let (number, is_new) = self.number(row)?;
        if !is_new {
            return Ok(Sighting::Again(number));
        }
        self.is_full = !self.memory.fits(cx.run.env.memory(), row_size(row) + more);
        Ok(Sighting::First(number))
    }

    /// For one that can't. Gives the row's number, and whether it is new.
    pub fn add(&mut self, cx: Cx, row: &[Value]) -> Result<(usize, bool)> {
        self.like.add(row)?;
        let (number, is_new) = self.number(row)?;
        if is_new {
            cx.reserve(&mut self.memory, row_size(row))?;
        }
        Ok((number, is_new))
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
            first: Numbers(HashTable::with_capacity(rows.len())),
            next: vec![NONE; rows.len()],
        }
    }

    /// Of the rows with one key, the last to be added is found first.
    pub fn add(&mut self, at: usize, key_width: usize) -> Result<()> {
        let key = &self.rows.get(at)[..key_width];
        if !key.iter().any(Value::is_null) {
            self.next[at] = std::mem::replace(self.first.entry(self.rows, key)?, at as u32);
        }
        Ok(())
    }

    pub fn prefetch(&self, batch: ChunksExact<Value>, key_width: usize) {
        for at in self.first.prefetch(self.rows, batch, key_width) {
            prefetch(&self.next[at as usize], 1);
        }
    }

    pub fn find(&self, key: &[Value]) -> Result<impl Iterator<Item = usize>> {
        let next = |at: &u32| Some(self.next[*at as usize]).filter(|next| *next != NONE);
        Ok(std::iter::successors(self.first.find(self.rows, key)?, next).map(|at| at as usize))
    }
}

//! The rows that a join keeps, and the hash over them.
//!
//! A probe's time goes to cache misses, so the rows lie end to end, and the hash holds only their
//! numbers.

use std::hash::BuildHasher;

use baton_model::HashSet;
use baton_values::Value;
use hashbrown::HashTable;

/// Rows are allocated this many at a time, so that growing never copies them all.
const CHUNK_ROWS: usize = 4096;
const NONE: u32 = u32::MAX;

/// Rows of one width, each starting with its key.
#[derive(Default)]
pub(super) struct RowList {
    chunks: Vec<Vec<Value>>,
    key_width: usize,
    width: usize,
    len: usize,
}

impl RowList {
    pub fn new(key_width: usize, rest: usize) -> Self {
        Self { key_width, width: key_width + rest, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Takes the values out of `row`.
    pub fn push(&mut self, row: &mut Vec<Value>) {
        assert_eq!(row.len(), self.width, "a list's rows have one width");
        if self.len.is_multiple_of(CHUNK_ROWS) {
            self.chunks.push(Vec::new());
        }
        self.chunks[self.len / CHUNK_ROWS].append(row);
        self.len += 1;
    }

    /// The row's key, and the rest.
    pub fn get(&self, at: usize) -> (&[Value], &[Value]) {
        self.chunks[at / CHUNK_ROWS][at % CHUNK_ROWS * self.width..][..self.width]
            .split_at(self.key_width)
    }
}

/// Finds the rows of a [`RowList`] by key. A key with a NULL matches nothing.
pub(super) struct KeyIndex<'r> {
    rows: &'r RowList,
    /// Empty: only its seeded hasher is used.
    seeded: HashSet<()>,
    first: HashTable<u32>,
    next: Vec<u32>,
}

impl<'r> KeyIndex<'r> {
    pub fn new(rows: &'r RowList) -> Self {
        assert!(rows.len < NONE as usize, "the memory limit bounds the rows");
        let (first, next) = (HashTable::with_capacity(rows.len), vec![NONE; rows.len]);
        Self { rows, seeded: HashSet::default(), first, next }
    }

    /// Of the rows with one key, the last to be added is found first.
    pub fn add(&mut self, at: usize) {
        let (key_of, hasher) = (|at: &u32| self.rows.get(*at as usize).0, self.seeded.hasher());
        let key = self.rows.get(at).0;
        if !key.iter().any(Value::is_null) {
            let entry = self.first.entry(
                hasher.hash_one(key),
                |at| key_of(at) == key,
                |at| hasher.hash_one(key_of(at)),
            );
            self.next[at] = std::mem::replace(entry.or_insert(NONE).into_mut(), at as u32);
        }
    }

    pub fn find(&self, key: &[Value]) -> impl Iterator<Item = usize> {
        let hash = self.seeded.hasher().hash_one(key);
        let first = self.first.find(hash, |at| self.rows.get(*at as usize).0 == key).copied();
        let next = |at: &u32| Some(self.next[*at as usize]).filter(|next| *next != NONE);
        std::iter::successors(first, next).map(|at| at as usize)
    }
}

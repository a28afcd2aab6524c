//! Ascending entries gathered for loading. Those that go side by side in a leaf are added under one
//! pin and in one record, at a small part of the cost of adding them one by one.

use crate::LeafMut;
use crate::node::CELL_OVERHEAD;

/// A queue of entries in ascending order of key.
#[derive(Default)]
pub struct Run {
    bytes: Vec<u8>,
    /// Where each entry's key starts, where its value starts, and where that ends.
    bounds: Vec<[usize; 3]>,
    /// How many entries have been taken from the front.
    taken: usize,
}

impl Run {
    /// Whether `key` is above every key that has been pushed since the run was last empty.
    pub fn continues_with(&self, key: &[u8]) -> bool {
        self.bounds.last().is_none_or(|&[start, value, _]| self.bytes[start..value] < *key)
    }

    /// Adds an entry whose value `write` appends to a buffer.
    pub fn push(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        assert!(self.continues_with(key), "a run is out of order");
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        write(&mut self.bytes);
        self.bounds.push([start, start + key.len(), self.bytes.len()]);
    }

    /// The memory that the entries take.
    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.bounds[..])
    }

    pub fn entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        let entry =
            |&[key, value, end]: &[usize; 3]| (&self.bytes[key..value], &self.bytes[value..end]);
        self.bounds[self.taken..].iter().map(entry)
    }

    pub fn first(&self) -> Option<(&[u8], &[u8])> {
        self.entries().next()
    }

    /// Takes entries off the front.
    pub fn advance(&mut self, count: usize) {
        self.taken += count;
        if self.taken == self.bounds.len() {
            self.bytes.clear();
            self.bounds.clear();
            self.taken = 0;
        }
    }
}

impl LeafMut<'_> {
    /// Inserts the first entries of `run` at `index`, as [`Self::insert`] would: as many as belong
    /// there and fit. Returns how many, so none if the leaf is full.
    pub fn insert_run(&mut self, index: usize, run: &Run) -> usize {
        self.insert_run_leaving(0, index, run)
    }

    /// The same, but it leaves this many more bytes free for later inserts.
    pub fn insert_run_leaving(&mut self, spare: usize, index: usize, run: &Run) -> usize {
        let (limits, next) = (self.forest.limits(), self.key_after(index));
        assert!(run.first().is_none_or(|(key, _)| self.is_place_for(index, key)), "run misplaced");
        let mut room = self.free().saturating_sub(limits.slack + spare);
        let fits = |&(key, value): &(&[u8], &[u8])| {
            let left = room.checked_sub(key.len() + value.len() + CELL_OVERHEAD);
            room = left.unwrap_or(0);
            left.is_some()
                && limits.check(key, value.len()).is_ok()
                && next.is_none_or(|next| key < next)
        };
        let count = run.entries().take_while(fits).count();
        self.node.add_all(index, run.entries().take(count));
        count
    }
}

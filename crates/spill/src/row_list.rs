//! Rows in memory. They lie end to end, so a row costs no allocation of its own.

use baton_values::Value;

use crate::chunks::Chunks;

/// Rows are allocated this many at a time, so that growing never copies them all.
const CHUNK_ROWS: usize = 4096;

/// Rows of one width.
#[derive(Default)]
pub struct RowList {
    chunks: Chunks<Vec<Value>>,
    width: usize,
    len: usize,
}

impl RowList {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn width(&self) -> usize {
        self.width
    }

    #[inline]
    pub fn push(&mut self, row: impl ExactSizeIterator<Item = Value>) {
        assert!(self.len == 0 || row.len() == self.width, "a list's rows have one width");
        self.width = row.len();
        if self.len / CHUNK_ROWS == self.chunks.len() {
            self.chunks.push(Vec::with_capacity(self.len.min(CHUNK_ROWS) * self.width));
        }
        self.chunks[self.len / CHUNK_ROWS].extend(row);
        self.len += 1;
    }

    #[inline]
    pub fn get(&self, at: usize) -> &[Value] {
        &self.chunks[at / CHUNK_ROWS][at % CHUNK_ROWS * self.width..][..self.width]
    }

    pub fn truncate(&mut self, len: usize) {
        if len < self.len {
            Chunks::default().extend(self.chunks.drain(len / CHUNK_ROWS + 1..));
            self.chunks[len / CHUNK_ROWS].truncate(len % CHUNK_ROWS * self.width);
            self.len = len;
        }
    }
}

//! What is left of a stretch of log whose changes have been shed: where it lies, and a Bloom filter
//! of the blocks that it changes. With that, a block's changes are found without reading the rest.

use std::ops::Range;

use baton_model::{BlockId, Lsn};

/// A filter takes a 64th of its stretch's length, so even the shortest changes get three bits each.
const LOG_BYTES_PER_WORD: u64 = 64 * 8;
const BITS_PER_BLOCK: u32 = 3;

pub(crate) struct Outline {
    /// Whole appends.
    pub log: Range<Lsn>,
    filter: Box<[u64]>,
}

impl Outline {
    pub(crate) fn new(log: Range<Lsn>, blocks: impl Iterator<Item = BlockId>) -> Self {
        let words = (log.end.0 - log.start.0).div_ceil(LOG_BYTES_PER_WORD);
        let mut outline = Self { log, filter: vec![0; words as usize].into() };
        for block in blocks {
            let (word, bits) = outline.place(block);
            outline.filter[word] |= bits;
        }
        outline
    }

    /// Never false for a block that the stretch changes.
    pub(crate) fn may_change(&self, block: BlockId) -> bool {
        let (word, bits) = self.place(block);
        self.filter[word] & bits == bits
    }

    /// A block's bits share a word, so that a test costs one look-up.
    fn place(&self, block: BlockId) -> (usize, u64) {
        let mix = |number: u64| (number ^ number >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let hash = mix(mix(block.0));
        let bits =
            (0..BITS_PER_BLOCK).fold(0, |bits, nth| bits | 1 << (hash >> (58 - 6 * nth) & 63));
        ((hash >> 16 & 0xFF_FFFF) as usize % self.filter.len(), bits)
    }
}

//! Shortcuts through a row's history, so that an old snapshot need not read all of it.
//!
//! A node numbers the chunks that it spills for one row. Chunk `n` gets a shortcut to the chunk whose
//! number is `n` without its lowest set bit, as in a Fenwick tree. A reader takes each shortcut that doesn't
//! pass its snapshot, and so reads about log² n chunks of n.
//!
//! A shortcut states a fact about the row's past, so it is right wherever the row has been meanwhile.
//! But it must not pass a slip that its reader needs, so no chunk that lies above a slip gets one.
//! What the node remembers in order to make them may be lost at any time.

use baton_model::{BlockId, HashMap, Timestamp};
use baton_tree::Tree;

use crate::row::cell::{Cell, Spill};
use crate::row::fields::{Input, put_number};
use crate::spans::Key;

/// No item of a cell has this tag.
const TAG: u8 = 0xCF;
/// Only one chunk in this many is numbered.
const STRIDE: u64 = 4;
const MAX_ROWS: usize = 1 << 14;
/// A row counts once more for each so many bytes of its key.
const KEY_BYTES_PER_ROW: usize = 128;

/// Where a chunk is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ChunkAddress {
    pub block: BlockId,
    pub generation: u64,
    pub offset: usize,
}

impl From<Spill> for ChunkAddress {
    fn from(Spill { block, generation, offset, .. }: Spill) -> Self {
        Self { block, generation, offset }
    }
}

#[derive(Clone, Copy)]
pub struct Shortcut {
    pub to: ChunkAddress,
    /// The earliest commit among the versions and slips that it passes. Any older snapshot may take it.
    pub earliest: Timestamp,
}

impl Shortcut {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let ChunkAddress { block, generation, offset } = self.to;
        out.push(TAG);
        for number in [block.0, generation, offset as u64, self.earliest.0] {
            put_number(out, number);
        }
    }

    /// Takes it off the front of a chunk's cell, if there is one.
    pub fn take(chunk: &mut &[u8]) -> Option<Self> {
        let mut input = Input(chunk.strip_prefix(&[TAG])?);
        let (block, generation) = (BlockId(input.number()?), input.number()?);
        let to = ChunkAddress { block, generation, offset: input.length()? };
        let earliest = Timestamp(input.number()?);
        *chunk = input.0;
        Some(Self { to, earliest })
    }
}

#[derive(Default)]
pub struct Trails {
    rows: HashMap<(Tree, Key), Trail>,
    weight: usize,
}

/// What one row's further chunks may get shortcuts to.
#[derive(Default)]
pub struct Trail {
    spills: u64,
    /// Each with its number, the oldest first.
    targets: Vec<(u64, Shortcut)>,
}

impl Trails {
    pub fn of(&mut self, (tree, key): (Tree, &[u8]), horizon: Timestamp) -> &mut Trail {
        let weight = |key: &[u8]| 1 + key.len() / KEY_BYTES_PER_ROW;
        if self.weight >= MAX_ROWS {
            // Those rows stay whose history is longest, if any snapshot needs it.
            let mut least = 1;
            while self.weight > MAX_ROWS / 2 {
                let is_needed = |it: &(u64, Shortcut)| it.1.earliest > horizon;
                self.rows
                    .retain(|_, it| it.spills >= least && it.targets.last().is_some_and(is_needed));
                self.weight = self.rows.keys().map(|(_, key)| weight(key)).sum();
                least *= 2;
            }
        }
        self.rows.entry((tree, key.into())).or_insert_with(|| {
            self.weight += weight(key);
            Trail::default()
        })
    }
}

impl Trail {
    /// The shortcut for the next chunk.
    pub fn next(&mut self, chunk: &Cell<'_>) -> Option<Shortcut> {
        if chunk.spill.is_some_and(|below| below.has_slips) {
            self.targets.clear();
        }
        if let Some(at) = chunk.slips.iter().map(|slip| slip.at).min() {
            self.targets.iter_mut().for_each(|(_, it)| it.earliest = it.earliest.min(at));
        }
        let number = Some(self.spills).filter(|it| it.is_multiple_of(STRIDE))?;
        let wanted = number & number.checked_sub(1)?;
        self.targets.iter().rfind(|it| it.0 == wanted).map(|it| it.1)
    }

    /// Call it once that chunk has been written.
    pub fn advance(&mut self, to_it: Shortcut) {
        let number = self.spills;
        self.spills += 1;
        if number.is_multiple_of(STRIDE) {
            self.targets.retain(|it| it.0 <= number & (number - 1));
            self.targets.push((number, to_it));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::row::addition::Slip;

    #[test]
    fn a_shortcut_passes_no_slip_that_its_reader_needs_and_none_that_it_does_not_know() {
        let below = |offset| Spill {
            block: BlockId(1),
            generation: 1,
            offset,
            last_break: Timestamp(0),
            rekeyed: false,
            has_slips: false,
        };
        let (mut trail, mut chunk) =
            (Trail::default(), Cell { spill: Some(below(3)), ..Cell::default() });
        for at in 0..4 {
            trail.advance(Shortcut { to: below(at).into(), earliest: Timestamp(50 + at as u64) });
        }
        assert_eq!(
            trail.next(&chunk).map(|it| (it.to.offset, it.earliest)),
            Some((0, Timestamp(50)))
        );
        // It committed at 40, and was folded at 60.
        chunk.slips.extend(Slip::parse(0, &mut Input(&[60, 20, 0])));
        assert_eq!(trail.next(&chunk).map(|it| it.earliest), Some(Timestamp(40)));
        chunk.spill = Some(Spill { has_slips: true, ..below(3) });
        assert!(trail.next(&chunk).is_none());
    }
}

//! Shortcuts through a row's history, so that an old snapshot need not read all of it.
//!
//! A node numbers the chunks that it spills for one row. Chunk `n` gets a shortcut to the chunk whose
//! number is `n` without its lowest set bit, as in a Fenwick tree. A reader takes each shortcut that doesn't
//! pass its snapshot, and so reads about log² n chunks of n.
//!
//! A shortcut states a fact about the row's past, so it is right wherever the row has been meanwhile.
//! But it must not pass a slip that its reader needs, even in a chunk that another node has spilled. Such a slip is of
//! an addition that was in the cell at this node's last spill, or else is later than all that the cell then had.
//! What the node remembers in order to make them may be lost at any time.

use baton_model::{BlockId, HashMap, Timestamp};
use baton_tree::Tree;

use crate::Xid;
use crate::commit::knowledge::Standing;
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
const MOST_ADDERS: usize = 64;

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
    /// The last chunk, and whose additions were pending then, unless they were too many.
    last: Option<ChunkAddress>,
    adders: Option<Vec<Xid>>,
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

/// The earliest commit among a cell's slips, and among its versions down to this one.
fn earliest_in(cell: &Cell<'_>, version: usize) -> Timestamp {
    let stamp = cell.versions[version].stamp().unwrap_or_default();
    cell.slips.iter().map(|slip| slip.at).fold(stamp, Ord::min)
}

impl Trail {
    /// The shortcut for the chunk that this cell is about to spill.
    pub fn next(
        &mut self,
        cell: &Cell<'_>,
        standing: impl Fn(Xid) -> Standing,
    ) -> Option<Shortcut> {
        let mut earliest = Some(earliest_in(cell, cell.versions.len() - 1));
        if cell.spill.map(ChunkAddress::from) != self.last {
            let lower = |earliest: Timestamp, &adder| match standing(adder) {
                Standing::Committed(at) => Some(earliest.min(at)),
                Standing::CommittedBy(_) | Standing::Unknown => None,
                Standing::Own | Standing::Open | Standing::Queued(..) | Standing::Aborted => {
                    Some(earliest)
                }
            };
            earliest = self.adders.as_ref().and_then(|all| all.iter().try_fold(earliest?, lower));
        }
        let Some(earliest) = earliest else {
            *self = Self::default();
            return None;
        };
        self.targets.iter_mut().for_each(|(_, it)| it.earliest = it.earliest.min(earliest));
        let number = Some(self.spills).filter(|it| it.is_multiple_of(STRIDE))?;
        let wanted = number & number.checked_sub(1)?;
        self.targets.iter().rfind(|it| it.0 == wanted).map(|it| it.1)
    }

    /// Call it once that chunk has been written, with all that lies below `last_kept`, and before the cell has lost that.
    pub fn advance(&mut self, to: ChunkAddress, cell: &Cell<'_>, last_kept: usize) {
        let number = self.spills;
        self.spills += 1;
        if number.is_multiple_of(STRIDE) {
            self.targets.retain(|it| it.0 <= number & (number - 1));
            // The chunk's own slips count too. The cell may never be stored, and their additions be folded anew.
            self.targets.push((number, Shortcut { to, earliest: earliest_in(cell, last_kept) }));
        }
        self.last = Some(to);
        self.adders = cell.adders().nth(MOST_ADDERS).is_none().then(|| cell.adders().collect());
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::row::addition::{Pending, Slip};
    use crate::row::cell::{Author, Body, Kind, Step, Version};

    /// It has one version, and lies above the chunk at this offset.
    fn cell(stamp: u64, offset: usize) -> Cell<'static> {
        let (author, body) = (Author::Stamp(Timestamp(stamp)), Body::Whole(Vec::new().into()));
        let spill = Spill {
            block: BlockId(1),
            generation: 1,
            offset,
            last_break: Timestamp(0),
            rekeyed: false,
            has_slips: false,
        };
        let mut cell = Cell { spill: Some(spill), ..Cell::default() };
        cell.push(Version { kind: Kind::Update, author, step: Step(0), body });
        cell
    }

    /// Of a chunk that follows four, during which an addition was pending.
    fn earliest_for(next: &Cell<'_>, adder: Standing) -> Option<u64> {
        let mut trail = Trail::default();
        for offset in 0..4 {
            let mut cell = cell(50 + offset as u64, offset);
            cell.additions.extend(Pending::parse(0, &mut Input(&[1, 1, 0, 0])));
            trail.advance(cell.spill.unwrap().into(), &cell, 0);
        }
        trail
            .next(next, |_| adder)
            .inspect(|it| assert_eq!(it.to.offset, 0))
            .map(|it| it.earliest.0)
    }

    #[test]
    fn a_shortcut_passes_no_slip_that_its_reader_needs_and_none_that_it_does_not_know() {
        let (mut own, anothers) = (cell(60, 3), cell(60, 9));
        assert_eq!(earliest_for(&own, Standing::Unknown), Some(50));
        // It committed at 40, and was folded at 60.
        own.slips.extend(Slip::parse(0, &mut Input(&[60, 20, 0])));
        assert_eq!(earliest_for(&own, Standing::Unknown), Some(40));
        assert_eq!(earliest_for(&anothers, Standing::Committed(Timestamp(30))), Some(30));
        assert_eq!(earliest_for(&anothers, Standing::Aborted), Some(50));
        assert_eq!(earliest_for(&anothers, Standing::Unknown), None);
    }

    proptest! {
        /// Additions begin, commit and are folded in any order, and either of two nodes spills.
        #[test]
        fn no_shortcut_passes_an_earlier_commit_than_it_says(
            steps in vec((0..4, any::<usize>()), 0..600),
        ) {
            let pending = Pending::parse(0, &mut Input(&[1, 1, 0, 0])).unwrap();
            let slip = Slip::parse(0, &mut Input(&[0, 0, 0])).unwrap();
            let (mut row, mut trails) = (cell(0, 0), [Trail::default(), Trail::default()]);
            // Each chunk's offset is its index here, where it has its earliest commit.
            let (mut chunks, mut commits) = (vec![Timestamp(0)], HashMap::default());
            for (now, (step, pick)) in (1..).zip(steps) {
                let index = pick.checked_rem(row.additions.len());
                match (step, index.map(|index| (index, row.additions[index].xid))) {
                    (0, _) if row.additions.len() < 4 => {
                        row.additions.push(Pending::clone(&pending));
                        row.additions.last_mut().unwrap().xid = Xid(now);
                    }
                    (1, Some((_, xid))) => _ = commits.entry(xid).or_insert(Timestamp(now)),
                    (2, Some((index, xid))) if let Some(&at) = commits.get(&xid) => {
                        let (mut left, until) = (slip, at.max(row.versions[0].stamp().unwrap()));
                        (left.at, left.until) = (at, until);
                        row.additions.remove(index);
                        row.slips.extend((at < until).then_some(left));
                        row.push(cell(until.0, 0).versions.remove(0));
                    }
                    (3, _) if row.versions.len() > 1 => {
                        let standing = |xid| match commits.get(&xid) {
                            _ if pick % 31 == 0 => Standing::Unknown,
                            at => at.map_or(Standing::Open, |&at| Standing::Committed(at)),
                        };
                        let (trail, spill) = (&mut trails[pick % 2], cell(0, chunks.len()).spill);
                        let commits = row.versions[1..].iter().filter_map(Version::stamp);
                        chunks.extend(commits.chain(row.slips.iter().map(|it| it.at)).min());
                        if let Some(Shortcut { to, earliest }) = trail.next(&row, standing) {
                            prop_assert!(chunks[to.offset + 1..].iter().all(|&at| at >= earliest));
                        }
                        trail.advance(spill.unwrap().into(), &row, 0);
                        row.versions.truncate(1);
                        (row.slips, row.spill) = (Vec::new(), spill);
                    }
                    _ => {}
                }
            }
        }
    }
}

//! Pass one: a copy of one log, indexed by block as it is read.
//!
//! Each change is kept behind the place of the same block's change before it, so adding one costs a
//! copy and one look-up, and a replay visits only the changes that it needs.
//!
//! An index that is too large for its reader *sheds* its changes, and goes on noting only which
//! blocks the log changes, and roughly where. The reader then makes smaller indexes of a few blocks
//! at a time.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use baton_log::{Append, BadRecord, Change};
use baton_model::heap::Budgeted;
use baton_model::{BlockId, BlockMap, Lsn, Version};

use crate::outline::Outline;

/// A count of the bytes kept before a change, over the index's whole existence.
type Place = u64;
const NOWHERE: Place = Place::MAX;
/// A segment ends with the append that gives it this much of the log.
const SEGMENT_BYTES: usize = 32 << 10;
/// A block that fewer segments change is found quickly enough by their outlines.
const SCATTERED: u32 = 8;

#[derive(Default)]
pub struct LogIndex {
    segments: VecDeque<Segment>,
    /// Each block's last change.
    heads: BlockMap<(Place, Version)>,
    next_place: Place,
    end: Lsn,
    bytes: Budgeted,
    /// What it keeps in place of segments, once it has shed them.
    outlines: Option<Vec<Outline>>,
    scatter: Scatter,
}

/// What has been shed.
#[derive(Default)]
struct Scatter {
    /// For each block, how many outlines change it, and the memory that its changes took.
    blocks: BlockMap<(u32, u32)>,
    bytes: usize,
}

/// The changes of a stretch of the log.
struct Segment {
    start: Place,
    log: Range<Lsn>,
    records: Vec<u8>,
}

impl Segment {
    fn outline(self, scatter: &mut Scatter) -> Outline {
        let (mut rest, mut blocks) = (&self.records[..], Vec::new());
        while !rest.is_empty() {
            let (before, block) = (rest.len(), take_record(&mut rest).1.block);
            let (_, bytes) = scatter.blocks.entry(block).or_default();
            *bytes = bytes.saturating_add((before - rest.len()) as u32);
            blocks.push(block);
        }
        blocks.sort_unstable();
        blocks.dedup();
        blocks.iter().for_each(|&block| scatter.blocks.entry(block).or_default().0 += 1);
        scatter.bytes += self.records.len();
        Outline::new(self.log, blocks.into_iter())
    }
}

/// The place of the block's change before, and the change.
fn take_record<'a>(records: &mut &'a [u8]) -> (Place, Change<'a>) {
    let (before, rest) = records.split_first_chunk().expect("a record has a place");
    *records = rest;
    (Place::from_le_bytes(*before), Change::decode(records).expect("it was checked"))
}

impl LogIndex {
    /// Where in the log the next append begins.
    pub fn end(&self) -> Lsn {
        self.end
    }

    /// The memory that its changes take.
    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub fn has_shed(&self) -> bool {
        self.outlines.is_some()
    }

    /// Drops the changes, and keeps no later ones. [`Self::blocks`] stays complete.
    pub fn shed(&mut self) {
        let segments = std::mem::take(&mut self.segments).into_iter();
        let outlines = segments.map(|segment| segment.outline(&mut self.scatter));
        self.outlines.get_or_insert_default().extend(outlines);
        self.bytes.set(0);
    }

    /// The memory that an index of a block's shed changes would take.
    pub fn shed_bytes(&self, block: BlockId) -> usize {
        self.scatter.blocks.get(&block).map_or(0, |&(_, bytes)| bytes as usize)
    }

    pub fn all_shed_bytes(&self) -> usize {
        self.scatter.bytes
    }

    /// The blocks whose shed changes lie in many places, the most first, each with its last version.
    pub fn most_scattered(&self) -> impl Iterator<Item = (BlockId, Version)> {
        let scattered = self.scatter.blocks.iter().filter(|&(_, &(places, _))| places >= SCATTERED);
        let mut blocks =
            Vec::from_iter(scattered.map(|(&block, &(places, _))| (Reverse(places), block)));
        blocks.sort_unstable();
        let with_last = |(_, block)| self.heads.get(&block).map(|&(_, last)| (block, last));
        blocks.into_iter().filter_map(with_last)
    }

    /// The stretches of the log that hold all its changes to `blocks`, in order, and few others.
    pub fn stretches_with(&self, blocks: &[BlockId]) -> Vec<Range<Lsn>> {
        let mut stretches = Vec::<Range<Lsn>>::new();
        for outline in self.outlines.as_ref().expect("the index has shed its changes") {
            if blocks.iter().any(|&block| outline.may_change(block)) {
                match stretches.last_mut() {
                    Some(last) if last.end == outline.log.start => last.end = outline.log.end,
                    _ => stretches.push(outline.log.clone()),
                }
            }
        }
        stretches
    }

    /// Passes over the log before `start`, where an append begins, and keeps what it has.
    pub fn skip_to(&mut self, start: Lsn) {
        self.end = self.end.max(start);
    }

    /// Adds the appends that continue the log, and ignores any that would leave a gap.
    pub fn add(&mut self, appends: &[impl AsRef<[u8]>]) -> Result<(), BadRecord> {
        self.add_only(appends, |_| true)
    }

    /// The same, for some blocks' changes.
    pub fn add_only(
        &mut self,
        mut appends: &[impl AsRef<[u8]>],
        is_wanted: impl Fn(BlockId) -> bool,
    ) -> Result<(), BadRecord> {
        while !appends.is_empty() {
            let (mut count, mut bytes) = (0, 0);
            while count < appends.len() && bytes < SEGMENT_BYTES {
                (count, bytes) = (count + 1, bytes + appends[count].as_ref().len());
            }
            let (from, mut records) = (self.end, Vec::with_capacity(bytes + bytes / 6));
            for append in appends.split_off(..count).expect("they were counted") {
                let copied = self.copy(append.as_ref(), &is_wanted, &mut records);
                copied.inspect_err(|_| *self = Self::default())?;
            }
            if !records.is_empty() {
                self.keep(Segment { start: self.next_place, log: from..self.end, records });
            }
        }
        Ok(())
    }

    fn keep(&mut self, mut segment: Segment) {
        if let Some(outlines) = &mut self.outlines {
            return outlines.push(segment.outline(&mut self.scatter));
        }
        let records = &mut segment.records;
        records.shrink_to(records.len() + records.len() / 6);
        self.next_place += records.len() as Place;
        self.bytes.set(self.bytes.get() + records.capacity());
        self.segments.push_back(segment);
    }

    fn copy(
        &mut self,
        append: &[u8],
        is_wanted: impl Fn(BlockId) -> bool,
        records: &mut Vec<u8>,
    ) -> Result<(), BadRecord> {
        let Append { at, changes: mut rest, .. } = Append::decode(append)?;
        if at != self.end {
            return Ok(());
        }
        while !rest.is_empty() {
            let (from, place) = (rest, self.next_place + records.len() as Place);
            let Change { block, version, .. } = Change::decode(&mut rest)?;
            if is_wanted(block) {
                let before = self.heads.insert(block, (place, version));
                records.extend(before.map_or(NOWHERE, |(place, _)| place).to_le_bytes());
                records.extend_from_slice(&from[..from.len() - rest.len()]);
            }
        }
        self.end.0 += append.len() as u64;
        Ok(())
    }

    /// Forgets most of what lies before `start`, which storage holds already.
    pub fn trim(&mut self, start: Lsn) {
        self.skip_to(start);
        let outdated = self.segments.partition_point(|segment| segment.log.end <= start);
        if outdated > 0 {
            let freed = self.segments.drain(..outdated).map(|old| old.records.capacity());
            self.bytes.set(self.bytes.get() - freed.sum::<usize>());
            let first = self.segments.front().map_or(self.next_place, |segment| segment.start);
            self.heads.retain(|_, &mut (place, _)| place >= first);
        }
    }

    /// Each block that the log changes, with its last version there.
    pub fn blocks(&self) -> impl Iterator<Item = (BlockId, Version)> {
        self.heads.iter().map(|(&block, &(_, version))| (block, version))
    }

    /// A block's changes that lead past version `after`, newest first.
    pub fn changes(&self, block: BlockId, after: Version) -> impl Iterator<Item = Change<'_>> {
        assert!(!self.has_shed(), "the changes of block {block} have been shed");
        let head = self.heads.get(&block).and_then(|&(place, _)| self.record(place));
        let chain = std::iter::successors(head, |&(before, _)| self.record(before));
        chain.map(|(_, change)| change).take_while(move |change| change.version > after)
    }

    /// All changes from `start` on that it has kept, and perhaps some before, a stretch of the log at a time.
    pub fn stretches_from(
        &self,
        start: Lsn,
    ) -> impl Iterator<Item = impl Iterator<Item = Change<'_>>> {
        let first = self.segments.partition_point(|segment| segment.log.end <= start);
        self.segments.range(first..).map(|segment| {
            let mut rest = &segment.records[..];
            std::iter::from_fn(move || (!rest.is_empty()).then(|| take_record(&mut rest).1))
        })
    }

    /// The change at `place` and the place of the one before, unless it has been trimmed.
    fn record(&self, place: Place) -> Option<(Place, Change<'_>)> {
        let later = self.segments.partition_point(|segment| segment.start <= place);
        let segment = &self.segments[later.checked_sub(1).filter(|_| place != NOWHERE)?];
        Some(take_record(&mut &segment.records[(place - segment.start) as usize..]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One append for each pair of a block and a version.
    fn log(changes: &[(u64, u64)]) -> Vec<Vec<u8>> {
        let mut at = Lsn(0);
        let append = |&(block, version): &(u64, u64)| {
            let mut append = Vec::new();
            Append::begin(at, &mut append);
            Change { block: BlockId(block), version: Version(version), edits: &[] }
                .encode(&mut append);
            Append::finish(&Default::default(), &mut append);
            at.0 += append.len() as u64;
            append
        };
        changes.iter().map(append).collect()
    }

    fn versions(index: &LogIndex, block: u64, after: u64) -> Vec<u64> {
        index.changes(BlockId(block), Version(after)).map(|change| change.version.0).collect()
    }

    #[test]
    fn a_blocks_changes_are_found_across_reads_until_they_are_trimmed() {
        let (log, mut index) =
            (log(&[(1, 1), (2, 1), (1, 2), (3, 7), (1, 5)]), LogIndex::default());
        index.add(&log[..2]).unwrap();
        let middle = index.end();
        index.add(&log[2..]).unwrap();
        assert_eq!([versions(&index, 1, 0), versions(&index, 1, 1)], [vec![5, 2, 1], vec![5, 2]]);

        index.trim(middle);
        let mut blocks = Vec::from_iter(index.blocks().map(|(block, last)| (block.0, last.0)));
        blocks.sort_unstable();
        assert_eq!((blocks, versions(&index, 1, 0)), (vec![(1, 5), (3, 7)], vec![5, 2]));
    }

    #[test]
    fn an_index_that_has_shed_its_changes_still_names_every_block() {
        let (log, mut index) = (log(&[(1, 1), (2, 1), (1, 2), (3, 7)]), LogIndex::default());
        index.add(&log[..2]).unwrap();
        index.shed();
        index.add(&log[2..]).unwrap();
        let mut blocks = Vec::from_iter(index.blocks().map(|(block, last)| (block.0, last.0)));
        blocks.sort_unstable();
        assert_eq!((blocks, index.bytes()), (vec![(1, 2), (2, 1), (3, 7)], 0));

        let mut part = LogIndex::default();
        part.add_only(&log, |block| block == BlockId(1)).unwrap();
        assert_eq!((versions(&part, 1, 0), part.blocks().count()), (vec![2, 1], 1));
    }

    #[test]
    fn an_index_that_has_shed_its_changes_knows_where_each_blocks_are() {
        // Each block has three changes, far apart.
        let changes = Vec::from_iter((0..150_000).map(|nth| (nth % 50_000, 1 + nth / 50_000)));
        let (log, mut whole) = (log(&changes), LogIndex::default());
        whole.add(&log[..70_000]).unwrap();
        whole.shed();
        whole.add(&log[70_000..]).unwrap();
        let (len, mut read) = (log[0].len() as u64, 0);
        for block in (0..50_000).step_by(500) {
            let mut part = LogIndex::default();
            for Range { start, end } in whole.stretches_with(&[BlockId(block)]) {
                part.skip_to(start);
                let appends = &log[(start.0 / len) as usize..(end.0 / len) as usize];
                part.add_only(appends, |id| id.0 == block).unwrap();
                read += appends.len();
            }
            assert_eq!(versions(&part, block, 0), [3, 2, 1]);
        }
        // No log has shorter changes, which is the worst case for the filters.
        assert!(read / 100 < log.len() / 4, "{read} appends for 100 blocks");
    }

    #[test]
    fn appends_after_a_gap_and_repeated_ones_are_ignored() {
        let (log, mut index) = (log(&[(1, 1), (1, 2), (1, 3)]), LogIndex::default());
        index.add(&[&log[0], &log[0], &log[2]]).unwrap();
        assert_eq!((index.end().0, versions(&index, 1, 0)), (log[0].len() as u64, vec![1]));
    }
}

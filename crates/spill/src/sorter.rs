//! A stable sort of any number of rows.
//!
//! Keys are encoded so that their bytes sort as they do. Rows are sorted in batches that fit the
//! processor's cache and a turn of the worker. When memory is used up, its batches are merged into
//! one run on disk. In the end the batches, or else the runs, are merged as they are read.

use baton_values::meter::{self, metered, spend_bytes};
use baton_values::{LikeRecords, Result, SortOrder, Value, decode_row, encode_key, encode_row};

use crate::merge::{Merge, Prefix, Run};
use crate::page::{Page, PageWriter, Record, check_size};
use crate::wait::end_turn;
use crate::{Owner, Reservation, Wait};

const BATCH_ROWS: usize = 4096;
const BATCH_BYTES: usize = 256 << 10;
/// The most batches or runs that are merged at once.
const WIDEST_MERGE: usize = 4096;
/// A merge needs two pages of each run, so pages of this part of the memory allow for 128 runs.
const PAGES_IN_MEMORY: usize = 256;
const PAGE_BYTES: (usize, usize) = (8 << 10, 256 << 10);
/// With less than this, runs would be merged in pairs, and each row would go to disk many times.
const LEAST_MERGE_ROOM: usize = 2 * PAGE_BYTES.0;
/// How many records are merged to disk in one turn.
const RECORDS_PER_TURN: usize = 2048;

/// Rows of one width, each with a key.
#[derive(Default)]
pub struct Sorter<'k> {
    orders: &'k [SortOrder],
    is_unique: bool,
    len: usize,
    width: usize,
    like: LikeRecords,
    open: Batch,
    batches: Vec<Run>,
    runs: Vec<Run>,
    memory: Reservation,
    /// The most bytes that it has had room for.
    room: usize,
}

/// Keys and rows that are not sorted yet.
#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    /// Where each key starts, where its row does, and where that ends.
    bounds: Vec<[u32; 3]>,
}

/// A key that is kept to see where the next one differs.
#[derive(Default)]
pub struct LastKey(Option<Vec<u8>>);

impl LastKey {
    /// Takes the next key, and says whether it is the first or differs from the last.
    #[inline]
    pub fn changes_to(&mut self, key: &[u8]) -> bool {
        let changes = self.0.as_deref() != Some(key);
        if changes {
            key.clone_into(self.0.get_or_insert_default());
        }
        changes
    }
}

impl<'k> Sorter<'k> {
    /// The parts of a key beyond `orders` ascend.
    pub fn new(orders: &'k [SortOrder]) -> Self {
        Self { orders, ..Self::default() }
    }

    /// Makes it keep only the first row with each key.
    #[must_use]
    pub fn unique(self) -> Self {
        Self { is_unique: true, ..self }
    }

    /// How many rows it has been given.
    pub fn count(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn push<'s, 'v>(
        &'s mut self,
        owner: &'s dyn Owner,
        key: &'v [Value],
        row: impl Iterator<Item = &'v Value> + Clone,
    ) -> Wait<'s> {
        let pool = owner.memory();
        let checked = self.like.add(key).and_then(|()| check_size(pool, row.clone().chain(key)));
        if checked.is_err() {
            return Wait::ended(checked);
        }
        if self.len == 0 {
            self.width = row.clone().count();
        }
        self.len += 1;
        let Batch { bytes, bounds } = &mut self.open;
        let start = bytes.len();
        let encoded = meter::run(|| {
            for (at, value) in key.iter().enumerate() {
                encode_key(value, self.orders.get(at).copied().unwrap_or_default(), bytes);
            }
            let middle = bytes.len();
            encode_row(row, bytes);
            middle
        });
        let Ok(middle) = encoded else { return Wait::ended(encoded.map(drop)) };
        bounds.push([start, middle, bytes.len()].map(|at| at as u32));
        if !self.memory.fits(pool, 2 + bytes.len() - start) || self.batches.len() == WIDEST_MERGE {
            return Wait::new(self.spill(owner));
        }
        if bounds.len() == BATCH_ROWS || bytes.len() >= BATCH_BYTES {
            self.close_batch();
        }
        Wait::NONE
    }

    fn close_batch(&mut self) {
        if !self.open.bounds.is_empty() {
            let records = self.open.drain_sorted(self.is_unique);
            self.batches.push(Run { largest_page: records.len(), pages: vec![Page::new(records)] });
        }
    }

    async fn spill(&mut self, owner: &dyn Owner) -> Result<()> {
        self.close_batch();
        let batches = std::mem::take(&mut self.batches);
        self.room = self.room.max(batches.iter().map(|batch| batch.largest_page).sum());
        let run = self.merge_to_disk(owner, batches).await?;
        match baton_host::planted!("spill-reorders-equal-keys") {
            true => self.runs.insert(0, run),
            false => self.runs.push(run),
        }
        self.memory = Reservation::default();
        Ok(())
    }

    async fn merge_to_disk(&self, owner: &dyn Owner, runs: Vec<Run>) -> Result<Run> {
        let least = PAGE_BYTES.0.min(owner.memory().step);
        let page_bytes = (self.room / PAGES_IN_MEMORY).clamp(least, PAGE_BYTES.1);
        let (mut merge, mut last) = (Merge::start(owner, runs).await?, LastKey::default());
        let (mut run, mut writer, mut open) = (Run::default(), PageWriter::default(), Vec::new());
        let mut merged = 0usize;
        while merge.has_record() {
            let (record, page) = merge.record();
            if !self.is_unique || last.changes_to(&page[record.key()]) {
                if open.is_empty() {
                    open.reserve(page_bytes + page_bytes / 16);
                }
                open.extend_from_slice(&page[record.start..record.end]);
            }
            merged += 1 + (record.end - record.start) / 256;
            merge.advance(owner).await?;
            if !open.is_empty() && (open.len() >= page_bytes || !merge.has_record()) {
                run.largest_page = run.largest_page.max(open.len());
                let (page, wait) = writer.write(owner, std::mem::take(&mut open));
                run.pages.push(page);
                wait.await?;
            }
            if merged >= RECORDS_PER_TURN {
                merged = 0;
                end_turn(owner).await?;
            }
        }
        writer.flush(owner).await?;
        Ok(run)
    }

    /// Merges neighbouring runs until there is memory to read all of them at once.
    async fn reduce_runs(&mut self, owner: &dyn Owner) -> Result<Vec<Run>> {
        self.spill(owner).await?;
        let room = self.room.max(16 * owner.memory().step).max(LEAST_MERGE_ROOM);
        loop {
            let (mut groups, mut bytes) = (Vec::<Vec<Run>>::new(), 0);
            for run in std::mem::take(&mut self.runs) {
                let need = 2 * run.largest_page;
                let takes = |count| count < 2 || count < WIDEST_MERGE && bytes + need <= room;
                match groups.last_mut().filter(|group| takes(group.len())) {
                    Some(group) => group.push(run),
                    None => {
                        bytes = 0;
                        groups.push(vec![run]);
                    }
                }
                bytes += need;
            }
            if let [only] = &mut groups[..] {
                // It needs this much whether or not it fits.
                self.memory.fits(owner.memory(), bytes);
                return Ok(std::mem::take(only));
            }
            for group in groups {
                let run = self.merge_to_disk(owner, group).await?;
                self.runs.push(run);
            }
        }
    }

    pub async fn finish(mut self, owner: &dyn Owner) -> Result<Sorted> {
        self.close_batch();
        let runs = match self.runs.is_empty() {
            true => std::mem::take(&mut self.batches),
            false => Box::pin(self.reduce_runs(owner)).await?,
        };
        let (merge, row) = (Merge::start(owner, runs).await?, vec![Value::Null; self.width]);
        let last = self.is_unique.then(LastKey::default);
        Ok(Sorted { merge, is_started: false, last, row, _memory: self.memory })
    }
}

impl Batch {
    fn drain_sorted(&mut self, is_unique: bool) -> Vec<u8> {
        let mut order = Vec::from_iter((0..self.bounds.len()).map(|at| self.prefix(at, 0)));
        self.sort(&mut order, 0);
        let (mut records, mut last) =
            (Vec::with_capacity(self.bytes.len() + 2 * order.len()), None);
        for prefix in order {
            let [start, middle, end] = self.bounds[prefix.number()].map(|at| at as usize);
            let key = &self.bytes[start..middle];
            if !is_unique || last.replace(key) != Some(key) {
                Record::write(key, &self.bytes[middle..end], &mut records);
            }
        }
        self.bounds.clear();
        self.bytes.clear();
        self.bytes.shrink_to(2 * BATCH_BYTES);
        records.shrink_to_fit();
        records
    }

    /// That of what follows the first `depth` bytes of a key.
    #[inline]
    fn prefix(&self, number: usize, depth: usize) -> Prefix {
        let [start, end, _] = self.bounds[number].map(|at| at as usize);
        Prefix::new(&self.bytes[start + depth..], end - start - depth, number)
    }

    /// Sorts keys that agree in their first `depth` bytes.
    fn sort(&self, order: &mut [Prefix], depth: usize) {
        order.sort_unstable();
        let depth = depth + Prefix::BYTES;
        for ties in order.chunk_by_mut(|one, next| one.ties_with(*next)).filter(|it| it.len() > 1) {
            if depth < 4 * Prefix::BYTES {
                ties.iter_mut().for_each(|tie| *tie = self.prefix(tie.number(), depth));
                self.sort(ties, depth);
            } else {
                ties.sort_by_key(|tie| {
                    let [start, end, _] = self.bounds[tie.number()];
                    &self.bytes[start as usize + depth..end as usize]
                });
            }
        }
    }
}

/// The rows of a [`Sorter`], in order.
pub struct Sorted {
    merge: Merge,
    is_started: bool,
    /// Set if only the first row with each key is wanted.
    last: Option<LastKey>,
    row: Vec<Value>,
    _memory: Reservation,
}

impl Sorted {
    /// Moves to the next row, if there is one.
    #[inline]
    pub async fn next(&mut self, owner: &dyn Owner) -> Result<bool> {
        if std::mem::replace(&mut self.is_started, true) && self.merge.has_record() {
            self.merge.advance(owner).await?;
        }
        while let Some(last) = self.last.as_mut().filter(|_| self.merge.has_record())
            && let (record, page) = self.merge.record()
            && !last.changes_to(&page[record.key()])
        {
            self.merge.advance(owner).await?;
        }
        Ok(self.merge.has_record())
    }

    /// What [`Self::next`] last said.
    #[inline]
    pub fn has_row(&self) -> bool {
        self.merge.has_record()
    }

    /// As [`encode_key`] gives it.
    #[inline]
    pub fn key(&self) -> &[u8] {
        let (record, page) = self.merge.record();
        &page[record.key()]
    }

    /// Decodes the row. The caller may take its values.
    #[inline]
    pub fn row(&mut self) -> Result<&mut [Value]> {
        let (record, page) = self.merge.record();
        spend_bytes(record.end - record.start);
        metered(|| decode_row(&page[record.row()], |_| true, &mut self.row))?;
        Ok(&mut self.row)
    }
}

//! The logs' changes, as an external merge sort: a backup writes sorted runs, and a restore merges them.
//!
//! An hour of a busy cluster's log does not fit in memory. In order of block it can be replayed in the
//! same single pass that writes the blocks, with no scratch space and no random I/O.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

use baton_host::{Task, planted, spawn_task};
use baton_log::{Append, BadRecord, Change};
use baton_model::{BlockId, Page, Version};
use bytes::Bytes;

use crate::{Backup, Error, Result, Store, frame};

/// The runs share this much memory for what they read ahead, within these bounds for one read.
const READ_AHEAD: u64 = 256 << 20;
const LEAST_READ: u64 = 32 << 10;
const MOST_READ: u64 = 4 << 20;

/// The changes of one run, in the order in which they came.
pub struct Unsorted {
    encoded: Vec<u8>,
    /// Each change's block and version, and where it starts and ends in `encoded`.
    index: Vec<(BlockId, Version, u32, u32)>,
    /// How many of them have been given out as pieces.
    in_pieces: usize,
}

impl Unsorted {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(bytes), index: Vec::new(), in_pieces: 0 }
    }

    pub fn add(&mut self, append: &[u8]) -> Result<(), BadRecord> {
        let all = Append::decode(append)?.changes;
        let (mut rest, end) = (all, self.encoded.len() + all.len());
        while !rest.is_empty() {
            let start = (end - rest.len()) as u32;
            let Change { block, version, .. } = Change::decode(&mut rest)?;
            self.index.push((block, version, start, (end - rest.len()) as u32));
        }
        self.encoded.extend_from_slice(all);
        Ok(())
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockId> {
        self.index.iter().map(|&(block, ..)| block)
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.encoded.len() + size_of_val(&self.index[..])
    }

    /// A copy of the changes that have come since the last call, if any have.
    pub fn next_piece(&mut self) -> Option<Self> {
        let fresh = &self.index[std::mem::replace(&mut self.in_pieces, self.index.len())..];
        let &(_, _, from, _) = fresh.first()?;
        let index =
            fresh.iter().map(|&(id, version, start, end)| (id, version, start - from, end - from));
        Some(Self {
            encoded: self.encoded[from as usize..].to_vec(),
            index: index.collect(),
            in_pieces: 0,
        })
    }

    /// Sorts the changes into the object `name`.
    pub fn into_run(mut self, name: &str, frame_bytes: usize) -> Vec<u8> {
        self.index.sort_unstable();
        let mut writer = frame::Writer::new(name, frame_bytes);
        for (_, _, start, end) in self.index {
            writer.add(&self.encoded[start as usize..end as usize]);
        }
        writer.finish_with_mark()
    }
}

/// Reads one run from start to end.
struct Run {
    frames: frame::Reader,
    /// What is left of the present frame.
    changes: Bytes,
    /// Whether the object may end here: its length is on record, or the last frame was the mark.
    may_end: bool,
    store: Store,
    name: String,
    unasked: std::ops::Range<u64>,
    read_bytes: u64,
    arriving: Option<Task<Result<Bytes>>>,
}

impl Run {
    fn read_ahead(&mut self) -> Option<Task<Result<Bytes>>> {
        let range = self.unasked.start..self.unasked.end.min(self.unasked.start + self.read_bytes);
        self.unasked.start = range.end;
        let (store, name) = (self.store.clone(), self.name.clone());
        let next = (!range.is_empty())
            .then(|| spawn_task(async move { store.get_range(&name, range).await }));
        std::mem::replace(&mut self.arriving, next)
    }

    /// The block and version of the next change, which is then at the front of `changes`.
    async fn peek(&mut self, read: &Cell<u64>) -> Result<Option<(BlockId, Version)>> {
        while self.changes.is_empty() {
            if let Some(contents) = self.frames.next()? {
                self.may_end |= contents.is_empty();
                self.changes = contents.into();
            } else if self.frames.is_finished() {
                return self.may_end.then_some(None).ok_or_else(|| Error::ends_early(&self.name));
            } else {
                let bytes = self.read_ahead().expect("an unfinished run has more to read").await?;
                read.set(read.get() + bytes.len() as u64);
                self.frames.feed(&bytes);
            }
        }
        let change = Change::decode(&mut &self.changes[..]).map_err(Error::damaged)?;
        Ok(Some((change.block, change.version)))
    }
}

/// All changes of a backup, in order of block and then version.
pub struct Merge<'a> {
    runs: Vec<Run>,
    next: BinaryHeap<Reverse<((BlockId, Version), usize)>>,
    read: &'a Cell<u64>,
}

impl<'a> Merge<'a> {
    /// It adds the bytes that it reads to `read`.
    pub async fn open(backup: &Backup, read: &'a Cell<u64>) -> Result<Self> {
        let Backup { store, manifest, later, .. } = backup;
        let share = READ_AHEAD / (manifest.changes.len() + later.len()).max(1) as u64;
        let open = |(number, (name, length)): (usize, (String, u64))| {
            let mut run = Run {
                frames: frame::Reader::new(name.clone(), length),
                changes: Bytes::new(),
                may_end: number < manifest.changes.len() || planted!("archive-trusts-lengths"),
                store: store.clone(),
                name,
                unasked: 0..length,
                read_bytes: share.clamp(LEAST_READ, MOST_READ),
                arriving: None,
            };
            run.read_ahead();
            run
        };
        let runs =
            manifest.change_objects().chain(later.iter().cloned()).enumerate().map(open).collect();
        let mut merge = Self { runs, next: BinaryHeap::new(), read };
        for run in 0..merge.runs.len() {
            merge.queue(run).await?;
        }
        Ok(merge)
    }

    async fn queue(&mut self, run: usize) -> Result<()> {
        let next = self.runs[run].peek(self.read).await?;
        self.next.extend(next.map(|next| Reverse((next, run))));
        Ok(())
    }

    /// The lowest block that has changes left.
    pub fn next_block(&self) -> Option<BlockId> {
        self.next.peek().map(|&Reverse(((block, _), _))| block)
    }

    /// Brings `page` up to the cut. No lower block may have changes left.
    pub async fn replay(&mut self, page: &mut Page) -> Result<()> {
        let id = page.id;
        let apply = |change: Change<'_>| match page.version.next() {
            wanted if change.version > wanted => {
                Err(Error::damaged(format!("it lacks version {wanted} of block {id}")))
            }
            wanted if change.version == wanted => change.apply(page).map_err(Error::damaged),
            _ => Ok(()),
        };
        self.take(id, apply).await
    }

    /// Passes over a block's changes.
    pub async fn skip(&mut self, block: BlockId) -> Result<()> {
        self.take(block, |_| Ok(())).await
    }

    async fn take(
        &mut self,
        block: BlockId,
        mut each: impl FnMut(Change<'_>) -> Result<()>,
    ) -> Result<()> {
        while self.next_block() == Some(block) {
            let Reverse((_, run)) = self.next.pop().expect("it was just seen");
            let changes = &mut self.runs[run].changes;
            let mut rest = &changes[..];
            each(Change::decode(&mut rest).map_err(Error::damaged)?)?;
            let length = changes.len() - rest.len();
            bytes::Buf::advance(changes, length);
            self.queue(run).await?;
        }
        Ok(())
    }
}

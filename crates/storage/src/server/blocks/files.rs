//! Blocks in their places: sparse files, each of which covers one run of block IDs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use baton_host::disk::AlignedBuffer;
use baton_model::{BlockId, DamagedBlock, Page};
use foldhash::fast::FixedState;
use lru::LruCache;
use parking_lot::{Mutex, RwLock};

use crate::server::ServerError;
use crate::server::file::{File, list_numbered, numbered, sync_folder};

/// 1 GiB of 8 KiB blocks.
const BLOCKS_PER_FILE: u64 = 1 << 17;
/// How many are kept open, unless the process is known to have room for more.
pub const FEW_OPEN_FILES: usize = 256;

/// Calls that touch the disk block.
pub struct BlockFiles {
    folder: PathBuf,
    pub block_size: usize,
    /// The files whose creation is durable, and how many places each covers.
    existing: Mutex<BTreeMap<u64, u64>>,
    open: Mutex<LruCache<u64, File, FixedState>>,
    most_open: usize,
    /// Shared by the writes of blocks, which a reservation may have to lock out.
    writers: RwLock<()>,
}

/// Blocks that lie next to each other in one file.
pub struct Extent {
    pub file: File,
    offset: u64,
    pages: Vec<Page>,
}

impl BlockFiles {
    pub fn open(folder: PathBuf, block_size: usize, expected: usize) -> Result<Self, ServerError> {
        let mut existing = BTreeMap::new();
        for number in list_numbered(&folder)? {
            let size = File::open(numbered(&folder, number), block_size)?.size()?;
            existing.insert(number, size.div_ceil(block_size as u64));
        }
        if existing.len() < expected {
            let cause = format!("it holds {} of its {expected} files", existing.len());
            return Err(ServerError::damaged(&folder, cause));
        }
        Ok(Self {
            folder,
            block_size,
            existing: Mutex::new(existing),
            open: Mutex::new(LruCache::unbounded_with_hasher(FixedState::default())),
            most_open: FEW_OPEN_FILES,
            writers: RwLock::default(),
        })
    }

    pub fn keeping_open(self, most_open: usize) -> Self {
        Self { most_open, ..self }
    }

    pub fn count(&self) -> usize {
        self.existing.lock().len()
    }

    /// How many places the files cover, below `limit`.
    pub fn span_below(&self, limit: BlockId) -> u64 {
        let span = |(number, span): (&u64, &u64)| {
            limit.0.saturating_sub(number * BLOCKS_PER_FILE).min(*span)
        };
        self.existing.lock().iter().map(span).sum()
    }

    /// How far a pass over all files has got when it reaches `limit`. It stays under 100.
    pub fn percent_below(&self, limit: BlockId) -> u8 {
        (100 * self.span_below(limit) / (self.span_below(BlockId(u64::MAX)) + 1)) as u8
    }

    /// The file and offset of a block. Creates the file if it is missing.
    fn locate(&self, id: BlockId) -> Result<(File, u64), ServerError> {
        let (number, offset) =
            (id.0 / BLOCKS_PER_FILE, id.0 % BLOCKS_PER_FILE * self.block_size as u64);
        if let Some(file) = self.open.lock().get(&number) {
            return Ok((file.clone(), offset));
        }
        let file = File::open(numbered(&self.folder, number), self.block_size)?;
        if !self.existing.lock().contains_key(&number) {
            sync_folder(&self.folder)?;
            self.existing.lock().entry(number).or_default();
        }
        let mut open = self.open.lock();
        open.put(number, file.clone());
        if open.len() > self.most_open {
            open.pop_lru();
        }
        Ok((file, offset))
    }

    /// Reserves room for these blocks.
    pub fn allocate(&self, Range { mut start, end }: Range<BlockId>) -> Result<(), ServerError> {
        while start < end {
            let count = (end.0 - start.0).min(BLOCKS_PER_FILE - start.0 % BLOCKS_PER_FILE);
            let (file, offset) = self.locate(start)?;
            file.allocate(offset, count * self.block_size as u64, &self.writers)?;
            start.0 += count;
        }
        Ok(())
    }

    /// Reads `count` blocks from one file. A place that holds only zeros is `None`.
    pub fn read(&self, first: BlockId, count: u64) -> Result<Vec<Stored>, ServerError> {
        let mut bytes = AlignedBuffer::zeroed(count as usize * self.block_size);
        if self.existing.lock().contains_key(&(first.0 / BLOCKS_PER_FILE)) {
            let (file, offset) = self.locate(first)?;
            file.read(&mut bytes, offset)?;
        }
        let blocks = bytes.chunks(self.block_size).zip(first.0..=u64::MAX);
        Ok(blocks.map(|(block, id)| decode(BlockId(id), block)).collect())
    }

    /// The first run of at most `limit` blocks from `from` on that lies inside a file.
    pub fn next_run(
        &self,
        from: BlockId,
        limit: u64,
    ) -> Result<Option<(BlockId, u64)>, ServerError> {
        let numbers =
            Vec::from_iter(self.existing.lock().range(from.0 / BLOCKS_PER_FILE..).map(|(&n, _)| n));
        for number in numbers {
            let first = from.max(BlockId(number * BLOCKS_PER_FILE));
            let (file, offset) = self.locate(first)?;
            let left = file.size()?.saturating_sub(offset).div_ceil(self.block_size as u64);
            if left > 0 {
                return Ok(Some((first, left.min(limit))));
            }
        }
        Ok(None)
    }

    /// Divides pages, which are in order of ID, into the fewest writes.
    pub fn extents(&self, pages: &[Page]) -> Result<Vec<Extent>, ServerError> {
        let adjacent =
            |a: &Page, b: &Page| a.id.next() == b.id && !b.id.0.is_multiple_of(BLOCKS_PER_FILE);
        let extent = |pages: &[Page]| {
            let (file, offset) = self.locate(pages[0].id)?;
            let mut existing = self.existing.lock();
            let span = existing.entry(pages[0].id.0 / BLOCKS_PER_FILE).or_default();
            *span = (pages[0].id.0 % BLOCKS_PER_FILE + pages.len() as u64).max(*span);
            Ok(Extent { file, offset, pages: pages.to_vec() })
        };
        pages.chunk_by(adjacent).map(extent).collect()
    }

    pub fn write(&self, extent: &Extent) -> Result<(), ServerError> {
        let mut bytes = AlignedBuffer::zeroed(extent.pages.len() * self.block_size);
        for (page, block) in extent.pages.iter().zip(bytes.chunks_mut(self.block_size)) {
            page.encode(block);
        }
        let _shared = self.writers.read();
        extent.file.write(&bytes, extent.offset)
    }
}

/// The first ID past the file that holds `id`.
pub fn end_of_file(id: BlockId) -> BlockId {
    BlockId((id.0 | (BLOCKS_PER_FILE - 1)).saturating_add(1))
}

pub type Stored = Result<Option<Page>, DamagedBlock>;

fn decode(id: BlockId, block: &[u8]) -> Stored {
    match Page::decode(id, block) {
        Ok(page) if page.id == id => Ok(Some(page)),
        Ok(page) => Err(DamagedBlock { block: id, cause: format!("its place holds {page:?}") }),
        Err(_) if block.iter().fold(0, |bits, byte| bits | byte) == 0 => Ok(None),
        Err(damaged) => Err(damaged),
    }
}

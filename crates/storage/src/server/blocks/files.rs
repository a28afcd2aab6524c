//! Blocks in their places: sparse files, each of which covers one run of block IDs.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use baton_host::disk::AlignedBuffer;
use baton_model::{BlockId, DamagedBlock, Page};
use foldhash::fast::FixedState;
use lru::LruCache;
use parking_lot::Mutex;

use crate::Error;
use crate::server::ServerError;
use crate::server::file::{File, list_numbered, numbered, sync_folder};

/// 1 GiB of 8 KiB blocks.
const BLOCKS_PER_FILE: u64 = 1 << 17;
const MAX_OPEN_FILES: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// Calls that touch the disk block.
pub struct BlockFiles {
    folder: PathBuf,
    pub block_size: usize,
    /// The files whose creation is durable.
    existing: Mutex<BTreeMap<u64, Occupied>>,
    open: Mutex<LruCache<u64, File, FixedState>>,
}

/// The places in one file that may hold a block.
#[derive(Default)]
struct Occupied {
    /// All of those that the file covered when the server started.
    old: u64,
    /// A bit for each place that has been written since.
    new: Vec<u64>,
}

impl Occupied {
    fn has(&self, place: u64) -> bool {
        let bits = self.new.get(place as usize / 64).unwrap_or(&0);
        place < self.old || bits >> (place % 64) & 1 == 1
    }

    /// No place from this one on holds a block.
    fn span(&self) -> u64 {
        self.old.max(self.new.len() as u64 * 64)
    }

    fn add(&mut self, place: u64) {
        let word = place as usize / 64;
        self.new.resize(self.new.len().max(word + 1), 0);
        self.new[word] |= 1 << (place % 64);
    }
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
            let old = size.div_ceil(block_size as u64);
            existing.insert(number, Occupied { old, new: Vec::new() });
        }
        if existing.len() < expected {
            let cause = format!("it holds {} of its {expected} files", existing.len());
            return Err(ServerError::damaged(&folder, cause));
        }
        let open = LruCache::with_hasher(MAX_OPEN_FILES, FixedState::default());
        Ok(Self { folder, block_size, existing: Mutex::new(existing), open: Mutex::new(open) })
    }

    pub fn count(&self) -> usize {
        self.existing.lock().len()
    }

    /// How many places the files cover, below `limit`.
    pub fn span_below(&self, limit: BlockId) -> u64 {
        let span = |(number, file): (&u64, &Occupied)| {
            file.span().min(limit.0.saturating_sub(number * BLOCKS_PER_FILE))
        };
        self.existing.lock().iter().map(span).sum()
    }

    /// False if the block has never been written. A growing table then costs no reads.
    pub fn may_hold(&self, id: BlockId) -> bool {
        let existing = self.existing.lock();
        existing.get(&(id.0 / BLOCKS_PER_FILE)).is_some_and(|file| file.has(id.0 % BLOCKS_PER_FILE))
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
        self.open.lock().put(number, file.clone());
        Ok((file, offset))
    }

    /// Reads `count` blocks from one file that exists. A block that was never written is `None`.
    pub fn read(&self, first: BlockId, count: u64) -> Result<Vec<Stored>, Error> {
        let mut bytes = AlignedBuffer::zeroed(count as usize * self.block_size);
        self.locate(first)
            .and_then(|(file, offset)| file.read(&mut bytes, offset))
            .map_err(|error| Error::ReadFailed(error.to_string()))?;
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
            let occupied = existing.entry(pages[0].id.0 / BLOCKS_PER_FILE).or_default();
            pages.iter().for_each(|page| occupied.add(page.id.0 % BLOCKS_PER_FILE));
            Ok(Extent { file, offset, pages: pages.to_vec() })
        };
        pages.chunk_by(adjacent).map(extent).collect()
    }

    pub fn write(&self, extent: &Extent) -> Result<(), ServerError> {
        let mut bytes = AlignedBuffer::zeroed(extent.pages.len() * self.block_size);
        for (page, block) in extent.pages.iter().zip(bytes.chunks_mut(self.block_size)) {
            page.encode(block);
        }
        extent.file.write(&bytes, extent.offset)
    }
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

//! Blocks in their places: numbered files, each of which covers one run of *addresses*.
//!
//! On a mirror a block's address is its ID, and the files are sparse. A block server packs its extents.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use baton_host::disk::{AlignedBuffer, Direction};
use baton_model::{BlockId, DamagedBlock, Page};
use foldhash::fast::FixedState;
use futures::future::ready;
use futures::{StreamExt, stream};
use lru::LruCache;
use parking_lot::{Mutex, RwLock};

use super::places::Places;
use crate::map::ExtentSize;
use crate::server::ServerError;
use crate::server::file::{File, list_numbered, numbered, sync_folder};

/// 1 GiB of 8 KiB blocks.
const BLOCKS_PER_FILE: u64 = 1 << 17;
/// 64 GiB. A round of writes syncs each file that it touches.
const BLOCKS_PER_PACKED_FILE: u64 = 1 << 23;
/// Their buffers stay in the processor's cache.
const WRITES_AT_ONCE: usize = 64;
/// How many are kept open, unless the process is known to have room for more.
pub const FEW_OPEN_FILES: usize = 256;

/// Calls that touch the disk block.
pub struct BlockFiles {
    folder: PathBuf,
    pub block_size: usize,
    blocks_per_file: u64,
    pub(super) places: Option<Places>,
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
    address: u64,
    pages: Vec<Page>,
}

impl BlockFiles {
    /// Opens those in `dir`, which pack extents if these have a size.
    pub fn open(
        dir: &Path,
        block_size: usize,
        extent_size: Option<ExtentSize>,
        expected: usize,
    ) -> Result<Self, ServerError> {
        let folder = dir.join("blocks");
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
            blocks_per_file: extent_size
                .map_or(BLOCKS_PER_FILE, |size| BLOCKS_PER_PACKED_FILE.next_multiple_of(size.0)),
            places: extent_size.map(|size| Places::open(dir, size)).transpose()?,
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

    /// How many addresses the files cover, below `limit`.
    fn span_below(&self, limit: u64) -> u64 {
        let span = |(number, span): (&u64, &u64)| {
            limit.saturating_sub(number * self.blocks_per_file).min(*span)
        };
        self.existing.lock().iter().map(span).sum()
    }

    /// How many blocks have room, or lie in a file's holes.
    pub fn span(&self) -> u64 {
        let packed = self.places.as_ref().map(|places| places.count() * places.size.0);
        packed.unwrap_or_else(|| self.span_below(u64::MAX))
    }

    /// The first address past the files.
    pub fn end(&self) -> u64 {
        let end = |(number, span): (&u64, &u64)| number * self.blocks_per_file + span;
        self.existing.lock().last_key_value().map_or(0, end)
    }

    /// How far a pass over all files has got when it reaches `limit`. It stays under 100.
    pub fn percent_below(&self, limit: BlockId) -> u8 {
        match &self.places {
            Some(places) => places.percent_below(limit),
            None => (100 * self.span_below(limit.0) / (self.span() + 1)) as u8,
        }
    }

    /// The first block after `id` that may not lie next to the one before it.
    pub fn end_of_run(&self, id: BlockId) -> BlockId {
        match &self.places {
            Some(Places { size, .. }) => size.blocks_of(size.extent_of(id)).end,
            None => BlockId((id.0 | (BLOCKS_PER_FILE - 1)).saturating_add(1)),
        }
    }

    /// Divides blocks into runs that each lie together, as the first and the count.
    fn runs(&self, blocks: Range<BlockId>) -> impl Iterator<Item = (BlockId, u64)> {
        let firsts = std::iter::successors(Some(blocks.start), |&id| Some(self.end_of_run(id)));
        let firsts = firsts.take_while(move |&first| first < blocks.end);
        firsts.map(move |first| (first, self.end_of_run(first).min(blocks.end).0 - first.0))
    }

    /// None if the block's extent has no place.
    fn address(&self, id: BlockId) -> Option<u64> {
        let Some(places) = &self.places else { return Some(id.0) };
        Some(places.place_of(places.size.extent_of(id))? * places.size.0 + id.0 % places.size.0)
    }

    /// An extent that gets a place also gets room for all of its blocks.
    fn address_to_write(&self, id: BlockId) -> Result<u64, ServerError> {
        if let Some(address) = self.address(id) {
            return Ok(address);
        }
        let places = self.places.as_ref().expect("only packed blocks lack an address");
        let make_room = |place| self.allocate_at(place * places.size.0, places.size.0);
        places.assign(places.size.extent_of(id), make_room)?;
        self.address_to_write(id)
    }

    fn offset(&self, address: u64) -> u64 {
        address % self.blocks_per_file * self.block_size as u64
    }

    /// The file and offset of an address. Creates the file if it is missing.
    fn locate(&self, address: u64) -> Result<(File, u64), ServerError> {
        let (number, offset) = (address / self.blocks_per_file, self.offset(address));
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
    pub fn allocate(&self, blocks: Range<BlockId>) -> Result<(), ServerError> {
        let allocate = |(first, count)| self.allocate_at(self.address_to_write(first)?, count);
        self.runs(blocks).try_for_each(allocate)
    }

    /// The same, with a sync, for each run of them whose first block is chosen.
    pub fn allocate_durably(
        &self,
        ranges: &[Range<BlockId>],
        is_chosen: impl Fn(BlockId) -> bool,
    ) -> Result<(), ServerError> {
        let runs = ranges.iter().flat_map(|blocks| self.runs(blocks.clone()));
        let mut numbers = std::collections::BTreeSet::new();
        for (first, count) in runs.filter(|&(first, _)| is_chosen(first)) {
            let address = self.address_to_write(first)?;
            self.allocate_at(address, count)?;
            numbers.insert(address / self.blocks_per_file);
        }
        numbers.into_iter().try_for_each(|it| self.locate(it * self.blocks_per_file)?.0.sync())
    }

    /// How much room a reservation like this one may take.
    pub fn bytes_to_reserve(&self, blocks: &Range<BlockId>) -> u64 {
        let unit = self.places.as_ref().map_or(1, |places| places.size.0);
        blocks.end.0.saturating_sub(blocks.start.0).next_multiple_of(unit) * self.block_size as u64
    }

    /// Whether some places are vacant, and enough for those of these blocks that have none.
    pub fn has_vacancies_for(&self, blocks: &Range<BlockId>) -> bool {
        let unplaced =
            self.runs(blocks.clone()).filter(|&(first, _)| self.address(first).is_none());
        self.places.as_ref().is_some_and(|places| places.vacant() >= unplaced.count().max(1))
    }

    /// Whether the files reach over these blocks already.
    pub fn has_room_for(&self, blocks: &Range<BlockId>) -> Result<bool, ServerError> {
        for (first, count) in self.runs(blocks.clone()) {
            let Some(address) = self.address(first) else { return Ok(false) };
            let (file, offset) = self.locate(address)?;
            if file.size()? < offset + count * self.block_size as u64 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn allocate_at(&self, address: u64, count: u64) -> Result<(), ServerError> {
        let (file, offset) = self.locate(address)?;
        file.allocate(offset, count * self.block_size as u64, &self.writers)
    }

    /// Wipes the places of these extents, and then makes them vacant. A page that stayed behind would
    /// make an older list of places look right.
    pub fn vacate(&self, extents: &[u64]) -> Result<(), ServerError> {
        let places = self.places.as_ref().expect("a block server packs its extents");
        let zeros = AlignedBuffer::zeroed(places.size.0 as usize * self.block_size);
        for place in extents.iter().filter_map(|&extent| places.place_of(extent)) {
            let (file, offset) = self.locate(place * places.size.0)?;
            file.write_in_pieces(&zeros, offset).and_then(|()| file.sync())?;
        }
        places.release(extents)
    }

    /// Reads `count` blocks. A place that holds only zeros is `None`.
    pub fn read(&self, first: BlockId, count: u64) -> Result<Vec<Stored>, ServerError> {
        let mut all = Vec::new();
        for (first, count) in self.runs(first..BlockId(first.0.saturating_add(count))) {
            let bytes = self.read_bytes(self.address(first), count)?;
            let blocks = bytes.chunks(self.block_size).zip(first.0..=u64::MAX);
            all.extend(blocks.map(|(block, id)| decode(BlockId(id), block)));
        }
        Ok(all)
    }

    /// The sound pages at some addresses, whichever blocks they are of.
    pub fn read_any(&self, address: u64, count: u64) -> Result<Vec<Page>, ServerError> {
        let bytes = self.read_bytes(Some(address), count)?;
        Ok(bytes
            .chunks(self.block_size)
            .flat_map(|block| Page::decode(BlockId(0), block))
            .collect())
    }

    fn read_bytes(&self, address: Option<u64>, count: u64) -> Result<AlignedBuffer, ServerError> {
        let mut bytes = AlignedBuffer::zeroed(count as usize * self.block_size);
        let has_file = |at: &u64| self.existing.lock().contains_key(&(at / self.blocks_per_file));
        if let Some(address) = address.filter(has_file) {
            let (file, offset) = self.locate(address)?;
            file.read(&mut bytes, offset)?;
        }
        Ok(bytes)
    }

    /// The first run of at most `limit` blocks from `from` on that lies inside a file.
    pub fn next_run(
        &self,
        from: BlockId,
        limit: u64,
    ) -> Result<Option<(BlockId, u64)>, ServerError> {
        if let Some(places) = &self.places {
            let extent = places.next(places.size.extent_of(from));
            let first = extent.map(|extent| places.size.blocks_of(extent).start.max(from));
            return Ok(first.map(|first| (first, limit.min(self.end_of_run(first).0 - first.0))));
        }
        let numbers =
            Vec::from_iter(self.existing.lock().range(from.0 / BLOCKS_PER_FILE..).map(|(&n, _)| n));
        for number in numbers {
            let first = from.max(BlockId(number * BLOCKS_PER_FILE));
            let (file, offset) = self.locate(first.0)?;
            let left = file.size()?.saturating_sub(offset).div_ceil(self.block_size as u64);
            if left > 0 {
                return Ok(Some((first, left.min(limit))));
            }
        }
        Ok(None)
    }

    /// Divides pages, which are in order of ID, into the fewest writes, in order of address.
    pub fn extents(&self, pages: &[Page]) -> Result<Vec<Extent>, ServerError> {
        let adjacent = |a: &Page, b: &Page| a.id.next() == b.id && b.id < self.end_of_run(a.id);
        let extent = |pages: &[Page]| {
            let address = self.address_to_write(pages[0].id)?;
            let (file, _) = self.locate(address)?;
            let mut existing = self.existing.lock();
            let span = existing.entry(address / self.blocks_per_file).or_default();
            *span = (address % self.blocks_per_file + pages.len() as u64).max(*span);
            Ok(Extent { file, address, pages: pages.to_vec() })
        };
        let mut all =
            pages.chunk_by(adjacent).map(extent).collect::<Result<Vec<_>, ServerError>>()?;
        all.sort_unstable_by_key(|extent| extent.address);
        Ok(all)
    }

    pub fn write(&self, extent: &Extent) -> Result<(), ServerError> {
        let (bytes, _shared) = (self.encode(extent), self.writers.read());
        extent.file.write(&bytes, self.offset(extent.address))
    }

    /// Writes what it can without further threads, and returns the rest. It may block. A mirror returns them
    /// all, since the syncs of its journal would wait behind so deep a queue.
    #[expect(clippy::await_holding_lock, reason = "no other task of this thread takes the lock")]
    pub async fn write_unaided(&self, extents: Vec<Extent>) -> Vec<Extent> {
        if self.places.is_none() {
            return extents;
        }
        let _shared = self.writers.read();
        let write = async |it: Extent| {
            let outcome =
                it.file.transfer(Direction::Write, self.encode(&it), self.offset(it.address));
            outcome.await.is_err().then_some(it)
        };
        stream::iter(extents)
            .map(write)
            .buffer_unordered(WRITES_AT_ONCE)
            .filter_map(ready)
            .collect()
            .await
    }

    /// Reads a block server's block without a thread, if it can. It never blocks.
    pub async fn read_unaided(&self, id: BlockId) -> Option<Stored> {
        let address = self.places.as_ref().and_then(|_| self.address(id))?;
        let file = self.open.lock().get(&(address / self.blocks_per_file))?.clone();
        let bytes = file.transfer(
            Direction::Read,
            AlignedBuffer::zeroed(self.block_size),
            self.offset(address),
        );
        Some(decode(id, &bytes.await.ok()?))
    }

    fn encode(&self, extent: &Extent) -> AlignedBuffer {
        let mut bytes = AlignedBuffer::zeroed(extent.pages.len() * self.block_size);
        for (page, block) in extent.pages.iter().zip(bytes.chunks_mut(self.block_size)) {
            page.encode(block);
        }
        bytes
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

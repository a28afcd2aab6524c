//! The blocks that the server has without reading its disk. All of them are durable.

use baton_model::{BlockId, HashMap, Page};
use foldhash::fast::FixedState;
use lru::LruCache;

pub struct Memory {
    /// The pages that are staged but perhaps not in place. Their places must not be read.
    placing: HashMap<BlockId, Page>,
    pages: LruCache<BlockId, Page, FixedState>,
    block_size: usize,
    budget: usize,
    /// The part of the budget that the table of versions leaves, in pages.
    capacity: usize,
    reading: HashMap<BlockId, Readers>,
}

/// The reads of one block's place that are under way.
#[derive(Default)]
struct Readers {
    count: usize,
    /// A version that was staged meanwhile. What the readers found may be old or half written.
    overtaken_by: Option<Page>,
}

impl Memory {
    pub fn new(budget: usize, block_size: usize) -> Self {
        Self {
            placing: HashMap::default(),
            pages: LruCache::unbounded_with_hasher(FixedState::default()),
            block_size,
            budget,
            capacity: budget / block_size,
            reading: HashMap::default(),
        }
    }

    pub fn page(&mut self, id: BlockId) -> Option<Page> {
        self.pages.get(&id).or_else(|| self.placing.get(&id)).cloned()
    }

    /// Counts the table of versions against the budget, up to half of it.
    pub fn make_room_for(&mut self, table_size: usize) {
        self.capacity = (self.budget - table_size.min(self.budget / 2)) / self.block_size;
    }

    pub fn remember(&mut self, page: &Page) {
        self.pages.put(page.id, page.clone());
        while self.pages.len() > self.capacity {
            self.pages.pop_lru();
        }
    }

    pub fn forget(&mut self, id: BlockId) {
        self.pages.pop(&id);
    }

    pub fn staged(&mut self, pages: &[Page]) {
        for page in pages {
            self.remember(page);
            self.placing.insert(page.id, page.clone());
            if let Some(readers) = self.reading.get_mut(&page.id) {
                readers.overtaken_by = Some(page.clone());
            }
        }
    }

    pub fn placed(&mut self, pages: &[Page]) {
        for page in pages {
            if self.placing.get(&page.id).is_some_and(|newest| newest.version == page.version) {
                self.placing.remove(&page.id);
            }
        }
    }

    pub fn begin_read(&mut self, id: BlockId) {
        let readers = self.reading.entry(id).or_default();
        readers.count += 1;
        if let Some(page) = self.placing.get(&id) {
            readers.overtaken_by = Some(page.clone());
        }
    }

    /// Returns the page to use in place of what was read, if a write got in the way.
    pub fn end_read(&mut self, id: BlockId) -> Option<Page> {
        let readers = self.reading.get_mut(&id).expect("the read had begun");
        readers.count -= 1;
        match readers.count {
            0 => self.reading.remove(&id)?.overtaken_by,
            _ => readers.overtaken_by.clone(),
        }
    }
}

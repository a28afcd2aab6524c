//! What the server knows about blocks without reading its disk. All of it is durable.

use std::num::NonZeroUsize;

use baton_model::{BlockId, HashMap, Page, Version};
use foldhash::fast::FixedState;
use lru::LruCache;

/// How many versions are remembered for each block that the cache can hold. A remembered version
/// saves the read that a write needs for rule 2.
const VERSIONS_PER_PAGE: usize = 8;

pub struct Memory {
    /// The pages that are staged but perhaps not in place. Their places must not be read.
    placing: HashMap<BlockId, Page>,
    pages: LruCache<BlockId, Page, FixedState>,
    versions: LruCache<BlockId, Version, FixedState>,
    capacity: NonZeroUsize,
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
    pub fn new(capacity: usize) -> Self {
        Self {
            placing: HashMap::default(),
            pages: LruCache::unbounded_with_hasher(FixedState::default()),
            versions: LruCache::unbounded_with_hasher(FixedState::default()),
            capacity: NonZeroUsize::new(capacity).unwrap_or(NonZeroUsize::MIN),
            reading: HashMap::default(),
        }
    }

    pub fn page(&mut self, id: BlockId) -> Option<Page> {
        self.pages.get(&id).or_else(|| self.placing.get(&id)).cloned()
    }

    pub fn version(&mut self, id: BlockId) -> Option<Version> {
        self.versions.get(&id).copied().or_else(|| Some(self.page(id)?.version))
    }

    pub fn remember(&mut self, page: &Page) {
        self.versions.put(page.id, page.version);
        if self.versions.len() > self.capacity.get() * VERSIONS_PER_PAGE {
            self.versions.pop_lru();
        }
        if page.version > Version(0) {
            self.pages.put(page.id, page.clone());
            if self.pages.len() > self.capacity.get() {
                self.pages.pop_lru();
            }
        }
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

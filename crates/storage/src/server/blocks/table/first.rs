//! Writes a new database's table of versions from start to end, without keeping it in memory.

use std::path::Path;

use baton_host::disk::{ALIGNMENT, AlignedBuffer};
use baton_model::{BlockId, Version};

use super::{PAGES_AT_ONCE, RUN, Root, Table, TablePage};
use crate::server::ServerError;
use crate::server::file::File;

/// Every call blocks.
pub struct FirstTable {
    file: File,
    /// The pages that are not in the file yet. Only the last can still change.
    pages: Vec<TablePage>,
    pages_written: usize,
    last: Option<BlockId>,
    root: Root,
}

impl FirstTable {
    /// In place of whatever the file held.
    pub fn create(folder: &Path) -> Result<Self, ServerError> {
        let Table { file, .. } = Table::create(folder)?;
        Ok(Self { file, pages: Vec::new(), pages_written: 0, last: None, root: Root::default() })
    }

    /// The blocks must be in order of ID, also from one call to the next.
    pub fn extend(&mut self, written: &[(BlockId, Version)]) -> Result<(), ServerError> {
        for &(id, version) in written {
            assert!(self.last.replace(id) < Some(id), "block {id} is out of order");
            let run = id.0 / RUN;
            if self.pages.last().is_none_or(|page| page.run != run) {
                if self.pages.len() == PAGES_AT_ONCE {
                    self.write_pages()?;
                }
                self.pages.push(TablePage { run, versions: [Version(0); RUN as usize].into() });
            }
            let page = self.pages.last_mut().expect("the run has a page");
            page.versions[(id.0 % RUN) as usize] = version;
        }
        Ok(())
    }

    /// Makes the file durable, and returns what the control record must say of it.
    pub fn finish(&mut self) -> Result<Root, ServerError> {
        self.write_pages()?;
        self.file.sync().map(|()| self.root)
    }

    fn write_pages(&mut self) -> Result<(), ServerError> {
        if self.pages.is_empty() {
            return Ok(());
        }
        let mut bytes = AlignedBuffer::zeroed(self.pages.len() * ALIGNMENT);
        let offset = (self.pages_written * ALIGNMENT) as u64;
        self.pages_written += self.pages.len();
        for (page, place) in self.pages.drain(..).zip(bytes.chunks_mut(ALIGNMENT)) {
            page.encode(place);
            self.root.tally.digest = self.root.tally.digest.wrapping_add(page.digest());
        }
        self.file.write(&bytes, offset)
    }
}

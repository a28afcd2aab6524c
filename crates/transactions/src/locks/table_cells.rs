//! What a connection last read in tables' cells, which spares its next transactions the descent.
//!
//! An entry holds only while its leaf is here under a lock, and at the version that was read. So
//! using one is the same as reading the cell again.

use baton_cache::{Block, Cache};
use baton_model::{BlockId, Timestamp, Version};

use crate::SchemaVersion;

const MAX_KEPT: usize = 16;

/// A cell that has no lockers and no intents, or that is absent.
#[derive(Clone, Copy, Default)]
pub struct SettledCell {
    pub version: SchemaVersion,
    pub committed: Timestamp,
}

struct Entry {
    table: u64,
    leaf: (BlockId, Version),
    cell: SettledCell,
}

/// The oldest entry comes first.
#[derive(Default)]
pub struct TableCells(Vec<Entry>);

impl TableCells {
    pub fn get(&self, table: u64, cache: &Cache) -> Option<SettledCell> {
        let &Entry { leaf: (id, version), cell, .. } =
            self.0.iter().find(|it| it.table == table)?;
        (cache.try_read(id)?.version() == version).then_some(cell)
    }

    pub fn insert(&mut self, table: u64, leaf: &Block, cell: SettledCell) {
        self.0.retain(|entry| entry.table != table);
        if self.0.len() == MAX_KEPT {
            self.0.remove(0);
        }
        self.0.push(Entry { table, leaf: (leaf.id(), leaf.version()), cell });
    }
}

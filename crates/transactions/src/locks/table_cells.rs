//! What a connection last read in tables' cells, which spares its next transactions the descent.
//!
//! An entry holds only while its leaf is here under a lock, and at the version that was read. So
//! using one is the same as reading the cell again.
//!
//! Each strong lock takes its leaf from all nodes, whose statements then wait for it, whichever of
//! its tables they use. So a busy cell is given a leaf of its own.

use std::sync::Arc;

use baton_cache::{Block, Cache, Edition};
use baton_model::{BlockId, HashMap, Timestamp, Version};
use parking_lot::Mutex;

use crate::database::NodeState;
use crate::database::system::TABLE_LOCKS;
use crate::{SchemaVersion, Xid};

const MAX_KEPT: usize = 16;
/// A table's cell is busy once this many of a node's transactions have locked it strongly.
const BUSY: u32 = 4;
const MAX_COUNTED: usize = 64;

/// A cell that has no lockers and no intents, or that is absent.
#[derive(Clone, Copy, Default)]
pub struct SettledCell {
    pub version: SchemaVersion,
    pub committed: Timestamp,
}

struct Entry {
    table: u64,
    leaf: (BlockId, Version),
    /// While this lasts, the leaf is known to be here and at that version.
    checked_in: Option<Edition>,
    cell: SettledCell,
}

/// The oldest entry comes first.
#[derive(Default)]
pub struct TableCells(Vec<Entry>);

impl TableCells {
    pub fn get(&mut self, table: u64, cache: &Cache) -> Option<SettledCell> {
        let entry = self.0.iter_mut().find(|it| it.table == table)?;
        let (id, version) = entry.leaf;
        let edition = Some(cache.edition(id));
        if entry.checked_in != edition {
            entry.checked_in =
                edition.filter(|_| cache.try_read(id).is_some_and(|it| it.version() == version));
        }
        entry.checked_in.and(Some(entry.cell))
    }

    pub fn insert(&mut self, table: u64, leaf: &Block, cell: SettledCell) {
        self.0.retain(|entry| entry.table != table);
        if self.0.len() == MAX_KEPT {
            self.0.remove(0);
        }
        self.0.push(Entry { table, leaf: (leaf.id(), leaf.version()), checked_in: None, cell });
    }
}

/// Of some tables, the last transaction here to lock each strongly, and how many have.
#[derive(Default)]
pub struct StrongLocks(Mutex<HashMap<u64, (Option<Xid>, u32)>>);

impl StrongLocks {
    /// Says whether the table has become busy, and then counts it anew.
    fn count(&self, table: u64, locker: Xid) -> bool {
        let mut tables = self.0.lock();
        if tables.len() > MAX_COUNTED {
            tables.clear();
        }
        let (last, count) = tables.entry(table).or_default();
        *count += u32::from(last.replace(locker) != Some(locker));
        *count == BUSY && tables.remove(&table).is_some()
    }
}

impl NodeState {
    pub fn note_strong_lock(self: &Arc<Self>, table: u64, locker: Xid) {
        if self.strong_locks.count(table, locker) {
            let node = self.clone();
            self.life.spawn(async move {
                for fence in [table, table.saturating_add(1)].map(u64::to_be_bytes) {
                    // No answer depends on it, and it is tried again while the table stays busy.
                    drop(node.forest().cut_at(TABLE_LOCKS, &fence, 1).await);
                }
            });
        }
    }
}

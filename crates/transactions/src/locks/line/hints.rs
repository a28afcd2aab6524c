//! The rows that have lately had a line across nodes.
//!
//! To look at such a row would take its leaf from the holder, behind a flush, only to read the sign.
//! A newcomer that has a hint joins the line without that. A wrong hint costs it one round trip.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_host::Instant;
use baton_model::HashMap;
use baton_tree::Tree;
use parking_lot::Mutex;

use crate::Xid;

const SLOTS: usize = 1024;
const FRESH_FOR: Duration = Duration::from_secs(1);

/// Each row has one slot, which another may take.
pub struct Hints(Box<[Slot]>);

#[derive(Default)]
struct Slot {
    /// A hash of the row. Nearly every write only reads this.
    row: AtomicU64,
    line: Mutex<Option<(Xid, Instant)>>,
}

impl Default for Hints {
    fn default() -> Self {
        Self((0..SLOTS).map(|_| Slot::default()).collect())
    }
}

impl Hints {
    fn slot(&self, tree: Tree, key: &[u8]) -> (&Slot, u64) {
        let row = HashMap::<(), ()>::default().hasher().hash_one((tree.id, key));
        (&self.0[row as usize % SLOTS], row)
    }

    pub fn note(&self, tree: Tree, key: &[u8], line: Xid) {
        let (slot, row) = self.slot(tree, key);
        let mut hint = slot.line.lock();
        *hint = Some((line, baton_host::now()));
        slot.row.store(row, Relaxed);
    }

    pub fn line_of(&self, tree: Tree, key: &[u8]) -> Option<Xid> {
        let (slot, row) = self.slot(tree, key);
        let is_its = || slot.row.load(Relaxed) == row;
        let hint = is_its().then(|| slot.line.lock())?;
        hint.filter(|(_, noted)| is_its() && noted.elapsed() < FRESH_FOR).map(|(line, _)| line)
    }
}
